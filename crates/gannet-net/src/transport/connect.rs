//! Opening a connection to a URL.

use std::{net::SocketAddr, time::Duration};

use tokio::time::{Instant, timeout_at};

use super::{ByteCounters, Connection, Identity, TransportError, tcp, tls};
use crate::url::RemoteUrl;

/// The most addresses of one host name that are tried.
const MAX_ADDRESS_COUNT: usize = 8;

/// Connects to the server at `url`, which must hold the key `url.pin`, as `identity`.
///
/// This may return before the server has answered, so that the first bytes written travel with the
/// handshake. A failed handshake is then the error of a read or a write. `timeout` bounds the whole
/// handshake either way.
pub async fn connect(
    url: &RemoteUrl,
    identity: &Identity,
    timeout: Duration,
) -> Result<Connection, TransportError> {
    let deadline = Instant::now() + timeout.min(Duration::from_secs(u32::MAX.into()));
    let dial = async { Ok::<_, TransportError>(tcp::dial_any(&resolve_host(url).await?).await?) };
    let stream = timeout_at(deadline, dial)
        .await
        .map_err(|_| TransportError::ConnectTimeout { timeout })??;
    let stream = tcp::CountedStream {
        stream,
        counters: ByteCounters::default(),
    };
    timeout_at(deadline, tls::connect(stream, identity, url.pin))
        .await
        .map_err(|_| TransportError::HandshakeTimeout { timeout })?
}

async fn resolve_host(url: &RemoteUrl) -> Result<Vec<SocketAddr>, TransportError> {
    match tokio::net::lookup_host((url.host.as_str(), url.port)).await {
        Ok(addresses) => Ok(addresses.take(MAX_ADDRESS_COUNT).collect()),
        Err(cause) => Err(TransportError::Resolve {
            host: url.host.clone(),
            cause,
        }),
    }
}
