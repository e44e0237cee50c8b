//! Why each selected file is not in the working directory.

use super::{Problem, ProblemFile, ProblemKind, Status};
use crate::{
    Repository, Result, Tree, TreePath,
    workdir::{FeedMode, PendingFiles, Workdir},
};

impl Repository {
    /// Adds the problems of the waiting and the blocked files to `status`, and returns those files.
    pub(super) fn add_pending_files(
        &self,
        tree: &Tree,
        workdir: Option<&Workdir>,
        status: &mut Status,
    ) -> Result<PendingFiles> {
        let files = self.manage_files();
        let find_files = |max_count| {
            files.find_pending_files_with(tree, workdir, max_count, FeedMode::Incremental)
        };
        let mut pending = find_files(
            status
                .max_list_length
                .map_or(usize::MAX, |length| length.max(1)),
        )?;
        // The files that are not listed can be counted if they all wait for the same reason.
        if pending.waiting_count > pending.waiting.len() as u64
            && (!files.has_space_for_files(pending.waiting_count, pending.waiting_bytes)?
                || (self.find_remaining_budget()?).is_some_and(
                    |(remaining_bytes, reserve_bytes)| {
                        (1..=reserve_bytes).contains(&remaining_bytes)
                    },
                ))
        {
            pending = find_files(usize::MAX)?;
        }
        let classified = self.classify_pending_files(tree, &pending)?;
        let listed = &classified[..pending.waiting.len()];
        let unlisted = listed.first().map(|(kind, _)| Problem {
            file_count: pending.waiting_count - listed.len() as u64,
            byte_count: (listed.iter()).fold(pending.waiting_bytes, |rest, (_, file)| {
                rest.saturating_sub(file.size)
            }),
            ..Problem::new(*kind)
        });
        for (kind, file) in classified {
            status.add_files(kind, [file]);
        }
        if let Some(problem) = unlisted.filter(|problem| problem.file_count > 0) {
            status.add_problem(problem);
        }
        Ok(pending)
    }

    /// Returns the waiting and the blocked files of `pending`, each with its cause.
    pub(super) fn classify_pending_files(
        &self,
        tree: &Tree,
        pending: &PendingFiles,
    ) -> Result<Vec<(ProblemKind, ProblemFile)>> {
        let describe_file = |path: &TreePath| -> Result<_> {
            Ok(ProblemFile::new(
                path,
                tree.get_file(path)?.map_or(0, |entry| entry.size),
            ))
        };
        let paths_without_space = self
            .manage_files()
            .list_files_without_space(tree, &pending.waiting)?;
        let budget = (!pending.waiting.is_empty()).then(|| self.find_remaining_budget());
        let budget = budget.transpose()?.flatten();
        let (priorities, selection) = (
            self.manage_files().get_priorities()?,
            self.manage_files().get_selection()?,
        );
        let is_over_budget = |path: &TreePath| -> Result<_> {
            Ok(match budget {
                Some((0, _)) => true,
                Some((remaining_bytes, reserve_bytes)) if remaining_bytes <= reserve_bytes => {
                    tree.get_file(path)?.is_some_and(|entry| {
                        !(priorities
                            .classify_download(&entry, &selection)
                            .refine(entry.size))
                        .can_spend_reserve()
                    })
                }
                _ => false,
            })
        };
        let mut files = Vec::new();
        for path in &pending.waiting {
            let kind = match (paths_without_space.contains(path), is_over_budget(path)?) {
                (true, _) => ProblemKind::WaitingForSpace,
                (false, true) => ProblemKind::OverBudget,
                (false, false) => ProblemKind::WaitingForContent,
            };
            files.push((kind, describe_file(path)?));
        }
        for file in &pending.blocked {
            let kind = match file.is_out_of_space() {
                true => ProblemKind::WaitingForSpace,
                false => ProblemKind::NotUpdated,
            };
            files.push((kind, describe_file(&file.path)?.with_detail(&file.reason)));
        }
        Ok(files)
    }

    /// Returns whether each remote with content has a daily budget, and no unsent file can spend its reserve.
    pub(super) fn has_only_unreserved_uploads(&self) -> Result<bool> {
        if self.find_remaining_budget()?.is_none() {
            return Ok(false);
        }
        let mut queue = self.list_transfer_queue()?;
        queue.retain(|file| !file.is_on_hold);
        Ok(!queue.is_empty() && !queue.iter().any(|file| file.rank.can_spend_reserve()))
    }

    /// Returns whether each remote with content has used up its daily budget, or with `is_unreserved`, all but its reserve.
    pub(super) fn is_stopped_by_budget(&self, is_unreserved: bool) -> Result<bool> {
        Ok(self
            .find_remaining_budget()?
            .is_some_and(|(remaining_bytes, reserve_bytes)| {
                remaining_bytes <= reserve_bytes * u64::from(is_unreserved)
            }))
    }
}
