//! The layout of a bundle file. `docs/specification/bundles.md` specifies it.

use std::{
    fs::File,
    io::{self, BufReader, BufWriter, Read, Seek, Write},
    path::{Path, PathBuf},
};

use bytes::Bytes;
use gannet_core::{
    HashedSegment, RepositoryId, SegmentDecoder, block::MAX_BLOCK_BYTES, codec::Reader,
};

use super::BundleDefect;
use crate::{Error, Result};

const MAGIC: &[u8; 14] = b"gannet bundle\n";
/// Version 1 has no part header, no inventory and no extension kinds.
const FORMAT_VERSION: u16 = 2;
/// The magic, the version, the repository id and the file's length.
const HEADER_BYTES: u64 = 14 + 2 + 32 + 8;
/// The bundle id, the index, the flag and their checksum.
const PART_HEADER_BYTES: usize = 16 + 4 + 1 + CHECKSUM_BYTES;
/// A record's kind and length.
const RECORD_HEADER_BYTES: u64 = 5;
/// The most bytes that a record takes beside its data.
pub(super) const RECORD_OVERHEAD_BYTES: u64 = RECORD_HEADER_BYTES + CHECKSUM_BYTES as u64;
/// Data that has neither a signature nor a content address ends with a checksum.
const CHECKSUM_BYTES: usize = 8;
/// A block with its id. Every segment is shorter.
const MAX_RECORD_BYTES: usize = MAX_BLOCK_BYTES + 32;
const BUFFER_BYTES: usize = 256 * 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RecordKind {
    Segment = 1,
    Block = 2,
    Tips = 3,
    Roots = 4,
}

/// The position of a file in its bundle.
#[derive(Clone, Copy, Default)]
pub(super) struct Part {
    /// A random value that the parts of one bundle share. It is zero in format version 1.
    pub bundle_id: [u8; 16],
    /// From 0.
    pub index: u32,
    pub has_next: bool,
}

pub(super) struct BundleWriter {
    output: BufWriter<File>,
    part: Part,
    length: u64,
}

pub(super) struct BundleReader {
    input: BufReader<File>,
    pub path: PathBuf,
    decoder: SegmentDecoder,
    pub repository: RepositoryId,
    pub part: Part,
    /// The end of the last record that was read.
    pub offset: u64,
    pub length: u64,
}

/// Returns the path of the part with `index` of the bundle whose first part is at `first_path`.
pub(super) fn get_part_path(first_path: &Path, index: u32) -> PathBuf {
    match index {
        0 => first_path.into(),
        _ => first_path.with_added_extension((u64::from(index) + 1).to_string()),
    }
}

impl RecordKind {
    fn has_checksum(self) -> bool {
        matches!(self, Self::Tips | Self::Roots)
    }
}

impl BundleWriter {
    pub fn new(file: File, repository: &RepositoryId, part: Part) -> io::Result<Self> {
        let mut output = BufWriter::with_capacity(BUFFER_BYTES, file);
        let version = FORMAT_VERSION.to_le_bytes();
        output.write_all(
            &[
                &MAGIC[..],
                &version,
                &repository.0,
                &[0; 8 + PART_HEADER_BYTES],
            ]
            .concat(),
        )?;
        Ok(Self {
            output,
            part,
            length: HEADER_BYTES + PART_HEADER_BYTES as u64,
        })
    }

    pub fn get_length(&self) -> u64 {
        self.length
    }

    pub fn write_record(&mut self, kind: RecordKind, fields: &[&[u8]]) -> io::Result<()> {
        let checksum =
            (kind.has_checksum()).then(|| compute_checksum(kind as u8, &fields.concat()));
        let mut fields = fields
            .iter()
            .copied()
            .chain(checksum.as_ref().map(|bytes| &bytes[..]));
        let length: usize = fields.clone().map(<[u8]>::len).sum();
        self.output.write_all(&[kind as u8])?;
        self.output.write_all(&(length as u32).to_le_bytes())?;
        self.length += RECORD_HEADER_BYTES + length as u64;
        fields.try_for_each(|field| self.output.write_all(field))
    }

    /// Completes the header, and makes the file durable.
    pub fn finish(mut self, has_next: bool) -> io::Result<()> {
        let Part {
            bundle_id, index, ..
        } = self.part;
        let part = [&bundle_id[..], &index.to_le_bytes(), &[has_next.into()]].concat();
        self.output.seek(io::SeekFrom::Start(HEADER_BYTES - 8))?;
        self.output.write_all(&self.length.to_le_bytes())?;
        self.output.write_all(&part)?;
        self.output.write_all(&compute_checksum(0, &part))?;
        gannet_platform::sync_file(&self.output.into_inner()?)
    }
}

