//! Storage in memory, for tests, simulations and simulated devices.

mod plain_tree;
mod replica;

mod erasure;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::{Mutex, MutexGuard, PoisonError},
};

use bytes::Bytes;
use gannet_core::{
    BlockId, PeerKey, ReleasedRoot, ReleasedRoots, RepositoryId, TransferClass,
    block::VerifiedBlock,
    transfer::{
        BlockStorage, BlockStorageError, Completions, PartialBlock, Quota, RELEASED_TREE_BYTES,
        RemoteRecord, Root, RootCursor, RootPrefix, RootState, StoreRevision, TransferBatch,
        TransferUpdate, Usage, Want, WantKey, WantedRoot, compute_loss_tag, finish_root_page,
        get_root_prefix, measure_stored_tree,
    },
};

pub use self::{plain_tree::build_plain_tree, replica::MemoryReplica};

type BlockKey = (RepositoryId, BlockId);

/// A [`BlockStorage`] that behaves like the one on disk.
#[derive(Default)]
pub struct MemoryStorage(Mutex<State>);

#[derive(Clone, Default)]
struct State {
    incarnation: u64,
    cursor: RootCursor,
    issued_cursors: BTreeSet<RootCursor>,
    blocks: HashMap<BlockKey, Bytes>,
    usage: HashMap<RepositoryId, u64>,
    partials: HashMap<BlockKey, PartialBlock>,
    roots: HashMap<BlockKey, u64>,
    released_roots: HashMap<BlockKey, u64>,
    /// The complete and the released roots.
    roots_by_sequence: BTreeMap<(RepositoryId, u64), Root>,
    wants: HashMap<BlockKey, WantedRoot>,
    ordered_wants: BTreeMap<(RepositoryId, WantKey), WantedRoot>,
    /// The roots whose class is not the default. One without a class is on hold.
    classes: HashMap<BlockKey, Option<TransferClass>>,
    /// By repository and remote, a cursor and the wanted roots that the remote lacked at it.
    watches: BTreeMap<(RepositoryId, PeerKey), (RootCursor, BTreeSet<BlockId>)>,
    lost_roots: BTreeMap<BlockKey, u64>,
    loss_cursor: u64,
    withdrawn: HashMap<RepositoryId, ReleasedRoots>,
    damaged: BTreeSet<RepositoryId>,
    remotes: BTreeMap<PeerKey, RemoteRecord>,
    acknowledgements: HashMap<(PeerKey, BlockKey), bool>,
    is_full: bool,
    fails_next_write: bool,
    quota: Quota,
}

impl MemoryStorage {
    /// Creates empty storage that issues revisions under `incarnation`.
    pub fn new(incarnation: u64) -> Self {
        Self::default().fork(incarnation)
    }

    /// Returns a copy as a restart or a restored backup would find it.
    pub fn fork(&self, incarnation: u64) -> Self {
        Self(Mutex::new(State {
            incarnation,
            ..self.lock().clone()
        }))
    }

    /// Stores `block`.
    pub fn add_block(&self, repository: RepositoryId, block: &VerifiedBlock) {
        self.lock().add_block(repository, block);
    }

    /// Marks `root` complete if all its blocks are stored, and returns whether they are.
    pub fn add_root(&self, repository: RepositoryId, root: BlockId) -> bool {
        let measured = measure_stored_tree(self, &repository, root).ok().flatten();
        measured
            .map(|root| self.lock().add_root(repository, root))
            .is_some()
    }

    /// Wants `root`, of about `bytes`, unless it is complete.
    pub fn add_want(&self, repository: RepositoryId, root: BlockId, bytes: u64) {
        self.lock().add_want((repository, root), bytes);
    }

    /// Wants `root` unless it is complete, in place of any want with its id.
    pub fn replace_want(&self, repository: RepositoryId, root: WantedRoot) {
        let mut state = self.lock();
        state.remove_want((repository, root.id));
        state.insert_want(repository, root);
    }

    /// Sets the class in which `root` is sent. `None` puts it on hold.
    pub fn set_class(&self, repository: RepositoryId, root: BlockId, class: Option<TransferClass>) {
        self.lock().classes.insert((repository, root), class);
    }

