//! Tags and exports.

use gannet::{
    MemberState, Role,
    state::{ExportOptions, check_tag_name},
    workdir::{CommitOptions, Workdir},
};
use serde_json::{Value, json};

use super::{
    api::{ApiResult, Call},
    setup::parse_directory,
};

const MAX_LISTED_TAGS: usize = 100;

/// Returns the latest tags, newest first.
pub(super) fn list_tags(call: &Call) -> ApiResult {
    let repository = call.get_repository()?;
    let (mut authors, mut tags) = (
        repository.manage_members().create_author_index()?,
        Vec::new(),
    );
    for tag in repository.list_tags()?.iter().rev().take(MAX_LISTED_TAGS) {
        let author = authors.get_member_name(&tag.author)?;
        tags.push(json!({"id": tag.id.to_string(), "name": tag.name, "author": author, "time": tag.time_s}));
    }
    Ok(tags.into())
}

/// Commits a writer's edits, and gives `name` to the resulting state.
pub(super) fn create_tag(call: &Call) -> ApiResult {
    let (repository, name) = (call.get_repository()?, call.get_text("name"));
    check_tag_name(name).map_err(gannet::Error::from)?;
    if matches!(repository.get_member_state()?, MemberState::Member { role, .. } if role >= Role::Writer)
        && let Some(workdir) = Workdir::open_configured(&repository)?
    {
        workdir.commit(&CommitOptions::default())?.check()?;
    }
    repository.create_tag(name, &ExportOptions::default())?;
    Ok(Value::Null)
}

/// Exports the state `at` into `directory`.
pub(super) fn export_state(call: &Call) -> ApiResult {
    let (directory, options) = (parse_directory(call)?, ExportOptions::default());
    let report =
        (call.get_repository()?).export_state(call.get_text("at"), &directory, &options)?;
    Ok(json!({"file_count": report.file_count, "byte_count": report.byte_count}))
}
