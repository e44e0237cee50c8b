//! The report as a table for people.

use std::fmt::{self, Display, Formatter};

use super::{Report, Summary, TimeTotals};

const COLUMN_TITLES: [&str; 12] = [
    "samples",
    "1st win",
    "target",
    "push p99",
    "sync p50",
    "sync p99",
    "base p99",
    "/floor 50",
    "/floor 99",
    "/base 50",
    "/base 99",
    "wire/floor",
];

const WORK_COLUMN_TITLES: [&str; 11] = [
    "samples",
    "work p50",
    "work p99",
    "floor p99",
    "/floor 50",
    "/floor 99",
    "target",
    "outliers",
    "wire/floor",
    "start p99",
    "TCP limit",
];

const MEDIA_COLUMN_TITLES: [&str; 11] = [
    "samples",
    "truncated",
    "infinite",
    "floor p50",
    "p50",
    "p90",
    "p99",
    "/floor 50",
    "/floor 90",
    "/floor 99",
    "1st win",
];

/// The alternate form starts with the breakdown of each group.
impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let (conditions, relay) = (&self.conditions, &self.relay);
        for group in self
            .groups
            .iter()
            .filter(|_| formatter.alternate())
            .collect::<Vec<_>>()
        {
            group
                .breakdown
                .write_tables(formatter, &group.name.escape_debug().to_string())?;
        }
        writeln!(
            formatter,
            "scale {}, {} full and {} simulated devices, overrides {:?}; setup {:.1} s, measured {:.1} s",
            self.scale,
            self.full_device_count,
            self.simulated_device_count,
            self.overrides,
            conditions.setup_seconds,
            conditions.measured_seconds,
        )?;
        write_row(
            formatter,
            "times in ms; * p99 is the maximum",
            COLUMN_TITLES.map(String::from),
        )?;
        for group in &self.groups {
            for (kind, summary) in [("full", &group.full), ("simulated", &group.simulated)] {
                if let Some(summary) = summary {
                    write_row(
                        formatter,
                        &format!("{} ({kind})", group.name.escape_debug()),
                        format_cells(summary),
                    )?;
                }
            }
        }
        let groups = self
            .groups
            .iter()
            .filter_map(|group| Some((&group.name, group.full.as_ref()?)));
        let groups = groups.filter(|(_, summary)| {
            summary.patch_bytes + summary.media.media_sample_count as u64 > 0
                || summary.first_packet_p99_ms.is_some()
        });
        write_work_table(formatter, &Vec::from_iter(groups))?;
        (self.intervals.iter()).try_for_each(|interval| interval.fmt(formatter))?;
        for files in &self.files {
            writeln!(
                formatter,
                "{} {}: {} of {} files, {} bytes, p50 {} s, max {} s",
                files.group.escape_debug(),
                files.direction,
                files.completed_count,
                files.transfer_count,
                files.file_bytes,
                format_value(files.elapsed_p50_s, 1),
                format_value(files.elapsed_max_s, 1),
            )?;
            if let Some(fraction) = files.holder_capacity_fraction {
                writeln!(
                    formatter,
                    "{:.1}% of the honest holders' capacity carried file content",
                    fraction * 100.0
                )?;
            }
        }
        for source in self.sources.iter().filter(|source| source.served_bytes > 0) {
            writeln!(
                formatter,
                "holder {}: served {} bytes, {} repeated, {} corrupt",
                source.device_index,
                source.served_bytes,
                source.repeated_bytes,
                source.corrupt_bytes,
            )?;
        }
        writeln!(
            formatter,
            "relay: {:.2} CPU s, peak RSS {} MB, read {} MB, wrote {} MB, disk {} MB, starts {:.0?} ms; devices: {:.1} CPU s, peak RSS {} MB",
            relay.relay_cpu_seconds,
            relay.relay_peak_rss_bytes / 1_000_000,
            relay.relay_disk_read_bytes / 1_000_000,
            relay.relay_disk_write_bytes / 1_000_000,
            relay.relay_disk_usage_bytes / 1_000_000,
            relay.relay_start_ms,
            conditions.device_cpu_seconds,
            conditions.device_peak_rss_bytes / 1_000_000,
        )?;
        write_shares(
            formatter,
            "relay's connection time",
            &relay.relay_time_shares,
        )?;
        writeln!(
            formatter,
            "timings {}: core utilization up to {:.0}%, stolen time up to {:.0}%, thread {:?} up to {:.0}%, windows up to {} ms late, {:.2}% of packets late ({:.2}% in the baseline)",
            if self.are_timings_valid {
                "valid"
            } else {
                "INVALID"
            },
            conditions.max_core_utilization * 100.0,
            conditions.max_steal_fraction * 100.0,
            conditions.busiest_thread_name,
            conditions.max_thread_utilization * 100.0,
            conditions.max_window_lateness_ms,
            conditions.late_packet_fraction * 100.0,
            conditions.baseline_late_packet_fraction * 100.0,
        )?;
        if self.host_count > 1 {
            let title = format!("{} hosts overloaded; means", self.overloaded_host_count);
            write_row(
                formatter,
                &title,
                ["hosts", "p50", "p90", "p99", "max"].map(String::from),
            )?;
            write_row(
                formatter,
                "core utilization",
                self.host_core_utilization.format_cells(3),
            )?;
            write_row(
                formatter,
                "stolen time",
                self.host_steal_fraction.format_cells(3),
            )?;
        }
        for (title, indexes) in [
            ("lost", &self.lost_host_indexes),
            ("not verified", &self.unverified_host_indexes),
            ("resumed", &self.resumed_host_indexes),
        ] {
            if !indexes.is_empty() {
                writeln!(formatter, "hosts {title}: {indexes:?}")?;
            }
        }
        if self.checked_work_count + self.unchecked_work_count > 0 {
            writeln!(
                formatter,
                "{} saves of those hosts were checked; no verified device must have {} others",
                self.checked_work_count, self.unchecked_work_count
            )?;
        }
        if self.stale_sync_count > 0 {
            let count = self.stale_sync_count;
            writeln!(formatter, "{count} syncs were stale during a rollback")?;
        }
        for item in &self.not_enforced {
            writeln!(formatter, "not enforced: {item}")?;
        }
        for (message, count) in &self.sync_errors {
            writeln!(formatter, "{count} syncs ended with: {message}")?;
        }
        for description in &self.violation_descriptions {
            writeln!(formatter, "violation: {description}")?;
        }
        write!(
            formatter,
            "{} violations; {} histories compared",
            self.violations, self.compared_history_count
        )
    }
}

