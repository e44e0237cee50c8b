//! A large file that stores only the blocks in which it differs from another.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Read, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use gannet_platform::FileExt;

const BLOCK_BYTES: u64 = 4096;
/// The files of a directory that [`PagedFile::save_patch`] writes.
const BASE_NAME: &str = "base";
const BLOCKS_NAME: &str = "blocks";
const INDEX_NAME: &str = "index";

/// The content of a version or of a merge: a file that never changes, with some blocks replaced.
pub struct PagedFile {
    base: Arc<File>,
    /// The bytes of `base` that count. Zeros follow them.
    base_size: u64,
    size: u64,
    /// By block index, the offset of its replacement in `blocks`.
    offsets: BTreeMap<u64, u64>,
    blocks: Option<File>,
    blocks_size: u64,
    /// Where temporary files go.
    directory: PathBuf,
}

/// Reads a [`PagedFile`] from its start.
pub struct PagedReader {
    file: PagedFile,
    offset: u64,
}

impl PagedFile {
    /// Opens an ordinary file, or a merge that was written as a directory with a patch.
    pub fn open(path: &Path) -> io::Result<Self> {
        if !path.metadata()?.is_dir() {
            return Self::from_base(Arc::new(File::open(path)?), path.parent().unwrap_or(path));
        }
        let (index, blocks) = (
            fs::read(path.join(INDEX_NAME))?,
            File::open(path.join(BLOCKS_NAME))?,
        );
        let Some((size, base_size, offsets)) =
            postcard::from_bytes::<(_, _, BTreeMap<u64, u64>)>(&index)
                .ok()
                .filter(|(size, _, offsets)| {
                    offsets.keys().all(|index| *index <= size / BLOCK_BYTES)
                })
        else {
            return Err(io::ErrorKind::InvalidData.into());
        };
        Ok(Self {
            base_size,
            size,
            offsets,
            blocks_size: blocks.metadata()?.len(),
            blocks: Some(blocks),
            ..Self::from_base(Arc::new(File::open(path.join(BASE_NAME))?), path)?
        })
    }

    /// Removes what [`Self::open`] would open.
    pub fn remove(path: &Path) -> io::Result<()> {
        match path.symlink_metadata()?.is_dir() {
            true => fs::remove_dir_all(path),
            false => fs::remove_file(path),
        }
    }

    pub(crate) fn from_base(base: Arc<File>, directory: &Path) -> io::Result<Self> {
        let size = base.metadata()?.len();
        Ok(Self {
            base,
            base_size: size,
            size,
            offsets: BTreeMap::new(),
            blocks: None,
            blocks_size: 0,
            directory: directory.to_owned(),
        })
    }

    /// Returns the content that `write_content` writes, of which it stores what differs from `base`.
    pub(crate) fn from_stream(
        base: Arc<File>,
        directory: &Path,
        write_content: impl FnOnce(&mut dyn Write) -> io::Result<()>,
    ) -> io::Result<Self> {
        let mut writer = PatchWriter {
            file: Self {
                size: 0,
                ..Self::from_base(base, directory)?
            },
            pending: Vec::new(),
            base_bytes: Vec::new(),
        };
        write_content(&mut writer)?;
        let pending = std::mem::take(&mut writer.pending);
        writer.append_blocks(&pending)?;
        writer.file.truncate(writer.file.size)?;
        Ok(writer.file)
    }

    /// Returns the length of the content, in bytes.
    pub fn get_size(&self) -> u64 {
        self.size
    }

    /// Returns how many bytes it stores beside its base.
    pub(crate) fn get_patch_bytes(&self) -> u64 {
        self.blocks_size
    }

