//! Appending one operation per item, for instruments and applications.

use std::{
    collections::HashMap,
    fs::File,
    io::Read,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use gannet_core::{OperationId, Role};
use gannet_local::{convert_to_unix_ns, get_unix_time_s};
use gannet_model::{CommitSequence, payload::NANOSECONDS_PER_SECOND};
use gannet_workdir::SourceFile;

use super::Repository;
use crate::{
    Base, Content, ContentRef, Edit, Error, FileData, MAX_INLINE_BYTES, Result, Transaction, Tree,
    TreePath, content::Importer, derive_changes,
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
    /// There are none if the file did not exist then.
    pub fn find_base(&self, path: &TreePath, operation_prefix: &str) -> Result<Base> {
        if let Some(base) = (operation_prefix.parse().ok())
            .and_then(|token| self.manage_files().find_view_base(path, &token))
        {
            return Ok(base);
        }
        let current = self.get_tree()?.get_file(path)?;
        let entry = match current {
            // The usual case needs no search of the history.
            Some(entry) if operation_prefix.parse().ok() == Some(entry.version) => Some(entry),
            _ => self
                .get_tree_at(&self.find_operation(operation_prefix)?, Some(path))?
                .get_file(path)?,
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
    let read_stat = |file: &File| {
        let stat = file.metadata().and_then(|metadata| {
            Ok((
                metadata.len(),
                metadata.modified()?,
                gannet_platform::is_executable(&metadata),
            ))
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

/// Adds one operation per file to `transaction`, on top of `tree`. An edit with no base replaces what is visible.
fn overwrite_files(
    transaction: &mut Transaction,
    repository: &Repository,
    tree: &Tree,
    files: impl Iterator<Item = Result<Edit>>,
    message: &str,
) -> Result<Vec<OperationId>> {
    let time_s = get_unix_time_s();
    let mut written_bases = HashMap::<TreePath, Option<Base>>::new();
    let mut sequence = CommitSequence::default();
    for item in files {
        let Edit { path, file, base } = item?;
        let base = match written_bases.insert(path.clone(), None) {
            _ if base.is_some() => base,
            Some(base) => base,
            None => tree.get_file(&path)?.map(|entry| entry.base),
        };
        let source_path = path.clone();
        let edits = [Edit { path, file, base }];
        transaction.lineages = repository.manage_files().derive_lineages(&edits)?;
        let changes = derive_changes(edits)?;
        if let Some(version) = sequence.commit_changes(transaction, changes, message, time_s)? {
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
    Ok(sequence.finish(transaction)?)
}
