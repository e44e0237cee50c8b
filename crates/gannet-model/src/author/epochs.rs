//! Which epoch a writer may use, and which members lack a key.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
};

use gannet_core::{
    Body, DeviceKey, EpochId, Extension, GrantId, History, Keys, MAX_SEGMENT_BODY_BYTES,
    OperationId, PeerKey, RepositoryState, Role,
};
use rand::CryptoRng;

use super::recipients::Recipients;
use crate::{
    EpochKey, Keyring, Result,
    keyring::SealReader,
    kinds::KEY_BINDING,
    member::{find_active_grant, iter_grants, list_former_keys},
};

/// The most seals that one commit shares with members that lack them. Later commits share the rest.
pub const MAX_SHARED_SEALS_PER_COMMIT: usize = 4096;
/// The most seals in one operation. Each takes 113 bytes.
pub(super) const MAX_SEALS_PER_OPERATION: usize = MAX_SEGMENT_BODY_BYTES / 128;

/// What the membership operations say about epochs. Computing it reads every seal.
#[derive(Clone, Debug)]
pub(super) struct EpochPlan {
    /// The key of each current recipient, highest rank first.
    pub members: Vec<DeviceKey>,
    /// The epochs that an effective operation started and only current recipients hold, newest first.
    pub usable_epochs: Vec<EpochId>,
    /// Whether this device's key is an organization's key whose successor is revealed.
    pub is_former_key: bool,
    /// For each epoch, the indexes in `members` of those to which no reliable operation seals it.
    missing_seals: Vec<(EpochId, Vec<usize>)>,
    needs_own_binding: bool,
}

/// Records that a device had no key to share under one membership, so that a commit reads no other seals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EpochCheckpoint {
    /// The epoch for new operations, or zero if none was usable.
    pub epoch: EpochId,
    /// Covers `epoch`, the membership operations and the expired invitations.
    pub digest: [u8; 32],
}

struct EpochFacts {
    start: Option<(u64, OperationId)>,
    has_excluded_holder: bool,
    /// By index in [`Recipients::keys`].
    has_seal: Vec<bool>,
}

impl EpochCheckpoint {
    pub(super) fn new(state: &RepositoryState, now_s: u64, epoch: EpochId) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("gannet 2 epoch checkpoint");
        let expired_count = state.get_membership().count_expired_invitations(now_s) as u64;
        hasher.update(&epoch.0).update(&expired_count.to_le_bytes());
        for record in state.get_membership_records() {
            hasher.update(&record.locator.id.0);
        }
        Self {
            epoch,
            digest: hasher.finalize().into(),
        }
    }

    /// Returns whether it still describes `state` at the time `now_s`.
    pub fn is_current(&self, state: &RepositoryState, now_s: u64) -> bool {
        *self == Self::new(state, now_s, self.epoch)
    }
}

impl EpochPlan {
    pub fn new(
        history: &dyn History,
        state: &RepositoryState,
        own_key: &DeviceKey,
        now_s: u64,
    ) -> Result<Self> {
        let former_keys = list_former_keys(state);
        let recipients = Recipients::new(state, own_key, now_s, &former_keys);
        let mut facts = Vec::from_iter(collect_facts(history, state, &recipients, own_key)?);
        facts.sort_by_key(|(_, facts)| Reverse(facts.start));
        // Clocks differ, so an invitation never gets an epoch that another writer withheld as expired.
        let device_indexes = Vec::from_iter((0..recipients.keys.len()).filter(|&index| {
            !state
                .get_membership()
                .is_invitation(&recipients.keys[index].signing)
        }));
        let missing_seals = facts.iter().map(|(epoch, facts)| {
            (
                *epoch,
                Vec::from_iter(
                    device_indexes
                        .iter()
                        .copied()
                        .filter(|&index| !facts.has_seal[index]),
                ),
            )
        });
        let usable = facts
            .iter()
            .filter(|(_, facts)| facts.start.is_some() && !facts.has_excluded_holder);
        Ok(Self {
            usable_epochs: usable.map(|(epoch, _)| *epoch).collect(),
            missing_seals: missing_seals
                .filter(|(_, indexes)| !indexes.is_empty())
                .collect(),
            members: recipients.keys,
            is_former_key: former_keys.contains(&own_key.signing),
            needs_own_binding: recipients.needs_own_binding,
        })
    }

