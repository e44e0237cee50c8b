//! Sync samples and their summary per group.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{
    Breakdown, MediaSample, MediaSummary, Record, TimeTotals,
    media::summarize_media,
    patches::PatchKey,
    statistics::{Distribution, MIN_P99_SAMPLE_COUNT, compute_fraction},
    time_shares::compute_typical_shares,
};
use crate::{plan::Plan, system::load::Load};

/// The storm target: sync time is at most this multiple of the baseline, and work time of its floor, plus [`TARGET_SLACK_MS`].
const TARGET_RATIO: f64 = 1.5;
const TARGET_SLACK_MS: f64 = 100.0;
/// Over TCP and HTTPS, the p99 of work time is at most this multiple of the baseline's, plus [`TARGET_SLACK_MS`].
const STREAM_LIMIT_RATIO: f64 = 1.25;
/// A sample is an outlier if its work time exceeds this multiple of its floor, plus [`OUTLIER_SLACK_MS`].
const OUTLIER_RATIO: f64 = 3.0;
const OUTLIER_SLACK_MS: f64 = 1000.0;

/// One sync of one device, from the opening of a window to its completion.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct Sample {
    /// Index of the device.
    pub device_index: usize,
    /// Index of the device's group.
    pub group_index: usize,
    /// Index of the device's host.
    pub host_index: usize,
    /// The load on that host during the sample's first window.
    pub host_load: Load,
    /// Whether the device is a real process.
    pub is_full: bool,
    /// Index of the site's window in which the sample started.
    pub window_index: usize,
    /// When that window opened.
    pub start_s: f64,
    /// Length of that window.
    pub window_length_s: f64,
    /// When its operations had moved and were checked out.
    pub operations_end_s: Option<f64>,
    /// When the sample finished.
    pub end_s: Option<f64>,
    /// Online time until the upload set was acknowledged.
    pub push_ms: Option<f64>,
    /// Online time until the sync was complete.
    pub sync_ms: Option<f64>,
    /// Online time until the files of the download set were in their working directories, if it has any.
    pub checkout_ms: Option<f64>,
    /// The number of those files.
    pub checkout_file_count: usize,
    /// Whether the device's previous sample was still waiting for a document, so that this one does not count.
    pub is_overlapping: bool,
    /// The media that had to cross the site's link when the window opened.
    pub site_media_bytes: u64,
    /// Its work time by cause.
    pub time_ms: TimeTotals,
    /// Whether it finished before its first window closed.
    pub is_in_first_window: bool,
    /// Whether it is unfinished because the end of the run truncated its first window.
    pub is_truncated: bool,
    /// Floor bytes of the upload set, without what an earlier device of the site also has to upload.
    pub upload_bytes: u64,
    /// Floor bytes of the download set.
    pub download_bytes: u64,
    /// The sum of `upload_bytes` and `upload_patch_bytes` over the site's samples that started in the same window.
    pub site_upload_bytes: u64,
    /// The same sum of the downloads.
    pub site_download_bytes: u64,
    /// The link floor.
    pub floor_ms: f64,
    /// Time to move the site's floor and patch bytes on one new TCP connection.
    pub baseline_ms: Option<f64>,
    /// For a daemon, the time from the opening of the window to its site's first packet, where the other times start.
    pub first_packet_ms: Option<f64>,
    /// Online time until the sync was complete and `document_changes` were held and visible.
    pub work_ms: Option<f64>,
    /// The link floor with the site's patch bytes.
    pub work_floor_ms: f64,
    /// The documents that the device had to upload and download.
    pub document_changes: Vec<DocumentChange>,
    /// Online time until the last event of each name that the device printed before the sample finished.
    pub stages: BTreeMap<String, f64>,
    /// The size of the patches of the uploads.
    pub upload_patch_bytes: u64,
    /// The same of the downloads, without those that an earlier device of a site with a LAN also has.
    pub download_patch_bytes: u64,
}

/// A document of which one side of a sync has a newer version than the other.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct DocumentChange {
    /// Index of the document.
    pub document_index: usize,
    /// Whether the device has the newer version.
    pub is_upload: bool,
    /// The version that the receiving side has.
    pub old_version: usize,
    /// The version that the sending side has.
    pub new_version: usize,
    /// Online time until that version was held or visible.
    pub elapsed_ms: Option<f64>,
}

