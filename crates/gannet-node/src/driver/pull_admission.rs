//! Keeps a congested network thread from starting more long pulls than it can finish.
//!
//! A connection has one account, so a push that shared it with a long pull would wait behind all other long pulls.
//! The push therefore goes first, and the pull then waits for a background turn. `journal/relay-overload.md` has the measurements.

use std::{future::pending, pin::Pin, time::Duration};

use gannet_sync::session::Responder;
use gannet_transport::{CpuAccount, TimeCause, Timeline};
use tokio::time::timeout;

/// How long a pull waits for its turn before the initiator is told to retry.
const TURN_TIMEOUT: Duration = Duration::from_secs(5);
/// The CPU time of one byte on a paced link, and the bytes that one turn accounts for at most.
const BYTE_COST_NS: u64 = 20;
const MAX_ACCOUNTED_BYTES: u64 = 5_000_000;

#[derive(Default)]
pub(super) enum PullAdmission {
    /// Long pulls are deferred while the thread is congested.
    #[default]
    Unrequested,
    /// The future returns whether the turn came in time.
    Waiting(Pin<Box<dyn Future<Output = bool> + Send>>),
    Granted,
}

impl PullAdmission {
    /// Tells `session` whether its next step defers long pulls.
    pub fn prepare_step(&self, session: &mut Responder) {
        session.set_long_pulls_deferred(match self {
            Self::Unrequested => CpuAccount::get_current().is_congested(),
            Self::Waiting(_) => true,
            Self::Granted => false,
        });
    }

    /// Queues for a turn if the last step of `session` has left nothing to do but a deferred pull.
    pub fn handle_step(&mut self, session: &Responder, timeline: &Timeline) {
        match session.count_deferred_bytes().min(MAX_ACCOUNTED_BYTES) {
            0 => *self = Self::Unrequested,
            byte_count
                if matches!(self, Self::Unrequested) && !session.has_unacknowledged_push() =>
            {
                let cost = Duration::from_nanos(byte_count * BYTE_COST_NS);
                let turn = CpuAccount::get_current().wait_for_background_turn(Some(cost));
                let span = timeline.start_span(TimeCause::CpuQueue);
                *self = Self::Waiting(Box::pin(async move {
                    let _span = span;
                    timeout(TURN_TIMEOUT, turn).await.is_ok()
                }));
            }
            _ => {}
        }
    }

    /// Waits until the requested turn has come or is overdue, and returns whether it has come. It is cancel safe.
    pub async fn wait_for_turn(&mut self) -> bool {
        let Self::Waiting(turn) = self else {
            return pending().await;
        };
        let has_turn = turn.await;
        *self = Self::Granted;
        has_turn
    }
}
