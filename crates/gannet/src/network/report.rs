//! What a sync reports while it runs and when it ends.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};

use gannet_core::{PeerKey, RepositoryId, transfer};
use gannet_node::{
    blocks::{OfferResult, Progress},
    driver::{ConnectionError, PartyKind, RemoteOutcome, RepositoryError, TrafficCounters},
};
use gannet_sync::session::{ExchangeError, Refusal};
use gannet_transport::TransportError;

use super::{
    backlog::Backlog,
    estimate::{Estimator, Stream, TransferEstimate},
};
use crate::Error;

/// A notice from a running sync.
#[derive(Clone, Debug)]
pub enum SyncEvent {
    /// The current totals, several times a second.
    Progress(SyncProgress),
    /// This device's operations are acknowledged as durable.
    Pushed,
    /// The missing operations are verified, durable and in the tree too. Content may still be moving.
    Synced,
}

/// What a sync is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SyncPhase {
    /// Reading changed files.
    Commit,
    /// Connecting and exchanging operations.
    #[default]
    Operations,
    /// Transferring blocks.
    Content,
    /// Writing files.
    Checkout,
}

/// Running totals.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SyncProgress {
    /// The current phase.
    pub phase: SyncPhase,
    /// Operations sent.
    pub operations_sent: u64,
    /// New operations stored.
    pub operations_received: u64,
    /// Bytes written to sockets.
    pub bytes_sent: u64,
    /// Bytes read from sockets.
    pub bytes_received: u64,
    /// The content that this phase has read, transferred or written.
    pub content_bytes_done: u64,
    /// An estimate of what `content_bytes_done` will reach.
    pub content_bytes_total: u64,
    /// The holders from which blocks are being fetched.
    pub source_count: usize,
    /// The content that is being sent.
    pub upload: TransferEstimate,
    /// The content that is being fetched.
    pub download: TransferEstimate,
}

/// The result of a sync.
#[derive(Debug, Default)]
pub struct SyncReport {
    /// The repositories that received operations.
    pub changed_repositories: BTreeSet<RepositoryId>,
    /// Operations sent, counted once per remote.
    pub operations_sent: u64,
    /// New operations stored.
    pub operations_received: u64,
    /// Bytes written to sockets.
    pub bytes_sent: u64,
    /// Bytes read from sockets.
    pub bytes_received: u64,
    /// The selected files whose content is not all here.
    pub files_pending: u64,
    /// The paths that each successful commit of a working directory left out.
    pub skipped_paths: BTreeMap<RepositoryId, Vec<String>>,
    /// The keys that are banned as sources of blocks.
    pub banned_peers: Vec<PeerKey>,
    /// Why the sync is incomplete.
    pub problems: Vec<SyncProblem>,
    /// What the user should know although it leaves the sync complete, such as a relay that another replaced.
    pub warnings: Vec<SyncProblem>,
    /// Whether it wrote releases, replacements or access changes after its last exchange, which the next sync sends.
    pub has_unsent_releases: bool,
    /// Where its time went.
    pub time_shares: Option<super::TimeShares>,
}

