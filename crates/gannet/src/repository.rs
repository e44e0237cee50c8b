//! The application's handle to one repository.

mod apply;
mod leave;
pub(crate) mod members;
mod preview;
mod subscription;

use std::{fmt, io::Write, sync::Arc};

use gannet_core::{History, Locator, MemberState, RepositoryId, RepositoryState};
use gannet_local::LocalRepository;
use gannet_workdir::{FileManager, ManageFiles, PendingFiles, Workdir};

use crate::LocalError;

pub use self::{
    apply::{ApplyItem, FileSource},
    members::{
        ACTIVITY_INTERVAL, MemberManager, NewMember, Removal, RemovalRequest, RoleChange,
        SilentDevice,
    },
    preview::Preview,
    subscription::{FileChange, TreeSubscription},
};
use crate::{
    ContentRef, Device, DeviceSecret, ExcludedChange, FileDifference, FileEntry, LogEntry,
    LogOptions, RemoteConfig, RemoteUrl, RepositoryConfig, RepositoryWriter, Result, Tree,
    TreePath,
};

/// A handle to one repository of a [`Device`]. Clones share their caches.
#[derive(Clone)]
pub struct Repository {
    pub(crate) device: Device,
    pub(crate) local: LocalRepository,
}

impl Repository {
    pub(crate) fn new(device: Device, id: RepositoryId) -> Self {
        let local = LocalRepository::new(device.local.clone(), id);
        Self { device, local }
    }

    /// Returns a handle that writes as the holder of `secret`, usually the recovery key.
    ///
    /// Nothing of `secret` is stored. Reads still use the device's own key.
    pub fn with_recovery_key(&self, secret: DeviceSecret) -> Self {
        self.device
            .wrap_repository(self.local.with_recovery_key(secret))
    }

    /// Returns the device that holds the repository.
    pub fn get_device(&self) -> &Device {
        &self.device
    }

    /// Returns the handle that selects, evicts, restores, compares and merges files.
    pub fn manage_files(&self) -> FileManager<'_> {
        self.local.manage_files()
    }

    /// Returns the repository's id.
    pub fn get_id(&self) -> RepositoryId {
        self.local.get_id()
    }

    /// Returns the repository's current settings on this device.
    pub fn get_config(&self) -> Result<RepositoryConfig> {
        Ok(self.local.get_config()?)
    }

    /// Applies `change` to the settings, and stores them durably if it succeeds. `change` runs under
    /// the home's lock, so it must not change any settings by other calls.
    ///
    /// What a remote holds stops counting as held once `change` removes the last URL with its pin.
    pub fn update_config<T>(
        &self,
        change: impl FnOnce(&mut RepositoryConfig) -> Result<T>,
    ) -> Result<T> {
        self.local.update_config(change)
    }

    /// Removes the remote that has this name or URL. What it holds no longer counts as held.
    pub fn remove_remote(&self, name_or_url: &str) -> Result<RemoteConfig> {
        Ok(self.local.remove_remote(name_or_url)?)
    }

    /// Returns the URL from which another member clones the repository: that on its first remote.
    pub fn get_url(&self) -> Result<Option<RemoteUrl>> {
        Ok(self.local.get_url()?)
    }

    /// Returns this device's relation to the repository, as far as its history shows.
    pub fn get_member_state(&self) -> Result<MemberState> {
        Ok(self.local.get_member_state()?)
    }

    /// Returns a number that grows whenever this device stores an operation. It does not open the tree.
    pub fn get_history_position(&self) -> Result<u64> {
        Ok(self.get_state()?.get_position())
    }

    /// Returns a snapshot of the visible files, after bringing the tree index up to date.
    pub fn get_tree(&self) -> Result<Tree> {
        Ok(self.local.get_tree()?)
    }

    /// Returns the files as of `operation`: the tree of it and its ancestors.
    ///
    /// With `prefix`, only the files at or below it are meaningful, which is cheaper.
    pub fn get_tree_at(&self, operation: &Locator, prefix: Option<&TreePath>) -> Result<Tree> {
        Ok(self.manage_files().get_tree_at(operation, prefix)?)
    }

    /// Returns how the current tree differs from that as of `operation`, at or below `prefix`.
    pub fn diff(
        &self,
        operation: &Locator,
        prefix: Option<&TreePath>,
    ) -> Result<Vec<FileDifference>> {
        Ok((self.get_tree()?).diff(&self.get_tree_at(operation, prefix)?, prefix)?)
    }

    /// Returns the one operation whose id starts with the hexadecimal digits `prefix`.
    pub fn find_operation(&self, prefix: &str) -> Result<Locator> {
        Ok(self.local.find_operation(prefix)?)
    }

    /// Returns the operations that `options` selects, newest first, in the same order on every device.
    pub fn list_log(&self, options: &LogOptions) -> Result<Vec<LogEntry>> {
        Ok(self.local.list_log(options)?)
    }

    /// Calls `visit` for each entry of [`Repository::list_log`], in bounded memory.
    pub fn for_each_log_entry(
        &self,
        options: &LogOptions,
        visit: impl FnMut(LogEntry) -> Result<(), LocalError>,
    ) -> Result<()> {
        Ok(self.local.for_each_log_entry(options, visit)?)
    }

    /// Streams the canonical history to `output`, and returns the number of operations.
    pub fn export_history(&self, output: &mut dyn Write) -> Result<u64> {
        Ok(self.local.export_history(output)?)
    }

    /// Returns the changes that revocations exclude from `tree`, by path.
    pub fn list_excluded_changes(&self, tree: &Tree) -> Result<Vec<ExcludedChange>> {
        Ok(self.local.list_excluded_changes(tree)?)
    }

    /// Waits for the right to write operations.
    pub fn lock(&self) -> Result<RepositoryWriter> {
        Ok(self.local.lock()?)
    }

    /// Writes the content of `entry` to `output`. It starts only once all of it is here and verified.
    /// Content without blocks comes from the working file, and a change to that during the copy is an error.
    ///
    /// If an earlier version is absent, the next sync fetches it.
    pub fn write_content(&self, entry: &FileEntry, output: &mut impl Write) -> Result<()> {
        Ok(self.manage_files().write_content(entry, output)?)
    }

    /// Returns the files of `tree` that are not up to date here. `workdir` is `None` for a bare repository.
    pub fn find_pending_files(
        &self,
        tree: &Tree,
        workdir: Option<&Workdir>,
    ) -> Result<PendingFiles> {
        Ok(self.manage_files().find_pending_files(tree, workdir)?)
    }

    /// Returns, for each of `contents`, whether all of it is on this device.
    pub fn check_contents<'a>(
        &self,
        contents: impl IntoIterator<Item = &'a ContentRef>,
    ) -> Result<Vec<bool>> {
        Ok(self.local.check_contents(contents)?)
    }

    /// Returns the layer below, for tests and tools. Its API may change in any release.
    pub fn as_local(&self) -> &LocalRepository {
        &self.local
    }

    pub(crate) fn get_state(&self) -> Result<Arc<RepositoryState>> {
        Ok(self.local.get_state()?)
    }

    pub(crate) fn get_history(&self) -> Result<&dyn History> {
        Ok(self.local.get_history()?)
    }
}

impl AsRef<LocalRepository> for Repository {
    fn as_ref(&self) -> &LocalRepository {
        &self.local
    }
}

impl fmt::Debug for Repository {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.local.fmt(formatter)
    }
}
