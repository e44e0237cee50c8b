//! Carries what one connection showed about UDP over to the next connection to the same server.

use std::{sync::Arc, time::Duration};

use tokio::{sync::SetOnce, time::Instant};

/// The consecutive short-lived UDP connections after which TCP is preferred.
const MAX_UDP_RESET_COUNT: u32 = 3;
/// A connection that is reset within this time is short-lived.
const SHORT_LIFETIME: Duration = Duration::from_secs(10);

/// The fallback state of a series of connections that are opened one after another with [`Fallback::connect`].
#[derive(Debug, Default)]
pub(crate) struct Fallback {
    /// Set by the current connection's handshake, unless the user or a local network chose its protocol.
    pub(super) choice: Arc<SetOnce<Choice>>,
    /// Whether the next connection tries TCP first. The one after it tries UDP again.
    pub(super) prefers_tcp: bool,
    udp_reset_count: u32,
}

/// The outcome of a race between the protocols.
#[derive(Clone, Copy, Debug)]
pub(super) enum Choice {
    Udp { handshake_time: Instant },
    Tcp,
}

/// How a connection ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ConnectionEnd {
    /// With [`TransportError::UdpBlocked`](super::TransportError::UdpBlocked).
    UdpBlocked,
    /// It was reset or closed without a reason.
    Reset,
    /// In any other way.
    Other,
}

impl Fallback {
    /// Completes if the current connection uses TCP because UDP failed or was late.
    pub async fn wait_until_used(&self) {
        if let Choice::Udp { .. } = self.choice.wait().await {
            std::future::pending().await
        }
    }

    /// Records the `end` of the current connection. Returns whether it had completed a UDP handshake.
    pub fn record_end(&mut self, end: ConnectionEnd) -> bool {
        let udp_lifetime = match std::mem::take(&mut self.choice).get() {
            Some(Choice::Udp { handshake_time }) => Some(handshake_time.elapsed()),
            _ => None,
        };
        self.udp_reset_count = match (end, udp_lifetime) {
            (ConnectionEnd::Reset, Some(lifetime)) if lifetime < SHORT_LIFETIME => {
                self.udp_reset_count + 1
            }
            _ => 0,
        };
        self.prefers_tcp =
            end == ConnectionEnd::UdpBlocked || self.udp_reset_count == MAX_UDP_RESET_COUNT;
        self.udp_reset_count %= MAX_UDP_RESET_COUNT;
        udp_lifetime.is_some()
    }
}
