//! One connection to a remote, run by an initiator.

mod exchanges;

use std::{
    collections::{BTreeSet, HashMap},
    future::pending,
    mem::{replace, take},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use gannet_core::{MemberState, RepositoryId, StorageError};
use gannet_sync::{
    blocks::LinkKind,
    session::{Initiator, MIN_SUMMARIZED_COUNT, Session},
    site::{Cause, Path, RemoteKind},
};
use tokio::time::{Instant, sleep_until};

use super::{
    BlockLane, ConnectionError, ConnectionState, Hello, LaneSender, PartyKind, Peer, RetryPolicy,
    Subscription, Wire, WireEndpoints, WireStatus,
    remote::{Backoff, MAX_SLOW_RETRY_DELAY, RemoteContext, SLOW_RETRY_DELAY},
    runner::SessionRunner,
    server::{merge_results, send_close_reason, wait_for_link_error},
    site::SiteLink,
    stall::Expectation,
    turns::TurnGuard,
};
use crate::blocks::LinkHandle;
use gannet_transport::{Dialer, PathTiming};

/// The idle timeouts after which a live connection that fell back to TCP is replaced, to try UDP again.
const FALLBACK_TIMEOUT_FACTOR: u32 = 30;

/// A configured peer that answers within this time is taken to be on the local network.
const MAX_NEIGHBOR_ROUND_TRIP: Duration = Duration::from_millis(30);

struct Client<'a> {
    context: &'a Arc<RemoteContext>,
    runner: SessionRunner<Initiator>,
    subscription: Subscription,
    /// What the remote is taken to be. Nothing is pushed while it is unknown.
    kind: Option<PartyKind>,
    token_index: usize,
    is_token_accepted: bool,
    /// The block lane, until the remote's kind is known.
    lane: Option<BlockLane>,
    link: Option<Arc<LinkHandle>>,
    /// Replaces `link` to a relay with which no blocks are transferred. It is granted no repository,
    /// so it only expires and renews acknowledgements.
    check_link: Option<Arc<LinkHandle>>,
    /// Plans the exchanges, if the remote is a neighbor or a relay behind a shared uplink.
    site: Option<SiteLink>,
    /// The site lane, until `site` is started.
    site_sender: Option<LaneSender>,
    path: Path,
    wire_status: Arc<WireStatus>,
    /// The token in the answer to this device's own probe.
    address_token: Option<[u8; 8]>,
    is_local: bool,
    /// The last values that passed from `site` to `link`.
    defers_offers: bool,
    yields_upload: bool,
    /// The repositories to start as soon as that is allowed.
    due: BTreeSet<RepositoryId>,
    /// The repositories that wait for another relay to finish them.
    waiting: BTreeSet<RepositoryId>,
    turns: TurnGuard<'a>,
    /// The repositories that are due, waiting or running, each with the time of its oldest unserved request.
    pending: HashMap<RepositoryId, Instant>,
    /// The repositories that are only pulled, because the remote's grant is not known yet.
    pulling: BTreeSet<RepositoryId>,
    failed: BTreeSet<RepositoryId>,
    /// The repositories that `link` was granted although the relay refused their push.
    granted_after_refusal: BTreeSet<RepositoryId>,
    retry_time: Option<Instant>,
    backoff: Backoff,
    /// The delay after the next refusal.
    refusal_delay: Duration,
}

/// What the local store says of a remote before it has answered.
struct StoredRemoteInfo {
    kind: Option<PartyKind>,
    has_nothing_to_push: bool,
}

