//! Reading the tree, inline content and the history.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::Write,
    ops::ControlFlow,
    sync::Arc,
};

use gannet_core::{BlockId, Locator, MemberState, StorageError};
use gannet_model::{
    Base, BlockContent, Content, ContentRef, LogEntry, LogEvent, Payload, TreePath, VersionRef,
    decrypt_repository_name,
    history::{
        Direction, Effectiveness, OperationView, create_log_entry, export_history,
        find_missing_versions, find_operation, list_entries_at, visit_canonical, visit_descending,
    },
    member::MemberNames,
};
use gannet_workdir_rules::VersionGraph;

use super::{InlineReader, LocalRepository, OperationLocation, inline_reader::find_content};
use crate::{
    CONFLICT_MARKER, FileEntry, Result, Tree, TreeCursor, tree::PastState, tree::TreeIndex,
};

/// The decrypted operations that a repository handle keeps. Files of one commit are mostly read in order.
const MAX_RECENT_PAYLOADS: usize = 16;

/// Selects the entries of [`LocalRepository::list_log`].
#[derive(Clone, Debug, Default)]
pub struct LogOptions {
    /// Only operations that change this path, or one below it.
    pub path: Option<TreePath>,
    /// At most this many entries.
    pub limit: Option<usize>,
}

impl LocalRepository {
    /// Returns a snapshot of the visible files, after bringing the tree index up to date.
    pub fn get_tree(&self) -> Result<Tree> {
        self.take_index().into_tree(self)
    }

    /// Does the reading and decryption of the next [`LocalRepository::get_tree`] while operations are still
    /// arriving. Returns false if the tree is up to date without that call.
    pub fn prefetch_tree(&self) -> Result<bool> {
        let mut index = self.take_index();
        let (id, path, history) = (&self.0.id, self.get_index_path(), self.get_history()?);
        let result = self.use_keyring(|keyring| {
            let is_pending = index.prefetch(&path, history, id, keyring)?;
            if is_pending && !self.0.device.has_room_for_prefetch() {
                index.write_index(&path, history, id, keyring)?;
            }
            Ok(is_pending)
        });
        match result {
            Ok(true) => {
                self.store_idle_index(index);
                return Ok(true);
            }
            Ok(false) => {}
            // The update repairs the index or reports the error.
            Err(_) => index = TreeIndex::default(),
        }
        index.into_tree(self).map(|_| false)
    }

    /// Returns the files as of `operation`: the tree of it and its ancestors.
    ///
    /// With `prefix`, only the files at or below it are meaningful, which is cheaper.
    pub fn get_tree_at(&self, operation: &Locator, prefix: Option<&TreePath>) -> Result<Tree> {
        self.get_past_tree(PastState::After(operation), prefix)
    }

    /// Like [`Self::get_tree_at`], for any `past` state.
    pub fn get_past_tree(&self, past: PastState, prefix: Option<&TreePath>) -> Result<Tree> {
        let (tree, history, state) = (self.get_tree()?, self.get_history()?, self.get_state()?);
        // A conflict copy derives from another path.
        let mut prefix = prefix.filter(|path| !path.contains(CONFLICT_MARKER));
        // A part of a file set is named and restored along with the others.
        if let Some(path) = prefix
            && tree.was_in_file_set(path)?
        {
            prefix = None;
        }
        self.use_keyring(|keyring| tree.rewind_to(history, &state, keyring, past, prefix))
    }

    /// Returns [`Tree::load_version_graph`] of `tree`, which is of this repository.
    pub fn load_version_graph(&self, tree: &Tree, base: &Base) -> Result<VersionGraph> {
        let (history, state) = (self.get_history()?, self.get_state()?);
        self.use_keyring(|keyring| tree.load_version_graph(history, &state, keyring, base))
    }

    /// Returns [`Tree::find_version`] of `tree`, which is of this repository.
    pub fn find_version(
        &self,
        tree: &Tree,
        path: &TreePath,
        version: &VersionRef,
    ) -> Result<Option<FileEntry>> {
        let (history, state) = (self.get_history()?, self.get_state()?);
        self.use_keyring(|keyring| tree.find_version(history, &state, keyring, path, version))
    }

    /// Returns the one operation whose id starts with the hexadecimal digits `prefix`.
    pub fn find_operation(&self, prefix: &str) -> Result<Locator> {
        Ok(find_operation(
            self.get_history()?,
            &*self.get_state()?,
            prefix,
        )?)
    }

