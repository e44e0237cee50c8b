//! Views: merges that a device shows without writing an operation, and the edits that are made on them.

// The views are in the home, where `gannet-merge` also opens them.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
};

use gannet_core::{BlockId, OperationId};
use gannet_local::{
    BaseSource, FileEntry, HeldFile, Importer, LocalError, Tree, tree::compute_view_token,
};
use gannet_merge::{Lineage, MergeError, PagedFile, VersionId};
use gannet_model::{
    Base, BlockContent, Content, ContentRef, Edit, FileData, FileSet, TreePath, VersionRef,
};
use serde::{Deserialize, Serialize};

use super::{
    automatic::MergeSetting,
    convert_error,
    store::{ViewDirectory, ViewStore},
    versions::{PathVersions, to_version_ids},
};
use crate::{FileManager, Result, WorkdirError, database};

/// What is cached of a view beside its content.
#[derive(Serialize, Deserialize)]
pub(super) struct View {
    /// Ascending.
    members: Vec<VersionId>,
    digest: [u8; 32],
    size: u64,
    executable: bool,
    pub lineage: Lineage,
    /// The root, key and digest of the primary member, and its size, unless it is inline.
    delta_base: Option<([[u8; 32]; 3], u64)>,
    /// It is false if release 0.3.0 computed the view, so that a merge may give other bytes or be refused.
    #[serde(default)]
    pub has_current_rules: bool,
}

impl View {
    pub fn to_held_file(&self, base: &Base) -> HeldFile {
        HeldFile {
            base: base.clone(),
            content: ContentRef::Inline { hash: self.digest },
            size: self.size,
            executable: self.executable,
        }
    }
}

/// Returns the base of a file at `path` that holds the view of `members`, which are ascending.
pub(super) fn to_base(path: &TreePath, members: &[VersionId]) -> Base {
    let versions = members
        .iter()
        .rev()
        .map(|&VersionId { depth, id_prefix }| VersionRef { depth, id_prefix });
    Base {
        source_path: path.clone(),
        versions: versions.collect(),
    }
}

/// Returns the token under which the view of `base` that release 0.3.0 computed stays, once the current rules have replaced it.
pub(super) fn compute_former_token(base: &Base) -> OperationId {
    OperationId(blake3::derive_key(
        "gannet 1 former view token",
        &compute_view_token(base).0,
    ))
}

fn hash_file(path: &Path) -> io::Result<[u8; 32]> {
    let file = PagedFile::open(path)?;
    database::hash_ranges(file.get_size(), |offset, buffer| {
        file.read_exact_at(buffer, offset)
    })
}

/// Moves the content of a view from `source` to `target`.
fn rename_content(source: &Path, target: &Path) -> io::Result<()> {
    // A rename replaces no directory.
    let _ = PagedFile::remove(target);
    fs::rename(source, target)
}

impl ViewDirectory {
    pub(super) fn read_view(&self, base: &Base) -> Option<View> {
        self.try_read_view(base).ok()?
    }

    /// Like [`Self::read_view`], but it fails if a system call does.
    pub(super) fn try_read_view(&self, base: &Base) -> Result<Option<View>> {
        match base.versions.len() > 1 {
            true => self.try_read_cached(&compute_view_token(base).to_string()),
            false => Ok(None),
        }
    }
}

impl ViewStore {
    /// Stores the view of `members`, and returns its lineage. It fails if their merge is refused by now, but
    /// keeps a cached view, which a working file may hold. A view of release 0.3.0 gets the current rules.
    pub(super) fn load_checked_view(
        &self,
        versions: &PathVersions,
        members: &[VersionId],
    ) -> Result<Lineage, MergeError> {
        let base = to_base(versions.path, members);
        if let Some(cached) = self.directory.read_view(&base) {
            let output = self.temporary_directory.join("checked");
            let lineage = versions.merge_view(self, members, &output)?;
            if !cached.has_current_rules {
                let (former, path) = self.load_view(versions, members)?;
                let token = compute_former_token(&base);
                self.end_revision().map_err(io::Error::other)?;
                // An edit of the working file that holds it is still compared with it.
                PagedFile::open(&path)?.save(&self.directory.get_content_path(&token))?;
                self.write_cached(&token.to_string(), &former)
                    .map_err(io::Error::other)?;
                return Ok(self
                    .store_view(versions, members, lineage, &output)?
                    .0
                    .lineage);
            }
            PagedFile::remove(&output)?;
        }
        Ok(self.load_view(versions, members)?.0.lineage)
    }

