//! Lets a client write before any handshake has completed.
//!
//! The first bytes are buffered, and each connection attempt sends its own copy of them. The attempt
//! whose handshake completes first becomes the connection.

use std::{
    future::pending,
    io,
    pin::{Pin, pin},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    task::{Context, Poll, ready},
    time::Duration,
};

use futures_util::task::AtomicWaker;
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf},
    sync::{oneshot, watch},
    time::timeout,
};

use super::{ConnectionReader, ConnectionWriter, TransportError};

/// The bytes that a client can write before the handshake completes.
pub const MAX_EARLY_BYTES: usize = 256 * 1024;
/// A flush waits while more early bytes than this are left for an attempt to take. On a narrow link, an urgent
/// message would otherwise follow minutes of data. It exceeds the prefix of an HTTPS request.
const MAX_UNTAKEN_BYTES: usize = 5 * 1024;
/// How long a TCP handshake request waits for the first write.
const MAX_REQUEST_DELAY: Duration = Duration::from_millis(20);
/// How long the confirmation of a TCP handshake waits for the next write or the shutdown.
const MAX_CONFIRMATION_DELAY: Duration = Duration::from_millis(250);

/// A handshake in progress. `writer` already takes bytes; `handshake` yields the reader.
pub(super) struct Attempt {
    pub writer: ConnectionWriter,
    pub handshake: Pin<Box<dyn Future<Output = Result<ConnectionReader, TransportError>> + Send>>,
}

/// An attempt whose handshake has completed.
pub(super) struct Established {
    reader: ConnectionReader,
    writer: ConnectionWriter,
    /// The early bytes that `writer` has accepted.
    written_byte_count: usize,
    /// Whether a flush of `writer` would only confirm the handshake.
    can_delay_flush: bool,
}

/// The bytes written so far. Each attempt has a clone.
#[derive(Clone)]
pub(super) struct EarlyData {
    buffer: watch::Receiver<EarlyBuffer>,
    /// The bytes that `take_prefix` has returned.
    taken_byte_count: usize,
}

#[derive(Default)]
struct EarlyBuffer {
    bytes: Vec<u8>,
    /// Set once an attempt has won. Further writes wait for its writer.
    is_closed: bool,
    /// Set once a write or the shutdown waits for that writer.
    is_writer_needed: bool,
    /// The most bytes that an attempt has flushed, and the flush that waits for more.
    max_taken_bytes: AtomicUsize,
    flush_waker: AtomicWaker,
}

/// A half of a connection that a background task may not have delivered yet.
enum Deferred<T> {
    Waiting(oneshot::Receiver<Result<T, TransportError>>),
    Ready(T),
    Failed(TransportError),
}

struct DeferredWriter {
    writer: Deferred<ConnectionWriter>,
    early_buffer: Option<watch::Sender<EarlyBuffer>>,
}

/// Runs `establish` in a task, and returns the halves of the connection that it will produce.
/// The task ends early if both halves are dropped.
pub(super) fn spawn_connection<F>(
    establish: impl FnOnce(EarlyData) -> F,
) -> (ConnectionReader, ConnectionWriter)
where
    F: Future<Output = Result<Established, TransportError>> + Send + 'static,
{
    let (early_buffer, early_data) = watch::channel(EarlyBuffer::default());
    let (mut reader_sender, reader) = oneshot::channel();
    let (mut writer_sender, writer) = oneshot::channel();
    let establishment = establish(EarlyData {
        buffer: early_data,
        taken_byte_count: 0,
    });
    let writer = DeferredWriter {
        writer: Deferred::Waiting(writer),
        early_buffer: Some(early_buffer.clone()),
    };
    tokio::spawn(async move {
        let outcome = tokio::select! {
            outcome = establishment => outcome,
            _ = async { tokio::join!(reader_sender.closed(), writer_sender.closed()) } => return,
        };
        early_buffer.send_modify(|buffer| buffer.is_closed = true);
        // A send fails only if that half was dropped.
        let mut established = match outcome {
            Ok(established) => established,
            Err(error) => {
                let _ = reader_sender.send(Err(error.clone()));
                let _ = writer_sender.send(Err(error));
                return;
            }
        };
        let _ = reader_sender.send(Ok(established.reader));
        let remainder = early_buffer.borrow().bytes[established.written_byte_count..].to_vec();
        let write_remainder = async move {
            if established.can_delay_flush && remainder.is_empty() {
                let mut buffer = early_buffer.subscribe();
                let request = buffer.wait_for(|buffer| buffer.is_writer_needed);
                if timeout(MAX_CONFIRMATION_DELAY, request).await.is_ok() {
                    return Ok(established.writer);
                }
            }
            established.writer.write_all(&remainder).await?;
            established.writer.flush().await?;
            Ok(established.writer)
        };
        tokio::select! {
            biased;
            outcome = write_remainder => drop(writer_sender.send(outcome)),
            () = writer_sender.closed() => {}
        }
    });
    (Box::new(Deferred::Waiting(reader)), Box::new(writer))
}

