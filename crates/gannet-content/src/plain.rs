//! Converts between a file's plaintext and its uncompressed data blocks, for the block store's plain files.

use gannet_core::block::VerifiedBlock;
use gannet_store::blocks::PlainPart;

use super::{
    BlockContent, BlockSource, ContentError, MAX_CHUNK_BYTES,
    block::{Chunk, open_parent, open_raw_chunk, seal_raw_chunk},
    delta::Chain,
    manifest::{Manifest, TreeIterator},
};

/// Returns the children of `block`, which is that of `part`. Anything but a valid manifest has none.
pub fn list_plain_children(block: &VerifiedBlock, part: &PlainPart) -> Vec<PlainPart> {
    let manifest = (block.get_base().is_none()).then(|| {
        open_parent(block.as_bytes().to_vec(), &part.key, None)
            .and_then(|parts| Manifest::decode(parts, part.size))
    });
    let children = (manifest.and_then(Result::ok)).map_or(Vec::new(), |manifest| manifest.children);
    let mut end = part.offset;
    Vec::from_iter(children.iter().map(|child| {
        end += child.size;
        PlainPart {
            id: child.link.id,
            key: *child.key,
            offset: end - child.size,
            size: child.size,
        }
    }))
}

/// Returns the content of the data block `block`, if [`seal_plain_chunk`] gives that block again.
pub fn open_plain_chunk(block: &VerifiedBlock, part: &PlainPart) -> Option<Vec<u8>> {
    open_raw_chunk(block, &part.key)
        .filter(|chunk| chunk.len() as u64 == part.size && chunk.len() <= MAX_CHUNK_BYTES)
}

/// Returns the block of `part`, which has `length` bytes, if `chunk` is its content.
pub fn seal_plain_chunk(chunk: &[u8], part: &PlainPart, length: u64) -> Option<VerifiedBlock> {
    // Other bytes under the same key must never leave this function, since the nonce is constant.
    seal_raw_chunk(chunk, &part.key, length).filter(|block| block.get_id() == part.id)
}

/// Calls `write` with the offset and the content of each data block of `content` that is not among `present`,
/// which are in order. Returns `false` if `content` is a delta or a single block.
pub fn read_missing_chunks(
    source: &dyn BlockSource,
    (content, size): (&BlockContent, u64),
    present: impl Iterator<Item = PlainPart>,
    mut write: impl FnMut(u64, &[u8]) -> std::io::Result<()>,
) -> Result<bool, ContentError> {
    let Some(manifest) = Chain::load(source, content, size)?.into_root_manifest() else {
        return Ok(false);
    };
    let (mut tree, mut present) = (TreeIterator::new(source, manifest), present.peekable());
    let (mut chunk, mut offset) = (Chunk::default(), 0);
    while let Some((level, block)) = tree.read_next()? {
        if level > 0 {
            continue;
        }
        let part = PlainPart {
            id: block.link.id,
            key: *block.key,
            offset,
            size: block.size,
        };
        if present.next_if_eq(&part).is_none() {
            chunk.decrypt(source, &block)?;
            write(offset, chunk.as_bytes()).map_err(ContentError::Output)?;
        }
        offset += block.size;
    }
    Ok(true)
}
