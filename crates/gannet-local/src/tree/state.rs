//! The rule that decides the live versions of one path.
//!
//! A version is live if its operation is effective and no effective change supersedes it, directly or
//! through revoked changes. [`PathState`] computes that from changes in any order, each given once.

use gannet_core::{
    BlockId, OperationId,
    codec::{DecodeError, Reader, Writer},
};
use gannet_model::{BlockContent, ContentRef, FileData, SecretKey, VersionRef};

use super::deletion::Deletion;

const FLAG_EXECUTABLE: u8 = 1;
const FLAG_BLOCKS: u8 = 2;

/// A version that an effective operation wrote.
#[derive(Clone, Debug)]
pub(super) struct Version {
    pub depth: u64,
    pub operation: OperationId,
    /// The position of the operation's segment in the local history.
    pub position: u64,
    pub content: ContentRef,
    pub size: u64,
    pub mtime_ns: i64,
    pub executable: bool,
}

/// A revoked change that no effective change supersedes yet.
#[derive(Clone, Debug)]
pub(super) struct RevokedChange {
    pub version: VersionRef,
    pub supersedes: Vec<VersionRef>,
}

/// What the changes seen so far imply for one path.
#[derive(Clone, Debug, Default)]
pub(super) struct PathState {
    /// The live versions, in ascending order of (depth, operation).
    pub live: Vec<Version>,
    pub revoked: Vec<RevokedChange>,
    /// Superseded versions that were not live when they were named: either superseded twice, or yet to
    /// arrive. Sorted, with one element for each time.
    pub tombstones: Vec<VersionRef>,
    /// The highest deletion.
    pub deletion: Option<Box<Deletion>>,
    /// One more than the greatest depth among the tombstones that were moved to separate storage.
    pub archived_depth_bound: u64,
    /// The number of paths below this one that have a live version.
    pub descendant_count: u64,
    /// The position of the last segment that changes this path.
    pub changed_position: u64,
    /// The positions of the other segments that change this path, in any order.
    pub earlier_positions: Vec<u64>,
    /// Whether more of those were moved to separate storage.
    pub has_archived_positions: bool,
}

impl Version {
    pub fn new(depth: u64, operation: OperationId, position: u64, file: &FileData) -> Self {
        Self {
            depth,
            operation,
            position,
            content: file.content.to_ref(),
            size: file.size,
            mtime_ns: file.mtime_ns,
            executable: file.executable,
        }
    }

    pub fn to_ref(&self) -> VersionRef {
        VersionRef::new(self.depth, &self.operation)
    }

    pub fn has_same_content(&self, other: &Version) -> bool {
        self.content.get_digest() == other.content.get_digest()
    }

    fn encode(&self, output: &mut Vec<u8>) {
        output.write_varint(self.depth);
        output.write_raw(&self.operation.0);
        output.write_varint(self.position);
        let flags = if self.executable { FLAG_EXECUTABLE } else { 0 };
        match &self.content {
            ContentRef::Inline { hash } => {
                output.write_u8(flags);
                output.write_raw(hash);
            }
            ContentRef::Blocks(blocks) => {
                output.write_u8(flags | FLAG_BLOCKS);
                output.write_raw(&blocks.root.0);
                output.write_raw(&*blocks.key);
                output.write_raw(&blocks.digest);
            }
        }
        output.write_varint(self.size);
        output.write_signed(self.mtime_ns);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let depth = reader.read_varint()?;
        let operation = OperationId(reader.read_array()?);
        let position = reader.read_varint()?;
        let flags = reader.read_u8()?;
        let hash = reader.read_array()?;
        let content = match flags & FLAG_BLOCKS {
            0 => ContentRef::Inline { hash },
            _ => ContentRef::Blocks(BlockContent {
                root: BlockId(hash),
                key: SecretKey::read(reader)?,
                digest: reader.read_array()?,
            }),
        };
        Ok(Self {
            depth,
            operation,
            position,
            content,
            size: reader.read_varint()?,
            mtime_ns: reader.read_signed()?,
            executable: flags & FLAG_EXECUTABLE != 0,
        })
    }
}

impl PathState {
    /// Adds a version of an effective operation.
    pub fn add_version(&mut self, version: Version) {
        if self.take_tombstone(&version.to_ref()) {
            return;
        }
        let rank = (version.depth, version.operation);
        let index = self
            .live
            .partition_point(|other| (other.depth, other.operation) < rank);
        if self.live.is_empty() {
            // Nearly every path has one version, and `Vec` would otherwise allocate four.
            self.live.reserve_exact(1);
        }
        self.live.insert(index, version);
    }

    /// Adds a change of a revoked operation.
    pub fn add_revoked(&mut self, change: RevokedChange) {
        if self.take_tombstone(&change.version) {
            self.supersede_versions(change.supersedes);
        } else if !change.supersedes.is_empty() {
            self.revoked.push(change);
        }
    }

