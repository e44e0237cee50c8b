//! Joins one connection to the site's scheduler.

use std::{
    collections::HashMap,
    mem::replace,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use gannet_core::{PeerKey, RepositoryId, StorageError};
use gannet_sync::{
    session::ExchangeOptions,
    site::{Cause, Path, Plan, RemoteId, RemoteKind, Scheduler, message::Message},
};
use tokio::{sync::Notify, task::JoinSet};

use super::{SiteService, wait::WaitRecorder};
use crate::driver::{LaneReceiver, LaneSender, Node, RemotePlan};

/// A dialled connection to a relay or a neighbor. Dropping it removes the remote from the site.
pub(in crate::driver) struct SiteLink {
    service: Arc<SiteService>,
    id: RemoteId,
    wakeup: Arc<Notify>,
    timeout: Option<Duration>,
    /// The exchanges that are planned and not started.
    pub planned: HashMap<RepositoryId, ExchangeOptions>,
    /// For each repository, the position of the latest own operation that an exchange was requested for.
    own_positions: HashMap<RepositoryId, u64>,
    /// The operations and the bytes of blocks that a neighbor has delivered.
    delivered: (u64, u64),
    waits: WaitRecorder,
    _tasks: JoinSet<()>,
}

impl SiteLink {
    pub fn start(
        service: Arc<SiteService>,
        plan: &RemotePlan,
        kind: RemoteKind,
        (path, token): (Path, Option<[u8; 8]>),
        sender: LaneSender,
    ) -> Self {
        let (is_neighbor, wakeup) = (kind == RemoteKind::Neighbor, Arc::new(Notify::new()));
        // The local network may have returned with the uplink. A query finds only neighbors that are not known.
        let is_forming = !is_neighbor && !service.update(|site| site.has_formed());
        let query = service.discovery_query.get().filter(|_| is_forming);
        query.inspect(|query| query());
        if is_forming {
            service.request_probes();
        }
        let id = service.update(|site| {
            if query.is_some()
                && site.count_neighbors() == 0
                && service.expects_neighbors.swap(false, Relaxed)
            {
                site.await_discovery(path.round_trip);
            }
            let id = site.add_remote(plan.url.pin, plan.repositories.iter().copied(), kind, path);
            site.set_token(id, token);
            let limits = [plan.options.upload_limit, plan.options.download_limit];
            site.set_rate_limit(id, limits.into_iter().flatten().min().map(u64::from));
            site.set_download_limit(id, plan.options.download_limit.map(u64::from));
            id
        });
        service.wakeups.lock().insert(id, wakeup.clone());
        let mut tasks = JoinSet::new();
        if is_neighbor {
            service.expect_neighbors();
            service.request_probes();
            tasks.spawn(send_messages(service.clone(), id, sender));
        }
        Self {
            waits: WaitRecorder::new(&service, !is_neighbor),
            service,
            id,
            wakeup,
            timeout: None,
            planned: HashMap::new(),
            own_positions: HashMap::new(),
            delivered: (0, 0),
            _tasks: tasks,
        }
    }

    /// Calls `change` with the scheduler and this connection's remote.
    pub fn update<T>(&self, change: impl FnOnce(&mut Scheduler, RemoteId) -> T) -> T {
        self.service.update(|site| change(site, self.id))
    }

    /// Makes exchanges of `repositories` with the relay `remote` due. New own operations are a further cause.
    pub async fn request_relay_exchanges(
        &mut self,
        node: &Arc<Node>,
        remote: PeerKey,
        repositories: Vec<RepositoryId>,
        cause: Cause,
    ) -> Result<(), StorageError> {
        let reader = node.clone();
        let positions = node.run_job(move || {
            // The exchange of a repository that cannot be read reports that.
            let read_position = |id| {
                (
                    id,
                    find_unheld_own_position(&reader, &remote, &id).unwrap_or_default(),
                )
            };
            Vec::from_iter(repositories.into_iter().map(read_position))
        });
        for (repository, position) in positions.await {
            let is_new =
                |position| self.own_positions.insert(repository, position) != Some(position);
            let own_cause = position.is_some_and(is_new).then_some(Cause::OwnOperations);
            for cause in [cause].into_iter().chain(own_cause) {
                self.update(|site, id| site.request_exchanges(id, [repository], cause));
            }
        }
        Ok(())
    }

    /// Waits until the role of each repository is known.
    pub async fn wait_for_first_flight(&mut self) {
        while let time @ Some(_) = self.update(|site, id| site.find_first_flight_time(id)) {
            self.timeout = time;
            self.waits.record_decision(true, true, time);
            self.wait_for_decision().await;
        }
        self.waits.record_decision(true, false, None);
    }

    /// Returns what the connection does now, and keeps the options of its `starts` in `planned`.
    pub fn poll_plan(&mut self) -> Plan {
        let (plan, is_waiting) =
            self.update(|site, id| (site.poll_plan(id), site.has_waiting_exchange(id)));
        (self.waits).record_decision(!plan.starts.is_empty(), is_waiting, plan.timeout);
        self.timeout = plan.timeout;
        self.planned.extend(plan.starts.iter().copied());
        for (repository, options) in &plan.restarts {
            self.planned
                .entry(*repository)
                .and_modify(|planned| *planned = *options);
        }
        plan
    }

    /// Waits until [`Self::poll_plan`] may return more. It is cancel safe.
    pub async fn wait_for_decision(&self) {
        self.service
            .wait_with_timeout(self.wakeup.notified(), self.timeout)
            .await;
    }

    /// Takes the totals that a neighbor has delivered on this connection.
    pub fn record_deliveries(&mut self, operation_count: u64, block_bytes: u64) {
        let previous = replace(&mut self.delivered, (operation_count, block_bytes));
        if operation_count > previous.0 {
            self.update(|site, _| site.record_local_operations(operation_count - previous.0));
        }
        if block_bytes > previous.1 {
            self.update(|site, _| site.record_local_blocks());
        }
    }
}

impl Drop for SiteLink {
    fn drop(&mut self) {
        self.service.wakeups.lock().remove(&self.id);
        self.update(Scheduler::remove_remote);
    }
}

/// Passes on the site messages of a connection that the device `key` has dialled, until it ends.
pub(in crate::driver) async fn receive_messages(
    service: Arc<SiteService>,
    key: PeerKey,
    mut receiver: LaneReceiver,
) {
    let connection_id = service.connection_count.fetch_add(1, Relaxed) + 1;
    while let Some(Ok(message)) = receiver.recv().await.map(Message::decode) {
        if service.update(|site| site.handle_message(key, connection_id, message)) {
            service.request_probes();
        }
    }
    service.update(|site| site.remove_announcement(&key, connection_id));
}

async fn send_messages(service: Arc<SiteService>, id: RemoteId, sender: LaneSender) {
    let mut output = service.output.subscribe();
    loop {
        match service.update(|site| site.poll_message(id)) {
            Ok(message) if sender.send(message.encode()).await.is_err() => return,
            Ok(_) => {}
            Err(timeout) => service.wait_with_timeout(output.changed(), timeout).await,
        }
    }
}

/// Returns the position of this device's latest operation, unless the checkpoint for `remote` covers it.
fn find_unheld_own_position(
    node: &Node,
    remote: &PeerKey,
    repository: &RepositoryId,
) -> Result<Option<u64>, StorageError> {
    let held_position = node
        .replica
        .get_checkpoint(remote, repository)?
        .local_cursor
        .position;
    let (state, key) = (
        node.replica.get_state_or_empty(repository)?,
        node.identity.get_peer_key(),
    );
    let own_branches = state.iter_branches().filter(|(index, branch)| {
        branch.last_position > held_position && state.get_branch_author(*index) == Some(key)
    });
    Ok(own_branches.map(|(_, branch)| branch.last_position).max())
}
