//! Which content a sync should fetch, and reading content that may not have arrived.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    io::{self, Seek, Write},
};

use gannet_content::{ContentError, read_blocks};
use gannet_core::{BlockId, MAX_EDIT_BYTES, TransferClass, transfer::WantedRoot};
use gannet_local::{FileEntry, Tree, TreeCursor};
use gannet_model::{Base, Content, FileSet};
use serde::{Deserialize, Serialize};

use super::{
    Workdir, WorkdirError, filesystem::DirectoryCache, omitted::OmittedStatExt,
    record::Fingerprint, refill::WorkingFile, space::SelectedFile,
};
use crate::{FileManager, Result};

pub(super) const REQUESTS_EXTENSION: &str = "requests";
/// The most earlier versions that wait to be fetched. The oldest request is dropped first.
const MAX_REQUESTS: usize = 100_000;
/// The size above which earlier versions may stand in for a file, and their most.
const MIN_FALLBACK_BYTES: u64 = 64 * 1024;
const MAX_FALLBACK_COUNT: usize = 255;

/// The roots and sizes of earlier versions that a command needed and did not find.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Requests(Vec<([u8; 32], u64)>);

impl FileManager<'_> {
    /// Tells the block store what to fetch: the selected files of the current tree, and the earlier
    /// versions that were asked for. Call it after operations arrive or the selection changes.
    pub fn update_wants(&self) -> Result<()> {
        self.compute_wants().map(drop)
    }

    /// Like [`Self::update_wants`], and returns the number of selected files that do not fit on the disk.
    pub fn compute_wants(&self) -> Result<usize> {
        let (id, device) = (self.repository.get_id(), self.repository.get_device());
        let store = device.get_block_store()?;
        self.repository.register_history_roots()?;
        let read_inputs = || -> Result<_> {
            Ok((
                self.repository.get_state()?.get_totals().cursor,
                self.get_selection()?.compute_digest(),
                self.repository.get_config()?.defers_content,
                self.get_priorities()?.get_rules().to_vec(),
            ))
        };
        let inputs = read_inputs()?;
        let set_wants = |wants: &[_]| {
            store.update_wants(&id, wants, || read_inputs().is_ok_and(|now| now == inputs))
        };
        // Every wanted root is named by an operation, so without one the tree can stay closed.
        if device.get_store()?.list_roots(&id, 0, 1)?.is_empty()
            || self.repository.get_config()?.defers_content
        {
            set_wants(&[])?;
            return Ok(0);
        }
        if self.repository.is_carried()? {
            set_wants(&create_wants(self.repository.list_courier_wants()?))?;
            return Ok(0);
        }
        self.repository.reserve_spare_space();
        self.update_views_for(
            &self.create_base_source(),
            super::merge::ViewScope::Complete,
        )?;
        let (selection, priorities) = (self.get_selection()?, self.get_priorities()?);
        // An unmounted working directory only makes this fetch what the rules alone select.
        let workdir = match selection.is_everything() && !selection.is_compact() {
            true => Ok(None),
            false => Workdir::open_configured(self.repository),
        };
        let (is_cacheable, workdir) = (workdir.is_ok(), workdir.ok().flatten());
        let (mut wants, mut released, mut bases) = (
            create_wants(self.list_open_requests()?),
            Vec::new(),
            Vec::new(),
        );
        let (tree, mut selected) = (self.repository.get_tree()?, Vec::new());
        let key = (store.get_loss_cursor(&id)?, selection.compute_digest());
        let complete_tree = self
            .repository
            .use_content_cache(|cache| cache.complete_tree);
        let since =
            complete_tree.and_then(|(cursor, other_key)| (other_key == key).then_some(cursor));
        let mut authors = (!selection.is_everything())
            .then(|| self.repository.create_author_index())
            .transpose()?;
        let mut visit_file = |entry: FileEntry| -> Result<()> {
            let root = entry.content.get_root();
            let is_matched = self.is_selected_by_rules(&selection, &entry)?;
            // The status reports a removed author's file that no relay holds, even if it is not selected.
            if let Some(authors) = &mut authors
                && !is_matched
                && authors.has_removed_author(&entry)?
            {
                released.extend(root);
            }
            let Some(workdir) = &workdir else {
                selected.extend(
                    SelectedFile::new(&entry, &priorities, &selection).filter(|_| is_matched),
                );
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
                Some(record) if record.has_content_of(&entry) => released.extend(root),
                record if workdir.is_selected_after_checkout(&tree, &selection, &entry)? => {
                    selected.extend(SelectedFile::new(&entry, &priorities, &selection));
                    if let Some(record) = record
                        && !self.repository.is_content_complete(&entry.content)?
                    {
                        bases.extend(WorkingFile::new(&entry.path, &record));
                    }
                }
                _ => {}
            }
            Ok(())
        };
        for_each_changed_block_file(&tree, workdir.as_ref(), since.as_ref(), &mut visit_file)?;
        if let Some(since) = since.filter(|_| !selection.is_everything()) {
            // A change of one part of a set can select its unchanged parts.
            let parts = list_unchanged_set_parts(&tree, &since)?;
            parts.into_iter().try_for_each(&mut visit_file)?;
            // An unchanged conflict copy is selected with its file.
            (tree.iter_conflict_copies()?)
                .filter(|copy| copy.content.get_root().is_some())
                .try_for_each(|copy| visit_file(copy.clone()))?;
        }
        if let Some(workdir) = &workdir {
            // With the blocks of the checked-out version, only the difference is fetched.
            workdir.rebuild_files(&self.select_incomplete(bases)?)?;
        }
        store.add_released_roots(&id, &released)?;
        let wanted = store.list_wanted_ids(&id)?;
        if self.follow_unpinned_directories(&tree, &selection, &selected, &wanted)? {
            drop((tree, workdir, authors));
            return self.compute_wants();
        }
        let (mut fitting, others) = self.split_by_space(selected)?;
        self.rebuild_equal_files(&tree, &mut fitting, &wanted);
        for file in &fitting {
            // An update of a large document is usually a small delta, which its first block shows.
            let is_update = file.class == TransferClass::Document
                && file.size > MAX_EDIT_BYTES
                && tree.list_change_positions(&file.path)?.len() > 1;
            wants.push(WantedRoot {
                class: if is_update {
                    TransferClass::Edit
                } else {
                    file.class
                },
                ..WantedRoot::new(file.content.root, file.size)
            });
        }
        self.add_fallbacks(&tree, &fitting, wanted, &mut wants)?;
        if wants.is_empty() && others.is_empty() && is_cacheable {
            let cursor = tree.get_cursor()?;
            self.repository
                .use_content_cache(|cache| cache.complete_tree = Some((cursor, key)));
        }
        set_wants(&wants)?;
        Ok(others.len())
    }

    /// Adds to `wants` the earlier versions of each of `files` that has changed while it was wanted, down to the
    /// newest complete one. Otherwise a file that changes faster than it can be transferred would never arrive.
    /// `replaced` starts as the stored wants.
    fn add_fallbacks(
        &self,
        tree: &Tree,
        files: &[SelectedFile],
        mut replaced: HashSet<BlockId>,
        wants: &mut Vec<WantedRoot>,
    ) -> Result<()> {
        let repository = self.repository;

        wants.iter().for_each(|want| _ = replaced.remove(&want.id));
        if replaced.is_empty() {
            return Ok(());
        }
        // A checkout shows no intermediate version of a set, and a stream carries a small file at once.
        let files = files
            .iter()
            .filter(|file| file.size > MIN_FALLBACK_BYTES && FileSet::find(&file.path).is_none());
        let files = HashMap::<_, _>::from_iter(files.map(|file| (&file.path, file)));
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
                wants.push(WantedRoot {
                    id,
                    bytes,
                    class: file.class,
                    successor,
                });
            }
        }
        Ok(())
    }

    /// Has the next sync fetch `roots`, each given with its size, whether or not they are current.
    pub fn request_roots(&self, roots: &[(BlockId, u64)]) -> Result<()> {
        if roots.is_empty() {
            return Ok(());
        }
        Ok(self
            .repository
            .update_json(REQUESTS_EXTENSION, |Requests(requests)| {
                let mut known: HashSet<_> = requests.iter().map(|(root, _)| *root).collect();
                requests.extend(
                    roots
                        .iter()
                        .map(|(root, size)| (root.0, *size))
                        .filter(|(root, _)| known.insert(*root)),
                );
                requests.drain(..requests.len().saturating_sub(MAX_REQUESTS));
                Ok(())
            })?)
    }

    /// Writes the content of `entry` to `output`. It starts only once all of it is here and verified.
    /// Content without blocks comes from the working file, and a change to that during the copy is an error.
    ///
    /// If an earlier version is absent, the next sync fetches it.
    pub fn write_content(&self, entry: &FileEntry, output: &mut impl Write) -> Result<()> {
        if entry.is_view() {
            io::copy(&mut self.read_view(entry)?, output).map_err(ContentError::Output)?;
            return Ok(());
        }
        let content = match self.read_content(entry)? {
            Content::Inline(bytes) => {
                return Ok(output.write_all(&bytes).map_err(ContentError::Output)?);
            }
            Content::Blocks(content) => content,
        };
        let blocks = self.repository.get_blocks()?;
        if !self.repository.is_content_complete(&entry.content)?
            && self.copy_working_file(entry, output)?
        {
            return Ok(());
        }
        self.require_contents([entry])?;
        match read_blocks(&blocks, &content, entry.size, &mut io::sink()) {
            Err(ContentError::MissingBlock { .. }) => {
                blocks.recheck_roots()?;
                Err(WorkdirError::ContentPending {
                    path: entry.path.clone(),
                })
            }
            verified => {
                Ok(verified.and_then(|()| read_blocks(&blocks, &content, entry.size, output))?)
            }
        }
    }

    /// Returns for each of `entries` whether its blocks are here, or a working file that a compaction relies on.
    pub fn check_readable_files(&self, entries: &[&FileEntry]) -> Result<Vec<bool>> {
        let contents = entries.iter().map(|entry| &entry.content);
        let mut flags = self.repository.check_contents(contents)?;
        if flags.contains(&false)
            && let Ok(Some(workdir)) = Workdir::open_configured(self.repository)
        {
            let mut directories = DirectoryCache::new(&workdir.root);
            for (entry, flag) in entries.iter().zip(&mut flags).filter(|(_, flag)| !**flag) {
                // Closing a database would release this process's locks on it, so it needs its blocks.
                *flag = workdir
                    .state
                    .get_record(&entry.path)?
                    .is_some_and(|record| {
                        record.has_content_of(entry)
                            && WorkingFile::new(&entry.path, &record)
                                .and_then(|file| file.open(&mut directories))
                                .and_then(|file| file.read_stat().ok())
                                .is_some_and(|stat| stat.size == entry.size)
                    });
            }
        }
        Ok(flags)
    }

    /// Fails unless the content of all `entries` is here, and then has the next sync fetch the earlier
    /// versions among them.
    pub(super) fn require_contents<'a>(
        &self,
        entries: impl IntoIterator<Item = &'a FileEntry>,
    ) -> Result<()> {
        let entries: Vec<_> = entries.into_iter().collect();
        let is_complete = self
            .repository
            .check_contents(entries.iter().map(|entry| &entry.content))?;
        let absent: Vec<_> = entries
            .into_iter()
            .zip(is_complete)
            .filter(|(_, is_complete)| !is_complete)
            .map(|(entry, _)| entry)
            .collect();
        let Some(first) = absent.first() else {
            return Ok(());
        };
        let (tree, path) = (self.repository.get_tree()?, first.path.clone());
        let is_current = tree
            .get_file(&path)?
            .is_some_and(|current| current.content == first.content);
        if is_current && !self.is_selected_by_rules(&self.get_selection()?, first)? {
            return Err(WorkdirError::ContentNotSelected { path });
        }
        let store = self.repository.get_device().get_block_store()?;
        for entry in &absent {
            let withdrawals = store.get_withdrawals(
                &self.repository.get_id(),
                entry.content.get_root().as_slice(),
            )?;
            if withdrawals.iter().any(Option::is_some) {
                return Err(WorkdirError::VersionReleased {
                    path: entry.path.clone(),
                });
            }
        }
        let roots = absent
            .iter()
            .filter_map(|entry| Some((entry.content.get_root()?, entry.size)));
        self.request_roots(&Vec::from_iter(roots))?;
        Err(WorkdirError::ContentPending { path })
    }

    /// Returns the requests whose content is still absent, and forgets the others.
    fn list_open_requests(&self) -> Result<Vec<(BlockId, u64)>> {
        if self
            .repository
            .read_json::<Requests>(REQUESTS_EXTENSION)?
            .0
            .is_empty()
        {
            return Ok(Vec::new());
        }
        Ok(self
            .repository
            .update_json(REQUESTS_EXTENSION, |Requests(requests)| {
                let roots: Vec<_> = requests.iter().map(|(root, _)| BlockId(*root)).collect();
                let mut is_complete = self
                    .repository
                    .get_device()
                    .get_block_store()?
                    .are_complete(&self.repository.get_id(), &roots)?
                    .into_iter();
                let store = self.repository.get_device().get_block_store()?;
                let mut withdrawals = store
                    .get_withdrawals(&self.repository.get_id(), &roots)?
                    .into_iter();
                requests.retain(|_| {
                    (is_complete.next(), withdrawals.next()) == (Some(false), Some(None))
                });
                Ok(requests
                    .iter()
                    .map(|&(root, size)| (BlockId(root), size))
                    .collect())
            })?)
    }

    /// Copies the working file of `entry` to `output` if it has the entry's content, and returns whether it did.
    fn copy_working_file(&self, entry: &FileEntry, output: &mut impl Write) -> Result<bool> {
        let Ok(Some(workdir)) = Workdir::open_configured(self.repository) else {
            return Ok(false);
        };
        // A rename or a conflict may have moved the version.
        let mut path = entry.path.clone();
        if !workdir.has_file(entry)?
            && let Some(file) = workdir
                .list_working_files(|root| Some(*root) == entry.content.get_root())?
                .pop()
        {
            path = file.path;
        }
        let opened = DirectoryCache::new(&workdir.root)
            .open_parent(&path)
            .and_then(|(directory, name)| directory.open_file(name));
        let Ok((mut file, stat)) = opened else {
            return Ok(false);
        };
        if stat.size != entry.size
            || !Fingerprint::compute(&file, &stat)
                .is_ok_and(|found| found.digest == *entry.content.get_digest())
        {
            return Ok(false);
        }
        file.rewind().map_err(ContentError::Input)?;
        io::copy(&mut file, output).map_err(ContentError::Output)?;
        match file.read_stat().map_err(ContentError::Input)? == stat {
            true => Ok(true),
            false => Err(WorkdirError::from(ContentError::Input(io::Error::other(
                "it changed while it was printed",
            )))),
        }
    }

    /// Sets [`gannet_local::RepositoryConfig::defers_content`].
    pub fn set_content_deferred(&self, defers_content: bool) -> Result<()> {
        let was_deferred = self.repository.update_config(|config| -> Result<_> {
            Ok(std::mem::replace(
                &mut config.defers_content,
                defers_content,
            ))
        })?;
        // The commit before a sync rebuilds the wanted content that working files already have.
        if was_deferred {
            self.update_wants()
        } else {
            Ok(())
        }
    }
}

