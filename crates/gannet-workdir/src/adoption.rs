//! Makes a working directory of an existing copy of a repository's files.

use std::{collections::HashMap, path::Path};

use gannet_content::{Digest, MAX_UNCHUNKED_BYTES, PreviousVersion, get_thread_pool};
use gannet_core::scan_segments;
use gannet_local::{FileEntry, Importer, LogOptions, Tree};
use gannet_model::{EpochKey, LogEvent, TreePath, history::OperationView};
use rayon::prelude::*;

use super::{
    Locked, Scope, Workdir,
    database::Header,
    filesystem::{Directory, DirectoryCache, FileStat, Node},
    ignore::{IgnoreRules, is_version_control_path},
    record::{Fingerprint, Record},
    scan::Candidate,
    state::{StateUpdate, Variable},
};
use crate::{FileManager, ManageFiles, Result, WorkdirError};

/// The files of its own that a copy may have, however few it shares with the repository.
const MIN_ALLOWED_FOREIGN_FILES: usize = 100;

/// Compares the files of a directory with a tree by path and size.
struct OverlapCounter<'a> {
    tree: &'a Tree,
    root_path: &'a Path,
    has_equal_size: bool,
    shared_count: usize,
    foreign_count: usize,
    /// The `foreign_count` above which the rest of the directory cannot change the result.
    max_foreign_count: usize,
}

impl FileManager<'_> {
    /// Makes `path` the working directory if it is a copy of the repository's files, and else returns `None`.
    pub fn adopt_directory(&self, path: &Path) -> Result<Option<Workdir>> {
        if !self.is_adoptable(path)? {
            return Ok(None);
        }
        let workdir = Workdir::create(self.repository, path)?;
        workdir.adopt_files()?;
        self.repository.update_config(|config| -> Result<()> {
            config.working_directory = Some(workdir.get_root().to_owned());
            Ok(())
        })?;
        Ok(Some(workdir))
    }

    /// Returns whether `path` has no file that a commit would record, or is mostly a copy of this
    /// repository's files. The first commit in any other directory would publish unrelated files.
    pub fn is_adoptable(&self, path: &Path) -> Result<bool> {
        let tree = self.repository.get_tree()?;
        let mut counter = OverlapCounter {
            tree: &tree,
            root_path: path,
            has_equal_size: false,
            shared_count: 0,
            foreign_count: 0,
            max_foreign_count: tree
                .iter_files(None)?
                .count()
                .max(MIN_ALLOWED_FOREIGN_FILES),
        };
        let root = Directory::open(path).map_err(WorkdirError::from_io("open", path))?;
        counter.add_directory(&root, "", &IgnoreRules::new(false))?;
        Ok(counter.shared_count + counter.foreign_count == 0
            || counter.has_equal_size
                && counter.foreign_count <= counter.shared_count.max(MIN_ALLOWED_FOREIGN_FILES))
    }

    /// Returns the key that the operation of `entry` is encrypted with.
    fn find_epoch_key(&self, entry: &FileEntry) -> Result<Option<EpochKey>> {
        let mut segments = scan_segments(
            self.repository.get_history()?,
            self.repository.get_id(),
            entry.position - 1,
            entry.position,
        );
        let epoch = segments.next().transpose()?.and_then(|(stored, segment)| {
            let mut operations = OperationView::iter_segment(&stored, &segment);
            operations
                .find(|operation| operation.get_id() == entry.version)?
                .get_epoch()
                .copied()
        });
        epoch.map_or(Ok(None), |epoch| {
            Ok(self.repository.get_epoch_key(&epoch)?)
        })
    }
}

impl OverlapCounter<'_> {
    fn add_directory(
        &mut self,
        directory: &Directory,
        path: &str,
        rules: &IgnoreRules,
    ) -> Result<()> {
        let absolute_path = self.root_path.join(path);
        let describe_error = |error| WorkdirError::from_io("read", &absolute_path)(error);
        let rules = rules
            .enter_directory(directory, path)
            .map_err(describe_error)?;
        for name in directory.list_names().map_err(describe_error)? {
            let path = match TreePath::new(format!("{path}/{name}").trim_start_matches('/')) {
                _ if self.foreign_count > self.max_foreign_count => break,
                Ok(path) if !is_version_control_path(&name) => path,
                _ => continue,
            };
            match directory.get_node(&name).map_err(describe_error)? {
                Some(Node::Directory) if !rules.is_ignored(&path, true) => {
                    let child = directory.open_child(&name).map_err(describe_error)?;
                    self.add_directory(&child, &path, &rules)?;
                }
                Some(Node::File(stat)) => match self.tree.get_file(&path)? {
                    Some(entry) => {
                        self.shared_count += 1;
                        self.has_equal_size |= entry.size == stat.size;
                    }
                    None => self.foreign_count += usize::from(!rules.is_ignored(&path, false)),
                },
                _ => {}
            }
        }
        Ok(())
    }
}

