//! What a device tells its neighbors and hears from them, and the order in which they lead a repository.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
    mem::take,
    time::Duration,
};

use gannet_core::{PeerKey, RepositoryId, RepositoryPrefix};

use super::{
    HEARTBEAT_INTERVAL, Path, RemoteId, RemoteKind, Scheduler,
    entry::Role,
    message::{
        Activity, MAX_REMOTE_COUNT, MAX_REPOSITORY_COUNT, MOVES_CONTENT, MOVES_OPERATIONS, Message,
        ProbeAnswer,
    },
    scheduler::Remote,
    timing::{DISCOVERY_DELAY, MAX_ANSWER_AGE, MAX_SHARED_ROUND_TRIP},
};
use crate::blocks::UploadState;

/// How long a neighbor that reported activity and made no progress leads nothing.
const EXCLUSION_DURATION: Duration = Duration::from_secs(60);

/// The join number of a device that has neither led nor followed. Among those, the greatest key leads.
pub(super) const INITIAL_JOIN_NUMBER: u64 = 2;
/// The low bits of a join number, which order the devices with equal rate limits.
const JOIN_SEQUENCE_MASK: u64 = u32::MAX as u64;
/// The width of each of the two encoded limits above them.
const LIMIT_BITS: u32 = 15;

/// What one device has stated on the latest connection that it dialled.
#[derive(Default)]
pub(super) struct Announcement {
    connection_id: u64,
    join_number: u64,
    remotes: Vec<PeerKey>,
    /// Since when `remotes` is not empty.
    uplink_time: Duration,
    /// Each repository that it can lead.
    repositories: HashMap<RepositoryPrefix, Offer>,
    activity: Activity,
    /// When its latest [`Message::Activity`] arrived.
    heartbeat_time: Duration,
}

#[derive(Clone, Copy, Default)]
struct Offer {
    remote_mask: u64,
    flags: u64,
    /// When it last used the uplink for the repository.
    active_time: Duration,
}

/// What one neighbor was last told.
#[derive(Default)]
pub(super) struct SentMessages {
    revision: Option<u64>,
    activity: Activity,
    activity_time: Duration,
    knows_uplink: bool,
    /// The relay whose silence it has not been told of.
    silent_relay: Option<PeerKey>,
}

/// A neighbor that can lead one repository.
#[derive(Clone, Copy)]
pub(super) struct Candidate {
    pub key: PeerKey,
    pub rank: Rank,
    /// Its flags in its latest [`Message::Activity`].
    pub flags: u64,
    pub active_time: Duration,
    pub heartbeat_time: Duration,
}

/// Orders the devices of a site. The greatest leads: the highest rate limit, then the first to reach a relay, and then the greatest key.
pub(super) type Rank = (u64, PeerKey);

impl Scheduler {
    /// Returns the number of dialled neighbors.
    pub fn count_neighbors(&self) -> usize {
        self.iter_neighbors().count()
    }

    /// Delays the choice of leaders on a path with `round_trip` while a search may still find neighbors.
    pub fn await_discovery(&mut self, round_trip: Duration) {
        self.formation_deadline = self.now + DISCOVERY_DELAY.min(round_trip / 2);
    }

    /// Takes a message from the accepted connection `connection_id` of the device `key`. Later connections
    /// have higher ids. Returns whether the device has been one of the remotes, and its message shows that a link has returned.
    pub fn handle_message(&mut self, key: PeerKey, connection_id: u64, message: Message) -> bool {
        let announcement = self.announcements.entry(key).or_default();
        if connection_id < announcement.connection_id {
            return false;
        }
        let is_new =
            std::mem::replace(&mut announcement.connection_id, connection_id) != connection_id;
        let is_link_up = is_new || matches!(message, Message::UplinkUp(_));
        match message {
            Message::Repositories {
                join_number,
                remotes,
                repositories,
            } => {
                let previous = take(&mut announcement.repositories);
                for (prefix, remote_mask) in repositories {
                    let offer = previous.get(&prefix).copied().unwrap_or_default();
                    (announcement.repositories).insert(
                        prefix,
                        Offer {
                            remote_mask,
                            ..offer
                        },
                    );
                }
                if announcement.remotes.is_empty() {
                    announcement.uplink_time = self.now;
                }
                (announcement.join_number, announcement.remotes) = (join_number, remotes);
                self.handle_remote_change(false);
            }
            Message::Activity(activity) => {
                announcement.heartbeat_time = self.now;
                let previous = std::mem::replace(&mut announcement.activity, activity);
                let ended = previous.repositories.iter().map(|(prefix, _)| (*prefix, 0));
                for (prefix, flags) in
                    ended.chain(announcement.activity.repositories.iter().copied())
                {
                    if let Some(offer) = announcement.repositories.get_mut(&prefix) {
                        (offer.flags, offer.active_time) = (flags, self.now);
                    }
                }
                if previous != announcement.activity {
                    self.wakeups.has_roots = true;
                    self.wake_remotes(|kind| kind != RemoteKind::Neighbor);
                }
            }
            Message::UplinkUp(answers) if !answers.is_empty() && self.known_keys.contains(&key) => {
                (self.shared_answers, self.wakeups.has_answers) = ((answers, self.now), true);
            }
            Message::UplinkDown(relay) if self.known_keys.contains(&key) => {
                self.wakeups.silent_relay = Some(relay);
            }
            Message::UplinkUp(_) | Message::UplinkDown(_) | Message::Unknown(_) => {}
        }
        is_link_up && self.known_keys.contains(&key)
    }

