//! Carries out a received rename of a directory by one rename.
//!
//! That is right only if the directory has exactly the files that the plan moves, all unmodified and not in use. Any other
//! directory is tried by its subdirectories, and the remaining files go through the staging directory.

use std::collections::HashSet;

use gannet_content::get_thread_pool;
use gannet_local::{FileEntry, Tree};
use gannet_platform::{FileUse, vfs as fs};
use gannet_workdir_rules::EarlierBases;
use rayon::prelude::*;

use super::{Installer, SlotState, recovery::encode_moves};
use crate::{
    Result,
    access_times::is_unread_at,
    database::{has_database_header, is_database_size},
    destination::Destinations,
    file_use::may_be_lock_name,
    filesystem::{Directory, DirectoryCache, Node, list_ancestors, split_path},
    plan::{DirectoryMove, PlannedTask, find_directory_moves, iter_subdirectories},
    reach_fault_point,
    record::Record,
    scanner::has_separate_ctime,
    state::{DirectoryState, StateUpdate},
};

/// The most files in one journal, which bounds the memory for their records.
const MAX_JOURNAL_FILES: usize = 1 << 17;

/// One directory of a move, without its subdirectories.
struct DirectoryListing<'a> {
    path: &'a str,
    /// The task indexes of its files.
    pairs: Vec<(usize, usize)>,
    subdirectory_names: Vec<&'a str>,
}

/// An unmodified file that no program is known to use.
struct CheckedFile {
    record: Record,
    is_unread: bool,
}

/// A directory that passed all checks.
pub(super) struct ReadyMove<'a> {
    directories: DirectoryMove,
    pub files: Vec<MovedFile<'a>>,
}

pub(super) struct MovedFile<'a> {
    pub removal: &'a PlannedTask,
    pub creation: &'a PlannedTask,
    /// Its record at the new path.
    pub record: Record,
    is_unread: bool,
}

