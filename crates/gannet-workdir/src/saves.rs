//! Supplies [`find_origin`] with a saved file and the contents of its possible bases.

use std::{
    cell::{Cell, OnceCell},
    collections::HashSet,
    io::{self, Read, Seek, Write},
};

use gannet_content::{Digest, read_blocks};
use gannet_core::{BlockId, OperationId};
use gannet_local::{FileEntry, Tree};
use gannet_model::{Base, ContentRef, TreePath, VersionRef};
use gannet_platform::vfs::File;
use gannet_workdir_rules::{
    EarlierBases, MAX_COMPARED_BYTES, MAX_UNREDUCED_BYTES, MissingRecords, Origin, RecordedSave,
    SaveEvidence, StaleSave, find_origin, is_mostly_shared, reduce_texts,
};

use super::{
    Notice, Workdir,
    displaced_files::{DisplacedBase, RemovedFileCache},
    examine::compute_prefix_digest,
    filesystem::DirectoryCache,
    omitted::OmittedStatExt,
    plan::Task,
    rebuild::WorkingFile,
    record::Record,
};
use crate::{ManageFiles, Result, WorkdirError};

/// A save that was, or may have been, edited from an earlier base than its record's.
#[derive(Clone)]
pub(super) enum StaleBase {
    Earlier {
        /// The versions that it supersedes.
        versions: Vec<VersionRef>,
        missing: MissingRecords,
    },
    /// It supersedes the record's base. See [`Origin::Ambiguous`].
    Ambiguous {
        /// The [`FileEntry::version`] of that base.
        replaced_id: OperationId,
        missing: MissingRecords,
        is_truncated: bool,
    },
}

/// The first `size` bytes of `file`, which are a new version of the file that has `record`.
pub(super) struct SavedFile<'a> {
    /// The path of `record`.
    pub path: &'a TreePath,
    pub file: &'a File,
    pub size: u64,
    pub digest: &'a Digest,
    pub record: &'a Record,
    /// Whether the earlier bases are those of a removed file, so that a stale save only gets a notice.
    pub is_recreated: bool,
    /// See [`Workdir::was_never_read`].
    pub is_update_unread: bool,
    /// Whether a tracked file with this content and modification time is missing, as after a rename.
    pub has_missing_source: bool,
}

struct Evidence<'a> {
    workdir: &'a Workdir,
    saved: &'a SavedFile<'a>,
    /// The record's base, then the earlier ones. The content of one that the history lacks is unknown.
    bases: Vec<Option<BaseContent>>,
    recorded_save: Option<RecordedSave>,
    /// The saved content and the bases, if they are large and differ little, or one is too large to compare whole.
    reduced_texts: OnceCell<Option<Vec<Option<Vec<u8>>>>>,
    /// Why the saved file or a base could not be read, if a later attempt may succeed.
    system_failure: Cell<Option<WorkdirError>>,
}

struct BaseContent {
    content: ContentRef,
    size: u64,
    /// The version that holds inline content.
    entry: Option<FileEntry>,
}

