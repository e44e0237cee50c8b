//! The write-ahead log of an SQLite database (<https://sqlite.org/fileformat2.html#walformat>).
//! SQLCipher encrypts only its pages, so this reads its logs too.

use std::{
    fs::File,
    io::{self, BufReader, Read, Seek, SeekFrom},
};

use gannet_platform::FileExt;

const HEADER_BYTES: usize = 32;
const FRAME_HEADER_BYTES: usize = 24;
/// The lowest bit of a log's magic number is set if its checksums read big-endian words.
const MAGIC: u32 = 0x377f_0682;

/// A log with a valid header.
pub struct Wal {
    file: File,
    header: [u8; HEADER_BYTES],
}

/// One page of a committed transaction.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Frame {
    /// The first page has number 1.
    pub page_number: u32,
    /// In the last frame of a transaction, the page count of the database after it. Otherwise 0.
    pub page_count: u32,
}

impl Wal {
    /// Returns `None` if SQLite would ignore `file`.
    pub fn open(file: File) -> io::Result<Option<Self>> {
        let mut header = [0; HEADER_BYTES];
        if !check_filled(file.read_exact_at(&mut header, 0))? {
            return Ok(None);
        }
        let wal = Self { file, header };
        let is_valid = read_word(&header, 0) & !1 == MAGIC
            && is_page_size(wal.get_page_bytes())
            && wal.extend_checksum([0; 2], &header[..24]) == read_checksum(&header);
        Ok(is_valid.then_some(wal))
    }

    pub fn get_page_bytes(&self) -> u64 {
        read_word(&self.header, 8).into()
    }

    /// Returns the value that changes whenever SQLite starts the log again.
    pub fn get_salt(&self) -> &[u8] {
        &self.header[16..24]
    }

    /// Returns the frames of the committed transactions, in order.
    pub fn list_frames(&self) -> io::Result<Vec<Frame>> {
        let mut input = BufReader::with_capacity(1 << 18, &self.file);
        input.seek(SeekFrom::Start(HEADER_BYTES as u64))?;
        let mut buffer = vec![0; FRAME_HEADER_BYTES + self.get_page_bytes() as usize];
        let (mut frames, mut checksum) = (Vec::new(), read_checksum(&self.header));
        while check_filled(input.read_exact(&mut buffer))? {
            let (header, page) = buffer.split_at(FRAME_HEADER_BYTES);
            checksum = self.extend_checksum(self.extend_checksum(checksum, &header[..8]), page);
            let (page_number, page_count) = (read_word(header, 0), read_word(header, 4));
            if header[8..16] != *self.get_salt()
                || checksum != read_checksum(header)
                || page_number == 0
            {
                break;
            }
            frames.push(Frame {
                page_number,
                page_count,
            });
        }
        let last_commit = frames.iter().rposition(|frame| frame.page_count > 0);
        frames.truncate(last_commit.map_or(0, |index| index + 1));
        Ok(frames)
    }

    /// Fills `page` from the frame at `index`.
    pub fn read_page(&self, index: usize, page: &mut [u8]) -> io::Result<()> {
        let frame_bytes = FRAME_HEADER_BYTES as u64 + self.get_page_bytes();
        let offset = (HEADER_BYTES + FRAME_HEADER_BYTES) as u64 + index as u64 * frame_bytes;
        self.file.read_exact_at(page, offset)
    }

    fn extend_checksum(&self, [mut first, mut second]: [u32; 2], bytes: &[u8]) -> [u32; 2] {
        let is_big_endian = self.header[3] & 1 == 1;
        for pair in bytes.as_chunks::<4>().0.as_chunks::<2>().0 {
            let words = pair.map(|word| match is_big_endian {
                true => u32::from_be_bytes(word),
                false => u32::from_le_bytes(word),
            });
            first = first.wrapping_add(words[0]).wrapping_add(second);
            second = second.wrapping_add(words[1]).wrapping_add(first);
        }
        [first, second]
    }
}

pub fn is_page_size(page_bytes: u64) -> bool {
    page_bytes.is_power_of_two() && (512..=65536).contains(&page_bytes)
}

/// Returns the big-endian word at `offset`, which is a multiple of 4.
pub fn read_word(bytes: &[u8], offset: usize) -> u32 {
    u32::from_be_bytes(bytes.as_chunks().0[offset / 4])
}

/// Returns whether the read that gave `result` filled its buffer before the end of the file.
pub fn check_filled(result: io::Result<()>) -> io::Result<bool> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
        result => result.map(|()| true),
    }
}

fn read_checksum(header: &[u8]) -> [u32; 2] {
    [8, 4].map(|distance| read_word(header, header.len() - distance))
}