/// Connects and syncs until the context's `stop` is set or a change of protocol, budget or token is due. All return `Ok`.
pub(super) async fn run_client(
    context: &Arc<RemoteContext>,
    connect_timeout: Duration,
    dialer: &Dialer,
) -> Result<(), ConnectionError> {
    let plan = &context.plan;
    let (wire, endpoints, close) = Wire::new(context.build_connection_options());
    let wire = wire.with_shared_limits(&context.node);
    let budget_grants = context
        .get_meter()
        .map(|meter| meter.start_grants(endpoints.status.clone()));
    let (result_sender, result_receiver) = tokio::sync::oneshot::channel();
    let (flight_sender, flight_receiver) = tokio::sync::oneshot::channel();
    let (round_trip, memory) = (
        dialer.get_probe_round_trip(),
        dialer.get_handle().get_memory(),
    );
    let is_same_path = round_trip.is_some_and(|time| memory.matches_round_trip(time));
    let capacity = Some([memory.download_capacity, memory.upload_capacity])
        .filter(|rates| is_same_path && !rates.contains(&0));
    *plan.options.counters.remembered_capacities.lock() =
        [memory.upload_capacity, memory.download_capacity];
    let token = dialer.get_probe_token();
    // The first flight is prepared while the socket connects.
    let session = async {
        let result = run_initiator(
            context,
            endpoints,
            round_trip,
            capacity,
            token,
            flight_sender,
        )
        .await;
        let reason = result
            .as_ref()
            .err()
            .and_then(ConnectionError::get_close_reason);
        drop(result_sender.send(reason));
        result
    };
    let (mut is_protocol_change_due, mut token_index) = (false, context.token_index.subscribe());
    let wait_for_protocol_change = async {
        let udp_retry_delay = (context.policy == RetryPolicy::Live)
            .then(|| FALLBACK_TIMEOUT_FACTOR * plan.options.idle_timeout);
        let probe_request = context.node.site.as_ref().map(|site| &site.probe_request);
        let wait_for_outage_report = || async {
            match &context.node.site {
                Some(site) => site.wait_for_outage_report(plan.url.pin).await,
                None => pending().await,
            }
        };
        tokio::select! {
            () = dialer.wait_for_protocol_change(udp_retry_delay, probe_request, wait_for_outage_report) => {}
            () = context.wait_for_budget_change() => {}
            Some(()) = async { budget_grants?.await; Some(()) } => {}
            _ = token_index.changed() => {}
        }
        is_protocol_change_due = true;
    };
    // On a stop the wire ends first, so that the session stores what it has received.
    let closer = async {
        tokio::select! {
            () = context.wait_for_stop() => drop(close),
            () = wait_for_protocol_change => drop(close),
            reason = result_receiver => send_close_reason(close, reason.ok().flatten()),
        }
    };
    let wire = wire.run(async {
        drop(flight_receiver.await);
        context.node.accounting.record_dial();
        dialer.connect(connect_timeout).await
    });
    let (wire_result, session_result, ()) = tokio::join!(wire, session, closer);
    match merge_results(wire_result, session_result) {
        Err(ConnectionError::Closed) if *context.stop.borrow() || is_protocol_change_due => Ok(()),
        result => result,
    }
}