impl DocumentChange {
    pub(super) fn get_patch_key(&self) -> PatchKey {
        (self.document_index, self.old_version, self.new_version)
    }
}

/// What one device transferred in the measured phase.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct DeviceTraffic {
    /// Index of the device.
    pub device_index: usize,
    /// Bytes on its link in both directions, as the link emulator counts them.
    pub wire_bytes: u64,
    /// The part of `wire_bytes` that went up.
    #[serde(default)]
    pub upload_wire_bytes: u64,
    /// Bytes of the files and media that it finished uploading or fetching; they are in no work floor.
    pub file_bytes: u64,
}

/// The figures of one group.
#[derive(Debug, Serialize)]
pub struct GroupReport {
    /// The group's name.
    pub name: String,
    /// Full and simulated devices together.
    #[serde(flatten)]
    pub pooled: Summary,
    /// Full devices only: device sync times.
    pub full: Option<Summary>,
    /// Simulated devices only: lower bounds that measure the relay and the link.
    pub simulated: Option<Summary>,
    /// Where the time of all its devices went.
    pub breakdown: Breakdown,
}

/// Statistics of a set of samples. A percentile is `None` if it is infinite or has no sample.
///
/// `docs/benchmarks.md` defines each field.
#[derive(Debug, Serialize)]
#[allow(missing_docs)]
pub struct Summary {
    pub device_count: usize,
    pub sample_count: usize,
    pub truncated_count: usize,
    pub unfinished_count: usize,
    pub is_p99_maximum: bool,
    pub first_window_fraction: Option<f64>,
    pub feasible_first_window_fraction: Option<f64>,
    pub within_target_fraction: Option<f64>,
    pub push_p50_ms: Option<f64>,
    pub push_p99_ms: Option<f64>,
    pub push_max_ms: Option<f64>,
    pub sync_p50_ms: Option<f64>,
    pub sync_p99_ms: Option<f64>,
    pub sync_max_ms: Option<f64>,
    pub floor_p99_ms: Option<f64>,
    pub floor_ratio_p50: Option<f64>,
    pub floor_ratio_p99: Option<f64>,
    pub floor_ratio_max: Option<f64>,
    pub baseline_p99_ms: Option<f64>,
    pub stream_limit_ms: Option<f64>,
    pub baseline_ratio_p50: Option<f64>,
    pub baseline_ratio_p99: Option<f64>,
    pub baseline_ratio_max: Option<f64>,
    pub work_p50_ms: Option<f64>,
    pub work_p99_ms: Option<f64>,
    pub work_floor_p99_ms: Option<f64>,
    pub work_floor_ratio_p50: Option<f64>,
    pub work_floor_ratio_p99: Option<f64>,
    pub work_within_target_fraction: Option<f64>,
    pub work_outlier_count: usize,
    pub stage_p50_ms: BTreeMap<String, f64>,
    pub first_packet_p99_ms: Option<f64>,
    pub patch_bytes: u64,
    pub last_completion_s: Option<f64>,
    pub wire_bytes: u64,
    pub floor_bytes: u64,
    pub file_bytes: u64,
    pub upload_wire_bytes: u64,
    pub upload_floor_bytes: u64,
    pub time_shares: TimeTotals,
    #[serde(flatten)]
    pub media: MediaSummary,
}

/// Summarizes `record` for each connecting group of `plan`.
pub fn summarize_groups(plan: &Plan, record: &Record) -> Vec<GroupReport> {
    let Record {
        samples,
        media_samples,
        traffic,
        ..
    } = record;
    let groups = plan.workload.groups.iter().enumerate();
    groups
        .filter(|(_, group)| group.is_connecting())
        .map(|(group_index, group)| {
            let summarize = |kinds: &[bool]| {
                let is_selected = |device_index: usize| {
                    let device = &plan.devices[device_index];
                    device.group_index == group_index && kinds.contains(&device.is_full)
                };
                summarize_samples(
                    samples
                        .iter()
                        .filter(|sample| is_selected(sample.device_index))
                        .collect(),
                    media_samples
                        .iter()
                        .filter(|sample| is_selected(sample.device_index))
                        .collect(),
                    traffic
                        .iter()
                        .filter(|entry| is_selected(entry.device_index))
                        .collect(),
                )
            };
            let has_devices = |summary: &Summary| summary.device_count > 0;
            let devices = &plan.group_devices[group_index];
            GroupReport {
                breakdown: Breakdown::new(
                    plan,
                    samples
                        .iter()
                        .filter(|sample| devices.contains(&sample.device_index))
                        .collect(),
                    media_samples
                        .iter()
                        .filter(|sample| devices.contains(&sample.device_index))
                        .collect(),
                ),
                name: group.name.clone(),
                pooled: summarize(&[true, false]),
                full: Some(summarize(&[true])).filter(has_devices),
                simulated: Some(summarize(&[false])).filter(has_devices),
            }
        })
        .collect()
}

