//! When a device exchanges a repository with a relay, and in which role.
//!
//! | The device | Path under 100 ms | Slower path |
//! |---|---|---|
//! | Leads | `Leader` at once | `Leader`, after its first exchanges with its neighbors |
//! | Does not lead | `Follower`. While the site forms, `Limited` first. | `Follower` |
//! | Has seen two leaders time out, or the relay declines `Follow` | `Alone` | `Alone` |

use std::time::Duration;

use gannet_core::{PeerKey, RepositoryId};

use super::{
    RemoteId, RemoteKind, Scheduler,
    entry::{Cause, MAX_TIMEOUT_COUNT, Request, Role, State, Wait},
    message::MOVES_OPERATIONS,
    neighbors::Candidate,
    scheduler::{Decision, Remote},
    timing::SEGMENT_ALLOWANCE_BYTES,
};
use crate::session::ExchangeOptions;

/// A leader that keeps making progress gets this many progress timeouts in all...
const MAX_PROGRESS_TIMEOUT_COUNT: u32 = 4;
/// ...and the time to move this many bytes per missing operation.
const OPERATION_ALLOWANCE_BYTES: u64 = 2048;

impl Scheduler {
    /// Returns whether the relay `id` may send the changes of `repository` unasked, and records that it
    /// then does. A neighbor of a higher rank would get the same changes over the same uplink.
    pub fn try_subscribe(&mut self, id: RemoteId, repository: RepositoryId) -> bool {
        let is_allowed = (self.remotes.get(&id)).is_some_and(|relay| {
            // No input marks the end of an exclusion, so an excluded neighbor counts too.
            self.find_leader(relay, &repository).is_none()
                && !(self.iter_candidates(&repository, None)).any(|other| {
                    other.rank > self.get_rank() && relay.timeouts.contains_key(&other.key)
                })
        });
        if let Some(relay) = self.remotes.get_mut(&id).filter(|_| is_allowed) {
            relay.subscriptions.insert(repository);
        }
        is_allowed
    }

    /// Requests an exchange of each subscribed repository that a neighbor leads. Any exchange ends a subscription.
    pub(super) fn end_subscriptions(&mut self) {
        for id in Vec::from_iter(self.remotes.keys().copied()) {
            let relay = &self.remotes[&id];
            let subscriptions = relay.subscriptions.iter().copied();
            let followed = Vec::from_iter(
                subscriptions.filter(|repository| self.find_leader(relay, repository).is_some()),
            );
            if let Some(relay) = self.remotes.get_mut(&id).filter(|_| !followed.is_empty()) {
                for repository in &followed {
                    relay.subscriptions.remove(repository);
                }
                self.request_exchanges(id, followed, Cause::Announcement);
            }
        }
    }

    /// Records that the follower of `repository` has advanced, and that `missing_count` operations are still missing.
    pub fn record_progress(&mut self, id: RemoteId, repository: &RepositoryId, missing_count: u64) {
        let now = self.now;
        self.progress_time = now;
        if let Some(entry) = self.get_entry_mut(id, repository)
            && let State::Running {
                role: Role::Follower(wait),
                ..
            } = &mut entry.state
        {
            wait.times = Some([wait.times.map_or(now, |[start, _]| start), now]);
            wait.missing_count = wait.missing_count.max(missing_count);
        }
    }

    /// Returns until when the first flight to the remote `id` should wait for neighbors, if it should.
    /// An exchange that starts later takes a round trip more.
    pub fn find_first_flight_time(&self, id: RemoteId) -> Option<Duration> {
        let remote = self.remotes.get(&id)?;
        let times = remote.active.iter().filter_map(|repository| {
            let State::Due(request) = remote.entries[repository].state else {
                return None;
            };
            self.choose_role(remote, repository, &request).err()
        });
        let limit = remote.start_time + remote.path.round_trip;
        Some(times.max()?.min(limit)).filter(|time| *time > self.now)
    }

    pub(super) fn decide_uplink_exchange(
        &mut self,
        id: RemoteId,
        repository: &RepositoryId,
    ) -> Decision {
        let remote = &self.remotes[&id];
        match remote.entries[repository].state {
            State::Due(request) => match self.choose_role(remote, repository, &request) {
                Err(time) => Decision::Wait(time),
                Ok(role) => Decision::Run(role),
            },
            State::Running {
                role: Role::Follower(wait),
                request,
                ..
            } => self.supervise_leader(id, repository, wait, request),
            // Two devices have started at once, or before they were connected.
            State::Running {
                role: Role::Leader, ..
            } if !remote.path.is_fast() => match self.find_leader(remote, repository) {
                Some(leader) => Decision::Run(follow_leader(leader.key)),
                None => Decision::Continue,
            },
            _ => Decision::Continue,
        }
    }

    pub(super) fn build_options(
        &self,
        id: RemoteId,
        repository: &RepositoryId,
        role: Role,
    ) -> ExchangeOptions {
        let (remote, mut options) = (&self.remotes[&id], ExchangeOptions::default());
        let (path, is_local) = (remote.path, remote.kind == RemoteKind::Neighbor);
        let entry = &remote.entries[repository];
        options.leader_flight_bytes = match role {
            // What a leader has gained since its last exchange with a neighbor is usually new to that neighbor.
            Role::Leader if is_local && entry.has_succeeded() => Some(path.get_flight_bytes()),
            _ if is_local => Some(0),
            Role::Leader | Role::Alone if entry.has_followed => Some(0),
            // A neighbor may have got its operations from the relay, so one segment precedes the tips.
            Role::Leader if self.count_neighbors() > 0 => match entry.state {
                State::Due(request) if !request.is_required => Some(1),
                _ => Some(path.get_flight_bytes()),
            },
            _ => None,
        };
        options.is_follower = matches!(role, Role::Follower(_));
        if let Role::Limited(limit_bytes) = role {
            options.pull_limit_bytes = Some(limit_bytes);
        }
        options
    }

