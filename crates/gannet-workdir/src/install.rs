//! Moves staged files into the working directory, and old files out of it, without losing an edit.
//!
//! A batch runs in this order, and each arrow is a point of durability:
//!
//! ```text
//! stage new files, write the journal -> rename -> write the records, clear the journal -> empty staging
//! ```
//!
//! A replaced or removed file moves into the staging directory, and is checked again there. Where
//! the file system has neither an atomic exchange nor hard links, a copy does, unless the file is large and unmodified.
//! If a batch replaces a file by a rename, its staged files are durable before the journal is written.
//! After a crash or an I/O error, what each staging slot holds tells how far its step got.
//! A database is updated in place instead, and its slot is renamed once that has committed.
//! Slots are filled or emptied only while the absence of an earlier journal is durable.
//! Power loss can bring back an emptied slot, so each batch has other slot numbers.

mod directory_moves;
mod groups;
mod moved_files;
pub(super) mod recovery;

use std::{io, ops::Range, path::PathBuf};

use gannet_core::{OperationId, codec::Writer};
use gannet_local::tree::format_conflict_path;
use gannet_model::{FileSet, STATE_DIRECTORY_NAME, TreePath, VersionRef};
use gannet_platform::{FileUse, FlushRequest, map_chunks_concurrently, vfs::File};
use gannet_workdir_rules::EarlierBases;

use super::{
    Workdir,
    database::{Database, Header, ReplacedDatabase, VolatileFields, is_database_size},
    destination::{CleanFile, Destinations, OldFile, remove_empty_tree},
    error::CheckoutError,
    filesystem::{Directory, DirectoryCache, FileStat, Node, is_absent},
    plan::Task,
    reach_fault_point,
    record::{Fingerprint, Record},
    state::{StateUpdate, Variable},
};
use crate::{Result, WorkdirError};

const STAGING_DIRECTORY_NAME: &str = "staging";
/// A file in the staging directory from before a journal is written until its removal is durable.
const JOURNAL_MARKER_NAME: &str = "journal";

/// Freeing a file can wait for the disk, as with the mount option `discard`, so more threads than cores remove the replaced ones.
const MAX_REMOVAL_THREADS: usize = 8;
const MIN_REMOVALS_PER_THREAD: usize = 256;

/// Slot numbers wrap here, so that they fit in 32 bits.
const MAX_FIRST_SLOT: u64 = 1 << 31;

/// The path's new record, or why the step changed nothing.
type StepOutcome = Result<Option<Record>, CheckoutError>;

/// Whether the staged files that a journal names are known to have reached the disk.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum SlotState {
    /// They share the journal's flush. After power loss, a slot may be absent or have any content.
    Unflushed,
    Durable,
}

/// One path's change.
pub(super) struct Step {
    pub path: TreePath,
    /// The step's file name in the staging directory.
    pub slot: usize,
    /// The file to replace or remove.
    pub old: Option<CleanFile>,
    /// The staged file, or `None` for a removal.
    pub new: Option<Record>,
    /// The base of `old`, if the earlier bases of `new` omit it because nothing had read `old`.
    unread_base: Option<Vec<VersionRef>>,
    /// Whether a program had `old` open when the step was created.
    was_open: bool,
    /// Present if `old` is a database.
    database: Option<ReplacedDatabase>,
    /// Whether the staged file is copied into that database instead of being renamed.
    is_in_place: bool,
}

impl Step {
    /// Returns whether the staged file replaces `old` by a rename, which moves `old` into `slot`.
    pub fn is_exchange(&self) -> bool {
        self.old.is_some() && self.new.is_some() && !self.is_in_place
    }

    /// Returns the step that renames the file in `slot`, whatever `old` contains.
    fn new_rename(
        path: &TreePath,
        slot: usize,
        old: Option<CleanFile>,
        new: Option<Record>,
    ) -> Self {
        Self {
            path: path.clone(),
            slot,
            old,
            new,
            unread_base: None,
            was_open: false,
            database: None,
            is_in_place: false,
        }
    }
}

/// What a destination or a staging slot holds.
#[derive(Default)]
struct FileIdentity {
    is_present: bool,
    /// `None` unless it is a readable regular file.
    fingerprint: Option<Fingerprint>,
    has_writer: bool,
    has_modes: bool,
}

