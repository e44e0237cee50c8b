//! Creating and joining repositories.

use std::{
    collections::BTreeMap,
    env, fs,
    path::{Path, PathBuf},
};

use gannet::{
    Error, InitOptions, RemoteConfig,
    invitation::{self, JoinOptions},
    network::{SyncOptions, SyncProblem},
    status::to_sort_key,
};
use serde_json::json;

use super::{
    api::{ApiError, ApiResult, Call},
    creation::{check_directory, check_location, create_checked_repository},
    errors::describe_sync_problem,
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
    name_device(call)?;
    let options = InitOptions {
        name: directory
            .file_name()
            .unwrap_or_default()
            .display()
            .to_string(),
        device_name: call.get_text("member_name").to_owned(),
        recovery_key: create_recovery_key(call, &directory)?,
        working_directory: None,
        remotes: Vec::from_iter(remote),
    };
    let repository = create_checked_repository(call, &options, &directory)?;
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

pub(super) fn read_recovery_secret(call: &Call) -> ApiResult<gannet::DeviceSecret> {
    let directory = parse_path(call, "recovery_directory")?;
    Ok(gannet::read_secret_file(
        &directory.join(gannet::KEY_FILE_NAME),
    )?)
}

/// Returns the key in `recovery_directory`, which it creates if there is none, or else the key `recovery_key`.
fn create_recovery_key(
    call: &Call,
    working_directory: &Path,
) -> ApiResult<Option<gannet::DeviceKey>> {
    if call.get_text("recovery_directory").is_empty() {
        return call.parse_optional("recovery_key");
    }
    let directory = parse_path(call, "recovery_directory")?;
    let ancestor = directory
        .ancestors()
        .find(|path| path.exists())
        .unwrap_or(&directory);
    if directory.starts_with(working_directory)
        || gannet::workdir::Workdir::find_root(ancestor)?.is_some()
    {
        return Err(ApiError::Refused(format!(
            "{} is synced, and the recovery key must stay private. Choose a directory on a removable drive.",
            directory.display()
        )));
    }
    if let Some(parent) = directory.parent().filter(|parent| !parent.exists())
        && !call.has_flag("creates_recovery_directory")
    {
        return Err(ApiError::Question {
            text: format!(
                "{} does not exist. If it is on a removable drive, cancel, connect the drive and check the name. Create it in {}?",
                parent.display(),
                ancestor.display()
            ),
            label: "Create the directories",
            flag: "creates_recovery_directory".into(),
        });
    }
    Ok(Some(gannet::Device::open(directory)?.get_key()?))
}

fn name_device(call: &Call) -> ApiResult<()> {
    let name = call.get_text("device_name");
    if !name.is_empty() && name != call.device.get_name()? {
        call.device.set_name(name)?;
    }
    Ok(())
}

fn run_join(
    call: &Call,
    join: impl FnOnce(&JoinOptions) -> gannet::Result<invitation::JoinReport>,
) -> ApiResult {
    let directory = parse_directory(call)?;
    check_location(&directory)?;
    name_device(call)?;
    let options = JoinOptions {
        parent_directory: Some(directory),
        device_name: call.get_text("member_name").to_owned(),
        sync: SyncOptions {
            no_content: true,
            ..SyncOptions::default()
        },
    };
    let earlier = call.device.get_registry().load()?;
    let report = join(&options)?;
    for repository in report
        .repositories
        .iter()
        .filter(|repository| !earlier.contains_key(&repository.get_id()))
    {
        repository.manage_files().set_content_deferred(false)?;
    }
    crate::request_sync(call.device)?;
    match report.sync.problems.iter().find(|problem| {
        !matches!(
            problem,
            SyncProblem::FilesPending { .. } | SyncProblem::FilesWithoutSpace { .. }
        )
    }) {
        Some(problem) => Err(ApiError::Refused(describe_sync_problem(problem))),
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
            Ok(
                json!({"repository_count": report.repositories.len(), "member_name": member.map(|member| &member.name)}),
            )
        }
    }
}

/// Returns the parameter `directory` as an absolute path without symbolic links. It need not exist.
pub(super) fn parse_directory(call: &Call) -> ApiResult<PathBuf> {
    parse_path(call, "directory")
}

fn parse_path(call: &Call, name: &str) -> ApiResult<PathBuf> {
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
