//! The encrypted part of a manifest, and traversal of a manifest tree.

use gannet_core::{
    block::{BlockParts, Child},
    codec::{DecodeError, Reader, Writer},
};
use gannet_model::keys::Zeroizing;

use super::{
    BlockDefect, BlockSource, ContentError, MAX_CHUNK_BYTES,
    block::{
        BlockReference, DATA_HEADER, diagnose_defect, load_block, open_parent, sum_tree_bytes,
    },
    chunker::{ChunkerSeed, MIN_CHUNK_BYTES},
    delta::MAX_CHUNKS,
};

/// The longest encoding of a child's size, key and digest.
pub(super) const MAX_CHILD_BYTES: usize = 10 + 32 + 32;

/// A tree may have one block for this many bytes of content, plus [`BLOCK_ALLOWANCE`]. A writer adds at
/// most one manifest for 15 data blocks.
const MIN_BYTES_PER_BLOCK: u64 = MIN_CHUNK_BYTES as u64 / 2;
/// A rebase may keep every data block of a delta chain, and those can have any size.
const BLOCK_ALLOWANCE: u64 = 2 * MAX_CHUNKS as u64;

/// A decrypted manifest.
pub(super) struct Manifest {
    pub level: u8,
    pub seed: ChunkerSeed,
    pub children: Vec<BlockReference>,
}

/// The top block of some content: a file's root, or a delta's base.
#[derive(Clone)]
pub(super) struct Node {
    pub reference: BlockReference,
    pub level: u8,
    /// The number of blocks that it reaches, itself included.
    pub block_count: u64,
}

/// Visits every block below a manifest in file order, each manifest before its children. It holds
/// one manifest per level and reads no data block.
pub(super) struct TreeIterator<'a, S: ?Sized> {
    source: &'a S,
    stack: Vec<(u8, std::vec::IntoIter<BlockReference>)>,
    /// The blocks that were visited, and the content of the data blocks among them.
    block_count: u64,
    content_bytes: u64,
}

/// Reads and decrypts `block`, and sets its tree length. Returns `None` if it is a data block and
/// `expected_level` is `None`.
pub(super) fn load_parent(
    source: &(impl BlockSource + ?Sized),
    block: &mut BlockReference,
    expected_level: Option<u8>,
) -> Result<Option<BlockParts>, ContentError> {
    let mut bytes = Vec::new();
    load_block(source, &block.link.id, &mut bytes)?;
    let block_length = bytes.len();
    if expected_level.is_none() && bytes.starts_with(&DATA_HEADER) {
        block.link.tree_bytes = block_length as u64;
        return Ok(None);
    }
    let parts = open_parent(bytes, &block.key, expected_level)
        .map_err(|defect| diagnose_defect(source, &block.link.id, defect))?;
    block.link.tree_bytes = sum_tree_bytes(block_length, &parts.children);
    Ok(Some(parts))
}

impl Manifest {
    /// Returns the cleartext links.
    pub fn list_links(&self) -> Vec<Child> {
        self.children.iter().map(|child| child.link).collect()
    }

    /// Returns the plaintext of the encrypted part.
    pub fn encode_body(&self) -> Zeroizing<Vec<u8>> {
        // A reallocation would leave keys in freed memory.
        let capacity = self.seed.len() + self.children.len() * MAX_CHILD_BYTES;
        let mut body = Zeroizing::new(Vec::with_capacity(capacity));
        body.write_raw(&*self.seed);
        for child in &self.children {
            write_child(&mut body, child);
        }
        body
    }

    /// Decodes the decrypted payload of `parts`, a manifest over `expected_size` bytes.
    pub fn decode(parts: BlockParts, expected_size: u64) -> Result<Self, BlockDefect> {
        let mut reader = Reader::new(parts.payload);
        let seed = reader.read_array()?.into();
        let max_size = match parts.level {
            1 => MAX_CHUNK_BYTES as u64,
            _ => expected_size,
        };
        let children = parts
            .children
            .into_iter()
            .map(|link| read_child(&mut reader, link, max_size))
            .collect::<Result<Vec<_>, _>>()?;
        reader.finish()?;
        let actual = children
            .iter()
            .fold(0u64, |sum, child| sum.saturating_add(child.size));
        BlockDefect::check_size(expected_size, actual)?;
        Ok(Self {
            level: parts.level,
            seed,
            children,
        })
    }
}

impl<'a, S: BlockSource + ?Sized> TreeIterator<'a, S> {
    pub fn new(source: &'a S, root: Manifest) -> Self {
        Self {
            source,
            stack: vec![(root.level - 1, root.children.into_iter())],
            block_count: 0,
            content_bytes: 0,
        }
    }

    /// Returns the next block and its level.
    pub fn read_next(&mut self) -> Result<Option<(u8, BlockReference)>, ContentError> {
        while let Some((level, siblings)) = self.stack.last_mut() {
            let (level, Some(block)) = (*level, siblings.next()) else {
                self.stack.pop();
                continue;
            };
            self.block_count += 1;
            self.content_bytes += if level == 0 { block.size } else { 0 };
            if self.block_count > BLOCK_ALLOWANCE + self.content_bytes / MIN_BYTES_PER_BLOCK {
                let (block_count, size) = (self.block_count, self.content_bytes);
                return Err(
                    BlockDefect::TooManyBlocks { block_count, size }.in_block(block.link.id)
                );
            }
            if level > 0 {
                let mut bytes = Vec::new();
                load_block(self.source, &block.link.id, &mut bytes)?;
                let manifest = open_parent(bytes, &block.key, Some(level))
                    .and_then(|parts| Manifest::decode(parts, block.size))
                    .map_err(|defect| diagnose_defect(self.source, &block.link.id, defect))?;
                self.stack.push((level - 1, manifest.children.into_iter()));
            }
            return Ok(Some((level, block)));
        }
        Ok(None)
    }
}

/// Appends the encrypted part of a reference to `child`.
pub(super) fn write_child(body: &mut Vec<u8>, child: &BlockReference) {
    body.write_varint(child.size);
    body.write_raw(&*child.key);
    body.write_raw(&child.digest);
}

/// Reads what [`write_child`] wrote for the child at `link`.
pub(super) fn read_child(
    reader: &mut Reader,
    link: Child,
    max_size: u64,
) -> Result<BlockReference, DecodeError> {
    const FIELD: &str = "child size";
    // Empty children would let a small tree demand unbounded work for no content.
    match reader.read_bounded(FIELD, max_size)? {
        0 => Err(DecodeError::InvalidValue {
            field: FIELD,
            value: 0,
        }),
        size => Ok(BlockReference {
            link,
            size,
            key: Zeroizing::new(reader.read_array()?),
            digest: reader.read_array()?,
        }),
    }
}