    /// Like [`Self::load_view`], but returns the view that release 0.3.0 computed if only that has `digest`.
    fn load_view_with_digest(
        &self,
        versions: &PathVersions,
        members: &[VersionId],
        digest: Option<&[u8; 32]>,
    ) -> Result<(View, PathBuf), MergeError> {
        let current = self.load_view(versions, members)?;
        let token = compute_former_token(&to_base(versions.path, members));
        let path = self.directory.get_content_path(&token);
        Ok(match digest.filter(|digest| **digest != current.0.digest) {
            Some(digest) if hash_file(&path).is_ok_and(|actual| actual == *digest) => {
                (self.directory.read_cached(&token.to_string()))
                    .map_or(current, |former| (former, path))
            }
            _ => current,
        })
    }

    /// Returns the view of `members` and the path of its verified content. It merges them if necessary.
    pub(super) fn load_view(
        &self,
        versions: &PathVersions,
        members: &[VersionId],
    ) -> Result<(View, PathBuf), MergeError> {
        let base = to_base(versions.path, members);
        let token = compute_view_token(&base);
        let path = self.directory.get_content_path(&token);
        let output = self.temporary_directory.join(token.to_string());
        if let Some(view) = self.directory.read_view(&base) {
            if hash_file(&path).is_ok_and(|digest| digest == view.digest) {
                return Ok((view, path));
            }
            // An editor's buffer or an earlier tree may still have the file that was shown.
            if !view.has_current_rules {
                match versions.merge_as_released(self, members, &output) {
                    Ok(()) if hash_file(&output)? == view.digest => {
                        self.end_revision().map_err(io::Error::other)?;
                        rename_content(&output, &path)?;
                        return Ok((view, path));
                    }
                    // A refusal can leave a partial result.
                    Ok(()) | Err(MergeError::Refused(_)) => drop(fs::remove_file(&output)),
                    Err(error) => return Err(error),
                }
            }
        }
        let lineage = versions.merge_view(self, members, &output)?;
        self.store_view(versions, members, lineage, &output)
    }

    /// Makes `output`, which is the merge of `members` with `lineage`, their view.
    fn store_view(
        &self,
        versions: &PathVersions,
        members: &[VersionId],
        lineage: Lineage,
        output: &Path,
    ) -> Result<(View, PathBuf), MergeError> {
        let token = compute_view_token(&to_base(versions.path, members));
        let path = self.directory.get_content_path(&token);
        let primary = versions.find_primary(members, &lineage);
        let view = View {
            members: members.to_vec(),
            digest: hash_file(output)?,
            size: PagedFile::open(output)?.get_size(),
            executable: versions.merge_executable_flags(members),
            delta_base: primary.and_then(|file| match file.content.clone() {
                Content::Blocks(BlockContent { root, key, digest }) => {
                    Some(([root.0, *key, digest], file.size))
                }
                Content::Inline(_) => None,
            }),
            lineage,
            has_current_rules: true,
        };
        self.end_revision().map_err(io::Error::other)?;
        rename_content(output, &path)?;
        self.write_cached(&token.to_string(), &view)
            .map_err(io::Error::other)?;
        Ok((view, path))
    }
}

fn list_entries(versions: &PathVersions, ids: &[VersionId]) -> Vec<FileEntry> {
    let path = versions.path;
    Vec::from_iter(ids.iter().map(|id| {
        let (operation, file) = &versions.files[id];
        FileEntry {
            path: path.clone(),
            base: to_base(path, &[*id]),
            version: *operation,
            size: file.size,
            mtime_ns: file.mtime_ns,
            executable: file.executable,
            content: file.content.to_ref(),
            position: 0,
        }
    }))
}