impl Workdir {
    /// Returns whether the file of `entry` was last seen with the entry's content.
    pub fn has_file(&self, entry: &FileEntry) -> Result<bool> {
        Ok(self
            .state
            .get_record(&entry.path)?
            .is_some_and(|record| record.has_content_of(entry) && !record.stat.is_omitted()))
    }
}

fn create_wants(roots: Vec<(BlockId, u64)>) -> Vec<WantedRoot> {
    Vec::from_iter(
        roots
            .into_iter()
            .map(|(id, bytes)| WantedRoot::new(id, bytes)),
    )
}

/// Returns the unchanged files in blocks of each set in which a path has changed after `since`.
fn list_unchanged_set_parts(tree: &Tree, since: &TreeCursor) -> Result<Vec<FileEntry>> {
    let paths = tree.list_changed_paths(since)?.unwrap_or_default();
    let sets = BTreeSet::from_iter(paths.iter().filter_map(|path| FileSet::find(path)));
    let mut parts = Vec::new();
    for path in sets.iter().flat_map(FileSet::list_paths) {
        if paths.binary_search(&path).is_err() {
            parts.extend(tree.get_file(&path)?);
        }
    }
    parts.retain(|part| part.content.get_root().is_some());
    Ok(parts)
}

/// Visits a superset of the files in blocks that differ from the tree at `since`, or that `workdir`
/// has not been able to write. A file may be visited twice.
pub(super) fn for_each_changed_block_file(
    tree: &Tree,
    workdir: Option<&Workdir>,
    since: Option<&TreeCursor>,
    mut visit: impl FnMut(FileEntry) -> Result<()>,
) -> Result<()> {
    let position = since.map_or(Ok(None), |cursor| tree.find_unchanged_position(cursor))?;
    (tree.iter_block_files_after(position.unwrap_or(0))?).try_for_each(|entry| visit(entry?))?;
    if let Some(workdir) = workdir.filter(|_| position.is_some()) {
        for (path, _) in workdir.state.list_pending()? {
            let entry = tree
                .get_file(&path)?
                .filter(|entry| entry.content.get_root().is_some());
            entry.map(&mut visit).transpose()?;
        }
    }
    Ok(())
}
