//! Reading, writing, following and syncing one repository.

use std::{fs::File, path::Path, sync::Arc, time::Duration};

use gannet::{ApplyItem, FileEntry, FileSource, TreePath, network};
use parking_lot::Mutex;

use crate::{
    Cancellation, GannetError, SyncResult,
    error::Result,
    fork::ProcessBound,
    sync::{check_report, create_options},
};

/// One repository of a device.
#[derive(uniffi::Object)]
pub struct Repository(pub(crate) ProcessBound<gannet::Repository>);

/// Reports the changes to a repository's files, from any process or sync.
#[derive(uniffi::Object)]
pub struct Subscription {
    repository: Arc<Repository>,
    changes: ProcessBound<Mutex<gannet::TreeSubscription>>,
}

/// A visible file.
#[derive(uniffi::Record)]
pub struct FileInfo {
    /// Its path, with `/` between names.
    pub path: String,
    /// The id of the operation that wrote it.
    pub version: String,
    /// Its length in bytes.
    pub size: u64,
    /// Its modification time, in nanoseconds since the Unix epoch.
    pub mtime_ns: i64,
    /// Whether all of its content is on this device.
    pub is_complete: bool,
}

/// A file that changed, or whose content has arrived.
#[derive(uniffi::Record)]
pub struct FileEvent {
    /// Its path.
    pub path: String,
    /// The file, unless it was deleted.
    pub file: Option<FileInfo>,
}

/// One change of `apply`.
#[derive(uniffi::Record)]
pub struct FileWrite {
    /// The path in the repository.
    pub path: String,
    /// Its new content.
    pub content: FileContent,
    /// The version that the content was derived from. A version that arrived since is then kept as a
    /// conflict. Without it, the change replaces whatever is visible.
    #[uniffi(default = None)]
    pub base_version: Option<String>,
}

/// The new content of a path.
#[derive(uniffi::Enum)]
pub enum FileContent {
    /// These bytes.
    Bytes { data: Vec<u8> },
    /// The local file at `path`, which is streamed.
    LocalFile { path: String },
    /// None: the path is deleted.
    Deleted,
}

#[uniffi::export]
impl Repository {
    /// Returns the repository's id.
    pub fn get_id(&self) -> String {
        self.0.get_unchecked().get_id().to_string()
    }

    /// Saves `changes` durably and offline, all or none, and returns the version of each.
    pub fn apply(&self, changes: Vec<FileWrite>, message: String) -> Result<Vec<String>> {
        let repository = self.0.get()?;
        let convert_change = |change: FileWrite| {
            let path = parse_path(change.path)?;
            let base = change
                .base_version
                .map(|version| repository.find_base(&path, &version))
                .transpose()?;
            let source = match change.content {
                FileContent::Bytes { data } => FileSource::Bytes(data.into()),
                FileContent::LocalFile { path } => FileSource::File(path.into()),
                FileContent::Deleted => FileSource::Delete,
            };
            Ok((ApplyItem { path, source }, base))
        };
        let items = changes
            .into_iter()
            .map(convert_change)
            .collect::<Result<_>>()?;
        let ids = repository.apply_with_bases(items, &message)?;
        Ok(ids.iter().map(ToString::to_string).collect())
    }

    /// Returns the files at or below `prefix`, in ascending order of path.
    #[uniffi::method(default(prefix = None))]
    pub fn list_files(&self, prefix: Option<String>) -> Result<Vec<FileInfo>> {
        let prefix = prefix.map(parse_path).transpose()?;
        self.describe_files(&self.0.get()?.get_tree()?.list_files(prefix.as_ref())?)
    }

    /// Returns the verified content of the file `path`.
    pub fn read_file(&self, path: String) -> Result<Vec<u8>> {
        let mut content = Vec::new();
        self.0
            .get()?
            .write_content(&self.find_complete_file(path)?, &mut content)?;
        Ok(content)
    }

