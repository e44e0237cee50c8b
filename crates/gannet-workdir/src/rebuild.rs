//! Rebuilds dropped or damaged blocks from working files, which may be their only other copy.

use std::collections::{BTreeSet, HashSet};

use gannet_content::{ContentError, list_retained_blocks};
use gannet_core::{
    BlockId, PeerKey,
    transfer::{BlockStorage, Root},
};
use gannet_local::FileEntry;
use gannet_model::{BlockContent, ContentRef, TreePath, custody::Trust};
use gannet_platform::vfs::File;
use serde::{Deserialize, Serialize};

use super::{
    CommitOptions, CommitReport, Locked, Scope, Workdir,
    content_requests::{REQUESTS_EXTENSION, Requests},
    examine::compute_prefix_digest,
    filesystem::DirectoryCache,
    record::Record,
};
use crate::{FileManager, ManageFiles, Result};

pub(super) const COMPACTION_EXTENSION: &str = "refill";

/// A checked-out file whose content is in blocks.
pub(super) struct WorkingFile {
    pub path: TreePath,
    pub content: BlockContent,
    pub size: u64,
    is_database: bool,
}

/// The result of rebuilding the blocks of one [`WorkingFile`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RebuildOutcome {
    Complete,
    /// The file is missing or modified, or does not give the same blocks.
    Mismatch,
    OutOfSpace,
}

/// The options of the last compaction, and what was rebuilt for remotes since.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct CompactionState {
    trust_relay: bool,
    trust_device: bool,
    /// The roots to drop again once they are acknowledged.
    rebuilt_roots: HashSet<[u8; 32]>,
    /// Each unconfirmed root with the key of each remote that has answered that it lacks it.
    needed_roots: HashSet<([u8; 32], [u8; 32])>,
}

impl WorkingFile {
    /// Returns `None` if the content of `record` is inline.
    pub fn new(path: &TreePath, record: &Record) -> Option<Self> {
        let ContentRef::Blocks(content) = record.content.clone() else {
            return None;
        };
        Some(Self {
            path: path.clone(),
            content,
            size: record.stat.size,
            is_database: record.is_database(),
        })
    }

    /// Opens the file, unless it is a database: closing one would release this process's locks on it.
    pub fn open(&self, directories: &mut DirectoryCache) -> Option<File> {
        let (directory, name) = directories
            .open_parent(&self.path)
            .ok()
            .filter(|_| !self.is_database)?;
        Some(directory.open_file(name).ok()?.0)
    }

    /// Returns whether the file starts with the bytes of its version. It reads them.
    pub fn has_content(&self, directories: &mut DirectoryCache) -> bool {
        self.open(directories).is_some_and(|file| {
            compute_prefix_digest(&file, self.size)
                .is_ok_and(|digest| digest == self.content.digest)
        })
    }
}

