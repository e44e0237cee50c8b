//! Noise IK over a byte stream: TCP or WebSocket. The client's first bytes follow its handshake request without a wait.

use std::{net::SocketAddr, time::Duration};

use gannet_core::PeerKey;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
    sync::oneshot,
};

use super::{
    ByteCounters, Connection, ConnectionReader, Identity, PathTiming, TRANSPORT_VERSION,
    TransportError,
    early_data::Attempt,
    noise::{self, Initiator, Rejection, Responder, TrafficKey},
    record::{RecordReader, RecordWriter},
    tcp::Counted,
    timing::Allowance,
};

/// Starts the client's stream. It ends in a blank line, so that a web server answers at once.
pub(super) const GREETING: &[u8; 12] = b"GANNET/2\r\n\r\n";
/// Starts a response that continues with the second handshake message.
const STATUS_ACCEPTED: [u8; 4] = *b"GNT+";
/// Starts a response that continues with the server's key.
const STATUS_WRONG_KEY: [u8; 4] = *b"GNTK";
/// Starts the response to another greeting. The server's version follows, unless it is 1.
const STATUS_UNKNOWN_VERSION: [u8; 4] = *b"GNTV";
/// The bytes that are read and discarded after a rejection, so that closing does not reset the reply.
const MAX_DISCARDED_BYTES: u64 = 1 << 20;
/// A server cannot see a client's retransmission timer, which grows to about this on a congested link.
const CLIENT_SILENCE_ALLOWANCE: Duration = Duration::from_secs(120);

/// A client's handshake before it has a stream.
pub(super) struct ClientHandshake {
    /// What it has flushed so far is not sent again on the stream.
    pub writer: RecordWriter<Vec<u8>>,
    initiator: Initiator,
    key_sender: oneshot::Sender<TrafficKey>,
    pin: PeerKey,
}

impl ClientHandshake {
    /// Starts a handshake with the server that must hold `pin`.
    pub fn start(identity: &Identity, pin: PeerKey) -> Result<Self, TransportError> {
        let (initiator, request, early_key) = Initiator::start(identity, pin, GREETING)?;
        let (key_sender, key_receiver) = oneshot::channel();
        let request = [GREETING.as_slice(), &request].concat();
        let writer = RecordWriter::new(Vec::new(), request, early_key, Some(key_receiver));
        Ok(Self {
            writer,
            initiator,
            key_sender,
            pin,
        })
    }

    pub fn into_attempt(
        self,
        mut source: impl AsyncRead + Send + Unpin + 'static,
        destination: impl AsyncWrite + Send + Unpin + 'static,
    ) -> Attempt {
        let Self {
            writer,
            mut initiator,
            key_sender,
            pin,
        } = self;
        let handshake = async move {
            let keys = initiator
                .finish(&read_response(&mut source, pin).await?)
                .ok_or_else(|| {
                    TransportError::create_protocol_error("the handshake fails authentication")
                })?;
            // The writer may have been dropped.
            let _ = key_sender.send(keys.sending);
            Ok(Box::new(RecordReader::new(source, keys.receiving, None)) as ConnectionReader)
        };
        Attempt {
            writer: Box::new(writer.replace_destination(destination)),
            handshake: Box::pin(handshake),
        }
    }
}

/// Starts the client's handshake on `stream` with the server that must hold `pin`.
pub(super) fn start_tcp_attempt(
    stream: Counted<TcpStream>,
    identity: &Identity,
    pin: PeerKey,
) -> Result<Attempt, TransportError> {
    let (source, destination) = stream.into_split();
    Ok(ClientHandshake::start(identity, pin)?.into_attempt(source, destination))
}

/// Runs the server's handshake with a client that may hold any key. `counters` count the socket below the stream.
pub(super) async fn accept(
    mut source: impl AsyncRead + Send + Unpin + 'static,
    mut destination: impl AsyncWrite + Send + Unpin + 'static,
    remote_address: SocketAddr,
    counters: ByteCounters,
    responder: &Responder,
) -> Result<Connection, TransportError> {
    let greeting = read_array(&mut source).await?;
    let outcome = if greeting == *GREETING {
        let request = read_array(&mut source).await?;
        responder
            .accept(&request, GREETING)
            .map_err(|rejection| match rejection {
                Rejection::WrongKey => (
                    [&STATUS_WRONG_KEY[..], &responder.get_peer_key().0].concat(),
                    "the handshake is not for this key",
                ),
                Rejection::Replay => (Vec::new(), "the handshake is a replay"),
            })
    } else {
        Err((
            [&STATUS_UNKNOWN_VERSION[..], &[TRANSPORT_VERSION]].concat(),
            "the greeting is unknown",
        ))
    };
    let accepted = match outcome {
        Ok(accepted) => accepted,
        Err((reply, reason)) => {
            destination.write_all(&reply).await?;
            destination.shutdown().await?;
            let mut discarded = source.take(MAX_DISCARDED_BYTES);
            tokio::io::copy(&mut discarded, &mut tokio::io::sink()).await?;
            return Err(TransportError::create_protocol_error(reason));
        }
    };
    let response = [&STATUS_ACCEPTED[..], &accepted.response].concat();
    let mut writer = RecordWriter::new(destination, response, accepted.keys.sending, None);
    writer.flush().await?;
    let reader = RecordReader::new(source, accepted.keys.receiving, Some(accepted.early_key));
    Ok(Connection {
        confirmation: reader.get_confirmation(),
        reader: Box::new(reader),
        writer: Box::new(writer),
        peer_key: accepted.peer_key,
        remote_address,
        counters,
        timing: PathTiming::new(Allowance {
            silence: CLIENT_SILENCE_ALLOWANCE,
            ..Allowance::default()
        }),
    })
}

async fn read_response(
    source: &mut (impl AsyncRead + Unpin),
    pin: PeerKey,
) -> Result<noise::Response, TransportError> {
    match read_array(source).await? {
        STATUS_ACCEPTED => read_array(source).await,
        STATUS_WRONG_KEY => Err(TransportError::create_key_error(
            pin,
            PeerKey(read_array(source).await?),
        )),
        STATUS_UNKNOWN_VERSION => Err(TransportError::UnsupportedVersion {
            actual: source.read_u8().await.unwrap_or(1),
        }),
        // A server that takes the greeting for HTTP/0.9 sends a page without a status line.
        [b'H', b'T', b'T', b'P'] | [b'<', ..] => Err(TransportError::CaptivePortal),
        status => Err(TransportError::Protocol {
            reason: format!("its first bytes are \"{}\"", status.escape_ascii()),
        }),
    }
}

async fn read_array<const N: usize>(
    source: &mut (impl AsyncRead + Unpin),
) -> Result<[u8; N], TransportError> {
    let mut bytes = [0; N];
    match source.read_exact(&mut bytes).await {
        Ok(_) => Ok(bytes),
        Err(error) if error.kind() == std::io::ErrorKind::UnexpectedEof => {
            Err(TransportError::ClosedDuringHandshake)
        }
        Err(error) => Err(error.into()),
    }
}