impl FileIdentity {
    /// Returns whether this is the file `expected`, or with `None` whether it is no file.
    fn has_content(&self, expected: Option<Fingerprint>) -> bool {
        let to_key = |found: Fingerprint| (found.digest, found.executable && self.has_modes);
        self.fingerprint.map(to_key) == expected.map(to_key)
    }
}

/// The staging directory, opened under the working directory's lock.
pub(super) struct Installer<'a> {
    workdir: &'a Workdir,
    pub staging: Directory,
    moved_files: parking_lot::Mutex<moved_files::MovedFiles>,
}

impl Workdir {
    pub(super) fn get_staging_path(&self) -> PathBuf {
        (self.root_path.join(STATE_DIRECTORY_NAME)).join(STAGING_DIRECTORY_NAME)
    }
}

impl<'a> Installer<'a> {
    /// Opens the staging directory, finishes an interrupted batch, and leaves the directory empty.
    pub fn open(workdir: &'a Workdir) -> Result<Self> {
        let state_directory = &workdir.state_directory;
        let staging = (|| {
            if state_directory.create_child(STAGING_DIRECTORY_NAME)? {
                state_directory.sync()?;
            }
            state_directory.open_child(STAGING_DIRECTORY_NAME)
        })();
        let installer = Self {
            workdir,
            moved_files: Default::default(),
            staging: staging.map_err(workdir.describe_io("open the staging directory of"))?,
        };
        installer.recover()?;
        let is_empty = installer.staging.list_names().map(|names| names.is_empty());
        if !is_empty.map_err(workdir.describe_io("list the staging directory of"))? {
            workdir.state.sync()?;
            installer.clear_staging(0..0)?;
            // Power loss may have undone the reservation of these slots.
            (installer.staging.sync())
                .map_err(workdir.describe_io("empty the staging directory of"))?;
        }
        Ok(installer)
    }

    /// Prepares `slot_count` consecutive slots that no recent batch has used, and returns the first.
    pub fn reserve_slots(&self, slot_count: usize) -> Result<usize> {
        if slot_count == 0 {
            return Ok(0);
        }
        self.prepare_slots()?;
        let state = &self.workdir.state;
        let stored = state.decode_variable(Variable::NextSlot, |reader| reader.read_varint())?;
        let (first_slot, mut bytes) = (stored.unwrap_or(0) % MAX_FIRST_SLOT, Vec::new());
        bytes.write_varint(first_slot + slot_count as u64);
        state.set_variable(Variable::NextSlot, Some(bytes))?;
        Ok(first_slot as usize)
    }

    /// Must precede any change of a slot. An earlier process may have cleared its journal without making
    /// that durable, and recovery would read the slots as those of that journal's steps.
    fn prepare_slots(&self) -> Result<()> {
        match self.staging.get_node(JOURNAL_MARKER_NAME) {
            Ok(None) => Ok(()),
            _ => Ok(self.workdir.state.sync()?),
        }
    }

    /// Returns the header fields of the staged file `slot` of `size` bytes, if it is a database.
    pub fn read_staged_fields(&self, slot: &str, size: u64) -> Option<VolatileFields> {
        let (file, _) = is_database_size(size)
            .then(|| self.staging.open_file(slot))?
            .ok()?;
        Some(Header::read(&file).ok()??.get_volatile_fields())
    }

    /// Returns the step of `task` that replaces `old` with `new`, which is staged in `slot`.
    pub fn create_step(
        &self,
        Task { path, record, .. }: &Task,
        slot: usize,
        (old, new): (Option<OldFile>, Option<Record>),
        directories: &mut DirectoryCache,
    ) -> Result<Step, CheckoutError> {
        let is_in_place =
            new.is_some() && self.is_copied_in_place(&slot.to_string(), old.as_ref())?;
        let unread_base = (record.as_ref().zip(new.as_ref()))
            .filter(|(old, new)| new.earlier_bases.iter().next() != Some(&old.base.versions))
            .map(|(old, _)| old.base.versions.clone());
        // Without its main part, a file such as `logger.dat` is in no set.
        let has_record =
            |main: &TreePath| matches!(self.workdir.state.get_record(main), Ok(Some(_)));
        // A program that only displays a file set keeps its index open, which any edit rewrites.
        let was_open = matches!((&old, &new), (Some((_, None)), Some(_)))
            && FileSet::find(path).is_none_or(|set| !set.list_main_paths().iter().any(has_record))
            && (directories.open_parent(path))
                .and_then(|(directory, _)| self.workdir.open_guarded(directory, path))
                .is_ok_and(|file| file.get_use() == FileUse::Open);
        Ok(Step {
            unread_base,
            was_open,
            database: old.clone().and_then(|(_, database)| database),
            is_in_place,
            ..Step::new_rename(path, slot, old.map(|(file, _)| file), new)
        })
    }

