//! Listing the history, and restoring from it.

use std::collections::{HashMap, HashSet, hash_map::Entry};

use gannet::{
    Change, LogEntry, LogEvent, LogOptions, Payload, Repository, Tree, TreePath, VersionRef,
    workdir::{LastDeletion, Workdir, has_rows},
};
use serde_json::json;

use super::{
    api::{ApiResult, Call, check_checkout},
    files::MAX_NAMED_FILES,
};

const OPERATIONS_PER_PAGE: usize = 30;
const MAX_LISTED_ROWS: usize = 200;
const MAX_CHANGES_PER_OPERATION: usize = 10;

/// Describes the operations of one page.
struct HistoryPage<'a> {
    repository: &'a Repository,
    tree: Tree,
    /// The path whose history it is.
    path: Option<TreePath>,
    /// The versions that a listed or later change superseded together with another.
    concurrent_versions: HashSet<(TreePath, VersionRef)>,
    last_deletions: HashMap<TreePath, Option<LastDeletion>>,
}

pub(super) fn list_history(call: &Call) -> ApiResult {
    let repository = call.get_repository()?;
    let offset: usize = call.parse_optional("offset")?.unwrap_or(0);
    let end = offset.saturating_add(OPERATIONS_PER_PAGE);
    let options = LogOptions {
        path: call.parse_optional("path")?,
        limit: Some(end.saturating_add(1)),
    };
    let (mut entries, mut entry_count, mut concurrent_versions) = (Vec::new(), 0, HashSet::new());
    repository.for_each_log_entry(&options, |entry| {
        entry_count += 1;
        if let LogEvent::Changed(payload) = &entry.event {
            for change in payload
                .changes
                .iter()
                .filter(|change| change.supersedes.len() > 1)
            {
                let versions = change.supersedes.iter();
                concurrent_versions.extend(versions.map(|version| (change.path.clone(), *version)));
            }
        }
        if entry_count > offset && entry_count <= end {
            entries.push(entry);
        }
        Ok(())
    })?;
    let mut page = HistoryPage {
        tree: repository.get_tree()?,
        repository: &repository,
        path: options.path,
        concurrent_versions,
        last_deletions: HashMap::new(),
    };
    let mut operations = Vec::new();
    for entry in &entries {
        if let LogEvent::Changed(payload) = &entry.event {
            operations.push(page.describe_operation(entry, payload)?);
        }
    }
    Ok(
        json!({"operations": operations, "entry_count": entry_count, "page_length": OPERATIONS_PER_PAGE}),
    )
}

impl HistoryPage<'_> {
    fn describe_operation(&mut self, entry: &LogEntry, payload: &Payload) -> ApiResult {
        let changes = Vec::from_iter(payload.changes.iter().filter(|change| {
            !change.path.is_directory_marker()
                && (self.path.as_ref()).is_none_or(|path| change.path.is_within(path))
        }));
        let listed = (changes.iter().take(MAX_CHANGES_PER_OPERATION))
            .map(|change| self.describe_change(entry, change))
            .collect::<ApiResult<Vec<_>>>()?;
        let deletions = changes.iter().filter(|change| change.file.is_none());
        let deleted_path = find_common_ancestor(deletions.clone().map(|change| &change.path));
        let absent_path = self.find_deleted_ancestor(entry, deleted_path.clone())?;
        let author = entry.format_author();
        Ok(json!({
            "id": entry.locator.id.to_string(),
            "author": author,
            "time": payload.time_s,
            "message": payload.message,
            "is_revoked": entry.is_revoked,
            "changes": listed,
            "change_count": changes.len(),
            "deleted_count": deletions.count(),
            "is_path_absent": absent_path.is_some(),
            "deleted_path": absent_path.or(deleted_path).as_ref().map_or("", TreePath::as_str),
        }))
    }

    fn describe_change(&self, entry: &LogEntry, change: &Change) -> ApiResult {
        let (path, files) = (&change.path, self.repository.manage_files());
        let version = VersionRef::new(entry.depth, &entry.locator.id);
        let (mut is_concurrent, mut replaces_merge) = (false, false);
        if files.is_merged_automatically(&self.tree, path)? {
            is_concurrent = self.concurrent_versions.contains(&(path.clone(), version))
                || (self.tree.get_file(path)?)
                    .is_some_and(|file| file.is_view() && file.base.versions.contains(&version));
            replaces_merge = change.supersedes.len() > 1
                && files.count_file_versions(&self.tree, path, &change.supersedes)? > 1;
        }
        Ok(json!({
            "path": path.as_str(),
            "size": change.file.as_ref().map(|file| file.size),
            "has_rows": change.file.is_some() && !change.supersedes.is_empty() && has_rows(path),
            "is_concurrent": is_concurrent,
            "replaces_merge": replaces_merge,
            "is_erased": change.file.as_ref().map_or(Ok(false), |file| files.is_content_erased(&file.content.to_ref()))?,
        }))
    }

    /// Returns the highest path at or above `path` that is gone, if `entry` is a step of its last deletion.
    fn find_deleted_ancestor(
        &mut self,
        entry: &LogEntry,
        path: Option<TreePath>,
    ) -> ApiResult<Option<TreePath>> {
        let Some(path) = find_absent_ancestor(&self.tree, path, self.path.as_ref())? else {
            return Ok(None);
        };
        let deletion = match self.last_deletions.entry(path.clone()) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(unknown) => {
                unknown.insert(self.repository.manage_files().find_last_deletion(&path)?)
            }
        };
        let is_step =
            (deletion.as_ref()).is_some_and(|deletion| deletion.steps.contains(&entry.locator.id));
        Ok(is_step.then_some(path))
    }
}

