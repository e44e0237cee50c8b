//! Starting and stopping a relay.

use std::{
    fs,
    net::SocketAddr,
    path::Path,
    sync::{Arc, mpsc},
    time::Duration,
};

use gannet_core::{History, transfer::BlockStorage};
use gannet_node::{
    blocks::BlockService,
    driver::{ConnectionLimits, ConnectionOptions, Node, PartyKind, Replica, Server},
};
use gannet_sealer::{Sealer, SealerOptions, SealerThread};
use gannet_store::{BlockStore, BlockStoreOptions, Store, StoreError, filesystem::LockedFile};
use gannet_transport::{Listener, url::RemoteUrl};
use parking_lot::Mutex;
use tokio::{
    net::TcpListener,
    runtime::{Builder, Runtime},
    sync::watch,
    task::{JoinHandle, JoinSet},
};

use crate::{
    RelayConfig, RelayError, RelayIdentity,
    access::TokenAuthorizer,
    administration::{Administration, SPARE_FILE},
    archiver::{Archiver, ArchiverThreads},
    bucket::{Bucket, Rebuild, RebuildQueue, RebuildThread},
    catch_up::CatchUp,
    clustered::ClusteredStore,
    collector::{Collector, Eraser},
    control::start_control,
    history::ExclusiveStore,
    http::serve_http,
    members::MemberIndex,
    memory::MemoryBudget,
    metrics::{MetricSources, Metrics},
    mirror::{plan_mirrors, start_mirrors},
    quota::Accounting,
    resets::{CONNECTIONS_FILE_NAME, track_connections},
    scrub::{run_audits, run_scrub},
};

pub(crate) const LOCK_FILE_NAME: &str = "relay.lock";
/// An empty file that exists once another relay has followed this one.
const FOLLOWER_FILE_NAME: &str = "followed";
/// The time for which a start waits for a relay that is still exiting.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
/// The most file descriptors that are kept from connections, for the stores and for handshakes.
const RESERVED_DESCRIPTOR_COUNT: u64 = 1024;
/// The UDP connections that may be open beyond those that are served.
const MAX_CLOSING_CONNECTIONS: usize = 16_384;
/// The share of the caches that holds sealed segments for the catch-ups in progress.
const CHUNK_CACHE_DIVISOR: usize = 16;
/// Each runtime takes six file descriptors. Further cores run only bulk steps and block jobs.
const MAX_RUNTIME_COUNT: usize = 16;

/// A running relay, with its own threads. Dropping it shuts it down gracefully, which blocks.
pub struct Relay {
    url: RemoteUrl,
    https_address: Option<SocketAddr>,
    metrics_address: Option<SocketAddr>,
    metrics: Arc<Metrics>,
    serving: Option<(watch::Sender<()>, JoinHandle<()>)>,
    sealer: Sealer,
    bucket: Option<Arc<Bucket>>,
    failure: Mutex<Option<mpsc::Receiver<RelayError>>>,
    _archiver_threads: ArchiverThreads,
    _rebuild_thread: Option<RebuildThread>,
    _sealer_thread: SealerThread,
    _collector: Collector,
    /// Each serves a share of the connections. The first also runs the background tasks.
    runtimes: Vec<Runtime>,
    // Declared last: the stores close with the runtimes, before the lock is released.
    _lock: LockedFile,
}

/// What a relay serves from.
pub struct Storage {
    /// The histories.
    pub history: Arc<dyn Replica>,
    /// The blocks.
    pub blocks: Arc<dyn BlockStorage>,
}

impl Relay {
    /// Opens the store and returns once connections are accepted.
    pub fn start(config: RelayConfig) -> Result<Self, RelayError> {
        Self::start_with_storage(config, |storage| storage)
    }

