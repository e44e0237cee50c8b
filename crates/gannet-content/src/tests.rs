use std::io::{self, Read};

use gannet_core::block::{MAX_MANIFEST_CHILDREN, VerifiedBlock};
use gannet_testing::generate_bytes;

use super::{
    block::{BlockReference, Padding, seal_chunk, seal_manifest},
    chunker::MIN_CHUNK_BYTES,
    manifest::Manifest,
    *,
};

const OLD_SECRET: [u8; 32] = [1; 32];
const NEW_SECRET: [u8; 32] = [2; 32];

fn write(blocks: &MemoryBlocks, secret: &[u8; 32], bytes: &[u8]) -> BlockContent {
    write_next(blocks, secret, bytes, &PreviousVersion::default())
}

fn write_next(
    blocks: &MemoryBlocks,
    secret: &[u8; 32],
    bytes: &[u8],
    previous: &PreviousVersion,
) -> BlockContent {
    let (content, size) = ContentWriter::new(blocks, secret)
        .write_blocks(&mut &*bytes, previous)
        .unwrap();
    assert_eq!(size, bytes.len() as u64);
    assert_eq!(content.digest, compute_digest(bytes));
    content
}

fn read(
    source: &impl BlockSource,
    content: &BlockContent,
    size: usize,
) -> Result<Vec<u8>, ContentError> {
    let mut output = Vec::new();
    read_blocks(source, content, size as u64, &mut output).map(|()| output)
}

fn count_stored_bytes(blocks: &MemoryBlocks) -> usize {
    blocks
        .0
        .lock()
        .values()
        .map(|block| block.as_bytes().len())
        .sum()
}

fn get_level(blocks: &MemoryBlocks, content: &BlockContent) -> u8 {
    blocks.0.lock()[&content.root].parse().unwrap().level
}

#[test]
fn files_of_similar_sizes_have_blocks_of_one_size() {
    let block_sizes = [59_500, 59_501, 61_000].map(|size| {
        let blocks = MemoryBlocks::default();
        let (root, mut block) = (
            write(&blocks, &OLD_SECRET, &generate_bytes(1, size)).root,
            Vec::new(),
        );
        blocks.read_unverified(&root, &mut block).unwrap();
        block.len()
    });
    assert_eq!(block_sizes, [block_sizes[0]; 3]);
}

#[test]
fn content_round_trips_on_either_side_of_each_boundary() {
    let boundaries = [
        1,
        4096,
        MIN_CHUNK_BYTES,
        MAX_UNCHUNKED_BYTES,
        MAX_CHUNK_BYTES,
        WINDOW_BYTES,
        2 * WINDOW_BYTES,
    ];
    for length in boundaries
        .into_iter()
        .flat_map(|length| length - 1..=length + 1)
    {
        let text = b"12,34.5,gannet\n".iter().copied().cycle().take(length);
        for bytes in [generate_bytes(0, length), vec![0; length], text.collect()] {
            let blocks = MemoryBlocks::default();
            let content = write(&blocks, &OLD_SECRET, &bytes);
            assert!(
                read(&blocks, &content, length).unwrap() == bytes,
                "length {length}"
            );
            if length <= MAX_UNCHUNKED_BYTES {
                assert_eq!(blocks.0.lock().len(), 1, "length {length}");
            }
        }
    }
}

#[test]
fn zeros_round_trip_on_either_side_of_the_manifest_fan_out() {
    let boundary = (MAX_MANIFEST_CHILDREN * MAX_CHUNK_BYTES) as u64;
    for (size, expected_level) in [(boundary - 1, 1), (boundary, 1), (boundary + 1, 2)] {
        let blocks = MemoryBlocks::default();
        let (content, actual_size) = ContentWriter::new(&blocks, &OLD_SECRET)
            .write_blocks(&mut io::repeat(0).take(size), &PreviousVersion::default())
            .unwrap();
        assert_eq!(
            (actual_size, get_level(&blocks, &content)),
            (size, expected_level)
        );
        assert!(count_stored_bytes(&blocks) < 120_000);
        read_blocks(&blocks, &content, size, &mut io::sink()).unwrap();
    }
}

#[test]
fn chunk_boundaries_do_not_depend_on_read_sizes() {
    let bytes = generate_bytes(1, WINDOW_BYTES + 777);
    let blocks = MemoryBlocks::default();
    let (head, tail) = bytes.split_at(12_345);
    let (content, _) = ContentWriter::new(&blocks, &OLD_SECRET)
        .write_blocks(&mut head.chain(tail), &PreviousVersion::default())
        .unwrap();
    assert_eq!(content, write(&blocks, &OLD_SECRET, &bytes));
}

#[test]
fn different_secrets_share_no_block_and_no_block_size_pattern() {
    let bytes = generate_bytes(2, 4 << 20);
    let [old, new] = [OLD_SECRET, NEW_SECRET].map(|secret| {
        let blocks = MemoryBlocks::default();
        write(&blocks, &secret, &bytes);
        blocks.0.into_inner()
    });
    for (id, block) in &old {
        assert!(!new.contains_key(id));
        assert!(
            new.values()
                .all(|other| other.as_bytes().len() != block.as_bytes().len())
        );
    }
}

