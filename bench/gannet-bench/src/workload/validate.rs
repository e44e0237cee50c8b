//! The permitted range of every workload key.

use std::fmt::Debug;

use gannet_link::LinkProfile;

use super::{FaultKind, Firewall, Group, Interval, Range, Workload, WorkloadError};
use crate::media::{MAX_PHOTOGRAPH_BYTES, MAX_RECORDING_BYTES, MIN_MEDIA_BYTES};

/// Upper bound of the scaled repository and file counts, and of each group's scaled device count.
const MAX_ITEM_COUNT: u64 = 1_000_000;
/// Upper bound of the scaled history size and of other operation counts.
const MAX_OPERATION_COUNT: u64 = 2_000_000_000;
/// Largest payload that fits in one operation beside its header and dependencies.
const MAX_PAYLOAD_BYTES: u64 = 50_000;
/// Upper bound of a file's size.
const MAX_FILE_BYTES: u64 = 1 << 40;
/// Upper bound of every time, about three years.
const MAX_TIME_S: f64 = 1e8;
/// Upper bound of the mean number of windows of one site.
const MAX_WINDOW_COUNT: f64 = 100_000.0;
/// Upper bound of a Zipf exponent; above it the smallest weights underflow.
const MAX_SKEW: f64 = 20.0;
/// Bounds of a link's capacity.
const BANDWIDTH_KBIT_S: (f64, f64) = (1.0, 1e9);

type Check = Result<(), WorkloadError>;

/// Checks every key of `workload`.
pub(super) fn validate_workload(workload: &Workload) -> Check {
    let keys = Keys(String::new());
    keys.check_number("scale", workload.scale, (1e-9, 1e6))?;
    keys.check_number("run_duration_s", workload.run_duration_s, (0.0, MAX_TIME_S))?;
    keys.check_count(
        "relay_core_count",
        workload.relay_core_count as u64,
        1,
        1024,
    )?;
    keys.check_count("relay_memory_mib", workload.relay_memory_mib, 1, 1 << 30)?;
    let bandwidth = workload.relay_bandwidth_kbit_s;
    keys.check_number("relay_bandwidth_kbit_s", bandwidth, BANDWIDTH_KBIT_S)?;
    let repository_count = workload.scale_count(workload.repository_count);
    let history_count = workload.scale_count(workload.history_operation_count);
    let min_repository_count = history_count.min(1);
    keys.check_count(
        "repository_count",
        repository_count,
        min_repository_count,
        MAX_ITEM_COUNT,
    )?;
    keys.check_count(
        "history_operation_count",
        history_count,
        0,
        MAX_OPERATION_COUNT,
    )?;
    keys.check_number("repository_skew", workload.repository_skew, (0.0, MAX_SKEW))?;
    keys.check_number("device_skew", workload.device_skew, (0.0, MAX_SKEW))?;
    keys.check_range(
        "history_batch_size",
        workload.history_batch_size,
        1,
        MAX_OPERATION_COUNT,
    )?;
    keys.check_range(
        "operation_bytes",
        workload.operation_bytes,
        0,
        MAX_PAYLOAD_BYTES,
    )?;

    for (index, group) in workload.groups.iter().enumerate() {
        let keys = Keys(format!("group.{}.", group.name));
        let is_unique = workload.find_group(&group.name) == Some(index);
        keys.require(is_unique, "name", &group.name, "a unique name")?;
        validate_group(workload, group, &keys)?;
    }
    for (index, fault) in workload.faults.iter().enumerate() {
        let keys = Keys(format!("fault.{index}."));
        keys.check_number("at_s", fault.at_s, (0.0, MAX_TIME_S))?;
        keys.check_number("duration_s", fault.duration_s, (0.0, MAX_TIME_S))?;
        keys.check_number("fraction", fault.fraction, (0.0, 1.0))?;
        let name = &fault.target_group;
        let is_known = name.is_empty() || workload.find_group(name).is_some();
        keys.require(is_known, "target_group", name, "the name of a group")?;
    }
    Ok(())
}

