//! The plaintext of a changes operation. `docs/specification/encryption.md` specifies the format.

mod batch;

use bytes::Bytes;
use gannet_core::{
    BlockId, Extension, MAX_SEQUENCE,
    codec::{ByteCounter, DecodeError, Reader, Writer},
};

use self::batch::decompress_frame;
pub use self::batch::{Batch, MAX_BATCH_OPERATIONS, find_batch_start, is_continuation};
use crate::{
    BlockContent, Change, Content, FileData, MAX_INLINE_BYTES, MAX_PATH_BYTES,
    MAX_SUPERSEDED_VERSIONS, PathError, TreePath, VersionRef,
    keys::SecretBytes,
    kinds::{LINEAGE, RECORD_KINDS, UnknownKind},
};

/// The longest commit message, in bytes.
pub const MAX_MESSAGE_BYTES: usize = 4096;
/// The most changes in one operation. It bounds what shared path prefixes expand to.
pub const MAX_CHANGES_PER_OPERATION: usize = 2048;
/// The largest decompressed payload, in bytes.
pub const MAX_PAYLOAD_BYTES: usize = 64 * 1024;

/// Below this size, a zstd frame saves too few bytes to pay for its time.
const MIN_COMPRESSED_BYTES: usize = 1024;
/// What encryption appends, for which the plaintext's buffer leaves room.
const TAG_BYTES: usize = 16;
pub const NANOSECONDS_PER_SECOND: i64 = 1_000_000_000;

const FORMAT_RAW: u8 = 0;
/// One zstd frame without padding. Only release 0.1.0 wrote it.
const FORMAT_ZSTD: u8 = 1;
const FORMAT_BATCH: u8 = 2;

const KIND_DELETE: u8 = 0;
const KIND_INLINE: u8 = 1;
const KIND_BLOCKS: u8 = 2;
const FLAG_EXECUTABLE: u8 = 4;

/// The decrypted body of a changes operation.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Payload {
    /// The author's clock, in seconds since the Unix epoch. It is informational only.
    pub time_s: i64,
    /// The commit message.
    pub message: String,
    /// The changes, in strictly ascending order of path.
    pub changes: Vec<Change>,
    /// Further records. Decoding skips those of an unknown optional kind.
    pub records: Vec<Extension>,
}

/// Why an admitted operation has no effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PayloadError {
    /// Only a newer build can read it. The other errors are permanent.
    #[error("{0} needs a newer Gannet")]
    Unsupported(UnknownKind),
    /// The ciphertext does not authenticate under its epoch's key.
    #[error("the ciphertext does not decrypt")]
    Decryption,
    /// The zstd frame is invalid or expands beyond [`MAX_PAYLOAD_BYTES`].
    #[error("the payload does not decompress to at most {MAX_PAYLOAD_BYTES} bytes")]
    Decompression,
    /// The ciphertext is empty, and no earlier operation carries the payload.
    #[error("the operation continues no batch")]
    NotInBatch,
    /// A field is malformed.
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// A path is unsafe.
    #[error(transparent)]
    Path(#[from] PathError),
    /// The paths are repeated or out of order.
    #[error("path {path:?} does not sort after the previous path")]
    UnsortedPath { path: TreePath },
    /// The message is not UTF-8.
    #[error("the message is not valid UTF-8")]
    InvalidMessage,
}

impl Payload {
    /// Returns the plaintext and the root blocks that it refers to.
    pub fn encode(&self) -> (Vec<u8>, Vec<BlockId>) {
        let roots = self.list_roots();
        let context = Context::new(&roots, self.time_s);
        let mut output = Streams::new(Vec::with_capacity(1 + self.count_bytes() + TAG_BYTES));
        output.fields.write_u8(FORMAT_RAW);
        context.write_payload(&mut output, self);
        let compressed = (output.fields.len() >= MIN_COMPRESSED_BYTES)
            .then(|| SecretBytes(Batch::encode(std::slice::from_ref(self))))
            .filter(|compressed| compressed.0.len() < output.fields.len());
        let mut plaintext = compressed.unwrap_or(SecretBytes(output.fields));
        (std::mem::take(&mut plaintext.0), roots)
    }

