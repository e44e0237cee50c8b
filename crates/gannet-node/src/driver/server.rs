//! Accepts connections and answers them with a responder.

use std::{
    collections::BTreeSet,
    net::IpAddr,
    pin::pin,
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};

use gannet_core::{PeerKey, RepositoryId};
use gannet_sync::{
    blocks::LinkKind,
    session::{Access, Policy, Responder, ResponderEvent, Session},
};
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, oneshot, watch},
    task::JoinSet,
    time::{Instant, sleep_until, timeout, timeout_at},
};

use super::{
    BlockLane, Capabilities, CloseReason, ConnectionError, ConnectionOptions, Hello, Measurement,
    Node, Peer, Wire, WireEndpoints,
    admission::{Admission, ConnectionLimits, ConnectionPermit, RetrySchedule},
    branch::isolate_wakeups,
    pull_admission::PullAdmission,
    push_priority::PushCounts,
    refuse_connection,
    runner::SessionRunner,
    site::receive_messages,
    stall::Expectation,
    unauthorized::UnauthorizedInput,
};
use crate::blocks::{LinkHandle, TransferError};
use gannet_transport::{Connection, CpuAccount, Listener, TimeCause, Timeline};

/// The most refusals that are being delivered. Further connections are closed without a reason.
const MAX_PENDING_REFUSALS: usize = 1024;
/// The most connections that an overloaded thread serves only for their push. It refuses further ones at once.
const MAX_PUSH_ONLY_CONNECTIONS: usize = 1024;
/// What the initiator of a replaced connection is told.
pub(super) const OVERLOADED: CloseReason = CloseReason::Overloaded {
    retry_delay: Duration::from_secs(1),
};
/// The time for which open exchanges may continue after a shutdown begins.
pub const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

/// What each open connection adds to the time between two steps that only others' pushes cause.
/// It bounds such steps at 2,000 a second; see `journal/scheduling.md`. Watchers are not delayed.
const NOTICE_DELAY_PER_CONNECTION: Duration = Duration::from_micros(500);
const MAX_NOTICE_DELAY: Duration = Duration::from_secs(3);

/// How long an exchange waits for a relay to catch up from its mirror before it is refused.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);

/// Decides what each initiator may do.
pub trait Authorizer: Send + Sync + 'static {
    /// The access rules of one connection.
    type Policy: Policy + 'static;

    /// Returns the rules for the initiator `key` that sent `hello`, and whether its token is valid.
    fn authorize(&self, key: &PeerKey, hello: &Hello) -> (Self::Policy, bool);

    /// Takes the events of each session step of a mirror that dialled this node.
    fn handle_mirror_events(&self, _events: &[ResponderEvent]) {}

    /// Returns a future that completes once [`Policy::is_catching_up`] is false for one of `repositories`.
    fn wait_for_catch_up(&self, _repositories: &[RepositoryId]) -> impl Future<Output = ()> + Send {
        std::future::pending()
    }

    /// Lowers the limits in `options` for a connection of the initiator `key`.
    fn limit_connection(&self, _key: &PeerKey, _options: &mut ConnectionOptions) {}

    /// Returns whether no blocks of `repository` are exchanged with the initiator `key`.
    fn is_operations_only(&self, _key: &PeerKey, _repository: &RepositoryId) -> bool {
        false
    }

    /// Returns a future that completes once a result of [`Self::limit_connection`] or
    /// [`Self::is_operations_only`] for `key` has changed since this call. The connection is then closed.
    fn wait_for_settings_change(&self, _key: PeerKey) -> impl Future<Output = ()> + Send {
        std::future::pending()
    }

    /// Returns whether a connection from `address` is answered at all.
    fn accepts_address(&self, _address: std::net::SocketAddr) -> bool {
        true
    }
}

/// The same access for every initiator, and no token.
impl Authorizer for Access {
    type Policy = Self;

    fn authorize(&self, _key: &PeerKey, _hello: &Hello) -> (Self, bool) {
        (*self, false)
    }
}

