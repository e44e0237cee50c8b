//! An external merge sort of encoded path states.
//!
//! It lets a catch-up of any path distribution write each page of the index once, in bounded memory.

use std::{
    cmp::Ordering,
    collections::{BinaryHeap, binary_heap::PeekMut},
    fs::File,
    io, mem,
    path::PathBuf,
    vec,
};

use bytes::Bytes;
use gannet_model::keys::{SecretBytes, share_secret_bytes};
use gannet_platform::FileExt;
use gannet_store::filesystem::create_directory;

use super::{
    page::{Entry, append_checksum, remove_checksum, report_damage},
    state::PathState,
};
use crate::Result;

/// The bytes of a run that are read at once.
const CHUNK_BYTES: usize = 32 << 10;
/// Chunks beyond this many bytes go to the spill file.
const SPILL_THRESHOLD_BYTES: usize = 16 << 20;
/// The bytes in memory at which the runs are full, if the spill file is absent or cannot be written.
const MAX_MEMORY_BYTES: usize = 24 << 20;
/// The length of the spill file at which the runs are full: about a million paths. A merge holds one chunk of each run.
const MAX_SPILL_BYTES: u64 = 128 << 20;

/// Runs of entries, each in descending order of path. A path may be in several.
#[derive(Default)]
pub(super) struct Runs {
    /// Where the spill file is created. Without it, all chunks stay in memory.
    pub spill_directory: Option<PathBuf>,
    /// Oldest first.
    runs: Vec<Vec<Chunk>>,
    memory_bytes: usize,
    /// It has no name, so a crash leaves nothing behind.
    spill_file: Option<File>,
    spill_bytes: u64,
}

/// Yields the entries of all runs in descending order of path, and those of one path oldest first.
pub(super) struct RunReader {
    cursors: BinaryHeap<RunCursor>,
    /// The unread chunks of each run.
    runs: Vec<vec::IntoIter<Chunk>>,
    spill_file: Option<File>,
}

/// One or more whole entries.
enum Chunk {
    Memory(Bytes),
    Spilled { offset: u64, length: usize },
}

/// The unread entries of a run's current chunk, at least one.
struct RunCursor {
    data: Bytes,
    run_index: usize,
}

impl Runs {
    pub fn is_full(&self) -> bool {
        self.spill_bytes >= MAX_SPILL_BYTES || self.memory_bytes >= MAX_MEMORY_BYTES
    }

    /// Adds `states`, whose paths are distinct, as the newest run.
    pub fn push_run(&mut self, mut states: Vec<(&str, &PathState)>) {
        // The stable sort takes advantage of paths that arrived in order.
        states.sort_by_key(|(path, _)| *path);
        let (mut chunks, data) = (
            Vec::new(),
            &mut SecretBytes(Vec::with_capacity(2 * CHUNK_BYTES)).0,
        );
        while let Some((path, state)) = states.pop() {
            Entry::encode(path, state, data);
            if data.len() >= CHUNK_BYTES || states.is_empty() {
                chunks.push(self.store_chunk(data));
                data.clear();
            }
        }
        self.runs.push(chunks);
    }

    pub fn into_reader(self) -> Result<RunReader> {
        let mut reader = RunReader {
            cursors: BinaryHeap::new(),
            runs: self.runs.into_iter().map(Vec::into_iter).collect(),
            spill_file: self.spill_file,
        };
        (0..reader.runs.len()).try_for_each(|run_index| reader.load_chunk(run_index))?;
        Ok(reader)
    }

    /// Returns the chunk that holds `data`, to which it may append.
    fn store_chunk(&mut self, data: &mut Vec<u8>) -> Chunk {
        let length = data.len();
        if self.memory_bytes >= SPILL_THRESHOLD_BYTES {
            *data = append_checksum(mem::take(data));
            // After a failure, such as a full disk, `MAX_MEMORY_BYTES` applies.
            if let Ok(chunk) = self.spill_chunk(data) {
                return chunk;
            }
        }
        self.memory_bytes += length;
        Chunk::Memory(share_secret_bytes(data[..length].to_vec()))
    }

    fn spill_chunk(&mut self, data: &[u8]) -> io::Result<Chunk> {
        let file = match (&mut self.spill_file, &self.spill_directory) {
            (Some(file), _) => file,
            (slot, Some(directory)) => {
                create_directory(directory)?;
                slot.insert(tempfile::tempfile_in(directory)?)
            }
            (None, None) => return Err(io::ErrorKind::NotFound.into()),
        };
        let (offset, length) = (self.spill_bytes, data.len());
        file.write_all_at(data, offset)?;
        self.spill_bytes += length as u64;
        Ok(Chunk::Spilled { offset, length })
    }
}

