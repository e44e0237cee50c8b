//! What reading and writing a history need from the layer of working files above it.

use std::collections::BTreeMap;

use gannet_model::{Edit, TreePath};

use crate::{BaseSource, LocalRepository, Result};

/// The calls from this crate into `gannet-workdir`, which implements them.
pub trait WorkdirHooks: Sync {
    /// Returns the `source` of [`Tree::assign_names`](crate::Tree::assign_names) for a tree of `repository`.
    fn create_base_source<'a>(
        &self,
        repository: &'a LocalRepository,
    ) -> Option<Box<dyn BaseSource + 'a>>;

    /// Returns the encoded lineage of each of `edits` that was made on a merged view.
    fn derive_lineages(
        &self,
        repository: &LocalRepository,
        edits: &[Edit],
    ) -> Result<BTreeMap<TreePath, Vec<u8>>>;
}
