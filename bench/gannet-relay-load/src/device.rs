//! A device in memory. The members of a repository share the prefix of its history.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::Range,
    sync::Arc,
    time::SystemTime,
};

use ed25519_zebra::SigningKey;
use gannet_core::{
    Admission, BlockId, Body, BranchIndex, Checkpoint, History, Locator, Origin, PeerKey,
    RepositoryId, RepositoryPrefix, RepositoryState, Segment, SegmentBuilder, SegmentEntry,
    SegmentSink, SegmentSource, StorageError, VerifiedSegment, Write, WriteOutcome,
};
use gannet_memory::MemoryStorage;
use gannet_node::{
    blocks::BlockService,
    driver::{Node, PartyKind, Replica, WriteCallback},
};
use gannet_transport::Identity;
use parking_lot::{Mutex, RwLock};
use rayon::prelude::*;

use crate::fleet::{Roster, create_body, create_repository, derive_seed, sign_segment};

/// The most weighted segments that a device lacks in one repository.
const MAX_MISSING_SEGMENT_COUNT: usize = 512;

/// The microseconds from each commit to its arrival at a device of this process.
pub static DELIVERY_TIMES_US: Mutex<Vec<u64>> = Mutex::new(Vec::new());

pub struct Device {
    pub index: usize,
    /// The first is that of its own group.
    pub repositories: Vec<RepositoryId>,
    key: SigningKey,
    identity: Identity,
    history: Arc<DeviceHistory>,
}

struct DeviceHistory {
    views: RwLock<HashMap<RepositoryId, View>>,
    /// Only a later commit counts as a delivery.
    creation_time_us: u64,
}

struct View {
    initial_state: Arc<RepositoryState>,
    state: Arc<RepositoryState>,
    /// That of the device's next segment.
    origin: Origin,
    segments: Segments,
    checkpoint: Checkpoint,
}

/// The segments of one repository: a shared prefix, if there is a `base`, and later ones.
#[derive(Default)]
struct Segments {
    /// With the position up to which it counts.
    base: Option<(Arc<Segments>, u64)>,
    entries: Vec<SegmentEntry>,
    entry_indexes: BTreeMap<(BranchIndex, u64), usize>,
    /// By position.
    bodies: HashMap<u64, CompactSegment>,
    /// Whether `bodies` also has the prepared segments, which only a refill of the relay reads.
    keeps_prepared: bool,
}

/// A segment without its ciphertext, which follows from the time of each commit.
struct CompactSegment {
    segment: Segment,
    /// The arguments of [`create_body`]. If there are any, `segment` has no bodies.
    changes: Vec<(Vec<BlockId>, u64)>,
}

/// The prepared history of one repository.
pub struct Base {
    pub id: RepositoryId,
    segments: Arc<Segments>,
    /// The last state, and then those that lack 1, 2, 4 and more of the weighted segments.
    states: Vec<Arc<RepositoryState>>,
    origins: HashMap<usize, Origin>,
}

/// Returns the repositories of `devices` by index, each without its last `missing_segment_count` segments.
pub fn create_bases(
    roster: &Roster,
    devices: impl Iterator<Item = usize>,
    missing_segment_count: usize,
) -> HashMap<usize, Base> {
    let create_base = |index| {
        let repository = create_repository(roster, index, missing_segment_count);
        let mut segments = Segments {
            keeps_prepared: roster.fleet.weighted_operation_count == 0,
            ..Segments::default()
        };
        let (mut state, mut states) = (RepositoryState::new(repository.id), Vec::new());
        let mut remaining = repository.segments;
        let max_missing_count = repository.weighted_count.min(MAX_MISSING_SEGMENT_COUNT);
        let exponents = (0..max_missing_count.checked_ilog2().map_or(0, |log| log + 1)).rev();
        for missing_count in exponents.map(|exponent| 1 << exponent).chain([0]) {
            let part = Vec::from_iter(remaining.drain(..remaining.len() - missing_count));
            let outcome = state.append(&mut segments, part);
            assert!(outcome.is_ok_and(|outcome| outcome.rejection.is_none()));
            states.insert(0, Arc::new(state.clone()));
        }
        let base = Base {
            id: repository.id,
            segments: Arc::new(segments),
            states,
            origins: repository.origins,
        };
        (index, base)
    };
    let used = BTreeSet::from_iter(
        devices
            .flat_map(|device| &roster.memberships[device])
            .copied(),
    );
    used.into_par_iter().map(create_base).collect()
}

