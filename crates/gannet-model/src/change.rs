//! File changes, and the edits from which a commit derives them.

use std::collections::BTreeMap;

use bytes::Bytes;
use gannet_core::{
    BlockId, OperationId,
    codec::{DecodeError, Reader, Writer},
};

use crate::{Error, Result, TreePath, keys::SecretKey};

/// The largest content that an operation carries itself, in bytes.
pub const MAX_INLINE_BYTES: usize = 4096;
/// The most versions that one change supersedes. A commit splits a longer list over several changes.
pub const MAX_SUPERSEDED_VERSIONS: usize = 1024;

/// No operation has this depth, and no decoder accepts it.
const FIRST_UNWRITTEN_DEPTH: u64 = 1 << 63;

/// A file's content.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Content {
    /// The bytes themselves, at most [`MAX_INLINE_BYTES`].
    Inline(Bytes),
    /// A tree of blocks.
    Blocks(BlockContent),
}

/// Names content that is stored in blocks.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct BlockContent {
    /// The root block.
    pub root: BlockId,
    /// The key that decrypts the root block.
    pub key: SecretKey,
    /// The BLAKE3 hash of the whole content.
    pub digest: [u8; 32],
}

/// Identifies content without holding inline bytes.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum ContentRef {
    /// Content inside the operation that wrote it.
    Inline {
        /// The BLAKE3 hash of the bytes.
        hash: [u8; 32],
    },
    /// A tree of blocks.
    Blocks(BlockContent),
}

/// A file's content and metadata.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileData {
    /// The content.
    pub content: Content,
    /// The length of the content, in bytes.
    pub size: u64,
    /// The modification time, in nanoseconds since the Unix epoch.
    pub mtime_ns: i64,
    /// Whether the file is executable.
    pub executable: bool,
}

/// Names a version of a path by the operation that wrote it. References sort like the operations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct VersionRef {
    /// The operation's Lamport depth.
    pub depth: u64,
    /// The leading bytes of the operation's id.
    pub id_prefix: [u8; 16],
}

/// What one operation does to one path.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    /// The path.
    pub path: TreePath,
    /// The new version, or `None` for a deletion.
    pub file: Option<FileData>,
    /// The versions of `path` that the author's copy was based on.
    pub supersedes: Vec<VersionRef>,
}

/// The versions that a visible file shows, which an edit of that file supersedes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Base {
    /// The path that the versions belong to. It differs from the visible path for a conflict copy.
    pub source_path: TreePath,
    /// The versions, highest first. There are several if concurrent changes wrote equal content.
    pub versions: Vec<VersionRef>,
}

/// A user's edit of one visible path.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Edit {
    /// The visible path, which may be that of a conflict copy.
    pub path: TreePath,
    /// The new file, or `None` for a deletion.
    pub file: Option<FileData>,
    /// What the edited copy was based on, or `None` for a new file.
    pub base: Option<Base>,
}

impl Content {
    /// Returns the reference that identifies this content.
    pub fn to_ref(&self) -> ContentRef {
        match self {
            Self::Inline(bytes) => ContentRef::Inline {
                hash: blake3::hash(bytes).into(),
            },
            Self::Blocks(blocks) => ContentRef::Blocks(blocks.clone()),
        }
    }
}

impl ContentRef {
    /// Returns the BLAKE3 hash of the content, by which versions are compared.
    pub fn get_digest(&self) -> &[u8; 32] {
        match self {
            Self::Inline { hash } => hash,
            Self::Blocks(blocks) => &blocks.digest,
        }
    }
}

impl FileData {
    /// Returns a non-executable file with inline `bytes`, which a commit accepts up to [`MAX_INLINE_BYTES`].
    pub fn new_inline(bytes: impl Into<Bytes>, mtime_ns: i64) -> Self {
        let bytes = bytes.into();
        Self {
            size: bytes.len() as u64,
            content: Content::Inline(bytes),
            mtime_ns,
            executable: false,
        }
    }
}

impl VersionRef {
    /// Returns the reference to the versions that operation `id` at `depth` wrote.
    pub fn new(depth: u64, id: &OperationId) -> Self {
        Self {
            depth,
            id_prefix: std::array::from_fn(|index| id.0[index]),
        }
    }

    /// Returns a placeholder for the version of the operation at `index` of those that are being
    /// written together. Their ids depend on each other's payloads, and are not known yet.
    pub fn for_unwritten(index: usize) -> Self {
        Self {
            depth: FIRST_UNWRITTEN_DEPTH + index as u64,
            id_prefix: [0; 16],
        }
    }

    /// Returns the argument of [`Self::for_unwritten`], if this is such a placeholder.
    pub fn get_unwritten_index(&self) -> Option<usize> {
        Some(self.depth.checked_sub(FIRST_UNWRITTEN_DEPTH)? as usize)
    }

    pub fn encode(&self, output: &mut impl Writer) {
        output.write_varint(self.depth);
        output.write_raw(&self.id_prefix);
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            depth: reader.read_sequence()?,
            id_prefix: reader.read_array()?,
        })
    }
}

impl Base {
    /// Appends the encoding of this value to `output`.
    pub fn encode(&self, output: &mut impl Writer) {
        output.write_bytes(self.source_path.as_bytes());
        output.write_list(&self.versions, |output, version| version.encode(output));
    }

    /// Reads a value that [`Base::encode`] wrote.
    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            source_path: TreePath::decode(reader)?,
            versions: reader.read_list("version count", reader.len(), VersionRef::decode)?,
        })
    }
}

/// Returns the changes that record `edits`, one per affected path, sorted by path.
///
/// Editing a conflict copy creates a file under the conflict name and supersedes the copied version at
/// its source path.
pub fn derive_changes(edits: impl IntoIterator<Item = Edit>) -> Result<Vec<Change>> {
    let mut changes = BTreeMap::<TreePath, (Option<FileData>, Vec<VersionRef>)>::new();
    for Edit { path, file, base } in edits {
        let is_deletion_without_base = file.is_none() && base.is_none();
        if let Some(base) = base {
            let (_, supersedes) = changes.entry(base.source_path).or_default();
            supersedes.extend(base.versions);
        }
        if is_deletion_without_base {
            changes.entry(path).or_default();
        } else if let Some(file) = file {
            let (slot, _) = changes.entry(path.clone()).or_default();
            if slot.replace(file).is_some() {
                return Err(Error::DuplicatePath { path });
            }
        }
    }
    let changes = changes
        .into_iter()
        .map(|(path, (file, supersedes))| Change {
            path,
            file,
            supersedes,
        });
    Ok(changes.collect())
}

impl Base {
    /// Returns whether superseding one of the two bases would supersede a version of the other.
    pub fn overlaps(&self, other: &Base) -> bool {
        self.source_path == other.source_path
            && self
                .versions
                .iter()
                .any(|version| other.versions.contains(version))
    }
}

impl ContentRef {
    /// Returns the top block, unless the content is inline.
    pub fn get_root(&self) -> Option<BlockId> {
        match self {
            Self::Inline { .. } => None,
            Self::Blocks(content) => Some(content.root),
        }
    }
}
