//! `remote add`, `remote set`, `remote remove` and `remote list`.

use anyhow::{Result, bail};
use gannet::RemoteUrl;
use gannet::{Error as DeviceError, RemoteConfig, Repository};
use gannet::{MemberState, Role};
use serde_json::json;

use crate::{
    arguments::{MeteringArguments, RemoteCommand},
    context::Context,
    error::CommandError,
    ui::{Ui, format_size},
};

pub fn run_remote_command(context: &mut Context, command: RemoteCommand) -> Result<()> {
    if let RemoteCommand::Announce { url, all: true } = &command {
        return announce_in_all(context, &url.parse()?);
    }
    if let RemoteCommand::Set { url: Some(url), .. } = &command {
        RemoteConfig::check_url(&url.parse()?)?;
    }
    if let RemoteCommand::Set {
        name, all: true, ..
    }
    | RemoteCommand::Remove { name, all: true } = &command
    {
        return change_in_all(context, name, &command);
    }
    let repository = context.get_target()?.repository;
    match command {
        RemoteCommand::Announce { url, .. } => {
            context.device.announce_relay(
                std::slice::from_ref(&repository),
                &parse_remote_url(&url, &repository)?,
            )?;
            context
                .ui
                .print_note("Members learn of it after `gannet sync`.");
        }
        RemoteCommand::Add {
            url,
            name,
            metering,
        } => {
            let url = parse_remote_url(&url, &repository)?;
            let other_address = repository.update_config(|config| {
                apply_metering(config.add_remote(&url, name.as_deref())?, &metering);
                let is_other_address =
                    |remote: &&RemoteConfig| remote.url.pin == url.pin && !remote.has_address(&url);
                Ok(config.remotes.iter().find(is_other_address).cloned())
            })?;
            if let Some(RemoteConfig { name, .. }) = other_address {
                context.ui.print_note(format_args!(
                    "Remote {name} is the same server at another address. If it has moved, run `gannet remote remove {name}`."
                ));
            }
        }
        RemoteCommand::Set {
            name,
            url,
            metering,
            ..
        } => {
            let url = url
                .map(|url| parse_remote_url(&url, &repository))
                .transpose()?;
            repository.update_config(|config| {
                let remote = config.remotes.iter_mut().find(|remote| remote.name == name);
                set_remote(
                    remote.ok_or(DeviceError::Local(gannet::LocalError::UnknownRemote {
                        name,
                    }))?,
                    url.as_ref(),
                    &metering,
                );
                Ok(())
            })?;
        }
        RemoteCommand::Remove { name, .. } => {
            let remote = repository.remove_remote(&name)?;
            context
                .ui
                .print_note(format_args!("Removed remote {}", remote.name));
        }
        RemoteCommand::List => {}
    }
    print_remotes(context.ui, &repository)
}

/// Applies `command` to the remote `name` of each repository that has it.
fn change_in_all(context: &mut Context, name: &str, command: &RemoteCommand) -> Result<()> {
    let (new_url, metering) = match command {
        RemoteCommand::Set { url, metering, .. } => (
            url.as_deref().map(str::parse::<RemoteUrl>).transpose()?,
            Some(metering),
        ),
        _ => (None, None),
    };
    let ids = context
        .device
        .update_remotes(name, |remotes, index| match metering {
            Some(metering) => set_remote(&mut remotes[index], new_url.as_ref(), metering),
            None => drop(remotes.remove(index)),
        })?;
    let ids = Vec::from_iter(ids.iter().map(ToString::to_string));
    Ok(
        (context.ui).print_result(json!({"repository_ids": ids}), |ui| {
            (ids.iter()).try_for_each(|id| {
                ui.print_line(format_args!("Changed the remotes of repository {id:.12}"))
            })
        })?,
    )
}

fn set_remote(remote: &mut RemoteConfig, url: Option<&RemoteUrl>, metering: &MeteringArguments) {
    if let Some(url) = url {
        let previous_token = (remote.url.token.take()).filter(|_| remote.url.pin == url.pin);
        remote.url = RemoteUrl {
            token: url.token.clone().or(previous_token),
            ..url.to_remote_url()
        };
        remote.former_https_ports.clear();
    }
    apply_metering(remote, metering);
}

/// Parses a remote URL, or a repository URL that names `repository`.
pub fn parse_remote_url(text: &str, repository: &Repository) -> Result<RemoteUrl> {
    let url: RemoteUrl = text.parse()?;
    if let Some(id) = url.repository.filter(|id| *id != repository.get_id()) {
        let message = format!(
            "the URL names repository {id}, but this is repository {}",
            repository.get_id()
        );
        bail!(CommandError::new(
            message,
            "join that repository with `gannet clone`, or leave the path out of the URL"
        ));
    }
    Ok(url)
}

fn apply_metering(remote: &mut RemoteConfig, metering: &MeteringArguments) {
    let resolve_limit = |new: Option<u64>, current| new.or(current).filter(|limit| *limit > 0);
    remote.operations_only = metering.operations_only.unwrap_or(remote.operations_only);
    remote.upload_limit = resolve_limit(metering.upload_limit, remote.upload_limit);
    remote.download_limit = resolve_limit(metering.download_limit, remote.download_limit);
    remote.daily_budget = resolve_limit(metering.daily_budget, remote.daily_budget);
}

fn print_remotes(ui: &mut Ui, repository: &Repository) -> Result<()> {
    let remotes = repository.get_config()?.remotes;
    let mut list = ui.start_list("remotes");
    for remote in remotes {
        let url = remote
            .url
            .to_repository_url(repository.get_id())
            .to_string();
        let limits = [
            remote
                .operations_only
                .then(|| "  [operations only]".to_owned()),
            remote
                .upload_limit
                .map(|limit| format!("  [upload {}/s]", format_size(limit))),
            remote
                .download_limit
                .map(|limit| format!("  [download {}/s]", format_size(limit))),
            remote
                .daily_budget
                .map(|budget| format!("  [budget {} a day]", format_size(budget))),
        ];
        let build_json = || {
            json!({
                "name": remote.name,
                "url": url,
                "operations_only": remote.operations_only,
                "upload_limit": remote.upload_limit,
                "download_limit": remote.download_limit,
                "daily_budget": remote.daily_budget,
            })
        };
        let limits: String = limits.into_iter().flatten().collect();
        list.print_item(build_json, |ui| {
            ui.print_line(format_args!("{}  {url}{limits}", remote.name))
        })?;
    }
    Ok(list.finish()?)
}

fn announce_in_all(context: &mut Context, url: &RemoteUrl) -> Result<()> {
    let mut repositories = Vec::new();
    for repository in context.device.list_repositories()? {
        match repository.get_member_state()? {
            MemberState::Member {
                role: Role::Admin, ..
            } => repositories.push(repository),
            _ => context.ui.print_warning(format_args!(
                "skipped {}, where this device is no admin",
                repository.get_config()?.name
            )),
        }
    }
    context.device.announce_relay(&repositories, url)?;
    let ids = Vec::from_iter(
        repositories
            .iter()
            .map(|repository| repository.get_id().to_string()),
    );
    context
        .ui
        .print_note("Members learn of it after `gannet sync --all`.");
    Ok(context
        .ui
        .print_result(json!({"repository_ids": ids}), |ui| {
            ids.iter()
                .try_for_each(|id| ui.print_line(format_args!("Announced in repository {id:.12}")))
        })?)
}
