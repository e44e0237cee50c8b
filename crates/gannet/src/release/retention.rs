//! Releases earlier versions by age and count.

use std::collections::HashSet;

use gannet_core::{MemberState, RELEASE, Role};
use gannet_local::get_unix_time_s;
use gannet_model::release::select_expired;
use serde::{Deserialize, Serialize};

use super::{ReleaseManager, ReleaseSettings, SETTINGS_EXTENSION, VersionTotals};
use crate::Result;

pub(super) const SECONDS_PER_DAY: i64 = 86_400;

/// Which earlier versions are kept. A version within either limit is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionPolicy {
    /// The days for which a version is kept after it was superseded, and after this device learned that.
    pub day_count: u32,
    /// The number of latest earlier versions that are kept of each path.
    pub version_count: u32,
}

impl ReleaseManager<'_> {
    /// Returns the policy that this device applies. With none, it releases nothing.
    pub fn get_retention(&self) -> Result<Option<RetentionPolicy>> {
        Ok(self
            .repository
            .local
            .read_json::<ReleaseSettings>(SETTINGS_EXTENSION)?
            .retention)
    }

    /// Sets the policy that this device applies once a day, starting in a day. A policy needs the admin role.
    pub fn set_retention(&self, policy: Option<RetentionPolicy>) -> Result<()> {
        policy.map(|_| self.require_admin()).transpose()?;
        Ok(self.repository.local.update_json(
            SETTINGS_EXTENSION,
            |settings: &mut ReleaseSettings| {
                (settings.retention, settings.retention_applied_at) = (policy, get_unix_time_s());
                Ok(())
            },
        )?)
    }

    /// Releases the versions beyond `policy` that no tag needs and that are not released yet, unless `dry_run` is set, and returns their totals.
    pub fn apply_retention(&self, policy: RetentionPolicy, dry_run: bool) -> Result<VersionTotals> {
        let (versions, released) = (self.list_all_versions()?, self.list_released_references()?);
        let recent_ids = match i64::from(policy.day_count) * SECONDS_PER_DAY {
            0 => HashSet::new(),
            duration_s => self.find_recent_successors(&versions, duration_s)?,
        };
        let mut expired = select_expired(&versions, policy.version_count, |successor| {
            recent_ids.contains(&successor.id)
        });
        expired.retain(|version| {
            (version.get_reference()).is_some_and(|reference| !released.contains(&reference))
        });
        if !expired.is_empty() {
            for (_, roots) in self.repository.list_tagged_roots(&versions)? {
                expired.retain(|version| !version.has_root_in(&roots));
            }
        }
        if !dry_run {
            self.record_receipt()?;
            self.release_versions(RELEASE, &expired)?;
        }
        Ok(VersionTotals::new(&expired))
    }

    /// Applies this device's policy if it was last applied a day ago. An admin records receipts even without one.
    pub(crate) fn apply_due_retention(&self) -> Result<()> {
        let member_state = self.repository.get_member_state()?;
        if matches!(member_state, MemberState::Member { role, .. } if role == Role::Admin) {
            match self.record_receipt() {
                // A missing receipt only delays retention, so a full disk must not fail the sync.
                Err(error) if self.get_retention()?.is_none() => {
                    tracing::debug!(%error, "cannot record a receipt for retention");
                }
                result => result?,
            }
        }
        let settings: ReleaseSettings = self.repository.local.read_json(SETTINGS_EXTENSION)?;
        let is_due =
            get_unix_time_s().abs_diff(settings.retention_applied_at) >= SECONDS_PER_DAY as u64;
        // A device that is no longer an admin keeps syncing.
        if let Some(policy) = settings
            .retention
            .filter(|_| is_due && self.require_admin().is_ok())
        {
            self.apply_retention(policy, false)?;
            self.set_retention(self.get_retention()?)?;
        }
        Ok(())
    }
}
