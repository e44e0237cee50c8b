//! Applies the transfer classes across the devices of a site.
//!
//! A device's offers wait while its leader has unanswered work, which usually has the same
//! roots. Its media waits while any neighbor sends work. Both waits are bounded, since a neighbor may lie.

use std::time::Duration;

use super::{Plan, RemoteId, Scheduler, scheduler::Remote};
use crate::blocks::UploadState;

/// Offers wait for a neighbor's work for at most the time to move this many bytes.
const STREAM_ALLOWANCE_BYTES: u64 = 256 * 1024;
/// The most time by which the waits of media may exceed the time between them. It then runs for that long.
const MAX_YIELD_DEBT: Duration = Duration::from_secs(20);

/// The upload to one relay.
#[derive(Default)]
pub(super) struct Upload {
    pub state: UploadState,
    /// Since when a neighbor's work has deferred the offers.
    deferral_time: Option<Duration>,
    is_yielded: bool,
    /// The time yielded less the time since, as of `debt_time`.
    debt: Duration,
    debt_time: Duration,
    /// Whether `debt` has reached its bound, and has not returned to zero.
    is_repaying: bool,
}

impl Upload {
    pub fn is_deferred(&self) -> bool {
        self.deferral_time.is_some()
    }

    /// Decides whether media yields to work that is sent until `deadline`. Returns when to decide again.
    fn update_yield(&mut self, deadline: Duration, now: Duration) -> Option<Duration> {
        let elapsed = now - std::mem::replace(&mut self.debt_time, now);
        self.debt = match self.is_yielded {
            true => self.debt + elapsed,
            false => self.debt.saturating_sub(elapsed),
        };
        self.is_repaying =
            self.debt >= MAX_YIELD_DEBT || (self.is_repaying && !self.debt.is_zero());
        self.is_yielded = deadline > now && !self.is_repaying;
        (deadline > now).then(|| match self.is_repaying {
            true => now + self.debt,
            false => deadline.min(now + MAX_YIELD_DEBT - self.debt),
        })
    }
}

impl Scheduler {
    /// Records the `state` of the upload to the relay `id`.
    pub fn set_upload_state(&mut self, id: RemoteId, state: UploadState) {
        if let Some(remote) = self.remotes.get_mut(&id) {
            (remote.upload.state, self.wakeups.has_messages) = (state, true);
        }
    }

    /// Returns until when the leader is taken to have work that `relay` has not answered.
    /// Followers do not wait for each other, which would cost each of them a round trip in turn.
    pub(super) fn find_stream_deadline(&self, relay: &Remote) -> Duration {
        let leader_rank = (self.iter_relay_neighbors(relay).map(|(rank, _)| rank)).max();
        self.find_upload_deadline(relay, |state, rank| {
            state.has_unanswered_work && Some(rank) == leader_rank && rank > self.get_rank()
        })
    }

    /// Adds the waits of the upload to the remote `id` to `plan`.
    pub(super) fn plan_upload(&mut self, id: RemoteId, plan: &mut Plan) {
        let Some(relay) = self.remotes.get(&id).filter(|remote| remote.is_relay()) else {
            return;
        };
        let (stream_deadline, now) = (self.find_stream_deadline(relay), self.now);
        let work_deadline = self.find_upload_deadline(relay, |state, _| state.is_sending_work);
        let max_deferral = relay.path.get_progress_timeout(STREAM_ALLOWANCE_BYTES);
        let Some(Remote { upload, .. }) = self.remotes.get_mut(&id) else {
            return;
        };
        upload.deferral_time = (stream_deadline > now).then(|| upload.deferral_time.unwrap_or(now));
        let deferral_end = (upload.deferral_time)
            .map(|time| stream_deadline.min(time + max_deferral))
            .filter(|time| *time > now);
        let yield_end = upload.update_yield(work_deadline, now);
        (plan.defers_offers, plan.yields_upload) = (deferral_end.is_some(), upload.is_yielded);
        for time in deferral_end.into_iter().chain(yield_end) {
            plan.limit_timeout(time);
        }
    }
}
