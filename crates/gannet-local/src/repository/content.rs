//! Content in a device's block store.

use std::io::Read;

use gannet_core::{BlockId, RepositoryId, block::VerifiedBlock, transfer::Root};
use gannet_model::{Content, ContentRef, EpochKey, MAX_INLINE_BYTES, keys::Zeroizing};
use gannet_store::{BlockStore, BlockWriter, StoreError};
use parking_lot::Mutex;

use crate::{LocalRepository, Result};
use gannet_content::{
    BlockSink, BlockSource, ContentError, ContentWriter, PreviousVersion, derive_content_secret,
};

/// One repository's blocks on this device.
pub struct RepositoryBlocks {
    store: BlockStore,
    repository: RepositoryId,
}

/// Turns files into content for a commit. It may be shared between threads.
///
/// Hold the repository's writer from before creating it until the commit, and flush before the commit.
pub struct Importer {
    repository: LocalRepository,
    blocks: RepositoryBlocks,
    writer: BlockWriter,
    secret: Zeroizing<[u8; 32]>,
    /// The files whose blocks have all been put since the last flush.
    roots: Mutex<Vec<Root>>,
}

impl LocalRepository {
    /// Returns the source from which [`gannet_content::read_blocks`] reads this repository's content.
    pub fn get_blocks(&self) -> Result<RepositoryBlocks> {
        Ok(RepositoryBlocks {
            store: self.get_device().get_block_store()?.clone(),
            repository: self.get_id(),
        })
    }

    /// Returns whether all of `content` is on this device.
    pub fn is_content_complete(&self, content: &ContentRef) -> Result<bool> {
        Ok(self.check_contents([content])? == [true])
    }

    /// Returns [`Self::is_content_complete`] for each of `contents`.
    pub fn check_contents<'a>(
        &self,
        contents: impl IntoIterator<Item = &'a ContentRef>,
    ) -> Result<Vec<bool>> {
        let roots: Vec<_> = contents.into_iter().map(ContentRef::get_root).collect();
        let block_roots: Vec<_> = roots.iter().flatten().copied().collect();
        let mut is_complete = match block_roots.is_empty() {
            true => Vec::new(),
            false => self
                .get_device()
                .get_block_store()?
                .are_complete(&self.get_id(), &block_roots)?,
        }
        .into_iter();
        Ok(roots
            .iter()
            .map(|root| root.is_none() || is_complete.next() == Some(true))
            .collect())
    }

    /// Brings the block index into agreement with the roots that the history names, after either was
    /// lost, rebuilt or restored. See [`BlockStore::register_roots`].
    pub fn register_history_roots(&self) -> Result<()> {
        let device = self.get_device();
        let own_key = match device.get_secret() {
            Ok(secret) => secret.get_peer_key(),
            // An application may keep the secret.
            Err(_) => device.get_layout().read_peer_key()?,
        };
        if (device.get_block_store()?).register_roots(
            device.get_store()?,
            &self.get_id(),
            Some(&own_key),
        )? {
            device.notify_listeners();
        }
        Ok(())
    }

    /// Records those of `roots` whose blocks are all held as complete.
    pub fn register_complete_roots(&self, roots: &[BlockId]) -> Result<()> {
        let (id, blocks) = (self.get_id(), self.get_device().get_block_store()?);
        let mut complete_roots = Vec::new();
        for (root, is_complete) in roots.iter().zip(blocks.are_complete(&id, roots)?) {
            if !is_complete {
                complete_roots.extend(blocks.measure_root(&id, *root)?);
            }
        }
        if !complete_roots.is_empty() {
            blocks.add_roots(&id, &complete_roots)?;
            self.get_device().notify_listeners();
        }
        Ok(())
    }

    /// Stores as blocks the plain files that the earlier roots among `roots` reach, before this device becomes their custodian.
    pub(crate) fn pack_reused_roots(&self, roots: &[BlockId]) -> Result<()> {
        let (id, device) = (self.get_id(), self.get_device());
        if roots.is_empty() || !device.get_block_store()?.has_plain_rows(&id)? {
            return Ok(());
        }
        let positions = device.get_store()?.find_roots(&id, roots)?;
        let reused =
            (roots.iter().zip(positions)).filter_map(|(root, position)| position.map(|_| *root));
        let store = device.get_block_store()?;
        match store.pack_reachable_blocks(&id, &Vec::from_iter(reused)) {
            // A rename must work on a full disk. The plain files stay this device's copies.
            Err(error) if error.is_out_of_space() => Ok(()),
            result => Ok(result?),
        }
    }

    /// Calls `action` with what this process remembers of the repository's content.
    pub fn use_content_cache<T>(&self, action: impl FnOnce(&mut crate::ContentCache) -> T) -> T {
        action(
            self.get_device()
                .get_content_caches()
                .lock()
                .entry(self.get_id())
                .or_default(),
        )
    }
}

impl Importer {
    /// Creates an importer that encrypts under `epoch_key`.
    pub fn new(repository: &impl AsRef<LocalRepository>, epoch_key: &EpochKey) -> Result<Self> {
        let repository = repository.as_ref();
        let blocks = repository.get_blocks()?;
        Ok(Self {
            writer: blocks.store.create_writer(&blocks.repository),
            repository: repository.clone(),
            blocks,
            secret: derive_content_secret(epoch_key).into(),
            roots: Mutex::default(),
        })
    }

