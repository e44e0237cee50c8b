//! The files of a device's home. `docs/specification/device.md` lists them.

use std::{
    fs::File,
    io::{self, Read},
    path::{Path, PathBuf},
};

use gannet_core::{PeerKey, RepositoryId};
use gannet_model::{DeviceSecret, keys::Zeroizing};
use gannet_store::filesystem::{
    LockedFile, create_directory, replace_file, sync_parent, write_new_file,
};

use crate::{LocalError, Result};

/// The file in a home that holds the device's secret key.
pub const KEY_FILE_NAME: &str = "device.key";
/// The file in a home that guards the key file and the registry.
pub const HOME_LOCK_FILE_NAME: &str = "lock";
/// The largest file that can hold a secret key.
const MAX_SECRET_FILE_BYTES: u64 = 4096;
/// Precedes the public key in the key file of a home whose secret an application keeps.
const EXTERNAL_KEY_PREFIX: &str = "gannet-external-1-";
const PRIVATE_FILE_MODE: u32 = 0o600;

/// The paths inside a home directory.
#[derive(Clone, Debug)]
pub struct Home(PathBuf);

impl Home {
    pub fn new(path: &Path) -> Result<Self> {
        let absolute_path =
            std::path::absolute(path).map_err(LocalError::from_io("resolve", path))?;
        Ok(Self(absolute_path))
    }

    pub fn get_path(&self) -> &Path {
        &self.0
    }

    pub fn get_history_directory(&self) -> PathBuf {
        self.0.join("history")
    }

    pub fn get_block_directory(&self) -> PathBuf {
        self.0.join("blocks")
    }

    pub fn get_registry_path(&self) -> PathBuf {
        self.0.join("repositories.json")
    }

    /// Returns the path of a file that belongs to `repository`.
    pub fn get_repository_path(&self, repository: &RepositoryId, extension: &str) -> PathBuf {
        self.0
            .join(format!("repositories/{repository}.{extension}"))
    }

    /// Creates the home, accessible only to its owner, unless it exists.
    pub fn create(&self) -> Result<()> {
        let create_private = || {
            self.0.parent().map_or(Ok(()), create_directory)?;
            gannet_platform::create_private_directory(&self.0)?;
            sync_parent(&self.0)
        };
        match self.0.is_dir() {
            true => Ok(()),
            false => create_private().map_err(LocalError::from_io("create", &self.0)),
        }
    }

    /// Takes the lock that guards the key file and the registry.
    pub fn lock(&self) -> Result<LockedFile> {
        self.create()?;
        acquire_lock(&self.0.join(HOME_LOCK_FILE_NAME))
    }

    /// Returns the stored secret. If there is none, it first stores the one that `generate` returns.
    pub fn load_secret(&self, generate: impl FnOnce() -> DeviceSecret) -> Result<DeviceSecret> {
        read_secret_file(&self.create_key_file(|| generate().export_line())?)
    }

    /// Returns whether the home belongs to `key`. A new home records that an application keeps its secret.
    pub fn claim_for_external_key(&self, key: PeerKey) -> Result<bool> {
        let path = self.create_key_file(|| {
            format!(
                "{EXTERNAL_KEY_PREFIX}{key}
"
            )
            .into()
        })?;
        Ok(open_key_file(&path)?.get_peer_key() == key)
    }

    /// Returns the public key in the key file, which must exist.
    pub fn read_peer_key(&self) -> Result<PeerKey> {
        Ok(open_key_file(&self.0.join(KEY_FILE_NAME))?.get_peer_key())
    }

    /// Returns the path of the key file, after writing the line from `create_line` to it if it is absent.
    fn create_key_file(&self, create_line: impl FnOnce() -> Zeroizing<String>) -> Result<PathBuf> {
        let path = self.0.join(KEY_FILE_NAME);
        if !path
            .try_exists()
            .map_err(LocalError::from_io("read", &path))?
        {
            let _lock = self.lock()?;
            if !path
                .try_exists()
                .map_err(LocalError::from_io("read", &path))?
            {
                replace_private_file(&path, create_line().as_bytes())?;
            }
        }
        Ok(path)
    }
}

/// What a home's key file holds.
pub enum KeyFile {
    Secret(Box<DeviceSecret>),
    /// The public key of a secret that an application keeps.
    External(PeerKey),
}

impl KeyFile {
    fn get_peer_key(&self) -> PeerKey {
        match self {
            Self::Secret(secret) => secret.get_peer_key(),
            Self::External(key) => *key,
        }
    }
}

/// Reads a secret that [`write_secret_file`] wrote.
pub fn read_secret_file(path: &Path) -> Result<DeviceSecret> {
    match open_key_file(path)? {
        KeyFile::Secret(secret) => Ok(*secret),
        KeyFile::External(_) => Err(LocalError::ExternalSecret { path: path.into() }),
    }
}

fn open_key_file(path: &Path) -> Result<KeyFile> {
    File::open(path)
        .and_then(read_key_file)
        .map_err(LocalError::from_io("read", path))?
        .ok_or_else(|| LocalError::InvalidSecretFile { path: path.into() })
}

/// Writes `secret` durably to a new file that only its owner can read. It fails if `path` exists.
pub fn write_secret_file(secret: &DeviceSecret, path: &Path) -> Result<()> {
    write_private_file(path, secret.export_line().as_bytes())
}

/// Writes `content` durably to a new file that only its owner can read. It fails if `path` exists.
pub fn write_private_file(path: &Path, content: &[u8]) -> Result<()> {
    write_new_file(path, content, PRIVATE_FILE_MODE)
        .and_then(|()| sync_parent(path))
        .map_err(LocalError::from_io("create", path))
}

/// Returns the key in `file`, or `None` if it holds anything else.
pub fn read_key_file(file: impl Read) -> io::Result<Option<KeyFile>> {
    let mut bytes = Zeroizing::new(Vec::with_capacity(MAX_SECRET_FILE_BYTES as usize));
    file.take(MAX_SECRET_FILE_BYTES).read_to_end(&mut bytes)?;
    let text = str::from_utf8(&bytes).unwrap_or_default();
    Ok(match text.strip_prefix(EXTERNAL_KEY_PREFIX) {
        Some(key) => key.trim().parse().ok().map(KeyFile::External),
        None => text.parse().ok().map(Box::new).map(KeyFile::Secret),
    })
}

/// Takes the exclusive lock of the file at `path`, and creates the file and its directory if needed.
pub fn acquire_lock(path: &Path) -> Result<LockedFile> {
    (path.parent().map_or(Ok(()), create_directory))
        .and_then(|()| LockedFile::acquire(path))
        .map_err(|error| match error.kind() {
            io::ErrorKind::TimedOut => LocalError::LockTimeout { path: path.into() },
            _ => LocalError::from_io("lock", path)(error),
        })
}

/// Replaces the file at `path` atomically and durably. The caller holds a lock that covers it.
pub fn replace_private_file(path: &Path, content: &[u8]) -> Result<()> {
    replace_file(path, content, PRIVATE_FILE_MODE).map_err(LocalError::from_io("write", path))
}

/// Returns the value in the JSON file at `path`, or the default if there is no file.
pub fn read_json_file<T: serde::de::DeserializeOwned + Default>(path: &Path) -> Result<T> {
    match std::fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        bytes => bytes
            .and_then(|bytes| Ok(serde_json::from_slice(&bytes)?))
            .map_err(LocalError::from_io("read", path)),
    }
}
