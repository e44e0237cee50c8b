//! What the working directory remembers about each file.

use std::io;

use gannet_content::Digest;
use gannet_core::{
    BlockId,
    codec::{DecodeError, Reader, Writer},
};
use gannet_local::FileEntry;
use gannet_model::{Base, BlockContent, ContentRef, SecretKey};
use gannet_platform::vfs::File;
use gannet_workdir_rules::EarlierBases;

use super::{
    database::VolatileFields, examine::compute_prefix_digest, filesystem::FileStat,
    upgrade::skip_line_samples,
};

/// The length of an encoded [`FileStat`].
pub(super) const STAT_BYTES: usize = 33;
const FLAG_EXECUTABLE: u8 = 1;
const FLAG_DATABASE: u8 = 2;
/// Release 0.2.0 wrote line samples of the replaced versions.
const FLAG_LINE_SAMPLES: u8 = 4;
const FLAG_EARLIER_BASES: u8 = 8;
const FLAG_FORMER_PATHS: u8 = 16;
const FLAG_OPEN_BASES: u8 = 32;
const FLAG_BASE_EXTENSION: u8 = 64;
/// Only in the record of a removed file. Earlier releases ignore it.
const FLAG_REMOVED_UNREAD: u8 = 128;

/// The versions that a file was checked out from or committed as.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Record {
    pub base: Base,
    pub content: ContentRef,
    /// The version's flag. `stat` has the file's, which differs on a file system without modes.
    pub executable: bool,
    /// The file's metadata when it last had exactly this content. The size is always the version's.
    pub stat: FileStat,
    /// Present if the version is known to be an SQLite database.
    pub database: Option<VolatileFields>,
    /// What an editor may still have in a buffer.
    pub earlier_bases: EarlierBases,
}

/// What decides whether a file differs from a version. A change of the mtime alone is no edit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Fingerprint {
    pub digest: Digest,
    pub executable: bool,
}

impl Record {
    /// Returns the earlier bases of a new version of this file with `digest`. One that changes only
    /// metadata, or another part of its set, is no save: an editor may still have those bases.
    pub fn inherit_earlier_bases(&self, digest: &Digest) -> EarlierBases {
        match self.content.get_digest() == digest {
            true => self.earlier_bases.clone(),
            false => EarlierBases::default(),
        }
    }

    /// Returns the record of a file with metadata `stat` that has the content of `entry`.
    pub fn new(entry: &FileEntry, stat: FileStat) -> Self {
        Self {
            base: entry.base.clone(),
            content: entry.content.clone(),
            executable: entry.executable,
            stat: FileStat {
                size: entry.size,
                ..stat
            },
            database: None,
            earlier_bases: EarlierBases::default(),
        }
    }

    /// Returns whether the version is a database snapshot, whose bytes the unmodified file may not have.
    pub fn is_database(&self) -> bool {
        self.database.is_some()
    }

    /// Returns the fingerprint that the file has while it is unmodified.
    pub fn get_fingerprint(&self) -> Fingerprint {
        Fingerprint {
            digest: *self.content.get_digest(),
            executable: self.stat.executable,
        }
    }

    /// Returns whether the version has content, and `file` starts with it.
    pub fn is_prefix_of(&self, file: &File) -> io::Result<bool> {
        Ok((1..=file.metadata()?.len()).contains(&self.stat.size)
            && compute_prefix_digest(file, self.stat.size)? == *self.content.get_digest())
    }

    /// Returns whether the file needs no rewriting to show `entry`.
    pub fn has_content_of(&self, entry: &FileEntry) -> bool {
        self.content.get_digest() == entry.content.get_digest()
            && self.executable == entry.executable
    }

