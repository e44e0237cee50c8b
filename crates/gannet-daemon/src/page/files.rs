//! Browsing, selection, history and restoring.

use gannet::{
    LogEvent, LogOptions, Tree, TreePath,
    status::ListingOptions,
    workdir::{CommitOptions, EvictOptions, Selection, Workdir, WorkdirError},
};
use serde_json::{Value, json};

use super::api::{ApiResult, Call, check_checkout};

const FILES_PER_PAGE: usize = 100;
const MAX_NAMED_FILES: usize = 5;
const OPERATIONS_PER_PAGE: usize = 30;
const MAX_LISTED_ROWS: usize = 200;
const MAX_CHANGES_PER_OPERATION: usize = 10;

pub(super) fn list_files(call: &Call) -> ApiResult {
    let repository = call.get_repository()?;
    let options = parse_listing_options(call)?;
    // The files of a missing working directory can still be listed.
    let workdir = Workdir::open_configured(&repository).unwrap_or_default();
    let mut listing = json!(repository.list_directory(workdir.as_ref(), &options)?);
    listing["page_length"] = FILES_PER_PAGE.into();
    Ok(listing)
}

pub(super) fn list_deleted_files(call: &Call) -> ApiResult {
    let (entries, entry_count) = call
        .get_repository()?
        .list_deleted_entries(&parse_listing_options(call)?)?;
    Ok(json!({"entries": entries, "entry_count": entry_count, "page_length": FILES_PER_PAGE}))
}

pub(super) fn dismiss_notices(call: &Call) -> ApiResult {
    if let Some(workdir) = Workdir::open_configured(&call.get_repository()?)? {
        workdir.dismiss_notices()?;
    }
    Ok(Value::Null)
}

pub(super) fn list_history(call: &Call) -> ApiResult {
    let repository = call.get_repository()?;
    let offset: usize = call.parse_optional("offset")?.unwrap_or(0);
    let end = offset.saturating_add(OPERATIONS_PER_PAGE);
    let options = LogOptions {
        path: call.parse_optional("path")?,
        limit: Some(end.saturating_add(1)),
    };
    let (tree, mut operations, mut entry_count) = (repository.get_tree()?, Vec::new(), 0);
    repository.for_each_log_entry(&options, |entry| {
        entry_count += 1;
        if let (LogEvent::Changed(payload), true) = (&entry.event, entry_count > offset && entry_count <= end) {
            let changes = (payload.changes.iter())
                .filter(|change| !change.path.is_directory_marker() && options.path.as_ref().is_none_or(|path| change.path.is_within(path)));
            let deleted_paths = changes.clone().filter(|change| change.file.is_none()).map(|change| &change.path);
            let listed = (changes.clone().take(MAX_CHANGES_PER_OPERATION))
                .map(|change| json!({"path": change.path.as_str(), "size": change.file.as_ref().map(|file| file.size),
                    "has_rows": change.file.is_some() && !change.supersedes.is_empty() && gannet::workdir::has_rows(&change.path)}));
            let deleted_path = find_common_ancestor(deleted_paths.clone());
            let absent_path = find_absent_ancestor(&tree, deleted_path.clone(), options.path.as_ref())?;
            operations.push(json!({
                "id": entry.locator.id.to_string(),
                "author": if entry.author_name.is_empty() { format!("{:.12}", entry.author) } else { entry.author_name.clone() },
                "time": payload.time_s,
                "message": payload.message,
                "is_revoked": entry.is_revoked,
                "changes": Vec::from_iter(listed),
                "change_count": changes.count(),
                "deleted_count": deleted_paths.clone().count(),
                "is_path_absent": absent_path.is_some(),
                "deleted_path": absent_path.or(deleted_path).as_ref().map_or("", TreePath::as_str),
            }));
        }
        Ok(())
    })?;
    Ok(
        json!({"operations": operations, "entry_count": entry_count, "page_length": OPERATIONS_PER_PAGE}),
    )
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

/// Restores `path` as of the operation `at`, or what was deleted there since `deleted_since`, or
/// ever with `all_deleted`. With none of them, it brings back the files whose deletion is not committed.
pub(super) fn restore_files(call: &Call) -> ApiResult {
    let (repository, path) = (
        call.get_repository()?,
        call.parse_optional::<TreePath>("path")?,
    );
    let workdir = Workdir::open_configured(&repository)?;
    let (workdir, path) = (workdir.as_ref(), path.as_ref());
    let report = match (call.get_text("at"), call.get_text("deleted_since")) {
        _ if call.has_flag("all_deleted") => repository
            .manage_files()
            .restore_all_deleted(workdir, &call.parse("path")?)?,
        ("", "") => repository.manage_files().restore(workdir, path, None)?,
        ("", operation) => repository.manage_files().restore_deleted(
            workdir,
            path,
            &repository.find_operation(operation)?,
        )?,
        (operation, _) => {
            let source = repository.get_tree_at(&repository.find_operation(operation)?, path)?;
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
    }))
}

