//! Keeps a received rename from widening local permissions.
//! A checkout runs it as a removal in one batch, and a creation in a later one, or in a later checkout if the content must be fetched.

use std::{
    collections::{HashMap, HashSet},
    io,
};

use gannet_content::Digest;
use gannet_core::codec::Writer;
use gannet_local::{FileEntry, Tree};
use gannet_model::{ContentRef, TreePath};
use gannet_platform::vfs::{self as fs, File};
use parking_lot::Mutex;

use super::{Workdir, filesystem::list_ancestors, plan::PlannedTask, state::Variable};
use crate::Result;

/// The most directories that are told apart for one [`SourceKey`], which bounds the cost of equal files.
const MAX_SOURCE_DIRECTORIES: usize = 16;

/// What the later batches of the running checkout need from the earlier ones.
#[derive(Default)]
pub(super) struct RunningCheckout {
    /// The directories that are about to get a file, and that no removal may therefore prune.
    awaited_directories: Mutex<HashSet<String>>,
    /// By file and directory, the permission bits that the removed files were denied.
    denied_permissions: Mutex<HashMap<SourceKey, HashMap<String, u32>>>,
    /// The value of [`Variable::PendingPermissions`] at the start of the latest checkout.
    pending_permissions: Mutex<HashMap<TreePath, u32>>,
}

/// What a file keeps in a rename, or in an edit and a move to another directory.
#[derive(PartialEq, Eq, Hash)]
enum SourceKey {
    Content(Digest),
    Name(String),
}

/// Ends a [`RunningCheckout`] when it is dropped.
pub(super) struct CheckoutGuard<'a>(&'a RunningCheckout);

impl RunningCheckout {
    /// Starts a checkout of `tasks`.
    pub fn start(&self, tasks: &[PlannedTask]) -> CheckoutGuard<'_> {
        if tasks.iter().any(|task| task.size.is_none()) {
            let written = tasks.iter().filter(|task| task.size.is_some());
            let directories = written.flat_map(|task| list_ancestors(&task.path).skip(1));
            *self.awaited_directories.lock() = directories.map(String::from).collect();
        }
        CheckoutGuard(self)
    }

    pub fn is_awaited(&self, directory: &str) -> bool {
        self.awaited_directories.lock().contains(directory)
    }
}

impl Drop for CheckoutGuard<'_> {
    fn drop(&mut self) {
        *self.0.awaited_directories.lock() = HashSet::new();
        *self.0.denied_permissions.lock() = HashMap::new();
    }
}

impl Workdir {
    /// Stores what the files that `tasks` remove deny to those that they write. It precedes the removals,
    /// after which a crash would leave no trace of those permissions.
    pub(super) fn prepare_permissions(
        &self,
        tree: &Tree,
        tasks: &[PlannedTask],
        waiting: &[TreePath],
    ) -> Result<()> {
        self.load_pending_permissions()?;
        let (removals, writes): (Vec<_>, Vec<_>) =
            tasks.iter().partition(|task| task.size.is_none());
        for task in &removals {
            if let Some(record) = self.state.get_record(&task.path)? {
                self.remember_permissions(&task.path, &record.content);
            }
        }
        if removals.is_empty() {
            return Ok(());
        }
        let previous = self.running_checkout.pending_permissions.lock().clone();
        let paths = writes.iter().map(|task| &task.path);
        self.store_pending_permissions(tree, paths.chain(waiting).chain(previous.keys()))
    }

    /// Remembers what the file `removed_path` with `content` and its directories deny to other users.
    fn remember_permissions(&self, removed_path: &TreePath, content: &ContentRef) {
        let read_denied = |path: &str| {
            let metadata = fs::symlink_metadata(self.root_path.join(path)).ok()?;
            Some((path.to_owned(), metadata.denied_permissions))
        };
        let denied = Vec::from_iter(list_ancestors(removed_path).filter_map(read_denied));
        let mut known = self.running_checkout.denied_permissions.lock();
        for key in list_source_keys(removed_path, content) {
            let sources = known.entry(key).or_default();
            for (path, bits) in denied.iter().filter(|(_, bits)| *bits != 0) {
                // The empty path is no directory of any file, so its bits always apply.
                let is_unconditional =
                    *path == **removed_path || sources.len() >= MAX_SOURCE_DIRECTORIES;
                let path = if is_unconditional { "" } else { path };
                *sources.entry(path.to_owned()).or_default() |= bits;
            }
        }
    }

    /// Denies to the staged `file` what was denied to a removed file with the content or the name of `entry`.
    pub(super) fn restrict_permissions(&self, entry: &FileEntry, file: &File) -> io::Result<()> {
        file.remove_permissions(self.compute_denied_permissions(entry))
    }

    fn load_pending_permissions(&self) -> Result<()> {
        let pending = (self.state).decode_variable(Variable::PendingPermissions, |reader| {
            reader.read_list("pending permission count", reader.len(), |reader| {
                Ok((TreePath::decode(reader)?, reader.read_varint()? as u32))
            })
        })?;
        *self.running_checkout.pending_permissions.lock() = pending.into_iter().flatten().collect();
        Ok(())
    }

    /// Stores the denied permissions of `paths`, which the running checkout may leave for a later one.
    pub(super) fn store_pending_permissions<'a>(
        &self,
        tree: &Tree,
        paths: impl Iterator<Item = &'a TreePath>,
    ) -> Result<()> {
        let previous = self.running_checkout.pending_permissions.lock().clone();
        let has_removals = !self.running_checkout.denied_permissions.lock().is_empty();
        let mut pending = HashMap::new();
        for path in paths.filter(|path| has_removals || previous.contains_key(*path)) {
            let bits = (tree.get_file(path)?).map(|entry| self.compute_denied_permissions(&entry));
            pending.extend(
                bits.filter(|bits| *bits != 0)
                    .map(|bits| (path.clone(), bits)),
            );
        }
        if pending != previous {
            let mut bytes = Vec::new();
            bytes.write_list(&Vec::from_iter(&pending), |output, (path, bits)| {
                output.write_bytes(path.as_bytes());
                output.write_varint((**bits).into());
            });
            let value = (!pending.is_empty()).then_some(bytes);
            self.state
                .set_variable(Variable::PendingPermissions, value)?;
            // The checkout may still write an intermediate version of such a file.
            *self.running_checkout.pending_permissions.lock() = pending;
        }
        Ok(())
    }

    fn compute_denied_permissions(&self, entry: &FileEntry) -> u32 {
        let pending = self
            .running_checkout
            .pending_permissions
            .lock()
            .get(&entry.path)
            .copied();
        let known = self.running_checkout.denied_permissions.lock();
        let keys = list_source_keys(&entry.path, &entry.content);
        // A directory that still contains the file still protects it.
        (keys.iter().filter_map(|key| known.get(key)).flatten())
            .filter(|(path, _)| !list_ancestors(&entry.path).any(|other| other == *path))
            .fold(pending.unwrap_or(0), |all, (_, bits)| all | bits)
    }
}

fn list_source_keys(path: &TreePath, content: &ContentRef) -> [SourceKey; 2] {
    [
        SourceKey::Content(*content.get_digest()),
        SourceKey::Name(path.get_name().to_owned()),
    ]
}
