//! Keeps the block store's wants equal to the selected files that lack content, at a cost that follows the change feed.

use std::collections::HashSet;

use gannet_core::{
    BlockId, MAX_EDIT_BYTES, TransferClass,
    codec::{DecodeError, Reader, Writer},
    transfer::{BlockStorage, WantedRoot},
};
use gannet_local::{FeedCursor, FileEntry, MAX_UNSTORED_VISIT_COUNT, Tree, TreeChanges};
use gannet_model::{Base, FileSet};
use gannet_store::{Consumer, ConsumerSnapshot, WantUpdate};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    FeedMode, Priorities, Selection, Workdir,
    merge::ViewScope,
    omitted::OmittedStatExt,
    plan::list_set_parts,
    rebuild::WorkingFile,
    space::{SelectedFile, Usage},
    state::RecordCursor,
};
use crate::{FileManager, Result};

/// The size above which earlier versions may stand in for a file, and their most.
const MIN_FALLBACK_BYTES: u64 = 64 * 1024;
const MAX_FALLBACK_COUNT: usize = 255;
/// The source of the wants that belong to no current file. No path is empty.
const REQUEST_SOURCE: &str = "";

/// What the stored wants reflect. There is none while a selected file does not fit on the disk.
struct WantCursor {
    /// Covers the block store's revision, the selection and the priorities.
    inputs_digest: [u8; 32],
    feed: FeedCursor,
    /// It is the default unless the wants depend on the records.
    records: RecordCursor,
    /// At least what the wanted files will take.
    usage: Usage,
}

/// How one attempt to update the wants ended.
enum Attempt {
    Done {
        unfitting_count: usize,
    },
    /// An input has changed meanwhile, or the changes alone do not decide what fits.
    Repeat(FeedMode),
}

/// Sorts the visited files by what the block store must do for them.
struct FileSorter<'a> {
    manager: &'a FileManager<'a>,
    tree: &'a Tree,
    selection: &'a Selection,
    priorities: &'a Priorities,
    /// Present if the wants depend on its records.
    workdir: Option<&'a Workdir>,
    authors: Option<gannet_local::AuthorIndex<'a>>,
    selected: Vec<SelectedFile>,
    /// The roots that remotes are asked about, although this device does not fetch them.
    evicted: Vec<BlockId>,
    /// The compacted working files that are about to be replaced.
    bases: Vec<WorkingFile>,
}

impl WantCursor {
    fn encode(&self) -> Vec<u8> {
        let mut output = self.inputs_digest.to_vec();
        self.feed.encode(&mut output);
        self.records.encode(&mut output);
        output.write_raw(&self.usage.block_bytes.to_le_bytes());
        output.write_raw(&self.usage.file_bytes.to_le_bytes());
        output
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            inputs_digest: reader.read_array()?,
            feed: FeedCursor::decode(reader)?,
            records: RecordCursor::decode(reader)?,
            usage: Usage {
                block_bytes: u64::from_le_bytes(reader.read_array()?),
                file_bytes: u64::from_le_bytes(reader.read_array()?),
            },
        })
    }
}

