//! The revocations that have no effect, because their author was concurrently removed or given a lower role.
//!
//! A former admin can write such revocations at any time. So they are repeated only if they arrive before the
//! removal or the lower role has left this device, as they would have in a sync before the command, and are otherwise reported.

use std::collections::{BTreeMap, BTreeSet};

use gannet_core::{Body, GrantId, GrantRecord, RepositoryState, Revoke, Role};

use super::removal::is_record_held;
use crate::{
    Cutoff, RemovalPlan, Repository, Result,
    member::{
        RoleChanges, find_active_grant, find_sponsor, is_grant_active, iter_grants,
        list_disputed_grants, list_revocations,
    },
};

/// The file with the [`LoweredGrants`].
const LOWERED_EXTENSION: &str = "lowered-grants";

/// By grant that this device has lowered, or removed with the default cutoff, its membership operation count when a relay first held that.
type LoweredGrants = BTreeMap<String, Option<usize>>;

/// A revocation beyond its author's cutoff, whose target is still active.
struct ExcludedRevocation<'a> {
    record_index: usize,
    revoke: &'a Revoke,
    author: &'a GrantRecord,
    target: &'a GrantRecord,
}

impl Repository {
    /// Fails if the file [`LOWERED_EXTENSION`] is damaged.
    pub(crate) fn verify_lowered_grants(&self) -> Result<()> {
        self.local.read_json::<LoweredGrants>(LOWERED_EXTENSION)?;
        Ok(())
    }

    /// Records that this device lowers the roles of `grants`.
    pub(super) fn record_lowered_grants(&self, grants: &[&GrantRecord]) -> Result<()> {
        if grants.is_empty() {
            return Ok(());
        }
        Ok(self
            .local
            .update_json(LOWERED_EXTENSION, |lowered: &mut LoweredGrants| {
                lowered.extend(grants.iter().map(|grant| (grant.id.to_string(), None)));
                Ok(())
            })?)
    }

    /// Records that this device has applied `plan`. A chosen `cutoff` or a recovery key is for a theft, after which
    /// no revocation of the removed devices is repeated.
    pub(super) fn record_removed_grants(&self, plan: &RemovalPlan, cutoff: Cutoff) -> Result<()> {
        let state = self.get_state()?;
        let issuers = BTreeSet::from_iter(iter_grants(&state).filter_map(|grant| grant.issuer));
        let mut grants = Vec::from_iter(
            (plan.revocations.iter()).filter_map(|revoke| state.get_grant(&revoke.grant)),
        );
        grants.retain(|grant| {
            grant.invitation.is_none() && (grant.role == Role::Admin || issuers.contains(&grant.id))
        });
        if grants.is_empty()
            || (cutoff == Cutoff::Current
                && self.local.get_signer()?.get_public_key() == self.get_device().get_key()?)
        {
            return self.record_lowered_grants(&grants);
        }
        Ok(self
            .local
            .update_json(LOWERED_EXTENSION, |lowered: &mut LoweredGrants| {
                grants
                    .iter()
                    .for_each(|grant| _ = lowered.remove(&grant.id.to_string()));
                Ok(())
            })?)
    }

    /// Records which lower roles a relay holds, or with `is_exported`, that all have left this device.
    pub(crate) fn record_shared_role_changes(&self, is_exported: bool) -> Result<()> {
        let lowered: LoweredGrants = self.local.read_json(LOWERED_EXTENSION)?;
        if lowered.values().all(Option::is_some) {
            return Ok(());
        }
        let state = self.get_state()?;
        let (records, remotes) = (
            state.get_membership_records(),
            self.list_known_remotes(&state)?,
        );
        let is_shared = |id: GrantId| {
            list_revocations(&state, &id).iter().any(|&index| {
                is_exported
                    || (remotes.iter()).any(|remote| is_record_held(&records[index], &remote.held))
            })
        };
        Ok(self
            .local
            .update_json(LOWERED_EXTENSION, |lowered: &mut LoweredGrants| {
                for (id, record_count) in lowered {
                    if id.parse().is_ok_and(is_shared) {
                        record_count.get_or_insert(records.len());
                    }
                }
                Ok(())
            })?)
    }

    /// Repeats the revocations that a member wrote before it could know that this device had removed it or lowered its role.
    /// Returns the keys of their targets.
    pub(super) fn repeat_excluded_revocations(&self) -> Result<BTreeSet<gannet_core::PeerKey>> {
        let lowered: LoweredGrants = self.local.read_json(LOWERED_EXTENSION)?;
        let (state, own_key) = (self.get_state()?, self.local.get_signer()?.get_peer_key());
        let Some(own_grant) = find_active_grant(&state, &own_key).filter(|_| !lowered.is_empty())
        else {
            return Ok(BTreeSet::new());
        };
        let membership = state.get_membership();
        let mut excluded = list_excluded_revocations(&state);
        excluded.retain(|excluded| {
            (lowered.get(&excluded.author.id.to_string()))
                .is_some_and(|count| count.is_none_or(|count| excluded.record_index < count))
                && membership.can_revoke(&state, own_grant, excluded.target)
                && !has_later_grant(&state, excluded)
        });
        let (role_changes, mut revocations) = (RoleChanges::new(&state), Vec::new());
        // The cutoffs of a removed author could be a thief's, so all work of these grants that is here stays.
        let mut distrusted = Vec::new();
        for excluded in &excluded {
            match role_changes.find_replacement(excluded.record_index) {
                Some(grant) => {
                    let state = self.get_state()?;
                    let current = find_active_grant(&state, &grant.key.signing);
                    if current.is_some_and(|current| current.role > grant.role) {
                        self.set_role(&grant.key, grant.role)?;
                    }
                }
                None if membership.is_member(&excluded.author.key.signing) => {
                    revocations.push(excluded.revoke.clone())
                }
                None => distrusted.push(excluded.revoke.grant),
            }
        }
        if !revocations.is_empty() || !distrusted.is_empty() {
            self.lock()?.append_transaction(|transaction| {
                Ok::<_, crate::Error>(transaction.repeat_revocations(revocations, &distrusted)?)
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
                format!("{name} ({:.12})", grant.key)
                    .trim_start()
                    .to_owned()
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
