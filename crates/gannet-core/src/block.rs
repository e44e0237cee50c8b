//! The block format, as a replica without keys sees it.
//!
//! ```text
//! data block   0x00, payload
//! manifest     level (1 to 8), child count (varint), per child: id, tree length (varint); payload
//! delta        level (9 to 255), the base's level if that is 9, children as above; payload
//! ```
//!
//! A delta's first child is its base, and the others are data blocks. Every child has a lower level
//! than its parent, which bounds the depth of a traversal.
//!
//! The payload is opaque here. A block's id is the BLAKE3 hash of all its bytes.

use bytes::Bytes;

use crate::{
    BlockId,
    codec::{DecodeError, Reader, Writer},
};

/// The largest block, header included: 1 MiB of content with room for encryption overhead.
pub const MAX_BLOCK_BYTES: usize = (1 << 20) + 4096;
/// The most children of one manifest.
pub const MAX_MANIFEST_CHILDREN: usize = 1024;
/// The highest level of a manifest. Data blocks have level 0.
pub const MAX_MANIFEST_LEVEL: u8 = 8;
/// The level of a delta whose base is not a delta. Each further delta of a chain is one level higher.
pub const MIN_DELTA_LEVEL: u8 = MAX_MANIFEST_LEVEL + 1;
/// The largest tree length that a manifest may state for one child.
pub const MAX_TREE_BYTES: u64 = 1 << 52;

/// Bytes that are not the expected block.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    /// The bytes hash to another id.
    #[error("block hash mismatch: expected {expected}, computed {actual}")]
    HashMismatch { expected: BlockId, actual: BlockId },
    /// The block is above [`MAX_BLOCK_BYTES`].
    #[error("block has {length} bytes, above the limit of {MAX_BLOCK_BYTES}")]
    TooLong { length: usize },
}

/// A block whose id was computed from its bytes. Hashing is the only way to construct one.
#[derive(Clone, PartialEq, Eq)]
pub struct VerifiedBlock {
    id: BlockId,
    bytes: Bytes,
}

/// The longest data block of a preview.
pub const MAX_PREVIEW_BLOCK_BYTES: u64 = 16 * 1024;

/// Returns the preview among the `links` of a root block: the only data block of a delta on a manifest, if it is short.
pub fn find_preview(links: &[BlockLink]) -> Option<BlockLink> {
    match links {
        [base, preview] if base.is_base && !base.is_delta() && !base.is_leaf() => {
            Some(*preview).filter(|preview| preview.tree_bytes <= MAX_PREVIEW_BLOCK_BYTES)
        }
        _ => None,
    }
}

impl VerifiedBlock {
    /// Returns whether this root block has the shape of one with a [preview](find_preview).
    pub fn has_preview(&self) -> bool {
        find_preview(&self.list_links(None)).is_some()
    }

    /// Returns the links of this root block, without its base.
    pub fn list_subtrees(&self) -> Vec<BlockLink> {
        (self.list_links(None)).split_off(usize::from(self.get_base().is_some()))
    }

    /// Returns the length of this root block and its subtrees, without its base.
    pub fn count_own_bytes(&self) -> u64 {
        let links = self.list_subtrees();
        self.as_bytes().len() as u64 + links.iter().map(|link| link.tree_bytes).sum::<u64>()
    }

    /// Hashes `bytes`, which start with the output of [`write_header`], and names them by the result.
    pub fn new(bytes: impl Into<Bytes>) -> Result<Self, BlockError> {
        let bytes = bytes.into();
        if bytes.len() > MAX_BLOCK_BYTES {
            return Err(BlockError::TooLong {
                length: bytes.len(),
            });
        }
        let id = compute_block_id(&bytes);
        Ok(Self { id, bytes })
    }

    /// Accepts `bytes` only if they hash to `expected`.
    pub fn verify(expected: &BlockId, bytes: impl Into<Bytes>) -> Result<Self, BlockError> {
        let block = Self::new(bytes)?;
        if block.id != *expected {
            return Err(BlockError::HashMismatch {
                expected: *expected,
                actual: block.id,
            });
        }
        Ok(block)
    }

    /// Returns the hash of the block's bytes.
    pub fn get_id(&self) -> BlockId {
        self.id
    }

    /// Returns the block's bytes, header included.
    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns the block's bytes, header included.
    pub fn into_bytes(self) -> Bytes {
        self.bytes
    }

