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
        if !excluded.is_empty() {
            status.add_operations(ProblemKind::ExcludedByRemoval, status.operations_revoked);
        }
        let reporter = status
            .remotes
            .iter()
            .find(|remote| remote.has_reported_removal);
        if let Some(remote) = reporter.filter(|_| status.role.is_some()) {
            excluded.extend(self.local.list_unshared_changes(&remote.key)?);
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
            // No cutoff of a device that lost a contest can keep its work, since its invitation's excludes it.
            if !status.excluding_keys.contains(&removed_key)
                && !contest_losers.contains(&removed_key)
            {
                status.excluding_keys.push(removed_key);
            }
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
