//! The emulator's public interface.

use std::{
    fs::File,
    io,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::{Arc, atomic::Ordering},
    thread::JoinHandle,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::thread::CpuSet;

use crate::{
    Direction, Host, Impairment, LinkCounters, LinkId, LinkParameters, LinkProfile,
    MAX_LAN_HOST_COUNT,
    forwarder::{self, MAX_ROUTE_COUNT, Worker, WorkerStatus},
    namespace,
    proxy::{self, Proxy},
    topology::{Route, Topology},
};

/// How to run an [`Emulator`].
#[derive(Clone, Debug)]
pub struct EmulatorConfig {
    /// Determines, with a link's position, which of its packets are lost.
    pub seed: u64,
    /// The forwarding threads. They also run the kernel's receive path, so allow one per 400 Mbit/s.
    pub thread_count: usize,
    /// The cores on which the forwarding threads run. If empty, they inherit the caller's.
    pub cores: Vec<usize>,
    /// Whether to use the byte proxy even where a namespace is permitted.
    pub force_proxy: bool,
}

/// A set of links. It stops forwarding when dropped.
pub struct Emulator {
    topology: Arc<Topology>,
    status: Arc<WorkerStatus>,
    backend: Backend,
}

/// Whether the emulator kept up. Timings are suspect if packets were late or dropped by the kernel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EmulatorHealth {
    /// Packets that crossed both of their links.
    pub delivered_packet_count: u64,
    /// Packets delivered more than 2 ms after their due time.
    pub late_packet_count: u64,
    /// The largest delay that the emulator added by mistake.
    pub max_lateness: Duration,
    /// Packets that the kernel dropped before the emulator read them.
    pub kernel_drop_count: u64,
}

/// Why the emulator could not start or add a route.
#[derive(Debug, thiserror::Error)]
pub enum EmulatorError {
    /// A forwarding thread could not be started.
    #[error("cannot start the link emulator's threads: {0}")]
    Start(io::Error),
    /// The new namespace's interfaces could not be configured.
    #[error("cannot configure the link emulator's network interfaces: {0}")]
    Interface(io::Error),
    /// The proxy could not listen for a route.
    #[error("cannot open a proxy port for a route: {0}")]
    ProxyPort(io::Error),
    /// All route addresses are in use.
    #[error("the link emulator supports at most {MAX_ROUTE_COUNT} routes")]
    TooManyRoutes,
    /// The byte proxy is in use, or the network has too many hosts.
    #[error(
        "a local network needs the privilege to create network namespaces, and at most {MAX_LAN_HOST_COUNT} hosts"
    )]
    UnsupportedLan,
}

enum Backend {
    Packets {
        queues: Vec<Arc<File>>,
        workers: Mutex<Vec<JoinHandle<()>>>,
    },
    Proxy {
        proxy: Box<Proxy>,
        reason: String,
    },
}

impl EmulatorHealth {
    /// Returns the share of late packets among those delivered after `earlier`.
    pub fn compute_late_fraction_since(self, earlier: Self) -> f64 {
        let delivered_count = self.delivered_packet_count - earlier.delivered_packet_count;
        (self.late_packet_count - earlier.late_packet_count) as f64 / delivered_count.max(1) as f64
    }
}

impl Default for EmulatorConfig {
    fn default() -> Self {
        Self {
            seed: 1,
            thread_count: 2,
            cores: Vec::new(),
            force_proxy: false,
        }
    }
}

impl Emulator {
    /// Moves the calling thread into a new network namespace and starts forwarding its packets.
    ///
    /// Only that thread, and the threads and processes started from it afterwards, can use the
    /// links, so call this before building a runtime or a thread pool. The namespace has its own
    /// loopback interface and no way out. Where a namespace is not permitted, a byte proxy is used:
    /// see [`Emulator::list_unenforced_properties`].
    pub fn start(config: &EmulatorConfig) -> Result<Self, EmulatorError> {
        let topology = Arc::new(Topology::new(config.seed));
        let status = Arc::new(WorkerStatus::default());
        let thread_count = config.thread_count.max(1);
        let isolation = if config.force_proxy {
            Err("the proxy was requested".to_owned())
        } else {
            namespace::enter_namespace()
                .map_err(|error| format!("cannot create a network namespace with TUN: {error}"))
        };
        let backend = match isolation {
            Ok(()) => {
                let queues =
                    namespace::create_interfaces(thread_count).map_err(EmulatorError::Interface)?;
                let queues: Vec<_> = queues.into_iter().map(Arc::new).collect();
                queues
                    .iter()
                    .map(|queue| {
                        Worker::new(queue.clone(), Vec::new(), topology.clone(), status.clone())
                    })
                    .map(|worker| spawn_worker(worker, &config.cores))
                    .collect::<io::Result<_>>()
                    .map(Mutex::new)
                    .map(|workers| Backend::Packets { queues, workers })
            }
            Err(reason) => Proxy::start(topology.clone(), thread_count)
                .map(Box::new)
                .map(|proxy| Backend::Proxy { proxy, reason }),
        };
        Ok(Self {
            topology,
            status,
            backend: backend.map_err(EmulatorError::Start)?,
        })
    }

