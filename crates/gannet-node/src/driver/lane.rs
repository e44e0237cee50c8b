//! Message queues between a connection and the services that use its lanes.

use std::{
    collections::VecDeque,
    future::poll_fn,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use bytes::Bytes;
use gannet_core::PeerKey;
use parking_lot::Mutex;
use tokio::task::coop::cooperative;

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
#[derive(Debug)]
pub struct LaneSender(Arc<Mutex<Queue>>);

/// The receiving end of a queue that is bounded in bytes.
#[derive(Debug)]
pub struct LaneReceiver(Arc<Mutex<Queue>>);

/// The other end of a lane is gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the connection is closed")]
pub struct LaneClosed;

/// A channel and a semaphore would take 2 kB even while empty, and a connection has six queues.
#[derive(Debug)]
struct Queue {
    messages: VecDeque<Bytes>,
    queued_bytes: usize,
    capacity_bytes: usize,
    /// The queued bytes up to which the receiver asks for more.
    low_water_bytes: usize,
    sender_count: usize,
    has_receiver: bool,
    receiver_waker: Option<Waker>,
    /// Each with the queued bytes at which it can proceed.
    sender_wakers: Vec<(Waker, usize)>,
}

/// Creates a queue that holds `capacity_bytes`, or one larger message.
pub fn create_lane_queue(capacity_bytes: usize) -> (LaneSender, LaneReceiver) {
    let queue = Arc::new(Mutex::new(Queue {
        messages: VecDeque::new(),
        queued_bytes: 0,
        capacity_bytes,
        low_water_bytes: capacity_bytes,
        sender_count: 1,
        has_receiver: true,
        receiver_waker: None,
        sender_wakers: Vec::new(),
    }));
    (LaneSender(queue.clone()), LaneReceiver(queue))
}

impl LaneSender {
    /// Waits until the queue is at its low-water mark or closed. A message that is chosen only then overtakes less urgent ones.
    pub async fn wait_for_demand(&self) {
        let poll_demand = |context: &mut Context<'_>| {
            let queue = &mut *self.0.lock();
            queue.poll_length(context, queue.low_water_bytes)
        };
        cooperative(poll_fn(poll_demand)).await;
    }

    /// Returns whether [`Self::wait_for_demand`] would return at once.
    pub fn has_demand(&self) -> bool {
        let queue = self.0.lock();
        queue.queued_bytes <= queue.low_water_bytes
    }

    /// Waits for room in the queue and appends `message`. A cancelled call appends nothing.
    pub async fn send(&self, mut message: Bytes) -> Result<(), LaneClosed> {
        let poll_send = |context: &mut Context<'_>| {
            let queue = &mut *self.0.lock();
            let cost = queue.get_cost(&message);
            std::task::ready!(queue.poll_length(context, queue.capacity_bytes - cost));
            if !queue.has_receiver {
                return Poll::Ready(Err(LaneClosed));
            }
            queue.queued_bytes += cost;
            queue.messages.push_back(std::mem::take(&mut message));
            queue.wake_receiver();
            Poll::Ready(Ok(()))
        };
        cooperative(poll_fn(poll_send)).await
    }
}

impl Clone for LaneSender {
    fn clone(&self) -> Self {
        self.0.lock().sender_count += 1;
        Self(self.0.clone())
    }
}

impl Drop for LaneSender {
    fn drop(&mut self) {
        let mut queue = self.0.lock();
        queue.sender_count -= 1;
        if queue.sender_count == 0 {
            queue.wake_receiver();
        }
    }
}

impl LaneReceiver {
    /// Waits for the next message, or returns `None` once every sender is gone. It is cancel safe.
    pub async fn recv(&mut self) -> Option<Bytes> {
        let poll_message = |context: &mut Context<'_>| {
            let mut queue = self.0.lock();
            let message = queue.pop_message();
            if message.is_some() || queue.sender_count == 0 {
                return Poll::Ready(message);
            }
            if !(queue.receiver_waker.as_ref())
                .is_some_and(|waker| waker.will_wake(context.waker()))
            {
                queue.receiver_waker = Some(context.waker().clone());
                queue.messages.shrink_to(4);
            }
            Poll::Pending
        };
        cooperative(poll_fn(poll_message)).await
    }

    /// Returns the next message if one is queued.
    pub fn try_recv(&mut self) -> Option<Bytes> {
        self.0.lock().pop_message()
    }

    /// Returns whether a message is queued, and the next one satisfies `predicate`.
    pub(super) fn has_next(&self, predicate: impl FnOnce(&[u8]) -> bool) -> bool {
        (self.0.lock().messages.front()).is_some_and(|message| predicate(message))
    }

    /// Returns about the bytes of the queued messages.
    pub fn get_queued_bytes(&self) -> usize {
        self.0.lock().queued_bytes
    }

    /// Sets the queued bytes up to which [`LaneSender::wait_for_demand`] returns.
    pub fn set_low_water_mark(&self, byte_count: usize) {
        self.0.lock().low_water_bytes = byte_count;
    }
}

impl Drop for LaneReceiver {
    fn drop(&mut self) {
        let mut queue = self.0.lock();
        (queue.has_receiver, queue.queued_bytes, queue.messages) = (false, 0, VecDeque::new());
        queue.wake_senders();
    }
}

impl Queue {
    /// Is ready once at most `max_bytes` are queued. A closed queue is empty.
    fn poll_length(&mut self, context: &Context<'_>, max_bytes: usize) -> Poll<()> {
        if self.queued_bytes <= max_bytes {
            return Poll::Ready(());
        }
        let mut entries = self.sender_wakers.iter_mut();
        match entries.find(|(waker, _)| waker.will_wake(context.waker())) {
            Some((_, known_bytes)) => *known_bytes = max_bytes.max(*known_bytes),
            None => self
                .sender_wakers
                .push((context.waker().clone(), max_bytes)),
        }
        Poll::Pending
    }

    fn pop_message(&mut self) -> Option<Bytes> {
        let message = self.messages.pop_front()?;
        self.queued_bytes -= self.get_cost(&message);
        self.wake_senders();
        Some(message)
    }

    fn wake_receiver(&mut self) {
        self.receiver_waker.take().into_iter().for_each(Waker::wake);
    }

    fn wake_senders(&mut self) {
        let ready =
            (self.sender_wakers).extract_if(.., |(_, max_bytes)| self.queued_bytes <= *max_bytes);
        ready.for_each(|(waker, _)| waker.wake());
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