    /// Records that an effective change supersedes `versions`.
    pub fn supersede_versions(&mut self, mut versions: Vec<VersionRef>) {
        while let Some(version) = versions.pop() {
            if let Ok(index) = self.live.binary_search_by_key(&version, Version::to_ref) {
                self.live.remove(index);
            } else if let Some(index) = self.revoked.iter().rposition(|c| c.version == version) {
                versions.extend(self.revoked.remove(index).supersedes);
            } else {
                self.add_tombstone(version);
            }
        }
    }

    /// Records that the segment at `position` changes this path. 0 is no segment.
    pub fn add_position(&mut self, position: u64) {
        let earlier = position.min(self.changed_position);
        if earlier > 0 && position != self.changed_position {
            self.earlier_positions.push(earlier);
        }
        self.changed_position = self.changed_position.max(position);
    }

    /// Adds the changes that `other` summarises, none of which this state has seen.
    pub fn merge(&mut self, other: PathState) {
        self.add_position(other.changed_position);
        self.earlier_positions.extend(other.earlier_positions);
        if let Some(deletion) = other.deletion {
            self.add_deletion(deletion);
        }
        if self.live.is_empty() && self.revoked.is_empty() && self.tombstones.is_empty() {
            (self.live, self.revoked, self.tombstones) =
                (other.live, other.revoked, other.tombstones);
            return;
        }
        // Superseding first keeps `live` from growing.
        self.supersede_versions(other.tombstones);
        for version in other.live {
            self.add_version(version);
        }
        for change in other.revoked {
            self.add_revoked(change);
        }
    }

    pub fn add_tombstone(&mut self, version: VersionRef) {
        let index = self.tombstones.partition_point(|other| *other <= version);
        self.tombstones.insert(index, version);
    }

    /// Returns the versions that a tombstone could still cancel.
    pub fn list_versions(&self) -> impl Iterator<Item = VersionRef> {
        let revoked = self.revoked.iter().map(|change| change.version);
        self.live.iter().map(Version::to_ref).chain(revoked)
    }

    /// Returns whether the path is a file or a directory.
    pub fn is_occupied(&self) -> bool {
        !self.live.is_empty() || self.descendant_count > 0
    }

    /// Returns whether some live version is shown under a conflict name.
    pub fn has_conflict(&self) -> bool {
        self.live.split_last().is_some_and(|(highest, others)| {
            self.descendant_count > 0 || others.iter().any(|other| !other.has_same_content(highest))
        })
    }

    /// Appends every field but `changed_position`.
    pub fn encode(&self, output: &mut Vec<u8>) {
        output.write_list(&self.live, |output, version| version.encode(output));
        output.write_list(&self.revoked, |output, change| {
            change.version.encode(output);
            write_versions(output, &change.supersedes);
        });
        write_versions(output, &self.tombstones);
        output.write_option(self.deletion.as_ref(), |output, deletion| {
            deletion.encode(output)
        });
        output.write_varint(self.archived_depth_bound);
        output.write_varint(self.descendant_count);
        write_positions(output, &self.earlier_positions);
        output.write_u8(self.has_archived_positions.into());
    }

    /// Returns whether the output of [`PathState::encode`], which starts with their count, has live versions.
    pub fn has_encoded_live_version(encoded: &[u8]) -> bool {
        matches!(encoded, [1..=u8::MAX, ..])
    }

    pub fn decode(mut reader: Reader, changed_position: u64) -> Result<Self, DecodeError> {
        let state = Self {
            live: reader.read_list("version count", reader.len(), Version::decode)?,
            revoked: reader.read_list("revoked change count", reader.len(), |reader| {
                Ok(RevokedChange {
                    version: VersionRef::decode(reader)?,
                    supersedes: read_versions(reader)?,
                })
            })?,
            tombstones: read_versions(&mut reader)?,
            deletion: reader.read_option("deletion flag", Deletion::decode)?,
            archived_depth_bound: reader.read_varint()?,
            descendant_count: reader.read_varint()?,
            changed_position,
            earlier_positions: read_positions(&mut reader)?,
            has_archived_positions: reader.read_bool("archive flag")?,
        };
        reader.finish()?;
        Ok(state)
    }

    fn take_tombstone(&mut self, version: &VersionRef) -> bool {
        let index = self.tombstones.binary_search(version);
        index.map(|index| self.tombstones.remove(index)).is_ok()
    }
}

pub(super) fn write_positions(output: &mut Vec<u8>, positions: &[u64]) {
    output.write_list(positions, |output, position| output.write_varint(*position));
}

pub(super) fn read_positions(reader: &mut Reader) -> Result<Vec<u64>, DecodeError> {
    reader.read_list("position count", reader.len(), Reader::read_sequence)
}

pub(super) fn write_versions(output: &mut Vec<u8>, versions: &[VersionRef]) {
    output.write_list(versions, |output, version| version.encode(output));
}

pub(super) fn read_versions(reader: &mut Reader) -> Result<Vec<VersionRef>, DecodeError> {
    reader.read_list("version count", reader.len(), VersionRef::decode)
}