impl Workdir {
    /// Bases each untracked file on the current or earlier version of its path that it equals, and
    /// rebuilds the blocks of the current ones. An outdated copy is then updated, and is no conflict.
    pub fn adopt_files(&self) -> Result<()> {
        let locked = self.lock()?;
        let mut candidates = self.scan(&Scope::all(), &Default::default())?.candidates;
        candidates.retain(|candidate| candidate.record.is_none());
        let clock_ns = locked.read_clock_ns()?;
        let files = (candidates.par_iter()).map_init(
            || DirectoryCache::new(&self.root),
            |directories, candidate| {
                Some((
                    candidate.path.clone(),
                    self.hash_file(directories, candidate)?,
                ))
            },
        );
        let mut files: HashMap<_, _> = get_thread_pool().install(|| files.flatten().collect());
        let mut update = StateUpdate::default();
        let mut adopt = |entry: FileEntry| {
            if (files.get(&entry.path))
                .is_some_and(|(digest, ..)| digest == entry.content.get_digest())
                && let Some((_, stat, header)) = files.remove(&entry.path)
            {
                let mut record = Record::new(&entry, stat.to_cached(clock_ns));
                record.database = header.map(|header| header.get_volatile_fields());
                update.records.push((entry.path, Some(record)));
            }
            files.is_empty()
        };
        let mut is_done = false;
        for entry in self.repository.get_tree()?.iter_files(None)? {
            is_done = adopt(entry?);
        }
        if !is_done {
            self.repository
                .for_each_log_entry(&LogOptions::default(), |operation| {
                    if let (LogEvent::Changed(payload), false) =
                        (&operation.event, operation.is_revoked)
                    {
                        let entries = (payload.changes.iter())
                            .filter_map(|change| FileEntry::from_change(&operation, change));
                        entries.for_each(|entry| _ = adopt(entry));
                    }
                    Ok(())
                })?;
        }
        update.variables.extend([
            (Variable::CheckoutCursor, None),
            (Variable::RecordCursor, None),
        ]);
        self.state.apply(&update)?;
        let paths = update.records.into_iter().map(|(path, _)| path);
        locked.store_adopted_content(&Vec::from_iter(paths))?;
        self.request_outdated_roots()
    }

    /// Returns `None` if the file cannot be read or changes. The next commit then examines it.
    fn hash_file(
        &self,
        directories: &mut DirectoryCache,
        candidate: &Candidate,
    ) -> Option<(Digest, FileStat, Option<Header>)> {
        let (directory, _) = directories.open_parent(&candidate.path).ok()?;
        let file = self.open_guarded(directory, &candidate.path).ok()?;
        let header = Header::read(&file).ok()?;
        let digest = Fingerprint::compute(&file, &candidate.stat).ok()?.digest;
        (FileStat::read(&file).ok()? == candidate.stat).then_some((digest, candidate.stat, header))
    }
}

impl Locked<'_> {
    /// Stores the blocks of the adopted files at `paths`, so that no sync fetches them.
    pub(super) fn store_adopted_content(&self, paths: &[TreePath]) -> Result<()> {
        let (workdir, repository) = (self.workdir, &self.workdir.repository);
        if paths.is_empty() || repository.manage_files().get_selection()?.is_compact() {
            return Ok(());
        }
        repository.manage_files().update_wants()?;
        self.refill_blocks()?;
        let (tree, mut directories) = (repository.get_tree()?, DirectoryCache::new(&workdir.root));
        for path in paths {
            // A version that is a delta cannot be rebuilt, but the file has the unchanged chunks of its base.
            if let Some(entry) = tree.get_file(path)?
                && entry.size > MAX_UNCHUNKED_BYTES as u64
                && !repository.is_content_complete(&entry.content)?
                && let Some(epoch_key) = repository.manage_files().find_epoch_key(&entry)?
                && let Ok(file) = (directories.open_parent(path))
                    .and_then(|(parent, _)| workdir.open_guarded(parent, path))
            {
                let (_writer, importer) =
                    (repository.lock()?, Importer::new(repository, &epoch_key)?);
                (importer.get_writer()).write_blocks(&mut &*file, &PreviousVersion::default())?;
                importer.flush_blocks()?;
            }
        }
        Ok(())
    }
}
