//! What an editor may still have of the files that a checkout removes or replaces, and may save under another name.
//!
//! The history has no renames. A written file with the content of a removed one gets its bases. Any other may be
//! an edit of any displaced file, so it gets an *unknown base*: a save must not supersede it before something has read it.

use std::{
    collections::{BTreeMap, HashMap, HashSet, hash_map::Entry},
    io::{self, Read, Seek},
    sync::Arc,
};

use gannet_content::{Digest, read_blocks};
use gannet_core::codec::Writer;
use gannet_local::{LogOptions, Tree};
use gannet_model::{Base, ContentRef, LogEvent, TreePath, VersionRef};
use gannet_platform::vfs::File;
use gannet_workdir_rules::{EarlierBases, LineSketch, UnknownBase};
use parking_lot::Mutex;

use super::{
    Workdir,
    filesystem::DirectoryCache,
    omitted::OmittedStatExt,
    plan::PlannedTask,
    record::Record,
    state::{StateUpdate, Variable},
};
use crate::{ManageFiles, Result};

/// The most removed files whose records are compared with one save.
const MAX_SIMILAR_COUNT: usize = 3;
/// The most removed files among which those are chosen, and the size after which no further one is read.
const MAX_SKETCHED_COUNT: usize = 4096;
const MAX_SKETCHED_BYTES: u64 = 256 << 20;

/// The value of [`Variable::Displacement`]: a checkout has displaced a file that an editor may have loaded.
#[derive(Clone, Copy)]
pub(super) struct Displacement {
    pub unknown_base: UnknownBase,
    /// Whether it removed such a file, which may have been renamed over an existing one. Otherwise it only replaced some.
    pub has_removal: bool,
}

/// The removed files that one [`UnknownBase`] stands for.
#[derive(Default)]
struct RemovedFiles {
    /// Their paths, by size and digest.
    by_content: BTreeMap<u64, BTreeMap<Digest, String>>,
    /// By path, the sketch of each that was read. It is `None` if this device lacks the content.
    sketches: Mutex<HashMap<String, Option<LineSketch>>>,
}

/// The removed files that a save may have been edited from.
pub(super) enum DisplacedBase {
    /// The save starts with all of it.
    Prefix(Base),
    /// They share the most lines with the save, so their records decide.
    Similar {
        records: Vec<Record>,
        /// Whether too many files were removed to read them all.
        is_incomplete: bool,
    },
}

/// The removed files that each [`UnknownBase`] of one commit stands for.
#[derive(Default)]
pub(super) struct RemovedFileCache(Mutex<HashMap<UnknownBase, Arc<RemovedFiles>>>);