impl FileManager<'_> {
    /// Completes those of `roots` that a working file reproduces, so that they can be sent, and
    /// returns the complete ones. A compacted device drops them again once they are acknowledged.
    pub fn rebuild_roots(&self, roots: &[BlockId]) -> Result<Vec<Root>> {
        self.rebuild_roots_with(roots, false)
    }

    /// Like [`Self::rebuild_roots`]. `is_requested` says that a remote lacks `roots`.
    fn rebuild_roots_with(&self, roots: &[BlockId], is_requested: bool) -> Result<Vec<Root>> {
        // An absent or unmounted working directory has nothing to rebuild from.
        if let Ok(Some(workdir)) = Workdir::open_configured(self.repository) {
            let requested = roots.iter().copied().collect();
            let files = self.select_incomplete(workdir.list_source_files(requested)?)?;
            let outcomes = workdir.rebuild_files(&files)?;
            let mismatches = (files.iter().zip(&outcomes))
                .filter(|(_, outcome)| **outcome == RebuildOutcome::Mismatch);
            // An edit may replace a compacted version, which is lost only once a remote lacks it.
            let mut directories = DirectoryCache::new(&workdir.root);
            let mismatches = (mismatches.map(|(file, _)| file))
                .filter(|file| is_requested || file.has_content(&mut directories));
            let mismatches = Vec::from_iter(mismatches);
            let mut damaged = workdir.select_damaged_compactions(&mismatches, is_requested)?;
            if is_requested && !mismatches.is_empty() && self.get_selection()?.is_compact() {
                // Another zstd has written the blocks of a file that is intact and still does not give them.
                let intact = (mismatches.iter()).filter(|file| file.has_content(&mut directories));
                damaged.extend(intact.map(|file| (file.content.root, file.size)));
            }
            let store = self.repository.get_device().get_block_store()?;
            store.repair_evicted_roots(&self.repository.get_id(), &damaged)?;
            if is_requested {
                let damaged = Vec::from_iter(damaged.iter().map(|(root, _)| *root));
                store.confirm_acknowledged_roots(&self.repository.get_id(), &damaged)?;
            }
            if outcomes.contains(&RebuildOutcome::Complete) {
                let rebuilt = (files.iter().zip(outcomes))
                    .filter(|(_, outcome)| *outcome == RebuildOutcome::Complete);
                self.update_compaction_state(|state| {
                    state
                        .rebuilt_roots
                        .extend(rebuilt.map(|(file, _)| file.content.root.0))
                })?;
            }
        }
        let (id, store) = (
            self.repository.get_id(),
            self.repository.get_device().get_block_store()?,
        );
        let (mut complete, mut superseded) = (Vec::new(), HashSet::new());
        for (root, is_complete) in roots.iter().zip(store.are_complete(&id, roots)?) {
            match is_complete {
                true => complete.extend(store.measure_root(&id, *root)?),
                false => _ = superseded.insert(*root),
            }
        }
        // Remotes are asked again only about current and unconfirmed versions.
        if !superseded.is_empty() {
            for root in store.list_unconfirmed_roots(&id)? {
                superseded.remove(&root);
            }
            for entry in self.repository.get_tree()?.iter_block_files()? {
                entry?
                    .content
                    .get_root()
                    .map(|root| superseded.remove(&root));
            }
        }
        if !superseded.is_empty() {
            store.forget_evicted_roots(&id, &Vec::from_iter(superseded))?;
        }
        Ok(complete)
    }

    /// Applies [`Self::rebuild_roots`] to `roots`, which `remote` lacks. An unconfirmed one becomes damaged
    /// once every configured relay lacks it, or at once if a working file can be committed in its place.
    pub fn rebuild_needed_roots(&self, remote: &PeerKey, roots: &[BlockId]) -> Result<Vec<Root>> {
        let complete = self.rebuild_roots_with(roots, true)?;
        let (id, store) = (
            self.repository.get_id(),
            self.repository.get_device().get_block_store()?,
        );
        let unconfirmed = HashSet::<_>::from_iter(store.list_unconfirmed_roots(&id)?);
        let needed = &HashSet::from_iter(roots.iter().copied()) & &unconfirmed;
        if needed.is_empty() {
            return Ok(complete);
        }
        let mut remotes = (self.repository).list_known_remotes(&*self.repository.get_state()?)?;
        // A remote that has never answered may be a relay. A device declines what it does not want.
        remotes.retain(|other| {
            other.config.is_some()
                && !other.has_reported_removal
                && (other.is_relay || other.held == Default::default())
        });
        let mut lost = HashSet::new();
        if let Ok(Some(workdir)) = Workdir::open_configured(self.repository) {
            let files = workdir.list_working_files(|root| needed.contains(root))?;
            lost.extend(files.iter().map(|file| file.content.root));
        }
        self.update_compaction_state(|state| {
            let answers = &mut state.needed_roots;
            answers.extend(needed.iter().map(|root| (root.0, remote.0)));
            lost.extend(needed.iter().filter(|root| {
                (remotes.iter()).all(|other| answers.contains(&(root.0, other.key.0)))
            }));
            answers.retain(|&(root, _)| {
                unconfirmed.contains(&BlockId(root)) && !lost.contains(&BlockId(root))
            });
        })?;
        store.confirm_lost_roots(&id, &lost)?;
        Ok(complete)
    }

    /// Makes each compacted version damaged whose custodian this device is, and that its working file
    /// no longer reproduces because a block that the compaction kept is gone. It reads every manifest.
    pub fn check_compacted_roots(&self) -> Result<()> {
        if !self.get_selection()?.is_compact() {
            return Ok(());
        }
        let Ok(Some(workdir)) = Workdir::open_configured(self.repository) else {
            return Ok(());
        };
        let store = self.repository.get_device().get_block_store()?;
        let unconfirmed =
            HashSet::<_>::from_iter(store.list_unconfirmed_roots(&self.repository.get_id())?);
        let files = workdir.list_working_files(|root| !unconfirmed.contains(root))?;
        let files = self.select_incomplete(files)?;
        let damaged = workdir.select_damaged_compactions(&Vec::from_iter(&files), false)?;
        if !damaged.is_empty() {
            self.rebuild_roots(&Vec::from_iter(damaged.into_iter().map(|(root, _)| root)))?;
        }
        Ok(())
    }

    /// Fails if the file of the requests, the compaction state, the invalid versions, the eviction count or the selection is damaged.
    pub fn verify_state_files(&self) -> Result<()> {
        self.repository.read_json::<Requests>(REQUESTS_EXTENSION)?;
        self.repository
            .read_json::<CompactionState>(COMPACTION_EXTENSION)?;
        self.read_invalid_versions()?;
        self.get_eviction_count()?;
        self.get_selection().map(drop)
    }

    /// Returns the `trust` of the last compaction, which also governs the checkouts after it.
    pub(super) fn get_compaction_trust(&self) -> Result<Trust> {
        let state: CompactionState = self.repository.read_json(COMPACTION_EXTENSION)?;
        Ok(Trust {
            relay: state.trust_relay,
            device: state.trust_device,
        })
    }

    /// Records a compaction with `trust`.
    pub(super) fn set_compaction_trust(&self, trust: Trust) -> Result<()> {
        self.update_compaction_state(|state| {
            (state.trust_relay, state.trust_device) = (trust.relay, trust.device)
        })
    }

    /// Returns those of `files` that lack a block.
    pub(super) fn select_incomplete(
        &self,
        mut files: Vec<WorkingFile>,
    ) -> Result<Vec<WorkingFile>> {
        let contents: Vec<_> = files
            .iter()
            .map(|file| ContentRef::Blocks(file.content.clone()))
            .collect();
        let mut is_complete = self.repository.check_contents(&contents)?.into_iter();
        files.retain(|_| is_complete.next() == Some(false));
        Ok(files)
    }

    fn update_compaction_state(&self, change: impl FnOnce(&mut CompactionState)) -> Result<()> {
        Ok(self.repository.update_json(COMPACTION_EXTENSION, |state| {
            change(state);
            Ok(())
        })?)
    }
}

