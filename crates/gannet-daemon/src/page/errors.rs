//! The page's words for the library's errors. Each message has a next step and names no command.

use std::{io, path::Path};

use gannet::{
    Error, ModelError, StoreError, format_causes,
    invitation::InvitationError,
    network::{NetworkError, SyncProblem},
    state::StateError,
    workdir::WorkdirError,
};

pub(super) const NOT_MEMBER_MESSAGE: &str =
    "This device is not a member of the repository. Ask an admin for a new invitation.";

const DISK_FULL: &str =
    "The disk is full. Use “Free space” under Files, or delete other files, and try again.";
const BUSY: &str = "Gannet is busy with this repository. Try again in a minute.";
const OUTDATED: &str = "This needs a newer Gannet. Install the latest one and try again.";

pub(crate) fn describe_error(error: &Error) -> String {
    let message = match error {
        error if error.is_damage() => Some("Gannet's data on this device is damaged. The files in your directory are not affected. Ask your administrator to repair it.".to_owned()),
        Error::Local(gannet::LocalError::Io { path, source, .. }) => describe_io_error(path, source),
        Error::Store(StoreError::Io { path, cause, .. }) => describe_io_error(path, cause),
        Error::Store(StoreError::DiskFull { .. } | StoreError::ReserveReached { .. }) => Some(DISK_FULL.to_owned()),
        Error::Local(gannet::LocalError::LockTimeout { .. }) => Some(BUSY.to_owned()),
        Error::Local(gannet::LocalError::InvalidSecretFile { .. }) => Some("That directory has no valid recovery key. Choose the one that you named when you created the repository.".to_owned()),
        Error::Local(gannet::LocalError::AlreadyJoined { .. }) | Error::Network(NetworkError::AlreadyCloned { .. }) => Some("This device already has that repository. Find it under “All repositories”.".to_owned()),
        Error::Network(NetworkError::DirectoryNotEmpty { path }) => Some(format!("{} has other files in it. Choose another directory.", path.display())),
        Error::Local(gannet::LocalError::UnknownRemote { name }) => Some(format!("The relay {name} was removed from this repository. Add it again under Settings.")),
        Error::Local(gannet::LocalError::DuplicateRemote { name }) => Some(format!("Another relay has the address {name}. Remove that one first.")),
        Error::Workdir(error) => describe_workdir_error(error),
        Error::Invitation(error) => describe_invitation_error(error),
        Error::Model(error) => describe_model_error(error),
        Error::State(StateError::Unreadable) => Some("Some changes of that state cannot be read yet. Try again after the next sync.".to_owned()),
        Error::State(StateError::Absent { paths, .. }) => Some(format!("The content of {} files has not arrived. Try again when a relay is connected.", paths.len())),
        Error::State(error) => Some(format!("That did not work: {error}.")),
        _ => None,
    };
    message.unwrap_or_else(|| describe_unexpected_cause(&format_causes(error)))
}

pub(super) fn describe_sync_problem(problem: &SyncProblem) -> String {
    match problem {
        SyncProblem::Local { source, .. } => describe_error(source),
        SyncProblem::Connection { remote, error } if error.is_retryable() => {
            format!("The relay {remote} does not answer. Check its address and your connection.")
        }
        SyncProblem::Connection { remote, error } => {
            format!(
                "Gannet cannot connect to the relay {remote} ({error}). Check the address with its operator, and your proxy's settings."
            )
        }
        SyncProblem::Repository { remote, error, .. } => {
            format!(
                "The relay {remote} refuses this repository ({error}). Ask its operator for the complete address."
            )
        }
        problem => describe_unexpected_cause(&problem.to_string()),
    }
}

fn describe_unexpected_cause(cause: &str) -> String {
    format!("That did not work: {cause}. Try again, and tell your administrator if it continues.")
}

fn describe_io_error(path: &Path, error: &io::Error) -> Option<String> {
    use io::ErrorKind::*;
    let path = path.display();
    Some(match error.kind() {
        PermissionDenied => format!(
            "You have no permission to use {path}. Change its permissions, or choose another directory."
        ),
        ReadOnlyFilesystem => format!(
            "{path} is on a read-only drive. Unlock the drive, or choose another directory."
        ),
        NotFound => {
            format!("{path} does not exist. Check its name, and that its drive is connected.")
        }
        NotADirectory | AlreadyExists => {
            format!("A file is in the way of {path}. Rename it, or choose another directory.")
        }
        StorageFull | QuotaExceeded => DISK_FULL.to_owned(),
        _ => return None,
    })
}