    pub(crate) fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Fills `buffer` with the content at `offset`.
    pub fn read_exact_at(&self, mut buffer: &mut [u8], mut offset: u64) -> io::Result<()> {
        if offset.saturating_add(buffer.len() as u64) > self.size {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        while !buffer.is_empty() {
            let index = offset / BLOCK_BYTES;
            let (source, end) = match (self.offsets.range(index..).next(), &self.blocks) {
                (Some((next, start)), Some(blocks)) if *next == index => (
                    Some((blocks, start.saturating_add(offset % BLOCK_BYTES))),
                    (index + 1) * BLOCK_BYTES,
                ),
                (next, _) => {
                    let end = next.map_or(u64::MAX, |(next, _)| next * BLOCK_BYTES);
                    match offset < self.base_size {
                        true => (Some((&*self.base, offset)), end.min(self.base_size)),
                        false => (None, end),
                    }
                }
            };
            let length = (end - offset).min(buffer.len() as u64);
            let part;
            (part, buffer) = buffer.split_at_mut(length as usize);
            match source {
                Some((file, offset)) => file.read_exact_at(part, offset)?,
                None => part.fill(0),
            }
            offset += length;
        }
        Ok(())
    }

    pub(crate) fn write_all_at(&mut self, mut bytes: &[u8], mut offset: u64) -> io::Result<()> {
        self.size = self.size.max(offset + bytes.len() as u64);
        while !bytes.is_empty() {
            let (index, start) = (offset / BLOCK_BYTES, (offset % BLOCK_BYTES) as usize);
            let part;
            (part, bytes) = bytes.split_at(bytes.len().min(BLOCK_BYTES as usize - start));
            let mut block = [0; BLOCK_BYTES as usize];
            let length = BLOCK_BYTES.min(self.size - index * BLOCK_BYTES) as usize;
            if part.len() < length {
                self.read_exact_at(&mut block[..length], index * BLOCK_BYTES)?;
            }
            block[start..start + part.len()].copy_from_slice(part);
            self.replace_block(index, &block)?;
            offset += part.len() as u64;
        }
        Ok(())
    }

    /// Sets the length to `size`. What a later write skips reads as zeros.
    pub(crate) fn truncate(&mut self, size: u64) -> io::Result<()> {
        self.offsets.split_off(&size.div_ceil(BLOCK_BYTES));
        if let (Some(offset), Some(blocks)) =
            (self.offsets.get(&(size / BLOCK_BYTES)), &self.blocks)
        {
            let start = size % BLOCK_BYTES;
            blocks.write_all_at(&[0; BLOCK_BYTES as usize][start as usize..], offset + start)?;
        }
        (self.size, self.base_size) = (size, self.base_size.min(size));
        Ok(())
    }

    fn replace_block(&mut self, index: u64, block: &[u8]) -> io::Result<()> {
        let blocks = match &mut self.blocks {
            Some(blocks) => blocks,
            blocks => blocks.insert(tempfile::tempfile_in(&self.directory)?),
        };
        let offset = self
            .offsets
            .get(&index)
            .copied()
            .unwrap_or(self.blocks_size);
        blocks.write_all_at(block, offset)?;
        self.offsets.insert(index, offset);
        self.blocks_size = self.blocks_size.max(offset + BLOCK_BYTES);
        Ok(())
    }

    /// Returns a copy that has the same base.
    pub(crate) fn try_clone(&self) -> io::Result<Self> {
        self.copy_with(None)
    }

    /// Returns a copy whose replaced blocks are in the empty file `blocks`, or in a temporary one.
    fn copy_with(&self, blocks: Option<File>) -> io::Result<Self> {
        let mut copy = Self {
            base_size: self.base_size,
            size: self.size,
            blocks,
            ..Self::from_base(self.base.clone(), &self.directory)?
        };
        let mut block = [0; BLOCK_BYTES as usize];
        for (blocks, (index, offset)) in self.blocks.iter().cycle().zip(&self.offsets) {
            blocks.read_exact_at(&mut block, *offset)?;
            copy.replace_block(*index, &block)?;
        }
        Ok(copy)
    }

    /// Creates the ordinary file `path` with the content.
    pub fn save(&self, path: &Path) -> io::Result<()> {
        const STEP_BYTES: u64 = 1 << 20;
        let (mut file, mut buffer) = (File::create(path)?, Vec::new());
        for offset in (0..self.size).step_by(STEP_BYTES as usize) {
            buffer.resize(STEP_BYTES.min(self.size - offset) as usize, 0);
            self.read_exact_at(&mut buffer, offset)?;
            file.write_all(&buffer)?;
        }
        Ok(())
    }

    /// Creates the directory `path` with the replaced blocks and a link to `base_path`, which is the base.
    /// Without hard links, it is like [`Self::save`].
    pub(crate) fn save_patch(&self, path: &Path, base_path: &Path) -> io::Result<()> {
        fs::create_dir(path)?;
        if fs::hard_link(base_path, path.join(BASE_NAME)).is_err() {
            fs::remove_dir(path)?;
            return self.save(path);
        }
        let copy = self.copy_with(Some(File::create(path.join(BLOCKS_NAME))?))?;
        let index = postcard::to_stdvec(&(copy.size, copy.base_size, &copy.offsets));
        fs::write(path.join(INDEX_NAME), index.map_err(io::Error::other)?)
    }

    /// Returns a reader of the content.
    pub fn into_reader(self) -> PagedReader {
        PagedReader {
            file: self,
            offset: 0,
        }
    }
}

impl Read for PagedReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = (self.file.size - self.offset).min(buffer.len() as u64);
        self.file
            .read_exact_at(&mut buffer[..length as usize], self.offset)?;
        self.offset += length;
        Ok(length as usize)
    }
}

