//! Creating and joining repositories.

use std::{
    collections::BTreeMap,
    env, fs,
    path::{Path, PathBuf},
};

use gannet::{
    Error, InitOptions, RemoteConfig,
    invitation::{self, InvitationError, JoinOptions},
    network::{SyncOptions, SyncProblem},
    status::to_sort_key,
};
use serde_json::json;

use super::{
    api::{ApiError, ApiResult, Call},
    creation::{
        check_directory, check_location, confirm_creation, create_checked_repository,
        register_repository,
    },
    errors::describe_sync_problem,
    recovery_key::{RecoveryKey, read_recovery_secret},
};

const MAX_LISTED_DIRECTORIES: usize = 500;

pub(super) fn get_defaults(call: &Call) -> ApiResult {
    Ok(json!({
        "device_name": call.device.get_name()?,
        "member_name": env::var("USER").unwrap_or_default(),
        "directory": call.device.find_join_directory()?.or_else(env::home_dir).map(|path| path.display().to_string()),
        "relays": Vec::from_iter(list_known_relays(call)?.into_keys()),
    }))
}

/// Lists the visible subdirectories of `directory`, or of its nearest ancestor that exists.
pub(super) fn list_local_directories(call: &Call) -> ApiResult {
    let directory = parse_directory(call)?;
    let directory = directory
        .ancestors()
        .find(|path| path.is_dir())
        .unwrap_or(&directory);
    let entries = fs::read_dir(directory)
        .map_err(Error::from_io("list", directory))?
        .flatten();
    let mut names = Vec::from_iter(
        entries
            .filter(|entry| {
                entry
                    .file_type()
                    .is_ok_and(|kind| kind.is_dir() || (kind.is_symlink() && entry.path().is_dir()))
            })
            .filter_map(|entry| entry.file_name().into_string().ok())
            .filter(|name| !name.starts_with('.')),
    );
    names.sort_by_cached_key(|name| to_sort_key(name));
    let children = names
        .iter()
        .take(MAX_LISTED_DIRECTORIES)
        .map(|name| json!({"name": name, "path": directory.join(name).to_str()}));
    Ok(
        json!({"parent": directory.parent().and_then(Path::to_str), "children": Vec::from_iter(children)}),
    )
}

pub(super) fn create_repository(call: &Call) -> ApiResult {
    // A request that is submitted again must find the repository of the first, before it reaches a relay.
    static CREATION: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
    let _guard = CREATION.lock();
    let directory = parse_directory(call)?;
    check_directory(call, &directory)?;
    let remote = match call.parse_optional("relay_address")? {
        Some(url) => Some(RemoteConfig::new(&url)),
        None => list_known_relays(call)?.remove(call.get_text("known_relay")),
    };
    let device_name = parse_device_name(call)?;
    let recovery_key = RecoveryKey::prepare(call, &directory)?;
    let options = InitOptions {
        name: directory
            .file_name()
            .unwrap_or_default()
            .display()
            .to_string(),
        device_name: call.get_text("member_name").to_owned(),
        recovery_key: recovery_key.get_key(),
        working_directory: None,
        remotes: Vec::from_iter(remote),
    };
    let repository = create_checked_repository(call, &options)?;
    // Nothing is written before the relay has accepted the repository, so a refusal leaves nothing.
    recovery_key.store()?;
    if let Some(name) = device_name {
        call.device.set_name(&name)?;
    }
    register_repository(&repository, &options, &directory)?;
    Ok(json!({"repository_id": repository.get_id().to_string()}))
}

/// Returns once the histories are here. The daemon then fetches the content.
pub(super) fn join_repositories(call: &Call) -> ApiResult {
    let invitation = call.get_text("invitation").parse().map_err(Error::from)?;
    run_join(call, |options| {
        invitation::join(call.device, &invitation, options, &|_| {})
    })
}

/// Joins the repositories of the key in `recovery_directory` as an admin.
pub(super) fn recover_repositories(call: &Call) -> ApiResult {
    let (secret, url) = (read_recovery_secret(call)?, call.parse("relay_address")?);
    let result = run_join(call, |options| {
        invitation::recover(call.device, &secret, &url, options, &|_| {})
    })?;
    match result["repository_count"] == 0 {
        true => Err(ApiError::Refused(
            "That relay has no repository with this recovery key.".to_owned(),
        )),
        false => Ok(result),
    }
}