impl Workdir {
    /// Returns the base of `saved` unless it is certainly the record's. It fails if a full
    /// disk or a failed system call prevents the comparison.
    pub(super) fn find_stale_base(
        &self,
        saved: &SavedFile,
        removed_files: &RemovedFileCache,
    ) -> Result<Option<StaleBase>> {
        let record = saved.record;
        if record.content.get_digest() == saved.digest || record.earlier_bases.is_empty() {
            return Ok(None);
        }
        let path = &record.base.source_path;
        // A conflict copy that the user moved over the file comes from no buffer.
        if saved.has_missing_source
            && has_live_content(&self.repository.get_tree()?, path, saved.digest)?
        {
            return Ok(None);
        }
        let unknown_base =
            (record.earlier_bases.get_unknown_base()).filter(|_| !saved.is_recreated);
        let is_extension =
            || (record.is_prefix_of(saved.file)).map_err(self.describe_io("read a saved file in"));
        let displaced_base = match unknown_base {
            Some(base) if !is_extension()? => {
                self.find_displaced_base(removed_files, base, (path, saved.file, saved.size))?
            }
            _ => return self.compare_with_bases(saved, &record.earlier_bases),
        };
        let (mut bases, mut similar_records) = (record.earlier_bases.clone(), Vec::new());
        let mut is_undecided = false;
        match displaced_base {
            Some(DisplacedBase::Prefix(base)) => bases = bases.with_oldest(base, path),
            Some(DisplacedBase::Similar {
                records,
                is_incomplete,
            }) => (similar_records, is_undecided) = (records, is_incomplete),
            None => {}
        }
        if saved.is_update_unread && !bases.has_known_base() {
            return Ok(Some(StaleBase::Earlier {
                versions: Vec::new(),
                missing: MissingRecords::default(),
            }));
        }
        if let Some(stale_base) = self.compare_with_bases(saved, &bases)? {
            return Ok(Some(stale_base));
        }
        // An edit of a new file from the same template gives the same bytes, but only a conflict is safe for both.
        let read = SavedFile {
            is_update_unread: false,
            ..*saved
        };
        for removed in similar_records {
            let older = (removed.earlier_bases).iter_with_paths(&removed.base.source_path);
            let bases = ([removed.base.clone()].into_iter().chain(older))
                .fold(EarlierBases::default(), |bases, base| {
                    bases.with_oldest(base, path)
                });
            if let found @ Some(StaleBase::Earlier { .. }) =
                self.compare_with_bases(&read, &bases)?
            {
                return Ok(found);
            }
        }
        if !is_undecided {
            return Ok(None);
        }
        let replaced = (self.repository.manage_files())
            .find_available_base_entry(&self.repository.get_tree()?, &record.base)?;
        Ok(replaced.map(|entry| StaleBase::Ambiguous {
            replaced_id: entry.version,
            missing: MissingRecords::default(),
            is_truncated: false,
        }))
    }

    fn compare_with_bases(
        &self,
        saved: &SavedFile,
        earlier_bases: &EarlierBases,
    ) -> Result<Option<StaleBase>> {
        if !earlier_bases.has_known_base() {
            return Ok(None);
        }
        let recorded_save = self.compare_with_changes(
            (saved.path, saved.record),
            earlier_bases,
            (saved.file, saved.size),
        );
        if (recorded_save.as_ref())
            .is_some_and(|save| save.is_edit_of_current(saved.is_update_unread))
        {
            return Ok(None);
        }
        let (record, tree) = (saved.record, self.repository.get_tree()?);
        let path = &record.base.source_path;
        let find_entry =
            |base: &Base| (self.repository.manage_files()).find_available_base_entry(&tree, base);
        let entry = find_entry(&record.base)?;
        let replaced_id = entry.as_ref().map(|entry| entry.version);
        let mut bases = vec![Some(BaseContent {
            content: record.content.clone(),
            size: record.stat.size,
            entry,
        })];
        for base in earlier_bases.iter_with_paths(path) {
            bases.push(find_entry(&base)?.map(|entry| BaseContent {
                content: entry.content.clone(),
                size: entry.size,
                entry: Some(entry),
            }));
        }
        drop(tree);
        let workdir = self;
        let evidence = Evidence {
            workdir,
            saved,
            bases,
            recorded_save,
            reduced_texts: OnceCell::new(),
            system_failure: Cell::new(None),
        };
        let origin = find_origin(&evidence);
        evidence.system_failure.take().map_or(Ok(()), Err)?;
        Ok(match (origin, saved.is_recreated) {
            (Origin::Stale(save), false) => Some(StaleBase::Earlier {
                versions: earlier_bases.get_superseded(save.base_index - 1).to_vec(),
                missing: save.missing,
            }),
            // A new file that starts from the same template gives the same bytes.
            (Origin::Stale(StaleSave { mut missing, .. }), true) => {
                // A purge may have followed the removal, and erases only the notices that precede it.
                if self.count_purges()? > 0 {
                    missing.labels.clear();
                }
                replaced_id.map(|replaced_id| StaleBase::Ambiguous {
                    replaced_id,
                    missing,
                    is_truncated: false,
                })
            }
            (
                Origin::Ambiguous {
                    missing,
                    is_truncated,
                },
                false,
            ) => replaced_id.map(|replaced_id| StaleBase::Ambiguous {
                replaced_id,
                missing,
                is_truncated,
            }),
            _ => None,
        })
    }