/// Drops `flight_sender` once the first flight waits for no neighbor.
async fn run_initiator(
    context: &Arc<RemoteContext>,
    endpoints: WireEndpoints,
    round_trip: Option<Duration>,
    capacity: Option<[u64; 2]>,
    address_token: Option<[u8; 8]>,
    flight_sender: tokio::sync::oneshot::Sender<()>,
) -> Result<(), ConnectionError> {
    let (plan, node) = (&context.plan, &context.node);
    let token_index = *context.token_index.borrow();
    drop(endpoints.local_hello.send(Hello {
        capabilities: super::Capabilities::default(),
        kind: node.kind,
        keepalive_interval: context.get_keepalive_request(),
        token: plan.get_token(token_index).cloned(),
        is_token_accepted: false,
        unix_hour: None,
    }));
    let mut session = Initiator::new(node.identity.get_peer_key(), plan.url.pin);
    let mut subscription = node.changes.subscribe();
    if context.policy == RetryPolicy::Live {
        session.watch(plan.is_full_mirror);
        for repository in &plan.repositories {
            subscription.add_topic(Some(*repository));
        }
        if plan.is_full_mirror {
            subscription.add_topic(None);
        }
    }
    let queues = (endpoints.session_sender, endpoints.session_receiver);
    let excluded = Some(subscription.get_id());
    let flight_sender = node.site.is_some().then_some(flight_sender);
    let is_local =
        plan.is_member_only || round_trip.is_some_and(|time| time <= MAX_NEIGHBOR_ROUND_TRIP);
    let mut client = Client {
        context,
        waiting: BTreeSet::new(),
        turns: TurnGuard::new(&node.turns, endpoints.status.clone()),
        runner: SessionRunner::new(
            node.clone(),
            session,
            queues,
            endpoints.status.clone(),
            excluded,
        ),
        subscription,
        kind: None,
        token_index,
        is_token_accepted: false,
        lane: Some(BlockLane {
            peer: Peer {
                key: plan.url.pin,
                has_token: false,
            },
            sender: endpoints.block_sender,
            content_sender: endpoints.content_sender,
            receiver: endpoints.block_receiver,
        }),
        link: None,
        check_link: None,
        site: None,
        site_sender: Some(endpoints.site_sender),
        path: Path {
            round_trip: round_trip.unwrap_or_default(),
            capacity,
            min_rate: None,
        },
        wire_status: endpoints.status.clone(),
        address_token,
        is_local,
        defers_offers: false,
        yields_upload: false,
        due: BTreeSet::new(),
        pending: HashMap::new(),
        pulling: BTreeSet::new(),
        failed: BTreeSet::new(),
        granted_after_refusal: BTreeSet::new(),
        retry_time: None,
        backoff: context.create_backoff(),
        refusal_delay: SLOW_RETRY_DELAY,
    };
    if node.kind == PartyKind::Relay {
        client.runner.mark_mirror();
    }
    let stored_info = client.read_store(read_remote_info).await?;
    client.set_kind(stored_info.kind);
    if client.is_device_at_relay() {
        client.join_site(RemoteKind::Relay);
    } else if is_local && client.kind.is_some() {
        client.join_site(RemoteKind::Neighbor);
    }
    client.request_all().await?;
    if let Some(site) = &mut client.site {
        site.wait_for_first_flight().await;
    }
    drop(flight_sender);
    let mut remote_hello = endpoints.remote_hello;
    let mut upload_states = None;
    let mut failed_transfer = pin!(context.wait_for_failed_transfer());
    loop {
        if client.kind.is_some() || stored_info.has_nothing_to_push {
            client.start_due().await?;
        }
        let events = client.runner.run_step().await?;
        // The hello precedes all session messages, so it is here if the step saw one.
        if !remote_hello.is_terminated()
            && let Ok(hello) = remote_hello.try_recv()
        {
            client.handle_hello(&hello)?;
        }
        client.handle_events(events).await?;
        client.update_site();
        if !client.due.is_empty() && client.kind.is_some() {
            continue;
        }
        let expectation =
            match !client.runner.get_session().awaits_remote() && client.due.is_empty() {
                true => Expectation::Nothing,
                false => Expectation::Progress,
            };
        if upload_states.is_none() && client.site.is_some() && client.is_device_at_relay() {
            upload_states = client.link.as_ref().map(|link| link.watch_upload());
        }
        let wait_for_upload_state = async {
            let states = upload_states.as_mut()?;
            states.changed().await.ok()?;
            Some(*states.borrow_and_update())
        };
        tokio::select! {
            biased;
            error = &mut failed_transfer => return Err(error),
            Ok(hello) = &mut remote_hello, if !remote_hello.is_terminated() => client.handle_hello(&hello)?,
            Some(state) = wait_for_upload_state => {
                client.site.iter().for_each(|site| site.update(|site, id| site.set_upload_state(id, state)));
            }
            result = client.runner.wait_for_work(expectation) => result?,
            () = client.subscription.wait_for_change() => {}
            () = context.sync_request.notified() => client.request_all().await?,
            error = wait_for_link_error(client.link.as_deref().or(client.check_link.as_deref())) => return Err(error),
            () = client.turns.wait_for_any(&client.waiting), if client.turns.has_answer() && !client.waiting.is_empty() => {}
            Some(()) = async { client.site.as_ref()?.wait_for_decision().await; Some(()) } => {}
            () = wait_until(client.retry_time) => {}
        }
        client
            .request(client.subscription.take_changes(), Cause::ForeignOperations)
            .await?;
        if client
            .retry_time
            .take_if(|time| *time <= Instant::now())
            .is_some()
        {
            // Even a refused `Open` costs ten keepalives, since it starts the pings of an idle connection again.
            client.refusal_delay = MAX_SLOW_RETRY_DELAY.min(2 * client.refusal_delay);
            let failed = take(&mut client.failed);
            client.request(failed, Cause::Restart).await?;
        }
    }
}

