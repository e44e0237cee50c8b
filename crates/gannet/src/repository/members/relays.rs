//! Relay addresses that admins announce in the history, so that a move reaches devices through sync.

use std::{collections::BTreeMap, sync::Arc};

use gannet_core::{
    Body, DeviceKey, Extension, MemberState, MembershipRecord, RepositoryState, Role,
};
use gannet_model::kinds::RELAY_ADDRESS;
use gannet_transport::url::RemoteUrl;

use super::removal::is_record_held;
use crate::{
    Device, LocalError, RemoteConfig, Repository, Result,
    member::{RoleChanges, iter_grants, list_revocations},
};

/// A relay's URL, and the operation that announces it.
type Announcement = (RemoteUrl, Arc<MembershipRecord>);

/// The file that maps each announced URL that this device has seen to whether it added a remote for it.
/// The id of each operation that it has seen announce one is a further key.
const ANNOUNCED_EXTENSION: &str = "announced";
/// Only this many of the latest announcements add remotes.
const MAX_ANNOUNCED_COUNT: usize = 8;

impl Device {
    /// Adds `url` as a remote of `repositories` and records it, without its token, in their histories. It works
    /// offline and needs the admin role. Each member that receives it adds it beside its other remotes.
    pub fn announce_relay(&self, repositories: &[Repository], url: &RemoteUrl) -> Result<()> {
        RemoteConfig::check_url(url)?;
        let text = RemoteUrl {
            token: None,
            repository: None,
            ..url.clone()
        }
        .to_string();
        for repository in repositories {
            repository.lock()?.run_transaction(|transaction| {
                transaction.require_role(Role::Admin)?;
                let data = (transaction.get_epoch_key()?)
                    .encrypt_field(text.clone().into_bytes(), &mut gannet_core::create_rng());
                Ok(transaction.push_body(Body::Extension(Extension {
                    kind: RELAY_ADDRESS,
                    data,
                }))?)
            })?;
        }
        let states = repositories.iter().map(Repository::get_state);
        let states = states.collect::<std::result::Result<Vec<_>, _>>()?;
        Ok(self.get_registry().update(|configs| {
            for state in &states {
                (configs.entry(state.get_repository())).and_modify(|config| {
                    _ = config.add_relay(url, |other| is_device(state, other))
                });
            }
            Ok(())
        })?)
    }

    /// Calls `change` with the remotes of each repository that has one with this name or URL, and with its index, in one
    /// update of the registry. Returns those repositories. What a replaced relay holds no longer counts as held.
    pub fn update_remotes(
        &self,
        name_or_url: &str,
        change: impl Fn(&mut Vec<RemoteConfig>, usize),
    ) -> Result<Vec<gannet_core::RepositoryId>> {
        let url = name_or_url.parse::<RemoteUrl>().ok();
        let is_match = |remote: &RemoteConfig| {
            remote.name == name_or_url || url.as_ref().is_some_and(|url| remote.has_address(url))
        };
        let changes = self.get_registry().update(|configs| {
            let mut changes = Vec::new();
            for (id, config) in configs {
                if let Some(index) = config.remotes.iter().position(is_match) {
                    let pin = config.remotes[index].url.pin;
                    change(&mut config.remotes, index);
                    config.validate()?;
                    changes.push((
                        *id,
                        config
                            .remotes
                            .iter()
                            .all(|remote| remote.url.pin != pin)
                            .then_some(pin),
                    ));
                }
            }
            Ok(changes)
        })?;
        if changes.is_empty() {
            // The text after `?` may hold a token.
            let name = name_or_url.split('?').next().unwrap_or_default().to_owned();
            return Err(LocalError::UnknownRemote { name }.into());
        }
        for (id, removed_pin) in &changes {
            removed_pin
                .map(|pin| {
                    Repository::new(self.clone(), *id)
                        .local
                        .forget_acknowledgements(pin)
                })
                .transpose()?;
        }
        Ok(changes.into_iter().map(|(id, _)| id).collect())
    }
}

impl Repository {
    /// Fails if the file of the announcements that were seen is damaged.
    pub(crate) fn verify_relay_files(&self) -> Result<()> {
        (self.local).read_json::<BTreeMap<String, bool>>(ANNOUNCED_EXTENSION)?;
        Ok(())
    }