struct PatchWriter {
    file: PagedFile,
    /// Less than a block.
    pending: Vec<u8>,
    base_bytes: Vec<u8>,
}

impl PatchWriter {
    /// Appends `bytes`, which are whole blocks unless they are the last.
    fn append_blocks(&mut self, bytes: &[u8]) -> io::Result<()> {
        let offset = self.file.size;
        self.file.size += bytes.len() as u64;
        self.base_bytes.resize(bytes.len(), 0);
        self.file.read_exact_at(&mut self.base_bytes, offset)?;
        let blocks =
            (bytes.chunks(BLOCK_BYTES as usize)).zip(self.base_bytes.chunks(BLOCK_BYTES as usize));
        for (offset, (block, base_block)) in (offset..).step_by(BLOCK_BYTES as usize).zip(blocks) {
            if block != base_block {
                self.file.write_all_at(block, offset)?;
            }
        }
        Ok(())
    }
}

impl Write for PatchWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        const BLOCK: usize = BLOCK_BYTES as usize;
        if self.pending.is_empty() && bytes.len() >= BLOCK {
            let length = (bytes.len() / BLOCK).min(32) * BLOCK;
            return self.append_blocks(&bytes[..length]).map(|()| length);
        }
        let length = bytes.len().min(BLOCK - self.pending.len());
        self.pending.extend_from_slice(&bytes[..length]);
        if self.pending.len() == BLOCK {
            let block = std::mem::take(&mut self.pending);
            self.append_blocks(&block)?;
        }
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn behaves_like_a_file_and_survives_saving() {
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        let generate_bytes = |rng: &mut ChaCha8Rng, max_length| {
            Vec::from_iter((0..rng.random_range(1..max_length)).map(|_| rng.random::<u8>()))
        };
        for _ in 0..200 {
            let directory = tempfile::tempdir().unwrap();
            let [base_path, path] = ["base", "patch"].map(|name| directory.path().join(name));
            let mut expected = generate_bytes(rng, 40_000);
            fs::write(&base_path, &expected).unwrap();
            expected.resize(rng.random_range(0..50_000), 7);
            let base = Arc::new(File::open(&base_path).unwrap());
            let write_content = |output: &mut dyn Write| {
                (expected.chunks(rng.random_range(100..20_000)))
                    .try_for_each(|bytes| output.write_all(bytes))
            };
            let mut file = PagedFile::from_stream(base, directory.path(), write_content).unwrap();
            for _ in 0..rng.random_range(0..8) {
                let (offset, bytes) = (rng.random_range(0..50_000), generate_bytes(rng, 9000));
                if rng.random_bool(0.3) {
                    file.truncate(offset as u64).unwrap();
                    expected.resize(offset, 0);
                } else {
                    file.write_all_at(&bytes, offset as u64).unwrap();
                    expected.resize(expected.len().max(offset + bytes.len()), 0);
                    expected[offset..][..bytes.len()].copy_from_slice(&bytes);
                }
            }
            file.try_clone()
                .unwrap()
                .save_patch(&path, &base_path)
                .unwrap();
            let mut actual = Vec::new();
            PagedFile::open(&path)
                .unwrap()
                .into_reader()
                .read_to_end(&mut actual)
                .unwrap();
            assert!(actual == expected);
        }
    }
}
