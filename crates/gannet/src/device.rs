//! The application's handle to a device.

use std::{fmt, path::Path};

use gannet_core::{DeviceKey, History, PeerKey, RepositoryId, transfer::Ban};
use gannet_local::{LocalDevice, LocalRepository, registry::Registry};
use gannet_store::{BlockStore, Store, StoreError, filesystem::LockedFile};
use gannet_workdir::{FileHooks, Workdir, WorkdirError};

use crate::{
    ChangeOrigin, DeviceSecret, Error, HomeListener, InitOptions, Repository, RepositoryConfig,
    Result,
};

/// A new repository has its genesis and its first epoch key.
const CREATION_OPERATION_COUNT: u64 = 2;
const CREATION_LOCK_FILE_NAME: &str = "creation.lock";

/// A handle to a device's home. Clones, threads and other processes may use one home at once.
///
/// Every call blocks. The key and the stores are opened, or created, on first use.
#[derive(Clone)]
pub struct Device {
    pub(crate) local: LocalDevice,
}

impl Device {
    /// Returns a handle to the device in the directory `home`, which need not exist yet.
    pub fn open(home: impl AsRef<Path>) -> Result<Self> {
        let local = LocalDevice::open(home.as_ref(), &FileHooks)?;
        Ok(Self { local })
    }

    /// Opens `home` as the device that has `secret`, such as a recovery key. It fails if `home` has another key.
    pub fn open_with_secret(home: impl AsRef<Path>, secret: DeviceSecret) -> Result<Self> {
        let device = Self::open(home)?;
        device.local.set_secret(secret)?;
        Ok(device)
    }

    /// Like [`Self::open_with_secret`], but never stores `secret`, which the caller keeps in a key store.
    pub fn open_with_external_secret(home: impl AsRef<Path>, secret: DeviceSecret) -> Result<Self> {
        let device = Self::open(home)?;
        device.local.set_external_secret(secret)?;
        Ok(device)
    }

    /// Returns a new random secret.
    pub fn generate_secret() -> DeviceSecret {
        LocalDevice::generate_secret()
    }

    /// Creates a repository, offline. It does not touch `options.working_directory`.
    pub fn init_repository(&self, options: &InitOptions) -> Result<Repository> {
        Ok(self.wrap_repository(self.local.init_repository(options)?))
    }

    /// Writes the history of a new repository, which nothing lists or syncs until [`Self::join_repository`].
    pub fn create_unregistered_repository(&self, options: &InitOptions) -> Result<Repository> {
        Ok(self.wrap_repository(self.local.create_unregistered_repository(options)?))
    }

    /// Exchanges only the operations of the repository `id`, which need not be registered, with `remotes`.
    pub fn exchange_history(
        &self,
        id: RepositoryId,
        remotes: &[crate::RemoteConfig],
        options: &crate::network::SyncOptions,
    ) -> Result<crate::network::SyncReport> {
        let remotes = remotes.iter().map(|remote| (id, remote.clone()));
        Ok(crate::network::exchange_as(self, self.get_secret()?, remotes.collect(), options)?.1)
    }

    /// Like [`Self::init_repository`], and makes `options.working_directory` its working directory, or does neither.
    pub fn create_repository(&self, options: &InitOptions) -> Result<Repository> {
        let Some(root) = &options.working_directory else {
            return self.init_repository(options);
        };
        // The marker of a concurrent call is unused until that call ends.
        self.create_home()?;
        let lock_path = self.get_home().join(CREATION_LOCK_FILE_NAME);
        let _lock = LockedFile::acquire(&lock_path).map_err(Error::from_io("lock", &lock_path))?;
        self.remove_unused_marker(root)?;
        if let Some(repository) = Workdir::read_marker(root)? {
            return Err(WorkdirError::AlreadyUsed {
                root: root.clone(),
                repository,
            }
            .into());
        }
        // The registration comes last, so an interruption leaves at most an unused marker.
        let repository = self.create_unregistered_repository(options)?;
        let registered = (Workdir::create(&repository, root).map_err(Into::into))
            .and_then(|_| self.join_repository(repository.get_id(), options.to_config()));
        if registered.is_err() {
            // If this fails too, the next attempt removes it.
            let _ = self.remove_unused_marker(root);
        }
        registered
    }

