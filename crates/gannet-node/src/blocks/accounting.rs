//! Records the time of storage jobs: on a device's timeline, or on those of the relay's links that they serve.

use std::time::Instant;

use gannet_sync::blocks::{Job, JobContext, LinkId, Outcome};
use gannet_transport::{JobTime, Stopwatch, TimeCause, Timeline};

use super::{BlockService, LinkHandle, Shared, State};

pub(super) struct LinkAccounting {
    timeline: Timeline,
    /// When the peer last sent a message.
    input_time: Instant,
}

impl BlockService {
    /// Records every job on `timeline`.
    pub(crate) fn set_timeline(&self, timeline: Timeline) {
        self.0.timeline.get_or_init(|| timeline);
    }
}

impl LinkHandle {
    /// Records on `timeline` the jobs that the answers of this link wait for.
    pub(crate) fn set_timeline(&self, timeline: Timeline) {
        if let Some(link) = self.shared.lock().links.get_mut(&self.id) {
            link.accounting = Some(LinkAccounting {
                timeline,
                input_time: Instant::now(),
            });
        }
    }
}

impl Shared {
    /// Also returns the job's time, unless the service has its own timeline.
    pub(super) fn run_measured_job(
        &self,
        job: Job,
        context: JobContext,
    ) -> (Outcome, Option<JobTime>) {
        if let Some(timeline) = self.timeline.get() {
            let _job = timeline.start_job(Stopwatch::start);
            return (job.run(context), None);
        }
        let mut stopwatch = Stopwatch::start();
        (job.run(context), Some(stopwatch.take_time()))
    }
}

impl State {
    pub(super) fn record_input(&mut self, id: LinkId) {
        let link = self.links.get_mut(&id);
        if let Some(accounting) = link.and_then(|link| link.accounting.as_mut()) {
            accounting.input_time = Instant::now();
        }
    }

    pub(super) fn record_job(&self, outcome: &Outcome, time: Option<JobTime>) {
        let Some(time) = time else { return };
        for id in outcome.list_links() {
            let Some(link) = (self.links.get(&id)).and_then(|link| link.accounting.as_ref()) else {
                continue;
            };
            link.timeline.record_job(time);
            // Writes run one at a time, so the link's blocks have waited for the previous one.
            if outcome.is_write() {
                (link.timeline).record_interval(TimeCause::Disk, link.input_time..time.start_time);
            }
        }
    }
}
