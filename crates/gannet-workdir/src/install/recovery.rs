//! The journal of a batch of steps, and how the next command finishes a batch that was interrupted.

use std::io::{self, Write};

use gannet_content::read_blocks;
use gannet_core::codec::{DecodeError, Reader, Writer};
use gannet_model::{Base, Content, FileSet, TreePath};
use gannet_model::{MAX_PATH_BYTES, keys::SecretBytes};
use gannet_platform::vfs as fs;

use super::{
    FileIdentity, Installer, SlotState, Step, StepOutcome, directory_moves::ReadyMove,
    format_committed_name, groups::is_main_part, invalidate_stat, is_caused_by_edit,
};
use crate::{
    ManageFiles, Result, WorkdirError,
    access_times::{is_unread_since_write, set_unread_mtime},
    database::{Database, SideFileProblem},
    destination::{CleanFile, Destinations},
    error::CheckoutError,
    filesystem::{DirectoryCache, FileStat, Node, list_ancestors, split_path},
    record::{Fingerprint, Record},
    state::{StateUpdate, Variable},
};

/// What the journal keeps of a [`Step`].
pub struct JournalEntry {
    path: TreePath,
    slot: usize,
    old: Option<Fingerprint>,
    new: Option<Record>,
    is_in_place: bool,
    /// Whether its writer, release 0.3.0 or earlier, marked a committed database update by deleting the slot.
    deletes_slot: bool,
    /// For a file that gets its name by a rename of its directory, its former path.
    source: Option<TreePath>,
}

/// What the user has done to a file set since its update was interrupted. The destinations decide that,
/// since power loss can take any slot.
enum SetState {
    /// Nothing: each file is absent or has one of its two versions. The update can be completed from the history.
    Incomplete {
        /// The entries whose new file is absent. On FAT, power loss can leave a renamed file with neither name.
        absent_indexes: Vec<usize>,
    },
    /// A replaced part is edited and the main part is present, so any part may be the user's, whatever its content.
    Saved,
    /// A part is edited. Either the main part is absent and the update continues, or that edit blocks a step and it is undone.
    PartlySaved,
    /// No file of the update is present, and no required part of the set.
    Deleted,
}

impl JournalEntry {
    fn to_step(&self) -> Step {
        let stat = FileStat::default().to_untrusted();
        let old = self.old.map(|fingerprint| CleanFile { fingerprint, stat });
        Step::new_rename(&self.path, self.slot, old, self.new.clone())
    }
}

/// The kind of a journal entry that has [`JournalEntry::source`] and no old file.
const KIND_MOVED: u8 = 4;

