//! Rebuilds lost blocks from working files, which may be their only other copy.

use std::collections::HashSet;

use gannet_core::{BlockId, block::VerifiedBlock, transfer::BlockStorage};

use super::{Locked, filesystem::DirectoryCache};
use crate::{
    ContentRef, Result,
    content::{BlockSink, ContentError, Importer, PreviousVersion},
};

/// Sees the blocks that are held, and stores nothing.
struct TrialSink<'a>(&'a Importer);

impl Locked<'_> {
    /// Encrypts again each checked-out file whose blocks are incomplete. Encryption is deterministic,
    /// so that gives the same blocks unless the key epoch has changed; only then are they stored.
    pub(super) fn refill_blocks(&self) -> Result<()> {
        let (workdir, repository) = (self.workdir, &self.workdir.repository);
        let store = repository.get_device().get_block_store()?;
        // This also turns reported damage into wants.
        store.are_complete(&repository.get_id(), &[])?;
        if store
            .list_wants(&repository.get_id(), None, 1)
            .is_ok_and(|wants| wants.is_empty())
            || repository.get_selection()?.is_compact()
        {
            return Ok(());
        }
        let mut files = Vec::new();
        workdir.state.for_each_record(|path, record| {
            if let ContentRef::Blocks(content) = record.content {
                files.push((path, content, record.stat.size));
            }
        })?;
        let roots: Vec<_> = files.iter().map(|(_, content, _)| content.root).collect();
        let mut is_complete = store
            .are_complete(&repository.get_id(), &roots)?
            .into_iter();
        files.retain(|_| is_complete.next() == Some(false));
        if files.is_empty() {
            return Ok(());
        }
        let mut writer = repository.lock()?;
        let importer = Importer::new(repository, &writer.get_epoch_key()?)?;
        let mut directories = DirectoryCache::new(&workdir.root);
        for (path, content, size) in files {
            let previous = PreviousVersion::load(&repository.get_blocks()?, &content, size)?;
            let mut reproduce = |sink: &dyn BlockSink| -> Result<bool> {
                let opened = directories
                    .open_parent(&path)
                    .and_then(|(directory, name)| directory.open_file(name));
                let Some((mut file, _)) = opened.ok().filter(|(_, stat)| stat.size == size) else {
                    return Ok(false);
                };
                match importer
                    .get_writer_for(sink)
                    .write_blocks(&mut file, &previous)
                {
                    Err(ContentError::Input(_)) => Ok(false),
                    written => Ok(written?.0 == content),
                }
            };
            if reproduce(&TrialSink(&importer))? {
                reproduce(&importer)?;
            }
        }
        let roots: HashSet<_> = roots.into_iter().collect();
        importer.flush_selected(|root| roots.contains(root))
    }
}

impl BlockSink for TrialSink<'_> {
    fn put_block(&self, _: &VerifiedBlock) -> Result<(), ContentError> {
        Ok(())
    }

    fn has_block(&self, id: &BlockId) -> Result<bool, ContentError> {
        self.0.has_block(id)
    }
}
