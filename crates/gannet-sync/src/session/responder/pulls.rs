//! Lets a busy responder defer long pulls, while it still acknowledges pushes and answers short ones.

use super::Responder;

/// The most body bytes that the exchanges of one sync send without being admitted.
const MAX_SHORT_PULL_BYTES: u64 = 200_000;

/// Counts what the exchanges have begun to send since the session last had none.
#[derive(Default)]
pub(super) struct PullGate {
    is_closed: bool,
    admitted_bytes: u64,
}

impl PullGate {
    /// Returns whether an exchange may begin to send `byte_count` bytes. A long pull that has begun continues.
    pub fn can_admit(&self, byte_count: u64) -> bool {
        !self.is_closed
            || self.admitted_bytes > MAX_SHORT_PULL_BYTES
            || self.admitted_bytes + byte_count <= MAX_SHORT_PULL_BYTES
    }

    pub fn record_admission(&mut self, byte_count: u64) {
        self.admitted_bytes += byte_count;
    }

    pub fn reset_count(&mut self) {
        self.admitted_bytes = 0;
    }
}

impl Responder {
    /// Sets whether the next frames leave out the segments of a long pull that has not begun.
    pub fn set_long_pulls_deferred(&mut self, is_deferred: bool) {
        self.pull_gate.is_closed = is_deferred;
    }

    /// Returns the body bytes of the pulls that the last frame left out.
    pub fn count_deferred_bytes(&self) -> u64 {
        (self
            .exchanges
            .values()
            .map(|exchange| exchange.deferred_bytes))
        .sum()
    }

    /// Returns whether the push of an open exchange is not durable yet.
    pub fn has_unacknowledged_push(&self) -> bool {
        (self.exchanges.values()).any(|exchange| !exchange.has_final_snapshot())
    }
}
