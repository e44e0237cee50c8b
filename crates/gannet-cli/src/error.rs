//! Turns errors into a message, a next step and an exit status.

use std::process::ExitCode;

use gannet::AdmissionError;
use gannet::{
    Error as DeviceError, LocalError, StoreError,
    invitation::InvitationError,
    network::{ExchangeError, NetworkError, Refusal, RepositoryError, SyncProblem},
    organization::OrganizationError,
    workdir::WorkdirError,
};
use gannet_relay::RelayError;

use crate::{
    apply_input::InputError,
    ui::{FAILURE, HINT, JsonError, Ui, print_json_error},
};

const EXIT_ERROR: u8 = 1;
const EXIT_INCOMPLETE: u8 = 3;

/// A failure that the command line detects itself.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct CommandError {
    message: String,
    hint: String,
    is_retryable: bool,
}

impl CommandError {
    pub fn new(message: impl Into<String>, hint: impl Into<String>) -> Self {
        Self {
            message: message.into(),
            hint: hint.into(),
            is_retryable: false,
        }
    }

    /// Marks the command as incomplete and safe to retry, or not.
    pub fn with_retryable(self, is_retryable: bool) -> Self {
        Self {
            is_retryable,
            ..self
        }
    }
}

/// Independent failures of one command: each has a message that names its next step, and whether it is retryable.
#[derive(Debug, thiserror::Error)]
#[error("{} problems", .0.len())]
pub struct Problems(pub Vec<(String, bool)>);

/// Prints the cause chain and the next step, and returns the exit status.
pub fn report_error(ui: &mut Ui, error: anyhow::Error) -> ExitCode {
    if ui.is_stdout_closed() {
        return ExitCode::SUCCESS;
    }
    if let Some(Problems(problems)) = error.downcast_ref() {
        return print_failures(ui, problems, "failed", None);
    }
    let message = format!("{error:#}");
    let error = match downcast_device_error(error) {
        Ok(error) => {
            let (code, hint) = (get_error_code(&error), find_device_hint(&error));
            return print_failures(ui, &[(message, error.is_retryable())], code, hint);
        }
        Err(error) => error,
    };
    let command_error = error.downcast_ref::<CommandError>();
    let is_retryable = command_error.is_some_and(|error| error.is_retryable);
    let hint = command_error.map(|error| error.hint.as_str());
    let code = match error.is::<InputError>() || error.is::<gannet::ParseKeyError>() {
        true => "invalid_input",
        false => "failed",
    };
    let hint = hint.or_else(|| find_input_hint(&error));
    print_failures(ui, &[(message, is_retryable)], code, hint)
}

/// Returns the error of any layer of the library that `error` holds, or else `error`.
fn downcast_device_error(error: anyhow::Error) -> anyhow::Result<DeviceError> {
    match error.downcast() {
        Ok(gannet_daemon::DaemonError::Device(error)) => Ok(error),
        Ok(error) => Err(error.into()),
        Err(error) => (error.downcast())
            .or_else(|error| error.downcast::<WorkdirError>().map(Into::into))
            .or_else(|error| error.downcast::<LocalError>().map(Into::into)),
    }
}

/// Prints the help text or the usage error, with `--json` also as an object, and exits.
pub fn exit_with_usage(error: &clap::Error) -> ! {
    let mut options = std::env::args_os().take_while(|argument| argument != "--");
    if error.use_stderr() && options.any(|argument| argument == "--json") {
        let text = error.to_string();
        let message = text
            .split("\n\n")
            .next()
            .unwrap_or_default()
            .trim_start_matches("error: ");
        // The error also goes to stderr.
        let _ = print_json_error(JsonError {
            code: "usage",
            message,
            hint: None,
        });
    }
    error.exit()
}

/// Prints `failures`, each a message and whether it is retryable. `code` applies unless all are.
fn print_failures(
    ui: &mut Ui,
    failures: &[(String, bool)],
    code: &'static str,
    hint: Option<&str>,
) -> ExitCode {
    let mut messages = Vec::new();
    for (message, is_retryable) in failures {
        let label = if *is_retryable { "incomplete" } else { "error" };
        let message = ui.add_repository_names(message);
        ui.print_diagnostic(FAILURE, format_args!("{label}: {message}"));
        messages.push(message);
    }
    if let Some(hint) = hint {
        ui.print_diagnostic(HINT, format_args!("hint: {hint}"));
    }
    let (code, exit_status) = match failures.iter().all(|(_, is_retryable)| *is_retryable) {
        true => ("incomplete", EXIT_INCOMPLETE),
        false => (code, EXIT_ERROR),
    };
    // The error has gone to stderr.
    let _ = ui.finish(Some(JsonError {
        code,
        message: &messages.join("\n"),
        hint,
    }));
    ExitCode::from(exit_status)
}

