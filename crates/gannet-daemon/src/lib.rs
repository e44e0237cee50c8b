//! Keeps every repository of a device committed, synced and checked out. `docs/daemon.md` describes it.
//!
//! The library's [`LiveNetwork`] syncs and checks out by itself. This crate decides when to commit: file
//! events wait in the `schedule`, and the `supervisor` thread requests the due commits and polls for what
//! sends no event. The daemon takes the same locks as any command, so commands need not know that it runs.

mod control;
mod debounce;
mod discovery;
mod events;
mod gateway;
mod grants;
mod mount_probe;
mod open_files;
mod page;
mod schedule;
mod supervisor;
mod watcher;

use std::{
    io,
    net::SocketAddr,
    path::PathBuf,
    sync::{Arc, OnceLock, Weak, mpsc},
    thread::{self, JoinHandle},
    time::Duration,
};

pub use self::control::{is_running, read_page_url, request_sync};
use self::{
    control::HomeControl,
    discovery::{Discovery, DiscoveryEvent},
    page::PageServer,
    schedule::Schedule,
    supervisor::Supervisor,
};
use gannet::{
    Device, RemoteUrl, Result,
    network::{LiveEvent, LiveNetwork, LiveOptions},
};

/// How long the start waits for the list of interfaces. Linux blocks it while any process changes one.
const INTERFACE_LIST_TIMEOUT: Duration = Duration::from_secs(1);

/// What a [`Daemon`] does beside committing and syncing.
#[derive(Clone, Debug, Default)]
pub struct DaemonOptions {
    /// The address on which peers are served. Port 0 picks a free port.
    pub listen_address: Option<SocketAddr>,
    /// Whether to find members with mDNS on the networks of `listen_address`, unless that is loopback.
    pub uses_discovery: bool,
    /// The loopback port of the status page, or `None` for no page. Port 0 is the home's own port.
    pub status_page_port: Option<u16>,
    /// The options of the WebDAV gateway. Without them it runs only if the page has turned it on.
    pub gateway: Option<gannet_gateway::GatewayOptions>,
}

