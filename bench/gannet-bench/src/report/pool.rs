//! Pools the samples of several runs, which may have different seeds.

use std::{
    collections::BTreeMap,
    fmt::{self, Display, Formatter},
};

use serde::Serialize;

use super::{
    DeviceTraffic, MediaSample, Record, Sample, Summary, samples::summarize_samples,
    text::write_work_table,
};
use crate::plan::Plan;

/// The figures of several runs together.
#[derive(Debug, Serialize)]
pub struct PooledReport {
    /// The summary of each connecting group, by name.
    pub groups: BTreeMap<String, Summary>,
    /// The figures of each run that do not pool.
    pub runs: Vec<RunFigures>,
}

/// What [`Report`](super::Report) states under the same names.
#[derive(Debug, Serialize)]
#[allow(missing_docs)]
pub struct RunFigures {
    pub seed: u64,
    pub are_timings_valid: bool,
    pub relay_cpu_seconds: f64,
    pub device_cpu_seconds: f64,
    pub violations: usize,
}

impl PooledReport {
    /// Pools `records`, each of which is a whole run.
    pub fn new(records: &[Record]) -> Self {
        let mut groups =
            BTreeMap::<&str, (Vec<&Sample>, Vec<&DeviceTraffic>, Vec<&MediaSample>)>::new();
        let mut runs = Vec::new();
        for record in records {
            let plan = Plan::new(record.workload.clone());
            let get_name = |device_index: usize| {
                record.workload.groups[plan.devices[device_index].group_index]
                    .name
                    .as_str()
            };
            for sample in &record.samples {
                groups
                    .entry(get_name(sample.device_index))
                    .or_default()
                    .0
                    .push(sample);
            }
            for traffic in &record.traffic {
                groups
                    .entry(get_name(traffic.device_index))
                    .or_default()
                    .1
                    .push(traffic);
            }
            for sample in &record.media_samples {
                groups
                    .entry(get_name(sample.device_index))
                    .or_default()
                    .2
                    .push(sample);
            }
            let report = record.create_report(&plan);
            runs.push(RunFigures {
                seed: report.seed,
                are_timings_valid: report.are_timings_valid,
                relay_cpu_seconds: report.relay.relay_cpu_seconds,
                device_cpu_seconds: report.conditions.device_cpu_seconds,
                violations: report.violations,
            });
        }
        let groups = groups
            .into_iter()
            .map(|(name, (samples, traffic, media_samples))| {
                (
                    name.to_owned(),
                    summarize_samples(samples, media_samples, traffic),
                )
            });
        Self {
            groups: groups.collect(),
            runs,
        }
    }
}

impl Display for PooledReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write_work_table(formatter, &Vec::from_iter(&self.groups))?;
        for run in &self.runs {
            let validity = if run.are_timings_valid {
                "valid"
            } else {
                "INVALID"
            };
            writeln!(
                formatter,
                "seed {}: timings {validity}, relay {:.2} CPU s, devices {:.1} CPU s, {} violations",
                run.seed, run.relay_cpu_seconds, run.device_cpu_seconds, run.violations
            )?;
        }
        Ok(())
    }
}
