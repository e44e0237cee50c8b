//! The files of a repository, as a function of the set of its effective operations.

mod conflict;
mod deletion;
mod delta;
mod diff;
mod directories;
mod entry;
mod feed;
mod file_sets;
mod index;
mod intermediate;
mod layout;
mod overlay;
mod page;
mod pages;
mod past;
mod replay;
mod runs;
mod settled_views;
mod state;
mod unsupported;
mod versions;

use std::{
    cell::{Cell, OnceCell},
    collections::BTreeMap,
    mem,
    ops::Bound,
};

use gannet_core::{Cursor, History, OperationId, RepositoryId};
use gannet_store::StoreError;
use rusqlite::Connection;

pub use self::{
    conflict::CONFLICT_MARKER,
    diff::FileDifference,
    entry::{Conflict, FileEntry, TreeCursor},
    feed::{Completions, FeedCursor, MAX_UNSTORED_VISIT_COUNT, TreeChanges},
    layout::{BaseSource, HeldFile},
    past::PastState,
};
pub use self::{conflict::format_conflict_path, entry::compute_view_token, index::reset_index};
pub(crate) use self::{index::TreeIndex, settled_views::CachedViews};
use gannet_model::{ContentRef, FileSet, Keyring, TreePath};

use self::{
    entry::list_entries,
    layout::Layout,
    overlay::Overlay,
    pages::{Filter, PageReader, scan_states},
    state::PathState,
};
use crate::{LocalError, LocalRepository, Result};

/// A snapshot of the visible files.
///
/// [`LocalRepository::get_tree`] returns one that the persistent index backs. `Tree::default()` with
/// [`Tree::update`] computes the same in memory. The live versions are the same on every device. In a
/// conflict, the plain name shows what this device's working file holds or may move to.
#[derive(Default)]
pub struct Tree {
    overlay: Overlay,
    /// The index below `overlay`. Its connection holds a read transaction until the tree is dropped.
    index: TreeIndex,
    layout: OnceCell<Layout>,
    /// The page of the last lookup. Most callers look paths up in order.
    last_page: Cell<Option<pages::Page>>,
    /// The operation of the last [`Tree::rewind`].
    rewound_operation: Option<OperationId>,
    /// The repository whose device keeps `index` for reuse when the tree is dropped.
    pub(crate) owner: Option<LocalRepository>,
}

impl Tree {
    /// Applies what `history` has gained, including revocations, widened cutoffs and late keys.
    pub fn update(
        &mut self,
        history: &dyn History,
        repository: &RepositoryId,
        keyring: &mut Keyring,
    ) -> Result<()> {
        let state = history.get_state_or_empty(repository)?;
        self.layout.take();
        let connection = self.index.get_connection();
        (self.overlay)
            .advance(connection, history, &state, keyring, usize::MAX)
            .map(drop)
    }

    /// Returns the file that is visible at `path`, which may be a conflict name.
    pub fn get_file(&self, path: &TreePath) -> Result<Option<FileEntry>> {
        let state = self.read_state(path)?;
        if state.live.is_empty() && path.contains(CONFLICT_MARKER) {
            return Ok(self.get_conflict_copies()?.get(path).cloned());
        }
        self.get_named_entry(path, &state)
    }

    /// Returns one entry at `path` for each distinct content of its live versions, highest first.
    pub fn list_live_entries(&self, path: &TreePath) -> Result<Vec<FileEntry>> {
        Ok(list_entries(path, &self.read_state(path)?.live))
    }

    /// Calls `visit` for each visible file at or below `prefix`, in ascending order of path.
    pub fn for_each_file<E: From<LocalError>>(
        &self,
        prefix: Option<&TreePath>,
        mut visit: impl FnMut(FileEntry) -> Result<(), E>,
    ) -> Result<(), E> {
        self.iter_files(prefix)?.try_for_each(|entry| visit(entry?))
    }

    /// Returns the visible files at or below `prefix`, in ascending order of path.
    pub fn list_files(&self, prefix: Option<&TreePath>) -> Result<Vec<FileEntry>> {
        self.iter_files(prefix)?.collect()
    }

