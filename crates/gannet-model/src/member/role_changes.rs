//! Follows the links between a person's devices through their role changes.

use std::collections::{HashMap, HashSet};

use gannet_core::{Body, GrantId, GrantRecord, History, PeerKey, RepositoryState};

use super::{find_sponsor, is_grant_issued, iter_grants, list_revocations};
use crate::{Keyring, Result, history::Ancestry};

/// The role changes of one state.
pub struct RoleChanges<'a> {
    pub(super) state: &'a RepositoryState,
    /// By the grant that changes a linked device's role, the grant that linked the device.
    links: HashMap<GrantId, &'a GrantRecord>,
}

impl<'a> RoleChanges<'a> {
    /// Finds the role changes in the membership operations of `state`, effective or not.
    pub fn new(state: &'a RepositoryState) -> Self {
        Self::from_predecessors(state, HashMap::new())
    }

    /// As [`Self::new`], and also finds the promotions of linked devices by release 0.3.0, which wrote no
    /// [`ROLE_CHANGE`](gannet_core::ROLE_CHANGE). Such a grant has no name, and its author knew a lower grant of the key and no revocation of that.
    pub fn load(
        history: &dyn History,
        state: &'a RepositoryState,
        keyring: &mut Keyring,
    ) -> Result<Self> {
        let (changes, records) = (Self::new(state), state.get_membership_records());
        let mut grants_by_key = HashMap::<PeerKey, Vec<&GrantRecord>>::new();
        for grant in iter_grants(state)
            .filter(|grant| grant.invitation.is_none() && is_grant_issued(state, &grant.id))
        {
            (grants_by_key.entry(grant.key.signing).or_default()).push(grant);
        }
        let mut predecessors = HashMap::<GrantId, Vec<_>>::new();
        for grants in grants_by_key.values().filter(|grants| {
            grants.len() > 1
                && grants
                    .iter()
                    .any(|grant| changes.find_link(grant).is_some())
        }) {
            for grant in grants
                .iter()
                .filter(|grant| changes.find_link(grant).is_none())
            {
                let record = &records[grant.record_index];
                let Body::Grant(body) = &record.body else {
                    continue;
                };
                let names = keyring.decrypt_label(history, state, &body.label)?;
                if !names.first().is_some_and(String::is_empty)
                    || find_sponsor(state, grant).map(|sponsor| sponsor.id) != grant.issuer
                {
                    continue;
                }
                let is_known =
                    |index: usize| Ancestry::is_ancestor(history, state, &records[index], record);
                for lower in grants.iter().filter(|other| other.role < grant.role) {
                    let mut was_active = is_known(lower.record_index)?;
                    for &index in list_revocations(state, &lower.id) {
                        was_active = was_active && !is_known(index)?;
                    }
                    if was_active {
                        predecessors.entry(grant.id).or_default().push(*lower);
                    }
                }
            }
        }
        Ok(match predecessors.is_empty() {
            true => changes,
            false => Self::from_predecessors(state, predecessors),
        })
    }

    /// As [`Self::new`]. `predecessors` has further grants that change a role, each with those that it replaces.
    fn from_predecessors(
        state: &'a RepositoryState,
        mut predecessors: HashMap<GrantId, Vec<&'a GrantRecord>>,
    ) -> Self {
        for (grant, ids) in &state.get_membership().get_role_changes().predecessors {
            (predecessors.entry(*grant).or_default())
                .extend(ids.iter().filter_map(|id| state.get_grant(id)));
        }
        let mut changes = Self {
            state,
            links: HashMap::new(),
        };
        let mut grants = Vec::from_iter(predecessors.keys().filter_map(|id| state.get_grant(id)));
        grants.sort_by_key(|grant| grant.depth);
        for grant in grants {
            // Any member can link any key, so a single predecessor without a link decides.
            let links = (predecessors[&grant.id].iter()).map(|other| changes.find_link(other));
            let link = Option::<Vec<_>>::from_iter(links).and_then(|links| {
                (links.into_iter()).min_by_key(|link| (!is_grant_issued(state, &link.id), link.id))
            });
            changes.links.extend(link.map(|link| (grant.id, link)));
        }
        changes
    }

    /// Returns the grant with the lower role, if the revocation at `record_index` lowers a role and is no removal.
    pub fn find_replacement(&self, record_index: usize) -> Option<&'a GrantRecord> {
        let replacements = &self.state.get_membership().get_role_changes().replacements;
        self.state.get_grant(replacements.get(&record_index)?)
    }

    /// Returns the grant that linked the device of `grant`: `grant` itself, or the one whose role it changes.
    pub fn find_link(&self, grant: &'a GrantRecord) -> Option<&'a GrantRecord> {
        (self.links.get(&grant.id).copied())
            .or_else(|| self.state.find_direct_linker(grant).map(|_| grant))
    }

    /// Returns the grant of the device that linked that of `grant`. Both belong to one person.
    pub fn find_linker(&self, grant: &'a GrantRecord) -> Option<&'a GrantRecord> {
        find_sponsor(self.state, self.find_link(grant)?)
    }

    /// Returns all grants, each after that of its linker.
    pub(super) fn list_grants_by_depth(&self) -> Vec<&'a GrantRecord> {
        let mut grants = Vec::from_iter(iter_grants(self.state));
        grants.sort_by_key(|grant| grant.depth);
        grants
    }
}

/// Returns the redemptions that a grant of the same role has confirmed as the winners of their contests.
pub(super) fn list_confirmed_redemptions(state: &RepositoryState) -> HashSet<GrantId> {
    (state
        .get_membership()
        .get_role_changes()
        .confirmations
        .iter())
    .filter(|[grant, _]| is_grant_issued(state, grant))
    .map(|[_, redemption]| *redemption)
    .collect()
}