    /// Returns the roots that [`Self::find_stale_base`] would read for the next save of each file.
    pub(super) fn list_compared_roots(&self) -> Result<HashSet<BlockId>> {
        let (tree, mut roots) = (self.repository.get_tree()?, HashSet::new());
        self.state.try_for_each_record(|_, record| -> Result<()> {
            if !record.earlier_bases.has_known_base()
                || record.stat.size > MAX_COMPARED_BYTES
                || record.stat.is_omitted()
            {
                return Ok(());
            }
            roots.extend(record.content.get_root());
            let earlier_bases = (record.earlier_bases).iter_with_paths(&record.base.source_path);
            for base in earlier_bases.chain([record.base.clone()]) {
                for version in &base.versions {
                    let entry =
                        (self.repository).find_version(&tree, &base.source_path, version)?;
                    let entry = entry.filter(|entry| entry.size <= MAX_COMPARED_BYTES);
                    roots.extend(entry.and_then(|entry| entry.content.get_root()));
                }
            }
            Ok(())
        })?;
        roots.extend(self.repository.manage_files().list_editor_roots()?);
        Ok(roots)
    }

    /// On a compacted device, stores the blocks of each file that `tasks` update and an editor may have loaded,
    /// if they fit beside `file_bytes` of staged files. A later save is compared with that version.
    pub(super) fn store_replaced_bases(&self, tasks: &[&Task], file_bytes: u64) -> Result<()> {
        let files = self.repository.manage_files();
        if tasks.is_empty() || !files.get_selection()?.is_compact() {
            return Ok(());
        }
        let replaced = tasks.iter().filter_map(|task| {
            let (old, new) = (task.record.as_deref()?, task.entry.as_ref()?);
            let is_compared = old.stat.size.max(new.size) <= MAX_COMPARED_BYTES;
            WorkingFile::new(&task.path, old)
                .filter(|_| is_compared && !self.is_unread(&task.path, old))
        });
        let replaced = files.select_incomplete(replaced.collect())?;
        let block_bytes = replaced.iter().map(|file| file.size).sum();
        if !replaced.is_empty() && files.has_space_for(block_bytes, file_bytes)? {
            self.rebuild_files(&replaced)?;
        }
        Ok(())
    }

    /// An error counts as a read, after which a checkout keeps the version among the earlier bases.
    pub(super) fn is_unread(&self, path: &str, record: &Record) -> bool {
        self.is_unread_in(&mut DirectoryCache::new(&self.root), path, record)
    }

    /// Like [`Self::is_unread`], for one of many files.
    pub(super) fn is_unread_in(
        &self,
        directories: &mut DirectoryCache,
        path: &str,
        record: &Record,
    ) -> bool {
        let check_file = |(directory, name): (&super::filesystem::Directory, &str)| match directory
            .get_node_and_links(name)?
        {
            // With its ctime unchanged, it is the file that was checked out.
            Some((super::filesystem::Node::File(stat), links))
                if stat == record.stat && links.link_count > 0 =>
            {
                Ok(super::access_times::is_unread_at(&stat, links.atime_ns)
                    && self.has_access_times()?)
            }
            _ => self.was_never_read(path, &*self.open_guarded(directory, path)?, &record.stat),
        };
        // A wrong answer here would drop a base, where one about an update only makes a conflict.
        !self.get_semantics().may_hide_reads
            && (directories.open_parent(path).and_then(check_file)).unwrap_or(false)
    }
}

impl StaleBase {
    /// Returns what the save of the file with the recorded `base` supersedes.
    pub fn to_base(&self, base: &Base) -> Base {
        match self {
            Self::Earlier { versions, .. } => Base {
                source_path: base.source_path.clone(),
                versions: versions.clone(),
            },
            Self::Ambiguous { .. } => base.clone(),
        }
    }

    /// Returns the notice of this save of `path`, whose operation [`Workdir::publish_commit_notices`] adds.
    pub fn into_notice(self, path: &TreePath) -> Notice {
        match self {
            Self::Earlier { missing, .. } => Notice::StaleSave {
                path: path.to_string(),
                operation_id: String::new(),
                record_count: missing.count,
                records: missing.labels,
            },
            Self::Ambiguous {
                replaced_id,
                missing,
                ..
            } => Notice::UpdateReplaced {
                path: path.to_string(),
                operation_id: replaced_id.to_string(),
                record_count: missing.count,
                records: missing.labels,
            },
        }
    }
}

