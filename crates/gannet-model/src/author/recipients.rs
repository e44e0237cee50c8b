//! The keys to which epochs are sealed.
//!
//! Any member can write an unbound grant that pairs a device's signing key with its own agreement key, so a
//! signing key alone does not identify who opens a seal.

use std::collections::{HashMap, HashSet};

use gannet_core::{
    Body, DeviceKey, GrantId, GrantRecord, MemberState, PeerKey, RecipientId, RepositoryState,
};

use crate::kinds::KEY_BINDING;
use crate::member::{is_grant_active, iter_grants};

/// The current recipients of a repository's epochs.
pub(super) struct Recipients {
    /// Highest rank first.
    pub keys: Vec<DeviceKey>,
    /// The keys that may hold an epoch. One whose agreement key is ambiguous is here but not in `keys`.
    pub trusted_keys: HashSet<PeerKey>,
    /// Whether other members cannot tell this device's agreement key until it publishes a [`KEY_BINDING`].
    pub needs_own_binding: bool,
    /// For each granted key, the index in `keys` of who opens its seals, or `None` if somebody else may.
    indexes: HashMap<RecipientId, Option<usize>>,
}

impl Recipients {
    /// Selects the recipients as the device `own_key` does at the time `now_s`. It omits `former_keys`.
    pub fn new(
        state: &RepositoryState,
        own_key: &DeviceKey,
        now_s: u64,
        former_keys: &[PeerKey],
    ) -> Self {
        let membership = state.get_membership();
        let mut grants_by_key = HashMap::<PeerKey, Vec<&GrantRecord>>::new();
        for grant in iter_grants(state) {
            grants_by_key
                .entry(grant.key.signing)
                .or_default()
                .push(grant);
        }
        let selector = KeySelector::new(state);
        let mut recipients = Self {
            keys: Vec::new(),
            trusted_keys: HashSet::new(),
            needs_own_binding: false,
            indexes: HashMap::new(),
        };
        for signing in iter_grants(state).map(|grant| grant.key.signing) {
            let Some(grants) = grants_by_key.remove(&signing) else {
                continue;
            };
            let mut selected = None;
            if matches!(
                membership.get_member_state_at(&signing, now_s),
                MemberState::Member { .. }
            ) && !membership.is_contested(&signing)
                && !former_keys.contains(&signing)
            {
                recipients.trusted_keys.insert(signing);
                selected = selector.select_key(&grants);
                if signing == own_key.signing && selected.replace(*own_key) != Some(*own_key) {
                    recipients.needs_own_binding = true;
                }
            }
            recipients.add_key(selected, &grants);
        }
        recipients
    }

    /// Returns `None` for an unknown recipient, and otherwise its index in `keys` if it is a current one.
    pub fn find_recipient(&self, id: &RecipientId) -> Option<Option<usize>> {
        self.indexes.get(id).copied()
    }

    /// Records that of the `grants` of one signing key, only the key `selected` receives seals.
    fn add_key(&mut self, selected: Option<DeviceKey>, grants: &[&GrantRecord]) {
        let is_selected = |key: DeviceKey| Some(key) == selected;
        let index = self.keys.len();
        for key in grants.iter().map(|grant| grant.key).chain(selected) {
            self.indexes.insert(
                key.compute_recipient_id(),
                is_selected(key).then_some(index),
            );
        }
        let is_unique = grants.iter().all(|grant| is_selected(grant.key));
        self.indexes
            .insert(grants[0].key.signing.into(), is_unique.then_some(index));
        self.keys.extend(selected);
    }
}

/// Decides which agreement key belongs to a signing key.
struct KeySelector<'a> {
    state: &'a RepositoryState,
    /// The agreement keys of the genesis operation, and those that devices stated in their own logs.
    published: HashMap<PeerKey, [u8; 32]>,
    revoked_agreement_keys: HashSet<[u8; 32]>,
}

impl<'a> KeySelector<'a> {
    fn new(state: &'a RepositoryState) -> Self {
        let published =
            state
                .get_membership_records()
                .iter()
                .filter_map(|record| match &record.body {
                    Body::Extension(body) if body.kind == KEY_BINDING => Some((
                        state.get_grant(&record.grant)?.key.signing,
                        body.data[..].try_into().ok()?,
                    )),
                    _ => None,
                });
        let founders = iter_grants(state)
            .filter(|grant| grant.issuer.is_none() && is_grant_active(state, &grant.id));
        let revoked = iter_grants(state)
            .filter(|grant| !state.get_membership().is_member(&grant.key.signing));
        Self {
            state,
            published: founders
                .map(|grant| (grant.key.signing, grant.key.agreement))
                .chain(published)
                .collect(),
            revoked_agreement_keys: revoked.map(|grant| grant.key.agreement).collect(),
        }
    }

    /// Returns the key of the member that has `grants`, or `None` while that is ambiguous.
    fn select_key(&self, grants: &[&GrantRecord]) -> Option<DeviceKey> {
        let first = grants[0].key;
        if let Some(&agreement) = self.published.get(&first.signing) {
            return Some(DeviceKey {
                agreement,
                binding: None,
                ..first
            });
        }
        let is_revoked = |key: &DeviceKey| self.revoked_agreement_keys.contains(&key.agreement);
        if grants.iter().all(|grant| grant.key == first) && !is_revoked(&first) {
            return Some(first);
        }
        if let Some(grant) = grants.iter().find(|grant| grant.key.is_bound()) {
            return Some(grant.key);
        }
        // Without a binding, only the word of current members counts, and they must agree.
        let is_active = |id: &GrantId| is_grant_active(self.state, id);
        let mut keys = (grants.iter())
            .filter(|grant| is_active(&grant.id) && grant.issuer.as_ref().is_none_or(is_active))
            .map(|grant| grant.key);
        keys.next()
            .filter(|key| keys.all(|other| other == *key) && !is_revoked(key))
    }
}