    /// Tells the neighbors that `relay` has stopped answering, so that they test their own connections to it.
    pub fn announce_outage(&mut self, relay: PeerKey) {
        for remote in self.remotes.values_mut() {
            remote.sent.silent_relay = Some(relay);
        }
        self.wakeups.has_messages = true;
    }

    /// Returns the answer of `relay` that a neighbor has just passed on.
    pub fn find_shared_answer(&self, relay: &PeerKey) -> Option<ProbeAnswer> {
        let (answers, time) = &self.shared_answers;
        let answer = answers.iter().find(|answer| answer.relay == *relay)?;
        (self.now < *time + MAX_ANSWER_AGE && answer.round_trip <= MAX_SHARED_ROUND_TRIP)
            .then_some(*answer)
    }

    /// Returns whether a neighbor was connected before the uplink can have returned.
    pub fn has_formed(&self) -> bool {
        (self.iter_neighbors()).any(|(_, other)| other.start_time + DISCOVERY_DELAY < self.now)
    }

    /// Forgets what the device `key` stated on the connection `connection_id`, which has ended.
    pub fn remove_announcement(&mut self, key: &PeerKey, connection_id: u64) {
        if (self.announcements.get(key)).is_some_and(|known| known.connection_id == connection_id) {
            self.announcements.remove(key);
            self.handle_remote_change(false);
        }
    }

    /// Returns the next message for the neighbor `id`, or else when a heartbeat is due.
    pub fn poll_message(&mut self, id: RemoteId) -> Result<Message, Option<Duration>> {
        let neighbor = self.remotes.get(&id).ok_or(None)?;
        let sent = &neighbor.sent;
        let activity = self.list_activity(neighbor);
        let is_waiting = |remote: &Remote| remote.is_relay() && !remote.active.is_empty();
        let is_busy = activity.upload != UploadState::default()
            || !self.downloads.is_empty()
            || self.remotes.values().any(is_waiting);
        let heartbeat_time = is_busy.then_some(sent.activity_time + HEARTBEAT_INTERVAL);
        let message = if sent.revision != Some(self.revision) {
            self.list_repositories(neighbor)
        } else if !sent.knows_uplink && self.has_relay() {
            Message::UplinkUp(self.list_answers())
        } else if let Some(relay) = sent.silent_relay {
            Message::UplinkDown(relay)
        } else if activity != sent.activity || heartbeat_time.is_some_and(|time| time <= self.now) {
            Message::Activity(activity)
        } else {
            return Err(heartbeat_time);
        };
        let sent = &mut self.remotes.get_mut(&id).ok_or(None)?.sent;
        match &message {
            Message::Activity(activity) => {
                (sent.activity, sent.activity_time) = (activity.clone(), self.now)
            }
            Message::UplinkUp(_) => sent.knows_uplink = true,
            Message::UplinkDown(_) => sent.silent_relay = None,
            _ => sent.revision = Some(self.revision),
        }
        Ok(message)
    }

    /// Returns until when a neighbor of `relay` is taken to have the upload and the rank that `is_selected` accepts.
    pub(super) fn find_upload_deadline(
        &self,
        relay: &Remote,
        is_selected: impl Fn(UploadState, Rank) -> bool,
    ) -> Duration {
        let selected = (self.iter_relay_neighbors(relay))
            .filter(|(rank, other)| is_selected(other.activity.upload, *rank));
        let time = selected.map(|(_, other)| other.heartbeat_time).max();
        time.map_or(Duration::ZERO, |time| {
            time + relay.path.get_silence_timeout()
        })
    }

