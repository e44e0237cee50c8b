//! Where a group's time went: its phases, its samples by condition, and why the slowest were slowest.

use std::{
    collections::BTreeMap,
    fmt::{self, Formatter},
};

use serde::Serialize;

use super::{
    MediaSample, Sample, TimeTotals,
    statistics::{Distribution, compute_fraction, round_figure},
    text::{format_value, write_row, write_shares},
    time_shares::{compute_shares, compute_typical_shares},
};
use crate::plan::Plan;

/// Whether a sample had some condition.
type Condition = fn(&Plan, &Sample) -> bool;

const CONDITIONS: [(&str, Condition); 5] = [
    ("media_on_link", |_, sample| sample.site_media_bytes > 0),
    ("slow_disk", |plan, sample| {
        plan.devices[sample.device_index].has_slow_disk
    }),
    ("overloaded_host", |_, sample| {
        sample.host_load.is_overloaded()
    }),
    ("later_window", |_, sample| sample.window_index > 0),
    ("several_windows", |_, sample| {
        sample
            .end_s
            .is_none_or(|end_s| end_s > sample.start_s + sample.window_length_s)
    }),
];

/// `docs/benchmarks.md` defines each field.
#[derive(Debug, Serialize)]
#[allow(missing_docs)]
pub struct Breakdown {
    pub phases_ms: BTreeMap<String, Percentiles>,
    pub completions_s: BTreeMap<&'static str, Percentiles>,
    pub subsets: BTreeMap<&'static str, Subset>,
}

/// A percentile is `None` if it is infinite.
#[derive(Debug, Serialize)]
#[allow(missing_docs)]
pub struct Percentiles {
    pub count: usize,
    pub p50: Option<f64>,
    pub p90: Option<f64>,
    pub p99: Option<f64>,
    pub max: Option<f64>,
}

/// Some of a group's samples.
#[derive(Debug, Serialize)]
#[allow(missing_docs)]
pub struct Subset {
    pub work_ms: Percentiles,
    pub work_floor_p50_ms: Option<f64>,
    pub work_floor_ratio: Percentiles,
    pub within_target_fraction: Option<f64>,
    pub time_shares: TimeTotals,
    pub condition_fractions: BTreeMap<&'static str, f64>,
    pub last_step_counts: BTreeMap<&'static str, usize>,
}

impl FromIterator<f64> for Percentiles {
    fn from_iter<I: IntoIterator<Item = f64>>(values: I) -> Self {
        let values = Vec::from_iter(values);
        let (count, distribution) = (values.len(), Distribution::from_iter(values));
        let [p50, p90, p99, max] =
            [50, 90, 99, 100].map(|percent| distribution.get_percentile(percent));
        Self {
            count,
            p50,
            p90,
            p99,
            max,
        }
    }
}

