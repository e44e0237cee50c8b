//! The causes, and a time for each.

use std::time::Duration;

/// What a sync spends an instant on, in order of precedence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimeCause {
    /// The link carries this side's bytes, or the pacer or a rate limit holds them.
    Sending,
    /// The link carries bytes to this side.
    Receiving,
    /// A job runs on a core.
    Computing,
    /// Work is ready and has no thread or no core.
    CpuQueue,
    /// A job is blocked, or a write is not durable yet.
    Disk,
    /// A packet takes longer than the shortest round trip, as behind others' packets.
    LinkQueue,
    /// A packet or its answer is under way.
    RoundTrip,
    /// The relay reports [`Self::Disk`] for this connection.
    RelayDisk,
    /// The relay reports [`Self::Computing`] for this connection.
    RelayComputing,
    /// The relay reports [`Self::CpuQueue`] for this connection.
    RelayQueue,
    /// Stream bytes are lost and not yet replaced.
    Loss,
    /// Work waits for a fixed delay, a retry or the next probe.
    Timer,
    /// Work waits for another device of the site, or for the local network.
    Neighbor,
    /// No other cause was measured.
    Unattributed,
}

/// A time for each [`TimeCause`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CauseTimes {
    nanoseconds: [u64; TimeCause::ALL.len()],
}

impl TimeCause {
    /// All causes, in order of precedence.
    pub const ALL: [Self; 14] = [
        Self::Sending,
        Self::Receiving,
        Self::Computing,
        Self::CpuQueue,
        Self::Disk,
        Self::LinkQueue,
        Self::RoundTrip,
        Self::RelayDisk,
        Self::RelayComputing,
        Self::RelayQueue,
        Self::Loss,
        Self::Timer,
        Self::Neighbor,
        Self::Unattributed,
    ];

    /// Returns its name in JSON and in metrics.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Sending => "sending",
            Self::Receiving => "receiving",
            Self::Computing => "computing",
            Self::CpuQueue => "cpu_queue",
            Self::Disk => "disk",
            Self::LinkQueue => "link_queue",
            Self::RoundTrip => "round_trip",
            Self::RelayDisk => "relay_disk",
            Self::RelayComputing => "relay_computing",
            Self::RelayQueue => "relay_queue",
            Self::Loss => "loss",
            Self::Timer => "timer",
            Self::Neighbor => "neighbor",
            Self::Unattributed => "unattributed",
        }
    }
}

impl CauseTimes {
    /// Returns the time of `cause`.
    pub fn get_time(&self, cause: TimeCause) -> Duration {
        Duration::from_nanos(self.nanoseconds[cause as usize])
    }

    /// Returns the time of all causes.
    pub fn sum_times(&self) -> Duration {
        Duration::from_nanos(self.nanoseconds.iter().sum())
    }

    /// Returns each cause with its time, in order of precedence.
    pub fn iter_times(&self) -> impl Iterator<Item = (TimeCause, Duration)> {
        (TimeCause::ALL.into_iter()).map(|cause| (cause, self.get_time(cause)))
    }

    /// Increases the time of `cause` by `time`.
    pub fn add_time(&mut self, cause: TimeCause, time: Duration) {
        self.nanoseconds[cause as usize] += time.as_nanos() as u64;
    }

    /// Increases the time of each cause by that in `other`.
    pub fn add_times(&mut self, other: &Self) {
        (other.iter_times()).for_each(|(cause, time)| self.add_time(cause, time));
    }

    /// Increases the unattributed time until the sum is `total`.
    pub fn fill_to(mut self, total: Duration) -> Self {
        let remainder = total.saturating_sub(self.sum_times());
        self.add_time(TimeCause::Unattributed, remainder);
        self
    }
}
