//! Measures whether the cores of the load generator kept up.

use std::fs;

use anyhow::Result;
use rustix::thread::{CpuSet, sched_getaffinity};

/// Clock ticks since the machine started, summed over some cores.
#[derive(Clone, Copy, Default)]
pub struct CoreTimes {
    total_ticks: u64,
    idle_ticks: u64,
    steal_ticks: u64,
}

impl CoreTimes {
    /// Reads the times of the cores on which this thread may run.
    pub fn read_own() -> Result<Self> {
        let set = sched_getaffinity(None)?;
        Self::read(&Vec::from_iter(
            (0..CpuSet::MAX_CPU).filter(|core| set.is_set(*core)),
        ))
    }

    pub fn read(cores: &[usize]) -> Result<Self> {
        let mut times = Self::default();
        for line in fs::read_to_string("/proc/stat")?.lines() {
            let mut fields = line.split_whitespace();
            let core = fields
                .next()
                .and_then(|name| name.strip_prefix("cpu")?.parse().ok());
            if core.is_some_and(|core| cores.contains(&core)) {
                // User, nice, system, idle, iowait, irq, softirq and steal.
                let ticks: Vec<u64> = fields.take(8).map(str::parse).collect::<Result<_, _>>()?;
                times.total_ticks += ticks.iter().sum::<u64>();
                times.idle_ticks += ticks[3] + ticks[4];
                times.steal_ticks += ticks[7];
            }
        }
        Ok(times)
    }

    /// Returns the shares of the time since `earlier` that were not idle, and that a hypervisor took.
    pub fn compute_fractions_since(self, earlier: Self) -> [f64; 2] {
        let total_ticks = (self.total_ticks - earlier.total_ticks).max(1) as f64;
        [
            1.0 - self.idle_ticks.saturating_sub(earlier.idle_ticks) as f64 / total_ticks,
            (self.steal_ticks - earlier.steal_ticks) as f64 / total_ticks,
        ]
    }
}
