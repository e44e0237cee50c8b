//! Decides which version an upload was edited from.

use std::{cell::Cell, io::Write};

use gannet_content::ContentError;
use gannet_local::{FileEntry, Tree};
use gannet_merge::SQLITE_MAGIC;
use gannet_model::TreePath;
use gannet_workdir_rules::{
    MAX_COMPARED_BYTES, SaveEvidence, find_large_upload_origin, find_upload_origin, reduce_texts,
};

use super::{
    Editor, EditorError, EditorResult, Upload,
    bases::{ClientBase, ClientBases},
    commit::list_versions,
    purges::PurgedVersions,
};
use crate::{Result, WorkdirError, examine::compute_prefix_digest};

/// How an upload relates to the repository.
pub(super) enum UploadOrigin {
    /// It is this version, unedited.
    Equal(ClientBase),
    /// It is an edit of this version.
    Edit(ClientBase),
    /// Neither the repository nor the client has had a file at its path.
    New,
    /// Nothing shows which version it came from.
    Unknown,
}

struct Evidence<'a> {
    editor: &'a Editor,
    upload: &'a Upload,
    /// The content of a base that this device cannot compute is unknown.
    bases: Vec<Option<FileEntry>>,
    /// The upload and the bases without their common lines, if one is too large to compare whole.
    reduced_texts: Option<Vec<Option<Vec<u8>>>>,
    system_failure: Cell<Option<WorkdirError>>,
}

impl Editor {
    /// Returns the origin of `upload` at `path`, where the client has had `bases`.
    pub(super) fn find_origin(
        &self,
        (path, upload): (&TreePath, &Upload),
        bases: &ClientBases,
        purged: &PurgedVersions,
    ) -> EditorResult<UploadOrigin> {
        let tree = self.repository.get_tree()?;
        let current = (tree.get_file(path)?).map(|entry| ClientBase::from_entry(&entry, false));
        if let Some(current) = current.clone().filter(|base| base.digest == upload.digest) {
            return Ok(UploadOrigin::Equal(current));
        }
        // A client can take a digest from a listing, so it counts only for a version that it has read, if any.
        let stated = (bases
            .0
            .iter()
            .chain(current.iter().filter(|_| bases.0.is_empty())))
        .find(|base| (upload.base_digest).is_some_and(|prefix| base.digest.starts_with(&prefix)));
        let has_rows = self.manage_files().is_merged_automatically(&tree, path)?;
        // A mount states its newest download, although a program may have edited cached pages of an older one.
        let stated = stated.filter(|_| !has_rows || bases.0.is_empty());
        // A user can undo an uploaded edit, but a table with the bytes of an earlier one is a repeated upload.
        if let Some(index) = bases.find_digest(&upload.digest)
            && stated.is_none()
            && (has_rows || index < bases.count_active() || purged.contains_base(&bases.0[index]))
        {
            return Ok(UploadOrigin::Equal(bases.0[index].clone()));
        }
        if purged.contains_digest(&upload.digest)
            || (stated.or(bases.0.first())).is_some_and(|base| purged.contains_base(base))
        {
            return Err(EditorError::Purged { path: path.clone() });
        }
        if let Some(base) = stated.filter(|base| bases.0.first() != Some(base)) {
            return Ok(UploadOrigin::Edit(base.clone()));
        }
        if !bases.0.is_empty() {
            let origin = self.compare_with_bases(&tree, upload, (bases, has_rows), purged)?;
            return Ok(
                (origin.or(stated.cloned())).map_or(UploadOrigin::Unknown, UploadOrigin::Edit)
            );
        }
        if current.is_none() {
            return Ok(UploadOrigin::New);
        }
        let versions = list_versions(&self.repository, path, |_| has_rows)?;
        let equal = (versions.iter()).find(|entry| *entry.content.get_digest() == upload.digest);
        Ok(equal.map_or(UploadOrigin::Unknown, |entry| {
            UploadOrigin::Equal(ClientBase::from_entry(entry, false))
        }))
    }

    /// Returns the file that has the content of `base`, unless this device cannot compute it.
    pub(super) fn find_entry(&self, tree: &Tree, base: &ClientBase) -> Result<Option<FileEntry>> {
        let entry = (self.manage_files()).find_available_base_entry(tree, &base.base)?;
        let entry = entry.filter(|entry| *entry.content.get_digest() == base.digest);
        Ok(entry.map(|entry| FileEntry {
            base: base.base.clone(),
            ..entry
        }))
    }

