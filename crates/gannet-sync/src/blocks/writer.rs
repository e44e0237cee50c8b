//! Group commit: everything that arrives during one write goes into the next.

use std::collections::{BTreeMap, HashMap, HashSet};

use gannet_core::{
    BlockId, PeerKey, RepositoryId,
    block::{MAX_TREE_BYTES, VerifiedBlock},
    transfer::{
        BlockStorageError, PartialBlock, Quota, Root, RootState, StoreRevision, TransferBatch,
        TransferUpdate, measure_headers,
    },
};

use super::{
    BlockKey, LinkId, OfferResult,
    job::{Completion, Job, JobContext, catch_panic},
    limits::MAX_UNWRITTEN_BYTES,
};

pub(super) type BlockMap = HashMap<BlockKey, ReceivedBlock>;

/// What a write stores of one block.
pub(super) enum ReceivedBlock {
    Complete(VerifiedBlock),
    /// `None` deletes the stored prefix.
    Partial(Option<PartialBlock>),
}

/// A root whose blocks have all been received or found in storage.
pub(super) struct FinishedRoot {
    pub repository: RepositoryId,
    pub id: BlockId,
    /// The links that wait for a receipt.
    pub offerers: Vec<LinkId>,
    /// Its blocks, if a stream brought it. It may then lack its base, which is no failure.
    pub streamed_ids: Vec<BlockId>,
}

impl FinishedRoot {
    pub fn is_streamed(&self) -> bool {
        !self.streamed_ids.is_empty()
    }
}

/// What one write did.
#[derive(Default)]
pub(super) struct WriteResult {
    /// The repositories that gained blocks, or with an offer result, that failed to.
    pub repositories: BTreeMap<RepositoryId, Option<OfferResult>>,
    pub roots: Vec<(FinishedRoot, OfferResult)>,
    pub revision: Option<StoreRevision>,
    /// The remotes whose acknowledgements a revision of another incarnation has expired.
    pub expired_remotes: Vec<PeerKey>,
    /// A repository whose damage was reconciled.
    pub reconciled: Option<RepositoryId>,
    pub error: Option<BlockStorageError>,
    /// Whether `error` kept an acknowledgement or an invalidation from being stored.
    pub has_lost_acknowledgements: bool,
    /// The storage's [`gannet_core::transfer::BlockStorage::get_striped_batch_bytes`].
    pub striped_batch_bytes: usize,
}

/// Collects writes and runs one write job at a time.
#[derive(Default)]
pub(super) struct Writer {
    batch: TransferBatch,
    roots: Vec<FinishedRoot>,
    batch_bytes: usize,
    /// From the last [`WriteResult`].
    pub striped_batch_bytes: usize,
    checks_damage: bool,
    is_writing: bool,
    finished_count: u64,
    /// The blocks of the next write and of the running one, which storage does not show yet.
    next_blocks: BlockMap,
    running_blocks: BlockMap,
    /// The invalidations of the running write and of failed ones. Every write repeats them until one
    /// succeeds, since a later revision would otherwise cover the expired acknowledgements.
    unwritten_invalidations: Vec<TransferUpdate>,
}

impl Writer {
    pub fn add_block(&mut self, repository: RepositoryId, block: VerifiedBlock) {
        self.batch_bytes += block.as_bytes().len();
        self.next_blocks.insert(
            (repository, block.get_id()),
            ReceivedBlock::Complete(block.clone()),
        );
        self.batch.blocks.push((repository, block));
    }

    /// Replaces the stored prefix of the block `key`, or deletes it if `partial` is `None`.
    pub fn set_partial(&mut self, key: BlockKey, partial: Option<PartialBlock>) {
        self.next_blocks
            .insert(key, ReceivedBlock::Partial(partial.clone()));
        self.add_update(TransferUpdate::Partial {
            repository: key.0,
            id: key.1,
            partial,
        });
    }

    pub fn add_root(&mut self, root: FinishedRoot) {
        self.roots.push(root);
    }

    pub fn add_update(&mut self, update: TransferUpdate) {
        self.batch.updates.push(update);
    }

    /// Schedules a write even if there is nothing to store, since each write reconciles damage.
    pub fn check_damage(&mut self) {
        self.checks_damage = true;
    }

    pub fn find_unwritten(&self, repository: RepositoryId, id: BlockId) -> Option<&ReceivedBlock> {
        let key = (repository, id);
        self.next_blocks
            .get(&key)
            .or_else(|| self.running_blocks.get(&key))
    }

    pub fn iter_unwritten(&self) -> impl Iterator<Item = (&BlockKey, &ReceivedBlock)> {
        self.next_blocks.iter().chain(&self.running_blocks)
    }

    pub fn is_congested(&self) -> bool {
        self.batch_bytes > MAX_UNWRITTEN_BYTES.max(self.striped_batch_bytes)
    }

