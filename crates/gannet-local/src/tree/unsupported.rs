//! The operations that a tree skips because only a newer build can read them.

use std::collections::BTreeMap;

use gannet_core::{
    History, RepositoryState,
    codec::{DecodeError, Reader, Writer},
    scan_segments,
};
use gannet_model::{Keyring, PayloadError, history::OperationView, kinds::UnknownKind};

use crate::Result;

/// The most unknown kinds that each update tries again. Further ones wait for another [`RELEASE`].
const MAX_SAMPLE_COUNT: usize = 16;
const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// A summary of the skipped operations, from which a later build notices that it can read one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct UnsupportedOperations {
    pub effective_count: u64,
    /// The sum of the leading bytes of their ids.
    pub checksum: u64,
    /// By [`UnknownKind::to_bits`], the position of the first segment that has the kind.
    samples: BTreeMap<u64, u64>,
    /// The release that skipped them.
    release: Vec<u8>,
}

impl UnsupportedOperations {
    pub fn add_operation(
        &mut self,
        operation: &OperationView,
        kind: UnknownKind,
        is_effective: bool,
    ) {
        let id = operation.get_id().0;
        let prefix = u64::from_le_bytes(std::array::from_fn(|index| id[index]));
        self.checksum = self.checksum.wrapping_add(prefix);
        self.effective_count += u64::from(is_effective);
        if self.samples.len() < MAX_SAMPLE_COUNT {
            self.samples
                .entry(kind.to_bits())
                .or_insert(operation.entry.position);
            self.release = RELEASE.into();
        }
    }

    /// Returns whether this build may read an operation that the summary's writer could not.
    pub fn is_outdated(
        &self,
        history: &dyn History,
        state: &RepositoryState,
        keyring: &mut Keyring,
    ) -> Result<bool> {
        for (&bits, &position) in &self.samples {
            if self.release != RELEASE.as_bytes() || !(1..=state.get_position()).contains(&position)
            {
                return Ok(true);
            }
            for segment in scan_segments(history, state.get_repository(), position - 1, position) {
                let (entry, segment) = segment?;
                let mut is_unknown = false;
                for operation in OperationView::iter_segment(&entry, &segment) {
                    is_unknown |= matches!(
                        operation.decrypt(history, state, keyring)?,
                        Some(Err(PayloadError::Unsupported(kind))) if kind.to_bits() == bits
                    );
                }
                if !is_unknown {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        output.write_varint(self.effective_count);
        output.write_varint(self.checksum);
        output.write_bytes(&self.release);
        output.write_varint(self.samples.len() as u64);
        for (bits, position) in &self.samples {
            output.write_varint(*bits);
            output.write_varint(*position);
        }
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let read_sample =
            |reader: &mut Reader| Ok((reader.read_varint()?, reader.read_sequence()?));
        Ok(Self {
            effective_count: reader.read_sequence()?,
            checksum: reader.read_varint()?,
            release: reader.read_bytes("release length", 255)?.into(),
            samples: BTreeMap::from_iter(reader.read_list(
                "sample count",
                MAX_SAMPLE_COUNT,
                read_sample,
            )?),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use gannet::{
        ApplyItem, Device, FileSource, InitOptions, Repository, TreePath, workdir::Workdir,
    };
    use gannet_sqlite::Database;

    use super::*;
    use crate::tree::{
        pages::{SCHEMA, write_progress},
        replay::Progress,
    };

    fn store_progress(repository: &Repository, progress: &Progress) {
        let index = Database::open(&repository.as_local().get_index_path(), SCHEMA).unwrap();
        index
            .write(|connection| write_progress(connection, progress.encode()))
            .unwrap();
    }

    /// Checks out an index that skipped a commit, calls `recover`, and expects the commit's file.
    fn check_recovery(recover: impl FnOnce(&Repository, Progress)) {
        let directory = tempfile::tempdir().unwrap();
        let device = Device::open(directory.path().join("home")).unwrap();
        let repository = device.init_repository(&InitOptions::default()).unwrap();
        let workdir = Workdir::create(&repository, &directory.path().join("files")).unwrap();
        let (path, source) = (
            TreePath::new("notes.txt").unwrap(),
            FileSource::Bytes("text".into()),
        );
        repository
            .apply(vec![ApplyItem { path, source }], "")
            .unwrap();
        let mut progress = Progress::default();
        progress.cursor = repository
            .as_local()
            .get_state()
            .unwrap()
            .get_totals()
            .cursor;
        store_progress(&repository, &progress);
        workdir.checkout(None).unwrap();
        let path = workdir.get_root().join("notes.txt");
        assert!(!path.exists());

        recover(&repository, progress);
        workdir.checkout(None).unwrap();
        assert_eq!(fs::read(path).unwrap(), b"text");
    }

    #[test]
    fn upgrade_replays_a_skipped_operation_into_the_working_directory() {
        check_recovery(|repository, mut progress| {
            progress.unsupported = UnsupportedOperations {
                samples: [(UnknownKind::Change(1).to_bits(), progress.cursor.position)].into(),
                release: RELEASE.into(),
                ..UnsupportedOperations::default()
            };
            store_progress(repository, &progress);
        });
    }

    #[test]
    fn repair_of_the_index_refreshes_the_working_directory() {
        check_recovery(|repository, _| {
            assert_eq!(repository.get_device().repair().unwrap().repaired.len(), 1);
        });
    }
}
