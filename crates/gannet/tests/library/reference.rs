//! The history, membership and tree of a set of operations, computed naively from their definitions.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use gannet::{Change, EpochKey, FileData, VersionRef};
use gannet_core::{
    Body, EpochId, GrantId, OperationId, Origin, PeerKey, REMOVAL_MARKER, RepositoryId, Role,
    VerifiedSegment,
};

#[derive(Clone)]
pub struct Reference {
    repository: RepositoryId,
    operations: BTreeMap<OperationId, Operation>,
    grants: BTreeMap<GrantId, Grant>,
    effective: BTreeSet<OperationId>,
    /// The keys with an active grant, and their highest roles.
    pub members: BTreeMap<PeerKey, Role>,
}

/// A visible file: its source path, its versions from the highest, and the highest one's data.
pub type File = (String, Vec<VersionRef>, FileData);

#[derive(Clone)]
struct Operation {
    predecessors: Vec<OperationId>,
    origin: Origin,
    body: Body,
    encoding: Vec<u8>,
    depth: u64,
    grant: GrantId,
}

#[derive(Clone)]
struct Grant {
    key: PeerKey,
    role: Role,
    operation: OperationId,
}

impl Reference {
    /// `segments` must be in a causal order.
    pub fn new(repository: RepositoryId, segments: &[VerifiedSegment]) -> Self {
        let mut reference = Self {
            repository,
            operations: BTreeMap::new(),
            grants: BTreeMap::new(),
            effective: BTreeSet::new(),
            members: BTreeMap::new(),
        };
        for segment in segments {
            for (index, id) in segment.get_ids().iter().enumerate() {
                reference.add_operation(*id, segment.get_operation(index));
            }
        }
        reference.decide_membership();
        reference
    }

    pub fn export_history(&self) -> Vec<u8> {
        let mut operations: Vec<_> = self.operations.iter().collect();
        operations.sort_by_key(|(id, operation)| (operation.depth, **id));
        operations
            .iter()
            .flat_map(|(_, operation)| operation.encoding.clone())
            .collect()
    }

    /// Returns the operations in descending canonical order.
    pub fn list_operations(&self) -> Vec<OperationId> {
        let mut ids: Vec<_> = self.operations.keys().copied().collect();
        ids.sort_by_key(|id| Reverse((self.operations[id].depth, *id)));
        ids
    }

    /// Returns the reference for `last` and its ancestors, in which its own log is effective.
    pub fn rewind(&self, last: OperationId) -> Self {
        let ancestors = self.list_ancestors(last);
        let mut reference = self.clone();
        reference.operations.retain(|id, _| ancestors.contains(id));
        let get_log = |id| self.list_log_ancestors(id).last();
        let own_log = get_log(last);
        reference
            .effective
            .extend(ancestors.into_iter().filter(|id| get_log(*id) == own_log));
        reference
    }

    pub fn count_revoked(&self) -> usize {
        self.operations.len() - self.effective.len()
    }

    /// Returns the visible files for a device whose keys `get_key` returns.
    pub fn build_tree(
        &self,
        mut get_key: impl FnMut(&EpochId) -> Option<EpochKey>,
    ) -> BTreeMap<String, File> {
        let mut changes_by_path = BTreeMap::<String, Vec<(VersionRef, OperationId, Change)>>::new();
        for (id, operation) in &self.operations {
            if let Body::Changes(changes) = &operation.body
                && let Some(key) = get_key(&changes.epoch)
                && let Ok(payload) = key.decrypt_payload(&operation.origin, changes)
            {
                for change in payload.changes {
                    let changes = changes_by_path.entry(change.path.to_string()).or_default();
                    changes.push((VersionRef::new(operation.depth, id), *id, change));
                }
            }
        }
        let live: BTreeMap<_, _> = (changes_by_path.iter())
            .map(|(path, changes)| (path, self.group_live_versions(path, changes)))
            .filter(|(_, groups)| !groups.is_empty())
            .collect();
        let is_directory = |path: &str| {
            live.keys()
                .any(|other| other.starts_with(&format!("{path}/")))
        };
        let mut files = BTreeMap::new();
        for (path, groups) in &live {
            for (index, (id, file)) in groups.iter().enumerate() {
                let name = match index == 0 && !is_directory(path) {
                    true => path.to_string(),
                    false => (0..)
                        .map(|attempt| format_conflict_name(path, id, attempt))
                        .find(|name| {
                            !live.contains_key(name)
                                && !is_directory(name)
                                && !files.contains_key(name)
                        })
                        .unwrap(),
                };
                files.insert(name, file.clone());
            }
        }
        files
    }

