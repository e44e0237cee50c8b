//! What a tree returns to its callers.

use std::collections::HashMap;

use gannet_core::{
    Cursor, OperationId,
    codec::{DecodeError, Reader, Writer},
};
use gannet_model::{Base, Change, ContentRef, LogEntry, TreePath, VersionRef};

use super::state::Version;

/// A visible file. Entries of different devices are equal if they show the same versions at one path.
#[derive(Clone, Debug)]
pub struct FileEntry {
    /// Where the file is visible.
    pub path: TreePath,
    /// The versions that an edit of this file supersedes.
    pub base: Base,
    /// The operation that wrote the highest of those versions, or for a view a token for all of them.
    pub version: OperationId,
    /// The length of the content, in bytes.
    pub size: u64,
    /// The modification time, in nanoseconds since the Unix epoch.
    pub mtime_ns: i64,
    /// Whether the file is executable.
    pub executable: bool,
    /// The content.
    pub content: ContentRef,
    /// The position of the segment that holds `version`, in this device's history.
    pub position: u64,
}

/// A path with concurrent versions of different content, that is both a file and a directory, or that
/// was edited and deleted concurrently.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Conflict {
    /// The path. This device's version, or the directory, is visible under it.
    pub path: TreePath,
    /// The other versions, under their conflict names.
    pub copies: Vec<FileEntry>,
    /// The operation that deleted or renamed the file concurrently with an edit, which survived.
    pub deletion: Option<VersionRef>,
}

/// Identifies a tree of one device. The default value precedes every tree.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TreeCursor {
    /// The prefix of the history that the tree reflects.
    pub history: Cursor,
    /// Covers the conflict copies and the generation of the index.
    pub(super) conflict_digest: [u8; 16],
}

impl FileEntry {
    /// Returns the modification time in Unix seconds.
    pub fn get_modification_time(&self) -> i64 {
        self.mtime_ns.div_euclid(1_000_000_000)
    }

    /// Returns whether this is the merged view of several versions. Its content is in no operation and
    /// has no blocks, whatever its size: [`crate::LocalRepository::write_content`] reads it.
    pub fn is_view(&self) -> bool {
        self.base.versions.len() > 1 && self.version == compute_view_token(&self.base)
    }

    /// Returns whether this is a conflict copy of another path.
    pub fn is_conflict(&self) -> bool {
        self.path != self.base.source_path
    }

    /// Returns the version that `change` of `operation` wrote, if any. Its inline content cannot be read through it.
    pub fn from_change(operation: &LogEntry, change: &Change) -> Option<Self> {
        let file = change.file.as_ref()?;
        let version = Version::new(operation.depth, operation.locator.id, 0, file);
        Some(Self::new(&change.path, &version, std::iter::once(&version)))
    }

    /// Returns the entry of those of `live`, which is ascending, that have the content of `live[index]`.
    pub(super) fn from_equal_versions(path: &TreePath, live: &[Version], index: usize) -> Self {
        let equal = (live.iter().rev()).filter(|version| version.has_same_content(&live[index]));
        Self::new(path, equal.clone().next().unwrap_or(&live[index]), equal)
    }

    pub(super) fn new<'a>(
        path: &TreePath,
        highest: &Version,
        versions: impl IntoIterator<Item = &'a Version>,
    ) -> Self {
        Self {
            path: path.clone(),
            base: Base {
                source_path: path.clone(),
                versions: versions.into_iter().map(Version::to_ref).collect(),
            },
            version: highest.operation,
            size: highest.size,
            mtime_ns: highest.mtime_ns,
            executable: highest.executable,
            content: highest.content.clone(),
            position: highest.position,
        }
    }
}

impl PartialEq for FileEntry {
    fn eq(&self, other: &Self) -> bool {
        let get_fields = |entry: &Self| {
            let metadata = (entry.size, entry.mtime_ns, entry.executable);
            (entry.version, entry.content.clone(), metadata)
        };
        self.path == other.path && self.base == other.base && get_fields(self) == get_fields(other)
    }
}

impl Eq for FileEntry {}

impl TreeCursor {
    /// Returns a cursor that names only a prefix of the history, for [`crate::LocalRepository::is_cursor_valid`].
    pub fn from_history(history: Cursor) -> Self {
        Self {
            history,
            ..Self::default()
        }
    }

    /// Appends the encoding of this value to `output`.
    pub fn encode(&self, output: &mut impl Writer) {
        output.write_varint(self.history.position);
        output.write_raw(&self.history.digest);
        output.write_raw(&self.conflict_digest);
    }

    /// Reads a value that [`TreeCursor::encode`] wrote.
    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            history: Cursor {
                position: reader.read_sequence()?,
                digest: reader.read_array()?,
            },
            conflict_digest: reader.read_array()?,
        })
    }

    pub(super) fn new<'a>(
        history: Cursor,
        generation: [u64; 3],
        copies: impl Iterator<Item = &'a FileEntry>,
        views_digest: Option<[u8; 32]>,
    ) -> Self {
        let mut encoded = generation.map(u64::to_le_bytes).concat();
        for copy in copies {
            encoded.write_bytes(copy.path.as_bytes());
            copy.base.encode(&mut encoded);
        }
        encoded.extend(views_digest.iter().flatten());
        let hash = blake3::hash(&encoded);
        Self {
            history,
            conflict_digest: std::array::from_fn(|index| hash.as_bytes()[index]),
        }
    }
}

/// Returns the [`FileEntry::version`] of the view of `base`.
pub fn compute_view_token(base: &Base) -> OperationId {
    let mut encoded = Vec::new();
    base.encode(&mut encoded);
    OperationId(blake3::derive_key("gannet 1 view token", &encoded))
}

/// Returns one entry at `path` per distinct content of `live`, highest version first.
pub(super) fn list_entries(path: &TreePath, live: &[Version]) -> Vec<FileEntry> {
    let mut entries = Vec::new();
    let mut indexes = HashMap::new();
    for version in live.iter().rev() {
        let index = *indexes
            .entry(version.content.get_digest())
            .or_insert_with(|| {
                entries.push(FileEntry::new(path, version, std::iter::empty()));
                entries.len() - 1
            });
        entries[index].base.versions.push(version.to_ref());
    }
    entries
}
