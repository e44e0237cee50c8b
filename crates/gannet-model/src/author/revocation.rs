//! Choosing the revocations and cutoffs that remove a device.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use gannet_core::{
    Body, DeviceKey, GrantId, GrantRecord, History, Locator, MAX_CUTOFF_COUNT, OperationId,
    OverrideExtent, PeerKey, Point, REMOVAL_MARKER, RepositoryState, Revoke, Role, scan_entries,
};

use crate::{
    Error, Result,
    history::Effectiveness,
    member::{
        RoleChanges, is_grant_active, is_grant_issued, is_grant_overridden, is_grant_revoked,
        iter_grants, list_contest_losers, list_redemptions, list_revocations,
    },
};

/// Which operations of a removed device stay effective.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Cutoff {
    /// All that this replica holds.
    #[default]
    Current,
    /// Those that this replica admitted up to and including this operation, of any author, and that the log shows no later.
    Until(Locator),
    /// None.
    Nothing,
}

/// How to remove a device.
#[derive(Clone, Copy, Debug, Default)]
pub struct RemovalOptions {
    /// The operations that stay effective.
    pub cutoff: Cutoff,
    /// Whether `cutoff` replaces the cutoffs of earlier removals. Otherwise it intersects with them.
    pub widen: bool,
}

/// What a removal does.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RemovalPlan {
    /// One revocation per grant that a wider cutoff would bring back, one per grant of the devices, then one per invitation that ends with them.
    pub revocations: Vec<Revoke>,
    /// The device's operations on this replica that are within the cutoff.
    pub kept_operation_count: u64,
    /// The device's operations on this replica that are beyond the cutoff.
    pub excluded_operation_count: u64,
    /// The devices that it granted within the cutoff, directly or through others. They stay members until they are removed too.
    pub granted_keys: Vec<DeviceKey>,
    /// The members that the devices removed, or gave a lower role, within a wider cutoff. That now takes effect.
    pub restored_role_changes: BTreeMap<PeerKey, Option<Role>>,
}

impl RemovalPlan {
    /// Plans the removal of `keys` by the holder of the active grant `revoker`, once the redemptions `winners` are confirmed.
    pub(super) fn new(
        history: &dyn History,
        state: &RepositoryState,
        revoker: GrantId,
        keys: &[DeviceKey],
        options: &RemovalOptions,
        winners: &[GrantId],
    ) -> Result<Self> {
        let revoker = state
            .get_grant(&revoker)
            .expect("an active grant is admitted");
        let mut limits = compute_sequence_limits(history, state, options.cutoff)?;
        if !options.widen {
            exclude_overridden_operations(state, &mut limits);
        }
        let mut targets = Vec::new();
        for key in BTreeSet::from_iter(keys.iter().map(|key| key.signing)) {
            targets.extend(list_removal_targets(state, revoker, key, options)?);
        }
        exclude_contest_losers(state, revoker, &targets, winners, &mut limits);
        let mut plan = Self::default();
        for target in targets {
            let replaces = match options.widen {
                true => list_replaceable(state, &revoker.id, target)?,
                false if target.invitation.is_none() => vec![REMOVAL_MARKER],
                false => Vec::new(),
            };
            let cutoff = plan.select_cutoff(history, state, &target.id, &limits)?;
            plan.revocations.push(Revoke {
                grant: target.id,
                cutoff,
                replaces,
            });
        }
        if options.widen {
            let (replacements, lowered_grants) =
                plan.replace_excluded_revocations(history, state, revoker, &limits)?;
            plan.revoke_excluded_grants(history, state, &limits, &lowered_grants)?;
            plan.add_grantees(state, revoker, &limits, winners);
            plan.granted_keys
                .retain(|key| !plan.restored_role_changes.contains_key(&key.signing));
            plan.revocations.splice(..0, replacements);
            return Ok(plan);
        }
        plan.revoke_grantees_of_losers(history, state, &limits)?;
        plan.add_grantees(state, revoker, &limits, winners);
        Ok(plan)
    }

