//! What a run records, and the report that is derived from one or several hosts' records.

mod breakdown;
mod convergence;
mod evaluation;
mod files;
mod floor;
mod intervals;
mod media;
mod patches;
mod plot;
mod pool;
mod progress;
mod samples;
pub mod statistics;
mod text;
mod time_shares;
mod timeline;
mod violation;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    io::Write,
    ops::Range,
    path::Path,
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

pub use breakdown::{Breakdown, Percentiles};
pub use convergence::{FinalDirectory, FinalState};
pub use files::{FileReport, FileTransfer, SourceTraffic};
pub use intervals::{Interval, IntervalReport, is_in_progress, parse_time_range};
pub use media::{MediaSample, MediaSummary};
pub use patches::PatchSizes;
pub use plot::render_plot;
pub use pool::PooledReport;
pub use progress::{FinalLogs, LogTip, Progress, ProgressEntry, Work};
pub use samples::{DeviceTraffic, DocumentChange, GroupReport, Sample, Summary};
pub use time_shares::compute_relay_shares;
pub use timeline::{Item, OnlinePeriod, Save, TimeTotals, Timeline, add_totals};
pub use violation::{Violation, write_violations};

use crate::{
    plan::Plan,
    system::load::{HostLoad, Load},
    workload::Workload,
};

/// Timings are invalid if a larger share of the transport baseline's packets was late.
const MAX_VALID_BASELINE_LATE_FRACTION: f64 = 0.05;

/// Everything that one host measured. It is saved as `record.json`.
#[derive(Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct Record {
    /// The workload after overrides.
    pub workload: Workload,
    /// The `--set` arguments.
    pub overrides: Vec<String>,
    /// Index of the host.
    pub host_index: usize,
    /// The number of hosts.
    pub host_count: usize,
    /// How the host coped.
    pub conditions: Conditions,
    /// The load on each host, by its index.
    pub host_loads: BTreeMap<usize, HostLoad>,
    /// The relay's resources, if it ran on this host.
    pub relay: RelayFigures,
    /// The number of broken promises.
    pub violation_count: usize,
    /// The first of them.
    pub violations: Vec<Violation>,
    /// The syncs that were stale during a relay's rollback, which are not among them.
    pub stale_sync_count: usize,
    /// The logs of the devices that may have broken one, by their indexes.
    pub device_logs: BTreeMap<usize, String>,
    /// The limits and link properties that were not applied.
    pub not_enforced: BTreeSet<String>,
    /// The errors with which syncs of the measured phase ended, with their counts.
    pub sync_errors: BTreeMap<String, u64>,
    /// The samples.
    pub samples: Vec<Sample>,
    /// The media samples.
    pub media_samples: Vec<MediaSample>,
    /// The observations of each device.
    pub timelines: Vec<Timeline>,
    /// The patches of documents that were measured.
    pub patch_sizes: PatchSizes,
    /// Whether the host has finished its verification.
    pub is_verified: bool,
    /// Whether it combines the records of a run's hosts.
    pub is_merged: bool,
    /// The hosts that gave no record.
    pub lost_host_indexes: Vec<usize>,
    /// The hosts whose record was written before their verification.
    pub unverified_host_indexes: Vec<usize>,
    /// What the hosts that were resumed had done before they lost power.
    pub resumed_hosts: Vec<Progress>,
    /// The same of those lost and unverified hosts whose `progress.jsonl` was given.
    pub lost_hosts: Vec<Progress>,
    /// The traffic of each device.
    pub traffic: Vec<DeviceTraffic>,
    /// The uploads and fetches of files.
    pub file_transfers: Vec<FileTransfer>,
    /// What each holder served.
    pub sources: Vec<SourceTraffic>,
    /// What each device held after verification.
    pub final_states: Vec<FinalState>,
    /// The ends of the logs that they held.
    pub final_logs: FinalLogs,
}

