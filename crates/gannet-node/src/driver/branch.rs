//! Keeps a wake-up of a task from polling the branches that it does not concern.
//!
//! An idle connection's state is in no processor cache, so each needless poll costs several cache misses.

use std::{
    future::poll_fn,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Wake, Waker},
};

use parking_lot::Mutex;

/// The task's waker while the branch waits, and `None` once the branch was woken.
#[derive(Default)]
struct BranchWaker(Mutex<Option<Waker>>);

/// Returns a future that polls `branch` only at first and after `branch` itself was woken. It must stay in one task.
pub(super) fn isolate_wakeups<F: Future>(
    mut branch: Pin<&mut F>,
) -> impl Future<Output = F::Output> + Unpin {
    let state = Arc::<BranchWaker>::default();
    let waker = Waker::from(state.clone());
    poll_fn(move |context| {
        match &mut *state.0.lock() {
            Some(_) => return Poll::Pending,
            task_waker => *task_waker = Some(context.waker().clone()),
        }
        branch.as_mut().poll(&mut Context::from_waker(&waker))
    })
}

impl Wake for BranchWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let task_waker = self.0.lock().take();
        task_waker.into_iter().for_each(Waker::wake);
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, pin::pin};

    use tokio::{sync::oneshot, task::yield_now};

    use super::*;

    #[tokio::test]
    async fn branch_is_polled_for_its_own_wakeup_and_not_for_those_of_another() {
        let ((sender, mut receiver), poll_count) = (oneshot::channel(), Cell::new(0));
        let branch = pin!(poll_fn(|context| {
            poll_count.set(poll_count.get() + 1);
            Pin::new(&mut receiver).poll(context)
        }));
        let other = async {
            for _ in 0..10 {
                yield_now().await;
            }
            sender.send(7).unwrap();
        };
        let (actual, ()) = tokio::join!(isolate_wakeups(branch), other);
        assert_eq!((actual, poll_count.get()), (Ok(7), 2));
    }
}