#[test]
fn insertion_and_append_store_few_new_bytes_across_an_epoch() {
    let original = generate_bytes(7, 200 << 20);
    let blocks = MemoryBlocks::default();
    let content = write(&blocks, &OLD_SECRET, &original);
    assert_eq!(get_level(&blocks, &content), 2);
    let previous = PreviousVersion::load(&blocks, &content, original.len() as u64).unwrap();
    for offset in [0, original.len() / 2, original.len()] {
        let edited = [&original[..offset], &[7; 1000], &original[offset..]].concat();
        let stored_bytes = count_stored_bytes(&blocks);
        let content = write_next(&blocks, &NEW_SECRET, &edited, &previous);
        let new_bytes = count_stored_bytes(&blocks) - stored_bytes;
        assert!(
            new_bytes < 3_000_000,
            "{new_bytes} bytes at offset {offset}"
        );
        assert!(read(&blocks, &content, edited.len()).unwrap() == edited);
    }
}

#[test]
fn version_reader_takes_earlier_versions_from_the_newest_chain() {
    let (blocks, mut bytes) = (MemoryBlocks::default(), vec![0; 600_000]);
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    let mut versions = vec![(write(&blocks, &NEW_SECRET, &bytes), bytes.clone())];
    for index in 1..8 {
        let (content, size) = (&versions[index - 1].0, bytes.len() as u64);
        let previous = PreviousVersion::load(&blocks, content, size).unwrap();
        bytes.splice(index * 70_000..index * 70_000, [index as u8; 40]);
        versions.push((
            write_next(&blocks, &NEW_SECRET, &bytes, &previous),
            bytes.clone(),
        ));
    }
    let mut reader = VersionReader::default();
    for (content, expected) in versions.iter().rev() {
        let mut actual = Vec::new();
        (reader.read_version(&blocks, content, expected.len() as u64, &mut actual)).unwrap();
        assert!(actual == *expected);
        blocks.0.lock().clear();
    }
    let (mut content, bytes) = versions.swap_remove(3);
    content.digest[0] ^= 1;
    assert!((reader.read_version(&blocks, &content, bytes.len() as u64, &mut io::sink())).is_err());
}

#[test]
fn absent_block_of_the_previous_version_is_sealed_again() {
    let bytes = generate_bytes(4, 3 << 20);
    let blocks = MemoryBlocks::default();
    let content = write(&blocks, &OLD_SECRET, &bytes);
    let previous = PreviousVersion::load(&blocks, &content, bytes.len() as u64).unwrap();
    blocks.0.lock().clear();
    let content = write_next(&blocks, &NEW_SECRET, &bytes, &previous);
    assert!(read(&blocks, &content, bytes.len()).unwrap() == bytes);
}

#[test]
fn wrong_key_size_or_digest_is_rejected() {
    for length in [10_000, 3 << 20] {
        let blocks = MemoryBlocks::default();
        let content = write(&blocks, &OLD_SECRET, &generate_bytes(5, length));
        let get_defect = |content, size| match read(&blocks, &content, size) {
            Err(ContentError::InvalidBlock { defect, .. }) => defect,
            other => panic!("expected InvalidBlock, got {:?}", other.err()),
        };
        let wrong_key = BlockContent {
            key: [0; 32].into(),
            ..content
        };
        assert_eq!(get_defect(wrong_key, length), BlockDefect::Authentication);
        assert!(matches!(
            get_defect(content.clone(), length + 1),
            BlockDefect::WrongSize { .. }
        ));
        let wrong_digest = BlockContent {
            digest: [0; 32],
            ..content
        };
        assert!(matches!(
            read(&blocks, &wrong_digest, length),
            Err(ContentError::DigestMismatch { .. })
        ));
    }
}

#[test]
fn decompression_stops_at_the_stated_size() {
    let blocks = MemoryBlocks::default();
    let content = write(&blocks, &OLD_SECRET, &[0; 200_000]);
    assert!(matches!(
        read(&blocks, &content, 5000),
        Err(ContentError::InvalidBlock {
            defect: BlockDefect::Decompression { size: 5000 },
            ..
        })
    ));
}

#[test]
fn each_damaged_block_is_discarded_and_reported_missing() {
    let bytes = generate_bytes(6, 2 << 20);
    let blocks = MemoryBlocks::default();
    let content = write(&blocks, &OLD_SECRET, &bytes);
    let intact = blocks.0.lock().clone();
    for (damaged_id, block) in intact {
        for index in [0, 1, block.as_bytes().len() - 1] {
            let mut damaged = block.as_bytes().to_vec();
            damaged[index] ^= 1;
            blocks
                .0
                .lock()
                .insert(damaged_id, VerifiedBlock::new(damaged).unwrap());
            let result = read(&blocks, &content, bytes.len());
            assert!(matches!(result, Err(ContentError::MissingBlock { id }) if id == damaged_id));
            assert!(!blocks.has_block(&damaged_id).unwrap());
        }
        blocks.put_block(&block).unwrap();
    }
}