/// Confirms the held deletion `id`. Files that went missing after it was shown stay held.
pub(super) fn confirm_deletion(call: &Call) -> ApiResult {
    if let Some(workdir) = Workdir::open_configured(&call.get_repository()?)? {
        let mut report = workdir.commit(&CommitOptions {
            confirmed_deletion: Some(call.get_text("id")),
            ..CommitOptions::default()
        })?;
        // The status asks about the others.
        report.held_deletion_count = 0;
        report.check()?;
    }
    Ok(Value::Null)
}

pub(super) fn pin_files(call: &Call) -> ApiResult {
    let repository = call.get_repository()?;
    // A first pin would deselect every other file.
    if !repository.manage_files().get_selection()?.is_everything()
        || repository.get_config()?.defers_content
    {
        repository.manage_files().pin(&build_pattern(call)?)?;
    }
    Ok(Value::Null)
}

/// Evicts `path`. A dry run also reports whether the user must trust the relay with the only other copy.
pub(super) fn evict_files(call: &Call) -> ApiResult {
    let (repository, pattern) = (call.get_repository()?, build_pattern(call)?);
    repository.get_device().release_spare_space();
    let workdir = Workdir::open_configured(&repository)?;
    let mut options = EvictOptions {
        dry_run: call.has_flag("dry_run"),
        trust_relay: call.has_flag("trust_relay"),
        trust_device: false,
    };
    let mut result = repository
        .manage_files()
        .evict(workdir.as_ref(), &pattern, &options);
    let needs_trust = match &result {
        Err(WorkdirError::OnlyCopy { .. }) => true,
        result => result
            .as_ref()
            .is_ok_and(|report| report.relay_held_count > 0),
    };
    if options.dry_run && needs_trust {
        options.trust_relay = true;
        result = repository
            .manage_files()
            .evict(workdir.as_ref(), &pattern, &options);
    }
    let report = result?;
    Ok(
        json!({"file_count": report.file_count, "freed_bytes": report.freed_bytes, "trust_relay": options.trust_relay, "blocked_count": report.blocked.len(), "blocked_files": &report.blocked[..report.blocked.len().min(MAX_NAMED_FILES)]}),
    )
}

/// A search covers the whole repository.
fn parse_listing_options(call: &Call) -> ApiResult<ListingOptions> {
    let search = call.get_text("search").trim().to_owned();
    Ok(ListingOptions {
        directory: call.parse_optional("path")?.filter(|_| search.is_empty()),
        search,
        offset: call.parse_optional("offset")?.unwrap_or(0),
        limit: FILES_PER_PAGE,
    })
}

/// Returns the highest path within `limit`, at or above `path`, that has no file in `tree`. That is
/// the directory which was deleted, in however many steps.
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

fn build_pattern(call: &Call) -> ApiResult<String> {
    Ok(call
        .parse_optional("path")?
        .map_or_else(|| "*".to_owned(), |path| Selection::format_pattern(&path)))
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
