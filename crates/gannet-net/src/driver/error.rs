//! Why a connection ended before its work was done.

use std::{io, time::Duration};

use gannet_core::codec::DecodeError;

use super::{CloseReason, PROTOCOL_VERSION};
use crate::transport::TransportError;

/// Why a connection ended. Messages omit the remote's address, which the caller knows.
#[derive(Debug, thiserror::Error)]
pub enum ConnectionError {
    /// The connection could not be opened, or was cut.
    #[error(transparent)]
    Transport(#[from] TransportError),
    /// The remote closed the connection without a reason.
    #[error("the remote closed the connection")]
    Closed,
    /// The remote closed the connection with a reason.
    #[error("the remote closed the connection: {0}")]
    Refused(CloseReason),
    /// Nothing arrived, not even a keepalive.
    #[error("the remote sent nothing within the timeout of {timeout:.1?}")]
    Silent {
        /// The time waited.
        timeout: Duration,
    },
    /// The remote keeps the connection alive, but the sync does not advance.
    #[error("the sync made no progress in {elapsed:.1?} and {byte_count} received bytes")]
    Stalled {
        /// The time since the last progress.
        elapsed: Duration,
        /// The session bytes received in that time.
        byte_count: u64,
    },
    /// The caller's overall timeout passed.
    #[error("the sync did not finish within the timeout of {timeout:.1?}")]
    Timeout {
        /// The overall timeout.
        timeout: Duration,
    },
    /// The remote speaks another protocol version.
    #[error("the remote speaks protocol version {actual}, and this is version {PROTOCOL_VERSION}")]
    UnsupportedVersion {
        /// The remote's version.
        actual: u64,
    },
    /// The remote sent something before its hello, or a second hello.
    #[error("the remote did not start with exactly one hello")]
    MissingHello,
    /// A frame or control message is malformed or above a limit.
    #[error("the remote sent an invalid frame: {0}")]
    InvalidFrame(#[from] DecodeError),
}

impl ConnectionError {
    /// Returns whether a new connection can succeed without a change of configuration or software.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Transport(error) => error.is_retryable(),
            Self::UnsupportedVersion { .. }
            | Self::Refused(CloseReason::UnsupportedVersion { .. }) => false,
            _ => true,
        }
    }

    /// Returns what to tell the remote, if it may still be listening.
    pub(super) fn get_close_reason(&self) -> Option<CloseReason> {
        match self {
            Self::Transport(_)
            | Self::Closed
            | Self::Refused(_)
            | Self::Silent { .. }
            | Self::Timeout { .. } => None,
            Self::UnsupportedVersion { .. } => Some(CloseReason::UnsupportedVersion {
                supported: PROTOCOL_VERSION,
            }),
            _ => Some(CloseReason::Failed {
                detail: self.to_string(),
            }),
        }
    }
}

impl From<io::Error> for ConnectionError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::UnexpectedEof => Self::Closed,
            _ => Self::Transport(error.into()),
        }
    }
}
