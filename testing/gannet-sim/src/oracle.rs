//! The record of everything that was really signed, and the checks against it.

use std::collections::{BTreeMap, BTreeSet};

use gannet_core::{
    HashedSegment, History, OperationId, Origin, PeerKey, RepositoryId, Signature, StorageError,
    scan_segments,
};

use crate::node::{Node, NodeIndex};

/// A broken promise.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Violation {
    /// P3, P7.
    #[error("node {node} exposes operation {operation}, which no member signed in this form")]
    Forgery {
        node: NodeIndex,
        operation: OperationId,
    },
    /// P3.
    #[error("node {node} exposes operation {operation} without all its predecessors")]
    MissingPredecessor {
        node: NodeIndex,
        operation: OperationId,
    },
    /// A history is a set.
    #[error("node {node} stores operation {operation} twice")]
    Duplicate {
        node: NodeIndex,
        operation: OperationId,
    },
    /// P2.
    #[error(
        "node {node} counts operation {operation} as held by a remote that never had it durably"
    )]
    FalselyHeld {
        node: NodeIndex,
        operation: OperationId,
    },
    /// P4, P5, P7.
    #[error("node {node} lacks operation {operation} after {phase}")]
    MissingOperation {
        node: NodeIndex,
        operation: OperationId,
        phase: &'static str,
    },
    /// P4, P5.
    #[error("node {node} differs from the others in its {subject}")]
    Divergence {
        node: NodeIndex,
        subject: &'static str,
    },
    /// P7 for content.
    #[error("no device can supply the version with root {root}")]
    LastCopyLost { root: gannet_core::BlockId },
    /// A release destroyed a version that is live after its author's removal.
    #[error("the live version with root {root} does not reach a new member")]
    LiveVersionLost { root: gannet_core::BlockId },
    /// A replica erased content that no approval, grace period or copy covers.
    #[error("a replica erased root {root} without an approval")]
    ErasedWithoutApproval { root: gannet_core::BlockId },
    /// An approved purge left content on a relay or a synced device.
    #[error("node {node} keeps the purged root {root}")]
    PurgedContentKept {
        node: usize,
        root: gannet_core::BlockId,
    },
    /// P2 for content.
    #[error("node {node} reports root {root} as held, but a new member cannot fetch it")]
    ContentFalselyHeld {
        node: NodeIndex,
        root: gannet_core::BlockId,
    },
    /// The daemon's `work_complete` event.
    #[error("a device reports its work as transferred, but the relay lacks root {root}")]
    WorkFalselySent { root: gannet_core::BlockId },
    /// A record that a user saved, and that no user deleted having seen it.
    #[error("no current file of node {node} has record {record}")]
    RecordLost { node: NodeIndex, record: u32 },
    /// Conflict copies are bounded.
    #[error("{path:?} has {count} live versions, more than devices and stale saves")]
    TooManyVersions { path: String, count: usize },
    /// Users who take turns get no conflict.
    #[error("the turn of node {node} made a conflict in {path:?}")]
    NeedlessConflict { node: NodeIndex, path: String },
    /// Deleting conflict copies never deletes the file.
    #[error("node {node} lacks {path:?}, which no user deleted")]
    PathEmptied { node: NodeIndex, path: String },
    /// A version is a state that its application could open.
    #[error("node {node} has parts of different saves beside {path:?}")]
    MixedFileSet { node: NodeIndex, path: String },
    /// An application may hold the key of a row, and write to it later.
    #[error("node {node} gives the key {key} to another row of the open database {path:?}")]
    KeyReusedInOpenDatabase {
        node: NodeIndex,
        path: String,
        key: u32,
    },
    /// No crash or error leaves a partial file.
    #[error("node {node} has a torn file {path:?}")]
    TornFile { node: NodeIndex, path: String },
    /// No crash or error looks like an edit.
    #[error("node {node} commits an operation although its user has changed nothing")]
    PhantomEdit { node: NodeIndex },
    /// A directory catches up once nothing is in the way.
    #[error("the working directory of node {node} differs from its tree")]
    DirectoryDiffers { node: NodeIndex },
    /// Only members are served.
    #[error("node {node} was served a repository of which the responder knows it is no member")]
    Disclosure { node: NodeIndex },
    /// Honest parties failed, stalled or did needless work.
    #[error("honest sync by node {node}: {description}")]
    HonestSync {
        node: NodeIndex,
        description: String,
    },
    /// A library call failed that has no reason to.
    #[error("unexpected error: {0}")]
    Error(String),
    /// The code panicked.
    #[error("panic")]
    Panic,
}

impl From<StorageError> for Violation {
    fn from(error: StorageError) -> Self {
        Self::Error(error.to_string())
    }
}