/// The conditions of a run. For several hosts, each field is that of the worst.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[allow(missing_docs)]
pub struct Conditions {
    pub setup_seconds: f64,
    pub is_setup_cached: bool,
    pub measured_seconds: f64,
    /// The highest mean utilization of the cores outside the relay in any 5 s.
    pub max_core_utilization: f64,
    /// The highest share of the cores' time that a hypervisor took in any 5 s.
    #[serde(default)]
    pub max_steal_fraction: f64,
    /// The highest utilization of one of the generator's threads in any 5 s.
    #[serde(default)]
    pub max_thread_utilization: f64,
    /// The name of that thread.
    #[serde(default)]
    pub busiest_thread_name: String,
    /// The longest delay with which the generator opened a window.
    pub max_window_lateness_ms: u64,
    /// The share of packets that the emulator delivered more than 2 ms late.
    pub late_packet_fraction: f64,
    /// Packets that the kernel dropped before the emulator read them.
    pub kernel_drop_count: u64,
    /// The highest resident set size of a full device's `gannet sync`.
    pub device_peak_rss_bytes: u64,
    /// The CPU time of all full devices' syncs and daemons. For several hosts, it is their sum.
    #[serde(default)]
    pub device_cpu_seconds: f64,
    /// The TCP congestion control of the transport baseline; empty if that was skipped.
    #[serde(default)]
    pub baseline_congestion_control: String,
    /// The share of the transport baseline's packets that were late, which would inflate the baseline.
    pub baseline_late_packet_fraction: f64,
}

/// The relay's resources in the measured phase, summed over its restarts.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[allow(missing_docs)]
pub struct RelayFigures {
    pub relay_cpu_seconds: f64,
    pub relay_peak_rss_bytes: u64,
    pub relay_disk_read_bytes: u64,
    pub relay_disk_write_bytes: u64,
    pub relay_disk_usage_bytes: u64,
    /// The time until it accepted connections: with a cold cache, then after each fault.
    pub relay_start_ms: Vec<f64>,
    /// The time of its connections by cause, since its last restart.
    #[serde(default)]
    pub relay_time_shares: TimeTotals,
}

/// The result of a run. `docs/benchmarks.md` defines each field.
#[derive(Debug, Serialize)]
#[allow(missing_docs)]
pub struct Report {
    pub seed: u64,
    pub scale: f64,
    pub overrides: Vec<String>,
    pub host_count: usize,
    pub lost_host_indexes: Vec<usize>,
    pub unverified_host_indexes: Vec<usize>,
    pub resumed_host_indexes: Vec<usize>,
    pub full_device_count: usize,
    pub simulated_device_count: usize,
    pub not_enforced: BTreeSet<String>,
    pub are_timings_valid: bool,
    pub overloaded_host_count: usize,
    pub host_core_utilization: Percentiles,
    pub host_steal_fraction: Percentiles,
    #[serde(flatten)]
    pub conditions: Conditions,
    #[serde(flatten)]
    pub relay: RelayFigures,
    pub groups: Vec<GroupReport>,
    pub intervals: Vec<IntervalReport>,
    pub files: Vec<FileReport>,
    pub sources: Vec<SourceTraffic>,
    pub sync_errors: BTreeMap<String, u64>,
    pub compared_history_count: usize,
    pub checked_work_count: usize,
    pub unchecked_work_count: usize,
    pub stale_sync_count: usize,
    pub violation_descriptions: Vec<String>,
    pub violations: usize,
}

impl Record {
    /// Adds this host's load, and its peaks to the conditions.
    pub fn add_host_load(&mut self, load: HostLoad) {
        let (conditions, peak) = (&mut self.conditions, load.find_peak());
        conditions.max_core_utilization = peak.core_utilization;
        conditions.max_steal_fraction = peak.steal_fraction;
        conditions.max_thread_utilization = peak.thread_utilization;
        conditions
            .busiest_thread_name
            .clone_from(&load.busiest_thread_name);
        for sample in &mut self.samples {
            sample.host_index = self.host_index;
        }
        self.host_loads.insert(self.host_index, load);
    }

