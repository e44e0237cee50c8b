//! What is known about each device apart from its person's name.
//!
//! The second name in the label of a grant or a [`DEVICE_REPORT`] is a Unix time, a space and a device's name.

use std::collections::HashMap;

use gannet_core::{Body, History, PeerKey, RepositoryState};

use super::{is_grant_issued, iter_grants};
use crate::{Keyring, MAX_LABEL_NAME_BYTES, Result, kinds::DEVICE_REPORT};

/// A device's own statements, or those of the member that added it. Times are Unix times by their clocks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DeviceDetails {
    /// Its name, which may be empty.
    pub name: String,
    /// When it became a member. Earlier releases did not record that.
    pub joined_at: Option<i64>,
    /// The latest time at which it is known to have joined, synced or changed a file.
    pub active_at: Option<i64>,
    /// Whether a linked device added it in its absence. It then has no times until it reports itself.
    pub was_given: bool,
}

/// Returns the second name of a label. It is empty without a clock.
pub fn format_device_label(time_s: u64, name: &str) -> String {
    let label = format!("{time_s} {name}");
    let length = if time_s == 0 { 0 } else { MAX_LABEL_NAME_BYTES };
    label[..label.floor_char_boundary(length)].to_owned()
}

/// Returns the details that the grants and reports of `state` give.
pub fn map_device_details(
    history: &dyn History,
    state: &RepositoryState,
    keyring: &mut Keyring,
) -> Result<HashMap<PeerKey, DeviceDetails>> {
    let mut decrypt_record = |index: usize| -> Result<Option<(i64, String)>> {
        let names = match &state.get_membership_records()[index].body {
            Body::Grant(grant) => keyring.decrypt_label(history, state, &grant.label)?,
            Body::Extension(body) => keyring.decrypt_label(history, state, &body.data)?,
            _ => return Ok(None),
        };
        let parts = names.get(1).and_then(|label| label.split_once(' '));
        Ok(parts.and_then(|(time, name)| Some((time.parse().ok()?, name.to_owned()))))
    };
    let mut grants = Vec::from_iter(iter_grants(state));
    grants.retain(|grant| grant.invitation.is_none() && is_grant_issued(state, &grant.id));
    // Any member can grant a key again, and that must not change its details.
    grants.sort_by_key(|grant| (grant.depth, grant.id));
    let mut devices = HashMap::<PeerKey, DeviceDetails>::new();
    for grant in grants {
        if devices.contains_key(&grant.key.signing) {
            continue;
        }
        let mut details = DeviceDetails::default();
        if let Some((time_s, name)) = decrypt_record(grant.record_index)? {
            (details.joined_at, details.name) = (Some(time_s), name);
        }
        let issuer = grant.issuer.and_then(|issuer| state.get_grant(&issuer));
        if let Some(invitation) = issuer.filter(|issuer| issuer.invitation.is_some()) {
            // A device that uses a link itself states its name.
            details.was_given = details.joined_at.is_some()
                && details.name.is_empty()
                && invitation.invitation.is_some_and(|terms| terms.is_link);
            details.joined_at = details.joined_at.filter(|_| !details.was_given);
            details.active_at = details.joined_at;
            let name = decrypt_record(invitation.record_index)?.map(|(_, name)| name);
            details.name = name.filter(|name| !name.is_empty()).unwrap_or(details.name);
        }
        devices.insert(grant.key.signing, details);
    }
    for (index, record) in state.get_membership_records().iter().enumerate() {
        if matches!(&record.body, Body::Extension(body) if body.kind == DEVICE_REPORT)
            && state.is_effective(record.point)
            && let Some(details) = (state.get_grant(&record.grant))
                .and_then(|grant| devices.get_mut(&grant.key.signing))
            && let Some((time_s, name)) = decrypt_record(index)?
        {
            details.active_at = details.active_at.max(Some(time_s));
            if details.was_given {
                details.joined_at.get_or_insert(time_s);
            }
            if !name.is_empty() {
                details.name = name;
            }
        }
    }
    Ok(devices)
}
