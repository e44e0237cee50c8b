//! Joins a node's jobs and connections to their [`Timeline`]. `docs/time-shares.md` describes it.

use std::{
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use gannet_core::{
    PeerKey,
    codec::{DecodeError, Reader, Writer},
};
use gannet_platform::ThreadClock;
use gannet_transport::{CauseTimes, Dialer, Stopwatch, TimeCause, Timeline};
use parking_lot::Mutex;

use super::{Node, run_blocking};

/// The unit of a [`RelayTime`] on the wire.
const REPORT_UNIT_US: u64 = 100;
/// An hour.
const MAX_REPORT_UNITS: u64 = 36_000_000;
/// A shorter time is not worth the bytes of a report.
const MIN_REPORTED_TIME: Duration = Duration::from_millis(1);

/// What a node records its time on. The default records nothing.
#[derive(Default)]
pub(super) struct Accounting {
    /// That of a device, for all its connections.
    pub timeline: Timeline,
    /// Those of a relay, to which each accepted connection adds its own timeline.
    connection_totals: Option<Arc<Mutex<CauseTimes>>>,
    /// The thread that completes the replica's writes, once it has completed one.
    writer_clock: Arc<OnceLock<Option<Arc<ThreadClock>>>>,
    latest_probe: Mutex<Option<AnsweredProbe>>,
    first_packet_time: OnceLock<Instant>,
}

/// The probe with which a sync starts.
#[derive(Clone, Copy, Debug)]
pub struct AnsweredProbe {
    /// The remote that answered.
    pub remote: PeerKey,
    /// When it left.
    pub send_time: Instant,
    /// The time from the previous probe of its route, if there was one.
    pub gap: Option<Duration>,
}

/// What a relay did for a connection since its previous write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RelayTime {
    /// The time for which work was ready and had no thread or no core.
    pub queue: Duration,
    /// The time on a core.
    pub computing: Duration,
    /// The time until reads returned and writes were durable.
    pub disk: Duration,
}

/// Produces the [`RelayTime`] of each write of one connection.
#[derive(Debug)]
pub(super) struct TimeReporter {
    timeline: Timeline,
    report_time: Option<Instant>,
}

impl Node {
    /// Makes a device record its time on `timeline`. Call it after [`Self::with_blocks`].
    pub fn with_timeline(mut self, timeline: Timeline) -> Self {
        for service in self.blocks.iter().chain(&self.acknowledgement_checks) {
            service.set_timeline(timeline.clone());
        }
        self.accounting.timeline = timeline;
        self
    }

    /// Makes a relay measure the time of each accepted connection, and report it to the initiator.
    pub fn with_connection_times(mut self) -> Self {
        self.accounting.connection_totals = Some(Arc::default());
        self
    }

    /// Returns the timeline of a device.
    pub fn get_timeline(&self) -> &Timeline {
        &self.accounting.timeline
    }

    /// Returns the times of a relay's accepted connections, summed.
    pub fn get_connection_times(&self) -> CauseTimes {
        let totals = self.accounting.connection_totals.as_ref();
        totals.map(|totals| *totals.lock()).unwrap_or_default()
    }

    /// Returns the latest answered probe of a configured remote, unless an earlier call has returned it.
    pub fn take_answered_probe(&self) -> Option<AnsweredProbe> {
        self.accounting.latest_probe.lock().take()
    }

    /// Returns when the first connection was dialled.
    pub fn get_first_packet_time(&self) -> Option<Instant> {
        self.accounting.first_packet_time.get().copied()
    }

    /// Runs `work` on a blocking thread, and records its time.
    pub async fn run_job<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        run_blocking(measure_job(self.get_timeline(), work)).await
    }
}

impl Accounting {
    pub fn create_inbound_timeline(&self) -> Timeline {
        match &self.connection_totals {
            Some(totals) => Timeline::for_connection(totals.clone()),
            None => self.timeline.for_local_network(),
        }
    }

    pub fn has_connection_timelines(&self) -> bool {
        self.connection_totals.is_some()
    }

    /// Records the probe of `dialer` that `remote` has just answered.
    pub fn record_probe(&self, remote: PeerKey, dialer: &Dialer) {
        if let Some((send_time, gap)) = dialer.get_probe_times() {
            self.timeline.record_since(TimeCause::RoundTrip, send_time);
            *self.latest_probe.lock() = Some(AnsweredProbe {
                remote,
                send_time,
                gap,
            });
        }
    }

    pub fn record_dial(&self) {
        self.first_packet_time.get_or_init(Instant::now);
    }

    /// Records a write on `timeline` until its completion calls the result. The time for which the
    /// store's thread runs meanwhile is computing, whichever batch it works on.
    pub fn start_write(&self, timeline: &Timeline) -> impl FnOnce() + Send + use<> {
        let (writer_clock, is_enabled) = (self.writer_clock.clone(), timeline.is_enabled());
        let clock = writer_clock.get().cloned().flatten();
        let span = timeline.start_span(TimeCause::Disk);
        let job = (clock.is_some()).then(|| timeline.start_job(|| Stopwatch::start_on(clock)));
        move || {
            drop((job, span));
            if is_enabled {
                writer_clock.get_or_init(ThreadClock::get_current);
            }
        }
    }
}

