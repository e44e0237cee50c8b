//! Deltas that a member wrote without following the format.

use std::io;

use gannet_core::codec::Writer;
use gannet_testing::generate_bytes;

use super::{
    super::{
        Layout,
        codec::{DeltaBody, Effort, encode_instructions},
        pieces::{Origin, PieceTable},
    },
    *,
};
use crate::{
    block::{RAW_ENCODING, seal_delta},
    manifest::Node,
};

impl Document {
    /// Stores a chain with each of `deltas`, instructions and a size, and returns why it is unreadable.
    fn read_invalid_chain(&self, deltas: impl IntoIterator<Item = (Vec<u8>, u64)>) -> ContentError {
        let mut node = Layout::load(&self.blocks, &self.content, self.size)
            .unwrap()
            .base;
        for (instructions, size) in deltas {
            let body = DeltaBody {
                base: node.reference,
                base_level: node.level,
                attachments: Vec::new(),
                instructions: instructions.into(),
            };
            let (level, sealed) = seal_delta(
                &self.secret,
                node.level,
                &body.list_links(),
                &body.encode(),
                RAW_ENCODING,
            );
            self.blocks.put_block(&sealed.block).unwrap();
            let reference = sealed.to_reference([0; 32], size, &[]);
            node = Node {
                reference,
                level,
                ..node
            };
        }
        let content = BlockContent {
            root: node.reference.link.id,
            key: (*node.reference.key).into(),
            digest: [0; 32],
        };
        read_blocks(&self.blocks, &content, node.reference.size, &mut io::sink()).unwrap_err()
    }
}

fn encode_copies(ranges: impl IntoIterator<Item = std::ops::Range<u64>>) -> (Vec<u8>, u64) {
    let mut pieces = PieceTable::default();
    for range in ranges {
        pieces.push(Origin::Base, range);
    }
    (
        encode_instructions(&pieces, &[], Effort::Estimate),
        pieces.get_size(),
    )
}

fn get_defect(error: ContentError) -> BlockDefect {
    match error {
        ContentError::InvalidBlock { defect, .. } => defect,
        error => panic!("expected InvalidBlock, got {error:?}"),
    }
}

#[test]
fn wrong_range_size_or_digest_is_rejected() {
    let document = Document::new(generate_bytes(0, 5000));
    let error = document.read_invalid_chain([encode_copies([0..1, 4000..5001])]);
    assert!(matches!(
        get_defect(error),
        BlockDefect::InvalidRange { limit: 5000, .. }
    ));
    let (instructions, size) = encode_copies([0..1, 4000..5000]);
    let error = document.read_invalid_chain([(instructions.clone(), size + 1)]);
    assert!(matches!(get_defect(error), BlockDefect::WrongSize { .. }));
    for length in 0..instructions.len() {
        get_defect(document.read_invalid_chain([(instructions[..length].to_vec(), size)]));
    }
    let error = document.read_invalid_chain([(instructions, size)]);
    assert!(matches!(error, ContentError::DigestMismatch { .. }));
}

#[test]
fn chain_that_doubles_its_pieces_is_rejected() {
    let document = Document::new(vec![7; 2]);
    let deltas = (1..30).map(|exponent| encode_copies([0..1 << exponent, 0..1 << exponent]));
    let defect = get_defect(document.read_invalid_chain(deltas));
    assert!(matches!(
        defect,
        BlockDefect::ChainLimit {
            quantity: "piece count",
            ..
        }
    ));
}

#[test]
fn delta_that_decrypts_its_whole_base_for_each_window_is_rejected() {
    let document = Document::new(vec![0; 64 << 20]);
    let list_window = |_| (0..64).map(|index| index << 20..(index << 20) + (64 << 10));
    let defect =
        get_defect(document.read_invalid_chain([encode_copies((0..100).flat_map(list_window))]));
    assert!(matches!(
        defect,
        BlockDefect::ChainLimit {
            quantity: "read cost in bytes",
            ..
        }
    ));
}

#[test]
fn literals_are_bounded_over_the_whole_chain() {
    let literals = vec![0; 3 << 20];
    let pieces = PieceTable::from_range(Origin::Literal, 0..literals.len() as u64);
    let delta = (
        encode_instructions(&pieces, &literals, Effort::Estimate),
        pieces.get_size(),
    );
    let document = Document::new(vec![7; 2]);
    let defect = get_defect(document.read_invalid_chain(vec![delta; 3]));
    assert!(
        defect.to_string().contains("delta section length"),
        "{defect}"
    );
    let mut huge_section = Vec::new();
    huge_section.write_varint(u64::MAX);
    get_defect(document.read_invalid_chain([(huge_section, 1)]));
}