    /// Removes each [`REMOVAL_MARKER`], so that the revocations override no concurrent grant.
    pub(super) fn clear_markers(&mut self) {
        for revoke in &mut self.revocations {
            revoke.replaces.retain(|id| *id != REMOVAL_MARKER);
        }
    }

    /// Adds an unmarked revocation for each of `grants`, which keeps the operations that this replica holds.
    pub(super) fn add_revocations(
        &mut self,
        history: &dyn History,
        state: &RepositoryState,
        grants: &[GrantId],
    ) -> Result<()> {
        let mut limits = compute_sequence_limits(history, state, Cutoff::Current)?;
        exclude_overridden_operations(state, &mut limits);
        for &grant in grants {
            let cutoff = self.select_cutoff(history, state, &grant, &limits)?;
            self.revocations.push(Revoke {
                grant,
                cutoff,
                replaces: Vec::new(),
            });
        }
        Ok(())
    }

    /// Finds the excluded revocations of current members that the wider cutoffs include. Their own cutoffs would
    /// exclude the members' later work, so this returns their replacements, and the grants of the lower roles.
    fn replace_excluded_revocations(
        &mut self,
        history: &dyn History,
        state: &RepositoryState,
        revoker: &GrantRecord,
        limits: &[u64],
    ) -> Result<(Vec<Revoke>, HashSet<GrantId>)> {
        let (membership, role_changes) = (state.get_membership(), RoleChanges::new(state));
        let targets =
            HashSet::<GrantId>::from_iter(self.revocations.iter().map(|revoke| revoke.grant));
        let current_limits = compute_sequence_limits(history, state, Cutoff::Current)?;
        let (mut replacements, mut lowered_grants) = (Vec::new(), HashSet::new());
        for (index, record) in state.get_membership_records().iter().enumerate() {
            if let Body::Revoke(revoke) = &record.body
                && let Some(author) = state.get_grant(&record.grant)
                && let Some(target) = state.get_grant(&revoke.grant)
                && !state.is_effective(record.point)
                && record.point.sequence < limits[record.point.branch as usize]
                && is_restored(state, author, &targets)
                && target.invitation.is_none()
                && is_grant_active(state, &target.id)
                && !targets.contains(&target.id)
                && membership.can_revoke(state, author, target)
                && membership.can_revoke(state, revoker, target)
            {
                replacements.push(Revoke {
                    grant: target.id,
                    cutoff: Self::default().select_cutoff(
                        history,
                        state,
                        &target.id,
                        &current_limits,
                    )?,
                    replaces: vec![record.locator.id],
                });
                let lowered = role_changes.find_replacement(index);
                lowered_grants.extend(lowered.map(|grant| grant.id));
                self.restored_role_changes
                    .insert(target.key.signing, lowered.map(|grant| grant.role));
            }
        }
        Ok((replacements, lowered_grants))
    }

    /// Revokes the excluded grants that descend from the revoked devices, and keeps their operations below `limits`.
    /// A wider cutoff thus restores work and never access. These go first, since a relay can withhold any suffix.
    fn revoke_excluded_grants(
        &mut self,
        history: &dyn History,
        state: &RepositoryState,
        limits: &[u64],
        lowered_grants: &HashSet<GrantId>,
    ) -> Result<()> {
        let targets = self
            .revocations
            .iter()
            .filter_map(|revoke| state.get_grant(&revoke.grant));
        let devices = targets.filter(|grant| grant.invitation.is_none());
        let mut issuers = HashSet::<GrantId>::from_iter(devices.map(|grant| grant.id));
        let mut revocations = Vec::new();
        for grant in iter_grants(state) {
            if grant.issuer.is_some_and(|issuer| issuers.contains(&issuer))
                && !lowered_grants.contains(&grant.id)
                && issuers.insert(grant.id)
                && !is_grant_issued(state, &grant.id)
                && list_revocations(state, &grant.id).is_empty()
            {
                revocations.push(Revoke {
                    grant: grant.id,
                    cutoff: self.select_cutoff(history, state, &grant.id, limits)?,
                    replaces: Vec::new(),
                });
            }
        }
        self.revocations.splice(..0, revocations);
        Ok(())
    }