    /// Returns an upper bound on the length of the uncompressed encoding.
    fn count_bytes(&self) -> usize {
        // The index of a root has at most one more byte.
        let mut counter = Streams::new(ByteCounter(self.changes.len()));
        Context::new(&[], self.time_s).write_payload(&mut counter, self);
        counter.fields.0
    }

    /// Returns the root blocks that the changes refer to, in ascending order.
    pub fn list_roots(&self) -> Vec<BlockId> {
        let mut roots: Vec<BlockId> = self.changes.iter().filter_map(get_root).collect();
        roots.sort_unstable();
        roots.dedup();
        roots
    }

    /// Returns the lineage of the change at `index`, if it merged the versions that it supersedes.
    /// It is empty if readers must compute it.
    pub fn find_lineage(&self, index: usize) -> Option<&[u8]> {
        let mut records = self.records.iter().filter(|record| record.kind == LINEAGE);
        records.find_map(|record| record.data.strip_prefix(&(index as u16).to_le_bytes()))
    }

    /// Adds the record that [`Self::find_lineage`] reads.
    pub(crate) fn add_lineage(&mut self, index: usize, lineage: &[u8]) {
        self.records.push(Extension {
            kind: LINEAGE,
            data: [&(index as u16).to_le_bytes(), lineage].concat().into(),
        });
    }

    /// Decodes the `plaintext` of an operation whose cleartext lists `roots`.
    pub fn decode(plaintext: Bytes, roots: &[BlockId]) -> Result<Self, PayloadError> {
        let fields = match Reader::new(plaintext.clone()).read_u8()? {
            FORMAT_RAW => plaintext.slice(1..),
            FORMAT_ZSTD => decompress_frame(&plaintext[1..])?,
            FORMAT_BATCH => {
                return Batch::decode(plaintext)?.read_payload(0, roots, VersionRef::for_unwritten);
            }
            format => return Err(PayloadError::Unsupported(UnknownKind::Format(format))),
        };
        Self::read(Streams::new(Reader::new(fields)), roots, &|_| None)
    }

    fn read(
        mut input: Streams<Reader>,
        roots: &[BlockId],
        get_version: GetVersion,
    ) -> Result<Self, PayloadError> {
        let reader = &mut input.fields;
        let time_s = reader.read_signed()?;
        let message = reader.read_bytes("message length", MAX_MESSAGE_BYTES)?;
        let message =
            String::from_utf8(message.to_vec()).map_err(|_| PayloadError::InvalidMessage)?;
        let context = Context::new(roots, time_s);
        let change_count = reader.read_bounded("change count", MAX_CHANGES_PER_OPERATION as u64)?;
        let mut changes = Vec::<Change>::with_capacity(reader.len().min(change_count as usize));
        for _ in 0..change_count {
            let previous_path = changes.last().map_or("", |change| &change.path);
            changes.push(context.read_change(&mut input, previous_path, get_version)?);
        }
        Ok(Self {
            time_s,
            message,
            changes,
            records: read_records(input.fields)?,
        })
    }
}

/// Reads the records that fill the remainder of a payload, and returns the known ones.
fn read_records(mut reader: Reader) -> Result<Vec<Extension>, PayloadError> {
    let mut records = Vec::new();
    while !reader.is_empty() {
        let record = Extension::decode(&mut reader)?;
        if RECORD_KINDS.contains(&record.kind) {
            records.push(record);
        } else if record.kind.is_critical {
            return Err(PayloadError::Unsupported(UnknownKind::Record(record.kind)));
        }
    }
    Ok(records)
}

/// Returns an upper bound on the bytes that `change` adds to an operation after `previous_path`.
pub fn estimate_change_bytes(change: &Change, previous_path: &str) -> usize {
    // The root, its index, and a time offset of the greatest length.
    let mut counter = Streams::new(ByteCounter(get_root(change).map_or(0, |_| 32 + 2) + 10));
    Context::new(&[], 0).write_change(&mut counter, change, previous_path);
    counter.fields.0
}

/// Appends `path` as the length that it shares with `previous_path`, then the remaining bytes.
fn write_path(output: &mut impl Writer, path: &str, previous_path: &str) {
    let pairs = path.bytes().zip(previous_path.bytes());
    let shared_length = pairs.take_while(|(left, right)| left == right).count();
    output.write_varint(shared_length as u64);
    output.write_bytes(&path.as_bytes()[shared_length..]);
}

