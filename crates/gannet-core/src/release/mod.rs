//! Releases: an admin's signed statements that versions may be erased. `docs/specification/releases.md` has the threat model.

mod coverage;

use std::collections::{HashMap, HashSet};

pub use self::coverage::{DeltaChain, ReleaseCoverage, ReleasedRoot, ReleasedRoots, ReplicaKind};
use crate::{
    ADOPTION, BlockId, Body, Extension, ExtensionKind, GrantId, GrantStatus, History, Locator,
    MembershipRecord, OperationId, PeerKey, RepositoryState, Role, SUCCESSION, StorageError,
    block::compute_block_id,
    codec::{Reader, Writer},
    scan_segments,
};

/// Holds a [`Release`].
pub const RELEASE: ExtensionKind = ExtensionKind {
    number: 8,
    role: Role::Admin,
    is_critical: false,
};

/// Holds a [`Release`] of content that must not stay, even as the base of a delta.
pub const PURGE: ExtensionKind = ExtensionKind {
    number: 10,
    ..RELEASE
};

/// Holds a [`Release`] of deltas of purged content, which its author has committed again without that base.
pub const REPLACEMENT: ExtensionKind = ExtensionKind {
    number: 11,
    role: Role::Writer,
    is_critical: false,
};

/// The kinds that hold a [`Release`].
pub const RELEASE_KINDS: [ExtensionKind; 3] = [RELEASE, PURGE, REPLACEMENT];

/// Holds the concatenated operation ids of the releases that its author approves.
pub const COUNTERSIGNATURE: ExtensionKind = ExtensionKind {
    number: 9,
    role: Role::Admin,
    is_critical: false,
};

/// The most references that fit in one [`RELEASE`] body.
pub const MAX_RELEASED_REFERENCES: usize = 3500;
/// The most ids that fit in one [`COUNTERSIGNATURE`] body.
pub const MAX_COUNTERSIGNED_RELEASES: usize = 1750;
/// The leading bytes of a [`RELEASE`] body that a membership record keeps. They cover the locator.
pub(crate) const RELEASE_HEADER_BYTES: usize = 80;

/// Identifies one operation's reference to one root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RootReference(pub [u8; 16]);

/// The body of a release operation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Release {
    /// One of [`RELEASE_KINDS`].
    pub kind: ExtensionKind,
    /// This operation or its log ancestors superseded the versions. The release is void while it is excluded.
    pub superseded_by: Locator,
    /// The released references.
    pub references: Vec<RootReference>,
}

/// A release that no removal has cancelled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ActiveRelease {
    /// The id of its operation.
    pub id: OperationId,
    /// One of [`RELEASE_KINDS`].
    pub kind: ExtensionKind,
    /// The position of its segment.
    pub position: u64,
    /// The key that signed it.
    pub author: PeerKey,
    /// Whether its content may be erased. A replica also sets it after a grace period or a local command.
    /// A replacement needs no approval of its own, since it takes effect with the purge of its base.
    pub is_approved: bool,
}

impl RootReference {
    /// Returns the reference of `operation` to `root`.
    pub fn new(operation: &OperationId, root: &BlockId) -> Self {
        let hash = blake3::keyed_hash(&operation.0, &root.0);
        Self(std::array::from_fn(|index| hash.as_bytes()[index]))
    }
}

impl Release {
    /// Returns the operation bodies, each with up to [`MAX_RELEASED_REFERENCES`] references.
    pub fn to_bodies(&self) -> impl Iterator<Item = Body> {
        (self.references.chunks(MAX_RELEASED_REFERENCES)).map(|references| {
            let mut data = Vec::new();
            data.write_locator(&self.superseded_by);
            data.extend(references.iter().flat_map(|reference| reference.0));
            create_body(self.kind, data)
        })
    }

    /// Returns the release in `body`, if it is a well-formed one.
    pub fn from_body(body: &Body) -> Option<Self> {
        let (kind, data) = get_release_data(body)?;
        let mut reader = Reader::new(data.clone());
        let superseded_by = reader.read_locator().ok()?;
        let remainder = reader.into_remainder();
        let (references, []) = remainder.as_chunks() else {
            return None;
        };
        Some(Self {
            kind,
            superseded_by,
            references: references.iter().copied().map(RootReference).collect(),
        })
    }
}

impl ActiveRelease {
    /// Reads the released references from the history of `state`. A malformed release has none.
    pub fn read_references(
        &self,
        history: &dyn History,
        state: &RepositoryState,
    ) -> Result<Vec<RootReference>, StorageError> {
        state.read_release_references(history, self.position, &self.id)
    }
}

/// Returns the bodies that countersign the releases `ids`.
pub fn create_countersignatures(ids: &[OperationId]) -> impl Iterator<Item = Body> {
    (ids.chunks(MAX_COUNTERSIGNED_RELEASES))
        .map(|ids| create_body(COUNTERSIGNATURE, ids.iter().flat_map(|id| id.0).collect()))
}

