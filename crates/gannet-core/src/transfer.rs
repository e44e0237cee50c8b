//! What block transfer keeps on disk, and the storage interface through which it does so.
//!
//! Blocks belong to one repository. A *root* is the top block of a file's content, and it is
//! *complete* when every block below it is durable.

use std::{collections::HashSet, pin::Pin, time::Duration};

use bytes::Bytes;

use crate::{
    BlockId, PeerKey, RepositoryId, TransferClass,
    block::{BlockLink, VerifiedBlock},
};

/// The most partial blocks kept per repository. The oldest is dropped first.
pub const MAX_PARTIAL_BLOCKS: usize = 64;

/// The [`Root::tree_bytes`] of a *released* root: one whose blocks this replica dropped on purpose.
/// Offering it asks whether the remote holds it, and transfers nothing.
pub const RELEASED_TREE_BYTES: u64 = 0;

/// A failed read or write of block storage.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct BlockStorageError(pub String);

/// The result of [`BlockStorage::read_header`].
pub type BlockHeader = (VerifiedBlock, u64);

/// Ends when a read that was [`BlockRead::Pending`] is worth repeating.
pub type BlockFetch = Pin<Box<dyn Future<Output = ()> + Send>>;

/// The result of [`BlockStorage::try_read_block`].
pub enum BlockRead {
    /// The result of [`BlockStorage::read_block`].
    Ready(Option<Bytes>),
    /// The block is held in remote storage, and is being fetched.
    Pending(BlockFetch),
}

/// Durable blocks and transfer state. Every method may block.
pub trait BlockStorage: Send + Sync {
    /// Returns, for each of `ids`, whether the block is held.
    fn contains_blocks(
        &self,
        repository: &RepositoryId,
        ids: &[BlockId],
    ) -> Result<Vec<bool>, BlockStorageError>;

    /// Reads a block and checks its hash. A damaged block is dropped, reported as absent, and makes
    /// its repository damaged until [`Self::reconcile_damage`] has processed it.
    fn read_block(
        &self,
        repository: &RepositoryId,
        id: &BlockId,
    ) -> Result<Option<Bytes>, BlockStorageError>;

    /// Like [`Self::read_block`], but does not wait for remote storage. `later_keys` are the blocks that
    /// the caller reads next, which may be fetched together with this one.
    fn try_read_block(
        &self,
        repository: &RepositoryId,
        id: &BlockId,
        _later_keys: &[Option<(RepositoryId, BlockId)>],
    ) -> Result<BlockRead, BlockStorageError> {
        self.read_block(repository, id).map(BlockRead::Ready)
    }

    /// Returns a block with the same children as `id`, if that is held, and the number of bytes that it lacks.
    /// It does not wait for remote storage, and is `id` itself unless that is there.
    fn read_header(
        &self,
        repository: &RepositoryId,
        id: &BlockId,
    ) -> Result<Option<BlockHeader>, BlockStorageError> {
        Ok(read_verified(self, repository, id)?.map(|block| (block, 0)))
    }

    /// Returns the stored prefixes of those of `ids` that have one.
    fn read_partial_blocks(
        &self,
        repository: &RepositoryId,
        ids: &[BlockId],
    ) -> Result<Vec<(BlockId, PartialBlock)>, BlockStorageError>;

    /// Returns the state of each of `ids`. A damaged repository reports complete roots as wanted.
    fn get_root_states(
        &self,
        repository: &RepositoryId,
        ids: &[BlockId],
    ) -> Result<Vec<RootState>, BlockStorageError>;

    /// Returns, for each of `prefixes`, a root that has it and is [`RootState::Complete`], if there is one.
    fn find_complete_roots(
        &self,
        repository: &RepositoryId,
        prefixes: &[RootPrefix],
    ) -> Result<Vec<Option<BlockId>>, BlockStorageError>;

    /// Lists at most `limit` wanted roots in the order of their keys, starting after `after`.
    fn list_wants(
        &self,
        repository: &RepositoryId,
        after: Option<WantKey>,
        limit: usize,
    ) -> Result<Vec<Want>, BlockStorageError>;

    /// Like [`Self::list_wants`], but may omit those that each of `remotes` lacks and that have no fallback, at no cost per
    /// omitted want. Also returns whether it may have omitted a current version of the classes 0 to 2.
    fn list_obtainable_wants(
        &self,
        repository: &RepositoryId,
        _remotes: &[PeerKey],
        after: Option<WantKey>,
        limit: usize,
    ) -> Result<(Vec<Want>, bool), BlockStorageError> {
        Ok((self.list_wants(repository, after, limit)?, false))
    }

