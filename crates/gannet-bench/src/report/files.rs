//! File transfers and their summary per group.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::statistics::Distribution;
use crate::plan::Plan;

/// One file that one device has to upload or fetch.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct FileTransfer {
    /// Index of the file.
    pub file_index: usize,
    /// Index of the device.
    pub device_index: usize,
    /// Whether the device uploads the file to the relay; otherwise it fetches it.
    pub is_upload: bool,
    /// Seconds from the device's first window until the file was visible or durably uploaded.
    pub elapsed_s: Option<f64>,
}

/// What one holder read in order to serve it. Bytes that a cut discarded are included.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct SourceTraffic {
    /// Index of the device.
    pub device_index: usize,
    /// Bytes of all blocks.
    pub served_bytes: u64,
    /// Bytes of blocks that some holder had served intact before. With one fetcher, they arrived more than once.
    pub repeated_bytes: u64,
    /// Bytes of blocks with a flipped bit.
    pub corrupt_bytes: u64,
}

/// The uploads or the fetches of one group.
#[derive(Debug, Serialize)]
#[allow(missing_docs)]
pub struct FileReport {
    pub group: String,
    pub direction: &'static str,
    pub transfer_count: usize,
    pub completed_count: usize,
    pub file_bytes: u64,
    pub elapsed_p50_s: Option<f64>,
    pub elapsed_max_s: Option<f64>,
}

/// Summarizes `transfers` by group and direction.
pub(super) fn summarize_transfers(plan: &Plan, transfers: &[FileTransfer]) -> Vec<FileReport> {
    let mut groups = BTreeMap::<_, Vec<&FileTransfer>>::new();
    for transfer in transfers {
        groups
            .entry((
                plan.devices[transfer.device_index].group_index,
                transfer.is_upload,
            ))
            .or_default()
            .push(transfer);
    }
    let summarize = |((group_index, is_upload), transfers): ((usize, bool), Vec<&FileTransfer>)| {
        let times: Distribution = transfers
            .iter()
            .map(|transfer| transfer.elapsed_s.unwrap_or(f64::INFINITY))
            .collect();
        FileReport {
            group: plan.workload.groups[group_index].name.clone(),
            direction: if is_upload { "upload" } else { "fetch" },
            transfer_count: transfers.len(),
            completed_count: transfers
                .iter()
                .filter(|transfer| transfer.elapsed_s.is_some())
                .count(),
            file_bytes: transfers
                .iter()
                .map(|transfer| plan.files[transfer.file_index].byte_count)
                .sum(),
            elapsed_p50_s: times.get_p50(),
            elapsed_max_s: times.get_max(),
        }
    };
    groups.into_iter().map(summarize).collect()
}