    /// Adds the ids of the stored announcements to a file of release 0.3.0, which has only URLs. Call it before
    /// operations arrive, so that a repeated announcement among them counts as new.
    pub(crate) fn upgrade_seen_announcements(&self) {
        let seen = (self.local).read_json::<BTreeMap<String, bool>>(ANNOUNCED_EXTENSION);
        let is_url = |key: &String| key.parse::<RemoteUrl>().is_ok();
        if seen.is_ok_and(|seen| !seen.is_empty() && seen.keys().all(is_url)) {
            // The call that follows the arrival reports the error.
            drop(self.adopt_announced_relays());
        }
    }

    /// Adds each newly announced relay as a remote, and removes those that only removed admins announced.
    /// It never replaces a remote, so a stolen admin device cannot cut members off from its own removal.
    pub(crate) fn adopt_announced_relays(&self) -> Result<()> {
        let Some(announcements) = self.list_announcements()? else {
            return Ok(());
        };
        let seen: BTreeMap<String, bool> = self.local.read_json(ANNOUNCED_EXTENSION)?;
        let urls = self.select_valid_urls(&announcements, &seen)?;
        // An excluded announcement adds no remote, but one that it added ends as that of any former admin.
        let state = self.get_state()?;
        let list_ids = |url: &RemoteUrl| {
            let effective = (announcements.iter())
                .filter(|(other, record)| other == url && state.is_effective(record.point));
            Vec::from_iter(effective.map(|(_, record)| record.locator.id.to_string()))
        };
        let (mut kept, mut new_urls) = (BTreeMap::new(), Vec::new());
        for url in &urls {
            let is_added = seen.get(&url.to_string());
            kept.extend(is_added.map(|is_added| (url.to_string(), *is_added)));
        }
        let latest = urls.iter().rev().map(|url| (url, list_ids(url)));
        for (url, ids) in (latest.filter(|(_, ids)| !ids.is_empty())).take(MAX_ANNOUNCED_COUNT) {
            // Release 0.3.0 recorded no id, and had seen all announcements of its URLs.
            let seen_count = ids.iter().filter(|id| seen.contains_key(*id)).count();
            if !seen.contains_key(&url.to_string()) || (1..ids.len()).contains(&seen_count) {
                new_urls.push(url);
            }
            kept.extend(ids.into_iter().map(|id| (id, false)));
        }
        // The id of an announcement that is no longer among the latest still counts as seen.
        for (url, record) in &announcements {
            let id = record.locator.id.to_string();
            if seen.contains_key(&id) && kept.contains_key(&url.to_string()) {
                kept.insert(id, false);
            }
        }
        if new_urls.is_empty() && kept == seen {
            return Ok(());
        }
        self.update_config(|config| {
            // Several URLs can have the address of one remote, which lasts as long as any of them.
            config.remotes.retain(|remote| {
                !is_added(remote, &seen) || urls.iter().any(|url| remote.has_address(url))
            });
            for url in &new_urls {
                let is_added = config.add_relay(url, |other| is_device(&state, other));
                *kept.entry(url.to_string()).or_default() |= is_added;
            }
            // The latest announcement's port is adopted last.
            for url in new_urls.iter().rev() {
                (config.remotes.iter_mut()).for_each(|remote| remote.adopt_https_port(url));
            }
            for remote in config
                .remotes
                .iter()
                .filter(|remote| is_added(remote, &seen))
            {
                for url in urls.iter().filter(|url| remote.has_address(url)) {
                    kept.insert(url.to_string(), true);
                }
            }
            Ok(())
        })?;
        Ok(self.local.update_json(ANNOUNCED_EXTENSION, |seen| {
            *seen = kept;
            Ok(())
        })?)
    }

    /// Gives the remote at `url` the HTTPS port of `url` again. Call it after a clone from `url`,
    /// to which even the oldest announcement is new. The announced ports are still tried.
    pub(crate) fn restore_https_port(&self, url: &RemoteUrl) -> Result<()> {
        if url.https_port.is_none() {
            return Ok(());
        }
        Ok(self.get_device().get_registry().update(|configs| {
            let config = configs.get_mut(&self.get_id());
            for remote in config.into_iter().flat_map(|config| &mut config.remotes) {
                remote.adopt_https_port(url);
            }
            Ok(())
        })?)
    }

