//! The work times and media times of named intervals of a run, such as those of its faults.

use std::{
    fmt::{self, Display, Formatter},
    ops::Range,
    str::FromStr,
};

use serde::Serialize;

use super::{
    Record,
    statistics::Distribution,
    text::{format_value, write_row},
};
use crate::plan::Plan;

const COLUMN_TITLES: [&str; 11] = [
    "samples",
    "infinite",
    "work p50",
    "work p99",
    "work max",
    "/floor 50",
    "/floor 99",
    "media",
    "infinite",
    "/floor 50",
    "/floor 99",
];

/// `NAME=FROM..UNTIL`, in seconds since time 0.
#[derive(Clone, Debug)]
pub struct Interval {
    name: String,
    range: Range<f64>,
}

/// The samples that were in progress at any time of one interval.
#[derive(Debug, Serialize)]
pub struct IntervalReport {
    name: String,
    from_s: f64,
    until_s: f64,
    /// Each group that has a sample, and then `all`.
    groups: Vec<IntervalSummary>,
}

/// A percentile is the nearest rank, however few the samples are. It is `None` if it is infinite or has no sample.
#[derive(Debug, Serialize)]
struct IntervalSummary {
    name: String,
    sample_count: usize,
    unfinished_count: usize,
    work_p50_ms: Option<f64>,
    work_p99_ms: Option<f64>,
    work_max_ms: Option<f64>,
    work_floor_ratio_p50: Option<f64>,
    work_floor_ratio_p99: Option<f64>,
    media_sample_count: usize,
    media_unfinished_count: usize,
    media_floor_ratio_p50: Option<f64>,
    media_floor_ratio_p99: Option<f64>,
}

/// Parses `FROM..UNTIL`.
pub fn parse_time_range(text: &str) -> Result<Range<f64>, String> {
    let parse_bounds = |(from, until): (&str, &str)| Some(from.parse().ok()?..until.parse().ok()?);
    let range: Option<Range<f64>> = text.split_once("..").and_then(parse_bounds);
    (range.filter(|range| !range.is_empty()))
        .ok_or_else(|| "expected FROM..UNTIL in seconds, with FROM less than UNTIL".to_owned())
}

/// Returns whether a sample from `start_s` to `end_s` was in progress at any time of `range`.
pub fn is_in_progress(range: &Range<f64>, start_s: f64, end_s: Option<f64>) -> bool {
    start_s < range.end && end_s.is_none_or(|end_s| end_s >= range.start)
}

impl FromStr for Interval {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (name, range) = text.split_once('=').ok_or("expected NAME=FROM..UNTIL")?;
        Ok(Self {
            name: name.to_owned(),
            range: parse_time_range(range)?,
        })
    }
}

impl Interval {
    /// Summarizes the samples of `record`, which follows `plan`.
    pub fn create_report(&self, plan: &Plan, record: &Record) -> IntervalReport {
        let groups = plan.workload.groups.iter().zip(&plan.group_devices);
        let groups = groups.map(|(group, devices)| (group.name.as_str(), devices.clone()));
        let summaries = (groups.chain([("all", 0..plan.devices.len())]))
            .map(|(name, devices)| self.summarize_devices(name, devices, record));
        IntervalReport {
            name: self.name.clone(),
            from_s: self.range.start,
            until_s: self.range.end,
            groups: summaries
                .filter(|summary| summary.sample_count + summary.media_sample_count > 0)
                .collect(),
        }
    }

