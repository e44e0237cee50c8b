//! The write-ahead log of an SQLite database (<https://sqlite.org/fileformat2.html#walformat>).
//! SQLCipher encrypts only its pages, so this reads its logs too.

use std::io::{self, BufReader, Read, Seek, SeekFrom};

use gannet_platform::vfs::File;

use super::overlay::SidePages;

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
        self.file.read_exact_at(page, self.get_page_offset(index))
    }

    /// Returns the pages of the committed transactions, if there are any. They are valid until [`Self::check_salt`] fails.
    pub fn index_pages(&self) -> io::Result<Option<SidePages>> {
        let frames = self.list_frames()?;
        let Some(last_frame) = frames.last() else {
            return Ok(None);
        };
        let offsets = (frames.iter().enumerate())
            .map(|(index, frame)| (frame.page_number, self.get_page_offset(index)));
        let mut pages = SidePages {
            file: self.file.try_clone()?,
            page_bytes: self.get_page_bytes(),
            offsets: Default::default(),
            page_count: last_frame.page_count,
        };
        pages.offsets.extend(offsets);
        Ok(Some(pages))
    }

    /// Fails with `WouldBlock` if SQLite has started the log again since it was opened.
    pub fn check_salt(&self) -> io::Result<()> {
        let mut header = [0; HEADER_BYTES];
        match check_filled(self.file.read_exact_at(&mut header, 0))? && header == self.header {
            true => Ok(()),
            false => Err(io::Error::new(
                io::ErrorKind::WouldBlock,
                "its write-ahead log was reset while it was read",
            )),
        }
    }

    /// Returns how many frames checkpoints have copied according to `index`, or 0 if that is the index of another log.
    pub fn read_checkpointed_count(&self, index: &File) -> io::Result<usize> {
        // `nBackfill`
        self.read_index_count(index, 96)
    }

    /// Returns how many frames readers see according to `index`, or 0 if that is the index of another log.
    pub fn read_visible_count(&self, index: &File) -> io::Result<usize> {
        // `mxFrame`
        self.read_index_count(index, 16)
    }

    /// Returns the frame count at `offset` in `index`, which has the byte order of this machine.
    fn read_index_count(&self, index: &File, offset: usize) -> io::Result<usize> {
        let mut header = [0; 100];
        let is_valid = check_filled(index.read_exact_at(&mut header, 0))?
            && header[32..40] == *self.get_salt();
        let frame_count = u32::from_ne_bytes(header.as_chunks().0[offset / 4]);
        Ok(if is_valid { frame_count as usize } else { 0 })
    }

    fn get_page_offset(&self, index: usize) -> u64 {
        let frame_bytes = FRAME_HEADER_BYTES as u64 + self.get_page_bytes();
        (HEADER_BYTES + FRAME_HEADER_BYTES) as u64 + index as u64 * frame_bytes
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
