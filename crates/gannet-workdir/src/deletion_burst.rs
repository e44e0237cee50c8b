//! The deletions on this device that count as one event: those of the last minute, and all that
//! follow while the user has not confirmed or undone them.

use std::collections::HashSet;

use gannet_model::TreePath;

use super::{
    CommitOptions, Workdir, filesystem::DirectoryCache, omitted::OmittedStatExt,
    state::DeletionBurst,
};
use crate::Result;

/// Deleting this many files is a mass deletion if it is also more than half of them.
pub(super) const MIN_MASS_DELETION_COUNT: u64 = 20;
/// Deleting this many files is a mass deletion however many remain.
pub(super) const MAX_UNCONFIRMED_DELETION_COUNT: u64 = 200;
/// Committed deletions count together with those that follow within this time.
pub(super) const DELETION_WINDOW_NS: u64 = 60_000_000_000;

/// The missing files whose deletion awaits confirmation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HeldDeletion {
    /// As [`CommitOptions::confirmed_deletion`], it confirms these files and none that go missing later.
    pub id: String,
    /// The files, in the order in which they were found missing.
    pub paths: Vec<TreePath>,
}

impl DeletionBurst {
    /// Adds the deletions of `paths` at `clock_ns`, and returns those that must wait.
    pub fn add_deletions(
        &mut self,
        workdir: &Workdir,
        mut paths: Vec<TreePath>,
        options: &CommitOptions,
        clock_ns: i64,
    ) -> Result<HashSet<TreePath>> {
        if workdir.select_missing(&self.held)?.is_empty() {
            self.held.clear();
            (self.committed).retain(|(time_ns, _)| time_ns.abs_diff(clock_ns) < DELETION_WINDOW_NS);
        }
        let mut records = (workdir.state)
            .get_records(self.committed.iter().map(|(_, path)| path.as_str()))?
            .into_iter();
        (self.committed).retain(|_| records.next().flatten().is_none());
        let confirmed_id = options.confirmed_deletion;
        // A file that the user was not shown needs an answer of its own, however few there are.
        let is_question_open = !self.held.is_empty() || confirmed_id.is_some();
        if let Some(id) = confirmed_id
            && let Some(count) = self.find_prefix_length(workdir, id)?
        {
            let confirmed: HashSet<_> = self.held.drain(..count).collect();
            paths.retain(|path| !confirmed.contains(path.as_str()));
            self.committed.clear();
        }
        // Only a daemon, which commits with a scope, sees one `rm -r` of a small directory in parts.
        let earlier_count = options.scope.map_or(0, |_| self.committed.len() as u64);
        let count = earlier_count + paths.len() as u64;
        if is_question_open
            || (self.committed.len() + paths.len()) as u64 >= MAX_UNCONFIRMED_DELETION_COUNT
            || count >= MIN_MASS_DELETION_COUNT
                && count * 2 > workdir.state.count_records()? + earlier_count
        {
            let known: HashSet<_> = self.held.iter().cloned().collect();
            let new_paths = paths.iter().filter(|path| !known.contains(path.as_str()));
            self.held.extend(new_paths.map(TreePath::to_string));
            return Ok(paths.into_iter().collect());
        }
        (self.committed).extend(paths.iter().map(|path| (clock_ns, path.to_string())));
        Ok(HashSet::new())
    }

    /// Returns the number of `held` paths that `id` covers, if it lists each of them that is missing now.
    fn find_prefix_length(&self, workdir: &Workdir, id: &str) -> Result<Option<usize>> {
        let length = id
            .split_once('-')
            .and_then(|(length, _)| length.parse().ok());
        let Some(prefix) = length.and_then(|length: usize| self.held.get(..length)) else {
            return Ok(None);
        };
        let missing = workdir.select_missing(prefix)?;
        let is_listed = id == format_id(prefix.len(), prefix.iter().map(String::as_str))
            || id == format_id(prefix.len(), missing.iter().map(TreePath::as_str));
        Ok(is_listed.then_some(prefix.len()))
    }
}

/// Returns the id of the `listed` paths among the first `length` held ones.
fn format_id<'a>(length: usize, listed: impl Iterator<Item = &'a str>) -> String {
    let digest = blake3::hash(Vec::from_iter(listed).join("\0").as_bytes());
    format!("{length}-{:.8}", digest.to_hex())
}

impl Workdir {
    /// Returns the deletions that a commit has held back, if any of their files are still missing.
    pub fn get_held_deletion(&self) -> Result<Option<HeldDeletion>> {
        let burst = self.state.read_deletion_burst()?;
        let paths = self.select_missing(&burst.held)?;
        Ok((!paths.is_empty()).then(|| HeldDeletion {
            id: format_id(burst.held.len(), paths.iter().map(TreePath::as_str)),
            paths,
        }))
    }

    /// Returns the files whose deletion was committed just before the one that is held, and so is undone with it.
    pub(super) fn list_burst_deletions(&self) -> Result<HashSet<TreePath>> {
        let burst = self.state.read_deletion_burst()?;
        if burst.committed.is_empty() || self.select_missing(&burst.held)?.is_empty() {
            return Ok(HashSet::new());
        }
        let paths = burst.committed.into_iter();
        Ok(paths.flat_map(|(_, path)| TreePath::new(path)).collect())
    }

    /// Returns those of `paths` that have a record and no file, and are not omitted under an ignore rule.
    fn select_missing(&self, paths: &[String]) -> Result<Vec<TreePath>> {
        let records = self.state.get_records(paths.iter().map(String::as_str))?;
        let mut directories = DirectoryCache::new(&self.root);
        let missing = (paths.iter().zip(records)).filter(|(path, record)| {
            (record.as_ref()).is_some_and(|record| !record.stat.is_omitted())
                && matches!(
                    directories.get_node(path),
                    Ok(None | Some(super::Node::Directory))
                )
        });
        Ok(missing.flat_map(|(path, _)| TreePath::new(path)).collect())
    }
}
