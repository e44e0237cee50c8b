//! Frozen blocks, which every later build must read, and rebuild where they are data blocks.

use data_encoding::HEXLOWER;
use gannet_core::block::VerifiedBlock;
use gannet_testing::generate_bytes;

use super::*;

/// The root's id and key, then the blocks of a chain of two deltas with every kind of piece.
const CHAIN: &str = include_str!("chain.txt");

fn list_versions() -> [Vec<u8>; 3] {
    let first = generate_bytes(1, 1500);
    let second = [&first[..500], b"changed", &first[507..], &[7; 70_000]].concat();
    let third = [
        &second[900..],
        &b"12,34.5,gannet\n".repeat(10),
        &second[..900],
    ]
    .concat();
    [
        [&first[..], &[1; 3000]].concat(),
        [&second[..1500], &[1; 3000], &second[1500..]].concat(),
        third,
    ]
}

/// Returns the file of `vector`. It has the bytes `expected`, or else those of the vector's third line.
fn load_vector(vector: &str, expected: Option<Vec<u8>>) -> Document {
    let mut lines = vector
        .lines()
        .map(|line| HEXLOWER.decode(line.as_bytes()).unwrap());
    let [root, key] = [(); 2].map(|()| lines.next().unwrap().try_into().unwrap());
    let mut document = Document::new(expected.or_else(|| lines.next()).unwrap());
    (document.content.root, document.content.key) = (BlockId(root), key.into());
    for bytes in lines {
        document
            .blocks
            .put_block(&VerifiedBlock::new(bytes).unwrap())
            .unwrap();
    }
    document
}

#[test]
fn frozen_token_chain_is_readable() {
    let document = load_vector(include_str!("token_chain.txt"), None);
    document.assert_readable();
    assert_eq!(document.get_chain_length(), 2);
}

#[test]
fn frozen_text_delta_is_readable() {
    let document = load_vector(include_str!("text_delta.txt"), Some(WORKBOOKS[1].to_vec()));
    let base = Document::new(WORKBOOKS[0].to_vec());
    (document.blocks.0.lock()).extend(base.blocks.0.lock().clone());
    document.assert_readable();
    assert_eq!(document.get_chain_length(), 1);
}

#[test]
fn frozen_chain_is_readable() {
    let [first, _, expected] = list_versions();
    let document = load_vector(CHAIN, Some(expected));
    document.assert_readable();
    assert_eq!(
        (document.get_chain_length(), document.list_reachable().len()),
        (2, 4)
    );
    assert!(
        document
            .list_reachable()
            .contains(&Document::new(first).content.root)
    );
}