    /// Lists the remotes that lack wanted roots of `repository`, each with its cursor as of which it lacks them.
    fn list_watches(
        &self,
        _repository: &RepositoryId,
    ) -> Result<Vec<(PeerKey, RootCursor)>, BlockStorageError> {
        Ok(Vec::new())
    }

    /// Returns the prefixes of the roots of `repository` that became complete, or got their preview, after `cursor`, and the latest cursor.
    /// Returns `None` if there are more than `limit`, or this storage does not contain `cursor`.
    fn list_completions(
        &self,
        _repository: &RepositoryId,
        _cursor: &RootCursor,
        _limit: usize,
    ) -> Result<Option<Completions>, BlockStorageError> {
        Ok(None)
    }

    /// Returns, for each of `ids`, whether [`TransferUpdate::Preview`] has recorded it.
    fn contains_previews(
        &self,
        _repository: &RepositoryId,
        ids: &[BlockId],
    ) -> Result<Vec<bool>, BlockStorageError> {
        Ok(vec![false; ids.len()])
    }

    /// Returns the total size of the wanted roots.
    fn sum_wants(&self, repository: &RepositoryId) -> Result<u64, BlockStorageError>;

    /// Lists at most `limit` complete or released roots that `remote` has neither acknowledged nor declined,
    /// in order of completion after `after_sequence`. Also returns the sequence number to continue after.
    fn list_unacknowledged(
        &self,
        remote: &PeerKey,
        repository: &RepositoryId,
        after_sequence: u64,
        limit: usize,
    ) -> Result<(Vec<Root>, u64), BlockStorageError>;

    /// Returns the bytes of blocks that are held.
    fn get_usage(&self, repository: &RepositoryId) -> Result<Usage, BlockStorageError>;

    /// Returns the bytes of operations that share the quota of `repository` with its blocks.
    fn measure_operations(&self, _repository: &RepositoryId) -> Result<u64, BlockStorageError> {
        Ok(0)
    }

    /// Returns what counts against [`Self::get_quota`].
    fn get_quota_usage(&self, repository: &RepositoryId) -> Result<Usage, BlockStorageError> {
        let mut usage = self.get_usage(repository)?;
        usage.repository_bytes += self.measure_operations(repository)?;
        Ok(usage)
    }

    /// Returns the bounds on the bytes of blocks.
    fn get_quota(&self) -> Quota;

    /// Returns the disk space that is left for blocks, if a root that exceeds it is to be refused before it is sent.
    fn measure_free_bytes(&self) -> Option<u64> {
        None
    }

    /// Returns the bytes of a [`Self::write_batch`] that keep all its disks busy, or 0 if it has only one.
    fn get_striped_batch_bytes(&self) -> usize {
        0
    }

    /// Returns what is stored about `remote`.
    fn load_remote(&self, remote: &PeerKey) -> Result<RemoteRecord, BlockStorageError>;

    /// Returns a durable revision that covers every root completed and every loss recorded so far.
    fn issue_revision(&self) -> Result<StoreRevision, BlockStorageError>;

    /// Returns whether this storage descends from the state that `cursor` names.
    fn contains_cursor(&self, cursor: &RootCursor) -> Result<bool, BlockStorageError>;

    /// Lists the repositories that lost a root after `loss_cursor` and have not regained every
    /// lost root, and the damaged repositories. Also returns the cursor of the latest loss.
    fn list_losses(&self, loss_cursor: u64) -> Result<(Vec<RepositoryId>, u64), BlockStorageError>;

    /// Takes one damaged repository, if there is one, and turns each of its complete roots that
    /// lacks a block into a lost and wanted root.
    fn reconcile_damage(&self) -> Result<Option<RepositoryId>, BlockStorageError>;

    /// Applies `batch` durably. After a failure, only some of its blocks may be stored.
    ///
    /// Returns the remotes whose acknowledgements [`StoreRevision::merge`] has expired.
    fn write_batch(&self, batch: &TransferBatch) -> Result<Vec<PeerKey>, BlockStorageError>;

    /// Returns the class in which each of `ids` is sent, or `None` for one that must not be offered.
    fn classify_roots(
        &self,
        _repository: &RepositoryId,
        ids: &[BlockId],
    ) -> Result<Vec<Option<TransferClass>>, BlockStorageError> {
        Ok(vec![Some(TransferClass::default()); ids.len()])
    }

    /// Completes released roots from working files, and returns those of `ids` that are now complete.
    /// `remote` has answered that it lacks them.
    fn rebuild_roots(
        &self,
        _remote: &PeerKey,
        _repository: &RepositoryId,
        _ids: &[BlockId],
    ) -> Result<Vec<Root>, BlockStorageError> {
        Ok(Vec::new())
    }
}

