//! Forgets a repository on this device.

use crate::{
    Error, Repository, Result,
    status::{ProblemKind, StatusOptions},
    workdir::{EvictOptions, EvictReport},
};

impl Repository {
    /// Unregisters the repository, turns its working directory into an ordinary one with the same
    /// files, and deletes the blocks that the custody rule does not require. The history stays.
    ///
    /// It fails while work or custody exists only here. With `is_forced` it checks nothing and deletes
    /// no block, so that a later clone finds that work.
    pub fn leave(&self, options: &EvictOptions, is_forced: bool) -> Result<EvictReport> {
        self.get_device().record_removed_devices(self)?;
        self.set_joining(false)?;
        self.manage_files()
            .unregister(options, is_forced, || self.check_nothing_unshared())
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