impl Workdir {
    /// Passes the bases of the files that `tasks` displace to those that they write, or that are `waiting`.
    /// It precedes the removals, which end the proof that a file is unread.
    pub(super) fn store_displaced_bases(
        &self,
        tree: &Tree,
        tasks: &[PlannedTask],
        waiting: &[TreePath],
    ) -> Result<()> {
        let (removals, writes): (Vec<_>, Vec<_>) =
            tasks.iter().partition(|task| task.size.is_none());
        if writes.is_empty() && waiting.is_empty() {
            return Ok(());
        }
        let records = (self.state).get_records(removals.iter().map(|task| task.path.as_str()))?;
        let sources = Vec::from_iter(
            (removals.iter().zip(records)).filter_map(|(task, record)| Some((&task.path, record?))),
        );
        let mut by_content = HashMap::new();
        for source @ (path, record) in &sources {
            let digest = record.content.get_digest();
            by_content.extend([
                ((digest, Some(path.get_name())), source),
                ((digest, None), source),
            ]);
        }
        let (mut update, mut renamed_paths) = (StateUpdate::default(), HashSet::new());
        // A file with equal content under another name may be a copy, beside an edited file that kept the name.
        let (mut copied_paths, mut has_unpaired_target) = (Vec::new(), false);
        let targets = writes.iter().map(|task| &task.path).chain(waiting);
        for path in targets.filter(|_| !sources.is_empty()) {
            let Some(entry) =
                (tree.get_file(path)?).filter(|entry| entry.base.source_path == *path)
            else {
                continue;
            };
            let digest = entry.content.get_digest();
            let found = [Some(path.get_name()), None]
                .into_iter()
                .find_map(|name| by_content.get(&(digest, name)).copied());
            // A conflict copy that takes the name of its file is not renamed.
            if let Some(source) = found.filter(|(_, record)| record.base.source_path != *path) {
                match source.0.get_name() == path.get_name() {
                    true => _ = renamed_paths.insert(source.0),
                    false => copied_paths.push(source.0),
                }
                self.add_rename_source(path, source, &mut update)?;
            } else {
                has_unpaired_target = true;
            }
        }
        renamed_paths.extend(copied_paths.into_iter().filter(|_| !has_unpaired_target));
        let (stored, directories) = (
            self.read_displacement()?,
            &mut DirectoryCache::new(&self.root),
        );
        // A removed file may itself be an edited rename of one that an editor has loaded.
        let inherited_base = (sources.iter())
            .filter(|(path, _)| !renamed_paths.contains(path))
            .filter_map(|(_, record)| record.earlier_bases.get_unknown_base())
            .min();
        let has_removal = stored.is_some_and(|stored| stored.has_removal)
            || inherited_base.is_some()
            || sources.iter().any(|(path, record)| {
                !renamed_paths.contains(path)
                    && record.base.source_path == **path
                    && self.may_be_loaded(directories, path, record)
            });
        let mut is_displacing = has_removal || stored.is_some();
        let has_new_file = writes.iter().any(|task| !task.has_record);
        let replaced_paths = (writes
            .iter()
            .filter(|task| task.has_record)
            .map(|task| &task.path))
        .chain(waiting.iter().filter(|_| has_new_file));
        let replaced_paths =
            Vec::from_iter(replaced_paths.filter(|_| has_new_file || !waiting.is_empty()));
        for page in replaced_paths.chunks(1024) {
            if is_displacing {
                break;
            }
            let records = self
                .state
                .get_records(page.iter().map(|path| path.as_str()))?;
            is_displacing = (page.iter().zip(records)).any(|(path, record)| {
                record.is_some_and(|record| self.may_be_loaded(directories, path, &record))
            });
        }
        let is_changed = inherited_base.is_some()
            || stored.is_none_or(|stored| stored.has_removal != has_removal);
        if is_displacing && is_changed {
            let id = match stored {
                Some(stored) => stored.unknown_base.first_removal_id,
                None => self.state.get_next_removal_id()?,
            };
            let mut bytes = Vec::new();
            bytes.write_varint(inherited_base.map_or(id, |base| id.min(base.first_removal_id)));
            bytes.write_u8(has_removal.into());
            update.variables.push((Variable::Displacement, Some(bytes)));
        }
        Ok(self.state.apply(&update)?)
    }

    /// Ends [`Self::store_displaced_bases`] once no file that may continue a displaced one is left to write.
    pub(super) fn clear_displacement(&self) -> Result<()> {
        match self.state.get_variable(Variable::Displacement)? {
            Some(_) => Ok(self.state.set_variable(Variable::Displacement, None)?),
            None => Ok(()),
        }
    }

    pub(super) fn read_displacement(&self) -> Result<Option<Displacement>> {
        Ok(
            (self.state).decode_variable(Variable::Displacement, |reader| {
                Ok(Displacement {
                    unknown_base: UnknownBase {
                        first_removal_id: reader.read_varint()?,
                    },
                    has_removal: reader.read_bool("removal flag")?,
                })
            })?,
        )
    }

    /// Returns whether an editor may have some version of the file `path`.
    fn may_be_loaded(&self, directories: &mut DirectoryCache, path: &str, record: &Record) -> bool {
        record.earlier_bases.has_known_base()
            || !record.stat.is_omitted() && !self.is_unread_in(directories, path, record)
    }