    /// Returns whether the staged file `slot` will be copied into `old`, so that it need not be durable itself.
    pub fn is_copied_in_place(&self, slot: &str, old: Option<&OldFile>) -> io::Result<bool> {
        let Some((_, Some(database))) = old else {
            return Ok(false);
        };
        Ok(self.workdir.is_patch(slot)?
            || database.accepts_backup(&self.staging.open_file(slot)?.0)?)
    }

    /// Replaces the journal, without a flush.
    pub fn write_journal(&self, journal: Option<Vec<u8>>, slot_state: SlotState) -> Result<()> {
        match self.staging.create_file(JOURNAL_MARKER_NAME, false) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => {
                return Err(self.workdir.describe_io("start an update of")(error));
            }
            _ => {}
        }
        reach_fault_point()?;
        Ok(self.workdir.state.set_variables(vec![
            (Variable::InstallJournal, journal),
            (
                Variable::HasUnflushedSlots,
                (slot_state == SlotState::Unflushed).then(Vec::new),
            ),
        ])?)
    }

    /// Runs `steps`, whose journal and new files are durable, and applies `update` along with their records.
    ///
    /// Returns the outcome of each step. A step that was blocked is recorded as pending. The caller then clears their slots.
    pub fn install(
        &self,
        steps: Vec<Step>,
        clock_ns: i64,
        mut update: StateUpdate,
    ) -> Result<Vec<Result<(), CheckoutError>>> {
        let state = &self.workdir.state;
        if steps.is_empty() {
            state.apply(&update)?;
            self.prepare_slots()?;
            return Ok(Vec::new());
        }
        state.set_variable(Variable::HasUnflushedSlots, None)?;
        reach_fault_point()?;

        let mut destinations = Destinations::new(self.workdir);
        let mut outcomes = Vec::with_capacity(steps.len());
        for group in steps.chunk_by(|left, right| FileSet::is_shared(&left.path, &right.path)) {
            let unknown = group.iter().map(|_| None).collect();
            // An error here leaves the journal in place, so that the staged files are not discarded.
            let results = self.run_group(group, (unknown, None), &mut destinations, clock_ns)?;
            for (Step { path, .. }, result) in group.iter().zip(results) {
                outcomes.push(match result {
                    Ok(record) => {
                        if record.is_some() {
                            destinations.retain_parents(path);
                        }
                        update.settled.push(path.clone());
                        update.records.push((path.clone(), record));
                        Ok(())
                    }
                    Err(error) => {
                        update.pending.push((path.clone(), error.to_reason()));
                        Err(error)
                    }
                });
            }
        }
        reach_fault_point()?;
        self.finish(destinations, update)?;
        reach_fault_point()?;
        for (step, _) in (steps.iter().zip(&outcomes)).filter(|(_, outcome)| outcome.is_ok()) {
            self.keep_moved_file(step);
        }
        Ok(outcomes)
    }

    /// With `is_withdrawn`, the old file of `step` has been checked, and is in the staging directory.
    fn run_step(
        &self,
        step: &Step,
        is_withdrawn: bool,
        destinations: &mut Destinations,
        clock_ns: i64,
    ) -> Result<StepOutcome> {
        let slot = step.slot.to_string();
        let (directory, name, lock_filter) =
            match destinations.prepare_parent_and_filter(&step.path) {
                Ok(parent) => parent,
                Err(error) => return Ok(Err(error)),
            };
        if step.is_in_place {
            return self.update_database(step, &slot, directory);
        }
        // An application may have opened the file while the new one was staged.
        if let (Some(_), None, false) = (&step.old, &step.database, is_withdrawn)
            && let Some(error) =
                self.workdir
                    .find_lock(directory, &step.path, clock_ns, lock_filter)?
        {
            return Ok(Err(error));
        }
        let old = match is_withdrawn {
            true => Ok(step.old),
            false => self.prepare_rename(step, &slot, directory, name),
        };
        let old = match old {
            Ok(old) => old,
            Err(error) => return Ok(Err(error)),
        };
        let needs_link =
            (step.new.as_ref()).map_or(Ok(false), |new| self.workdir.stage_unread_link(&slot, new));
        let needs_link = match needs_link {
            Ok(needs_link) => needs_link,
            Err(error) => return Ok(Err(error.into())),
        };
        reach_fault_point()?;
        let replaced = old.as_ref().filter(|_| !is_withdrawn);
        if let Err(error) = self.swap_files(step, replaced, &slot, directory, name) {
            let old = old.map(|old| old.fingerprint);
            self.recover_exchange(&step.path, &slot, &[old], destinations)?;
            return Ok(Err(error));
        }
        if is_withdrawn {
            // As in an exchange, a failure only leaves the slot empty.
            let displaced_name = gannet_platform::format_displaced_name(&slot);
            let rename = || (self.staging).rename_to_private(&displaced_name, &self.staging, &slot);
            // A rename that consists of `link` and `unlink` leaves the slot if the second fails.
            let _ = rename().or_else(|_| self.staging.remove_file(&slot).and_then(|()| rename()));
        }
        reach_fault_point()?;
        if let Some(old) = &old
            && let Err(error) = self.check_displaced(&slot, old)
        {
            let error = match error {
                CheckoutError::Io(error) if !is_caused_by_edit(&error) => {
                    return Err(self.describe_check_failure(&step.path, error));
                }
                error => error,
            };
            let new = step.new.as_ref().map(Record::get_fingerprint);
            if self.restore_displaced_file(&step.path, &slot, new, destinations)? {
                return Ok(Err(error));
            }
            return Ok(Ok(step.new.clone().map(invalidate_stat)));
        }
        let Some(mut record) = step.new.clone() else {
            destinations.prune_parents(&step.path);
            return Ok(Ok(None));
        };
        if let Some(old) = old {
            self.note_late_readers(step, (&slot, &old), &mut record.earlier_bases);
        }
        if needs_link {
            // This changes the ctime, so it precedes the stat.
            (self.workdir).install_unread_link(&step.path, &slot, &record);
        }
        record.stat = match directory.get_node(name) {
            Ok(Some(Node::File(stat))) if stat.matches_after_rename(&record.stat) => {
                stat.to_cached(clock_ns)
            }
            _ => record.stat.to_untrusted(),
        };
        Ok(Ok(Some(record)))
    }

    /// Adds to `bases` what shows that a program has loaded `old`, which is now in `slot`, since the new file was staged.
    /// It has no name any more, so its access time is final once it has no other descriptor.
    fn note_late_readers(
        &self,
        step: &Step,
        (slot, old): (&str, &CleanFile),
        bases: &mut EarlierBases,
    ) {
        if step.unread_base.is_none() && !step.was_open {
            return;
        }
        let file = self.staging.open_file(slot).ok().map(|(file, _)| file);
        let is_open = file
            .as_ref()
            .is_some_and(|file| file.get_use() == FileUse::Open);
        let was_never_read = |file: &File| {
            (self.workdir.was_never_read(&step.path, file, &old.stat)).unwrap_or(false)
        };
        if let Some(base) = &step.unread_base
            && (is_open || !file.as_ref().is_some_and(was_never_read))
        {
            *bases = std::mem::take(bases).with_replaced(base, false);
        }
        // The first check precedes the journal's fsync, so a program that merely reads the file fails one of the two.
        if step.was_open && is_open {
            bases.mark_newest_open();
        }
    }

    fn update_database(
        &self,
        step: &Step,
        slot: &str,
        directory: &Directory,
    ) -> Result<StepOutcome> {
        let (Some(old), Some(replaced), Some(new)) = (&step.old, &step.database, &step.new) else {
            unreachable!("an update in place has a database and a staged file");
        };
        reach_fault_point()?;
        let database = match self.open_database(step, directory, old) {
            Ok(database) => database,
            Err(error) => return Ok(Err(error)),
        };
        let mut result = match database.update_in_place(slot, (old, replaced), new) {
            // The old record stays. The next commit flushes the file, and finds that it has the new version.
            Ok(Err(error)) => return Ok(Err(error.into())),
            result => result.map(drop),
        };
        if result.is_ok() && new.stat.size < old.stat.size {
            result = database.sync_truncation().map_err(CheckoutError::from);
        }
        reach_fault_point()?;
        match result {
            Ok(()) => {}
            // The error may have followed the commit point.
            Err(CheckoutError::Io(_)) if self.is_database_updated(&step.path, slot, new)? => {}
            Err(error) => return Ok(Err(error)),
        }
        Ok(Ok(Some(
            self.finish_database_update(directory, slot, database, new),
        )))
    }

    /// Completes the committed update of `database` from `slot` to `new`, and returns its record.
    fn finish_database_update(
        &self,
        directory: &Directory,
        slot: &str,
        database: Database,
        new: &Record,
    ) -> Record {
        // `new` has the staged file's inode, but the database keeps its own.
        let mut record = invalidate_stat(new.clone());
        record.stat.inode = database.get_inode();
        // Until the slot is renamed, recovery needs the schema cookie, which `finish_update` overwrites.
        let committed_name = format_committed_name(slot);
        let rename_slot = || match self.staging.get_node(&committed_name) {
            Ok(Some(_)) => Ok(()),
            _ => (self.staging).rename_to_private(slot, &self.staging, &committed_name),
        };
        let marked = match database.is_in_wal_mode() {
            // A deleted log that returns after power loss has only what the main file has too.
            true => rename_slot().and_then(|()| sync_directories(&[directory, &self.staging])),
            // A deleted rollback journal that returns would undo the update.
            false => sync_directories(&[directory])
                .and_then(|()| rename_slot())
                .and_then(|()| sync_directories(&[&self.staging])),
        };
        if marked.is_ok() {
            database.finish_update(new);
        }
        record
    }

    fn open_database<'b>(
        &'b self,
        step: &'b Step,
        directory: &'b Directory,
        old: &CleanFile,
    ) -> Result<Database<'b>, CheckoutError> {
        Database::open(self.workdir, directory, &step.path, old.stat.size)?
            .ok_or(CheckoutError::UncommittedEdit)
    }

    /// Makes the last check before the step's rename, and returns the file that it will displace.
    fn prepare_rename(
        &self,
        step: &Step,
        slot: &str,
        directory: &Directory,
        name: &str,
    ) -> Result<Option<CleanFile>, CheckoutError> {
        // The slot of a database may have only its changed pages.
        if let (Some(new), Some(_)) = (&step.new, &step.database)
            && self.staging.open_file(slot)?.1.size != new.stat.size
        {
            return Err(CheckoutError::MissingContent);
        }
        let old = match (&step.old, &step.database) {
            (Some(old), Some(replaced)) => {
                Some((self.open_database(step, directory, old)?).prepare_rename((old, replaced))?)
            }
            (old, _) => *old,
        };
        if let Some(old) = &old {
            check_unmodified(directory, name, old, |stat| *stat == old.stat)?;
        }
        // SQLite would apply the log of a deleted database to the new one.
        if (step.new.as_ref()).is_some_and(|new| is_database_size(new.stat.size))
            && step.database.is_none()
            && (old.is_some() || directory.get_node(name)?.is_none())
        {
            self.workdir.remove_side_files(directory, &step.path)?;
        }
        Ok(old)
    }

    /// Performs the step's one rename. After an error the staged file has not moved.
    fn swap_files(
        &self,
        step: &Step,
        old: Option<&CleanFile>,
        slot: &str,
        directory: &Directory,
        name: &str,
    ) -> Result<(), CheckoutError> {
        let renamed = match (old, &step.new) {
            (Some(old), Some(_)) => (self.staging).exchange(slot, directory, name, &mut |file| {
                check_displaced_file(file, old).is_err()
            }),
            (Some(_), None) => directory.rename_to_private(name, &self.staging, slot),
            (None, _) => match self.staging.rename_new(slot, directory, name) {
                Err(_) if matches!(directory.get_node(name), Ok(Some(Node::Directory))) => {
                    remove_empty_tree(directory, name, 0).map_err(|_| CheckoutError::Directory)?;
                    self.staging.rename_new(slot, directory, name)
                }
                result => result,
            },
        };
        Ok(renamed?)
    }

    /// Checks the file that a step displaced, which no process can open by its name any more.
    fn check_displaced(&self, slot: &str, old: &CleanFile) -> Result<(), CheckoutError> {
        if self.staging.get_node(slot)?.is_none() {
            // The exchange could not keep it.
            return Ok(());
        }
        check_displaced_file(&self.staging.open_file(slot)?.0, old)
    }

    /// Returns the user's file in `slot` to `path`, where the file with fingerprint `new` was put.
    /// Returns whether it did. If both were edited, the one in `slot` gets a new name instead.
    fn restore_displaced_file(
        &self,
        path: &TreePath,
        slot: &str,
        new: Option<Fingerprint>,
        destinations: &mut Destinations,
    ) -> Result<bool> {
        let is_restored = self.reverse_rename(path, slot, new, destinations)?;
        if !is_restored {
            self.save_under_new_name(path, slot, destinations)?;
        }
        Ok(is_restored)
    }

    /// Like [`Self::restore_displaced_file`], but leaves the file in `slot` if `path` is edited or in use.
    fn reverse_rename(
        &self,
        path: &TreePath,
        slot: &str,
        new: Option<Fingerprint>,
        destinations: &mut Destinations,
    ) -> Result<bool> {
        let is_unused = |directory: &Directory, name| -> Result<bool> {
            let found = self.identify_file(directory, name, path)?;
            Ok(new.is_some() && found.has_content(new) && !found.has_writer)
        };
        if let Some((directory, name)) = self.prepare_parent(path, destinations)? {
            if self.staging.rename_new(slot, directory, name).is_ok() {
                return Ok(true);
            }
            let is_replaceable = is_unused(directory, name)?;
            reach_fault_point()?;
            if is_replaceable
                && (self.staging.exchange(slot, directory, name, &mut |_| true)).is_ok()
            {
                reach_fault_point()?;
                if !matches!(self.staging.get_node(slot), Ok(None))
                    && !is_unused(&self.staging, slot)?
                {
                    self.save_under_new_name(path, slot, destinations)?;
                }
                return Ok(true);
            }
        }
        self.recover_exchange(path, slot, &[new], destinations)?;
        Ok(false)
    }

    /// Returns the directory of `path` and the file's name, or `None` if the user has made it unusable.
    fn prepare_parent<'d, 'p>(
        &self,
        path: &'p TreePath,
        destinations: &'d mut Destinations,
    ) -> Result<Option<(&'d Directory, &'p str)>> {
        match destinations.prepare_parent(path) {
            Err(CheckoutError::Io(error)) if !is_caused_by_edit(&error) => {
                Err(self.describe_check_failure(path, error))
            }
            result => Ok(result.ok()),
        }
    }

    /// Reads what `name` holds. It is the destination or the staging slot of the step for `path`.
    fn identify_file(&self, directory: &Directory, name: &str, path: &str) -> Result<FileIdentity> {
        let mut identity = FileIdentity {
            is_present: true,
            fingerprint: None,
            has_writer: false,
            has_modes: self.workdir.has_modes(),
        };
        let result = directory.get_node(name).and_then(|node| {
            identity.is_present = node.is_some();
            if identity.is_present {
                let (file, stat) = directory.open_file(name)?;
                identity.has_writer = file.has_writer();
                identity.fingerprint = Some(Fingerprint::compute(&file, &stat)?);
            }
            Ok(())
        });
        match result {
            Err(error) if !is_caused_by_edit(&error) => {
                Err(self.describe_check_failure(path, error))
            }
            _ => Ok(identity),
        }
    }

    /// The error leaves the journal in place, so the next command repeats the check.
    fn describe_check_failure(&self, path: &str, error: io::Error) -> WorkdirError {
        WorkdirError::from_io("check the update of", &self.workdir.root_path.join(path))(error)
    }

    fn save_under_new_name(
        &self,
        path: &TreePath,
        slot: &str,
        destinations: &mut Destinations,
    ) -> Result<()> {
        let new_path = format_conflict_path(path, &OperationId(gannet_core::generate_random()), 0);
        let name = new_path.get_name();
        match self.prepare_parent(path, destinations)? {
            Some((directory, _)) if self.staging.rename_new(slot, directory, name).is_ok() => {
                Ok(())
            }
            _ => {
                destinations.changed_directories.insert(String::new());
                (self.staging.rename_new(slot, &self.workdir.root, name)).map_err(
                    self.workdir
                        .describe_io("return an edited file from the staging directory to"),
                )
            }
        }
    }

    /// Makes the renames durable, then replaces the journal with `update`.
    fn finish(&self, destinations: Destinations, mut update: StateUpdate) -> Result<()> {
        destinations.finish(&mut update, Some(&self.staging))?;
        (update.variables).extend(
            [Variable::InstallJournal, Variable::HasUnflushedSlots].map(|name| (name, None)),
        );
        self.workdir.state.apply(&update)?;
        Ok(self.workdir.state.sync()?)
    }

    /// Deletes the staged files, none of which a journal refers to. While another thread fills `kept_slots`,
    /// it deletes only the other slots.
    pub fn clear_staging(&self, kept_slots: Range<usize>) -> Result<(), WorkdirError> {
        let has_moved_files = self.moved_files.lock().has_files();
        let is_removed = |name: &&String| {
            let digits = name
                .split(|character: char| !character.is_ascii_digit())
                .next();
            match digits.and_then(|digits| digits.parse().ok()) {
                Some(slot) => !kept_slots.contains(&slot),
                None if name.starts_with(moved_files::NAME_PREFIX) => !has_moved_files,
                None => kept_slots.is_empty() || *name == JOURNAL_MARKER_NAME,
            }
        };
        (self.staging.list_names())
            .and_then(|names| {
                self.remove_staged_files(&Vec::from_iter(names.iter().filter(is_removed)))
            })
            .map_err(self.workdir.describe_io("empty the staging directory of"))
    }

    fn remove_staged_files(&self, names: &[&String]) -> io::Result<()> {
        let remove_files = |names: &[&String]| {
            names
                .iter()
                .try_for_each(|name| match self.staging.remove_file(name) {
                    // A command that does not hold the lock removes its own database snapshot.
                    Err(error) if is_absent(&error) => Ok(()),
                    result => result,
                })
        };
        map_chunks_concurrently(
            names,
            MIN_REMOVALS_PER_THREAD,
            MAX_REMOVAL_THREADS,
            remove_files,
        )
        .into_iter()
        .collect()
    }
}