impl Installer<'_> {
    /// Renames the directories that `tasks`, which are in path order, move as a whole. It removes their tasks,
    /// and returns the number of files. Each journal's records are stored with a result of `create_update`.
    pub fn move_directories(
        &self,
        tree: &Tree,
        tasks: &mut Vec<PlannedTask>,
        create_update: impl Fn() -> StateUpdate,
    ) -> Result<usize> {
        let (mut candidates, mut done) = (find_directory_moves(tasks), HashSet::new());
        let (mut ready, mut ready_count) = (Vec::new(), 0);
        while let Some(candidate) = candidates.pop() {
            if candidate.pairs.len() > MAX_JOURNAL_FILES {
                candidates.extend(split_move(tasks, &candidate));
                continue;
            }
            if ready_count + candidate.pairs.len() > MAX_JOURNAL_FILES {
                done.extend(self.run_moves(std::mem::take(&mut ready), create_update())?);
                ready_count = 0;
            }
            for found in self.check_move(tree, tasks, candidate)? {
                ready_count += found.files.len();
                ready.push(found);
            }
        }
        done.extend(self.run_moves(ready, create_update())?);
        let mut indexes = 0..;
        tasks.retain(|_| !indexes.next().is_some_and(|index| done.contains(&index)));
        Ok(done.len() / 2)
    }

    /// Returns the outermost directories of `candidate` that can be renamed.
    fn check_move<'t>(
        &self,
        tree: &Tree,
        tasks: &'t [PlannedTask],
        candidate: DirectoryMove,
    ) -> Result<Vec<ReadyMove<'t>>> {
        let mut listings = Vec::new();
        collect_listings(tasks, &candidate.source, &candidate.pairs, &mut listings);
        let has_ctimes =
            self.workdir.has_modes() && self.workdir.state.list_mount_points()?.is_empty();
        let check_listing = |listing| self.check_directory(tasks, listing, has_ctimes);
        let results: Vec<_> = match listings.len() {
            1 => listings.iter().map(check_listing).collect::<Result<_>>()?,
            _ => get_thread_pool().install(|| {
                listings
                    .par_iter()
                    .map(check_listing)
                    .collect::<Result<_>>()
            })?,
        };
        let (mut files, mut failed_paths) = (std::collections::HashMap::new(), HashSet::new());
        for (listing, result) in listings.iter().zip(results) {
            match result {
                Some(checked) => files.extend(
                    listing
                        .pairs
                        .iter()
                        .map(|(removal, _)| *removal)
                        .zip(checked),
                ),
                None => failed_paths.extend(list_ancestors(listing.path).map(String::from)),
            }
        }
        drop(listings);
        let (mut candidates, mut ready) = (vec![candidate], Vec::new());
        while let Some(directories) = candidates.pop() {
            let target = DirectoryCache::new(&self.workdir.root).get_node(&directories.target);
            if failed_paths.contains(&directories.source) || !matches!(target, Ok(None)) {
                candidates.extend(split_move(tasks, &directories));
                continue;
            }
            let mut moved = Vec::with_capacity(directories.pairs.len());
            for &(removal, creation) in &directories.pairs {
                let (checked, entry) = (
                    files.remove(&removal),
                    tree.get_file(&tasks[creation].path)?,
                );
                moved.extend((checked.zip(entry)).and_then(|(checked, entry)| {
                    Some(MovedFile {
                        removal: &tasks[removal],
                        creation: &tasks[creation],
                        is_unread: checked.is_unread,
                        record: move_record(checked.record, &entry)?,
                    })
                }));
            }
            ready.extend(
                (moved.len() == directories.pairs.len()).then_some(ReadyMove {
                    directories,
                    files: moved,
                }),
            );
        }
        Ok(ready)
    }

    /// Returns the files of `listing`, if the directory has exactly those and its subdirectories, and all can be moved.
    fn check_directory(
        &self,
        tasks: &[PlannedTask],
        listing: &DirectoryListing,
        has_ctimes: bool,
    ) -> Result<Option<Vec<CheckedFile>>> {
        let (workdir, state) = (self.workdir, &self.workdir.state);
        let Ok(directory) = workdir.root.open_descendant(listing.path) else {
            return Ok(None);
        };
        let paths = || {
            listing
                .pairs
                .iter()
                .map(|(removal, _)| tasks[*removal].path.as_str())
        };
        let names = paths()
            .map(|path| split_path(path).1)
            .chain(listing.subdirectory_names.iter().copied());
        let mut names = HashSet::<_>::from_iter(names.map(str::as_bytes));
        let mut has_other_name = false;
        let listed = directory.for_each_name(&mut |name, _| {
            has_other_name |= !names.remove(name) || may_be_lock_name(name)
        });
        // An editor may still have a file that was removed from one of the new paths.
        let new_paths = listing
            .pairs
            .iter()
            .map(|(_, creation)| tasks[*creation].path.as_str());
        if listed.is_err()
            || has_other_name
            || !names.is_empty()
            || !matches!(directory.is_mount_point(), Ok(false))
            || !matches!(
                state.get_directory(listing.path)?,
                None | Some(DirectoryState::PendingRemoval)
            )
            || state
                .get_removed_files(new_paths)?
                .iter()
                .any(Option::is_some)
        {
            return Ok(None);
        }
        let files = paths().zip(state.get_records(paths())?);
        // FAT and exFAT have no ctime, so an edit that restores the mtime leaves the metadata as it was.
        let is_trusted = |record: &Record| has_ctimes || has_separate_ctime(&record.stat);
        Ok(files
            .map(|(path, record)| self.check_file(&directory, path, record.filter(is_trusted)?))
            .collect())
    }

    fn check_file(&self, directory: &Directory, path: &str, record: Record) -> Option<CheckedFile> {
        let (workdir, name) = (self.workdir, split_path(path).1);
        let is_unused = match is_database_size(record.stat.size) {
            true => {
                let file = workdir.open_guarded(directory, path).ok()?;
                // Even a connection that only reads finds its side files by path.
                file.get_use() == FileUse::Closed
                    || !record.is_database() && !file.has_writer() && !has_database_header(&file)
            }
            false => !directory.open_file(name).ok()?.0.has_writer(),
        };
        // The writer check comes first: once it passes, the metadata reflects every earlier writer.
        let (node, links) = directory.get_node_and_links(name).ok()??;
        let is_unread = is_unread_at(&record.stat, links.atime_ns)
            && workdir.has_access_times().unwrap_or(false);
        (is_unused && node == Node::File(record.stat)).then_some(CheckedFile { record, is_unread })
    }

    /// Renames each of `moves` that still can be, and returns the indexes of the tasks that this has done.
    fn run_moves(&self, moves: Vec<ReadyMove>, mut update: StateUpdate) -> Result<Vec<usize>> {
        if moves.is_empty() {
            return Ok(Vec::new());
        }
        let journal = encode_moves(&moves, self.reserve_slots(1)?);
        self.write_journal(Some(journal), SlotState::Durable)?;
        self.workdir.state.sync()?;
        reach_fault_point()?;
        let (mut destinations, mut done) = (Destinations::new(self.workdir), Vec::new());
        for ReadyMove { directories, files } in moves {
            if self
                .rename_directory(&directories, &mut destinations)
                .is_some()
            {
                done.extend(
                    directories
                        .pairs
                        .iter()
                        .flat_map(|(removal, creation)| [*removal, *creation]),
                );
                files
                    .into_iter()
                    .for_each(|file| self.add_moved_file(file, &mut update));
            }
            reach_fault_point()?;
        }
        self.finish(destinations, update)?;
        reach_fault_point()?;
        self.clear_staging(0..0).map(|()| done)
    }

    fn rename_directory(
        &self,
        DirectoryMove { source, target, .. }: &DirectoryMove,
        destinations: &mut Destinations,
    ) -> Option<()> {
        let (source_parent, source_name) = split_path(source);
        let source_directory = self.workdir.root.open_descendant(source_parent).ok()?;
        let (target_directory, target_name) = destinations.prepare_parent(target).ok()?;
        let lost_bits = self.read_denied_permissions(source, target)?
            & !self.read_denied_permissions(target, source)?;
        (lost_bits == 0).then_some(())?;
        source_directory
            .rename_new(source_name, target_directory, target_name)
            .ok()?;
        destinations
            .changed_directories
            .insert(source_parent.to_owned());
        destinations.prune_parents(source);
        destinations.retain_parents(target);
        Some(())
    }

    /// Returns what the directories above `path` that are not above `other_path` deny to other users.
    fn read_denied_permissions(&self, path: &str, other_path: &str) -> Option<u32> {
        let ancestors = list_ancestors(path).skip(1).filter(|path| {
            !list_ancestors(other_path)
                .skip(1)
                .any(|other| other == *path)
        });
        ancestors.into_iter().try_fold(0, |bits, path| {
            Some(
                bits | fs::symlink_metadata(self.workdir.root_path.join(path))
                    .ok()?
                    .denied_permissions,
            )
        })
    }

    /// Moves the link and the record of `file`, whose directory was renamed.
    fn add_moved_file(&self, mut file: MovedFile, update: &mut StateUpdate) {
        let (workdir, old_path, new_path) = (self.workdir, &file.removal.path, &file.creation.path);
        if file.is_unread {
            update.unread_paths.insert(old_path.clone());
        }
        if !file.record.earlier_bases.is_empty()
            && workdir.state.unread_links.rename(old_path, new_path)
        {
            // That has changed the ctime.
            file.record.stat = match DirectoryCache::new(&workdir.root).get_node(new_path) {
                Ok(Some(Node::File(stat))) if stat.matches_after_rename(&file.record.stat) => stat,
                _ => file.record.stat.to_untrusted(),
            };
        }
        update.records.extend([
            (old_path.clone(), None),
            (new_path.clone(), Some(file.record)),
        ]);
        update.settled.extend([old_path.clone(), new_path.clone()]);
    }
}

