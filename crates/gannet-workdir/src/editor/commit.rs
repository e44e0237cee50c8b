//! Commits uploads, and keeps the client's bases in step with the history across a crash.
//!
//! The digest of an upload is stored before its commit. If the process ends before the version is stored too,
//! the history supplies that, so the client's next upload is an edit of this one and repeats no row.

use std::io::Seek;

use gannet_content::ContentError;
use gannet_local::{FileEntry, Importer, LocalRepository, LogOptions, Tree};
use gannet_merge::Format;
use gannet_model::{Base, Edit, FileData, FileSet, LogEntry, LogEvent, TreePath, editor};

use super::{
    Caches, Editor, EditorResult, SaveOutcome, Upload,
    bases::{ClientBase, ClientBases},
};
use crate::Result;

/// An upload with its place in the history.
pub(super) struct UploadEdit {
    /// The path on the client.
    pub path: TreePath,
    /// The path in the repository.
    pub target: TreePath,
    pub upload: Upload,
    pub base: Option<ClientBase>,
}

impl Editor {
    /// Returns the bases of `path`, with the version of an interrupted upload if that was committed.
    pub(super) fn load_bases(&self, path: &TreePath) -> Result<ClientBases> {
        let mut bases = self.state.read_bases(path)?;
        if bases.0.first().is_some_and(ClientBase::is_pending) {
            let pending = bases.0.remove(0);
            let versions = self.list_own_versions(&pending.target, i64::MIN)?;
            // An anchor may have followed it.
            if let Some(entry) =
                (versions.iter()).find(|entry| *entry.content.get_digest() == pending.digest)
            {
                bases.add_base(ClientBase::from_entry(entry, true));
            }
        }
        Ok(bases)
    }

    /// Returns the versions of `path` that this client wrote at or after the Unix time `start_time`, newest first.
    pub(super) fn list_own_versions(
        &self,
        path: &TreePath,
        start_time: i64,
    ) -> Result<Vec<FileEntry>> {
        let own_key = self.repository.get_device().get_key()?;
        list_versions(&self.repository, path, |operation| {
            operation.author == own_key
                && operation.get_editor() == Some(&self.name)
                && matches!(&operation.event, LogEvent::Changed(payload) if payload.time_s >= start_time)
        })
    }

    /// Commits `uploads` in one operation, and returns what became of that of `path`.
    pub(super) fn commit_uploads(
        &self,
        caches: &mut Caches,
        uploads: &[UploadEdit],
        path: &TreePath,
    ) -> EditorResult<SaveOutcome> {
        (uploads.iter()).try_for_each(|edit| self.check_secrets(&edit.path, &edit.upload))?;
        let (files, tree) = (self.manage_files(), self.repository.get_tree()?);
        let (mut rows, mut parents) = (Vec::new(), Vec::new());
        for edit in uploads {
            let mut bases = self.load_bases(&edit.path)?;
            bases.add_base(ClientBase::new_pending(&edit.target, edit.upload.digest));
            rows.push((edit.path.clone(), bases));
            parents.push(match &edit.base {
                Some(base) => (
                    Some(select_superseded(&tree, base)?),
                    self.find_entry(&tree, base)?,
                ),
                None => (None, None),
            });
        }
        drop(tree);
        let named = Vec::from_iter(
            uploads
                .iter()
                .map(|edit| (&edit.target, Some(&edit.upload))),
        );
        let anchors = self.list_anchors(caches, &named)?;
        self.state.write_bases(&rows)?;
        let mut writer = self.repository.lock()?;
        let importer = Importer::new(&self.repository, &writer.get_epoch_key()?)?;
        let mut edits = Vec::new();
        for (UploadEdit { target, upload, .. }, (base, entry)) in uploads.iter().zip(parents) {
            let executable = entry.as_ref().is_some_and(|entry| entry.executable);
            let previous =
                entry.map(|entry| files.select_delta_base(&entry.base, entry.content, entry.size));
            let mut input = &upload.file;
            (input.rewind())
                .map_err(|error| crate::WorkdirError::from(ContentError::Input(error)))?;
            let previous = previous.as_ref().map(|(content, size)| (content, *size));
            let (content, size) = importer.import_version(&mut input, previous)?;
            let file = FileData {
                content,
                size,
                mtime_ns: upload.mtime_ns,
                executable,
            };
            edits.push(Edit {
                path: target.clone(),
                file: Some(file),
                base,
            });
        }
        importer.flush()?;
        let target = uploads
            .iter()
            .find(|edit| edit.path == *path)
            .map(|edit| &edit.target);
        let (action, outcome) = match target.filter(|target| *target != path) {
            Some(target) => (
                "Upload under a new name",
                SaveOutcome::Renamed(target.clone()),
            ),
            None => ("Upload", SaveOutcome::Committed),
        };
        let commit =
            files.commit_with_anchors(writer, edits, &anchors, &self.format_message(action))?;
        for (_, bases) in &mut rows {
            let pending = bases.0.remove(0);
            let base = commit.bases[&pending.target].clone();
            bases.add_base(ClientBase { base, ..pending });
        }
        // The upload is saved, and each of these steps is repeated when its result is needed.
        let finish = || -> Result<()> {
            self.state.write_bases(&rows)?;
            (uploads.iter()).try_for_each(|edit| self.remove_private_files(&edit.path))?;
            files.update_views()
        };
        if let Err(error) = finish() {
            tracing::warn!(%error, ?path, "cannot finish a committed upload");
        }
        Ok(outcome)
    }