/// A complete root.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Root {
    /// The top block.
    pub id: BlockId,
    /// The total length of the blocks of the tree.
    pub tree_bytes: u64,
    /// The number of blocks in the tree.
    pub block_count: u64,
}

/// What storage knows of a root.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RootState {
    /// Neither complete nor wanted.
    Unknown,
    /// To be fetched.
    Wanted,
    /// Every block is durable.
    Complete,
    /// Not complete or wanted, and an admin has released it, so it is not accepted.
    Withdrawn {
        /// Whether a purge has erased it, so that a relay does not accept it as a delta's base either.
        is_purged: bool,
    },
}

/// A root to fetch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WantedRoot {
    /// The top block.
    pub id: BlockId,
    /// The approximate size of the content.
    pub bytes: u64,
    /// Its class, before [`TransferClass::refine`].
    pub class: TransferClass,
    /// The next newer version, if this one only stands in for it. It is then fetched only if it is under
    /// way or no newer version is available, and is no longer wanted once a newer one is complete.
    pub successor: Option<BlockId>,
}

/// The class, size and id of a wanted root.
pub type WantKey = (TransferClass, u64, BlockId);

impl WantedRoot {
    /// Returns a root of the default class that stands in for no other.
    pub fn new(id: BlockId, bytes: u64) -> Self {
        Self {
            id,
            bytes,
            class: TransferClass::default(),
            successor: None,
        }
    }

    /// Returns whether it is a current version that may be in the classes 0 to 2.
    pub fn is_work(&self) -> bool {
        self.successor.is_none() && self.class.refine(self.bytes).is_work()
    }

    /// Returns the key by which wants are listed.
    pub fn get_key(&self) -> WantKey {
        (self.class, self.bytes, self.id)
    }
}

/// A root to fetch, and what is known of its holders.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Want {
    /// The root.
    pub root: WantedRoot,
    /// The remotes without a ban record that stated that they hold the root.
    pub holders: Vec<PeerKey>,
    /// The remotes that lack it as of their cursors in [`BlockStorage::list_watches`].
    pub lacking_remotes: Vec<PeerKey>,
    /// Whether it is the successor of another want.
    pub has_fallback: bool,
    /// Whether only its preview is fetched.
    pub is_preview_only: bool,
}

/// The prefixes of the roots that became complete up to a cursor, and that cursor.
pub type Completions = (Vec<RootPrefix>, RootCursor);

/// The unverified leading bytes of a block.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PartialBlock {
    /// The bytes received so far.
    pub prefix: Vec<u8>,
    /// The source of all those bytes, or `None` if there were several.
    pub source: Option<PeerKey>,
}

/// Bytes of blocks held.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// In one repository.
    pub repository_bytes: u64,
    /// In all repositories.
    pub total_bytes: u64,
}

/// Bounds on the bytes of blocks that a replica accepts from others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Quota {
    /// For each repository.
    pub repository_bytes: Option<u64>,
    /// For all repositories together.
    pub total_bytes: Option<u64>,
}

impl Quota {
    /// Returns how many more bytes fit on top of `usage`.
    pub fn get_free_bytes(&self, usage: Usage) -> u64 {
        let get_free =
            |limit: Option<u64>, used| limit.map_or(u64::MAX, |limit| limit.saturating_sub(used));
        get_free(self.repository_bytes, usage.repository_bytes)
            .min(get_free(self.total_bytes, usage.total_bytes))
    }
}

/// A position in a block store's series of completed and lost roots. A store that was rolled back
/// to before it does not contain it, however far it has advanced since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct RootCursor {
    /// The number of completions and losses.
    pub sequence: u64,
    /// A hash chain over their roots. It is not random, because a virtual machine snapshot also
    /// restores the state of random generators.
    pub digest: u64,
}

impl RootCursor {
    /// Appends the encoding with which a device stores this value.
    pub fn encode(&self, output: &mut impl crate::codec::Writer) {
        output.write_varint(self.sequence);
        output.write_raw(&self.digest.to_le_bytes());
    }

    /// Reads a value that [`Self::encode`] wrote.
    pub fn decode(reader: &mut crate::codec::Reader) -> Result<Self, crate::codec::DecodeError> {
        Ok(Self {
            sequence: reader.read_sequence()?,
            digest: u64::from_le_bytes(reader.read_array()?),
        })
    }