    /// Decodes the header.
    pub fn parse(&self) -> Result<BlockParts, DecodeError> {
        BlockParts::decode(self.bytes.clone())
    }

    /// Returns the blocks that a traversal visits below this one.
    ///
    /// `expected_level` is the level that the parent implies, or `None` for a root. A malformed
    /// block, or one of another level, has no children: it is stored and forwarded like any other,
    /// and only a reader rejects it. This bounds the depth of every traversal.
    pub fn list_links(&self, expected_level: Option<u8>) -> Vec<BlockLink> {
        match self.parse() {
            Ok(parts) if expected_level.is_none_or(|level| level == parts.level) => {
                parts.iter_links().collect()
            }
            _ => Vec::new(),
        }
    }

    /// Returns the link to the base if this block is a well-formed delta.
    pub fn get_base(&self) -> Option<BlockLink> {
        let parts = self.parse().ok()?;
        parts.base_level.and(parts.iter_links().next())
    }
}

impl std::fmt::Debug for VerifiedBlock {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:?} of {} bytes", self.id, self.bytes.len())
    }
}

/// A manifest's or a delta's reference to a block of a lower level.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Child {
    /// The child's id. It may repeat within a manifest.
    pub id: BlockId,
    /// The length of the child block plus the tree lengths of its own children. It guides
    /// scheduling and progress, and nothing else relies on it.
    pub tree_bytes: u64,
}

/// A block that a traversal has reached but not read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockLink {
    /// The block's id.
    pub id: BlockId,
    /// The level that the parent implies, or `None` for a root.
    pub level: Option<u8>,
    /// See [`Child::tree_bytes`].
    pub tree_bytes: u64,
    /// Whether the parent is a delta of this block.
    pub is_base: bool,
}

impl BlockLink {
    /// Starts a traversal at `id`.
    pub fn for_root(id: BlockId, tree_bytes: u64) -> Self {
        Self {
            id,
            level: None,
            tree_bytes,
            is_base: false,
        }
    }

    /// Returns whether the block is known to have no children, so that it need not be read.
    pub fn is_leaf(&self) -> bool {
        self.level == Some(0)
    }

    /// Returns whether the block is known to be a delta.
    pub fn is_delta(&self) -> bool {
        self.level >= Some(MIN_DELTA_LEVEL)
    }
}

/// A decoded block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockParts {
    /// 0 for a data block. A manifest's children all have the next lower level.
    pub level: u8,
    /// For a delta, the level of its first child. Its other children are data blocks.
    pub base_level: Option<u8>,
    /// Empty for a data block, and never empty for a delta.
    pub children: Vec<Child>,
    /// The bytes after the header.
    pub payload: Bytes,
}

impl BlockParts {
    /// Decodes a block without checking its hash.
    pub fn decode(bytes: Bytes) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        let level = reader.read_u8()?;
        let base_level = match level {
            0..MIN_DELTA_LEVEL => None,
            MIN_DELTA_LEVEL => {
                Some(reader.read_bounded("base level", MAX_MANIFEST_LEVEL.into())? as u8)
            }
            _ => Some(level - 1),
        };
        let children = match level {
            0 => Vec::new(),
            _ => reader.read_list("child count", MAX_MANIFEST_CHILDREN, |reader| {
                Ok(Child {
                    id: BlockId(reader.read_array()?),
                    tree_bytes: reader.read_bounded("tree length", MAX_TREE_BYTES)?,
                })
            })?,
        };
        if base_level.is_some() && children.is_empty() {
            return Err(DecodeError::InvalidValue {
                field: "child count",
                value: 0,
            });
        }
        Ok(Self {
            level,
            base_level,
            children,
            payload: reader.into_remainder(),
        })
    }

    fn iter_links(&self) -> impl Iterator<Item = BlockLink> {
        let children = self.children.iter().enumerate();
        children.map(|(index, child)| BlockLink {
            is_base: index == 0 && self.base_level.is_some(),
            id: child.id,
            level: Some(match self.base_level {
                Some(base_level) if index == 0 => base_level,
                Some(_) => 0,
                None => self.level - 1,
            }),
            tree_bytes: child.tree_bytes,
        })
    }
}

