//! The files that this process has sent and received.

use std::{cmp::Reverse, time::SystemTime};

use super::TransferDirection;
use crate::{Repository, Result, TreePath};

/// A current file whose content has crossed a connection.
#[derive(Clone, Debug)]
pub struct TransferredFile {
    /// Where the file is visible.
    pub path: TreePath,
    /// [`TransferDirection::Upload`] if this device wrote it.
    pub direction: TransferDirection,
    /// Its size in bytes, of which a delta carries only a part.
    pub size: u64,
    /// When a remote was first known to hold it.
    pub time: SystemTime,
}

impl Repository {
    /// Returns the current files in blocks that this process has lately sent or received whole, newest first.
    pub fn list_transferred_files(&self) -> Result<Vec<TransferredFile>> {
        let (id, store) = (self.get_id(), self.get_device().get_block_store()?);
        let (receipts, mut files) = (store.list_receipts(&id), Vec::new());
        if receipts.is_empty() {
            return Ok(files);
        }
        let mut authors = self.local.create_author_index()?;
        for entry in self.get_tree()?.iter_block_files()? {
            let entry = entry?;
            if let Some(root) = entry.content.get_root()
                && let Some(&time) = receipts.get(&root)
                && store.is_complete(&id, &root)?
            {
                files.push(TransferredFile {
                    direction: match authors.get_author(&entry)? == authors.get_own_key() {
                        true => TransferDirection::Upload,
                        false => TransferDirection::Download,
                    },
                    path: entry.path,
                    size: entry.size,
                    time,
                });
            }
        }
        files.sort_by_key(|file| Reverse(file.time));
        Ok(files)
    }
}