    /// Returns the content of `entry`, which must come from a tree of this repository on this device
    /// and must not be a merged view.
    pub fn read_version_content(&self, entry: &FileEntry) -> Result<Content> {
        let expected = match entry.content.clone() {
            ContentRef::Blocks(blocks) => return Ok(Content::Blocks(blocks)),
            inline => inline,
        };
        self.read_payload(entry)?
            .and_then(|payload| find_content(&payload, &entry.base.source_path))
            .filter(|content| content.to_ref() == expected)
            .ok_or_else(|| {
                let (path, version) = (&entry.path, entry.version);
                StorageError::new(format!("the history lacks version {version} of {path:?}")).into()
            })
    }

    /// Returns the operations that `options` selects, newest first, in the same order on every device.
    pub fn list_log(&self, options: &LogOptions) -> Result<Vec<LogEntry>> {
        let mut entries = Vec::new();
        self.for_each_log_entry(options, |entry| {
            entries.push(entry);
            Ok(())
        })?;
        Ok(entries)
    }

    /// Calls `visit` for each entry of [`LocalRepository::list_log`], in bounded memory.
    pub fn for_each_log_entry(
        &self,
        options: &LogOptions,
        mut visit: impl FnMut(LogEntry) -> Result<()>,
    ) -> Result<()> {
        let list_positions = |path| self.get_tree()?.list_change_positions(path);
        let positions = options.path.as_ref().map(list_positions).transpose()?;
        let (history, state) = (self.get_history()?, self.get_state()?);
        let (effectiveness, names) = (Effectiveness::new(&state), self.load_member_names()?);
        let mut remaining_count = options.limit.unwrap_or(usize::MAX);
        self.use_keyring(|keyring| {
            let visit_operation = &mut |operation: OperationView| {
                if remaining_count == 0 {
                    return Ok(ControlFlow::Break(()));
                }
                let payload = operation.decrypt(history, &state, keyring)?;
                let changes_path = |path: &TreePath| match &payload {
                    Some(Ok(payload)) => payload
                        .changes
                        .iter()
                        .any(|change| change.path.is_within(path)),
                    _ => false,
                };
                if options.path.as_ref().is_none_or(changes_path) {
                    remaining_count -= 1;
                    visit(create_log_entry(
                        &operation,
                        payload,
                        &state,
                        &effectiveness,
                        &names,
                    ))?;
                }
                Ok(ControlFlow::Continue(()))
            };
            match positions {
                Some(positions) => {
                    let entries = list_entries_at(history, &state, positions)?;
                    visit_descending(history, &state, entries, visit_operation)
                }
                None => visit_canonical(history, &state, Direction::Descending, visit_operation),
            }
        })
    }

    /// Visits the payload of each of `versions` that changed its path, in one pass over their segments.
    pub fn for_each_payload(
        &self,
        versions: &BTreeMap<VersionRef, &TreePath>,
        mut visit: impl FnMut(VersionRef, &Payload),
    ) -> Result<()> {
        let (tree, mut positions) = (self.get_tree()?, Vec::new());
        for path in versions.values() {
            positions.extend(tree.list_change_positions(path)?);
        }
        let (history, state) = (self.get_history()?, self.get_state()?);
        let mut remaining_count = versions.len();
        self.use_keyring(|keyring| {
            let entries = list_entries_at(history, &state, positions)?;
            visit_descending(history, &state, entries, &mut |operation| {
                let version = VersionRef::new(operation.get_depth(), &operation.get_id());
                if versions.contains_key(&version) {
                    remaining_count -= 1;
                    if let Some(Ok(payload)) = operation.decrypt(history, &state, keyring)? {
                        visit(version, &payload);
                    }
                }
                Ok(match remaining_count {
                    0 => ControlFlow::Break(()),
                    _ => ControlFlow::Continue(()),
                })
            })
        })
    }