    /// Returns the address on which servers listen. Traffic sent directly to it crosses no link.
    pub fn get_listen_address(&self) -> IpAddr {
        match self.backend {
            Backend::Packets { .. } => namespace::HOST_ADDRESS.into(),
            Backend::Proxy { .. } => Ipv4Addr::LOCALHOST.into(),
        }
    }

    /// Adds the link of a site or a relay. It starts online.
    pub fn add_link(&self, parameters: LinkParameters) -> LinkId {
        self.add_profiled_link(parameters, LinkProfile::default())
    }

    /// Like [`Emulator::add_link`], with `profile`: see [`Link::with_profile`](crate::Link::with_profile).
    /// The byte proxy treats every profile as `steady`.
    pub fn add_profiled_link(&self, parameters: LinkParameters, profile: LinkProfile) -> LinkId {
        self.add_seeded_link(parameters, profile, None)
    }

    /// Like [`Emulator::add_profiled_link`]. With a `seed`, `Link::with_profile` can recreate the link elsewhere.
    pub fn add_seeded_link(
        &self,
        parameters: LinkParameters,
        profile: LinkProfile,
        seed: Option<u64>,
    ) -> LinkId {
        let profile = match self.backend {
            Backend::Packets { .. } => profile,
            Backend::Proxy { .. } => LinkProfile::default(),
        };
        self.topology.add_link(parameters, profile, seed)
    }

    /// Returns time 0 of the links' profiles, or `None` for the byte proxy.
    pub fn get_profile_origin(&self) -> Option<Instant> {
        matches!(self.backend, Backend::Packets { .. }).then_some(self.topology.start_time)
    }

    /// See [`Link::compute_transfer_time`](crate::Link::compute_transfer_time). `start` may be past or future.
    pub fn compute_transfer_time(
        &self,
        link: LinkId,
        direction: Direction,
        start: Instant,
        byte_count: u64,
    ) -> Duration {
        let start = start.saturating_duration_since(self.topology.start_time);
        self.topology.with_link(link, |link| {
            link.compute_transfer_time(direction, start, byte_count)
        })
    }

    /// See [`Link::compute_round_trip_time`](crate::Link::compute_round_trip_time). `start` may be past or future.
    pub fn compute_round_trip_time(&self, link: LinkId, start: Instant) -> Duration {
        let start = start.saturating_duration_since(self.topology.start_time);
        self.topology
            .with_link(link, |link| link.compute_round_trip_time(start))
    }

    /// Returns the address at which a client behind link `client` reaches the server that listens
    /// on `server_port` behind link `server`. Repeating a call returns the same address.
    ///
    /// If both are the same link, the traffic stays inside the site and is not shaped.
    pub fn add_route(
        &self,
        client: LinkId,
        server: LinkId,
        server_port: u16,
    ) -> Result<SocketAddr, EmulatorError> {
        match &self.backend {
            Backend::Packets { .. } => self.add_packet_route(
                Route {
                    client,
                    server,
                    host: None,
                },
                server_port,
            ),
            Backend::Proxy { proxy, .. } => proxy
                .add_route(client, server, server_port)
                .map_err(EmulatorError::ProxyPort),
        }
    }

    /// Adds a local network of `host_count` hosts, each with a link of `parameters` to its switch.
    pub fn add_lan(
        &self,
        host_count: usize,
        parameters: LinkParameters,
    ) -> Result<Vec<Arc<Host>>, EmulatorError> {
        let (Backend::Packets { queues, workers }, 1..=MAX_LAN_HOST_COUNT) =
            (&self.backend, host_count)
        else {
            return Err(EmulatorError::UnsupportedLan);
        };
        let hosts = (0..host_count).map(|index| Host::create(index, self.add_link(parameters)));
        let hosts: Vec<_> = hosts
            .collect::<io::Result<_>>()
            .map_err(EmulatorError::Interface)?;
        let mut workers = workers.lock();
        let queue = queues[workers.len() % queues.len()].clone();
        let worker = Worker::new(
            queue,
            hosts.clone(),
            self.topology.clone(),
            self.status.clone(),
        );
        workers.push(spawn_worker(worker, &[]).map_err(EmulatorError::Start)?);
        Ok(hosts)
    }

