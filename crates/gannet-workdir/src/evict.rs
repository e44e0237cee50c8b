//! Frees disk space by dropping the copies that the custody rule does not require.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    io,
};

use gannet_content::{ContentError, list_retained_blocks, read_blocks};
use gannet_core::BlockId;
use gannet_local::{FileEntry, LogOptions};
use gannet_model::{
    Content, ContentRef, FileSet, LogEvent, TreePath,
    custody::{CustodyError, Removal, Trust},
};
use gannet_platform::vfs as fs;
use gannet_store::ReachableBlocks;

use super::{
    BlockedFile, Locked, Scope, Selection, Workdir, WorkdirError, block_eviction::BlockEviction,
    error::CheckoutError, file_sets::sort_keeping_sets, filesystem::DirectoryCache,
    ignore::has_ignore_rules, plan::Task, rebuild::WorkingFile,
};
use crate::{FileManager, ManageFiles, Result};

const EVICTIONS_EXTENSION: &str = "evictions";
/// The files that an eviction removes with only the spare space.
const FIRST_BATCH_FILES: usize = 128;

/// How [`LocalRepository::evict`], [`LocalRepository::compact`] and [`LocalRepository::leave`] decide.
#[derive(Clone, Copy, Debug, Default)]
pub struct EvictOptions {
    /// Only report what would be freed.
    pub dry_run: bool,
    /// Accept a relay's acknowledgement as a copy of content of which this device is a custodian.
    pub trust_relay: bool,
    /// Accept another device's acknowledgement as a copy.
    pub trust_device: bool,
}

/// What an eviction or a compaction freed, or would free.
#[derive(Clone, Debug, Default)]
pub struct EvictReport {
    /// The number of current files whose content left this device, or left its block store.
    pub file_count: usize,
    /// The bytes of working files and blocks.
    pub freed_bytes: u64,
    /// The bytes of blocks, also of earlier versions, that the custody rule keeps here.
    pub retained_bytes: u64,
    /// The working files that stay, such as those with uncommitted edits.
    pub blocked: Vec<BlockedFile>,
    /// The number of those that [`EvictOptions::trust_relay`] would free.
    pub relay_held_count: usize,
}

/// The files of which the custody rule requires this device's copy.
type Refusals<'a> = BTreeMap<&'a TreePath, CustodyError>;

impl EvictReport {
    /// Adds those of `entries` that stay because of `refusals`.
    fn add_refusals(&mut self, entries: &[FileEntry], refusals: &Refusals) {
        let sets: HashMap<_, _> = (refusals.keys())
            .filter_map(|&path| Some((FileSet::find(path)?, path)))
            .collect();
        for FileEntry { path, .. } in entries {
            let part = FileSet::find(path).and_then(|set| sets.get(&set));
            let reason = match (refusals.get(path), part) {
                (Some(error), _) => format!("it {error}"),
                (None, Some(part)) => format!("it belongs to {part:?}, which stays"),
                (None, None) => continue,
            };
            let path = path.clone();
            self.blocked.push(BlockedFile { path, reason });
        }
        let held_by_relay = CustodyError::Custodian {
            is_held_by_relay: true,
        };
        self.relay_held_count += (refusals.values())
            .filter(|error| **error == held_by_relay)
            .count();
    }
}

impl EvictOptions {
    pub(super) fn get_trust(&self) -> Trust {
        Trust {
            relay: self.trust_relay,
            device: self.trust_device,
        }
    }
}

