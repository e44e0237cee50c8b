//! Keeps parts of the bucket's packs on the local disk, and tracks the parts that are being fetched.
//!
//! Its index is in memory, and its files are deleted at each start, so a crash cannot leave erased content here.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use bytes::Bytes;
use gannet_platform::{FileExt, filesystem::DiskSpace};
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// The unit of the cache. A read of one block fetches less than twice this beyond the block.
pub const CHUNK_BYTES: u64 = 1 << 20;
/// The least capacity. On a disk that has no room, the cache keeps this much in memory.
const MIN_CAPACITY_BYTES: u64 = 64 << 20;
/// The cache leaves the disk at least this free space, and this many times its own size.
const MIN_FREE_BYTES: u64 = 1 << 30;
const FREE_SPACE_FACTOR: u64 = 4;

/// The number of a pack, and the index of a chunk in it.
pub type ChunkKey = (i64, u64);

pub struct Cache {
    directory: PathBuf,
    capacity_bytes: u64,
    file_count: AtomicU64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    chunks: BTreeMap<ChunkKey, Chunk>,
    /// The stored chunks by the time of their last use.
    usage_order: BTreeMap<u64, ChunkKey>,
    time: u64,
    stored_bytes: u64,
    fetching_count: u64,
}

enum Chunk {
    /// Dropping the senders wakes the readers.
    Fetching(Vec<oneshot::Sender<()>>),
    Stored {
        content: Content,
        length: u64,
        used_at: u64,
        is_unread: bool,
    },
}

#[derive(Clone)]
enum Content {
    File(u64),
    Memory(Bytes),
}

impl Cache {
    /// Opens an empty cache in `directory`.
    pub fn open(directory: &Path, capacity_bytes: u64) -> io::Result<Self> {
        match fs::remove_dir_all(directory) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
        Ok(Self {
            directory: directory.to_owned(),
            capacity_bytes: capacity_bytes.max(MIN_CAPACITY_BYTES),
            file_count: AtomicU64::new(0),
            state: Mutex::default(),
        })
    }

    pub fn get_stored_bytes(&self) -> u64 {
        self.state.lock().stored_bytes
    }

    /// Returns `range` of `pack` if it is cached, and whether that was the first read of one of its chunks.
    pub fn read(&self, pack: i64, range: Range<u64>) -> Option<(Vec<u8>, bool)> {
        let (mut bytes, mut is_first) = (vec![0; (range.end - range.start) as usize], false);
        for index in list_chunks(&range) {
            let (content, was_unread) = self.state.lock().use_chunk((pack, index))?;
            is_first |= was_unread;
            let start = range.start.max(index * CHUNK_BYTES);
            let end = range.end.min((index + 1) * CHUNK_BYTES);
            let part = &mut bytes[(start - range.start) as usize..(end - range.start) as usize];
            let offset = start % CHUNK_BYTES;
            // After a failure the bytes do not match their hash.
            match content {
                Content::File(number) => {
                    let file = File::open(self.get_path(number));
                    drop(file.and_then(|file| file.read_exact_at(part, offset)));
                }
                Content::Memory(chunk) => {
                    let source = chunk.get(offset as usize..offset as usize + part.len());
                    source.inspect(|source| part.copy_from_slice(source));
                }
            }
        }
        Some((bytes, is_first))
    }

    /// Marks `key` as being fetched, unless it is that or stored. The caller then calls [`Self::store`] or [`Self::remove`].
    pub fn claim(&self, key: ChunkKey) -> bool {
        let mut state = self.state.lock();
        let is_absent = !state.chunks.contains_key(&key);
        if is_absent {
            state.chunks.insert(key, Chunk::Fetching(Vec::new()));
            state.fetching_count += 1;
        }
        is_absent
    }

    /// Returns whether fetching more ahead of its use could evict chunks that nobody has read yet.
    pub fn is_congested(&self) -> bool {
        self.state.lock().fetching_count * CHUNK_BYTES >= self.capacity_bytes / 2
    }

    /// Counts the consecutive chunks before `key` that are stored or being fetched, up to `limit`.
    pub fn count_preceding(&self, (pack, index): ChunkKey, limit: u64) -> u64 {
        let state = self.state.lock();
        let indexes = (index.saturating_sub(limit)..index).rev();
        (indexes.take_while(|index| state.chunks.contains_key(&(pack, *index)))).count() as u64
    }

