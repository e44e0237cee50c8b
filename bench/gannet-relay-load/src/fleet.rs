//! Derives keys, histories and files from a [`Fleet`], so that every process computes the same ones.

use std::{collections::HashMap, path::Path};

use anyhow::Result;
use bytes::Bytes;
use ed25519_zebra::{SigningKey, VerificationKeyBytes};
use gannet_core::{
    BlockId, Body, Changes, DeviceKey, EpochId, Genesis, Grant, GrantId, HashedSegment, Origin,
    PeerKey, RepositoryId, Role, SegmentBuilder, VerifiedSegment, Write,
    block::VerifiedBlock,
    transfer::{BlockStorage, Root, TransferBatch},
    verify_batch,
};
use gannet_memory::build_plain_tree;
use gannet_store::{BlockStore, BlockStoreOptions, Store};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::scenario::Fleet;

pub const OPERATION_BYTES: usize = 300;
/// The ciphertext of every prepared operation.
static PREPARED_CIPHERTEXT: [u8; OPERATION_BYTES] = [0; OPERATION_BYTES];
/// The keys that write the weighted operations in turn. They never connect, so a device can lack any of those.
const AUTHOR_COUNT: usize = 4;
const WEIGHTED_SEGMENT_OPERATIONS: [usize; 2] = [1, 64];
const BLOCK_BYTES: usize = 256 * 1024;
const BATCH_BYTES: usize = 4 << 20;
const MANIFEST_LINK_COUNT: usize = 1024;

/// The blocks of one file. The last is its root.
pub type File = Vec<VerifiedBlock>;

/// Who is a member of which repository.
pub struct Roster {
    pub fleet: Fleet,
    /// Of the devices, and then of the authors.
    pub keys: Vec<SigningKey>,
    /// By device, the indexes of its repositories.
    pub memberships: Vec<Vec<usize>>,
    /// By repository, the indexes of its devices.
    members: Vec<Vec<usize>>,
    /// By repository. They sum to 1.
    pub weights: Vec<f64>,
    /// Those that the relay holds in each repository.
    pub files: Vec<File>,
}

pub struct Repository {
    pub id: RepositoryId,
    /// The leading `segments` that hold the genesis and the grants.
    setup_count: usize,
    /// The trailing `segments` that hold the weighted operations.
    pub weighted_count: usize,
    pub segments: Vec<VerifiedSegment>,
    /// By device index, the origin of its next segment.
    pub origins: HashMap<usize, Origin>,
}

pub fn derive_seed(label: &str, index: usize) -> [u8; 32] {
    blake3::derive_key(label, &index.to_le_bytes())
}

pub fn create_generator(label: &str, index: usize) -> ChaCha8Rng {
    ChaCha8Rng::from_seed(derive_seed(label, index))
}

/// Draws an integer from `min` to `max`, such that the logarithm of its successor is uniform.
pub fn draw_logarithmic(generator: &mut ChaCha8Rng, [min, max]: [usize; 2]) -> usize {
    let ratio = (max as f64 + 2.0) / (min as f64 + 1.0);
    let successor = (min as f64 + 1.0) * ratio.powf(generator.random());
    (successor as usize - 1).min(max)
}

impl Roster {
    pub fn new(fleet: Fleet) -> Self {
        let (device_count, repository_count) = (fleet.count_devices(), fleet.repository_count);
        let ranks = 1..=repository_count;
        let mut weights =
            Vec::from_iter(ranks.map(|rank| (rank as f64).powf(-fleet.repository_skew)));
        let total_weight: f64 = weights.iter().sum();
        weights
            .iter_mut()
            .for_each(|weight| *weight /= total_weight);
        let cumulative_weights = Vec::from_iter(weights.iter().scan(0.0, |sum, weight| {
            *sum += weight;
            Some(*sum)
        }));
        let list_memberships = |device: usize| {
            let offsets = 0..fleet.repositories_per_device;
            let first = device / fleet.group_size;
            let mut indexes =
                Vec::from_iter(offsets.map(|offset| (first + offset) % repository_count));
            let generator = &mut create_generator("memberships", device);
            for _ in 0..draw_logarithmic(generator, fleet.weighted_repositories_per_device) {
                let draw: f64 = generator.random();
                let index =
                    cumulative_weights.partition_point(|sum| *sum < draw) % repository_count;
                indexes.extend((!indexes.contains(&index)).then_some(index));
            }
            indexes
        };
        let memberships: Vec<_> = (0..device_count)
            .into_par_iter()
            .map(list_memberships)
            .collect();
        let mut members = vec![Vec::new(); repository_count];
        for (device, indexes) in memberships.iter().enumerate() {
            indexes
                .iter()
                .for_each(|index| members[*index].push(device));
        }
        let key_indexes = (0..device_count + AUTHOR_COUNT).into_par_iter();
        Self {
            keys: (key_indexes.map(|index| SigningKey::from(derive_seed("device", index))))
                .collect(),
            files: create_files(fleet.file_bytes, "file", fleet.file_count),
            fleet,
            memberships,
            members,
            weights,
        }
    }
}

