//! Message queues between a connection and the services that use its lanes.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use bytes::Bytes;
use gannet_core::PeerKey;
use tokio::sync::{Semaphore, mpsc};

/// What each queued message counts in addition to its length, so that empty messages are bounded too.
const MESSAGE_OVERHEAD_BYTES: usize = 64;

/// The authenticated party at the other end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Peer {
    /// Its transport key.
    pub key: PeerKey,
    /// Whether it presented this relay's token.
    pub has_token: bool,
}

/// One connection's reliable, ordered exchange of block messages.
///
/// Dropping the receiver discards the messages that arrive.
#[derive(Debug)]
pub struct BlockLane {
    /// The other party.
    pub peer: Peer,
    /// Sends requests and answers of at most [`super::MAX_LANE_MESSAGE_BYTES`].
    pub sender: LaneSender,
    /// Sends content, which they overtake.
    pub content_sender: LaneSender,
    /// Receives messages. While its queue is full, the connection reads nothing.
    pub receiver: LaneReceiver,
}

/// The sending end of a queue that is bounded in bytes.
#[derive(Clone, Debug)]
pub struct LaneSender {
    messages: mpsc::UnboundedSender<Bytes>,
    budget: Arc<Budget>,
}

/// The receiving end of a queue that is bounded in bytes.
#[derive(Debug)]
pub struct LaneReceiver {
    messages: mpsc::UnboundedReceiver<Bytes>,
    budget: Arc<Budget>,
}

/// The other end of a lane is gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the connection is closed")]
pub struct LaneClosed;

#[derive(Debug)]
struct Budget {
    free_bytes: Semaphore,
    capacity_bytes: usize,
    /// The queued bytes up to which the receiver asks for more.
    low_water_bytes: AtomicUsize,
}

/// Creates a queue that holds `capacity_bytes`, or one larger message.
pub fn create_lane_queue(capacity_bytes: usize) -> (LaneSender, LaneReceiver) {
    let (sender, receiver) = mpsc::unbounded_channel();
    let budget = Arc::new(Budget {
        free_bytes: Semaphore::new(capacity_bytes),
        capacity_bytes,
        low_water_bytes: capacity_bytes.into(),
    });
    let sender = LaneSender {
        messages: sender,
        budget: budget.clone(),
    };
    let receiver = LaneReceiver {
        messages: receiver,
        budget,
    };
    (sender, receiver)
}

impl LaneSender {
    /// Waits until the queue is at its low-water mark or closed. A message that is chosen only then overtakes less urgent ones.
    pub async fn wait_for_demand(&self) {
        let free_bytes = self.budget.get_demand_threshold() as u32;
        drop(self.budget.free_bytes.acquire_many(free_bytes).await);
    }

    /// Returns whether [`Self::wait_for_demand`] would return at once.
    pub fn has_demand(&self) -> bool {
        let free_bytes = &self.budget.free_bytes;
        free_bytes.is_closed()
            || free_bytes.available_permits() >= self.budget.get_demand_threshold()
    }

    /// Waits for room in the queue and appends `message`. A cancelled call appends nothing.
    pub async fn send(&self, message: Bytes) -> Result<(), LaneClosed> {
        let cost = self.budget.get_cost(&message) as u32;
        let permit = self.budget.free_bytes.acquire_many(cost).await;
        permit.map_err(|_| LaneClosed)?.forget();
        self.messages.send(message).map_err(|_| LaneClosed)
    }
}

impl LaneReceiver {
    /// Waits for the next message, or returns `None` once every sender is gone. It is cancel safe.
    pub async fn recv(&mut self) -> Option<Bytes> {
        let message = self.messages.recv().await?;
        Some(self.release(message))
    }

    /// Returns the next message if one is queued.
    pub fn try_recv(&mut self) -> Option<Bytes> {
        let message = self.messages.try_recv().ok()?;
        Some(self.release(message))
    }

    /// Sets the queued bytes up to which [`LaneSender::wait_for_demand`] returns.
    pub fn set_low_water_mark(&self, byte_count: usize) {
        self.budget.low_water_bytes.store(byte_count, Relaxed);
    }

    fn release(&self, message: Bytes) -> Bytes {
        let cost = self.budget.get_cost(&message);
        self.budget.free_bytes.add_permits(cost);
        message
    }
}

impl Drop for LaneReceiver {
    fn drop(&mut self) {
        self.budget.free_bytes.close();
    }
}

impl Budget {
    /// Returns the free bytes at the low-water mark.
    fn get_demand_threshold(&self) -> usize {
        (self.capacity_bytes).saturating_sub(self.low_water_bytes.load(Relaxed))
    }

    fn get_cost(&self, message: &Bytes) -> usize {
        (message.len() + MESSAGE_OVERHEAD_BYTES).min(self.capacity_bytes)
    }
}

#[cfg(test)]
mod tests {
    use std::{
        pin::pin,
        task::{Context, Poll, Waker},
    };

    use super::*;

    #[test]
    fn send_is_pending_while_the_queue_is_full_and_fails_once_it_is_closed() {
        let (sender, mut receiver) = create_lane_queue(100);
        let context = &mut Context::from_waker(Waker::noop());
        let message = Bytes::from(vec![0; 1000]);
        assert!(pin!(sender.send(message.clone())).poll(context).is_ready());
        let mut second = pin!(sender.send(message.clone()));
        assert!(second.as_mut().poll(context).is_pending());
        assert_eq!(receiver.try_recv(), Some(message.clone()));
        assert_eq!(second.poll(context), Poll::Ready(Ok(())));
        let mut third = pin!(sender.send(message));
        assert!(third.as_mut().poll(context).is_pending());
        drop(receiver);
        assert_eq!(third.poll(context), Poll::Ready(Err(LaneClosed)));
    }
}
