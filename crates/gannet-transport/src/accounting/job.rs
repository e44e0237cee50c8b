//! Divides the wall time of a job by what its thread did.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use gannet_platform::{ThreadClock, ThreadTimes};
use parking_lot::Mutex;

/// A job that was blocked for less than this is not worth reading the clocks of the thread pool.
const MIN_POOL_WAIT: Duration = Duration::from_micros(500);

/// The latest reading of the thread pool. Since then, only jobs below [`MIN_POOL_WAIT`] have ended.
static POOL_TIMES: Mutex<Vec<ThreadTimes>> = Mutex::new(Vec::new());

/// Measures a job on one thread.
#[derive(Debug)]
pub struct Stopwatch {
    start_time: Instant,
    /// The thread's clock, and its reading at `start_time`.
    thread: Option<(Arc<ThreadClock>, ThreadTimes)>,
    /// The pool's reading, if the job may hand work to the pool.
    pool_times: Option<Vec<ThreadTimes>>,
}

/// One measured part of a job. Its thread was blocked for the time that is not in `active`.
#[derive(Clone, Copy, Debug)]
pub struct JobTime {
    /// When the part began.
    pub start_time: Instant,
    pub(super) end_time: Instant,
    pub(super) active: ThreadTimes,
}

impl Stopwatch {
    /// Starts to measure the calling thread.
    pub fn start() -> Self {
        Self::start_on(ThreadClock::get_current())
    }

    /// Starts to measure the thread of `clock`. Without a clock, the whole job counts as computing.
    pub fn start_on(clock: Option<Arc<ThreadClock>>) -> Self {
        Self {
            start_time: Instant::now(),
            thread: clock.and_then(|clock| clock.read_times().map(|times| (clock, times))),
            pool_times: None,
        }
    }

    /// Counts the busiest thread of the pool for the time in which the job's own thread is blocked.
    pub fn with_pool(mut self) -> Self {
        self.pool_times = Some(POOL_TIMES.lock().clone());
        self
    }

    /// Returns the part since the start or the last call.
    pub fn take_time(&mut self) -> JobTime {
        let own_times = self.thread.as_mut().and_then(|(clock, previous)| {
            let current = clock.read_times()?;
            Some(current.subtract(std::mem::replace(previous, current)))
        });
        let end_time = Instant::now();
        let start_time = std::mem::replace(&mut self.start_time, end_time);
        let mut active = own_times.unwrap_or(ThreadTimes {
            cpu_time: end_time - start_time,
            run_queue_time: Duration::ZERO,
        });
        let is_blocked = end_time - start_time >= sum_times(&active) + MIN_POOL_WAIT;
        if let Some(previous) = self.pool_times.as_mut().filter(|_| is_blocked) {
            let current = ThreadClock::read_pool_times();
            previous.resize(current.len(), ThreadTimes::default());
            let changes = (current.iter().zip(&*previous)).map(|(new, old)| new.subtract(*old));
            let busiest = changes.max_by_key(sum_times).unwrap_or_default();
            active.cpu_time += busiest.cpu_time;
            active.run_queue_time += busiest.run_queue_time;
            POOL_TIMES.lock().clone_from(&current);
            *previous = current;
        }
        JobTime {
            start_time,
            end_time,
            active,
        }
    }
}

fn sum_times(times: &ThreadTimes) -> Duration {
    times.cpu_time + times.run_queue_time
}