/// Writes the work times of `groups`, and the median time of each of their stages.
pub(super) fn write_work_table(
    formatter: &mut Formatter<'_>,
    groups: &[(&String, &Summary)],
) -> fmt::Result {
    if groups.is_empty() {
        return Ok(());
    }
    write_row(
        formatter,
        "with documents, full devices",
        WORK_COLUMN_TITLES.map(String::from),
    )?;
    for (name, summary) in groups {
        write_row(
            formatter,
            &name.escape_debug().to_string(),
            format_work_cells(summary),
        )?;
    }
    for (name, summary) in groups {
        let mut stages = Vec::from_iter(&summary.stage_p50_ms);
        stages.sort_by(|left, right| left.1.total_cmp(right.1));
        let cells = stages
            .iter()
            .map(|(stage, time_ms)| format!("{} {time_ms:.0}", stage.escape_debug()));
        writeln!(
            formatter,
            "{} stages, p50: {}",
            name.escape_debug(),
            Vec::from_iter(cells).join(", ")
        )?;
        write_shares(
            formatter,
            &format!("{} work time, fastest 90%", name.escape_debug()),
            &summary.time_shares,
        )?;
    }
    write_media_table(formatter, groups)
}

fn write_media_table(formatter: &mut Formatter<'_>, groups: &[(&String, &Summary)]) -> fmt::Result {
    let groups = groups
        .iter()
        .map(|(name, summary)| (name.escape_debug().to_string(), &summary.media));
    let groups = Vec::from_iter(
        groups.filter(|(_, media)| media.media_sample_count + media.media_truncated_count > 0),
    );
    if !groups.is_empty() {
        write_row(
            formatter,
            "media time",
            MEDIA_COLUMN_TITLES.map(String::from),
        )?;
    }
    for (name, media) in &groups {
        let counts = [
            media.media_sample_count,
            media.media_truncated_count,
            media.media_unfinished_count,
        ];
        let times = [
            media.media_floor_p50_ms,
            media.media_p50_ms,
            media.media_p90_ms,
            media.media_p99_ms,
        ];
        let ratios = [
            media.media_floor_ratio_p50,
            media.media_floor_ratio_p90,
            media.media_floor_ratio_p99,
            media.media_first_window_fraction,
        ];
        let cells = (counts.iter().map(usize::to_string))
            .chain(times.map(|time_ms| format_value(time_ms, 0)))
            .chain(ratios.map(|ratio| format_value(ratio, 2)));
        write_row(formatter, name, cells)?;
    }
    groups.iter().try_for_each(|(name, media)| {
        write_shares(
            formatter,
            &format!("{name} media time"),
            &media.media_time_shares,
        )
    })
}

