//! The part of the status that concerns members and removals.

use gannet_core::PeerKey;

use super::{Problem, ProblemFile, ProblemKind, Status};
use crate::{
    ExcludedChange, Repository, Result, Tree,
    member::{iter_grants, list_contest_losers},
};

impl Repository {
    pub(super) fn examine_members(&self, tree: &Tree, status: &mut Status) -> Result<()> {
        let (state, mut authors) = (self.get_state()?, self.local.create_author_index()?);
        let mut excluded = self.list_excluded_changes(tree)?;
        let mut removed_keys = self.local.list_unreadable_exclusions()?;
        let dismissals = self.read_dismissals()?;
        excluded.retain(|change| !dismissals.contains_change(change));
        removed_keys.retain(|key| !dismissals.contains_unreadable_work(key));
        let has_unreadable = !removed_keys.is_empty();
        if has_unreadable || !excluded.is_empty() {
            status.add_operations(ProblemKind::ExcludedByRemoval, status.operations_revoked);
        }
        let reporter_key = (status.remotes.iter())
            .find(|remote| remote.has_reported_removal && status.role.is_some())
            .map(|remote| remote.key);
        if let Some(key) = &reporter_key {
            excluded.extend(self.local.list_unshared_changes(key)?);
        }
        let contest_losers = Vec::from_iter(
            list_contest_losers(&state)
                .iter()
                .map(|grant| grant.key.signing),
        );
        for ExcludedChange {
            change,
            operation,
            author,
            removed_key,
            ..
        } in excluded
        {
            let (verb, size) = change
                .file
                .map_or(("deleted", 0), |file| ("written", file.size));
            let detail = format!(
                "{verb} by {} at {:.12}",
                authors.get_member_name(&author)?,
                operation.id
            );
            status.add_files(
                ProblemKind::ExcludedByRemoval,
                [ProblemFile::new(&change.path, size).with_detail(detail)],
            );
            removed_keys.insert(removed_key);
        }
        // No cutoff of a device that lost a contest can keep its work, since its invitation's excludes it.
        (status.excluding_keys).extend(
            removed_keys
                .iter()
                .filter(|key| !contest_losers.contains(key)),
        );
        let has_member = reporter_key.is_none()
            && (removed_keys.iter()).any(|key| state.get_membership().is_member(key));
        let mut problems = status.problems.iter_mut();
        if let Some(problem) =
            problems.find(|problem| problem.kind == ProblemKind::ExcludedByRemoval)
        {
            problem.title = match has_member {
                true => "Excluded by a lowered role or an earlier removal",
                false => problem.title,
            };
            problem.detail = has_unreadable
                .then(|| "this device lacks the key to name some of the files".to_owned());
        }

        let mut contested_keys: Vec<PeerKey> =
            iter_grants(&state).map(|grant| grant.key.signing).collect();
        contested_keys.retain(|key| state.get_membership().is_contested(key));
        for key in contested_keys {
            let detail = format!("{} ({key:.12})", authors.get_member_name(&key)?);
            status.add_problem(Problem::new(ProblemKind::ContestedInvitation).with_detail(detail));
        }

        for detail in self.describe_excluded_revocations()? {
            status.add_problem(Problem::new(ProblemKind::ExcludedRevocation).with_detail(detail));
        }

        let new_members = self.list_new_members()?;
        for member in new_members.iter().filter(|member| member.needs_review) {
            status.add_problem(Problem::new(ProblemKind::NewMember).with_detail(member));
        }
        status.new_members = new_members;
        Ok(())
    }
}