    /// Drops a block as a scrub does when it finds damage.
    pub fn lose_block(&self, repository: RepositoryId, id: BlockId) {
        let mut state = self.lock();
        if state.remove_block((repository, id)) {
            state.damaged.insert(repository);
        }
    }

    /// Marks `root` released, and deletes `blocks`, which no complete root may reach.
    pub fn release_root(&self, repository: RepositoryId, root: BlockId, blocks: &[BlockId]) {
        let (state, key) = (&mut *self.lock(), (repository, root));
        state.remove_want(key);
        state.lose_root(key);
        if !state.released_roots.contains_key(&key) {
            state.cursor.advance(&root);
            let released = Root {
                id: root,
                tree_bytes: RELEASED_TREE_BYTES,
                block_count: 0,
            };
            state.released_roots.insert(key, state.cursor.sequence);
            state
                .roots_by_sequence
                .insert((repository, state.cursor.sequence), released);
        }
        for id in blocks {
            state.remove_block((repository, *id));
        }
    }

    /// Makes every write that has a block fail, as on a full disk.
    pub fn set_full(&self, is_full: bool) {
        self.lock().is_full = is_full;
    }

    /// Makes the next write fail, whatever it holds.
    pub fn fail_next_write(&self) {
        self.lock().fails_next_write = true;
    }

    /// Bounds the blocks that transfers may add.
    pub fn set_quota(&self, quota: Quota) {
        self.lock().quota = quota;
    }

    /// Returns whether `remote` has acknowledged `root` as durable.
    pub fn is_acknowledged(
        &self,
        remote: PeerKey,
        repository: RepositoryId,
        root: BlockId,
    ) -> bool {
        self.lock()
            .acknowledgements
            .get(&(remote, (repository, root)))
            == Some(&true)
    }

