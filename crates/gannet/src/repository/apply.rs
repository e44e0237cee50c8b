//! Appending one operation per item, for instruments and applications.

use std::{
    collections::HashMap,
    io::Read,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use gannet_core::{OperationId, Role};
use gannet_local::{convert_to_unix_ns, get_unix_time_s};
use gannet_model::{CommitSequence, payload::NANOSECONDS_PER_SECOND};
use gannet_workdir::{SourceFile, WorkdirError};

use super::Repository;
use crate::{
    Base, Content, ContentRef, Edit, Error, FileData, FileEntry, FileSet, MAX_INLINE_BYTES, Result,
    Transaction, Tree, TreePath, VersionRef, content::Importer, derive_changes,
};

/// One operation of [`Repository::apply`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ApplyItem {
    /// The path in the repository.
    pub path: TreePath,
    /// Its new content.
    pub source: FileSource,
}

/// Where an [`ApplyItem`] takes its content from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FileSource {
    /// These bytes, with the current time.
    Bytes(Bytes),
    /// This local file, with its modification time. It is streamed. An SQLite database is read with
    /// the transactions in its write-ahead log.
    File(PathBuf),
    /// Nowhere: the path is deleted.
    Delete,
}

impl Repository {
    /// Appends one operation per item, durably, all or none, and returns their ids.
    ///
    /// Each replaces whatever is visible at its path by then. It does not touch the working directory.
    pub fn apply(&self, items: Vec<ApplyItem>, message: &str) -> Result<Vec<OperationId>> {
        self.apply_with_bases(
            items.into_iter().map(|item| (item, None)).collect(),
            message,
        )
    }

    /// Returns the versions that `path` showed as of the operation whose id starts with `operation_prefix`.
    /// There are none if the file did not exist then. It fails if it had concurrent versions then, and which
    /// of them this device showed is unknown.
    pub fn find_base(&self, path: &TreePath, operation_prefix: &str) -> Result<Base> {
        if let Some(base) = (operation_prefix.parse().ok())
            .and_then(|token| self.manage_files().find_view_base(path, &token))
        {
            return Ok(base);
        }
        let current = self.get_tree()?.get_file(path)?;
        // The usual case needs no search of the history.
        if let Some(entry) = &current
            && operation_prefix.parse().ok() == Some(entry.version)
        {
            return Ok(entry.base.clone());
        }
        let operation = self.find_operation(operation_prefix)?;
        let past = self.local.get_tree_at(&operation, Some(path))?;
        let mut live = past.list_live_entries(path)?;
        let entry = if live.len() < 2 {
            past.get_file(path)?
        } else {
            // The history does not record which concurrent versions this device showed at `operation`.
            // One that has the name now had it then, whereas a view may have appeared since.
            let is_shown = |entry: &FileEntry| {
                (current.as_ref())
                    .is_some_and(|shown| !shown.is_view() && shown.base.overlaps(&entry.base))
            };
            let index = (live.iter().position(|entry| entry.version == operation.id))
                .or_else(|| live.iter().position(is_shown))
                .ok_or_else(|| WorkdirError::AmbiguousBase { path: path.clone() })?;
            Some(live.swap_remove(index))
        };
        let absent = Base {
            source_path: path.clone(),
            versions: Vec::new(),
        };
        Ok(entry.map_or(absent, |entry| entry.base))
    }

    /// Like [`Self::apply`], but an item with a base replaces only that, so a version that arrived since
    /// is kept as a conflict. The base is [`FileEntry::base`](crate::FileEntry::base) of the file that
    /// the item was derived from, or comes from [`Self::find_base`].
    pub fn apply_with_bases(
        &self,
        items: Vec<(ApplyItem, Option<Base>)>,
        message: &str,
    ) -> Result<Vec<OperationId>> {
        if items.is_empty() {
            return Ok(Vec::new());
        }
        let mut writer = self.lock()?;
        let tree = self.get_tree()?;
        writer.try_run_transaction(|transaction| {
            transaction.require_role(Role::Writer)?;
            let epoch_key = transaction.get_epoch_key()?;
            // Whole seconds cost four bytes less in each operation.
            let now_ns = get_unix_time_s().saturating_mul(NANOSECONDS_PER_SECOND);
            let needs_blocks = items.iter().any(|(item, _)| match &item.source {
                FileSource::Bytes(bytes) => bytes.len() > MAX_INLINE_BYTES,
                source => matches!(source, FileSource::File(_)),
            });
            let importer = needs_blocks
                .then(|| Importer::new(self, &epoch_key))
                .transpose()?;
            let mut versions = importer.as_ref().map(|importer| VersionImporter {
                repository: self,
                importer,
                tree: &tree,
                imported: HashMap::new(),
            });
            let files =
                items
                    .into_iter()
                    .enumerate()
                    .map(|(index, (ApplyItem { path, source }, base))| {
                        match import_source(versions.as_mut(), &path, source, now_ns) {
                            Ok(file) => {
                                // An edit of a view is compared with that view before it is recorded.
                                if let Some(importer) = &importer
                                    && (base.as_ref().is_some_and(|base| base.versions.len() > 1)
                                        || tree
                                            .get_file(&path)?
                                            .is_some_and(|entry| entry.is_view()))
                                {
                                    importer.flush_blocks()?;
                                }
                                Ok(Edit { path, file, base })
                            }
                            Err(error) => Err(Error::ApplyItem {
                                index,
                                source: Box::new(error),
                            }),
                        }
                    });
            let operation_ids = overwrite_files(transaction, self, &tree, files, message)?;
            importer.as_ref().map(Importer::flush).transpose()?;
            Ok(operation_ids)
        })
    }
}