    /// As [`Self::start`], but serves from what `decorate` makes of the relay's own storage.
    pub fn start_with_storage(
        config: RelayConfig,
        decorate: impl FnOnce(Storage) -> Storage,
    ) -> Result<Self, RelayError> {
        let directory = &config.data_directory;
        let identity_path = config
            .resolve_identity_path()
            .map_err(describe_directory(directory))?;
        let identity = Arc::new(RelayIdentity::load_or_create(&identity_path)?);
        let mirror_plans = plan_mirrors(&config, &identity)?;
        let lock = lock_directory(directory)?;
        let bucket = Bucket::open(&config, &identity)?;
        let budget = MemoryBudget::new(config.memory_budget_bytes);
        let max_connection_count = (config.max_connection_count).unwrap_or(budget.connection_count);
        let limits = ConnectionLimits {
            total_count: max_connection_count,
            socket_count: raise_descriptor_limit(),
        };

        let block_options = BlockStoreOptions {
            volumes: config.volumes.clone(),
            quota_bytes: config.block_quota_bytes,
            repository_quota_bytes: config.repository_quota_bytes,
            is_exclusive: true,
            is_spool: true,
            ..BlockStoreOptions::default()
        };
        if config.should_repair {
            let history = Store::repair(directory)?;
            let blocks = BlockStore::repair(directory, block_options.clone())?;
            let (dropped_count, recovered_count) =
                (blocks.dropped_blocks.len(), blocks.recovered_block_count);
            tracing::info!(
                ?history,
                dropped_count,
                recovered_count,
                "repaired the history and the blocks"
            );
        }
        let chunk_cache_bytes = budget.cache_bytes / CHUNK_CACHE_DIVISOR;
        let store =
            Store::open_exclusive_with_cache(directory, budget.cache_bytes - chunk_cache_bytes)?;
        let secret = identity.derive_pack_key();
        let history = Arc::new(ClusteredStore::new(
            store.clone(),
            directory,
            secret,
            chunk_cache_bytes,
        ));
        let block_store = match BlockStore::open(directory, block_options.clone()) {
            // A migration of the index needs some space.
            Err(StoreError::DiskFull { .. }) => {
                SPARE_FILE.release_if_needed(directory);
                BlockStore::open(directory, block_options)?
            }
            result => result?,
        };
        let is_rebuilding = match &bucket {
            Some(bucket) => bucket.check_stores(&store, &block_store, config.should_repair)?,
            None => false,
        };
        let rebuild = Arc::new(RebuildQueue::new(is_rebuilding));
        let sealer_options = SealerOptions {
            catalog: bucket.as_ref().map(|bucket| bucket.catalog.clone()),
            max_spool_age: config.max_spool_age,
            cache_bytes: config.cache_bytes,
            ..SealerOptions::default()
        };
        let sealer = Sealer::open(block_store.clone(), sealer_options)?;
        if config.should_repair {
            sealer.verify_packs()?;
        }
        // A mirror's first comparison must find every root. The collector retries after a failure.
        for repository in block_store.list_due_registrations()? {
            if let Err(error) = block_store.register_roots(&store, &repository, None) {
                tracing::error!(%error, %repository, "cannot register the complete roots");
            }
        }
        let accounting = Arc::new(Accounting::new(
            store.clone(),
            block_store.clone(),
            sealer.clone(),
            budget.request_bytes,
        ));
        if accounting.get_quota_bytes().is_some()
            && !is_rebuilding
            && let Err(error) = accounting.collect_garbage()
        {
            tracing::error!(%error, "cannot delete unfinished uploads");
        }
        let storage = decorate(Storage {
            history: Arc::new(ExclusiveStore::new(history.clone(), rebuild.clone())),
            blocks: accounting.clone(),
        });

        let runtimes = create_runtimes().map_err(RelayError::Runtime)?;
        let handles: Vec<_> = runtimes.iter().map(Runtime::handle).cloned().collect();
        let runtime = &handles[0];
        let _context = runtime.enter();
        let mut listeners = runtime.block_on(Listener::bind_group(
            config.listen_address,
            identity.get_transport(),
            &handles,
        ))?;
        let udp_connections = listeners[0].get_udp_connections();
        // A refused connection stays open until it has been told so.
        udp_connections.set_limit(max_connection_count.saturating_add(MAX_CLOSING_CONNECTIONS));
        let add_address = |address| Listener::add_https_address(&mut listeners, address);
        let https_address = config.https_address.map(add_address).transpose()?;
        let metrics_listener = config.metrics_address.map(|address| {
            let result = runtime.block_on(TcpListener::bind(address));
            result.map_err(|cause| RelayError::MetricsListen { address, cause })
        });
        let metrics_listener = metrics_listener.transpose()?;
        let metrics_address = metrics_listener
            .as_ref()
            .and_then(|listener| listener.local_addr().ok());
        let url = listeners[0]
            .get_url()
            .with_token(identity.get_token().clone());

        let administration = Arc::new(Administration::load(directory, accounting)?);
        if let Some(bucket) = &bucket {
            administration.add_rules(bucket.read_rules_for_rebuild()?)?;
        }
        let archiver = Arc::new(Archiver::new(
            history,
            administration.clone(),
            bucket.clone(),
            rebuild.clone(),
            config.max_spool_age,
        ));
        // A relay on a full disk still serves what it has.
        let start = || runtime.block_on(start_control(directory, archiver.clone()));
        if let Err(error) = administration.run_with_spare_space(start) {
            tracing::warn!(%error, "cannot accept the operator's commands");
        }
        let metrics = Arc::new(Metrics::new());
        let (history, blocks) = (store.clone(), block_store.clone());
        // A root can be offered before the collector has seen the operation that names it again.
        let reinstate_roots = move |repository: &_| {
            let state = history
                .get_state_or_empty(repository)
                .map_err(StoreError::from)?;
            Ok(blocks
                .reinstate_referenced_roots(&history, &state)
                .map(drop)?)
        };
        let (service, recorder) = (
            BlockService::with_want_hook(storage.blocks, PartyKind::Relay, reinstate_roots),
            metrics.clone(),
        );
        service.limit_requests(budget.request_bytes as u64);
        let node = Node::new(
            PartyKind::Relay,
            identity.get_transport().clone(),
            storage.history,
        )
        .with_blocks(service.clone())
        .with_connection_times()
        .with_monitor(move |measurement| recorder.record(measurement));
        let node = Arc::new(node);
        let options = ConnectionOptions {
            idle_timeout: config.idle_timeout,
            ..ConnectionOptions::default()
        };
        let counters = options.counters.clone();
        let mirror_progress = Arc::default();
        let mirrors = Arc::new(start_mirrors(&node, mirror_plans, &mirror_progress));
        // The one beside the identity outlasts the data, and the other a read-only or restored identity.
        let follower_paths = vec![
            identity_path.with_added_extension(FOLLOWER_FILE_NAME),
            directory.join(FOLLOWER_FILE_NAME),
        ];
        let eraser = Arc::new(Eraser {
            history: store.clone(),
            blocks: block_store.clone(),
            sealer: sealer.clone(),
            archiver: archiver.clone(),
            service: service.clone(),
            grace_period_ms: (config.release_grace_period.as_millis()).min(i64::MAX as u128) as u64,
        });
        let start_rebuild = |bucket| {
            let rebuild = Rebuild {
                queue: rebuild.clone(),
                bucket,
                administration: administration.clone(),
                eraser: eraser.clone(),
                node: node.clone(),
                progress: mirror_progress.clone(),
            };
            rebuild.start().map_err(RelayError::Runtime)
        };
        let rebuild_thread = bucket.clone().map(start_rebuild).transpose()?;
        let mut catch_up = CatchUp::new(&mirrors, mirror_progress, follower_paths);
        catch_up.rebuild = rebuild;
        let catch_up = Arc::new(catch_up);
        runtime.spawn(catch_up.clone().wake_waiters());
        let server = Server::new(
            node.clone(),
            TokenAuthorizer {
                identity,
                administration,
                metrics: metrics.clone(),
                members: Arc::new(MemberIndex::new(store.clone())),
                catch_up,
            },
            options,
            limits,
        );
        let scrub_rate = config.scrub_bytes_per_second;
        runtime.spawn(run_scrub(
            block_store.clone(),
            sealer.clone(),
            service.clone(),
            scrub_rate,
            metrics.clone(),
        ));
        runtime.spawn(run_audits(sealer.clone()));
        let collector = Collector::start(eraser).map_err(RelayError::Runtime)?;
        let (failure_sender, failure) = mpsc::channel();
        let archiver_threads = (archiver.start(move |error| drop(failure_sender.send(error))))
            .map_err(RelayError::Runtime)?;
        let sources = Arc::new(MetricSources {
            archiver,
            metrics: metrics.clone(),
            mirrors,
            node,
            server: server.clone(),
            counters,
            store,
            block_store,
        });
        if let Some(listener) = metrics_listener {
            runtime.spawn(serve_http(listener, sources.clone()));
        }
        let connections_path = directory.join(CONNECTIONS_FILE_NAME);
        let tracker = track_connections(udp_connections, connections_path.clone(), handles.len());
        let tracker = runtime.spawn(tracker);
        let (stop_sender, stop_receiver) = watch::channel(());
        let mut accept_loops = JoinSet::new();
        for (listener, handle) in listeners.into_iter().zip(&handles) {
            let mut stop_receiver = stop_receiver.clone();
            let shutdown = async move { drop(stop_receiver.changed().await) };
            accept_loops.spawn_on(server.clone().run(listener, shutdown), handle);
        }
        let task = runtime.spawn(async move {
            accept_loops.join_all().await;
            service.flush().await;
            tracker.abort();
            // Every connection was told of the shutdown, so a file that stays costs only a few packets.
            let _ = fs::remove_file(connections_path);
            drop(sources);
        });
        tracing::info!(%url, ?directory, max_connection_count, ?https_address, ?metrics_address, "relay started");
        Ok(Self {
            url,
            https_address,
            metrics_address,
            metrics,
            serving: Some((stop_sender, task)),
            bucket,
            failure: Some(failure).into(),
            _archiver_threads: archiver_threads,
            _rebuild_thread: rebuild_thread,
            _sealer_thread: sealer.start().map_err(RelayError::Runtime)?,
            sealer,
            _collector: collector,
            runtimes,
            _lock: lock,
        })
    }

