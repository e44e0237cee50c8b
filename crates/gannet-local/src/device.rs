//! A device: one key, its stores and its repositories, all in one home directory.

use std::{
    collections::{HashMap, VecDeque},
    fmt,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::UNIX_EPOCH,
};

use gannet_core::{DeviceKey, PeerKey, RepositoryId, transfer::Ban};
use gannet_model::{
    Author, DeviceSecret, GenesisOptions, custody::Authorship, history::MIN_ID_PREFIX_DIGITS,
};
use gannet_store::{BlockStore, BlockStoreOptions, Store, filesystem::DiskSpace};
use parking_lot::Mutex;

use crate::{
    LocalError, LocalRepository, RemoteConfig, RepositoryConfig, Result, WorkdirHooks,
    background_dropper::BackgroundDropper,
    home::Home,
    notifier::{ChangeOrigin, HomeListener, Notifier},
    registry::Registry,
    replica::DeviceReplica,
    repository::plain_files::DeviceHooks,
    tree::TreeIndex,
};

/// The most trees that a device keeps open for reuse. Each holds a few file descriptors.
pub const MAX_IDLE_TREES: usize = 16;
/// A tree writes its changes at once while this many idle ones keep theirs unwritten. It bounds memory.
const MAX_PREFETCHED_TREES: usize = 2;

/// A handle to a device's home. Clones, threads and other processes may use one home at once.
///
/// Every call blocks. The key and the stores are opened, or created, on first use.
#[derive(Clone)]
pub struct LocalDevice(pub(crate) Arc<DeviceParts>);

pub(crate) struct DeviceParts {
    home: Home,
    hooks: &'static dyn WorkdirHooks,
    registry: Registry,
    notifier: Arc<Notifier>,
    secret: Lazy<DeviceSecret>,
    replica: Lazy<Arc<DeviceReplica>>,
    block_store: Lazy<BlockStore>,
    /// For each repository, the number of workers that will write its tree index later.
    index_deferrals: Mutex<HashMap<RepositoryId, usize>>,
    idle_trees: Mutex<VecDeque<(RepositoryId, TreeIndex)>>,
    dropper: BackgroundDropper,
    content_caches: Mutex<HashMap<RepositoryId, ContentCache>>,
}

/// What a process remembers of a repository's content, so that its cost per change is independent
/// of the number of files.
#[derive(Default)]
pub struct ContentCache {
    pub authorship: Authorship,
    pub(crate) settled_views: Option<crate::tree::CachedViews>,
    /// The outcomes of the automatic merges, in a type of the crate that runs those.
    pub merge_outcomes: Option<std::sync::Arc<dyn std::any::Any + Send + Sync>>,
}

/// The settings of a new repository.
#[derive(Clone, Debug, Default)]
pub struct InitOptions {
    /// The repository's name, on this device and for those that join it.
    pub name: String,
    /// The name under which other members see this device.
    pub device_name: String,
    /// An offline key that outranks this device. Without one, this device can never be removed.
    pub recovery_key: Option<DeviceKey>,
    /// The working directory to register, or `None` for a bare repository.
    pub working_directory: Option<PathBuf>,
    /// The remotes to register.
    pub remotes: Vec<RemoteConfig>,
}

impl InitOptions {
    /// Returns the settings with which the repository is registered.
    pub fn to_config(&self) -> RepositoryConfig {
        RepositoryConfig {
            name: self.name.clone(),
            working_directory: self.working_directory.clone(),
            remotes: self.remotes.clone(),
            ..RepositoryConfig::default()
        }
    }
}

impl LocalDevice {
    /// Returns a handle to the device in the directory `home`, which need not exist yet.
    pub fn open(home: &Path, hooks: &'static dyn WorkdirHooks) -> Result<Self> {
        let home = Home::new(home)?;
        let notifier = Arc::new(Notifier::new(home.get_path()));
        let registry = Registry::new(home.clone(), notifier.clone());
        // Whatever needs an unreadable registry reports it, and an older one works as it is.
        let _ = registry.upgrade_format();
        let device = Self(Arc::new(DeviceParts {
            registry,
            notifier,
            home,
            hooks,
            secret: Lazy::default(),
            replica: Lazy::default(),
            block_store: Lazy::default(),
            index_deferrals: Mutex::default(),
            idle_trees: Mutex::default(),
            dropper: BackgroundDropper::default(),
            content_caches: Mutex::default(),
        }));
        device.release_opening_space();
        Ok(device)
    }

