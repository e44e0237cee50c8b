//! Operations that are appended together or not at all.

use std::{
    collections::{BTreeMap, HashSet},
    mem,
    sync::Arc,
};

use gannet_core::{
    BlockId, Body, Extension, GrantId, HashedSegment, History, Locator, MAX_BODY_BYTES,
    OperationId, Origin, PeerKey, RepositoryState, Role, SegmentBuilder, VerifiedSegment,
    verify_batch,
};
use rand::CryptoRng;

use super::Author;
use crate::{
    Change, Content, EpochKey, Error, MAX_CHANGES_PER_OPERATION, MAX_INLINE_BYTES,
    MAX_MESSAGE_BYTES, MAX_SUPERSEDED_VERSIONS, Payload, Result, TreePath, VersionRef,
    kinds::DeltaForm, kinds::check_not_suspended, payload::estimate_change_bytes,
};

/// Exceeds the bytes of a changes body that are neither changes nor the message.
const BODY_OVERHEAD_BYTES: usize = 128;

/// The length of a record with a one-byte kind and no data.
const EMPTY_RECORD_BYTES: usize = 2;

/// The longest lineage that an operation carries.
const MAX_LINEAGE_BYTES: usize = 24 << 10;
/// Exceeds the kind, length and change index of a lineage record.
const LINEAGE_OVERHEAD_BYTES: usize = 8;

/// A sequence of new operations in one log. Dropping it, or an error, discards them all.
pub struct Transaction<'a> {
    pub(super) author: &'a mut Author,
    pub(super) history: &'a dyn History,
    pub(super) rng: &'a mut dyn CryptoRng,
    pub(super) state: Arc<RepositoryState>,
    pub(super) grant: GrantId,
    pub(super) role: Role,
    /// Whether only revocations and keys may be written.
    is_suspended: bool,
    builder: SegmentBuilder,
    /// The dependencies that `builder` was created with.
    dependencies: Vec<Locator>,
    /// The Lamport depth of the next operation.
    next_depth: u64,
    segments: Vec<HashedSegment>,
    /// The epoch for new operations, once every member is known to have been given its key.
    pub(super) epoch_key: Option<EpochKey>,
    /// Whether default cutoffs are [provisional](gannet_core::CutoffScope::Provisional). The caller then ends that after a sync.
    pub has_provisional_cutoffs: bool,
    /// The keys that an import revokes. The cutoff of a writer's invitation among them is provisional too.
    pub withdrawn_keys: HashSet<PeerKey>,
    /// The new roots that are token deltas. An operation that names one is pending on an older build.
    pub token_delta_roots: Vec<(BlockId, DeltaForm)>,
    /// By path, the encoded lineage of each file of the next commit that merges the versions it supersedes.
    pub lineages: BTreeMap<TreePath, Vec<u8>>,
}

/// A changes operation that a [`Transaction`] built.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WrittenOperation {
    /// The operation.
    pub locator: Locator,
    /// The reference to the versions that it wrote.
    pub version: VersionRef,
    /// What it records.
    pub payload: Payload,
}

impl<'a> Transaction<'a> {
    pub(super) fn new(
        author: &'a mut Author,
        history: &'a dyn History,
        rng: &'a mut dyn CryptoRng,
    ) -> Result<Self> {
        let state = history.get_state_or_empty(&author.repository)?;
        let grant = author.get_active_grant(&state)?;
        let record = state
            .get_grant(&grant)
            .expect("an active grant is admitted");
        let own_branch = author.find_own_branch(&state, grant);
        let (origin, previous_depth) = match own_branch.map(|index| state.get_branch(index)) {
            Some(branch) => (Origin::After(branch.tip), branch.tip_depth),
            None => (Origin::NewLog(grant), record.depth),
        };
        let dependencies = state.select_dependencies(own_branch);
        let mut transaction = Self {
            builder: SegmentBuilder::new(author.repository, origin, Vec::new()),
            role: record.role,
            is_suspended: check_not_suspended(&state).is_err(),
            author,
            history,
            rng,
            state,
            grant,
            dependencies: Vec::new(),
            next_depth: previous_depth + 1,
            segments: Vec::new(),
            epoch_key: None,
            has_provisional_cutoffs: false,
            withdrawn_keys: HashSet::new(),
            token_delta_roots: Vec::new(),
            lineages: BTreeMap::new(),
        };
        transaction.start_segment(&dependencies)?;
        Ok(transaction)
    }

    /// Fails unless the device's role is at least `required`, and this build may change the repository.
    pub fn require_role(&self, required: Role) -> Result<()> {
        match self.role {
            actual if actual < required => Err(Error::InsufficientRole { required, actual }),
            _ if self.is_suspended => Err(Error::Suspended),
            _ => Ok(()),
        }
    }

