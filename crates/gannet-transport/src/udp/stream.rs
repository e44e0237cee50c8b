//! The reader, the writer and the background task that share an [`Endpoint`].
//!
//! Whichever of them changes the flow also sends, so a write costs no hand-over to the task.

use std::{
    future::poll_fn,
    io,
    pin::{Pin, pin},
    sync::{Arc, Weak},
    task::{Context, Poll, Waker},
    time::Instant,
};

use parking_lot::{Mutex, MutexGuard};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::Notify,
};

use super::{
    endpoint::Endpoint,
    inbox::Inbox,
    socket::{Datagrams, Socket},
};

/// Where a connection's datagrams come from.
pub(super) enum Source {
    /// A client's own socket.
    Socket(Arc<Socket>),
    /// The task that reads a server's socket.
    Server(Arc<Inbox>),
}

pub(super) struct Reader(Arc<Shared>);
pub(super) struct Writer(Arc<Shared>);
/// Reaches the endpoint without keeping the connection open.
pub(super) struct WeakEndpoint(Weak<Shared>);
/// Fails the connection if the task is dropped with its runtime.
struct TaskGuard(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
    /// Tells the task that its timer is too late.
    deadline_changed: Notify,
}

struct State {
    endpoint: Endpoint,
    timer_deadline: Instant,
    reader_waker: Option<Waker>,
    writer_waker: Option<Waker>,
    half_count: u8,
}

/// Returns the halves of `endpoint`, and the task that must run until the connection has ended.
pub(super) fn create_stream(
    endpoint: Endpoint,
    source: Source,
) -> (Box<Reader>, Box<Writer>, impl Future<Output = ()> + use<>) {
    let shared = Arc::new(Shared {
        state: Mutex::new(State {
            endpoint,
            timer_deadline: Instant::now(),
            reader_waker: None,
            writer_waker: None,
            half_count: 2,
        }),
        deadline_changed: Notify::new(),
    });
    let (reader, writer) = (Reader(shared.clone()), Writer(shared.clone()));
    (
        Box::new(reader),
        Box::new(writer),
        run_task(TaskGuard(shared), source),
    )
}

async fn run_task(guard: TaskGuard, mut source: Source) {
    let shared = &guard.0;
    let mut datagrams = Vec::new();
    let mut timer = pin!(tokio::time::sleep_until(Instant::now().into()));
    let mut outcome = Ok(());
    loop {
        {
            let mut state = shared.state.lock();
            for datagram in datagrams.drain(..) {
                state.endpoint.handle_datagrams(datagram);
            }
            datagrams.shrink_to(4);
            if let Err(error) = outcome {
                state.endpoint.handle_socket_error(error);
            }
            state.timer_deadline = state.transmit();
            if state.endpoint.error.is_some() {
                return;
            }
            timer.as_mut().reset(state.timer_deadline.into());
        }
        outcome = tokio::select! {
            biased;
            outcome = source.receive(&mut datagrams) => outcome,
            () = shared.deadline_changed.notified() => Ok(()),
            () = &mut timer => Ok(()),
        };
    }
}

impl Reader {
    pub fn get_endpoint(&self) -> WeakEndpoint {
        WeakEndpoint(Arc::downgrade(&self.0))
    }
}

impl WeakEndpoint {
    /// Calls `update` and sends what is then due. Returns `None` if the connection has ended.
    pub fn update<T>(&self, update: impl FnOnce(&mut Endpoint) -> T) -> Option<T> {
        let shared = self.0.upgrade()?;
        let mut state = shared.state.lock();
        state.endpoint.error.is_none().then(|| {
            let value = update(&mut state.endpoint);
            shared.transmit(&mut state);
            value
        })
    }
}

impl Source {
    async fn receive(&mut self, datagrams: &mut Vec<Datagrams>) -> io::Result<()> {
        match self {
            Self::Socket(socket) => socket.receive(datagrams).await,
            Self::Server(inbox) => {
                poll_fn(|context| inbox.poll_datagrams(context, datagrams)).await;
                Ok(())
            }
        }
    }
}

