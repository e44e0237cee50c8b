//! The load on a host during the measured phase: its cores, stolen time, and the generator's busiest thread.

use std::{collections::HashMap, fs, io, ops::Range, time::Instant};

use serde::{Deserialize, Serialize};

use super::cores::CoreTicks;

/// The number of seconds over which the limits apply, and between two readings of the threads.
const PERIOD_S: usize = 5;
/// Timings are invalid above this utilization of the cores outside the relay...
const MAX_CORE_UTILIZATION: f64 = 0.8;
/// ...or if a hypervisor took more than this share of any of the cores' time...
const MAX_STEAL_FRACTION: f64 = 0.1;
/// ...or if one thread of the generator ran for more than this share of the time.
const MAX_THREAD_UTILIZATION: f64 = 0.9;

/// The load in each second of the measured phase, in percent.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct HostLoad {
    /// The utilization of the cores outside the relay.
    pub core_percents: Vec<u8>,
    /// The stolen share of the time of all cores of the run.
    pub steal_percents: Vec<u8>,
    /// The utilization of the generator's busiest thread.
    pub thread_percents: Vec<u8>,
    /// The name of the thread with the highest of those values.
    pub busiest_thread_name: String,
}

/// The load of a period, from 0 to 1.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
#[allow(missing_docs)]
pub struct Load {
    pub core_utilization: f64,
    pub steal_fraction: f64,
    pub thread_utilization: f64,
}

/// Records a [`HostLoad`].
pub struct LoadMonitor {
    /// What was recorded so far.
    pub load: HostLoad,
    /// The cores outside the relay, and all cores.
    core_sets: [Vec<usize>; 2],
    ticks: [CoreTicks; 2],
    /// When the threads were last read, and their CPU time then in nanoseconds.
    threads: (Instant, HashMap<String, u64>),
}

impl LoadMonitor {
    /// Starts the first second.
    pub fn start(other_cores: &[usize], relay_cores: &[usize]) -> io::Result<Self> {
        let core_sets = [other_cores.to_vec(), [other_cores, relay_cores].concat()];
        Ok(Self {
            load: HostLoad::default(),
            ticks: [
                CoreTicks::read(&core_sets[0])?,
                CoreTicks::read(&core_sets[1])?,
            ],
            core_sets,
            threads: (Instant::now(), read_thread_times()?),
        })
    }

    /// Ends a second, or with `is_last` the last part of one.
    pub fn record_second(&mut self, is_last: bool) -> io::Result<()> {
        let convert = |fraction: f64| (fraction * 100.0).round().min(100.0) as u8;
        let ticks = [
            CoreTicks::read(&self.core_sets[0])?,
            CoreTicks::read(&self.core_sets[1])?,
        ];
        let load = &mut self.load;
        load.core_percents
            .push(convert(ticks[0].compute_utilization(&self.ticks[0])));
        load.steal_percents
            .push(convert(ticks[1].compute_steal_fraction(&self.ticks[1])));
        self.ticks = ticks;
        if !is_last && !load.core_percents.len().is_multiple_of(PERIOD_S) {
            return Ok(());
        }
        let (start, earlier_times) =
            std::mem::replace(&mut self.threads, (Instant::now(), read_thread_times()?));
        let times = self.threads.1.iter();
        let busiest = times.map(|(id, time_ns)| {
            (
                time_ns.saturating_sub(*earlier_times.get(id).unwrap_or(&0)),
                id,
            )
        });
        let (time_ns, id) = busiest.max().expect("this thread exists");
        let percent = convert(time_ns as f64 / start.elapsed().as_nanos() as f64);
        if load
            .thread_percents
            .iter()
            .all(|&earlier| earlier < percent)
        {
            let name = fs::read_to_string(format!("/proc/self/task/{id}/comm"));
            load.busiest_thread_name = name.unwrap_or_default().trim().to_owned();
        }
        load.thread_percents
            .resize(load.core_percents.len(), percent);
        Ok(())
    }
}

impl HostLoad {
    /// Returns the mean load of the seconds that `period_s` touches.
    pub fn compute_mean(&self, period_s: Range<f64>) -> Load {
        let compute = |percents: &[u8]| {
            let end = (period_s.end.ceil() as usize).min(percents.len());
            let percents = &percents[(period_s.start as usize).min(end)..end];
            percents
                .iter()
                .map(|&percent| f64::from(percent))
                .sum::<f64>()
                / 100.0
                / percents.len().max(1) as f64
        };
        Load {
            core_utilization: compute(&self.core_percents),
            steal_fraction: compute(&self.steal_percents),
            thread_utilization: compute(&self.thread_percents),
        }
    }

    /// Returns the highest mean of each figure in any 5 s. A shorter phase is averaged as a whole.
    pub fn find_peak(&self) -> Load {
        let starts = 0..=self.core_percents.len().saturating_sub(PERIOD_S);
        let loads = starts.map(|start| self.compute_mean(start as f64..(start + PERIOD_S) as f64));
        loads.fold(Load::default(), |peak, load| Load {
            core_utilization: peak.core_utilization.max(load.core_utilization),
            steal_fraction: peak.steal_fraction.max(load.steal_fraction),
            thread_utilization: peak.thread_utilization.max(load.thread_utilization),
        })
    }
}

impl Load {
    /// Returns whether the host, and not the product, may have set the times.
    pub fn is_overloaded(&self) -> bool {
        self.core_utilization > MAX_CORE_UTILIZATION
            || self.steal_fraction > MAX_STEAL_FRACTION
            || self.thread_utilization > MAX_THREAD_UTILIZATION
    }
}

/// Returns the CPU time of each thread of this process in nanoseconds, by its id.
fn read_thread_times() -> io::Result<HashMap<String, u64>> {
    let tick_ns = 1_000_000_000 / rustix::param::clock_ticks_per_second();
    let read_time = |entry: fs::DirEntry| {
        // A thread may have ended since the directory was read.
        let text = fs::read_to_string(entry.path().join("stat")).ok()?;
        let fields = text.rsplit_once(')')?.1.split_whitespace();
        let tick_count: u64 = fields
            .skip(11)
            .take(2)
            .filter_map(|field| field.parse::<u64>().ok())
            .sum();
        Some((entry.file_name().into_string().ok()?, tick_count * tick_ns))
    };
    Ok(fs::read_dir("/proc/self/task")?
        .flatten()
        .filter_map(read_time)
        .collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_thread_or_stolen_time_in_any_period_is_an_overload() {
        let create_percents = |peak| [vec![0; 7], vec![peak; 5], vec![0; 9]].concat();
        let is_overloaded = |core, steal, thread| {
            let load = HostLoad {
                core_percents: create_percents(core),
                steal_percents: create_percents(steal),
                thread_percents: create_percents(thread),
                ..HostLoad::default()
            };
            assert!(!load.compute_mean(0.5..6.5).is_overloaded());
            load.find_peak().is_overloaded()
        };
        assert!(!is_overloaded(79, 9, 89));
        assert!(is_overloaded(81, 0, 0) && is_overloaded(0, 11, 0) && is_overloaded(0, 0, 91));
    }

    #[test]
    fn a_thread_is_charged_for_its_cpu_time() {
        let read_clock = || nix::time::ClockId::CLOCK_THREAD_CPUTIME_ID.now().unwrap();
        while std::time::Duration::from(read_clock()).as_millis() < 100 {}
        let id = rustix::thread::gettid().as_raw_pid().to_string();
        assert!(read_thread_times().unwrap()[&id] >= 80_000_000);
    }
}
