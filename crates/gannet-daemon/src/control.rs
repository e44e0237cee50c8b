//! How other processes find and wake the daemon: three files in the device's home.

use std::{
    fs::{self, File},
    io,
    path::PathBuf,
    time::Duration,
};

use gannet::LockedFile;
use gannet_platform::{LockMode, try_lock_file};

use super::DaemonError;
use gannet::{Device, Error, Result, replace_private_file};

const LOCK_FILE_NAME: &str = "daemon.lock";
const PAGE_URL_FILE_NAME: &str = "daemon.url";
const SYNC_REQUEST_FILE_NAME: &str = "daemon.sync";
/// How long a starting daemon waits for the lock, which [`is_running`] holds for an instant.
const LOCK_TIMEOUT: Duration = Duration::from_millis(500);

/// Returns whether a daemon is running on the home of `device`.
pub fn is_running(device: &Device) -> Result<bool> {
    let path = device.get_home().join(LOCK_FILE_NAME);
    match File::open(&path) {
        Ok(file) => {
            Ok(!try_lock_file(&file, LockMode::Shared).map_err(Error::from_io("lock", &path))?)
        }
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        Err(error) => Err(Error::from_io("open", &path)(error)),
    }
}

/// Returns the URL of the running daemon's status page, which contains its secret token.
pub fn read_page_url(device: &Device) -> Result<Option<String>> {
    let path = device.get_home().join(PAGE_URL_FILE_NAME);
    if !is_running(device)? || !path.exists() {
        return Ok(None);
    }
    fs::read_to_string(&path)
        .map(Some)
        .map_err(Error::from_io("read", &path))
}

/// Makes the running daemon, if there is one, commit and sync every repository now.
///
/// The daemon notices new operations and changed remotes without this.
pub fn request_sync(device: &Device) -> Result<()> {
    let path = device.get_home().join(SYNC_REQUEST_FILE_NAME);
    if is_running(device)? {
        File::create(&path).map_err(Error::from_io("create", &path))?;
        device.notify_listeners();
    }
    Ok(())
}

/// The right to be the one daemon of a home.
pub(super) struct HomeControl {
    home: PathBuf,
    _lock: LockedFile,
}

impl HomeControl {
    pub(super) fn acquire(device: &Device) -> Result<Self, DaemonError> {
        device.create_home()?;
        let home = device.get_home().to_owned();
        let path = home.join(LOCK_FILE_NAME);
        let lock = LockedFile::try_acquire(&path, LOCK_TIMEOUT);
        let Some(lock) = lock.map_err(Error::from_io("lock", &path))? else {
            return Err(DaemonError::AlreadyRunning { home });
        };
        // Only a daemon that was killed leaves one.
        let _ = fs::remove_file(home.join(PAGE_URL_FILE_NAME));
        Ok(Self { home, _lock: lock })
    }

    pub(super) fn publish_page_url(&self, url: &str) -> Result<()> {
        Ok(replace_private_file(
            &self.home.join(PAGE_URL_FILE_NAME),
            url.as_bytes(),
        )?)
    }

    /// Returns whether [`request_sync`] was called since the last call.
    pub(super) fn take_sync_request(&self) -> bool {
        fs::remove_file(self.home.join(SYNC_REQUEST_FILE_NAME)).is_ok()
    }
}

impl Drop for HomeControl {
    fn drop(&mut self) {
        // A leftover file is ignored, since the lock is free.
        let _ = fs::remove_file(self.home.join(PAGE_URL_FILE_NAME));
    }
}
