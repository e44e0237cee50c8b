//! Decrypts a large file while its blocks are still arriving. See `journal/block-throughput.md`.
//!
//! The output has no name until a checkout links it into the staging directory. It therefore needs
//! no lock, and a crash leaves nothing to recover.

use std::{
    fs::File,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use gannet_core::BlockId;
use parking_lot::Mutex;

use super::{
    FileState, ProgressCounter, Workdir, checkout::StagedOutput, filesystem::create_unnamed_file,
};
use crate::{
    ContentRef, FileEntry, Result,
    content::{BlockSource, ContentError, RepositoryBlocks, read_blocks},
};

/// A smaller file is checked out in about the time that starting early would save.
pub(crate) const MIN_PRESTAGED_BYTES: u64 = 16 << 20;
const BLOCK_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Holds at most one file that is decrypted ahead of its checkout. Clones share it, and dropping
/// the last one discards it.
#[derive(Clone, Default)]
pub(crate) struct Prestager(Arc<Mutex<Option<PrestagedFile>>>);

struct PrestagedFile {
    entry: FileEntry,
    source: Arc<ArrivingBlocks>,
    /// Returns the file if it is verified and synced. It is `None` once it has been joined.
    thread: Option<JoinHandle<Result<File, ContentError>>>,
}

struct ArrivingBlocks {
    blocks: RepositoryBlocks,
    /// Whether the root is complete, so that an absent block is an error.
    is_complete: AtomicBool,
    is_cancelled: AtomicBool,
}

impl Workdir {
    /// Has checkouts use the file of `prestager`.
    pub(crate) fn with_prestager(self, prestager: Prestager) -> Self {
        Self { prestager, ..self }
    }

    /// Starts to decrypt the largest file that waits for content, which is the last to arrive. It does
    /// nothing if a larger one is prestaged, or if the disk would lack room for `download_bytes` more.
    pub(crate) fn prestage_largest_file(&self, download_bytes: u64) -> Result<()> {
        let Some(entry) = self.find_largest_waiting_file()? else {
            return Ok(());
        };
        let mut slot = self.prestager.0.lock();
        if let ContentRef::Blocks(content) = entry.content
            && slot
                .as_ref()
                .is_none_or(|other| other.entry.size < entry.size)
            && entry.size.saturating_add(download_bytes) <= self.measure_available_bytes()?
        {
            let file = create_unnamed_file(&self.state_directory, entry.executable)
                .map_err(self.describe_io("create an unnamed file in"))?;
            let source = Arc::new(ArrivingBlocks {
                blocks: self.repository.get_blocks()?,
                is_complete: AtomicBool::new(false),
                is_cancelled: AtomicBool::new(false),
            });
            let (thread_source, size) = (source.clone(), entry.size);
            let thread = thread::Builder::new()
                .name("prestage".into())
                .spawn(move || {
                    let progress = ProgressCounter::default();
                    let mut output = StagedOutput::new(&file, &progress);
                    read_blocks(&*thread_source, &content, size, &mut output)?;
                    file.sync_data().map_err(ContentError::Output)?;
                    Ok(file)
                });
            let thread = Some(thread.map_err(self.describe_io("start a thread for"))?);
            *slot = Some(PrestagedFile {
                entry,
                source,
                thread,
            });
        }
        Ok(())
    }

    fn find_largest_waiting_file(&self) -> Result<Option<FileEntry>> {
        let mut entries = Vec::new();
        for entry in self.repository.get_tree()?.iter_block_files()? {
            entries.extend(Some(entry?).filter(|entry| entry.size >= MIN_PRESTAGED_BYTES));
        }
        let states = self.repository.get_file_states(&entries, Some(self))?;
        Ok((entries.into_iter().zip(states))
            .filter_map(|(entry, state)| (state == FileState::Waiting).then_some(entry))
            .max_by_key(|entry| entry.size))
    }
}

impl Prestager {
    /// Finishes and returns the file with the content of `entry`, whose root must be complete.
    /// After any failure it returns `None`, and the checkout writes the file itself.
    pub(super) fn take_file(&self, entry: &FileEntry) -> Option<File> {
        let get_key = |entry: &FileEntry| (entry.content, entry.size, entry.executable);
        let mut file = (self.0.lock()).take_if(|file| get_key(&file.entry) == get_key(entry))?;
        file.source.is_complete.store(true, Ordering::SeqCst);
        file.thread.take()?.join().ok()?.ok()
    }
}

impl Drop for PrestagedFile {
    fn drop(&mut self) {
        self.source.is_cancelled.store(true, Ordering::SeqCst);
        drop(self.thread.take().map(JoinHandle::join));
    }
}

impl BlockSource for ArrivingBlocks {
    fn read_unverified(&self, id: &BlockId, buffer: &mut Vec<u8>) -> Result<bool, ContentError> {
        self.blocks.read_unverified(id, buffer)
    }

    fn wait_for_block(&self, id: &BlockId) -> Result<(), ContentError> {
        let mut is_last_attempt = false;
        while !is_last_attempt && !self.is_cancelled.load(Ordering::SeqCst) {
            is_last_attempt = self.is_complete.load(Ordering::SeqCst);
            if self.blocks.has_block(id)? {
                return Ok(());
            }
            thread::sleep(BLOCK_POLL_INTERVAL);
        }
        Err(ContentError::MissingBlock { id: *id })
    }

    fn discard_damaged(&self, id: &BlockId) -> Result<(), ContentError> {
        self.blocks.discard_damaged(id)
    }
}
