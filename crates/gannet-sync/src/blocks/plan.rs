//! Chooses the blocks of a stream.
//!
//! A sender without keys cannot see paths. It takes a root to be superseded if its delta chain meets
//! that of a newer root of the same log: another log's may be concurrent, and a merge needs both. It takes the receiver to hold every root that older operations name.

use std::collections::{HashMap, HashSet};

use gannet_core::{
    BlockId, BranchIndex, RepositoryId, TransferClass,
    block::{BlockLink, MAX_TREE_BYTES, VerifiedBlock},
    codec::Writer,
    transfer::{BlockRead, BlockStorage, BlockStorageError, RootState, StoreRevision},
};

use super::{
    job::get_stated_class,
    limits::{INITIAL_WINDOW_BYTES, MAX_LISTED_ROOTS, MAX_VERSION_BYTES},
};

/// The most blocks, and about the most bytes, that one plan or chain listing reads.
const MAX_READ_COUNT: usize = 8192;
const MAX_READ_BYTES: usize = 4 << 20;
/// The most blocks that one plan finds in remote storage. It leaves those to requests, which are fetched together.
const MAX_PENDING_READ_COUNT: usize = 8;
/// The most links of a chain. Each has a lower level than the one before, and a level is one byte.
const MAX_CHAIN_LENGTH: usize = u8::MAX as usize;
/// A shorter run of new deltas costs less to send than to test for being superseded by a skip delta.
const MIN_TESTED_CHAIN_LENGTH: usize = 8;
const LENGTH_PREFIX_BYTES: usize = 3;
/// Nothing overtakes a stream, so the classes above 2 get only this much of its payload.
const MAX_MEDIA_BYTES: usize = MAX_VERSION_BYTES;

/// Block ids, each with a length in bytes.
pub(super) type SizedIds = Vec<(BlockId, u64)>;

/// A root that a sent operation names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SentRoot {
    /// The root.
    pub id: BlockId,
    /// The branch of the log that has the operation.
    pub branch: BranchIndex,
}

/// What the receiver of a stream accepts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StreamBudget {
    /// The most payload bytes. With 0 there is no stream.
    pub byte_count: usize,
    /// Whether it also takes superseded versions that no current one is built on.
    pub includes_superseded: bool,
}

/// One stream.
#[derive(Default)]
pub(super) struct Plan {
    /// The versions, each a root block and blocks below it.
    pub payload: Vec<u8>,
    /// For each version of `payload`, its root and length if the receiver can then complete it.
    pub versions: Vec<Option<(BlockId, u64)>>,
    /// The current roots that need requests, each with the bytes that the receiver probably lacks.
    pub listed: SizedIds,
    /// The class of each of `listed`.
    pub classes: Vec<TransferClass>,
    /// Covers all these roots.
    pub revision: Option<StoreRevision>,
    /// Whether a version is stored here only as a base, so that no revision may vouch for its root.
    pub has_unrecorded_base: bool,
    /// The roots that are not complete here yet, oldest first.
    pub incomplete: Vec<SentRoot>,
}

/// A root and those of its bases that are new and in no newer root's chain.
struct Chain {
    /// The root blocks, newest first.
    blocks: Vec<VerifiedBlock>,
    /// The length of `blocks` and of their subtrees.
    new_bytes: u64,
    class: TransferClass,
    /// The index of the newer chain whose blocks it rests on.
    parent_index: Option<usize>,
}

/// Reads each block once, within [`MAX_READ_COUNT`] and [`MAX_READ_BYTES`].
struct BoundedReader<'a> {
    storage: &'a dyn BlockStorage,
    repository: RepositoryId,
    blocks: HashMap<BlockId, Option<VerifiedBlock>>,
    read_bytes: usize,
}