    /// Iterates over the ranks and statements of the neighbors that are connected to `relay`.
    pub(super) fn iter_relay_neighbors(
        &self,
        relay: &Remote,
    ) -> impl Iterator<Item = (Rank, &Announcement)> {
        (self.iter_announcements())
            .filter(|(_, other)| other.remotes.contains(&relay.key))
            .map(|(key, other)| (compute_rank(other.join_number, *key), other))
    }

    pub(super) fn get_rank(&self) -> Rank {
        compute_rank(self.join_number, self.local_key)
    }

    /// Tells the neighbors that a relay has answered, and yields to a neighbor that may already lead.
    ///
    /// This device then takes an even number above every neighbor's, as in Lamport's bakery algorithm, so it displaces
    /// only a leader with a lower rate limit. If it led before the outage, it yields only to a neighbor that is busy.
    pub(super) fn join_site(&mut self, path: Path) {
        for remote in self.remotes.values_mut() {
            remote.sent.knows_uplink = false;
        }
        let (mut max_sequence, mut has_leader) = (0, false);
        for (_, other) in self.iter_announcements() {
            max_sequence = max_sequence.max(other.join_number & JOIN_SEQUENCE_MASK);
            // A neighbor stops waiting for this device before a later answer would reach it.
            let may_lead = has_led(other.join_number)
                || self.now > other.uplink_time + path.get_handover_timeout() / 2;
            has_leader |= may_lead
                && !other.remotes.is_empty()
                && (!has_led(self.join_number) || other.activity != Activity::default());
        }
        if has_leader && !self.has_relay() {
            self.join_number = (max_sequence + 3).min(JOIN_SEQUENCE_MASK) & !1;
        }
    }

    /// Sets the high bits of the join number from the limits of the connected relays, if there are any.
    pub(super) fn update_join_offset(&mut self) {
        let join_number = self.compute_join_offset() | (self.join_number & JOIN_SEQUENCE_MASK);
        if self.has_relay() && self.join_number != join_number {
            self.join_number = join_number;
            self.handle_remote_change(true);
        }
    }

    /// Returns until when this device waits for a neighbor of a higher rank that has `repository`, and has yet to
    /// connect to any relay after an outage. The wait starts with its own connection to `relay`.
    pub(super) fn find_handover_deadline(
        &self,
        relay: &Remote,
        repository: &RepositoryId,
    ) -> Option<Duration> {
        let expects_leader = self.iter_candidates(repository, None).any(|other| {
            other.rank > self.get_rank() && self.announcements[&other.key].remotes.is_empty()
        });
        expects_leader.then(|| relay.start_time + relay.path.get_handover_timeout())
    }

    /// Returns the high bits of the join number: 0 without a rate limit, and more for a lower limit.
    /// A leader's limit applies to the transfers of the whole site. The download limit follows the lowest one.
    fn compute_join_offset(&self) -> u64 {
        let relays = self.remotes.values().filter(|remote| remote.is_relay());
        let rate_limit = relays.clone().filter_map(|relay| relay.rate_limit).min();
        let download_limit = relays.filter_map(|relay| relay.download_limit).min();
        // The highest bit stays 0, so that a neighbor of 0.3.0 can take a greater number.
        (encode_limit(rate_limit) << LIMIT_BITS | encode_limit(download_limit)) << u32::BITS
    }

    /// Lowers an even join number by 1, so that a leader whose first flight has left wins a tie with one that still waits.
    pub(super) fn confirm_join_number(&mut self) {
        if !has_led(self.join_number) {
            self.join_number -= 1;
            self.handle_remote_change(true);
        }
    }

    /// Iterates over the statements of the neighbors that are connected in both directions.
    fn iter_announcements(&self) -> impl Iterator<Item = (&PeerKey, &Announcement)> {
        (self.iter_neighbors())
            .filter_map(|(_, neighbor)| self.announcements.get_key_value(&neighbor.key))
    }

    pub(super) fn iter_neighbors(&self) -> impl Iterator<Item = (&RemoteId, &Remote)> {
        (self.remotes.iter()).filter(|(_, remote)| remote.kind == RemoteKind::Neighbor)
    }