pub(super) fn summarize_samples(
    mut all_samples: Vec<&Sample>,
    media_samples: Vec<&MediaSample>,
    traffic: Vec<&DeviceTraffic>,
) -> Summary {
    all_samples.retain(|sample| !sample.is_overlapping);
    let samples: Vec<&Sample> = all_samples
        .iter()
        .copied()
        .filter(|sample| !sample.is_truncated)
        .collect();
    let collect = |get_value: fn(&Sample) -> Option<f64>| -> Distribution {
        samples
            .iter()
            .filter_map(|sample| get_value(sample))
            .collect()
    };
    let push = collect(|sample| sample.push_ms.or(Some(f64::INFINITY)));
    let sync = collect(|sample| Some(sample.get_sync_ms()));
    let floor_ratio = collect(|sample| Some(sample.get_sync_ms() / sample.floor_ms));
    let baseline_ratio = collect(|sample| Some(sample.get_work_ms() / sample.baseline_ms?));
    let baseline_p99_ms = collect(|sample| sample.baseline_ms).get_p99();
    let work = collect(|sample| Some(sample.get_work_ms()));
    let work_ratio = collect(|sample| Some(sample.get_work_ms() / sample.work_floor_ms));
    let feasible_samples = samples.iter().filter(|sample| {
        sample
            .baseline_ms
            .is_some_and(|baseline_ms| baseline_ms <= sample.window_length_s * 500.0)
    });
    Summary {
        device_count: traffic.len(),
        sample_count: samples.len(),
        truncated_count: all_samples.len() - samples.len(),
        unfinished_count: samples
            .iter()
            .filter(|sample| sample.work_ms.is_none())
            .count(),
        is_p99_maximum: samples.len() < MIN_P99_SAMPLE_COUNT,
        first_window_fraction: compute_fraction(
            samples.iter().map(|sample| sample.is_in_first_window),
        ),
        feasible_first_window_fraction: compute_fraction(
            feasible_samples.map(|sample| sample.is_in_first_window),
        ),
        within_target_fraction: compute_fraction(samples.iter().filter_map(|sample| {
            Some(sample.get_work_ms() <= TARGET_RATIO * sample.baseline_ms? + TARGET_SLACK_MS)
        })),
        push_p50_ms: push.get_p50(),
        push_p99_ms: push.get_p99(),
        push_max_ms: push.get_max(),
        sync_p50_ms: sync.get_p50(),
        sync_p99_ms: sync.get_p99(),
        sync_max_ms: sync.get_max(),
        floor_p99_ms: collect(|sample| Some(sample.floor_ms)).get_p99(),
        floor_ratio_p50: floor_ratio.get_p50(),
        floor_ratio_p99: floor_ratio.get_p99(),
        floor_ratio_max: floor_ratio.get_max(),
        baseline_p99_ms,
        stream_limit_ms: baseline_p99_ms
            .map(|time_ms| STREAM_LIMIT_RATIO * time_ms + TARGET_SLACK_MS),
        baseline_ratio_p50: baseline_ratio.get_p50(),
        baseline_ratio_p99: baseline_ratio.get_p99(),
        baseline_ratio_max: baseline_ratio.get_max(),
        work_p50_ms: work.get_p50(),
        work_p99_ms: work.get_p99(),
        work_floor_p99_ms: collect(|sample| Some(sample.work_floor_ms)).get_p99(),
        work_floor_ratio_p50: work_ratio.get_p50(),
        work_floor_ratio_p99: work_ratio.get_p99(),
        work_within_target_fraction: compute_fraction(
            samples.iter().map(|sample| sample.is_within_target()),
        ),
        work_outlier_count: samples
            .iter()
            .filter(|sample| {
                sample.get_work_ms() > OUTLIER_RATIO * sample.work_floor_ms + OUTLIER_SLACK_MS
            })
            .count(),
        stage_p50_ms: summarize_stages(&samples),
        first_packet_p99_ms: collect(|sample| sample.first_packet_ms).get_p99(),
        patch_bytes: all_samples
            .iter()
            .map(|sample| sample.upload_patch_bytes + sample.download_patch_bytes)
            .sum(),
        last_completion_s: collect(|sample| sample.end_s.or(Some(f64::INFINITY))).get_max(),
        wire_bytes: traffic.iter().map(|entry| entry.wire_bytes).sum(),
        floor_bytes: all_samples
            .iter()
            .map(|sample| sample.upload_bytes + sample.download_bytes)
            .sum(),
        upload_wire_bytes: traffic.iter().map(|entry| entry.upload_wire_bytes).sum(),
        upload_floor_bytes: all_samples.iter().map(|sample| sample.upload_bytes).sum(),
        file_bytes: traffic.iter().map(|entry| entry.file_bytes).sum(),
        time_shares: compute_typical_shares(&samples),
        media: summarize_media(&media_samples),
    }
}