/// Returns a digest of the ids and approvals of `releases`.
pub fn compute_releases_digest(releases: &[ActiveRelease]) -> [u8; 32] {
    let encode =
        |release: &ActiveRelease| release.id.0.into_iter().chain([release.is_approved.into()]);
    compute_block_id(&Vec::from_iter(releases.iter().flat_map(encode))).0
}

impl RepositoryState {
    /// Returns whether any release was admitted, even a cancelled one.
    pub fn has_releases(&self) -> bool {
        (self.get_membership_records().iter())
            .any(|record| get_release_data(&record.body).is_some())
    }

    /// Returns the releases that no removal has cancelled, in admission order.
    ///
    /// There are none while an admin's unknown critical body is effective, since it may have changed the rules.
    pub fn list_releases(&self, history: &dyn History) -> Result<Vec<ActiveRelease>, StorageError> {
        Ok(self.partition_releases(history)?.0)
    }

    /// Returns the purges that are void only because a removal excludes the operation that superseded their versions.
    pub fn list_void_purges(
        &self,
        history: &dyn History,
    ) -> Result<Vec<ActiveRelease>, StorageError> {
        Ok(self.partition_releases(history)?.1)
    }

    /// Returns the number of purges, even cancelled ones, and if there is one, of the revocations, the
    /// countersignatures and the overrides. No purge changes its state while that number is constant.
    pub fn count_purge_records(&self) -> usize {
        let bodies = (self.get_membership_records().iter()).map(|record| &record.body);
        let is_decision = |body: &&Body| {
            matches!(body, Body::Revoke(_)) || get_data(body, COUNTERSIGNATURE).is_some()
        };
        match bodies
            .clone()
            .filter_map(|body| get_data(body, PURGE))
            .count()
        {
            0 => 0,
            purge_count => {
                purge_count
                    + bodies.filter(is_decision).count()
                    + self.get_membership().count_overrides()
            }
        }
    }

    /// Returns the results of [`Self::list_releases`] and [`Self::list_void_purges`].
    fn partition_releases(
        &self,
        history: &dyn History,
    ) -> Result<(Vec<ActiveRelease>, Vec<ActiveRelease>), StorageError> {
        let records = self.get_membership_records().iter();
        let records = records.filter(|record| self.is_effective(record.point));
        if records.clone().any(|record| self.suspends_releases(record)) {
            return Ok(Default::default());
        }
        let mut countersigners = HashMap::<OperationId, Vec<GrantId>>::new();
        for record in records.clone() {
            if let Some(data) = get_data(&record.body, COUNTERSIGNATURE)
                && let (ids, []) = data.as_chunks()
            {
                for id in ids {
                    let grants = countersigners.entry(OperationId(*id)).or_default();
                    grants.push(record.grant);
                }
            }
        }
        let (mut releases, mut void_purges) = (Vec::new(), Vec::new());
        for record in records {
            let Some((kind, header)) = get_release_data(&record.body) else {
                continue;
            };
            let Ok(superseded_by) = Reader::new(header.clone()).read_locator() else {
                continue;
            };
            let is_superseded = (self.locate(history, &superseded_by)?)
                .is_some_and(|(point, _)| self.is_effective(point));
            // The recovery key has no device in its chain, so it is independent even of itself.
            let signers = countersigners.remove(&record.locator.id);
            let mut signers = signers.into_iter().flatten().chain([record.grant]);
            let is_approved = signers.any(|signer| self.are_independent(&record.grant, &signer));
            let has_active_author = (self.get_membership().get_status(&record.grant))
                .is_some_and(GrantStatus::is_active);
            let (is_active, is_approved) = match kind {
                REPLACEMENT => (has_active_author, true),
                _ => (is_approved || has_active_author, is_approved),
            };
            let release = ActiveRelease {
                id: record.locator.id,
                kind,
                position: record.position,
                author: (self.get_branch_author(record.point.branch)).unwrap_or_default(),
                is_approved,
            };
            if is_superseded && is_active {
                releases.push(release);
            } else if is_active && kind == PURGE {
                void_purges.push(release);
            }
        }
        if releases.iter().all(|release| release.kind != PURGE) {
            releases.retain(|release| release.kind != REPLACEMENT);
        }
        Ok((releases, void_purges))
    }

    /// Calls `visit` with the author, the operation and the root of each reference in the segments above `after_position`.
    pub fn for_each_reference(
        &self,
        history: &dyn History,
        after_position: u64,
        mut visit: impl FnMut(&PeerKey, &OperationId, &BlockId),
    ) -> Result<(), StorageError> {
        let repository = self.get_repository();
        for item in scan_segments(history, repository, after_position, self.get_position()) {
            let (entry, segment) = item?;
            let author = self.get_branch_author(entry.branch).unwrap_or_default();
            for (id, body) in segment.get_ids().iter().zip(&segment.get_segment().bodies) {
                body.get_roots()
                    .iter()
                    .for_each(|root| visit(&author, id, root));
            }
        }
        Ok(())
    }

