//! The recorded intervals of one device, or of one connection of a relay.

use std::{
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use super::{CauseTimes, JobTime, Stopwatch, TimeCause};

/// When one cause has this many intervals, the time up to its middle one is settled.
/// An interval that is recorded later does not count before that time.
const MAX_DEVICE_INTERVAL_COUNT: usize = 1024;
const MAX_CONNECTION_INTERVAL_COUNT: usize = 64;
/// How long before its timeline the first packet of a connection may have arrived.
const MAX_ACCEPT_DELAY: Duration = Duration::from_secs(60);

/// Collects intervals. Clones share them, and the default records nothing.
#[derive(Clone, Debug, Default)]
pub struct Timeline {
    state: Option<Arc<Mutex<State>>>,
    /// Whether the causes on a link count as [`TimeCause::Neighbor`].
    is_local_network: bool,
}

/// Records its cause until it is dropped.
#[derive(Debug)]
#[must_use]
pub struct SpanGuard(Timeline, TimeCause);

/// Records a job until it is dropped.
#[derive(Debug)]
#[must_use]
pub struct JobGuard(Timeline, u64);

#[derive(Debug)]
struct State {
    /// `totals` covers the time before this.
    settled_time: Instant,
    /// A relay's connections share theirs.
    totals: Arc<Mutex<CauseTimes>>,
    max_interval_count: usize,
    /// By [`TimeCause`].
    tracks: [Track; TimeCause::ALL.len()],
    jobs: Vec<(u64, Stopwatch)>,
    job_count: u64,
}

#[derive(Debug, Default)]
struct Track {
    /// Disjoint and in order. The last may end in the future.
    intervals: Vec<Range<Instant>>,
    /// The number of open spans, and since when there has been one.
    open_spans: Option<(usize, Instant)>,
}

impl Timeline {
    /// A timeline that records nothing.
    pub const DISABLED: Self = Self {
        state: None,
        is_local_network: false,
    };

    /// Creates the timeline of a device, which starts now.
    pub fn new() -> Self {
        Self::create(Instant::now(), Arc::default(), MAX_DEVICE_INTERVAL_COUNT)
    }

    /// Creates the timeline of one connection among many, which adds its settled time to `totals`.
    pub fn for_connection(totals: Arc<Mutex<CauseTimes>>) -> Self {
        let now = Instant::now();
        let start_time = now.checked_sub(MAX_ACCEPT_DELAY).unwrap_or(now);
        Self::create(start_time, totals, MAX_CONNECTION_INTERVAL_COUNT)
    }

    fn create(
        start_time: Instant,
        totals: Arc<Mutex<CauseTimes>>,
        max_interval_count: usize,
    ) -> Self {
        let state = State {
            settled_time: start_time,
            totals,
            max_interval_count,
            tracks: Default::default(),
            jobs: Vec::new(),
            job_count: 0,
        };
        Self {
            state: Some(Arc::new(state.into())),
            is_local_network: false,
        }
    }

    /// Returns a clone for a connection to a neighbor.
    pub fn for_local_network(&self) -> Self {
        Self {
            is_local_network: true,
            ..self.clone()
        }
    }

    /// Returns whether it records anything.
    pub fn is_enabled(&self) -> bool {
        self.state.is_some()
    }

    /// Records that `cause` holds during `interval`, which may be in the past or in the future.
    pub fn record_interval(&self, cause: TimeCause, interval: Range<Instant>) {
        if !interval.is_empty() {
            self.update(|state| state.add_interval(self.map_cause(cause), interval));
        }
    }

    /// Records that `cause` has held from `start_time` until now.
    pub fn record_since(&self, cause: TimeCause, start_time: Instant) {
        self.record_interval(cause, start_time..Instant::now());
    }

    /// Records a job that has ended.
    pub fn record_job(&self, time: JobTime) {
        self.update(|state| state.add_job(time));
    }

    /// Records `cause` from now on.
    pub fn start_span(&self, cause: TimeCause) -> SpanGuard {
        let cause = self.map_cause(cause);
        self.update(|state| {
            let open_spans = &mut state.tracks[cause as usize].open_spans;
            open_spans.get_or_insert_with(|| (0, Instant::now())).0 += 1;
        });
        SpanGuard(self.clone(), cause)
    }

    /// Records the job that the result of `start_stopwatch` measures.
    pub fn start_job(&self, start_stopwatch: impl FnOnce() -> Stopwatch) -> JobGuard {
        let number = self.is_enabled().then(start_stopwatch).and_then(|watch| {
            self.update(|state| {
                state.job_count += 1;
                state.jobs.push((state.job_count, watch));
                state.job_count
            })
        });
        JobGuard(self.clone(), number.unwrap_or_default())
    }

    /// Discards the time before `start_time`.
    pub fn restart(&self, start_time: Instant) {
        self.update(|state| {
            state.sample_jobs();
            state.settle(start_time);
            (state.settled_time, *state.totals.lock()) = (start_time, CauseTimes::default());
        });
    }

    /// Adds the time until now to the totals, and releases its intervals. Returns the times of the
    /// part that was not settled yet.
    pub fn settle(&self) -> CauseTimes {
        let times = self.update(|state| {
            state.sample_jobs();
            state.settle(Instant::now())
        });
        times.unwrap_or_default()
    }

    /// Returns the times from the start until `end_time`. An instant without an interval is in none.
    pub fn measure_until(&self, end_time: Instant) -> CauseTimes {
        let times = self.update(|state| {
            state.sample_jobs();
            let mut times = state.measure(state.settled_time..end_time);
            times.add_times(&state.totals.lock());
            times
        });
        times.unwrap_or_default()
    }

    fn map_cause(&self, cause: TimeCause) -> TimeCause {
        use TimeCause::{Computing, CpuQueue, Disk, Neighbor};
        match self.is_local_network && !matches!(cause, Computing | Disk | CpuQueue) {
            true => Neighbor,
            false => cause,
        }
    }

    fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> Option<T> {
        let state = &mut *self.state.as_ref()?.lock();
        let value = change(state);
        let is_full = |track: &&Track| track.intervals.len() >= state.max_interval_count;
        if let Some(track) = state.tracks.iter().find(is_full) {
            let time = track.intervals[track.intervals.len() / 2].start;
            state.sample_jobs();
            state.settle(time.min(Instant::now()));
        }
        Some(value)
    }
}

impl Drop for SpanGuard {
    fn drop(&mut self) {
        self.0.update(|state| {
            let open_spans = &mut state.tracks[self.1 as usize].open_spans;
            match open_spans.take() {
                Some((count @ 2.., start_time)) => *open_spans = Some((count - 1, start_time)),
                Some((_, start_time)) => state.add_interval(self.1, start_time..Instant::now()),
                None => {}
            }
        });
    }
}

impl Drop for JobGuard {
    fn drop(&mut self) {
        self.0.update(|state| {
            if let Some(index) = state.jobs.iter().position(|job| job.0 == self.1) {
                let time = state.jobs.swap_remove(index).1.take_time();
                state.add_job(time);
            }
        });
    }
}

impl State {
    fn add_interval(&mut self, cause: TimeCause, mut new: Range<Instant>) {
        let intervals = &mut self.tracks[cause as usize].intervals;
        if new.is_empty() || new.end <= self.settled_time {
            return;
        }
        // Nearly every interval is the latest or extends it, so the search starts at the end.
        let later = intervals.iter().rev().take_while(|old| old.start > new.end);
        let end_index = intervals.len() - later.count();
        let mut start_index = end_index;
        while let Some(old) = (intervals[..start_index].last()).filter(|old| old.end >= new.start) {
            new = new.start.min(old.start)..new.end.max(old.end);
            start_index -= 1;
        }
        match end_index - start_index {
            0 if intervals.capacity() == 0 => *intervals = vec![new],
            0 => intervals.insert(start_index, new),
            1 => intervals[start_index] = new,
            _ => drop(intervals.splice(start_index..end_index, [new])),
        }
    }

    /// The order of the parts within the job is not measured.
    fn add_job(&mut self, time: JobTime) {
        let mut start_time = time.start_time;
        for (cause, duration) in [
            (TimeCause::Computing, time.active.cpu_time),
            (TimeCause::CpuQueue, time.active.run_queue_time),
            (TimeCause::Disk, time.end_time - time.start_time),
        ] {
            let end_time = time.end_time.min(start_time + duration);
            self.add_interval(cause, start_time..end_time);
            start_time = end_time;
        }
    }

    /// Records the running jobs until now.
    fn sample_jobs(&mut self) {
        for index in 0..self.jobs.len() {
            let time = self.jobs[index].1.take_time();
            self.add_job(time);
        }
    }

    /// Gives each instant of `window` to the first cause that has an interval there.
    fn measure(&self, window: Range<Instant>) -> CauseTimes {
        let mut edges = Vec::new();
        for (index, track) in self.tracks.iter().enumerate() {
            let open = (track.open_spans).map(|(_, start_time)| start_time..window.end);
            let closed = (track.intervals.iter().rev()).take_while(|old| old.end > window.start);
            for interval in closed.cloned().chain(open) {
                let clipped = interval.start.max(window.start)..interval.end.min(window.end);
                if !clipped.is_empty() {
                    edges.extend([(clipped.start, index, 1), (clipped.end, index, -1)]);
                }
            }
        }
        edges.sort_unstable_by_key(|edge| edge.0);
        let (mut times, mut previous_time) = (CauseTimes::default(), window.start);
        let mut depths = [0_i8; TimeCause::ALL.len()];
        for (time, index, change) in edges {
            if let Some(first) = depths.iter().position(|depth| *depth > 0) {
                times.add_time(TimeCause::ALL[first], time - previous_time);
            }
            depths[index] += change;
            previous_time = time;
        }
        times
    }

    fn settle(&mut self, time: Instant) -> CauseTimes {
        let times = self.measure(self.settled_time..time);
        if times.sum_times() > Duration::ZERO {
            self.totals.lock().add_times(&times);
        }
        self.settled_time = self.settled_time.max(time);
        for track in &mut self.tracks {
            track.intervals.retain(|interval| interval.end > time);
            track.intervals.shrink_to(1);
        }
        times
    }
}

impl Drop for State {
    fn drop(&mut self) {
        self.settle(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a timeline that started `age` ago, and a function from milliseconds since then to instants.
    fn create_past_timeline(age: Duration) -> (Timeline, impl Fn(u64) -> Instant) {
        let (timeline, origin) = (Timeline::new(), Instant::now() - age);
        timeline.restart(origin);
        (timeline, move |ms| origin + Duration::from_millis(ms))
    }

    #[test]
    fn random_intervals_give_each_instant_to_its_first_cause() {
        const LENGTH_MS: u64 = 500;
        let mut seed = 1_u64;
        let mut draw_below = |limit: u64| {
            seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (seed >> 33) % limit
        };
        for _ in 0..50 {
            let (timeline, to_instant) = create_past_timeline(Duration::from_secs(1));
            let mut first_indexes = [usize::MAX; LENGTH_MS as usize];
            for _ in 0..60 {
                let (index, start) = (draw_below(14) as usize, draw_below(LENGTH_MS));
                let end = start + draw_below(40);
                timeline.record_interval(TimeCause::ALL[index], to_instant(start)..to_instant(end));
                let covered = &mut first_indexes[start as usize..end.min(LENGTH_MS) as usize];
                (covered.iter_mut()).for_each(|first| *first = index.min(*first));
            }
            let mut expected = CauseTimes::default();
            for cause in first_indexes.iter().filter_map(|i| TimeCause::ALL.get(*i)) {
                expected.add_time(*cause, Duration::from_millis(1));
            }
            assert_eq!(timeline.measure_until(to_instant(LENGTH_MS)), expected);
        }
    }

    #[test]
    fn settling_bounds_the_intervals_and_keeps_their_time() {
        let (timeline, to_instant) = create_past_timeline(Duration::from_secs(10));
        timeline.record_interval(TimeCause::Timer, to_instant(0)..to_instant(9000));
        for index in 0..3000 {
            let interval = to_instant(3 * index)..to_instant(3 * index + 1);
            timeline.record_interval(TimeCause::Disk, interval);
        }

        let times = timeline.measure_until(to_instant(9000));
        assert_eq!(times.get_time(TimeCause::Disk), Duration::from_secs(3));
        assert_eq!(times.get_time(TimeCause::Timer), Duration::from_secs(6));
        let count = timeline.update(|state| state.tracks[TimeCause::Disk as usize].intervals.len());
        assert!(count.unwrap() < MAX_DEVICE_INTERVAL_COUNT);
    }
}
