//! One repository on one device.

mod authors;
mod compatibility;
mod content;
mod couriers;
mod excluded;
mod inline_reader;
mod json_file;
pub(crate) mod plain_files;
mod read;
mod rebuilder;
mod remotes;
mod writer;

use std::{collections::VecDeque, fmt, path::PathBuf, sync::Arc};

use gannet_core::{
    Checkpoint, EpochId, History, OperationId, PeerKey, RepositoryId, RepositoryState,
    VerifiedSegment, Write,
};
use gannet_transport::url::RemoteUrl;
use parking_lot::Mutex;

pub use self::{
    authors::AuthorIndex,
    content::{Importer, RepositoryBlocks},
    excluded::ExcludedChange,
    inline_reader::{InlineReader, OperationLocation},
    read::LogOptions,
    rebuilder::ContentRebuilder,
    remotes::KnownRemote,
    writer::{Commit, RepositoryWriter, convert_to_unix_ns, get_unix_time_s},
};
use gannet_model::{Author, DeviceSecret, EpochKey, Keyring, Payload};

use crate::{
    LocalDevice, LocalError, RemoteConfig, RepositoryConfig, Result, WorkdirHooks, tree::TreeIndex,
};

/// A handle to one repository of a [`LocalDevice`]. Clones share their caches.
#[derive(Clone)]
pub struct LocalRepository(Arc<RepositoryParts>);

struct RepositoryParts {
    device: LocalDevice,
    id: RepositoryId,
    /// Signs instead of the device's key.
    recovery_secret: Option<DeviceSecret>,
    idle_author: Mutex<Option<Author>>,
    /// The token deltas that were stored under the current writer.
    token_delta_roots: Mutex<Vec<(gannet_core::BlockId, gannet_model::kinds::DeltaForm)>>,
    idle_keyring: Mutex<Option<Keyring>>,
    /// The operations that inline content was last read from, oldest first.
    recent_payloads: Mutex<VecDeque<(OperationId, Arc<Payload>)>>,
}

impl LocalRepository {
    pub fn new(device: LocalDevice, id: RepositoryId) -> Self {
        Self::with_signer(device, id, None)
    }

    /// Returns a handle that writes as the holder of `secret`, usually the recovery key.
    ///
    /// Nothing of `secret` is stored. Reads still use the device's own key.
    pub fn with_recovery_key(&self, secret: DeviceSecret) -> Self {
        Self::with_signer(self.0.device.clone(), self.0.id, Some(secret))
    }

    /// Returns the repository's id.
    pub fn get_id(&self) -> RepositoryId {
        self.0.id
    }

    /// Returns the device that holds the repository.
    pub fn get_device(&self) -> &LocalDevice {
        &self.0.device
    }

    /// Returns the current summary of the history. It is empty until a joined repository first syncs.
    pub fn get_state(&self) -> Result<Arc<RepositoryState>> {
        Ok(self.get_history()?.get_state_or_empty(&self.0.id)?)
    }

    /// Returns the key of `epoch`, if it has reached this device.
    pub fn get_epoch_key(&self, epoch: &EpochId) -> Result<Option<EpochKey>> {
        let state = self.get_state()?;
        self.use_keyring(|keyring| Ok(keyring.get_key(self.get_history()?, &state, epoch)?))
    }

    /// Returns the repository's current settings on this device.
    pub fn get_config(&self) -> Result<RepositoryConfig> {
        let configs = self.0.device.get_registry().load()?;
        configs
            .get(&self.0.id)
            .cloned()
            .ok_or_else(|| self.report_unregistered())
    }

    /// Applies `change` to the settings, and stores them durably if it succeeds. `change` runs under
    /// the home's lock, so it must not change any settings by other calls.
    ///
    /// What a remote holds stops counting as held once `change` removes the last URL with its pin.
    pub fn update_config<T, E: From<LocalError>>(
        &self,
        change: impl FnOnce(&mut RepositoryConfig) -> Result<T, E>,
    ) -> Result<T, E> {
        let (value, removed_pins) =
            self.0
                .device
                .get_registry()
                .try_update(|configs| -> Result<_, E> {
                    let config = configs
                        .get_mut(&self.0.id)
                        .ok_or_else(|| self.report_unregistered())?;
                    let mut pins: Vec<_> =
                        config.remotes.iter().map(|remote| remote.url.pin).collect();
                    let value = change(config)?;
                    pins.retain(|pin| config.remotes.iter().all(|remote| remote.url.pin != *pin));
                    config.validate()?;
                    Ok((value, pins))
                })?;
        for pin in removed_pins {
            self.forget_acknowledgements(pin)?;
        }
        Ok(value)
    }

