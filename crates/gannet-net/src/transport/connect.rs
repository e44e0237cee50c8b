//! Opening a connection to a URL, and the choice of its protocol.

use std::{net::SocketAddr, str::FromStr, sync::Arc, time::Duration};

use tokio::time::{Instant, timeout_at};

use super::{
    ByteCounters, Connection, Identity, TransportError, early_data::spawn_connection, noise_tcp,
    tcp, tls,
};
use crate::url::RemoteUrl;

/// The most addresses of one host name that are tried.
const MAX_ADDRESS_COUNT: usize = 8;
/// Longer timeouts are cut to this, so that a deadline cannot overflow.
const MAX_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);

/// How a client connects. A [`Listener`](super::Listener) accepts all of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Protocol {
    /// The fastest that the network permits.
    #[default]
    Auto,
    /// Only Noise over TCP.
    Tcp,
    /// Only TLS 1.3 over TCP. It gains a first flight that is forward secret and cannot be replayed,
    /// and passes firewalls that admit only TLS. It is off by default because it costs one more
    /// round trip than `Tcp`. See `journal/transport.md`.
    Tls,
}

/// Connects to the server at `url`, which must hold the key `url.pin`, as `identity`.
///
/// This may return before the server has answered, so that the first bytes written travel with the
/// handshake. A failed handshake is then the error of a read or a write. `timeout` bounds the whole
/// handshake either way. The environment variable `GANNET_TRANSPORT` selects a [`Protocol`].
pub async fn connect(
    url: &RemoteUrl,
    identity: &Identity,
    timeout: Duration,
) -> Result<Connection, TransportError> {
    let setting = std::env::var_os("GANNET_TRANSPORT").unwrap_or_default();
    connect_with_protocol(url, identity, timeout, setting.to_string_lossy().parse()?).await
}

/// Like [`connect`], with `protocol` in place of the environment's setting.
pub async fn connect_with_protocol(
    url: &RemoteUrl,
    identity: &Identity,
    timeout: Duration,
    protocol: Protocol,
) -> Result<Connection, TransportError> {
    let deadline = Instant::now() + timeout.min(MAX_TIMEOUT);
    let dial = async { Ok::<_, TransportError>(tcp::dial_any(resolve_host(url).await?).await?) };
    let stream = timeout_at(deadline, dial)
        .await
        .map_err(|_| TransportError::ConnectTimeout { timeout })??;
    if protocol == Protocol::Tls {
        return timeout_at(deadline, tls::connect(stream, identity, url.pin))
            .await
            .map_err(|_| TransportError::HandshakeTimeout { timeout })?;
    }
    let remote_address = stream.peer_addr()?;
    let counters = ByteCounters::default();
    let attempt = noise_tcp::start_attempt(stream, identity, url.pin, &counters)?;
    let (reader, writer) = spawn_connection(|early_data| async move {
        timeout_at(deadline, early_data.run_attempt(attempt))
            .await
            .map_err(|_| TransportError::HandshakeTimeout { timeout })?
    });
    Ok(Connection {
        reader,
        writer,
        peer_key: url.pin,
        remote_address,
        counters,
    })
}

impl FromStr for Protocol {
    type Err = TransportError;

    fn from_str(text: &str) -> Result<Self, TransportError> {
        match text.trim().to_ascii_lowercase().as_str() {
            "" | "auto" => Ok(Self::Auto),
            "tcp" => Ok(Self::Tcp),
            "tls" => Ok(Self::Tls),
            _ => Err(TransportError::UnknownProtocol { value: text.into() }),
        }
    }
}

async fn resolve_host(url: &RemoteUrl) -> Result<Vec<SocketAddr>, TransportError> {
    match tokio::net::lookup_host((url.host.as_str(), url.port)).await {
        Ok(addresses) => Ok(addresses.take(MAX_ADDRESS_COUNT).collect()),
        Err(cause) => Err(TransportError::Resolve {
            host: url.host.clone(),
            cause: Arc::new(cause),
        }),
    }
}
