//! What this build cannot read in a repository.

use gannet_model::{
    Error as ModelError,
    kinds::{check_not_suspended, iter_unsupported_bodies},
};

use super::LocalRepository;
use crate::{Result, Tree};

impl LocalRepository {
    /// Returns the number of effective operations that need a newer Gannet. They are stored and forwarded,
    /// and take effect after an upgrade. `tree` must come from [`LocalRepository::get_tree`].
    pub fn count_unsupported_operations(&self, tree: &Tree) -> Result<u64> {
        let body_count = iter_unsupported_bodies(&*self.get_state()?).count();
        Ok(tree.count_unsupported_operations() + body_count as u64)
    }

    /// Fails with [`ModelError::Suspended`] if an admin wrote a critical operation that this build does not
    /// know. Whatever deletes content calls it first.
    pub fn check_not_suspended(&self) -> Result<()> {
        Ok(check_not_suspended(&*self.get_state()?)?)
    }

    /// Fails if the tree lacks an effective operation, which needs a newer Gannet or a content key.
    pub fn check_readable(&self) -> Result<()> {
        let tree = self.get_tree()?;
        match (
            self.count_unsupported_operations(&tree)?,
            tree.count_pending_operations(),
        ) {
            (0, 0) => Ok(()),
            (0, operation_count) => Err(ModelError::MissingContentKey { operation_count }.into()),
            (operation_count, _) => Err(ModelError::NeedsNewerRelease { operation_count }.into()),
        }
    }
}
