//! Checks and resets the records of a repository's working directory.

use gannet_model::STATE_DIRECTORY_NAME;
use gannet_platform::vfs::LockedFile;
use gannet_sqlite::Database;

use super::{LOCK_FILE_NAME, STATE_FILE_NAME, Workdir};
use crate::{FileManager, Result, WorkdirError};

impl FileManager<'_> {
    /// Fails if the records are damaged. A directory that is absent or unmounted has none.
    pub fn verify_workdir_state(&self) -> Result<()> {
        match Workdir::open_configured(self.repository) {
            Ok(Some(workdir)) => Ok(workdir.state.verify()?),
            Err(error) if error.is_damage() => Err(error),
            Ok(None) | Err(_) => Ok(()),
        }
    }

    /// Has the next checkout, status and update of the wants examine every file.
    pub fn reset_cursors(&self) -> Result<()> {
        if let Ok(Some(workdir)) = Workdir::open_configured(self.repository) {
            let _locked = workdir.lock()?;
            workdir.state.reset_absent_files()?;
        }
        let store = self.repository.get_device().get_block_store()?;
        Ok(store.reset_consumers(&self.repository.get_id())?)
    }

    /// Empties the records. The next commit adopts the files that equal the tree, and deletes none.
    pub fn reset_workdir_state(&self) -> Result<()> {
        let Some(root) = self.repository.get_config()?.working_directory else {
            return Ok(());
        };
        let state_path = root.join(STATE_DIRECTORY_NAME);
        let lock_path = state_path.join(LOCK_FILE_NAME);
        let _lock =
            LockedFile::acquire(&lock_path).map_err(WorkdirError::from_io("lock", &lock_path))?;
        Ok(Database::reset(&state_path.join(STATE_FILE_NAME))?)
    }
}