impl BundleReader {
    /// Reads the header, and checks that the file has the length that it states.
    pub fn open(path: &Path) -> Result<Self> {
        let metadata = path.metadata().map_err(Error::from_io("read", path))?;
        if !metadata.is_file() {
            return Err(BundleDefect::NotBundle.into_error(path));
        }
        let file = File::open(path).map_err(Error::from_io("read", path))?;
        let mut reader = Self {
            input: BufReader::with_capacity(BUFFER_BYTES, file),
            path: path.into(),
            decoder: SegmentDecoder::default(),
            repository: RepositoryId::ZERO,
            part: Part::default(),
            offset: 0,
            length: metadata.len(),
        };
        if reader.length < MAGIC.len() as u64 || reader.read_array()? != *MAGIC {
            return Err(BundleDefect::NotBundle.into_error(path));
        }
        let (mut expected, mut has_part_header) = (HEADER_BYTES, false);
        if reader.length >= HEADER_BYTES {
            let actual = u16::from_le_bytes(reader.read_array()?);
            if !(1..=FORMAT_VERSION).contains(&actual) {
                let expected = FORMAT_VERSION;
                return Err(BundleDefect::UnknownVersion { actual, expected }.into_error(path));
            }
            has_part_header = actual > 1;
            reader.repository = RepositoryId(reader.read_array()?);
            expected = u64::from_le_bytes(reader.read_array()?);
        }
        if reader.length != expected {
            let actual = reader.length;
            return Err(BundleDefect::WrongLength { actual, expected }.into_error(path));
        }
        if has_part_header {
            let header = reader.read_array::<PART_HEADER_BYTES>()?;
            reader.strip_checksum(0, header.to_vec())?;
            reader.part = Part {
                bundle_id: std::array::from_fn(|index| header[index]),
                index: u32::from_le_bytes(std::array::from_fn(|index| header[16 + index])),
                has_next: header[20] != 0,
            };
        }
        Ok(reader)
    }

    /// Like [`Self::open`], and checks that the bundle holds the repository `expected`.
    pub fn open_for(path: &Path, expected: RepositoryId) -> Result<Self> {
        let reader = Self::open(path)?;
        match reader.repository {
            actual if actual == expected => Ok(reader),
            actual => Err(BundleDefect::WrongRepository { actual, expected }.into_error(path)),
        }
    }

    /// Opens the part after this one, or returns `None` if it is not in the same directory under its own name.
    pub fn open_next_part(&self) -> Result<Option<Self>> {
        let first_path = match self.part.index {
            0 => self.path.clone(),
            _ => self.path.with_extension(""),
        };
        let Some(index) = self.part.index.checked_add(1) else {
            return Ok(None);
        };
        let path = get_part_path(&first_path, index);
        let next = path
            .exists()
            .then(|| Self::open_for(&path, self.repository));
        let is_next =
            |next: &Self| (next.part.bundle_id, next.part.index) == (self.part.bundle_id, index);
        Ok(next.transpose()?.filter(is_next))
    }

    /// Decodes and hashes the segment in `record`. Call it for every segment record, in order.
    pub fn decode_segment(&mut self, record: Bytes) -> Result<HashedSegment> {
        let mut input = Reader::new(record);
        let segment = (self.decoder.decode(&mut input))
            .and_then(|segment| input.finish().map(|()| segment))
            .map_err(|error| self.report_damage(error))?;
        (segment.hash(self.repository)).map_err(|error| self.report_damage(error))
    }

    /// Returns the next record, or `None` at the end of the file.
    pub fn read_record(&mut self) -> Result<Option<(RecordKind, Bytes)>> {
        if self.offset == self.length {
            return Ok(None);
        }
        let [kind, length @ ..] = self.read_array::<5>()?;
        let length = u32::from_le_bytes(length) as usize;
        let kinds = [
            RecordKind::Segment,
            RecordKind::Block,
            RecordKind::Tips,
            RecordKind::Roots,
        ];
        match kinds.into_iter().find(|known| *known as u8 == kind) {
            Some(kind) if length <= MAX_RECORD_BYTES => {
                let mut record = vec![0; length];
                self.read_exact(&mut record)?;
                if kind.has_checksum() {
                    record = self.strip_checksum(kind as u8, record)?;
                }
                Ok(Some((kind, record.into())))
            }
            _ => Err(self.report_damage("a record header is invalid")),
        }
    }

    /// Returns the error for invalid data just before the current offset.
    pub fn report_damage(&self, cause: impl ToString) -> Error {
        let (offset, cause) = (self.offset, cause.to_string());
        BundleDefect::Damaged { offset, cause }.into_error(&self.path)
    }

    fn strip_checksum(&self, seed: u8, mut bytes: Vec<u8>) -> Result<Vec<u8>> {
        let actual = bytes.split_off(bytes.len().saturating_sub(CHECKSUM_BYTES));
        match actual == compute_checksum(seed, &bytes) {
            true => Ok(bytes),
            false => Err(self.report_damage("a checksum does not match")),
        }
    }

    fn read_array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let mut array = [0; N];
        self.read_exact(&mut array).map(|()| array)
    }

    fn read_exact(&mut self, buffer: &mut [u8]) -> Result<()> {
        if buffer.len() as u64 > self.length - self.offset {
            return Err(self.report_damage("a record extends beyond the end of the file"));
        }
        self.offset += buffer.len() as u64;
        (self.input.read_exact(buffer)).map_err(Error::from_io("read", &self.path))
    }
}

fn compute_checksum(seed: u8, bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    xxhash_rust::xxh3::xxh3_64_with_seed(bytes, seed.into()).to_le_bytes()
}
