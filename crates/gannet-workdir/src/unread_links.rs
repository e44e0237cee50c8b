//! Hard links in `.gannet/unread/` to updates that no program has read yet.
//!
//! A save by rename frees the replaced inode, and with it the access time that
//! [`Workdir::was_never_read`] needs. A link keeps that inode until the save is committed.
//! A missing link is only a lack of proof, so no I/O error here fails a commit or a checkout.

use std::{
    collections::HashSet,
    ffi::OsString,
    fs::{self, Metadata},
    io,
    path::{Path, PathBuf},
};

use gannet_model::TreePath;

use super::{
    Locked, Workdir,
    access_times::has_unread_mark,
    filesystem::{Directory, DirectoryCache, Node},
    record::Record,
};
use crate::Result;

pub(super) const LINK_DIRECTORY_NAME: &str = "unread";

/// The link directory. It has at most one link for each tracked path, named by the hash of that path.
pub(super) struct UnreadLinks {
    directory: PathBuf,
}

impl UnreadLinks {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory }
    }

    /// Makes `staged_link` the link of `path`, replacing that of an earlier update.
    pub fn insert(&self, path: &str, staged_link: &Path) -> io::Result<()> {
        gannet_platform::create_private_directory(&self.directory)?;
        fs::rename(staged_link, self.get_link_path(path))
    }

    /// Returns the metadata of the link of `path`, if it refers to `inode`. It opens no descriptor of
    /// the file, since closing one would release this process's POSIX locks on it.
    pub fn read_metadata(&self, path: &str, inode: u64) -> Option<Metadata> {
        let metadata = self.get_link_path(path).symlink_metadata().ok()?;
        let node = (Directory::open(&self.directory).ok()?).get_node(&format_link_name(path));
        matches!(node, Ok(Some(Node::File(stat))) if stat.inode == inode).then_some(metadata)
    }

    pub fn remove(&self, path: &str) {
        let _ = fs::remove_file(self.get_link_path(path));
    }

    /// Removes the link of each path in `records`, unless its new record still describes the linked update.
    pub fn remove_superseded(&self, records: &[(TreePath, Option<Record>)]) {
        if records.is_empty() || !self.directory.exists() {
            return;
        }
        for (path, record) in records {
            let is_current = record.as_ref().is_some_and(|record| {
                needs_link(record) && self.read_metadata(path, record.stat.inode).is_some()
            });
            if !is_current {
                self.remove(path);
            }
        }
    }

    fn get_link_path(&self, path: &str) -> PathBuf {
        self.directory.join(format_link_name(path))
    }
}

impl Workdir {
    /// Links the staged file `slot` within the staging directory if its `record` needs a link, and
    /// returns the link's path for [`UnreadLinks::insert`].
    pub(super) fn stage_unread_link(&self, slot: &str, record: &Record) -> Option<PathBuf> {
        if !(gannet_platform::READS_KEEP_ACCESS_TIMES
            && needs_link(record)
            && self.has_access_times())
        {
            return None;
        }
        let staged_path = self.get_staging_path().join(slot);
        let link_path = staged_path.with_extension(LINK_DIRECTORY_NAME);
        fs::hard_link(staged_path, &link_path).ok()?;
        Some(link_path)
    }
}

impl Locked<'_> {
    /// Removes the links whose files were read or are missing, and those without a record, such as release 0.2.0's.
    pub(super) fn remove_unneeded_links(&self) -> Result<()> {
        let (state, links) = (&self.workdir.state, &self.workdir.state.unread_links);
        let Ok(entries) = fs::read_dir(&links.directory) else {
            return Ok(());
        };
        let mut unneeded_names: HashSet<_> =
            entries.flatten().map(|entry| entry.file_name()).collect();
        let mut directories = DirectoryCache::new(&self.workdir.root);
        state.for_each_stat("", |path, stat| {
            let name = OsString::from(format_link_name(path));
            if unneeded_names.contains(&name)
                && (links.read_metadata(path, stat.inode))
                    .is_some_and(|metadata| has_unread_mark(&metadata, &stat))
                && !matches!(directories.get_node(path), Ok(None))
            {
                unneeded_names.remove(&name);
            }
        })?;
        for name in unneeded_names {
            let _ = fs::remove_file(links.directory.join(name));
        }
        // This fails while a link remains. Without the directory, commits skip all of the above.
        let _ = fs::remove_dir(&links.directory);
        Ok(())
    }
}

/// Returns whether an editor may hold an earlier version than that of `record`. SQLite does not
/// support a database with several links.
fn needs_link(record: &Record) -> bool {
    !record.earlier_bases.is_empty() && !record.is_database()
}

fn format_link_name(path: &str) -> String {
    blake3::hash(path.as_bytes()).to_hex().to_string()
}
