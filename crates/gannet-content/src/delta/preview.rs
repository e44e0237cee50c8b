//! A small image in the tree of a photograph. `docs/specification/deltas.md` specifies the format.
//!
//! The root is a delta that copies its whole base, and the preview is an attachment that it does not read.
//! So every release reads the file, and a purge, a compaction and a bundle treat the preview as one of its blocks.

use gannet_core::block::MAX_PREVIEW_BLOCK_BYTES;
use gannet_model::BlockContent;

use super::{
    codec::{DeltaBody, Effort, encode_instructions},
    pieces::{Origin, PieceTable},
};
use crate::{
    BlockSink, BlockSource, ContentError,
    block::{BlockReference, Padding, RAW_ENCODING, seal_chunk, seal_delta},
    compute_digest,
    image::is_jpeg,
    manifest::{Node, load_parent},
    read_blocks,
};

/// Stores a delta that has the content of the manifest `base` and carries `preview`, and returns it.
pub(crate) fn attach_preview(
    sink: &dyn BlockSink,
    secret: &[u8; 32],
    base: Node,
    preview: &[u8],
) -> Result<Node, ContentError> {
    let (digest, size) = (compute_digest(preview), base.reference.size);
    let attachment = seal_chunk(secret, preview, &digest, Padding::Padded);
    let pieces = PieceTable::from_range(Origin::Base, 0..size);
    let body = DeltaBody {
        base: base.reference,
        base_level: base.level,
        attachments: vec![attachment.to_reference(digest, preview.len() as u64, &[])],
        instructions: encode_instructions(&pieces, &[], Effort::Final).into(),
    };
    let links = body.list_links();
    let (level, sealed) = seal_delta(secret, base.level, &links, &body.encode(), RAW_ENCODING);
    sink.put_block(&attachment.block)?;
    sink.put_block(&sealed.block)?;
    Ok(Node {
        reference: sealed.to_reference(BlockReference::UNKNOWN_DIGEST, size, &links),
        level,
        block_count: base.block_count + 2,
    })
}

/// Returns the verified preview of `content`, which has `size` bytes, or `None` if it has none. It reads two blocks.
pub fn read_preview(
    source: &dyn BlockSource,
    content: &BlockContent,
    size: u64,
) -> Result<Option<Vec<u8>>, ContentError> {
    let parts = load_parent(source, &mut BlockReference::for_root(content, size), None)?;
    let body = parts.and_then(|parts| {
        let base_level = parts.base_level?;
        DeltaBody::decode(parts, base_level).ok()
    });
    let Some(DeltaBody {
        base,
        attachments,
        instructions,
        ..
    }) = body
    else {
        return Ok(None);
    };
    let pieces = PieceTable::from_range(Origin::Base, 0..size);
    let is_copy =
        base.size == size && instructions == encode_instructions(&pieces, &[], Effort::Final);
    match &attachments[..] {
        [block] if is_copy && block.size <= MAX_PREVIEW_BLOCK_BYTES => {
            let content = BlockContent {
                root: block.link.id,
                key: (*block.key).into(),
                digest: block.digest,
            };
            let mut bytes = Vec::new();
            read_blocks(source, &content, block.size, &mut bytes)?;
            Ok(is_jpeg(&bytes).then_some(bytes))
        }
        _ => Ok(None),
    }
}