/// Returns the parameter `device_name` if it changes the name of this device.
fn parse_device_name(call: &Call) -> ApiResult<Option<String>> {
    let name = call.get_text("device_name");
    gannet::check_name(name).map_err(Error::from)?;
    Ok((!name.is_empty() && name != call.device.get_name()?).then(|| name.to_owned()))
}

fn run_join(
    call: &Call,
    join: impl FnOnce(&JoinOptions) -> gannet::Result<invitation::JoinReport>,
) -> ApiResult {
    let directory = parse_directory(call)?;
    check_location(&directory)?;
    let question =
        "does not exist. If it is on a removable drive, cancel and connect the drive. Create it?";
    confirm_creation(call, &directory, question)?;
    let options = JoinOptions {
        new_device_name: parse_device_name(call)?,
        accepts_other_invitee: call.has_flag("accepts_other_invitee"),
        fetches_content_later: !call.has_parameter("chooses_content"),
        adopts_files: call.has_parameter("adopts_files"),
        parent_directory: Some(directory),
        device_name: call.get_text("member_name").to_owned(),
        sync: SyncOptions {
            no_content: true,
            ..SyncOptions::default()
        },
    };
    let report = join(&options)?;
    crate::request_sync(call.device)?;
    match report.sync.problems.iter().find(|problem| {
        !matches!(
            problem,
            SyncProblem::FilesPending { .. } | SyncProblem::FilesWithoutSpace { .. }
        )
    }) {
        Some(SyncProblem::Local {
            source: Error::Invitation(InvitationError::OtherInvitee { name, role }),
            ..
        }) => {
            let invitee = if name.is_empty() {
                "a new member"
            } else {
                name
            };
            Err(ApiError::Question {
                text: format!(
                    "You are already a member, and this link invites {invitee} as {role}. If you use it, it stops working for anyone else, and this device gets its name and role."
                ),
                label: "Use it anyway",
                flag: "accepts_other_invitee".into(),
            })
        }
        Some(problem) => Err(ApiError::Refused(match report.repositories.len() {
            0 => describe_sync_problem(problem),
            count => format!(
                "This device has joined {count} {}, but the join is not complete. {} Repeat it to continue.",
                if count == 1 {
                    "repository"
                } else {
                    "repositories"
                },
                describe_sync_problem(problem)
            ),
        })),
        None => {
            let own_key = call.device.get_key()?.signing;
            let members = report
                .repositories
                .first()
                .map(gannet::Repository::list_members)
                .transpose()?;
            let member = members
                .iter()
                .flatten()
                .find(|member| member.key.signing == own_key);
            let ids =
                (report.repositories.iter()).map(|repository| repository.get_id().to_string());
            Ok(json!({
                "repository_count": report.repositories.len(),
                "repository_ids": Vec::from_iter(ids),
                "member_name": member.map(|member| &member.name),
            }))
        }
    }
}

/// Returns the parameter `directory` as an absolute path without symbolic links. It need not exist.
pub(super) fn parse_directory(call: &Call) -> ApiResult<PathBuf> {
    parse_path(call, "directory")
}

pub(super) fn parse_path(call: &Call, name: &str) -> ApiResult<PathBuf> {
    let path = Path::new(call.get_text(name));
    let path = (path.strip_prefix("~").ok().zip(env::home_dir()))
        .map_or_else(|| path.to_owned(), |(rest, home)| home.join(rest));
    match path.is_absolute() {
        true => Ok(gannet::workdir::resolve_directory(&path)),
        false => Err(ApiError::Refused(format!(
            "The directory {path:?} is not an absolute path."
        ))),
    }
}

/// Returns the relays on which this device may create a repository, by address.
fn list_known_relays(call: &Call) -> ApiResult<BTreeMap<String, RemoteConfig>> {
    let configs = call.device.get_registry().load()?;
    let remotes = configs
        .values()
        .flat_map(|config| &config.remotes)
        .filter(|remote| remote.url.token.is_some());
    Ok(remotes
        .map(|remote| {
            (
                remote.url.format_authority(),
                RemoteConfig {
                    has_reported_removal: false,
                    ..remote.clone()
                },
            )
        })
        .collect())
}