impl Client<'_> {
    async fn read_store<T: Send + 'static>(
        &mut self,
        read: impl FnOnce(&RemoteContext) -> Result<T, StorageError> + Send + 'static,
    ) -> Result<T, StorageError> {
        let context = self.context.clone();
        self.context.node.run_job(move || read(&context)).await
    }

    async fn request(
        &mut self,
        repositories: impl IntoIterator<Item = RepositoryId>,
        cause: Cause,
    ) -> Result<(), StorageError> {
        let mut repositories = Vec::from_iter(repositories);
        if cause == Cause::ForeignOperations
            && !repositories.is_empty()
            && self.is_device_at_relay()
        {
            self.runner.push_command(|session, replica| {
                session.check_followers(replica);
                Ok(())
            });
        }
        let now = Instant::now();
        for repository in &repositories {
            self.pending.entry(*repository).or_insert(now);
        }
        if !repositories.is_empty() {
            self.context.update_status(|status| {
                (repositories.iter()).for_each(|repository| status.record_request(*repository))
            });
        }
        let (node, remote) = (&self.context.node, self.context.plan.url.pin);
        match self.site.as_mut().filter(|_| !repositories.is_empty()) {
            Some(site) if self.kind == Some(PartyKind::Device) => {
                site.update(|site, id| site.request_exchanges(id, repositories, cause))
            }
            Some(site) => {
                // While the planner reads the store, an offer could overtake the exchange that streams its root.
                let link = self.link.clone().filter(|_| cause != Cause::Restart);
                let set_paused = |id: &RepositoryId, is_paused| {
                    link.iter()
                        .for_each(|link| link.set_offers_paused(*id, is_paused))
                };
                repositories.iter().for_each(|id| set_paused(id, true));
                site.request_relay_exchanges(node, remote, repositories.clone(), cause)
                    .await?;
                self.update_site();
                self.record_background(&repositories);
                self.truncate_pulls(repositories.clone());
                repositories.retain(|id| {
                    !self.due.contains(id) && !self.runner.get_session().is_active(id)
                });
                repositories.iter().for_each(|id| set_paused(id, false));
            }
            None => self.due.extend(repositories),
        }
        Ok(())
    }

    fn join_site(&mut self, kind: RemoteKind) {
        if let Some((service, sender)) = self.context.node.site.clone().zip(self.site_sender.take())
        {
            self.site = Some(SiteLink::start(
                service,
                &self.context.plan,
                kind,
                (self.path, self.address_token),
                sender,
            ));
            self.due.clear();
        }
    }

    /// Reports progress to the site's scheduler, and takes the exchanges that it starts.
    fn update_site(&mut self) {
        let Some(site) = &mut self.site else { return };
        let session = self.runner.get_session();
        if self.kind == Some(PartyKind::Device) {
            let block_bytes = self
                .link
                .as_ref()
                .map_or(0, |link| link.get_report().received_bytes);
            site.record_deliveries(session.get_statistics().operations_received, block_bytes);
        }
        for (repository, count) in session.take_follower_progress() {
            site.update(|site, id| site.record_progress(id, &repository, count));
        }
        let min_rate = (self.wire_status.get_timing()).and_then(PathTiming::get_min_rate);
        site.update(|site, id| site.set_min_rate(id, min_rate));
        let plan = site.poll_plan();
        if let Some(link) = &self.link {
            if replace(&mut self.defers_offers, plan.defers_offers) != plan.defers_offers {
                link.set_offers_deferred(plan.defers_offers);
            }
            if replace(&mut self.yields_upload, plan.yields_upload) != plan.yields_upload {
                link.set_upload_yielded(plan.yields_upload);
            }
        }
        self.due.extend(plan.starts.iter().map(|(id, _)| *id));
        for (repository, options) in plan.restarts {
            if self.runner.get_session().is_active(&repository) {
                self.start_exchange(repository, options, true);
            }
        }
    }

    async fn request_all(&mut self) -> Result<(), StorageError> {
        if self.context.plan.is_full_mirror {
            let stored = self
                .read_store(|context| context.node.replica.list_repositories())
                .await?;
            self.request(stored, Cause::Restart).await?;
        }
        self.request(self.context.plan.repositories.clone(), Cause::Restart)
            .await
    }

    /// Returns whether own operations of `repository` wait for an exchange that has not started.
    fn has_unsent_operations(&self, repository: &RepositoryId) -> bool {
        (self.site.as_ref())
            .is_some_and(|site| site.update(|site, id| site.has_required_request(id, repository)))
    }

    /// Ends the pulls of `repositories` that delay own operations.
    fn truncate_pulls(&mut self, mut repositories: Vec<RepositoryId>) {
        repositories.retain(|id| self.has_unsent_operations(id));
        for repository in repositories {
            self.runner.push_command(move |session, _| {
                session.truncate_pull(&repository);
                Ok(())
            });
        }
    }

    /// Adds those of `repositories` that only follow other devices' changes to the status's `background`.
    /// A single sync has none, because its end closes the connection.
    fn record_background(&self, repositories: &[RepositoryId]) {
        let (Some(site), RetryPolicy::Live) = (&self.site, self.context.policy) else {
            return;
        };
        let mut background = repositories.to_vec();
        site.update(|site, id| {
            background.retain(|repository| site.is_background_follower(id, repository))
        });
        if !background.is_empty() {
            (self.context).update_status(|status| status.background.extend(background));
        }
    }

    fn handle_hello(&mut self, hello: &Hello) -> Result<(), ConnectionError> {
        if self.context.node.kind == PartyKind::Relay && !hello.is_token_accepted {
            return Err(ConnectionError::TokenRejected);
        }
        self.is_token_accepted = hello.is_token_accepted;
        self.turns.record_answer();
        // A key that has or had a grant is a device, whatever it claims.
        if self.kind != Some(PartyKind::Device) {
            self.set_kind(Some(hello.kind));
        }
        if !(hello.capabilities).contains(super::Capabilities::CLASSES) {
            self.link.iter().for_each(|link| link.disable_classes());
        }
        if (hello.capabilities).contains(super::Capabilities::SHORT_OFFERS) {
            (self.link.iter().chain(&self.check_link)).for_each(|link| link.enable_short_offers());
        }
        if self.is_device_at_relay() {
            self.join_site(RemoteKind::Relay);
            self.site
                .iter()
                .for_each(|site| site.update(|site, id| site.record_hello(id)));
        } else if self.is_local && self.context.node.site.is_some() {
            self.link.iter().for_each(|link| link.mark_neighbor());
            self.join_site(RemoteKind::Neighbor);
        }
        self.context.update_status(|status| {
            status.state = ConnectionState::Connected;
            status.connection_count += 1;
            status.kind = self.kind;
            status.remote_clock = hello
                .unix_hour
                .map(|hour| (hour, std::time::Instant::now()));
            status.error = None;
            status.link = self.link.clone().or(self.check_link.clone());
        });
        Ok(())
    }

    fn set_kind(&mut self, kind: Option<PartyKind>) {
        self.kind = kind;
        let can_summarize =
            self.context.node.kind == PartyKind::Device || self.context.plan.is_full_mirror;
        if kind == Some(PartyKind::Relay) && can_summarize {
            let salt = getrandom::u64().unwrap_or_default();
            self.runner
                .get_session()
                .enable_summaries(salt, MIN_SUMMARIZED_COUNT);
        }
        let plan = &self.context.plan;
        let has_blocks = (plan.is_full_mirror
            || !plan.repositories.is_subset(&plan.operations_only))
            && !self.context.status.borrow().is_over_budget;
        let node = &self.context.node;
        let Some((kind, lane)) = kind.and_then(|kind| Some((kind, self.lane.take()?))) else {
            return;
        };
        if let Some(service) = node.blocks.as_ref().filter(|_| has_blocks) {
            let peer_kind = match kind {
                PartyKind::Relay => LinkKind::Relay,
                PartyKind::Device => LinkKind::Device,
            };
            let link = Arc::new(service.attach(lane, peer_kind));
            if self.context.status.borrow().is_in_reserve {
                link.restrict_to_reserve();
            }
            self.runner.set_link(link.clone());
            self.link = Some(link);
        } else if self.is_device_at_relay()
            && let Some(service) = (node.blocks.as_ref()).or(node.acknowledgement_checks.as_ref())
        {
            self.check_link = Some(Arc::new(service.attach(lane, LinkKind::Relay)));
        }
    }
}

