//! Approving an admin's purge on this device.

use gannet::{Repository, release::PendingRelease};
use serde_json::Value;

use super::api::{ApiError, ApiResult, Call};

/// Erases the content of the pending purges, after a question that names them.
pub(super) fn approve_purges(call: &Call) -> ApiResult {
    let repository = call.get_repository()?;
    let mut purges = repository.manage_releases().list_pending_releases(false)?;
    purges.retain(|release| release.is_purge && release.is_approvable);
    if purges.is_empty() {
        return Err(ApiError::Refused(
            "No purge can be approved: a purged version is current or unknown on this device."
                .into(),
        ));
    }
    // The flag identifies the purges, so one that arrives during the question causes another question.
    let ids = String::from_iter(purges.iter().map(|purge| purge.id.to_string()));
    let flag = blake3::hash(ids.as_bytes()).to_string();
    if !call.has_flag(&flag) {
        return Err(ApiError::Question {
            text: describe_purges(&repository, &purges)?,
            label: "Erase permanently",
            flag,
        });
    }
    repository.manage_releases().approve_releases(&purges)?;
    repository.manage_releases().apply_releases()?;
    Ok(Value::Null)
}

fn describe_purges(repository: &Repository, purges: &[PendingRelease]) -> ApiResult<String> {
    let (mut authors, mut text) = (
        repository.manage_members().create_author_index()?,
        String::new(),
    );
    for purge in purges {
        let paths = Vec::from_iter(purge.paths.iter().map(ToString::to_string));
        let count = purge.totals.version_count;
        text += &format!(
            "{} purged {count} {} of {}. ",
            authors.get_member_name(&purge.author)?,
            if count == 1 { "version" } else { "versions" },
            paths.join(", ")
        );
        if let count @ 1.. = purge.inline_count {
            text += &format!(
                "{count} other {} of up to 4 KiB cannot be erased, and every member can still read and restore that content. ",
                if count == 1 { "version" } else { "versions" }
            );
        }
    }
    let shared_count = purges
        .iter()
        .filter(|purge| purge.is_approval_shared)
        .count();
    let scope = match shared_count {
        0 => {
            "The relays and other devices keep it, and can bring it back, until they approve the purge or an independent admin does."
        }
        count if count == purges.len() => {
            "As an admin, you also approve that for the relays and other devices."
        }
        _ => {
            "For some of these purges, your approval also counts on the relays and other devices. They keep the content of the others until they approve those or an independent admin does."
        }
    };
    Ok(format!(
        "{text}Erase the purged content from this device? {scope} What every device has erased cannot be restored. Cancel if the purge was not intended."
    ))
}