fn describe_workdir_error(error: &WorkdirError) -> Option<String> {
    use WorkdirError::*;
    Some(match error {
        MissingMarker { root } => format!(
            "{} is not this repository's directory. Connect its drive, or choose where the directory is now.",
            root.display()
        ),
        WrongRepository { root, .. } | AlreadyUsed { root, .. } => format!(
            "{} belongs to another repository. Choose another directory.",
            root.display()
        ),
        Busy { .. } => BUSY.to_owned(),
        DiskFull { .. } => DISK_FULL.to_owned(),
        NotCommitted { first, .. }
            if matches!(first.reason, gannet::workdir::SkipReason::OutOfSpace(_)) =>
        {
            DISK_FULL.to_owned()
        }
        NotCommitted { first, .. } => format!(
            "Gannet cannot read “{}” now. Close the programs that use it, check its permissions, and try again.",
            first.path
        ),
        OpenForWriting { path } => {
            format!(
                "A program is writing “{path}”, so nothing was restored. Close that program, and try again."
            )
        }
        MassDeletion { .. } => {
            "Many files are missing. Bring them back or confirm their deletion under Status first."
                .to_owned()
        }
        ContentPending { path } => format!(
            "That version of “{path}” is not on this device yet. It is downloaded as soon as a holder is connected; then try again."
        ),
        ContentNotSelected { path } => {
            format!("“{path}” is not kept on this device. Choose “Keep here” under Files first.")
        }
        NotRestored { first, .. } => format!("Nothing can be brought back. {first}."),
        NoSuchFile { .. } => {
            "There are no such files any more. History shows what became of them.".to_owned()
        }
        NoConflict { path } | NotAConflictCopy { path, .. } => {
            format!("The versions of “{path}” have changed. Compare them again.")
        }
        NotMerged { path, reason } => format!(
            "Gannet cannot merge “{path}”: {reason}. Keep both versions and combine them yourself, or keep one."
        ),
        DirectoryConflict { path, copy } => {
            format!("“{path}” is a directory now. Rename or delete “{copy}” in your file manager.")
        }
        OnlyCopy { path, .. } => format!(
            "No relay holds “{path}” yet, so it stays on this device. Free it once it has been sent."
        ),
        _ => return None,
    })
}

fn describe_invitation_error(error: &InvitationError) -> Option<String> {
    use InvitationError::*;
    let message = match error {
        Malformed => {
            "This is not a valid invitation. Copy the whole link, from gannet://join/ to its end."
        }
        NeedsNewerRelease => OUTDATED,
        NoRemote { name } => {
            return Some(format!(
                "“{name}” has no relay from which another device could get it. Add one under its Settings."
            ));
        }
        NotSynced => {
            "The invitation has not reached the relay yet. Ask its sender to go online, and try again."
        }
        Closed => "The invitation was already used, was revoked or has expired. Ask for a new one.",
        Contested => {
            "Another device used the invitation at the same time. Ask an admin to choose between the two."
        }
        OwnInvitation => "This device created the invitation. Use it on the other device.",
        _ => return None,
    };
    Some(message.to_owned())
}

fn describe_model_error(error: &ModelError) -> Option<String> {
    use ModelError::*;
    let message = match error {
        Revoked { .. } | NotMember { .. } => NOT_MEMBER_MESSAGE,
        InsufficientRole { required, actual } => {
            return Some(format!(
                "This needs the role {required}, and yours is {actual}. Ask an admin."
            ));
        }
        NeedsNewerRelease { .. } | Suspended => OUTDATED,
        NoHistory { .. } | MissingContentKey { .. } => {
            "The repository has not fully arrived. Stay online until another member has synced, and try again."
        }
        Contested => return describe_invitation_error(&InvitationError::Contested),
        CannotRemove { .. } | CannotWiden { .. } => {
            "You cannot change that device's membership. Ask the member who added it or an earlier admin, or use the recovery key."
        }
        AlreadyRemoved { .. } | UnknownMember { .. } | NoMatchingMember { .. } => {
            "That device is no longer a member. Invite it again if it should be."
        }
        _ => return None,
    };
    Some(message.to_owned())
}
