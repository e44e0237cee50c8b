//! Gives operations priority over content across the devices that share an uplink.
//!
//! One connection sends its operations first by itself. Only the relay sees that other connections come
//! from the same address, so it pauses their uploads. `journal/shared-uplink.md` has the measurements.

use std::{collections::HashMap, future::pending, net::IpAddr, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

/// A push that has delivered no byte for this long pauses nobody. Its link is probably down.
const PUSH_IDLE_TIMEOUT: Duration = Duration::from_secs(4);
/// The longest pause. Uploads then run for as long again.
const MAX_PAUSE: Duration = Duration::from_secs(20);
/// An address with more connections is taken for a carrier's NAT or a proxy, and not for one uplink.
const MAX_SHARING_CONNECTIONS: usize = 64;

/// By client address, the number of connections whose push is incomplete.
#[derive(Default)]
pub(super) struct PushCounts(Mutex<HashMap<IpAddr, watch::Sender<usize>>>);

/// One connection's entry in [`PushCounts`].
pub(super) struct PushPriority<'a> {
    counts: &'a PushCounts,
    address: IpAddr,
    sender: watch::Sender<usize>,
    receiver: watch::Receiver<usize>,
    is_counted: bool,
    /// The session bytes received, and when that count was first seen.
    activity: (u64, Instant),
    paused_since: Option<Instant>,
}

impl PushCounts {
    pub(super) fn add_connection(&self, address: IpAddr) -> PushPriority<'_> {
        let address = gannet_transport::get_site_address(address);
        let mut counts = self.0.lock();
        let sender = counts.entry(address).or_default().clone();
        PushPriority {
            counts: self,
            address,
            receiver: sender.subscribe(),
            sender,
            is_counted: false,
            activity: (0, Instant::now()),
            paused_since: None,
        }
    }
}

impl PushPriority<'_> {
    /// Records the state of this connection's push, and returns whether its upload should pause.
    pub(super) fn update_push(
        &mut self,
        is_pushing: bool,
        received_bytes: u64,
        now: Instant,
    ) -> bool {
        if received_bytes != self.activity.0 {
            self.activity = (received_bytes, now);
        }
        self.set_counted(
            is_pushing
                && now < self.activity.1 + PUSH_IDLE_TIMEOUT
                && self.sender.receiver_count() <= MAX_SHARING_CONNECTIONS,
        );
        let has_push = *self.receiver.borrow_and_update() > 0;
        let current_start = self.paused_since.filter(|time| now < *time + 2 * MAX_PAUSE);
        self.paused_since = has_push.then(|| current_start.unwrap_or(now));
        self.paused_since.is_some_and(|time| now < time + MAX_PAUSE)
    }

    /// Waits until [`Self::update_push`] may have another result. It is cancel safe.
    pub(super) async fn wait_for_change(&mut self) {
        if self.paused_since.is_some() {
            drop(
                timeout_at(
                    Instant::now() + PUSH_IDLE_TIMEOUT / 4,
                    self.receiver.changed(),
                )
                .await,
            );
        } else if self.receiver.changed().await.is_err() {
            pending().await
        }
    }

    fn set_counted(&mut self, is_counted: bool) {
        if std::mem::replace(&mut self.is_counted, is_counted) != is_counted {
            self.sender.send_if_modified(|count| {
                *count = if is_counted { *count + 1 } else { *count - 1 };
                *count == usize::from(is_counted)
            });
        }
    }
}

impl Drop for PushPriority<'_> {
    fn drop(&mut self) {
        self.set_counted(false);
        let mut counts = self.counts.0.lock();
        // The receiver goes under the lock, so that the last of two concurrent drops sees a count of 0.
        self.receiver = watch::channel(0).1;
        if self.sender.receiver_count() == 0 {
            counts.remove(&self.address);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn active_push_pauses_the_uploads_of_its_address_for_a_bounded_time() {
        let (counts, start) = (PushCounts::default(), Instant::now());
        let [mut pusher, mut neighbor, mut other] = ["2001:db8::1", "2001:db8::2", "2001:db8:1::1"]
            .map(|address| counts.add_connection(address.parse().unwrap()));
        pusher.update_push(true, 1, start);
        assert!(!other.update_push(false, 0, start));
        for (elapsed, expected) in [
            (Duration::ZERO, true),
            (MAX_PAUSE, false),
            (2 * MAX_PAUSE, true),
        ] {
            assert_eq!(neighbor.update_push(false, 0, start + elapsed), expected);
        }
        let now = start + 2 * MAX_PAUSE;
        pusher.update_push(true, 1, now);
        assert!(
            !neighbor.update_push(false, 0, now),
            "an idle push pauses nobody"
        );
        pusher.update_push(true, 2, now);
        drop(pusher);
        assert!(!neighbor.update_push(false, 0, now));
        drop((neighbor, other));
        assert!(counts.0.lock().is_empty());
    }
}
