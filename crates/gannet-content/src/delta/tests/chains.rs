//! What a long series of edits costs.

use gannet_testing::generate_bytes;

use super::{super::policy::MAX_CHAIN_LENGTH, *};

#[test]
fn thousand_appends_keep_the_chain_short_and_the_store_small() {
    let mut document = Document::with_rows(7_000);
    let (mut total_bytes, mut longest_chain) = (0, 0);
    for _ in 0..1000 {
        document.append_rows(1);
        let new_bytes = document.commit_version();
        assert!(new_bytes < 5_000, "{new_bytes}");
        total_bytes += new_bytes;
        longest_chain = longest_chain.max(document.get_chain_length());
    }
    assert_eq!(longest_chain, MAX_CHAIN_LENGTH);
    assert!(total_bytes < 180_000, "{total_bytes}");
    assert!(document.count_fetched_bytes() < 2 * document.count_compressed_bytes());
}

#[test]
fn new_reader_fetches_at_most_twice_the_compressed_file() {
    for (row_count, changed_count) in [(300, 2), (3_000, 100), (40_000, 2_000)] {
        let mut document = Document::with_rows(row_count);
        for _ in 0..60 {
            document.change_rows(changed_count);
            document.commit_version();
            let (actual, limit) = (
                document.count_fetched_bytes(),
                2 * document.count_compressed_bytes(),
            );
            assert!(actual <= limit, "{actual} above {limit}");
        }
    }
}

#[test]
fn truncation_drops_unused_blocks_without_resending_the_rest() {
    let mut document = Document::new(generate_bytes(1, 16 << 20));
    document.change_rows(100);
    document.commit_version();
    document.bytes.drain(..10 << 20);
    let new_bytes = document.commit_version();
    assert!(new_bytes < 6_000, "{new_bytes}");
    assert!(document.count_fetched_bytes() < 8 << 20);
}

#[test]
fn repeated_rewrites_of_one_region_never_resend_the_others() {
    let mut document = Document::new(generate_bytes(0, 6 << 20));
    for seed in 1..40 {
        document.bytes[1_000_000..][..300_000].copy_from_slice(&generate_bytes(seed, 300_000));
        let new_bytes = document.commit_version();
        assert!(new_bytes < 320_000, "{new_bytes}");
        assert!(document.count_fetched_bytes() < 12 << 20);
    }
}