/// Why a daemon could not start.
#[derive(Debug, thiserror::Error)]
pub enum DaemonError {
    /// A call to the library failed.
    #[error(transparent)]
    Device(#[from] gannet::Error),
    /// The gateway could not start.
    #[error(transparent)]
    Gateway(#[from] gannet_gateway::GatewayError),
    /// The home has a daemon.
    #[error("a daemon is already running on {}; stop it, or use another --home", home.display())]
    AlreadyRunning {
        /// The home.
        home: PathBuf,
    },
    /// The status page's port cannot be used.
    #[error("cannot serve the status page on port {port}: {cause}; choose another port")]
    StatusPage {
        /// The requested port.
        port: u16,
        /// The operating system's error.
        cause: io::Error,
    },
}

impl From<gannet::LocalError> for DaemonError {
    fn from(error: gannet::LocalError) -> Self {
        Self::Device(error.into())
    }
}

/// A running daemon. Dropping it stops it, which blocks briefly.
pub struct Daemon {
    _discovery: Option<Discovery>,
    _grant_poller: grants::GrantPoller,
    _interface_monitor: mpsc::Sender<()>,
    _page: Option<PageServer>,
    supervisor: Option<JoinHandle<()>>,
    services: Arc<Services>,
}

/// What all of a daemon's threads use.
struct Services {
    device: Device,
    schedule: Arc<Schedule>,
    network: LiveNetwork,
    gateway: parking_lot::Mutex<Option<gannet_gateway::Gateway>>,
    control: HomeControl,
}

impl Daemon {
    /// Returns once the working directories are watched and peers are served.
    pub fn start(device: &Device, options: &DaemonOptions) -> Result<Self, DaemonError> {
        Self::start_with_events(device, options, None)
    }

    /// Like [`Self::start`], and reports the stages of each sync to `on_event`.
    pub fn start_with_events(
        device: &Device,
        options: &DaemonOptions,
        on_event: Option<fn(LiveEvent)>,
    ) -> Result<Self, DaemonError> {
        let control = HomeControl::acquire(device)?;
        // It precedes the first connection, since it reports no address that appears while it starts.
        let monitored_services = Arc::new(OnceLock::new());
        let interface_monitor = start_interface_monitor(monitored_services.clone());
        let schedule = Arc::new(Schedule::new(on_event));
        let live_options = LiveOptions {
            listen_address: options.listen_address,
            follow_remotes: true,
        };
        let network = LiveNetwork::start_with_observer(device, live_options, schedule.clone())?;
        let services = Arc::new(Services {
            device: device.clone(),
            schedule,
            network,
            gateway: Default::default(),
            control,
        });
        services.start_gateway(options.gateway.as_ref())?;
        monitored_services.get_or_init(|| Arc::downgrade(&services));
        let page = options
            .status_page_port
            .map(|port| PageServer::start(&services, port))
            .transpose()?;
        let supervisor = Supervisor::new(services.clone())?;
        let discovery_address = options
            .listen_address
            .filter(|address| options.uses_discovery && !address.ip().is_loopback());
        Ok(Self {
            _discovery: discovery_address.and_then(|address| start_discovery(&services, address)),
            _grant_poller: grants::GrantPoller::start(device.clone()),
            _interface_monitor: interface_monitor,
            _page: page,
            supervisor: Some(thread::spawn(|| supervisor.run())),
            services,
        })
    }

    /// Returns the URL on which peers are served, if they are.
    pub fn get_url(&self) -> Option<&RemoteUrl> {
        self.services.network.get_url()
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        drop(self.services.gateway.lock().take());
        self.services.schedule.stop();
        // A panic of the supervisor has been printed.
        drop(self.supervisor.take().map(JoinHandle::join));
    }
}

impl Services {
    /// Rescans every working directory and syncs with every remote, skipping any backoff.
    fn request_sync(&self) {
        tracing::info!("sync requested");
        self.schedule.request_full_scans();
        for repository in self.device.list_repositories().unwrap_or_default() {
            self.network.notify_changed(repository.get_id());
        }
        self.network.sync_now();
    }
}

/// Without discovery the configured remotes still work, so a failure is only logged.
fn start_discovery(services: &Arc<Services>, mut address: SocketAddr) -> Option<Discovery> {
    let network = &services.network;
    let url = network.get_url()?;
    address.set_port(url.port);
    // Without IPv6, peers are still found in a common IPv4 subnet.
    let link_local_port = (address.ip() == std::net::Ipv4Addr::UNSPECIFIED)
        .then(|| network.serve_link_local().ok())
        .flatten();
    let services = Arc::downgrade(services);
    let discovery = Discovery::start(url.pin, address, link_local_port, move |event| {
        let Some(services) = services.upgrade() else {
            return;
        };
        let result = match event {
            DiscoveryEvent::Found(key, address) => {
                services.network.add_peer(RemoteUrl::new(address, key))
            }
            DiscoveryEvent::Lost(key) => services.network.remove_peer(&key),
        };
        if let Err(error) = result {
            tracing::warn!(%error, "cannot update the list of peers");
        }
    });
    discovery
        .inspect(|discovery| network.set_discovery_query(discovery.create_query_function()))
        .inspect_err(|error| tracing::warn!(%error, "cannot start discovery on the local network"))
        .ok()
}

/// Monitors until the result is dropped. Without the monitor a new link is found at the next retry,
/// so a failure is only logged.
fn start_interface_monitor(services: Arc<OnceLock<Weak<Services>>>) -> mpsc::Sender<()> {
    let (start_sender, start_receiver) = mpsc::sync_channel(0);
    let (stop_sender, stop_receiver) = mpsc::channel();
    thread::spawn(move || {
        let monitor = netwatcher::watch_interfaces_with_callback(move |update| {
            // The initial update follows the first connection only if it has missed the timeout.
            let has_new_address = update.is_initial || update.addrs_added().next().is_some();
            if let Some(services) = services
                .get()
                .and_then(Weak::upgrade)
                .filter(|_| has_new_address)
            {
                tracing::info!("network changed; reconnecting");
                services.network.sync_now();
            }
        });
        if start_sender.send(()).is_err() {
            tracing::info!("the wait for the network interfaces has ended");
        }
        match monitor {
            Ok(_monitor) => _ = stop_receiver.recv(),
            Err(error) => tracing::warn!(%error, "cannot monitor the network interfaces"),
        }
    });
    if start_receiver.recv_timeout(INTERFACE_LIST_TIMEOUT).is_err() {
        tracing::info!("starting without the list of network interfaces, which is late");
    }
    stop_sender
}