/// Writes the shares of at least 0.5%, the largest first.
pub(super) fn write_shares(
    formatter: &mut Formatter<'_>,
    title: &str,
    shares: &TimeTotals,
) -> fmt::Result {
    let mut shares = Vec::from_iter(shares.iter().filter(|(_, share)| **share >= 0.005));
    shares.sort_by(|left, right| right.1.total_cmp(left.1));
    let cells = shares
        .iter()
        .map(|(cause, share)| format!("{} {:.0}%", cause.escape_debug(), **share * 100.0));
    match shares.is_empty() {
        true => Ok(()),
        false => writeln!(formatter, "{title}: {}", Vec::from_iter(cells).join(", ")),
    }
}

pub(super) fn write_row(
    formatter: &mut Formatter<'_>,
    title: &str,
    cells: impl IntoIterator<Item = String>,
) -> fmt::Result {
    write!(formatter, "{title:<33}")?;
    cells
        .into_iter()
        .try_for_each(|cell| write!(formatter, " {cell:>9}"))?;
    writeln!(formatter)
}

fn format_cells(summary: &Summary) -> [String; COLUMN_TITLES.len()] {
    [
        format_sample_count(summary),
        format_value(summary.first_window_fraction, 4),
        format_value(summary.within_target_fraction, 3),
        format_value(summary.push_p99_ms, 0),
        format_value(summary.sync_p50_ms, 0),
        format_value(summary.sync_p99_ms, 0),
        format_value(summary.baseline_p99_ms, 0),
        format_value(summary.floor_ratio_p50, 2),
        format_value(summary.floor_ratio_p99, 2),
        format_value(summary.baseline_ratio_p50, 2),
        format_value(summary.baseline_ratio_p99, 2),
        format_wire_ratio(summary),
    ]
}

fn format_work_cells(summary: &Summary) -> [String; WORK_COLUMN_TITLES.len()] {
    [
        format_sample_count(summary),
        format_value(summary.work_p50_ms, 0),
        format_value(summary.work_p99_ms, 0),
        format_value(summary.work_floor_p99_ms, 0),
        format_value(summary.work_floor_ratio_p50, 2),
        format_value(summary.work_floor_ratio_p99, 2),
        format_value(summary.work_within_target_fraction, 3),
        summary.work_outlier_count.to_string(),
        format_wire_ratio(summary),
        format_value(summary.first_packet_p99_ms, 0),
        format_value(summary.stream_limit_ms, 0),
    ]
}

fn format_sample_count(summary: &Summary) -> String {
    let mark = if summary.is_p99_maximum { "*" } else { "" };
    format!("{}{mark}", summary.sample_count)
}

fn format_wire_ratio(summary: &Summary) -> String {
    let needed_bytes = summary.floor_bytes + summary.patch_bytes + summary.file_bytes;
    let ratio = summary.wire_bytes as f64 / needed_bytes as f64;
    format_value((summary.wire_bytes > 0).then_some(ratio), 2)
}

pub(super) fn format_value(value: Option<f64>, decimal_count: usize) -> String {
    value.map_or("-".to_owned(), |value| format!("{value:.decimal_count$}"))
}
