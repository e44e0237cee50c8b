//! Stays connected to remotes, syncs each change as it happens, and serves peers.

mod tasks;

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{Ipv6Addr, SocketAddr},
    sync::Arc,
};

use gannet_core::{PeerKey, RepositoryId, Ticket};
use gannet_node::{
    blocks::OfferResult,
    driver::{
        Authorizer, ConnectionOptions, ConnectionState, DEFAULT_IDLE_TIMEOUT, Hello, PartyKind,
        Remote, RemotePlan, Server, TrafficCounters,
    },
};
use gannet_sync::session::{Access, Policy};
use gannet_transport::{Listener, Timeline, url::RemoteUrl};
use parking_lot::Mutex;
use tokio::{
    runtime::{Builder, Runtime},
    sync::{Notify, oneshot, watch},
    task::JoinHandle,
};

use super::{
    CommitRequest, NetworkError, PassReport, SyncObserver, SyncPhase, SyncProgress,
    backlog::Backlog,
    endpoint::create_node,
    engine::Engine,
    plan::{
        PeerSettings, apply_peer_limits, group_remotes, is_operations_only_peer, is_same_plan,
        list_peer_settings,
    },
    task::call_outside_runtime,
    workers::Request,
};
use crate::{ChangeOrigin, Configs, Device, HomeListener, Result};

/// The most peers that a device serves at once.
const MAX_PEER_CONNECTION_COUNT: usize = 256;
/// The most peers from [`LiveNetwork::add_peer`] that are remembered.
const MAX_DISCOVERED_PEER_COUNT: usize = 1024;
/// A connection on the local network that outlives an outage resumes later than a new one starts.
const NEIGHBOR_IDLE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(5);
/// Sessions and storage run on blocking threads. A second worker would be woken for most events, and find no work.
const NETWORK_THREAD_COUNT: usize = 1;
/// How long a stop waits for running commits and checkouts. Interrupting one loses nothing.
const STOP_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(5);

/// What a [`LiveNetwork`] does.
#[derive(Clone, Debug, Default)]
pub struct LiveOptions {
    /// The address on which peers are served. Port 0 picks a free port.
    pub listen_address: Option<SocketAddr>,
    /// Whether it connects to the remotes of every repository.
    pub follow_remotes: bool,
}

/// A snapshot of a [`LiveNetwork`].
#[derive(Clone, Debug, Default)]
pub struct LiveStatus {
    /// The outgoing connections.
    pub remotes: Vec<LiveRemote>,
    /// The totals of those and of the accepted connections.
    pub progress: SyncProgress,
}

/// The state of one outgoing connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LiveRemote {
    /// The remote, without its token.
    pub url: RemoteUrl,
    /// The repositories that are synced with it.
    pub repositories: BTreeSet<RepositoryId>,
    /// Whether it is known to be a relay.
    pub is_relay: bool,
    /// Whether it is connected now.
    pub is_connected: bool,
    /// Whether operations are being exchanged now.
    pub is_syncing: bool,
    /// Why it is not connected.
    pub error: Option<String>,
    /// Why repositories were not synced with it.
    pub repository_errors: BTreeMap<RepositoryId, String>,
    /// Why it did not store some content that it was offered.
    pub content_refusal: Option<String>,
}

/// The network side of `serve` and the daemon. Dropping it closes its connections, which blocks.
///
/// It stores operations and the selected content. It updates working directories only if its observer asks for that.
pub struct LiveNetwork {
    shared: Arc<Shared>,
    url: Option<RemoteUrl>,
    /// For each listener, the sender whose drop stops it, and its task.
    servers: Mutex<Vec<(oneshot::Sender<()>, JoinHandle<()>)>>,
    /// Absent only while it is dropped.
    runtime: Option<Runtime>,
    _listener: HomeListener,
}

struct Shared {
    device: Device,
    engine: Arc<Engine>,
    follows_remotes: bool,
    inbound_counters: Arc<TrafficCounters>,
    peers: Mutex<BTreeMap<PeerKey, RemoteUrl>>,
    /// Held from reading the settings until their plans run, so that older plans never replace newer ones.
    planning: Mutex<()>,
    /// The settings at the latest reload, which accepted connections follow.
    peer_settings: watch::Sender<PeerSettings>,
    estimators: Mutex<[super::estimate::Estimator; 2]>,
    home_changed: Arc<Notify>,
}

/// Calls its function after each pass of a worker.
struct ChangeObserver<F>(F);

/// Serves each registered repository to its current members.
#[derive(Clone)]
struct MemberAccess {
    device: Device,
    peer_settings: watch::Receiver<PeerSettings>,
    is_link_local_only: bool,
}