impl RunReader {
    /// Returns the path of the next entry.
    pub fn peek_path(&self) -> Option<&[u8]> {
        self.cursors.peek().map(RunCursor::get_path)
    }

    /// Returns the bytes of the next entry.
    pub fn read_entry(&mut self) -> Result<Option<Bytes>> {
        let Some(mut cursor) = self.cursors.peek_mut() else {
            return Ok(None);
        };
        let length = Entry(&cursor.data).get_length();
        if length < cursor.data.len() {
            return Ok(Some(cursor.data.split_to(length)));
        }
        let cursor = PeekMut::pop(cursor);
        self.load_chunk(cursor.run_index)?;
        Ok(Some(cursor.data))
    }

    /// Adds a cursor for the next chunk of the run at `run_index`, if it has one.
    fn load_chunk(&mut self, run_index: usize) -> Result<()> {
        let data = match self.runs[run_index].next() {
            None => return Ok(()),
            Some(Chunk::Memory(data)) => data,
            Some(Chunk::Spilled { offset, length }) => {
                let file = self.spill_file.as_ref().expect("a chunk was spilled");
                let mut data = vec![0; length];
                (file.read_exact_at(&mut data, offset)).map_err(report_damage)?;
                remove_checksum(data)?
            }
        };
        self.cursors.push(RunCursor { data, run_index });
        Ok(())
    }
}

impl RunCursor {
    fn get_path(&self) -> &[u8] {
        Entry(&self.data).get_path()
    }
}

impl Ord for RunCursor {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.get_path().cmp(other.get_path())).then(other.run_index.cmp(&self.run_index))
    }
}

impl PartialOrd for RunCursor {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for RunCursor {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for RunCursor {}

#[cfg(test)]
mod tests {
    use std::{cmp::Reverse, iter, path::Path};

    use gannet_store::StoreError;

    use super::*;
    use crate::LocalError;

    /// A path, and the number of the run that has it.
    type Item = (String, u64);

    /// Adds 100 overlapping runs of 300 kB, or as many as fit, and returns them with the expected order.
    fn fill_runs(spill_directory: &Path) -> (Runs, Vec<Item>) {
        let (mut runs, mut expected) = (Runs::default(), Vec::new());
        runs.spill_directory = Some(spill_directory.into());
        while !runs.is_full() && runs.runs.len() < 100 {
            let number = runs.runs.len() as u64 + 1;
            let mut state = PathState::default();
            state.add_position(number);
            let paths = Vec::from_iter((0..300).map(|index| format!("{:x<999}", index * number)));
            runs.push_run(paths.iter().map(|path| (path.as_str(), &state)).collect());
            expected.extend(paths.into_iter().map(|path| (path, number)));
        }
        expected.sort_by_cached_key(|(path, number)| (Reverse(path.clone()), *number));
        (runs, expected)
    }

    fn read_items(runs: Runs) -> Result<Vec<Item>> {
        let mut reader = runs.into_reader()?;
        let decode_item = |data: Bytes| {
            let path = Entry(&data).decode_path()?.to_string();
            Ok((path, Entry(&data).get_changed_position()))
        };
        iter::from_fn(|| reader.read_entry().transpose())
            .map(|data| decode_item(data?))
            .collect()
    }

    #[test]
    fn spilled_runs_merge_by_path_and_age() {
        let directory = tempfile::tempdir().unwrap();
        let (runs, expected) = fill_runs(directory.path());
        assert!(!runs.is_full());
        assert!(runs.memory_bytes < SPILL_THRESHOLD_BYTES + 2 * CHUNK_BYTES);
        let count_files = || directory.path().read_dir().unwrap().count();
        // Windows lists a temporary file until it is closed.
        assert_eq!(count_files(), usize::from(cfg!(windows)));
        assert!(read_items(runs).unwrap() == expected);
        assert_eq!(count_files(), 0);
    }

    #[test]
    fn runs_stay_in_bounded_memory_if_the_spill_file_cannot_be_created() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let (runs, expected) = fill_runs(file.path());
        assert!(runs.is_full());
        assert!(read_items(runs).unwrap() == expected);
    }

    #[test]
    fn damaged_spill_file_is_reported() {
        let directory = tempfile::tempdir().unwrap();
        let (runs, _) = fill_runs(directory.path());
        let file = runs.spill_file.as_ref().unwrap();
        file.write_all_at(b"damage", 500).unwrap();
        let error = read_items(runs).err();
        assert!(matches!(
            error,
            Some(LocalError::Store(StoreError::Damaged { .. }))
        ));
    }
}