/// Returns `record` as that of `entry` at another path, if the file needs no change for that.
fn move_record(record: Record, entry: &FileEntry) -> Option<Record> {
    let is_equal = record.content == entry.content && record.executable == entry.executable;
    is_equal.then(|| Record {
        base: entry.base.clone(),
        earlier_bases: EarlierBases::default()
            .with_renamed(record.earlier_bases, &record.base.source_path),
        ..record
    })
}

/// Returns the moves of the subdirectories of `parent`.
fn split_move(tasks: &[PlannedTask], parent: &DirectoryMove) -> Vec<DirectoryMove> {
    let prefix_length = parent.source.len();
    let children = iter_subdirectories(&parent.pairs, prefix_length + 1, |(removal, _)| {
        tasks[*removal].path.as_str()
    });
    Vec::from_iter(children.map(|(source, pairs)| DirectoryMove {
        source: source.to_owned(),
        target: [&parent.target, &source[prefix_length..]].concat(),
        pairs: pairs.to_vec(),
    }))
}

/// Adds the listing of `path`, below which are the removals of `pairs`, and those of its subdirectories.
fn collect_listings<'a>(
    tasks: &'a [PlannedTask],
    path: &'a str,
    pairs: &'a [(usize, usize)],
    listings: &mut Vec<DirectoryListing<'a>>,
) {
    let get_path = |(removal, _): &(usize, usize)| tasks[*removal].path.as_str();
    let files = pairs
        .iter()
        .filter(|pair| !get_path(pair)[path.len() + 1..].contains('/'));
    let mut listing = DirectoryListing {
        path,
        pairs: files.copied().collect(),
        subdirectory_names: Vec::new(),
    };
    for (child, pairs) in iter_subdirectories(pairs, path.len() + 1, get_path) {
        listing.subdirectory_names.push(split_path(child).1);
        collect_listings(tasks, child, pairs, listings);
    }
    listings.push(listing);
}
