//! What the checks know about records and files. Nothing in it comes from a decision under test.

use std::collections::{BTreeMap, BTreeSet};

use gannet::CONFLICT_MARKER;

use super::dataset::Dataset;

pub(super) type Records = BTreeSet<u32>;

/// The log of what all users saved and deleted.
#[derive(Default)]
pub(super) struct Ledger {
    /// Whether concurrent versions are merged.
    pub has_merges: bool,
    /// The number of records so far.
    pub record_count: u32,
    /// The records that a user deleted or corrected, having seen them, or failed to save.
    pub deleted_records: Records,
    /// The records that the commit of a stale save removed from the tree, where an ordinary edit could give the same bytes.
    pub undecidable_records: Records,
    /// The plain names that a user wrote, each with whether one was ever deleted or renamed.
    pub names: BTreeMap<String, bool>,
    /// For each path, the number of saves and deletions that were made without seeing its file.
    pub stale_counts: BTreeMap<String, usize>,
}

/// What has happened to one path of one device.
#[derive(Debug, Default)]
pub(super) struct FileHistory {
    /// The file at the last look.
    pub dataset: Option<Dataset>,
    /// The records that the device last committed or installed there.
    pub base: Records,
    /// The committed records that the user's edits started from, or `None` if the path had no file.
    pub origin: Option<Records>,
    /// The records of the versions that the device has installed since then.
    pub later_bases: Vec<Records>,
    /// Whether the user has saved since then.
    pub is_edited: bool,
    /// Whether the user has loaded or saved the file since the path last had none.
    pub was_loaded: bool,
    /// Whether the file is an update of a loaded one, and the device can prove that nothing has read it.
    pub is_unread: bool,
}

impl Ledger {
    pub fn create_record(&mut self) -> u32 {
        self.record_count += 1;
        self.record_count - 1
    }
}

impl FileHistory {
    pub fn list_records(&self) -> Records {
        (self.dataset.as_ref()).map_or_else(Records::new, Dataset::list_records)
    }

    /// Returns why a commit may take the stale save in the file at `path` for an edit of `base`: nothing
    /// proves the missed update unread, and an ordinary edit of it gives the same records.
    pub fn find_excuse(&self, path: &str, base: &Records) -> Option<&'static str> {
        let saved = self.list_records();
        let loaded = match &self.origin {
            _ if self.is_unread && *base == self.base => return None,
            None => return Some("user: undecidable save of a new document over a file"),
            // A change supersedes only versions of its own path, and the loaded copy was one of another.
            _ if path.contains(CONFLICT_MARKER) => {
                return Some("user: undecidable save under a conflict name");
            }
            Some(loaded) => loaded,
        };
        let (kept, removed) = (loaded & &saved, loaded - &saved);
        // Only a rewrite, whose records are mostly new, has a record of an earlier version by chance.
        let has_restored_record = !kept.is_subset(base);
        if removed.len() > kept.len() && (!has_restored_record || saved.len() > 2 * kept.len()) {
            return Some("user: undecidable save that replaces most records");
        }
        // The save differs from `base` in no more records than from `loaded`.
        let [base_distance, loaded_distance] =
            [base, loaded].map(|records| saved.symmetric_difference(records).count());
        (!removed.is_subset(base) && base_distance <= loaded_distance)
            .then_some("user: undecidable save of records that the update changed too")
    }
}
