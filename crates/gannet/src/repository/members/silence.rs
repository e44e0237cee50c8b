//! The devices of which no repository has a recent sign.

use std::{collections::BTreeMap, time::Duration};

use gannet_core::PeerKey;
use gannet_local::get_unix_time_s;
use serde::Serialize;

use crate::{Device, Repository, Result};

/// A current member of some repositories, with what all of them know about it. Times are Unix times.
#[derive(Clone, Debug, Default, Serialize)]
pub struct SilentDevice {
    /// Its public key, as text.
    pub key: String,
    /// The name of its person, which may be empty.
    pub name: String,
    /// Its own name, which may be empty.
    pub device_name: String,
    /// When it first became a member, if that is recorded.
    pub joined_at: Option<i64>,
    /// Its last known activity, by its own clock. It may have synced for up to
    /// [`ACTIVITY_INTERVAL`](crate::ACTIVITY_INTERVAL) after that.
    pub active_at: Option<i64>,
    /// The names of the repositories.
    pub repositories: Vec<String>,
}

impl Device {
    /// Returns the other members of `repositories` that neither joined nor were active within `duration`, longest first.
    pub fn list_silent_devices(
        &self,
        repositories: &[Repository],
        duration: Duration,
    ) -> Result<Vec<SilentDevice>> {
        let (own_key, configs) = (self.get_key()?.signing, self.get_registry().load()?);
        let mut devices = BTreeMap::<PeerKey, SilentDevice>::new();
        for repository in repositories {
            let mut details = repository.list_device_details()?;
            for member in repository.list_members()? {
                if member.is_revoked || member.is_recovery_key || member.key.signing == own_key {
                    continue;
                }
                let details = details.remove(&member.key.signing).unwrap_or_default();
                let device = devices.entry(member.key.signing).or_default();
                for (known, name) in [
                    (&mut device.name, member.name),
                    (&mut device.device_name, details.name),
                ] {
                    if known.is_empty() {
                        *known = name;
                    }
                }
                device.key = member.key.to_string();
                device.joined_at = device.joined_at.into_iter().chain(details.joined_at).min();
                device.active_at = device.active_at.max(details.active_at);
                device.repositories.extend(
                    configs
                        .get(&repository.get_id())
                        .map(|config| config.name.clone()),
                );
            }
        }
        let start_s = get_unix_time_s().saturating_sub_unsigned(duration.as_secs());
        let mut devices = Vec::from_iter(devices.into_values());
        devices.retain(|device| device.active_at.max(device.joined_at) <= Some(start_s));
        devices.sort_by_key(|device| device.active_at);
        Ok(devices)
    }
}