    /// Returns the relay's URL, with its token.
    pub fn get_url(&self) -> &RemoteUrl {
        &self.url
    }

    /// Seals every block that is in the spool, and erases what releases have left in sealed packs.
    pub fn seal_blocks(&self) -> Result<(), RelayError> {
        Ok(self.sealer.flush()?)
    }

    /// Returns, once, a channel for the error after which the relay must not serve: another has taken over its bucket.
    pub fn take_failure_receiver(&self) -> Option<mpsc::Receiver<RelayError>> {
        self.failure.lock().take()
    }

    /// Returns the bound address for HTTPS, if there is one.
    pub fn get_https_address(&self) -> Option<SocketAddr> {
        self.https_address
    }

    /// Returns the bound address of the metrics server, if there is one.
    pub fn get_metrics_address(&self) -> Option<SocketAddr> {
        self.metrics_address
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        tracing::info!("relay is shutting down");
        self.metrics.record_shutdown();
        if let Some((stop_sender, task)) = self.serving.take() {
            drop(stop_sender);
            if let Err(error) = self.runtimes[0].block_on(task) {
                tracing::error!(%error, "the server task failed");
            }
        }
        // The background threads must not wait for a timeout.
        (self.bucket.iter()).for_each(|bucket| bucket.storage.close());
    }
}