/// Returns the rows of `path` that `operation` changed, or null if there are none to compare.
pub(super) fn list_changed_rows(call: &Call) -> ApiResult {
    let repository = call.get_repository()?;
    let operation = repository.find_operation(call.get_text("operation"))?;
    Ok(json!(repository.manage_files().list_changed_rows(
        &call.parse("path")?,
        &operation.id,
        MAX_LISTED_ROWS
    )?))
}

/// Restores `path` as of the operation `at`, or what was deleted there since `deleted_since`, or with
/// `all_deleted`, in its last deletion if it is gone and else ever. With none of them, it brings back the files whose deletion is not committed.
pub(super) fn restore_files(call: &Call) -> ApiResult {
    let (repository, path) = (
        call.get_repository()?,
        call.parse_optional::<TreePath>("path")?,
    );
    let workdir = Workdir::open_configured(&repository)?;
    let (workdir, path) = (workdir.as_ref(), path.as_ref());
    let mut earlier_count = 0;
    let report = match (call.get_text("at"), call.get_text("deleted_since")) {
        _ if call.has_flag("all_deleted") => {
            let (path, files) = (call.parse("path")?, repository.manage_files());
            match files.find_last_deletion(&path)? {
                Some(deletion) if deletion.earlier_count > 0 => {
                    earlier_count = deletion.earlier_count;
                    files.restore_deleted(workdir, Some(&path), &deletion.first)?
                }
                _ => files.restore_all_deleted(workdir, &path)?,
            }
        }
        ("", "") => repository.manage_files().restore(workdir, path, None)?,
        ("", operation) => repository.manage_files().restore_deleted(
            workdir,
            path,
            &repository.find_operation(operation)?,
        )?,
        (operation, _) => {
            let source = repository.find_state(operation, path)?;
            repository
                .manage_files()
                .restore(workdir, path, Some(&source))?
        }
    };
    report.check_content()?;
    check_checkout(&report.checkout)?;
    let blocked = (report.checkout.blocked.iter())
        .filter(|file| path.is_none_or(|path| file.path.is_within(path)))
        .map(|file| {
            format!(
                "{:?} is not updated in the directory yet: {}",
                file.path, file.reason
            )
        });
    let remarks = report
        .unrestored
        .iter()
        .map(ToString::to_string)
        .chain(blocked);
    Ok(json!({
        "file_count": report.file_count,
        "remarks": Vec::from_iter(remarks.clone().take(MAX_NAMED_FILES)),
        "remark_count": remarks.count(),
        "earlier_count": earlier_count,
    }))
}

/// Returns the highest path within `limit`, at or above `path`, that has no file in `tree`.
fn find_absent_ancestor(
    tree: &Tree,
    mut path: Option<TreePath>,
    limit: Option<&TreePath>,
) -> Result<Option<TreePath>, gannet::LocalError> {
    let mut absent_path = None;
    while let Some(ancestor) = path.filter(|path| limit.is_none_or(|limit| path.is_within(limit)))
        && tree.iter_files(Some(&ancestor))?.next().is_none()
    {
        path = ancestor.get_parent();
        absent_path = Some(ancestor);
    }
    Ok(absent_path)
}

/// Returns the longest path that all `paths` are at or below, or `None` for the root.
fn find_common_ancestor<'a>(mut paths: impl Iterator<Item = &'a TreePath>) -> Option<TreePath> {
    let mut ancestor = paths.next()?.clone();
    for path in paths {
        while !path.is_within(&ancestor) {
            ancestor = ancestor.get_parent()?;
        }
    }
    Some(ancestor)
}