/// Plans the stream of `sent`, which are oldest first: by class, the smallest first, and each base before its delta.
/// With `is_reserved`, only the reserve of a daily budget is left.
pub(super) fn plan_stream(
    storage: &dyn BlockStorage,
    repository: RepositoryId,
    sent: &[SentRoot],
    budget: StreamBudget,
    is_reserved: bool,
) -> Result<Plan, BlockStorageError> {
    let (mut plan, mut complete, mut seen) = (Plan::default(), Vec::new(), HashSet::new());
    let list_ids = |roots: &[SentRoot]| Vec::from_iter(roots.iter().map(|root| root.id));
    for (&root, state) in (sent.iter()).zip(storage.get_root_states(&repository, &list_ids(sent))?)
    {
        match state {
            _ if !seen.insert(root.id) => {}
            RootState::Complete => complete.push(root),
            _ => plan.incomplete.push(root),
        }
    }
    if complete.is_empty() {
        return Ok(plan);
    }
    let classes = storage.classify_roots(&repository, &list_ids(&complete))?;
    let roots = (complete.into_iter().zip(classes))
        .filter_map(|(root, class)| Some((root, class?.without_preview())));
    let mut reader = BoundedReader::new(storage, repository);
    let chains = sort_chains(reader.list_chains(roots.collect(), &seen)?);
    let (mut max_payload_bytes, mut listed_bytes) = (budget.byte_count, 0);
    for chain in chains {
        let is_superseded = chain.class == TransferClass::Superseded;
        // The requested blocks of a current version would wait behind superseded ones.
        if is_superseded && !(budget.includes_superseded && plan.listed.is_empty()) {
            break;
        }
        if is_reserved && !chain.class.refine(chain.new_bytes).can_spend_reserve() {
            continue;
        }
        // Later roots are requested while the first window of requests is answered, which costs no round trip.
        let is_in_first_window = listed_bytes < INITIAL_WINDOW_BYTES;
        if !chain.class.is_work() && !is_superseded {
            if !is_in_first_window {
                break;
            }
            max_payload_bytes = max_payload_bytes.min(plan.payload.len() + MAX_MEDIA_BYTES);
        }
        let mut new_base = reader.find_new_base(&chain)?;
        let (mut is_whole, mut unsent_bytes) = (new_base.is_none(), chain.new_bytes);
        for root in chain.blocks.iter().rev() {
            let free_bytes = max_payload_bytes.saturating_sub(plan.payload.len());
            let free_bytes = free_bytes.min(MAX_VERSION_BYTES);
            let mut blocks = reader.read_version(root, free_bytes)?;
            is_whole &= !blocks.is_empty();
            // With the manifest, the receiver requests the data blocks a round trip earlier.
            if blocks.is_empty()
                && !is_superseded
                && is_in_first_window
                && count_cost(root) <= free_bytes
            {
                blocks.push(root.clone());
            }
            // So it does with the manifest of a new base, such as the photograph below a preview.
            if let Some(base) = new_base.take().filter(|base| !base.is_leaf())
                && !blocks.is_empty()
                && !is_superseded
                && is_in_first_window
            {
                let cost: usize = blocks.iter().map(count_cost).sum();
                let manifest = reader.read_block(base.id)?;
                blocks.extend(manifest.filter(|block| cost + count_cost(block) <= free_bytes));
            }
            let sent_bytes = append_version(&mut plan.payload, &blocks);
            unsent_bytes = unsent_bytes.saturating_sub(sent_bytes);
            if !blocks.is_empty() {
                (plan.versions).push(is_whole.then_some((root.get_id(), sent_bytes)));
            }
        }
        if !is_whole && !is_superseded && plan.listed.len() < MAX_LISTED_ROOTS {
            let bytes = unsent_bytes.clamp(1, MAX_TREE_BYTES);
            plan.listed.push((chain.blocks[0].get_id(), bytes));
            plan.classes.push(get_stated_class(chain.class, bytes));
            listed_bytes = bytes.saturating_add(listed_bytes);
        }
    }
    let bases = plan
        .incomplete
        .extract_if(.., |root| reader.blocks.contains_key(&root.id));
    plan.has_unrecorded_base = bases.count() > 0;
    Ok(plan)
}

/// Orders `chains` by class and size, and each behind the one that it rests on.
fn sort_chains(chains: Vec<Chain>) -> impl Iterator<Item = Chain> {
    let mut entries = Vec::<(_, Chain)>::new();
    for chain in chains {
        let key = match chain.class {
            class @ TransferClass::Superseded => (class, 0),
            class => (class.refine(chain.new_bytes), chain.new_bytes),
        };
        let parent_key = chain.parent_index.map(|index| entries[index].0);
        entries.push((parent_key.map_or(key, |other| key.max(other)), chain));
    }
    // The sort is stable, and a parent has the lower index.
    entries.sort_by_key(|(key, _)| *key);
    entries.into_iter().map(|(_, chain)| chain)
}

/// Lists the delta chain below `root` with its block lengths, nearest base first.
pub(super) fn list_chain(
    storage: &dyn BlockStorage,
    repository: RepositoryId,
    root: BlockId,
) -> Result<SizedIds, BlockStorageError> {
    let mut reader = BoundedReader::new(storage, repository);
    let (mut bases, mut block) = (Vec::new(), reader.read_block(root)?);
    while bases.len() < MAX_CHAIN_LENGTH
        && let Some(base) = block.and_then(|block| block.get_base())
    {
        block = reader.read_block(base.id)?;
        let length = block.as_ref().map(|block| block.as_bytes().len() as u64);
        bases.extend(length.map(|length| (base.id, length)));
    }
    Ok(bases)
}

impl<'a> BoundedReader<'a> {
    fn new(storage: &'a dyn BlockStorage, repository: RepositoryId) -> Self {
        Self {
            storage,
            repository,
            blocks: HashMap::new(),
            read_bytes: 0,
        }
    }

    /// Returns `None` if the block is absent or in remote storage, or a bound is reached.
    fn read_block(&mut self, id: BlockId) -> Result<Option<VerifiedBlock>, BlockStorageError> {
        if !self.blocks.contains_key(&id)
            && self.blocks.len() < MAX_READ_COUNT
            && self.read_bytes < MAX_READ_BYTES
        {
            let block = match self.storage.try_read_block(&self.repository, &id, &[])? {
                BlockRead::Ready(bytes) => {
                    bytes.and_then(|bytes| VerifiedBlock::verify(&id, bytes).ok())
                }
                BlockRead::Pending(_) => {
                    self.read_bytes += MAX_READ_BYTES / MAX_PENDING_READ_COUNT;
                    None
                }
            };
            self.read_bytes += block.as_ref().map_or(0, |block| block.as_bytes().len());
            self.blocks.insert(id, block);
        }
        Ok(self.blocks.get(&id).cloned().flatten())
    }

