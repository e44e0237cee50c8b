mod bounds;
mod chains;
mod compressed;
mod edits;
mod local_copy;
mod rebuilding;
mod vectors;

use std::collections::HashSet;

use crate::*;
use gannet_core::{BlockId, block::BlockLink};
use gannet_model::BlockContent;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// 450 rows as LibreOffice saves them, before and after a new text was entered in the sixth.
const WORKBOOKS: [&[u8]; 2] = [
    include_bytes!("survey.xlsx"),
    include_bytes!("survey_with_new_text.xlsx"),
];

/// The versions of one file in one block store.
struct Document {
    blocks: MemoryBlocks,
    secret: [u8; 32],
    bytes: Vec<u8>,
    content: BlockContent,
    size: u64,
    rng: ChaCha8Rng,
}

impl Document {
    fn new(bytes: Vec<u8>) -> Self {
        let (blocks, secret) = (MemoryBlocks::default(), [1; 32]);
        let (content, size) = ContentWriter::new(&blocks, &secret)
            .write_blocks(&mut &bytes[..], &PreviousVersion::default())
            .unwrap();
        let rng = ChaCha8Rng::seed_from_u64(bytes.len() as u64);
        Self {
            blocks,
            secret,
            bytes,
            content,
            size,
            rng,
        }
    }

    fn with_rows(row_count: usize) -> Self {
        Self::new(generate_rows(&mut ChaCha8Rng::seed_from_u64(0), row_count))
    }

    /// Stores `self.bytes` as the next version, reads it back, and returns the bytes of its new blocks.
    fn commit_version(&mut self) -> usize {
        let old_ids: HashSet<_> = self.blocks.0.lock().keys().copied().collect();
        let previous = PreviousVersion::load(&self.blocks, &self.content, self.size).unwrap();
        (self.content, self.size) = ContentWriter::new(&self.blocks, &self.secret)
            .write_blocks(&mut &self.bytes[..], &previous)
            .unwrap();
        self.assert_readable();
        self.count_bytes(self.list_reachable().difference(&old_ids))
    }

    fn assert_readable(&self) {
        let mut actual = Vec::new();
        read_blocks(&self.blocks, &self.content, self.size, &mut actual).unwrap();
        assert!(actual == self.bytes);
    }

    fn append_rows(&mut self, row_count: usize) {
        self.bytes.extend(generate_rows(&mut self.rng, row_count));
    }

    /// Replaces `row_count` ranges of about one row's length, at random offsets.
    fn change_rows(&mut self, row_count: usize) {
        let mut offsets: Vec<_> = (0..row_count)
            .map(|_| self.rng.random_range(0..self.bytes.len() - 40))
            .collect();
        offsets.sort_unstable();
        let (mut edited, mut start) = (Vec::new(), 0);
        for offset in offsets {
            edited.extend_from_slice(&self.bytes[start.min(offset)..offset]);
            edited.extend(generate_rows(&mut self.rng, 1));
            start = offset + 40;
        }
        edited.extend_from_slice(&self.bytes[start..]);
        self.bytes = edited;
    }

    /// Returns the blocks that a replica without keys finds below the current root.
    fn list_reachable(&self) -> HashSet<BlockId> {
        let (mut reachable, blocks) = (HashSet::new(), self.blocks.0.lock());
        let mut links = vec![BlockLink::for_root(self.content.root, 0)];
        while let Some(link) = links.pop() {
            reachable.insert(link.id);
            links.extend(blocks[&link.id].list_links(link.level));
        }
        reachable
    }

    fn count_bytes<'a>(&self, ids: impl IntoIterator<Item = &'a BlockId>) -> usize {
        let blocks = self.blocks.0.lock();
        ids.into_iter().map(|id| blocks[id].as_bytes().len()).sum()
    }

    fn count_fetched_bytes(&self) -> usize {
        self.count_bytes(&self.list_reachable())
    }

    fn count_compressed_bytes(&self) -> usize {
        zstd::bulk::compress(&self.bytes, 3).unwrap().len()
    }

    fn get_chain_length(&self) -> usize {
        let level = self.blocks.0.lock()[&self.content.root].as_bytes()[0];
        level
            .saturating_sub(gannet_core::block::MAX_MANIFEST_LEVEL)
            .into()
    }
}

/// Returns CSV rows of about 40 bytes.
fn generate_rows(rng: &mut ChaCha8Rng, row_count: usize) -> Vec<u8> {
    let rows = (0..row_count).map(|_| {
        let species = ["Morus bassanus", "Uria aalge", "Alca torda"][rng.random_range(0..3)];
        let [station, latitude, longitude] =
            [400, 999_999, 999_999].map(|end| rng.random_range(0..end));
        format!("ST-{station},{species},55.{latitude},-4.{longitude}\n")
    });
    rows.collect::<String>().into_bytes()
}