impl LiveNetwork {
    /// Starts its threads. `on_change` is called, and must return quickly, when a repository has
    /// gained operations or content.
    pub fn start(
        device: &Device,
        options: LiveOptions,
        on_change: impl Fn(RepositoryId) + Send + Sync + 'static,
    ) -> Result<Self> {
        Self::start_with_observer(device, options, Arc::new(ChangeObserver(on_change)))
    }

    /// Like [`Self::start`], and reports every stage and every result to `observer`.
    pub fn start_with_observer(
        device: &Device,
        options: LiveOptions,
        observer: Arc<dyn SyncObserver>,
    ) -> Result<Self> {
        call_outside_runtime(|| Self::start_runtime(device, options, observer))
    }

    fn start_runtime(
        device: &Device,
        options: LiveOptions,
        observer: Arc<dyn SyncObserver>,
    ) -> Result<Self> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(NETWORK_THREAD_COUNT)
            .thread_name("network")
            .enable_all()
            .build()
            .map_err(NetworkError::Runtime)?;
        let context = runtime.enter();
        // The node opens it lazily, and a failure must be reported at the start.
        device.get_block_store()?;
        for repository in device.list_repositories()? {
            repository.upgrade_seen_announcements();
        }
        let timeline = observer
            .measures_time()
            .then(Timeline::new)
            .unwrap_or_default();
        let node = create_node(device, Some(&Default::default()))?
            .with_timeline(timeline)
            .with_site_sharing();
        let ids = device.get_registry().load()?.keys().copied().collect();
        let shared = Arc::new(Shared {
            engine: Engine::new(device, node, ids, None, observer),
            device: device.clone(),
            follows_remotes: options.follow_remotes,
            inbound_counters: Arc::default(),
            peers: Mutex::default(),
            planning: Mutex::default(),
            peer_settings: watch::Sender::default(),
            estimators: Mutex::default(),
            home_changed: Arc::default(),
        });
        shared.engine.announce_commits()?;
        let notify = shared.home_changed.clone();
        let listener = device.add_listener(move |origin| {
            if origin != ChangeOrigin::Replication {
                notify.notify_one();
            }
        });
        shared.update_remotes()?;
        shared.engine.update_all();
        runtime.spawn(shared.clone().run());
        drop(context);
        let mut network = Self {
            shared,
            url: None,
            servers: Mutex::default(),
            runtime: Some(runtime),
            _listener: listener,
        };
        network.url = (options
            .listen_address
            .map(|address| network.start_server(address, false)))
        .transpose()?;
        Ok(network)
    }

    fn start_server(&self, address: SocketAddr, is_link_local_only: bool) -> Result<RemoteUrl> {
        let (shared, runtime) = (
            &self.shared,
            self.runtime.as_ref().expect("it is not being dropped"),
        );
        let listener = call_outside_runtime(|| {
            runtime.block_on(Listener::bind(address, shared.engine.node.get_identity()))
        });
        let listener = listener.map_err(NetworkError::Listen)?;
        let url = listener.get_url();
        let options = ConnectionOptions {
            counters: shared.inbound_counters.clone(),
            ..ConnectionOptions::default()
        };
        let access = MemberAccess {
            device: shared.device.clone(),
            peer_settings: shared.peer_settings.subscribe(),
            is_link_local_only,
        };
        let server = Server::new(
            shared.engine.node.clone(),
            access,
            options,
            MAX_PEER_CONNECTION_COUNT,
        );
        let (stop_sender, stop_receiver) = oneshot::channel();
        let task = runtime.spawn(server.run(listener, async { drop(stop_receiver.await) }));
        self.servers.lock().push((stop_sender, task));
        Ok(url)
    }

    /// Also serves peers that have an IPv6 link-local address, on a free port, which it returns.
    pub fn serve_link_local(&self) -> Result<u16> {
        Ok(self
            .start_server((Ipv6Addr::UNSPECIFIED, 0).into(), true)?
            .port)
    }

    /// Sets the function that searches the local network for peers. It is called whenever a relay
    /// becomes reachable, and must return quickly.
    pub fn set_discovery_query(&self, query: impl Fn() + Send + Sync + 'static) {
        if let Some(site) = self.shared.engine.node.get_site() {
            site.set_discovery_query(query);
        }
    }

    /// Returns the URL on which peers are served, if they are.
    pub fn get_url(&self) -> Option<&RemoteUrl> {
        self.url.as_ref()
    }

    /// Applies changes of the repositories and their remotes. Unaffected connections stay open.
    pub fn reload(&self) -> Result<()> {
        let _context = self.runtime.as_ref().map(Runtime::enter);
        self.shared.update_remotes()
    }

    /// Syncs and checks out `repository` at once after a local commit or a change of its selection.
    pub fn notify_changed(&self, repository: RepositoryId) {
        self.shared.engine.remotes.notify_commit(repository);
        self.shared
            .engine
            .workers
            .submit(repository, Request::update());
    }

    /// Has the worker of `repository` commit if `commit` is given, and check out. It sends nothing unless
    /// that changes something. The observer gets the result.
    pub fn request_pass(&self, repository: RepositoryId, commit: Option<CommitRequest>) {
        let request = Request {
            needs_checkout: commit.is_none(),
            commit,
            ..Request::default()
        };
        self.shared.engine.workers.submit(repository, request);
    }

    /// Returns the progress of the commit or checkout of `repository`, if one is running.
    pub fn get_file_progress(&self, repository: &RepositoryId) -> Option<SyncProgress> {
        self.shared.engine.workers.find_progress(Some(repository))
    }

    /// Looks for operations that were stored without a notification, as by a process that was then killed.
    pub fn check_store(&self) {
        self.shared.home_changed.notify_one();
    }

    /// Connects to, or syncs with, every remote now.
    pub fn sync_now(&self) {
        self.shared
            .engine
            .node
            .get_site()
            .inspect(|site| site.expect_neighbors());
        self.shared.engine.remotes.map_remotes(Remote::request_sync);
    }

    /// Syncs with the device at `url` those repositories of which it is a member or courier. Any other key is not contacted.
    pub fn add_peer(&self, url: RemoteUrl) -> Result<()> {
        let mut peers = self.shared.peers.lock();
        if peers.len() < MAX_DISCOVERED_PEER_COUNT || peers.contains_key(&url.pin) {
            peers.insert(url.pin, url);
        }
        drop(peers);
        self.reload()
    }

    /// Undoes [`Self::add_peer`] once the peer is disconnected. A lost announcement must not end a working connection.
    pub fn remove_peer(&self, key: &PeerKey) -> Result<()> {
        self.shared.peers.lock().remove(key);
        self.reload()
    }

    /// Returns the state of the connections and the transfers.
    pub fn get_status(&self) -> LiveStatus {
        // Locked first, so that concurrent callers add their samples in order.
        let mut estimators = self.shared.estimators.lock();
        let blocks = self.shared.engine.get_block_progress();
        let describe = |remote: &Remote| {
            (
                describe_remote(remote),
                remote.get_plan().options.counters.clone(),
            )
        };
        let (described, counters): (Vec<_>, Vec<_>) = self
            .shared
            .engine
            .remotes
            .map_remotes(describe)
            .into_iter()
            .unzip();
        let phase = match described.iter().any(|remote| remote.is_syncing) {
            true => SyncPhase::Operations,
            false => SyncPhase::Content,
        };
        let traffic = counters
            .iter()
            .chain([&self.shared.inbound_counters])
            .map(|counters| &**counters);
        LiveStatus {
            remotes: described,
            progress: SyncProgress::measure(
                phase,
                traffic,
                &blocks,
                Backlog::measure(&self.shared.engine),
                &mut estimators,
            ),
        }
    }
}

