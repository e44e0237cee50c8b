//! Limits the unanswered CONNECT requests of this process.
//!
//! A proxy such as tinyproxy keeps one of its connections for each, for about two minutes, even after the
//! client has left. Its kernel repeats the SYN meanwhile, so a request that is kept open is a series of probes.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

/// The time between the requests for all destinations of the highest standing together, and for all others together.
const INTERVALS: [Duration; 2] = [Duration::from_secs(12), Duration::from_secs(40)];
/// The consecutive unanswered requests for a destination of either kind that need not wait, unless one is open.
const FREE_REQUEST_COUNTS: [u32; 2] = [3, 1];
/// A destination that is not requested for this long is forgotten.
const MAX_IDLE_TIME: Duration = Duration::from_secs(3600);

static BACKLOG: Mutex<Backlog> = Mutex::new(Backlog(BTreeMap::new()));

/// By `HOST:PORT`.
struct Backlog(BTreeMap<String, Destination>);

/// How likely a destination is to answer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    Unknown,
    /// An earlier process reached it.
    Remembered,
    Reached,
}

struct Destination {
    standing: Standing,
    /// When a permit was last asked for, and when one was last used.
    demand_time: Instant,
    request_time: Instant,
    unanswered_count: u32,
    open_count: u32,
}

/// An open request. It counts as unanswered unless [`Permit::record_answer`] is called.
pub(super) struct Permit {
    authority: String,
}

impl Backlog {
    fn admit_request(&mut self, authority: &str, is_remembered: bool, now: Instant) -> bool {
        self.0
            .retain(|_, other| other.open_count > 0 || now < other.demand_time + MAX_IDLE_TIME);
        let destination = self.0.entry(authority.into()).or_insert(Destination {
            standing: if is_remembered {
                Standing::Remembered
            } else {
                Standing::Unknown
            },
            demand_time: now,
            request_time: now,
            unanswered_count: 0,
            open_count: 0,
        });
        destination.demand_time = now;
        let standing = destination.standing;
        let max_standing = self
            .0
            .values()
            .map(|other| other.standing)
            .max()
            .unwrap_or(standing);
        let is_secondary = standing < max_standing;
        let waiting = self.0.values().filter(|other| {
            (other.standing < max_standing) == is_secondary && other.unanswered_count > 0
        });
        let (waiting_count, latest_time) = (
            waiting.clone().count() as u32,
            waiting.map(|other| other.request_time).max(),
        );
        let Some(destination) = self.0.get_mut(authority) else {
            return false;
        };
        let index = usize::from(is_secondary);
        let free_count = if standing == Standing::Unknown {
            1
        } else {
            FREE_REQUEST_COUNTS[index]
        };
        let is_admitted = destination.unanswered_count == 0
            || (destination.open_count == 0 && destination.unanswered_count < free_count)
            || (latest_time.is_none_or(|time| now >= time + INTERVALS[index])
                && (destination.unanswered_count <= free_count
                    || now >= destination.request_time + INTERVALS[index] * waiting_count));
        if is_admitted {
            destination.request_time = now;
            destination.unanswered_count += 1;
            destination.open_count += 1;
        }
        is_admitted
    }

    fn record_answer(&mut self, authority: &str, is_reached: bool) {
        let Some(destination) = self.0.get_mut(authority) else {
            return;
        };
        let was_absent = std::mem::take(&mut destination.unanswered_count) > 1;
        if is_reached {
            destination.standing = Standing::Reached;
        }
        if is_reached && was_absent {
            // The proxy's link may have returned.
            for other in self
                .0
                .values_mut()
                .filter(|other| other.standing == Standing::Reached)
            {
                other.unanswered_count = 0;
            }
        }
    }

    fn close_request(&mut self, authority: &str) {
        if let Some(destination) = self.0.get_mut(authority) {
            destination.open_count -= 1;
        }
    }
}

impl Permit {
    /// Returns `None` if a request for `authority` is not due. `is_remembered` says that it worked last time.
    pub fn acquire(authority: &str, is_remembered: bool) -> Option<Self> {
        let is_admitted = BACKLOG
            .lock()
            .admit_request(authority, is_remembered, Instant::now());
        is_admitted.then(|| Self {
            authority: authority.into(),
        })
    }

    /// Records that the proxy holds nothing for this request, or with `is_reached` an open tunnel.
    pub fn record_answer(&self, is_reached: bool) {
        BACKLOG.lock().record_answer(&self.authority, is_reached);
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        BACKLOG.lock().close_request(&self.authority);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn absent_destinations_hold_few_connections_and_do_not_delay_the_relay() {
        let (mut backlog, start) = (Backlog(BTreeMap::new()), Instant::now());
        assert!(backlog.admit_request("relay", true, start));
        backlog.record_answer("relay", true);
        backlog.close_request("relay");
        let authorities = Vec::from_iter(
            (0..32)
                .map(|index| format!("absent-{index}"))
                .chain(["relay".into()]),
        );
        let mut requests = Vec::new();
        for second in (0..3000).step_by(2) {
            for authority in &authorities {
                if backlog.admit_request(authority, true, start + Duration::from_secs(second)) {
                    backlog.close_request(authority);
                    requests.push((second, authority));
                }
            }
        }
        for window_start in (130..2800).step_by(50) {
            let is_held =
                |request: &&(u64, _)| (window_start..window_start + 130).contains(&request.0);
            let held_count = requests.iter().filter(is_held).count();
            assert!(
                held_count <= 16,
                "{held_count} connections at {window_start} s"
            );
        }
        let count_requests =
            |name: &str| requests.iter().filter(|request| request.1 == name).count();
        assert!(count_requests("relay") >= 250);
        assert!(
            authorities
                .iter()
                .all(|authority| count_requests(authority) >= 2)
        );
    }
}
