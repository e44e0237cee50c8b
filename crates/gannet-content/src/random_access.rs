//! Reads any range of verified content, in memory that does not grow with its size.

use std::{io, ops::Range};

use super::{
    BlockContent, BlockSource, ContentError,
    delta::{Layout, RangeReader, deflate::TokenChain},
    read_blocks,
};

/// Locates each byte of one content in its blocks.
pub struct ContentIndex(Form);

enum Form {
    /// A token delta can only be read whole, and its size is bounded.
    Bytes(Vec<u8>),
    Pieces(Box<Layout>),
}

impl ContentIndex {
    /// Verifies the `size` bytes of `content` against its digest, and reads its manifests and deltas.
    pub fn load(
        source: &(impl BlockSource + ?Sized),
        content: &BlockContent,
        size: u64,
    ) -> Result<Self, ContentError> {
        read_blocks(source, content, size, &mut io::sink())?;
        Ok(Self(
            match TokenChain::load(source, content, size)?.read_file(source)? {
                Some(bytes) => Form::Bytes(bytes),
                None => Form::Pieces(Box::new(Layout::load(source, content, size)?)),
            },
        ))
    }

    /// Returns `range`, which must lie within the content.
    pub fn read_range(
        &self,
        source: &(impl BlockSource + ?Sized),
        range: Range<u64>,
    ) -> Result<Vec<u8>, ContentError> {
        match &self.0 {
            Form::Bytes(bytes) => Ok(bytes[range.start as usize..range.end as usize].to_vec()),
            Form::Pieces(layout) => {
                let (mut reader, mut output) = (RangeReader::new(source), Vec::new());
                reader.read_range(&layout.sources, &layout.pieces, range, &mut output)?;
                Ok(output)
            }
        }
    }
}
