//! The recovery key that a call names, or that a new repository gets.

use std::path::{Path, PathBuf};

use gannet::{Device, DeviceKey, DeviceSecret};

use super::{
    api::{ApiError, ApiResult, Call},
    creation::check_location,
    setup::parse_path,
};

/// The recovery key of a repository that is being created.
pub(super) enum RecoveryKey {
    Existing(Option<DeviceKey>),
    /// It is in memory until [`Self::store`] writes it to `directory`.
    New {
        directory: PathBuf,
        secret: Box<DeviceSecret>,
    },
}

impl RecoveryKey {
    /// Returns the key in `recovery_directory`, a new one if that has none, or else the key `recovery_key`.
    pub fn prepare(call: &Call, working_directory: &Path) -> ApiResult<Self> {
        if call.get_text("recovery_directory").is_empty() {
            return call.parse_optional("recovery_key").map(Self::Existing);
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
        if directory
            .join(gannet::KEY_FILE_NAME)
            .symlink_metadata()
            .is_ok()
        {
            return Ok(Self::Existing(Some(
                read_recovery_secret(call)?.get_public_key(),
            )));
        }
        check_location(&directory)?;
        let secret = Box::new(Device::generate_secret());
        Ok(Self::New { directory, secret })
    }

    pub fn get_key(&self) -> Option<DeviceKey> {
        match self {
            Self::Existing(key) => *key,
            Self::New { secret, .. } => Some(secret.get_public_key()),
        }
    }

    pub fn store(self) -> ApiResult<()> {
        if let Self::New { directory, secret } = self {
            Device::open_with_secret(directory, *secret)?;
        }
        Ok(())
    }
}

pub(super) fn read_recovery_secret(call: &Call) -> ApiResult<gannet::DeviceSecret> {
    let directory = parse_path(call, "recovery_directory")?;
    Ok(gannet::read_secret_file(
        &directory.join(gannet::KEY_FILE_NAME),
    )?)
}