impl FileManager<'_> {
    /// Returns what a file with `base` holds, if that is a view that this device has computed.
    pub fn find_view(&self, base: &Base) -> Option<HeldFile> {
        let view = ViewDirectory::new(self.repository).read_view(base)?;
        Some(view.to_held_file(base))
    }

    /// Returns the base of the view of `path` whose [`FileEntry::version`] is `token`.
    pub fn find_view_base(&self, path: &TreePath, token: &OperationId) -> Option<Base> {
        let view: View = ViewDirectory::new(self.repository).read_cached(&token.to_string())?;
        Some(to_base(path, &view.members)).filter(|base| compute_view_token(base) == *token)
    }

    /// Returns the entry of a file with `base`, which need not be current, or `None` if the history lacks
    /// one of its versions. Versions with different contents give their view or an error, never one of them.
    pub(crate) fn find_base_entry(&self, tree: &Tree, base: &Base) -> Result<Option<FileEntry>> {
        let find_member =
            |version| (self.repository).find_version(tree, &base.source_path, version);
        let Some(Some(highest)) = base.versions.first().map(find_member).transpose()? else {
            return Ok(None);
        };
        if let Some(view) = self.find_view(base) {
            return Ok(Some(view.into_view_entry(highest)));
        }
        for version in &base.versions[1..] {
            match find_member(version)? {
                None => return Ok(None),
                Some(member) if member.content.get_digest() == highest.content.get_digest() => {}
                Some(_) => return self.load_view_entry(base, &highest).map(Some),
            }
        }
        Ok(Some(highest))
    }

    /// Like [`Self::find_base_entry`], but a view that cannot be computed on this device is `None` too.
    pub(crate) fn find_available_base_entry(
        &self,
        tree: &Tree,
        base: &Base,
    ) -> Result<Option<FileEntry>> {
        match self.find_base_entry(tree, base) {
            Err(
                WorkdirError::NotMerged { .. }
                | WorkdirError::ContentPending { .. }
                | WorkdirError::ContentNotSelected { .. }
                | WorkdirError::VersionReleased { .. },
            ) => Ok(None),
            result => result,
        }
    }

    /// Returns whether the concurrent versions of `path` are merged automatically.
    pub fn is_merged_automatically(&self, tree: &Tree, path: &TreePath) -> Result<bool> {
        let setting = MergeSetting::load(self.repository, tree)?;
        Ok(setting.find_exclusion(path).is_none() && FileSet::find(path).is_none())
    }

    /// Returns the view of `base` with the path and time of `highest`, and stores its content.
    /// If an input is absent, it fails and the next sync fetches that.
    pub fn load_view_entry(&self, base: &Base, highest: &FileEntry) -> Result<FileEntry> {
        let (_store, view) = self.lock_view(base)?;
        Ok(view.into_view_entry(highest.clone()))
    }

    /// Returns the view of `base`, or `None` if it is not cached and an input is absent.
    /// It fails with [`WorkdirError::VersionReleased`] if only ancestors are released, since the members then conflict.
    pub(super) fn find_or_merge_view(&self, base: &Base) -> Result<Option<HeldFile>> {
        let directory = ViewDirectory::new(self.repository);
        let cached = directory.read_view(base);
        if let Some(view) = (cached.as_ref()).filter(|view| {
            view.has_current_rules
                || directory
                    .get_content_path(&compute_view_token(base))
                    .exists()
        }) {
            return Ok(Some(view.to_held_file(base)));
        }
        let versions = PathVersions::load(self.repository, &base.source_path)?;
        let store = directory.lock()?;
        let members = to_version_ids(&base.versions);
        let missing = match store.load_view(&versions, &members) {
            Ok((view, _)) => return Ok(Some(view.to_held_file(base))),
            Err(MergeError::MissingContent(_)) if cached.is_some() => {
                return Ok(cached.map(|view| view.to_held_file(base)));
            }
            Err(MergeError::MissingContent(missing)) => missing,
            Err(error) => return Err(convert_error(&base.source_path, error)),
        };
        drop(store);
        match versions.has_released_version(&missing)?
            && !versions.has_released_version(&members)?
        {
            true => Err(WorkdirError::VersionReleased {
                path: base.source_path.clone(),
            }),
            false => Ok(None),
        }
    }

    /// Returns the versions that this device lacks to compute the view of `base`. It requests none.
    pub fn list_missing_inputs(&self, base: &Base) -> Result<Vec<FileEntry>> {
        let versions = PathVersions::load(self.repository, &base.source_path)?;
        let store = ViewDirectory::new(self.repository).lock()?;
        match store.load_view(&versions, &to_version_ids(&base.versions)) {
            Ok(_) => Ok(Vec::new()),
            Err(MergeError::MissingContent(missing)) => Ok(list_entries(&versions, &missing)),
            Err(error) => Err(convert_error(&base.source_path, error)),
        }
    }

    /// Returns the view of `base`, and the locked store that has its content.
    fn lock_view(&self, base: &Base) -> Result<(ViewStore, HeldFile)> {
        let path = &base.source_path;
        let versions = PathVersions::load(self.repository, path)?;
        let store = ViewDirectory::new(self.repository).lock()?;
        let error = match store.load_view(&versions, &to_version_ids(&base.versions)) {
            Ok((view, _)) => return Ok((store, view.to_held_file(base))),
            Err(error) => error,
        };
        drop(store);
        if let MergeError::MissingContent(missing) = &error {
            self.require_contents(&list_entries(&versions, missing))?;
        }
        Err(convert_error(path, error))
    }

    /// Returns the content and size to store an edit against, given those of the file with `base`.
    /// For a view that is one of its members, since no other device has the view's bytes.
    pub fn select_delta_base(
        &self,
        base: &Base,
        content: ContentRef,
        size: u64,
    ) -> (ContentRef, u64) {
        let view = (content.get_root().is_none() && base.versions.len() > 1)
            .then(|| ViewDirectory::new(self.repository).read_view(base));
        match view.flatten().and_then(|view| view.delta_base) {
            Some(([root, key, digest], size)) => (
                ContentRef::Blocks(BlockContent {
                    root: BlockId(root),
                    key: key.into(),
                    digest,
                }),
                size,
            ),
            None => (content, size),
        }
    }

    /// Returns a reader of [`Self::open_view`].
    pub(crate) fn read_view(&self, entry: &FileEntry) -> Result<impl io::BufRead + Send + use<>> {
        let view = self.open_view(entry)?;
        Ok(io::BufReader::with_capacity(
            view.get_size().min(1 << 18) as usize,
            view.into_reader(),
        ))
    }

    /// Opens the verified content of `entry`, which is a view.
    pub(crate) fn open_view(&self, entry: &FileEntry) -> Result<PagedFile> {
        let mut store = ViewDirectory::new(self.repository).lock()?;
        let (content_path, expected) = (
            store.directory.get_content_path(&entry.version),
            entry.content.get_digest(),
        );
        if !hash_file(&content_path).is_ok_and(|digest| digest == *expected) {
            drop(store);
            let view;
            (store, view) = self.lock_view(&entry.base)?;
            if view.content.get_digest() != expected {
                let path = entry.base.source_path.clone();
                return Err(WorkdirError::ContentPending { path });
            }
        }
        let file =
            PagedFile::open(&content_path).map_err(WorkdirError::from_io("open", &content_path))?;
        drop(store);
        Ok(file)
    }

    /// Returns the content of `entry`, which must come from a tree of this repository on this device.
    /// It fails for a view that is too large to be inline.
    pub fn read_content(&self, entry: &FileEntry) -> Result<Content> {
        if entry.content.get_root().is_some() || !entry.is_view() {
            return Ok(self.repository.read_version_content(entry)?);
        }
        let (path, mut bytes) = (entry.path.as_str().as_ref(), Vec::new());
        if entry.size > gannet_model::MAX_INLINE_BYTES as u64 {
            return Err(WorkdirError::from_io("read", path)(io::Error::other(
                "a merged view has no blocks, and can only be streamed",
            )));
        }
        self.write_content(entry, &mut bytes)?;
        Ok(Content::Inline(bytes.into()))
    }

    /// Stores the content of the view `entry`, so that a version can have it.
    pub(crate) fn import_view(&self, importer: &Importer, entry: &FileEntry) -> Result<Content> {
        let (previous, size) =
            self.select_delta_base(&entry.base, entry.content.clone(), entry.size);
        Ok(importer
            .import_version(&mut self.read_view(entry)?, Some((&previous, size)))?
            .0)
    }

    /// Returns the encoded lineage of each of `edits` that was made on a view. Their content must be readable.
    pub fn derive_lineages(
        &self,
        edits: &[Edit],
    ) -> Result<BTreeMap<TreePath, Vec<u8>>, LocalError> {
        let mut lineages = BTreeMap::new();
        for Edit { path, file, base } in edits {
            if let (Some(file), Some(base)) = (file, base)
                && base.versions.len() > 1
                && base.source_path == *path
            {
                let (versions, members) = (
                    PathVersions::load(self.repository, path)?,
                    to_version_ids(&base.versions),
                );
                if !members.iter().all(|id| versions.history.0.contains_key(id))
                    && !(self
                        .repository
                        .find_missing_versions(base.versions.iter().copied())?)
                    .is_empty()
                {
                    // A restored home lacks a member, so only other devices can compute the view.
                    lineages.insert(path.clone(), Vec::new());
                } else if versions.history.has_different_contents(&members) {
                    // An empty lineage tells other devices to compute it, so no failure stops the commit.
                    let held = (self.create_base_source().get_held_file(path)?)
                        .filter(|held| held.base == *base);
                    let digest = held.as_ref().map(|held| held.content.get_digest());
                    let bytes = match self.derive_lineage(versions, &members, file, digest) {
                        Ok(lineage) => lineage.map(|lineage| lineage.encode()),
                        Err(_) => Some(Vec::new()),
                    };
                    lineages.extend(bytes.map(|bytes| (path.clone(), bytes)));
                }
            }
        }
        Ok(lineages)
    }

    /// Returns `None` if the view of `members` does not have `held_digest`, that of the file which was edited.
    /// Their differences would otherwise count as edits, on every device that computes this view.
    fn derive_lineage(
        &self,
        mut versions: PathVersions,
        members: &[VersionId],
        file: &FileData,
        held_digest: Option<&[u8; 32]>,
    ) -> Result<Option<Lineage>, MergeError> {
        let store = ViewDirectory::new(self.repository)
            .lock()
            .map_err(io::Error::other)?;
        let (view, view_path) = store.load_view_with_digest(&versions, members, held_digest)?;
        if held_digest.is_some_and(|digest| *digest != view.digest) {
            return Ok(None);
        }
        let id = VersionId {
            depth: u64::MAX,
            id_prefix: [0; 16],
        };
        (versions.files).insert(id, (OperationId([0; 32]), file.clone()));
        let edit = versions.compare_with_view(&store, (members, &view_path), id)?;
        let mut lineage = view.lineage.append_edit(&edit);
        lineage.set_view_digest(view.digest);
        Ok(Some(lineage))
    }

    /// Returns whether updating a database from `old` to `new` may give a row another key, or a key another row.
    pub(crate) fn may_change_keys(&self, old: &Base, new: &Base) -> Result<bool> {
        let (versions, store) = (
            PathVersions::load(self.repository, &old.source_path)?,
            ViewDirectory::new(self.repository).lock()?,
        );
        let files = [old, new].map(|base| {
            (
                to_version_ids(&base.versions),
                store.directory.read_view(base),
            )
        });
        if (files.iter()).any(|(members, view)| {
            view.is_none() && versions.history.has_different_contents(members)
        }) {
            return Ok(true);
        }
        let files = (files.each_ref())
            .map(|(members, view)| (&members[..], view.as_ref().map(|view| &view.lineage)));
        Ok(versions.history.may_change_keys(files, |old, new| {
            versions.compare_databases(&store, old, new)
        }))
    }
}