impl Breakdown {
    /// Analyzes the samples of one group.
    pub(super) fn new(
        plan: &Plan,
        mut samples: Vec<&Sample>,
        media_samples: Vec<&MediaSample>,
    ) -> Self {
        samples.retain(|sample| !sample.is_overlapping && !sample.is_truncated);
        let mut phases = BTreeMap::<&str, Vec<f64>>::new();
        for sample in &samples {
            let whole = [
                ("work", sample.get_work_ms()),
                ("work_floor", sample.work_floor_ms),
            ];
            let wait = sample
                .first_packet_ms
                .map(|time_ms| ("before_first_packet", time_ms));
            for (name, time_ms) in sample.iter_stages().chain(whole).chain(wait) {
                phases.entry(name).or_default().push(time_ms);
            }
        }

        let first_samples = || samples.iter().filter(|sample| sample.window_index == 0);
        let first_media_samples = || {
            let device_samples =
                media_samples.chunk_by(|left, right| left.device_index == right.device_index);
            device_samples
                .map(|samples| samples[0])
                .filter(|sample| !sample.is_truncated)
        };
        let completions_s = [
            (
                "first_window",
                first_samples().map(|sample| sample.start_s).collect(),
            ),
            (
                "first_work_limit",
                first_samples()
                    .map(|sample| sample.start_s + sample.work_floor_ms / 1000.0)
                    .collect(),
            ),
            (
                "first_work",
                first_samples()
                    .map(|sample| sample.end_s.unwrap_or(f64::INFINITY))
                    .collect(),
            ),
            (
                "first_media",
                first_media_samples()
                    .map(|sample| sample.end_s.unwrap_or(f64::INFINITY))
                    .collect(),
            ),
        ];

        let select = |has_media: bool, has_slow_disk: bool| {
            let flags = |sample: &Sample| [0, 1, 2].map(|index| CONDITIONS[index].1(plan, sample));
            Vec::from_iter(
                samples
                    .iter()
                    .copied()
                    .filter(|sample| flags(sample) == [has_media, has_slow_disk, false]),
            )
        };
        let select_tail = |get_value: fn(&Sample) -> f64| {
            let mut samples = samples.clone();
            samples.sort_by(|left, right| get_value(right).total_cmp(&get_value(left)));
            samples.truncate(samples.len().div_ceil(100));
            samples
        };
        let overloaded = samples
            .iter()
            .copied()
            .filter(|sample| sample.host_load.is_overloaded());
        let subsets = [
            ("all", samples.clone(), false),
            ("first_window", first_samples().copied().collect(), false),
            ("neither", select(false, false), false),
            ("only_media", select(true, false), false),
            ("only_slow_disk", select(false, true), false),
            ("media_and_slow_disk", select(true, true), false),
            ("overloaded_host", overloaded.collect(), false),
            ("tail_by_time", select_tail(Sample::get_work_ms), true),
            (
                "tail_by_ratio",
                select_tail(|sample| sample.get_work_ms() / sample.work_floor_ms),
                true,
            ),
        ];
        let subsets = subsets
            .into_iter()
            .filter(|(_, samples, _)| !samples.is_empty());
        Self {
            phases_ms: phases
                .into_iter()
                .map(|(name, times)| (name.to_owned(), times.into_iter().collect()))
                .collect(),
            completions_s: completions_s.into(),
            subsets: subsets
                .map(|(name, samples, is_tail)| (name, Subset::new(plan, &samples, is_tail)))
                .collect(),
        }
    }

    /// Writes the tables of the group `name`.
    pub(super) fn write_tables(&self, formatter: &mut Formatter<'_>, name: &str) -> fmt::Result {
        let titles = ["samples", "p50", "p90", "p99", "last"].map(String::from);
        write_row(
            formatter,
            &format!("\n{:<33}", format!("{name}: online ms")),
            titles.clone(),
        )?;
        let mut phases = Vec::from_iter(&self.phases_ms);
        phases.sort_by(|left, right| {
            left.1
                .p50
                .unwrap_or(f64::MAX)
                .total_cmp(&right.1.p50.unwrap_or(f64::MAX))
        });
        for (phase, percentiles) in phases {
            write_row(
                formatter,
                &phase.escape_debug().to_string(),
                percentiles.format_cells(0),
            )?;
        }
        write_row(
            formatter,
            &format!("{name}: s since time 0"),
            titles.clone(),
        )?;
        for (step, percentiles) in &self.completions_s {
            write_row(formatter, step, percentiles.format_cells(1))?;
        }
        let ratio_titles =
            ["floor p50", "/floor 50", "/floor 90", "/floor 99", "target"].map(String::from);
        write_row(
            formatter,
            &format!("{name}: work ms"),
            titles.into_iter().chain(ratio_titles),
        )?;
        for (title, subset) in &self.subsets {
            let Percentiles { p50, p90, p99, .. } = subset.work_floor_ratio;
            let ratios =
                [p50, p90, p99, subset.within_target_fraction].map(|ratio| format_value(ratio, 2));
            let floor = [format_value(subset.work_floor_p50_ms, 0)];
            write_row(
                formatter,
                title,
                subset.work_ms.format_cells(0).chain(floor).chain(ratios),
            )?;
        }
        for (title, subset) in &self.subsets {
            write_shares(formatter, &format!("{title} time"), &subset.time_shares)?;
            writeln!(
                formatter,
                "{title} conditions: {:.2?}; last step: {:?}",
                subset.condition_fractions, subset.last_step_counts
            )?;
        }
        Ok(())
    }
}

