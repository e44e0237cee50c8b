//! Token deltas of ZIP and gzip files.

use std::io::Write;

use flate2::{Compression, GzBuilder};
use gannet_testing::generate_bytes;

use super::*;
use crate::{
    block::{TOKEN_DELTA_ENCODING, seal_delta},
    delta::{
        Layout,
        codec::DeltaBody,
        deflate::{
            TokenChain, list_stream_starts,
            text::{decode_text, encode_text},
            tokens::tokenize_file,
        },
    },
    rebuild::list_retained_blocks,
};

/// Compresses `text`, with a flush after each `flush_interval` bytes as parallel encoders have.
fn compress_gzip(text: &[u8], level: u32, flush_interval: usize) -> Vec<u8> {
    let builder = GzBuilder::new()
        .filename("counts.csv")
        .extra(*b"field")
        .comment("survey");
    let mut encoder = builder.write(Vec::new(), Compression::new(level));
    for chunk in text.chunks(flush_interval) {
        encoder
            .write_all(chunk)
            .and_then(|()| encoder.flush())
            .unwrap();
    }
    encoder.finish().unwrap()
}

impl Document {
    fn count_token_deltas(&self) -> usize {
        let chain = TokenChain::load(&self.blocks, &self.content, self.size).unwrap();
        chain.list_delta_ids().len()
    }
}

#[test]
fn edit_of_a_compressed_file_costs_a_small_part_of_it() {
    for (row_count, level, flush_interval) in [
        (60_000, 6, usize::MAX),
        (60_000, 9, 128 << 10),
        (12_000, 2, usize::MAX),
    ] {
        let mut text = Document::with_rows(row_count);
        let mut document = Document::new(compress_gzip(&text.bytes, level, flush_interval));
        for round in 1..=4 {
            match round % 2 {
                0 => text.append_rows(10),
                _ => text.change_rows(1),
            }
            document.bytes = compress_gzip(&text.bytes, level, flush_interval);
            let added_bytes = document.commit_version();
            assert!(
                added_bytes < document.bytes.len() / 10,
                "level {level}: {added_bytes}"
            );
        }
        assert_eq!(document.count_token_deltas(), 4);
        let retained = list_retained_blocks(&document.blocks, &document.content, document.size);
        assert_eq!(retained.unwrap(), document.list_reachable());
    }
}

#[test]
fn long_chain_stays_bounded() {
    let mut text = Document::with_rows(1000);
    let mut document = Document::new(compress_gzip(&text.bytes, 6, usize::MAX));
    for _ in 0..150 {
        text.change_rows(1);
        document.bytes = compress_gzip(&text.bytes, 6, usize::MAX);
        document.commit_version();
        assert!(document.count_fetched_bytes() <= 2 * document.bytes.len());
    }
}

#[test]
fn damaged_and_unrelated_files_read_back_exactly() {
    let mut text = Document::with_rows(2000);
    // Random bytes give stored blocks, and short flushes fixed ones.
    text.bytes.extend(generate_bytes(1, 70_000));
    let mut document = Document::new(compress_gzip(&text.bytes, 6, 50));
    for round in 0..120 {
        text.change_rows(1);
        document.bytes = compress_gzip(
            &text.bytes,
            round % 10,
            [50, 5000, usize::MAX][round as usize % 3],
        );
        let index = document.rng.random_range(0..document.bytes.len());
        match round % 4 {
            0 => document.bytes[index] ^= 1 << (round % 8),
            1 => document.bytes.truncate(index.max(5000)),
            2 => document.bytes.extend_from_within(..),
            _ => {}
        }
        document.commit_version();
    }
}

#[test]
fn damaged_patch_is_refused() {
    let mut text = Document::with_rows(3000);
    let mut document = Document::new(compress_gzip(&text.bytes, 6, usize::MAX));
    let base = Layout::load(&document.blocks, &document.content, document.size)
        .unwrap()
        .get_node(0);
    text.change_rows(1);
    document.bytes = compress_gzip(&text.bytes, 6, usize::MAX);
    document.commit_version();
    let block = document.blocks.0.lock()[&document.content.root]
        .as_bytes()
        .to_vec();
    let (parts, _) = crate::block::open_any_parent(block, &document.content.key, None).unwrap();
    let mut body = DeltaBody::decode(parts, base.level).unwrap();
    let instructions = body.instructions.to_vec();
    let mut refused_count = 0;
    for index in 0..instructions.len() {
        let mut damaged = instructions.clone();
        damaged[index] ^= 1 << (index % 8);
        body.instructions = damaged.into();
        let (_, sealed) = seal_delta(
            &[0; 32],
            base.level,
            &body.list_links(),
            &body.encode(),
            TOKEN_DELTA_ENCODING,
        );
        document.blocks.put_block(&sealed.block).unwrap();
        let content = BlockContent {
            root: sealed.block.get_id(),
            key: (*sealed.key).into(),
            ..document.content
        };
        let mut actual = Vec::new();
        match read_blocks(&document.blocks, &content, document.size, &mut actual) {
            Ok(()) => assert!(actual == document.bytes),
            Err(_) => refused_count += 1,
        }
    }
    assert!(refused_count > instructions.len() / 2);
}

#[test]
fn new_text_in_a_libreoffice_workbook_costs_a_small_part_of_it() {
    let mut document = Document::new(WORKBOOKS[0].to_vec());
    for index in [1, 0, 1] {
        document.bytes = WORKBOOKS[index].to_vec();
        let added_bytes = document.commit_version();
        assert!(added_bytes < document.bytes.len() / 10, "{added_bytes}");
    }
    assert_eq!(document.count_token_deltas(), 3);
}

#[test]
fn text_form_restores_the_tokens_of_another_encoder() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let cells = (0..300).map(|_| format!("<c t=\"s\"><v>{}</v></c>", rng.random_range(0..200)));
    let sheet = [
        String::from_iter(cells).into_bytes(),
        generate_bytes(1, 3000),
    ]
    .concat();
    for level in [0, 1, 6, 9] {
        let file = compress_gzip(&sheet, level, 2000);
        let tokens = tokenize_file(&file, &list_stream_starts(&file), 1 << 20, None)
            .unwrap()
            .form;
        assert_eq!(encode_text(&tokens, sheet.len() / 2), None);
        let form = encode_text(&tokens, 1 << 20).unwrap();
        assert_eq!(decode_text(&form, 1 << 20), Some(tokens));
        for _ in 0..200 {
            let mut damaged = form.clone();
            damaged[rng.random_range(0..form.len())] = rng.random();
            assert!(decode_text(&damaged, 1 << 20).is_none_or(|tokens| tokens.len() <= 1 << 20));
        }
    }
}

#[test]
fn streams_of_a_similar_file_leave_the_token_form_as_it_is() {
    let streams =
        [b"first", b"other", b"third"].map(|text| compress_gzip(&text.repeat(500), 6, 2000));
    // Each gzip header has 10 bytes.
    let join = |indexes: [usize; 2]| {
        let [first, second] = indexes.map(|index| &streams[index][..]);
        ([first, second].concat(), [10, first.len() + 10])
    };
    let ((old, old_starts), (new, new_starts)) = (join([0, 1]), join([2, 1]));
    let similar = tokenize_file(&new, &new_starts, 1 << 20, None).unwrap();
    let tokenize = |limit, similar| Some(tokenize_file(&old, &old_starts, limit, similar)?.form);
    let length = tokenize(1 << 20, None).unwrap().len();
    for limit in 0..=length {
        assert_eq!(
            tokenize(limit, Some(&similar)),
            tokenize(limit, None),
            "limit {limit}"
        );
    }
}