    /// Visits the path, content and size of each file version in blocks that the segments at `positions` have.
    pub fn for_each_content_at(
        &self,
        positions: Vec<u64>,
        mut visit: impl FnMut(&TreePath, &BlockContent, u64),
    ) -> Result<()> {
        let (history, state) = (self.get_history()?, self.get_state()?);
        self.use_keyring(|keyring| {
            let entries = list_entries_at(history, &state, positions)?;
            visit_descending(history, &state, entries, &mut |operation| {
                if let Some(Ok(payload)) = operation.decrypt(history, &state, keyring)? {
                    for change in &payload.changes {
                        if let Some(file) = &change.file
                            && let Content::Blocks(content) = &file.content
                        {
                            visit(&change.path, content, file.size);
                        }
                    }
                }
                Ok(ControlFlow::Continue(()))
            })
        })
    }

    /// Visits the operation, path, root and size of each file version that is stored in blocks, newest first.
    pub fn for_each_block_version(
        &self,
        mut visit: impl FnMut(&LogEntry, &TreePath, BlockId, u64),
    ) -> Result<()> {
        self.for_each_log_entry(&LogOptions::default(), |entry| {
            let LogEvent::Changed(payload) = &entry.event else {
                return Ok(());
            };
            for change in &payload.changes {
                if let Some(file) = &change.file
                    && let Content::Blocks(content) = &file.content
                {
                    visit(&entry, &change.path, content.root, file.size);
                }
            }
            Ok(())
        })
    }

    /// Streams the canonical history to `output`, and returns the number of operations.
    pub fn export_history(&self, output: &mut dyn Write) -> Result<u64> {
        Ok(export_history(
            self.get_history()?,
            &*self.get_state()?,
            output,
        )?)
    }

    /// Returns whether the history still starts with what it held at `cursor`. A restored home does not.
    pub fn is_cursor_valid(&self, cursor: &TreeCursor) -> Result<bool> {
        Ok(self
            .get_state()?
            .has_cursor(self.get_history()?, &cursor.history)?)
    }

    /// Returns those of `versions` whose operations this device does not hold. It scans the history's index.
    pub fn find_missing_versions(
        &self,
        versions: impl IntoIterator<Item = VersionRef>,
    ) -> Result<BTreeSet<VersionRef>> {
        self.find_missing_versions_at(u64::MAX, versions)
    }

    /// Like [`Self::find_missing_versions`], for the history up to `position`.
    pub fn find_missing_versions_at(
        &self,
        position: u64,
        versions: impl IntoIterator<Item = VersionRef>,
    ) -> Result<BTreeSet<VersionRef>> {
        Ok(find_missing_versions(
            self.get_history()?,
            &*self.get_state()?,
            position,
            versions.into_iter().collect(),
        )?)
    }

    fn take_index(&self) -> TreeIndex {
        let mut index = self
            .0
            .device
            .take_idle_index(&self.0.id)
            .unwrap_or_default();
        index.is_write_deferred = self.0.device.are_index_writes_deferred(&self.0.id);
        index
    }

    pub(super) fn read_payload(&self, entry: &FileEntry) -> Result<Option<Arc<Payload>>> {
        let cache = &self.0.recent_payloads;
        if let Some((_, payload)) = cache.lock().iter().rfind(|(id, _)| *id == entry.version) {
            return Ok(Some(payload.clone()));
        }
        let read_payload = |location| InlineReader::new(self).read_payload(location);
        let payload = OperationLocation::from_entry(entry)
            .map_or(Ok(None), read_payload)?
            .map(Arc::new);
        if let Some(payload) = &payload {
            let mut payloads = cache.lock();
            if payloads.len() == MAX_RECENT_PAYLOADS {
                payloads.pop_front();
            }
            payloads.push_back((entry.version, payload.clone()));
        }
        Ok(payload)
    }

    /// Decrypts the name of every device.
    pub fn load_member_names(&self) -> Result<MemberNames> {
        let state = self.get_state()?;
        self.use_keyring(|keyring| Ok(MemberNames::new(self.get_history()?, &state, keyring)?))
    }

    /// Returns this device's relation to the repository, as far as its history shows.
    pub fn get_member_state(&self) -> Result<MemberState> {
        let key = self.0.device.get_secret()?.get_peer_key();
        Ok(self.get_state()?.get_membership().get_member_state(&key))
    }

    /// Returns the name that the creator gave the repository, if it has one and it has arrived.
    pub fn get_shared_name(&self) -> Result<Option<String>> {
        let state = self.get_state()?;
        self.use_keyring(|keyring| {
            Ok(decrypt_repository_name(
                self.get_history()?,
                &state,
                keyring,
            )?)
        })
    }
}
