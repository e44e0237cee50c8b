//! The names of members, as a device shows them.

use std::{
    collections::{HashMap, HashSet},
    fmt::Display,
};

use gannet_core::{Body, GrantId, GrantRecord, History, PeerKey, RepositoryState, Role};

use super::{
    RoleChanges, find_sponsor, is_grant_issued, is_sponsored_by_admin, iter_grants, map_persons,
};
use crate::{Keyring, Result};

/// The name of each device that has one.
///
/// A name that a non-admin chose, and that looks like another person's, also says who added the device.
pub struct MemberNames(HashMap<PeerKey, String>);

struct NamedGrant<'a> {
    grant: &'a GrantRecord,
    name: String,
    is_named_by_admin: bool,
}

impl MemberNames {
    /// Decrypts the name in the highest-ranked grant of each device that has one.
    pub fn new(
        history: &dyn History,
        state: &RepositoryState,
        keyring: &mut Keyring,
    ) -> Result<Self> {
        let mut devices =
            Vec::from_iter(iter_grants(state).filter(|grant| grant.invitation.is_none()));
        // Any member can grant a key again at a higher rank, and that must not rename its device.
        devices.sort_by_key(|grant| {
            (
                !is_grant_issued(state, &grant.id),
                !is_sponsored_by_admin(state, grant),
            )
        });
        let (mut named, mut named_keys) = (Vec::new(), HashSet::new());
        for &grant in &devices {
            // The inviter's name for a device goes before its own.
            let invitation = state
                .iter_issuers(grant)
                .next()
                .filter(|issuer| issuer.invitation.is_some());
            for source in invitation.into_iter().chain([grant]) {
                let name = decrypt_grant_name(history, state, keyring, source)?;
                if !name.is_empty() && named_keys.insert(grant.key.signing) {
                    let is_named_by_admin = state
                        .iter_issuers(source)
                        .next()
                        .is_none_or(|issuer| issuer.role == Role::Admin);
                    named.push(NamedGrant {
                        grant,
                        name,
                        is_named_by_admin,
                    });
                }
            }
        }
        let role_changes = RoleChanges::new(state);
        let mut names = qualify_names(state, &role_changes, named);
        for grant in devices {
            if let Some(name) = role_changes
                .find_linker(grant)
                .and_then(|linker| names.get(&linker.key.signing))
                .cloned()
            {
                names.entry(grant.key.signing).or_insert(name);
            }
        }
        Ok(Self(names))
    }

    /// Returns the name of `key`, which may be empty.
    pub fn get_name(&self, key: &PeerKey) -> &str {
        self.0.get(key).map_or("", String::as_str)
    }
}

/// Returns `name` with the start of `key`, or only the latter if `name` is empty.
pub fn format_device(name: &str, key: &dyn Display) -> String {
    match name {
        "" => format!("{key:.12}"),
        _ => format!("{name} ({key:.12})"),
    }
}

/// Returns the name that the creator gave the repository, if it has one and its key has arrived.
pub fn decrypt_repository_name(
    history: &dyn History,
    state: &RepositoryState,
    keyring: &mut Keyring,
) -> Result<Option<String>> {
    let name = decrypt_names(history, state, keyring, 0)?
        .into_iter()
        .nth(1);
    Ok(name.filter(|name| !name.is_empty()))
}

/// Returns the name in the label of `grant`, which may be empty.
pub fn decrypt_grant_name(
    history: &dyn History,
    state: &RepositoryState,
    keyring: &mut Keyring,
    grant: &GrantRecord,
) -> Result<String> {
    if grant.id == GrantId::for_recovery_key(&state.get_repository()) {
        return Ok(String::new());
    }
    let names = decrypt_names(history, state, keyring, grant.record_index)?;
    Ok(names.into_iter().next().unwrap_or_default())
}

fn decrypt_names(
    history: &dyn History,
    state: &RepositoryState,
    keyring: &mut Keyring,
    record_index: usize,
) -> Result<Vec<String>> {
    match state
        .get_membership_records()
        .get(record_index)
        .map(|record| &record.body)
    {
        Some(Body::Genesis(genesis)) => keyring.decrypt_label(history, state, &genesis.label),
        Some(Body::Grant(grant)) => keyring.decrypt_label(history, state, &grant.label),
        _ => Ok(Vec::new()),
    }
}

fn qualify_names(
    state: &RepositoryState,
    role_changes: &RoleChanges,
    named: Vec<NamedGrant>,
) -> HashMap<PeerKey, String> {
    let persons = map_persons(role_changes);
    let mut persons_by_skeleton = HashMap::<String, HashSet<PeerKey>>::new();
    for NamedGrant { grant, name, .. } in &named {
        persons_by_skeleton
            .entry(compute_skeleton(name))
            .or_default()
            .insert(persons[&grant.id]);
    }
    let qualify_name = |NamedGrant {
                            grant,
                            name,
                            is_named_by_admin,
                        }| {
        let is_confusable =
            !is_named_by_admin && persons_by_skeleton[&compute_skeleton(&name)].len() > 1;
        match find_sponsor(state, grant).filter(|_| is_confusable) {
            Some(sponsor) => (
                grant.key.signing,
                format!("{name} [unverified name, added by {:.12}]", sponsor.key),
            ),
            None => (grant.key.signing, name),
        }
    };
    named.into_iter().map(qualify_name).collect()
}

/// Returns a form of `name` that ignores letter case, punctuation, accents and confusable letters (UTS 39).
fn compute_skeleton(name: &str) -> String {
    // The skeleton of `I` is `l`, so `i` must become that too.
    let folded = String::from_iter(unicode_security::skeleton(name)).to_lowercase();
    let letters =
        unicode_security::skeleton(&folded).filter(|character| character.is_alphanumeric());
    letters
        .map(|letter| if letter == 'i' { 'l' } else { letter })
        .collect()
}