    /// Revokes the grants that descend from each revoked redemption which loses a contest and keeps its work.
    /// These go first, since a relay can withhold any suffix.
    fn revoke_grantees_of_losers(
        &mut self,
        history: &dyn History,
        state: &RepositoryState,
        limits: &[u64],
    ) -> Result<()> {
        let (records, mut revocations) = (state.get_membership_records(), Vec::new());
        let targets =
            HashSet::<GrantId>::from_iter(self.revocations.iter().map(|revoke| revoke.grant));
        for (_, redemptions) in list_redemptions(state) {
            let (losers, rivals): (Vec<&GrantRecord>, Vec<_>) =
                (redemptions.iter()).partition(|grant| targets.contains(&grant.id));
            if losers.is_empty() || !rivals.iter().any(|grant| is_grant_active(state, &grant.id)) {
                continue;
            }
            for grant in list_descendants(state, &losers).into_iter().rev() {
                let point = records[grant.record_index].point;
                if is_grant_active(state, &grant.id)
                    && !targets.contains(&grant.id)
                    && point.sequence < limits[point.branch as usize]
                {
                    revocations.push(Revoke {
                        grant: grant.id,
                        cutoff: self.select_cutoff(history, state, &grant.id, limits)?,
                        replaces: Vec::new(),
                    });
                }
            }
        }
        self.revocations.splice(..0, revocations);
        Ok(())
    }

    /// Lists the members that descend from the revoked grants, revokes the open invitations that these
    /// issued, and decides each contested invitation that they redeemed in favor of its other devices.
    fn add_grantees(
        &mut self,
        state: &RepositoryState,
        revoker: &GrantRecord,
        limits: &[u64],
        winners: &[GrantId],
    ) {
        let (membership, records) = (state.get_membership(), state.get_membership_records());
        let targets =
            HashSet::<GrantId>::from_iter(self.revocations.iter().map(|revoke| revoke.grant));
        let mut issuers = targets.clone();
        // An issuer outranks its grantees, so one pass finds all descendants.
        for grant in iter_grants(state).filter(|grant| !targets.contains(&grant.id)) {
            let point = records[grant.record_index].point;
            let is_kept = |issuer| {
                !targets.contains(&issuer) || point.sequence < limits[point.branch as usize]
            };
            if grant
                .issuer
                .is_some_and(|issuer| issuers.contains(&issuer) && is_kept(issuer))
            {
                issuers.insert(grant.id);
                let is_device = grant.invitation.is_none() && !is_grant_revoked(state, &grant.id);
                self.granted_keys.extend(is_device.then_some(grant.key));
            }
        }
        for (invitation, redemptions) in list_redemptions(state) {
            let (removed, kept): (Vec<_>, Vec<_>) = (redemptions.into_iter())
                .filter(|grant| state.is_effective(records[grant.record_index].point))
                .partition(|grant| targets.contains(&grant.id));
            let is_orphaned = membership.is_invitation(&invitation.key.signing)
                && invitation
                    .issuer
                    .is_some_and(|issuer| targets.contains(&issuer));
            let is_decided = !removed.is_empty()
                && kept.iter().any(|grant| {
                    membership.is_contested(&grant.key.signing) && !winners.contains(&grant.id)
                });
            if (is_orphaned || is_decided)
                && !targets.contains(&invitation.id)
                && membership.can_revoke(state, revoker, invitation)
            {
                self.revocations.push(Revoke {
                    grant: invitation.id,
                    cutoff: kept
                        .iter()
                        .take(MAX_CUTOFF_COUNT)
                        .map(|grant| records[grant.record_index].locator)
                        .collect(),
                    replaces: Vec::new(),
                });
            }
        }
    }