    /// Removes the remote that has this name or URL. What it holds no longer counts as held.
    pub fn remove_remote(&self, name_or_url: &str) -> Result<RemoteConfig> {
        let url = name_or_url.parse::<RemoteUrl>().ok();
        self.update_config(|config| {
            let index = config.remotes.iter().position(|remote| {
                remote.name == name_or_url
                    || url.as_ref().is_some_and(|url| remote.has_address(url))
            });
            let index = index.ok_or_else(|| LocalError::UnknownRemote {
                // The text after `?` may hold a token.
                name: name_or_url.split('?').next().unwrap_or_default().to_owned(),
            })?;
            Ok(config.remotes.remove(index))
        })
    }

    /// Returns the URL from which another member clones the repository: that on its first remote.
    pub fn get_url(&self) -> Result<Option<RemoteUrl>> {
        let remotes = self.get_config()?.remotes;
        Ok(remotes
            .first()
            .map(|remote| remote.url.to_repository_url(self.0.id)))
    }

    pub(crate) fn get_hooks(&self) -> &dyn WorkdirHooks {
        self.0.device.get_hooks()
    }

    /// Returns the stored operations.
    pub fn get_history(&self) -> Result<&dyn History> {
        Ok(&**self.0.device.get_replica()?)
    }

    pub fn get_index_path(&self) -> PathBuf {
        self.0
            .device
            .get_layout()
            .get_repository_path(&self.0.id, "tree")
    }

    pub(crate) fn store_idle_index(&self, index: TreeIndex) {
        self.0.device.store_idle_index(self.0.id, index);
    }

    /// Appends `segments` durably in one transaction, and returns the number of new operations.
    pub fn append_segments(&self, segments: Vec<VerifiedSegment>) -> Result<u64> {
        if segments.is_empty() {
            return Ok(0);
        }
        let outcome = self.0.device.get_store()?.append(self.0.id, segments)?;
        self.0.device.notify_listeners();
        outcome
            .rejection
            .map_or(Ok(outcome.operation_count), |error| Err(error.into()))
    }

    /// Calls `read` with the device's keyring. No lock is held meanwhile, so calls may nest.
    pub fn use_keyring<T>(&self, read: impl FnOnce(&mut Keyring) -> Result<T>) -> Result<T> {
        let idle_keyring = self.0.idle_keyring.lock().take();
        let mut keyring = match idle_keyring {
            Some(keyring) => keyring,
            None => Keyring::new(self.0.device.get_secret()?.clone()),
        };
        let result = read(&mut keyring);
        *self.0.idle_keyring.lock() = Some(keyring);
        result
    }

    fn with_signer(
        device: LocalDevice,
        id: RepositoryId,
        recovery_secret: Option<DeviceSecret>,
    ) -> Self {
        Self(Arc::new(RepositoryParts {
            device,
            id,
            recovery_secret,
            idle_author: Mutex::default(),
            token_delta_roots: Mutex::default(),
            idle_keyring: Mutex::default(),
            recent_payloads: Mutex::default(),
        }))
    }

    /// Withdraws what `remote` acknowledged, operations and content, and keeps its ticket.
    pub fn forget_acknowledgements(&self, remote: PeerKey) -> Result<()> {
        let (store, repository) = (self.0.device.get_store()?, self.0.id);
        let checkpoint = Checkpoint {
            ticket: store.get_checkpoint(&remote, &repository)?.ticket,
            ..Checkpoint::default()
        };
        store.write(vec![Write::Checkpoint {
            remote,
            repository,
            checkpoint,
        }])?;
        let blocks = self.0.device.get_block_store()?;
        Ok(blocks.forget_holder(&repository, &remote)?)
    }

    fn report_unregistered(&self) -> LocalError {
        LocalError::UnknownRepository {
            name: self.0.id.to_string(),
        }
    }
}

impl AsRef<Self> for LocalRepository {
    fn as_ref(&self) -> &Self {
        self
    }
}

impl fmt::Debug for LocalRepository {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Repository({:.12})", self.0.id)
    }
}