impl Workdir {
    /// Returns the roots that the checked-out files are based on.
    pub fn list_working_roots(&self) -> Result<Vec<BlockId>> {
        let files = self.list_working_files(|_| true)?;
        Ok(files.iter().map(|file| file.content.root).collect())
    }

    /// Returns the checked-out files whose root satisfies `is_selected`.
    pub(super) fn list_working_files(
        &self,
        is_selected: impl Fn(&BlockId) -> bool,
    ) -> Result<Vec<WorkingFile>> {
        let mut files = Vec::new();
        self.state.for_each_record(|path, record| {
            files.extend(
                WorkingFile::new(&path, &record).filter(|file| is_selected(&file.content.root)),
            );
        })?;
        Ok(files)
    }

    /// Returns the checked-out files that have the content of one of `roots`, even under another root.
    fn list_source_files(&self, mut roots: HashSet<BlockId>) -> Result<Vec<WorkingFile>> {
        let mut files = self.list_working_files(|root| roots.contains(root))?;
        for file in &files {
            roots.remove(&file.content.root);
        }
        if roots.is_empty() {
            return Ok(files);
        }
        for entry in self.repository.get_tree()?.iter_block_files()? {
            let entry = entry?;
            if (entry.content.get_root()).is_some_and(|root| roots.contains(&root))
                && let Some(mut record) = self.state.get_record(&entry.path)?
                && record.has_content_of(&entry)
            {
                record.content = entry.content;
                files.extend(WorkingFile::new(&entry.path, &record));
            }
        }
        Ok(files)
    }