impl FileManager<'_> {
    /// Tells the block store what to fetch: the selected files of the current tree, and the earlier
    /// versions that were asked for. Call it after operations arrive or the selection changes.
    pub fn update_wants(&self) -> Result<()> {
        self.compute_wants().map(drop)
    }

    /// Like [`Self::update_wants`], and returns the number of selected files that do not fit on the disk.
    pub fn compute_wants(&self) -> Result<usize> {
        self.compute_wants_with(FeedMode::Incremental)
    }

    /// Like [`Self::compute_wants`], in `mode`.
    pub fn compute_wants_with(&self, mut mode: FeedMode) -> Result<usize> {
        self.repository.register_history_roots()?;
        loop {
            match self.try_update_wants(mode)? {
                Attempt::Done { unfitting_count } => return Ok(unfitting_count),
                Attempt::Repeat(next_mode) => mode = next_mode,
            }
        }
    }

    fn try_update_wants(&self, mode: FeedMode) -> Result<Attempt> {
        let (id, device) = (self.repository.get_id(), self.repository.get_device());
        let store = device.get_block_store()?;
        let snapshot = store.read_consumer(&id, Consumer::Wants)?;
        // Every wanted root is named by an operation, so without one the tree can stay closed.
        let roots = if device.get_store()?.list_roots(&id, 0, 1)?.is_empty()
            || self.repository.get_config()?.defers_content
        {
            Vec::new()
        } else if self.repository.is_carried()? {
            create_requests(self.repository.list_courier_wants()?)
        } else {
            self.repository.reserve_spare_space();
            self.update_views_for(&self.create_base_source(), ViewScope::Complete)?;
            return self.update_file_wants(&snapshot, mode);
        };
        let update = WantUpdate {
            roots: &roots,
            previous_state: snapshot.state.as_deref(),
            ..WantUpdate::default()
        };
        Ok(match store.update_wants(&id, &update)? {
            true => Attempt::Done { unfitting_count: 0 },
            false => Attempt::Repeat(mode),
        })
    }

    fn update_file_wants(&self, snapshot: &ConsumerSnapshot, mode: FeedMode) -> Result<Attempt> {
        let (id, store) = (
            self.repository.get_id(),
            self.repository.get_device().get_block_store()?,
        );
        let (selection, priorities) = (self.get_selection()?, self.get_priorities()?);
        // An unmounted working directory only makes this fetch what the rules alone select.
        let workdir = (!selection.is_everything() || selection.is_compact())
            .then(|| Workdir::open_configured(self.repository).ok().flatten())
            .flatten();
        let (selection_digest, demanded_paths) = selection.compute_feed_inputs();
        let inputs = (
            snapshot.revision,
            selection_digest,
            priorities.get_rules(),
            workdir.is_some(),
        );
        let inputs =
            serde_json::to_vec(&inputs).expect("strings, numbers and flags always serialize");
        let inputs_digest = blake3::hash(&inputs).into();
        let stored = (snapshot
            .state
            .clone()
            .filter(|_| mode == FeedMode::Incremental))
        .and_then(|bytes| WantCursor::decode(&mut Reader::new(bytes)).ok())
        .filter(|stored| stored.inputs_digest == inputs_digest);
        let (recorded_paths, records) = match &workdir {
            Some(workdir) => workdir.read_record_log(
                &stored
                    .as_ref()
                    .map_or_else(Default::default, |stored| stored.records),
            )?,
            None => (Some(Vec::new()), RecordCursor::default()),
        };
        let stored = stored.filter(|_| recorded_paths.is_some());
        let mut wants =
            create_requests([self.list_open_requests()?, self.list_merge_inputs()?].concat());
        let tree = self.repository.get_tree()?;
        let (mut changes, feed) = tree.read_feed(stored.as_ref().map(|stored| &stored.feed))?;
        changes.add_paths(recorded_paths.into_iter().flatten().chain(demanded_paths));
        if changes.is_partial() && !selection.is_everything() {
            // One part of a set can select the others, and a conflict copy is selected with its file.
            changes.add_paths(list_set_parts(&tree, &tree.list_paths_in(&changes)?)?);
            changes.add_paths(tree.iter_conflict_copies()?.map(|copy| copy.path.clone()));
        }
        let mut sorter = FileSorter::new(self, &tree, (&selection, &priorities), workdir.as_ref())?;
        let mut visit_count = changes.count_pages(&tree)?;
        for entry in tree.iter_block_files_in(&changes)? {
            sorter.add_file(entry?)?;
            visit_count += 1;
        }
        let selected = sorter.finish()?;
        let has_wants = store
            .list_wants(&id, None, 1)
            .map_or(true, |wants| !wants.is_empty());
        let sources = list_sources(&tree, &changes, has_wants)?;
        let wanted = match &sources {
            Some(sources) => {
                let roots = Vec::from_iter(selected.iter().map(|file| file.content.root));
                store.select_wanted_ids(&id, sources, &roots)?
            }
            None => store.list_wanted_ids(&id)?,
        };
        if self.follow_unpinned_directories(&tree, &selection, &selected, &wanted)? {
            return Ok(Attempt::Repeat(mode));
        }
        let earlier_usage =
            (stored.filter(|_| has_wants && changes.is_partial())).map(|stored| stored.usage);
        if earlier_usage.map_or(Ok(false), |usage| self.exceeds_space(usage, &selected))? {
            return Ok(Attempt::Repeat(FeedMode::Full));
        }
        let (mut fitting, others) = self.split_by_space(selected)?;
        self.rebuild_equal_files(&tree, &mut fitting, &wanted);
        for file in &fitting {
            wants.push((compute_source(&file.path), create_want(&tree, file)?));
        }
        let is_new = |file: &&SelectedFile| !wanted.contains(&file.content.root);
        self.expect_plain_files(&tree, fitting.iter().filter(is_new))?;
        if !changes.is_partial() {
            self.pack_custodial_files()?;
        }
        self.add_fallbacks(&tree, &fitting, wanted, &mut wants)?;
        let usage = self.estimate_usage(earlier_usage.unwrap_or_default(), &fitting)?;
        let state = (others.is_empty()).then(|| {
            WantCursor {
                inputs_digest,
                feed,
                records,
                usage,
            }
            .encode()
        });
        let update = WantUpdate {
            sources: sources.as_deref(),
            roots: &wants,
            previous_state: snapshot.state.as_deref(),
            state: state.as_deref(),
            is_state_due: state != snapshot.state
                && (state.is_none()
                    || visit_count.max(sources.iter().flatten().count())
                        > MAX_UNSTORED_VISIT_COUNT),
        };
        Ok(match store.update_wants(&id, &update)? {
            true => Attempt::Done {
                unfitting_count: others.len(),
            },
            false => Attempt::Repeat(mode),
        })
    }

    /// Adds to `wants` the earlier versions of each of `files` that has changed while it was wanted, down to the
    /// newest complete one. Otherwise a file that changes faster than it can be transferred would never arrive.
    /// `replaced` starts as the stored wants.
    fn add_fallbacks(
        &self,
        tree: &Tree,
        files: &[SelectedFile],
        mut replaced: HashSet<BlockId>,
        wants: &mut Vec<(i64, WantedRoot)>,
    ) -> Result<()> {
        let repository = self.repository;
        wants
            .iter()
            .for_each(|(_, want)| _ = replaced.remove(&want.id));
        if replaced.is_empty() {
            return Ok(());
        }
        // A checkout shows no intermediate version of a set, and a stream carries a small file at once.
        let files = files
            .iter()
            .filter(|file| file.size > MIN_FALLBACK_BYTES && FileSet::find(&file.path).is_none());
        let files =
            std::collections::HashMap::<_, _>::from_iter(files.map(|file| (&file.path, file)));
        let bases = Vec::from_iter(files.keys().map(|&path| Base {
            source_path: path.clone(),
            versions: Vec::new(),
        }));
        let (history, state) = (repository.get_history()?, repository.get_state()?);
        for mut entries in repository.use_keyring(|keyring| {
            tree.list_intermediate_entries(history, &state, keyring, &bases)
        })? {
            let is_complete =
                repository.check_contents(entries.iter().map(|entry| &entry.content))?;
            entries.truncate(is_complete.iter().take_while(|flag| !**flag).count());
            let roots = Vec::from_iter(
                entries
                    .iter()
                    .filter_map(|entry| Some((entry.content.get_root()?, entry.size))),
            );
            if !roots.iter().any(|(id, _)| replaced.contains(id)) {
                continue;
            }
            let file = files[&entries[0].path];
            let (mut successor, mut seen) = (file.content.root, HashSet::from([file.content.root]));
            for (id, bytes) in roots
                .into_iter()
                .filter(|(id, _)| seen.insert(*id))
                .take(MAX_FALLBACK_COUNT)
            {
                let successor = Some(std::mem::replace(&mut successor, id));
                wants.push((
                    compute_source(&file.path),
                    WantedRoot {
                        id,
                        bytes,
                        class: file.class,
                        successor,
                    },
                ));
            }
        }
        Ok(())
    }
}

