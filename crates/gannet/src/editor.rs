//! Editors without a working directory, as the clients of the gateway are. `docs/gateway.md` describes their behavior.

pub use gannet_model::editor::is_valid_name;
pub use gannet_workdir::editor::{
    DigestPrefix, Editor, EditorActivity, EditorError, EditorFile, EditorNotice, EditorResult,
    FileReader, Node, SaveOutcome, Transfer, Upload, check_name,
};

use crate::{FileEntry, Repository, Result};

/// How the fetch of some versions by a daemon stands.
#[derive(Clone, Debug)]
pub struct FetchProgress {
    /// The bytes of all blocks of the repository on this device.
    pub stored_bytes: u64,
    /// Whether all of the versions have arrived.
    pub is_complete: bool,
    /// The absent versions that no remote is known to hold.
    pub unheld: Vec<FileEntry>,
    /// Whether every remote's daily budget is used up.
    pub is_over_budget: bool,
}

impl Repository {
    /// Returns the progress of fetching `entries`, without using the network.
    pub fn get_fetch_progress(&self, entries: &[FileEntry]) -> Result<FetchProgress> {
        let (id, store) = (self.get_id(), self.device.get_block_store()?);
        let flags = (self.manage_files()).check_readable_files(&Vec::from_iter(entries))?;
        let mut unheld = Vec::new();
        for (entry, _) in entries.iter().zip(&flags).filter(|(_, flag)| !**flag) {
            if let Some(root) = entry.content.get_root()
                && store.list_holders(&id, &root)?.is_empty()
            {
                unheld.push(entry.clone());
            }
        }
        Ok(FetchProgress {
            stored_bytes: store.get_repository_usage(&id)?.byte_count,
            is_complete: !flags.contains(&false),
            unheld,
            is_over_budget: matches!(self.find_remaining_budget()?, Some((0, _))),
        })
    }
}