    /// Returns the root and size of each of `files` that lacks a block that a compaction keeps, on a compacted
    /// device. Unless `is_requested` says that a remote lacks them, the device must also be their custodian.
    fn select_damaged_compactions(
        &self,
        files: &[&WorkingFile],
        is_requested: bool,
    ) -> Result<Vec<(BlockId, u64)>> {
        let (manager, mut damaged) = (self.repository.manage_files(), Vec::new());
        if files.is_empty() || !manager.get_selection()?.is_compact() {
            return Ok(damaged);
        }
        let store = self.repository.get_device().get_block_store()?;
        let roots = Vec::from_iter(files.iter().map(|file| file.content.root));
        let mut directories = DirectoryCache::new(&self.root);
        for (file, custody) in files.iter().zip(manager.get_custodies(&roots)?) {
            if !(is_requested || custody.is_custodian) || file.open(&mut directories).is_none() {
                continue;
            }
            let blocks = self.repository.get_blocks()?;
            let is_intact = match list_retained_blocks(&blocks, &file.content, file.size) {
                Err(ContentError::MissingBlock { .. }) => false,
                // Its author's defect is no damage of this store.
                Err(ContentError::InvalidBlock { .. }) => true,
                retained => {
                    let ids = Vec::from_iter(retained?);
                    !store
                        .has_blocks(&self.repository.get_id(), &ids)?
                        .contains(&false)
                }
            };
            damaged.extend((!is_intact).then_some((file.content.root, file.size)));
        }
        Ok(damaged)
    }

    /// Stores the missing blocks of each of `files` durably. It takes the repository's writer.
    pub(super) fn rebuild_files(&self, files: &[WorkingFile]) -> Result<Vec<RebuildOutcome>> {
        if files.is_empty() {
            return Ok(Vec::new());
        }
        let _writer = self.repository.lock()?;
        let mut rebuilder = self.repository.create_rebuilder()?;
        let mut available_bytes = self.repository.get_device().measure_available_bytes();
        let (mut directories, mut outcomes) = (DirectoryCache::new(&self.root), Vec::new());
        for file in files {
            outcomes.push(match file.open(&mut directories) {
                Some(_) if file.size > available_bytes => RebuildOutcome::OutOfSpace,
                Some(opened) if rebuilder.rebuild_content(&file.content, file.size, &opened)? => {
                    available_bytes -= file.size;
                    RebuildOutcome::Complete
                }
                _ => RebuildOutcome::Mismatch,
            });
        }
        rebuilder.flush()?;
        Ok(outcomes)
    }
}

