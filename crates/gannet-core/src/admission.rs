//! The one rule by which devices and relays accept operations. It depends only on an operation and its
//! ancestors: never on clocks, arrival order, revocations or whether the body decrypts.

use crate::{
    Body, Branch, BranchIndex, GrantId, HashedSegment, Locator, MembershipRecord, OperationId,
    Origin, PeerKey, Point, RepositoryId, RepositoryState, Role, SegmentEntry, SegmentSource,
    StateUpdate, StorageError, Totals, VerifiedSegment, WriteOutcome,
    membership::list_issued_grants,
};

/// Why a segment was not admitted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AdmissionError {
    /// The signature does not verify.
    #[error("operation {operation} has no valid signature by {author}")]
    InvalidSignature {
        operation: OperationId,
        author: PeerKey,
    },
    /// The signer is not the key of the log's grant.
    #[error("segment is signed by {actual}, but its log belongs to {expected}")]
    WrongAuthor { expected: PeerKey, actual: PeerKey },
    /// The segment was hashed for another repository.
    #[error("segment belongs to repository {actual}, expected {expected}")]
    WrongRepository {
        expected: RepositoryId,
        actual: RepositoryId,
    },
    /// The previous operation or a dependency is not held.
    #[error("predecessor {} (log {}, sequence number {}) is missing", .0.id, .0.log, .0.sequence)]
    MissingPredecessor(Locator),
    /// The grant that opens the log is not held.
    #[error("grant {0} is missing")]
    MissingGrant(GrantId),
    /// The log's role does not permit the body.
    #[error("operation {operation} needs role {required}, but its log has role {actual}")]
    InsufficientRole {
        operation: OperationId,
        required: Role,
        actual: Role,
    },
    /// A log under an invitation holds anything but one grant to a device.
    #[error("operation {0} is under an invitation, which may only admit one device")]
    NotRedemption(OperationId),
    /// A grant names a key that is not a curve point or has small order.
    #[error("grant names the invalid key {0}")]
    InvalidKey(PeerKey),
}

impl AdmissionError {
    /// Returns whether the segment may be admitted after other operations arrive.
    pub fn is_missing_ancestor(&self) -> bool {
        matches!(self, Self::MissingPredecessor(_) | Self::MissingGrant(_))
    }
}

/// What a store writes for one admitted segment.
#[derive(Clone, Debug)]
pub struct Admission {
    /// The index entry.
    pub entry: SegmentEntry,
    /// The segment, without the leading operations that were already held.
    pub segment: HashedSegment,
    /// The changed rows of the repository's state.
    pub update: StateUpdate,
}

/// An open write transaction. Its reads must see what was inserted into it.
pub trait SegmentSink: SegmentSource {
    /// Stores one admitted segment.
    fn insert(
        &mut self,
        repository: &RepositoryId,
        admission: Admission,
    ) -> Result<(), StorageError>;
}

impl RepositoryState {
    /// Admits `segments` in order into `sink` and this state, up to the first that is rejected.
    /// After an error, discard both.
    pub fn append(
        &mut self,
        sink: &mut impl SegmentSink,
        segments: Vec<VerifiedSegment>,
    ) -> Result<WriteOutcome, StorageError> {
        let before = *self.get_totals();
        let mut rejection = None;
        for segment in segments {
            match self.admit(sink, segment) {
                Ok(Some(admission)) => {
                    self.apply(admission.update.clone())?;
                    sink.insert(&self.get_repository(), admission)?;
                }
                Ok(None) => {}
                Err(Failure::Storage(error)) => return Err(error),
                Err(Failure::Rejection(error)) => {
                    rejection = Some(error);
                    break;
                }
            }
        }
        self.resolve_causality(sink);
        Ok(WriteOutcome {
            positions: before.cursor.position + 1..self.get_position() + 1,
            operation_count: self.get_totals().operation_count - before.operation_count,
            rejection,
        })
    }

