//! Reads ranges of a verified file, wherever this device has its content.

use std::{io, ops::Range};

use gannet_content::{ContentError, ContentIndex};
use gannet_local::{FileEntry, RepositoryBlocks};
use gannet_merge::PagedFile;
use gannet_model::Content;
use gannet_platform::vfs::File;

use super::{Editor, EditorFile, bases::ClientBase};
use crate::{
    Result, Workdir, WorkdirError,
    database::hash_file,
    filesystem::{DirectoryCache, FileStat},
    rebuild::WorkingFile,
};

/// The content of one file, all of which is on this device and was verified. Threads may share it.
pub struct FileReader(Source);

enum Source {
    Inline(Vec<u8>),
    Blocks(RepositoryBlocks, ContentIndex),
    View(PagedFile),
    /// A private file or a working file, with its metadata at the time of the verification.
    File(File, FileStat),
}

impl Editor {
    /// Opens `file`. It fails with [`WorkdirError::ContentPending`] unless all of its content is here.
    pub fn open_file(&self, file: &EditorFile) -> Result<FileReader> {
        let source = match &file.entry {
            Some(entry) => self.open_entry(entry)?,
            None => verify_file(self.open_private_file(file)?, &file.digest)?,
        };
        let path = file.path.clone();
        Ok(FileReader(
            source.ok_or(WorkdirError::ContentPending { path })?,
        ))
    }

    /// Records durably that the client may now have `file`. Call it before the client gets the last bytes that it has requested.
    pub fn record_download(&self, file: &EditorFile) -> Result<()> {
        let Some(entry) = &file.entry else {
            return Ok(());
        };
        let _caches = self.caches.lock();
        let earlier = self.load_bases(&file.path)?;
        let mut bases = earlier.clone();
        bases.add_base(ClientBase::from_entry(entry, false));
        if bases == earlier {
            return Ok(());
        }
        match self.state.write_bases(&[(file.path.clone(), bases)]) {
            // An upload without any base is in doubt, so a full disk need not refuse a first download.
            Err(error) if earlier.0.is_empty() && error.is_system_failure() => Ok(()),
            result => result,
        }
    }

    fn open_entry(&self, entry: &FileEntry) -> Result<Option<Source>> {
        let files = self.manage_files();
        if entry.is_view() {
            return Ok(Some(Source::View(files.open_view(entry)?)));
        }
        let content = match files.read_content(entry)? {
            Content::Inline(bytes) => return Ok(Some(Source::Inline(bytes.into()))),
            Content::Blocks(content) => content,
        };
        if self.repository.is_content_complete(&entry.content)? {
            let blocks = self.repository.get_blocks()?;
            match ContentIndex::load(&blocks, &content, entry.size) {
                Err(ContentError::MissingBlock { .. }) => blocks.recheck_roots()?,
                index => return Ok(Some(Source::Blocks(blocks, index?))),
            }
        }
        let Ok(Some(workdir)) = Workdir::open_configured(&self.repository) else {
            return Ok(None);
        };
        (workdir.state.get_record(&entry.path)?)
            .and_then(|record| WorkingFile::new(&entry.path, &record))
            .and_then(|file| file.open(&mut DirectoryCache::new(&workdir.root)))
            .map_or(Ok(None), |file| verify_file(file, &content.digest))
    }
}

impl FileReader {
    /// Returns false once the working file that has the content was changed.
    pub fn is_unchanged(&self) -> bool {
        match &self.0 {
            Source::File(file, stat) => file.read_stat().is_ok_and(|actual| actual == *stat),
            _ => true,
        }
    }

    /// Returns `range`, which must lie within the file.
    pub fn read_range(&self, range: Range<u64>) -> Result<Vec<u8>> {
        let read_buffer = |fill: &dyn Fn(&mut [u8]) -> io::Result<()>| {
            let mut buffer = vec![0; (range.end - range.start) as usize];
            fill(&mut buffer)
                .map(|()| buffer)
                .map_err(ContentError::Input)
        };
        Ok(match &self.0 {
            Source::Inline(bytes) => bytes[range.start as usize..range.end as usize].to_vec(),
            Source::Blocks(blocks, index) => index.read_range(blocks, range)?,
            Source::View(view) => read_buffer(&|buffer| view.read_exact_at(buffer, range.start))?,
            Source::File(file, _) => read_buffer(&|buffer| {
                file.read_exact_at(buffer, range.start)?;
                match self.is_unchanged() {
                    true => Ok(()),
                    false => Err(io::Error::other("the file changed while it was read")),
                }
            })?,
        })
    }
}

/// Returns `None` unless `file` has `digest`.
fn verify_file(file: File, digest: &[u8; 32]) -> Result<Option<Source>> {
    let stat = file.read_stat().map_err(ContentError::Input)?;
    let is_equal = hash_file(&file).map_err(ContentError::Input)? == *digest;
    Ok(is_equal.then_some(Source::File(file, stat)))
}