impl Locked<'_> {
    /// On a compacted device, makes each conflict copy's version damaged that lacks a block that its working
    /// file cannot give. It is then fetched while a remote has it: a commit cannot replace a conflict copy.
    pub(super) fn check_conflict_roots(&self) -> Result<()> {
        let (workdir, repository) = (self.workdir, &self.workdir.repository);
        let manager = repository.manage_files();
        if !manager.get_selection()?.is_compact() {
            return Ok(());
        }
        let mut files = Vec::new();
        for entry in repository.get_tree()?.iter_conflict_copies()? {
            let record = workdir.state.get_record(&entry.path)?;
            let record = record.filter(|record| record.content == entry.content);
            files.extend(record.and_then(|record| WorkingFile::new(&entry.path, &record)));
        }
        let files = manager.select_incomplete(files)?;
        let damaged = workdir.select_damaged_compactions(&Vec::from_iter(&files), true)?;
        if !damaged.is_empty() {
            // A root that this completes is no longer evicted.
            manager.rebuild_roots(&Vec::from_iter(damaged.iter().map(|(root, _)| *root)))?;
            let store = repository.get_device().get_block_store()?;
            store.repair_evicted_roots(&repository.get_id(), &damaged)?;
        }
        Ok(())
    }

    /// Rebuilds the wanted content that a working file has, such as what was lost to damage.
    pub(super) fn rebuild_wanted_blocks(&self) -> Result<()> {
        let (workdir, id) = (self.workdir, self.workdir.repository.get_id());
        let store = workdir.repository.get_device().get_block_store()?;
        // This also turns reported damage into wants.
        store.are_complete(&id, &[])?;
        if store
            .list_wants(&id, None, 1)
            .is_ok_and(|wants| wants.is_empty())
        {
            return Ok(());
        }
        let damaged: HashSet<_> = store.list_damaged_roots(&id)?.into_iter().collect();
        let files = match workdir
            .repository
            .manage_files()
            .get_selection()?
            .is_compact()
        {
            true if damaged.is_empty() => return Ok(()),
            true => workdir.list_working_files(|root| damaged.contains(root))?,
            false => workdir.list_working_files(|_| true)?,
        };
        workdir
            .rebuild_files(&workdir.repository.manage_files().select_incomplete(files)?)
            .map(drop)
    }

    /// Commits again each working file whose version lost blocks here that no remote is known to hold,
    /// or was found invalid. A delta cannot be rebuilt from the file, and the new version has a root that stands alone.
    pub(super) fn replace_lost_roots(&self) -> Result<CommitReport> {
        let (workdir, repository) = (self.workdir, &self.workdir.repository);
        let store = repository.get_device().get_block_store()?;
        let damaged = store.list_damaged_roots(&repository.get_id())?;
        repository.manage_files().migrate_own_versions()?;
        let invalid_entries = repository.manage_files().list_invalid_versions()?;
        if damaged.is_empty() && invalid_entries.is_empty() {
            return Ok(CommitReport::default());
        }
        let lost = &HashSet::from_iter(damaged.iter().copied())
            - &repository.manage_files().select_uploaded(&damaged)?;
        let (tree, mut paths) = (repository.get_tree()?, BTreeSet::new());
        for file in workdir.list_working_files(|root| lost.contains(root))? {
            let is_current = |entry: FileEntry| {
                !entry.is_conflict() && entry.content == ContentRef::Blocks(file.content)
            };
            if tree.get_file(&file.path)?.is_some_and(is_current) {
                paths.insert(file.path);
            }
        }
        for entry in invalid_entries {
            if !entry.is_conflict() && workdir.has_file(&entry)? {
                paths.insert(entry.path);
            }
        }
        // A merged file has no root, and may be the only copy of a lost member's rows.
        for entries in tree.list_concurrent_versions()? {
            if let Some(view) = tree.get_file(&entries[0].path)?.filter(FileEntry::is_view)
                && workdir.has_file(&view)?
                && (tree.list_members(view)?.iter()).any(|member| {
                    member
                        .content
                        .get_root()
                        .is_some_and(|root| lost.contains(&root))
                })
            {
                paths.insert(entries[0].path.clone());
            }
        }
        drop(tree);
        if paths.is_empty() {
            return Ok(CommitReport::default());
        }
        let options = CommitOptions {
            message: Some("Store lost content again"),
            scope: Some(&Scope::from_paths(paths.iter().map(TreePath::as_str))),
            is_before_sync: true,
            ..CommitOptions::default()
        };
        self.commit_forcing(&options, false, paths)
    }

    /// On a compacted device, drops the blocks that were rebuilt for a remote and are acknowledged.
    pub(super) fn drop_rebuilt_blocks(&self) -> Result<()> {
        let repository = &self.workdir.repository;
        let state: CompactionState = repository.read_json(COMPACTION_EXTENSION)?;
        if state.rebuilt_roots.is_empty()
            || !repository.manage_files().get_selection()?.is_compact()
        {
            return Ok(());
        }
        let roots: Vec<_> = state.rebuilt_roots.into_iter().map(BlockId).collect();
        let uploaded: HashSet<_> = repository.manage_files().select_uploaded(&roots)?;
        if !uploaded.is_empty() {
            self.compact_roots(
                Some(&uploaded),
                repository.manage_files().get_compaction_trust()?,
                false,
            )?;
            repository.manage_files().update_compaction_state(|state| {
                state
                    .rebuilt_roots
                    .retain(|root| !uploaded.contains(&BlockId(*root)))
            })?;
        }
        Ok(())
    }
}
