//! Core affinity and utilization.

use std::io;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Cores that one full device may use.
pub const DEVICE_CORE_COUNT: usize = 2;

/// The division of the permitted cores between the relay and everything else.
#[derive(Clone, Debug)]
pub struct CoreAssignment {
    /// The relay's cores.
    pub relay_cores: Vec<usize>,
    /// The cores of the generator, the link emulator and the devices.
    pub other_cores: Vec<usize>,
    /// Whether the relay has the requested number of cores to itself.
    pub is_exclusive: bool,
}

impl CoreAssignment {
    /// Reserves `relay_core_count` of this thread's cores. With too few cores, the sets overlap.
    pub fn new(relay_core_count: usize) -> io::Result<Self> {
        let cores = list_permitted_cores()?;
        let is_exclusive = cores.len() > relay_core_count;
        let other_count = cores.len().saturating_sub(relay_core_count);
        Ok(Self {
            relay_cores: cores[other_count..].to_vec(),
            other_cores: if is_exclusive {
                cores[..other_count].to_vec()
            } else {
                cores
            },
            is_exclusive,
        })
    }

    /// Returns the cores of the `ordinal`-th full device. Devices take pairs in rotation.
    pub fn select_device_cores(&self, ordinal: usize) -> Vec<usize> {
        let count = self.other_cores.len();
        let cores = self
            .other_cores
            .iter()
            .cycle()
            .skip(ordinal * DEVICE_CORE_COUNT % count);
        cores.take(DEVICE_CORE_COUNT.min(count)).copied().collect()
    }
}

/// Returns the cores on which this thread may run.
pub fn list_permitted_cores() -> io::Result<Vec<usize>> {
    let set = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU)
        .filter(|&core| set.is_set(core))
        .collect())
}

/// Runs `function` with this thread restricted to `cores`. Threads and processes that it starts keep them.
pub fn run_on_cores<T>(cores: &[usize], function: impl FnOnce() -> T) -> io::Result<T> {
    let previous = sched_getaffinity(None)?;
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    sched_setaffinity(None, &set)?;
    let result = function();
    sched_setaffinity(None, &previous)?;
    Ok(result)
}

/// Cumulative clock ticks of a set of cores.
#[derive(Clone, Copy, Debug, Default)]
pub struct CoreTicks {
    idle_count: u64,
    steal_count: u64,
    total_count: u64,
}

impl CoreTicks {
    /// Reads the counters of `cores` from `/proc/stat`.
    pub fn read(cores: &[usize]) -> io::Result<Self> {
        let mut ticks = Self::default();
        for line in std::fs::read_to_string("/proc/stat")?.lines() {
            let mut fields = line.split_whitespace();
            let core = fields
                .next()
                .and_then(|name| name.strip_prefix("cpu")?.parse().ok());
            if core.is_some_and(|core| cores.contains(&core)) {
                // user, nice, system, idle, iowait, irq, softirq, steal
                let counts: Vec<u64> = fields
                    .take(8)
                    .filter_map(|field| field.parse().ok())
                    .collect();
                ticks.idle_count += counts.iter().skip(3).take(2).sum::<u64>();
                ticks.steal_count += counts.get(7).unwrap_or(&0);
                ticks.total_count += counts.iter().sum::<u64>();
            }
        }
        Ok(ticks)
    }

    /// Returns the share of the time since `earlier` that a hypervisor gave to others.
    pub fn compute_steal_fraction(&self, earlier: &Self) -> f64 {
        let total_count = self.total_count.saturating_sub(earlier.total_count);
        self.steal_count.saturating_sub(earlier.steal_count) as f64 / total_count.max(1) as f64
    }

    /// Returns the mean utilization since `earlier`, from 0 to 1.
    pub fn compute_utilization(&self, earlier: &Self) -> f64 {
        let total_count = self.total_count.saturating_sub(earlier.total_count);
        let idle_count = self.idle_count.saturating_sub(earlier.idle_count);
        total_count.saturating_sub(idle_count) as f64 / total_count.max(1) as f64
    }
}
