//! A queue that serves first whoever has had the least of a resource, and starves nobody.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

/// One in so many turns goes to the item that has waited longest.
const OLDEST_TURN_PERIOD: u64 = 4;
/// Each level ends at this many times the service of the one before.
const LEVEL_FACTOR: u64 = 16;
/// The time without waiting in which an owner's service halves.
const HALF_LIFE: Duration = Duration::from_secs(2);

/// Approximates the least remaining work, which is not known in advance, by the least attained service.
///
/// Beyond a small amount, owners are in levels, and those of one level finish one after another.
/// Otherwise transfers of equal size would all advance together, and in a long overload none would finish.
#[derive(Debug)]
pub struct ServiceQueue<T> {
    /// By rank and arrival number.
    items: BTreeMap<(Rank, u64), T>,
    /// The rank and the arrival time of each item, by arrival number.
    arrivals: BTreeMap<u64, (Rank, Instant)>,
    arrival_count: u64,
    turn_count: u64,
    small_amount: u64,
}

/// What one owner has had lately.
#[derive(Debug, Default)]
pub struct Service {
    pub amount: u64,
    /// When its latest turn began.
    pub turn_time: Option<Instant>,
    /// The arrival number at which `amount` was last small.
    seniority: u64,
}

/// Level 0 and the amount, or a higher level and the seniority.
type Rank = (u32, u64);

impl<T> ServiceQueue<T> {
    /// Creates a queue whose first level ends at `small_amount`.
    pub fn new(small_amount: u64) -> Self {
        Self {
            items: BTreeMap::new(),
            arrivals: BTreeMap::new(),
            arrival_count: 0,
            turn_count: 0,
            small_amount,
        }
    }

    /// Returns whether nothing waits.
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// Returns the number of waiting items.
    pub fn len(&self) -> usize {
        self.items.len()
    }

    /// Returns when the item that has waited longest arrived.
    pub fn get_oldest_arrival_time(&self) -> Option<Instant> {
        Some(self.arrivals.first_key_value()?.1.1)
    }

    /// Adds `item` for the owner of `service`, which decays by the time from its latest turn to `now`.
    pub fn push(&mut self, service: &mut Service, now: Instant, item: T) {
        let elapsed = (service.turn_time).map_or(Duration::ZERO, |time| now.duration_since(time));
        let decay = (-elapsed.div_duration_f64(HALF_LIFE)).exp2();
        service.amount = (service.amount as f64 * decay) as u64;
        let rank = match (service.amount / self.small_amount).checked_ilog(LEVEL_FACTOR) {
            Some(level) => (1 + level, service.seniority),
            None => {
                service.seniority = self.arrival_count;
                (0, service.amount)
            }
        };
        self.items.insert((rank, self.arrival_count), item);
        self.arrivals.insert(self.arrival_count, (rank, now));
        self.arrival_count += 1;
    }

    /// Removes the item whose turn it is. The caller sets its [`Service::turn_time`].
    pub fn pop(&mut self) -> Option<T> {
        let mut key = *self.items.first_key_value()?.0;
        self.turn_count += 1;
        if self.turn_count.is_multiple_of(OLDEST_TURN_PERIOD) {
            let (number, (rank, _)) = self.arrivals.first_key_value()?;
            key = (*rank, *number);
        }
        self.arrivals.remove(&key.1);
        self.items.remove(&key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_service(amount: u64) -> Service {
        Service {
            amount,
            ..Service::default()
        }
    }

    #[test]
    fn least_service_goes_first_and_a_stream_of_newcomers_starves_nobody() {
        let (mut queue, now) = (ServiceQueue::new(100), Instant::now());
        queue.push(&mut create_service(10_000), now, "large");
        queue.push(&mut create_service(50), now, "small");
        let pop_after_newcomer = |_| {
            queue.push(&mut create_service(1), now, "new");
            queue.pop().unwrap()
        };
        assert_eq!(
            Vec::from_iter((0..8).map(pop_after_newcomer)),
            ["new", "new", "new", "large", "new", "new", "new", "small"]
        );
    }

    #[test]
    fn transfers_of_equal_size_finish_one_after_another() {
        let (mut queue, now) = (ServiceQueue::new(2), Instant::now());
        let mut services = [(); 10].map(|()| Service::default());
        for (index, service) in services.iter_mut().enumerate() {
            queue.push(service, now, index);
        }
        let (mut turn_count, mut finish_counts) = (0, Vec::new());
        while let Some(index) = queue.pop() {
            turn_count += 1;
            services[index].amount += 1;
            match services[index].amount {
                30 => finish_counts.push(turn_count),
                _ => queue.push(&mut services[index], now, index),
            }
        }
        // In equal shares, the first would finish at turn 291 of 300.
        assert!(
            finish_counts[0] < 70 && finish_counts[4] < 200,
            "{finish_counts:?}"
        );
    }

    #[test]
    fn owner_that_has_been_idle_is_small_again() {
        let (mut queue, now) = (ServiceQueue::new(100), Instant::now());
        let mut idle = create_service(10_000);
        idle.turn_time = Some(now);
        queue.push(&mut create_service(200), now, "busy");
        queue.push(&mut idle, now + 10 * HALF_LIFE, "idle");
        assert_eq!(queue.pop(), Some("idle"));
    }
}
