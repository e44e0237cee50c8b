//! Records which remotes report that this device was removed.
//!
//! A removed device is sent no operations, so its history never has the revocation.

use gannet_net::driver::{RemoteOutcome, RepositoryError};
use gannet_sync::session::{ExchangeError, Refusal};

use crate::{Device, RemoteConfig, Result, registry::Configs};

/// Updates [`RemoteConfig::has_reported_removal`] wherever `outcomes` differ from `configs`.
pub(super) fn record_removal_reports(
    device: &Device,
    configs: &Configs,
    outcomes: &[RemoteOutcome],
) -> Result<()> {
    for outcome in outcomes {
        for (id, result) in &outcome.status.results {
            let is_removed = match result {
                Ok(()) => false,
                Err(RepositoryError::Exchange(ExchangeError::Refused(Refusal::Revoked))) => true,
                Err(_) => continue,
            };
            let is_stale = |remote: &RemoteConfig| {
                remote.url.pin == outcome.plan.url.pin && remote.has_reported_removal != is_removed
            };
            if (configs.get(id)).is_some_and(|config| config.remotes.iter().any(is_stale))
                && let Some(repository) = device.get_repository(id)?
            {
                repository.update_config(|config| {
                    for remote in config.remotes.iter_mut().filter(|remote| is_stale(remote)) {
                        remote.has_reported_removal = is_removed;
                    }
                    Ok(())
                })?;
            }
        }
    }
    Ok(())
}