/// One thing that a sync could not do. The message names the cause and the next step.
#[derive(Debug, thiserror::Error)]
pub enum SyncProblem {
    /// A commit, the tree or a checkout failed on this device.
    #[error("repository {repository:.12}")]
    Local {
        /// The repository.
        repository: RepositoryId,
        /// The cause.
        source: Error,
    },
    /// A remote was not reached, or the connection ended early.
    #[error(
        "cannot sync with {remote}: {error}; {}",
        suggest_for_connection(error)
    )]
    Connection {
        /// The remote's host and port.
        remote: String,
        /// The cause.
        error: Arc<ConnectionError>,
    },
    /// A remote was reached, but one repository was not synced.
    #[error("cannot sync repository {repository:.12} with {remote}: {error}")]
    Repository {
        /// The remote's host and port.
        remote: String,
        /// The repository.
        repository: RepositoryId,
        /// The cause.
        error: RepositoryError,
    },
    /// A remote took the operations, but not all content.
    #[error(
        "{remote} did not store the content of {}: {offer_result}; the next sync offers the content again", format_file_count(*count)
    )]
    ContentRefused {
        /// The remote's host and port.
        remote: String,
        /// The number of files.
        count: u64,
        /// Its latest answer.
        offer_result: OfferResult,
    },
    /// A relay took all that it was sent, but lacks files that could not be prepared for it.
    #[error(
        "no relay holds {} of repository {repository:.12}, which could not be sent; `gannet status` lists them; free some disk space, and sync again", format_file_count(*count)
    )]
    FilesNotHeld {
        /// The repository.
        repository: RepositoryId,
        /// The number of files.
        count: u64,
    },
    /// No relay holds files that the user has put on hold.
    #[error(
        "no relay holds {} of repository {repository:.12} on hold; `gannet priority` lists them, and `gannet priority PATTERN normal` sends them", format_file_count(*count)
    )]
    FilesOnHold {
        /// The repository.
        repository: RepositoryId,
        /// The number of files.
        count: u64,
    },
    /// A remote exchanged only operations, because its daily budget is used up.
    #[error(
        "the daily budget for {remote} is used up, so only operations were synced; content continues at midnight UTC, or with a higher budget"
    )]
    OverBudget {
        /// The remote's host and port.
        remote: String,
    },
    /// Media waits, because only the reserve of a remote's daily budget is left.
    #[error(
        "only the last fifth of the daily budget for {remote} is left, which is kept for documents; media continues at midnight UTC, with a higher budget, or after `gannet priority PATTERN first`"
    )]
    BudgetReserved {
        /// The remote's host and port.
        remote: String,
    },
    /// Fetched blocks could not be stored here.
    #[error("cannot store fetched content: {0}")]
    ContentStorage(transfer::BlockStorageError),
    /// No reachable holder supplied some content.
    #[error(
        "files are waiting for their content (count: {count}); sync again when a device or relay that holds it is reachable"
    )]
    FilesPending {
        /// The number of files.
        count: u64,
    },
    /// Selected files were not fetched, because the disk has no room for them.
    #[error("the disk is full: {} of repository {repository:.12} do not fit", format_file_count(*count as u64))]
    FilesWithoutSpace {
        /// The repository.
        repository: RepositoryId,
        /// The number of files.
        count: usize,
    },
    /// Something in the working directory kept files from being updated.
    #[error(
        "{} of repository {repository:.12} could not be updated", format_file_count(*count as u64)
    )]
    FilesBlocked {
        /// The repository.
        repository: RepositoryId,
        /// The number of files.
        count: usize,
    },
    /// The commit left out files that a process was still writing.
    #[error(
        "{path:?} is still being written and was not committed (such files: {count}); sync again when it is complete"
    )]
    FilesDeferred {
        /// The first of the files.
        path: String,
        /// The number of files.
        count: usize,
    },
    /// This device changed a member's access, because of an operation that arrived.
    #[error("repository {repository:.12}: {description}")]
    AccessChanged {
        /// The repository.
        repository: RepositoryId,
        /// The member and the change.
        description: String,
    },
    /// A repository has nothing to sync with.
    #[error("repository {repository:.12} has no remote, so its work is only on this device")]
    NoRemote {
        /// The repository.
        repository: RepositoryId,
    },
}

impl SyncProgress {
    /// Returns the time until the transfers in both directions end, or `None` if one has no rate.
    pub fn get_remaining_time(&self) -> Option<Duration> {
        Some(
            self.upload
                .get_remaining_time()?
                .max(self.download.get_remaining_time()?),
        )
    }