    /// Appends the encoding, which starts with the [`STAT_BYTES`] of the metadata.
    pub fn encode(&self, output: &mut Vec<u8>) {
        encode_stat(output, &self.stat);
        let open_mask = self.earlier_bases.get_open_mask();
        output.write_u8(
            (u8::from(self.executable) * FLAG_EXECUTABLE)
                | (u8::from(self.is_database()) * FLAG_DATABASE)
                | (u8::from(!self.earlier_bases.is_empty()) * FLAG_EARLIER_BASES)
                | (u8::from(self.earlier_bases.has_former_paths()) * FLAG_FORMER_PATHS)
                | (u8::from(open_mask != 0) * FLAG_OPEN_BASES)
                | (u8::from(self.earlier_bases.has_extension()) * FLAG_BASE_EXTENSION),
        );
        output.write_raw(self.content.get_digest());
        let blocks = match &self.content {
            ContentRef::Inline { .. } => None,
            ContentRef::Blocks(blocks) => Some(blocks),
        };
        output.write_option(blocks, |output, blocks| {
            output.write_raw(&blocks.root.0);
            output.write_raw(&*blocks.key);
        });
        self.base.encode(output);
        if let Some(fields) = &self.database {
            fields.encode(output);
        }
        if !self.earlier_bases.is_empty() {
            self.earlier_bases.encode(output);
        }
        if open_mask != 0 {
            output.write_varint(open_mask);
        }
        if self.earlier_bases.has_extension() {
            self.earlier_bases.encode_extension(output);
        }
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let stat = decode_stat(&reader.read_array()?);
        let flags = reader.read_u8()?;
        let digest = reader.read_array()?;
        let blocks = reader.read_option("block flag", |reader| {
            Ok(BlockContent {
                root: BlockId(reader.read_array()?),
                key: SecretKey::read(reader)?,
                digest,
            })
        })?;
        let mut record = Self {
            base: Base::decode(reader)?,
            content: blocks.map_or(ContentRef::Inline { hash: digest }, ContentRef::Blocks),
            executable: flags & FLAG_EXECUTABLE != 0,
            stat,
            database: (flags & FLAG_DATABASE != 0)
                .then(|| VolatileFields::decode(reader))
                .transpose()?,
            earlier_bases: match flags & (FLAG_EARLIER_BASES | FLAG_LINE_SAMPLES) {
                0 => EarlierBases::default(),
                FLAG_EARLIER_BASES => EarlierBases::decode(reader, flags & FLAG_FORMER_PATHS != 0)?,
                _ => skip_line_samples(reader)?,
            },
        };
        if flags & FLAG_OPEN_BASES != 0 {
            record.earlier_bases.set_open_mask(reader.read_varint()?);
        }
        if flags & FLAG_BASE_EXTENSION != 0 {
            record.earlier_bases.decode_extension(reader)?;
        }
        Ok(record)
    }
}

impl Fingerprint {
    /// Hashes all of `file`, whose metadata is `stat`, from its current offset.
    pub fn compute(file: &File, stat: &FileStat) -> io::Result<Self> {
        Ok(Self {
            digest: blake3::Hasher::new().update_reader(file)?.finalize().into(),
            executable: stat.executable,
        })
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        output.write_raw(&self.digest);
        output.write_u8(self.executable.into());
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            digest: reader.read_array()?,
            executable: reader.read_bool("executable flag")?,
        })
    }
}

/// Sets the flag of the `encoded` record which says that nothing had read the file when it was removed.
pub(super) fn set_removed_unread(encoded: &mut [u8]) {
    encoded[STAT_BYTES] |= FLAG_REMOVED_UNREAD;
}

/// Returns whether the `encoded` record has the flag of [`set_removed_unread`].
pub(super) fn is_removed_unread(encoded: &[u8]) -> bool {
    (encoded.get(STAT_BYTES)).is_some_and(|flags| flags & FLAG_REMOVED_UNREAD != 0)
}

pub(super) fn encode_stat(output: &mut Vec<u8>, stat: &FileStat) {
    for field in [
        stat.size,
        stat.mtime_ns as u64,
        stat.ctime_ns as u64,
        stat.inode,
    ] {
        output.write_raw(&field.to_le_bytes());
    }
    output.write_u8(stat.executable.into());
}

/// Decodes the start of an encoded [`Record`].
pub(super) fn decode_stat(bytes: &[u8; STAT_BYTES]) -> FileStat {
    let field = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
    FileStat {
        size: field(0),
        mtime_ns: field(1) as i64,
        ctime_ns: field(2) as i64,
        inode: field(3),
        executable: bytes[32] != 0,
    }
}