impl Drop for LiveNetwork {
    fn drop(&mut self) {
        let engine = &self.shared.engine;
        let runtime = self.runtime.take().expect("it is dropped once");
        let tasks = Vec::from_iter(
            self.servers
                .get_mut()
                .drain(..)
                .map(|(_stop_sender, task)| task),
        );
        engine.workers.stop();
        call_outside_runtime(|| {
            runtime.block_on(async {
                for task in tasks {
                    // A panic of the server has been printed, and the rest must still stop.
                    drop(task.await);
                }
                engine.remotes.stop().await;
            });
            runtime.shutdown_timeout(STOP_TIMEOUT);
        });
    }
}

impl<F: Fn(RepositoryId) + Send + Sync> SyncObserver for ChangeObserver<F> {
    fn handle_pass(&self, repository: RepositoryId, pass: PassReport) {
        if let Some(Err(error)) = pass.update {
            tracing::warn!(%repository, %error, "cannot update the tree");
        }
        (self.0)(repository);
    }

    fn uses_working_directories(&self) -> bool {
        false
    }
}

impl Shared {
    fn update_remotes(&self) -> Result<()> {
        let _guard = self.planning.lock();
        let configs = self.device.get_registry().load()?;
        self.peer_settings
            .send_replace(list_peer_settings(&configs));
        self.engine
            .remotes
            .set_plans(self.plan_remotes(&configs)?, is_same_plan);
        Ok(())
    }

    /// Lists the removed peers that are still remotes, and whose state matches `is_connected`.
    fn list_removed_peers(&self, is_connected: bool) -> impl Iterator<Item = RemoteUrl> {
        let urls = self.engine.remotes.map_remotes(|remote| {
            let (plan, state) = (remote.get_plan(), remote.get_status().state);
            (plan.is_member_only && (state == ConnectionState::Connected) == is_connected)
                .then(|| plan.url.clone())
        });
        (urls.into_iter().flatten()).filter(|url| !self.peers.lock().contains_key(&url.pin))
    }

