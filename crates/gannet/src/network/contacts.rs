//! Records the latest result of each repository with each remote, for the status.

use std::collections::{BTreeMap, BTreeSet};

use gannet_core::{PeerKey, RepositoryId};
use gannet_node::driver::{
    ConnectionError, ConnectionStatus, PartyKind, RemotePlan, RepositoryError,
};
use gannet_sync::blocks::OfferResult;
use gannet_sync::session::{ExchangeError, Refusal};
use serde::{Deserialize, Serialize};

use crate::{Device, Repository, Result, release::boot_times::compute_boot_hour};

/// The result of an attempt to sync one repository with one remote.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ContactResult {
    /// The connection failed for a reason that may end by itself.
    Unreachable,
    Synced {
        has_content: bool,
        /// Whether content was refused for a quota.
        is_over_quota: bool,
        /// Whether the remote had lost operations since the previous sync.
        was_reset: bool,
        /// When this machine started, by the remote's clock.
        boot_hour: Option<i64>,
    },
    /// The remote reports that this device was removed.
    Removed,
    Failed(ContactFailure),
}

/// A failure that no retry ends.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ContactFailure {
    pub kind: FailureKind,
    pub cause: String,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum FailureKind {
    /// No connection is possible with the current settings.
    Connection,
    /// The remote does not serve the repository, as a new mirror or a peer that has left it.
    Absent,
    /// The remote knows no grant of this device.
    NotMember,
    Refused,
}

/// The latest results, by remote and repository.
pub(super) type ContactResults = BTreeSet<(PeerKey, RepositoryId, ContactResult)>;

/// Returns what `status` says about each repository of `plan`. Without `uses_exchanges`, which is for
/// exchange results that may be those of an earlier connection, only connection errors count.
pub(super) fn list_contact_results(
    plan: &RemotePlan,
    status: &ConnectionStatus,
    uses_exchanges: bool,
) -> ContactResults {
    let connection_result = status.error.as_deref().map(classify_connection_error);
    let report = status.get_block_report();
    let boot_hour =
        (status.remote_clock).and_then(|(hour, time)| compute_boot_hour(hour, time.elapsed()));
    let find_result = |id: &RepositoryId| {
        let exchange = status.results.get(id).filter(|_| uses_exchanges);
        let result = match (exchange, &connection_result) {
            (None, _) | (_, Some(ContactResult::Failed(_))) => connection_result.clone()?,
            (Some(Ok(())), _) if report.unstored_repositories.contains(id) => {
                ContactResult::Failed(ContactFailure {
                    kind: FailureKind::Refused,
                    cause: OfferResult::StorageFailed.to_string(),
                })
            }
            (Some(Ok(())), _) => ContactResult::Synced {
                has_content: !plan.operations_only.contains(id),
                is_over_quota: report.over_quota_repositories.contains(id),
                was_reset: status.reset.contains(id),
                boot_hour,
            },
            (Some(Err(error)), _) => classify_repository_error(error, status.kind)?,
        };
        Some((plan.url.pin, *id, result))
    };
    plan.repositories.iter().filter_map(find_result).collect()
}

fn classify_connection_error(error: &ConnectionError) -> ContactResult {
    match error.is_retryable() || matches!(error, ConnectionError::Storage(_)) {
        true => ContactResult::Unreachable,
        false => ContactResult::Failed(ContactFailure {
            kind: FailureKind::Connection,
            cause: error.to_string(),
        }),
    }
}

fn classify_repository_error(
    error: &RepositoryError,
    party: Option<PartyKind>,
) -> Option<ContactResult> {
    use {ExchangeError::Refused, RepositoryError::Exchange};
    let kind = match error {
        Exchange(Refused(Refusal::Revoked)) => return Some(ContactResult::Removed),
        Exchange(ExchangeError::Storage(_)) => return None,
        error if error.is_retryable() => return None,
        _ if party == Some(PartyKind::Device) => FailureKind::Absent,
        RepositoryError::WrongToken | Exchange(Refused(Refusal::UnknownRepository)) => {
            FailureKind::Absent
        }
        Exchange(Refused(Refusal::NotMember)) => FailureKind::NotMember,
        _ => FailureKind::Refused,
    };
    let cause = error.to_string();
    Some(ContactResult::Failed(ContactFailure { kind, cause }))
}

