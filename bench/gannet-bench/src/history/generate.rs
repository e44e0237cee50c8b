//! Builds one repository's signed history from its plan.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, VecDeque},
    sync::{Arc, OnceLock},
};

use anyhow::{Result, anyhow};
use gannet::{Author, Change, DeviceSecret, GenesisOptions, VersionRef};
use gannet_core::{
    GrantId, HashedSegment, Locator, MemoryHistory, Origin, PeerKey, RepositoryState, Role,
    SegmentBuilder, VerifiedSegment, verify_batch,
};
use gannet_model::payload::MAX_BATCH_OPERATIONS;
use rand::Rng;

use super::{Archive, PayloadSource, payload::create_change};
use crate::{
    plan::{Batch, Plan},
    random::{Stream, WeightedSampler, compute_zipf_weights, derive_bytes, derive_stream},
};

/// In a workload, an author has not seen this many of the repository's latest batches.
const UNSEEN_BATCH_COUNT: usize = 3;
/// The content of a path update: a 32-byte hash and an 8-byte size.
const PATH_UPDATE_BYTES: usize = 40;

/// What the operations of a history do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HistoryShape {
    /// Each adds a file of the drawn size, and the latest batches are concurrent.
    Workload,
    /// Each replaces one of this many paths, drawn with Zipf exponent 1, and no batches are concurrent.
    PathUpdates(usize),
}

/// The secrets of all devices, each derived from the seed on first use.
pub struct Identities {
    seed: u64,
    secrets: Vec<OnceLock<DeviceSecret>>,
}

/// The state of one repository's generation.
pub struct RepositoryGenerator<'a> {
    plan: &'a Plan,
    identities: &'a Identities,
    repository_index: usize,
    creator: DeviceSecret,
    payloads: Arc<PayloadSource>,
    path_updates: Option<PathUpdates>,
    /// The origin of each author's next operation; the creator is `None`.
    origins: HashMap<Option<u32>, Origin>,
    /// The last operations of the latest batches. The setup operations count as the first batch.
    recent: VecDeque<BatchEnd>,
    batch_count: usize,
    /// The numbers of history operations after which a site's or a snapshot's prefix ends.
    cuts: BTreeSet<u64>,
    /// Signed segments that are not yet admitted, each with the number of history operations up to its end.
    pending: Vec<(HashedSegment, PeerKey, u64)>,
    archive: Archive,
    state: RepositoryState,
    states: BTreeMap<u64, Arc<RepositoryState>>,
}

/// A repository whose history is complete.
pub struct GeneratedRepository {
    /// Its index.
    pub archive: Arc<Archive>,
    /// The state after each number of history operations at which a site's prefix ends.
    pub states: BTreeMap<u64, Arc<RepositoryState>>,
    /// The last history operation of each device that wrote any.
    pub last_written: HashMap<usize, Locator>,
}

struct BatchEnd {
    /// The number of batches before it, with setup as batch 0.
    ordinal: usize,
    author_index: Option<u32>,
    locator: Locator,
    depth: u64,
}

struct PathUpdates {
    sampler: WeightedSampler,
    stream: Stream,
    versions: HashMap<usize, VersionRef>,
}

impl Identities {
    /// Creates the identities of the devices of `plan`.
    pub fn new(plan: &Plan) -> Self {
        Self {
            seed: plan.workload.seed,
            secrets: vec![OnceLock::new(); plan.devices.len()],
        }
    }

    /// Returns the secret of the device `device_index`.
    pub fn get_secret(&self, device_index: usize) -> &DeviceSecret {
        self.secrets[device_index].get_or_init(|| {
            DeviceSecret::from_seed(derive_bytes(self.seed, "device", &[device_index]))
        })
    }
}