impl FileManager<'_> {
    /// Unpins `pattern`, and removes the matching files and their earlier versions from this device only.
    ///
    /// Ignore files stay. So does each file that is edited, open or required by the custody rule, with
    /// the other parts of its set. If the rule leaves nothing to free, it fails and changes nothing.
    pub fn evict(
        &self,
        workdir: Option<&Workdir>,
        pattern: &str,
        options: &EvictOptions,
    ) -> Result<EvictReport> {
        self.repository.check_not_suspended()?;
        self.repository.get_device().release_spare_space();
        let matcher = Selection::from_pattern(pattern)?;
        let other_parts = self.list_other_parts(&matcher)?;
        let is_matched =
            |path: &TreePath| matcher.apply_rules(path).is_some() || other_parts.contains(path);
        let locked = workdir.map(Workdir::lock).transpose()?;
        // A concurrent commit could otherwise rely on a block that is being deleted.
        let writer = self.repository.lock()?;
        let (mut evicted, mut kept): (Vec<_>, Vec<_>) =
            (self.repository.get_tree()?.list_files(None)?.into_iter()).partition(|entry| {
                is_matched(&entry.base.source_path) && !has_ignore_rules(&entry.path)
            });
        if evicted.is_empty() {
            return Err(WorkdirError::NoSuchFile {
                path: pattern.into(),
            });
        }
        let mut report = EvictReport::default();
        let mut tasks = match workdir {
            Some(workdir) => workdir.plan_eviction(&evicted, &mut report)?,
            None => Vec::new(),
        };
        let mut keep_blocked =
            |report: &EvictReport, evicted: &mut Vec<FileEntry>, tasks: &mut Vec<Task>| {
                let blocked: HashSet<_> = report.blocked.iter().map(|file| &file.path).collect();
                kept.extend(evicted.extract_if(.., |entry| blocked.contains(&entry.path)));
                tasks.retain(|task| !blocked.contains(&task.path));
                self.list_complete_roots(&kept)
            };
        let kept_roots = keep_blocked(&report, &mut evicted, &mut tasks)?;
        let mut copies = self.list_evicted_copies(&evicted, &tasks)?;
        copies.retain(|(_, root)| !kept_roots.contains(root));
        let refusals = self.list_refused_removals(&copies, options.get_trust())?;
        let refusal = describe_refusals(&refusals);
        report.add_refusals(&evicted, &refusals);
        keep_blocked(&report, &mut evicted, &mut tasks)?;
        let copies = self.list_evicted_copies(&evicted, &tasks)?;
        let paths =
            (tasks.iter().map(|task| &task.path)).chain(copies.iter().map(|(path, _)| *path));
        report.file_count = HashSet::<_>::from_iter(paths).len();
        if let Some(error) = refusal.filter(|_| report.file_count == 0) {
            return Err(error);
        }
        let mut sizes: HashMap<_, _> = (tasks.iter())
            .filter_map(|task| Some((task.path.clone(), task.record.as_ref()?.stat.size)))
            .collect();

        let mut roots = self.list_version_roots(&is_matched)?;
        roots.extend(evicted.iter().filter_map(|entry| entry.content.get_root()));
        drop(writer);
        if !options.dry_run {
            self.unpin(pattern)?;
            if let Some(locked) = &locked {
                let blocked = locked.remove_files(tasks)?;
                report.file_count -= blocked.len();
                blocked.iter().for_each(|file| _ = sizes.remove(&file.path));
                report.blocked.extend(blocked);
            }
        }
        report.freed_bytes = sizes.values().sum();
        let writer = self.repository.lock()?;
        let blocked: HashSet<_> = report.blocked.iter().map(|file| &file.path).collect();
        let is_kept = |path: &TreePath| {
            blocked.contains(path)
                || evicted
                    .binary_search_by(|other| other.path.cmp(path))
                    .is_err()
        };
        for entry in self.repository.get_tree()?.iter_block_files()? {
            let entry = entry?;
            if is_kept(&entry.path) {
                entry.content.get_root().map(|root| roots.remove(&root));
            }
        }
        // A working file that stays, and waits for an update, may not reproduce its blocks.
        for file in workdir.map_or(Ok(Vec::new()), |workdir| {
            workdir.list_working_files(|_| true)
        })? {
            if is_kept(&file.path) {
                roots.remove(&file.content.root);
            }
        }
        let mut eviction = BlockEviction::default();
        eviction.add_removable(self.repository, &Vec::from_iter(roots), options.get_trust())?;
        eviction.apply(self.repository, workdir, options.dry_run, &mut report)?;
        drop(writer);
        if !options.dry_run {
            self.update_wants()?;
            // Only these options let an author drop its own versions.
            if options.trust_relay || options.trust_device {
                self.count_eviction()?;
            }
        }
        Ok(report)
    }

    /// Returns a number that changes with each eviction that may have dropped this device's own versions.
    pub fn get_eviction_count(&self) -> Result<u64> {
        Ok(self.repository.read_json(EVICTIONS_EXTENSION)?)
    }

    fn count_eviction(&self) -> Result<()> {
        Ok(self
            .repository
            .update_json(EVICTIONS_EXTENSION, |count: &mut u64| {
                *count = count.wrapping_add(1);
                Ok(())
            })?)
    }

    /// Drops the blocks of the files that are checked out in `workdir`, and of earlier versions, as far
    /// as the custody rule allows. They are not fetched again until [`LocalRepository::set_compact`] turns
    /// that off. A remote that needs them has them rebuilt from the working files.
    pub fn compact(&self, workdir: &Workdir, options: &EvictOptions) -> Result<EvictReport> {
        self.repository.check_not_suspended()?;
        self.repository.get_device().release_spare_space();
        let locked = workdir.lock()?;
        if !options.dry_run {
            self.set_compaction_trust(options.get_trust())?;
            self.set_compact(true)?;
        }
        locked.compact_roots(None, options.get_trust(), options.dry_run)
    }

    /// On a compacted device, stores again the blocks of each working file that shares a block with wanted
    /// content. An increment omits them, also for a file that was renamed or copied since its base.
    pub fn rebuild_shared_blocks(&self) -> Result<()> {
        // An absent or unmounted working directory has nothing to rebuild from.
        let Ok(Some(workdir)) = Workdir::open_configured(self.repository) else {
            return Ok(());
        };
        let (id, store) = (
            self.repository.get_id(),
            self.repository.get_device().get_block_store()?,
        );
        let mut wanted = ReachableBlocks::default();
        let selection = self.get_selection()?;
        for entry in self.repository.get_tree()?.iter_block_files()? {
            let entry = entry?;
            if let Some(root) = entry.content.get_root()
                && !workdir.has_file(&entry)?
                && workdir.is_selected(&selection, &entry)?
            {
                store.collect_reachable(&id, root, &mut wanted)?;
            }
        }
        let wanted = Vec::from_iter(wanted.ids);
        let is_held = store.has_blocks(&id, &wanted)?;
        let mut missing: HashSet<_> = (wanted.into_iter().zip(is_held))
            .filter_map(|(block, is_held)| (!is_held).then_some(block))
            .collect();
        if missing.is_empty() {
            return Ok(());
        }
        let mut roots = Vec::new();
        for file in self.select_incomplete(workdir.list_working_files(|_| true)?)? {
            let (mut blocks, missing_count) = (ReachableBlocks::default(), missing.len());
            store.collect_reachable(&id, file.content.root, &mut blocks)?;
            blocks
                .ids
                .iter()
                .for_each(|block| _ = missing.remove(block));
            roots.extend((missing.len() < missing_count).then_some(file.content.root));
        }
        self.rebuild_roots(&roots).map(drop)
    }

    /// Fails unless the custody rule allows the removal of each of `copies`, given as a path and a root.
    pub(super) fn check_removals(
        &self,
        copies: &[(&TreePath, BlockId)],
        trust: Trust,
    ) -> Result<()> {
        match describe_refusals(&self.list_refused_removals(copies, trust)?) {
            Some(error) => Err(error),
            None => Ok(()),
        }
    }

    fn list_refused_removals<'a>(
        &self,
        copies: &[(&'a TreePath, BlockId)],
        trust: Trust,
    ) -> Result<Refusals<'a>> {
        let roots: Vec<_> = copies.iter().map(|(_, root)| *root).collect();
        Ok((copies.iter().zip(self.get_custodies(&roots)?))
            .filter_map(|((path, _), custody)| {
                Some((
                    *path,
                    custody.check_removal(Removal::Everything, trust).err()?,
                ))
            })
            .collect())
    }

    /// Returns the path and the root of each copy that evicting `entries` with `tasks` removes.
    fn list_evicted_copies<'a>(
        &self,
        entries: &'a [FileEntry],
        tasks: &'a [Task],
    ) -> Result<Vec<(&'a TreePath, BlockId)>> {
        // After a compaction, or while a newer version is pending, the working file is a copy of its own.
        let files = (tasks.iter())
            .filter_map(|task| Some((&task.path, task.record.as_ref()?.content.get_root()?)));
        // A merged file is a copy of each of its versions.
        let (tree, mut paths, mut versions) = (self.repository.get_tree()?, Vec::new(), Vec::new());
        for entry in entries {
            versions.extend(tree.list_members(entry.clone())?);
            paths.resize(versions.len(), (&entry.path, entry.is_view()));
        }
        let complete_roots = self.list_complete_roots(&versions)?;
        let working_paths = HashSet::<_>::from_iter(tasks.iter().map(|task| &task.path));
        let blocks = (paths.into_iter().zip(&versions)).filter_map(|((path, is_view), version)| {
            let root = version.content.get_root()?;
            (complete_roots.contains(&root) || is_view && working_paths.contains(path))
                .then_some((path, root))
        });
        Ok(files.chain(blocks).collect())
    }

    /// Returns those of `roots` that a relay, or a device if there is no relay, has acknowledged.
    pub(super) fn select_uploaded(&self, roots: &[BlockId]) -> Result<HashSet<BlockId>> {
        let remotes = self
            .repository
            .list_known_remotes(&*self.repository.get_state()?)?;
        let has_relay = remotes.iter().any(|remote| remote.is_relay);
        Ok((roots.iter().zip(self.get_custodies(roots)?))
            .filter(|(_, custody)| {
                custody.is_held_by_relay || (!has_relay && custody.is_held_by_device)
            })
            .map(|(root, _)| *root)
            .collect())
    }

    /// Returns the roots of those of `entries` whose blocks are all here.
    pub(super) fn list_complete_roots(&self, entries: &[FileEntry]) -> Result<HashSet<BlockId>> {
        let is_complete = self
            .repository
            .check_contents(entries.iter().map(|entry| &entry.content))?;
        Ok((entries.iter().zip(is_complete))
            .filter_map(|(entry, is_complete)| entry.content.get_root().filter(|_| is_complete))
            .collect())
    }

    /// Returns whether the blocks of `content` that are here prove that it does not have `size`
    /// bytes with its stated digest. A working file takes the root of any version that states its digest, unread.
    pub fn is_content_invalid(&self, content: &ContentRef, size: u64) -> Result<bool> {
        let ContentRef::Blocks(blocks) = content else {
            return Ok(false);
        };
        if !self.repository.is_content_complete(content)? {
            return Ok(false);
        }
        match read_blocks(
            &self.repository.get_blocks()?,
            blocks,
            size,
            &mut io::sink(),
        ) {
            Err(ContentError::InvalidBlock { .. } | ContentError::DigestMismatch { .. }) => {
                Ok(true)
            }
            Ok(()) | Err(ContentError::MissingBlock { .. }) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns the roots in the history whose every version is at a path that satisfies `is_matched`.
    pub(super) fn list_version_roots(
        &self,
        is_matched: &dyn Fn(&TreePath) -> bool,
    ) -> Result<HashSet<BlockId>> {
        let mut roots = HashMap::new();
        self.repository.for_each_block_version(|_, path, root, _| {
            *roots.entry(root).or_insert(true) &= is_matched(path)
        })?;
        Ok(roots
            .into_iter()
            .filter_map(|(root, is_matched)| is_matched.then_some(root))
            .collect())
    }
}

impl Workdir {
    /// Returns the removals of the working files of `entries`, and adds the modified files to `report`.
    fn plan_eviction(&self, entries: &[FileEntry], report: &mut EvictReport) -> Result<Vec<Task>> {
        let modified = self.list_modified_paths()?;
        let invalid = self.list_invalid_paths(entries)?;
        let modified_sets: HashMap<_, _> = (modified.iter().chain(&invalid))
            .filter_map(|path| Some((FileSet::find(path)?, path)))
            .collect();
        let records = self
            .state
            .get_records(entries.iter().map(|entry| entry.path.as_str()))?;
        let mut tasks = Vec::new();
        for (entry, record) in entries.iter().zip(records) {
            let path = entry.path.clone();
            let error = match FileSet::find(&path).and_then(|set| modified_sets.get(&set)) {
                _ if modified.contains(&path) => Some(CheckoutError::UncommittedEdit),
                _ if invalid.contains(&path) => Some(CheckoutError::InvalidVersion),
                part => part.map(|&part| CheckoutError::OtherPart(part.clone())),
            };
            if let Some(error) = error {
                let reason = error.to_string();
                report.blocked.push(BlockedFile { path, reason });
            } else if let Some(record) = record {
                tasks.push(Task {
                    path,
                    record: Some(Box::new(record)),
                    entry: None,
                    has_lost_base: false,
                    has_moved_base: false,
                });
            }
        }
        Ok(tasks)
    }

    /// Returns the paths of those of `entries` that have a working file and invalid blocks. It reads only
    /// those whose file may not have come from these blocks: this device is their custodian, or another
    /// root states their digest.
    fn list_invalid_paths(&self, entries: &[FileEntry]) -> Result<HashSet<TreePath>> {
        let mut roots_by_digest: HashMap<_, HashSet<BlockId>> = (entries.iter())
            .map(|entry| (*entry.content.get_digest(), HashSet::new()))
            .collect();
        self.repository
            .for_each_log_entry(&LogOptions::default(), |entry| {
                if let LogEvent::Changed(payload) = &entry.event {
                    for file in payload.changes.iter().flat_map(|change| &change.file) {
                        if let Content::Blocks(content) = &file.content
                            && let Some(roots) = roots_by_digest.get_mut(&content.digest)
                        {
                            roots.insert(content.root);
                        }
                    }
                }
                Ok(())
            })?;
        let (files, mut paths) = (self.repository.manage_files(), HashSet::new());
        let (recorded, mut custodian_files) = (files.read_invalid_versions()?, Vec::new());
        let (entries, roots): (Vec<_>, Vec<_>) = (entries.iter())
            .filter_map(|entry| Some((entry, entry.content.get_root()?)))
            .unzip();
        for (entry, custody) in entries.into_iter().zip(files.get_custodies(&roots)?) {
            let is_unchecked =
                custody.is_custodian || roots_by_digest[entry.content.get_digest()].len() > 1;
            if self.has_file(entry)?
                && (recorded.contains(entry)
                    || is_unchecked && files.is_content_invalid(&entry.content, entry.size)?)
            {
                paths.insert(entry.path.clone());
            } else if custody.is_custodian && self.has_file(entry)? {
                let record = self.state.get_record(&entry.path)?;
                custodian_files
                    .extend(record.and_then(|record| WorkingFile::new(&entry.path, &record)));
            }
        }
        paths.extend(self.list_unreproducible_paths(files.select_incomplete(custodian_files)?)?);
        Ok(paths)
    }

    /// Returns the paths of those of the compacted `files` that do not give their dropped blocks.
    /// Earlier releases also compacted invalid versions, whose blocks can no longer be read here.
    pub(super) fn list_unreproducible_paths(
        &self,
        files: Vec<WorkingFile>,
    ) -> Result<Vec<TreePath>> {
        if files.is_empty() {
            return Ok(Vec::new());
        }
        let (rebuilder, blocks) = (
            self.repository.create_rebuilder()?,
            self.repository.get_blocks()?,
        );
        let (mut directories, mut paths) = (DirectoryCache::new(&self.root), Vec::new());
        for file in files {
            let Some(opened) = file.open(&mut directories) else {
                continue;
            };
            let is_reproducible = match list_retained_blocks(&blocks, &file.content, file.size) {
                // Without its manifests, the version is not a compacted one.
                Err(ContentError::MissingBlock { .. }) => continue,
                Err(ContentError::InvalidBlock { .. }) => false,
                retained => rebuilder.can_rebuild(&file.content, file.size, &opened, &retained?)?,
            };
            paths.extend((!is_reproducible).then_some(file.path));
        }
        Ok(paths)
    }

    /// Returns whether the disk has room to commit the `modified` files and to check out all selected ones.
    fn has_space_for_pending_files(&self, modified: &HashSet<TreePath>) -> Result<bool> {
        let files = self.repository.manage_files();
        let (selection, mut checkout_bytes) = (files.get_selection()?, 0_u64);
        for entry in self.repository.get_tree()?.iter_block_files()? {
            let entry = entry?;
            if !self.has_file(&entry)? && self.is_selected(&selection, &entry)? {
                checkout_bytes = checkout_bytes.saturating_add(entry.size);
            }
        }
        let block_bytes = (modified.iter())
            .filter_map(|path| fs::symlink_metadata(self.root_path.join(&**path)).ok())
            .map(|metadata| metadata.len())
            .fold(checkout_bytes, u64::saturating_add);
        files.has_space_for(block_bytes, checkout_bytes)
    }

    fn list_modified_paths(&self) -> Result<HashSet<TreePath>> {
        Ok((self.list_changes(&Scope::all())?.changes.into_iter())
            .map(|change| change.path)
            .collect())
    }
}

impl Locked<'_> {
    /// Runs the removals `tasks`, and returns the files that stay. Each batch frees the space that
    /// recording the next, larger one takes.
    fn remove_files(&self, mut tasks: Vec<Task>) -> Result<Vec<BlockedFile>> {
        sort_keeping_sets(&mut tasks, |task| &task.path, |_| ());
        let (mut blocked, mut batch_length) = (Vec::new(), FIRST_BATCH_FILES);
        while !tasks.is_empty() {
            let mut length = batch_length.min(tasks.len());
            while length < tasks.len()
                && FileSet::is_shared(&tasks[length - 1].path, &tasks[length].path)
            {
                length += 1;
            }
            blocked.extend(self.run_tasks(tasks.drain(..length))?.blocked);
            batch_length *= 2;
        }
        Ok(blocked)
    }

    /// Compacts `only_roots`, or every root.
    pub(super) fn compact_roots(
        &self,
        only_roots: Option<&HashSet<BlockId>>,
        trust: Trust,
        dry_run: bool,
    ) -> Result<EvictReport> {
        let (workdir, repository) = (self.workdir, &self.workdir.repository);
        let _writer = repository.lock()?;
        let modified = workdir.list_modified_paths()?;
        let mut earlier_roots = match only_roots {
            Some(roots) => roots.clone(),
            None => repository.manage_files().list_version_roots(&|_| true)?,
        };
        let compared_roots = workdir.list_compared_roots()?;
        if !compared_roots.is_empty() && workdir.has_space_for_pending_files(&modified)? {
            earlier_roots = &earlier_roots - &compared_roots;
        }
        let mut files = workdir.list_working_files(|root| earlier_roots.contains(root))?;
        // A checkout still needs the blocks of a current file that it has not written.
        let mut needed_roots = HashSet::new();
        for entry in repository.get_tree()?.iter_block_files()? {
            let entry = entry?;
            if modified.contains(&entry.path) || !workdir.has_file(&entry)? {
                needed_roots.extend(entry.content.get_root());
            }
            entry
                .content
                .get_root()
                .map(|root| earlier_roots.remove(&root));
        }
        files.retain(|file| {
            earlier_roots.remove(&file.content.root);
            !modified.contains(&file.path) && !needed_roots.contains(&file.content.root)
        });
        let (mut eviction, mut report) = (BlockEviction::default(), EvictReport::default());
        eviction.add_removable(repository, &Vec::from_iter(earlier_roots), trust)?;

        let roots: Vec<_> = files.iter().map(|file| file.content.root).collect();
        let is_complete = repository
            .get_device()
            .get_block_store()?
            .are_complete(&repository.get_id(), &roots)?;
        let (uploaded, custodies) = (
            repository.manage_files().select_uploaded(&roots)?,
            repository.manage_files().get_custodies(&roots)?,
        );
        // From here on, each of these files may be the only copy of its content.
        let dropped = (files.iter().zip(&is_complete))
            .filter(|(_, is_complete)| **is_complete && !dry_run)
            .map(|(file, _)| &file.path);
        workdir.require_durable_files(&Vec::from_iter(dropped))?;
        let (rebuilder, mut directories) = (
            repository.create_rebuilder()?,
            DirectoryCache::new(&workdir.root),
        );
        let blocks = repository.get_blocks()?;
        for ((file, custody), _) in files
            .iter()
            .zip(custodies)
            .zip(is_complete)
            .filter(|(_, is_complete)| *is_complete)
        {
            let retained = match list_retained_blocks(&blocks, &file.content, file.size) {
                // The working file does not give the blocks of an invalid version, so they stay.
                Err(ContentError::InvalidBlock { .. }) => {
                    eviction.add_root(file.content.root, false, HashSet::new());
                    continue;
                }
                retained => retained?,
            };
            let is_rebuildable = match file
                .open(&mut directories)
                .filter(|_| uploaded.contains(&file.content.root))
            {
                None => false,
                // The trial reads the whole file, which a copy that may go entirely is not worth.
                Some(_) if custody.check_removal(Removal::Everything, trust).is_ok() => true,
                Some(opened) => {
                    rebuilder.can_rebuild(&file.content, file.size, &opened, &retained)?
                }
            };
            let mut is_allowed = custody
                .check_removal(Removal::Blocks { is_rebuildable }, trust)
                .is_ok();
            // Without its blocks, nothing could find later that no member can read the version.
            if is_allowed && custody.is_custodian {
                let content = ContentRef::Blocks(file.content.clone());
                is_allowed =
                    !(repository.manage_files()).is_content_invalid(&content, file.size)?;
            }
            report.file_count += usize::from(is_allowed);
            eviction.add_root(file.content.root, is_allowed, retained);
        }
        eviction.apply(repository, Some(workdir), dry_run, &mut report)?;
        Ok(report)
    }
}

fn describe_refusals(refusals: &Refusals) -> Option<WorkdirError> {
    let (&path, &reason) = refusals.first_key_value()?;
    Some(WorkdirError::OnlyCopy {
        path: path.clone(),
        reason,
        count: refusals.len(),
    })
}