pub fn sign_segment(builder: SegmentBuilder, key: &SigningKey) -> (HashedSegment, PeerKey) {
    let segment = builder.finish(|message| key.sign(message).to_bytes());
    (segment.expect("it has an operation"), get_peer_key(key))
}

/// Returns a body whose ciphertext starts with `time_us`.
pub fn create_body(roots: Vec<BlockId>, time_us: u64) -> Body {
    let ciphertext = match time_us {
        0 => Bytes::from_static(&PREPARED_CIPHERTEXT),
        _ => [&time_us.to_le_bytes(), &PREPARED_CIPHERTEXT[8..]]
            .concat()
            .into(),
    };
    Body::Changes(Changes {
        epoch: EpochId([7; 32]),
        roots,
        ciphertext,
    })
}

/// Returns `count` incompressible files that differ from those of another `label`.
pub fn create_files(file_bytes: [usize; 2], label: &str, count: usize) -> Vec<File> {
    let indexes = (0..count).into_par_iter();
    (indexes.map(|index| create_file(file_bytes, label, index))).collect()
}

pub fn create_file([min_bytes, max_bytes]: [usize; 2], label: &str, index: usize) -> File {
    let seed = derive_seed(label, index);
    let draw = u32::from_le_bytes(std::array::from_fn(|byte| seed[byte])) as usize;
    let mut bytes = vec![0; min_bytes + draw % (max_bytes - min_bytes + 1)];
    (blake3::Hasher::new_keyed(&seed).finalize_xof()).fill(&mut bytes);
    // The first byte of a block is its kind.
    bytes.chunks_mut(BLOCK_BYTES).for_each(|chunk| chunk[0] = 1);
    build_plain_tree(
        bytes.chunks(BLOCK_BYTES).map(<[u8]>::to_vec),
        MANIFEST_LINK_COUNT,
    )
}

pub fn get_root(file: &File) -> Root {
    Root {
        id: file.last().expect("a file has a root").get_id(),
        tree_bytes: file.iter().map(|block| block.as_bytes().len() as u64).sum(),
        block_count: file.len() as u64,
    }
}

/// Returns the batch that stores `file` in `repository`.
pub fn create_file_batch(repository: RepositoryId, file: &File) -> TransferBatch {
    TransferBatch {
        blocks: Vec::from_iter(file.iter().map(|block| (repository, block.clone()))),
        roots: vec![(repository, get_root(file))],
        ..TransferBatch::default()
    }
}

