//! The datagrams that a server's socket has received for one connection.

use std::{
    collections::VecDeque,
    task::{Context, Poll, Waker},
};

use parking_lot::Mutex;

use super::socket::Datagrams;

/// The most datagrams that are handled before the next transmission, unless they arrived as one train.
const MAX_DATAGRAMS_PER_TURN: usize = 128;

/// Unlike a channel, it holds no memory while it is empty.
#[derive(Default)]
pub(super) struct Inbox(Mutex<State>);

#[derive(Default)]
struct State {
    queue: VecDeque<Datagrams>,
    datagram_count: usize,
    waker: Option<Waker>,
    /// Whether the last poll left datagrams in the queue.
    must_yield: bool,
}

impl Inbox {
    /// Queues `datagrams`, unless `max_count` are waiting. They are then lost, as on a link.
    pub fn push_datagrams(&self, datagrams: Datagrams, max_count: usize) {
        let mut state = self.0.lock();
        if state.datagram_count < max_count {
            state.datagram_count += datagrams.count_datagrams();
            state.queue.push_back(datagrams);
            let waker = state.waker.take();
            drop(state);
            waker.into_iter().for_each(Waker::wake);
        }
    }

    /// Moves one turn's datagrams to `output`. Between turns it yields, so the stream is read while its bytes are in the processor's cache.
    pub fn poll_datagrams(
        &self,
        context: &mut Context<'_>,
        output: &mut Vec<Datagrams>,
    ) -> Poll<()> {
        let mut state = self.0.lock();
        if std::mem::take(&mut state.must_yield) {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        if state.queue.is_empty() {
            state.waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        let target_count = state.datagram_count.saturating_sub(MAX_DATAGRAMS_PER_TURN);
        while state.datagram_count > target_count
            && let Some(datagrams) = state.queue.pop_front()
        {
            state.datagram_count -= datagrams.count_datagrams();
            output.push(datagrams);
        }
        state.must_yield = !state.queue.is_empty();
        if state.queue.is_empty() {
            state.queue.shrink_to(1);
        }
        Poll::Ready(())
    }
}