    /// Writes the record to `path`, which has the old record or the new one at any time.
    pub fn write_file(&self, path: &Path) -> Result<()> {
        let partial_path = path.with_extension("partial");
        let content = serde_json::to_vec(self)?;
        fs::File::create(&partial_path)
            .and_then(|mut file| file.write_all(&content).and_then(|()| file.sync_data()))
            .and_then(|()| fs::rename(partial_path, path))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Measures the patches between any two saves that a relay held or a device uploaded, so that `merge` need not.
    pub fn measure_saved_patches(&mut self, plan: &Plan) -> Result<()> {
        let mut keys = Vec::new();
        for timeline in self.timelines.iter().filter(|_| self.host_count > 1) {
            let mut versions = BTreeMap::<usize, Vec<usize>>::new();
            for save in timeline
                .saves
                .iter()
                .filter(|save| save.window_index < timeline.periods.len())
            {
                if let Item::Version(index, version) = save.item {
                    let earlier = versions.entry(index).or_insert(vec![0]);
                    keys.extend(
                        earlier
                            .iter()
                            .map(|&old_version| (index, old_version, version)),
                    );
                    earlier.push(version);
                }
            }
        }
        self.patch_sizes.measure_patches(plan, keys.into_iter())
    }

    /// Combines the records of the hosts of one run. Up to `max_lost_count` hosts may have none, or no verified one.
    pub fn merge(mut records: Vec<Self>, max_lost_count: usize) -> Result<Self> {
        records.sort_by_key(|record| record.host_index);
        let host_indexes: Vec<usize> = records.iter().map(|record| record.host_index).collect();
        let unverified = records
            .iter()
            .filter(|record| !record.is_verified && record.final_states.is_empty());
        let unverified_host_indexes: Vec<usize> =
            unverified.map(|record| record.host_index).collect();
        let mut records = records.into_iter();
        let mut merged = records.next().context("no record was given")?;
        if merged.is_merged && host_indexes.len() == 1 {
            return Ok(merged);
        }
        merged.is_merged = true;
        merged.lost_host_indexes = (0..merged.host_count)
            .filter(|index| !host_indexes.contains(index))
            .collect();
        merged.unverified_host_indexes = unverified_host_indexes;
        ensure!(
            host_indexes.len() + merged.lost_host_indexes.len() == merged.host_count,
            "expected at most one record from each of {} hosts, got those of hosts {host_indexes:?}",
            merged.host_count,
        );
        ensure!(
            merged.lost_host_indexes.len() + merged.unverified_host_indexes.len() <= max_lost_count,
            "expected one record from each of {} hosts, but hosts {:?} have none and hosts {:?} were not verified; \
             raise --max-lost-hosts to report on the rest",
            merged.host_count,
            merged.lost_host_indexes,
            merged.unverified_host_indexes,
        );
        for record in records {
            ensure!(
                record.workload == merged.workload,
                "hosts {} and {} ran different workloads",
                merged.host_index,
                record.host_index
            );
            merged.conditions.include_host(&record.conditions);
            merged.violation_count += record.violation_count;
            merged.violations.extend(record.violations);
            merged.device_logs.extend(record.device_logs);
            merged.resumed_hosts.extend(record.resumed_hosts);
            merged.final_logs.extend(record.final_logs);
            merged.not_enforced.extend(record.not_enforced);
            for (message, count) in record.sync_errors {
                *merged.sync_errors.entry(message).or_default() += count;
            }
            merged.samples.extend(record.samples);
            merged.host_loads.extend(record.host_loads);
            merged.timelines.extend(record.timelines);
            merged.patch_sizes.add_sizes(record.patch_sizes);
            merged.traffic.extend(record.traffic);
            merged.file_transfers.extend(record.file_transfers);
            merged.sources.extend(record.sources);
            merged.final_states.extend(record.final_states);
        }
        Ok(merged)
    }

    /// Adds what a host had done, unless it was verified.
    pub fn add_lost_host(&mut self, mut progress: Progress) {
        let index = progress.host_index;
        if self.lost_hosts.iter().any(|host| host.host_index == index) {
            return;
        }
        if self.lost_host_indexes.contains(&index) {
            self.violation_count += progress.violations.len();
            self.violations.append(&mut progress.violations);
        } else if !self.unverified_host_indexes.contains(&index) {
            return;
        }
        self.lost_hosts.push(progress);
    }

    /// Stops counting the stale syncs during `rollbacks` as violations.
    pub fn accept_rollbacks(&mut self, rollbacks: &[Range<f64>]) {
        let is_explained = |violation: &mut Violation| violation.is_explained_by(rollbacks);
        let count = self.violations.extract_if(.., is_explained).count();
        self.violation_count -= count;
        self.stale_sync_count += count;
    }

    /// Summarizes the record, which must follow `plan`, and compares the final histories.
    pub fn create_report(&self, plan: &Plan) -> Report {
        let convergence = convergence::check_final_states(plan, self);
        let violations = self.violations.iter().chain(&convergence.violations);
        let full_device_count = self
            .traffic
            .iter()
            .filter(|entry| plan.devices[entry.device_index].is_full)
            .count();
        let loads = || self.host_loads.values();
        let means = || loads().map(|load| load.compute_mean(0.0..f64::INFINITY));
        Report {
            seed: self.workload.seed,
            scale: self.workload.scale,
            overrides: self.overrides.clone(),
            host_count: self.host_count,
            lost_host_indexes: self.lost_host_indexes.clone(),
            unverified_host_indexes: self.unverified_host_indexes.clone(),
            resumed_host_indexes: Vec::from_iter(
                self.resumed_hosts.iter().map(|host| host.host_index),
            ),
            full_device_count,
            simulated_device_count: self.traffic.len() - full_device_count,
            not_enforced: self.not_enforced.clone(),
            are_timings_valid: self.conditions.are_timings_valid(),
            overloaded_host_count: loads()
                .filter(|load| load.find_peak().is_overloaded())
                .count(),
            host_core_utilization: means().map(|mean| mean.core_utilization).collect(),
            host_steal_fraction: means().map(|mean| mean.steal_fraction).collect(),
            conditions: self.conditions.clone(),
            relay: self.relay.clone(),
            groups: samples::summarize_groups(plan, self),
            intervals: Vec::new(),
            files: files::summarize_transfers(plan, &self.file_transfers),
            sources: self.sources.clone(),
            sync_errors: self.sync_errors.clone(),
            compared_history_count: self.final_states.len(),
            checked_work_count: convergence.checked_work_count,
            unchecked_work_count: convergence.unchecked_work_count,
            stale_sync_count: self.stale_sync_count,
            violations: self.violation_count + convergence.violations.len(),
            violation_descriptions: violations.map(ToString::to_string).collect(),
        }
    }
}

impl Conditions {
    fn are_timings_valid(&self) -> bool {
        let peak = Load {
            core_utilization: self.max_core_utilization,
            steal_fraction: self.max_steal_fraction,
            thread_utilization: self.max_thread_utilization,
        };
        !peak.is_overloaded()
            && self.baseline_late_packet_fraction <= MAX_VALID_BASELINE_LATE_FRACTION
    }

    fn include_host(&mut self, other: &Self) {
        self.setup_seconds = self.setup_seconds.max(other.setup_seconds);
        self.is_setup_cached &= other.is_setup_cached;
        self.measured_seconds = self.measured_seconds.max(other.measured_seconds);
        self.max_core_utilization = self.max_core_utilization.max(other.max_core_utilization);
        self.max_steal_fraction = self.max_steal_fraction.max(other.max_steal_fraction);
        if other.max_thread_utilization > self.max_thread_utilization {
            self.max_thread_utilization = other.max_thread_utilization;
            self.busiest_thread_name
                .clone_from(&other.busiest_thread_name);
        }
        self.max_window_lateness_ms = self
            .max_window_lateness_ms
            .max(other.max_window_lateness_ms);
        self.late_packet_fraction = self.late_packet_fraction.max(other.late_packet_fraction);
        self.baseline_late_packet_fraction = self
            .baseline_late_packet_fraction
            .max(other.baseline_late_packet_fraction);
        self.device_cpu_seconds += other.device_cpu_seconds;
        self.kernel_drop_count = self.kernel_drop_count.max(other.kernel_drop_count);
        self.device_peak_rss_bytes = self.device_peak_rss_bytes.max(other.device_peak_rss_bytes);
    }
}
