//! Why each selected file is not in the working directory.

use super::{ProblemFile, ProblemKind};
use crate::{Repository, Result, Tree, TreePath, workdir::PendingFiles};

impl Repository {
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
