//! Stores the blocks that working files reproduce.

use std::collections::HashSet;

use gannet_content::{
    PreviousVersion, TrialSink, derive_content_secret, rebuild_blocks, rebuild_moved_blocks,
};
use gannet_core::BlockId;
use gannet_model::{BlockContent, EpochKey, keyring::list_epochs, keys::Zeroizing};
use gannet_platform::vfs::File;
use gannet_store::ReachableBlocks;

use crate::{Importer, LocalRepository, Result};

/// Rebuilds the content of any number of files with one flush. Its user holds the repository's writer.
pub struct ContentRebuilder<'a> {
    repository: &'a LocalRepository,
    secrets: Zeroizing<Vec<[u8; 32]>>,
    /// `None` if this device has no epoch key.
    sink: Option<Importer>,
    rebuilt_roots: Vec<BlockId>,
}

impl LocalRepository {
    /// Runs [`ContentRebuilder::rebuild_content`] for one file, and flushes.
    pub fn rebuild_content(&self, content: &BlockContent, size: u64, file: &File) -> Result<bool> {
        let mut rebuilder = self.create_rebuilder()?;
        let is_rebuilt = rebuilder.rebuild_content(content, size, file)?;
        rebuilder.flush().map(|()| is_rebuilt)
    }

    /// Stores the missing data blocks of `content` whose chunks an edited `file` has at any offset, and flushes.
    pub fn rebuild_moved_blocks(
        &self,
        content: &BlockContent,
        size: u64,
        mut file: &File,
    ) -> Result<()> {
        let (id, store) = (self.get_id(), self.get_device().get_block_store()?);
        let mut reachable = ReachableBlocks::default();
        store.collect_reachable(&id, content.root, &mut reachable)?;
        let block_ids = Vec::from_iter(reachable.ids);
        let missing_ids = (block_ids.iter().zip(store.has_blocks(&id, &block_ids)?))
            .filter_map(|(block_id, is_held)| (!is_held).then_some(*block_id))
            .collect();
        let (mut rebuilder, source) = (self.create_rebuilder()?, self.get_blocks()?);
        if let Some(sink) = &rebuilder.sink {
            let previous = PreviousVersion::load(&source, content, size)?;
            rebuild_moved_blocks(sink, &rebuilder.secrets, &previous, missing_ids, &mut file)?;
        }
        rebuilder.rebuilt_roots.push(content.root);
        rebuilder.flush()
    }

    /// Returns a rebuilder with every epoch key that this device holds.
    pub fn create_rebuilder(&self) -> Result<ContentRebuilder<'_>> {
        let keys = self.list_epoch_keys()?;
        Ok(ContentRebuilder {
            repository: self,
            secrets: Zeroizing::new(keys.iter().map(derive_content_secret).collect()),
            sink: keys
                .first()
                .map(|key| Importer::new(self, key))
                .transpose()?,
            rebuilt_roots: Vec::new(),
        })
    }

    /// Returns each epoch key that this device holds, newest first.
    fn list_epoch_keys(&self) -> Result<Vec<EpochKey>> {
        (list_epochs(&*self.get_state()?).iter())
            .filter_map(|epoch| self.get_epoch_key(epoch).transpose())
            .collect()
    }
}

impl ContentRebuilder<'_> {
    /// Stores the missing blocks of `content` that `file` reproduces, and returns whether `content`
    /// is complete after [`Self::flush`]. `file` may have grown.
    pub fn rebuild_content(
        &mut self,
        content: &BlockContent,
        size: u64,
        mut file: &File,
    ) -> Result<bool> {
        let (Some(sink), source) = (&self.sink, self.repository.get_blocks()?) else {
            return Ok(false);
        };
        let is_rebuilt = rebuild_blocks(&source, sink, &self.secrets, content, size, &mut file)?;
        self.rebuilt_roots
            .extend(is_rebuilt.then_some(content.root));
        Ok(is_rebuilt)
    }

    /// Like [`Self::rebuild_content`], for content that one key epoch wrote. It tries the epoch of the last success first,
    /// since each wrong one costs an encryption of the whole file.
    pub fn rebuild_new_content(
        &mut self,
        content: &BlockContent,
        size: u64,
        mut file: &File,
    ) -> Result<bool> {
        let (Some(sink), source) = (&self.sink, self.repository.get_blocks()?) else {
            return Ok(false);
        };
        for index in 0..self.secrets.len() {
            if rebuild_blocks(
                &source,
                sink,
                &self.secrets[index..=index],
                content,
                size,
                &mut file,
            )? {
                self.secrets[..=index].rotate_right(1);
                self.rebuilt_roots.push(content.root);
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether `file` reproduces every block of `content` that is not in `retained`. It stores nothing.
    pub fn can_rebuild(
        &self,
        content: &BlockContent,
        size: u64,
        mut file: &File,
        retained: &HashSet<BlockId>,
    ) -> Result<bool> {
        let (source, sink) = (
            self.repository.get_blocks()?,
            TrialSink(|id: &BlockId| Ok(retained.contains(id))),
        );
        Ok(rebuild_blocks(
            &source,
            &sink,
            &self.secrets,
            content,
            size,
            &mut file,
        )?)
    }

    /// Makes the blocks durable, and records the rebuilt roots as complete.
    pub fn flush(self) -> Result<()> {
        self.sink.as_ref().map(Importer::flush_blocks).transpose()?;
        self.repository.register_complete_roots(&self.rebuilt_roots)
    }
}
