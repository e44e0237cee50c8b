//! Keeps a busy network thread from starting more pulls than it can finish, while it still takes every push.
//!
//! A connection has one account, so a push that shared it with a long pull would wait behind all other long pulls.
//! The push therefore goes first. `journal/relay-overload.md` has the measurements.

use std::{
    future::{pending, ready},
    pin::Pin,
    time::Duration,
};

use gannet_sync::session::{Responder, Session};
use gannet_transport::{CpuAccount, TimeCause, Timeline};
use tokio::{sync::OwnedSemaphorePermit, time::timeout};

/// The most body bytes that a congested thread sends without a turn.
const MAX_SHORT_PULL_BYTES: u64 = 200_000;
/// How long a pull waits for its turn before the initiator is told to retry.
const TURN_TIMEOUT: Duration = Duration::from_secs(5);
/// The CPU time of one byte on a paced link, and the bytes that one turn accounts for at most.
const BYTE_COST_NS: u64 = 20;
const MAX_ACCOUNTED_BYTES: u64 = 5_000_000;

/// Whether the pulls of one connection may begin.
pub(super) enum PullAdmission {
    /// Long pulls are deferred while the thread is congested.
    Unrequested,
    /// An overloaded thread has accepted the connection. Once the push is acknowledged, any pull is refused.
    PushOnly {
        _permit: OwnedSemaphorePermit,
    },
    /// The future returns whether the turn came in time.
    Waiting(Pin<Box<dyn Future<Output = bool> + Send>>),
    Granted,
}

impl PullAdmission {
    /// Tells `session` which pulls its next step defers.
    pub fn prepare_step(&self, session: &mut Responder) {
        session.defer_pulls_above(match self {
            Self::Unrequested if !CpuAccount::get_current().is_congested() => None,
            Self::Unrequested | Self::Waiting(_) => Some(MAX_SHORT_PULL_BYTES),
            Self::PushOnly { .. } => Some(0),
            Self::Granted => None,
        });
    }

    /// Queues for a turn, or refuses, if the last step of `session` has left nothing to do but a deferred pull.
    pub fn handle_step(&mut self, session: &Responder, timeline: &Timeline) {
        let byte_count = session.count_deferred_bytes().min(MAX_ACCOUNTED_BYTES);
        let has_push = session.has_unacknowledged_push();
        CpuAccount::get_current().set_urgent(has_push);
        let is_due = byte_count > 0 && !has_push;
        *self = match self {
            Self::PushOnly { .. } if is_due => Self::Waiting(Box::pin(ready(false))),
            Self::PushOnly { .. }
                if !session.is_idle() || session.get_statistics().progress_count == 0 =>
            {
                return;
            }
            Self::Unrequested if is_due => {
                let cost = Duration::from_nanos(byte_count * BYTE_COST_NS);
                let turn = CpuAccount::get_current().wait_for_background_turn(Some(cost));
                let span = timeline.start_span(TimeCause::CpuQueue);
                Self::Waiting(Box::pin(async move {
                    let _span = span;
                    timeout(TURN_TIMEOUT, turn).await.is_ok()
                }))
            }
            _ if byte_count == 0 => Self::Unrequested,
            _ => return,
        };
    }

    /// Waits until the requested turn has come or is refused, and returns whether it has come. It is cancel safe.
    pub async fn wait_for_turn(&mut self) -> bool {
        let Self::Waiting(turn) = self else {
            return pending().await;
        };
        let has_turn = turn.await;
        *self = Self::Granted;
        has_turn
    }
}