    /// Returns the remotes that have acknowledged `root` as durable.
    pub fn list_holders(&self, repository: RepositoryId, root: BlockId) -> Vec<PeerKey> {
        let mut remotes: Vec<_> = self.lock().remotes.keys().copied().collect();
        remotes.retain(|remote| self.is_acknowledged(*remote, repository, root));
        remotes
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    fn add_block(&mut self, repository: RepositoryId, block: &VerifiedBlock) {
        let bytes = block.as_bytes();
        if self
            .blocks
            .insert((repository, block.get_id()), bytes.clone())
            .is_none()
        {
            *self.usage.entry(repository).or_default() += bytes.len() as u64;
        }
    }

    fn add_root(&mut self, repository: RepositoryId, root: Root) {
        let key = (repository, root.id);
        if !self.roots.contains_key(&key) {
            if let Some(sequence) = self.released_roots.remove(&key) {
                self.roots_by_sequence.remove(&(repository, sequence));
            }
            self.cursor.advance(&root.id);
            self.roots.insert(key, self.cursor.sequence);
            self.roots_by_sequence
                .insert((repository, self.cursor.sequence), root);
        }
        self.lost_roots.remove(&key);
        self.remove_want(key);
    }

    fn lose_root(&mut self, key: BlockKey) {
        if let Some(sequence) = self.roots.remove(&key) {
            self.roots_by_sequence.remove(&(key.0, sequence));
            self.record_loss(key);
        }
    }

    fn record_loss(&mut self, key: BlockKey) {
        self.cursor.advance(&key.1);
        self.loss_cursor = self.cursor.sequence;
        self.lost_roots.insert(key, self.loss_cursor);
    }

    /// Returns whether the block was held.
    fn remove_block(&mut self, key: BlockKey) -> bool {
        let removed = self.blocks.remove(&key);
        *self.usage.entry(key.0).or_default() -= removed.as_ref().map_or(0, Bytes::len) as u64;
        removed.is_some()
    }

    fn find_withdrawal(&self, key: BlockKey) -> Option<ReleasedRoot> {
        self.withdrawn.get(&key.0)?.get(&key.1).copied()
    }

    fn remove_want(&mut self, key: BlockKey) {
        if let Some(root) = self.wants.remove(&key) {
            self.ordered_wants.remove(&(key.0, root.get_key()));
        }
    }

    fn add_want(&mut self, key: BlockKey, bytes: u64) {
        self.insert_want(key.0, WantedRoot::new(key.1, bytes));
    }

    fn insert_want(&mut self, repository: RepositoryId, root: WantedRoot) {
        let key = (repository, root.id);
        if !self.roots.contains_key(&key) && !self.wants.contains_key(&key) {
            self.wants.insert(key, root);
            self.ordered_wants
                .insert((repository, root.get_key()), root);
        }
    }

    fn iterate_wants(
        &self,
        repository: RepositoryId,
        after: Option<WantKey>,
    ) -> impl Iterator<Item = WantedRoot> {
        let start = after.unwrap_or((TransferClass::Edit, 0, BlockId::ZERO));
        (self.ordered_wants.range((repository, start)..))
            .take_while(move |(key, _)| key.0 == repository)
            .map(|(_, root)| *root)
            .filter(move |root| Some(root.get_key()) != after)
    }

    /// Returns the remote whose acknowledgements a revision has expired, if any.
    fn apply_update(&mut self, update: TransferUpdate) -> Option<PeerKey> {
        match update {
            TransferUpdate::Partial {
                repository,
                id,
                partial,
            } => {
                match partial {
                    Some(partial) => self.partials.insert((repository, id), partial),
                    None => self.partials.remove(&(repository, id)),
                };
            }
            TransferUpdate::Watch {
                remote,
                repository,
                roots,
                cursor,
            } => {
                let watch = self
                    .watches
                    .entry((repository, remote))
                    .or_insert((cursor, BTreeSet::new()));
                watch.0 = watch.0.min(cursor);
                watch.1.extend(roots);
            }
            TransferUpdate::AdvanceWatch {
                remote,
                repository,
                cursor,
                completions,
            } => {
                let (watch, (prefixes, latest)) =
                    (self.watches.remove(&(repository, remote))).zip(completions)?;
                let (stored, mut roots) = watch;
                roots.retain(|id| !prefixes.contains(&get_root_prefix(id)));
                let cursor = if stored >= cursor { latest } else { stored };
                self.watches.insert((repository, remote), (cursor, roots));
            }
            // It is only a hint.
            TransferUpdate::Preview { .. } => {}
            TransferUpdate::Ban { remote, ban } => {
                self.remotes.entry(remote).or_default().ban = Some(ban)
            }
            TransferUpdate::Acknowledge {
                remote,
                repository,
                roots,
                is_held,
            } => {
                self.acknowledgements.extend(
                    roots
                        .into_iter()
                        .map(|root| ((remote, (repository, root)), is_held)),
                );
            }
            TransferUpdate::StoreRevision {
                remote,
                revision,
                checked,
            } => {
                let stored = self.remotes.entry(remote).or_default().revision;
                let (revision, is_invalidated) = revision.merge(stored, checked);
                if is_invalidated {
                    self.apply_update(TransferUpdate::Invalidate {
                        remote,
                        tags: None,
                        loss_cursor: Some(0),
                    });
                }
                self.remotes.entry(remote).or_default().revision = Some(revision);
                return is_invalidated.then_some(remote);
            }
            TransferUpdate::Invalidate {
                remote,
                tags,
                loss_cursor,
            } => {
                self.acknowledgements.retain(|(other, (repository, _)), _| {
                    *other != remote
                        || tags
                            .as_ref()
                            .is_some_and(|tags| !tags.contains(&compute_loss_tag(repository)))
                });
                let record = self.remotes.entry(remote).or_default();
                record.loss_cursor = loss_cursor.unwrap_or(record.loss_cursor);
                record.revision.take_if(|_| tags.is_none());
            }
        }
        None
    }
}

impl BlockStorage for MemoryStorage {
    fn contains_blocks(
        &self,
        repository: &RepositoryId,
        ids: &[BlockId],
    ) -> Result<Vec<bool>, BlockStorageError> {
        let state = self.lock();
        Ok(ids
            .iter()
            .map(|id| state.blocks.contains_key(&(*repository, *id)))
            .collect())
    }

    fn read_block(
        &self,
        repository: &RepositoryId,
        id: &BlockId,
    ) -> Result<Option<Bytes>, BlockStorageError> {
        Ok(self.lock().blocks.get(&(*repository, *id)).cloned())
    }

    fn read_partial_blocks(
        &self,
        repository: &RepositoryId,
        ids: &[BlockId],
    ) -> Result<Vec<(BlockId, PartialBlock)>, BlockStorageError> {
        let state = self.lock();
        Ok(ids
            .iter()
            .filter_map(|id| Some((*id, state.partials.get(&(*repository, *id))?.clone())))
            .collect())
    }