impl From<gannet::ModelError> for Violation {
    fn from(error: gannet::ModelError) -> Self {
        gannet::LocalError::from(error).into()
    }
}

impl From<gannet::workdir::WorkdirError> for Violation {
    fn from(error: gannet::workdir::WorkdirError) -> Self {
        Self::Error(error.to_string())
    }
}

impl From<gannet::LocalError> for Violation {
    fn from(error: gannet::LocalError) -> Self {
        Self::Error(error.to_string())
    }
}

#[derive(Default)]
pub(crate) struct Oracle {
    /// Every segment that a device wrote.
    pub(crate) segments: Vec<HashedSegment>,
    predecessors: BTreeMap<OperationId, Vec<OperationId>>,
    signatures: BTreeMap<OperationId, Signature>,
    /// Each operation that was ever durable on a node with this key.
    ever_held: BTreeSet<(PeerKey, OperationId)>,
}

impl Oracle {
    pub(crate) fn record_commit(&mut self, segment: &HashedSegment) {
        for (index, id) in segment.get_ids().iter().enumerate() {
            let operation = segment.get_operation(index);
            let origin = match operation.origin {
                Origin::Genesis => None,
                Origin::After(previous) => Some(previous.id),
                // The recovery grant has no operation of its own.
                Origin::NewLog(grant) => {
                    Some(OperationId(grant.0)).filter(|id| self.predecessors.contains_key(id))
                }
            };
            self.predecessors.insert(
                *id,
                operation
                    .dependencies
                    .iter()
                    .map(|dependency| dependency.id)
                    .chain(origin)
                    .collect(),
            );
        }
        self.signatures.insert(
            segment.get_last_locator().id,
            segment.get_segment().signature,
        );
        self.segments.push(segment.clone());
    }

    /// Checks what `node` stored since the last call. Returns the repositories that changed.
    pub(crate) fn check_new_segments(
        &mut self,
        index: NodeIndex,
        node: &mut Node,
    ) -> Result<Vec<RepositoryId>, Violation> {
        let key = node.get_key();
        let history = &node.disk.history;
        let mut changed = Vec::new();
        for repository in history.list_repositories() {
            let (position, operations) = node.disk.checked.entry(repository).or_default();
            let until = history.get_state_or_empty(&repository)?.get_position();
            for result in scan_segments(history, repository, *position, until) {
                let (entry, segment) = result?;
                if self.signatures.get(&entry.last_id) != Some(&segment.get_segment().signature) {
                    return Err(Violation::Forgery {
                        node: index,
                        operation: entry.last_id,
                    });
                }
                for &operation in segment.get_ids() {
                    if !self.predecessors[&operation]
                        .iter()
                        .all(|id| operations.contains(id))
                    {
                        return Err(Violation::MissingPredecessor {
                            node: index,
                            operation,
                        });
                    }
                    if !operations.insert(operation) {
                        return Err(Violation::Duplicate {
                            node: index,
                            operation,
                        });
                    }
                    self.ever_held.insert((key, operation));
                }
            }
            if std::mem::replace(position, until) != until {
                changed.push(repository);
            }
        }
        Ok(changed)
    }

    /// Checks that everything that `node` would report as held by `remote` was durable there.
    pub(crate) fn check_held(
        &self,
        index: NodeIndex,
        node: &Node,
        remote: PeerKey,
        repository: RepositoryId,
    ) -> Result<(), Violation> {
        let history = &node.disk.history;
        let state = history.get_state_or_empty(&repository)?;
        let held = history
            .get_checkpoint(&remote, &repository)
            .get_held(history, &state)?;
        for entry in gannet_core::scan_entries(history, repository, 0, state.get_position()) {
            let entry = entry?;
            // The remote's histories are closed under predecessors, so the last held operation suffices.
            let Some(offset) = held.count_covered(&entry).checked_sub(1) else {
                continue;
            };
            let point = gannet_core::Point {
                branch: entry.branch,
                sequence: entry.first_sequence + offset,
            };
            let (operation, _) = state.read_operation(history, point)?;
            if !self.ever_held.contains(&(remote, operation)) {
                return Err(Violation::FalselyHeld {
                    node: index,
                    operation,
                });
            }
        }
        Ok(())
    }
}

/// Fails unless `node` holds all of `expected`.
pub(crate) fn require_operations(
    index: NodeIndex,
    node: &Node,
    repository: &RepositoryId,
    expected: &BTreeSet<OperationId>,
    phase: &'static str,
) -> Result<(), Violation> {
    match expected.difference(node.get_operations(repository)).next() {
        Some(&operation) => Err(Violation::MissingOperation {
            node: index,
            operation,
            phase,
        }),
        None => Ok(()),
    }
}
