//! The remotes of one device, and the inputs that change their entries.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::{replace, take},
    time::Duration,
};

use gannet_core::{PeerKey, RepositoryId};

use super::{
    Cause, ExchangeResult, Path,
    content::Downloads,
    entry::{Entry, Request, Role, State},
    message::ProbeAnswer,
    neighbors::{Announcement, INITIAL_JOIN_NUMBER, SentMessages},
    timing::CONNECTION_DELAY,
    uploads::Upload,
};
use crate::session::ExchangeOptions;

/// Names one remote of a [`Scheduler`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RemoteId(u64);

/// What a connection leads to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RemoteKind {
    /// A relay that a device has dialled.
    Relay,
    /// A device of the same site.
    Neighbor,
}

/// What one connection does now.
#[derive(Debug, Default)]
pub struct Plan {
    /// The exchanges to start.
    pub starts: Vec<(RepositoryId, ExchangeOptions)>,
    /// The running exchanges to start again with other options.
    pub restarts: Vec<(RepositoryId, ExchangeOptions)>,
    /// The value for [`crate::blocks::Engine::set_offers_deferred`].
    pub defers_offers: bool,
    /// The value for [`crate::blocks::Engine::set_upload_yielded`].
    pub yields_upload: bool,
    /// When to poll again, unless [`Wakeups`] names the remote earlier.
    pub timeout: Option<Duration>,
}

/// What has to be polled because of the inputs since the last [`Scheduler::take_wakeups`].
#[derive(Debug, Default)]
pub struct Wakeups {
    /// The remotes for [`Scheduler::poll_plan`].
    pub remotes: BTreeSet<RemoteId>,
    /// Whether [`Scheduler::poll_message`] may have a message for any neighbor.
    pub has_messages: bool,
    /// Whether [`Scheduler::poll_roots`] may have another result.
    pub has_roots: bool,
    /// Whether [`Scheduler::find_shared_answer`] may have another result.
    pub has_answers: bool,
    /// The relay that has stopped answering a neighbor.
    pub silent_relay: Option<PeerKey>,
}

/// Schedules the exchanges of one node. Call [`Self::set_time`] before the other methods.
#[derive(Default)]
pub struct Scheduler {
    pub(super) local_key: PeerKey,
    pub(super) now: Duration,
    pub(super) remotes: BTreeMap<RemoteId, Remote>,
    last_id: u64,
    /// The key of every remote that was ever added.
    pub(super) known_keys: BTreeSet<PeerKey>,
    pub(super) wakeups: Wakeups,
    /// What the devices that have dialled this one have stated.
    pub(super) announcements: BTreeMap<PeerKey, Announcement>,
    /// Changes whenever the repositories that this device can lead do.
    pub(super) revision: u64,
    /// This device's position in the order in which the site reached its relays. It outlasts an outage of the
    /// uplink, so that the leader is agreed when the uplink returns.
    pub(super) join_number: u64,
    /// The answers that the latest neighbor to have any has passed on, and when.
    pub(super) shared_answers: (Vec<ProbeAnswer>, Duration),
    /// When the remotes, or the neighbors that can lead, last changed.
    pub(super) change_time: Duration,
    /// No leader is chosen before this time, because neighbors are connecting.
    pub(super) formation_deadline: Duration,
    /// Until this time, neighbors deliver operations faster than an uplink would.
    pub(super) catch_up_deadline: Duration,
    /// When a follower last advanced, or operations or a neighbor's blocks last arrived.
    pub(super) progress_time: Duration,
    pub(super) downloads: BTreeMap<RepositoryId, Downloads>,
}

pub(super) struct Remote {
    pub key: PeerKey,
    pub entries: BTreeMap<RepositoryId, Entry>,
    /// The entries that are not idle.
    pub active: BTreeSet<RepositoryId>,
    pub kind: RemoteKind,
    pub path: Path,
    /// The lower of this device's upload and download limits for it, in bytes per second.
    pub rate_limit: Option<u64>,
    pub download_limit: Option<u64>,
    /// The address token with which it answered this device's own probe.
    pub token: Option<[u8; 8]>,
    /// The repositories whose changes it may send unasked.
    pub subscriptions: BTreeSet<RepositoryId>,
    pub start_time: Duration,
    /// Whether the remote has sent its hello.
    pub has_answered: bool,
    /// The neighbors that timed out as leaders, each with the time and whether it was silent.
    pub timeouts: BTreeMap<PeerKey, (Duration, bool)>,
    pub sent: SentMessages,
    pub upload: Upload,
}

/// What happens to an entry now.
pub(super) enum Decision {
    Run(Role),
    /// It waits until this time, or an input.
    Wait(Duration),
    Continue,
}

impl Scheduler {
    /// Creates the scheduler of the node `local_key`, with no remote.
    pub fn new(local_key: PeerKey) -> Self {
        Self {
            local_key,
            join_number: INITIAL_JOIN_NUMBER,
            ..Self::default()
        }
    }