    /// Returns the last operation below `limits` on each branch of `grant`, and counts what that keeps.
    fn select_cutoff(
        &mut self,
        history: &dyn History,
        state: &RepositoryState,
        grant: &GrantId,
        limits: &[u64],
    ) -> Result<Vec<Locator>> {
        let mut cutoff = Vec::new();
        for (index, branch) in state.iter_branches().filter(|(_, b)| b.grant == *grant) {
            let first_sequence = branch.get_first_sequence();
            // A device that opened more logs than a cutoff can name keeps its oldest ones.
            let limit = match cutoff.len() {
                MAX_CUTOFF_COUNT => first_sequence,
                _ => limits[index as usize].max(first_sequence),
            };
            self.kept_operation_count += limit - first_sequence;
            self.excluded_operation_count += branch.tip.sequence + 1 - limit;
            if limit > first_sequence {
                let point = Point {
                    branch: index,
                    sequence: limit - 1,
                };
                cutoff.push(Locator {
                    log: branch.tip.log,
                    sequence: point.sequence,
                    id: state.read_operation(history, point)?.0,
                });
            }
        }
        Ok(cutoff)
    }
}

/// Returns the overridden grants that the active grant `revoker` can revoke. Grantees go first, since a relay can withhold any suffix.
pub fn list_revocable_overridden_grants(
    state: &RepositoryState,
    revoker: &GrantRecord,
) -> Vec<GrantId> {
    let membership = state.get_membership();
    let is_due = |id: &&GrantId| {
        membership.get_status(id).is_some_and(|status| {
            status.is_overridden()
                && (status.overrides.iter()).any(|other| other.extent > OverrideExtent::Unresolved)
        }) && (state.get_grant(id))
            .is_some_and(|target| membership.can_revoke(state, revoker, target))
    };
    membership
        .get_ranking()
        .iter()
        .rev()
        .filter(is_due)
        .copied()
        .collect()
}

/// Lowers `limits` so that they exclude what an override does. A revocation of an overridden grant replaces that.
fn exclude_overridden_operations(state: &RepositoryState, limits: &mut [u64]) {
    for (index, limit) in Effectiveness::new(state).limits {
        if is_grant_overridden(state, &state.get_branch(index).grant) {
            limits[index as usize] = limit.min(limits[index as usize]);
        }
    }
}

/// Returns whether wider cutoffs of `targets` bring back operations under `grant`.
fn is_restored(state: &RepositoryState, grant: &GrantRecord, targets: &HashSet<GrantId>) -> bool {
    let mut chain = [grant].into_iter().chain(state.iter_issuers(grant));
    (chain.find(|grant| targets.contains(&grant.id) || is_grant_issued(state, &grant.id)))
        .is_some_and(|grant| targets.contains(&grant.id) && is_grant_issued(state, &grant.id))
}

/// Lowers `limits` so that they exclude the redemptions that have lost a contest, and all work of those `targets`
/// that lose one now to another redemption than `winners`. Only that exclusion ends such a contest.
fn exclude_contest_losers(
    state: &RepositoryState,
    revoker: &GrantRecord,
    targets: &[&GrantRecord],
    winners: &[GrantId],
    limits: &mut [u64],
) {
    let (membership, records) = (state.get_membership(), state.get_membership_records());
    for loser in list_contest_losers(state) {
        limits[records[loser.record_index].point.branch as usize] = 0;
    }
    let is_target = |grant: &GrantRecord| targets.iter().any(|target| target.id == grant.id);
    for (invitation, redemptions) in list_redemptions(state) {
        let has_winner = redemptions.iter().any(|grant| {
            !is_target(grant)
                && !winners.contains(&grant.id)
                && is_grant_issued(state, &grant.id)
                && membership.is_contested(&grant.key.signing)
        });
        if has_winner && membership.can_revoke(state, revoker, invitation) {
            for loser in redemptions.iter().filter(|grant| is_target(grant)) {
                for (index, _) in state
                    .iter_branches()
                    .filter(|(_, branch)| branch.grant == loser.id)
                {
                    limits[index as usize] = 0;
                }
            }
        }
    }
}