    /// Returns what to store for `segment`, or `None` if all of it is held.
    fn admit(
        &self,
        source: &impl SegmentSource,
        segment: VerifiedSegment,
    ) -> Result<Option<Admission>, Failure> {
        if segment.get_repository() != self.get_repository() {
            return Err(AdmissionError::WrongRepository {
                expected: self.get_repository(),
                actual: segment.get_repository(),
            }
            .into());
        }
        let author = segment.get_author();
        let mut hashed = segment.into_hashed();
        let held_count = self.count_held(source, &hashed)?;
        if held_count == hashed.get_ids().len() {
            return Ok(None);
        }
        hashed.drop_leading(held_count);
        let segment = hashed.get_segment();

        let require = |locator: &Locator| -> Result<(Point, u64), Failure> {
            Ok(self
                .locate(source, locator)?
                .ok_or(AdmissionError::MissingPredecessor(*locator))?)
        };
        let (grant, previous) = match &segment.origin {
            Origin::Genesis => (GrantId::for_creator(&self.get_repository()), None),
            Origin::NewLog(grant) => (*grant, None),
            Origin::After(previous) => {
                let (point, depth) = require(previous)?;
                (self.get_branch(point.branch).grant, Some((point, depth)))
            }
        };
        let (expected, role, mut first_depth) = match &segment.bodies[0] {
            Body::Genesis(genesis) => (genesis.creator.signing, Role::Admin, 0),
            _ => {
                let record = self
                    .get_grant(&grant)
                    .ok_or(AdmissionError::MissingGrant(grant))?;
                (
                    record.key.signing,
                    record.role,
                    previous.map_or(record.depth, |(_, depth)| depth) + 1,
                )
            }
        };
        if author != expected {
            return Err(AdmissionError::WrongAuthor {
                expected,
                actual: author,
            }
            .into());
        }
        let is_invitation = self
            .get_grant(&grant)
            .is_some_and(|grant| grant.invitation.is_some());
        for (index, body) in segment.bodies.iter().enumerate() {
            let Locator { id, sequence, .. } = hashed.get_locator(index);
            check_permission(id, body, role)?;
            if is_invitation
                && !(sequence == 0
                    && matches!(body, Body::Grant(grant) if grant.invitation.is_none()))
            {
                return Err(AdmissionError::NotRedemption(id).into());
            }
        }

        let mut branches = Vec::new();
        let mut dependency_points = Vec::with_capacity(segment.dependencies.len());
        for dependency in &segment.dependencies {
            let (point, depth) = require(dependency)?;
            first_depth = first_depth.max(depth + 1);
            dependency_points.push(point);
            let branch = self.get_branch(point.branch);
            if branch.is_head && branch.tip == *dependency {
                branches.push((
                    point.branch,
                    Branch {
                        is_head: false,
                        ..branch.clone()
                    },
                ));
            }
        }

        let (branch, parent) =
            match previous.map(|(point, _)| (point, self.get_branch(point.branch))) {
                Some((point, branch)) if branch.tip.sequence == point.sequence => {
                    (point.branch, branch.parent)
                }
                fork => (
                    self.get_branches().len() as BranchIndex,
                    fork.map(|(point, _)| point),
                ),
            };
        let tip = hashed.get_last_locator();
        let totals = self.advance_totals(hashed.get_ids());
        let entry = SegmentEntry {
            position: totals.cursor.position,
            branch,
            first_sequence: segment.origin.get_sequence(),
            last_sequence: tip.sequence,
            first_depth,
            last_id: tip.id,
            cursor_digest: totals.cursor.digest,
            body_length: segment.get_body_length() as u32,
        };
        let tip_depth = first_depth + entry.get_operation_count() - 1;
        branches.retain(|(index, _)| *index != branch);
        branches.push((
            branch,
            Branch {
                grant,
                parent,
                tip,
                tip_depth,
                last_position: entry.position,
                is_head: true,
            },
        ));
        let records = list_membership_records(&hashed, &entry, grant, &dependency_points);
        Ok(Some(Admission {
            entry,
            segment: hashed,
            update: StateUpdate {
                totals,
                branches,
                records,
            },
        }))
    }

    /// Returns how many leading operations of `hashed` are held.
    fn count_held(
        &self,
        source: &impl SegmentSource,
        hashed: &HashedSegment,
    ) -> Result<usize, StorageError> {
        let (mut low, mut high) = (0, hashed.get_ids().len());
        // The usual cases, none held and all held, take one probe each.
        let mut probes = [0, high - 1].into_iter();
        while low < high {
            let index = probes.next().unwrap_or(low + (high - low) / 2);
            if self.locate(source, &hashed.get_locator(index))?.is_some() {
                low = index + 1;
            } else {
                high = index;
            }
        }
        Ok(low)
    }

    fn advance_totals(&self, ids: &[OperationId]) -> Totals {
        let mut totals = *self.get_totals();
        totals.cursor = totals.cursor.advance(&ids[ids.len() - 1]);
        totals.operation_count += ids.len() as u64;
        ids.iter().for_each(|id| totals.checksum.insert(id));
        totals
    }
}

enum Failure {
    Rejection(AdmissionError),
    Storage(StorageError),
}

impl From<AdmissionError> for Failure {
    fn from(error: AdmissionError) -> Self {
        Self::Rejection(error)
    }
}

impl From<StorageError> for Failure {
    fn from(error: StorageError) -> Self {
        Self::Storage(error)
    }
}

fn check_permission(
    operation: OperationId,
    body: &Body,
    actual: Role,
) -> Result<(), AdmissionError> {
    let required = match body {
        Body::Changes(_) => Role::Writer,
        Body::Grant(grant) => grant.role,
        Body::Extension(extension) => extension.kind.role,
        Body::Genesis(_) | Body::Revoke(_) | Body::Keys(_) => Role::Reader,
    };
    if actual < required {
        return Err(AdmissionError::InsufficientRole {
            operation,
            required,
            actual,
        });
    }
    match list_issued_grants(operation, body)
        .into_iter()
        .find(|(_, key, _)| !key.signing.is_valid())
    {
        Some((_, key, _)) => Err(AdmissionError::InvalidKey(key.signing)),
        None => Ok(()),
    }
}

fn list_membership_records(
    hashed: &HashedSegment,
    entry: &SegmentEntry,
    grant: GrantId,
    dependency_points: &[Point],
) -> Vec<MembershipRecord> {
    let segment = hashed.get_segment();
    let create_record = |(index, body): (usize, &Body)| {
        let locator = hashed.get_locator(index);
        let cutoff = match body {
            Body::Revoke(revoke) => segment
                .dependencies
                .iter()
                .zip(dependency_points)
                .filter(|(dependency, _)| revoke.cutoff.contains(dependency))
                .map(|(_, point)| *point)
                .collect(),
            _ => Vec::new(),
        };
        let point = Point {
            branch: entry.branch,
            sequence: locator.sequence,
        };
        MembershipRecord {
            locator,
            point,
            position: entry.position,
            depth: entry.first_depth + index as u64,
            grant,
            cutoff,
            body: body.clone().without_seals(),
        }
    };
    segment
        .bodies
        .iter()
        .enumerate()
        .filter(|(_, body)| !matches!(body, Body::Changes(_)))
        .map(create_record)
        .collect()
}