/// Creates the devices at `indexes`, which lack the last `missing_segment_count` segments of each repository.
pub fn create_devices(
    roster: &Roster,
    indexes: Range<usize>,
    missing_segment_count: usize,
) -> Vec<Device> {
    let bases = create_bases(roster, indexes.clone(), missing_segment_count);
    (indexes
        .into_par_iter()
        .map(|index| Device::new(roster, &bases, index, 0)))
    .collect()
}

pub fn get_unix_time_us() -> u64 {
    (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()).as_micros() as u64
}

impl Base {
    /// Returns the operation that was prepared last.
    pub fn get_last_locator(&self) -> Locator {
        let branches = self.states[0].get_branches().iter();
        (branches.max_by_key(|branch| branch.last_position))
            .expect("it has a genesis")
            .tip
    }

    /// Returns the state that lacks the number of operations nearest to `missing_operation_count`.
    fn select_state(&self, missing_operation_count: u64) -> &Arc<RepositoryState> {
        let count_operations = |state: &RepositoryState| state.get_totals().operation_count;
        let target_count =
            count_operations(&self.states[0]).saturating_sub(missing_operation_count);
        (self
            .states
            .iter()
            .min_by_key(|state| count_operations(state).abs_diff(target_count)))
        .expect("it has the last state")
    }
}

impl Device {
    /// Creates the device at `index`. It lacks about `missing_operation_count` weighted operations.
    pub fn new(
        roster: &Roster,
        bases: &HashMap<usize, Base>,
        index: usize,
        missing_operation_count: usize,
    ) -> Self {
        let memberships = &roster.memberships[index];
        let total_weight: f64 = memberships
            .iter()
            .map(|number| roster.weights[*number])
            .sum();
        let create_view = |number: &usize| {
            let (base, share) = (&bases[number], roster.weights[*number] / total_weight);
            let state = base.select_state((missing_operation_count as f64 * share) as u64);
            let view = View::new(base.segments.clone(), state.clone(), base.origins[&index]);
            (base.id, view)
        };
        Self {
            index,
            repositories: Vec::from_iter(memberships.iter().map(|number| bases[number].id)),
            key: roster.keys[index],
            identity: Identity::from_seed(&derive_seed("device", index)),
            history: Arc::new(DeviceHistory {
                views: RwLock::new(memberships.iter().map(create_view).collect()),
                creation_time_us: get_unix_time_us(),
            }),
        }
    }

    pub fn create_node(&self, blocks: Arc<MemoryStorage>) -> Node {
        let (kind, identity) = (PartyKind::Device, self.identity.clone());
        let node = Node::new(kind, identity, self.history.clone());
        node.with_blocks(BlockService::new(blocks, kind))
    }

    /// Commits one operation that names `roots` to the repository `id`.
    pub fn commit_operation(&self, id: RepositoryId, roots: Vec<BlockId>, time_us: u64) -> Locator {
        let mut views = self.history.views.write();
        let view = views.get_mut(&id).expect("it is a member");
        let own_branch = match view.origin {
            Origin::After(tip) => view.state.iter_log_branches(&tip.log).next(),
            _ => None,
        };
        let dependencies = (view.state).select_dependencies(own_branch.map(|(index, _)| index));
        let mut builder = SegmentBuilder::new(id, view.origin, dependencies);
        let locator = (builder.push(create_body(roots, time_us))).expect("the builder is empty");
        view.origin = builder.get_next_origin();
        let (segment, author) = sign_segment(builder, &self.key);
        let outcome = view.append(vec![segment.verify(author).expect("it was just signed")]);
        assert!(outcome.is_ok_and(|outcome| outcome.rejection.is_none()));
        locator
    }

