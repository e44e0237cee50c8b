//! The frame that the history log and the pack files consist of, and a scanner that skips damage.
//!
//! A frame is a 4-byte magic number, a 32-bit body length, a 64-bit checksum and the body. The
//! checksum is seeded with the frame's file offset, so a copy of a frame inside a body is not a frame.

use std::{collections::BTreeSet, fs::File, io, ops::Range};

use gannet_platform::{FileExt, is_media_error};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::filesystem::PAGE_BYTES;

/// The length of the fields before the body.
pub const HEADER_BYTES: usize = 16;

const MAGIC: [u8; 4] = *b"\xa7GN1";
const SCAN_BUFFER_BYTES: u64 = 1 << 20;

/// Appends to `buffer` a frame that will be stored at `offset`, with the body that `write_body` appends.
pub fn write_frame(buffer: &mut Vec<u8>, offset: u64, write_body: impl FnOnce(&mut Vec<u8>)) {
    let start = buffer.len();
    buffer.resize(start + HEADER_BYTES, 0);
    write_body(buffer);
    let (header, body) = buffer[start..].split_at_mut(HEADER_BYTES);
    header.copy_from_slice(&encode_header(offset, body));
}

/// Returns the body of `frame` if it is exactly one intact frame that was written for `offset`.
pub fn check_frame(frame: &[u8], offset: u64) -> Option<&[u8]> {
    let (header, body) = frame.split_at_checked(HEADER_BYTES)?;
    (header == encode_header(offset, body)).then_some(body)
}

/// Reads the intact frames of a file in order.
pub struct FrameScanner<'a> {
    file: &'a File,
    remaining: Range<u64>,
    max_body_bytes: usize,
    skips_media_errors: bool,
    buffer: Vec<u8>,
    buffer_offset: u64,
    /// The offsets of the reads of up to one page that failed.
    skipped_offsets: BTreeSet<u64>,
}

impl<'a> FrameScanner<'a> {
    /// Scans `range` of `file`. With `skips_media_errors`, an unreadable page counts as damage instead of failing the scan.
    pub fn new(
        file: &'a File,
        range: Range<u64>,
        max_body_bytes: usize,
        skips_media_errors: bool,
    ) -> Self {
        Self {
            file,
            remaining: range,
            max_body_bytes,
            skips_media_errors,
            buffer: Vec::new(),
            buffer_offset: 0,
            skipped_offsets: BTreeSet::new(),
        }
    }

    /// Returns the offset and the body of the next intact frame.
    pub fn read_frame(&mut self) -> io::Result<Option<(u64, Vec<u8>)>> {
        loop {
            let offset = self.remaining.start;
            let max_body_bytes = self.max_body_bytes;
            let Some(header) = self.peek(HEADER_BYTES)? else {
                return Ok(None);
            };
            let body_bytes =
                u32::from_le_bytes(std::array::from_fn(|index| header[4 + index])) as usize;
            if header.starts_with(&MAGIC)
                && body_bytes <= max_body_bytes
                && let Some(frame) = self.peek(HEADER_BYTES + body_bytes)?
                && let Some(body) = check_frame(frame, offset)
            {
                let body = body.to_vec();
                self.remaining.start += (HEADER_BYTES + body_bytes) as u64;
                return Ok(Some((offset, body)));
            }
            let rest = &self.buffer[(offset + 1 - self.buffer_offset) as usize..];
            let skipped = rest.iter().position(|&byte| byte == MAGIC[0]);
            self.remaining.start += 1 + skipped.unwrap_or(rest.len()) as u64;
        }
    }

    /// Returns the next `length` bytes if the range has that many and they satisfy `is_intact`.
    /// Otherwise they are scanned for frames, since a writer may have appended after a torn write.
    pub fn read_raw(
        &mut self,
        length: usize,
        is_intact: impl FnOnce(&[u8]) -> bool,
    ) -> io::Result<Option<Vec<u8>>> {
        let bytes = (self.peek(length)?.filter(|bytes| is_intact(bytes))).map(<[u8]>::to_vec);
        if bytes.is_some() {
            // The start of the next frame can equal the last bytes that a torn write omitted.
            self.remaining.start += length.saturating_sub(HEADER_BYTES) as u64;
        }
        Ok(bytes)
    }

    /// Returns whether the scan has replaced any bytes of `range` by zeros after a media error.
    pub fn has_skipped(&self, range: &Range<u64>) -> bool {
        let previous = self.skipped_offsets.range(..range.end).next_back();
        !range.is_empty() && previous.is_some_and(|offset| offset + PAGE_BYTES > range.start)
    }

    fn peek(&mut self, length: usize) -> io::Result<Option<&[u8]>> {
        let Range { start, end } = self.remaining;
        let needed_end = start + length as u64;
        if needed_end > end {
            return Ok(None);
        }
        if needed_end > self.buffer_offset + self.buffer.len() as u64 {
            let buffer_bytes = SCAN_BUFFER_BYTES.max(length as u64).min(end - start);
            self.buffer.resize(buffer_bytes as usize, 0);
            self.buffer_offset = start;
            match self.file.read_exact_at(&mut self.buffer, start) {
                Err(error) if self.skips_media_errors && is_media_error(&error) => {
                    self.read_by_page()?
                }
                result => result?,
            }
        }
        Ok(Some(
            &self.buffer[(start - self.buffer_offset) as usize..][..length],
        ))
    }

    fn read_by_page(&mut self) -> io::Result<()> {
        let mut offset = self.buffer_offset;
        for page in self.buffer.chunks_mut(PAGE_BYTES as usize) {
            match self.file.read_exact_at(page, offset) {
                Err(error) if is_media_error(&error) => {
                    page.fill(0);
                    self.skipped_offsets.insert(offset);
                }
                result => result?,
            }
            offset += PAGE_BYTES;
        }
        Ok(())
    }
}

fn encode_header(offset: u64, body: &[u8]) -> [u8; HEADER_BYTES] {
    let mut header = [0; HEADER_BYTES];
    header[..4].copy_from_slice(&MAGIC);
    header[4..8].copy_from_slice(&(body.len() as u32).to_le_bytes());
    header[8..].copy_from_slice(&xxh3_64_with_seed(body, offset).to_le_bytes());
    header
}