    /// Records `changes` in as few operations as their size and order allow. Changes that are sorted
    /// by path, as [`derive_changes`](crate::derive_changes) returns them, take the fewest.
    pub fn commit_changes(
        &mut self,
        changes: Vec<Change>,
        message: &str,
        time_s: i64,
    ) -> Result<Vec<WrittenOperation>> {
        self.require_role(Role::Writer)?;
        let payloads = create_payloads(changes, message, time_s, self)?;
        payloads
            .into_iter()
            .map(|payload| self.push_payload(payload))
            .collect()
    }

    /// Appends one operation for each of `payloads`, as one batch, and returns their ids and versions.
    pub(super) fn push_batch(
        &mut self,
        payloads: &[Payload],
    ) -> Result<Vec<(OperationId, VersionRef)>> {
        let key = self.get_epoch_key()?;
        let bodies = key.encrypt_batch(&self.builder.get_next_origin(), payloads);
        if !self.builder.has_room_for_all(&bodies) {
            self.start_segment(&[])?;
        }
        let operations = bodies.into_iter().map(|body| {
            let (depth, id) = (self.next_depth, self.push_body(body)?.id);
            Ok((id, VersionRef::new(depth, &id)))
        });
        operations.collect()
    }

    /// Appends one changes operation with `payload`, which must encode in [`MAX_BODY_BYTES`].
    pub fn push_payload(&mut self, payload: Payload) -> Result<WrittenOperation> {
        self.require_role(Role::Writer)?;
        let key = self.get_epoch_key()?;
        let depth = self.next_depth;
        let body = key.encrypt_payload(&self.builder.get_next_origin(), &payload);
        let locator = self.push_body(body)?;
        Ok(WrittenOperation {
            locator,
            version: VersionRef::new(depth, &locator.id),
            payload,
        })
    }

    /// Appends an operation with any `body`, without the checks of the other methods.
    pub fn push_body(&mut self, body: Body) -> Result<Locator> {
        if !self.builder.has_room(&body) {
            self.start_segment(&[])?;
        }
        self.next_depth += 1;
        Ok(self.builder.push(body)?)
    }

    /// Signs the operations. The caller appends the result to the history in one write.
    pub fn finish(mut self) -> Result<Vec<VerifiedSegment>> {
        self.take_verified_segments()
    }

    /// Signs the operations as [`Transaction::finish`] does, and leaves verification to the caller.
    #[doc(hidden)]
    pub fn finish_unverified(mut self) -> Result<Vec<HashedSegment>> {
        self.take_segments()
    }

    fn take_segments(&mut self) -> Result<Vec<HashedSegment>> {
        self.start_segment(&[])?;
        if let Some(segment) = self.segments.last() {
            self.author.last_written = Some(segment.get_last_locator());
        }
        Ok(mem::take(&mut self.segments))
    }

    pub(super) fn take_verified_segments(&mut self) -> Result<Vec<VerifiedSegment>> {
        let key = self.author.keyring.get_secret().get_peer_key();
        let segments = self.take_segments()?.into_iter();
        match verify_batch(segments.map(|segment| (segment, key)).collect()) {
            (segments, None) => Ok(segments),
            (_, Some(error)) => Err(error.into()),
        }
    }

    /// Makes the next operation the first of its segment, and adds `dependencies` to it.
    pub(super) fn start_segment(&mut self, dependencies: &[Locator]) -> Result<()> {
        if !self.builder.is_empty() {
            self.dependencies.clear();
        }
        for dependency in dependencies {
            let (_, depth) = (self.state.locate(self.history, dependency)?).ok_or_else(|| {
                let operation = dependency.id.to_string();
                Error::UnknownOperation { operation }
            })?;
            self.next_depth = self.next_depth.max(depth + 1);
        }
        self.dependencies.extend(dependencies);
        self.dependencies.sort_unstable();
        self.dependencies.dedup();
        let origin = self.builder.get_next_origin();
        let builder =
            SegmentBuilder::new(self.author.repository, origin, self.dependencies.clone());
        let previous = mem::replace(&mut self.builder, builder);
        if !previous.is_empty() {
            let secret = self.author.keyring.get_secret();
            self.segments
                .push(previous.finish(|message| secret.sign(message))?);
        }
        Ok(())
    }
}

