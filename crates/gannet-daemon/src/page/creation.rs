//! Creates a repository after checking its directory and its relay.

use std::{env, fs, path::Path, time::Duration};

use gannet::{
    Error, InitOptions, RemoteConfig, Repository, RepositoryConfig,
    network::{SyncOptions, SyncProblem},
    workdir::Workdir,
};

use super::{
    api::{ApiError, ApiResult, Call},
    errors::describe_sync_problem,
};

const RELAY_CHECK_TIMEOUT: Duration = Duration::from_secs(15);
/// More than the state of an empty working directory takes.
const PROBE_BYTES: usize = 128 << 10;

/// Refuses a `directory` that must not be shared, and asks about one that is probably a mistake.
pub(super) fn check_directory(call: &Call, directory: &Path) -> ApiResult<()> {
    let name = directory.display();
    // One click would otherwise publish the user's keys and mail.
    let home = env::home_dir().map(|home| gannet_platform::canonicalize(&home).unwrap_or(home));
    if home.is_some_and(|home| home.starts_with(directory)) {
        return Err(ApiError::Refused(format!(
            "{name} contains all your files. Choose a directory inside it."
        )));
    }
    call.device.remove_unused_marker(directory)?;
    check_location(directory)?;
    let configs = call.device.get_registry().load()?;
    let mut roots = configs
        .values()
        .filter_map(|config| config.working_directory.as_ref());
    if let Some(root) = roots.find(|root| root.starts_with(directory)) {
        return Err(ApiError::Refused(format!(
            "{name} contains the repository in {}. Choose another directory.",
            root.display()
        )));
    }
    confirm_creation(
        call,
        directory,
        "does not exist. Create it, and start with no files?",
    )
}

/// Asks `question`, which follows the name of `directory`, unless that exists.
pub(super) fn confirm_creation(call: &Call, directory: &Path, question: &str) -> ApiResult<()> {
    if !directory.exists() && !call.has_flag("creates_directory") {
        return Err(ApiError::Question {
            text: format!("{} {question}", directory.display()),
            label: "Create the directory",
            flag: "creates_directory".into(),
        });
    }
    Ok(())
}

/// Refuses a `directory`, which need not exist, that is inside a repository or in which no file can be written.
/// It runs before anything reaches a relay, which cannot be undone.
pub(super) fn check_location(directory: &Path) -> ApiResult<()> {
    let find_ancestor = |is_match: fn(&Path) -> bool| {
        (directory.ancestors().find(|path| is_match(path))).unwrap_or(directory)
    };
    if let Some((root, _)) = Workdir::find_root(find_ancestor(Path::is_dir))? {
        return Err(ApiError::Refused(format!(
            "{} is already synced with the repository in {}, whose members would stop getting its files. Choose a directory outside it.",
            directory.display(),
            root.display()
        )));
    }
    let state_path = directory.join(gannet::STATE_DIRECTORY_NAME);
    if (state_path.symlink_metadata()).is_ok_and(|metadata| !metadata.is_dir()) {
        return Err(ApiError::Refused(format!(
            "{} is not a directory, and Gannet needs that name. Rename it, or choose another directory.",
            state_path.display()
        )));
    }
    let probe = find_ancestor(|path| path.symlink_metadata().is_ok())
        .join(format!(".gannet-probe-{:016x}", rand::random::<u64>()));
    let result = fs::create_dir(&probe).and_then(|()| {
        let result = fs::write(probe.join("probe"), [0; PROBE_BYTES]);
        fs::remove_dir_all(&probe).and(result)
    });
    Ok(result.map_err(Error::from_io("write", directory))?)
}

/// Creates the repository of `options`, and has its relay accept it. It is not registered yet, so a refusal or a stop
/// of the daemon leaves nothing.
pub(super) fn create_checked_repository(
    call: &Call,
    options: &InitOptions,
) -> ApiResult<Repository> {
    let repository = call.device.create_unregistered_repository(options)?;
    check_relay(call, &repository, &options.remotes)?;
    Ok(repository)
}

/// Registers `repository`, with `directory` as its working directory.
pub(super) fn register_repository(
    repository: &Repository,
    options: &InitOptions,
    directory: &Path,
) -> ApiResult<()> {
    Workdir::create(repository, directory)?;
    let config = RepositoryConfig {
        name: options.name.clone(),
        working_directory: Some(directory.to_owned()),
        remotes: options.remotes.clone(),
        ..RepositoryConfig::default()
    };
    repository
        .get_device()
        .join_repository(repository.get_id(), config)?;
    Ok(())
}

fn check_relay(call: &Call, repository: &Repository, remotes: &[RemoteConfig]) -> ApiResult<()> {
    if call.has_flag("is_offline") {
        return Ok(());
    }
    let options = SyncOptions {
        timeout: Some(RELAY_CHECK_TIMEOUT),
        ..SyncOptions::default()
    };
    let report = (call.device).exchange_history(repository.get_id(), remotes, &options)?;
    match report.problems.first() {
        None => Ok(()),
        Some(problem @ SyncProblem::Connection { error, .. }) if error.is_retryable() => {
            Err(ApiError::Question {
                text: format!(
                    "{} If you are only offline, the files are sent when it answers.",
                    describe_sync_problem(problem)
                ),
                label: "Create anyway",
                flag: "is_offline".into(),
            })
        }
        Some(problem) => Err(ApiError::Refused(describe_sync_problem(problem))),
    }
}