    /// Like [`Emulator::add_route`], for `host` behind the link `client`. No other host can use the address.
    pub fn add_host_route(
        &self,
        host: &Arc<Host>,
        client: LinkId,
        server: LinkId,
        server_port: u16,
    ) -> Result<SocketAddr, EmulatorError> {
        self.add_packet_route(
            Route {
                client,
                server,
                host: Some(host.clone()),
            },
            server_port,
        )
    }

    fn add_packet_route(
        &self,
        route: Route,
        server_port: u16,
    ) -> Result<SocketAddr, EmulatorError> {
        match self.topology.add_route(route) {
            MAX_ROUTE_COUNT.. => Err(EmulatorError::TooManyRoutes),
            index => Ok((forwarder::get_route_address(index), server_port).into()),
        }
    }

    /// Makes `link` carry packets, or drop all of them without notice, including those in flight.
    pub fn set_online(&self, link: LinkId, is_online: bool) {
        self.topology.with_link(link, |link| {
            if is_online && !link.is_online {
                link.first_upload_time = None;
            }
            link.is_online = is_online;
        });
    }

    /// Returns when the site behind `link` sent its first packet since the link last went online.
    pub fn get_first_upload_time(&self, link: LinkId) -> Option<Instant> {
        Some(
            self.topology.start_time
                + self
                    .topology
                    .with_link(link, |link| link.first_upload_time)?,
        )
    }

    /// Drops the UDP packets of the clients behind `link`, before they use its capacity.
    pub fn block_udp(&self, link: LinkId) {
        self.topology
            .with_link(link, |link| link.is_udp_blocked = true);
    }

    /// Applies `impairment` to the packets of `link`. The byte proxy drops and delays nothing for it.
    pub fn set_impairment(&self, link: LinkId, impairment: Impairment) {
        self.topology
            .with_link(link, |link| link.set_impairment(impairment));
    }

    /// With `false`, every route forwards at once, whether or not its links are online, and counts nothing.
    pub fn set_shaping(&self, is_shaping: bool) {
        self.topology
            .is_shaping
            .store(is_shaping, Ordering::Relaxed);
    }

    /// Returns what `link` has carried and dropped.
    pub fn get_counters(&self, link: LinkId) -> LinkCounters {
        self.topology.with_link(link, |link| link.get_counters())
    }

    /// Returns how well the emulator has kept up. Call it from a thread in the namespace.
    pub fn get_health(&self) -> EmulatorHealth {
        let status = &self.status;
        EmulatorHealth {
            delivered_packet_count: status.delivered_packet_count.load(Ordering::Relaxed),
            late_packet_count: status.late_packet_count.load(Ordering::Relaxed),
            max_lateness: Duration::from_micros(status.max_lateness_us.load(Ordering::Relaxed)),
            kernel_drop_count: namespace::read_kernel_drop_count().unwrap_or(0),
        }
    }

    /// Returns whether links are emulated per packet. Otherwise it prints why a test is skipped.
    ///
    /// # Panics
    ///
    /// If they are not and `GANNET_TEST_NO_SKIP` is set, as it is in CI.
    pub fn check_test_support(&self) -> bool {
        let Backend::Proxy { reason, .. } = &self.backend else {
            return true;
        };
        assert!(
            std::env::var_os("GANNET_TEST_NO_SKIP").is_none(),
            "{reason}"
        );
        eprintln!("skipped: {reason}");
        false
    }

    /// Lists the link properties that are not enforced, with the reason. It is empty with a namespace.
    pub fn list_unenforced_properties(&self) -> Vec<String> {
        match &self.backend {
            Backend::Packets { .. } => Vec::new(),
            Backend::Proxy { reason, .. } => [format!("per-packet links ({reason})")]
                .into_iter()
                .chain(proxy::UNENFORCED_PROPERTIES.map(String::from))
                .collect(),
        }
    }
}

impl Drop for Emulator {
    fn drop(&mut self) {
        self.status.is_stopping.store(true, Ordering::Relaxed);
        if let Backend::Packets { workers, .. } = &mut self.backend {
            for worker in workers.get_mut().drain(..) {
                // A worker that panicked has already printed its message.
                let _ = worker.join();
            }
        }
    }
}

fn spawn_worker(worker: Worker, cores: &[usize]) -> io::Result<JoinHandle<()>> {
    let mut core_set = CpuSet::new();
    for &core in cores.iter().filter(|&&core| core < CpuSet::MAX_CPU) {
        core_set.set(core);
    }
    std::thread::Builder::new()
        .name("link-emulator".into())
        .spawn(move || {
            // The kernel refuses an empty set, which leaves the inherited one.
            let _ = rustix::thread::sched_setaffinity(None, &core_set);
            worker.run();
        })
}
