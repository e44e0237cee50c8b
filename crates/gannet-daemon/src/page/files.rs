//! Browsing and selection.

use std::{cmp::Reverse, collections::BTreeMap};

use gannet::{
    Preview, TreePath,
    status::ListingOptions,
    workdir::{CommitOptions, EvictOptions, Selection, Workdir, WorkdirError},
};
use serde_json::{Value, json};

use super::api::{ApiError, ApiResult, Call};

const FILES_PER_PAGE: usize = 100;
pub(super) const MAX_NAMED_FILES: usize = 5;

pub(super) fn list_files(call: &Call) -> ApiResult {
    let repository = call.get_repository()?;
    let options = parse_listing_options(call)?;
    // The files of a missing working directory can still be listed.
    let workdir = Workdir::open_configured(&repository).unwrap_or_default();
    let mut listing = json!(repository.list_directory(workdir.as_ref(), &options)?);
    listing["page_length"] = FILES_PER_PAGE.into();
    Ok(listing)
}

/// Returns the JPEG preview of the file `path`.
pub(super) fn read_preview(call: &Call) -> ApiResult<Vec<u8>> {
    let repository = call.get_repository()?;
    let entry = repository.get_tree()?.get_file(&call.parse("path")?)?;
    match repository.read_preview(&entry.ok_or(ApiError::UnknownResource)?)? {
        Preview::Image(bytes) => Ok(bytes),
        Preview::Pending | Preview::Absent => Err(ApiError::UnknownResource),
    }
}

/// Returns the size of the repository, and its largest top-level directories.
pub(super) fn list_contents(call: &Call) -> ApiResult {
    let (mut directories, mut size) = (BTreeMap::<String, (u64, u64)>::new(), 0_u64);
    for entry in call.get_repository()?.get_tree()?.iter_files(None)? {
        let entry = entry?;
        size = size.saturating_add(entry.size);
        if let Some((name, _)) = entry.path.split_once('/') {
            let (size, file_count) = directories.entry(name.to_owned()).or_default();
            (*size, *file_count) = (size.saturating_add(entry.size), *file_count + 1);
        }
    }
    let mut directories = Vec::from_iter(directories);
    directories.sort_by_key(|(_, total)| Reverse(*total));
    let largest = (directories.into_iter().take(FILES_PER_PAGE)).map(
        |(path, (size, file_count))| json!({"path": path, "size": size, "file_count": file_count}),
    );
    Ok(json!({"size": size, "directories": Vec::from_iter(largest)}))
}

/// Starts fetching all content but that of the top-level directories in `excluded`, which slashes separate.
pub(super) fn choose_content(call: &Call) -> ApiResult {
    let names = call.get_text("excluded").split('/');
    let paths = (names.filter(|name| !name.is_empty()).map(TreePath::new))
        .collect::<Result<Vec<_>, _>>()
        .map_err(|error| ApiError::Refused(format!("Invalid excluded directory: {error}")))?;
    (call.get_repository()?.manage_files()).unpin_directories(&paths)?;
    crate::request_sync(call.device)?;
    Ok(Value::Null)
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
    let prefix = call.parse_optional("path")?;
    let relay_only_count = match options.dry_run {
        true => repository
            .list_last_device_copies(workdir.as_ref(), prefix.as_ref(), |_| true)?
            .len(),
        false => 0,
    };
    Ok(
        json!({"file_count": report.file_count, "freed_bytes": report.freed_bytes, "trust_relay": options.trust_relay, "relay_only_count": relay_only_count, "blocked_count": report.blocked.len(), "blocked_files": &report.blocked[..report.blocked.len().min(MAX_NAMED_FILES)]}),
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

pub(super) fn build_pattern(call: &Call) -> ApiResult<String> {
    Ok(call
        .parse_optional("path")?
        .map_or_else(|| "*".to_owned(), |path| Selection::format_pattern(&path)))
}