    /// Divides the `complete` roots, which are oldest first, into chains of `new` blocks, newest first.
    fn list_chains(
        &mut self,
        mut complete: Vec<(SentRoot, TransferClass)>,
        new: &HashSet<BlockId>,
    ) -> Result<Vec<Chain>, BlockStorageError> {
        let (mut chains, mut chain_indexes) = (Vec::new(), HashMap::new());
        // Chains that meet are versions of one file, which the index of the first of them identifies.
        let (mut file_indexes, mut edited_files) = (Vec::new(), HashSet::new());
        // The reads are bounded, so they go to the sooner classes.
        complete.reverse();
        complete.sort_by_key(|(_, class)| *class);
        for (SentRoot { id, branch }, class) in complete {
            if let Some(&index) = chain_indexes.get(&id) {
                edited_files.insert((file_indexes[index], branch));
                continue;
            }
            let Some(root) = self.read_block(id)? else {
                continue;
            };
            chain_indexes.insert(id, chains.len());
            let (mut next_base, mut blocks) = (root.get_base(), vec![root]);
            let (mut parent_index, mut is_new) = (None, true);
            while let Some(base) = next_base.take() {
                let index = *chain_indexes.entry(base.id).or_insert(chains.len());
                parent_index = (index < chains.len()).then_some(index);
                is_new &= new.contains(&base.id);
                let is_tested = base.is_delta() && blocks.len() >= MIN_TESTED_CHAIN_LENGTH;
                if parent_index.is_none() && (is_new || is_tested) {
                    let block = self.read_block(base.id)?;
                    next_base = block.as_ref().and_then(VerifiedBlock::get_base);
                    blocks.extend(block.filter(|_| is_new));
                }
            }
            let lengths = blocks.iter().map(VerifiedBlock::count_own_bytes);
            let (mut new_bytes, mut class) = (lengths.fold(0, u64::saturating_add), class);
            // The base of a preview is the whole photograph. A relay, which knows no classes, sees that too.
            if let Some(base) = (blocks.last())
                .filter(|block| block.has_preview())
                .and_then(VerifiedBlock::get_base)
            {
                new_bytes = new_bytes.saturating_add(base.tree_bytes);
                if class == TransferClass::Document {
                    class = TransferClass::Media;
                }
            }
            let file_index = parent_index.map_or(chains.len(), |index| file_indexes[index]);
            file_indexes.push(file_index);
            if !edited_files.insert((file_index, branch)) {
                class = TransferClass::Superseded;
            }
            chains.push(Chain {
                new_bytes,
                blocks,
                class,
                parent_index,
            });
        }
        Ok(chains)
    }

    /// Returns the base of `chain` unless that is an earlier version. A rebase and a preview make such a base.
    fn find_new_base(&self, chain: &Chain) -> Result<Option<BlockLink>, BlockStorageError> {
        let base = chain.blocks.last().and_then(VerifiedBlock::get_base);
        let Some(base) = base.filter(|base| !base.is_delta()) else {
            return Ok(None);
        };
        let states = self.storage.get_root_states(&self.repository, &[base.id])?;
        Ok((states != [RootState::Complete]).then_some(base))
    }

    /// Returns `root` and its subtrees without its base, parents first, or nothing if they exceed `free_bytes`.
    fn read_version(
        &mut self,
        root: &VerifiedBlock,
        free_bytes: usize,
    ) -> Result<Vec<VerifiedBlock>, BlockStorageError> {
        if root.count_own_bytes() > free_bytes as u64 {
            return Ok(Vec::new());
        }
        let (mut blocks, mut cost) = (vec![root.clone()], count_cost(root));
        let mut links = root.list_subtrees();
        while cost <= free_bytes {
            let Some(link) = links.pop() else {
                return Ok(blocks);
            };
            let Some(block) = self.read_block(link.id)? else {
                break;
            };
            cost += count_cost(&block);
            links.extend(block.list_links(link.level));
            blocks.push(block);
        }
        Ok(Vec::new())
    }
}

/// Appends each of `blocks` after twice its length, plus 1 for the last. Returns their length.
fn append_version(payload: &mut Vec<u8>, blocks: &[VerifiedBlock]) -> u64 {
    for (index, block) in blocks.iter().enumerate() {
        let is_last = index + 1 == blocks.len();
        payload.write_varint(2 * block.as_bytes().len() as u64 + u64::from(is_last));
        payload.write_raw(block.as_bytes());
    }
    (blocks.iter().map(|block| block.as_bytes().len() as u64)).sum()
}

fn count_cost(block: &VerifiedBlock) -> usize {
    LENGTH_PREFIX_BYTES + block.as_bytes().len()
}