fn validate_group(workload: &Workload, group: &Group, keys: &Keys) -> Check {
    let file_count = workload.scale_count(group.file_count);
    let device_count = workload.scale_count(group.device_count);
    keys.check_count("file_count", file_count, 0, MAX_ITEM_COUNT)?;
    keys.check_count(
        "device_count",
        device_count,
        file_count.min(1),
        MAX_ITEM_COUNT,
    )?;
    keys.check_count("site_size", group.site_size, 1, MAX_ITEM_COUNT)?;
    keys.check_range(
        "repositories_per_device",
        group.repositories_per_device,
        0,
        MAX_ITEM_COUNT,
    )?;
    keys.check_range(
        "missing_operation_count",
        group.missing_operation_count,
        0,
        i64::MAX as u64,
    )?;
    keys.check_number(
        "offline_operation_count",
        group.offline_operation_count,
        (0.0, 1e7),
    )?;
    keys.check_count("peer_sync_count", group.peer_sync_count, 0, 10_000)?;
    keys.check_interval("arrival_s", group.arrival_s)?;
    keys.check_interval("online_s", group.online_s)?;
    keys.check_interval("offline_s", group.offline_s)?;
    let (online, offline) = (group.online_s, group.offline_s);
    let mean_period_s = (online.0 + online.1 + offline.0 + offline.1) / 2.0;
    keys.require(
        !group.is_connecting() || workload.run_duration_s <= mean_period_s * MAX_WINDOW_COUNT,
        "online_s",
        [online.0, online.1],
        &format!("at most {MAX_WINDOW_COUNT} windows in run_duration_s"),
    )?;
    keys.check_number("rtt_ms", group.rtt_ms, (0.0, 600_000.0))?;
    for bandwidth in group.bandwidth_kbit_s {
        keys.check_number("bandwidth_kbit_s", bandwidth, BANDWIDTH_KBIT_S)?;
    }
    let loss = group.loss_fraction;
    keys.require(
        (0.0..1.0).contains(&loss),
        "loss_fraction",
        loss,
        "at least 0 and below 1",
    )?;
    keys.check_range("file_bytes", group.file_bytes, 0, MAX_FILE_BYTES)?;
    keys.check_count("document_count", group.document_count, 0, 10_000)?;
    keys.check_range("document_bytes", group.document_bytes, 1, 1 << 30)?;
    keys.check_number("edit_count", group.edit_count, (0.0, 1e5))?;
    keys.check_range("edit_row_count", group.edit_row_count, 1, MAX_ITEM_COUNT)?;
    keys.check_count("dataset_editor_count", group.dataset_editor_count, 0, 1000)?;
    keys.check_number("media_count", group.media_count, (0.0, 1e4))?;
    for (key, range, max_bytes) in [
        ("media_bytes", group.media_bytes, MAX_PHOTOGRAPH_BYTES),
        (
            "recording_bytes",
            group.recording_bytes,
            MAX_RECORDING_BYTES,
        ),
    ] {
        keys.check_range(key, range, MIN_MEDIA_BYTES, max_bytes)?;
    }
    for (key, fraction) in [
        ("recording_fraction", group.recording_fraction),
        ("media_fetch_fraction", group.media_fetch_fraction),
        ("flush_delay_fraction", group.flush_delay_fraction),
    ] {
        keys.check_number(key, fraction, (0.0, 1.0))?;
    }
    keys.check_number("flush_delay_ms", group.flush_delay_ms, (0.0, 60_000.0))?;
    let profile_names = Vec::from_iter(LinkProfile::list_all().map(LinkProfile::get_name));
    keys.require(
        profile_names.contains(&group.link_profile.as_str()),
        "link_profile",
        &group.link_profile,
        &format!("one of {}", profile_names.join(", ")),
    )?;
    for (key, count) in [
        ("document_count", group.document_count as f64),
        ("dataset_editor_count", group.dataset_editor_count as f64),
        ("media_count", group.media_count),
    ] {
        let is_valid = count == 0.0 || !workload.has_fault(&[FaultKind::DeviceRestore]);
        keys.require(is_valid, key, count, "0 with a device_restore fault")?;
    }
    let is_serving = workload
        .groups
        .iter()
        .any(|other| other.fetch_group == group.name);
    keys.require(
        !is_serving || !group.site_lan,
        "site_lan",
        true,
        "false in a fetch_group",
    )?;
    keys.require(
        !is_serving || group.firewall == Firewall::Open,
        "firewall",
        group.firewall,
        "\"open\" in a fetch_group",
    )?;
    let source = workload.find_group(&group.fetch_group);
    let has_files = source.is_some_and(|index| workload.groups[index].file_count > 0);
    keys.require(
        group.fetch_group.is_empty() || has_files,
        "fetch_group",
        &group.fetch_group,
        "the name of a group with files",
    )
}

/// Checks the keys of one table; the string is the prefix of their names in errors.
struct Keys(String);

impl Keys {
    fn require(&self, is_valid: bool, key: &str, value: impl Debug, expected: &str) -> Check {
        if is_valid {
            return Ok(());
        }
        Err(WorkloadError::OutOfRange {
            key: format!("{}{key}", self.0),
            value: format!("{value:?}"),
            expected: expected.to_owned(),
        })
    }

    fn check_number(&self, key: &str, value: f64, (min, max): (f64, f64)) -> Check {
        self.require(
            (min..=max).contains(&value),
            key,
            value,
            &format!("{min} to {max}"),
        )
    }

    fn check_count(&self, key: &str, value: u64, min: u64, max: u64) -> Check {
        self.require(
            (min..=max).contains(&value),
            key,
            value,
            &format!("{min} to {max}"),
        )
    }

    fn check_range(&self, key: &str, Range(low, high): Range, min: u64, max: u64) -> Check {
        let is_valid = min <= low && low <= high && high <= max;
        self.require(
            is_valid,
            key,
            [low, high],
            &format!("{min} <= min <= max <= {max}"),
        )
    }

    fn check_interval(&self, key: &str, Interval(low, high): Interval) -> Check {
        let is_valid = 0.0 <= low && low <= high && high <= MAX_TIME_S;
        self.require(
            is_valid,
            key,
            [low, high],
            &format!("0 <= min <= max <= {MAX_TIME_S}"),
        )
    }
}
