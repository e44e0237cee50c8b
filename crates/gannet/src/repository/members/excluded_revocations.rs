//! The revocations that have no effect, because their author was concurrently removed or given a lower role.
//!
//! The membership decides which removals beyond a cutoff count. A former admin can write such revocations at any time, so
//! the others are repeated only while the cutoff is [provisional](CutoffScope::Provisional), and are otherwise reported.

use std::collections::{BTreeMap, BTreeSet};

use gannet_core::{
    Body, CutoffScope, GrantRecord, MembershipRecord, PeerKey, RepositoryState, Revoke, Role,
};

use crate::{
    Repository, Result,
    member::{
        RoleChanges, find_active_grant, find_sponsor, format_device, is_grant_active,
        is_grant_issued, is_grant_overridden, iter_grants, list_disputed_grants, list_revocations,
    },
};

/// A revocation beyond its author's cutoff, whose target is still active.
struct ExcludedRevocation<'a> {
    record_index: usize,
    revoke: &'a Revoke,
    author: &'a GrantRecord,
    target: &'a GrantRecord,
}

impl Repository {
    /// Returns whether [`Self::tighten_cutoffs`] may have something to write after a sync.
    pub(crate) fn has_provisional_cutoffs(&self) -> bool {
        self.get_state().is_ok_and(|state| {
            self.list_tightenable_cutoffs(&state).is_ok_and(|cutoffs| {
                cutoffs
                    .iter()
                    .any(|(_, scope, _)| *scope == CutoffScope::Provisional)
            })
        })
    }

    /// Returns the index, scope and target of each revocation whose scope this device can make stricter.
    fn list_tightenable_cutoffs<'a>(
        &self,
        state: &'a RepositoryState,
    ) -> Result<Vec<(usize, CutoffScope, &'a GrantRecord)>> {
        let (membership, own_key) = (
            state.get_membership(),
            self.local.get_signer()?.get_peer_key(),
        );
        let cutoffs = membership
            .iter_partial_cutoffs()
            .filter_map(|(index, scope)| {
                let Body::Revoke(revoke) = &state.get_membership_records()[index].body else {
                    return None;
                };
                let target = state.get_grant(&revoke.grant)?;
                (membership.can_revoke(state, find_active_grant(state, &own_key)?, target))
                    .then_some((index, scope, target))
            });
        Ok(cutoffs.collect())
    }

    /// Ends the provisional scope of each revocation that `is_shared`, and the exception for the removals by a lowered member
    /// that has been removed since.
    pub(super) fn tighten_cutoffs(
        &self,
        is_shared: impl Fn(&MembershipRecord) -> bool,
    ) -> Result<()> {
        let state = self.get_state()?;
        let (membership, records) = (state.get_membership(), state.get_membership_records());
        let mut ids = BTreeMap::<CutoffScope, Vec<_>>::new();
        for (index, scope, target) in self.list_tightenable_cutoffs(&state)? {
            let is_pending = |index: &usize| {
                membership.get_cutoff_scope(*index) == CutoffScope::Provisional
                    && !is_shared(&records[*index])
            };
            let new_scope = match membership.is_member(&target.key.signing) {
                _ if (state.iter_key_grants(&target.key.signing))
                    .flat_map(|grant| list_revocations(&state, &grant.id))
                    .any(is_pending) =>
                {
                    continue;
                }
                true if !records[index].is_removal() && target.invitation.is_none() => {
                    CutoffScope::ExceptRemovals
                }
                _ => CutoffScope::Full,
            };
            if new_scope > scope {
                (ids.entry(new_scope).or_default()).push(records[index].locator.id);
            }
        }
        for (scope, mut ids) in ids {
            ids.sort_unstable();
            self.lock()?.run_transaction(|transaction| {
                Ok((scope.create_bodies(&ids))
                    .try_for_each(|body| transaction.push_body(body).map(drop))?)
            })?;
        }
        Ok(())
    }

    /// Repeats the role changes and the revocations of invitations that only provisional cutoffs exclude. Returns the keys of their targets.
    pub(super) fn repeat_excluded_revocations(&self) -> Result<BTreeSet<PeerKey>> {
        let (state, own_key) = (self.get_state()?, self.local.get_signer()?.get_peer_key());
        let Some(own_grant) =
            find_active_grant(&state, &own_key).filter(|_| self.has_provisional_cutoffs())
        else {
            return Ok(BTreeSet::new());
        };
        let (membership, records) = (state.get_membership(), state.get_membership_records());
        let mut excluded = list_excluded_revocations(&state);
        excluded.retain(|excluded| {
            let point = records[excluded.record_index].point;
            is_grant_issued(&state, &excluded.author.id)
                && !is_grant_overridden(&state, &excluded.author.id)
                && (list_revocations(&state, &excluded.author.id).iter()).all(|&index| {
                    membership.get_cutoff_scope(index) == CutoffScope::Provisional
                        || records[index].keeps(&state, point)
                })
                && membership.can_revoke(&state, own_grant, excluded.target)
                && !has_later_grant(&state, excluded)
        });
        let (role_changes, mut grants) = (RoleChanges::new(&state), Vec::new());
        for excluded in &excluded {
            match role_changes.find_replacement(excluded.record_index) {
                Some(grant) => {
                    let state = self.get_state()?;
                    let current = find_active_grant(&state, &grant.key.signing);
                    if current.is_some_and(|current| current.role > grant.role) {
                        self.set_role(&grant.key, grant.role)?;
                    }
                }
                None => grants.push(excluded),
            }
        }
        if !grants.is_empty() {
            // The cutoffs of a removed author could be a thief's, so all work of those grants that is here stays.
            let (trusted, distrusted): (Vec<&ExcludedRevocation>, Vec<_>) = (grants.into_iter())
                .partition(|excluded| membership.is_member(&excluded.author.key.signing));
            let revocations = trusted.iter().map(|excluded| excluded.revoke.clone());
            let grants = Vec::from_iter(distrusted.iter().map(|excluded| excluded.target.id));
            self.lock()?.append_transaction(|transaction| {
                Ok::<_, crate::Error>(
                    transaction.repeat_revocations(revocations.collect(), &grants)?,
                )
            })?;
        }
        Ok(excluded
            .iter()
            .map(|excluded| excluded.target.key.signing)
            .collect())
    }

    /// Describes each excluded revocation, and each disputed grant, that this device's user has not reviewed. Only an admin has any.
    pub(crate) fn describe_excluded_revocations(&self) -> Result<BTreeSet<String>> {
        let (state, own_key) = (
            self.get_state()?,
            self.get_device().get_secret()?.get_peer_key(),
        );
        let Some(own_grant) =
            find_active_grant(&state, &own_key).filter(|grant| grant.role == Role::Admin)
        else {
            return Ok(BTreeSet::new());
        };
        let mut excluded = list_excluded_revocations(&state);
        let seen_count = self.get_reviewed_count()?.max(own_grant.record_index + 1);
        excluded.retain(|excluded| {
            let grants = [excluded.author]
                .into_iter()
                .chain(state.iter_issuers(excluded.author));
            let mut indexes = grants.flat_map(|grant| list_revocations(&state, &grant.id));
            excluded.record_index >= seen_count || indexes.any(|index| *index >= seen_count)
        });
        let mut pairs = list_disputed_grants(self.get_history()?, &state, seen_count)?;
        pairs.extend((excluded.iter()).map(|excluded| [excluded.target, excluded.author]));
        if pairs.is_empty() {
            return Ok(BTreeSet::new());
        }
        let names = self.local.load_member_names()?;
        let descriptions = pairs.iter().map(|pair| {
            let [target, author] = pair.map(|grant| {
                let name = match grant.invitation {
                    Some(_) => "invitation",
                    None => names.get_name(&grant.key.signing),
                };
                format_device(name, &grant.key)
            });
            format!(
                "{target} keeps the role {}, which {author} revoked",
                pair[0].role
            )
        });
        Ok(descriptions.collect())
    }
}