/// Stores each item as its difference from the previous version at its path.
struct VersionImporter<'a> {
    repository: &'a Repository,
    importer: &'a Importer,
    tree: &'a Tree,
    /// The content and size of the last item at each path.
    imported: HashMap<TreePath, (ContentRef, u64)>,
}

impl VersionImporter<'_> {
    fn import(&mut self, path: &TreePath, input: &mut impl Read) -> Result<(Content, u64)> {
        let previous = match self.imported.get(path) {
            Some(version) => self
                .importer
                .flush_blocks()
                .map(|()| Some(version.clone()))?,
            None => (self.tree.get_file(path)?).map(|entry| {
                self.repository.manage_files().select_delta_base(
                    &entry.base,
                    entry.content,
                    entry.size,
                )
            }),
        };
        let previous = previous.as_ref().map(|(content, size)| (content, *size));
        let (content, size) = self.importer.import_version(input, previous)?;
        if let Content::Blocks(_) = content {
            self.imported.insert(path.clone(), (content.to_ref(), size));
        }
        Ok((content, size))
    }
}

/// `importer` is absent only if no source needs blocks.
fn import_source(
    importer: Option<&mut VersionImporter>,
    tree_path: &TreePath,
    source: FileSource,
    now_ns: i64,
) -> Result<Option<FileData>> {
    match (source, importer) {
        (FileSource::Bytes(bytes), Some(importer)) if bytes.len() > MAX_INLINE_BYTES => {
            let (content, size) = importer.import(tree_path, &mut &bytes[..])?;
            Ok(Some(FileData {
                content,
                size,
                mtime_ns: now_ns,
                executable: false,
            }))
        }
        (FileSource::Bytes(bytes), _) => Ok(Some(FileData::new_inline(bytes, now_ns))),
        (FileSource::File(path), importer) => import_file(
            importer.expect("a file source needs blocks"),
            tree_path,
            &path,
        )
        .map(Some),
        (FileSource::Delete, _) => Ok(None),
    }
}

fn import_file(
    importer: &mut VersionImporter,
    tree_path: &TreePath,
    path: &Path,
) -> Result<FileData> {
    // Checked before opening, because opening a FIFO blocks.
    if !path
        .metadata()
        .map_err(Error::from_io("read", path))?
        .is_file()
    {
        return Err(Error::NotRegularFile { path: path.into() });
    }
    let source = SourceFile::open(path).map_err(Error::from_io("read", path))?;
    let file = source.get_file();
    let read_stat = |file: &gannet_platform::vfs::File| {
        let stat = file.metadata().and_then(|metadata| {
            Ok((metadata.len(), metadata.modified()?, metadata.is_executable))
        });
        stat.map_err(Error::from_io("read", path))
    };
    let stat @ (_, mtime, executable) = read_stat(file)?;
    let (content, size) = source
        .read_content(|mut input| importer.import(tree_path, &mut input))
        .map_err(Error::from_io("read", path))??;
    if read_stat(file)? != stat {
        return Err(Error::FileChanged { path: path.into() });
    }
    let mtime_ns = convert_to_unix_ns(mtime);
    Ok(FileData {
        content,
        size,
        mtime_ns,
        executable,
    })
}