    fn compare_with_bases(
        &self,
        tree: &Tree,
        upload: &Upload,
        (bases, has_rows): (&ClientBases, bool),
        purged: &PurgedVersions,
    ) -> Result<Option<ClientBase>> {
        let is_kept = |base: &&ClientBase| !purged.contains_base(base);
        let active_count = bases.get_active().iter().filter(is_kept).count();
        // Only a merge keeps the work of both copies, so another file is an edit of the client's last upload.
        let count = if has_rows { usize::MAX } else { active_count };
        let candidates = Vec::from_iter(bases.0.iter().filter(is_kept).take(count));
        if let [only] = candidates[..] {
            return Ok(Some(only.clone()));
        }
        let entries = candidates.iter().map(|base| self.find_entry(tree, base));
        let mut evidence = Evidence {
            editor: self,
            upload,
            bases: entries.collect::<Result<_>>()?,
            reduced_texts: None,
            system_failure: Cell::new(None),
        };
        let sizes = [vec![upload.size], evidence.list_base_sizes()].concat();
        let mut head = [0; SQLITE_MAGIC.len()];
        let is_database = upload.file.read_exact_at(&mut head, 0).is_ok() && head == *SQLITE_MAGIC;
        let is_large = sizes.iter().any(|size| *size > MAX_COMPARED_BYTES);
        if is_large && !is_database {
            let write_version =
                |index, output: &mut dyn Write| evidence.write_version(index, output);
            evidence.reduced_texts = Some(reduce_texts(sizes.len(), write_version));
        }
        let index = match is_large && is_database {
            true if active_count == 1 => Some(0),
            true => evidence.compare_by_pages(active_count),
            false => find_upload_origin(&evidence, active_count),
        };
        evidence.system_failure.take().map_or(Ok(()), Err)?;
        Ok(index.map(|index| candidates[index].clone()))
    }
}

impl Evidence<'_> {
    /// Compares the upload with a temporary copy of each active base, since a comparison reads pages in any order.
    fn compare_by_pages(&self, active_count: usize) -> Option<usize> {
        let open_base = |index: usize| {
            self.check_result(self.editor.check_space(self.bases[index].as_ref()?.size))?;
            let copy = self.check_result(self.editor.create_spool_file())?;
            self.write_version(index + 1, &mut &copy)?;
            Some(move |offset, buffer: &mut [u8]| copy.read_exact_at(buffer, offset))
        };
        let read_upload =
            |offset, buffer: &mut [u8]| self.upload.file.read_exact_at(buffer, offset);
        find_large_upload_origin(&read_upload, active_count, open_base)
    }

    /// Returns the upload for `index` 0, and else the base at `index - 1`.
    fn read_version(&self, index: usize) -> Option<Vec<u8>> {
        if let Some(texts) = &self.reduced_texts {
            return texts[index].clone();
        }
        let mut content = Vec::new();
        self.write_version(index, &mut content).map(|()| content)
    }

    fn write_version(&self, index: usize, mut output: &mut dyn Write) -> Option<()> {
        let result = match index.checked_sub(1) {
            None => self.upload.copy_to(output),
            Some(index) => {
                (self.editor.manage_files()).write_content(self.bases[index].as_ref()?, &mut output)
            }
        };
        self.check_result(result)
    }

    /// Returns the value of `result`, and stores its error if a later attempt may succeed.
    fn check_result<T>(&self, result: Result<T>) -> Option<T> {
        let store_error = |error: WorkdirError| {
            if error.is_system_failure() || error.is_damage() {
                self.system_failure.set(Some(error));
            }
        };
        result.map_err(store_error).ok()
    }
}

impl SaveEvidence for Evidence<'_> {
    fn list_base_sizes(&self) -> Vec<u64> {
        let bases = self.bases.iter();
        Vec::from_iter(bases.map(|base| base.as_ref().map_or(0, |entry| entry.size)))
    }

    fn starts_with_base(&self, index: usize) -> bool {
        (self.bases[index]
            .iter()
            .filter(|base| base.size <= self.upload.size))
        .any(|base| {
            let digest = compute_prefix_digest(&self.upload.file, base.size);
            (self.check_result(digest.map_err(|error| ContentError::Input(error).into())))
                .is_some_and(|digest| digest == *base.content.get_digest())
        })
    }

    fn read_saved(&self) -> Option<Vec<u8>> {
        self.read_version(0)
    }

    fn read_base(&self, index: usize) -> Option<Vec<u8>> {
        self.read_version(index + 1)
    }

    fn is_update_unread(&self) -> bool {
        false
    }
}