    /// Advances the clock to `now`.
    pub fn set_time(&mut self, now: Duration) {
        self.now = self.now.max(now);
    }

    /// Adds a connection to the remote `key`, on which each of `repositories` is due.
    pub fn add_remote(
        &mut self,
        key: PeerKey,
        repositories: impl IntoIterator<Item = RepositoryId>,
        kind: RemoteKind,
        path: Path,
    ) -> RemoteId {
        match kind {
            RemoteKind::Relay => self.join_site(path),
            // The neighbors that one search finds connect together, so the first ends the wait for it.
            RemoteKind::Neighbor => self.formation_deadline = self.now + CONNECTION_DELAY,
        }
        self.last_id += 1;
        self.known_keys.insert(key);
        let id = RemoteId(self.last_id);
        let remote = Remote {
            key,
            kind,
            path,
            entries: BTreeMap::new(),
            active: BTreeSet::new(),
            rate_limit: None,
            download_limit: None,
            token: None,
            subscriptions: BTreeSet::new(),
            start_time: self.now,
            has_answered: false,
            timeouts: BTreeMap::new(),
            sent: SentMessages::default(),
            upload: Upload::default(),
        };
        self.remotes.insert(id, remote);
        self.update_join_offset();
        self.request_exchanges(id, repositories, Cause::Restart);
        self.handle_remote_change(kind != RemoteKind::Neighbor);
        id
    }

    /// Removes a remote. Later calls that name it have no effect.
    pub fn remove_remote(&mut self, id: RemoteId) {
        let remote = self.remotes.remove(&id);
        let is_relay = remote.as_ref().is_some_and(Remote::is_relay);
        // A device that did not reach its relay, or has left the site, is not expected to lead again.
        let has_failed = is_relay && remote.is_some_and(|remote| !remote.has_answered);
        let has_left = !self.has_relay() && (has_failed || self.remotes.is_empty());
        if has_left {
            self.join_number = INITIAL_JOIN_NUMBER;
        }
        self.update_join_offset();
        self.handle_remote_change(is_relay || has_left);
    }

    /// Records the `token` with which the relay `id` has just answered this device's own probe.
    pub fn set_token(&mut self, id: RemoteId, token: Option<[u8; 8]>) {
        if let Some(remote) = self.remotes.get_mut(&id) {
            remote.token = token;
        }
    }

    /// Sets [`Path::min_rate`] of the remote `id`.
    pub fn set_min_rate(&mut self, id: RemoteId, min_rate: Option<u64>) {
        if let Some(remote) = self.remotes.get_mut(&id) {
            self.wakeups.has_roots |= replace(&mut remote.path.min_rate, min_rate) != min_rate;
        }
    }

    /// Records the lower of this device's upload and download limits for the remote `id`, in bytes per second.
    pub fn set_rate_limit(&mut self, id: RemoteId, rate_limit: Option<u64>) {
        if let Some(remote) = self.remotes.get_mut(&id) {
            remote.rate_limit = rate_limit;
        }
        self.update_join_offset();
    }

    /// Records this device's download limit for the remote `id`, in bytes per second.
    pub fn set_download_limit(&mut self, id: RemoteId, download_limit: Option<u64>) {
        if let Some(remote) = self.remotes.get_mut(&id) {
            remote.download_limit = download_limit;
        }
        self.update_join_offset();
    }

    /// Records that the remote `id` has answered.
    pub fn record_hello(&mut self, id: RemoteId) {
        if let Some(remote) = self.remotes.get_mut(&id) {
            remote.has_answered = true;
            self.wakeups.has_messages |= remote.upload.state != Default::default();
        }
    }

    /// Makes exchanges of `repositories` with the remote `id` due.
    pub fn request_exchanges(
        &mut self,
        id: RemoteId,
        repositories: impl IntoIterator<Item = RepositoryId>,
        cause: Cause,
    ) {
        let Some(remote) = self.remotes.get_mut(&id) else {
            return;
        };
        if cause == Cause::ForeignOperations {
            self.progress_time = self.now;
        }
        self.wakeups.has_messages |= remote.is_relay() && remote.active.is_empty();
        for repository in repositories {
            remote.active.insert(repository);
            let entry = remote.entries.entry(repository).or_default();
            entry.add_request(Request::new(cause, self.now));
        }
    }