/// Appends the cleartext header of a data block or a manifest. The caller appends the payload.
///
/// # Panics
///
/// If `level` or the number of `children` is above its bound, or a data block has children.
pub fn write_header(output: &mut impl Writer, level: u8, children: &[Child]) {
    assert!(
        level <= MAX_MANIFEST_LEVEL
            && children.len() <= if level == 0 { 0 } else { MAX_MANIFEST_CHILDREN },
        "a block of level {level} cannot have {} children",
        children.len()
    );
    output.write_u8(level);
    if level > 0 {
        write_children(output, children);
    }
}

/// Appends the cleartext header of a delta, and returns its level. The first of `children` is the
/// base, whose level is `base_level`.
///
/// # Panics
///
/// If `base_level` is 255, or `children` is empty or above its bound.
pub fn write_delta_header(output: &mut impl Writer, base_level: u8, children: &[Child]) -> u8 {
    assert!(
        base_level < u8::MAX && (1..=MAX_MANIFEST_CHILDREN).contains(&children.len()),
        "a delta cannot have a base of level {base_level} and {} children",
        children.len()
    );
    let level = MIN_DELTA_LEVEL.max(base_level + 1);
    output.write_u8(level);
    if level == MIN_DELTA_LEVEL {
        output.write_u8(base_level);
    }
    write_children(output, children);
    level
}

fn write_children(output: &mut impl Writer, children: &[Child]) {
    output.write_list(children, |output, child| {
        output.write_raw(&child.id.0);
        output.write_varint(child.tree_bytes);
    });
}

/// Returns the id of the block that consists of `bytes`.
pub fn compute_block_id(bytes: &[u8]) -> BlockId {
    BlockId(*blake3::hash(bytes).as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHILD: Child = Child {
        id: BlockId([7; 32]),
        tree_bytes: 300,
    };

    fn build_block(level: u8, children: &[Child]) -> VerifiedBlock {
        let mut bytes = Vec::new();
        write_header(&mut bytes, level, children);
        bytes.write_raw(b"payload");
        VerifiedBlock::new(bytes).unwrap()
    }

    #[test]
    fn manifest_round_trips_at_the_largest_fan_out() {
        let children = vec![CHILD; MAX_MANIFEST_CHILDREN];
        let parts = build_block(2, &children).parse().unwrap();
        assert_eq!((parts.level, parts.children), (2, children));
        assert_eq!(parts.payload, "payload");
    }

    #[test]
    fn delta_links_to_its_base_and_its_data_blocks() {
        for (base_level, expected_level) in [(0, 9), (8, 9), (9, 10), (254, 255)] {
            let mut bytes = Vec::new();
            let level = write_delta_header(&mut bytes, base_level, &[CHILD; 2]);
            assert_eq!(level, expected_level);
            let block = VerifiedBlock::new(bytes).unwrap();
            let links = block.list_links(Some(level));
            let levels: Vec<_> = links.iter().map(|link| link.level).collect();
            assert_eq!(levels, [Some(base_level), Some(0)]);
            assert_eq!(block.get_base(), Some(links[0]));
            assert_eq!(links[0].is_delta(), base_level >= MIN_DELTA_LEVEL);
        }
        assert_eq!(build_block(1, &[CHILD]).get_base(), None);
    }

    #[test]
    fn flipped_bit_fails_verification() {
        let block = build_block(0, &[]);
        let mut bytes = block.as_bytes().to_vec();
        assert!(VerifiedBlock::verify(&block.get_id(), bytes.clone()).is_ok());
        bytes[3] ^= 1;
        assert!(matches!(
            VerifiedBlock::verify(&block.get_id(), bytes),
            Err(BlockError::HashMismatch { .. })
        ));
    }

    #[test]
    fn block_above_the_length_limit_is_rejected() {
        assert!(VerifiedBlock::new(vec![0; MAX_BLOCK_BYTES]).is_ok());
        let length = MAX_BLOCK_BYTES + 1;
        assert_eq!(
            VerifiedBlock::new(vec![0; length]),
            Err(BlockError::TooLong { length })
        );
    }

    #[test]
    fn traversal_stops_at_a_malformed_block_or_an_unexpected_level() {
        let manifest = build_block(2, &[CHILD]);
        assert_eq!(manifest.list_links(None)[0].level, Some(1));
        assert_eq!(manifest.list_links(Some(2)).len(), 1);
        assert_eq!(manifest.list_links(Some(1)), []);
        for bytes in [vec![], vec![9], vec![9, 9, 0], vec![10, 0], vec![1, 2, 0]] {
            assert_eq!(VerifiedBlock::new(bytes).unwrap().list_links(None), []);
        }
    }
}
