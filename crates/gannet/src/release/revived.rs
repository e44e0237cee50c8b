//! Decides whether a version that a removal has made current again needs a copy, if this device lacks it.
//! Not having it is no evidence of its erasure.

use gannet_core::{BlockId, RepositoryState};
use gannet_model::release::FileVersion;
use serde::{Deserialize, Serialize};

use super::ReleaseManager;
use crate::{Result, TreePath};

/// A current version whose root a purge or a replacement has named, and that this device lacks.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct RevivedVersion {
    path: String,
    root: [u8; 32],
    /// Whether devices may have erased it.
    is_erasable: bool,
}

impl RevivedVersion {
    pub(super) fn new(version: &FileVersion, is_erasable: bool) -> Option<Self> {
        Some(Self {
            path: version.path.to_string(),
            root: version.get_root()?.0,
            is_erasable,
        })
    }
}

impl ReleaseManager<'_> {
    /// Returns whether one of `versions` is held by no relay, as far as this device knows, and is either erasable
    /// or selected. A sync asks the relays about a selected one.
    pub(super) fn is_any_copy_needed<'a>(
        &self,
        state: &RepositoryState,
        versions: impl IntoIterator<Item = &'a RevivedVersion>,
    ) -> Result<bool> {
        let mut versions = versions.into_iter().peekable();
        if versions.peek().is_none() {
            return Ok(false);
        }
        let (id, store) = (
            self.repository.get_id(),
            self.repository.get_device().get_block_store()?,
        );
        let mut relays = self.repository.local.list_known_remotes(state)?;
        relays.retain(|remote| remote.is_relay);
        let selection = self.repository.manage_files().get_selection()?;
        let tree = self.repository.get_tree()?;
        for version in versions {
            let root = BlockId(version.root);
            let holders = store.list_holders(&id, &root)?;
            if relays.iter().any(|relay| holders.contains(&relay.key)) {
                continue;
            }
            let entries = tree.list_live_entries(&TreePath::new(&*version.path)?)?;
            if entries.iter().any(|entry| {
                entry.content.get_root() == Some(root)
                    && (version.is_erasable || selection.contains(entry))
            }) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