impl Installer<'_> {
    pub(super) fn recover(&self) -> Result<()> {
        let Some(entries) = self
            .workdir
            .state
            .decode_variable(Variable::InstallJournal, |reader| {
                reader.read_list("step count", reader.len(), decode_entry)
            })?
        else {
            return Ok(());
        };
        let slot_state = match self
            .workdir
            .state
            .get_variable(Variable::HasUnflushedSlots)?
        {
            Some(_) => SlotState::Unflushed,
            None => SlotState::Durable,
        };
        let mut destinations = Destinations::new(self.workdir);
        let mut update = StateUpdate::default();
        update.variables.push((Variable::RecordCursor, None));
        for group in entries.chunk_by(|left, right| FileSet::is_shared(&left.path, &right.path)) {
            let outcomes = self.recover_group(group, slot_state, &mut destinations)?;
            for (JournalEntry { path, slot, .. }, outcome) in group.iter().zip(outcomes) {
                // The interrupted process may not have synced its renames, or the directories it created.
                let parents = list_ancestors(path).map(|path| split_path(path).0.to_owned());
                destinations.changed_directories.extend(parents);
                destinations.prune_parents(path);
                if let Some(Ok(record)) = outcome {
                    if let Some(record) = &record {
                        (self.workdir).recover_unread_link(path, &slot.to_string(), record);
                    }
                    update.records.push((path.clone(), record));
                }
                update.pending.push((path.clone(), None));
            }
        }
        self.finish(destinations, update)
    }

    /// Completes the steps of one file or file set if any has taken effect. Returns the outcome of
    /// each, or `None` if it is left to the next checkout.
    fn recover_group(
        &self,
        entries: &[JournalEntry],
        slot_state: SlotState,
        destinations: &mut Destinations,
    ) -> Result<Vec<Option<StepOutcome>>> {
        (entries.iter()).try_for_each(|entry| self.remove_edited_link(entry))?;
        let is_withdrawn =
            |entry: &JournalEntry| self.is_withdrawn(&entry.path, &entry.slot.to_string());
        let (mut outcomes, mut withdrawn_index) =
            (Vec::new(), entries.iter().position(is_withdrawn));
        for (index, entry) in entries.iter().enumerate() {
            // Asked first, since SQLite's reads change the access time.
            let is_unread = entry.is_in_place && self.is_database_unread(&entry.path);
            let is_done = withdrawn_index != Some(index)
                && self.has_taken_effect(entry, slot_state, destinations)?;
            outcomes.push(is_done.then(|| {
                let record = is_unread.then(|| self.mark_database_unread(entry));
                Ok((record.flatten()).or_else(|| entry.new.clone().map(invalidate_stat)))
            }));
        }
        let mut steps = Vec::from_iter(entries.iter().map(JournalEntry::to_step));
        let (mut has_effect, set_state) = (
            outcomes.iter().any(Option::is_some),
            self.classify_set(entries, &outcomes)?,
        );
        match &set_state {
            SetState::Incomplete { absent_indexes } => {
                for &index in absent_indexes {
                    if withdrawn_index == Some(index) {
                        continue;
                    }
                    (has_effect, outcomes[index]) =
                        (has_effect || steps[index].old.is_some(), None);
                    match self.restage_main_part(&entries[index]) {
                        Ok(true) => withdrawn_index = Some(index),
                        _ => steps[index].old = None,
                    }
                }
            }
            // The old records make that save or deletion concurrent with the update.
            SetState::Saved | SetState::Deleted => {
                has_effect = outcomes.iter().all(Option::is_some)
            }
            SetState::PartlySaved => {}
        }
        for (entry, outcome) in entries.iter().zip(&mut outcomes) {
            let new = entry.new.as_ref().map(Record::get_fingerprint);
            if has_effect
                && outcome.is_none()
                && !(self.identify_file(&self.staging, &entry.slot.to_string(), &entry.path)?)
                    .has_content(new)
            {
                // The user may have saved this part of the new set, whose other parts must then stay.
                let current = self.identify_destination(&entry.path)?;
                has_effect = !current.is_present || current.has_content(entry.old);
                if has_effect && self.restage_slot(entry).is_err() {
                    *outcome = Some(Err(CheckoutError::MissingContent));
                }
            }
        }
        if !has_effect {
            if let Some(entry) = withdrawn_index.map(|index| &entries[index]) {
                let slot = entry.slot.to_string();
                let name = gannet_platform::format_displaced_name(&slot);
                if !matches!(set_state, SetState::Deleted)
                    || !(self.identify_file(&self.staging, &name, &entry.path)?)
                        .has_content(entry.old)
                {
                    self.recover_exchange(&entry.path, &slot, &[entry.old], destinations)?;
                }
            }
            return Ok(entries.iter().map(|_| None).collect());
        }
        let outcomes =
            self.run_group(&steps, (outcomes, withdrawn_index), destinations, i64::MIN)?;
        Ok(outcomes.into_iter().map(Some).collect())
    }

    /// Ends a rename by `link` and `unlink` that stopped between the two, if the user has since written the new
    /// file through its destination. The slot would otherwise count as a displaced edit.
    fn remove_edited_link(&self, entry: &JournalEntry) -> Result<()> {
        let (slot, path) = (entry.slot.to_string(), &entry.path);
        let displaced_name = gannet_platform::format_displaced_name(&slot);
        if let (Some(_), Some(new), false) = (entry.old, &entry.new, entry.is_in_place)
            && (self.identify_file(&self.staging, &displaced_name, path)?).has_content(entry.old)
            && matches!(self.staging.get_node(&slot), Ok(Some(Node::File(stat))) if stat.inode == new.stat.inode)
            && !(self.identify_file(&self.staging, &slot, path)?)
                .has_content(Some(new.get_fingerprint()))
        {
            (self.staging.remove_file(&slot))
                .map_err(|error| self.describe_check_failure(path, error))?;
        }
        Ok(())
    }

    /// Classifies the destinations of `entries`, whose interrupted exchanges are complete or reversed.
    fn classify_set(
        &self,
        entries: &[JournalEntry],
        outcomes: &[Option<StepOutcome>],
    ) -> Result<SetState> {
        let (mut absent_indexes, mut has_part, mut has_edit) = (Vec::new(), false, false);
        let (mut is_main_absent, mut has_pending_edit) = (false, false);
        if entries.len() == 1 {
            return Ok(SetState::Incomplete { absent_indexes });
        }
        for (index, entry) in entries.iter().enumerate() {
            let current = self.identify_destination(&entry.path)?;
            let versions = [entry.old, entry.new.as_ref().map(Record::get_fingerprint)];
            if current.is_present {
                has_part = true;
                let is_edited =
                    !(versions.into_iter().flatten()).any(|known| current.has_content(Some(known)));
                // A removed file that is present again was saved, whatever its content.
                has_edit |= is_edited || entry.new.is_none() && outcomes[index].is_some();
                has_pending_edit |= is_edited && outcomes[index].is_none();
            } else {
                is_main_absent |= is_main_part(&entry.path);
                absent_indexes.extend(entry.new.as_ref().map(|_| index));
            }
        }
        // The main part is installed last, so the edited one was too, even if power loss has kept its slot.
        let is_main_installed = (entries.iter().zip(outcomes))
            .any(|(entry, outcome)| is_main_part(&entry.path) && outcome.is_some());
        has_pending_edit &= !is_main_installed;
        // The journal has no entry for a part that the update leaves unchanged.
        if let Some(set) = FileSet::find(&entries[0].path) {
            for path in set.list_paths().iter().filter(|path| set.is_required(path)) {
                has_part = has_part || self.identify_destination(path)?.is_present;
            }
        }
        Ok(match (has_part, has_edit) {
            (false, _) => SetState::Deleted,
            (true, false) => SetState::Incomplete { absent_indexes },
            (true, true) if is_main_absent || has_pending_edit => SetState::PartlySaved,
            (true, true) => SetState::Saved,
        })
    }

    /// Fills the slot of `entry` from the history, or empties that of a removal.
    fn restage_slot(&self, entry: &JournalEntry) -> Result<()> {
        let slot = entry.slot.to_string();
        match &entry.new {
            Some(new) => self.restage_version(entry, &new.base, &slot),
            None => (self.staging.remove_file(&slot))
                .map_err(|error| self.describe_check_failure(&entry.path, error)),
        }
    }

    /// If `entry` replaces a main part, which is lost, stages that as withdrawn, so that it returns if the update is blocked.
    /// Returns whether it did.
    fn restage_main_part(&self, entry: &JournalEntry) -> Result<bool> {
        let name = gannet_platform::format_displaced_name(&entry.slot.to_string());
        match self.workdir.state.get_record(&entry.path)? {
            Some(old) if entry.old.is_some() && is_main_part(&entry.path) => {
                self.restage_version(entry, &old.base, &name).map(|()| true)
            }
            _ => Ok(false),
        }
    }

    /// Writes the version `base` of the file of `entry` to `staged_name`. It gets that name only once it is complete
    /// and durable, since recovery takes any other content for a displaced edit.
    fn restage_version(&self, entry: &JournalEntry, base: &Base, staged_name: &str) -> Result<()> {
        let workdir = self.workdir;
        let describe_error = || workdir.describe_io("stage an interrupted update of");
        let files = workdir.repository.manage_files();
        let version = (files.find_available_base_entry(&workdir.repository.get_tree()?, base)?)
            .ok_or_else(|| WorkdirError::ContentPending {
                path: entry.path.clone(),
            })?;
        let name = format!("{}.restaged", entry.slot);
        let _ = self.staging.remove_file(&name);
        let file =
            (self.staging.create_file(&name, version.executable)).map_err(describe_error())?;
        DirectoryCache::new(&workdir.root)
            .inherit_attributes(&entry.path, &file, version.executable)
            .and_then(|()| match entry.old {
                None => workdir.restrict_permissions(&version, &file),
                Some(_) => Ok(()),
            })
            .map_err(describe_error())?;
        match files.read_content(&version)? {
            Content::Inline(bytes) => (&file).write_all(&bytes).map_err(describe_error())?,
            Content::Blocks(content) => {
                let blocks = workdir.repository.get_blocks()?;
                read_blocks(&blocks, &content, version.size, &mut &file)?
            }
        }
        // As in a checkout, a time that the file system cannot represent is no reason to withhold the file.
        let _ = set_unread_mtime(&file, version.mtime_ns);
        file.sync_all().map_err(describe_error())?;
        drop(file);
        let _ = self.staging.remove_file(staged_name);
        (self
            .staging
            .rename_to_private(&name, &self.staging, staged_name))
        .map_err(describe_error())
    }

    /// Returns whether the database `path` has no read after its last write, or still has a write-ahead log.
    /// The update's own connection reads both files before its checkpoint, but an application's last close removes the log.
    fn is_database_unread(&self, path: &TreePath) -> bool {
        let read_metadata = |name: &str| fs::symlink_metadata(self.workdir.root_path.join(name));
        read_metadata(path).is_ok_and(|metadata| is_unread_since_write(&metadata))
            || read_metadata(&format!("{path}-wal")).is_ok_and(|metadata| metadata.len() > 0)
    }

    /// Completes the committed update of a database that no program has read since, and returns its record.
    /// An error only leaves it without the mark.
    fn mark_database_unread(&self, entry: &JournalEntry) -> Option<Record> {
        let (workdir, path, new) = (self.workdir, &entry.path, entry.new.as_ref()?);
        let directory = workdir.root.open_descendant(split_path(path).0).ok()?;
        let database = Database::open(workdir, &directory, path, new.stat.size).ok()??;
        database.find_unchanged_stat(new).ok()??;
        Some(self.finish_database_update(&directory, &entry.slot.to_string(), database, new))
    }

    /// Decides whether an interrupted step's rename happened, and saves any edit that it displaced.
    fn has_taken_effect(
        &self,
        entry: &JournalEntry,
        slot_state: SlotState,
        destinations: &mut Destinations,
    ) -> Result<bool> {
        let slot = entry.slot.to_string();
        if let Some(new) = entry.new.as_ref().filter(|_| entry.is_in_place) {
            let has_slot = |name: &str| match self.staging.get_node(name) {
                Ok(node) => Ok(node.is_some()),
                Err(error) => Err(self.describe_check_failure(&entry.path, error)),
            };
            if has_slot(&format_committed_name(&slot))?
                || self.is_database_updated(&entry.path, &slot, new)?
            {
                return Ok(true);
            }
            // After power loss, those releases can also lack the slot of an update that did not happen.
            return match self.workdir.state.get_record(&entry.path)? {
                Some(old) if entry.deletes_slot && !has_slot(&slot)? => {
                    Ok(!self.is_database_updated(&entry.path, &slot, &old)?)
                }
                _ => Ok(false),
            };
        }
        let new = entry.new.as_ref().map(Record::get_fingerprint);
        self.recover_exchange(&entry.path, &slot, &[entry.old, new], destinations)?;
        let staged = self.identify_file(&self.staging, &slot, &entry.path)?;
        let is_displaced_edit = staged.is_present
            && entry.old.is_some()
            && (new.is_none() || !staged.has_content(new))
            && (staged.has_writer || !staged.has_content(entry.old));
        let is_in_doubt = slot_state == SlotState::Unflushed && new.is_some();
        if is_displaced_edit && !(is_in_doubt && self.has_torn_slot(entry)?) {
            return Ok(!self.restore_displaced_file(&entry.path, &slot, new, destinations)?);
        }
        let current = self.identify_destination(&entry.path)?;
        // The destination is asked first, since power loss may keep half of a rename. In doubt the
        // old record stays: the step is then repeated, where the new one could commit a reversal.
        let is_edited_after_rename = !current.has_content(entry.old)
            && !staged.has_content(new)
            && (staged.fingerprint.is_some() || current.fingerprint.is_some())
            // Only the old file in the slot tells a rename from a staged file that power loss took.
            && (!is_in_doubt || entry.old.is_some() && staged.has_content(entry.old));
        let has_left_source = (entry.source.as_ref()).is_none_or(|source| {
            matches!(
                DirectoryCache::new(&self.workdir.root).get_node(source),
                Ok(None)
            )
        });
        Ok(current.has_content(new)
            || is_edited_after_rename && has_left_source
            || new.is_none() && staged.is_present && self.is_recreated(&entry.path, &slot)?)
    }

    /// Returns whether the recorded file of `path` is in `slot`, and another one has its name. Their content may be equal.
    fn is_recreated(&self, path: &TreePath, slot: &str) -> Result<bool> {
        let record = self.workdir.state.get_record(path)?;
        let current = DirectoryCache::new(&self.workdir.root).get_node(path);
        Ok(matches!(
            (record, self.staging.get_node(slot), current),
            (Some(record), Ok(Some(Node::File(staged))), Ok(Some(Node::File(current))))
                if staged.inode == record.stat.inode && current.inode != staged.inode
        ))
    }

    /// Returns whether the slot of `entry`, which has neither of its versions, is what power loss left of the staged file.
    fn has_torn_slot(&self, entry: &JournalEntry) -> Result<bool> {
        let (current, new) = (self.identify_destination(&entry.path)?, entry.new.as_ref());
        // A copy of the disk has other inodes, so the destination's content counts first.
        let is_staged_file = matches!(
            (self.staging.get_node(&entry.slot.to_string()), new),
            (Ok(Some(Node::File(stat))), Some(new)) if stat.inode == new.stat.inode
        );
        Ok(current.has_content(entry.old)
            || is_staged_file && !current.has_content(new.map(Record::get_fingerprint)))
    }

    fn identify_destination(&self, path: &TreePath) -> Result<FileIdentity> {
        match DirectoryCache::new(&self.workdir.root).open_parent(path) {
            Ok((directory, name)) => self.identify_file(directory, name, path),
            Err(error) if is_caused_by_edit(&error) => Ok(FileIdentity::default()),
            Err(error) => Err(self.describe_check_failure(path, error)),
        }
    }

    /// Completes or reverses an exchange of `slot` with `path` that stopped between its renames. If the
    /// user has created `path` meanwhile, the displaced file is kept unless it has one of `versions`.
    pub(super) fn recover_exchange(
        &self,
        path: &TreePath,
        slot: &str,
        versions: &[Option<Fingerprint>],
        destinations: &mut Destinations,
    ) -> Result<()> {
        let name = gannet_platform::format_displaced_name(slot);
        let displaced = self.identify_file(&self.staging, &name, path)?;
        let complete_exchange = || self.staging.rename_to_private(&name, &self.staging, slot);
        if !displaced.is_present || complete_exchange().is_ok() {
            return Ok(());
        }
        if let Some((directory, target_name)) = self.prepare_parent(path, destinations)? {
            // A rename that consists of `link` and `unlink` may have stopped between the two.
            if let Ok(Some(Node::File(staged))) = self.staging.get_node(slot)
                && let Ok(Some(Node::File(current))) = directory.get_node(target_name)
                && staged.matches_after_rename(&current)
            {
                return (self.staging.remove_file(slot))
                    .and_then(|()| complete_exchange())
                    .map_err(|error| self.describe_check_failure(path, error));
            }
            match self.staging.rename_new(&name, directory, target_name) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
                // An error keeps the journal, so that the absent file is not committed as deleted.
                result => return result.map_err(|error| self.describe_check_failure(path, error)),
            }
        }
        match (versions.iter().flatten()).any(|version| displaced.has_content(Some(*version))) {
            true => {
                // The name would keep a repeated step from withdrawing the file.
                let _ = self.staging.remove_file(&name);
                Ok(())
            }
            false => self.save_under_new_name(path, &name, destinations),
        }
    }

    /// Returns whether the update of the database `path` from `slot` to `record` is known to have committed.
    pub(super) fn is_database_updated(
        &self,
        path: &TreePath,
        slot: &str,
        record: &Record,
    ) -> Result<bool> {
        let result =
            (self.workdir.root.open_descendant(split_path(path).0)).and_then(|directory| {
                (self.workdir).resume_database_update(&directory, path, slot, record)
            });
        result.or_else(|error| {
            // These can last, and must not stop every command. The old record then stays, which at worst
            // makes the next commit a conflict.
            let is_lasting = is_caused_by_edit(&error)
                || SideFileProblem::from_error(&error).is_some()
                || self.workdir.has_irregular_side_file(path)
                || matches!(
                    error.kind(),
                    io::ErrorKind::WouldBlock
                        | io::ErrorKind::InvalidData
                        | io::ErrorKind::StorageFull
                );
            match is_lasting {
                true => Ok(false),
                false => Err(self.describe_check_failure(path, error)),
            }
        })
    }
}