    /// Returns whether it holds each of `locators` in the repository `id`.
    pub fn has_operations(
        &self,
        id: &RepositoryId,
        mut locators: impl Iterator<Item = Locator>,
    ) -> bool {
        let view = &self.history.views.read()[id];
        locators.all(|locator| matches!(view.state.locate(&view.segments, &locator), Ok(Some(_))))
    }

    /// Drops what it has received, so that its next sync pulls that again. It must not have committed.
    pub fn reset_history(&self) {
        for view in self.history.views.write().values_mut() {
            let (base, _) = view.segments.base.take().expect("a view has a base");
            *view = View::new(base, view.initial_state.clone(), view.origin);
        }
    }
}

impl View {
    /// Returns the view of a device that has completed a sync at `state` of `base`.
    fn new(base: Arc<Segments>, state: Arc<RepositoryState>, origin: Origin) -> Self {
        let cursor = state.get_totals().cursor;
        Self {
            initial_state: state.clone(),
            state,
            origin,
            segments: Segments {
                keeps_prepared: base.keeps_prepared,
                base: Some((base, cursor.position)),
                ..Segments::default()
            },
            checkpoint: Checkpoint {
                remote_cursor: cursor,
                local_cursor: cursor,
                ..Checkpoint::default()
            },
        }
    }

    fn append(&mut self, segments: Vec<VerifiedSegment>) -> Result<WriteOutcome, StorageError> {
        Arc::make_mut(&mut self.state).append(&mut self.segments, segments)
    }
}

impl CompactSegment {
    fn new(mut segment: Segment) -> Self {
        let describe_body =
            |body: &Body| Some((body.get_roots().to_vec(), read_commit_time_us(body)?));
        let changes: Option<Vec<_>> = segment.bodies.iter().map(describe_body).collect();
        if changes.is_some() {
            segment.bodies = Vec::new();
        }
        Self {
            segment,
            changes: changes.unwrap_or_default(),
        }
    }

    fn expand_bodies(&self) -> Segment {
        let mut segment = self.segment.clone();
        let changes = self.changes.iter().cloned();
        (segment.bodies).extend(changes.map(|(roots, time_us)| create_body(roots, time_us)));
        segment
    }
}

impl Segments {
    fn list_entries(&self, after: u64, limit: usize) -> Vec<SegmentEntry> {
        let shared = (self.base.as_ref()).map_or(&[][..], |(base, position)| {
            &base.entries[..*position as usize]
        });
        let entries = shared.iter().chain(&self.entries).skip(after as usize);
        entries.take(limit).copied().collect()
    }

    fn find_own_entry(&self, branch: BranchIndex, sequence: u64) -> Option<SegmentEntry> {
        let mut indexes = (self.entry_indexes).range((branch, sequence)..=(branch, u64::MAX));
        Some(self.entries[*indexes.next()?.1])
    }
}

impl SegmentSource for Segments {
    fn find_entry(
        &self,
        _: &RepositoryId,
        branch: BranchIndex,
        sequence: u64,
    ) -> Result<Option<SegmentEntry>, StorageError> {
        let shared = self.base.as_ref().and_then(|(base, position)| {
            (base.find_own_entry(branch, sequence)).filter(|entry| entry.position <= *position)
        });
        Ok(shared.or_else(|| self.find_own_entry(branch, sequence)))
    }

    fn read_segments(
        &self,
        _: &RepositoryId,
        entries: &[SegmentEntry],
    ) -> Result<Vec<Segment>, StorageError> {
        let read_segment = |entry: &SegmentEntry| {
            let bodies = match &self.base {
                Some((base, position)) if entry.position <= *position => &base.bodies,
                _ => &self.bodies,
            };
            (bodies
                .get(&entry.position)
                .map(CompactSegment::expand_bodies))
            .ok_or_else(|| StorageError::new("the generator has not kept this segment"))
        };
        entries.iter().map(read_segment).collect()
    }
}