    /// Appends the completion of `root`, or its loss if it was complete.
    pub fn advance(&mut self, root: &BlockId) {
        let hash = blake3::keyed_hash(&root.0, &self.digest.to_le_bytes());
        self.digest = u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]));
        self.sequence += 1;
    }
}

/// Names the state of a block store in which it acknowledged a root.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoreRevision {
    /// A random number, new each time that the store is opened.
    pub incarnation: u64,
    /// The store's latest completion or loss.
    pub cursor: RootCursor,
}

impl StoreRevision {
    /// Returns the revision to store in place of `stored`, and whether all acknowledgements expire.
    ///
    /// They expire when another connection stored a revision of another incarnation, because nothing
    /// shows that this incarnation descends from that state.
    pub fn merge(
        self,
        stored: Option<StoreRevision>,
        checked: Option<StoreRevision>,
    ) -> (StoreRevision, bool) {
        match stored {
            Some(stored) if stored.incarnation == self.incarnation => {
                let cursor = stored.cursor.max(self.cursor);
                (StoreRevision { cursor, ..self }, false)
            }
            _ => (self, stored.is_some() && stored != checked),
        }
    }
}

/// A source that sent a corrupt block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ban {
    /// The number of separate occasions, at least 1.
    pub strike_count: u32,
    /// The latest occasion, since the Unix epoch.
    pub banned_at: Duration,
}

impl Ban {
    /// The length of a first ban. Each further strike multiplies it by 4.
    pub const FIRST_DURATION: Duration = Duration::from_secs(15 * 60);
    /// The longest ban.
    pub const MAX_DURATION: Duration = Duration::from_secs(7 * 24 * 3600);

    /// Returns the end of the ban, since the Unix epoch.
    pub fn get_expiry(&self) -> Duration {
        let factor = 4u32.saturating_pow(self.strike_count.saturating_sub(1));
        self.banned_at + (Self::FIRST_DURATION * factor).min(Self::MAX_DURATION)
    }
}

/// What is stored about one remote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RemoteRecord {
    /// The latest ban, which may have expired.
    pub ban: Option<Ban>,
    /// The remote's revision that covers all its stored acknowledgements.
    pub revision: Option<StoreRevision>,
    /// The remote's losses up to this cursor are reflected in its stored acknowledgements.
    pub loss_cursor: u64,
}

/// Writes that share one fsync.
#[derive(Clone, Debug, Default)]
pub struct TransferBatch {
    /// Blocks to store.
    pub blocks: Vec<(RepositoryId, VerifiedBlock)>,
    /// Roots that are complete once `blocks` are stored. They stop being wanted or lost.
    pub roots: Vec<(RepositoryId, Root)>,
    /// Changes to the other records, applied in order.
    pub updates: Vec<TransferUpdate>,
}

/// A change to the transfer state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TransferUpdate {
    /// Stores or, with `None`, removes a partial block.
    Partial {
        repository: RepositoryId,
        id: BlockId,
        partial: Option<PartialBlock>,
    },
    /// Stores a ban.
    Ban { remote: PeerKey, ban: Ban },
    /// Records that `remote` holds `roots` durably or, if `is_held` is false, does not want them.
    Acknowledge {
        remote: PeerKey,
        repository: RepositoryId,
        roots: Vec<BlockId>,
        is_held: bool,
    },
    /// Records that a relay has the previews of `roots`: this one, or one that this device has sent them to. It is only a hint.
    Preview {
        repository: RepositoryId,
        roots: Vec<BlockId>,
    },
    /// Records that `remote` lacked the wanted `roots` at `cursor`, and lowers the cursor of its watch to that.
    Watch {
        remote: PeerKey,
        repository: RepositoryId,
        roots: Vec<BlockId>,
        cursor: RootCursor,
    },
    /// Forgets that `remote` lacks the roots that it has completed since `cursor`, or without `completions`, any root.
    /// The watch advances only if it has not been lowered below `cursor`.
    AdvanceWatch {
        remote: PeerKey,
        repository: RepositoryId,
        cursor: RootCursor,
        completions: Option<Completions>,
    },
    /// Stores the revision of `remote` as [`StoreRevision::merge`] decides. `checked` is the revision that this
    /// connection loaded or stored last.
    StoreRevision {
        remote: PeerKey,
        revision: StoreRevision,
        checked: Option<StoreRevision>,
    },
    /// Drops the acknowledgements of `remote` in the repositories whose [`compute_loss_tag`] is in
    /// `tags`, or in all with `None`, and stores `loss_cursor` if there is one.
    Invalidate {
        remote: PeerKey,
        tags: Option<Vec<LossTag>>,
        loss_cursor: Option<u64>,
    },
}