    /// Gives the bases of the removed `source` to `path`, which gets its content. A path without a file gets the source as its
    /// removed record, whose earlier bases then end with the source's own base if a program may have loaded that.
    fn add_rename_source(
        &self,
        path: &TreePath,
        (source_path, source): &(&TreePath, Record),
        update: &mut StateUpdate,
    ) -> Result<()> {
        let (former_path, renamed) = (&source.base.source_path, source.earlier_bases.clone());
        if let Some(mut record) = self.state.get_record(path)? {
            if !renamed.is_empty() {
                record.earlier_bases = record.earlier_bases.with_renamed(renamed, former_path);
                update.records.push((path.clone(), Some(record)));
            }
            return Ok(());
        }
        let is_unread = source.stat.is_omitted() || self.is_unread(source_path, source);
        if is_unread && renamed.is_empty() {
            return Ok(());
        }
        // An editor may also have the file that was removed from the new path.
        let bases = (self.state.get_removed_record(path)?)
            .filter(|old| {
                old.base.source_path == *path
                    && old.content.get_digest() != source.content.get_digest()
            })
            .map_or_else(EarlierBases::default, |old| {
                old.earlier_bases.with_replaced(&old.base.versions, false)
            });
        let renamed = renamed.with_replaced(&source.base.versions, is_unread);
        let record = Record {
            earlier_bases: bases.with_renamed(renamed, former_path),
            ..source.clone()
        };
        update.rename_sources.push((path.clone(), record));
        Ok(())
    }

    /// Returns the file that `unknown_base` stands for in the save of `path`, which is the first `size` bytes of `file`.
    pub(super) fn find_displaced_base(
        &self,
        cache: &RemovedFileCache,
        unknown_base: UnknownBase,
        (path, file, size): (&TreePath, &File, u64),
    ) -> Result<Option<DisplacedBase>> {
        let files = match cache.0.lock().entry(unknown_base) {
            Entry::Occupied(entry) => entry.get().clone(),
            Entry::Vacant(entry) => {
                let mut files = RemovedFiles::default();
                (self.state).for_each_removed_record(
                    unknown_base.first_removal_id,
                    |path, record| {
                        (files.by_content.entry(record.stat.size).or_default())
                            .insert(*record.content.get_digest(), path.to_owned());
                    },
                )?;
                entry.insert(Arc::new(files)).clone()
            }
        };
        let get_record =
            |path: Option<&str>| path.map_or(Ok(None), |path| self.state.get_removed_record(path));
        let prefix_path = (files.find_longest_prefix(file, size))
            .map_err(self.describe_io("read a saved file in"))?;
        let Some(removed) = get_record(prefix_path)? else {
            return self.find_similar_files(&files, file, size);
        };
        // A stale save can be merged if it supersedes a version of its own path.
        let (mut base, digest) = (removed.base, removed.content.get_digest());
        let options = LogOptions {
            path: Some(path.clone()),
            ..LogOptions::default()
        };
        self.repository.for_each_log_entry(&options, |operation| {
            if let LogEvent::Changed(payload) = &operation.event
                && base.source_path != *path
                && let Some(change) = payload.changes.iter().find(|change| change.path == *path)
                && (change.file.as_ref())
                    .is_some_and(|file| file.content.to_ref().get_digest() == digest)
            {
                base = Base {
                    source_path: path.clone(),
                    versions: vec![VersionRef::new(operation.depth, &operation.locator.id)],
                };
            }
            Ok(())
        })?;
        Ok(Some(DisplacedBase::Prefix(base)))
    }

