//! Storage work that the engine hands to its caller.

use std::{
    collections::{BTreeMap, HashMap},
    panic::{AssertUnwindSafe, catch_unwind},
};

use bytes::Bytes;
use gannet_core::{
    BlockId, MAX_DOCUMENT_BYTES, PeerKey, RepositoryId, TransferClass,
    block::{BlockLink, MAX_MANIFEST_CHILDREN, VerifiedBlock},
    transfer::{
        BlockFetch, BlockRead, BlockStorage, BlockStorageError, PartialBlock, Quota,
        RELEASED_TREE_BYTES, RemoteRecord, Root, RootCursor, RootPrefix, RootState, StoreRevision,
        Usage, Want, compute_loss_tag, measure_stored_tree,
    },
};

use super::{
    BlockKey, LinkId, PartyKind,
    limits::{MAX_MESSAGE_ENTRIES, MIN_WATCHED_ROOTS},
    message::{Holding, Message, OfferResult, compute_root_digest},
    offers::Offer,
    plan::{Plan, SizedIds},
    writer::WriteResult,
};

/// A revision that is this many completions old is replaced, because a store forgets far older cursors.
pub(super) const REVISION_RENEWAL_COUNT: u64 = 1 << 16;

/// What a [`Job`] runs against.
#[derive(Clone, Copy)]
pub struct JobContext<'a> {
    /// The replica's blocks.
    pub storage: &'a dyn BlockStorage,
    /// Brings a device's wants for a repository up to date before it answers offers.
    pub update_wants: &'a dyn Fn(&RepositoryId) -> Result<(), BlockStorageError>,
}

