//! The Noise stream inside WebSocket and TLS, for networks that pass only HTTPS.
//!
//! RFC 6455 lets no message precede the server's answer to the upgrade. So the stream's first
//! bytes travel in a header of the upgrade request, which saves a round trip through any proxy.

mod byte_stream;
mod flight_buffer;
mod proxy;
pub mod tls;

use std::{
    net::SocketAddr,
    sync::{Arc, LazyLock, Once},
};

use data_encoding::BASE64URL_NOPAD;
use rustls::pki_types::ServerName;
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tokio_tungstenite::tungstenite::{
    ClientRequestBuilder,
    handshake::server::{Callback, ErrorResponse, Request, Response},
};

use crate::{
    ByteCounters, Connection, Identity, TransportError,
    early_data::{Attempt, EarlyData},
    noise::Responder,
    noise_stream::{self, ClientHandshake},
    tcp::Counted,
    url::RemoteUrl,
};
use byte_stream::{ByteStream, build_config, convert_error};
use flight_buffer::FlightBuffer;
pub(crate) use proxy::Proxy;

const STREAM_PREFIX_HEADER: &str = "gannet-stream-prefix";
/// The early data in that header. With the handshake, in Base64, it fits the 8 kB that web servers accept.
const MAX_PREFIX_DATA_BYTES: usize = 4800;
/// The encrypted bytes that rustls may hold while the socket is full.
const MAX_BUFFERED_TLS_BYTES: usize = 32 * 1024;

static ACCEPTOR: LazyLock<TlsAcceptor> =
    LazyLock::new(|| Arc::new(tls::build_server_config()).into());
static CONNECTOR: LazyLock<TlsConnector> = LazyLock::new(|| {
    let mut config = tls::build_client_config();
    config.alpn_protocols = vec![b"http/1.1".to_vec()];
    Arc::new(config).into()
});

/// Stores the decoded [`STREAM_PREFIX_HEADER`]. Without a valid one, the Noise handshake fails.
struct PrefixReader<'a>(&'a mut Vec<u8>);

/// Seeds AWS-LC's random generator, which takes about 30 ms, while the caller opens its socket.
pub(crate) fn prepare_tls() {
    static SEEDING: Once = Once::new();
    // After a failure, the TLS handshake seeds it or reports the error.
    SEEDING
        .call_once(|| drop(std::thread::Builder::new().spawn(|| aws_lc_rs::rand::fill(&mut [0]))));
}

/// Runs TLS and the upgrade on `stream`, which leads to the host and port of `url`, and starts the Noise handshake.
pub(crate) async fn start_attempt(
    stream: Counted<TcpStream>,
    has_proxy: bool,
    url: &RemoteUrl,
    identity: &Identity,
    early_data: &mut EarlyData,
) -> Result<Attempt, TransportError> {
    let peer_ip = stream.stream.peer_addr()?.ip();
    let name = ServerName::try_from(url.host.clone()).unwrap_or(peer_ip.into());
    let stream = FlightBuffer::new(stream, has_proxy);
    let stream = CONNECTOR
        .connect_with(name, stream, |state| {
            state.set_buffer_limit(Some(MAX_BUFFERED_TLS_BYTES))
        })
        .await?;
    let mut handshake = ClientHandshake::start(identity, url.pin)?;
    handshake
        .writer
        .write_all(&early_data.take_prefix(MAX_PREFIX_DATA_BYTES).await)
        .await?;
    handshake.writer.flush().await?;
    let uri = format!("wss://{}/gannet", url.format_authority()).parse();
    let request = ClientRequestBuilder::new(
        uri.map_err(|error| TransportError::create_protocol_error(&error))?,
    )
    .with_header(
        STREAM_PREFIX_HEADER,
        BASE64URL_NOPAD.encode(handshake.writer.get_destination()),
    );
    let upgrade =
        tokio_tungstenite::client_async_with_config(request, stream, Some(build_config()));
    let (mut socket, _) = upgrade.await.map_err(convert_error)?;
    socket.get_mut().get_mut().0.is_handshaking = false;
    let (source, destination) = tokio::io::split(ByteStream::new(socket));
    Ok(handshake.into_attempt(source, destination))
}

/// Runs the server's side of TLS, and then [`accept_websocket`].
pub(crate) async fn accept_tls(
    stream: Counted<TcpStream>,
    remote_address: SocketAddr,
    responder: &Responder,
) -> Result<Connection, TransportError> {
    let counters = stream.counters.clone();
    let mut stream = ACCEPTOR
        .accept_with(FlightBuffer::new(stream, false), |state| {
            state.set_buffer_limit(Some(MAX_BUFFERED_TLS_BYTES))
        })
        .await?;
    stream.get_mut().0.is_handshaking = false;
    accept_websocket(stream, remote_address, counters, responder).await
}

/// Answers an upgrade request for any path, and runs the server's Noise handshake.
pub(crate) async fn accept_websocket(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    remote_address: SocketAddr,
    counters: ByteCounters,
    responder: &Responder,
) -> Result<Connection, TransportError> {
    let mut prefix = Vec::new();
    let upgrade = tokio_tungstenite::accept_hdr_async_with_config(
        stream,
        PrefixReader(&mut prefix),
        Some(build_config()),
    );
    let stream = ByteStream::new(upgrade.await.map_err(convert_error)?).with_prefix(prefix.into());
    let (source, destination) = tokio::io::split(stream);
    noise_stream::accept(source, destination, remote_address, counters, responder).await
}

impl Callback for PrefixReader<'_> {
    fn on_request(self, request: &Request, response: Response) -> Result<Response, ErrorResponse> {
        if let Some(value) = request.headers().get(STREAM_PREFIX_HEADER) {
            *self.0 = BASE64URL_NOPAD.decode(value.as_bytes()).unwrap_or_default();
        }
        Ok(response)
    }
}