    pub(super) fn measure<'a>(
        phase: SyncPhase,
        traffic: impl IntoIterator<Item = &'a TrafficCounters>,
        blocks: &Progress,
        backlog: Backlog,
        [upload, download]: &mut [Estimator; 2],
    ) -> Self {
        let (now, traffic) = (Instant::now(), Vec::from_iter(traffic));
        let (mut flows, mut streams) = ([blocks.upload, blocks.download], [Stream::default(); 2]);
        for counters in &traffic {
            // Files of up to 4 KiB travel inside operations.
            for (flow, operations) in flows.iter_mut().zip(counters.get_operation_flows()) {
                flow.transferred_bytes =
                    (flow.transferred_bytes).saturating_add(operations.transferred_bytes);
                flow.remaining_bytes =
                    (flow.remaining_bytes).saturating_add(operations.remaining_bytes);
                if operations.remaining_bytes > 0 {
                    flow.age = Duration::ZERO;
                }
            }
            let (delivered_bytes, capacities) =
                (counters.get_delivered_bytes(), counters.get_capacities());
            for (index, stream) in streams.iter_mut().enumerate() {
                stream.delivered_bytes += delivered_bytes[index];
                // The connections to several relays share this device's link.
                stream.capacity = stream.capacity.max(capacities[index]);
            }
        }
        // The upload also includes what the store has for the relays and no connection counts yet.
        let counted_bytes = (traffic.iter())
            .map(|counters| counters.get_operation_flows()[0].remaining_bytes)
            .sum();
        flows[0].remaining_bytes = (flows[0].remaining_bytes)
            .saturating_add(backlog.operation_bytes.saturating_sub(counted_bytes))
            .saturating_add(backlog.content_bytes.saturating_sub(blocks.offered_bytes));
        let (upload, download) = (
            upload.add_sample(now, flows[0], streams[0]),
            download.add_sample(now, flows[1], streams[1]),
        );
        let content_bytes_done = upload.done_bytes.saturating_add(download.done_bytes);
        let mut progress = Self {
            phase,
            upload,
            download,
            content_bytes_done,
            content_bytes_total: content_bytes_done
                .saturating_add(upload.remaining_bytes)
                .saturating_add(download.remaining_bytes),
            source_count: blocks.sources.len(),
            ..Self::default()
        };
        for counters in traffic {
            progress.operations_sent += counters.operations_sent.get();
            progress.operations_received += counters.operations_received.get();
            progress.bytes_sent += counters.bytes_sent.get();
            progress.bytes_received += counters.bytes_received.get();
        }
        progress
    }
}

impl SyncReport {
    /// Returns whether nothing is left to do.
    pub fn is_complete(&self) -> bool {
        self.problems.is_empty()
    }

    /// Returns whether the same call may later complete with no action by the user.
    pub fn is_retryable(&self) -> bool {
        self.problems.iter().all(SyncProblem::is_retryable)
    }

    pub(super) fn add_local_problem(&mut self, repository: RepositoryId, source: impl Into<Error>) {
        let source = source.into();
        let is_reported = |problem: &SyncProblem| {
            matches!(problem, SyncProblem::Local { repository: other, source: earlier }
                if *other == repository && earlier.to_string() == source.to_string())
        };
        if !self.problems.iter().any(is_reported) {
            self.problems
                .push(SyncProblem::Local { repository, source });
        }
    }

