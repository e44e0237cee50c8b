//! The text of a merge's versions, in chunks that are stored and parsed once however many versions have them.

use std::{
    borrow::Cow,
    fs::File,
    io::{self, Write},
    ops::Range,
    path::Path,
    sync::{Arc, Weak},
};

use foldhash::HashMap;
use gannet_platform::FileExt;
use memchr::{memchr, memchr2_iter};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::{records::is_ending, segment::RecordIndex};
use crate::{
    MAX_TEXT_BYTES, Result,
    driver::VersionSource,
    drivers::sequence::{BYTE_ORDER_MARK, TextStyle, check_text},
};

/// Unit tests cut at nearly every line.
const MIN_CHUNK_BYTES: usize = if cfg!(test) { 4 } else { 12 << 10 };
/// The mean distance from that minimum to the cut.
const CUT_INTERVAL_BYTES: u64 = if cfg!(test) { 8 } else { 4 << 10 };
/// A longer chunk ends with its next line, whatever that contains.
const MAX_CHUNK_BYTES: usize = 16 * MIN_CHUNK_BYTES;
/// The chunks beyond this many bytes stay in files.
const MAX_MEMORY_BYTES: usize = if cfg!(test) { 64 } else { 16 << 20 };
/// A version is kept for a later use while the chunks of all versions exceed its own size by less than this.
const MAX_RETAINED_BYTES: usize = 64 << 20;

/// Whole lines. Unless it starts a text, its first line is not blank and starts with no byte order mark.
pub struct Chunk {
    storage: Storage,
    length: usize,
    has_nul: bool,
    /// `None` for ASCII.
    is_utf8: Option<bool>,
    /// By delimiter.
    pub indexes: Mutex<Vec<(u8, Arc<RecordIndex>)>>,
}

enum Storage {
    Memory(Box<[u8]>),
    /// At this offset.
    File(Arc<ChunkFile>, u64),
}

struct ChunkFile {
    file: File,
    read_error: Arc<Mutex<Option<io::Error>>>,
}

/// One version.
pub struct ChunkedText {
    /// None is empty. They omit the byte order mark.
    pub chunks: Vec<Arc<Chunk>>,
    pub style: TextStyle,
    pub size: u64,
}

#[derive(Default)]
pub struct ChunkPool {
    state: Mutex<PoolState>,
    /// The first failure of [`Chunk::read`].
    read_error: Arc<Mutex<Option<io::Error>>>,
}

#[derive(Default)]
struct PoolState {
    /// By the hash of their bytes.
    chunks: HashMap<u64, Weak<Chunk>>,
    /// The length of all that were ever added.
    added_bytes: usize,
    /// By digest.
    texts: HashMap<[u8; 32], Arc<ChunkedText>>,
}

impl Chunk {
    fn new(bytes: &[u8], storage: Storage) -> Arc<Self> {
        Arc::new(Self {
            storage,
            length: bytes.len(),
            has_nul: memchr(0, bytes).is_some(),
            is_utf8: (!bytes.is_ascii()).then(|| str::from_utf8(bytes).is_ok()),
            indexes: Mutex::default(),
        })
    }

    pub fn len(&self) -> usize {
        self.length
    }

    /// Returns the bytes at `range`. After an I/O error those are blank lines, and [`ChunkPool::check_reads`] fails.
    pub fn read(&self, range: Range<usize>) -> Cow<'_, [u8]> {
        match &self.storage {
            Storage::Memory(bytes) => Cow::Borrowed(&bytes[range]),
            Storage::File(source, offset) => {
                let mut bytes = vec![0; range.len()];
                if let Err(error) =
                    (source.file).read_exact_at(&mut bytes, offset + range.start as u64)
                {
                    source.read_error.lock().get_or_insert(error);
                    bytes.fill(b'\n');
                }
                Cow::Owned(bytes)
            }
        }
    }

    pub fn read_all(&self) -> Cow<'_, [u8]> {
        self.read(0..self.length)
    }
}

