//! Adds the versions that [`list_rewritten_paths`] requires to a batch.

use gannet_model::{Content, ContentRef, Edit, FileData, TreePath};
use gannet_workdir_rules::list_rewritten_paths;

use super::{Committer, WrittenFile};
use crate::{ManageFiles, Result, omitted::OmittedStatExt};

impl Committer<'_> {
    /// The versions come from the records, so an uncommitted edit of such a file stays uncommitted.
    pub(super) fn add_rewrites(&mut self) -> Result<()> {
        let (workdir, batch) = (self.examiner.workdir, &mut self.batch);
        let find_record = |path: &TreePath| -> Result<_> {
            let updated = batch
                .update
                .records
                .iter()
                .rfind(|(other, _)| other == path);
            Ok(match updated {
                Some((_, record)) => record.clone(),
                None => workdir.state.get_record(path)?,
            })
        };
        let paths = list_rewritten_paths(&batch.edits, |path| -> Result<_> {
            Ok(find_record(path)?.is_some_and(|record| !record.stat.is_omitted()))
        })?;
        for path in paths {
            let Some(record) = find_record(&path)? else {
                continue;
            };
            let tree = &self.versions.tree;
            let entry = (workdir.repository.manage_files())
                .find_available_base_entry(tree, &record.base)?;
            // Without the record's content, its versions stay live as they are.
            let Some(entry) =
                &entry.filter(|entry| entry.content.get_digest() == record.content.get_digest())
            else {
                continue;
            };
            let content = match record.content {
                ContentRef::Blocks(content) => Content::Blocks(content),
                _ if entry.is_view() => workdir
                    .repository
                    .manage_files()
                    .import_view(self.examiner.get_importer()?, entry)?,
                ContentRef::Inline { .. } => {
                    workdir.repository.manage_files().read_content(entry)?
                }
            };
            batch.edits.push(Edit {
                path: path.clone(),
                file: Some(FileData {
                    content: content.clone(),
                    size: record.stat.size,
                    mtime_ns: entry.mtime_ns,
                    executable: record.executable,
                }),
                base: Some(record.base),
            });
            batch.files.push(WrittenFile {
                path,
                content: content.to_ref(),
                executable: record.executable,
                stat: record.stat,
                database: record.database,
                earlier_bases: record.earlier_bases,
                stale_base: None,
            });
        }
        Ok(())
    }
}