/// Returns the redemptions that win their contests by the removal of `keys`, and that `revoker` confirms with a grant of its own.
/// The losers' redemptions then stay effective, and so does their work. The devices that a winner added follow it, since they
/// would stay contested on release 0.4.0.
pub(super) fn list_contest_winners(
    state: &RepositoryState,
    revoker: GrantId,
    keys: &[DeviceKey],
    options: &RemovalOptions,
) -> Vec<GrantId> {
    let (membership, mut winners) = (state.get_membership(), Vec::new());
    let Some(revoker) = state
        .get_grant(&revoker)
        .filter(|_| !options.widen && options.cutoff != Cutoff::Nothing)
    else {
        return winners;
    };
    let has_file_changes = |grant: &&GrantRecord| {
        let branches = state
            .iter_branches()
            .filter(|(_, branch)| branch.grant == grant.id);
        let operation_count: u64 = branches
            .map(|(_, branch)| branch.tip.sequence + 1 - branch.get_first_sequence())
            .sum();
        let records = state.get_membership_records().iter();
        operation_count > records.filter(|record| record.grant == grant.id).count() as u64
    };
    for (invitation, mut redemptions) in list_redemptions(state) {
        redemptions.retain(|grant| is_grant_issued(state, &grant.id));
        let (losers, kept): (Vec<&GrantRecord>, Vec<_>) = (redemptions.iter()).partition(|grant| {
            !is_grant_active(state, &grant.id)
                || keys.iter().any(|key| key.signing == grant.key.signing)
        });
        if let [winner] = kept[..]
            && membership.is_contested(&winner.key.signing)
            && losers
                .iter()
                .any(|grant| keys.iter().any(|key| key.signing == grant.key.signing))
            && (losers.iter().chain(&list_descendants(state, &losers))).any(has_file_changes)
            && !membership.is_contested(&revoker.key.signing)
            && membership.can_revoke(state, revoker, invitation)
            && (revoker.role == Role::Admin || invitation.issuer == Some(revoker.id))
        {
            winners.push(winner.id);
            let mut descendants = list_descendants(state, &[winner]);
            let invitations =
                Vec::from_iter(descendants.extract_if(.., |grant| grant.invitation.is_some()));
            // A contest among them needs a decision of its own.
            if invitations.iter().all(|invitation| {
                let uses = descendants
                    .iter()
                    .filter(|grant| grant.issuer == Some(invitation.id));
                uses.count() < 2
            }) {
                descendants.retain(|grant| {
                    is_grant_active(state, &grant.id)
                        && membership.is_contested(&grant.key.signing)
                        && !keys.iter().any(|key| key.signing == grant.key.signing)
                });
                winners.extend(descendants.iter().map(|grant| grant.id));
            }
        }
    }
    winners
}

/// Returns the grants that descend from `ancestors`, highest rank first.
fn list_descendants<'a>(
    state: &'a RepositoryState,
    ancestors: &[&GrantRecord],
) -> Vec<&'a GrantRecord> {
    let mut issuers = HashSet::<GrantId>::from_iter(ancestors.iter().map(|grant| grant.id));
    // An issuer outranks its grantees, so one pass finds all.
    iter_grants(state)
        .filter(|grant| {
            grant.issuer.is_some_and(|issuer| issuers.contains(&issuer)) && issuers.insert(grant.id)
        })
        .collect()
}

/// Returns the grants of `key` that its removal by `revoker` revokes.
pub fn list_removal_targets<'a>(
    state: &'a RepositoryState,
    revoker: &GrantRecord,
    key: PeerKey,
    options: &RemovalOptions,
) -> Result<Vec<&'a GrantRecord>> {
    let membership = state.get_membership();
    let mut grants = Vec::from_iter(state.iter_key_grants(&key));
    // A false organization key has no effect, and its rank must not block the removal.
    grants.retain(|grant| grant.issuer.is_some() || is_grant_issued(state, &grant.id));
    grants.sort_by_key(|grant| membership.get_status(&grant.id).map(|status| status.rank));
    let (revoked, current): (Vec<_>, Vec<_>) =
        (grants.into_iter()).partition(|grant| is_grant_revoked(state, &grant.id));
    let targets = match (options.widen, options.cutoff) {
        _ if current.is_empty() && revoked.is_empty() => return Err(Error::UnknownMember { key }),
        // A device that was added again stays a member.
        (true, _) if !revoked.is_empty() => revoked,
        // An earlier release could leave a removed device in its contest.
        (false, Cutoff::Current) if current.is_empty() && is_contender(state, key) => revoked,
        (false, Cutoff::Current) if current.is_empty() => {
            return Err(Error::AlreadyRemoved { key });
        }
        (false, Cutoff::Current) => current,
        _ => [current, revoked].concat(),
    };
    // Only a removal ends the grant of a linked device that `revoker` cannot revoke.
    let has_authority = |target: &&GrantRecord| match options.widen {
        true => membership.can_revoke(state, revoker, target),
        false => membership.can_remove(state, revoker, target),
    };
    match targets.iter().all(has_authority) {
        true => Ok(targets),
        false => Err(Error::CannotRemove { key }),
    }
}

