//! Generates signed histories with concurrent writers.

use std::collections::VecDeque;

use bytes::Bytes;
use ed25519_zebra::{SigningKey, VerificationKeyBytes};
use gannet_core::{
    BlockId, Body, Changes, DeviceKey, EpochId, Genesis, Grant, GrantId, HashedSegment, Locator,
    Origin, PeerKey, RepositoryId, RepositoryState, Role, SegmentBuilder, VerifiedSegment,
};
use rand::{Rng, RngExt, SeedableRng, rngs::SmallRng};

/// A new segment depends on the one this many segments before it, so the ones between are concurrent.
const DEPENDENCY_DISTANCE: usize = 4;

/// The writers of one repository. A clone continues the same logs differently, which forks them.
#[derive(Clone)]
pub struct Generator {
    pub repository: RepositoryId,
    /// The genesis and the grants.
    pub setup: Vec<VerifiedSegment>,
    pub rng: SmallRng,
    writers: Vec<(SigningKey, Origin)>,
    recent: VecDeque<Locator>,
}

impl Generator {
    pub fn new(seed: u64, writer_count: usize) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let creator = SigningKey::from(rng.random::<[u8; 32]>());
        let genesis = Genesis {
            nonce: rng.random(),
            creator: get_device_key(&creator),
            recovery: None,
            label: Bytes::new(),
        };
        let mut builder = SegmentBuilder::new(RepositoryId::ZERO, Origin::Genesis, Vec::new());
        builder.push(Body::Genesis(genesis.into())).unwrap();
        let repository = builder.get_repository();
        let mut setup = Vec::new();
        let mut writers = Vec::new();
        for _ in 0..writer_count {
            let key = SigningKey::from(rng.random::<[u8; 32]>());
            let grant = Grant {
                invitation: None,
                key: get_device_key(&key),
                role: Role::Writer,
                seals: Vec::new(),
                label: Bytes::new(),
            };
            let body = Body::Grant(grant.into());
            if !builder.has_room(&body) {
                let next = SegmentBuilder::new(repository, builder.get_next_origin(), Vec::new());
                setup.push(verify(sign(
                    std::mem::replace(&mut builder, next),
                    &creator,
                )));
            }
            writers.push((
                key,
                Origin::NewLog(GrantId(builder.push(body).unwrap().id.0)),
            ));
        }
        setup.push(verify(sign(builder, &creator)));
        Self {
            repository,
            setup,
            rng,
            writers,
            recent: VecDeque::new(),
        }
    }

    /// Makes each writer continue its log in `state`.
    pub fn resume(&mut self, state: &RepositoryState) {
        let mut branches: Vec<_> = state.iter_branches().collect();
        branches.sort_by_key(|(_, branch)| branch.last_position);
        for (key, origin) in &mut self.writers {
            let author = Some(get_device_key(key).signing);
            if let Some((_, branch)) = branches
                .iter()
                .find(|(index, _)| state.get_branch_author(*index) == author)
            {
                *origin = Origin::After(branch.tip);
            }
        }
        self.recent = branches
            .iter()
            .rev()
            .take(DEPENDENCY_DISTANCE)
            .map(|(_, branch)| branch.tip)
            .collect();
    }

    /// Returns `count` segments of one to four operations by random writers. Some name a root block.
    pub fn create_segments(&mut self, count: usize) -> Vec<VerifiedSegment> {
        let create_segment = |_| {
            let operation_count = self.rng.random_range(1..=4);
            let root_count = self.rng.random_range(0..=2);
            verify(self.create_signed(&vec![100; operation_count], root_count))
        };
        (0..count).map(create_segment).collect()
    }

    /// Returns a segment by a random writer with up to one operation per payload length, and its author.
    pub fn create_signed(
        &mut self,
        payload_lengths: &[usize],
        root_count: usize,
    ) -> (HashedSegment, PeerKey) {
        self.create_signed_with_roots(payload_lengths, root_count, &[])
    }

    /// Like [`Self::create_signed`], but the first operation also names `extra_roots`.
    pub fn create_signed_with_roots(
        &mut self,
        payload_lengths: &[usize],
        root_count: usize,
        extra_roots: &[BlockId],
    ) -> (HashedSegment, PeerKey) {
        let index = self.rng.random_range(0..self.writers.len());
        let (key, origin) = &mut self.writers[index];
        let dependency = if self.recent.len() == DEPENDENCY_DISTANCE {
            self.recent.pop_front()
        } else {
            None
        };
        let mut builder =
            SegmentBuilder::new(self.repository, *origin, dependency.into_iter().collect());
        let mut roots: Vec<_> = (0..root_count)
            .map(|_| BlockId(self.rng.random()))
            .collect();
        roots.extend(extra_roots);
        for &length in payload_lengths {
            let mut ciphertext = vec![0; length];
            self.rng.fill_bytes(&mut ciphertext);
            let body = Body::Changes(Changes {
                epoch: EpochId([7; 32]),
                roots: std::mem::take(&mut roots),
                ciphertext: ciphertext.into(),
            });
            if builder.has_room(&body) {
                builder.push(body).unwrap();
            }
        }
        *origin = builder.get_next_origin();
        let signed = sign(builder, key);
        self.recent.push_back(signed.0.get_last_locator());
        signed
    }
}

pub fn verify((segment, author): (HashedSegment, PeerKey)) -> VerifiedSegment {
    segment.verify(author).unwrap()
}

fn sign(builder: SegmentBuilder, key: &SigningKey) -> (HashedSegment, PeerKey) {
    (
        builder
            .finish(|message| key.sign(message).to_bytes())
            .unwrap(),
        get_device_key(key).signing,
    )
}

fn get_device_key(key: &SigningKey) -> DeviceKey {
    DeviceKey {
        signing: PeerKey(VerificationKeyBytes::from(key).into()),
        agreement: [9; 32],
        binding: None,
    }
}
