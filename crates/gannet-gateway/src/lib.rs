//! Serves a device's repositories to tablets and file managers over WebDAV. `docs/gateway.md` describes it.
//!
//! `dav-server` parses each request, checks its conditions and locks, and writes the response. It changes
//! nothing: once it has accepted a request, [`gannet::editor::Editor`] makes the whole change in one commit.

mod browser;
mod cache;
mod changes;
mod clients;
mod failure;
mod fetch;
mod filesystem;
mod handler;
mod listing;
mod location;
mod locks;
mod properties;
mod server;
mod settings;
mod tls;

use std::{io, net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use gannet::{Device, RepositoryId};
use tokio::runtime::{Builder, Runtime};

pub use self::{
    clients::{Client, ClientOptions, Clients, Pairing, SharedRepository},
    settings::{DEFAULT_MAX_UPLOAD_BYTES, Endpoint, GatewayOptions, list_endpoints},
};

/// How long a stop waits for running commits. Interrupting one loses nothing that was answered.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);
/// The name of the gateway's directory in a device's home.
const DIRECTORY_NAME: &str = "gateway";

/// What the gateway needs from the process that syncs the device.
pub trait SyncService: Send + Sync {
    /// Has `repository` synced and checked out at once.
    fn notify_changed(&self, repository: RepositoryId);
    /// Returns whether a remote of `repository` is connected now.
    fn is_connected(&self, repository: &RepositoryId) -> bool;
}

/// Why the gateway could not start, or a client could not be changed.
#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    #[error(transparent)]
    Device(#[from] gannet::Error),
    #[error("cannot serve the gateway at {address}: {cause}")]
    Listen {
        address: SocketAddr,
        cause: io::Error,
    },
    #[error("cannot use {} as a PEM file with a certificate chain and its private key: {reason}", path.display())]
    Certificate { path: PathBuf, reason: String },
    #[error("invalid client name {name:?}: use 1 to 40 ASCII letters, digits, `-` and `_`")]
    InvalidName { name: String },
    #[error("the gateway already has a client named {name:?}")]
    DuplicateClient { name: String },
    #[error("the gateway has no client named {name:?}")]
    UnknownClient { name: String },
}

/// A running gateway. Dropping it stops it.
pub struct Gateway {
    runtime: Option<Runtime>,
    device: Device,
}

impl Gateway {
    /// Returns once it listens, and [`list_endpoints`] has its addresses.
    pub fn start(
        device: &Device,
        options: &GatewayOptions,
        sync_service: Arc<dyn SyncService>,
    ) -> Result<Self, GatewayError> {
        let certificates = tls::Certificates::new(device, options)?;
        let mut options = options.clone();
        let address = options.address;
        let mut start_runtime = || {
            let runtime = Builder::new_multi_thread()
                .worker_threads(2)
                .thread_name("gateway")
                .enable_all()
                .build()?;
            let listener = std::net::TcpListener::bind(address)?;
            listener.set_nonblocking(true)?;
            options.address = listener.local_addr()?;
            let _context = runtime.enter();
            let listener = tokio::net::TcpListener::from_std(listener)?;
            let handler = handler::Handler::new(device, &options, sync_service.clone());
            runtime.spawn(server::serve(
                listener,
                certificates.clone(),
                Arc::new(handler),
            ));
            Ok(Some(runtime))
        };
        let gateway = Self {
            runtime: start_runtime().map_err(|cause| GatewayError::Listen { address, cause })?,
            device: device.clone(),
        };
        settings::publish_running(device, &options)?;
        Ok(gateway)
    }

    /// Removes the addresses that a killed gateway has left. Only the home's one daemon may call it.
    pub fn clear_endpoints(device: &Device) {
        settings::remove_running(device);
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        Self::clear_endpoints(&self.device);
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_timeout(STOP_TIMEOUT);
        }
    }
}

impl From<gannet::LocalError> for GatewayError {
    fn from(error: gannet::LocalError) -> Self {
        Self::Device(error.into())
    }
}

impl From<gannet::workdir::WorkdirError> for GatewayError {
    fn from(error: gannet::workdir::WorkdirError) -> Self {
        Self::Device(error.into())
    }
}
