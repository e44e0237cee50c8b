//! Relates grants to the state of the directory that their author had. The two histories have no common order.

use std::collections::HashMap;

use gannet_core::{
    Body, Coverage, Extension, GrantId, Locator, MAX_CUTOFF_COUNT, RepositoryId, RepositoryState,
    codec::{Reader, Writer},
};
use gannet_model::{history::Ancestry, kinds::GRANT_ORIGIN};

use super::Organization;
use crate::{Device, Repository, Result};

/// What a [`GRANT_ORIGIN`] says about the grants that follow it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct GrantOrigin {
    /// Whether the directory required the grants. Otherwise a user added the device.
    pub is_import: bool,
    /// The heads of the directory.
    heads: Vec<Locator>,
}

impl GrantOrigin {
    /// Returns the body that precedes `grant_count` grants.
    pub fn to_body(&self, grant_count: usize) -> Body {
        let mut data = vec![u8::from(self.is_import)];
        data.write_varint(grant_count as u64);
        data.write_list(&self.heads, Writer::write_locator);
        Body::Extension(Extension {
            kind: GRANT_ORIGIN,
            data: data.into(),
        })
    }

    /// Returns the origin in `body`, and its number of grants.
    pub fn from_body(body: &Body) -> Option<(Self, u64)> {
        let Body::Extension(Extension {
            kind: GRANT_ORIGIN,
            data,
        }) = body
        else {
            return None;
        };
        let mut reader = Reader::new(data.clone());
        let is_import = reader.read_bool("import flag").ok()?;
        let grant_count = reader.read_varint().ok()?;
        let heads = reader
            .read_list("head count", MAX_CUTOFF_COUNT, Reader::read_locator)
            .ok()?;
        Some((Self { is_import, heads }, grant_count))
    }
}

/// Returns the origin of each grant of `state` that has one.
pub(super) fn map_grant_origins(state: &RepositoryState) -> HashMap<GrantId, GrantOrigin> {
    let (mut origins, mut pending) = (HashMap::new(), HashMap::new());
    for record in state.get_membership_records() {
        if let Some(pair) = GrantOrigin::from_body(&record.body) {
            pending.insert(record.locator.log, pair);
        } else if matches!(record.body, Body::Grant(_))
            && let Some((origin, grant_count @ 1..)) = pending.get_mut(&record.locator.log)
        {
            *grant_count -= 1;
            origins.insert(GrantId(record.locator.id.0), origin.clone());
        }
    }
    origins
}

impl Organization {
    /// Returns the origin of grants that this device writes now.
    pub(super) fn create_grant_origin(&self, is_import: bool) -> Result<GrantOrigin> {
        let heads = self.0.get_state()?.select_dependencies(None);
        Ok(GrantOrigin { is_import, heads })
    }

    /// Returns, for each head of `origin`, the operations of the directory up to it. It is `None` if this device lacks one.
    pub(super) fn find_known_operations(
        &self,
        origin: &GrantOrigin,
    ) -> Result<Option<Vec<Coverage>>> {
        let (history, state) = (self.0.get_history()?, self.0.get_state()?);
        let mut coverages = Vec::new();
        for head in &origin.heads {
            if state.locate(history, head)?.is_none() {
                return Ok(None);
            }
            coverages.push(Ancestry::find(history, &state, head)?.coverage);
        }
        Ok(Some(coverages))
    }
}

/// Returns the body that gives one further grant the origin of `grant`, if that has one.
pub(crate) fn copy_origin_body(state: &RepositoryState, grant: &GrantId) -> Option<Body> {
    Some(map_grant_origins(state).get(grant)?.to_body(1))
}

impl Device {
    /// Returns the origin of a user's grants in each repository that a directory of this device lists.
    fn map_user_origins(&self) -> Result<HashMap<RepositoryId, GrantOrigin>> {
        let mut origins = HashMap::new();
        for organization in self.list_organizations()? {
            // An unreadable directory must not prevent the grant.
            if let Ok(directory) = organization.read_directory() {
                let origin = organization.create_grant_origin(false)?;
                for id in directory.repositories.keys() {
                    origins.entry(*id).or_insert_with(|| origin.clone());
                }
            }
        }
        Ok(origins)
    }

    /// Returns the body that precedes a user's grant in each repository that a directory of this device lists.
    pub(crate) fn map_origin_bodies(&self) -> Result<HashMap<RepositoryId, Body>> {
        let origins = self.map_user_origins()?.into_iter();
        Ok(origins
            .map(|(id, origin)| (id, origin.to_body(1)))
            .collect())
    }
}

impl Repository {
    /// Returns the body that precedes a user's grant, if a directory of this device lists the repository.
    pub(crate) fn create_origin_body(&self) -> Result<Option<Body>> {
        Ok((self.get_device().map_origin_bodies()?).remove(&self.get_id()))
    }

    /// As [`Self::create_origin_body`], for a wider cutoff that admits a device without a new grant.
    pub(crate) fn create_admission_body(&self) -> Result<Option<Body>> {
        let origins = self.get_device().map_user_origins()?;
        Ok((origins.get(&self.get_id())).map(|origin| origin.to_body(0)))
    }
}