/// Stores `results`, and acts on what they say about the remotes. A failure is logged.
pub(super) fn record_contact_results(device: &Device, results: ContactResults) {
    let boot_hour = results.iter().find_map(|(.., result)| match result {
        ContactResult::Synced { boot_hour, .. } => *boot_hour,
        _ => None,
    });
    if let Some(Err(error)) = boot_hour.map(|hour| device.record_boot_hour(hour)) {
        tracing::debug!(%error, "cannot record a remote's clock");
    }
    let mut by_remote = BTreeMap::<_, Vec<_>>::new();
    for (remote, id, result) in results {
        let repository = Repository::new(device.clone(), id);
        if let Err(error) = apply_result(&repository, &remote, &result) {
            tracing::warn!(repository = %id, %error, "cannot record the result of a sync");
        }
        by_remote.entry(remote).or_default().push((id, result));
    }
    let configs = device.get_registry().load().unwrap_or_default();
    for (remote, results) in by_remote {
        if let Err(error) = device.record_contacts(&remote, &results) {
            tracing::debug!(%error, "cannot record the time of a sync");
        }
        // A removed device is sent no operations, so its history never has the revocation.
        for (id, result) in results {
            let is_removed = match result {
                ContactResult::Removed => true,
                ContactResult::Synced { .. } => false,
                _ => continue,
            };
            let mut remotes = configs
                .get(&id)
                .into_iter()
                .flat_map(|config| &config.remotes);
            if remotes
                .any(|other| other.url.pin == remote && other.has_reported_removal != is_removed)
                && let Err(error) =
                    record_removal(&Repository::new(device.clone(), id), &remote, is_removed)
            {
                tracing::warn!(%error, "cannot record whether a remote reports this device as removed");
            }
        }
    }
}

fn apply_result(repository: &Repository, remote: &PeerKey, result: &ContactResult) -> Result<()> {
    match result {
        ContactResult::Synced { was_reset, .. } => {
            update_unchecked_relays(repository, remote)?;
            repository.revoke_expired_invitations(remote, *was_reset)
        }
        // A remote that lacks the repository or this device's grant has lost what it acknowledged.
        ContactResult::Failed(ContactFailure {
            kind: FailureKind::Absent | FailureKind::NotMember,
            ..
        }) => Ok(repository.local.forget_acknowledgements(*remote)?),
        _ => Ok(()),
    }
}

/// After a sync with `remote`, makes its acknowledgements count. If it is a configured relay, those of
/// unconfigured relays stop counting, since no sync checks them any more.
fn update_unchecked_relays(repository: &Repository, remote: &PeerKey) -> Result<()> {
    let key = remote.to_string();
    if repository.get_config()?.unchecked_relays.contains(&key) {
        repository.update_config(|config| Ok(config.unchecked_relays.remove(&key)))?;
    }
    let remotes = (repository.local).list_known_remotes(&*repository.get_state()?)?;
    let unconfigured = remotes.iter().filter(|known| known.config.is_none());
    let keys = Vec::from_iter(unconfigured.map(|known| known.key.to_string()));
    if !keys.is_empty()
        && (remotes.iter())
            .any(|known| known.key == *remote && known.is_relay && known.config.is_some())
    {
        repository.update_config(|config| {
            config.unchecked_relays.extend(keys);
            Ok(())
        })?;
    }
    Ok(())
}

fn record_removal(repository: &Repository, remote: &PeerKey, is_removed: bool) -> Result<()> {
    repository.update_config(|config| {
        let remotes = config.remotes.iter_mut();
        (remotes.filter(|other| other.url.pin == *remote))
            .for_each(|other| other.has_reported_removal = is_removed);
        Ok(())
    })
}