/// Returns whether a revoked redemption of `key` still keeps another device contested.
fn is_contender(state: &RepositoryState, key: PeerKey) -> bool {
    (list_contest_losers(state).iter())
        .any(|grant| grant.key.signing == key && is_grant_issued(state, &grant.id))
}

/// Returns the revocations in force on `target`, unless one of them outranks `revoker`. Such a revocation of a used
/// invitation is omitted if it keeps every use, since it needs no replacement.
fn list_replaceable(
    state: &RepositoryState,
    revoker: &GrantId,
    target: &GrantRecord,
) -> Result<Vec<OperationId>> {
    let get_rank = |grant| state.get_membership().get_status(grant).map(|s| s.rank);
    let records = state.get_membership_records();
    let uses = Vec::from_iter(
        iter_grants(state)
            .filter(|grant| target.invitation.is_some() && grant.issuer == Some(target.id))
            .map(|grant| records[grant.record_index].point),
    );
    let keeps_uses = |cutoff: &[Point]| {
        !uses.is_empty()
            && (uses.iter())
                .all(|point| cutoff.iter().any(|tip| state.is_log_ancestor(*point, *tip)))
    };
    let revocations = list_revocations(state, &target.id).iter();
    (revocations.take(MAX_CUTOFF_COUNT))
        .map(|&index| &records[index])
        .filter(|record| {
            get_rank(&record.grant) >= get_rank(revoker) || !keeps_uses(&record.cutoff)
        })
        .map(|record| match get_rank(&record.grant) < get_rank(revoker) {
            true => Err(Error::CannotWiden {
                key: target.key.signing,
            }),
            false => Ok(record.locator.id),
        })
        .collect()
}

/// Returns, by branch index, the first sequence number that `cutoff` excludes.
fn compute_sequence_limits(
    history: &dyn History,
    state: &RepositoryState,
    cutoff: Cutoff,
) -> Result<Vec<u64>> {
    let branches = state.get_branches();
    let mut limits = vec![0; branches.len()];
    let last = match cutoff {
        Cutoff::Current => return Ok(branches.iter().map(|b| b.tip.sequence + 1).collect()),
        Cutoff::Nothing => return Ok(limits),
        Cutoff::Until(locator) => locator,
    };
    let (point, depth) =
        (state.locate(history, &last)?).ok_or_else(|| Error::UnknownOperation {
            operation: last.id.to_string(),
        })?;
    for entry in scan_entries(history, state.get_repository(), 0, state.get_position()) {
        let entry = entry?;
        if entry.branch == point.branch && entry.last_sequence >= point.sequence {
            break;
        }
        // The log's order is by depth, and then by id.
        let mut limit = entry.first_sequence
            + depth
                .saturating_sub(entry.first_depth)
                .min(entry.get_operation_count());
        if limit <= entry.last_sequence && entry.first_depth <= depth {
            let next = Point {
                branch: entry.branch,
                sequence: limit,
            };
            limit += u64::from(state.read_operation(history, next)?.0 < last.id);
        }
        if limit > entry.first_sequence {
            limits[entry.branch as usize] = limit;
        }
    }
    limits[point.branch as usize] = point.sequence + 1;
    Ok(limits)
}