    fn group_live_versions(
        &self,
        path: &str,
        changes: &[(VersionRef, OperationId, Change)],
    ) -> Vec<(OperationId, File)> {
        let mut superseded = BTreeSet::new();
        loop {
            let count = superseded.len();
            for (version, id, change) in changes {
                if self.effective.contains(id) || superseded.contains(version) {
                    superseded.extend(change.supersedes.iter().copied());
                }
            }
            if superseded.len() == count {
                break;
            }
        }
        let mut live: Vec<_> = (changes.iter())
            .filter(|(version, id, _)| self.effective.contains(id) && !superseded.contains(version))
            .filter_map(|(version, id, change)| Some((*version, *id, change.file.clone()?)))
            .collect();
        live.sort_by_key(|(version, id, _)| Reverse((version.depth, *id)));
        let mut groups = Vec::<(OperationId, File)>::new();
        for (version, id, data) in live {
            match groups
                .iter_mut()
                .find(|(_, file)| file.2.content == data.content)
            {
                Some((_, file)) => file.1.push(version),
                None => groups.push((id, (path.into(), vec![version], data))),
            }
        }
        groups
    }

    fn add_operation(&mut self, id: OperationId, operation: gannet_core::Operation) {
        let (grant, previous) = match operation.origin {
            Origin::Genesis => (GrantId::for_creator(&self.repository), None),
            Origin::NewLog(grant) => (grant, Some(self.grants[&grant].operation)),
            Origin::After(previous) => (self.operations[&previous.id].grant, Some(previous.id)),
        };
        let predecessors = operation
            .dependencies
            .iter()
            .map(|locator| locator.id)
            .chain(previous)
            .collect::<Vec<_>>();
        let depth = predecessors
            .iter()
            .map(|id| self.operations[id].depth + 1)
            .max()
            .unwrap_or(0);
        let mut add_grant = |grant, key, role| {
            self.grants.insert(
                grant,
                Grant {
                    key,
                    role,
                    operation: id,
                },
            )
        };
        if let Body::Genesis(genesis) = operation.body {
            add_grant(grant, genesis.creator.signing, Role::Admin);
            let recovery_grant = GrantId::for_recovery_key(&self.repository);
            add_grant(
                recovery_grant,
                genesis.recovery.unwrap().signing,
                Role::Admin,
            );
        } else if let Body::Grant(body) = operation.body {
            add_grant(GrantId(id.0), body.key.signing, body.role);
        }
        let mut encoding = Vec::new();
        operation.encode(&mut encoding);
        let (origin, body) = (operation.origin, operation.body.clone());
        self.operations.insert(
            id,
            Operation {
                predecessors,
                origin,
                body,
                encoding,
                depth,
                grant,
            },
        );
    }

    fn decide_membership(&mut self) {
        let mut ranking: Vec<GrantId> = self.grants.keys().copied().collect();
        ranking.sort_by_key(|id| {
            let grant = &self.grants[id];
            let is_recovery = *id == GrantId::for_recovery_key(&self.repository);
            (
                !is_recovery,
                Reverse(grant.role),
                self.operations[&grant.operation].depth,
                *id,
            )
        });
        // A removal can end a grant of a higher rank than its author's, so the decision is repeated with those that count.
        let mut removals = BTreeSet::new();
        loop {
            self.decide_grants(&ranking, &removals);
            let count = removals.len();
            removals.extend(self.effective.iter().filter(|id| self.is_removal(id)));
            if removals.len() == count {
                return;
            }
        }
    }