    /// Removes the marker that an interrupted creation has left in `root`: that of a repository
    /// which is not registered, and whose history in this home has only its creation.
    pub fn remove_unused_marker(&self, root: &Path) -> Result<()> {
        if let Some(id) = Workdir::read_marker(root)?
            && self.get_repository(&id)?.is_none()
            && let Some(state) = self.get_store()?.get_state(&id).map_err(StoreError::from)?
            && state.get_totals().operation_count <= CREATION_OPERATION_COUNT
        {
            Workdir::remove_marker(root)?;
        }
        Ok(())
    }

    /// Registers the existing repository `id`, whose history a sync or a bundle then brings.
    pub fn join_repository(
        &self,
        id: RepositoryId,
        config: RepositoryConfig,
    ) -> Result<Repository> {
        Ok(self.wrap_repository(self.local.join_repository(id, config)?))
    }

    /// Returns the registered repositories, in ascending order of id.
    pub fn list_repositories(&self) -> Result<Vec<Repository>> {
        let repositories = self.local.list_repositories()?.into_iter();
        Ok(repositories
            .map(|local| self.wrap_repository(local))
            .collect())
    }

    /// Returns the repository `id`, if it is registered.
    pub fn get_repository(&self, id: &RepositoryId) -> Result<Option<Repository>> {
        let repository = self.local.get_repository(id)?;
        Ok(repository.map(|local| self.wrap_repository(local)))
    }

    /// Returns the one repository whose id, name or id prefix is `id_or_name`, in that order of precedence.
    pub fn find_repository(&self, id_or_name: &str) -> Result<Repository> {
        Ok(self.wrap_repository(self.local.find_repository(id_or_name)?))
    }

    /// Unregisters the repository `id`. Its history and blocks stay, and joining it again finds them.
    pub fn forget_repository(&self, id: &RepositoryId) -> Result<()> {
        Ok(self.local.forget_repository(id)?)
    }

    /// Returns the absolute path of the home directory.
    pub fn get_home(&self) -> &Path {
        self.local.get_home()
    }

    /// Creates the home directory, for its owner only, unless it exists.
    pub fn create_home(&self) -> Result<()> {
        Ok(self.local.get_layout().create()?)
    }

    /// Returns the device's secret key, and creates it if the home has none.
    pub fn get_secret(&self) -> Result<&DeviceSecret> {
        Ok(self.local.get_secret()?)
    }

    /// Returns the device's public key.
    pub fn get_key(&self) -> Result<DeviceKey> {
        Ok(self.local.get_key()?)
    }

    /// Returns the sources that are banned now for serving corrupt content.
    pub fn list_bans(&self) -> Result<Vec<(PeerKey, Ban)>> {
        Ok(self.local.list_bans()?)
    }

    /// Ends the ban of `source`, and returns whether it had one.
    pub fn remove_ban(&self, source: &PeerKey) -> Result<bool> {
        Ok(self.local.remove_ban(source)?)
    }

    /// Calls `on_change`, which must return quickly, after any process has changed the operations,
    /// content or settings in this home. Calls may coalesce, and may be spurious.
    pub fn add_listener(
        &self,
        on_change: impl Fn(ChangeOrigin) + Send + Sync + 'static,
    ) -> HomeListener {
        self.local.add_listener(on_change)
    }

    /// Notifies the listeners of all processes. The library does so after its own changes.
    pub fn notify_listeners(&self) {
        self.local.notify_listeners()
    }

    /// Drops the trees and database pages that are kept for reuse, which a long-running process does when it is idle.
    pub fn release_caches(&self) {
        self.local.release_caches()
    }

    /// On a full disk, frees the space that an eviction or a compaction needs. Those calls do this
    /// themselves, but their caller does it before it opens a repository or a working directory.
    pub fn release_spare_space(&self) {
        self.local.release_spare_space()
    }

    pub fn get_registry(&self) -> &Registry {
        self.local.get_registry()
    }

    pub(crate) fn get_store(&self) -> Result<&Store> {
        Ok(self.local.get_store()?)
    }

    pub(crate) fn get_block_store(&self) -> Result<&BlockStore> {
        Ok(self.local.get_block_store()?)
    }

    /// Returns the layer below, for tests and tools. Its API may change in any release.
    pub fn as_local(&self) -> &LocalDevice {
        &self.local
    }

    pub(crate) fn wrap_repository(&self, local: LocalRepository) -> Repository {
        let device = self.clone();
        Repository { device, local }
    }
}

impl fmt::Debug for Device {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.local.fmt(formatter)
    }
}