/// Returns one runtime per core, each with one worker. The workers of a shared runtime wake each
/// other for most events; see `journal/relay-cpu.md`. Only Linux divides a port's traffic among sockets.
fn create_runtimes() -> std::io::Result<Vec<Runtime>> {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let (runtime_count, worker_count) = match gannet_platform::CAN_SHARE_PORTS {
        true => (core_count.min(MAX_RUNTIME_COUNT), 1),
        false => (1, core_count),
    };
    // A current-thread runtime does not support `block_in_place`.
    let mut builder = Builder::new_multi_thread();
    builder
        .worker_threads(worker_count)
        .thread_name("relay")
        .enable_all();
    (0..runtime_count).map(|_| builder.build()).collect()
}

fn lock_directory(directory: &Path) -> Result<LockedFile, RelayError> {
    fs::create_dir_all(directory)
        .and_then(|()| LockedFile::try_acquire(&directory.join(LOCK_FILE_NAME), LOCK_TIMEOUT))
        .map_err(describe_directory(directory))?
        .ok_or_else(|| RelayError::DataDirectoryInUse {
            path: directory.to_owned(),
        })
}

fn describe_directory(path: &Path) -> impl FnOnce(std::io::Error) -> RelayError {
    move |cause| RelayError::DataDirectory {
        path: path.to_owned(),
        cause,
    }
}

/// Raises the soft limit on open files to the hard one, and returns how many TCP connections that allows.
fn raise_descriptor_limit() -> usize {
    if let Err(error) = gannet_platform::raise_open_file_limit() {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    let limit = gannet_platform::get_open_file_limit();
    usize::try_from(limit - RESERVED_DESCRIPTOR_COUNT.min(limit / 2)).unwrap_or(usize::MAX)
}
