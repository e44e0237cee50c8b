//! Bandwidth limits, and the size of one write.

use std::{
    collections::HashMap,
    num::NonZeroU64,
    sync::{Arc, Weak},
    time::Duration,
};

use gannet_core::PeerKey;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::SendLimits;

/// The unused time that a [`Throttle`] may make up for with a burst.
const MAX_BURST: Duration = Duration::from_millis(100);
const MIN_WRITE_BYTES: usize = 2 * 1024;
const MAX_WRITE_BYTES: usize = 256 * 1024;
/// The size of the first write, which holds a usual first flight or answer.
pub(super) const INITIAL_WRITE_BYTES: usize = 16 * 1024;
/// A write may exceed the initial size only up to this fraction of what was already sent. The first
/// writes only fill buffers, so their speed says nothing about the link.
const SENT_BYTES_DIVISOR: u64 = 32;
/// The time that one write should take. Urgent messages wait for about two writes.
const TARGET_WRITE_TIME: Duration = Duration::from_millis(20);

/// Delays a transfer so that its mean rate stays at a limit.
#[derive(Debug)]
pub(super) struct Throttle {
    clocks: Arc<ThrottleClocks>,
    peer: PeerKey,
    bytes_per_second: Option<NonZeroU64>,
    next_transfer_time: Arc<Clock>,
    total_bytes: u64,
}

/// The times of the next transfers in one direction. Connections with the same peer and limit share one.
#[derive(Debug, Default)]
pub(super) struct ThrottleClocks(Mutex<HashMap<(PeerKey, NonZeroU64), Weak<Clock>>>);

type Clock = Mutex<Instant>;

impl ThrottleClocks {
    fn get_clock(&self, peer: PeerKey, rate: NonZeroU64) -> Arc<Clock> {
        let mut clocks = self.0.lock();
        if let Some(clock) = clocks.get(&(peer, rate)).and_then(Weak::upgrade) {
            return clock;
        }
        if clocks.len() == clocks.capacity() {
            clocks.retain(|_, clock| clock.strong_count() > 0);
        }
        let clock = Arc::new(Mutex::new(Instant::now()));
        clocks.insert((peer, rate), Arc::downgrade(&clock));
        clock
    }
}

impl Throttle {
    /// Creates a throttle without a limit for a connection to `peer`.
    pub(super) fn new(clocks: Arc<ThrottleClocks>, peer: PeerKey) -> Self {
        Self {
            clocks,
            peer,
            bytes_per_second: None,
            next_transfer_time: Arc::new(Mutex::new(Instant::now())),
            total_bytes: 0,
        }
    }

    pub(super) fn set_limit(&mut self, bytes_per_second: Option<NonZeroU64>) {
        if std::mem::replace(&mut self.bytes_per_second, bytes_per_second) != bytes_per_second
            && let Some(rate) = bytes_per_second
        {
            self.next_transfer_time = self.clocks.get_clock(self.peer, rate);
        }
    }

    /// Returns the largest transfer that is followed by a wait of no more than [`MAX_BURST`].
    pub(super) fn get_max_transfer_bytes(&self) -> usize {
        self.bytes_per_second.map_or(usize::MAX, |rate| {
            ((rate.get() as f64 * MAX_BURST.as_secs_f64()) as usize).max(64)
        })
    }

    /// Waits for the time that the transfer which made the total `total_bytes` takes at the limit.
    pub(super) async fn wait_after_transfer(&mut self, total_bytes: u64) {
        let byte_count = total_bytes - std::mem::replace(&mut self.total_bytes, total_bytes);
        let Some(rate) = self.bytes_per_second else {
            return;
        };
        let now = Instant::now();
        let earliest = now.checked_sub(MAX_BURST).unwrap_or(now);
        let duration = Duration::from_secs_f64(byte_count as f64 / rate.get() as f64);
        let deadline = {
            let mut time = self.next_transfer_time.lock();
            *time = earliest.max(*time) + duration;
            *time
        };
        if deadline > now {
            sleep_until(deadline).await;
        }
    }
}

impl SendLimits {
    /// Returns the lower of each limit.
    pub(super) fn intersect(self, other: Self) -> Self {
        let select_lower = |limits: [Option<NonZeroU64>; 2]| limits.into_iter().flatten().min();
        Self {
            rate: select_lower([self.rate, other.rate]),
            budget_bytes: select_lower([self.budget_bytes, other.budget_bytes]),
        }
    }

    /// Returns how many block bytes may follow `written_bytes` and `received_bytes`. Headers are
    /// underestimated, so the meter always sees the budget used up once the lane has stopped.
    pub(super) fn count_permitted_bytes(self, written_bytes: u64, received_bytes: u64) -> usize {
        let used_bytes = count_used_bytes(written_bytes, received_bytes);
        let budget_bytes = self.budget_bytes.map_or(u64::MAX, u64::from);
        usize::try_from(budget_bytes.saturating_sub(used_bytes)).unwrap_or(usize::MAX)
    }
}

/// Returns what a party counts against [`SendLimits::budget_bytes`].
pub(super) fn count_used_bytes(written_bytes: u64, received_bytes: u64) -> u64 {
    written_bytes + written_bytes / 32 + received_bytes
}

/// Returns the bytes up to which a write is filled with content, after `total_bytes` were sent.
/// Nothing overtakes a write, and one of the initial size takes 6 s at 22 kbit/s.
pub(super) fn limit_content_bytes(total_bytes: u64) -> usize {
    (total_bytes / SENT_BYTES_DIVISOR).clamp(MIN_WRITE_BYTES as u64, MAX_WRITE_BYTES as u64)
        as usize
}

/// Returns the next write size, given that a write of `written_bytes` took `elapsed` and made the total `total_bytes`.
pub(super) fn adapt_write_size(
    current: usize,
    written_bytes: usize,
    total_bytes: u64,
    elapsed: Duration,
) -> usize {
    let next = if elapsed > 2 * TARGET_WRITE_TIME {
        current / 2
    } else if elapsed < TARGET_WRITE_TIME / 2 && written_bytes >= current / 2 {
        current * 2
    } else {
        current
    };
    let limit = (total_bytes / SENT_BYTES_DIVISOR)
        .clamp(INITIAL_WRITE_BYTES as u64, MAX_WRITE_BYTES as u64);
    next.clamp(MIN_WRITE_BYTES, limit as usize)
}