    /// Returns the bodies that give members the keys that they lack and `keyring` holds, and that tell them
    /// this device's agreement key.
    pub fn create_sharing_bodies(
        &self,
        history: &dyn History,
        state: &RepositoryState,
        keyring: &mut Keyring,
        rng: &mut impl CryptoRng,
    ) -> Result<Vec<Body>> {
        let mut bodies = Vec::new();
        if self.needs_own_binding {
            let data = keyring
                .get_secret()
                .get_public_key()
                .agreement
                .to_vec()
                .into();
            bodies.push(Body::Extension(Extension {
                kind: KEY_BINDING,
                data,
            }));
        }
        let mut remaining_count = MAX_SHARED_SEALS_PER_COMMIT;
        for (epoch, indexes) in &self.missing_seals {
            let Some(key) = keyring.get_key(history, state, epoch)? else {
                continue;
            };
            let recipients = Vec::from_iter(indexes.iter().map(|&index| self.members[index]));
            for keys in seal_epoch(&key, false, &recipients, rng) {
                let Some(count) = remaining_count.checked_sub(keys.seals.len()) else {
                    return Ok(bodies);
                };
                remaining_count = count;
                bodies.push(Body::Keys(keys));
            }
        }
        Ok(bodies)
    }
}

/// Returns, for each granted key, the issuer that all its grants have, if there is one.
fn map_sole_issuers(state: &RepositoryState) -> HashMap<PeerKey, Option<GrantId>> {
    let mut issuers = HashMap::new();
    for grant in iter_grants(state) {
        let issuer = issuers.entry(grant.key.signing).or_insert(grant.issuer);
        *issuer = issuer.filter(|id| grant.issuer == Some(*id));
    }
    issuers
}

fn collect_facts(
    history: &dyn History,
    state: &RepositoryState,
    recipients: &Recipients,
    own_key: &DeviceKey,
) -> Result<BTreeMap<EpochId, EpochFacts>> {
    let is_writer =
        find_active_grant(state, &own_key.signing).is_some_and(|grant| grant.role > Role::Reader);
    let sole_issuers = map_sole_issuers(state);
    let (mut facts, mut reader) = (BTreeMap::new(), SealReader::new(history, state));
    for record in state.get_membership_records() {
        let Some(author) = state.get_grant(&record.grant) else {
            continue;
        };
        let is_effective = state.is_effective(record.point);
        let is_author_trusted = recipients.trusted_keys.contains(&author.key.signing);
        // A revoked author may have sealed garbage. The holder of an invitation seals to itself.
        let is_reliable = is_effective && (is_author_trusted || author.invitation.is_some());
        for seal in reader.read_seals(record)? {
            let facts = facts.entry(seal.epoch).or_insert_with(|| EpochFacts {
                start: None,
                has_excluded_holder: false,
                has_seal: vec![false; recipients.keys.len()],
            });
            let recipient = recipients.find_recipient(&seal.recipient);
            facts.has_excluded_holder |= !is_author_trusted || recipient == Some(None);
            if let Some(Some(index)) = recipient {
                // Only its recipient can check a seal. So a writer repeats those of a reader, except to the reader
                // itself and to a device that only the reader added.
                let key = recipients.keys[index].signing;
                facts.has_seal[index] |= is_reliable
                    && (!is_writer
                        || author.role > Role::Reader
                        || key == author.key.signing
                        || sole_issuers.get(&key) == Some(&Some(author.id)));
            }
            if is_effective && matches!(&record.body, Body::Keys(keys) if keys.starts_epoch) {
                facts.start = facts.start.max(Some((record.depth, record.locator.id)));
            }
        }
    }
    Ok(facts)
}

/// Returns the bodies that seal `key` to `recipients`.
///
/// It skips a recipient whose key-agreement key is invalid, so that such a grant cannot block a rotation.
pub(super) fn seal_epoch(
    key: &EpochKey,
    starts_epoch: bool,
    recipients: &[DeviceKey],
    rng: &mut impl CryptoRng,
) -> Vec<Keys> {
    let seals: Vec<_> = (recipients.iter())
        .filter_map(|recipient| {
            Some((
                recipient.compute_recipient_id(),
                key.seal(recipient, rng).ok()?,
            ))
        })
        .collect();
    let create_body = |(index, seals): (usize, &[_])| Keys {
        epoch: key.get_id(),
        starts_epoch: starts_epoch && index == 0,
        seals: seals.to_vec(),
    };
    let chunks = seals.chunks(MAX_SEALS_PER_OPERATION);
    chunks.enumerate().map(create_body).collect()
}