fn get_error_code(error: &DeviceError) -> &'static str {
    use DeviceError::{Path, *};
    use gannet::{ModelError::*, state::StateError};
    match error {
        _ if error.is_damage() => "damaged",
        Local(LocalError::Io { .. }) | Store(_) => "storage",
        Local(LocalError::UnknownRepository { .. })
        | Local(LocalError::UnknownRemote { .. })
        | Model(UnknownMember { .. } | NoMatchingMember { .. } | UnknownOperation { .. })
        | Workdir(
            WorkdirError::NoSuchFile { .. }
            | WorkdirError::NotRestored { .. }
            | WorkdirError::MissingMarker { .. },
        ) => "not_found",
        Model(
            InsufficientRole { .. }
            | NotMember { .. }
            | Revoked { .. }
            | CannotRemove { .. }
            | CannotWiden { .. },
        ) => "not_permitted",
        State(StateError::NotOwnTag { .. }) => "not_permitted",
        Path(_)
        | State(
            StateError::Unknown { .. }
            | StateError::InvalidName { .. }
            | StateError::InvalidTarget { .. },
        )
        | Model(InvalidOperationPrefix { .. })
        | Workdir(WorkdirError::InvalidPattern { .. }) => "invalid_input",
        _ => "failed",
    }
}

const MISSING_DIRECTORY_HINT: &str = "if it was moved, run `gannet sync` in it; if it was deleted, run `gannet leave --repository NAME`";
const LISTEN_HINT: &str = "choose another --listen address; port 0 picks a free port";
const KEY_HINT: &str = "run `gannet id` on that device and copy the whole key";
pub const APPLY_HINT: &str = "nothing was appended; correct the line and send all of the input again (see `gannet apply --help`)";

fn find_input_hint(error: &anyhow::Error) -> Option<&'static str> {
    if error.is::<InputError>() {
        Some(APPLY_HINT)
    } else if error.is::<gannet::ParseKeyError>() {
        Some(KEY_HINT)
    } else if let Some(RelayError::Listen(_)) = error.downcast_ref() {
        Some(LISTEN_HINT)
    } else if let Some(RelayError::Store(StoreError::Damaged { .. })) = error.downcast_ref() {
        Some("restart the relay with --repair")
    } else {
        None
    }
}

/// Returns the next step for the problems whose own message names none.
pub fn find_sync_hint(problem: &SyncProblem) -> Option<&'static str> {
    Some(match problem {
        SyncProblem::Local { source, .. } => return find_device_hint(source),
        SyncProblem::Repository { error, .. } => get_repository_hint(error),
        SyncProblem::FilesWithoutSpace { .. } => "`gannet status` lists them",
        SyncProblem::FilesBlocked { .. } => "`gannet status` has the reasons",
        SyncProblem::NoRemote { .. } => "add one with `gannet remote add URL`",
        _ => return None,
    })
}

fn get_repository_hint(error: &RepositoryError) -> &'static str {
    match error {
        RepositoryError::WrongToken => {
            "run `gannet remote add` with the URL and token that the relay prints"
        }
        RepositoryError::Exchange(ExchangeError::Refused(Refusal::UnknownRepository)) => {
            "a relay gets it when a member syncs with the URL and token that the relay prints, and a peer with `gannet clone`"
        }
        RepositoryError::Exchange(ExchangeError::Refused(Refusal::NotMember)) => {
            "a member must run `gannet member add` with the key from `gannet id`, and then sync"
        }
        RepositoryError::Exchange(ExchangeError::Refused(Refusal::Revoked)) => {
            "nothing was deleted here; ask an admin to add this device again"
        }
        RepositoryError::Exchange(ExchangeError::Refused(Refusal::QuotaExceeded)) => {
            "the work stays on this device until the relay's operator raises the quota"
        }
        RepositoryError::RemoteNotMember | RepositoryError::RemoteRevoked => {
            "add it with `gannet member add`, or drop it with `gannet remote remove`"
        }
        RepositoryError::Exchange(ExchangeError::Storage(_)) => "run `gannet verify --repair`",
        RepositoryError::Exchange(_) => "sync again later, or with another remote",
    }
}