    pub(super) fn format_message(&self, action: &str) -> String {
        editor::format_message(action, &self.name)
    }

    /// Returns the databases that must be committed again with `files`, since their names or rows have keys of those.
    pub(super) fn list_anchors(
        &self,
        caches: &mut Caches,
        files: &[(&TreePath, Option<&Upload>)],
    ) -> Result<Vec<FileEntry>> {
        let may_have_keys = |path: &TreePath| {
            Format::has_rows(path) || gannet_merge::list_named_keys(path).next().is_some()
        };
        let files = Vec::from_iter(files.iter().filter(|(path, _)| may_have_keys(path)));
        if files.is_empty() {
            return Ok(Vec::new());
        }
        let (manager, tree) = (self.manage_files(), self.repository.get_tree()?);
        let mut held = Vec::new();
        for path in self
            .state
            .list_paths(None, manager.get_database_pattern(&tree)?)?
        {
            if Format::detect(&path, &[]) == Format::Csv
                || !manager.is_merged_automatically(&tree, &path)?
            {
                continue;
            }
            for base in self.load_bases(&path)?.get_active() {
                if !caches.purged.contains_base(base)
                    && base.target == base.base.source_path
                    && files.iter().all(|(path, _)| **path != base.target)
                {
                    held.extend(self.find_entry(&tree, base)?);
                }
            }
        }
        drop(tree);
        let files = Vec::from_iter(
            (files.iter()).map(|(path, upload)| (*path, upload.map(|upload| &upload.file))),
        );
        manager.select_anchors(&mut caches.keys, held, &files)
    }
}

/// Returns the versions of `path` whose operation satisfies `is_included`, newest first.
pub(super) fn list_versions(
    repository: &LocalRepository,
    path: &TreePath,
    is_included: impl Fn(&LogEntry) -> bool,
) -> Result<Vec<FileEntry>> {
    let mut entries = Vec::new();
    let options = LogOptions {
        path: Some(path.clone()),
        ..LogOptions::default()
    };
    repository.for_each_log_entry(&options, |operation| {
        if let LogEvent::Changed(payload) = &operation.event
            && !operation.is_revoked
            && is_included(&operation)
        {
            let changes = payload.changes.iter().filter(|change| change.path == *path);
            entries.extend(changes.filter_map(|change| FileEntry::from_change(&operation, change)));
        }
        Ok(())
    })?;
    Ok(entries)
}

/// Returns what an edit of `base` supersedes: the live versions with its content, as a purge commits them, or else its own.
///
/// A database keeps its own, since a merge checks only the files that followed the common ancestor for copied keys.
/// So does a part of a set, whose other parts may differ in those versions.
fn select_superseded(tree: &Tree, base: &ClientBase) -> Result<Base> {
    let path = &base.base.source_path;
    let mut entries = tree.list_live_entries(path)?.into_iter();
    let equal = entries.find(|entry| *entry.content.get_digest() == base.digest);
    let is_exempt = Format::detect(path, &[]) == Format::Sqlite || FileSet::find(path).is_some();
    Ok((equal.filter(|_| !is_exempt)).map_or_else(|| base.base.clone(), |entry| entry.base))
}
