//! Keeps a conflict open if its merge does not finish.
//!
//! A merge first commits each edited conflict copy, which makes that an ordinary file and ends its conflict.

use gannet_core::codec::Writer;
use gannet_local::FileEntry;
use gannet_model::{Base, Edit, TreePath};

use super::{Locked, state::Variable};
use crate::{FileManager, ManageFiles, Result, Scope};

impl FileManager<'_> {
    /// Commits `edited` as the successor of `original`, the base of the copy that it was, which is then in conflict again.
    pub(super) fn reopen_conflict(&self, original: &Base, edited: &FileEntry) -> Result<()> {
        let path = &original.source_path;
        let mut edits = self.copy_entries([(edited, path, Some(original.clone()))])?;
        // The commit that created the edited file also deleted the original.
        let deletion = Base {
            source_path: path.clone(),
            versions: edited.base.versions.clone(),
        };
        edits.extend([deletion, edited.base.clone()].map(|base| Edit {
            path: base.source_path.clone(),
            file: None,
            base: Some(base),
        }));
        let message = format!("Edit a conflict copy of {path:.200}");
        self.repository.lock()?.commit(edits, &message)?;
        Ok(())
    }
}

impl Locked<'_> {
    /// Stores the `copies` of a merge. The commit of an edit makes that durable before its operation.
    pub(super) fn write_merge_journal(&self, copies: &[FileEntry]) -> Result<()> {
        let mut journal = Vec::new();
        journal.write_list(copies, |output, copy| {
            output.write_bytes(copy.path.as_bytes());
            copy.base.encode(output);
        });
        Ok((self.workdir.state).set_variable(Variable::MergeJournal, Some(journal))?)
    }

    /// Reopens the conflict of each copy in the journal that this directory has committed and no merge has removed.
    /// A copy that the user has since edited, renamed or deleted stays an ordinary file.
    /// The journal stays while the record of a copy is suspended.
    pub(super) fn recover_merge(&self) -> Result<()> {
        let (repository, state) = (&self.workdir.repository, &self.workdir.state);
        let copies = state.decode_variable(Variable::MergeJournal, |reader| {
            reader.read_list("conflict copy count", reader.len(), |reader| {
                Ok((TreePath::decode(reader)?, Base::decode(reader)?))
            })
        })?;
        let Some(copies) = copies else {
            return Ok(());
        };
        // The failed commit of a copy may have saved it and suspended its record.
        self.resume_records()?;
        let suspended = state.list_suspended_paths()?;
        let has_suspended_copy = copies.iter().any(|(path, _)| suspended.contains(path));
        let mut has_reopened = false;
        for (path, original) in copies {
            let scope = Scope::from_paths([path.as_str()]);
            let entry = repository.get_tree()?.get_file(&path)?;
            if let Some(edited) = entry.filter(|entry| !entry.is_conflict())
                && (state.get_record(&path)?).is_some_and(|record| record.base == edited.base)
                && self.workdir.list_changes(&scope)?.changes.is_empty()
            {
                (repository.manage_files()).reopen_conflict(&original, &edited)?;
                has_reopened = true;
            }
        }
        if has_reopened {
            // The old copy's record has a deleted base, so a change of that file would miss the conflict.
            self.checkout(None)?;
        }
        if !has_suspended_copy {
            state.set_variable(Variable::MergeJournal, None)?;
        }
        Ok(())
    }
}