pub fn concatenate(chunks: &[Arc<Chunk>]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(chunks.iter().map(|chunk| chunk.len()).sum());
    chunks
        .iter()
        .for_each(|chunk| bytes.extend_from_slice(&chunk.read_all()));
    bytes
}

impl ChunkPool {
    /// The file at `path` must not change while the result exists.
    pub fn load_file(&self, path: &Path) -> Result<Arc<ChunkedText>> {
        let file = File::open(path)?;
        check_text(file.metadata()?.len(), false)?;
        let mut reader = io::BufReader::with_capacity(1 << 18, file.try_clone()?);
        let mut writer = ChunkWriter::new(self, Destination::Source(self.wrap_file(file)));
        io::copy(&mut reader, &mut writer)?;
        writer.finish()
    }

    pub fn load_version(&self, source: &VersionSource) -> Result<Arc<ChunkedText>> {
        if let Some(text) = self.state.lock().texts.get(source.digest) {
            return Ok(text.clone());
        }
        let directory = source.store.get_temporary_directory();
        let mut writer = ChunkWriter::new(self, Destination::Spool(directory, None, 0));
        source.store.copy_content(&source.id, &mut writer)?;
        let (text, mut state) = (writer.finish()?, self.state.lock());
        if state.added_bytes < text.size as usize + MAX_RETAINED_BYTES {
            state.texts.insert(*source.digest, text.clone());
        }
        Ok(text)
    }

    /// Returns a chunk of `bytes`, in memory unless it exists.
    pub fn add_bytes(&self, bytes: &[u8]) -> Arc<Chunk> {
        let store = |_| Ok(Storage::Memory(bytes.into()));
        self.add_chunk(bytes, store)
            .expect("storing in memory cannot fail")
    }

    /// Fails if a chunk could not be read, so that whatever was computed since is void.
    pub fn check_reads(&self) -> io::Result<()> {
        let error = self.read_error.lock();
        (error.as_ref()).map_or(Ok(()), |error| {
            Err(io::Error::new(error.kind(), error.to_string()))
        })
    }

    /// `store` is called for a new chunk, with whether that fits in memory.
    fn add_chunk(
        &self,
        bytes: &[u8],
        store: impl FnOnce(bool) -> io::Result<Storage>,
    ) -> io::Result<Arc<Chunk>> {
        let (hash, mut state) = (xxh3_64(bytes), self.state.lock());
        let known = state.chunks.get(&hash).and_then(Weak::upgrade);
        if let Some(chunk) = known.filter(|chunk| *chunk.read_all() == *bytes) {
            return Ok(chunk);
        }
        state.added_bytes += bytes.len();
        let chunk = Chunk::new(bytes, store(state.added_bytes <= MAX_MEMORY_BYTES)?);
        state.chunks.insert(hash, Arc::downgrade(&chunk));
        Ok(chunk)
    }

    fn wrap_file(&self, file: File) -> Arc<ChunkFile> {
        let read_error = self.read_error.clone();
        Arc::new(ChunkFile { file, read_error })
    }
}

/// Where the chunks stay that do not fit in memory.
enum Destination<'a> {
    /// In the file that is being read.
    Source(Arc<ChunkFile>),
    /// In a temporary file in this directory, which has this length.
    Spool(&'a Path, Option<Arc<ChunkFile>>, u64),
}

/// Cuts a text after lines that their content selects, so that an edit changes only the chunks around it.
struct ChunkWriter<'a> {
    pool: &'a ChunkPool,
    destination: Destination<'a>,
    chunks: Vec<Arc<Chunk>>,
    has_byte_order_mark: bool,
    /// The bytes of all calls of `write`.
    size: u64,
    /// The bytes after the last chunk.
    buffer: Vec<u8>,
    /// The length of `buffer` from which it is searched again. It doubles, so that a long line takes linear time.
    search_length: usize,
}

