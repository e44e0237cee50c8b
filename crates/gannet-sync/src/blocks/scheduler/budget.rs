//! Bounds the bytes that all sources together have been asked for, and their rate.
//!
//! Requested bytes arrive whether or not the disk and the cores keep up, and then wait in memory.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use super::{Scheduler, meter::MIN_WINDOW_BYTES};
use crate::blocks::LinkId;

/// What a permit is expected to request: one full block.
const PERMIT_BYTES: u64 = 256 << 10;
/// The unused time that requests may make up for.
const MAX_BURST: Duration = Duration::from_millis(20);
/// The longest that arrivals of requests from before the rate delay new ones. The link's queue has drained by then.
const MAX_ARRIVAL_DELAY: Duration = Duration::from_millis(500);

/// Scales the windows of the sources so that their sum fits a limit. If even one block for each would exceed it,
/// or if the rate is limited, a source needs a permit for each request. The caller decides their order.
#[derive(Default)]
pub struct RequestBudget {
    limit_bytes: Option<u64>,
    /// The bytes per second that may be requested.
    rate: Option<f64>,
    /// What `rate` permitted at the time beside it. It is negative after a request that exceeded that.
    credit: (f64, Duration),
    /// The sources that wait for a permit, those of them that the caller has not taken, and those that have one.
    waiting: HashSet<LinkId>,
    newly_waiting: Vec<LinkId>,
    permitted: HashSet<LinkId>,
    /// The unscaled window and the requested bytes of each source that has requests, and their sums.
    sources: HashMap<LinkId, [u64; 2]>,
    totals: [u64; 2],
    /// By source, the bytes that were requested before `rate` was set and have not arrived.
    uncounted_bytes: HashMap<LinkId, u64>,
}

impl RequestBudget {
    /// Sets the most bytes that are requested and have not arrived.
    pub fn set_limit(&mut self, byte_count: u64) {
        self.limit_bytes = Some(byte_count);
    }

    /// Sets the bytes per second that may be requested. Earlier requests count against a new limit as they
    /// arrive, since a thin link takes a minute for its window and meanwhile leaves the rate to the others.
    pub fn set_rate(&mut self, rate: Option<f64>) {
        match (std::mem::replace(&mut self.rate, rate), rate) {
            (None, Some(_)) => {
                self.credit.0 = 0.0;
                let sources = self.sources.iter();
                self.uncounted_bytes = sources.map(|(link, [_, bytes])| (*link, *bytes)).collect();
            }
            (_, None) => self.uncounted_bytes.clear(),
            (Some(_), Some(_)) => {}
        }
    }

    pub(super) fn has_rate(&self) -> bool {
        self.rate.is_some()
    }

    /// Returns for how long the rate permits no further request.
    pub fn get_delay(&self) -> Duration {
        let delay =
            (self.rate).and_then(|rate| Duration::try_from_secs_f64(-self.credit.0 / rate).ok());
        delay.unwrap_or_default()
    }

