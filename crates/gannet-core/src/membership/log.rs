//! The membership operations of a state, and their indexes.

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
};

use super::{GrantRecord, Membership, MembershipRecord, causality::CausalPast};
use crate::{
    Body, DeviceKey, EpochId, GrantId, LogId, OperationId, OrganizationKey, PeerKey, RepositoryId,
    RepositoryState, Role, layered_map::LayeredMap,
};

/// The membership operations of a state, shared between its snapshots. Each index is one in `records`.
#[derive(Clone, Debug, Default)]
pub(crate) struct MembershipLog {
    pub(crate) records: Vec<Arc<MembershipRecord>>,
    pub(crate) grants: LayeredMap<GrantId, GrantRecord>,
    grants_by_key: LayeredMap<PeerKey, Vec<GrantId>>,
    /// By the grant that they name, which may not be admitted yet.
    revocation_indexes: LayeredMap<GrantId, Vec<usize>>,
    /// By the key of the grant that they name.
    removal_indexes: LayeredMap<PeerKey, Vec<usize>>,
    /// The operations that start an epoch.
    epoch_indexes: LayeredMap<LogId, Vec<usize>>,
    /// The grants and removals whose [`CausalPast`] is needed and has not been read.
    pub(super) unresolved_indexes: BTreeSet<usize>,
    pub(super) pasts: LayeredMap<usize, CausalPast>,
    membership: OnceLock<Membership>,
}

impl MembershipLog {
    pub(crate) fn push(&mut self, record: MembershipRecord) {
        let index = self.records.len();
        let (issuer, invitation) = match &record.body {
            Body::Grant(grant) => (Some(record.grant), grant.invitation),
            _ => (None, None),
        };
        let mut grants = list_issued_grants(record.locator.id, &record.body);
        // Several operations may reveal one organization key, and their order must not matter.
        grants.retain(|(id, ..)| !self.grants.contains_key(id));
        let depth = issuer.map_or(0, |_| record.depth);
        match &record.body {
            Body::Revoke(revoke) => {
                (self.revocation_indexes.get_or_insert_default(revoke.grant)).push(index)
            }
            Body::Keys(keys) if keys.starts_epoch => {
                (self.epoch_indexes.get_or_insert_default(record.locator.log)).push(index)
            }
            _ => {}
        }
        self.records.push(Arc::new(record));
        self.index_removal(index);
        for (id, key, role) in grants {
            let grant = GrantRecord {
                id,
                key,
                role,
                issuer,
                invitation,
                depth,
                record_index: index,
            };
            self.grants.insert(id, grant);
            self.grants_by_key
                .get_or_insert_default(key.signing)
                .push(id);
            if issuer.is_some() && self.iter_removals(&key.signing).next().is_some() {
                self.unresolved_indexes.insert(index);
            }
            for index in self.list_revocations(&id).to_vec() {
                self.index_removal(index);
            }
        }
        if let Some(mut membership) = self.membership.take()
            && membership.try_extend(self)
        {
            self.membership = membership.into();
        }
    }

    /// Records the operation at `index` under its key, if it is a removal of an admitted grant.
    fn index_removal(&mut self, index: usize) {
        let record = &self.records[index];
        let Some(target) = (self.get_revoked_grant(record))
            .filter(|target| record.is_removal() && target.invitation.is_none())
        else {
            return;
        };
        let key = target.key.signing;
        let mut indexes = Vec::new();
        for grant in self
            .iter_grants(&key)
            .filter(|grant| grant.issuer.is_some())
        {
            if grant.depth > record.depth {
                indexes.push(grant.record_index);
            }
            if grant.role == Role::Admin && grant.depth > target.depth {
                indexes.push(index);
            }
        }
        self.unresolved_indexes.extend(indexes);
        self.removal_indexes.get_or_insert_default(key).push(index);
    }

    pub(super) fn insert_pasts(&mut self, pasts: Vec<(usize, CausalPast)>) {
        for (index, past) in pasts {
            self.unresolved_indexes.remove(&index);
            self.pasts.insert(index, past);
        }
        self.membership = OnceLock::new();
    }

    pub(crate) fn get_membership(&self, state: &RepositoryState) -> &Membership {
        self.membership
            .get_or_init(|| Membership::decide(state, self))
    }

    /// Returns the grant of the operation at `index`, if its body is one.
    pub(super) fn get_issued_grant(&self, index: usize) -> Option<&GrantRecord> {
        let record = &self.records[index];
        (self.grants.get(&GrantId(record.locator.id.0)))
            .filter(|_| matches!(record.body, Body::Grant(_)))
    }

    /// Returns the admitted grant that `record` names, if it is a revocation.
    pub(super) fn get_revoked_grant(&self, record: &MembershipRecord) -> Option<&GrantRecord> {
        match &record.body {
            Body::Revoke(revoke) => self.grants.get(&revoke.grant),
            _ => None,
        }
    }

    /// Iterates over the grants of `key`, in admission order.
    pub(crate) fn iter_grants(
        &self,
        key: &PeerKey,
    ) -> impl Iterator<Item = &GrantRecord> + use<'_> {
        (self.grants_by_key.get(key).into_iter().flatten()).map(|id| &self.grants[id])
    }

    /// Returns the revocations that name `grant`, whether or not they apply.
    pub(super) fn list_revocations(&self, grant: &GrantId) -> &[usize] {
        (self.revocation_indexes.get(grant)).map_or(&[], Vec::as_slice)
    }

    /// Iterates over the grants that a revocation names.
    pub(super) fn iter_revoked_grants(&self) -> impl Iterator<Item = &GrantRecord> {
        (self.revocation_indexes.keys()).filter_map(|id| self.grants.get(id))
    }

    /// Iterates over the removals of `key`, whether or not they apply.
    pub(super) fn iter_removals(&self, key: &PeerKey) -> impl Iterator<Item = usize> + use<'_> {
        self.removal_indexes.get(key).into_iter().flatten().copied()
    }

    /// Iterates over the keys that a removal names.
    pub(super) fn iter_removed_keys(&self) -> impl Iterator<Item = &PeerKey> {
        self.removal_indexes.keys()
    }

    /// Iterates over the epochs that were started after `record` in its log.
    pub(super) fn iter_later_epochs(
        &self,
        state: &RepositoryState,
        record: &MembershipRecord,
    ) -> impl Iterator<Item = EpochId> {
        let indexes = self.epoch_indexes.get(&record.locator.log).into_iter();
        indexes.flatten().rev().filter_map(|&index| {
            let start = &self.records[index];
            match &start.body {
                Body::Keys(keys) if state.is_log_ancestor(record.point, start.point) => {
                    Some(keys.epoch)
                }
                _ => None,
            }
        })
    }
}

/// Returns the grants that the operation `id` with `body` issues.
pub(crate) fn list_issued_grants(id: OperationId, body: &Body) -> Vec<(GrantId, DeviceKey, Role)> {
    match body {
        Body::Genesis(genesis) => {
            let repository = RepositoryId(id.0);
            let mut grants = vec![(
                GrantId::for_creator(&repository),
                genesis.creator,
                Role::Admin,
            )];
            grants.extend(
                genesis
                    .recovery
                    .map(|key| (GrantId::for_recovery_key(&repository), key, Role::Admin)),
            );
            grants
        }
        Body::Grant(grant) => vec![(GrantId(id.0), grant.key, grant.role)],
        _ => Vec::from_iter(
            OrganizationKey::from_body(body)
                .map(|key| (key.compute_grant_id(), key.key, Role::Admin)),
        ),
    }
}