    /// Ends the running exchange of `repository`.
    pub fn finish_exchange(
        &mut self,
        id: RemoteId,
        repository: &RepositoryId,
        result: ExchangeResult,
    ) {
        let Some(remote) = self.remotes.get_mut(&id) else {
            return;
        };
        let entry = remote.entries.entry(*repository).or_default();
        let had_failed = entry.failure_count > 0;
        entry.finish_exchange(result);
        if !entry.is_pending() {
            remote.active.remove(repository);
        }
        let (has_failed, is_relay) = (entry.failure_count > 0, remote.is_relay());
        self.wakeups.has_messages |= is_relay;
        match had_failed == has_failed {
            true => self.wake_remotes(|kind| kind != RemoteKind::Neighbor),
            false => self.handle_remote_change(is_relay),
        }
        self.wakeups.remotes.remove(&id);
    }

    /// Returns whether an exchange of `repository` with the remote `id` is due or running.
    pub fn is_pending(&self, id: RemoteId, repository: &RepositoryId) -> bool {
        self.remotes
            .get(&id)
            .is_some_and(|remote| remote.active.contains(repository))
    }

    /// Returns whether a request that a user may wait for is still to start.
    pub fn has_required_request(&mut self, id: RemoteId, repository: &RepositoryId) -> bool {
        self.get_entry_mut(id, repository)
            .is_some_and(|entry| match entry.state {
                State::Due(request)
                | State::Running {
                    next: Some(request),
                    ..
                } => request.is_required,
                _ => false,
            })
    }

    /// Returns whether this device follows `repository` with the remote `id`, and every required request is served.
    pub fn is_background_follower(&self, id: RemoteId, repository: &RepositoryId) -> bool {
        (self.remotes.get(&id))
            .and_then(|remote| remote.entries.get(repository))
            .is_some_and(Entry::is_background_follower)
    }

    /// Returns what the connection to the remote `id` does now. Call it after each input for that remote.
    pub fn poll_plan(&mut self, id: RemoteId) -> Plan {
        let mut plan = Plan::default();
        self.plan_upload(id, &mut plan);
        let active = self.remotes.get(&id).map(|remote| remote.active.clone());
        for repository in active.unwrap_or_default() {
            let decision = match self.remotes[&id].kind {
                RemoteKind::Neighbor => self.decide_local_exchange(id, &repository),
                RemoteKind::Relay => self.decide_uplink_exchange(id, &repository),
            };
            match decision {
                Decision::Run(role) => self.start_exchange(id, repository, role, &mut plan),
                Decision::Wait(time) => plan.limit_timeout(time),
                Decision::Continue => {}
            }
        }
        plan
    }

    /// Returns and clears what has to be polled.
    pub fn take_wakeups(&mut self) -> Wakeups {
        take(&mut self.wakeups)
    }

    fn start_exchange(
        &mut self,
        id: RemoteId,
        repository: RepositoryId,
        role: Role,
        plan: &mut Plan,
    ) {
        let (mut options, now) = (self.build_options(id, &repository, role), self.now);
        let is_relay = self.remotes[&id].is_relay();
        self.wakeups.has_messages |= is_relay;
        if is_relay && role == Role::Leader {
            self.confirm_join_number();
        }
        let Some(entry) = self.get_entry_mut(id, &repository) else {
            return;
        };
        let (request, next, exchanges) = match entry.state {
            State::Due(request) => (request, None, &mut plan.starts),
            State::Running { request, next, .. } => (request, next, &mut plan.restarts),
            State::Idle => return,
        };
        options.skips_if_covered = !request.needs_pull && entry.has_succeeded();
        exchanges.push((repository, options));
        entry.start_time = Some(now);
        entry.has_followed |= matches!(role, Role::Follower(_));
        entry.state = State::Running {
            role,
            request,
            next,
        };
    }

    /// Has everything decided again. With `is_relay`, this device's announcement changes too.
    pub(super) fn handle_remote_change(&mut self, is_relay: bool) {
        self.change_time = self.now;
        self.revision += u64::from(is_relay);
        (self.wakeups.has_messages, self.wakeups.has_roots) = (true, true);
        self.end_subscriptions();
        self.wake_remotes(|_| true);
    }

    pub(super) fn wake_remotes(&mut self, is_affected: impl Fn(RemoteKind) -> bool) {
        let affected = self.remotes.iter().filter(|(_, remote)| {
            (remote.is_relay() || !remote.active.is_empty()) && is_affected(remote.kind)
        });
        self.wakeups.remotes.extend(affected.map(|(id, _)| *id));
    }

    pub(super) fn has_relay(&self) -> bool {
        self.remotes.values().any(Remote::is_relay)
    }

    pub(super) fn get_entry_mut(
        &mut self,
        id: RemoteId,
        repository: &RepositoryId,
    ) -> Option<&mut Entry> {
        self.remotes.get_mut(&id)?.entries.get_mut(repository)
    }
}

impl Remote {
    pub fn is_relay(&self) -> bool {
        self.kind != RemoteKind::Neighbor
    }
}

impl Plan {
    pub(super) fn limit_timeout(&mut self, time: Duration) {
        self.timeout = Some(self.timeout.map_or(time, |known| known.min(time)));
    }
}