    /// Adds the traffic and the failures. A transient failure is only a warning where a relay completed the repository.
    pub(super) fn add_outcomes(&mut self, device: &crate::Device, outcomes: &[RemoteOutcome]) {
        let storage_error = outcomes
            .iter()
            .find_map(|outcome| outcome.blocks.storage_error.clone());
        self.problems
            .extend(storage_error.map(SyncProblem::ContentStorage));
        for outcome in outcomes {
            let (counters, remote) = (
                &outcome.plan.options.counters,
                outcome.plan.url.format_authority(),
            );
            self.operations_sent += counters.operations_sent.get();
            self.operations_received += counters.operations_received.get();
            self.bytes_sent += counters.bytes_sent.get();
            self.bytes_received += counters.bytes_received.get();
            let is_replaced = |repository: &RepositoryId| {
                (outcomes.iter()).any(|other| other.can_replace(&outcome.plan, repository))
            };
            // A relay that transfers no content suffices if none is left to transfer.
            let is_redundant = |repository: &RepositoryId| {
                is_replaced(repository)
                    || ((outcomes.iter()).any(|other| other.is_complete_relay_of(repository))
                        && !super::outstanding::has_content_to_transfer(
                            device,
                            repository,
                            &outcome.plan.url.pin,
                        ))
            };
            let mut failed = BTreeSet::new();
            for (&repository, result) in &outcome.status.results {
                if let Err(error) = result.clone() {
                    failed.insert(repository);
                    let is_peer = outcome.status.kind == Some(PartyKind::Device);
                    let is_absent = matches!(
                        error,
                        RepositoryError::Exchange(ExchangeError::Refused(
                            Refusal::UnknownRepository
                        ))
                    );
                    // A mirror may not have copied a new repository yet, and a peer may have left it.
                    let is_tolerable = error.is_retryable() || is_peer || is_absent;
                    let problem = SyncProblem::Repository {
                        remote: remote.clone(),
                        repository,
                        error,
                    };
                    self.add_problem(problem, is_tolerable && is_redundant(&repository));
                }
            }
            if let Some(error) = outcome
                .error
                .clone()
                .filter(|_| failed != outcome.plan.repositories)
            {
                let is_warning =
                    error.is_retryable() && outcome.plan.repositories.iter().all(is_redundant);
                self.add_problem(
                    SyncProblem::Connection {
                        remote: remote.clone(),
                        error,
                    },
                    is_warning,
                );
            }
            if (outcome.status.is_over_budget || outcome.blocks.awaits_budget)
                && outcome.error.is_none()
                && !outcome
                    .plan
                    .repositories
                    .is_subset(&outcome.plan.operations_only)
            {
                let remote = remote.clone();
                self.problems.push(match outcome.status.is_over_budget {
                    true => SyncProblem::OverBudget { remote },
                    false => SyncProblem::BudgetReserved { remote },
                });
            }
            if let count @ 1.. = outcome.blocks.refused_root_count {
                let offer_result = outcome.blocks.refusal.unwrap_or(OfferResult::Deferred);
                let plan = &outcome.plan;
                let is_covered =
                    (plan.repositories.difference(&plan.operations_only)).all(is_replaced);
                self.add_problem(
                    SyncProblem::ContentRefused {
                        remote,
                        count,
                        offer_result,
                    },
                    is_covered,
                );
            }
        }
    }

    pub(super) fn add_problem(&mut self, problem: SyncProblem, is_warning: bool) {
        match is_warning {
            true => self.warnings.push(problem),
            false => self.problems.push(problem),
        }
    }
}

impl SyncProblem {
    /// Returns whether a later sync may succeed with no action by the user.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Local { source, .. } => source.is_retryable(),
            Self::Connection { error, .. } => error.is_retryable(),
            Self::Repository { error, .. } => error.is_retryable(),
            Self::ContentRefused { .. }
            | Self::FilesNotHeld { .. }
            | Self::FilesOnHold { .. }
            | Self::OverBudget { .. }
            | Self::BudgetReserved { .. }
            | Self::FilesPending { .. }
            | Self::FilesBlocked { .. }
            | Self::FilesDeferred { .. } => true,
            Self::ContentStorage(_)
            | Self::FilesWithoutSpace { .. }
            | Self::AccessChanged { .. }
            | Self::NoRemote { .. } => false,
        }
    }
}

fn suggest_for_connection(error: &ConnectionError) -> &'static str {
    match error {
        ConnectionError::Transport(
            TransportError::WrongPin { .. } | TransportError::InvalidPin { .. },
        ) => "check the URL with the remote's owner",
        ConnectionError::Transport(TransportError::CaptivePortal) => {
            "sign in to the network with a browser, then sync again"
        }
        ConnectionError::Transport(TransportError::ProxyAuthentication { .. }) => {
            "ask the network's administrator for them"
        }
        ConnectionError::Transport(
            TransportError::UnknownProtocol { .. } | TransportError::InvalidProxyVariable { .. },
        ) => "correct or unset the variable",
        ConnectionError::Transport(TransportError::HttpsDisabled) => {
            "use another protocol, or a build with that feature"
        }
        ConnectionError::Storage(_) => "check this device's disk, then sync again",
        error if !error.is_retryable() => "install the same version of Gannet on both sides",
        _ => "nothing is lost, so sync again later",
    }
}

fn format_file_count(count: u64) -> String {
    format!("{count} file{}", if count == 1 { "" } else { "s" })
}