/// Returns the next step for the errors whose own message names none.
pub fn find_device_hint(error: &DeviceError) -> Option<&'static str> {
    use DeviceError::{Admission, Path, *};
    use gannet::ModelError::*;
    Some(match error {
        Local(LocalError::Io { .. }) => {
            "check that the path exists, that you may use it and that its disk has space"
        }
        Network(NetworkError::Listen(_)) => LISTEN_HINT,
        Network(NetworkError::MissingRepository { .. }) => {
            "use the URL that `gannet init` or `gannet remote list` prints"
        }
        Network(NetworkError::AlreadyCloned { .. }) => "run `gannet sync` there",
        Workdir(WorkdirError::DiskFull { .. }) => "free some and sync again, or use `gannet evict`",
        Workdir(WorkdirError::ContentPending { .. }) => "run `gannet sync` to fetch it",
        Workdir(WorkdirError::ContentNotSelected { .. }) => {
            "run `gannet pin` with its path, then `gannet sync`"
        }
        Workdir(WorkdirError::NoSuchFile { .. }) => "`gannet ls` lists the files",
        Workdir(WorkdirError::NotRestored { .. }) => {
            "`gannet log PATH` lists its versions, and `gannet restore PATH --at OPERATION` returns one that is not erased"
        }
        Workdir(WorkdirError::NoConflict { .. }) => "`gannet conflicts` lists those that do",
        Workdir(WorkdirError::MissingMarker { .. }) => MISSING_DIRECTORY_HINT,
        Workdir(WorkdirError::AlreadyUsed { .. }) => {
            "run `gannet status` in it, or choose another directory"
        }
        Workdir(WorkdirError::NotMerged { reason, .. }) if !reason.get_conflicts().is_empty() => {
            "repeat it with `--choose ID=NUMBER` for each, or `--prefer MEMBER`; every other edit is kept"
        }
        Workdir(WorkdirError::NotMerged { .. }) => {
            "edit the file, then run `gannet resolve PATH`; or keep a copy with --keep"
        }
        Workdir(WorkdirError::MassDeletion { .. }) => {
            "`gannet status` lists them and shows how to confirm exactly those, `gannet commit --allow-mass-deletion` confirms whatever is missing, and `gannet restore .` brings them back"
        }
        error if error.is_damage() => "run `gannet verify --repair`",
        Local(LocalError::LockTimeout { .. }) => "retry when that command has ended",
        Local(LocalError::InvalidSecretFile { .. }) => {
            "restore the file from a backup, or use a new --home and have its key added as a member"
        }
        Local(LocalError::InvalidRegistry { .. }) => "correct the file or restore it from a backup",
        Local(LocalError::UnknownRepository { .. }) => {
            "`gannet repositories` lists this device's repositories"
        }
        Local(LocalError::AlreadyJoined { .. }) => {
            "run `gannet sync` in it; `gannet repositories` shows where it is"
        }
        Local(LocalError::UnknownRemote { .. }) => "`gannet remote list` lists the remotes",
        Local(LocalError::DuplicateRemote { .. }) => {
            "choose another --name, or run `gannet remote remove` first"
        }
        Model(NoHistory { .. }) => "run `gannet sync` to finish the clone",
        Model(InsufficientRole { .. }) => {
            "ask an admin to run `gannet member add KEY --role ROLE` with the key from `gannet id`; until then, edits here stay uncommitted"
        }
        Model(NotMember { .. }) | Model(Revoked { .. }) => {
            "ask an admin to run `gannet member add` with the key from `gannet id`, then sync both devices"
        }
        Model(InvalidAgreementKey { .. }) | Admission(AdmissionError::InvalidKey(_)) => KEY_HINT,
        Model(RecoveryKeyIsDeviceKey) => "create one with `gannet --home OFFLINE_DIR id`",
        Invitation(InvitationError::Malformed) => "copy the whole link again",
        Invitation(InvitationError::NoRemote { .. }) => "add a relay with `gannet remote add URL`",
        Invitation(InvitationError::OtherInvitee { .. }) => {
            "pass the link on; --force uses it up, and gives this device its name and role"
        }
        Invitation(InvitationError::Closed) => "ask for a new one from `gannet invite create`",
        Organization(OrganizationError::NotUnique { .. }) => {
            "run `gannet organization create`, or choose one with --organization NAME"
        }
        Organization(OrganizationError::CannotAdopt) => {
            "add --recovery-home DIR with the repository's recovery key; if it has none, run the command on its creator's device"
        }
        Organization(OrganizationError::InvalidRow { .. }) => {
            "nothing was changed; see `gannet organization import --help`"
        }
        Model(AmbiguousMember { .. }) => "give the key from `gannet member list`",
        Model(UnknownMember { .. } | NoMatchingMember { .. }) => {
            "`gannet member list` lists the members"
        }
        Model(AlreadyRemoved { .. }) => {
            "to put its later operations into effect, add --widen-cutoff"
        }
        Model(CannotRemove { .. }) | Model(CannotWiden { .. }) => {
            "run the command on a higher-ranked device, or add --recovery-home DIR"
        }
        Path(_) => "give a path inside the repository; `gannet ls` lists the files",
        Model(InvalidOperationPrefix { .. }) | Model(UnknownOperation { .. }) => {
            "`gannet log` lists the operations"
        }
        _ => return None,
    })
}