/// Reads the bytes of a path that [`write_path`] wrote.
fn read_path(reader: &mut Reader, previous_path: &str) -> Result<Vec<u8>, DecodeError> {
    let shared_length = reader.read_bounded("shared path length", previous_path.len() as u64)?;
    let suffix = reader.read_bytes("path length", MAX_PATH_BYTES)?;
    Ok([&previous_path.as_bytes()[..shared_length as usize], &suffix].concat())
}

/// The values of an operation that its changes are encoded against.
struct Context<'a> {
    roots: &'a [BlockId],
    time_s: i64,
}

/// The writers or readers of one payload.
struct Streams<T> {
    fields: T,
    /// In a batch, content, keys and hashes are apart from the fields, which then compress better.
    data: Option<T>,
}

/// Returns the version that the operation at an index of the batch writes, if that is an earlier one.
type GetVersion<'a> = &'a dyn Fn(u64) -> Option<VersionRef>;

impl<T> Streams<T> {
    fn new(fields: T) -> Self {
        Self { fields, data: None }
    }

    fn get_data(&mut self) -> &mut T {
        self.data.as_mut().unwrap_or(&mut self.fields)
    }
}

impl<W: Writer> Streams<W> {
    fn write_version(&mut self, version: &VersionRef) {
        match (&mut self.data, version.get_unwritten_index()) {
            (None, _) => version.encode(&mut self.fields),
            (Some(_), Some(index)) => self.fields.write_varint((index as u64) << 1 | 1),
            (Some(data), None) => {
                self.fields.write_varint(version.depth << 1);
                data.write_raw(&version.id_prefix);
            }
        }
    }
}

impl Streams<Reader> {
    fn read_versions(&mut self, get_version: GetVersion) -> Result<Vec<VersionRef>, DecodeError> {
        let Self { fields, data } = self;
        fields.read_list("superseded count", MAX_SUPERSEDED_VERSIONS, |fields| {
            let Some(data) = data else {
                return VersionRef::decode(fields);
            };
            let word = fields.read_bounded("version", MAX_SEQUENCE << 1)?;
            let (field, value) = ("batch index", word >> 1);
            match word & 1 {
                0 => Ok(VersionRef {
                    depth: value,
                    id_prefix: data.read_array()?,
                }),
                _ => get_version(value).ok_or(DecodeError::InvalidValue { field, value }),
            }
        })
    }
}

impl<'a> Context<'a> {
    fn new(roots: &'a [BlockId], time_s: i64) -> Self {
        Self { roots, time_s }
    }

    fn write_payload(&self, output: &mut Streams<impl Writer>, payload: &Payload) {
        output.fields.write_signed(payload.time_s);
        output.fields.write_bytes(payload.message.as_bytes());
        output.fields.write_varint(payload.changes.len() as u64);
        let mut previous_path = "";
        for change in &payload.changes {
            self.write_change(output, change, previous_path);
            previous_path = &change.path;
        }
        for record in &payload.records {
            record.encode(&mut output.fields);
        }
    }

    fn write_change(
        &self,
        output: &mut Streams<impl Writer>,
        change: &Change,
        previous_path: &str,
    ) {
        write_path(&mut output.fields, &change.path, previous_path);
        output.fields.write_varint(change.supersedes.len() as u64);
        for version in &change.supersedes {
            output.write_version(version);
        }
        let Some(file) = &change.file else {
            return output.fields.write_u8(KIND_DELETE);
        };
        let flags = if file.executable { FLAG_EXECUTABLE } else { 0 };
        match &file.content {
            Content::Inline(bytes) => {
                output.fields.write_u8(KIND_INLINE | flags);
                output.get_data().write_bytes(bytes);
            }
            Content::Blocks(blocks) => {
                output.fields.write_u8(KIND_BLOCKS | flags);
                output.get_data().write_raw(&*blocks.key);
                output.get_data().write_raw(&blocks.digest);
                output
                    .fields
                    .write_varint(self.roots.partition_point(|root| *root < blocks.root) as u64);
                output.fields.write_varint(file.size);
            }
        }
        let mtime_s = file.mtime_ns.div_euclid(NANOSECONDS_PER_SECOND);
        output
            .fields
            .write_signed(mtime_s.wrapping_sub(self.time_s));
        output
            .fields
            .write_varint(file.mtime_ns.rem_euclid(NANOSECONDS_PER_SECOND) as u64);
    }

