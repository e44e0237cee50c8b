//! The kinds of control, session and block messages, and the rule for those that this build lacks.

/// Set in the kind of a message that a receiver may skip. Every other kind is critical.
pub const OPTIONAL: u64 = 0x40;

/// A critical message of a kind that this build does not implement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the remote sent a {lane} message of kind {kind}, {}", self.describe_cause())]
pub struct UnknownKind {
    /// The name of the message's lane.
    pub lane: &'static str,
    /// The message's kind.
    pub kind: u64,
}

impl UnknownKind {
    fn describe_cause(&self) -> &'static str {
        match (self.lane, self.kind) {
            ("block", 13 | 14) => "which only Gannet 0.2.0 sends; upgrade that program",
            _ => "which needs a newer Gannet",
        }
    }
}

/// Fails unless a message of the unknown `kind` on `lane` may be skipped.
pub fn require_optional(lane: &'static str, kind: u64) -> Result<(), UnknownKind> {
    match kind & OPTIONAL {
        0 => Err(UnknownKind { lane, kind }),
        _ => Ok(()),
    }
}