    /// Stores `secret` as the key of a new home. It fails if the home has another key.
    pub fn set_secret(&self, secret: DeviceSecret) -> Result<()> {
        let load_secret = || self.0.home.load_secret(|| secret.clone());
        if self.0.secret.get_or_create(load_secret)?.get_peer_key() != secret.get_peer_key() {
            let home = self.get_home().to_owned();
            return Err(LocalError::HomeHasOtherKey { home });
        }
        Ok(())
    }

    /// Like [`Self::set_secret`], but stores only the public key.
    pub fn set_external_secret(&self, secret: DeviceSecret) -> Result<()> {
        if !self.0.home.claim_for_external_key(secret.get_peer_key())? {
            let home = self.get_home().to_owned();
            return Err(LocalError::HomeHasOtherKey { home });
        }
        self.0.secret.get_or_create(|| Ok(secret))?;
        Ok(())
    }

    /// Returns a new random secret.
    pub fn generate_secret() -> DeviceSecret {
        DeviceSecret::generate(&mut gannet_core::create_rng())
    }

    /// Returns the absolute path of the home directory.
    pub fn get_home(&self) -> &Path {
        self.0.home.get_path()
    }

    /// Returns the device's secret key, and creates it if the home has none.
    pub fn get_secret(&self) -> Result<&DeviceSecret> {
        (self.0.secret).get_or_create(|| self.0.home.load_secret(Self::generate_secret))
    }

    /// Returns the device's public key.
    pub fn get_key(&self) -> Result<DeviceKey> {
        Ok(self.get_secret()?.get_public_key())
    }

    /// Returns the store of all repositories' histories.
    pub fn get_store(&self) -> Result<&Store> {
        Ok(&self.get_replica()?.store)
    }

    /// Returns the sources that are banned now for serving corrupt content.
    pub fn list_bans(&self) -> Result<Vec<(PeerKey, Ban)>> {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        Ok(self.get_block_store()?.list_bans(now)?)
    }

    /// Ends the ban of `source`, and returns whether it had one.
    pub fn remove_ban(&self, source: &PeerKey) -> Result<bool> {
        Ok(self.get_block_store()?.remove_ban(source)?)
    }

    /// Returns the store of all repositories' blocks.
    pub fn get_block_store(&self) -> Result<&BlockStore> {
        self.0.block_store.get_or_create(|| {
            self.0.home.create()?;
            let directory = self.0.home.get_block_directory();
            Ok(BlockStore::open(&directory, self.create_block_options())?)
        })
    }

    /// Returns the options of this device's block store.
    pub fn create_block_options(&self) -> BlockStoreOptions {
        BlockStoreOptions {
            defers_index_flushes: true,
            plain_file_hooks: Some(Arc::new(DeviceHooks(Arc::downgrade(&self.0)))),
            ..BlockStoreOptions::default()
        }
    }

    /// Creates a repository, offline. It does not touch `options.working_directory`.
    pub fn init_repository(&self, options: &InitOptions) -> Result<LocalRepository> {
        self.write_repository(options, true)
    }

    /// Like [`Self::init_repository`], but leaves the registration to [`Self::join_repository`].
    pub fn create_unregistered_repository(&self, options: &InitOptions) -> Result<LocalRepository> {
        self.write_repository(options, false)
    }

    fn write_repository(
        &self,
        options: &InitOptions,
        is_registered: bool,
    ) -> Result<LocalRepository> {
        (options.remotes.iter()).try_for_each(|remote| RemoteConfig::check_url(&remote.url))?;
        let genesis = GenesisOptions {
            name: options.name.clone(),
            device_name: options.device_name.clone(),
            recovery_key: options.recovery_key,
        };
        let secret = self.get_secret()?.clone();
        let (author, segments) =
            Author::create_repository(secret, &genesis, &mut gannet_core::create_rng())?;
        let repository = LocalRepository::new(self.clone(), author.get_repository());
        let config = options.to_config();
        self.0.registry.update(|configs| {
            config.validate()?;
            repository.append_segments(segments)?;
            configs.extend(is_registered.then_some((repository.get_id(), config)));
            Ok(())
        })?;
        repository.set_last_written(author.get_last_written())?;
        Ok(repository)
    }