impl EarlyData {
    /// Returns early data for an attempt that sends none. If it wins, everything is written afterwards.
    pub fn create_empty() -> Self {
        Self {
            buffer: watch::channel(EarlyBuffer::default()).1,
            taken_byte_count: 0,
        }
    }

    /// Returns at most the first `max_bytes`, which the caller sends before it runs the attempt.
    #[cfg(feature = "https")]
    pub async fn take_prefix(&mut self, max_bytes: usize) -> Vec<u8> {
        self.wait_for_first_write().await;
        let bytes = &self.buffer.borrow().bytes;
        self.taken_byte_count = bytes.len().min(max_bytes);
        bytes[..self.taken_byte_count].to_vec()
    }

    async fn wait_for_first_write(&mut self) {
        let first_write = self.buffer.wait_for(|buffer| !buffer.bytes.is_empty());
        drop(timeout(MAX_REQUEST_DELAY, first_write).await);
    }

    /// Sends the early bytes on `attempt`, as they are written, until its handshake ends.
    pub async fn run_attempt(self, attempt: Attempt) -> Result<Established, TransportError> {
        Ok(self.run_handshake(attempt).await?.0)
    }

    /// As [`Self::run_attempt`], but the request and the confirmation each wait for data to share a
    /// segment with, since every segment wakes the server. See `journal/relay-cpu.md`.
    pub async fn run_tcp_attempt(
        mut self,
        attempt: Attempt,
    ) -> Result<Established, TransportError> {
        self.wait_for_first_write().await;
        let (mut established, is_flushed) = self.run_handshake(attempt).await?;
        established.can_delay_flush = is_flushed;
        Ok(established)
    }

    /// Also returns whether the bytes that the writer has accepted are flushed.
    async fn run_handshake(
        mut self,
        attempt: Attempt,
    ) -> Result<(Established, bool), TransportError> {
        let mut writer = attempt.writer;
        let (mut written_byte_count, mut is_flushed) = (self.taken_byte_count, false);
        let forward = async {
            // After a failed write, the reply to the handshake tells the cause best.
            let _ = self
                .forward(&mut writer, &mut written_byte_count, &mut is_flushed)
                .await;
            pending().await
        };
        let reader = tokio::select! {
            biased;
            outcome = forward => outcome,
            outcome = attempt.handshake => outcome,
        }?;
        let established = Established {
            reader,
            writer,
            written_byte_count,
            can_delay_flush: false,
        };
        Ok((established, is_flushed))
    }

    async fn forward(
        &mut self,
        writer: &mut ConnectionWriter,
        written_byte_count: &mut usize,
        is_flushed: &mut bool,
    ) -> io::Result<()> {
        loop {
            let unwritten = self.buffer.borrow_and_update().bytes[*written_byte_count..].to_vec();
            let mut unwritten = unwritten.as_slice();
            while !unwritten.is_empty() {
                let byte_count = writer.write(unwritten).await?;
                *written_byte_count += byte_count;
                unwritten = &unwritten[byte_count..];
            }
            writer.flush().await?;
            *is_flushed = true;
            (self.buffer.borrow().max_taken_bytes).fetch_max(*written_byte_count, Relaxed);
            self.buffer.borrow().flush_waker.wake();
            self.buffer.changed().await.map_err(io::Error::other)?;
            *is_flushed = false;
        }
    }
}

impl<T: Unpin> Deferred<T> {
    fn poll_half(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Pin<&mut T>>> {
        if let Self::Waiting(receiver) = self {
            *self = match ready!(pin!(receiver).poll(context)) {
                Ok(Ok(half)) => Self::Ready(half),
                Ok(Err(error)) => Self::Failed(error),
                Err(_) => Self::Failed(io::Error::from(io::ErrorKind::ConnectionAborted).into()),
            };
        }
        match self {
            Self::Waiting(_) => Poll::Pending,
            Self::Ready(half) => Poll::Ready(Ok(Pin::new(half))),
            Self::Failed(error) => Poll::Ready(Err(error.clone().into())),
        }
    }
}

impl AsyncRead for Deferred<ConnectionReader> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.poll_half(context))?.poll_read(context, buffer)
    }
}

impl DeferredWriter {
    fn request_writer(&self) {
        if let Some(early_buffer) = &self.early_buffer {
            early_buffer
                .send_if_modified(|buffer| !std::mem::replace(&mut buffer.is_writer_needed, true));
        }
    }
}

