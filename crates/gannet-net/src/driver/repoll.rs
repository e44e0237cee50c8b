//! Keeps a task's wake-ups of itself away from the scheduler.

use std::{
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::SeqCst},
    },
    task::{Context, Poll, Wake, Waker},
};

use futures_util::task::AtomicWaker;

/// The most polls in a row, after which other tasks get their turn.
const MAX_POLL_COUNT: usize = 4;

const IDLE: u8 = 0;
const POLLING: u8 = 1;
const WOKEN: u8 = 2;

#[derive(Default)]
struct WakeState {
    phase: AtomicU8,
    task: AtomicWaker,
}

/// Runs `future`, and polls it again at once when it is woken during a poll.
///
/// The parts of a connection share a task and wake each other through queues. Tokio treats that as
/// a yield and wakes another worker thread for it, which costs more than the work itself.
pub(super) async fn repoll_when_woken<F: Future>(future: F) -> F::Output {
    let (mut future, state) = (pin!(future), Arc::new(WakeState::default()));
    let waker = Waker::from(state.clone());
    poll_fn(|context| {
        state.task.register(context.waker());
        for _ in 0..MAX_POLL_COUNT {
            state.phase.store(POLLING, SeqCst);
            let poll = future.as_mut().poll(&mut Context::from_waker(&waker));
            if poll.is_ready() || state.phase.swap(IDLE, SeqCst) != WOKEN {
                return poll;
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

impl Wake for WakeState {
    fn wake(self: Arc<Self>) {
        if self.phase.compare_exchange(POLLING, WOKEN, SeqCst, SeqCst) == Err(IDLE) {
            self.task.wake();
        }
    }
}