impl Percentiles {
    pub(super) fn format_cells(&self, decimal_count: usize) -> impl Iterator<Item = String> {
        let values = [self.p50, self.p90, self.p99, self.max]
            .map(|value| format_value(value, decimal_count));
        [self.count.to_string()].into_iter().chain(values)
    }
}

impl Subset {
    fn new(plan: &Plan, samples: &[&Sample], is_tail: bool) -> Self {
        let mut last_step_counts = BTreeMap::new();
        for sample in samples {
            *last_step_counts
                .entry(find_last_step(plan, sample))
                .or_default() += 1;
        }
        let compute_condition = |(name, condition): (&'static str, Condition)| {
            let fraction = compute_fraction(samples.iter().map(|sample| condition(plan, sample)));
            (name, round_figure(fraction.unwrap_or(0.0)))
        };
        Self {
            work_ms: samples.iter().map(|sample| sample.get_work_ms()).collect(),
            work_floor_p50_ms: Distribution::from_iter(
                samples.iter().map(|sample| sample.work_floor_ms),
            )
            .get_p50(),
            work_floor_ratio: samples
                .iter()
                .map(|sample| sample.get_work_ms() / sample.work_floor_ms)
                .collect(),
            within_target_fraction: compute_fraction(
                samples.iter().map(|sample| sample.is_within_target()),
            ),
            time_shares: match is_tail {
                true => compute_shares(samples.iter().map(|sample| &sample.time_ms)),
                false => compute_typical_shares(samples),
            },
            condition_fractions: CONDITIONS.map(compute_condition).into(),
            last_step_counts,
        }
    }
}

/// Returns what ended the work time of `sample`, or what it still waited for.
fn find_last_step(plan: &Plan, sample: &Sample) -> &'static str {
    let changes = sample.document_changes.iter().map(|change| {
        let name = match (change.is_upload, plan.documents[change.document_index].kind) {
            (true, _) => "document_upload",
            (false, crate::documents::DocumentKind::Dataset(_)) => "dataset_download",
            (false, _) => "document_download",
        };
        (name, change.elapsed_ms)
    });
    let checkout = (sample.checkout_file_count > 0).then_some(("checkout", sample.checkout_ms));
    let steps = changes
        .chain(checkout)
        .chain([("operations", sample.sync_ms)]);
    let steps = steps.map(|(name, time_ms)| (name, time_ms.unwrap_or(f64::INFINITY)));
    steps
        .max_by(|left, right| left.1.total_cmp(&right.1))
        .expect("every sample has operations")
        .0
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Workload;

    #[test]
    fn the_tail_names_its_conditions_and_last_step() {
        let plan = Plan::new(Workload::parse("", &[]).unwrap());
        let samples = Vec::from_iter((1..=200).map(|rank| {
            Sample {
                sync_ms: Some(1.0),
                checkout_file_count: usize::from(rank > 198),
                checkout_ms: Some(f64::from(rank)),
                work_ms: Some(f64::from(rank)),
                work_floor_ms: 1.0,
                site_media_bytes: u64::from(rank > 199),
                time_ms: [(
                    if rank > 180 { "timer" } else { "disk" }.to_owned(),
                    f64::from(rank),
                )]
                .into(),
                ..Sample::default()
            }
        }));
        let breakdown = Breakdown::new(&plan, samples.iter().collect(), Vec::new());
        let (work, tail) = (
            &breakdown.phases_ms["work"],
            &breakdown.subsets["tail_by_time"],
        );
        assert_eq!(
            [work.p50, work.p90, work.max],
            [100.0, 180.0, 200.0].map(Some)
        );
        assert_eq!(
            breakdown.subsets["all"].time_shares,
            [("disk".to_owned(), 1.0)].into()
        );
        assert_eq!(tail.time_shares, [("timer".to_owned(), 1.0)].into());
        assert_eq!(tail.last_step_counts, [("checkout", 2)].into());
        assert_eq!(tail.condition_fractions["media_on_link"], 0.5);
    }
}
