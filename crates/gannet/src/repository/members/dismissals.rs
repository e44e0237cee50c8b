//! The excluded work that this device's user has chosen to leave out.

use std::collections::BTreeSet;

use gannet_core::PeerKey;
use serde::{Deserialize, Serialize};

use crate::{ExcludedChange, Repository, Result};

const DISMISSALS_EXTENSION: &str = "dismissed-work";

/// What the status no longer reports. Work that is excluded later is not in it.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Dismissals {
    operation_ids: BTreeSet<String>,
    /// The removed keys whose excluded work this device cannot decrypt.
    unreadable_keys: BTreeSet<String>,
}

impl Dismissals {
    pub fn contains_change(&self, change: &ExcludedChange) -> bool {
        self.operation_ids
            .contains(&change.operation.id.to_string())
    }

    pub fn contains_unreadable_work(&self, removed_key: &PeerKey) -> bool {
        self.unreadable_keys.contains(&removed_key.to_string())
    }
}

impl Repository {
    pub(crate) fn read_dismissals(&self) -> Result<Dismissals> {
        Ok(self.local.read_json(DISMISSALS_EXTENSION)?)
    }
}

impl super::MemberManager<'_> {
    /// Ends this device's report of the work that is excluded now, and returns the number of its files. That work stays
    /// in the history, and out of the tree.
    pub fn dismiss_excluded_work(&self) -> Result<usize> {
        let repository = &self.repository;
        let changes = repository.list_excluded_changes(&repository.get_tree()?)?;
        let keys = repository.local.list_unreadable_exclusions()?;
        (repository.local).update_json(DISMISSALS_EXTENSION, |dismissals: &mut Dismissals| {
            (dismissals.operation_ids)
                .extend(changes.iter().map(|change| change.operation.id.to_string()));
            (dismissals.unreadable_keys).extend(keys.iter().map(ToString::to_string));
            Ok(())
        })?;
        Ok(changes.len())
    }
}
