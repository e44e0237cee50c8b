//! Why a connection could not be opened, or ended.

use std::{io, net::SocketAddr, time::Duration};

use gannet_core::PeerKey;

/// A failure to listen, to connect, or to keep a connection.
///
/// Reads and writes return it inside an [`io::Error`]; `TransportError::from` recovers it.
/// Messages omit the remote's address, which the caller knows.
#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    /// The listening address is in use or is not local.
    #[error("cannot listen on {address}: {cause}")]
    Bind {
        /// The requested address.
        address: SocketAddr,
        /// The operating system's error.
        cause: io::Error,
    },
    /// The host name has no address.
    #[error("cannot resolve host {host:?}: {cause}")]
    Resolve {
        /// The host name.
        host: String,
        /// The resolver's error.
        cause: io::Error,
    },
    /// The host answered that no server listens on the port.
    #[error("connection refused: no server listens on that port")]
    Refused,
    /// The host did not answer.
    #[error("the host is unreachable: no answer within the timeout of {timeout:.1?}")]
    ConnectTimeout {
        /// The time waited.
        timeout: Duration,
    },
    /// Something accepted the connection and sent no handshake.
    #[error(
        "the connection was accepted, but no handshake arrived within the timeout of {timeout:.1?}; the server is stopped, or a captive portal intercepts the connection"
    )]
    HandshakeTimeout {
        /// The time waited.
        timeout: Duration,
    },
    /// A web server answered.
    #[error(
        "received an HTTP response instead of a Gannet handshake; a captive portal intercepts the connection, or the port belongs to a web server"
    )]
    CaptivePortal,
    /// The server has another key than the URL's pin.
    #[error("the server's key {actual} does not match the URL's pin {expected}")]
    WrongPin {
        /// The URL's pin.
        expected: PeerKey,
        /// The key that the server stated. It is not authenticated.
        actual: PeerKey,
    },
    /// The remote speaks another protocol or version, or sent bytes that fail authentication.
    #[error("the remote does not follow Gannet's transport protocol: {reason}")]
    Protocol {
        /// What was wrong.
        reason: String,
    },
    /// The network or the operating system failed.
    #[error("connection failed: {0}")]
    Io(io::Error),
}

impl TransportError {
    /// Returns whether the same attempt can succeed later without a change of configuration.
    pub fn is_retryable(&self) -> bool {
        !matches!(self, Self::Bind { .. } | Self::WrongPin { .. })
    }
}

impl From<io::Error> for TransportError {
    fn from(error: io::Error) -> Self {
        match error.downcast::<Self>() {
            Ok(error) => error,
            Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => Self::Refused,
            Err(error) => Self::Io(error),
        }
    }
}

impl From<TransportError> for io::Error {
    fn from(error: TransportError) -> Self {
        match error {
            TransportError::Io(error) => error,
            error => Self::other(error),
        }
    }
}