    /// Returns the references that any replacement or purge names, even a cancelled one.
    fn list_replaced_references(
        &self,
        history: &dyn History,
    ) -> Result<HashSet<RootReference>, StorageError> {
        let mut references = HashSet::new();
        for record in self.get_membership_records().iter() {
            if get_release_data(&record.body).is_some_and(|(kind, _)| kind != RELEASE) {
                references.extend(self.read_release_references(
                    history,
                    record.position,
                    &record.locator.id,
                )?);
            }
        }
        Ok(references)
    }

    /// Returns the references that a device may have erased: those of any replacement, and of any purge that
    /// is countersigned, signed by the recovery key or satisfies `is_approved_here`, even if that is cancelled.
    pub fn list_erasable_references(
        &self,
        history: &dyn History,
        is_approved_here: impl Fn(&OperationId) -> bool,
    ) -> Result<HashSet<RootReference>, StorageError> {
        let records = self.get_membership_records().iter();
        let countersignatures =
            (records.clone()).filter_map(|record| get_data(&record.body, COUNTERSIGNATURE));
        let countersigned =
            HashSet::<_>::from_iter(countersignatures.flat_map(|data| data.as_chunks::<32>().0));
        let mut references = HashSet::new();
        for record in records {
            let id = &record.locator.id;
            let is_erasable = match get_release_data(&record.body) {
                Some((REPLACEMENT, _)) => true,
                Some((PURGE, _)) => {
                    countersigned.contains(&id.0)
                        || is_approved_here(id)
                        || self.are_independent(&record.grant, &record.grant)
                }
                _ => false,
            };
            if is_erasable {
                references.extend(self.read_release_references(history, record.position, id)?);
            }
        }
        Ok(references)
    }

    fn read_release_references(
        &self,
        history: &dyn History,
        position: u64,
        release_id: &OperationId,
    ) -> Result<Vec<RootReference>, StorageError> {
        let repository = self.get_repository();
        let mut references = Vec::new();
        for item in scan_segments(history, repository, position - 1, position) {
            let (_, segment) = item?;
            let mut operations = segment.get_ids().iter().zip(&segment.get_segment().bodies);
            let operation = operations.find(|(id, _)| *id == release_id);
            if let Some(release) = operation.and_then(|(_, body)| Release::from_body(body)) {
                references = release.references;
            }
        }
        Ok(references)
    }

    fn suspends_releases(&self, record: &MembershipRecord) -> bool {
        matches!(&record.body, Body::Extension(Extension { kind, .. })
            if kind.is_critical && ![SUCCESSION, ADOPTION].contains(kind))
            && (self.get_grant(&record.grant)).is_some_and(|grant| grant.role == Role::Admin)
    }

    /// Returns whether a countersignature under the grant `signer` makes every replica apply `release`.
    pub fn is_independent_signer(&self, release: &OperationId, signer: &GrantId) -> bool {
        let mut records = self.get_membership_records().iter();
        records.any(|record| {
            record.locator.id == *release && self.are_independent(&record.grant, signer)
        })
    }

    /// Returns whether no single device can have obtained both grants.
    fn are_independent(&self, author: &GrantId, signer: &GrantId) -> bool {
        self.list_chain_keys(signer).is_some_and(|keys| {
            keys.is_empty()
                || (self.list_chain_keys(author)).is_some_and(|other| keys.is_disjoint(&other))
        })
    }

    /// Returns the keys of the devices that hold `grant` or its issuers, or `None` if one of those
    /// is an invitation, which any device may have seen.
    fn list_chain_keys(&self, grant: &GrantId) -> Option<HashSet<PeerKey>> {
        let (repository, grant) = (self.get_repository(), self.get_grant(grant)?);
        let creator = self.get_grant(&GrantId::for_creator(&repository))?;
        let has_recovery_key = (self.get_grant(&GrantId::for_recovery_key(&repository))).is_some();
        let mut keys = HashSet::new();
        for link in std::iter::once(grant).chain(self.iter_issuers(grant)) {
            match link.issuer {
                _ if link.invitation.is_some() => return None,
                Some(_) => keys.insert(link.key.signing),
                // Without a recovery key, the creator chose the organization's keys.
                None if link.id == creator.id || !has_recovery_key => {
                    keys.insert(creator.key.signing)
                }
                None => false,
            };
        }
        Some(keys)
    }
}

fn create_body(kind: ExtensionKind, data: Vec<u8>) -> Body {
    let data = data.into();
    Body::Extension(Extension { kind, data })
}

fn get_release_data(body: &Body) -> Option<(ExtensionKind, &bytes::Bytes)> {
    (RELEASE_KINDS.into_iter()).find_map(|kind| Some((kind, get_data(body, kind)?)))
}

fn get_data(body: &Body, kind: ExtensionKind) -> Option<&bytes::Bytes> {
    match body {
        Body::Extension(extension) if extension.kind == kind => Some(&extension.data),
        _ => None,
    }
}