    fn read_change(
        &self,
        input: &mut Streams<Reader>,
        previous_path: &str,
        get_version: GetVersion,
    ) -> Result<Change, PayloadError> {
        let path = TreePath::from_bytes(read_path(&mut input.fields, previous_path)?)?;
        // glibc's `memcmp` takes over 100 ns for the dangling pointer of an empty string.
        if !previous_path.is_empty() && path.as_str() <= previous_path {
            return Err(PayloadError::UnsortedPath { path });
        }
        let supersedes = input.read_versions(get_version)?;
        let file = match input.fields.read_u8()? {
            KIND_DELETE => None,
            flags => Some(self.read_file(input, flags)?),
        };
        Ok(Change {
            path,
            file,
            supersedes,
        })
    }

    fn read_file(&self, input: &mut Streams<Reader>, flags: u8) -> Result<FileData, PayloadError> {
        let invalid = |field, value| DecodeError::InvalidValue { field, value };
        let kind = flags & !FLAG_EXECUTABLE;
        if kind != KIND_INLINE && kind != KIND_BLOCKS {
            return Err(PayloadError::Unsupported(UnknownKind::Change(flags)));
        }
        let (size, content) = if kind == KIND_INLINE {
            let bytes = input
                .get_data()
                .read_bytes("inline content length", MAX_INLINE_BYTES)?;
            (bytes.len() as u64, Content::Inline(bytes))
        } else {
            let (key, digest) = (
                input.get_data().read_array()?,
                input.get_data().read_array()?,
            );
            let index = input.fields.read_varint()?;
            let root = usize::try_from(index)
                .ok()
                .and_then(|index| self.roots.get(index));
            let root = *root.ok_or(invalid("root index", index))?;
            let size = input.fields.read_bounded("file size", i64::MAX as u64)?;
            (
                size,
                Content::Blocks(BlockContent {
                    root,
                    key: key.into(),
                    digest,
                }),
            )
        };
        let mtime_s = input.fields.read_signed()?.wrapping_add(self.time_s);
        let nanoseconds = input
            .fields
            .read_bounded("nanoseconds", NANOSECONDS_PER_SECOND as u64 - 1)?;
        let mtime_ns =
            i128::from(mtime_s) * i128::from(NANOSECONDS_PER_SECOND) + i128::from(nanoseconds);
        Ok(FileData {
            content,
            size,
            mtime_ns: i64::try_from(mtime_ns).map_err(|_| invalid("mtime", mtime_s as u64))?,
            executable: flags & FLAG_EXECUTABLE != 0,
        })
    }
}