pub fn encode_steps<'a>(steps: impl Iterator<Item = &'a Step> + Clone) -> Vec<u8> {
    encode_entries(steps, |output, step| {
        let kind = u8::from(step.old.is_some()) + 2 * u8::from(step.is_in_place);
        encode_head(output, &step.path, step.slot, kind);
        if let Some(old) = &step.old {
            old.fingerprint.encode(output);
        }
        output.write_option(step.new.as_ref(), |output, new| new.encode(output));
    })
}

/// Encodes each moved file as a removal and a creation, with a `slot` that stays empty.
pub(super) fn encode_moves(moves: &[ReadyMove], slot: usize) -> Vec<u8> {
    let files = moves.iter().flat_map(|found| &found.files);
    encode_entries(
        files.flat_map(|file| [(file, None), (file, Some(&file.record))]),
        |output, (file, new)| {
            if new.is_some() {
                encode_head(output, &file.creation.path, slot, KIND_MOVED);
                output.write_bytes(file.removal.path.as_bytes());
            } else {
                encode_head(output, &file.removal.path, slot, 1);
                file.record.get_fingerprint().encode(output);
            }
            output.write_option(new, |output, new| new.encode(output));
        },
    )
}

/// The records contain keys, so the result is allocated once and leaves no copy behind.
fn encode_entries<T>(
    items: impl Iterator<Item = T> + Clone,
    encode: impl Fn(&mut Vec<u8>, T),
) -> Vec<u8> {
    let buffer = &mut SecretBytes(Vec::with_capacity(4 * MAX_PATH_BYTES)).0;
    let (count, length) = items
        .clone()
        .fold((0, size_of::<u64>()), |(count, length), item| {
            buffer.clear();
            encode(buffer, item);
            (count + 1, length + buffer.len())
        });
    let mut journal = Vec::with_capacity(length);
    journal.write_varint(count);
    items.for_each(|item| encode(&mut journal, item));
    journal
}

fn encode_head(output: &mut Vec<u8>, path: &TreePath, slot: usize, kind: u8) {
    output.write_bytes(path.as_bytes());
    output.write_varint(slot as u64);
    output.write_u8(kind);
}

pub fn decode_entry(reader: &mut Reader) -> Result<JournalEntry, DecodeError> {
    let (path, slot) = (TreePath::decode(reader)?, reader.read_varint()? as usize);
    // 0: no old file; 1: it is renamed; 2 (until release 0.3.0) and 3: it is updated in place.
    let old_kind = reader.read_u8()?;
    Ok(JournalEntry {
        path,
        slot,
        is_in_place: matches!(old_kind, 2 | 3),
        source: (old_kind == KIND_MOVED)
            .then(|| TreePath::decode(reader))
            .transpose()?,
        deletes_slot: old_kind == 2,
        old: (old_kind > 0 && old_kind != KIND_MOVED)
            .then(|| Fingerprint::decode(reader))
            .transpose()?,
        new: reader.read_option("new file flag", Record::decode)?,
    })
}
