//! Limits a server's connections, in total and per key.
//!
//! A delayed or replayed first flight opens a connection that its client never confirms. At a limit,
//! a new connection replaces such a one, and never a confirmed one.

use std::{
    collections::{BTreeSet, HashMap, hash_map::Entry},
    ops::RangeInclusive,
    time::Duration,
};

use gannet_core::PeerKey;
use tokio::{
    sync::{oneshot, watch},
    time::Instant,
};

use gannet_transport::Confirmation;

/// The most connections of one key. A device has one per process, and cut ones last until they time out.
pub const MAX_CONNECTIONS_PER_KEY: usize = 64;
/// The time for which an unconfirmed connection is not replaced. It exceeds a slow link's round
/// trip, so that in an overload new handshakes do not abort each other.
pub const CONFIRMATION_GRACE_PERIOD: Duration = Duration::from_secs(3);
/// The most unconfirmed connections of one key that have that protection against the same key.
const MAX_PROTECTED_PER_KEY: usize = 16;

/// The delays that a refused initiator is told. It waits for one to two times that.
const RETRY_DELAYS: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(15);
/// The spacing of the retries that a server asks for. Each costs it a handshake, so they take about 5% of one core.
const RETRY_SPACING: Duration = Duration::from_millis(5);

/// Spreads the retries of refused initiators, so that the more are refused, the later each returns.
#[derive(Default)]
pub(super) struct RetrySchedule {
    last_retry_time: Option<Instant>,
}

/// The most connections that a server serves at once.
#[derive(Clone, Copy, Debug)]
pub struct ConnectionLimits {
    /// Of all protocols.
    pub total_count: usize,
    /// Of those that take a file descriptor each, unlike UDP.
    pub socket_count: usize,
}

impl From<usize> for ConnectionLimits {
    fn from(count: usize) -> Self {
        Self {
            total_count: count,
            socket_count: count,
        }
    }
}

/// The connections that are being served, from all listeners.
pub(super) struct Admission {
    limits: ConnectionLimits,
    table: watch::Sender<Table>,
}

/// Counts one connection until it is dropped or replaced.
pub(super) struct ConnectionPermit {
    table: watch::Sender<Table>,
    number: u64,
    removal: oneshot::Receiver<()>,
}

/// Connections are numbered in order of admission.
#[derive(Default)]
struct Table {
    next_number: u64,
    rows: HashMap<u64, Row>,
    numbers_by_key: HashMap<PeerKey, Vec<u64>>,
    socket_count: usize,
    /// The connections that have not been seen confirmed: all, and those with a socket.
    unconfirmed_numbers: [BTreeSet<u64>; 2],
}

struct Row {
    key: PeerKey,
    has_socket: bool,
    confirmation: Confirmation,
    admission_time: Instant,
    _removal: oneshot::Sender<()>,
}

impl RetrySchedule {
    /// Returns the delay for an initiator that is refused at `now`.
    pub(super) fn assign_delay(&mut self, now: Instant) -> Duration {
        let next_time = self
            .last_retry_time
            .map_or(now, |time| time + RETRY_SPACING);
        let delay = (next_time - now).clamp(*RETRY_DELAYS.start(), *RETRY_DELAYS.end());
        self.last_retry_time = Some(now + delay);
        delay
    }
}

impl Admission {
    pub(super) fn new(limits: ConnectionLimits) -> Self {
        Self {
            limits,
            table: watch::Sender::default(),
        }
    }

    pub(super) fn get_connection_count(&self) -> usize {
        self.table.borrow().rows.len()
    }

    pub(super) async fn wait_until_empty(&self) {
        // The sender is a field of `self`, so the wait cannot fail.
        drop(
            self.table
                .subscribe()
                .wait_for(|table| table.rows.is_empty())
                .await,
        );
    }

    /// Returns `None` if a limit is reached and no connection can be replaced.
    pub(super) fn admit_connection(
        &self,
        key: PeerKey,
        has_socket: bool,
        confirmation: Confirmation,
    ) -> Option<ConnectionPermit> {
        let (sender, removal) = oneshot::channel();
        let row = Row {
            key,
            has_socket,
            confirmation,
            admission_time: Instant::now(),
            _removal: sender,
        };
        let mut number = None;
        (self.table).send_modify(|table| number = table.insert_row(row, self.limits));
        Some(ConnectionPermit {
            number: number?,
            table: self.table.clone(),
            removal,
        })
    }
}

impl ConnectionPermit {
    /// Completes when another connection has replaced this one, which must then close.
    pub(super) async fn wait_until_replaced(&mut self) {
        let _ = (&mut self.removal).await;
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        self.table
            .send_modify(|table| table.remove_row(self.number));
    }
}