/// Returns the repository at `index` without its last `missing_segment_count` segments.
pub fn create_repository(
    roster: &Roster,
    index: usize,
    missing_segment_count: usize,
) -> Repository {
    let Roster { fleet, keys, .. } = roster;
    let creator = SigningKey::from(derive_seed("creator", index));
    let genesis = Genesis {
        nonce: std::array::from_fn(|_| 1),
        creator: get_device_key(&creator),
        recovery: None,
        label: Bytes::new(),
    };
    let mut builder = SegmentBuilder::new(RepositoryId::ZERO, Origin::Genesis, Vec::new());
    (builder.push(Body::Genesis(genesis.into()))).expect("the builder is empty");
    let id = builder.get_repository();
    let members = &roster.members[index];
    // The author and the number of operations of each segment.
    let turns = members.iter().cycle().take(fleet.segment_count);
    let mut plan = Vec::from_iter(turns.map(|member| (*member, fleet.operations_per_segment)));
    let mut authors = 0..0;
    if fleet.weighted_operation_count > 0 {
        authors = fleet.count_devices()..keys.len();
        // Every member has a log.
        plan.extend(members.iter().skip(plan.len()).map(|member| (*member, 1)));
    }
    let unweighted_count = plan.len();
    let generator = &mut create_generator("history", index);
    let mut remaining_count =
        (fleet.weighted_operation_count as f64 * roster.weights[index]) as usize;
    while remaining_count > 0 {
        let count = draw_logarithmic(generator, WEIGHTED_SEGMENT_OPERATIONS).min(remaining_count);
        plan.push((authors.start + plan.len() % AUTHOR_COUNT, count));
        remaining_count -= count;
    }
    plan.truncate(plan.len() - missing_segment_count);
    let (mut signed, mut origins) = (Vec::new(), HashMap::new());
    for member in members.iter().copied().chain(authors) {
        let grant = Grant {
            invitation: None,
            key: get_device_key(&keys[member]),
            role: Role::Writer,
            seals: Vec::new(),
            label: Bytes::new(),
        };
        let body = Body::Grant(grant.into());
        if !builder.has_room(&body) {
            let next = SegmentBuilder::new(id, builder.get_next_origin(), Vec::new());
            signed.push(sign_segment(
                std::mem::replace(&mut builder, next),
                &creator,
            ));
        }
        let locator = builder.push(body).expect("the builder has room");
        origins.insert(member, Origin::NewLog(GrantId(locator.id.0)));
    }
    signed.push(sign_segment(builder, &creator));
    let setup_count = signed.len();
    for (number, &(member, operation_count)) in plan.iter().enumerate() {
        let previous = signed[signed.len() - 1].0.get_last_locator();
        let is_own = origins[&member] == Origin::After(previous);
        let dependencies = Vec::from_iter((!is_own).then_some(previous));
        let mut builder = SegmentBuilder::new(id, origins[&member], dependencies);
        let mut roots = Vec::from_iter(roster.files.get(number).map(|file| get_root(file).id));
        for _ in 0..operation_count {
            (builder.push(create_body(std::mem::take(&mut roots), 0)))
                .expect("operations_per_segment fits one segment");
        }
        origins.insert(member, builder.get_next_origin());
        signed.push(sign_segment(builder, &keys[member]));
    }
    let (segments, error) = verify_batch(signed);
    assert!(error.is_none(), "{error:?}");
    Repository {
        id,
        setup_count,
        weighted_count: plan.len().saturating_sub(unweighted_count),
        segments,
        origins,
    }
}

/// Writes a relay's store. Repositories are interleaved in its log, as on a relay that has served them all.
pub fn write_store(roster: &Roster, directory: &Path) -> Result<()> {
    let mut repositories: Vec<_> = (0..roster.fleet.repository_count)
        .into_par_iter()
        .map(|index| create_repository(roster, index, 0))
        .collect();
    repositories.sort_by_key(|repository| repository.id);
    let ids = Vec::from_iter(repositories.iter().map(|repository| repository.id));
    let mut writes = Vec::new();
    for repository in repositories {
        let history_count = repository.segments.len() - repository.setup_count;
        for (number, segment) in repository.segments.into_iter().enumerate() {
            let age = (number + 1).saturating_sub(repository.setup_count) as f64;
            let write = Write::Append {
                repository: repository.id,
                segments: vec![segment],
            };
            writes.push((age / history_count.max(1) as f64, write));
        }
    }
    writes.par_sort_by(|first, second| first.0.total_cmp(&second.0));
    std::fs::create_dir_all(directory)?;
    Store::open(directory)?.load(writes.into_iter().map(|(_, write)| write))?;
    let blocks = BlockStore::open(directory, BlockStoreOptions::default())?;
    for file in &roster.files {
        let file_count = BATCH_BYTES.div_ceil(get_root(file).tree_bytes as usize);
        for ids in ids.chunks(file_count) {
            let mut batch = TransferBatch::default();
            for part in ids.iter().map(|id| create_file_batch(*id, file)) {
                batch.blocks.extend(part.blocks);
                batch.roots.extend(part.roots);
            }
            blocks.write_batch(&batch)?;
        }
    }
    Ok(())
}

fn get_peer_key(key: &SigningKey) -> PeerKey {
    PeerKey(VerificationKeyBytes::from(key).into())
}

fn get_device_key(key: &SigningKey) -> DeviceKey {
    DeviceKey {
        signing: get_peer_key(key),
        agreement: [9; 32],
        binding: None,
    }
}