impl<'a> FileSorter<'a> {
    fn new(
        manager: &'a FileManager<'a>,
        tree: &'a Tree,
        (selection, priorities): (&'a Selection, &'a Priorities),
        workdir: Option<&'a Workdir>,
    ) -> Result<Self> {
        let authors =
            (!selection.is_everything()).then(|| manager.repository.create_author_index());
        Ok(Self {
            manager,
            tree,
            selection,
            priorities,
            workdir,
            authors: authors.transpose()?,
            selected: Vec::new(),
            evicted: Vec::new(),
            bases: Vec::new(),
        })
    }

    fn add_file(&mut self, entry: FileEntry) -> Result<()> {
        let (root, selection) = (entry.content.get_root(), self.selection);
        let is_matched = self.manager.is_selected_by_rules(selection, &entry)?;
        // The status reports a removed author's file that no relay holds, even if it is not selected.
        if let Some(authors) = &mut self.authors
            && !is_matched
            && authors.has_removed_author(&entry)?
        {
            self.evicted.extend(root);
        }
        let create_file = || SelectedFile::new(&entry, self.priorities, selection);
        let Some(workdir) = self.workdir else {
            self.selected.extend(is_matched.then(create_file).flatten());
            return Ok(());
        };
        let record = (selection
            .is_compact()
            .then(|| workdir.state.get_record(&entry.path)))
        .transpose()?;
        match record
            .flatten()
            .filter(|record| !record.is_database() && !record.stat.is_omitted())
        {
            Some(record) if record.has_content_of(&entry) => self.evicted.extend(root),
            record if workdir.is_selected_after_checkout(self.tree, selection, &entry)? => {
                self.selected.extend(create_file());
                if let Some(record) = record
                    && !self
                        .manager
                        .repository
                        .is_content_complete(&entry.content)?
                {
                    self.bases.extend(WorkingFile::new(&entry.path, &record));
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Stores what the files that are not fetched need, and returns the selected ones.
    fn finish(self) -> Result<Vec<SelectedFile>> {
        let repository = self.manager.repository;
        if let Some(workdir) = self.workdir {
            // With the blocks of the checked-out version, only the difference is fetched.
            workdir.rebuild_files(&self.manager.select_incomplete(self.bases)?)?;
        }
        (repository.get_device().get_block_store()?)
            .add_evicted_roots(&repository.get_id(), &self.evicted)?;
        Ok(self.selected)
    }
}

/// Returns the sources whose wants `changes` replace, or `None` for all.
fn list_sources(tree: &Tree, changes: &TreeChanges, has_wants: bool) -> Result<Option<Vec<i64>>> {
    if !changes.is_partial() || !has_wants {
        return Ok(None);
    }
    let paths = tree.list_paths_in(changes)?;
    let paths = paths
        .iter()
        .map(|path| path.as_str())
        .chain([REQUEST_SOURCE]);
    Ok(Some(paths.map(compute_source).collect()))
}

/// A keyed hash is needless: a writer who makes two paths collide can as well delete either.
fn compute_source(path: &str) -> i64 {
    xxh3_64(path.as_bytes()) as i64
}

fn create_requests(roots: Vec<(BlockId, u64)>) -> Vec<(i64, WantedRoot)> {
    let source = compute_source(REQUEST_SOURCE);
    Vec::from_iter(
        roots
            .into_iter()
            .map(|(id, bytes)| (source, WantedRoot::new(id, bytes))),
    )
}

fn create_want(tree: &Tree, file: &SelectedFile) -> Result<WantedRoot> {
    // An update of a large document is usually a small delta, which its first block shows.
    let is_update = file.class == TransferClass::Document
        && file.size > MAX_EDIT_BYTES
        && tree.has_earlier_changes(&file.path)?;
    Ok(WantedRoot {
        class: if is_update {
            TransferClass::Edit
        } else {
            file.class
        },
        ..WantedRoot::new(file.content.root, file.size)
    })
}