/// Returns the entries of the other parts of `set` that belong with a new version of `path`, and the
/// base of that version. `base` is that of its item.
fn list_other_parts(
    repository: &Repository,
    tree: &Tree,
    (set, path): (FileSet, &TreePath),
    mut base: Option<Base>,
) -> Result<(Vec<FileEntry>, Option<Base>)> {
    let visible = tree.get_file(path)?;
    let find_version =
        |path: &TreePath, version: &VersionRef| repository.local.find_version(tree, path, version);
    // An earlier call that wrote another part has committed this one again, unchanged.
    if let (Some(visible), Some(version)) = (
        &visible,
        base.as_ref().and_then(|base| base.versions.first()),
    ) {
        let mut authors = repository.local.create_author_index()?;
        if authors.get_author(visible)? == authors.get_own_key()
            && find_version(path, version)?
                .is_some_and(|old| old.content.get_digest() == visible.content.get_digest())
        {
            base = None;
        }
    }
    let outdated_base = base.as_ref().filter(|base| match &visible {
        Some(visible) => !visible.base.overlaps(base),
        None => !base.versions.is_empty(),
    });
    let (other_paths, mut parts) = (set.list_paths(), Vec::new());
    for other_path in other_paths.iter().filter(|other| *other != path) {
        parts.extend(match outdated_base.map(|base| base.versions.first()) {
            None => tree.get_file(other_path)?,
            Some(Some(version)) => find_version(other_path, version)?,
            Some(None) => None,
        });
    }
    parts.retain(|part| !part.is_conflict());
    Ok((parts, base))
}

/// Adds one operation per file to `transaction`, on top of `tree`. An edit with no base replaces what is visible.
/// The operation of a part of a file set also writes the other parts, so that a conflict keeps the set whole.
fn overwrite_files(
    transaction: &mut Transaction,
    repository: &Repository,
    tree: &Tree,
    files: impl Iterator<Item = Result<Edit>>,
    message: &str,
) -> Result<Vec<OperationId>> {
    let time_s = get_unix_time_s();
    let mut written_bases = HashMap::<TreePath, Option<Base>>::new();
    // The content that this call gave each part of a set, and whether that had an item of its own.
    let mut written_parts = HashMap::<TreePath, (FileData, bool)>::new();
    let mut sequence = CommitSequence::default();
    for item in files {
        let Edit {
            path,
            file,
            mut base,
        } = item?;
        let mut edits = Vec::new();
        if let Some((_, false)) = written_parts.remove(&path) {
            base = None;
        }
        if let (Some(set), Some(file)) = (FileSet::find(&path), &file) {
            let parts;
            (parts, base) = list_other_parts(repository, tree, (set, &path), base)?;
            // Once this call has written the main part, it has written the whole set.
            let is_set_written =
                (set.list_main_paths().iter()).any(|main| written_bases.contains_key(main));
            for part in parts
                .iter()
                .filter(|part| !is_set_written && !written_bases.contains_key(&part.path))
            {
                let file = FileData {
                    content: repository.manage_files().read_content(part)?,
                    size: part.size,
                    mtime_ns: part.mtime_ns,
                    executable: part.executable,
                };
                edits.push(Edit {
                    path: part.path.clone(),
                    file: Some(file),
                    base: Some(part.base.clone()),
                });
            }
            for path in set.list_paths() {
                if let Some((file, _)) = written_parts.get(&path) {
                    let (file, base) = (Some(file.clone()), written_bases[&path].clone());
                    edits.push(Edit { path, file, base });
                }
            }
            if !set.is_main(&path) && !edits.iter().any(|edit| set.is_main(&edit.path)) {
                edits.clear();
            }
            for edit in &edits {
                if let Some(file) = &edit.file {
                    (written_parts.entry(edit.path.clone())).or_insert((file.clone(), false));
                }
            }
            written_parts.insert(path.clone(), (file.clone(), true));
        }
        let base = match written_bases.insert(path.clone(), None) {
            _ if base.is_some() => base,
            Some(base) => base,
            None => tree.get_file(&path)?.map(|entry| entry.base),
        };
        edits.push(Edit { path, file, base });
        let paths = Vec::from_iter(edits.iter().map(|edit| edit.path.clone()));
        transaction.lineages = repository.manage_files().derive_lineages(&edits)?;
        let changes = derive_changes(edits)?;
        if let Some(version) = sequence.commit_changes(transaction, changes, message, time_s)? {
            for source_path in paths {
                let versions = vec![version];
                written_bases.insert(
                    source_path.clone(),
                    Some(Base {
                        source_path,
                        versions,
                    }),
                );
            }
        }
    }
    Ok(sequence.finish(transaction)?)
}
