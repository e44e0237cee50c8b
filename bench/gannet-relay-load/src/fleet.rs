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
use rayon::prelude::*;

use crate::scenario::Fleet;

const OPERATION_BYTES: usize = 300;
const BLOCK_BYTES: usize = 256 * 1024;
const MANIFEST_LINK_COUNT: usize = 1024;

/// The blocks of one file. The last is its root.
pub type File = Vec<VerifiedBlock>;

pub struct Repository {
    pub id: RepositoryId,
    /// The leading `segments` that hold the genesis and the grants.
    setup_count: usize,
    pub segments: Vec<VerifiedSegment>,
    /// By device index, the origin of its next segment.
    pub origins: HashMap<usize, Origin>,
}

pub fn derive_seed(label: &str, index: usize) -> [u8; 32] {
    blake3::derive_key(label, &index.to_le_bytes())
}

pub fn derive_device_keys(fleet: &Fleet) -> Vec<SigningKey> {
    let indexes = (0..fleet.count_devices()).into_par_iter();
    (indexes.map(|index| SigningKey::from(derive_seed("device", index)))).collect()
}

pub fn sign_segment(builder: SegmentBuilder, key: &SigningKey) -> (HashedSegment, PeerKey) {
    let segment = builder.finish(|message| key.sign(message).to_bytes());
    (segment.expect("it has an operation"), get_peer_key(key))
}

/// Returns a body whose ciphertext starts with `time_us`.
pub fn create_body(roots: Vec<BlockId>, time_us: u64) -> Body {
    let mut ciphertext = vec![7; OPERATION_BYTES];
    ciphertext[..8].copy_from_slice(&time_us.to_le_bytes());
    Body::Changes(Changes {
        epoch: EpochId([7; 32]),
        roots,
        ciphertext: ciphertext.into(),
    })
}

/// Returns `count` incompressible files that differ from those of another `label`.
pub fn create_files(fleet: &Fleet, label: &str, count: usize) -> Vec<File> {
    let [min_bytes, max_bytes] = fleet.file_bytes;
    let create_file = |index| {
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
    };
    (0..count).into_par_iter().map(create_file).collect()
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

/// Returns the repository at `index` with its first `segment_count` segments, which its members write in turn.
pub fn create_repository(
    fleet: &Fleet,
    index: usize,
    keys: &[SigningKey],
    files: &[File],
    segment_count: usize,
) -> Repository {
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
    let members = Vec::from_iter((0..fleet.repositories_per_device).flat_map(|offset| {
        let group = (index + fleet.repository_count - offset) % fleet.repository_count;
        group * fleet.group_size..(group + 1) * fleet.group_size
    }));
    let (mut signed, mut origins) = (Vec::new(), HashMap::new());
    for &member in &members {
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
    for number in 0..segment_count {
        let member = members[number % members.len()];
        let previous = signed[signed.len() - 1].0.get_last_locator();
        let is_own = origins[&member] == Origin::After(previous);
        let dependencies = Vec::from_iter((!is_own).then_some(previous));
        let mut builder = SegmentBuilder::new(id, origins[&member], dependencies);
        let mut roots = Vec::from_iter(files.get(number).map(|file| get_root(file).id));
        for _ in 0..fleet.operations_per_segment {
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
        segments,
        origins,
    }
}

/// Writes a relay's store. Repositories are interleaved in its log, as on a relay that has served them all.
pub fn write_store(fleet: &Fleet, directory: &Path) -> Result<()> {
    let keys = derive_device_keys(fleet);
    let files = create_files(fleet, "file", fleet.file_count);
    let mut repositories: Vec<_> = (0..fleet.repository_count)
        .into_par_iter()
        .map(|index| create_repository(fleet, index, &keys, &files, fleet.segment_count))
        .collect();
    repositories.sort_by_key(|repository| repository.id);
    let setup = repositories.iter().map(|repository| Write::Append {
        repository: repository.id,
        segments: repository.segments[..repository.setup_count].to_vec(),
    });
    let history = (0..fleet.segment_count).flat_map(|number| {
        repositories.iter().map(move |repository| Write::Append {
            repository: repository.id,
            segments: vec![repository.segments[repository.setup_count + number].clone()],
        })
    });
    std::fs::create_dir_all(directory)?;
    Store::open(directory)?.load(setup.chain(history))?;
    let blocks = BlockStore::open(directory, BlockStoreOptions::default())?;
    for file in &files {
        for repository in &repositories {
            blocks.write_batch(&create_file_batch(repository.id, file))?;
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