    /// Iterates over the visible files at or below `prefix`, in ascending order of path.
    pub fn iter_files<'a>(
        &'a self,
        prefix: Option<&'a TreePath>,
    ) -> Result<impl Iterator<Item = Result<FileEntry>> + 'a> {
        let filter = prefix.map_or(Filter::All, Filter::Within);
        self.scan_files(filter, move |entry| {
            prefix.is_none_or(|prefix| entry.path.is_within(prefix))
        })
    }

    /// Iterates over the visible files whose content is in blocks, in ascending order of path.
    /// In place of a view it yields the live versions that the view merges.
    pub fn iter_block_files(&self) -> Result<impl Iterator<Item = Result<FileEntry>>> {
        self.iter_block_files_after(0)
    }

    /// Like [`Tree::iter_block_files`], but may leave out files that no segment above `position` changes.
    pub fn iter_block_files_after(
        &self,
        position: u64,
    ) -> Result<impl Iterator<Item = Result<FileEntry>>> {
        let has_blocks = |entry: &FileEntry| matches!(entry.content, ContentRef::Blocks(_));
        let files = self.scan_files(Filter::BlocksChangedAfter(position), has_blocks)?;
        let layout = self.get_layout()?;
        let settled = layout
            .settled
            .members
            .chunk_by(|left, right| left.path == right.path);
        let settled =
            settled.filter(move |members| members.iter().any(|member| member.position > position));
        let members = (layout.view_members.iter())
            .filter(move |entry| has_blocks(entry))
            .cloned();
        let files = merge_sorted(files, members, |entry| &entry.path);
        Ok(merge_sorted(
            files,
            settled
                .flatten()
                .filter(move |entry| has_blocks(entry))
                .cloned(),
            |entry| &entry.path,
        ))
    }

    /// Returns the paths that are in conflict, ascending.
    pub fn list_conflicts(&self) -> Result<Vec<Conflict>> {
        let mut conflicts = BTreeMap::<TreePath, (Vec<FileEntry>, _)>::new();
        for (path, deletion) in self.find_conflicting_deletions()? {
            conflicts.insert(path, (Vec::new(), Some(deletion)));
        }
        for copy in self.iter_conflict_copies()? {
            let (copies, _) = conflicts.entry(copy.base.source_path.clone()).or_default();
            copies.push(copy.clone());
        }
        let conflicts = (conflicts.into_iter()).map(|(path, (copies, deletion))| Conflict {
            path,
            copies,
            deletion,
        });
        Ok(conflicts.collect())
    }

    /// Iterates over the conflict copies in path order. Unlike [`Tree::list_conflicts`], it examines no deletion.
    pub fn iter_conflict_copies(&self) -> Result<impl Iterator<Item = &FileEntry>> {
        Ok(self.get_conflict_copies()?.values())
    }

    /// Returns the number of effective operations that this device cannot decrypt yet.
    pub fn count_pending_operations(&self) -> u64 {
        self.overlay.progress.count_pending()
    }

    /// Returns the number of effective changes operations that need a newer Gannet.
    pub fn count_unsupported_operations(&self) -> u64 {
        self.overlay.progress.unsupported.effective_count
    }

    /// Returns the value from which a later tree's [`Tree::list_changed_paths`] continues.
    pub fn get_cursor(&self) -> Result<TreeCursor> {
        let views = self
            .get_layout()?
            .named
            .values()
            .flatten()
            .filter(|entry| entry.is_view());
        Ok(TreeCursor::new(
            self.overlay.progress.cursor,
            self.overlay.progress.get_generation(),
            self.get_conflict_copies()?.values().chain(views),
            self.get_layout()?.settled.digest,
        ))
    }

    /// Returns a sorted superset of the paths whose visible file differs from that of the tree at `since`.
    ///
    /// `None` means that any path may differ: the membership or the conflict copies changed, the
    /// history was restored, or the index was repaired or written by another build.
    pub fn list_changed_paths(&self, since: &TreeCursor) -> Result<Option<Vec<TreePath>>> {
        let current = self.get_cursor()?;
        let is_comparable = current == *since
            || current.conflict_digest == since.conflict_digest
                && self.is_extension(&since.history)?;
        (is_comparable.then(|| self.list_paths_changed_after(since.history.position))).transpose()
    }

    /// Returns the paths that a segment above `position` changes, ascending.
    pub fn list_paths_changed_after(&self, position: u64) -> Result<Vec<TreePath>> {
        let states = self.scan(Filter::ChangedAfter(position))?;
        states.map(|state| state.map(|(path, _)| path)).collect()
    }

    /// Returns the position of the last operation that the tree reflects.
    pub fn get_position(&self) -> u64 {
        self.overlay.progress.cursor.position
    }

    /// Returns whether only changes operations were admitted after `cursor`.
    fn is_extension(&self, cursor: &Cursor) -> Result<bool> {
        let Some(owner) = &self.owner else {
            return Ok(false);
        };
        let state = owner.get_state()?;
        let last_record = state.get_membership_records().last();
        Ok(cursor.position <= self.overlay.progress.cursor.position
            && last_record.is_some_and(|record| record.position <= cursor.position)
            && state.has_cursor(owner.get_history()?, cursor)?)
    }

    fn get_connection(&self) -> Option<&Connection> {
        self.overlay.base.as_ref().and(self.index.get_connection())
    }

    fn read_state(&self, path: &str) -> Result<PathState> {
        match (self.overlay.states.get(path), self.get_connection()) {
            (None, Some(connection)) => {
                let mut reader = PageReader {
                    connection,
                    page: self.last_page.take(),
                };
                let state = self.check(reader.read_state(path));
                self.last_page.set(reader.page);
                state
            }
            (state, _) => Ok(state.cloned().unwrap_or_default()),
        }
    }

    /// Iterates over the states that match `filter`, in ascending order of path.
    fn scan<'a>(
        &'a self,
        filter: Filter<'a>,
    ) -> Result<impl Iterator<Item = Result<(TreePath, PathState)>> + 'a> {
        let stored = self.get_connection().map(|c| scan_states(c, filter));
        let stored = (self.check(stored.transpose())?.into_iter().flatten())
            .map(|state| self.check(state))
            .filter(
                |state| !matches!(state, Ok((path, _)) if self.overlay.states.contains_key(path)),
            );
        let (start, end) = filter.get_range();
        let end = end.as_deref().map_or(Bound::Unbounded, Bound::Excluded);
        let changed = (self
            .overlay
            .states
            .range::<str, _>((Bound::Included(start), end)))
        .filter(move |(path, state)| filter.matches_state(path, state))
        .map(|(path, state)| (path.clone(), state.clone()));
        Ok(merge_sorted(stored, changed, |(path, _)| path))
    }

    fn scan_files<'a>(
        &'a self,
        filter: Filter<'a>,
        is_selected: impl Fn(&FileEntry) -> bool + 'a,
    ) -> Result<impl Iterator<Item = Result<FileEntry>> + 'a> {
        let named = self.scan(filter)?.filter_map(|state| {
            (state.and_then(|(path, state)| self.get_named_entry(&path, &state))).transpose()
        });
        let copies = self.get_conflict_copies()?.values().cloned();
        let files = merge_sorted(named, copies, |entry| &entry.path);
        Ok(files.filter(move |entry| entry.as_ref().map_or(true, &is_selected)))
    }

    fn get_conflict_copies(&self) -> Result<&BTreeMap<TreePath, FileEntry>> {
        Ok(&self.get_layout()?.copies)
    }

    /// Returns the file that has the name `path`, whose state is `state`.
    fn get_named_entry(&self, path: &TreePath, state: &PathState) -> Result<Option<FileEntry>> {
        if state.live.is_empty() || state.descendant_count > 0 || path.is_directory_marker() {
            return Ok(None);
        }
        if state.live.len() > 1 || FileSet::find(path).is_some() || self.rewound_operation.is_some()
        {
            let layout = self.get_layout()?;
            if let Some(entry) = layout.named.get(path) {
                return Ok(entry.clone());
            }
            if let Some(view) = layout.settled.entries.get(path) {
                return Ok(Some(view.clone()));
            }
        }
        Ok(get_highest_entry(path, state))
    }

    /// Empties a damaged index, so that the next call rebuilds it.
    fn check<T>(&self, result: Result<T>) -> Result<T> {
        if let (Err(LocalError::Store(StoreError::Damaged { .. })), Some(owner)) =
            (&result, &self.owner)
        {
            // If this fails too, `verify --repair` remains, which the error recommends.
            let _ = reset_index(&owner.get_index_path());
        }
        result
    }
}