    /// Returns whether a source waits for a permit.
    pub fn has_waiting_source(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Returns the sources that have begun to wait for a permit since the last call.
    pub fn take_waiting_sources(&mut self) -> Vec<LinkId> {
        std::mem::take(&mut self.newly_waiting)
    }

    /// Returns whether another request fits the limit and the rate at `now`.
    pub fn has_room(&mut self, now: Duration) -> bool {
        let (credit_bytes, previous_time) = self.credit;
        let compute_bytes = |time: Duration| self.rate.unwrap_or(0.0) * time.as_secs_f64();
        let earned_bytes = compute_bytes(now.saturating_sub(previous_time));
        self.credit = (
            compute_bytes(MAX_BURST).min(credit_bytes + earned_bytes),
            now,
        );
        !self.is_full() && (self.rate.is_none() || self.credit.0 > 0.0)
    }

    /// Lets `link` make its next request, if it still waits. The caller must then poll its messages.
    pub fn grant_permit(&mut self, link: LinkId) {
        if self.waiting.remove(&link) {
            self.permitted.insert(link);
            self.credit.0 -= PERMIT_BYTES as f64;
        }
    }

    /// Returns the window of a source that owes `requested_bytes`, has its own `window_bytes`, and has a next root
    /// that lacks `missing_bytes`. With a result of 0, it waits for a permit.
    pub(super) fn take_window(
        &mut self,
        link: LinkId,
        window_bytes: u64,
        requested_bytes: u64,
        missing_bytes: Option<u64>,
    ) -> u64 {
        self.count_arrivals(link, requested_bytes);
        let window_bytes = self.scale_window(window_bytes);
        if self.permitted.remove(&link) {
            self.credit.0 += PERMIT_BYTES as f64;
            // A source asks for nothing while three quarters of its window are in use.
            return requested_bytes / 3 * 4 + MIN_WINDOW_BYTES;
        }
        if self.rate.is_none() && self.waiting.is_empty() && !self.is_full() {
            return window_bytes;
        }
        match missing_bytes {
            Some(..=MIN_WINDOW_BYTES) if requested_bytes == 0 => return MIN_WINDOW_BYTES,
            Some(_) if requested_bytes < window_bytes && self.waiting.insert(link) => {
                self.newly_waiting.push(link)
            }
            _ => {}
        }
        0
    }

    /// Counts `byte_count` newly requested bytes against the rate.
    pub(super) fn record_request(&mut self, byte_count: u64) {
        self.credit.0 -= byte_count as f64;
    }

    pub(super) fn remove_source(&mut self, link: LinkId) {
        self.record_source(link, 0, 0);
        self.waiting.remove(&link);
        self.permitted.remove(&link);
        self.uncounted_bytes.remove(&link);
    }

    /// Counts against the rate what has arrived of the uncounted requests of `link`, which now owes `requested_bytes`.
    fn count_arrivals(&mut self, link: LinkId, requested_bytes: u64) {
        let (Some(rate), Some(uncounted_bytes)) = (self.rate, self.uncounted_bytes.get_mut(&link))
        else {
            return;
        };
        let previous_bytes = self.sources.get(&link).map_or(0, |[_, bytes]| *bytes);
        let arrived_bytes = (previous_bytes.saturating_sub(requested_bytes)).min(*uncounted_bytes);
        *uncounted_bytes -= arrived_bytes;
        let min_credit_bytes = self.credit.0.min(-rate * MAX_ARRIVAL_DELAY.as_secs_f64());
        self.credit.0 = min_credit_bytes.max(self.credit.0 - arrived_bytes as f64);
    }

    fn is_full(&self) -> bool {
        let reserved_bytes = self.totals[1] + self.permitted.len() as u64 * PERMIT_BYTES;
        (self.limit_bytes).is_some_and(|limit_bytes| reserved_bytes >= limit_bytes)
    }

    /// Returns the part of `window_bytes` that a source may use.
    fn scale_window(&self, window_bytes: u64) -> u64 {
        let [total_window_bytes, total_requested_bytes] = self.totals;
        match self.limit_bytes {
            // Earlier sources have used their windows before those were scaled.
            Some(limit_bytes) if total_requested_bytes >= limit_bytes => MIN_WINDOW_BYTES,
            Some(limit_bytes) if total_window_bytes > limit_bytes => {
                let scale = limit_bytes as f64 / total_window_bytes as f64;
                MIN_WINDOW_BYTES.max((window_bytes as f64 * scale) as u64)
            }
            _ => window_bytes,
        }
    }

    /// Records that `link`, whose unscaled window is `window_bytes`, owes `requested_bytes`.
    pub(super) fn record_source(&mut self, link: LinkId, window_bytes: u64, requested_bytes: u64) {
        let current = [window_bytes, requested_bytes];
        let previous = match self.limit_bytes.is_some() && requested_bytes > 0 {
            true => {
                self.totals = [0, 1].map(|index| self.totals[index] + current[index]);
                self.sources.insert(link, current)
            }
            false => self.sources.remove(&link),
        };
        self.totals = [0, 1].map(|index| self.totals[index] - previous.unwrap_or_default()[index]);
    }
}

impl Scheduler {
    /// Returns whether permits are short for their memory, and not for the rate, and `link` holds one for over a second.
    pub fn is_slow_to_return_permit(&self, link: LinkId) -> bool {
        let rate = (self.sources.get(&link)).and_then(|source| source.meter.get_rate());
        !self.budget.has_rate() && rate.is_some_and(|rate| rate < PERMIT_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW_BYTES: u64 = 2 << 20;

    /// Has `link`, which owes nothing, request what it may of a root that lacks `missing_bytes`. Returns that.
    fn request_root(budget: &mut RequestBudget, link: LinkId, missing_bytes: u64) -> u64 {
        let byte_count = budget.take_window(link, WINDOW_BYTES, 0, Some(missing_bytes));
        budget.record_request(byte_count.min(missing_bytes));
        budget.record_source(link, WINDOW_BYTES, byte_count.min(missing_bytes));
        byte_count.min(missing_bytes)
    }

    #[test]
    fn rate_delays_large_roots_but_no_small_one() {
        let mut budget = RequestBudget::default();
        budget.set_limit(64 << 20);
        budget.set_rate(Some(WINDOW_BYTES as f64));
        budget.record_request(WINDOW_BYTES);
        assert_eq!(budget.get_delay(), Duration::from_secs(1));
        assert_eq!(request_root(&mut budget, LinkId(1), 1 << 30), 0);
        assert_eq!(request_root(&mut budget, LinkId(2), 1000), 1000);
        assert_eq!(budget.take_waiting_sources(), [LinkId(1)]);
        assert!(!budget.has_room(Duration::from_millis(990)));
        assert!(budget.has_room(Duration::from_millis(1010)));
        budget.grant_permit(LinkId(1));
        assert!(!budget.has_room(Duration::from_millis(1010)));
        assert_eq!(
            request_root(&mut budget, LinkId(1), 1 << 30),
            MIN_WINDOW_BYTES
        );
    }

    #[test]
    fn earlier_requests_delay_new_ones_only_while_they_arrive() {
        let mut budget = RequestBudget::default();
        budget.set_limit(1 << 30);
        let links = Vec::from_iter((0..50).map(LinkId));
        for link in &links {
            assert_eq!(request_root(&mut budget, *link, 1 << 30), WINDOW_BYTES);
        }
        let deliver = |budget: &mut RequestBudget, link, remaining_bytes| {
            budget.take_window(link, WINDOW_BYTES, remaining_bytes, None);
            budget.record_source(link, WINDOW_BYTES, remaining_bytes);
        };
        budget.set_rate(Some(WINDOW_BYTES as f64));
        assert!(budget.has_room(Duration::from_millis(1)));
        deliver(&mut budget, links[0], WINDOW_BYTES / 4 * 3);
        assert!(!budget.has_room(Duration::from_millis(245)));
        assert!(budget.has_room(Duration::from_millis(255)));
        for link in &links {
            deliver(&mut budget, *link, 0);
        }
        assert_eq!(budget.get_delay(), MAX_ARRIVAL_DELAY);
    }

    #[test]
    fn many_sources_stay_within_the_limit_and_release_it() {
        let (limit_bytes, window_bytes) = (64 << 20, WINDOW_BYTES);
        let mut budget = RequestBudget::default();
        budget.set_limit(limit_bytes);
        let links = Vec::from_iter((0..1000).map(LinkId));
        let requested_bytes: u64 = (links
            .iter()
            .map(|link| request_root(&mut budget, *link, 1 << 30)))
        .sum();
        assert_eq!(requested_bytes, limit_bytes);
        assert_eq!(budget.take_waiting_sources(), links[32..]);
        assert!(!budget.has_room(Duration::ZERO));
        for link in &links {
            budget.record_source(*link, window_bytes, u64::from(link.0 < 64));
        }
        assert!(budget.has_room(Duration::ZERO));
        assert_eq!(budget.scale_window(window_bytes), window_bytes / 2);
    }
}
