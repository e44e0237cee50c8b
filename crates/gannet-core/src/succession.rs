//! Organization keys, which outrank every device and succeed one another.
//!
//! Each key commits to the next one and to that key's own commitment, so the whole chain is fixed in advance. Revealing
//! a successor therefore needs no authority, and a former holder cannot name another.

use std::{collections::HashMap, sync::Arc};

use crate::{
    Body, DeviceKey, Extension, ExtensionKind, GrantId, MembershipRecord, Point, RepositoryId,
    Role,
    codec::{Reader, Writer},
};

/// Reveals an [`OrganizationKey`], and issues its grant.
pub const SUCCESSION: ExtensionKind = ExtensionKind {
    number: 4,
    role: Role::Admin,
    is_critical: true,
};

/// Commits an existing repository to an [`OrganizationKey`]. It holds that key's grant id, and counts only
/// from the recovery key, or without one from the creator.
pub const ADOPTION: ExtensionKind = ExtensionKind {
    number: 5,
    role: Role::Admin,
    is_critical: true,
};

/// One key of an organization.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OrganizationKey {
    /// The public key.
    pub key: DeviceKey,
    /// The grant id of the next key.
    pub successor: GrantId,
}

/// The grants that outrank every device, as the operations of one repository decide.
pub(crate) struct Authorities {
    /// Highest rank first.
    pub grants: Vec<GrantId>,
    /// The operation of the recovery key that the grants from this index on depend on.
    pub adoption: Option<(usize, Point)>,
}

impl OrganizationKey {
    /// Returns the id of the key's grant in any repository. It is the commitment to this value.
    pub fn compute_grant_id(&self) -> GrantId {
        let input = [self.key.signing.0, self.key.agreement, self.successor.0];
        GrantId(blake3::derive_key(
            "gannet 2 organization key",
            input.as_flattened(),
        ))
    }

    /// Returns the body that reveals the key.
    pub fn to_body(&self) -> Body {
        let mut data = Vec::new();
        self.key.encode(&mut data, false);
        data.write_raw(&self.successor.0);
        Body::Extension(Extension {
            kind: SUCCESSION,
            data: data.into(),
        })
    }

    /// Returns the key that `body` reveals.
    pub fn from_body(body: &Body) -> Option<Self> {
        let Body::Extension(Extension {
            kind: SUCCESSION,
            data,
        }) = body
        else {
            return None;
        };
        let mut reader = Reader::new(data.clone());
        Some(Self {
            key: DeviceKey::decode(&mut reader, false).ok()?,
            successor: GrantId(reader.read_array().ok()?),
        })
    }
}

/// Returns a genesis nonce that starts like `nonce`, and commits to the `successor` of the recovery key.
pub fn commit_to_successor(nonce: &[u8; 32], successor: &GrantId) -> [u8; 32] {
    let hash = blake3::derive_key(
        "gannet 2 genesis successor",
        &[&nonce[..8], &successor.0].concat(),
    );
    std::array::from_fn(|index| if index < 8 { nonce[index] } else { hash[index] })
}

impl Authorities {
    pub fn new(repository: &RepositoryId, records: &[Arc<MembershipRecord>]) -> Self {
        let mut authorities = Self {
            grants: Vec::new(),
            adoption: None,
        };
        let Some(Body::Genesis(genesis)) = records.first().map(|record| &record.body) else {
            return authorities;
        };
        let keys = records
            .iter()
            .filter_map(|record| OrganizationKey::from_body(&record.body));
        let successors =
            HashMap::<_, _>::from_iter(keys.map(|key| (key.compute_grant_id(), key.successor)));
        let list_chain = |first: Option<GrantId>| {
            let ids = std::iter::successors(first, |id| successors.get(id).copied());
            Vec::from_iter(ids.filter(|id| successors.contains_key(id)))
                .into_iter()
                .rev()
        };
        let mut adopter = GrantId::for_creator(repository);
        if genesis.recovery.is_some() {
            adopter = GrantId::for_recovery_key(repository);
            let first = successors
                .keys()
                .find(|id| commit_to_successor(&genesis.nonce, id) == genesis.nonce);
            authorities
                .grants
                .extend(list_chain(first.copied()).chain([adopter]));
        }
        let adoptions = records.iter().filter_map(|record| match &record.body {
            Body::Extension(Extension {
                kind: ADOPTION,
                data,
            }) if record.grant == adopter => Some((record, GrantId(data[..].try_into().ok()?))),
            _ => None,
        });
        if let Some((record, first)) =
            adoptions.min_by_key(|(record, _)| (record.depth, record.locator.id))
        {
            authorities.adoption = genesis
                .recovery
                .map(|_| (authorities.grants.len(), record.point));
            authorities.grants.extend(list_chain(Some(first)));
        }
        authorities
    }
}
