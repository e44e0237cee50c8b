//! What a rebuild needs besides operations and content, as JSON in the trailer of a pack without entries:
//! the access rules, and for each repository the releases that have taken effect.

use gannet_core::{OperationId, RepositoryId};
use gannet_pack::{PackBuilder, PackError, PackInfo, PackKind};
use serde::{Serialize, de::DeserializeOwned};

use super::{Bucket, START_ATTEMPT_COUNT, retry_transient};
use crate::{AccessRules, RelayError};

/// The id under which the catalog lists the access rules.
const RULES_OWNER: RepositoryId = RepositoryId::ZERO;

impl Bucket {
    /// Returns the rules that a relay which is being rebuilt must apply before it serves.
    pub fn read_rules_for_rebuild(&self) -> Result<AccessRules, PackError> {
        match self.catalog.is_rebuilding() {
            true => retry_transient(START_ATTEMPT_COUNT, || self.read_setting(&RULES_OWNER)),
            false => Ok(AccessRules::default()),
        }
    }

    /// Makes the bucket have the result of `get_rules`.
    pub fn store_rules(&self, get_rules: impl FnOnce() -> AccessRules) -> Result<(), RelayError> {
        self.store_setting(RULES_OWNER, get_rules, || Ok(()))
    }

    /// Returns the releases that had taken effect in `repository`.
    pub fn read_releases(&self, repository: &RepositoryId) -> Result<Vec<OperationId>, PackError> {
        let ids: Vec<String> = self.read_setting(repository)?;
        Ok(Vec::from_iter(ids.iter().flat_map(|id| id.parse())))
    }

    /// Records that the releases `ids` take effect. If the bucket lacks that, `upload_history` is called first.
    pub fn store_releases(
        &self,
        repository: &RepositoryId,
        ids: &[OperationId],
        upload_history: impl FnOnce() -> Result<(), RelayError>,
    ) -> Result<(), RelayError> {
        let get_ids = || Vec::from_iter(ids.iter().map(ToString::to_string));
        self.store_setting(*repository, get_ids, upload_history)
    }

    /// A value that this process has stored already costs no request.
    fn store_setting<T: Default + PartialEq + Serialize + DeserializeOwned>(
        &self,
        owner: RepositoryId,
        get_value: impl FnOnce() -> T,
        prepare: impl FnOnce() -> Result<(), RelayError>,
    ) -> Result<(), RelayError> {
        let slot = self
            .stored_settings
            .lock()
            .entry(owner)
            .or_default()
            .clone();
        let (mut stored_hash, value) = (slot.lock(), get_value());
        let content = serde_json::to_vec(&value).expect("a setting is plain data");
        let hash = Some(blake3::hash(&content));
        if *stored_hash == hash {
            return Ok(());
        }
        *stored_hash = None;
        match self.read_setting::<T>(&owner) {
            // An earlier commit of it may have failed.
            Ok(actual) if actual == value => self.catalog.confirm_changes()?,
            Ok(_) | Err(PackError::Corrupt { .. }) => {
                prepare()?;
                let mut builder = PackBuilder::new(owner, PackKind::Settings);
                builder.set_metadata(content);
                let dropped = self.list_setting_packs(&owner)?;
                (self.catalog).commit(&[self.catalog.upload(&builder)?], &dropped)?;
            }
            Err(error) => return Err(error.into()),
        }
        *stored_hash = hash;
        Ok(())
    }

    fn read_setting<T: Default + DeserializeOwned>(
        &self,
        owner: &RepositoryId,
    ) -> Result<T, PackError> {
        let Some(pack) = self.list_setting_packs(owner)?.pop() else {
            return Ok(T::default());
        };
        match self.catalog.read_trailer(&pack) {
            Err(error @ PackError::Lost { .. }) => {
                tracing::error!(%error, %owner, "the bucket has lost access rules or the state of releases");
                Ok(T::default())
            }
            result => serde_json::from_slice(&result?.metadata).map_err(|error| {
                let (key, reason) = (pack.format_key(), error.to_string());
                PackError::Corrupt { key, reason }
            }),
        }
    }

    fn list_setting_packs(&self, owner: &RepositoryId) -> Result<Vec<PackInfo>, PackError> {
        let mut packs = self.catalog.list_packs(owner)?;
        packs.retain(|pack| pack.kind == PackKind::Settings);
        Ok(packs)
    }
}
