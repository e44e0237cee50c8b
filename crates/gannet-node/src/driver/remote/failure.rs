//! Classifies the end of a connection, for the decision to retry.

use std::io;

use gannet_transport::{ConnectionEnd, TransportError};

use super::{CloseReason, ConnectionError};

pub(super) fn classify_end(result: &Result<(), ConnectionError>) -> ConnectionEnd {
    match result {
        Err(ConnectionError::Transport(TransportError::UdpBlocked)) => ConnectionEnd::UdpBlocked,
        Err(error) if is_cut(error) => ConnectionEnd::Reset,
        Err(ConnectionError::Transport(
            TransportError::ConnectTimeout { .. } | TransportError::HandshakeTimeout { .. },
        )) => ConnectionEnd::Timeout,
        Err(ConnectionError::Silent { .. } | ConnectionError::Stalled { .. }) => {
            ConnectionEnd::Silent
        }
        _ => ConnectionEnd::Other,
    }
}

pub(super) fn is_cut(error: &ConnectionError) -> bool {
    use io::ErrorKind::{BrokenPipe, ConnectionAborted, ConnectionReset, UnexpectedEof};
    match error {
        ConnectionError::Closed => true,
        ConnectionError::Transport(TransportError::Io(error)) => matches!(
            error.kind(),
            BrokenPipe | ConnectionAborted | ConnectionReset | UnexpectedEof
        ),
        _ => false,
    }
}

/// Returns whether the remote itself failed, so that a new connection is unlikely to help soon.
pub(super) fn is_misbehavior(error: &ConnectionError) -> bool {
    matches!(
        error,
        ConnectionError::Stalled { .. }
            | ConnectionError::MissingHello
            | ConnectionError::InvalidFrame(_)
            | ConnectionError::Session(_)
            | ConnectionError::Blocks(_)
            | ConnectionError::Refused(CloseReason::Failed { .. })
    )
}