    /// Registers the existing repository `id`, whose history a sync or a bundle then brings.
    pub fn join_repository(
        &self,
        id: RepositoryId,
        config: RepositoryConfig,
    ) -> Result<LocalRepository> {
        self.0.registry.update(|configs| {
            config.validate()?;
            match configs.insert(id, config) {
                None => Ok(()),
                Some(_) => Err(LocalError::AlreadyJoined { repository: id }),
            }
        })?;
        Ok(LocalRepository::new(self.clone(), id))
    }

    /// Unregisters the repository `id`. Its history and blocks stay, and joining it again finds them.
    pub fn forget_repository(&self, id: &RepositoryId) -> Result<()> {
        // Without their marks, the acknowledgements of unchecked relays would count after a later join.
        let (repository, configs) = (
            LocalRepository::new(self.clone(), *id),
            self.0.registry.load()?,
        );
        let keys = configs
            .get(id)
            .into_iter()
            .flat_map(|config| &config.unchecked_relays);
        for key in keys.filter_map(|key| key.parse().ok()) {
            repository.forget_acknowledgements(key)?;
        }
        self.0.registry.update(|configs| {
            configs.remove(id);
            Ok(())
        })
    }

    /// Returns the registered repositories, in ascending order of id.
    pub fn list_repositories(&self) -> Result<Vec<LocalRepository>> {
        let configs = self.0.registry.load()?;
        Ok(configs
            .keys()
            .map(|id| LocalRepository::new(self.clone(), *id))
            .collect())
    }

    /// Returns the repository `id`, if it is registered.
    pub fn get_repository(&self, id: &RepositoryId) -> Result<Option<LocalRepository>> {
        let is_registered = self.0.registry.load()?.contains_key(id);
        Ok(is_registered.then(|| LocalRepository::new(self.clone(), *id)))
    }

    /// Returns the one repository whose id, name or id prefix is `id_or_name`, in that order of precedence.
    pub fn find_repository(&self, id_or_name: &str) -> Result<LocalRepository> {
        let configs = self.0.registry.load()?;
        let digits = id_or_name.to_ascii_lowercase();
        let rank_match = |id: &RepositoryId, config: &RepositoryConfig| match id.to_string() {
            id if id == digits => Some(0),
            _ if !id_or_name.is_empty() && config.name == id_or_name => Some(1),
            id if digits.len() >= MIN_ID_PREFIX_DIGITS && id.starts_with(&digits) => Some(2),
            _ => None,
        };
        let mut matches: Vec<(u8, RepositoryId)> = (configs.iter())
            .filter_map(|(id, config)| Some((rank_match(id, config)?, *id)))
            .collect();
        matches.sort_unstable();
        let name = id_or_name.to_owned();
        match matches.chunk_by(|left, right| left.0 == right.0).next() {
            None => Err(LocalError::UnknownRepository { name }),
            Some([(_, id)]) => Ok(LocalRepository::new(self.clone(), *id)),
            Some(matches) => Err(LocalError::AmbiguousRepository {
                name,
                ids: matches.iter().map(|(_, id)| *id).collect(),
            }),
        }
    }

    /// Calls `on_change`, which must return quickly, after any process has changed the operations,
    /// content or settings in this home. Calls may coalesce, and may be spurious.
    pub fn add_listener(
        &self,
        on_change: impl Fn(ChangeOrigin) + Send + Sync + 'static,
    ) -> HomeListener {
        self.0.notifier.add_listener(Arc::new(on_change))
    }

    /// Notifies the listeners of all processes. The library does so after its own changes.
    pub fn notify_listeners(&self) {
        self.0.notifier.notify_listeners(ChangeOrigin::Other);
    }

    pub(crate) fn get_hooks(&self) -> &dyn WorkdirHooks {
        self.0.hooks
    }

    pub fn get_notifier(&self) -> &Notifier {
        &self.0.notifier
    }

    pub fn get_replica(&self) -> Result<&Arc<DeviceReplica>> {
        self.0.replica.get_or_create(|| {
            self.0.home.create()?;
            let directory = self.0.home.get_history_directory();
            let store = Store::open(&directory)?;
            Ok(Arc::new(DeviceReplica::new(
                store,
                directory,
                self.0.notifier.clone(),
            )))
        })
    }