    pub fn is_idle(&self) -> bool {
        !self.is_writing && !self.has_work()
    }

    /// Returns the number of finished writes.
    pub fn get_finished_count(&self) -> u64 {
        self.finished_count
    }

    /// Returns the finished count at which everything added so far is written.
    pub fn get_target_count(&self) -> u64 {
        self.finished_count + u64::from(self.is_writing) + u64::from(self.has_work())
    }

    pub fn poll_job(&mut self) -> Option<Job> {
        if self.is_writing || !self.has_work() {
            return None;
        }
        (self.is_writing, self.checks_damage, self.batch_bytes) = (true, false, 0);
        self.running_blocks = std::mem::take(&mut self.next_blocks);
        let mut batch = std::mem::take(&mut self.batch);
        batch
            .updates
            .splice(..0, self.unwritten_invalidations.drain(..));
        for update in &batch.updates {
            if let TransferUpdate::Invalidate { remote, tags, .. } = update {
                // A failed write also loses the revision that covers the loss cursor.
                let invalidation = TransferUpdate::Invalidate {
                    remote: *remote,
                    tags: tags.clone(),
                    loss_cursor: Some(0),
                };
                if !self.unwritten_invalidations.contains(&invalidation) {
                    self.unwritten_invalidations.push(invalidation);
                }
            }
        }
        let roots = std::mem::take(&mut self.roots);
        Some(Job::new(move |context| {
            Completion::Written(run_write(context, batch, roots))
        }))
    }

    /// Ends the running write and returns its blocks.
    pub fn finish_write(&mut self, has_succeeded: bool) -> BlockMap {
        if has_succeeded {
            self.unwritten_invalidations.clear();
        }
        self.is_writing = false;
        self.finished_count += 1;
        std::mem::take(&mut self.running_blocks)
    }

    fn has_work(&self) -> bool {
        self.checks_damage
            || !self.batch.blocks.is_empty()
            || !self.batch.updates.is_empty()
            || !self.roots.is_empty()
    }
}

fn run_write(
    context: JobContext<'_>,
    mut batch: TransferBatch,
    roots: Vec<FinishedRoot>,
) -> WriteResult {
    let mut result = WriteResult {
        repositories: batch
            .blocks
            .iter()
            .map(|(repository, _)| (*repository, None))
            .collect(),
        roots: roots
            .into_iter()
            .map(|root| (root, OfferResult::Held))
            .collect(),
        striped_batch_bytes: context.storage.get_striped_batch_bytes(),
        ..WriteResult::default()
    };
    if let Err(error) = catch_panic(|| try_write(context, &mut batch, &mut result)) {
        result
            .repositories
            .values_mut()
            .for_each(|offer_result| *offer_result = Some(OfferResult::StorageFailed));
        result
            .roots
            .iter_mut()
            .for_each(|(_, offer_result)| *offer_result = OfferResult::StorageFailed);
        result.error = Some(error);
        result.has_lost_acknowledgements = batch.updates.iter().any(|update| {
            matches!(
                update,
                TransferUpdate::Acknowledge { .. } | TransferUpdate::Invalidate { .. }
            )
        });
    }
    result
}

fn try_write(
    context: JobContext<'_>,
    batch: &mut TransferBatch,
    result: &mut WriteResult,
) -> Result<(), BlockStorageError> {
    // Reconciling runs here so that it never falls between a tree's check and its commit.
    result.reconciled = context.storage.reconcile_damage()?;
    drop_withdrawn_versions(context, batch, result)?;
    enforce_quota(context, batch, result)?;
    let blocks: HashMap<_, _> = (batch.blocks.iter())
        .map(|(repository, block)| ((*repository, block.get_id()), block))
        .collect();
    let mut checked = HashMap::new();
    for (root, offer_result) in
        (result.roots.iter_mut()).filter(|(_, offer_result)| *offer_result == OfferResult::Held)
    {
        match measure_finished_root(context, &blocks, &mut checked, root)? {
            Some(measured) => batch.roots.push((root.repository, measured)),
            None => {
                checked.insert((root.repository, root.id), false);
                let refusal = result.repositories.get(&root.repository).copied().flatten();
                *offer_result = refusal.unwrap_or(OfferResult::Deferred);
            }
        }
    }
    if !batch.blocks.is_empty() || !batch.roots.is_empty() || !batch.updates.is_empty() {
        result.expired_remotes = context.storage.write_batch(batch)?;
    }
    if result
        .roots
        .iter()
        .any(|(root, _)| root.is_streamed() || !root.offerers.is_empty())
    {
        result.revision = Some(context.storage.issue_revision()?);
    }
    Ok(())
}