impl AsyncWrite for DeferredWriter {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        if let Poll::Ready(writer) = this.writer.poll_half(context) {
            this.early_buffer = None;
            return writer?.poll_write(context, bytes);
        }
        let mut byte_count = 0;
        if let Some(early_buffer) = &this.early_buffer {
            early_buffer.send_if_modified(|buffer| {
                if !buffer.is_closed {
                    byte_count = bytes.len().min(MAX_EARLY_BYTES - buffer.bytes.len());
                    buffer.bytes.extend_from_slice(&bytes[..byte_count]);
                }
                byte_count > 0
            });
        }
        if byte_count == 0 && !bytes.is_empty() {
            this.request_writer();
            return Poll::Pending;
        }
        Poll::Ready(Ok(byte_count))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        match self.writer.poll_half(context) {
            Poll::Ready(writer) => writer?.poll_flush(context),
            // The task sends and flushes early bytes by itself.
            Poll::Pending => {
                let has_backlog = self.early_buffer.as_ref().is_some_and(|buffer| {
                    let buffer = buffer.borrow();
                    buffer.flush_waker.register(context.waker());
                    buffer.bytes.len() > buffer.max_taken_bytes.load(Relaxed) + MAX_UNTAKEN_BYTES
                });
                match has_backlog {
                    true => Poll::Pending,
                    false => Poll::Ready(Ok(())),
                }
            }
        }
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.request_writer();
        ready!(self.writer.poll_half(context))?.poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncReadExt, DuplexStream, duplex, empty},
        time::{Instant, sleep},
    };

    use super::*;
    use crate::noise::TrafficKey;
    use crate::record::RecordWriter;

    const REQUEST_BYTES: usize = 100;
    const RECORD_OVERHEAD_BYTES: usize = 18;
    const HANDSHAKE_TIME: Duration = Duration::from_millis(600);

    /// Returns a client's writer and the server's end of its socket.
    fn connect_client() -> (ConnectionWriter, DuplexStream) {
        let (client, server) = duplex(1000);
        let (key_sender, key_receiver) = oneshot::channel();
        let (request, early_key) = (vec![0; REQUEST_BYTES], TrafficKey::new([1; 32]));
        let attempt = Attempt {
            writer: Box::new(RecordWriter::new(
                client,
                request,
                early_key,
                Some(key_receiver),
            )),
            handshake: Box::pin(async {
                sleep(HANDSHAKE_TIME).await;
                assert!(key_sender.send(TrafficKey::new([2; 32])).is_ok());
                Ok(Box::new(empty()) as ConnectionReader)
            }),
        };
        let (_, writer) = spawn_connection(|early_data| early_data.run_tcp_attempt(attempt));
        (writer, server)
    }

    /// Returns the length of the next read, and how long it waited.
    async fn measure_read(server: &mut DuplexStream) -> (usize, Duration) {
        let start_time = Instant::now();
        let byte_count = server.read(&mut [0; 1000]).await.unwrap();
        (byte_count, start_time.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn client_without_data_sends_its_request_and_confirmation_after_their_delays() {
        let (_writer, mut server) = connect_client();
        assert_eq!(
            measure_read(&mut server).await,
            (REQUEST_BYTES, MAX_REQUEST_DELAY)
        );
        let expected = (
            RECORD_OVERHEAD_BYTES,
            HANDSHAKE_TIME + MAX_CONFIRMATION_DELAY,
        );
        assert_eq!(measure_read(&mut server).await, expected);
    }

    #[tokio::test(start_paused = true)]
    async fn flush_waits_until_an_attempt_has_taken_the_early_bytes() {
        let (mut writer, mut server) = connect_client();
        writer.write_all(&[0; MAX_EARLY_BYTES]).await.unwrap();
        assert!(timeout(HANDSHAKE_TIME / 4, writer.flush()).await.is_err());
        tokio::spawn(async move { tokio::io::copy(&mut server, &mut tokio::io::sink()).await });
        let flush = timeout(HANDSHAKE_TIME / 4, writer.flush());
        flush.await.unwrap().unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn neither_a_write_nor_the_shutdown_is_delayed() {
        for is_shutdown in [false, true] {
            let (mut writer, mut server) = connect_client();
            sleep(MAX_REQUEST_DELAY / 2).await;
            writer.write_u8(1).await.unwrap();
            let expected = (REQUEST_BYTES + RECORD_OVERHEAD_BYTES + 1, Duration::ZERO);
            assert_eq!(measure_read(&mut server).await, expected);

            sleep(HANDSHAKE_TIME + MAX_CONFIRMATION_DELAY / 2).await;
            let send = async {
                match is_shutdown {
                    true => writer.shutdown().await.map(|()| 0),
                    false => writer.write_u8(2).await.map(|()| RECORD_OVERHEAD_BYTES + 1),
                }
            };
            let (actual, expected_bytes) = tokio::join!(measure_read(&mut server), send);
            assert_eq!(actual, (expected_bytes.unwrap(), Duration::ZERO));
        }
    }
}