/// Serves a [`Node`]'s repositories to the initiators that connect.
pub struct Server<A> {
    node: Arc<Node>,
    authorizer: Arc<A>,
    options: ConnectionOptions,
    admission: Admission,
    push_counts: PushCounts,
    retries: Mutex<RetrySchedule>,
    unauthorized_bytes: Arc<AtomicUsize>,
}

impl<A: Authorizer> Server<A> {
    /// Creates a server that tells initiators beyond `limits` to retry.
    pub fn new(
        node: Arc<Node>,
        authorizer: A,
        options: ConnectionOptions,
        limits: impl Into<ConnectionLimits>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node,
            authorizer: Arc::new(authorizer),
            options,
            admission: Admission::new(limits.into()),
            unauthorized_bytes: Arc::default(),
            push_counts: PushCounts::default(),
            retries: Mutex::default(),
        })
    }

    /// Returns the number of connections that are being served.
    pub fn get_connection_count(&self) -> usize {
        self.admission.get_connection_count()
    }

    /// Serves until `shutdown` completes. It then refuses new connections, and closes each open one
    /// when its exchanges are done, or after `SHUTDOWN_TIMEOUT`. Concurrent calls share the connection limits.
    pub async fn run(self: Arc<Self>, mut listener: Listener, shutdown: impl Future<Output = ()>) {
        let (stop_sender, stop_receiver) = watch::channel(false);
        let (mut connections, mut refusals) = (JoinSet::new(), JoinSet::new());
        let mut shutdown = pin!(shutdown);
        let push_only_permits = Arc::new(Semaphore::new(MAX_PUSH_ONLY_CONNECTIONS));
        loop {
            tokio::select! {
                biased;
                () = &mut shutdown => break,
                Some(_) = connections.join_next() => {}
                Some(_) = refusals.join_next() => {}
                connection = listener.accept() => {
                    if !self.authorizer.accepts_address(connection.get_remote_address()) {
                        continue;
                    }
                    let (key, confirmation) = (connection.get_peer_key(), connection.get_confirmation());
                    let pull_admission = match listener.is_overloaded() {
                        true => (push_only_permits.clone().try_acquire_owned().ok()).map(|_permit| PullAdmission::PushOnly { _permit }),
                        false => Some(PullAdmission::Unrequested),
                    };
                    if let Some(pull_admission) = pull_admission
                        && let Some(permit) = self.admission.admit_connection(key, connection.has_own_socket(), confirmation)
                    {
                        let timeline = self.node.accounting.create_inbound_timeline();
                        let task = self.clone().serve_connection(connection, permit, pull_admission, timeline.clone(), stop_receiver.clone());
                        connections.spawn(listener.get_cpu_account(key).run_measured(timeline, task));
                    } else {
                        let reason = self.record_refusal();
                        if refusals.len() < MAX_PENDING_REFUSALS {
                            refusals.spawn(refuse_connection(connection, reason));
                        }
                    }
                }
            }
        }
        stop_sender.send_replace(true);
        let drain = async {
            while self.get_connection_count() > 0 {
                tokio::select! {
                    () = self.admission.wait_until_empty() => {}
                    connection = listener.accept(), if refusals.len() < MAX_PENDING_REFUSALS => {
                        refusals.spawn(refuse_connection(connection, CloseReason::ShuttingDown));
                    }
                }
            }
        };
        if timeout(SHUTDOWN_TIMEOUT, drain).await.is_err() {
            tracing::info!(
                count = connections.len(),
                "closed connections that were still busy"
            );
        }
    }

    /// Counts a refusal for overload, and returns what its initiator is told.
    fn record_refusal(&self) -> CloseReason {
        (self.node.monitor)(Measurement::Overloaded);
        let retry_delay = self.retries.lock().assign_delay(Instant::now());
        CloseReason::Overloaded { retry_delay }
    }

    async fn serve_connection(
        self: Arc<Self>,
        connection: Connection,
        mut permit: ConnectionPermit,
        pull_admission: PullAdmission,
        timeline: Timeline,
        stop: watch::Receiver<bool>,
    ) {
        let (key, address) = (connection.get_peer_key(), connection.get_remote_address());
        let settings_change = self.authorizer.wait_for_settings_change(key);
        let mut options = self.options.clone();
        self.authorizer.limit_connection(&key, &mut options);
        options.timeline = timeline;
        let (wire, endpoints, close) = Wire::new(options);
        let wire = wire.with_shared_limits(&self.node);
        let wire = wire.with_time_reports(self.node.accounting.has_connection_timelines());
        let input = UnauthorizedInput::new(self.unauthorized_bytes.clone());
        *endpoints.status.unauthorized_input.lock() = Some(input);
        let (reason_sender, reason_receiver) = oneshot::channel();
        let session = pin!(async {
            let result = self
                .run_responder(key, address.ip(), endpoints, pull_admission, stop)
                .await;
            let reason = match &result {
                Ok(reason) => Some(reason.clone()),
                Err(error) => error.get_close_reason(),
            };
            send_close_reason(reason_sender, reason);
            result.map(drop)
        });
        // On a replacement the wire ends first, so that the session stores what it has received.
        let closer = pin!(async {
            let reason = tokio::select! {
                reason = reason_receiver => reason.ok(),
                () = permit.wait_until_replaced() => Some(OVERLOADED),
                // Limits are stated once per connection. The initiator dials again.
                () = settings_change => None,
            };
            send_close_reason(close, reason);
        });
        let (wire_result, session_result, ()) = tokio::join!(
            wire.run(async { Ok(connection) }),
            isolate_wakeups(session),
            isolate_wakeups(closer)
        );
        match merge_results(wire_result, session_result) {
            Ok(()) | Err(ConnectionError::Closed) => {}
            Err(error) => {
                tracing::debug!(%key, %address, %error, "connection failed");
                (self.node.monitor)(Measurement::ConnectionFailed(&error));
            }
        }
    }

    /// Returns the reason for closing once `stop` is set and no exchange is open, or once a pull is refused.
    async fn run_responder(
        &self,
        key: PeerKey,
        address: IpAddr,
        endpoints: WireEndpoints,
        mut pull_admission: PullAdmission,
        mut stop: watch::Receiver<bool>,
    ) -> Result<CloseReason, ConnectionError> {
        let node = &self.node;
        let hello = tokio::select! {
            biased;
            hello = endpoints.remote_hello => hello.map_err(|_| ConnectionError::Closed)?,
            error = endpoints.status.wait_for_silence_timeout() => return Err(error),
        };
        let (policy, has_token) = self.authorizer.authorize(&key, &hello);
        let is_mirror = policy.can_watch_all();
        drop(endpoints.local_hello.send(Hello {
            capabilities:
                (node.blocks.as_ref()).map_or_else(Capabilities::default, |_| Capabilities::BLOCKS),
            kind: node.kind,
            keepalive_interval: match node.kind {
                super::PartyKind::Relay => {
                    self.options.idle_timeout / super::wire::METERED_KEEPALIVES_PER_TIMEOUT
                }
                super::PartyKind::Device => endpoints.status.get_keepalive_request(),
            },
            token: None,
            is_token_accepted: has_token,
            unix_hour: (std::time::UNIX_EPOCH.elapsed().ok()).map(|time| time.as_secs() / 3600),
        }));
        let lane = BlockLane {
            peer: Peer {
                key,
                has_token: is_mirror,
            },
            sender: endpoints.block_sender,
            content_sender: endpoints.content_sender,
            receiver: endpoints.block_receiver,
        };
        let peer_kind = LinkKind::Inbound {
            has_token: is_mirror,
        };
        let link = node
            .blocks
            .as_ref()
            .map(move |service| Arc::new(service.attach(lane, peer_kind)));
        let timeline = &endpoints.status.options.timeline;
        if node.accounting.has_connection_timelines() {
            link.iter()
                .for_each(|link| link.set_timeline(timeline.clone()));
        }
        let mut busy_span = None;
        let mut link_error = pin!(wait_for_link_error(link.as_deref()));
        if let Some(site) = node.site.clone() {
            tokio::spawn(receive_messages(site, key, endpoints.site_receiver));
        } else {
            drop(endpoints.site_receiver);
        }
        let mut subscription = node.changes.subscribe();
        let queues = (endpoints.session_sender, endpoints.session_receiver);
        let mut session = Responder::new(key, policy);
        if link.is_some() {
            session.enable_streams();
        }
        let mut runner = SessionRunner::new(
            node.clone(),
            session,
            queues,
            endpoints.status.clone(),
            None,
        );
        link.iter().for_each(|link| runner.set_link(link.clone()));
        if is_mirror {
            runner.mark_mirror();
            CpuAccount::get_current().remove_limit();
            pull_admission = PullAdmission::Unrequested;
        }
        let authorizer = self.authorizer.clone();
        runner.set_stream_filter(move |id| !authorizer.is_operations_only(&key, id));
        // The authorized repositories that `link` is not granted.
        let mut operations_only = BTreeSet::new();
        #[cfg(feature = "fault-injection")]
        if let Some(view) = node.replica.select_view(&key) {
            runner.set_replica(view);
        }
        let (mut is_authorized, mut is_stopping) = (has_token, false);
        let (mut busy_since, mut has_completed) = (None, false);
        let (mut refusal_time, mut is_upload_paused) = (None, false);
        let mut priority = self.push_counts.add_connection(address);
        let can_share_uplink = node.kind == super::PartyKind::Relay
            && !is_mirror
            && !address.to_canonical().is_loopback();
        loop {
            let start_time = *busy_since.get_or_insert_with(Instant::now);
            if node.accounting.has_connection_timelines() {
                busy_span.get_or_insert_with(|| timeline.start_span(TimeCause::Unattributed));
            }
            pull_admission.prepare_step(runner.get_session());
            let events = runner.run_step().await?;
            pull_admission.handle_step(runner.get_session(), timeline);
            if is_mirror {
                self.authorizer.handle_mirror_events(&events);
            }
            let mut granted = Vec::new();
            let flush_grants = |granted: &mut Vec<_>| {
                link.iter().for_each(|link| link.grant_all(granted, false));
                granted.clear();
            };
            for event in events {
                if !matches!(event, ResponderEvent::Authorized(_)) {
                    flush_grants(&mut granted);
                }
                match event {
                    ResponderEvent::Authorized(repository) => {
                        // A member that has found this device shows that a link works.
                        if !std::mem::replace(&mut is_authorized, true) {
                            node.site.iter().for_each(|site| site.request_probes());
                        }
                        if self.authorizer.is_operations_only(&key, &repository) {
                            operations_only.insert(repository);
                        } else {
                            granted.push(repository);
                        }
                        subscription.add_topic(Some(repository));
                    }
                    ResponderEvent::Deauthorized(repository) => {
                        operations_only.remove(&repository);
                        link.iter().for_each(|link| link.revoke(repository));
                    }
                    ResponderEvent::UploadsAuthorized(repository, roots) => {
                        is_authorized |= !roots.is_empty();
                        if let Some(link) = &link {
                            link.permit_uploads(repository, roots);
                        }
                    }
                    ResponderEvent::WatchAll => {
                        subscription.add_topic(None);
                        runner.push_command(|session, replica| {
                            for repository in replica.list_repositories()? {
                                session.notify_changed(repository);
                            }
                            Ok(())
                        });
                    }
                    ResponderEvent::CursorLost(_) | ResponderEvent::Remaining(_) => {}
                    ResponderEvent::Completed(repository) => {
                        has_completed = true;
                        // The setting may have changed since the repository was authorized.
                        if self.authorizer.is_operations_only(&key, &repository) {
                            if operations_only.insert(repository) {
                                link.iter().for_each(|link| link.revoke(repository));
                            }
                        } else if operations_only.remove(&repository) {
                            link.iter().for_each(|link| link.grant(repository));
                        }
                    }
                    ResponderEvent::Failed(error) => {
                        tracing::debug!(%key, %error, "exchange failed");
                        (node.monitor)(Measurement::ExchangeFailed(&error));
                    }
                }
            }
            flush_grants(&mut granted);
            drop(granted);
            if is_authorized {
                endpoints.status.unauthorized_input.lock().take();
            }
            let postponed = runner.get_session().list_postponed_repositories();
            refusal_time = (!postponed.is_empty())
                .then(|| refusal_time.unwrap_or_else(|| Instant::now() + CATCH_UP_TIMEOUT));
            if refusal_time
                .take_if(|time| *time <= Instant::now())
                .is_some()
            {
                runner.get_session().refuse_postponed_exchanges();
                runner.request_output();
            }
            if runner.get_session().can_resume_input() {
                runner.push_command(|session, replica| {
                    session
                        .resume_input(replica)
                        .map_err(gannet_core::StorageError::new)
                });
                continue;
            }
            // It is boxed, so that it takes no memory in the many connections that never wait.
            let mut catch_up = refusal_time.map(|time| {
                Box::pin(timeout_at(
                    time,
                    self.authorizer.wait_for_catch_up(&postponed),
                ))
            });
            let is_idle = runner.get_session().is_idle();
            if is_idle {
                (busy_since, busy_span) = (None, None);
                if std::mem::take(&mut has_completed) {
                    (node.monitor)(Measurement::Served(start_time.elapsed()));
                }
            }
            let expectation = match (is_authorized, is_idle) {
                // A key without access cannot keep a connection.
                (false, _) => Expectation::Progress,
                (true, false) => Expectation::SlowProgress,
                (true, true) => Expectation::Nothing,
            };
            let notice_delay = match runner.get_session().is_watching() {
                true => Duration::ZERO,
                false => MAX_NOTICE_DELAY
                    .min(NOTICE_DELAY_PER_CONNECTION * self.get_connection_count() as u32),
            };
            let notice_time = Instant::now() + notice_delay;
            let wait_for_notice = || async {
                subscription.wait_for_change().await;
                if Instant::now() < notice_time {
                    sleep_until(notice_time).await;
                }
                // An open exchange may be waiting for the change.
                if is_idle {
                    CpuAccount::get_current()
                        .wait_for_background_turn(None)
                        .await;
                }
            };
            let is_pushing = can_share_uplink && runner.get_session().awaits_push();
            loop {
                let received_bytes = endpoints.status.session_bytes_received.get();
                let should_pause = priority.update_push(is_pushing, received_bytes, Instant::now());
                if std::mem::replace(&mut is_upload_paused, should_pause) != should_pause {
                    link.iter()
                        .for_each(|link| link.set_upload_paused(should_pause));
                }
                if is_stopping && is_idle && runner.flush_output() {
                    return Ok(CloseReason::ShuttingDown);
                }
                tokio::select! {
                    biased;
                    result = runner.wait_for_work(expectation) => break result?,
                    () = wait_for_notice() => break,
                    has_turn = pull_admission.wait_for_turn() => match has_turn {
                        true => break,
                        false => return Ok(self.record_refusal()),
                    },
                    () = priority.wait_for_change() => {}
                    Some(_) = async { Some(catch_up.as_mut()?.await) } => {
                        // The step waits for the socket, unless the refusal is due.
                        runner.request_output();
                        match refusal_time.filter(|time| *time > Instant::now()) {
                            Some(_) if !runner.get_session().has_deferred_input() => catch_up = None,
                            _ => break,
                        }
                    }
                    error = &mut link_error => return Err(error),
                    _ = stop.changed(), if !is_stopping => is_stopping = true,
                }
            }
            for repository in subscription.take_changes() {
                runner.get_session().notify_changed(repository);
            }
            runner.request_output();
        }
    }
}

/// Waits until `link` fails for a cause other than the end of its connection.
pub(super) async fn wait_for_link_error(link: Option<&LinkHandle>) -> ConnectionError {
    if let Some(link) = link
        && let error @ TransferError::Link(_) = link.wait_until_ended().await
    {
        return ConnectionError::Blocks(error);
    }
    std::future::pending().await
}

/// Ends a connection, with `reason` if there is one.
pub(super) fn send_close_reason(close: oneshot::Sender<CloseReason>, reason: Option<CloseReason>) {
    if let Some(reason) = reason {
        drop(close.send(reason));
    }
}

/// Returns the cause of a connection's end. A session sees any end of the wire as `Closed`.
pub(super) fn merge_results(
    wire: Result<(), ConnectionError>,
    session: Result<(), ConnectionError>,
) -> Result<(), ConnectionError> {
    match session {
        Err(ConnectionError::Closed) => wire.and(session),
        session => session,
    }
}