/// Returns a function that calls `work`, and records on `timeline` its time and its wait from now.
pub(super) fn measure_job<T, F: FnOnce() -> T>(
    timeline: &Timeline,
    work: F,
) -> impl FnOnce() -> T + use<T, F> {
    let (timeline, wait) = (timeline.clone(), timeline.start_span(TimeCause::CpuQueue));
    move || {
        drop(wait);
        let _job = timeline.start_job(Stopwatch::start);
        work()
    }
}

impl RelayTime {
    /// Records the times on `timeline` as having just ended. The relay is not trusted, and can only mislabel a wait.
    pub(super) fn record_on(self, timeline: &Timeline) {
        let mut end_time = Instant::now();
        for (cause, duration) in [
            (TimeCause::RelayDisk, self.disk),
            (TimeCause::RelayComputing, self.computing),
            (TimeCause::RelayQueue, self.queue),
        ] {
            let start_time = end_time.checked_sub(duration).unwrap_or(end_time);
            timeline.record_interval(cause, start_time..end_time);
            end_time = start_time;
        }
    }

    pub(super) fn write(self, output: &mut Vec<u8>) {
        for time in [self.queue, self.computing, self.disk] {
            let units = (time.as_micros() as u64 + REPORT_UNIT_US / 2) / REPORT_UNIT_US;
            output.write_varint(units.min(MAX_REPORT_UNITS));
        }
    }

    pub(super) fn read(reader: &mut Reader) -> Result<Self, DecodeError> {
        let mut read_time = || {
            let units = reader.read_bounded("relay time in units of 0.1 ms", MAX_REPORT_UNITS)?;
            Ok::<_, DecodeError>(Duration::from_micros(units * REPORT_UNIT_US))
        };
        Ok(Self {
            queue: read_time()?,
            computing: read_time()?,
            disk: read_time()?,
        })
    }
}

impl TimeReporter {
    pub fn new(timeline: Timeline) -> Self {
        Self {
            timeline,
            report_time: None,
        }
    }

    /// Returns the report for a write that starts now, if it needs one.
    pub fn take_report(&mut self) -> Option<RelayTime> {
        if (self.report_time).is_some_and(|time| time.elapsed() < MIN_REPORTED_TIME) {
            return None;
        }
        self.report_time = Some(Instant::now());
        let times = self.timeline.settle();
        let report = RelayTime {
            queue: times.get_time(TimeCause::CpuQueue),
            computing: times.get_time(TimeCause::Computing),
            disk: times.get_time(TimeCause::Disk),
        };
        (report.queue + report.computing + report.disk >= MIN_REPORTED_TIME).then_some(report)
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    const PLANTED_TIME: Duration = Duration::from_millis(100);

    fn compute_for(clock: &ThreadClock, duration: Duration) {
        let read_cpu_time = || clock.read_times().unwrap().cpu_time;
        let end_time = read_cpu_time() + duration;
        while read_cpu_time() < end_time {}
    }

    #[test]
    fn relay_reports_the_wait_the_computation_and_the_sleep_of_a_job_apart() {
        let Some(clock) = ThreadClock::get_current() else {
            return;
        };
        let (relay, device) = (Timeline::for_connection(Arc::default()), Timeline::new());
        let mut reporter = TimeReporter::new(relay.clone());
        let job = measure_job(&relay, || {
            compute_for(&clock, PLANTED_TIME);
            thread::sleep(2 * PLANTED_TIME);
        });
        thread::sleep(3 * PLANTED_TIME);
        job();

        reporter.take_report().unwrap().record_on(&device);

        let times = device.measure_until(Instant::now());
        let computing = times.get_time(TimeCause::RelayComputing);
        assert!(
            (PLANTED_TIME..PLANTED_TIME * 3 / 2).contains(&computing),
            "{times:?}"
        );
        assert!(
            times.get_time(TimeCause::RelayDisk) >= PLANTED_TIME * 19 / 10,
            "{times:?}"
        );
        assert!(
            times.get_time(TimeCause::RelayQueue) >= 3 * PLANTED_TIME,
            "{times:?}"
        );
        assert_eq!(reporter.take_report(), None);
    }

    #[test]
    fn work_that_a_job_hands_to_the_pool_is_computing() {
        if ThreadClock::get_current().is_none() {
            return;
        }
        let (timeline, barrier) = (Timeline::new(), std::sync::Barrier::new(2));
        thread::scope(|scope| {
            let job = timeline.start_job(|| Stopwatch::start().with_pool());
            scope.spawn(|| {
                ThreadClock::register_pool_thread();
                compute_for(&ThreadClock::get_current().unwrap(), PLANTED_TIME);
                barrier.wait();
                // The clock ends with its thread.
                barrier.wait();
            });
            barrier.wait();
            drop(job);
            barrier.wait();
        });

        let times = timeline.measure_until(Instant::now());
        assert!(
            times.get_time(TimeCause::Computing) >= PLANTED_TIME,
            "{times:?}"
        );
    }
}