    /// Reads all of `input`, and returns its content and its size in bytes.
    pub fn import(&self, input: &mut impl Read) -> Result<(Content, u64)> {
        self.import_version(input, None)
    }

    /// Like [`Self::import`], but stores only the difference from `previous`, which is the content
    /// and size of an earlier version.
    pub fn import_version(
        &self,
        input: &mut impl Read,
        previous: Option<(&ContentRef, u64)>,
    ) -> Result<(Content, u64)> {
        let mut head = Vec::new();
        (input
            .take(MAX_INLINE_BYTES as u64 + 1)
            .read_to_end(&mut head))
        .map_err(ContentError::Input)?;
        if head.len() <= MAX_INLINE_BYTES {
            let size = head.len() as u64;
            return Ok((Content::Inline(head.into()), size));
        }
        let previous = self.load_previous(previous)?;
        let (content, size) = self
            .get_writer()
            .write_blocks(&mut head.as_slice().chain(input), &previous)?;
        Ok((Content::Blocks(content), size))
    }

    /// Makes everything imported so far durable, and has it offered to remotes.
    pub fn flush(&self) -> Result<()> {
        self.flush_selected(|_| true)
    }

    /// Like [`Self::flush`], but only the roots that satisfy `is_committed` are offered.
    pub fn flush_selected(&self, is_committed: impl Fn(&BlockId) -> bool) -> Result<()> {
        let mut roots = std::mem::take(&mut *self.roots.lock());
        roots.retain(|root| is_committed(&root.id));
        if !roots.is_empty() {
            self.writer.flush_roots(&roots)?;
        }
        Ok(())
    }

    /// Loads `version`, which is a content and its size, as the base of a new version, unless it has purged content.
    pub fn load_previous(
        &self,
        version: Option<(&ContentRef, u64)>,
    ) -> Result<PreviousVersion<'_>, ContentError> {
        match version {
            Some((ContentRef::Blocks(content), size))
                if !self.blocks.has_purged_content(content.root)? =>
            {
                // An own version must not depend on a plain file, whose loss counts as no damage.
                let RepositoryBlocks { store, repository } = &self.blocks;
                match store.pack_reachable_blocks(repository, &[content.root]) {
                    Err(error) if error.is_out_of_space() => Ok(PreviousVersion::default()),
                    Err(error) => Err(error.into()),
                    Ok(()) => PreviousVersion::load(&self.blocks, content, size),
                }
            }
            _ => Ok(PreviousVersion::default()),
        }
    }

    pub fn get_source(&self) -> &dyn BlockSource {
        &self.blocks
    }

    /// Makes the blocks that were put durable and readable, and records no root.
    pub fn flush_blocks(&self) -> Result<()> {
        Ok(self.writer.flush()?)
    }

    pub fn get_writer(&self) -> ContentWriter<'_> {
        ContentWriter::new(self, &self.secret)
    }
}

impl BlockSink for Importer {
    fn put_block(&self, block: &VerifiedBlock) -> Result<(), ContentError> {
        Ok(self.writer.put(block)?)
    }

    fn has_block(&self, id: &BlockId) -> Result<bool, ContentError> {
        Ok(self
            .blocks
            .store
            .has_packed_block(&self.blocks.repository, id)?)
    }

    fn add_root(&self, root: Root) {
        self.roots.lock().push(root);
    }

    fn mark_token_delta(&self, id: BlockId, form: gannet_model::kinds::DeltaForm) {
        self.repository.mark_token_delta(id, form);
    }
}

impl RepositoryBlocks {
    /// Returns whether `root` or one of its delta bases is purged.
    fn has_purged_content(&self, root: BlockId) -> Result<bool, ContentError> {
        if !self.store.has_withdrawals(&self.repository)? {
            return Ok(false);
        }
        let mut roots = self.store.read_chain(&self.repository, &root)?.bases;
        roots.push(root);
        let withdrawals = self.store.get_withdrawals(&self.repository, &roots)?;
        Ok(withdrawals.iter().flatten().any(|root| root.is_purged))
    }

    /// Has the content that lacks a block fetched again. Call it after [`ContentError::MissingBlock`].
    pub fn recheck_roots(&self) -> Result<()> {
        self.store.recheck_roots(&self.repository)?;
        Ok(())
    }
}

impl BlockSource for RepositoryBlocks {
    fn read_unverified(&self, id: &BlockId, buffer: &mut Vec<u8>) -> Result<bool, ContentError> {
        match self.store.read_unverified(&self.repository, id, buffer) {
            Err(StoreError::DamagedBlock { .. }) => Ok(false),
            result => Ok(result?),
        }
    }

    fn discard_damaged(&self, id: &BlockId) -> Result<(), ContentError> {
        // A verified read drops a damaged block.
        match self.store.read_block(&self.repository, id) {
            Ok(_) | Err(StoreError::DamagedBlock { .. }) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }
}
