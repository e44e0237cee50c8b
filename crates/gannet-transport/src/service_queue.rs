//! A queue that serves first whoever has had the least of a resource, and starves nobody.

use std::collections::BTreeMap;

/// One in so many turns goes to the item that has waited longest.
const OLDEST_TURN_PERIOD: u64 = 4;

/// Orders waiters by their attained service. Sizes are heavy-tailed and unknown in advance, so that
/// approximates the least remaining work.
#[derive(Debug)]
pub struct ServiceQueue<T> {
    /// By service and arrival number.
    items: BTreeMap<(u64, u64), T>,
    /// The service of each item, by arrival number.
    arrivals: BTreeMap<u64, u64>,
    arrival_count: u64,
    turn_count: u64,
    /// The highest service that was ever the least in the queue.
    virtual_time: u64,
    max_lead: u64,
}

impl<T> ServiceQueue<T> {
    /// Creates a queue in which a newcomer overtakes the others until it has had `max_lead` of service.
    pub fn new(max_lead: u64) -> Self {
        Self {
            items: BTreeMap::new(),
            arrivals: BTreeMap::new(),
            arrival_count: 0,
            turn_count: 0,
            virtual_time: 0,
            max_lead,
        }
    }

    /// Returns whether nothing waits.
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// Adds `item`, whose owner has had `service` so far. That is first raised, so that idle time earns at most the lead.
    pub fn push(&mut self, service: &mut u64, item: T) {
        *service = self
            .virtual_time
            .saturating_sub(self.max_lead)
            .max(*service);
        self.items.insert((*service, self.arrival_count), item);
        self.arrivals.insert(self.arrival_count, *service);
        self.arrival_count += 1;
    }

    /// Removes the item whose turn it is.
    pub fn pop(&mut self) -> Option<T> {
        let mut key = *self.items.first_key_value()?.0;
        self.virtual_time = self.virtual_time.max(key.0);
        self.turn_count += 1;
        if self.turn_count.is_multiple_of(OLDEST_TURN_PERIOD) {
            let (number, service) = self.arrivals.first_key_value()?;
            key = (*service, *number);
        }
        self.arrivals.remove(&key.1);
        self.items.remove(&key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn least_service_goes_first_and_a_stream_of_newcomers_starves_nobody() {
        let mut queue = ServiceQueue::new(100);
        queue.push(&mut 1000, "large");
        queue.push(&mut 500, "medium");
        let pop_after_newcomer = |_| {
            queue.push(&mut 0, "new");
            queue.pop().unwrap()
        };
        assert_eq!(
            Vec::from_iter((0..8).map(pop_after_newcomer)),
            ["new", "new", "new", "large", "new", "new", "new", "medium"]
        );
    }

    #[test]
    fn idle_time_earns_no_more_than_the_lead() {
        let (mut queue, mut service) = (ServiceQueue::new(100), 5);
        queue.push(&mut 1000, ());
        queue.pop();
        queue.push(&mut service, ());
        assert_eq!(service, 900);
    }
}
