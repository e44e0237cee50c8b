//! Accepts connections, with TLS beyond loopback.

use std::{convert::Infallible, io, sync::Arc, time::Duration};

use hyper::{server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    task::block_in_place,
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;

use crate::{cache::IDLE_TIMEOUT, handler::Handler, tls::Certificates};

const MAX_CONNECTIONS: usize = 128;
/// Covers the TLS handshake, the head of a request, and the time between requests.
const REQUEST_HEAD_TIMEOUT: Duration = Duration::from_secs(30);
/// How long the body of a refused request is still read. Closing at once would reset the connection, and the
/// client would not see the status.
const LINGER_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The first byte of a TLS handshake record.
const TLS_HANDSHAKE_TYPE: u8 = 22;
const PLAIN_HTTP_RESPONSE: &[u8] =
    b"HTTP/1.1 400 Bad Request\r\nContent-Type: text/plain\r\nConnection: close\r\n\r\n\
    This address uses TLS. Write https:// instead of http://.\n";

/// Serves until the future is dropped.
pub(crate) async fn serve(
    listener: TcpListener,
    certificates: Certificates,
    handler: Arc<Handler>,
) {
    let permits = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    let cache = handler.cache.clone();
    tokio::spawn(async move {
        loop {
            cache.wait_for_use().await;
            while block_in_place(|| cache.remove_idle()) {
                sleep(IDLE_TIMEOUT).await;
            }
        }
    });
    while let Ok(permit) = permits.clone().acquire_owned().await {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let (certificates, handler) = (certificates.clone(), handler.clone());
        tokio::spawn(async move {
            if let Err(error) = serve_connection(stream, &certificates, handler).await {
                tracing::debug!(%error, "gateway connection ended");
            }
            drop(permit);
        });
    }
}

async fn serve_connection(
    mut stream: TcpStream,
    certificates: &Certificates,
    handler: Arc<Handler>,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    // A tablet that leaves the network closes nothing, and must not keep its permit.
    let keepalive = socket2::TcpKeepalive::new().with_time(REQUEST_HEAD_TIMEOUT);
    socket2::SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
    let ip = stream.local_addr()?.ip();
    let certificate = block_in_place(|| certificates.select_certificate(ip))
        .inspect_err(|error| tracing::warn!(%error, %ip, "the gateway has no certificate"));
    let Some(certificate) = certificate.map_err(io::Error::other)? else {
        return serve_requests(stream, handler, false).await;
    };
    let mut head = [0];
    timeout(REQUEST_HEAD_TIMEOUT, stream.peek(&mut head)).await??;
    if head != [TLS_HANDSHAKE_TYPE] {
        stream.write_all(PLAIN_HTTP_RESPONSE).await?;
        return close_stream(stream).await;
    }
    let handshake = TlsAcceptor::from(certificate.config.clone()).accept(stream);
    serve_requests(
        timeout(REQUEST_HEAD_TIMEOUT, handshake).await??,
        handler,
        true,
    )
    .await
}

async fn serve_requests(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    handler: Arc<Handler>,
    uses_tls: bool,
) -> io::Result<()> {
    let service = service_fn(move |request| {
        let handler = handler.clone();
        Box::pin(
            async move { Ok::<_, Infallible>(handler.handle_request(request, uses_tls).await) },
        )
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(REQUEST_HEAD_TIMEOUT)
        .serve_connection(TokioIo::new(stream), service);
    let parts = (connection.without_shutdown().await).map_err(io::Error::other)?;
    close_stream(parts.io.into_inner()).await
}

async fn close_stream(mut stream: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<()> {
    let close = async {
        stream.shutdown().await?;
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
    };
    timeout(LINGER_TIMEOUT, close).await?.map(drop)
}