    /// Streams the verified content of the file `path` into the new local file `output_path`.
    pub fn export_file(&self, path: String, output_path: String) -> Result<()> {
        let (entry, output_path) = (self.find_complete_file(path)?, Path::new(&output_path));
        let mut output =
            File::create_new(output_path).map_err(gannet::Error::from_io("create", output_path))?;
        let result = self.0.get()?.write_content(&entry, &mut output);
        drop(output);
        // The first error is the one to report.
        Ok(result.inspect_err(|_| drop(std::fs::remove_file(output_path)))?)
    }

    /// Returns the document of `gannet status --json`.
    pub fn get_status_json(&self) -> Result<String> {
        Ok(serde_json::to_string(&self.0.get()?.get_status()?)
            .expect("the status has only text keys"))
    }

    /// Starts following the changes after the current files.
    pub fn subscribe(self: Arc<Self>) -> Result<Subscription> {
        Ok(Subscription {
            changes: self.0.bind(Mutex::new(self.0.get()?.subscribe()?)),
            repository: self,
        })
    }

    /// Exchanges operations and content with the repository's remotes. An incomplete sync is an error.
    #[uniffi::method(default(timeout = None, cancellation = None))]
    pub fn sync(
        &self,
        timeout: Option<Duration>,
        cancellation: Option<Arc<Cancellation>>,
    ) -> Result<SyncResult> {
        let options = create_options(timeout, cancellation);
        check_report(network::sync(
            self.0.get()?.get_device(),
            std::slice::from_ref(self.0.get()?),
            &options,
            &|_| {},
        )?)
    }

    /// Runs `sync` without blocking the caller. Cancelling the task ends the transfers.
    #[uniffi::method(default(timeout = None))]
    pub async fn sync_async(&self, timeout: Option<Duration>) -> Result<SyncResult> {
        let (device, options) = (
            self.0.get()?.get_device().clone(),
            create_options(timeout, None),
        );
        check_report(
            network::sync_async(device, vec![self.0.get()?.clone()], options, |_| {}).await?,
        )
    }
}

impl Repository {
    fn check_readable_files(&self, entries: &[&FileEntry]) -> Result<Vec<bool>> {
        let flags = self.0.get()?.manage_files().check_readable_files(entries);
        Ok(flags.map_err(gannet::Error::from)?)
    }

    fn find_complete_file(&self, path: String) -> Result<FileEntry> {
        let path = parse_path(path)?;
        match self.0.get()?.get_tree()?.get_file(&path)? {
            Some(entry) if self.check_readable_files(&[&entry])? == [true] => Ok(entry),
            Some(_) => Err(GannetError::Incomplete(format!(
                "the content of {path:?} is not on this device yet"
            ))),
            None => Err(GannetError::Failed(format!(
                "the repository has no file {path:?}"
            ))),
        }
    }

    fn describe_files<'a>(
        &self,
        entries: impl IntoIterator<Item = &'a FileEntry> + Clone,
    ) -> Result<Vec<FileInfo>> {
        let flags = self.check_readable_files(&Vec::from_iter(entries.clone()))?;
        let describe = |(entry, is_complete): (&FileEntry, bool)| FileInfo {
            path: entry.path.as_str().into(),
            version: entry.version.to_string(),
            size: entry.size,
            mtime_ns: entry.mtime_ns,
            is_complete,
        };
        Ok(entries.into_iter().zip(flags).map(describe).collect())
    }
}

#[uniffi::export]
impl Subscription {
    /// Returns what changed since the last call. The list is empty if nothing has within `timeout`.
    pub fn wait_for_changes(&self, timeout: Duration) -> Result<Vec<FileEvent>> {
        let changes = self
            .changes
            .get()?
            .lock()
            .wait_for_changes(timeout)?
            .unwrap_or_default();
        let entries = changes.iter().filter_map(|(_, entry)| entry.as_ref());
        let mut files = self.repository.describe_files(entries)?.into_iter();
        let create_event = |(path, entry): (TreePath, Option<FileEntry>)| FileEvent {
            path: path.as_str().into(),
            file: entry.and_then(|_| files.next()),
        };
        Ok(changes.into_iter().map(create_event).collect())
    }
}

pub(crate) fn parse_path(path: String) -> Result<TreePath> {
    TreePath::new(path).map_err(GannetError::from_argument("path"))
}