/// Stores a manifest of `level` over `children`, whatever they state.
fn store_manifest(
    blocks: &MemoryBlocks,
    level: u8,
    children: Vec<BlockReference>,
) -> BlockReference {
    let (size, seed) = (
        children.iter().map(|child| child.size).sum(),
        [3; 32].into(),
    );
    let manifest = Manifest {
        level,
        seed,
        children,
    };
    let (links, body) = (manifest.list_links(), manifest.encode_body());
    let sealed = seal_manifest(&OLD_SECRET, level, &links, &body);
    blocks.put_block(&sealed.block).unwrap();
    sealed.to_reference(
        blake3::derive_key("gannet 1 manifest digest", &body),
        size,
        &links,
    )
}

fn store_chunk(blocks: &MemoryBlocks, bytes: &[u8]) -> BlockReference {
    let digest = compute_digest(bytes);
    let sealed = seal_chunk(&OLD_SECRET, bytes, &digest, Padding::Padded);
    blocks.put_block(&sealed.block).unwrap();
    sealed.to_reference(digest, bytes.len() as u64, &[])
}

fn create_content(root: &BlockReference, bytes: &[u8]) -> BlockContent {
    BlockContent {
        root: root.link.id,
        key: (*root.key).into(),
        digest: compute_digest(bytes),
    }
}

#[test]
fn block_with_a_false_digest_is_not_reused() {
    let [first, second, third] = [1, 2, 3].map(|seed| generate_bytes(seed, 10_000));
    // Without one of its blocks, the previous version is no delta base.
    for is_base in [true, false] {
        let blocks = MemoryBlocks::default();
        let forged = BlockReference {
            digest: compute_digest(&third),
            ..store_chunk(&blocks, &first)
        };
        let other = store_chunk(&blocks, &second);
        let root = store_manifest(&blocks, 1, vec![forged, other.clone()]);
        if !is_base {
            blocks.discard_damaged(&other.link.id).unwrap();
        }
        let content = create_content(&root, &[&first[..], &second].concat());
        let previous = PreviousVersion::load(&blocks, &content, root.size).unwrap();
        let content = write_next(&blocks, &OLD_SECRET, &third, &previous);
        assert!(
            read(&blocks, &content, third.len()).unwrap() == third,
            "is_base: {is_base}"
        );
    }
}

#[test]
fn manifest_with_a_false_digest_is_not_reused() {
    let (blocks, bytes) = (MemoryBlocks::default(), generate_bytes(1, 3 << 20));
    let store_version = |digest| {
        let chunks = vec![store_chunk(&blocks, &vec![0; MAX_CHUNK_BYTES]); 3];
        let forged = BlockReference {
            digest,
            ..store_manifest(&blocks, 1, chunks)
        };
        let root = store_manifest(&blocks, 2, vec![forged]);
        let content = create_content(&root, &vec![0; bytes.len()]);
        let previous = PreviousVersion::load(&blocks, &content, root.size).unwrap();
        write_next(&blocks, &OLD_SECRET, &bytes, &previous)
    };
    let expected = store_version([0; 32]);
    let size = bytes.len() as u64;
    let manifest = delta::Chain::load(&blocks, &expected, size)
        .unwrap()
        .manifest
        .unwrap();
    let digest = blake3::derive_key("gannet 1 manifest digest", &manifest.encode_body());
    assert_eq!(store_version(digest), expected);
}

#[test]
fn short_chunks_are_readable_up_to_what_a_rebase_can_keep() {
    let blocks = MemoryBlocks::default();
    // 16 is the smallest fan-out of a writer.
    let mut node = store_chunk(&blocks, b"x");
    for level in 1..=4 {
        node = store_manifest(&blocks, level, vec![node; 16]);
    }
    assert_eq!(node.size, delta::MAX_CHUNKS as u64);
    let read_node = |node: &BlockReference| {
        let bytes = vec![b'x'; node.size as usize];
        read(&blocks, &create_content(node, &bytes), bytes.len())
    };
    read_node(&node).unwrap();
    assert!(matches!(
        read_node(&store_manifest(&blocks, 5, vec![node; 3])),
        Err(ContentError::InvalidBlock {
            defect: BlockDefect::TooManyBlocks { .. },
            ..
        })
    ));
}

#[test]
fn data_block_that_is_far_longer_than_its_content_is_rejected() {
    let blocks = MemoryBlocks::default();
    // Zstandard skips a frame with this magic number.
    let mut body = [
        &0x184D_2A50u32.to_le_bytes()[..],
        &100_000u32.to_le_bytes(),
        &[0; 100_000],
    ]
    .concat();
    body.extend(zstd::bulk::compress(b"x", 1).unwrap());
    let sealed = block::seal(
        &OLD_SECRET,
        &block::DATA_HEADER,
        &body,
        &compute_digest(&body),
        1,
    );
    blocks.put_block(&sealed.block).unwrap();
    let content = create_content(&sealed.to_reference([0; 32], 1, &[]), b"x");
    assert!(matches!(
        read(&blocks, &content, 1),
        Err(ContentError::InvalidBlock {
            defect: BlockDefect::Overlong { .. },
            ..
        })
    ));
}
