//! Decides which received files are stored once, as a clone of a plain file in the block store.

use std::path::{Path, PathBuf};

use gannet_core::is_media_path;
use gannet_local::{FileEntry, Tree};
use gannet_model::BlockContent;
use gannet_platform::{
    Flush, can_clone_files,
    vfs::{self, Directory, File},
};
use gannet_store::blocks::PlainPart;

use super::{Workdir, space::SelectedFile};
use crate::{FileManager, Result};

/// A smaller file has too much of its content in the blocks that stay in a pack.
const MIN_FILE_BYTES: u64 = 1 << 20;

fn is_candidate(path: &str, size: u64) -> bool {
    size >= MIN_FILE_BYTES && is_media_path(path)
}

impl FileManager<'_> {
    /// Has those of the newly wanted `files` stored once that are new media of which this device is no custodian.
    pub(super) fn expect_plain_files<'a>(
        &self,
        tree: &Tree,
        files: impl Iterator<Item = &'a SelectedFile>,
    ) -> Result<()> {
        let mut files = files
            .filter(|file| is_candidate(&file.path, file.size))
            .peekable();
        let Some(workdir) = files.peek().and_then(|_| self.open_cloning_workdir()) else {
            return Ok(());
        };
        let (mut authors, mut roots) = (self.repository.create_author_index()?, Vec::new());
        for file in files {
            if let Some(entry) = tree.get_file(&file.path)?
                && !entry.executable
                && workdir.state.get_record(&file.path)?.is_none()
                && authors.get_author(&entry)? != authors.get_own_key()
                && !authors.has_removed_author(&entry)?
            {
                roots.push(PlainPart {
                    id: file.content.root,
                    key: *file.content.key,
                    offset: 0,
                    size: file.size,
                });
            }
        }
        let store = self.repository.get_device().get_block_store()?;
        Ok(store.expect_plain_files(&self.repository.get_id(), roots)?)
    }

    /// Stores as blocks the plain files of which this device has become a custodian, by the removal of their author.
    pub(super) fn pack_custodial_files(&self) -> Result<()> {
        let (id, state) = (self.repository.get_id(), self.repository.get_state()?);
        let mut authors =
            (state.iter_branches()).filter_map(|(branch, _)| state.get_branch_author(branch));
        if authors.all(|author| state.get_membership().is_member(&author)) {
            return Ok(());
        }
        let store = self.repository.get_device().get_block_store()?;
        let mut roots = store.list_plain_roots(&id)?;
        let mut custodies = self.get_custodies(&roots)?.into_iter();
        roots.retain(|_| custodies.next().is_some_and(|custody| custody.is_custodian));
        match store.pack_plain_files(&id, &roots) {
            // The plain files stay this device's copies until the next attempt.
            Err(error) if error.is_out_of_space() => Ok(()),
            result => Ok(result?),
        }
    }

    /// Returns the working directory, if it is on the home's file system and that has clones.
    fn open_cloning_workdir(&self) -> Option<Workdir> {
        let workdir = Workdir::open_configured(self.repository).ok()??;
        let home = self.repository.get_device().get_home();
        let can_clone = can_clone_files(home)
            && workdir.root.read_device()? == Directory::open(home).ok()?.read_device()?;
        can_clone.then_some(workdir)
    }
}

impl Workdir {
    /// Returns the path of the plain file of `content`, which has `size` bytes, if it has one.
    pub(super) fn find_plain_file(&self, content: &BlockContent, size: u64) -> Option<PathBuf> {
        let store =
            (size >= MIN_FILE_BYTES).then(|| self.repository.get_device().get_block_store())?;
        let path = store
            .ok()?
            .get_plain_path(&self.repository.get_id(), &content.root);
        vfs::exists(&path).then_some(path)
    }

    /// Makes the staged file `slot` a clone of the plain file of `entry`, and returns whether it has.
    pub(super) fn clone_plain_file(
        &self,
        entry: &FileEntry,
        content: &BlockContent,
        slot: &str,
    ) -> Result<bool> {
        let path = self.get_staging_path().join(slot);
        Ok(is_candidate(&entry.path, entry.size)
            && !entry.executable
            && (self.repository).clone_plain_file(content, entry.size, &path)?)
    }
}

/// Makes the plain file or its directory at `path` durable, as a part of `flush`. A failure costs at most a second download.
pub(super) fn sync_plain_path(flush: &Flush, path: &Path) {
    let result = match vfs::is_dir(path) {
        true => {
            Directory::open(path).and_then(|directory| flush.sync_directory(directory.as_handle()))
        }
        false => File::open(path).and_then(|file| flush.sync_read_only_file(&*file)),
    };
    if let Err(error) = result {
        tracing::warn!(%error, path = %path.display(), "cannot flush received media in the home");
    }
}