    /// Iterates over the neighbors that can lead `repository` with `relay`, or on the local network
    /// alone. Each is connected in both directions, and this device knows it as a member or courier.
    pub(super) fn iter_candidates<'a>(
        &'a self,
        repository: &'a RepositoryId,
        relay: Option<&'a Remote>,
    ) -> impl Iterator<Item = Candidate> + 'a {
        self.iter_neighbors().filter_map(move |(_, neighbor)| {
            let (key, entry) = (neighbor.key, neighbor.entries.get(repository)?);
            let announcement = self.announcements.get(&key)?;
            let offer = announcement.repositories.get(&repository.get_prefix())?;
            if let Some(relay) = relay {
                let index = announcement
                    .remotes
                    .iter()
                    .position(|key| *key == relay.key)?;
                let timeout = relay.timeouts.get(&key);
                let is_excluded = timeout.is_some_and(|&(time, was_silent)| match was_silent {
                    true => announcement.heartbeat_time <= time,
                    false => self.now < time + EXCLUSION_DURATION,
                });
                (offer.remote_mask >> index & 1 == 1 && !is_excluded).then_some(())?;
            }
            (entry.failure_count == 0).then(|| Candidate {
                key,
                rank: compute_rank(announcement.join_number, key),
                heartbeat_time: announcement.heartbeat_time,
                flags: offer.flags,
                active_time: offer.active_time,
            })
        })
    }

    fn list_answers(&self) -> Vec<ProbeAnswer> {
        let describe = |remote: &Remote| {
            Some(ProbeAnswer {
                relay: remote.key,
                round_trip: remote.path.round_trip,
                token: (remote.token).filter(|_| self.now < remote.start_time + MAX_ANSWER_AGE)?,
            })
        };
        let relays = self.remotes.values().filter(|remote| remote.is_relay());
        let answers = relays.filter_map(describe);
        answers.take(MAX_REMOTE_COUNT).collect()
    }

    fn list_repositories(&self, neighbor: &Remote) -> Message {
        let remotes = self.remotes.values().filter(|remote| remote.is_relay());
        let remotes = Vec::from_iter(remotes.take(MAX_REMOTE_COUNT));
        let describe = |id: &RepositoryId| {
            let can_lead = |remote: &Remote| {
                remote
                    .entries
                    .get(id)
                    .is_some_and(|entry| entry.failure_count == 0)
            };
            let bits = remotes.iter().rev();
            (
                id.get_prefix(),
                bits.fold(0, |mask, remote| mask << 1 | u64::from(can_lead(remote))),
            )
        };
        Message::Repositories {
            join_number: self.join_number,
            repositories: (neighbor
                .entries
                .keys()
                .take(MAX_REPOSITORY_COUNT)
                .map(describe))
            .collect(),
            remotes: remotes.iter().map(|remote| remote.key).collect(),
        }
    }

    fn list_activity(&self, neighbor: &Remote) -> Activity {
        let mut flags = BTreeMap::<&RepositoryId, u64>::new();
        for relay in self.remotes.values().filter(|remote| remote.is_relay()) {
            let is_moved = |id: &&RepositoryId| {
                matches!(
                    relay.entries[*id].get_role(),
                    Some(Role::Leader | Role::Alone)
                )
            };
            flags.extend(
                relay
                    .active
                    .iter()
                    .filter(is_moved)
                    .map(|id| (id, MOVES_OPERATIONS)),
            );
        }
        for (id, _) in self
            .downloads
            .iter()
            .filter(|(_, downloads)| downloads.is_active())
        {
            *flags.entry(id).or_default() |= MOVES_CONTENT;
        }
        let shared = flags
            .into_iter()
            .filter(|(id, _)| neighbor.entries.contains_key(id));
        let described = shared.map(|(id, flags)| (id.get_prefix(), flags));
        // A relay that has not answered may be down, and its stream must not hold back the neighbors' uploads.
        let answered = self.remotes.values().filter(|remote| remote.has_answered);
        let mut states = answered.map(|remote| remote.upload.state);
        Activity {
            upload: UploadState {
                has_unanswered_work: states.clone().any(|state| state.has_unanswered_work),
                is_sending_work: states.any(|state| state.is_sending_work),
            },
            repositories: described.take(MAX_REPOSITORY_COUNT).collect(),
        }
    }
}

/// Returns 0 without a `limit` below 2^30, and otherwise a value of [`LIMIT_BITS`] that falls by 256 when `limit` doubles.
fn encode_limit(limit: Option<u64>) -> u64 {
    limit.map_or(0, |limit| {
        (30 * 256u64).saturating_sub(((limit as f64).log2() * 256.0) as u64)
    })
}

/// Returns the order of devices for downloads of content: the highest download limit, and then `rank`.
pub(super) fn compute_download_rank(rank: Rank) -> (Option<Reverse<u64>>, Rank) {
    let join_number = rank.0.wrapping_neg();
    let encoded_limit = (join_number >> u32::BITS) % (1 << LIMIT_BITS);
    ((join_number > 0).then_some(Reverse(encoded_limit)), rank)
}

fn has_led(join_number: u64) -> bool {
    join_number % 2 == 1
}

fn compute_rank(join_number: u64, key: PeerKey) -> Rank {
    (join_number.wrapping_neg(), key)
}