impl Shared {
    /// Sends what is due after a half has changed the flow.
    fn transmit(&self, state: &mut MutexGuard<'_, State>) {
        let deadline = state.transmit();
        if deadline < state.timer_deadline || state.endpoint.error.is_some() {
            state.timer_deadline = deadline;
            self.deadline_changed.notify_one();
        }
    }

    fn release_half(&self, is_writer: bool) {
        let mut state = self.state.lock();
        state.half_count -= 1;
        if state.half_count == 0 {
            state.endpoint.abandon();
        } else if is_writer {
            state.endpoint.flow.finish();
        }
        self.transmit(&mut state);
    }
}

impl State {
    /// Sends what is due, wakes the halves that can proceed, and returns when more is due.
    fn transmit(&mut self) -> Instant {
        let deadline = self.endpoint.transmit();
        let budget = &mut self.endpoint.send_budget;
        budget.set_buffered_bytes(self.endpoint.flow.count_buffered_bytes());
        let (flow, has_ended) = (&self.endpoint.flow, self.endpoint.error.is_some());
        let can_read = flow.count_readable_bytes() > 0 || flow.is_receive_complete();
        let can_write = if flow.is_finished() {
            flow.is_end_sent()
        } else {
            // A connection without budget has bytes in flight, whose acknowledgements lead here again.
            flow.is_writable() && budget.get_available_bytes() > 0
        };
        for (waker, can_proceed) in [
            (&mut self.reader_waker, can_read),
            (&mut self.writer_waker, can_write),
        ] {
            if let Some(waker) = waker.take_if(|_| can_proceed || has_ended) {
                waker.wake();
            }
        }
        deadline
    }

    fn check_error(&self) -> io::Result<()> {
        self.endpoint
            .error
            .clone()
            .map_or(Ok(()), |error| Err(error.into()))
    }
}

impl AsyncRead for Reader {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut state = self.0.state.lock();
        let flow = &mut state.endpoint.flow;
        if flow.count_readable_bytes() > 0 {
            flow.read(output);
            let is_update_due = flow.is_window_update_due();
            state.endpoint.record_read();
            if is_update_due {
                self.0.transmit(&mut state);
            }
        } else if !flow.is_receive_complete() {
            state.check_error()?;
            state.reader_waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Writer {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let mut state = self.0.state.lock();
        state.check_error()?;
        if state.endpoint.flow.is_finished() {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        let length = bytes
            .len()
            .min(state.endpoint.send_budget.get_available_bytes());
        let byte_count = state.endpoint.flow.write(&bytes[..length]);
        if byte_count == 0 && !bytes.is_empty() {
            state.writer_waker = Some(context.waker().clone());
            self.0.transmit(&mut state);
            return Poll::Pending;
        }
        // Otherwise a flush or another write follows, and one system call sends the bytes of both.
        if byte_count < bytes.len() {
            self.0.transmit(&mut state);
        }
        Poll::Ready(Ok(byte_count))
    }

    fn poll_flush(self: Pin<&mut Self>, _context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut state = self.0.state.lock();
        state.endpoint.flow.flush();
        self.0.transmit(&mut state);
        if !state.endpoint.flow.is_delivered() {
            state.check_error()?;
        }
        Poll::Ready(Ok(()))
    }

    /// Completes once everything has been sent. Retransmissions need the process to keep running.
    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut state = self.0.state.lock();
        state.endpoint.flow.finish();
        self.0.transmit(&mut state);
        let flow = &state.endpoint.flow;
        if flow.is_end_sent() || flow.is_delivered() {
            return Poll::Ready(Ok(()));
        }
        state.check_error()?;
        state.writer_waker = Some(context.waker().clone());
        Poll::Pending
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.0.release_half(false);
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.0.release_half(true);
    }
}

impl Drop for TaskGuard {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        // A runtime may drop this task before the halves, and the peer should still learn of the end.
        state.endpoint.abandon();
        state.endpoint.transmit();
        state
            .endpoint
            .fail(io::Error::from(io::ErrorKind::ConnectionAborted).into());
        state.transmit();
    }
}
