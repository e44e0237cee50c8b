//! Forgets a repository on this device.

use std::time::Duration;

use crate::{
    Error, Repository, RepositoryConfig, Result,
    network::{self, SyncOptions},
    status::{ProblemKind, StatusOptions},
    workdir::{EvictOptions, EvictReport},
};

/// The longest time on the network for the report of a device that has left.
const REPORT_TIMEOUT: Duration = Duration::from_secs(10);

impl Repository {
    /// Unregisters the repository, turns its working directory into an ordinary one with the same
    /// files, and deletes the blocks that the custody rule does not require. The history stays.
    ///
    /// It fails while work or custody exists only here. With `is_forced` it checks nothing and deletes
    /// no block, so that a later clone finds that work. Otherwise it tells the remotes that it can reach
    /// which of its own versions it no longer holds.
    pub fn leave(&self, options: &EvictOptions, is_forced: bool) -> Result<EvictReport> {
        self.get_device().record_removed_devices(self)?;
        self.set_joining(false)?;
        let config = self.get_config();
        let report = (self.manage_files())
            .unregister(options, is_forced, || self.check_nothing_unshared())?;
        // After a forced leave, an exchange would send the abandoned operations without their content.
        if !is_forced
            && !options.dry_run
            && let Err(error) = config.and_then(|config| self.send_eviction_report(config))
        {
            tracing::debug!(%error, "cannot report the files that this device has left");
        }
        Ok(report)
    }

    /// Reports the versions whose blocks are deleted to the remotes of the former `config`, since no sync follows.
    fn send_eviction_report(&self, config: RepositoryConfig) -> Result<()> {
        if config.remotes.is_empty() || !self.report_absent_versions(|_| Ok(false))? {
            return Ok(());
        }
        let remotes = (config.remotes.into_iter()).map(|remote| (self.get_id(), remote));
        let options = SyncOptions {
            timeout: Some(REPORT_TIMEOUT),
            ..SyncOptions::default()
        };
        let device = self.get_device();
        network::exchange_as(device, device.get_secret()?, remotes.collect(), &options).map(drop)
    }

    fn check_nothing_unshared(&self) -> Result<()> {
        let status = self.get_status_with(&StatusOptions {
            max_list_length: Some(1),
            ..StatusOptions::default()
        })?;
        let kinds = [
            ProblemKind::Uncommitted,
            ProblemKind::NotHeld,
            ProblemKind::CarriedNotHeld,
        ];
        if let Some(problem) = kinds.into_iter().find_map(|kind| status.find_problem(kind)) {
            return Err(Error::UnsharedWork(Box::new(problem.clone())));
        }
        Ok(())
    }
}