/// Fails unless `name` has no writer and still has the content of `old`, which `is_same_stat` can vouch for.
fn check_unmodified(
    directory: &Directory,
    name: &str,
    old: &CleanFile,
    is_same_stat: impl FnOnce(&FileStat) -> bool,
) -> Result<(), CheckoutError> {
    check_open_file(&directory.open_file(name)?.0, old, is_same_stat)
}

/// Like [`check_unmodified`], for `file` after a rename.
fn check_displaced_file(file: &File, old: &CleanFile) -> Result<(), CheckoutError> {
    let is_trusted = old.stat != old.stat.to_untrusted();
    check_open_file(file, old, |stat| {
        is_trusted && stat.matches_after_rename(&old.stat)
    })
}

fn check_open_file(
    file: &File,
    old: &CleanFile,
    is_same_stat: impl FnOnce(&FileStat) -> bool,
) -> Result<(), CheckoutError> {
    // The writer check comes first: once it passes, the metadata reflects every earlier writer.
    if file.has_writer() {
        return Err(CheckoutError::OpenForWriting);
    }
    let stat = file.read_stat()?;
    if is_same_stat(&stat) || Fingerprint::compute(file, &stat)? == old.fingerprint {
        Ok(())
    } else {
        Err(CheckoutError::UncommittedEdit)
    }
}

/// Returns whether `error` shows that the user replaced a file or changed its permissions. Any other
/// error, such as a lack of descriptors, says nothing about the file.
fn is_caused_by_edit(error: &io::Error) -> bool {
    // No file has a name that the file system rejects.
    is_absent(error)
        || matches!(
            error.kind(),
            io::ErrorKind::PermissionDenied | io::ErrorKind::InvalidFilename
        )
}

/// Makes the entries of `directories` durable with one flush.
fn sync_directories(directories: &[&Directory]) -> io::Result<()> {
    let flush = FlushRequest::new(directories[0].as_handle(), directories.len()).wait();
    (directories.iter()).try_for_each(|directory| flush.sync_directory(directory.as_handle()))?;
    flush.finish()
}

/// Returns the name that `slot` gets once its database update has committed.
fn format_committed_name(slot: &str) -> String {
    format!("{slot}.committed")
}

fn invalidate_stat(record: Record) -> Record {
    Record {
        stat: record.stat.to_untrusted(),
        ..record
    }
}
