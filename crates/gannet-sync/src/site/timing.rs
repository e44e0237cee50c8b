//! The delays and timeouts of a site. `journal/site-sharing.md` has the measurements.

use std::time::Duration;

/// The interval at which a device that uses the uplink repeats its [`super::message::Message::Activity`].
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// The time allowed for a message to a neighbor, and its answer, on a busy machine.
pub(super) const MESSAGE_DELAY: Duration = Duration::from_millis(40);
/// A returning local network counts as formed once no neighbor has connected for this long.
pub(super) const CONNECTION_DELAY: Duration = Duration::from_millis(100);
/// The longest wait for an mDNS query, its answer and a connection. Half a round trip of the uplink bounds it too.
pub(super) const DISCOVERY_DELAY: Duration = Duration::from_secs(1);

/// A probe's answer takes the place of a neighbor's own probe for this long.
pub(super) const MAX_ANSWER_AGE: Duration = Duration::from_secs(1);
/// A neighbor's answer with a longer round trip is ignored, because the timeouts of a site grow with it.
pub(super) const MAX_SHARED_ROUND_TRIP: Duration = Duration::from_secs(3);

/// On a path with a shorter round trip, the wait for a site to form takes longer than a small transfer.
const FAST_ROUND_TRIP: Duration = Duration::from_millis(100);
/// The bytes per second that a timeout assumes of a path that was never measured.
const ASSUMED_RATE: u64 = 4000;
/// The bytes that may cross the uplink before one more segment is stored.
pub(super) const SEGMENT_ALLOWANCE_BYTES: u64 = 48 * 1024;

/// What is known of the path to a remote.
#[derive(Clone, Copy, Debug, Default)]
pub struct Path {
    /// The round-trip time.
    pub round_trip: Duration,
    /// The download and upload rates in bytes per second, if they were measured.
    pub capacity: Option<[u64; 2]>,
    /// The bytes per second that the connection's own timeouts allow for, once it is established.
    /// A follower measures no capacity, but its relay states that of the leader.
    pub min_rate: Option<u64>,
}

impl Path {
    /// Returns whether each device moves its small transfers by itself while the site forms.
    pub fn is_fast(self) -> bool {
        self.round_trip < FAST_ROUND_TRIP
    }

    /// Returns what each of `device_count` devices may download by itself on a fast path.
    pub(super) fn get_direct_limit_bytes(self, device_count: usize) -> usize {
        let site_bytes = (self.capacity).map_or(1 << 20, |[rate, _]| {
            (FAST_ROUND_TRIP.as_secs_f64() * rate as f64) as usize
        });
        (site_bytes / device_count).min(1 << 20)
    }

    /// Returns what a leader pushes before the relay's tips arrive. It is wasted if the relay holds it.
    pub(super) fn get_flight_bytes(self) -> usize {
        let rate = self.capacity.map_or(0, |[_, rate]| rate);
        ((self.round_trip.as_secs_f64() * rate as f64) as usize).max(16 * 1024)
    }

    /// Returns how long a device that has reached the relay waits for the agreed leader to do so too.
    /// A second leader would cost about a round trip.
    pub(super) fn get_handover_timeout(self) -> Duration {
        MESSAGE_DELAY.max(self.round_trip / 4)
    }

    /// Returns how long a leader waits for its first exchanges with its neighbors.
    pub(super) fn get_levelling_timeout(self) -> Duration {
        (self.round_trip / 2).min(2 * HEARTBEAT_INTERVAL)
    }

    /// Returns how long a follower waits for a leader that neither reports activity nor delivers.
    pub(super) fn get_silence_timeout(self) -> Duration {
        4 * HEARTBEAT_INTERVAL + self.round_trip
    }

    /// Returns how long a device waits for a neighbor that reports activity to move `byte_count` bytes.
    pub(super) fn get_progress_timeout(self, byte_count: u64) -> Duration {
        let remembered_rate = (self.capacity).map(|[download, upload]| download.min(upload));
        let rate = remembered_rate.or(self.min_rate).unwrap_or(ASSUMED_RATE);
        let transfer_ms = byte_count.min(u32::MAX.into()) * 1000 / rate.max(1);
        self.get_silence_timeout() + self.round_trip + Duration::from_millis(transfer_ms)
    }
}