    /// Returns those of `files` that are most like the first `size` bytes of `file`. One commit reads each only once.
    fn find_similar_files(
        &self,
        files: &RemovedFiles,
        mut file: &File,
        size: u64,
    ) -> Result<Option<DisplacedBase>> {
        let mut candidates = files.iter_similar_sizes(size).peekable();
        if candidates.peek().is_none() {
            return Ok(None);
        }
        let mut saved = LineSketch::default();
        (file.rewind())
            .and_then(|()| io::copy(&mut file.take(size), &mut saved))
            .map_err(self.describe_io("read a saved file in"))?;
        let (saved, mut sketches) = (saved.finish(), files.sketches.lock());
        let (mut ranking, mut byte_count) = (Vec::new(), 0);
        for _ in 0..MAX_SKETCHED_COUNT {
            let Some((size, path)) = candidates.next_if(|_| byte_count < MAX_SKETCHED_BYTES) else {
                break;
            };
            byte_count += size;
            if !sketches.contains_key(path) {
                sketches.insert(path.clone(), self.sketch_removed_file(path)?);
            }
            let similarity =
                (sketches[path].as_ref()).map(|sketch| sketch.estimate_similarity(&saved));
            ranking.push((std::cmp::Reverse(similarity), path));
        }
        drop(sketches);
        ranking.sort_by_key(|(similarity, _)| *similarity);
        let mut records = Vec::new();
        for (_, path) in ranking.into_iter().take(MAX_SIMILAR_COUNT) {
            records.extend(self.state.get_removed_record(path)?);
        }
        Ok(Some(DisplacedBase::Similar {
            records,
            is_incomplete: candidates.peek().is_some(),
        }))
    }

    /// Returns `None` if this device lacks the content of the removed file `path`.
    fn sketch_removed_file(&self, path: &str) -> Result<Option<LineSketch>> {
        let (files, mut sketch) = (self.repository.manage_files(), LineSketch::default());
        let Some(record) = self.state.get_removed_record(path)? else {
            return Ok(None);
        };
        let result = match &record.content {
            ContentRef::Blocks(content) => {
                let blocks = self.repository.get_blocks()?;
                read_blocks(&blocks, content, record.stat.size, &mut sketch).map_err(Into::into)
            }
            ContentRef::Inline { .. } => {
                let entry =
                    files.find_available_base_entry(&self.repository.get_tree()?, &record.base)?;
                entry.map_or(Ok(()), |entry| files.write_content(&entry, &mut sketch))
            }
        };
        match result {
            Err(error) if error.is_system_failure() || error.is_damage() => Err(error),
            result => Ok(result.ok().map(|()| sketch.finish())),
        }
    }
}

impl RemovedFiles {
    /// Returns the path of the largest one that the first `size` bytes of `file` start with. It reads those once.
    fn find_longest_prefix(&self, mut file: &File, size: u64) -> io::Result<Option<&str>> {
        let (mut hasher, mut found) = (blake3::Hasher::new(), None);
        file.rewind()?;
        let mut reader = io::BufReader::new(file);
        for (length, paths) in self
            .by_content
            .range(..=size)
            .filter(|(length, _)| **length > 0)
        {
            io::copy(
                &mut (&mut reader).take(length - hasher.count()),
                &mut hasher,
            )?;
            found = paths
                .get(hasher.finalize().as_bytes())
                .map(String::as_str)
                .or(found);
        }
        Ok(found)
    }

    /// Iterates over those whose size is within a factor of 2 of `size`, alternating between the nearest smaller and larger ones.
    fn iter_similar_sizes(&self, size: u64) -> impl Iterator<Item = (u64, &String)> {
        fn iter_paths<'a>(
            (size, paths): (&'a u64, &'a BTreeMap<Digest, String>),
        ) -> impl Iterator<Item = (u64, &'a String)> {
            paths.values().map(|path| (*size, path))
        }
        let mut smaller = (self.by_content.range(size / 2..size).rev()).flat_map(iter_paths);
        let mut larger =
            (self.by_content.range(size..=size.saturating_mul(2))).flat_map(iter_paths);
        std::iter::from_fn(move || {
            let pair = [smaller.next(), larger.next()];
            pair.iter().any(Option::is_some).then_some(pair)
        })
        .flatten()
        .flatten()
    }
}