    /// Returns the addresses of the relays that `keys` announced, and no other admin.
    pub(super) fn list_relays_announced_by(&self, keys: &[DeviceKey]) -> Result<Vec<String>> {
        let (state, mut announcements) = (
            self.get_state()?,
            self.list_announcements()?.unwrap_or_default(),
        );
        announcements.retain(|(_, record)| state.is_effective(record.point));
        let is_selected = |record: &MembershipRecord| {
            (state.get_grant(&record.grant))
                .is_some_and(|grant| keys.iter().any(|key| key.signing == grant.key.signing))
        };
        let (mut selected, others): (Vec<_>, Vec<_>) = announcements
            .iter()
            .partition(|(_, record)| is_selected(record));
        selected.retain(|(url, _)| others.iter().all(|(other, _)| other != url));
        Ok(selected
            .iter()
            .map(|(url, _)| url.format_authority())
            .collect())
    }

    /// Returns the URLs of `announcements` that still count. That of a removed admin ends once a remote which no
    /// former admin added holds its removal. Until then it may be the only relay that works.
    fn select_valid_urls(
        &self,
        announcements: &[Announcement],
        seen: &BTreeMap<String, bool>,
    ) -> Result<Vec<RemoteUrl>> {
        let state = self.get_state()?;
        let role_changes = RoleChanges::new(&state);
        let find_removal = |record: &MembershipRecord| {
            let (membership, grant) = (state.get_membership(), state.get_grant(&record.grant)?);
            let is_admin = matches!(
                membership.get_member_state(&grant.key.signing),
                MemberState::Member {
                    role: Role::Admin,
                    ..
                }
            );
            let index = match state.is_effective(record.point) {
                // A lower role is no removal, but the removal of the grant with that role is.
                true => iter_grants(&state)
                    .filter(|other| !is_admin && other.key.signing == grant.key.signing)
                    .flat_map(|other| list_revocations(&state, &other.id))
                    .find(|&&index| {
                        role_changes.find_replacement(index).is_none()
                            && state.get_membership_records()[index].depth > record.depth
                    })?,
                false => ([grant].into_iter().chain(state.iter_issuers(grant)))
                    .find_map(|grant| list_revocations(&state, &grant.id).first())?,
            };
            Some(&*state.get_membership_records()[*index])
        };
        let mut witnesses = Vec::new();
        if announcements
            .iter()
            .any(|(_, record)| find_removal(record).is_some())
        {
            let mut remotes = self.get_config()?.remotes;
            remotes.retain(|remote| {
                !is_added(remote, seen)
                    || (announcements.iter()).any(|(url, record)| {
                        remote.has_address(url) && find_removal(record).is_none()
                    })
            });
            witnesses = self.list_known_remotes(&state)?;
            witnesses.retain(|known| {
                known.is_relay && remotes.iter().any(|remote| remote.url.pin == known.key)
            });
        }
        let is_ended = |removal| {
            witnesses
                .iter()
                .any(|relay| is_record_held(removal, &relay.held))
        };
        let valid = announcements
            .iter()
            .filter(|(_, record)| !find_removal(record).is_some_and(is_ended));
        Ok(valid.map(|(url, _)| url.clone()).collect())
    }

    /// Returns all announcements, oldest first, or `None` if there never was one.
    fn list_announcements(&self) -> Result<Option<Vec<Announcement>>> {
        let (history, state, mut announcements) =
            (self.get_history()?, self.get_state()?, None::<Vec<_>>);
        for record in state.get_membership_records() {
            if let Body::Extension(body) = &record.body
                && body.kind == RELAY_ADDRESS
            {
                let text = self.local.use_keyring(|keyring| {
                    Ok(keyring.decrypt_field(history, &state, &body.data)?)
                })?;
                let url =
                    text.and_then(|text| String::from_utf8_lossy(&text).parse::<RemoteUrl>().ok());
                announcements
                    .get_or_insert_default()
                    .extend(url.map(|url| (url, record.clone())));
            }
        }
        Ok(announcements)
    }
}

/// Returns whether `seen` records that an announcement added `remote`.
fn is_added(remote: &RemoteConfig, seen: &BTreeMap<String, bool>) -> bool {
    let mut added = seen.iter().filter(|(_, is_added)| **is_added);
    added.any(|(text, _)| text.parse().is_ok_and(|url| remote.has_address(&url)))
}

/// Returns whether `remote` is a current or former member, or a courier.
fn is_device(state: &RepositoryState, remote: &RemoteConfig) -> bool {
    let key = &remote.url.pin;
    state.get_membership().get_member_state(key) != MemberState::Unknown || state.is_courier(key)
}
