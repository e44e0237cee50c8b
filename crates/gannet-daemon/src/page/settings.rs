//! A repository's remotes, limits, pause and working directory.

use std::{fs, num::NonZeroU64, path::Path};

use gannet::{
    Error, RemoteUrl, Repository,
    workdir::{EvictOptions, Workdir, WorkdirError},
};
use serde_json::{Value, json};

use super::{
    api::{ApiError, ApiResult, Call},
    creation::{check_location, confirm_creation},
};

pub(super) fn list_remotes(call: &Call) -> ApiResult {
    let remotes = call
        .get_repository()?
        .get_config()?
        .remotes
        .into_iter()
        .map(|remote| {
            json!({
                "name": remote.name,
                "operations_only": remote.operations_only,
                "upload_limit": remote.upload_limit,
                "download_limit": remote.download_limit,
                "daily_budget": remote.daily_budget,
            })
        });
    Ok(remotes.collect())
}

pub(super) fn add_remote(call: &Call) -> ApiResult {
    let (repository, url) = (
        call.get_repository()?,
        call.parse::<RemoteUrl>("relay_address")?,
    );
    if let Some(id) = url.repository.filter(|id| *id != repository.get_id()) {
        return Err(ApiError::Refused(format!(
            "The address names another repository, {id:.12}."
        )));
    }
    repository.update_config(|config| Ok(config.add_remote(&url, None).map(drop)?))?;
    Ok(Value::Null)
}

pub(super) fn remove_remote(call: &Call) -> ApiResult {
    call.get_repository()?
        .remove_remote(call.get_text("name"))?;
    Ok(Value::Null)
}

/// Changes the settings of the remote `name` that the call has. An empty limit is none.
pub(super) fn set_limits(call: &Call) -> ApiResult {
    let parse_limit = |name| {
        let limit = call.parse_optional(name)?.map(NonZeroU64::get);
        ApiResult::Ok(call.has_parameter(name).then_some(limit))
    };
    let (upload_limit, download_limit, daily_budget) = (
        parse_limit("upload_limit")?,
        parse_limit("download_limit")?,
        parse_limit("daily_budget")?,
    );
    let name = call.get_text("name").to_owned();
    call.get_repository()?.update_config(|config| {
        let remote = config
            .remotes
            .iter_mut()
            .find(|remote| remote.name == name)
            .ok_or(Error::Local(gannet::LocalError::UnknownRemote { name }))?;
        remote.upload_limit = upload_limit.unwrap_or(remote.upload_limit);
        remote.download_limit = download_limit.unwrap_or(remote.download_limit);
        remote.daily_budget = daily_budget.unwrap_or(remote.daily_budget);
        if call.has_parameter("operations_only") {
            remote.operations_only = call.has_flag("operations_only");
        }
        Ok(())
    })?;
    Ok(Value::Null)
}

/// Pauses or resumes `repository`, or without one, all repositories.
pub(super) fn set_paused(call: &Call) -> ApiResult {
    let selected: Option<gannet::RepositoryId> = call.parse_optional("repository")?;
    call.device.get_registry().update(|configs| {
        for (_, config) in configs
            .iter_mut()
            .filter(|(id, _)| selected.is_none_or(|selected| selected == **id))
        {
            config.is_paused = call.has_flag("is_paused");
        }
        Ok(())
    })?;
    Ok(Value::Null)
}

/// Registers `directory`, to which the working directory was moved.
pub(super) fn relocate_directory(call: &Call) -> ApiResult {
    let repository = call.get_repository()?;
    let workdir = Workdir::open(
        &repository,
        Path::new(&super::setup::parse_directory(call)?),
    )?;
    repository.update_config(|config| {
        Ok(config
            .working_directory
            .replace(workdir.get_root().to_owned()))
    })?;
    Ok(Value::Null)
}

/// Makes the absent or empty `directory` the working directory, in place of a missing one. The daemon then writes the files.
pub(super) fn recreate_directory(call: &Call) -> ApiResult {
    let (repository, directory) = (call.get_repository()?, super::setup::parse_directory(call)?);
    if let Ok(Some(workdir)) = Workdir::open_configured(&repository) {
        return Err(ApiError::Refused(format!(
            "The directory {} is back.",
            workdir.get_root().display()
        )));
    }
    if fs::read_dir(&directory).is_ok_and(|mut entries| entries.next().is_some()) {
        return Err(ApiError::Refused(format!(
            "{} is not empty. Choose a new or empty directory.",
            directory.display()
        )));
    }
    check_location(&directory)?;
    let question =
        "does not exist. If it is on a removable drive, cancel and connect the drive. Create it?";
    confirm_creation(call, directory.parent().unwrap_or(&directory), question)?;
    Workdir::create(&repository, &directory)?;
    relocate_directory(call)
}

/// Returns whether another device would remain in the repository after this one leaves, and another admin. If none would,
/// it also counts the files that are not in the working directory.
pub(super) fn describe_departure(call: &Call) -> ApiResult {
    let (mut others, own_key) = (
        call.get_repository()?.list_members()?,
        call.device.get_key()?,
    );
    others.retain(|member| {
        !member.is_revoked && !member.is_recovery_key && member.key.signing != own_key.signing
    });
    let has_admin = others
        .iter()
        .any(|member| member.role == gannet::Role::Admin);
    let absent_count = match others.is_empty() {
        true => count_absent_files(&call.get_repository()?)?,
        false => 0,
    };
    Ok(
        json!({"has_other_member": !others.is_empty(), "has_other_admin": has_admin, "absent_count": absent_count}),
    )
}

fn count_absent_files(repository: &Repository) -> ApiResult<usize> {
    let (workdir, mut count) = (Workdir::open_configured(repository).unwrap_or_default(), 0);
    for entry in repository.get_tree()?.iter_files(None)? {
        let path = entry?.path;
        count += usize::from(
            workdir
                .as_ref()
                .is_none_or(|workdir| !workdir.get_root().join(path.as_str()).is_file()),
        );
    }
    Ok(count)
}

/// Leaves the repository. If work exists only here it asks, unless `is_forced` is set.
pub(super) fn leave_repository(call: &Call) -> ApiResult {
    let options = EvictOptions {
        trust_relay: true,
        ..EvictOptions::default()
    };
    match call.get_repository()?.leave(&options, call.has_flag("is_forced")) {
        Err(Error::UnsharedWork(_) | Error::Workdir(WorkdirError::OnlyCopy { .. })) => Err(ApiError::Question {
            text: "Some work has reached no relay. If you leave now, it stays on this device and nobody else gets it.".to_owned(),
            label: "Leave anyway",
            flag: "is_forced".into(),
        }),
        result => Ok(result.map(|_| Value::Null)?),
    }
}