    /// Decides the grants of `ranking`. Of the removals by the lower ranks, those in `removals` count.
    fn decide_grants(&mut self, ranking: &[GrantId], removals: &BTreeSet<OperationId>) {
        (self.effective, self.members) = Default::default();
        let get_rank = |grant: &GrantId| ranking.iter().position(|other| other == grant).unwrap();
        for (rank, id) in ranking.iter().enumerate() {
            let grant = &self.grants[id];
            let issuing_operation = &self.operations[&grant.operation];
            if issuing_operation.origin != Origin::Genesis
                && !self.effective.contains(&grant.operation)
            {
                continue;
            }
            let revocations: Vec<_> = (self.operations.iter())
                .filter_map(|(operation_id, operation)| match &operation.body {
                    Body::Revoke(revoke)
                        if revoke.grant == *id && self.effective.contains(operation_id) =>
                    {
                        Some((operation_id, operation.grant, revoke))
                    }
                    _ => None,
                })
                .filter(|(_, revoker, _)| self.can_revoke(ranking, revoker, id))
                .collect();
            let mut cutoffs: Vec<BTreeSet<OperationId>> = (revocations.iter())
                .filter(|(operation_id, revoker, _)| {
                    !revocations.iter().any(|(_, other, revoke)| {
                        revoke.replaces.contains(operation_id)
                            && get_rank(other) <= get_rank(revoker)
                    })
                })
                .map(|(_, _, revoke)| {
                    revoke
                        .cutoff
                        .iter()
                        .flat_map(|tip| self.list_log_ancestors(tip.id))
                        .collect()
                })
                .collect();
            let mut overrides =
                Vec::from_iter(self.operations.iter().filter_map(|(removal, operation)| {
                    let counts = match get_rank(&operation.grant) < rank {
                        true => self.effective.contains(removal),
                        false => removals.contains(removal),
                    };
                    match &operation.body {
                        Body::Revoke(revoke)
                            if counts
                                && cutoffs.is_empty()
                                && self.is_overriding(ranking, removal, id) =>
                        {
                            Some((*removal, revoke))
                        }
                        _ => None,
                    }
                }));
            if overrides.iter().any(|(_, revoke)| revoke.grant == *id) {
                overrides.retain(|(_, revoke)| revoke.grant == *id);
            }
            for (removal, revoke) in &overrides {
                if revoke.grant == *id || self.is_unknown_to(ranking, removal, id) {
                    let tips = revoke.cutoff.iter();
                    cutoffs.push(
                        tips.flat_map(|tip| self.list_log_ancestors(tip.id))
                            .collect(),
                    );
                }
            }
            if cutoffs.is_empty() && overrides.is_empty() {
                self.members.entry(grant.key).or_insert(grant.role);
            }
            let effective: Vec<_> = (self.operations.iter())
                .filter(|(operation_id, operation)| {
                    operation.grant == *id
                        && cutoffs.iter().all(|cutoff| cutoff.contains(operation_id))
                })
                .map(|(operation_id, _)| *operation_id)
                .collect();
            self.effective.extend(effective);
        }
    }

    fn is_removal(&self, id: &OperationId) -> bool {
        matches!(&self.operations[id].body, Body::Revoke(revoke) if revoke.replaces == [REMOVAL_MARKER])
    }

    fn iter_issuers(&self, grant: &GrantId) -> impl Iterator<Item = GrantId> {
        let find_issuer = |grant: &GrantId| {
            let operation = &self.operations[&self.grants[grant].operation];
            (operation.origin != Origin::Genesis).then_some(operation.grant)
        };
        std::iter::successors(find_issuer(grant), find_issuer)
    }

