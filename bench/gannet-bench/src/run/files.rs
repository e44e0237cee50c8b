//! Follows the uploads and fetches of files, and checks every file that a full device shows.

use std::{
    collections::{BTreeMap, HashMap},
    fs::File,
    path::{Path, PathBuf},
    sync::mpsc,
};

use anyhow::Result;
use parking_lot::Mutex;

use super::Run;
use crate::{
    plan::Plan,
    report::FileTransfer,
    setup::{GeneratedFile, open_relay_blocks},
    workload::FaultKind,
};

/// The state of every file transfer on this host.
pub struct FileWatcher {
    /// The generated files, by index in the plan.
    files: HashMap<usize, GeneratedFile>,
    /// The transfers of each device.
    transfers: Mutex<BTreeMap<usize, Vec<FileTransfer>>>,
    /// The results of the tasks that hash files as they appear: a violation if there is one.
    hashers: Mutex<Vec<mpsc::Receiver<Option<String>>>>,
}

impl FileWatcher {
    /// Lists the transfers of the devices of `site_indexes`.
    pub fn new(
        plan: &Plan,
        files: Vec<GeneratedFile>,
        site_indexes: impl Iterator<Item = usize>,
    ) -> Self {
        let mut transfers = BTreeMap::<usize, Vec<FileTransfer>>::new();
        for device_index in site_indexes.flat_map(|index| plan.sites[index].devices.clone()) {
            for (file_index, is_upload) in plan.list_file_transfers(device_index) {
                let transfer = FileTransfer {
                    file_index,
                    device_index,
                    is_upload,
                    elapsed_s: None,
                };
                transfers.entry(device_index).or_default().push(transfer);
            }
        }
        Self {
            files: files.into_iter().map(|file| (file.index, file)).collect(),
            transfers: Mutex::new(transfers),
            hashers: Mutex::default(),
        }
    }

    /// Iterates over the generated files.
    pub fn iter_files(&self) -> impl Iterator<Item = &GeneratedFile> {
        self.files.values()
    }

    /// Returns whether every transfer is complete.
    pub fn is_complete(&self) -> bool {
        self.transfers
            .lock()
            .values()
            .flatten()
            .all(|transfer| transfer.elapsed_s.is_some())
    }

    /// Returns the size of the files that the device `device_index` has finished uploading or fetching.
    pub fn sum_completed_bytes(&self, plan: &Plan, device_index: usize) -> u64 {
        let transfers = self.transfers.lock();
        let completed = transfers
            .get(&device_index)
            .into_iter()
            .flatten()
            .filter(|transfer| transfer.elapsed_s.is_some());
        completed
            .map(|transfer| plan.files[transfer.file_index].byte_count)
            .sum()
    }

    /// Completes the uploads of a device whose sync ended without error at `time_s`, and the fetches of a simulated one.
    pub fn record_complete_sync(&self, run: &Run, device_index: usize, time_s: f64) {
        for transfer in self
            .transfers
            .lock()
            .get_mut(&device_index)
            .into_iter()
            .flatten()
        {
            if transfer.is_upload || !run.plan.devices[device_index].is_full {
                complete_transfer(run, transfer, time_s);
            }
        }
    }

    /// Checks each file that has appeared in a full device's working directory.
    pub fn check_working_directories(&self, run: &Run) {
        let mut transfers = self.transfers.lock();
        let pending = transfers
            .values_mut()
            .flatten()
            .filter(|transfer| !transfer.is_upload && transfer.elapsed_s.is_none());
        for transfer in pending.filter(|transfer| run.plan.devices[transfer.device_index].is_full) {
            let path = self.get_path(run, transfer);
            let Ok(metadata) = path.metadata() else {
                continue;
            };
            complete_transfer(run, transfer, run.clock.read_seconds());
            let expected_bytes = run.plan.files[transfer.file_index].byte_count;
            if metadata.len() != expected_bytes {
                run.add_violation(
                    None,
                    format!(
                        "{} was visible with {} of {expected_bytes} bytes",
                        path.display(),
                        metadata.len()
                    ),
                );
            }
            let digest = self.files[&transfer.file_index].digest;
            let (sender, receiver) = mpsc::sync_channel(1);
            // The receiver is gone only after another error has ended the run.
            rayon::spawn(move || drop(sender.send(check_digest(&path, &digest))));
            self.hashers.lock().push(receiver);
        }
    }

    /// Checks the fetched files and that the relay holds the uploaded ones, and returns the transfers.
    pub fn check_transfers(&self, run: &Run) -> Result<Vec<FileTransfer>> {
        let transfers: Vec<FileTransfer> =
            self.transfers.lock().values().flatten().cloned().collect();
        self.check_working_directories(run);
        for hasher in self.hashers.lock().drain(..) {
            if let Some(description) = hasher.recv().expect("a hasher does not panic") {
                run.add_violation(None, description);
            }
        }
        let mut uploads = transfers
            .iter()
            .filter(|transfer| transfer.is_upload && transfer.elapsed_s.is_some())
            .peekable();
        let has_relay_lost_data = run
            .plan
            .workload
            .has_fault(&[FaultKind::RelayRollback, FaultKind::RelayWipe]);
        if uploads.peek().is_some() && !has_relay_lost_data && !run.has_other_hosts() {
            let blocks = open_relay_blocks(&run.options.layout.get_relay_directory())?;
            for file in uploads.map(|transfer| &self.files[&transfer.file_index]) {
                if !file.is_stored_in(&blocks)? {
                    run.add_violation(
                        None,
                        format!(
                            "file {} was reported as uploaded, but the relay lacks a block of it",
                            file.index
                        ),
                    );
                }
            }
        }
        Ok(transfers)
    }

    fn get_path(&self, run: &Run, transfer: &FileTransfer) -> PathBuf {
        run.options
            .layout
            .get_working_directory(transfer.device_index)
            .join(self.files[&transfer.file_index].get_name())
    }
}

fn complete_transfer(run: &Run, transfer: &mut FileTransfer, time_s: f64) {
    let first_window = run.plan.get_site(transfer.device_index).windows.first();
    transfer
        .elapsed_s
        .get_or_insert(time_s - first_window.map_or(0.0, |window| window.start_s));
}

/// Returns a violation if the file at `path` does not hash to `digest`. A restore may have removed it.
pub(super) fn check_digest(path: &Path, digest: &[u8; 32]) -> Option<String> {
    let file = File::open(path).ok()?;
    let is_correct = blake3::Hasher::new()
        .update_reader(file)
        .is_ok_and(|hasher| hasher.finalize() == *digest);
    (!is_correct).then(|| format!("{} was visible with wrong content", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wrong_content_is_a_violation() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file");
        std::fs::write(&path, "expected").unwrap();
        assert_eq!(
            check_digest(&path, blake3::hash(b"expected").as_bytes()),
            None
        );
        assert!(check_digest(&path, blake3::hash(b"other").as_bytes()).is_some());
    }
}
