//! Repeats a sync that gave this device the right to write, so that it also commits and sends the waiting edits,
//! one that wrote releases, so that it sends them, and one at whose end a relay reported a loss.

use std::{collections::BTreeSet, time::Instant};

use gannet_core::{MemberState, Role};

use super::{EventCallback, SyncOptions, SyncProblem, SyncReport, sync::sync_once};
use crate::{Device, Error, ModelError, Repository, Result};

/// The most repetitions of one sync, since a faulty relay can report a loss at the end of each.
const MAX_REPETITION_COUNT: usize = 3;

/// Commits the working directories of `repositories`, syncs with all their remotes in parallel, and
/// updates the working directories.
///
/// A failure of one repository or remote is a problem in the report, and the rest goes on.
pub fn sync(
    device: &Device,
    repositories: &[Repository],
    options: &SyncOptions,
    on_event: EventCallback,
) -> Result<SyncReport> {
    let (start_time, configs) = (Instant::now(), device.get_registry().load()?);
    let (first, has_unrepaired_loss) = sync_once(device, repositories, options, on_event)?;
    let refused_commits =
        BTreeSet::from_iter(
            first
                .problems
                .iter()
                .chain(&first.warnings)
                .filter_map(|problem| match problem {
                    SyncProblem::Local {
                        repository,
                        source:
                            Error::Model(
                                ModelError::Revoked { .. } | ModelError::InsufficientRole { .. },
                            ),
                    } => Some(*repository),
                    _ => None,
                }),
        );
    let is_readmitted = |repository: &Repository| {
        let id = repository.get_id();
        let mut remotes = configs
            .get(&id)
            .into_iter()
            .flat_map(|config| &config.remotes);
        first.changed_repositories.contains(&id)
            && (refused_commits.contains(&id) || remotes.any(|remote| remote.has_reported_removal))
            && matches!(repository.get_member_state(), Ok(MemberState::Member { role, .. }) if role >= Role::Writer)
    };
    let mut is_repetition_due =
        has_unrepaired_loss || first.has_unsent_releases || repositories.iter().any(is_readmitted);
    let mut report = first;
    for _ in 0..MAX_REPETITION_COUNT {
        if !is_repetition_due {
            break;
        }
        let options = SyncOptions {
            timeout: (options.timeout).map(|timeout| timeout.saturating_sub(start_time.elapsed())),
            ..options.clone()
        };
        let (next, has_unrepaired_loss) = sync_once(device, repositories, &options, on_event)?;
        (report, is_repetition_due) = (merge_reports(report, next), has_unrepaired_loss);
    }
    Ok(report)
}

/// Returns the `report` of a repetition, with what remains true of the `first` one.
fn merge_reports(first: SyncReport, mut report: SyncReport) -> SyncReport {
    report.add_traffic(&first);
    report.time_shares = (first.time_shares).map(|shares| shares.append(report.time_shares));
    report
        .changed_repositories
        .extend(first.changed_repositories);
    // A notice is reported only once, and the second commit has ended the blocked updates.
    let later = BTreeSet::from_iter(report.warnings.iter().map(SyncProblem::to_string));
    report
        .warnings
        .extend(first.warnings.into_iter().filter(|warning| {
            !matches!(
                warning,
                SyncProblem::FilesBlocked { .. }
                    | SyncProblem::Local {
                        source: Error::Model(ModelError::InsufficientRole { .. }),
                        ..
                    }
            ) && !later.contains(&warning.to_string())
        }));
    report
}

impl SyncReport {
    /// Adds the operations and bytes that the `earlier` sync of the same call transferred.
    pub(crate) fn add_traffic(&mut self, earlier: &Self) {
        self.operations_sent += earlier.operations_sent;
        self.operations_received += earlier.operations_received;
        self.bytes_sent += earlier.bytes_sent;
        self.bytes_received += earlier.bytes_received;
    }
}