impl Drop for Tree {
    fn drop(&mut self) {
        if let Some(owner) = self.owner.take()
            && let Ok(index) =
                mem::take(&mut self.index).release_snapshot(mem::take(&mut self.overlay))
        {
            owner.store_idle_index(index);
        }
    }
}

fn get_highest_entry(path: &TreePath, state: &PathState) -> Option<FileEntry> {
    let index = state.live.len().checked_sub(1)?;
    Some(FileEntry::from_equal_versions(path, &state.live, index))
}

/// Merges two iterators that ascend by path. An error passes through at once.
fn merge_sorted<T>(
    left: impl Iterator<Item = Result<T>>,
    right: impl Iterator<Item = T>,
    get_path: impl Fn(&T) -> &TreePath,
) -> impl Iterator<Item = Result<T>> {
    let (mut left, mut right) = (left.peekable(), right.peekable());
    std::iter::from_fn(move || match (left.peek(), right.peek()) {
        (Some(Ok(first)), Some(second)) if get_path(second) < get_path(first) => {
            right.next().map(Ok)
        }
        (Some(_), _) => left.next(),
        (None, _) => right.next().map(Ok),
    })
}

/// Decodes `input` as a page of the index, and as its progress record.
#[cfg(fuzzing)]
pub fn fuzz_tree_index(input: &[u8]) {
    let _ = replay::Progress::decode(&mut gannet_core::codec::Reader::new(input.to_vec()));
    if let Ok(entries) = page::Entries::decode(input.to_vec().into()) {
        let _ = entries.search(entries.len(), "a");
        for index in 0..entries.len() {
            if let (Ok(path), Ok(state)) = (
                entries.get(index).decode_path(),
                entries.decode_state(index),
            ) {
                list_entries(&path, &state.live);
                PathState::default().merge(state.clone());
                state.clone().merge(state);
            }
        }
    }
}
