//! Browsing and selection.

use gannet::{
    status::ListingOptions,
    workdir::{CommitOptions, EvictOptions, Selection, Workdir, WorkdirError},
};
use serde_json::{Value, json};

use super::api::{ApiResult, Call};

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
