//! Lets a busy responder defer long pulls, while it still acknowledges pushes and answers short ones.

use super::Responder;

/// Counts what the exchanges have begun to send since the session last had none.
#[derive(Default)]
pub(super) struct PullGate {
    limit_bytes: Option<u64>,
    admitted_bytes: u64,
}

impl PullGate {
    /// Returns whether an exchange may begin to send `byte_count` bytes. A long pull that has begun continues.
    pub fn can_admit(&self, byte_count: u64) -> bool {
        self.limit_bytes.is_none_or(|limit_bytes| {
            self.admitted_bytes > limit_bytes || self.admitted_bytes + byte_count <= limit_bytes
        })
    }

    pub fn record_admission(&mut self, byte_count: u64) {
        self.admitted_bytes += byte_count;
    }

    pub fn reset_count(&mut self) {
        self.admitted_bytes = 0;
    }
}

impl Responder {
    /// Has the next frames leave out each pull that has not begun, and with which the bodies of this sync exceed `limit_bytes`.
    pub fn defer_pulls_above(&mut self, limit_bytes: Option<u64>) {
        self.pull_gate.limit_bytes = limit_bytes;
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