    /// Returns the neighbor that leads `repository` with `relay`, or `None` if this device does.
    fn find_leader(&self, relay: &Remote, repository: &RepositoryId) -> Option<Candidate> {
        let candidates = self.iter_candidates(repository, Some(relay));
        candidates
            .max_by_key(|other| other.rank)
            .filter(|leader| leader.rank > self.get_rank())
    }

    /// Returns the role of an exchange that starts now, or else when to decide again.
    fn choose_role(
        &self,
        remote: &Remote,
        repository: &RepositoryId,
        request: &Request,
    ) -> Result<Role, Duration> {
        if request.timeout_count >= MAX_TIMEOUT_COUNT {
            return Ok(Role::Alone);
        }
        let (path, entry) = (remote.path, &remote.entries[repository]);
        let (role, time) = match (self.find_leader(remote, repository), path.is_fast()) {
            (None, _) => (
                Role::Leader,
                self.find_lead_time(remote, repository, request),
            ),
            (Some(leader), true) if request.exceeds_limit || self.has_formed() => {
                return Ok(follow_leader(leader.key));
            }
            (Some(_), true) => {
                return Ok(Role::Limited(
                    path.get_direct_limit_bytes(self.count_neighbors() + 1),
                ));
            }
            (Some(leader), false) if request.is_required => return Ok(follow_leader(leader.key)),
            // Changes that nobody waits for share one request, after the leader has used the uplink.
            (Some(leader), false) => {
                let timeout = path.get_silence_timeout();
                let exchange_deadline =
                    (leader.flags & MOVES_OPERATIONS != 0).then(|| leader.heartbeat_time + timeout);
                let busy_deadline = (exchange_deadline.unwrap_or_default())
                    .max(self.find_stream_deadline(remote))
                    .min(request.first_time + path.get_progress_timeout(SEGMENT_ALLOWANCE_BYTES));
                let start_time = entry.start_time.unwrap_or_default() + timeout;
                (
                    follow_leader(leader.key),
                    Some(start_time.max(busy_deadline)),
                )
            }
        };
        match time.unwrap_or_default() {
            time if time > self.now => Err(time),
            _ => Ok(role),
        }
    }

    /// Returns until when a device that would lead `repository` with `relay` waits for its neighbors, if it does.
    fn find_lead_time(
        &self,
        relay: &Remote,
        repository: &RepositoryId,
        request: &Request,
    ) -> Option<Duration> {
        let (path, start_time) = (relay.path, relay.start_time);
        let handover_deadline = self.find_handover_deadline(relay, repository);
        if path.is_fast() {
            return handover_deadline;
        }
        let formation_deadline = self.formation_deadline.min(start_time + path.round_trip);
        let levelling_deadline = self.is_levelling(repository).then(|| {
            (request.first_time.max(formation_deadline) + path.get_levelling_timeout())
                .max(self.catch_up_deadline)
        });
        handover_deadline
            .max(levelling_deadline)
            .max(Some(formation_deadline))
    }

    /// Keeps following while the leader makes progress, and otherwise passes to the next in rank.
    fn supervise_leader(
        &mut self,
        id: RemoteId,
        repository: &RepositoryId,
        mut wait: Wait,
        mut request: Request,
    ) -> Decision {
        let now = self.now;
        let decision = loop {
            let remote = &self.remotes[&id];
            if request.timeout_count >= MAX_TIMEOUT_COUNT {
                break Decision::Run(Role::Alone);
            }
            let Some(leader) = self.find_leader(remote, repository) else {
                break Decision::Run(Role::Leader);
            };
            let path = remote.path;
            // The relay answers a request only when it advances, so its hello starts the timeout.
            if remote.has_answered {
                wait.times.get_or_insert([now; 2]);
            }
            let Some([start_time, mut advance_time]) = wait.times else {
                break Decision::Continue;
            };
            if std::mem::replace(&mut wait.leader, leader.key) != leader.key {
                advance_time = now;
                wait.times = Some([start_time, now]);
            }
            let progress_timeout = path.get_progress_timeout(SEGMENT_ALLOWANCE_BYTES);
            // An idle leader sends no heartbeat.
            let idle_time = (leader.flags == 0).then_some(advance_time);
            let silence_deadline = (leader.heartbeat_time).max(idle_time.unwrap_or_default())
                + path.get_silence_timeout();
            let progress_deadline = advance_time.max(self.progress_time) + progress_timeout;
            let total_timeout = MAX_PROGRESS_TIMEOUT_COUNT * progress_timeout
                + path.get_progress_timeout(
                    wait.missing_count.saturating_mul(OPERATION_ALLOWANCE_BYTES),
                );
            let deadline = silence_deadline
                .min(progress_deadline)
                .min(start_time + total_timeout);
            if deadline > now {
                break Decision::Wait(deadline);
            }
            if let Some(remote) = self.remotes.get_mut(&id) {
                remote
                    .timeouts
                    .insert(leader.key, (now, silence_deadline <= now));
            }
            wait.times = Some([now; 2]);
            request.timeout_count += 1;
            self.handle_remote_change(false);
        };
        if let Some(entry) = self.get_entry_mut(id, repository)
            && let State::Running { next, .. } = entry.state
        {
            entry.state = State::Running {
                role: Role::Follower(wait),
                request,
                next,
            };
        }
        decision
    }
}

fn follow_leader(leader: PeerKey) -> Role {
    Role::Follower(Wait {
        leader,
        times: None,
        missing_count: 0,
    })
}
