//! The queue of transfers, and the controls that change its order.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use gannet::{TransferMark, network::FetchOptions, status::TransferDirection};
use serde_json::{Value, json};

use super::{
    api::{ApiError, ApiResult, Call},
    errors::describe_sync_problem,
    files::build_pattern,
};

const FILES_PER_PAGE: usize = 100;
/// A repeated request continues with the previews that are still missing.
const PREVIEW_TIMEOUT: Duration = Duration::from_secs(120);

/// Returns the rules, and one page of each direction's queue. `end_bytes` includes the files before.
pub(super) fn list_transfers(call: &Call) -> ApiResult {
    let repository = call.get_repository()?;
    let (queue, offset) = (
        repository.list_transfer_queue()?,
        call.parse_optional("offset")?.unwrap_or(0),
    );
    let describe_direction = |direction| {
        let (mut files, mut file_count, mut byte_count) = (Vec::new(), 0, 0_u64);
        for file in queue.iter().filter(|file| file.direction == direction) {
            byte_count = byte_count.saturating_add(file.remaining_bytes);
            if file_count >= offset && files.len() < FILES_PER_PAGE {
                let mut description = json!(file);
                description["end_bytes"] = byte_count.into();
                files.push(description);
            }
            file_count += 1;
        }
        (
            file_count,
            json!({"files": files, "file_count": file_count, "byte_count": byte_count}),
        )
    };
    let [upload, download] =
        [TransferDirection::Upload, TransferDirection::Download].map(describe_direction);
    Ok(json!({
        "rules": repository.manage_files().get_priorities()?.get_rules(),
        "upload": upload.1,
        "download": download.1,
        "entry_count": upload.0.max(download.0),
        "page_length": FILES_PER_PAGE,
    }))
}

/// Returns the totals of the connection that started at `start_time`, and the newest files of any connection.
pub(super) fn list_transferred_files(call: &Call, start_time: Option<SystemTime>) -> ApiResult {
    let files = call.get_repository()?.list_transferred_files()?;
    let to_seconds = |time: SystemTime| {
        time.duration_since(UNIX_EPOCH)
            .unwrap_or_default()
            .as_secs()
    };
    let sum_direction = |direction| {
        let sizes = (files.iter())
            .filter(|file| file.direction == direction && Some(file.time) >= start_time)
            .map(|file| file.size);
        json!({"file_count": sizes.clone().count(), "byte_count": sizes.fold(0, u64::saturating_add)})
    };
    let newest = files.iter().take(FILES_PER_PAGE).map(|file| {
        json!({"path": file.path.as_str(), "direction": file.direction, "size": file.size, "time": to_seconds(file.time)})
    });
    Ok(json!({
        "start_time": start_time.map(to_seconds),
        "upload": sum_direction(TransferDirection::Upload),
        "download": sum_direction(TransferDirection::Download),
        "files": Vec::from_iter(newest),
    }))
}

/// Gives the mark `priority` to `path`, or to the files of a rule's `pattern`.
pub(super) fn set_priority(call: &Call) -> ApiResult {
    let mark = match call.get_text("priority") {
        "first" => TransferMark::First,
        "normal" => TransferMark::Normal,
        "last" => TransferMark::Last,
        "hold" => TransferMark::Hold,
        name => {
            return Err(ApiError::Refused(format!(
                "Invalid priority {name:?}: expected first, normal, last or hold."
            )));
        }
    };
    let pattern = match call.parse_optional("pattern")? {
        Some(pattern) => pattern,
        None => build_pattern(call)?,
    };
    call.get_repository()?
        .manage_files()
        .set_priority(&pattern, mark)?;
    crate::request_sync(call.device)?;
    Ok(Value::Null)
}

/// Has the file `path` fetched first. Unless a remote is known to hold it, its author is asked to send it first.
pub(super) fn fetch_file(call: &Call) -> ApiResult {
    let (repository, path) = (
        call.get_repository()?,
        call.parse::<gannet::TreePath>("path")?,
    );
    let entries = repository
        .manage_files()
        .list_matching_files(&build_pattern(call)?)?;
    let (tree, mut versions, mut has_holder) = (repository.get_tree()?, Vec::new(), true);
    for entry in &entries {
        versions.extend(tree.list_members(entry.clone())?);
    }
    drop(tree);
    repository.for_each_location::<gannet::Error>(None, Some(&path), |location| {
        has_holder &= location.is_here || !location.holders.is_empty();
        Ok(())
    })?;
    (repository.manage_files())
        .demand_files(&Vec::from_iter(entries.into_iter().map(|entry| entry.path)))?;
    if !has_holder {
        repository.request_versions(&versions)?;
    }
    crate::request_sync(call.device)?;
    Ok(json!({"is_requested": !has_holder}))
}

/// Fetches the previews below the directory `path`, also of photographs that this device does not keep.
pub(super) fn fetch_previews(call: &Call) -> ApiResult {
    let options = FetchOptions {
        patterns: vec![build_pattern(call)?],
        timeout: Some(PREVIEW_TIMEOUT),
        ..FetchOptions::default()
    };
    let report = call.get_repository()?.fetch_previews(&options, &|_| {})?;
    match report.problems.first() {
        Some(problem) => Err(ApiError::Refused(describe_sync_problem(problem))),
        None => Ok(json!({"present_count": report.present.len()})),
    }
}