impl<'a> RepositoryGenerator<'a> {
    /// Creates the repository `repository_index` and admits its members.
    pub fn new(
        plan: &'a Plan,
        identities: &'a Identities,
        repository_index: usize,
        shape: HistoryShape,
    ) -> Result<Self> {
        let (seed, repository) = (plan.workload.seed, &plan.repositories[repository_index]);
        let mut stream = derive_stream(seed, "repository", &[repository_index]);
        let creator = DeviceSecret::generate(&mut stream);
        let (mut author, genesis) =
            Author::create_repository(creator.clone(), &GenesisOptions::default(), &mut stream)?;
        let id = author.get_repository();
        let mut history = MemoryHistory::default();
        history.append(id, genesis.clone())?;

        let mut transaction = author.begin(&history, &mut stream)?;
        let epoch_key = transaction.get_epoch_key()?;
        let mut origins = HashMap::new();
        for device_index in plan.list_members(repository_index) {
            let key = identities.get_secret(device_index).get_public_key();
            let grant: GrantId = transaction.add_member(&key, Role::Writer, "")?;
            origins.insert(Some(device_index as u32), Origin::NewLog(grant));
        }
        let segments = genesis
            .into_iter()
            .map(VerifiedSegment::into_hashed)
            .chain(transaction.finish_unverified()?);
        let pending: Vec<_> = segments
            .map(|segment| (segment, creator.get_peer_key(), 0))
            .collect();
        let locator = author
            .get_last_written()
            .ok_or_else(|| anyhow!("the creator wrote nothing"))?;
        origins.insert(None, Origin::After(locator));

        let site_cuts = repository
            .sites
            .iter()
            .map(|&index| plan.sites[index].get_held_count(repository_index));
        let snapshot_cuts = plan
            .faults
            .iter()
            .filter_map(|fault| fault.snapshot_counts.get(repository_index).copied());
        let payloads = Arc::new(PayloadSource::new(
            seed,
            repository_index,
            plan.workload.operation_bytes,
            epoch_key,
        ));
        let path_updates = match shape {
            HistoryShape::Workload => None,
            HistoryShape::PathUpdates(path_count) => Some(PathUpdates {
                sampler: WeightedSampler::new(compute_zipf_weights(path_count, 1.0)),
                stream,
                versions: HashMap::new(),
            }),
        };
        Ok(Self {
            plan,
            identities,
            repository_index,
            creator,
            archive: Archive::new(id, payloads.clone(), path_updates.is_some()),
            payloads,
            path_updates,
            origins,
            recent: [BatchEnd {
                ordinal: 0,
                author_index: None,
                locator,
                depth: locator.sequence,
            }]
            .into(),
            batch_count: 0,
            cuts: site_cuts.chain(snapshot_cuts).collect(),
            pending,
            state: RepositoryState::new(id),
            states: BTreeMap::new(),
        })
    }

    /// Returns the index of the repository.
    pub fn get_index(&self) -> usize {
        self.repository_index
    }

    /// Generates the batches that start before `global_index`, and returns the new segments, each with
    /// the number of history operations up to its end.
    pub fn generate_until(&mut self, global_index: u64) -> Result<Vec<(VerifiedSegment, u64)>> {
        let batches = &self.plan.repositories[self.repository_index].batches[self.batch_count..];
        for batch in batches
            .iter()
            .take_while(|batch| batch.global_start < global_index)
        {
            self.sign_batch(batch)?;
        }
        let (unverified, end_counts): (Vec<_>, Vec<_>) = self
            .pending
            .drain(..)
            .map(|(segment, key, count)| ((segment, key), count))
            .unzip();
        let (segments, error) = verify_batch(unverified);
        error.map_or(Ok(()), Err)?;
        for (offset, segment) in segments.iter().enumerate() {
            let outcome = self
                .state
                .append(&mut self.archive, vec![segment.clone()])?;
            outcome.rejection.map_or(Ok(()), Err)?;
            let end_count = end_counts[offset];
            if self.cuts.contains(&end_count) && end_counts.get(offset + 1) != Some(&end_count) {
                self.states.insert(end_count, Arc::new(self.state.clone()));
            }
        }
        Ok(segments.into_iter().zip(end_counts).collect())
    }

    /// Returns the generated repository.
    pub fn finish(self) -> GeneratedRepository {
        let last_written = self.origins.into_iter().filter_map(|entry| match entry {
            (Some(device_index), Origin::After(locator)) => Some((device_index as usize, locator)),
            _ => None,
        });
        GeneratedRepository {
            archive: Arc::new(self.archive),
            states: self.states,
            last_written: last_written.collect(),
        }
    }

