//! What a device tells its neighbors and hears from them, and the order in which they lead a repository.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
    mem::take,
    time::Duration,
};

use gannet_core::{PeerKey, RepositoryId, RepositoryPrefix};

use super::{
    HEARTBEAT_INTERVAL, RemoteId, RemoteKind, Scheduler,
    entry::Role,
    message::{
        Activity, MAX_REMOTE_COUNT, MAX_REPOSITORY_COUNT, MOVES_CONTENT, MOVES_OPERATIONS, Message,
    },
    scheduler::Remote,
    timing::DISCOVERY_DELAY,
};

/// How long a neighbor that reported activity and made no progress leads nothing.
const EXCLUSION_DURATION: Duration = Duration::from_secs(60);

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
        self.await_neighbors(DISCOVERY_DELAY.min(round_trip / 2));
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
        let is_link_up = is_new || message == Message::UplinkUp;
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
            Message::UplinkUp | Message::Unknown(_) => {}
        }
        is_link_up && self.known_keys.contains(&key)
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
        let is_busy = activity.is_streaming
            || !self.downloads.is_empty()
            || self.remotes.values().any(is_waiting);
        let heartbeat_time = is_busy.then_some(sent.activity_time + HEARTBEAT_INTERVAL);
        let message = if sent.revision != Some(self.revision) {
            self.list_repositories(neighbor)
        } else if !sent.knows_uplink && self.remotes.values().any(Remote::is_relay) {
            Message::UplinkUp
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
            Message::UplinkUp => sent.knows_uplink = true,
            _ => sent.revision = Some(self.revision),
        }
        Ok(message)
    }

    /// Returns until when a neighbor of a higher rank is taken to stream blocks to `relay`.
    pub(super) fn find_stream_deadline(&self, relay: &Remote) -> Duration {
        let announcements = (self.iter_neighbors())
            .filter_map(|(_, neighbor)| self.announcements.get_key_value(&neighbor.key));
        let streaming = announcements.filter(|(key, other)| {
            other.activity.is_streaming
                && other.remotes.contains(&relay.key)
                && compute_rank(other.join_number, **key) > self.get_rank()
        });
        let time = streaming.map(|(_, other)| other.heartbeat_time).max();
        time.map_or(Duration::ZERO, |time| {
            time + relay.path.get_silence_timeout()
        })
    }

    pub(super) fn get_rank(&self) -> Rank {
        compute_rank(self.join_number, self.local_key)
    }

    /// Returns when a device that has reached `relay` stops waiting for neighbors to connect.
    pub(super) fn get_join_deadline(&self, relay: &Remote) -> Duration {
        match relay.path.is_fast() {
            true => relay.start_time,
            false => (self.formation_deadline).min(relay.start_time + relay.path.round_trip),
        }
    }

    /// Takes an even sequence number above every neighbor's, once the remote `id` permits, as in Lamport's bakery
    /// algorithm. So a device that arrives later displaces only a leader with a lower rate limit.
    pub(super) fn join_site(&mut self, id: RemoteId) {
        let relay = self.remotes.get(&id).filter(|remote| remote.is_relay());
        if self.join_number == 0
            && relay.is_some_and(|relay| self.get_join_deadline(relay) <= self.now)
        {
            let numbers = (self.iter_neighbors()).filter_map(|(_, neighbor)| {
                Some(self.announcements.get(&neighbor.key)?.join_number & JOIN_SEQUENCE_MASK)
            });
            let sequence = (numbers.max().unwrap_or(0) + 3).min(JOIN_SEQUENCE_MASK) & !1;
            self.join_number = self.compute_join_offset() | sequence;
            self.join_time = self.now;
            self.handle_remote_change(true);
        }
        // A relay with another rate limit may have connected or disconnected.
        let join_number = self.compute_join_offset() | (self.join_number & JOIN_SEQUENCE_MASK);
        if self.join_number > 0 && self.join_number != join_number {
            self.join_number = join_number;
            self.handle_remote_change(true);
        }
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
        if self.join_number > 0 && self.join_number.is_multiple_of(2) {
            self.join_number -= 1;
            self.handle_remote_change(true);
        }
    }

    pub(super) fn await_neighbors(&mut self, delay: Duration) {
        self.formation_deadline = self.formation_deadline.max(self.now + delay);
    }

    /// Tells the neighbors that a relay has answered, so that they connect to it too.
    pub(super) fn announce_uplink(&mut self) {
        for remote in self.remotes.values_mut() {
            remote.sent.knows_uplink = false;
        }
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

    fn list_repositories(&self, neighbor: &Remote) -> Message {
        let remotes =
            (self.remotes.values()).filter(|remote| remote.is_relay() && self.join_number > 0);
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
        Activity {
            // A relay that has not answered may be down, and its stream must not hold back the neighbors' offers.
            is_streaming: self
                .remotes
                .values()
                .any(|remote| remote.is_streaming && remote.has_answered),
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

fn compute_rank(join_number: u64, key: PeerKey) -> Rank {
    (join_number.wrapping_neg(), key)
}