    fn can_revoke(&self, ranking: &[GrantId], revoker: &GrantId, target: &GrantId) -> bool {
        let get_rank = |grant: &GrantId| ranking.iter().position(|other| other == grant);
        get_rank(revoker) < get_rank(target)
            && (self.grants[revoker].role == Role::Admin
                || self.iter_issuers(target).any(|issuer| issuer == *revoker))
    }

    /// Returns whether the operation `removal`, if it counts, ends `grant` unless a revocation applies to that.
    fn is_overriding(&self, ranking: &[GrantId], removal: &OperationId, grant: &GrantId) -> bool {
        let (operation, issuing_id) = (&self.operations[removal], self.grants[grant].operation);
        let (Body::Revoke(revoke), remover) = (&operation.body, &self.grants[&operation.grant])
        else {
            return false;
        };
        let can_remove = |target: &GrantId| {
            let issuers = self
                .iter_issuers(target)
                .map(|issuer| &self.grants[&issuer]);
            let mut linkers = issuers.take_while(|issuer| issuer.role != Role::Admin);
            self.can_revoke(ranking, &operation.grant, target)
                || (self.grants[target].key != remover.key
                    && linkers.any(|linker| linker.key == remover.key))
        };
        let get_depth = |grant: &GrantId| self.operations[&self.grants[grant].operation].depth;
        let is_concurrent_promotion = || {
            remover.role == Role::Admin
                && self.can_revoke(ranking, &operation.grant, &revoke.grant)
                && get_depth(grant) > get_depth(&revoke.grant)
                && !self.list_ancestors(remover.operation).contains(&issuing_id)
                && !self.has_earlier_revocation(ranking, removal, grant)
        };
        self.is_removal(removal)
            && self.grants[&revoke.grant].key == self.grants[grant].key
            && can_remove(&revoke.grant)
            && (can_remove(grant) || is_concurrent_promotion())
            && !self.list_ancestors(issuing_id).contains(removal)
    }

    /// Returns whether the history shows that the author of `removal` lacked `grant`.
    fn is_unknown_to(&self, ranking: &[GrantId], removal: &OperationId, grant: &GrantId) -> bool {
        let has_later_epoch = self.operations.iter().any(|(id, operation)| {
            matches!(&operation.body, Body::Keys(keys) if keys.starts_epoch)
                && self.list_log_ancestors(*id).any(|id| id == *removal)
        });
        self.operations[&self.grants[grant].operation].depth > self.operations[removal].depth
            || (has_later_epoch && !self.has_earlier_revocation(ranking, removal, grant))
    }

    fn has_earlier_revocation(
        &self,
        ranking: &[GrantId],
        removal: &OperationId,
        grant: &GrantId,
    ) -> bool {
        self.operations.values().any(|operation| {
            matches!(&operation.body, Body::Revoke(revoke) if revoke.grant == *grant)
                && operation.depth < self.operations[removal].depth
                && self.can_revoke(ranking, &operation.grant, grant)
        })
    }

    /// Returns `id` and the operations that precede it.
    fn list_ancestors(&self, id: OperationId) -> BTreeSet<OperationId> {
        let (mut ancestors, mut stack) = (BTreeSet::new(), vec![id]);
        while let Some(id) = stack.pop() {
            if ancestors.insert(id) {
                stack.extend(&self.operations[&id].predecessors);
            }
        }
        ancestors
    }

    fn list_log_ancestors(&self, id: OperationId) -> impl Iterator<Item = OperationId> {
        std::iter::successors(Some(id), |id| match self.operations[id].origin {
            Origin::After(previous) => Some(previous.id),
            _ => None,
        })
    }
}

fn format_conflict_name(path: &str, id: &OperationId, attempt: u32) -> String {
    let (stem, extension) = path
        .strip_suffix(".txt")
        .map_or((path, ""), |stem| (stem, ".txt"));
    let counter = if attempt == 0 {
        String::new()
    } else {
        format!("-{attempt}")
    };
    format!("{stem}.conflict-{id:.12}{counter}{extension}")
}