/// Blocking storage work. Jobs may run concurrently and finish in any order.
pub struct Job(Box<dyn FnOnce(JobContext<'_>) -> Completion + Send>);

impl Job {
    /// Does the work. The result goes to [`super::Engine::handle_outcome`].
    pub fn run(self, context: JobContext<'_>) -> Outcome {
        Outcome((self.0)(context))
    }

    pub(super) fn new(work: impl FnOnce(JobContext<'_>) -> Completion + Send + 'static) -> Self {
        Self(Box::new(work))
    }

    pub(super) fn for_link(
        link: LinkId,
        work: impl FnOnce(JobContext<'_>) -> Result<LinkCompletion, BlockStorageError> + Send + 'static,
    ) -> Self {
        Self::new(move |context| Completion::Link(link, catch_panic(|| work(context))))
    }
}

/// The result of a [`Job`].
pub struct Outcome(pub(super) Completion);

impl Outcome {
    /// Returns the links whose answers have waited for the job.
    pub fn list_links(&self) -> Vec<LinkId> {
        let mut ids = match &self.0 {
            Completion::Link(id, _) => vec![*id],
            Completion::Written(result) => Vec::from_iter(
                (result.roots.iter()).flat_map(|(root, _)| root.offerers.iter().copied()),
            ),
            Completion::Wants(..) | Completion::Inspected(..) => Vec::new(),
        };
        ids.sort_unstable();
        ids.dedup();
        ids
    }

    /// Returns what the caller awaits before it passes on this outcome, which starts the job again.
    pub fn take_fetch(&mut self) -> Option<BlockFetch> {
        match &mut self.0 {
            Completion::Link(_, Ok(LinkCompletion::Fetching(fetch))) => fetch.take(),
            _ => None,
        }
    }

    /// Returns whether the job was a write.
    pub fn is_write(&self) -> bool {
        matches!(self.0, Completion::Written(_))
    }
}

pub(super) enum Completion {
    Link(LinkId, Result<LinkCompletion, BlockStorageError>),
    Wants(RepositoryId, Result<WantPage, BlockStorageError>),
    Inspected(RepositoryId, Result<Inspections, BlockStorageError>),
    Written(WriteResult),
}

pub(super) enum LinkCompletion {
    Remote(RemoteRecord),
    Answer(Message),
    /// The result of a job that read the states of a repository's roots, and the link's count of its losses before that.
    Lookup(RepositoryId, u64, Box<LinkCompletion>),
    /// The answer to a query about this repository.
    Queried(RepositoryId, Message),
    Examined(OfferResults, OfferTerms),
    Listed(Vec<OfferPage>),
    Planned(Plan),
    /// The missing bases of a root.
    Hints(BlockKey, SizedIds),
    Rebuilt(RepositoryId, Vec<Offer>),
    /// The current classes of roots that were listed earlier.
    Reclassified(RepositoryId, Vec<Offer>),
    /// The blocks of the oldest unread requests, and the first failure if a read failed.
    Read(Vec<Option<Bytes>>, Option<BlockStorageError>),
    /// The block of the oldest unread request is on its way from remote storage.
    Fetching(Option<BlockFetch>),
}

pub(super) struct WantPage {
    pub wants: Vec<Want>,
    /// Whether a want of the classes 0 to 2 is left out, because every source lacks it.
    pub omits_work: bool,
    /// The cursor of each remote that lacks some want.
    pub watches: Vec<(PeerKey, RootCursor)>,
    /// The size of all wants, on the first page of a pass.
    pub total_bytes: Option<u64>,
}

#[derive(Default)]
pub(super) struct Inspections {
    pub results: Vec<Inspection>,
    /// The bounds on the missing blocks, each with the usage and the answer for a root that exceeds it.
    pub quotas: Vec<(Quota, Usage, OfferResult)>,
}

pub(super) enum Inspection {
    Missing(Option<PartialBlock>),
    /// The block is a missing delta base that a purge has erased from this relay.
    Purged,
    /// The block is held, with these children.
    Held(Vec<BlockLink>),
}

pub(super) struct OfferResults {
    pub repository: RepositoryId,
    pub accepted: Vec<(BlockId, u64)>,
    pub answered: BTreeMap<OfferResult, Vec<BlockId>>,
    pub revision: Option<StoreRevision>,
}

/// How a peer has offered roots.
#[derive(Clone, Copy)]
pub(super) struct OfferTerms {
    pub class: Option<TransferClass>,
    /// Whether a stream listed them, with the bytes that they add to their bases.
    pub is_listed: bool,
}

pub(super) struct OfferPage {
    pub repository: RepositoryId,
    pub offers: Vec<Offer>,
    pub sequence: u64,
    pub is_last: bool,
}

/// Runs `work`, and turns a panic into an error, so that its job still has an outcome.
pub(super) fn catch_panic<T>(
    work: impl FnOnce() -> Result<T, BlockStorageError>,
) -> Result<T, BlockStorageError> {
    catch_unwind(AssertUnwindSafe(work))
        .unwrap_or_else(|_| Err(BlockStorageError("a block storage job panicked".into())))
}

/// Answers `Check`.
pub(super) fn answer_check(
    storage: &dyn BlockStorage,
    cursor: RootCursor,
    loss_cursor: u64,
) -> Result<Message, BlockStorageError> {
    let is_valid = storage.contains_cursor(&cursor)?;
    let (repositories, latest_cursor) = storage.list_losses(loss_cursor)?;
    let tags = (is_valid && repositories.len() <= MAX_MESSAGE_ENTRIES)
        .then(|| repositories.iter().map(compute_loss_tag).collect());
    // The new revision covers the new cursor, so a rollback to before that loss is detected too.
    let revision = storage.issue_revision()?;
    let is_old = revision.cursor.sequence.saturating_sub(cursor.sequence) > REVISION_RENEWAL_COUNT;
    let update = (tags.is_none() || latest_cursor != loss_cursor || is_old)
        .then_some((revision, latest_cursor));
    Ok(Message::Checked { tags, update })
}

/// Answers `Query`.
pub(super) fn answer_query(
    storage: &dyn BlockStorage,
    query_number: u64,
    repository: &RepositoryId,
    ids: &[BlockId],
) -> Result<Message, BlockStorageError> {
    let earlier = (ids.len() >= MIN_WATCHED_ROOTS)
        .then(|| storage.issue_revision())
        .transpose()?;
    let states = storage.get_root_states(repository, ids)?;
    let other_ids: Vec<_> = (ids.iter().zip(&states))
        .filter_map(|(id, state)| (*state != RootState::Complete).then_some(*id))
        .collect();
    let mut presence = storage.contains_blocks(repository, &other_ids)?.into_iter();
    let holdings: Vec<_> = states
        .iter()
        .map(|state| match state {
            RootState::Complete => Holding::Complete,
            _ if presence.next() == Some(true) => Holding::Present,
            _ => Holding::Absent,
        })
        .collect();
    let revision = (other_ids.len() < ids.len())
        .then(|| storage.issue_revision())
        .transpose()?;
    let incomplete = holdings
        .iter()
        .filter(|holding| **holding != Holding::Complete);
    Ok(Message::Holdings {
        absence_cursor: (earlier.filter(|_| incomplete.count() >= MIN_WATCHED_ROOTS))
            .map(|revision| revision.cursor),
        query_number,
        revision,
        holdings,
    })
}

/// Answers `ShortOffer`. Without `repository`, the peer has no access, and no root is reported.
pub(super) fn answer_short_offer(
    storage: &dyn BlockStorage,
    number: u64,
    repository: Option<RepositoryId>,
    prefixes: &[RootPrefix],
) -> Result<Message, BlockStorageError> {
    let roots = match repository {
        Some(repository) => storage.find_complete_roots(&repository, prefixes)?,
        None => vec![None; prefixes.len()],
    };
    Ok(Message::ShortReceipt {
        number,
        revision: storage.issue_revision()?,
        is_held: roots.iter().map(Option::is_some).collect(),
        digest: compute_root_digest(&Vec::from_iter(roots.into_iter().flatten())),
    })
}

/// Decides which offered roots to fetch, and answers for the others.
pub(super) fn examine_offers(
    context: JobContext<'_>,
    mode: PartyKind,
    repository: RepositoryId,
    offers: Vec<(BlockId, u64)>,
) -> Result<OfferResults, BlockStorageError> {
    let ids: Vec<_> = offers.iter().map(|(id, _)| *id).collect();
    let mut states = context.storage.get_root_states(&repository, &ids)?;
    if (states.iter()).any(|state| matches!(state, RootState::Withdrawn { .. }))
        || (mode == PartyKind::Device && states.contains(&RootState::Unknown))
    {
        (context.update_wants)(&repository)?;
        states = context.storage.get_root_states(&repository, &ids)?;
    }
    // A root may share most of its blocks with held ones, so its size is compared only with the
    // whole quota. The scheduler checks its missing blocks.
    let quota = context.storage.get_quota();
    let is_full = quota != Quota::default()
        && quota.get_free_bytes(context.storage.get_quota_usage(&repository)?) == 0;
    let size_limit = if is_full {
        0
    } else {
        quota.get_free_bytes(Usage::default())
    };
    let mut offer_results = OfferResults {
        repository,
        accepted: Vec::new(),
        answered: BTreeMap::new(),
        revision: None,
    };
    for ((id, bytes), state) in offers.into_iter().zip(states) {
        // While a recheck is due, a complete root is `Wanted` too, and `Needed` would report it as lost.
        if bytes == RELEASED_TREE_BYTES
            && state == RootState::Wanted
            && let Some(root) = measure_stored_tree(context.storage, &repository, id)?
        {
            offer_results.accepted.push((id, root.tree_bytes));
            continue;
        }
        let offer_result = match state {
            RootState::Complete => OfferResult::Held,
            RootState::Withdrawn { .. } => OfferResult::Declined,
            RootState::Unknown if mode == PartyKind::Device => OfferResult::Declined,
            _ if bytes == RELEASED_TREE_BYTES => OfferResult::Needed,
            _ if bytes > size_limit => OfferResult::QuotaExceeded,
            _ => {
                offer_results.accepted.push((id, bytes));
                continue;
            }
        };
        offer_results
            .answered
            .entry(offer_result)
            .or_default()
            .push(id);
    }
    if offer_results.answered.contains_key(&OfferResult::Held) {
        offer_results.revision = Some(context.storage.issue_revision()?);
    }
    Ok(offer_results)
}

/// Returns the offers of `roots`, each given with its size, in their current classes. Only with `offers_previews`
/// are those in class 3 whose previews have not been sent.
pub(super) fn classify_offers(
    storage: &dyn BlockStorage,
    repository: RepositoryId,
    roots: SizedIds,
    offers_previews: bool,
) -> Result<Vec<Offer>, BlockStorageError> {
    // The offer of a released root transfers nothing, so it needs no class.
    let (released, roots): (Vec<_>, Vec<_>) =
        (roots.into_iter()).partition(|(_, bytes)| *bytes == RELEASED_TREE_BYTES);
    let mut offers = Vec::from_iter(released.into_iter().map(|(id, _)| Offer::for_probe(id)));
    if roots.is_empty() {
        return Ok(offers);
    }
    let ids = Vec::from_iter(roots.iter().map(|(id, _)| *id));
    for ((id, bytes), mut class) in roots
        .into_iter()
        .zip(storage.classify_roots(&repository, &ids)?)
    {
        if class == Some(TransferClass::Document)
            && bytes > MAX_DOCUMENT_BYTES
            && let Some((block, omitted_bytes)) = storage.read_header(&repository, &id)?
        {
            class =
                class.map(|class| get_stated_class(class, block.count_own_bytes() + omitted_bytes));
        }
        if class == Some(TransferClass::Preview)
            && !(offers_previews
                && storage.contains_previews(&repository, &[id])? == [false]
                && (storage.read_header(&repository, &id)?)
                    .is_some_and(|(block, _)| block.has_preview()))
        {
            class = Some(TransferClass::Media);
        }
        offers.push(Offer {
            id,
            bytes,
            class,
            index: 0,
        });
    }
    Ok(offers)
}

/// Returns the class to state for a root of `class` that adds `new_bytes` to its base. Its receiver refines it further.
pub(super) fn get_stated_class(class: TransferClass, new_bytes: u64) -> TransferClass {
    class.max(class.refine(new_bytes))
}

/// Returns the id and size of each of `roots`.
pub(super) fn list_sized_ids(roots: Vec<Root>) -> SizedIds {
    Vec::from_iter(roots.into_iter().map(|root| (root.id, root.tree_bytes)))
}

/// Lists about `limit` roots to offer. Repositories that it does not reach get no page.
/// Each cursor has whether its repository is only probed.
pub(super) fn list_offers(
    storage: &dyn BlockStorage,
    remote: &PeerKey,
    cursors: &[(RepositoryId, u64, bool)],
    mut limit: usize,
    offers_previews: bool,
) -> Result<Vec<OfferPage>, BlockStorageError> {
    let mut pages = Vec::new();
    for &(repository, after_sequence, is_probed) in cursors {
        if limit == 0 {
            break;
        }
        let (roots, sequence) =
            storage.list_unacknowledged(remote, &repository, after_sequence, limit)?;
        limit -= roots.len();
        let offers = match is_probed {
            true => Vec::from_iter(roots.iter().map(|root| Offer::for_probe(root.id))),
            false => classify_offers(storage, repository, list_sized_ids(roots), offers_previews)?,
        };
        pages.push(OfferPage {
            repository,
            offers,
            sequence,
            is_last: limit > 0,
        });
    }
    Ok(pages)
}

/// Reads blocks in order until `byte_budget` is reached. A `None` key is answered without a read.
pub(super) fn read_blocks(
    storage: &dyn BlockStorage,
    keys: &[Option<(RepositoryId, BlockId)>],
    byte_budget: usize,
) -> LinkCompletion {
    let (mut blocks, mut read_bytes, mut failure) = (Vec::new(), 0, None);
    for (index, key) in keys.iter().enumerate() {
        let read = key
            .map(|(repository, id)| storage.try_read_block(&repository, &id, &keys[index + 1..]));
        let block = match read {
            Some(Ok(BlockRead::Ready(block))) => block,
            Some(Ok(BlockRead::Pending(fetch))) if index == 0 => {
                return LinkCompletion::Fetching(Some(fetch));
            }
            Some(Ok(BlockRead::Pending(_))) => break,
            Some(Err(error)) => {
                failure.get_or_insert(error);
                None
            }
            None => None,
        };
        read_bytes += block.as_ref().map_or(0, Bytes::len);
        blocks.push(block);
        if read_bytes >= byte_budget {
            break;
        }
    }
    LinkCompletion::Read(blocks, failure)
}

/// Returns whether a purge has erased the root `id`, and no new reference or removal reinstates it.
pub(super) fn is_purged(
    context: JobContext<'_>,
    repository: &RepositoryId,
    id: BlockId,
) -> Result<bool, BlockStorageError> {
    let read_is_purged = || {
        let states = context.storage.get_root_states(repository, &[id])?;
        Ok(states == [RootState::Withdrawn { is_purged: true }])
    };
    if !read_is_purged()? {
        return Ok(false);
    }
    (context.update_wants)(repository)?;
    read_is_purged()
}

/// Finds out which of `links` are held, and reads the children of those that are.
pub(super) fn inspect_blocks(
    context: JobContext<'_>,
    mode: PartyKind,
    repository: &RepositoryId,
    links: &[BlockLink],
) -> Result<Inspections, BlockStorageError> {
    let storage = context.storage;
    let ids: Vec<_> = links.iter().map(|link| link.id).collect();
    let presence = storage.contains_blocks(repository, &ids)?;
    let mut partials: HashMap<_, _> = storage
        .read_partial_blocks(repository, &ids)?
        .into_iter()
        .collect();
    // A delta base that is a complete root needs no walk.
    let is_complete = |link: &BlockLink| {
        Ok::<_, BlockStorageError>(
            link.level.is_some()
                && storage.get_root_states(repository, &[link.id])? == [RootState::Complete],
        )
    };
    // Replaces each held delta base by its own children, so that a chain takes one job.
    let descend_chain = |block: VerifiedBlock, link: BlockLink| {
        let mut children = block.list_links(link.level);
        while let Some(&base) = children.first().filter(|base| base.is_delta())
            && children.len() < MAX_MANIFEST_CHILDREN
            && !is_complete(&base)?
            && let Some((block, _)) = storage.read_header(repository, &base.id)?
        {
            children.splice(..1, block.list_links(base.level));
        }
        Ok::<_, BlockStorageError>(children)
    };
    let results: Vec<_> = (links.iter().zip(presence))
        .map(|(link, is_held)| {
            Ok(match is_held {
                false
                    if mode == PartyKind::Relay
                        && link.is_base
                        && is_purged(context, repository, link.id)? =>
                {
                    Inspection::Purged
                }
                false => Inspection::Missing(partials.remove(&link.id)),
                true if link.is_leaf() || is_complete(link)? => Inspection::Held(Vec::new()),
                true => match storage.read_header(repository, &link.id)? {
                    Some((block, _)) => Inspection::Held(descend_chain(block, *link)?),
                    None => Inspection::Missing(None),
                },
            })
        })
        .collect::<Result<_, _>>()?;
    let (quota, mut quotas) = (storage.get_quota(), Vec::new());
    if quota != Quota::default() {
        quotas.push((
            quota,
            storage.get_quota_usage(repository)?,
            OfferResult::QuotaExceeded,
        ));
    }
    if results
        .iter()
        .any(|result| matches!(result, Inspection::Missing(_)))
        && let total_bytes @ Some(_) = storage.measure_free_bytes()
    {
        let quota = Quota {
            repository_bytes: None,
            total_bytes,
        };
        quotas.push((quota, Usage::default(), OfferResult::StorageFailed));
    }
    Ok(Inspections { results, quotas })
}