    fn get_root_states(
        &self,
        repository: &RepositoryId,
        ids: &[BlockId],
    ) -> Result<Vec<RootState>, BlockStorageError> {
        let state = self.lock();
        let get_state = |key: BlockKey| match state.roots.contains_key(&key) {
            true if !state.damaged.contains(repository) => RootState::Complete,
            false if !state.wants.contains_key(&key) => match state.find_withdrawal(key) {
                Some(root) => RootState::Withdrawn {
                    is_purged: root.is_purged && root.is_approved,
                },
                None => RootState::Unknown,
            },
            _ => RootState::Wanted,
        };
        Ok(ids.iter().map(|id| get_state((*repository, *id))).collect())
    }

    fn find_complete_roots(
        &self,
        repository: &RepositoryId,
        prefixes: &[RootPrefix],
    ) -> Result<Vec<Option<BlockId>>, BlockStorageError> {
        let state = self.lock();
        let find_root = |prefix: &RootPrefix| {
            let keys = (state.roots.keys())
                .filter(|key| key.0 == *repository && key.1.0.starts_with(prefix));
            (keys.map(|key| key.1).min()).filter(|_| !state.damaged.contains(repository))
        };
        Ok(prefixes.iter().map(find_root).collect())
    }

    fn list_wants(
        &self,
        repository: &RepositoryId,
        after: Option<WantKey>,
        limit: usize,
    ) -> Result<Vec<Want>, BlockStorageError> {
        let state = self.lock();
        let list_holders = |id| {
            (state.remotes.iter())
                .filter(|(remote, record)| {
                    record.ban.is_none()
                        && state.acknowledgements.get(&(**remote, (*repository, id))) == Some(&true)
                })
                .map(|(remote, _)| *remote)
                .collect()
        };
        let successors =
            BTreeSet::from_iter(state.wants.values().filter_map(|root| root.successor));
        let wants = state.iterate_wants(*repository, after).take(limit);
        Ok(wants
            .map(|root| Want {
                root,
                holders: list_holders(root.id),
                is_preview_only: false,
                has_fallback: successors.contains(&root.id),
                lacking_remotes: (state.watches.iter())
                    .filter(|(key, watch)| key.0 == *repository && watch.1.contains(&root.id))
                    .map(|(key, _)| key.1)
                    .collect(),
            })
            .collect())
    }

    fn list_obtainable_wants(
        &self,
        repository: &RepositoryId,
        remotes: &[PeerKey],
        after: Option<WantKey>,
        limit: usize,
    ) -> Result<(Vec<Want>, bool), BlockStorageError> {
        let mut wants = self.list_wants(repository, after, usize::MAX)?;
        let omitted = wants.extract_if(.., |want| {
            let is_lacking = |remote| want.lacking_remotes.contains(remote);
            !remotes.is_empty() && remotes.iter().all(is_lacking) && !want.has_fallback
        });
        let omits_work = omitted.filter(|want| want.root.is_work()).count() > 0;
        wants.truncate(limit);
        Ok((wants, omits_work))
    }

    fn classify_roots(
        &self,
        repository: &RepositoryId,
        ids: &[BlockId],
    ) -> Result<Vec<Option<TransferClass>>, BlockStorageError> {
        let (classes, default) = (&self.lock().classes, Some(TransferClass::default()));
        let get_class = |id: &BlockId| *classes.get(&(*repository, *id)).unwrap_or(&default);
        Ok(ids.iter().map(get_class).collect())
    }

    fn list_watches(
        &self,
        repository: &RepositoryId,
    ) -> Result<Vec<(PeerKey, RootCursor)>, BlockStorageError> {
        let state = self.lock();
        let watches = state.watches.iter().filter(|(key, _)| key.0 == *repository);
        Ok(watches.map(|(key, watch)| (key.1, watch.0)).collect())
    }

