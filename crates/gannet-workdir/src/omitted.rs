//! Tracked files that were removed on this device while an ignore rule matched them.
//!
//! Such a removal frees space here and deletes nothing elsewhere. The record stays, marked as omitted,
//! so that no checkout brings the file back until the rule is gone or another device changes it.

use gannet_model::{Edit, TreePath};

use crate::{Notice, Result, Workdir, filesystem::FileStat, record::Record, state::StateUpdate};

/// A missing file whose absence is no deletion.
pub(super) struct OmittedFile {
    pub path: TreePath,
    /// The recorded metadata.
    pub stat: FileStat,
    /// Whether a rule still matches it.
    pub is_ignored: bool,
    /// Where it is now, if it moved to another directory.
    pub new_path: Option<TreePath>,
}

/// Marks the metadata of an omitted file.
pub(super) trait OmittedStatExt {
    /// Returns whether this is the metadata of a record whose file is known to be absent.
    fn is_omitted(&self) -> bool;
    fn to_omitted(self) -> Self;
}

impl OmittedStatExt for FileStat {
    fn is_omitted(&self) -> bool {
        *self == self.to_omitted()
    }

    fn to_omitted(self) -> Self {
        Self {
            inode: u64::MAX,
            ..self.to_untrusted()
        }
    }
}

impl Workdir {
    /// Adds the record changes for `files` to `update`, and returns the deletions that complete their
    /// moves. The files at the new paths must already be committed.
    pub(super) fn record_omitted_files(
        &self,
        files: Vec<OmittedFile>,
        update: &mut StateUpdate,
    ) -> Result<Vec<Edit>> {
        let (mut deletions, mut kept_paths) = (Vec::new(), Vec::new());
        for file in files {
            if file.is_ignored && file.stat.is_omitted() {
                continue;
            }
            let (Some(record), path) = (self.state.get_record(&file.path)?, file.path) else {
                continue;
            };
            let record = match file.new_path {
                // The next commit tries the move again.
                Some(new_path) if self.state.get_record(&new_path)?.is_none() => continue,
                Some(_) => {
                    deletions.push(Edit {
                        path: path.clone(),
                        file: None,
                        base: Some(record.base),
                    });
                    None
                }
                None if file.is_ignored => {
                    kept_paths.push(path.clone());
                    let stat = record.stat.to_omitted();
                    Some(Record { stat, ..record })
                }
                None => {
                    update.pending.push((path.clone(), None));
                    None
                }
            };
            update.records.push((path, record));
        }
        if let Some(first_path) = kept_paths.first() {
            self.add_notice(Notice::IgnoredFilesKept {
                file_count: kept_paths.len(),
                first_path: first_path.to_string(),
            })?;
        }
        Ok(deletions)
    }
}
