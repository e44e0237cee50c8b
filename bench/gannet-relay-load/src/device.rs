//! A device in memory. The members of a repository share the prefix of its history.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::Range,
    sync::Arc,
    time::SystemTime,
};

use ed25519_zebra::SigningKey;
use gannet_core::{
    Admission, BlockId, Body, BranchIndex, Checkpoint, History, MemoryHistory, Origin, PeerKey,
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

use crate::{
    fleet::{File, create_body, create_repository, derive_device_keys, derive_seed, sign_segment},
    scenario::Fleet,
};

/// The microseconds from each commit to its arrival at a device of this process.
pub static DELIVERY_TIMES_US: Mutex<Vec<u64>> = Mutex::new(Vec::new());

pub struct Device {
    pub index: usize,
    /// It commits to the first.
    pub repositories: Vec<RepositoryId>,
    key: SigningKey,
    identity: Identity,
    origin: Origin,
    history: Arc<DeviceHistory>,
}

struct DeviceHistory(RwLock<HashMap<RepositoryId, View>>);

struct View {
    state: Arc<RepositoryState>,
    segments: Segments,
    checkpoint: Checkpoint,
}

/// A shared prefix of one repository, and one device's later segments.
struct Segments {
    base: Arc<MemoryHistory>,
    base_position: u64,
    later: Vec<(SegmentEntry, Segment)>,
    later_indexes: BTreeMap<(BranchIndex, u64), usize>,
}

/// Creates the devices at `indexes`, which lack the last `missing_segment_count` segments of each repository.
pub fn create_devices(
    fleet: &Fleet,
    files: &[File],
    indexes: Range<usize>,
    missing_segment_count: usize,
) -> Vec<Device> {
    let keys = derive_device_keys(fleet);
    let list_memberships = |device: usize| {
        let offsets = 0..fleet.repositories_per_device;
        offsets.map(move |offset| (device / fleet.group_size + offset) % fleet.repository_count)
    };
    let create_base = |index| {
        let segment_count = fleet.segment_count - missing_segment_count;
        let repository = create_repository(fleet, index, &keys, files, segment_count);
        let mut history = MemoryHistory::default();
        let outcome = history.append(repository.id, repository.segments);
        assert!(outcome.is_ok_and(|outcome| outcome.rejection.is_none()));
        let base = (repository.id, Arc::new(history), repository.origins);
        (index, base)
    };
    let used = BTreeSet::from_iter(indexes.clone().flat_map(list_memberships));
    let bases: HashMap<_, _> = used.into_par_iter().map(create_base).collect();
    let create_device = |index: usize| {
        let views = list_memberships(index).map(|number| {
            let (id, base, _) = &bases[&number];
            (*id, View::new(id, base.clone()))
        });
        Device {
            index,
            repositories: Vec::from_iter(list_memberships(index).map(|number| bases[&number].0)),
            key: keys[index],
            identity: Identity::from_seed(&derive_seed("device", index)),
            origin: bases[&(index / fleet.group_size)].2[&index],
            history: Arc::new(DeviceHistory(RwLock::new(views.collect()))),
        }
    };
    indexes.into_par_iter().map(create_device).collect()
}

fn get_unix_time_us() -> u64 {
    (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()).as_micros() as u64
}

impl Device {
    pub fn create_node(&self, blocks: Arc<MemoryStorage>) -> Arc<Node> {
        let (kind, identity) = (PartyKind::Device, self.identity.clone());
        let node = Node::new(kind, identity, self.history.clone());
        Arc::new(node.with_blocks(BlockService::new(blocks, kind)))
    }

    /// Commits one operation that names `roots`.
    pub fn commit_operation(&mut self, roots: Vec<BlockId>) {
        let (id, mut views) = (self.repositories[0], self.history.0.write());
        let view = views.get_mut(&id).expect("it is a member");
        let own_branch = match self.origin {
            Origin::After(tip) => view.state.iter_log_branches(&tip.log).next(),
            _ => None,
        };
        let dependencies = (view.state).select_dependencies(own_branch.map(|(index, _)| index));
        let mut builder = SegmentBuilder::new(id, self.origin, dependencies);
        (builder.push(create_body(roots, get_unix_time_us()))).expect("the builder is empty");
        self.origin = builder.get_next_origin();
        let (segment, author) = sign_segment(builder, &self.key);
        let outcome = view.append(vec![segment.verify(author).expect("it was just signed")]);
        assert!(outcome.is_ok_and(|outcome| outcome.rejection.is_none()));
    }

    /// Drops what it has received, so that its next sync pulls that again. It must not have committed.
    pub fn reset_history(&self) {
        for (id, view) in self.history.0.write().iter_mut() {
            *view = View::new(id, view.segments.base.clone());
        }
    }
}

impl View {
    /// Returns the view of a device that has completed a sync at the end of `base`.
    fn new(id: &RepositoryId, base: Arc<MemoryHistory>) -> Self {
        let state = base.get_state_or_empty(id).expect("memory does not fail");
        let cursor = state.get_totals().cursor;
        Self {
            state,
            segments: Segments {
                base,
                base_position: cursor.position,
                later: Vec::new(),
                later_indexes: BTreeMap::new(),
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

impl SegmentSource for Segments {
    fn find_entry(
        &self,
        repository: &RepositoryId,
        branch: BranchIndex,
        sequence: u64,
    ) -> Result<Option<SegmentEntry>, StorageError> {
        let mut later = (self.later_indexes).range((branch, sequence)..=(branch, u64::MAX));
        let find_later = || Some(self.later[*later.next()?.1].0);
        Ok((self.base.find_entry(repository, branch, sequence)?).or_else(find_later))
    }

    fn read_segments(
        &self,
        repository: &RepositoryId,
        entries: &[SegmentEntry],
    ) -> Result<Vec<Segment>, StorageError> {
        let read = |entry: &SegmentEntry| match entry.position.checked_sub(self.base_position + 1) {
            None => Ok(self.base.read_segments(repository, &[*entry])?.remove(0)),
            Some(index) => Ok(self.later[index as usize].1.clone()),
        };
        entries.iter().map(read).collect()
    }
}

impl SegmentSink for Segments {
    fn insert(&mut self, _: &RepositoryId, admission: Admission) -> Result<(), StorageError> {
        let entry = admission.entry;
        (self.later_indexes).insert((entry.branch, entry.last_sequence), self.later.len());
        self.later.push((entry, admission.segment.into_segment()));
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
        (self.0.read()[repository].segments).find_entry(repository, branch, sequence)
    }

    fn read_segments(
        &self,
        repository: &RepositoryId,
        entries: &[SegmentEntry],
    ) -> Result<Vec<Segment>, StorageError> {
        (self.0.read()[repository].segments).read_segments(repository, entries)
    }
}

impl History for DeviceHistory {
    fn get_state(
        &self,
        repository: &RepositoryId,
    ) -> Result<Option<Arc<RepositoryState>>, StorageError> {
        Ok(self.0.read().get(repository).map(|view| view.state.clone()))
    }

    fn find_repository(
        &self,
        prefix: &RepositoryPrefix,
    ) -> Result<Option<RepositoryId>, StorageError> {
        Ok((self.0.read().keys().copied()).find(|id| id.get_prefix() == *prefix))
    }

    fn list_entries(
        &self,
        repository: &RepositoryId,
        after: u64,
        limit: usize,
    ) -> Result<Vec<SegmentEntry>, StorageError> {
        let segments = &self.0.read()[repository].segments;
        let mut entries = match after < segments.base_position {
            true => segments.base.list_entries(repository, after, limit)?,
            false => Vec::new(),
        };
        let skipped_count = after.saturating_sub(segments.base_position) as usize;
        let later = segments.later.iter().skip(skipped_count);
        entries.extend(later.take(limit - entries.len()).map(|(entry, _)| *entry));
        Ok(entries)
    }
}

impl Replica for DeviceHistory {
    fn submit_writes(&self, writes: Vec<Write>, on_complete: WriteCallback) {
        let apply_write = |write| {
            let (Write::Append { repository, .. } | Write::Checkpoint { repository, .. }) = &write;
            let mut views = self.0.write();
            let view = views.get_mut(repository).expect("it is a member");
            match write {
                Write::Append { segments, .. } => {
                    let times = segments.iter().filter_map(measure_delivery_us);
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
        Ok(self.0.read()[repository].checkpoint.clone())
    }

    fn list_repositories(&self) -> Result<Vec<RepositoryId>, StorageError> {
        Ok(self.0.read().keys().copied().collect())
    }

    fn is_in_memory(&self) -> bool {
        true
    }
}

/// Returns the age of `segment`, unless it is part of the prepared history.
fn measure_delivery_us(segment: &VerifiedSegment) -> Option<u64> {
    let Body::Changes(changes) = &segment.get_segment().bodies[0] else {
        return None;
    };
    let time_us = u64::from_le_bytes(*changes.ciphertext.first_chunk()?);
    (time_us > 0).then(|| get_unix_time_us().saturating_sub(time_us))
}
