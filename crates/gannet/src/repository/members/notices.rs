//! What follows the arrival of a repository's operations, by a sync or a bundle.

use gannet_core::{Body, MemberState, RepositoryState, Role};

use crate::{
    Error, ModelError, Repository,
    network::{SyncProblem, SyncReport},
    organization::OrganizationError,
};

impl SyncReport {
    /// Settles concurrent access changes, adopts the relays that `repository` announces, and reports the operations that this device cannot read.
    pub fn add_notices(&mut self, repository: &Repository) {
        let has_files = || {
            repository.get_tree().is_ok_and(|tree| {
                tree.iter_files(None)
                    .is_ok_and(|mut files| files.next().is_some())
            })
        };
        let last_written = repository.local.get_last_written();
        let settlement = repository.reconcile_membership().map(|descriptions| {
            // Only now does this device know whether another writer has repeated a reader's seals. Other keys wait for
            // the next sync, which saves a round trip, and which also reports a failure.
            if (repository.get_state()).is_ok_and(|state| has_seals_by_reader(&state)) {
                drop(repository.local.maintain_membership());
            }
            self.has_unsent_releases |=
                !descriptions.is_empty() || last_written != repository.local.get_last_written();
            let warnings =
                (descriptions.into_iter()).map(|description| SyncProblem::AccessChanged {
                    repository: repository.get_id(),
                    description,
                });
            self.warnings.extend(warnings);
        });
        let rotation = repository.list_unrotated_repositories().map(|ids| {
            self.warnings
                .extend(ids.into_iter().map(|id| SyncProblem::Local {
                    repository: id,
                    source: OrganizationError::FormerKey.into(),
                }))
        });
        let results = [
            settlement,
            rotation,
            repository.adopt_announced_relays(),
            repository.local.check_readable().map_err(Error::from),
        ];
        for source in results.into_iter().filter_map(Result::err) {
            let problems = match source {
                Error::Model(ModelError::MissingContentKey { .. }) => {
                    match repository.get_member_state() {
                        // A key that is late after a rotation needs no action, unless the device can read nothing.
                        Ok(MemberState::Member { .. }) if has_files() => &mut self.warnings,
                        Ok(MemberState::Member { .. }) => &mut self.problems,
                        _ => continue,
                    }
                }
                _ => &mut self.problems,
            };
            problems.push(SyncProblem::Local {
                repository: repository.get_id(),
                source,
            });
        }
    }
}

fn has_seals_by_reader(state: &RepositoryState) -> bool {
    state.get_membership_records().iter().any(|record| {
        matches!(record.body, Body::Keys(_))
            && (state.get_grant(&record.grant)).is_some_and(|author| author.role == Role::Reader)
    })
}