    fn plan_remotes(&self, configs: &Configs) -> Result<Vec<RemotePlan>> {
        let followed = configs.iter().filter(|_| self.follows_remotes);
        let remotes = followed
            .flat_map(|(id, config)| config.remotes.iter().map(|remote| (*id, remote.clone())));
        // A limit belongs to the connection, so that of a paused repository still applies.
        let mut plans = group_remotes(remotes, DEFAULT_IDLE_TIMEOUT);
        plans.retain_mut(|plan| {
            plan.repositories.retain(|id| !configs[id].is_paused);
            plan.operations_only.retain(|id| !configs[id].is_paused);
            !plan.repositories.is_empty()
        });
        let own_key = self.engine.node.get_identity().get_peer_key();
        let mut peers = self.peers.lock().clone();
        peers.extend(self.list_removed_peers(true).map(|url| (url.pin, url)));
        for url in peers.into_values().filter(|url| url.pin != own_key) {
            let mut shared = BTreeSet::new();
            for repository in self.device.list_repositories()? {
                // The worker of a repository that cannot be read reports that.
                let Ok(state) = repository.get_state() else {
                    continue;
                };
                if state.get_membership().is_member(&url.pin) || state.is_courier(&url.pin) {
                    shared.insert(repository.get_id());
                }
            }
            if !shared.is_empty() {
                let mut options = ConnectionOptions {
                    idle_timeout: NEIGHBOR_IDLE_TIMEOUT,
                    ..ConnectionOptions::default()
                };
                apply_peer_limits(configs, &url.pin, &mut options);
                let mut operations_only = shared.clone();
                operations_only.retain(|id| is_operations_only_peer(configs, &url.pin, id));
                plans.push(RemotePlan {
                    is_member_only: true,
                    operations_only,
                    options,
                    ..RemotePlan::new(url, shared)
                });
            }
        }
        Ok(plans)
    }
}

impl Authorizer for MemberAccess {
    type Policy = Self;

    fn authorize(&self, _key: &PeerKey, _hello: &Hello) -> (Self, bool) {
        (self.clone(), false)
    }

    fn limit_connection(&self, key: &PeerKey, options: &mut ConnectionOptions) {
        // Without the settings, `get_access` serves no repository.
        if let Ok(configs) = self.device.get_registry().load() {
            apply_peer_limits(&configs, key, options);
        }
    }

    fn is_operations_only(&self, key: &PeerKey, repository: &RepositoryId) -> bool {
        let configs = self.device.get_registry().load();
        configs.is_ok_and(|configs| is_operations_only_peer(&configs, key, repository))
    }

    fn wait_for_settings_change(&self, key: PeerKey) -> impl Future<Output = ()> + Send {
        let mut receiver = self.peer_settings.clone();
        let initial = receiver.borrow().get(&key).cloned();
        async move {
            // The sender is dropped only after the servers have stopped.
            drop((receiver.wait_for(|settings| settings.get(&key) != initial.as_ref())).await);
        }
    }

    fn accepts_address(&self, address: SocketAddr) -> bool {
        !self.is_link_local_only
            || matches!(address, SocketAddr::V6(address) if address.ip().is_unicast_link_local())
    }
}

impl Policy for MemberAccess {
    fn get_unix_time_s(&self) -> u64 {
        gannet_local::get_unix_time_s().max(0) as u64
    }

    fn get_access(&self, repository: &RepositoryId, _ticket: Option<&Ticket>) -> Access {
        match self.device.get_repository(repository) {
            Ok(Some(_)) => Access::Members,
            Ok(None) | Err(_) => Access::Closed,
        }
    }
}

fn describe_remote(remote: &Remote) -> LiveRemote {
    let (plan, status) = (remote.get_plan(), remote.get_status());
    let is_connected = status.state == ConnectionState::Connected;
    let failures = status
        .results
        .iter()
        .filter_map(|(id, result)| Some((*id, result.as_ref().err()?.to_string())));
    LiveRemote {
        url: RemoteUrl {
            token: None,
            ..plan.url.clone()
        },
        repositories: plan.repositories.clone(),
        is_relay: status.kind == Some(PartyKind::Relay),
        is_connected,
        is_syncing: is_connected && !status.pending.is_empty(),
        error: status.error.as_ref().map(ToString::to_string),
        repository_errors: failures.collect(),
        content_refusal: (status.get_block_report().refusal)
            .filter(|offer_result| {
                matches!(
                    offer_result,
                    OfferResult::QuotaExceeded | OfferResult::StorageFailed | OfferResult::Banned
                )
            })
            .map(|offer_result| offer_result.to_string()),
    }
}