    /// Returns a receiver that closes when the first chunk of `range` that is being fetched no longer is.
    pub fn subscribe(&self, pack: i64, range: &Range<u64>) -> oneshot::Receiver<()> {
        let ((sender, receiver), mut state) = (oneshot::channel(), self.state.lock());
        for index in list_chunks(range) {
            if let Some(Chunk::Fetching(senders)) = state.chunks.get_mut(&(pack, index)) {
                senders.push(sender);
                break;
            }
        }
        receiver
    }

    /// Stores the claimed chunk `key`, unless it was removed meanwhile, and evicts the least recently used ones.
    pub fn store(&self, key: ChunkKey, bytes: Bytes) {
        let (length, number) = (bytes.len() as u64, self.file_count.fetch_add(1, Relaxed));
        let write_file = || {
            fs::create_dir_all(&self.directory)?;
            let free_bytes = DiskSpace::measure(&self.directory)?.free_bytes;
            let usable_bytes =
                (free_bytes.checked_sub(MIN_FREE_BYTES)).ok_or(io::ErrorKind::StorageFull)?;
            fs::write(self.get_path(number), &bytes)?;
            Ok::<_, io::Error>(usable_bytes / FREE_SPACE_FACTOR)
        };
        let (content, limit_bytes) = match write_file() {
            Ok(limit_bytes) => (Content::File(number), limit_bytes),
            Err(_) => {
                self.delete_files([Content::File(number)]);
                (Content::Memory(bytes), 0)
            }
        };
        let (mut state, mut evicted) = (self.state.lock(), Vec::new());
        if matches!(state.chunks.get(&key), Some(Chunk::Fetching(_))) {
            state.insert_chunk(key, content, length);
        } else {
            evicted.push(content);
        }
        while state.stored_bytes > limit_bytes.clamp(MIN_CAPACITY_BYTES, self.capacity_bytes)
            && let Some((_, &oldest)) = state.usage_order.first_key_value()
        {
            evicted.extend(state.remove_chunk(oldest));
        }
        drop(state);
        self.delete_files(evicted);
    }

    /// Removes the chunks `indexes` of `pack`, and wakes their readers.
    pub fn remove(&self, pack: i64, indexes: Range<u64>) {
        let mut state = self.state.lock();
        let keys = state
            .chunks
            .range((pack, indexes.start)..(pack, indexes.end));
        let keys = Vec::from_iter(keys.map(|(key, _)| *key));
        let removed = Vec::from_iter(keys.into_iter().filter_map(|key| state.remove_chunk(key)));
        drop(state);
        self.delete_files(removed);
    }

    pub fn remove_pack(&self, pack: i64) {
        self.remove(pack, 0..u64::MAX);
    }

    fn delete_files(&self, contents: impl IntoIterator<Item = Content>) {
        for content in contents {
            if let Content::File(number) = content
                && let Err(error) = fs::remove_file(self.get_path(number))
                && error.kind() != io::ErrorKind::NotFound
            {
                tracing::warn!(%error, "cannot delete a file of the cache before the next start");
            }
        }
    }

    fn get_path(&self, number: u64) -> PathBuf {
        self.directory.join(number.to_string())
    }
}

impl State {
    /// Returns the content of a stored chunk, and whether this is its first use.
    fn use_chunk(&mut self, key: ChunkKey) -> Option<(Content, bool)> {
        let Some(Chunk::Stored {
            content,
            used_at,
            is_unread,
            ..
        }) = self.chunks.get_mut(&key)
        else {
            return None;
        };
        self.time += 1;
        self.usage_order
            .remove(&std::mem::replace(used_at, self.time));
        self.usage_order.insert(self.time, key);
        Some((content.clone(), std::mem::take(is_unread)))
    }

    fn insert_chunk(&mut self, key: ChunkKey, content: Content, length: u64) {
        self.remove_chunk(key);
        self.time += 1;
        self.usage_order.insert(self.time, key);
        self.stored_bytes += length;
        let chunk = Chunk::Stored {
            content,
            length,
            used_at: self.time,
            is_unread: true,
        };
        self.chunks.insert(key, chunk);
    }

    fn remove_chunk(&mut self, key: ChunkKey) -> Option<Content> {
        match self.chunks.remove(&key)? {
            Chunk::Fetching(_) => {
                self.fetching_count -= 1;
                None
            }
            Chunk::Stored {
                content,
                length,
                used_at,
                ..
            } => {
                self.usage_order.remove(&used_at);
                self.stored_bytes -= length;
                Some(content)
            }
        }
    }
}

/// Returns the indexes of the chunks that overlap `range`.
pub fn list_chunks(range: &Range<u64>) -> Range<u64> {
    range.start / CHUNK_BYTES..range.end.div_ceil(CHUNK_BYTES)
}