/// Decides from the store alone whether the first flight may carry operations.
fn read_remote_info(context: &RemoteContext) -> Result<StoredRemoteInfo, StorageError> {
    let (plan, replica) = (&context.plan, &context.node.replica);
    let (mut is_device, mut is_relay) = (plan.is_member_only, plan.url.token.is_some());
    let mut has_nothing_to_push = true;
    // Release 0.1.0 wrote unbound grants, and any member can write one that names a relay.
    let (mut has_unproven_grant, mut has_ticket) = (false, false);
    for repository in &plan.repositories {
        // The exchange of a repository that cannot be read reports that, and the others go on.
        let state = replica.get_state(repository);
        has_nothing_to_push &= matches!(state, Ok(None));
        if let Ok(Some(state)) = state {
            let membership = state.get_membership();
            is_device |= state.is_proven_device(&plan.url.pin);
            has_unproven_grant |= membership.get_member_state(&plan.url.pin)
                != MemberState::Unknown
                && !membership.has_only_void_grants(&plan.url.pin);
            let read_checkpoint = || replica.get_checkpoint(&plan.url.pin, repository);
            has_ticket = has_ticket
                || (plan.url.token.is_none() && !is_device && read_checkpoint()?.ticket.is_some());
            // A writer must not be able to demote a relay by naming it as a courier.
            is_device |= plan.url.token.is_none()
                && state.get_courier_consent(&plan.url.pin).is_some()
                && read_checkpoint()?.ticket.is_none();
            is_relay = is_relay || read_checkpoint()?.remote_cursor.position > 0;
        }
    }
    is_device |= has_unproven_grant && plan.url.token.is_none() && !has_ticket;
    let kind = match (is_device, is_relay) {
        (true, _) => Some(PartyKind::Device),
        (false, true) => Some(PartyKind::Relay),
        (false, false) => None,
    };
    Ok(StoredRemoteInfo {
        kind,
        has_nothing_to_push,
    })
}

async fn wait_until(time: Option<Instant>) {
    match time {
        Some(time) => sleep_until(time).await,
        None => pending().await,
    }
}