impl<'a> ChunkWriter<'a> {
    fn new(pool: &'a ChunkPool, destination: Destination<'a>) -> Self {
        Self {
            pool,
            destination,
            chunks: Vec::new(),
            has_byte_order_mark: false,
            size: 0,
            buffer: Vec::new(),
            search_length: 0,
        }
    }

    /// Moves the complete chunks out of `buffer`, and with `is_final` the rest too.
    fn cut_chunks(&mut self, is_final: bool) -> io::Result<()> {
        let (mut buffer, mut start) = (std::mem::take(&mut self.buffer), 0);
        let buffer_offset = self.size - buffer.len() as u64;
        if buffer_offset == 0 && buffer.starts_with(BYTE_ORDER_MARK) {
            (self.has_byte_order_mark, start) = (true, BYTE_ORDER_MARK.len());
        }
        while let Some(length) = find_cut(&buffer[start..])
            .or((is_final && start < buffer.len()).then_some(buffer.len() - start))
        {
            self.add_chunk(&buffer[start..start + length], buffer_offset + start as u64)?;
            start += length;
        }
        buffer.drain(..start);
        (self.search_length, self.buffer) = (2 * buffer.len(), buffer);
        Ok(())
    }

    /// Adds `bytes`, which are at `offset` of the input.
    fn add_chunk(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let store = |fits_in_memory| match &mut self.destination {
            _ if fits_in_memory => Ok(Storage::Memory(bytes.into())),
            Destination::Source(source) => Ok(Storage::File(source.clone(), offset)),
            Destination::Spool(directory, spool, length) => {
                let spool = match spool {
                    Some(spool) => spool,
                    None => spool.insert(self.pool.wrap_file(tempfile::tempfile_in(directory)?)),
                };
                spool.file.write_all_at(bytes, *length)?;
                *length += bytes.len() as u64;
                Ok(Storage::File(spool.clone(), *length - bytes.len() as u64))
            }
        };
        let chunk = self.pool.add_chunk(bytes, store)?;
        self.chunks.push(chunk);
        Ok(())
    }

    fn finish(mut self) -> Result<Arc<ChunkedText>> {
        check_text(self.size, false)?;
        self.cut_chunks(true)?;
        let chunks = self.chunks;
        check_text(self.size, chunks.iter().any(|chunk| chunk.has_nul))?;
        let flags = chunks.iter().filter_map(|chunk| chunk.is_utf8);
        let [first, last] =
            [chunks.first(), chunks.last()].map(|chunk| chunk.map(|chunk| chunk.read_all()));
        let style = TextStyle::new(
            self.has_byte_order_mark,
            (flags.chain(self.has_byte_order_mark.then_some(true)))
                .reduce(|left, right| left && right),
            [&first.unwrap_or_default(), &last.unwrap_or_default()],
        );
        let size = self.size;
        Ok(Arc::new(ChunkedText {
            chunks,
            style,
            size,
        }))
    }
}

impl Write for ChunkWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let bytes = &bytes[..bytes.len().min(1 << 18)];
        self.size += bytes.len() as u64;
        // The refusal states the size.
        if self.size <= MAX_TEXT_BYTES {
            self.buffer.extend_from_slice(bytes);
            if self.buffer.len() >= self.search_length {
                self.cut_chunks(false)?;
            }
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns the length of the chunk that starts `bytes`, unless it may continue after them.
fn find_cut(bytes: &[u8]) -> Option<usize> {
    let ends = memchr2_iter(b'\n', b'\r', bytes.get(MIN_CHUNK_BYTES..)?);
    let mut starts = ends
        .map(|index| MIN_CHUNK_BYTES + index + 1)
        .filter(|start| {
            (bytes.get(*start)).is_some_and(|byte| !is_ending(*byte) && *byte != BYTE_ORDER_MARK[0])
        });
    let mut line_start = starts.next()?;
    starts.find(|start| {
        let line = &bytes[std::mem::replace(&mut line_start, *start)..*start];
        *start > MAX_CHUNK_BYTES || xxh3_64(line) % CUT_INTERVAL_BYTES < line.len() as u64
    })
}