/// Declines the streamed roots that an admin has withdrawn, and drops the blocks that came with them.
fn drop_withdrawn_versions(
    context: JobContext<'_>,
    batch: &mut TransferBatch,
    result: &mut WriteResult,
) -> Result<(), BlockStorageError> {
    let mut dropped = HashSet::new();
    for (root, offer_result) in result
        .roots
        .iter_mut()
        .filter(|(root, _)| root.is_streamed())
    {
        let states = context
            .storage
            .get_root_states(&root.repository, &[root.id])?;
        if let [RootState::Withdrawn { .. }] = states[..] {
            *offer_result = OfferResult::Declined;
            dropped.extend(root.streamed_ids.iter().map(|id| (root.repository, *id)));
        }
    }
    (batch.blocks).retain(|(repository, block)| !dropped.contains(&(*repository, block.get_id())));
    Ok(())
}

/// Drops the blocks that do not fit, and marks their repositories.
fn enforce_quota(
    context: JobContext<'_>,
    batch: &mut TransferBatch,
    result: &mut WriteResult,
) -> Result<(), BlockStorageError> {
    let quota = context.storage.get_quota();
    if quota == Quota::default() {
        return Ok(());
    }
    let mut usages = HashMap::new();
    for repository in result.repositories.keys() {
        usages.insert(*repository, context.storage.get_quota_usage(repository)?);
    }
    let mut total_bytes = usages
        .values()
        .map(|usage| usage.total_bytes)
        .max()
        .unwrap_or(0);
    batch.blocks.retain(|(repository, block)| {
        let (usage, length) = (
            usages.entry(*repository).or_default(),
            block.as_bytes().len() as u64,
        );
        usage.total_bytes = total_bytes;
        let fits = length <= quota.get_free_bytes(*usage);
        if fits {
            usage.repository_bytes += length;
            total_bytes += length;
        } else {
            result
                .repositories
                .insert(*repository, Some(OfferResult::QuotaExceeded));
        }
        fits
    });
    Ok(())
}

/// Checks a root against storage instead of trusting the scheduler, because a block that the
/// scheduler saw may have been lost or refused since.
///
/// The walk ends at a base that is a complete root or in `checked`, which records whether each checked subtree is complete.
fn measure_finished_root(
    context: JobContext<'_>,
    unwritten: &HashMap<BlockKey, &VerifiedBlock>,
    checked: &mut HashMap<BlockKey, bool>,
    root: &FinishedRoot,
) -> Result<Option<Root>, BlockStorageError> {
    let (storage, repository) = (context.storage, root.repository);
    let read_header = |id: &BlockId| match unwritten.get(&(repository, *id)) {
        Some(&block) => Ok(Some((block.clone(), 0))),
        None => storage.read_header(&repository, id),
    };
    let contains_all = |ids: &[BlockId]| {
        let stored_ids = Vec::from_iter(
            ids.iter()
                .copied()
                .filter(|id| !unwritten.contains_key(&(repository, *id))),
        );
        Ok(!storage
            .contains_blocks(&repository, &stored_ids)?
            .contains(&false))
    };
    let Some((top, omitted_bytes)) = read_header(&root.id)? else {
        return Ok(None);
    };
    let mut visited = vec![(repository, root.id)];
    let measured = match top.get_base() {
        Some(base) if root.is_streamed() && checked.get(&(repository, base.id)) == Some(&false) => {
            None
        }
        Some(base)
            if checked.get(&(repository, base.id)) == Some(&true)
                || storage.get_root_states(&repository, &[base.id])? == [RootState::Complete] =>
        {
            let links = top.list_links(None);
            let link_bytes: u64 = links.iter().map(|link| link.tree_bytes).sum();
            contains_all(&Vec::from_iter(links.iter().map(|link| link.id)))?.then_some(Root {
                id: root.id,
                tree_bytes: (top.as_bytes().len() as u64 + omitted_bytes + link_bytes)
                    .min(MAX_TREE_BYTES),
                block_count: 1 + links.len() as u64,
            })
        }
        _ => {
            let mut next_base = top.get_base();
            let read_and_record = |id: &BlockId| {
                if *id == root.id {
                    return Ok(Some((top.clone(), omitted_bytes)));
                }
                let block = read_header(id)?;
                // The walk does not descend into a base whose level differs from its link's.
                if let (Some(base), Some((block, _))) = (next_base, &block)
                    && base.id == *id
                    && !block.list_links(base.level).is_empty()
                {
                    visited.push((repository, *id));
                    next_base = block.get_base();
                }
                Ok(block)
            };
            measure_headers(root.id, read_and_record, contains_all)?
        }
    };
    checked.extend(
        visited
            .into_iter()
            .filter(|_| measured.is_some())
            .map(|key| (key, true)),
    );
    Ok(measured)
}
