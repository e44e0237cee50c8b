//! Following the visible files of a repository.

use std::{
    collections::BTreeMap,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use gannet_core::OperationId;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Repository;
use crate::{FileEntry, HomeListener, Result, Tree, TreeCursor, TreePath};

/// A path with its visible file, or `None` if that was deleted.
pub type FileChange = (TreePath, Option<FileEntry>);

/// Reports the changes to a repository's visible files, from any process or sync. A file whose
/// content is incomplete is reported again once its content has arrived.
pub struct TreeSubscription {
    repository: Repository,
    cursor: TreeCursor,
    versions: BTreeMap<TreePath, OperationId>,
    /// The visible files whose content was incomplete at the last check.
    incomplete: Vec<FileEntry>,
    blocking_wakeup: Mutex<mpsc::Receiver<()>>,
    async_wakeup: Arc<Notify>,
    _listener: HomeListener,
}

impl Repository {
    /// Starts following the changes after the current tree.
    pub fn subscribe(&self) -> Result<TreeSubscription> {
        let (sender, blocking_wakeup) = mpsc::sync_channel(1);
        let async_wakeup = Arc::new(Notify::new());
        let notify = async_wakeup.clone();
        let listener = self.get_device().add_listener(move |_| {
            // A full channel already holds a wakeup.
            let _ = sender.try_send(());
            notify.notify_one();
        });
        let tree = self.get_tree()?;
        let (mut versions, mut block_files) = (BTreeMap::new(), Vec::new());
        for entry in tree.iter_files(None)? {
            let entry = entry?;
            versions.insert(entry.path.clone(), entry.version);
            block_files.extend(entry.content.get_root().map(|_| entry));
        }
        let mut subscription = TreeSubscription {
            repository: self.clone(),
            cursor: tree.get_cursor()?,
            versions,
            incomplete: block_files,
            blocking_wakeup: blocking_wakeup.into(),
            async_wakeup,
            _listener: listener,
        };
        subscription.take_completed_files()?;
        Ok(subscription)
    }
}

impl TreeSubscription {
    /// Returns the files that changed since the last call, in ascending order of path, or `None` if none
    /// has changed within `timeout`. Several changes to one path in between are reported as the last.
    pub fn wait_for_changes(&mut self, timeout: Duration) -> Result<Option<Vec<FileChange>>> {
        let start = Instant::now();
        loop {
            if let Some(changes) = self.poll_changes()? {
                return Ok(Some(changes));
            }
            let Some(remaining) = timeout.checked_sub(start.elapsed()) else {
                return Ok(None);
            };
            // The state is checked again after a timeout too.
            let _ = self.blocking_wakeup.get_mut().recv_timeout(remaining);
        }
    }

    /// Like [`Self::wait_for_changes`] with no timeout, under any executor. It is cancel safe. Only
    /// the wait is asynchronous: the changes are read from the local disk on the caller's thread.
    pub async fn receive_changes(&mut self) -> Result<Vec<FileChange>> {
        loop {
            if let Some(changes) = self.poll_changes()? {
                return Ok(changes);
            }
            self.async_wakeup.notified().await;
        }
    }

    fn poll_changes(&mut self) -> Result<Option<Vec<FileChange>>> {
        let mut files = BTreeMap::new();
        let tree = self.repository.get_tree()?;
        // The cursor also covers the merged views, which appear with no operation.
        if tree.get_cursor()? != self.cursor {
            files = self.take_changes(&tree)?;
            (self.incomplete).retain(|entry| !files.contains_key(&entry.path));
            self.incomplete.extend(files.values().flatten().cloned());
        }
        drop(tree);
        let completed = self.take_completed_files()?.into_iter();
        files.extend(completed.map(|entry| (entry.path.clone(), Some(entry))));
        Ok((!files.is_empty()).then(|| files.into_iter().collect()))
    }

    fn take_completed_files(&mut self) -> Result<Vec<FileEntry>> {
        let contents = self.incomplete.iter().map(|entry| &entry.content);
        let mut is_complete = self.repository.local.check_contents(contents)?.into_iter();
        let completed = (self.incomplete).extract_if(.., |_| is_complete.next() == Some(true));
        Ok(completed.collect())
    }

    fn take_changes(&mut self, tree: &Tree) -> Result<BTreeMap<TreePath, Option<FileEntry>>> {
        let mut files = BTreeMap::new();
        match tree.list_changed_paths(&self.cursor)? {
            Some(paths) => {
                for path in paths {
                    let file = tree.get_file(&path)?;
                    files.insert(path, file);
                }
            }
            None => {
                files.extend(self.versions.keys().map(|path| (path.clone(), None)));
                files.extend(
                    tree.list_files(None)?
                        .into_iter()
                        .map(|entry| (entry.path.clone(), Some(entry))),
                );
            }
        }
        self.cursor = tree.get_cursor()?;
        files.retain(|path, file| match file {
            Some(entry) => self.versions.insert(path.clone(), entry.version) != Some(entry.version),
            None => self.versions.remove(path).is_some(),
        });
        Ok(files)
    }
}
