//! Writes the content of a staged file.

use std::io::{self, Seek, SeekFrom, Write};

use gannet_platform::vfs::File;
use gannet_store::filesystem::release_cache_behind;

use super::ProgressCounter;

/// How much of a large file is written between requests to start its writeback.
const WRITEBACK_INTERVAL_BYTES: u64 = 1 << 20;
/// Linux caches a write of 2 MiB or more in huge pages. In a virtual machine that returns free ones to its
/// host, that takes ten times as long.
pub(super) const MAX_WRITE_BYTES: usize = 1 << 20;
/// An aligned range of this many zero bytes becomes a hole. Smaller holes would only fragment the file.
const HOLE_BYTES: u64 = 64 << 10;

/// Leaves holes for zeros, counts progress, and keeps the disk busy while a large file is still being decrypted.
pub(super) struct StagedOutput<'a> {
    file: &'a File,
    progress: &'a ProgressCounter<'a>,
    /// The bytes received.
    length: u64,
    /// The file's offset, which is less than `length` after zeros.
    offset: u64,
    writeback_length: u64,
}

impl<'a> StagedOutput<'a> {
    /// `file` must be empty.
    pub fn new(file: &'a File, progress: &'a ProgressCounter<'a>) -> Self {
        Self {
            file,
            progress,
            length: 0,
            offset: 0,
            writeback_length: 0,
        }
    }

    /// Empties the file, so that it can be written again.
    pub fn clear(&mut self) -> io::Result<()> {
        *self = Self::new(self.file, self.progress);
        self.file.set_len(0)?;
        self.file.rewind()
    }

    /// Extends the file over its trailing zeros.
    pub fn finish(self) -> io::Result<()> {
        match self.offset == self.length {
            true => Ok(()),
            false => self.file.set_len(self.length),
        }
    }

    /// Returns whether `bytes` start with zeros that may be part of a hole, and the length of that
    /// run, or else of the data before the first such run.
    fn measure_run(&self, bytes: &[u8]) -> (bool, usize) {
        static ZEROS: [u8; HOLE_BYTES as usize] = [0; _];
        let is_zero = |range: &[u8]| *range == ZEROS[..range.len()];
        let first_length = (HOLE_BYTES - self.length % HOLE_BYTES) as usize;
        let (first, rest) = bytes.split_at(first_length.min(bytes.len()));
        let is_hole = is_zero(first);
        let ranges = (rest.chunks(ZEROS.len())).take_while(|range| is_zero(range) == is_hole);
        (
            is_hole,
            first.len() + ranges.map(<[u8]>::len).sum::<usize>(),
        )
    }
}

impl Write for StagedOutput<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (is_hole, mut length) = self.measure_run(&bytes[..bytes.len().min(MAX_WRITE_BYTES)]);
        if !is_hole {
            if self.offset != self.length {
                self.file.seek(SeekFrom::Start(self.length))?;
            }
            length = self.file.write(&bytes[..length])?;
            self.offset = self.length + length as u64;
        }
        self.length += length as u64;
        self.progress.add_bytes(length as u64);
        if self.length - self.writeback_length >= WRITEBACK_INTERVAL_BYTES {
            let range = self.writeback_length..self.length;
            self.file.start_writeback(range.clone());
            release_cache_behind(&**self.file, range);
            self.writeback_length = self.length;
        }
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