impl Table {
    fn insert_row(&mut self, row: Row, limits: ConnectionLimits) -> Option<u64> {
        let numbers = self.numbers_by_key.get(&row.key);
        if let Some(numbers) = numbers.filter(|numbers| numbers.len() >= MAX_CONNECTIONS_PER_KEY) {
            self.remove_row(self.find_replaceable_of_key(numbers)?);
        }
        let needs_socket = row.has_socket && self.socket_count >= limits.socket_count;
        if needs_socket || self.rows.len() >= limits.total_count {
            let number = self.find_replaceable(needs_socket)?;
            self.remove_row(number);
        }
        let number = self.next_number;
        self.next_number += 1;
        self.numbers_by_key.entry(row.key).or_default().push(number);
        for numbers in &mut self.unconfirmed_numbers[..=usize::from(row.has_socket)] {
            numbers.insert(number);
        }
        self.socket_count += usize::from(row.has_socket);
        self.rows.insert(number, row);
        Some(number)
    }

    fn remove_row(&mut self, number: u64) {
        let Some(row) = self.rows.remove(&number) else {
            return;
        };
        (self.unconfirmed_numbers.iter_mut()).for_each(|numbers| _ = numbers.remove(&number));
        self.socket_count -= usize::from(row.has_socket);
        if let Entry::Occupied(mut numbers) = self.numbers_by_key.entry(row.key) {
            numbers.get_mut().retain(|other| *other != number);
            if numbers.get().is_empty() {
                numbers.remove();
            }
        }
    }

    fn find_replaceable_of_key(&self, numbers: &[u64]) -> Option<u64> {
        let mut unconfirmed =
            (numbers.iter().copied()).filter(|number| !self.is_confirmed(*number));
        let oldest = unconfirmed.next()?;
        (self.is_overdue(oldest) || unconfirmed.count() >= MAX_PROTECTED_PER_KEY).then_some(oldest)
    }

    fn find_replaceable(&mut self, needs_socket: bool) -> Option<u64> {
        let index = usize::from(needs_socket);
        while self.is_confirmed(*self.unconfirmed_numbers[index].first()?) {
            self.unconfirmed_numbers[index].pop_first();
        }
        let oldest = self.unconfirmed_numbers[index].first().copied();
        oldest.filter(|number| self.is_overdue(*number))
    }

    fn is_confirmed(&self, number: u64) -> bool {
        self.rows[&number].confirmation.is_set()
    }

    fn is_overdue(&self, number: u64) -> bool {
        self.rows[&number].admission_time.elapsed() >= CONFIRMATION_GRACE_PERIOD
    }
}

#[cfg(test)]
mod tests {
    use oneshot::error::TryRecvError;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_an_overdue_unconfirmed_connection_is_replaced_at_the_total_limit() {
        let admission = Admission::new(2.into());
        let admit = |index, confirmation| {
            admission.admit_connection(PeerKey([index; 32]), true, confirmation)
        };
        let confirmation = Confirmation::default();
        let mut confirmed = admit(1, confirmation.clone()).unwrap();
        let mut unconfirmed = admit(2, Confirmation::default()).unwrap();
        confirmation.set();
        assert!(admit(3, Confirmation::default()).is_none());

        tokio::time::advance(CONFIRMATION_GRACE_PERIOD).await;
        let _replacement = admit(3, Confirmation::default()).unwrap();
        assert_eq!(unconfirmed.removal.try_recv(), Err(TryRecvError::Closed));
        assert_eq!(confirmed.removal.try_recv(), Err(TryRecvError::Empty));
        drop(unconfirmed);
        assert_eq!(admission.get_connection_count(), 2);
        assert!(admit(4, Confirmation::default()).is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn socket_limit_neither_refuses_nor_replaces_a_udp_connection() {
        let admission = Admission::new(ConnectionLimits {
            total_count: 10,
            socket_count: 1,
        });
        let admit = |index, has_socket| {
            admission.admit_connection(PeerKey([index; 32]), has_socket, Confirmation::default())
        };
        let (mut udp, mut tcp) = (admit(1, false).unwrap(), admit(2, true).unwrap());
        assert!(admit(3, true).is_none());
        assert!(admit(4, false).is_some());

        tokio::time::advance(CONFIRMATION_GRACE_PERIOD).await;
        assert!(admit(3, true).is_some());
        assert_eq!(tcp.removal.try_recv(), Err(TryRecvError::Closed));
        assert_eq!(udp.removal.try_recv(), Err(TryRecvError::Empty));
    }

    #[test]
    fn retry_delay_grows_with_the_refusals_and_returns_to_its_minimum() {
        let (mut schedule, now) = (RetrySchedule::default(), Instant::now());
        let delays = Vec::from_iter((0..4000).map(|_| schedule.assign_delay(now).as_secs_f64()));
        assert_eq!([delays[0], delays[200], delays[3999]], [1.0, 2.0, 15.0]);
        let later = now + Duration::from_secs(60);
        assert_eq!(schedule.assign_delay(later), Duration::from_secs(1));
    }
}