impl SegmentSink for Segments {
    fn insert(&mut self, _: &RepositoryId, admission: Admission) -> Result<(), StorageError> {
        let entry = admission.entry;
        (self.entry_indexes).insert((entry.branch, entry.last_sequence), self.entries.len());
        self.entries.push(entry);
        let segment = admission.segment.into_segment();
        if self.keeps_prepared || segment.bodies.last().and_then(read_commit_time_us) > Some(0) {
            (self.bodies).insert(entry.position, CompactSegment::new(segment));
        }
        Ok(())
    }
}

impl SegmentSource for DeviceHistory {
    fn find_entry(
        &self,
        repository: &RepositoryId,
        branch: BranchIndex,
        sequence: u64,
    ) -> Result<Option<SegmentEntry>, StorageError> {
        (self.views.read()[repository].segments).find_entry(repository, branch, sequence)
    }

    fn read_segments(
        &self,
        repository: &RepositoryId,
        entries: &[SegmentEntry],
    ) -> Result<Vec<Segment>, StorageError> {
        (self.views.read()[repository].segments).read_segments(repository, entries)
    }
}

impl History for DeviceHistory {
    fn get_state(
        &self,
        repository: &RepositoryId,
    ) -> Result<Option<Arc<RepositoryState>>, StorageError> {
        Ok(self
            .views
            .read()
            .get(repository)
            .map(|view| view.state.clone()))
    }

    fn find_repository(
        &self,
        prefix: &RepositoryPrefix,
    ) -> Result<Option<RepositoryId>, StorageError> {
        Ok((self.views.read().keys().copied()).find(|id| id.get_prefix() == *prefix))
    }

    fn list_entries(
        &self,
        repository: &RepositoryId,
        after: u64,
        limit: usize,
    ) -> Result<Vec<SegmentEntry>, StorageError> {
        Ok((self.views.read()[repository].segments).list_entries(after, limit))
    }
}

impl Replica for DeviceHistory {
    fn submit_writes(&self, writes: Vec<Write>, on_complete: WriteCallback) {
        let apply_write = |write| {
            let (Write::Append { repository, .. } | Write::Checkpoint { repository, .. }) = &write;
            let mut views = self.views.write();
            let view = views.get_mut(repository).expect("it is a member");
            match write {
                Write::Append { segments, .. } => {
                    let times = segments
                        .iter()
                        .filter_map(|segment| measure_delivery_us(segment, self.creation_time_us));
                    DELIVERY_TIMES_US.lock().extend(times);
                    view.append(segments)
                }
                Write::Checkpoint { checkpoint, .. } => {
                    view.checkpoint = checkpoint;
                    Ok(WriteOutcome::default())
                }
            }
        };
        on_complete(writes.into_iter().map(apply_write).collect());
    }

    fn get_checkpoint(
        &self,
        _remote: &PeerKey,
        repository: &RepositoryId,
    ) -> Result<Checkpoint, StorageError> {
        Ok(self.views.read()[repository].checkpoint.clone())
    }

    fn list_repositories(&self) -> Result<Vec<RepositoryId>, StorageError> {
        Ok(self.views.read().keys().copied().collect())
    }

    fn is_in_memory(&self) -> bool {
        true
    }
}

/// Returns the age of `segment`, if it was committed after `min_time_us`.
fn measure_delivery_us(segment: &VerifiedSegment, min_time_us: u64) -> Option<u64> {
    let time_us = read_commit_time_us(&segment.get_segment().bodies[0])?;
    (time_us > min_time_us).then(|| get_unix_time_us().saturating_sub(time_us))
}

/// Returns 0 for an operation of the prepared history.
fn read_commit_time_us(body: &Body) -> Option<u64> {
    let Body::Changes(changes) = body else {
        return None;
    };
    Some(u64::from_le_bytes(*changes.ciphertext.first_chunk()?))
}
