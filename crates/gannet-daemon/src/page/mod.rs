//! The application in the user's browser: a loopback HTTP server over the library's calls.
//! Its scripts are in the crate's `web` directory.

mod access;
mod address;
mod api;
mod assets;
mod conflicts;
mod creation;
mod errors;
mod files;
mod gateway;
mod history;
mod members;
mod purges;
mod recovery_key;
mod report;
mod server;
mod settings;
mod setup;
mod states;
mod status_cache;
mod transfers;

use std::{sync::Arc, time::Duration};

use tokio::runtime::{Builder, Runtime};

pub(super) use self::errors::describe_error;
use crate::{DaemonError, Services};

/// How long a stop waits for running requests. Interrupting one loses nothing.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);

/// Serves the page until it is dropped.
pub(super) struct PageServer(Option<Runtime>);

impl PageServer {
    /// Listens on `port`, or for 0 on the home's own port, and publishes the URL.
    pub fn start(services: &Arc<Services>, port: u16) -> Result<Self, DaemonError> {
        let (listener, address) = address::bind_listener(&services.device, port)?;
        let start_runtime = || {
            let runtime = Builder::new_multi_thread()
                .worker_threads(1)
                .thread_name("status-page")
                .enable_all()
                .build()?;
            listener.set_nonblocking(true)?;
            let _context = runtime.enter();
            let listener = tokio::net::TcpListener::from_std(listener)?;
            runtime.spawn(server::serve_page(
                listener,
                access::Guard::new(&address.token),
                api::Api::new(services.clone()),
            ));
            Ok(Self(Some(runtime)))
        };
        let server = start_runtime().map_err(|cause| DaemonError::StatusPage { port, cause })?;
        services.control.publish_page_url(&format!(
            "http://127.0.0.1:{}/{}/",
            address.port, address.token
        ))?;
        Ok(server)
    }
}

impl Drop for PageServer {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_timeout(STOP_TIMEOUT);
        }
    }
}
