//! Fuzzing entry points for what a member can put inside correctly encrypted blocks.

use std::io;

use gannet_core::{
    block::{Child, write_delta_header, write_header},
    codec::{DecodeError, Reader, Writer},
};
use gannet_model::BlockContent;

use super::{
    BlockSink, ContentWriter, MemoryBlocks, PreviousVersion,
    block::{TEXT_DELTA_ENCODING, seal},
    compute_digest,
    delta::deflate::{
        text::{decode_text, encode_text},
        tokens::{restore_file, tokenize_file},
    },
    read_blocks,
    rebuild::{list_retained_blocks, rebuild_blocks},
};

/// Bounds the work of one input, since shared blocks let a few bytes describe a huge file.
const MAX_SIZE: u64 = 4 << 20;

/// Builds a chain of blocks from `input`, each a data block, or a manifest or a delta over earlier
/// ones, and reads the last.
pub fn fuzz_content(input: &[u8]) {
    let blocks = MemoryBlocks::default();
    let mut reader = Reader::new(input.to_vec());
    let mut built = Vec::new();
    while let Ok(block) = build_block(&mut reader, &built, &blocks) {
        built.push(block);
    }
    if let Some((content, size)) = built.last() {
        let mut bytes = Vec::new();
        let _ = read_blocks(&blocks, content, *size, &mut bytes);
        let _ = list_retained_blocks(&blocks, content, *size);
        let (sink, mut file) = (MemoryBlocks::default(), io::Cursor::new(&bytes));
        let _ = rebuild_blocks(&blocks, &sink, &[[0; 32]], content, *size, &mut file);
        bytes.extend_from_slice(input);
        if let Ok(previous) = PreviousVersion::load(&blocks, content, *size) {
            let _ = ContentWriter::new(&blocks, &[0; 32]).write_blocks(&mut &bytes[..], &previous);
        }
    }
}

/// Reads `input` as a deflate stream, a token form and a text form, and checks that tokens restore their file.
pub fn fuzz_tokens(input: &[u8]) {
    if let Some(file) = tokenize_file(input, &[0], MAX_SIZE as usize, None) {
        assert!(restore_file(&file.form, input.len()).as_deref() == Some(input));
    }
    let _ = restore_file(input, 1 << 16);
    let _ = encode_text(input, 1 << 16);
    // A text form needs a shared string, whose prefix the fuzzer does not guess.
    if let Some(tokens) = decode_text(&[input, br#"t="s"><v>+1<"#].concat(), 1 << 16) {
        let _ = encode_text(&tokens, 1 << 16);
    }
}

/// Applies the edits that `input` describes to one file, and checks that each version reads back.
pub fn fuzz_edits(input: &[u8]) {
    let (mut reader, mut bytes) = (Reader::new(input.to_vec()), Vec::new());
    check_versions(std::iter::from_fn(|| {
        apply_edit(&mut reader, &mut bytes).ok()?;
        (bytes.len() as u64 <= MAX_SIZE).then(|| bytes.clone())
    }));
}

/// Stores each of `versions` against the one before it, and checks that it reads back.
pub fn check_versions(versions: impl Iterator<Item = Vec<u8>>) {
    let (blocks, mut previous) = (MemoryBlocks::default(), PreviousVersion::default());
    for bytes in versions {
        let (content, size) = ContentWriter::new(&blocks, &[0; 32])
            .write_blocks(&mut &bytes[..], &previous)
            .expect("memory does not fail");
        let mut actual = Vec::new();
        read_blocks(&blocks, &content, size, &mut actual).expect("a written version is readable");
        assert!(actual == bytes);
        previous = PreviousVersion::load(&blocks, &content, size).expect("memory does not fail");
    }
}

fn apply_edit(reader: &mut Reader, bytes: &mut Vec<u8>) -> Result<(), DecodeError> {
    let start = reader.read_varint()? as usize % (bytes.len() + 1);
    let end = start + reader.read_varint()? as usize % (bytes.len() - start + 1);
    let mut inserted = Vec::new();
    match reader.read_u8()? % 4 {
        0 => return Ok(bytes.extend_from_within(start..end)),
        1 => return Ok(bytes[start..].rotate_left(end - start)),
        2 => inserted.extend(reader.read_bytes("inserted length", 4096)?),
        _ => {
            inserted.resize(reader.read_bounded("inserted length", 1 << 20)? as usize, 0);
            let seed = (bytes.len() + inserted.len()).to_le_bytes();
            blake3::Hasher::new()
                .update(&seed)
                .finalize_xof()
                .fill(&mut inserted);
        }
    }
    bytes.splice(start..end, inserted);
    Ok(())
}

fn build_block(
    reader: &mut Reader,
    built: &[(BlockContent, u64)],
    blocks: &MemoryBlocks,
) -> Result<(BlockContent, u64), DecodeError> {
    let level = if built.is_empty() {
        0
    } else {
        reader.read_u8()? % 8
    };
    let is_delta = level >= 4;
    let (encoding, size) = (
        reader.read_u8()? % (TEXT_DELTA_ENCODING + 1),
        reader.read_bounded("size", MAX_SIZE)?,
    );
    let (mut header, mut body, mut links) = (Vec::new(), Vec::new(), Vec::new());
    if is_delta {
        let (base, base_size) = built[usize::from(reader.read_u8()?) % built.len()].clone();
        links.push(Child {
            id: base.root,
            tree_bytes: 0,
        });
        body.write_raw(&*base.key);
        body.write_varint(base_size);
    } else if level > 0 {
        body.write_raw(&[0; 32]);
    }
    if level > 0 {
        for index in reader.read_bytes("child count", 64)? {
            let (child, child_size) = built[usize::from(index) % built.len()].clone();
            links.push(Child {
                id: child.root,
                tree_bytes: 0,
            });
            body.write_varint(child_size);
            body.write_raw(&*child.key);
            body.write_raw(&child.digest);
        }
    }
    body.write_raw(&reader.read_bytes("body length", 4096)?);
    if is_delta {
        let base_level = blocks.0.lock()[&links[0].id].as_bytes()[0];
        write_delta_header(&mut header, base_level.min(u8::MAX - 1), &links);
    } else {
        write_header(&mut header, level, &links);
    }
    let digest = compute_digest(&body);
    let sealed = seal(&[0; 32], &header, &body, &digest, encoding);
    blocks
        .put_block(&sealed.block)
        .expect("memory does not fail");
    Ok((
        BlockContent {
            root: sealed.block.get_id(),
            key: (*sealed.key).into(),
            digest,
        },
        size,
    ))
}