/// Returns the median time of each stage, over the samples that have it.
fn summarize_stages(samples: &[&Sample]) -> BTreeMap<String, f64> {
    let mut times = BTreeMap::<&str, Vec<f64>>::new();
    for (name, elapsed_ms) in samples.iter().flat_map(|sample| sample.iter_stages()) {
        times.entry(name).or_default().push(elapsed_ms);
    }
    let medians = times.into_iter().filter_map(|(name, times)| {
        Some((name.to_owned(), Distribution::from_iter(times).get_p50()?))
    });
    medians.collect()
}

impl Sample {
    /// Iterates over the stages that the device printed and those that the generator observed.
    pub(super) fn iter_stages(&self) -> impl Iterator<Item = (&str, f64)> {
        let find_last_ms = |is_upload: bool| {
            let changes = self
                .document_changes
                .iter()
                .filter(|change| change.is_upload == is_upload);
            changes
                .filter_map(|change| change.elapsed_ms)
                .reduce(f64::max)
        };
        let observed = [
            ("pushed", self.push_ms),
            ("synced", self.sync_ms),
            ("files_visible", self.checkout_ms),
            ("documents_held", find_last_ms(true)),
            ("documents_visible", find_last_ms(false)),
        ];
        let printed = self
            .stages
            .iter()
            .map(|(name, time)| (name.as_str(), *time));
        printed.chain(
            observed
                .into_iter()
                .filter_map(|(name, time)| Some((name, time?))),
        )
    }

    /// Returns whether the work time meets the storm's target.
    pub(super) fn is_within_target(&self) -> bool {
        self.get_work_ms() <= TARGET_RATIO * self.work_floor_ms + TARGET_SLACK_MS
    }

    /// Returns the work time; infinite if the sample is unfinished.
    pub fn get_work_ms(&self) -> f64 {
        self.work_ms.unwrap_or(f64::INFINITY)
    }

    /// Returns the sync time; infinite if the sample is unfinished.
    pub fn get_sync_ms(&self) -> f64 {
        self.sync_ms.unwrap_or(f64::INFINITY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unfinished_samples_are_infinite_and_truncated_ones_are_excluded() {
        let finished = Sample {
            sync_ms: Some(300.0),
            work_ms: Some(300.0),
            floor_ms: 100.0,
            baseline_ms: Some(200.0),
            is_in_first_window: true,
            ..Sample::default()
        };
        let truncated = Sample {
            is_truncated: true,
            ..Sample::default()
        };
        let summary = summarize_samples(vec![&finished, &truncated], Vec::new(), Vec::new());
        assert_eq!((summary.sample_count, summary.truncated_count), (1, 1));
        assert_eq!(summary.floor_ratio_p99, Some(3.0));
        assert_eq!(summary.baseline_ratio_p99, Some(1.5));
        assert_eq!(summary.stream_limit_ms, Some(350.0));

        let summary =
            summarize_samples(vec![&finished, &Sample::default()], Vec::new(), Vec::new());
        assert_eq!(
            (summary.sync_p50_ms, summary.sync_max_ms),
            (Some(300.0), None)
        );
        assert_eq!(summary.first_window_fraction, Some(0.5));
    }
}