    /// Signs one batch as one segment, or as several where it is too large or a prefix ends inside it.
    fn sign_batch(&mut self, batch: &Batch) -> Result<()> {
        self.batch_count += 1;
        let secret = batch
            .author_index
            .map_or(&self.creator, |index| {
                self.identities.get_secret(index as usize)
            })
            .clone();
        let repository = self.archive.get_repository();
        let (dependencies, mut depth) = self.list_seen_heads(batch.author_index);
        let mut builder =
            SegmentBuilder::new(repository, self.origins[&batch.author_index], dependencies);
        let mut finish_segment = |builder: &mut SegmentBuilder, end_count: u64| -> Result<()> {
            let next = SegmentBuilder::new(repository, builder.get_next_origin(), Vec::new());
            let segment =
                std::mem::replace(builder, next).finish(|message| secret.sign(message))?;
            self.pending
                .push((segment, secret.get_peer_key(), end_count));
            Ok(())
        };
        let mut update_bodies = VecDeque::new();
        for number in batch.start..batch.get_end() {
            if let Some(updates) = self
                .path_updates
                .as_mut()
                .filter(|_| update_bodies.is_empty())
            {
                // As `gannet apply` does, a run of updates shares one ciphertext.
                let count = MAX_BATCH_OPERATIONS.min((batch.get_end() - number) as usize);
                let (path_indexes, commits): (Vec<_>, Vec<_>) =
                    (0..count).map(|index| updates.draw_update(index)).unzip();
                update_bodies.extend(
                    path_indexes
                        .into_iter()
                        .zip(self.payloads.encrypt_batch(&builder, commits)),
                );
            }
            let (path_index, body) = update_bodies.pop_front().unwrap_or_else(|| {
                (
                    0,
                    self.payloads
                        .encrypt_changes(&builder, self.payloads.create_changes(number)),
                )
            });
            if !builder.is_empty() && (!builder.has_room(&body) || self.cuts.contains(&number)) {
                finish_segment(&mut builder, number)?;
            }
            let locator = builder.push(body)?;
            depth += 1;
            if let Some(updates) = &mut self.path_updates {
                updates
                    .versions
                    .insert(path_index, VersionRef::new(depth, &locator.id));
            }
            if number + 1 == batch.get_end() {
                self.origins
                    .insert(batch.author_index, Origin::After(locator));
                self.recent.push_back(BatchEnd {
                    ordinal: self.batch_count,
                    author_index: batch.author_index,
                    locator,
                    depth,
                });
            }
        }
        if self.recent.len() > 2 * UNSEEN_BATCH_COUNT + 1 {
            self.recent.pop_front();
        }
        finish_segment(&mut builder, batch.get_end())
    }

    /// Returns the heads of what the author of the current batch has seen, except its own, and the greatest depth.
    fn list_seen_heads(&self, author_index: Option<u32>) -> (Vec<Locator>, u64) {
        let unseen_count = if self.path_updates.is_some() {
            0
        } else {
            UNSEEN_BATCH_COUNT
        };
        let is_seen = |earlier: &BatchEnd, ordinal: usize, author_index: Option<u32>| {
            let is_known = earlier.ordinal == 0
                || earlier.ordinal + unseen_count < ordinal
                || earlier.author_index == author_index;
            earlier.ordinal < ordinal && is_known
        };
        let seen = self
            .recent
            .iter()
            .filter(|end| is_seen(end, self.batch_count, author_index));
        let is_head = |end: &&BatchEnd| {
            !seen
                .clone()
                .any(|later| is_seen(end, later.ordinal, later.author_index))
        };
        let heads = seen
            .clone()
            .filter(is_head)
            .filter(|end| end.author_index != author_index);
        let mut dependencies: Vec<Locator> = heads.map(|end| end.locator).collect();
        dependencies.sort_unstable();
        (dependencies, seen.map(|end| end.depth).max().unwrap_or(0))
    }
}

/// Returns the path of rank `path_index` in a history of path updates.
pub fn format_updated_path(path_index: usize) -> String {
    format!("directory{:03}/file{path_index:06}", path_index % 1000)
}

impl PathUpdates {
    /// Returns the path's index and the changes of the operation at `batch_index` of its batch.
    fn draw_update(&mut self, batch_index: usize) -> (usize, Vec<Change>) {
        let path_index = self.sampler.draw_index(&mut self.stream);
        let mut content = vec![0; PATH_UPDATE_BYTES];
        self.stream.fill_bytes(&mut content);
        let mut change = create_change(format_updated_path(path_index), content);
        change.supersedes.extend(
            self.versions
                .insert(path_index, VersionRef::for_unwritten(batch_index)),
        );
        (path_index, vec![change])
    }
}