    fn summarize_devices(
        &self,
        name: &str,
        devices: Range<usize>,
        record: &Record,
    ) -> IntervalSummary {
        let is_selected = |device_index, start_s, end_s| {
            devices.contains(&device_index) && is_in_progress(&self.range, start_s, end_s)
        };
        let samples = Vec::from_iter(record.samples.iter().filter(|sample| {
            !sample.is_overlapping
                && !sample.is_truncated
                && is_selected(sample.device_index, sample.start_s, sample.end_s)
        }));
        let media = Vec::from_iter(record.media_samples.iter().filter(|sample| {
            !sample.is_truncated && is_selected(sample.device_index, sample.start_s, sample.end_s)
        }));
        let times = Distribution::from_iter(samples.iter().map(|sample| sample.get_work_ms()));
        let ratios = (samples.iter()).map(|sample| sample.get_work_ms() / sample.work_floor_ms);
        let media_ratios =
            (media.iter()).map(|sample| sample.media_ms.unwrap_or(f64::INFINITY) / sample.floor_ms);
        let (ratios, media_ratios): (Distribution, Distribution) =
            (ratios.collect(), media_ratios.collect());
        IntervalSummary {
            name: name.to_owned(),
            sample_count: samples.len(),
            unfinished_count: (samples.iter().filter(|sample| sample.work_ms.is_none())).count(),
            work_p50_ms: times.get_p50(),
            work_p99_ms: times.get_percentile(99),
            work_max_ms: times.get_max(),
            work_floor_ratio_p50: ratios.get_p50(),
            work_floor_ratio_p99: ratios.get_percentile(99),
            media_sample_count: media.len(),
            media_unfinished_count: (media.iter().filter(|sample| sample.media_ms.is_none()))
                .count(),
            media_floor_ratio_p50: media_ratios.get_p50(),
            media_floor_ratio_p99: media_ratios.get_percentile(99),
        }
    }
}

impl Display for IntervalReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let (name, from_s, until_s) = (self.name.escape_debug(), self.from_s, self.until_s);
        let title = format!("{name}, {from_s} to {until_s} s");
        write_row(formatter, &title, COLUMN_TITLES.map(String::from))?;
        for summary in &self.groups {
            let cells = [
                summary.sample_count.to_string(),
                summary.unfinished_count.to_string(),
                format_value(summary.work_p50_ms, 0),
                format_value(summary.work_p99_ms, 0),
                format_value(summary.work_max_ms, 0),
                format_value(summary.work_floor_ratio_p50, 2),
                format_value(summary.work_floor_ratio_p99, 2),
                summary.media_sample_count.to_string(),
                summary.media_unfinished_count.to_string(),
                format_value(summary.media_floor_ratio_p50, 2),
                format_value(summary.media_floor_ratio_p99, 2),
            ];
            write_row(formatter, &summary.name.escape_debug().to_string(), cells)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{report::Sample, workload::Workload};

    #[test]
    fn interval_has_the_samples_that_overlap_it_and_its_p99_is_a_rank() {
        let text =
            "[[group]]\nname = 'a'\ndevice_count = 1\n[[group]]\nname = 'b'\ndevice_count = 1";
        let plan = Plan::new(Workload::parse(text, &[]).unwrap());
        let create_sample = |device_index, start_s: f64, work_ms: Option<f64>| Sample {
            device_index,
            start_s,
            end_s: work_ms.map(|work_ms| start_s + work_ms / 1000.0),
            work_ms,
            work_floor_ms: 10.0,
            ..Sample::default()
        };
        let inside = (1..=200).map(|index| create_sample(0, 15.0, Some(index.into())));
        let others = [
            (1.0, Some(1000.0)),
            (9.0, Some(2000.0)),
            (5.0, None),
            (20.0, None),
        ];
        let others = others.map(|(start_s, work_ms)| create_sample(1, start_s, work_ms));
        let record = Record {
            samples: inside.chain(others).collect(),
            ..Record::default()
        };
        let interval: Interval = "kill=10..20".parse().unwrap();
        let groups = interval.create_report(&plan, &record).groups.into_iter();
        let figures = groups.map(|group| (group.sample_count, group.work_p99_ms));
        let expected = [(200, Some(198.0)), (2, None), (202, Some(200.0))];
        assert_eq!(Vec::from_iter(figures), expected);
        for text in ["10..20", "a=20..10", "a=10", "a=NaN..1"] {
            assert!(text.parse::<Interval>().is_err(), "{text}");
        }
    }
}