/// The leading bytes of a root's id.
pub type RootPrefix = [u8; 4];

/// Returns the prefix of the root `id`.
pub fn get_root_prefix(id: &BlockId) -> RootPrefix {
    std::array::from_fn(|index| id.0[index])
}

/// Names a repository only to those who know its id.
pub type LossTag = [u8; 4];

/// Returns the tag under which a remote reports losses in `repository`.
pub fn compute_loss_tag(repository: &RepositoryId) -> LossTag {
    let hash = blake3::derive_key("gannet 1 loss tag", &repository.0);
    std::array::from_fn(|index| hash[index])
}

/// Splits up to `limit` numbered roots into the result of [`BlockStorage::list_unacknowledged`].
/// A short page continues after `latest_sequence`, so that no acknowledged root is visited twice.
pub fn finish_root_page(
    rows: Vec<(u64, Root)>,
    limit: usize,
    latest_sequence: u64,
) -> (Vec<Root>, u64) {
    let last = rows.last().filter(|_| rows.len() == limit);
    let sequence = last.map_or(latest_sequence, |(sequence, _)| *sequence);
    (rows.into_iter().map(|(_, root)| root).collect(), sequence)
}

/// Visits each distinct manifest below `root` once, and measures the tree if no block is missing.
///
/// `read` returns a block that may have children. `contains_all` receives the ids of data blocks,
/// one manifest's at a time, and returns whether they are all held.
pub fn measure_tree<E>(
    root: BlockId,
    mut read: impl FnMut(&BlockId) -> Result<Option<VerifiedBlock>, E>,
    mut contains_all: impl FnMut(&[BlockId]) -> Result<bool, E>,
) -> Result<Option<Root>, E> {
    let mut measured = Root {
        id: root,
        tree_bytes: 0,
        block_count: 0,
    };
    let mut visited = HashSet::new();
    let mut stack = vec![BlockLink::for_root(root, 0)];
    while let Some(link) = stack.pop() {
        let Some(block) = read(&link.id)? else {
            return Ok(None);
        };
        let (leaves, manifests): (Vec<_>, Vec<_>) = block
            .list_links(link.level)
            .into_iter()
            .partition(BlockLink::is_leaf);
        let leaf_ids: Vec<_> = leaves.iter().map(|leaf| leaf.id).collect();
        if !leaves.is_empty() && !contains_all(&leaf_ids)? {
            return Ok(None);
        }
        let leaf_bytes: u64 = leaves.iter().map(|leaf| leaf.tree_bytes).sum();
        measured.tree_bytes = (measured.tree_bytes + leaf_bytes + block.as_bytes().len() as u64)
            .min(crate::block::MAX_TREE_BYTES);
        measured.block_count += 1 + leaves.len() as u64;
        stack.extend(
            manifests
                .into_iter()
                .filter(|link| visited.insert((link.id, link.level))),
        );
    }
    Ok(Some(measured))
}

/// Like [`measure_tree`], for a function that reads headers.
pub fn measure_headers<E>(
    root: BlockId,
    mut read_header: impl FnMut(&BlockId) -> Result<Option<BlockHeader>, E>,
    contains_all: impl FnMut(&[BlockId]) -> Result<bool, E>,
) -> Result<Option<Root>, E> {
    let mut omitted_bytes = 0;
    let read = |id: &BlockId| {
        let header = read_header(id)?.inspect(|(_, byte_count)| omitted_bytes += byte_count);
        Ok(header.map(|(block, _)| block))
    };
    Ok(measure_tree(root, read, contains_all)?.map(|root| Root {
        tree_bytes: (root.tree_bytes + omitted_bytes).min(crate::block::MAX_TREE_BYTES),
        ..root
    }))
}

/// Reads a block that [`BlockStorage::read_block`] has checked, as a [`VerifiedBlock`].
pub fn read_verified(
    storage: &(impl BlockStorage + ?Sized),
    repository: &RepositoryId,
    id: &BlockId,
) -> Result<Option<VerifiedBlock>, BlockStorageError> {
    let bytes = storage.read_block(repository, id)?;
    Ok(bytes.and_then(|bytes| VerifiedBlock::verify(id, bytes).ok()))
}

/// Measures the tree of `root` if `storage` holds all its blocks.
pub fn measure_stored_tree(
    storage: &(impl BlockStorage + ?Sized),
    repository: &RepositoryId,
    root: BlockId,
) -> Result<Option<Root>, BlockStorageError> {
    measure_headers(
        root,
        |id| storage.read_header(repository, id),
        |ids| Ok(!storage.contains_blocks(repository, ids)?.contains(&false)),
    )
}