/// Checks a commit, and returns the payloads of its operations.
pub(super) fn create_payloads(
    changes: Vec<Change>,
    message: &str,
    time_s: i64,
    transaction: &mut Transaction,
) -> Result<Vec<Payload>> {
    Error::check_limit("message length", message.len(), MAX_MESSAGE_BYTES)?;
    changes.iter().try_for_each(check_change)?;
    let lineages = mem::take(&mut transaction.lineages);
    let find_lineage = |change: &Change| {
        let lineage = lineages
            .get(&change.path)
            .filter(|_| change.file.is_some())?;
        Some(if lineage.len() <= MAX_LINEAGE_BYTES {
            &lineage[..]
        } else {
            &[]
        })
    };
    let groups = split_changes(
        changes,
        &|change, previous_path| {
            estimate_change_bytes(change, previous_path)
                + find_lineage(change).map_or(0, |lineage| LINEAGE_OVERHEAD_BYTES + lineage.len())
        },
        MAX_BODY_BYTES - BODY_OVERHEAD_BYTES - EMPTY_RECORD_BYTES - message.len(),
    );
    let payloads = groups.into_iter().map(|changes| {
        let mut payload = Payload {
            time_s,
            message: message.to_owned(),
            changes,
            records: Vec::new(),
        };
        for index in 0..payload.changes.len() {
            if let Some(lineage) = find_lineage(&payload.changes[index]) {
                payload.add_lineage(index, lineage);
            }
        }
        let roots = payload.list_roots();
        for form in [DeltaForm::Tokens, DeltaForm::Text] {
            if (transaction.token_delta_roots.iter())
                .any(|(root, other)| *other == form && roots.binary_search(root).is_ok())
            {
                payload.records.push(Extension {
                    kind: form.get_record_kind(),
                    data: Default::default(),
                });
            }
        }
        payload
    });
    Ok(payloads.collect())
}

/// Rejects a change that no device would decode.
fn check_change(change: &Change) -> Result<()> {
    let Some(file) = &change.file else {
        return Ok(());
    };
    if change.path.is_directory_marker() {
        Error::check_limit("size of a directory marker", file.size, 0)?;
    }
    match &file.content {
        Content::Inline(bytes) => {
            Error::check_limit("inline content length", bytes.len(), MAX_INLINE_BYTES)
        }
        Content::Blocks(_) => Error::check_limit("file size", file.size, i64::MAX),
    }
}

/// Returns an upper bound on the bytes that a change and its records add after a path.
type EstimateBytes<'a> = &'a dyn Fn(&Change, &str) -> usize;

/// Groups `changes` so that each group has ascending paths and encodes in `byte_limit` bytes.
fn split_changes(
    changes: Vec<Change>,
    estimate_bytes: EstimateBytes,
    byte_limit: usize,
) -> Vec<Vec<Change>> {
    let mut groups: Vec<Vec<Change>> = Vec::new();
    let mut group_bytes = 0;
    for change in changes.into_iter().flat_map(split_supersedes) {
        if let Some(group) = groups.last_mut() {
            let previous_path = &group[group.len() - 1].path;
            group_bytes += estimate_bytes(&change, previous_path);
            if *previous_path < change.path
                && group_bytes <= byte_limit
                && group.len() < MAX_CHANGES_PER_OPERATION
            {
                group.push(change);
                continue;
            }
        }
        let mut group = (groups.last_mut()).map_or_else(Vec::new, |group| {
            split_off_set(group, &change, estimate_bytes, byte_limit)
        });
        group.push(change);
        group_bytes = (group.iter().map(|change| estimate_bytes(change, ""))).sum();
        groups.push(group);
    }
    groups
}

/// Removes from the end of `group` the parts of a file set that may continue at or after `next`, if
/// they fit into `byte_limit` with it. The parts of a set win or lose a conflict together only if one
/// operation writes them.
fn split_off_set(
    group: &mut Vec<Change>,
    next: &Change,
    estimate_bytes: EstimateBytes,
    byte_limit: usize,
) -> Vec<Change> {
    let is_unfinished = |change: &Change| {
        (crate::FileSet::find(&change.path).and_then(|set| next.path.strip_prefix(set.stem)))
            .is_some_and(|suffix| suffix.starts_with('.'))
    };
    let start = group.iter().position(is_unfinished).filter(|start| {
        let moved = group[*start..].iter().chain([next]);
        *start > 0
            && group[group.len() - 1].path < next.path
            && moved
                .map(|change| estimate_bytes(change, ""))
                .sum::<usize>()
                <= byte_limit
    });
    start.map_or_else(Vec::new, |start| group.split_off(start))
}

/// Moves the superseded versions above [`MAX_SUPERSEDED_VERSIONS`] into deletions of the same path.
fn split_supersedes(mut change: Change) -> impl Iterator<Item = Change> {
    let kept_count = change.supersedes.len().min(MAX_SUPERSEDED_VERSIONS);
    let deletions: Vec<Change> = (change.supersedes[kept_count..].chunks(MAX_SUPERSEDED_VERSIONS))
        .map(|versions| Change {
            path: change.path.clone(),
            file: None,
            supersedes: versions.to_vec(),
        })
        .collect();
    change.supersedes.truncate(kept_count);
    [change].into_iter().chain(deletions)
}