    fn list_completions(
        &self,
        repository: &RepositoryId,
        cursor: &RootCursor,
        limit: usize,
    ) -> Result<Option<Completions>, BlockStorageError> {
        let (latest, state) = (self.issue_revision()?.cursor, self.lock());
        let roots = (state.roots.iter())
            .filter(|(key, sequence)| key.0 == *repository && **sequence > cursor.sequence);
        let prefixes = BTreeSet::from_iter(roots.map(|(key, _)| get_root_prefix(&key.1)));
        let is_known = state.issued_cursors.contains(cursor) && prefixes.len() <= limit;
        Ok(is_known.then(|| (Vec::from_iter(prefixes), latest)))
    }

    fn sum_wants(&self, repository: &RepositoryId) -> Result<u64, BlockStorageError> {
        Ok(self
            .lock()
            .iterate_wants(*repository, None)
            .map(|root| root.bytes)
            .sum())
    }

    fn list_unacknowledged(
        &self,
        remote: &PeerKey,
        repository: &RepositoryId,
        after_sequence: u64,
        limit: usize,
    ) -> Result<(Vec<Root>, u64), BlockStorageError> {
        let state = self.lock();
        let rows = (state
            .roots_by_sequence
            .range((*repository, after_sequence + 1)..(*repository, u64::MAX)))
        .filter(|(_, root)| {
            !state
                .acknowledgements
                .contains_key(&(*remote, (*repository, root.id)))
                && state.find_withdrawal((*repository, root.id)).is_none()
        })
        .take(limit)
        .map(|((_, sequence), root)| (*sequence, *root))
        .collect();
        Ok(finish_root_page(rows, limit, state.cursor.sequence))
    }

    fn get_usage(&self, repository: &RepositoryId) -> Result<Usage, BlockStorageError> {
        let state = self.lock();
        Ok(Usage {
            repository_bytes: state.usage.get(repository).copied().unwrap_or(0),
            total_bytes: state.usage.values().sum(),
        })
    }

    fn get_quota(&self) -> Quota {
        self.lock().quota
    }

    fn load_remote(&self, remote: &PeerKey) -> Result<RemoteRecord, BlockStorageError> {
        Ok(self.lock().remotes.get(remote).copied().unwrap_or_default())
    }

    fn issue_revision(&self) -> Result<StoreRevision, BlockStorageError> {
        let mut state = self.lock();
        let (incarnation, cursor) = (state.incarnation, state.cursor);
        state.issued_cursors.insert(cursor);
        Ok(StoreRevision {
            incarnation,
            cursor,
        })
    }

    fn contains_cursor(&self, cursor: &RootCursor) -> Result<bool, BlockStorageError> {
        Ok(self.lock().issued_cursors.contains(cursor))
    }

    fn list_losses(&self, loss_cursor: u64) -> Result<(Vec<RepositoryId>, u64), BlockStorageError> {
        let state = self.lock();
        let mut repositories = state.damaged.clone();
        repositories.extend(
            state
                .lost_roots
                .iter()
                .filter_map(|(key, sequence)| (*sequence > loss_cursor).then_some(key.0)),
        );
        Ok((repositories.into_iter().collect(), state.loss_cursor))
    }

    fn reconcile_damage(&self) -> Result<Option<RepositoryId>, BlockStorageError> {
        let Some(repository) = self.lock().damaged.pop_first() else {
            return Ok(None);
        };
        // No remote has the zero key, so this lists every root.
        for root in self
            .list_unacknowledged(&PeerKey::ZERO, &repository, 0, usize::MAX)?
            .0
        {
            if root.tree_bytes != RELEASED_TREE_BYTES
                && measure_stored_tree(self, &repository, root.id)?.is_none()
            {
                let (mut state, key) = (self.lock(), (repository, root.id));
                state.lose_root(key);
                state.add_want(key, root.tree_bytes);
            }
        }
        Ok(Some(repository))
    }

    fn write_batch(&self, batch: &TransferBatch) -> Result<Vec<PeerKey>, BlockStorageError> {
        let mut state = self.lock();
        if std::mem::take(&mut state.fails_next_write)
            || (state.is_full && !batch.blocks.is_empty())
        {
            return Err(BlockStorageError("no space left on device".into()));
        }
        batch
            .blocks
            .iter()
            .for_each(|(repository, block)| state.add_block(*repository, block));
        batch
            .roots
            .iter()
            .for_each(|(repository, root)| state.add_root(*repository, *root));
        let updates = batch.updates.iter().cloned();
        Ok(Vec::from_iter(
            updates.filter_map(|update| state.apply_update(update)),
        ))
    }
}
