//! How long a thread has run, and has waited for a core.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;

/// The totals of one thread since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ThreadTimes {
    /// The time on a core.
    pub cpu_time: Duration,
    /// The time for which it was runnable and had no core. It is zero without `/proc`.
    pub run_queue_time: Duration,
}

/// Reads the [`ThreadTimes`] of one thread, from any thread. Only Linux and Android have them.
#[derive(Debug)]
pub struct ThreadClock {
    #[cfg(any(target_os = "linux", target_os = "android"))]
    clock_id: libc::clockid_t,
    #[cfg(any(target_os = "linux", target_os = "android"))]
    statistics: Option<std::fs::File>,
}

thread_local! {
    static CURRENT_CLOCK: Option<Arc<ThreadClock>> = ThreadClock::open_current().map(Arc::new);
}

static POOL_CLOCKS: Mutex<Vec<Arc<ThreadClock>>> = Mutex::new(Vec::new());

impl ThreadTimes {
    /// Returns what was added since `earlier`.
    pub fn subtract(self, earlier: Self) -> Self {
        Self {
            cpu_time: self.cpu_time.saturating_sub(earlier.cpu_time),
            run_queue_time: self.run_queue_time.saturating_sub(earlier.run_queue_time),
        }
    }
}

impl ThreadClock {
    /// Returns the clock of the calling thread. It holds one file descriptor.
    pub fn get_current() -> Option<Arc<Self>> {
        CURRENT_CLOCK.try_with(Clone::clone).ok().flatten()
    }

    /// Adds the calling thread to [`Self::read_pool_times`].
    pub fn register_pool_thread() {
        POOL_CLOCKS.lock().extend(Self::get_current());
    }

    /// Returns the times of the threads to which others hand parallel work, in order of registration.
    pub fn read_pool_times() -> Vec<ThreadTimes> {
        let clocks = POOL_CLOCKS.lock();
        Vec::from_iter((clocks.iter()).map(|clock| clock.read_times().unwrap_or_default()))
    }
}

#[cfg(any(target_os = "linux", target_os = "android"))]
impl ThreadClock {
    fn open_current() -> Option<Self> {
        let mut clock_id = 0;
        // SAFETY: the calling thread is alive, and the call writes only to `clock_id`.
        let status = unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &mut clock_id) };
        (status == 0).then(|| Self {
            clock_id,
            statistics: std::fs::File::open("/proc/thread-self/schedstat").ok(),
        })
    }

    /// Returns `None` once the thread has ended.
    pub fn read_times(&self) -> Option<ThreadTimes> {
        // The CPU time in `schedstat` lags by up to a scheduler tick while the thread runs.
        // SAFETY: `timespec` consists of integers, and `clock_gettime` writes only to `time`.
        let time = unsafe {
            let mut time: libc::timespec = std::mem::zeroed();
            (libc::clock_gettime(self.clock_id, &mut time) == 0).then_some(time)?
        };
        Some(ThreadTimes {
            cpu_time: Duration::new(time.tv_sec as u64, time.tv_nsec as u32),
            run_queue_time: self.read_run_queue_time().unwrap_or_default(),
        })
    }

    fn read_run_queue_time(&self) -> Option<Duration> {
        use std::os::unix::fs::FileExt;

        let mut buffer = [0; 64];
        let length = self.statistics.as_ref()?.read_at(&mut buffer, 0).ok()?;
        let field = str::from_utf8(&buffer[..length]).ok()?.split(' ').nth(1)?;
        field.parse().ok().map(Duration::from_nanos)
    }
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
impl ThreadClock {
    fn open_current() -> Option<Self> {
        None
    }

    /// Returns `None`: this system has no such clock.
    pub fn read_times(&self) -> Option<ThreadTimes> {
        None
    }
}