    pub fn get_layout(&self) -> &Home {
        &self.0.home
    }

    pub fn get_registry(&self) -> &Registry {
        &self.0.registry
    }

    /// Starts or ends a period in which small tree updates of `repository` stay in memory. The next
    /// update after it writes them to the index.
    pub fn set_index_writes_deferred(&self, repository: RepositoryId, is_deferred: bool) {
        let mut counts = self.0.index_deferrals.lock();
        let count = counts.entry(repository).or_default();
        *count = if is_deferred { *count + 1 } else { *count - 1 };
    }

    /// Closes the tree indexes of `repository` that are kept for reuse.
    pub fn close_idle_indexes(&self, repository: &RepositoryId) {
        while self.take_idle_index(repository).is_some() {}
    }

    pub(crate) fn take_idle_index(&self, repository: &RepositoryId) -> Option<TreeIndex> {
        let mut trees = self.0.idle_trees.lock();
        let index = trees.iter().rposition(|(id, _)| id == repository)?;
        trees.remove(index).map(|(_, tree)| tree)
    }

    pub(crate) fn are_index_writes_deferred(&self, repository: &RepositoryId) -> bool {
        (self.0.index_deferrals.lock().get(repository)).is_some_and(|count| *count > 0)
    }

    pub(crate) fn has_room_for_prefetch(&self) -> bool {
        let trees = self.0.idle_trees.lock();
        trees.iter().filter(|(_, tree)| tree.has_prefetch()).count() < MAX_PREFETCHED_TREES
    }

    /// Returns what this process remembers of each repository's content.
    pub(crate) fn get_content_caches(&self) -> &Mutex<HashMap<RepositoryId, ContentCache>> {
        &self.0.content_caches
    }

    /// Drops the trees and database pages that are kept for reuse, which a long-running process does when it is idle.
    pub fn release_caches(&self) {
        // Closing an index can write, so it happens outside the lock.
        let mut trees = self.0.idle_trees.lock();
        let (retained, closed) = trees.drain(..).partition(|(_, tree)| tree.is_retained());
        *trees = retained;
        drop(trees);
        drop(closed);
        if let Ok(store) = self.get_block_store() {
            store.shrink_caches();
        }
    }

    pub(crate) fn store_idle_index(&self, repository: RepositoryId, tree: TreeIndex) {
        let mut trees = self.0.idle_trees.lock();
        trees.push_back((repository, tree));
        let evicted = (trees.len() > MAX_IDLE_TREES).then(|| trees.pop_front());
        drop(trees);
        // Closing an index can checkpoint it, which would stall the tree updates of a catch-up.
        if let Some(evicted) = evicted {
            self.0.dropper.drop_in_background(evicted);
        }
    }

    /// Returns how many more bytes of blocks the home takes, or `u64::MAX` if that cannot be measured.
    pub fn measure_available_bytes(&self) -> u64 {
        DiskSpace::measure(self.get_home()).map_or(u64::MAX, |space| {
            space.free_bytes.saturating_sub(space.get_reserve_bytes())
        })
    }
}

impl Drop for DeviceParts {
    /// Closes the trees in parallel, since each may checkpoint its index. The last closes on this thread.
    fn drop(&mut self) {
        let trees = self.idle_trees.get_mut();
        while trees.len() > 1 {
            self.dropper.drop_in_background(trees.pop_back());
        }
    }
}

impl fmt::Debug for LocalDevice {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_tuple("Device")
            .field(&self.get_home())
            .finish()
    }
}

/// A value that the first successful caller creates, while others wait.
struct Lazy<T> {
    value: OnceLock<T>,
    creation: Mutex<()>,
}

impl<T> Lazy<T> {
    fn get_or_create(&self, create: impl FnOnce() -> Result<T>) -> Result<&T> {
        let _guard = self.value.get().is_none().then(|| self.creation.lock());
        match self.value.get() {
            Some(value) => Ok(value),
            None => create().map(|value| self.value.get_or_init(|| value)),
        }
    }
}

impl<T> Default for Lazy<T> {
    fn default() -> Self {
        Self {
            value: OnceLock::new(),
            creation: Mutex::default(),
        }
    }
}