fn get_root(change: &Change) -> Option<BlockId> {
    match change.file.as_ref()?.content.clone() {
        Content::Inline(_) => None,
        Content::Blocks(blocks) => Some(blocks.root),
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection, option, prelude::*};

    use super::*;

    fn generate_file() -> impl Strategy<Value = FileData> {
        let inline = collection::vec(0..4u8, 0..600)
            .prop_map(|bytes| (bytes.len() as u64, Content::Inline(bytes.into())));
        let blocks = (0..4u8, any::<[[u8; 32]; 2]>(), 0..1u64 << 62).prop_map(
            |(root, [key, digest], size)| {
                let root = BlockId([root; 32]);
                (
                    size,
                    Content::Blocks(BlockContent {
                        root,
                        key: key.into(),
                        digest,
                    }),
                )
            },
        );
        let mtime = prop_oneof![any::<i64>(), Just(i64::MIN), Just(i64::MAX)];
        (prop_oneof![inline, blocks], mtime, any::<bool>()).prop_map(
            |((size, content), mtime_ns, executable)| FileData {
                content,
                size,
                mtime_ns,
                executable,
            },
        )
    }

    fn generate_payload() -> impl Strategy<Value = Payload> {
        let version = (0..1u64 << 48, any::<[u8; 16]>())
            .prop_map(|(depth, id_prefix)| VersionRef { depth, id_prefix });
        let change = (option::of(generate_file()), collection::vec(version, 0..3));
        let changes = collection::btree_map("[aéè]{1,3}(/[ab]{1,3})?", change, 0..8);
        (any::<i64>(), ".{0,20}", changes).prop_map(|(time_s, message, changes)| Payload {
            time_s,
            message,
            records: Vec::new(),
            changes: changes
                .into_iter()
                .map(|(path, (file, supersedes))| Change {
                    path: TreePath::new(path).unwrap(),
                    file,
                    supersedes,
                })
                .collect(),
        })
    }

    fn decode_deletions(paths: &[&str]) -> Result<Payload, PayloadError> {
        let changes = paths.iter().map(|path| Change {
            path: TreePath::new_unchecked(*path),
            file: None,
            supersedes: Vec::new(),
        });
        let payload = Payload {
            changes: changes.collect(),
            ..Payload::default()
        };
        Payload::decode(payload.encode().0.into(), &[])
    }

    proptest! {
        #![proptest_config(gannet_testing::get_proptest_config(256))]

        #[test]
        fn payload_round_trips_within_its_size_estimate(payload in generate_payload()) {
            let (plaintext, roots) = payload.encode();
            let change_bytes: usize =
                payload.changes.iter().map(|change| estimate_change_bytes(change, "")).sum();
            prop_assert!(plaintext.len() + 32 * roots.len() <= change_bytes + payload.message.len() + 16);
            prop_assert_eq!(Payload::decode(plaintext.into(), &roots), Ok(payload));
        }

        #[test]
        fn batch_round_trips(mut payloads in collection::vec(generate_payload(), 1..8)) {
            let earlier = VersionRef { depth: 7, id_prefix: [7; 16] };
            let mut expected = payloads.clone();
            for index in 1..payloads.len() {
                for (list, version) in [(&mut payloads, VersionRef::for_unwritten(index - 1)), (&mut expected, earlier)] {
                    list[index].changes.iter_mut().for_each(|change| change.supersedes.push(version));
                }
            }
            let plaintext = Batch::encode(&payloads);
            prop_assert_eq!(plaintext.len(), gannet_core::codec::get_padded_length(plaintext.len()));
            let batch = Batch::decode(plaintext.into()).unwrap();
            prop_assert_eq!(batch.read_payload(expected.len(), &[], |_| earlier), Err(PayloadError::NotInBatch));
            for (index, payload) in expected.into_iter().enumerate() {
                prop_assert_eq!(batch.read_payload(index, &payload.list_roots(), |_| earlier), Ok(payload));
            }
        }

        #[test]
        fn truncated_payload_is_rejected(payload in generate_payload(), index: prop::sample::Index) {
            let (mut plaintext, roots) = payload.encode();
            plaintext.truncate(index.index(plaintext.len()));
            prop_assert!(Payload::decode(plaintext.into(), &roots).is_err());
        }
    }

    #[test]
    fn unsafe_or_repeated_path_invalidates_the_payload() {
        assert!(decode_deletions(&["a", "b"]).is_ok());
        let result = decode_deletions(&["a", "b/../../c"]);
        assert!(matches!(result, Err(PayloadError::Path(_))));
        let result = decode_deletions(&["a", "a"]);
        assert!(matches!(result, Err(PayloadError::UnsortedPath { .. })));
    }

    #[test]
    fn unknown_format_or_change_kind_needs_a_newer_build() {
        for (plaintext, expected) in [
            (&[0x7f, 0, 0, 0][..], UnknownKind::Format(0x7f)),
            (
                &[FORMAT_RAW, 0, 0, 1, 0, 1, b'a', 0, 0xff],
                UnknownKind::Change(0xff),
            ),
        ] {
            let result = Payload::decode(plaintext.to_vec().into(), &[]);
            assert_eq!(result, Err(PayloadError::Unsupported(expected)));
        }
    }

    #[test]
    fn oversized_decompression_is_rejected() {
        let frame = zstd::bulk::compress(&[0; MAX_PAYLOAD_BYTES + 1], 1).unwrap();
        let plaintext = [&[FORMAT_ZSTD], &frame[..]].concat();
        assert_eq!(
            Payload::decode(plaintext.into(), &[]),
            Err(PayloadError::Decompression)
        );
    }
}