fn has_live_content(tree: &Tree, path: &TreePath, digest: &Digest) -> Result<bool> {
    let entries = tree.list_live_entries(path)?;
    Ok(entries
        .iter()
        .any(|entry| entry.content.get_digest() == digest))
}

impl Evidence<'_> {
    /// Returns the saved content for `index` 0, and else that of the base at `index - 1`.
    fn read_version(&self, index: usize) -> Option<Vec<u8>> {
        let sizes = [vec![self.saved.size], self.list_base_sizes()].concat();
        let max_size = sizes.iter().copied().max().unwrap_or(0);
        if max_size > MAX_UNREDUCED_BYTES {
            let texts = (self.reduced_texts).get_or_init(|| {
                let texts = reduce_texts(sizes.len(), |index, output| {
                    self.write_version(index, output)
                });
                let is_used = match max_size > MAX_COMPARED_BYTES {
                    true => texts[0].is_some(),
                    false => texts
                        .iter()
                        .all(|text| text.as_deref().is_some_and(is_mostly_shared)),
                };
                is_used.then_some(texts)
            });
            if let Some(texts) = texts {
                return texts[index].clone();
            }
        }
        let mut content = (sizes[index] <= MAX_COMPARED_BYTES)
            .then(|| Vec::with_capacity(sizes[index] as usize))?;
        if self.write_version(index, &mut content).is_none() {
            // An earlier base that was purged is still known if the save starts with it.
            (index > 1 && self.starts_with_base(index - 1)).then_some(())?;
            content.clear();
            self.write_saved_prefix(sizes[index], &mut content)?;
        }
        Some(content)
    }

    /// Writes the first `size` bytes of the saved file.
    fn write_saved_prefix(&self, size: u64, output: &mut dyn Write) -> Option<()> {
        let mut file = self.saved.file;
        let length = (file.rewind()).and_then(|()| io::copy(&mut file.take(size), output));
        (self.check_read(length)? == size).then_some(())
    }

    fn write_version(&self, index: usize, mut output: &mut dyn Write) -> Option<()> {
        let Some(base_index) = index.checked_sub(1) else {
            return self.write_saved_prefix(self.saved.size, output);
        };
        let (repository, base) = (&self.workdir.repository, self.bases[base_index].as_ref()?);
        match &base.content {
            ContentRef::Inline { .. } => self.check_result(
                (repository.manage_files()).write_content(base.entry.as_ref()?, &mut output),
            ),
            ContentRef::Blocks(content) => {
                let blocks = self.check_result(repository.get_blocks())?;
                self.check_result(read_blocks(&blocks, content, base.size, &mut output))
            }
        }
    }

    /// Returns the value of `result`, and stores its error in `system_failure` if it is one, or damage.
    fn check_result<T>(&self, result: Result<T, impl Into<WorkdirError>>) -> Option<T> {
        let store_error = |error: WorkdirError| {
            // The history store reports repeated read errors as damage.
            if error.is_system_failure() || error.is_damage() {
                self.system_failure.set(Some(error));
            }
        };
        result.map_err(|error| store_error(error.into())).ok()
    }

    /// Like [`Self::check_result`], for a read of the saved file.
    fn check_read<T>(&self, result: io::Result<T>) -> Option<T> {
        self.check_result(result.map_err(self.workdir.describe_io("read a saved file in")))
    }
}

impl SaveEvidence for Evidence<'_> {
    fn list_base_sizes(&self) -> Vec<u64> {
        let bases = self.bases.iter();
        bases
            .map(|base| base.as_ref().map_or(0, |base| base.size))
            .collect()
    }

    fn starts_with_base(&self, index: usize) -> bool {
        self.bases[index].as_ref().is_some_and(|base| {
            base.size <= self.saved.size
                && (self.check_read(compute_prefix_digest(self.saved.file, base.size)))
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
        self.saved.is_update_unread
    }

    fn get_recorded_save(&self) -> Option<&RecordedSave> {
        self.recorded_save.as_ref()
    }

    fn was_base_open(&self, index: usize) -> bool {
        self.saved.record.earlier_bases.get_open_mask() << 1 >> index & 1 != 0
    }
}