/// Returns whether the author of `excluded`, or an admin, may have undone it by granting its target's key again.
fn has_later_grant(state: &RepositoryState, excluded: &ExcludedRevocation) -> bool {
    let depth = state.get_membership_records()[excluded.record_index].depth;
    // An excluded revocation is not in force, but it shows that the author ended the later grant too.
    let is_revoked = |grant: &GrantRecord| {
        !list_revocations(state, &grant.id).is_empty()
            || state.get_membership_records().iter().any(|record| {
                record.grant == excluded.author.id
                    && matches!(&record.body, Body::Revoke(revoke) if revoke.grant == grant.id)
            })
    };
    iter_grants(state).any(|grant| {
        grant.key.signing == excluded.target.key.signing
            && grant.depth > depth
            && !is_revoked(grant)
            && find_sponsor(state, grant).is_some_and(|sponsor| {
                sponsor.id == excluded.author.id || sponsor.role == Role::Admin
            })
    })
}

fn list_excluded_revocations(state: &RepositoryState) -> Vec<ExcludedRevocation<'_>> {
    let records = state.get_membership_records().iter().enumerate();
    let revocations = records.filter_map(|(record_index, record)| {
        let Body::Revoke(revoke) = &record.body else {
            return None;
        };
        let (author, target) = (
            state.get_grant(&record.grant)?,
            state.get_grant(&revoke.grant)?,
        );
        let membership = state.get_membership();
        (!state.is_effective(record.point)
            && is_grant_active(state, &target.id)
            && membership.is_member(&target.key.signing)
            && membership.can_revoke(state, author, target))
        .then_some(ExcludedRevocation {
            record_index,
            revoke,
            author,
            target,
        })
    });
    revocations.collect()
}
