//! What one edit costs.

use gannet_testing::generate_bytes;

use super::*;

#[test]
fn small_edits_cost_their_own_size_at_any_file_size() {
    for row_count in [500, 6_500, 20_000, 300_000] {
        let mut document = Document::with_rows(row_count);
        for _ in 0..3 {
            document.append_rows(5);
            let append_bytes = document.commit_version();
            assert!(append_bytes < 300, "{append_bytes} for {row_count} rows");
            document.change_rows(10);
            let change_bytes = document.commit_version();
            assert!(change_bytes < 480, "{change_bytes} for {row_count} rows");
        }
    }
}

#[test]
fn repetitive_text_stays_aligned_after_an_edit_near_the_end_of_a_chunk() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let lines: Vec<_> = (0..200).map(|_| generate_rows(rng, 2)).collect();
    let mut document = Document::new(
        (0..50_000)
            .flat_map(|_| lines[rng.random_range(0..200)].clone())
            .collect(),
    );
    let layout = delta::Layout::load(&document.blocks, &document.content, document.size).unwrap();
    // Each chunk then ends in less than two lines, which also occur elsewhere.
    for (offset, chunk) in Vec::from_iter(layout.iter_intact_chunks())
        .into_iter()
        .rev()
    {
        document
            .bytes
            .insert((offset + chunk.size) as usize - 100, b'x');
    }
    let new_bytes = document.commit_version();
    assert!(new_bytes < 2_000, "{new_bytes}");
}

#[test]
fn added_column_costs_about_a_byte_per_row() {
    let mut document = Document::with_rows(100_000);
    document.bytes = str::from_utf8(&document.bytes)
        .unwrap()
        .replace('\n', ",checked\n")
        .into();
    let new_bytes = document.commit_version();
    assert!(new_bytes < 150_000, "{new_bytes}");
}

#[test]
fn delta_crosses_a_key_epoch() {
    let mut document = Document::with_rows(30_000);
    document.secret = [2; 32];
    document.change_rows(3);
    assert!(document.commit_version() < 300);
}

#[test]
fn long_deletion_move_and_insertion_cost_only_new_bytes() {
    let mut document = Document::new(generate_bytes(1, 24 << 20));
    // No chunk's digest is then that of a data block.
    document.change_rows(600);
    document.commit_version();
    document.bytes.drain(1_000_000..4_000_000);
    assert!(document.commit_version() < 200);
    document.bytes[5_000_000..12_000_000].rotate_left(2_000_000);
    assert!(document.commit_version() < 200);
    document.bytes.splice(100..100, generate_bytes(2, 700_000));
    let insertion_bytes = document.commit_version();
    assert!(insertion_bytes < 730_000, "{insertion_bytes}");
}

#[test]
fn many_scattered_changes_fit_beyond_one_block() {
    let mut document = Document::with_rows(600_000);
    document.change_rows(40_000);
    let new_bytes = document.commit_version();
    assert!(new_bytes < 40_000 * 22, "{new_bytes}");
    assert_eq!(document.get_chain_length(), 1);
}

#[test]
fn rewritten_file_is_stored_like_a_new_one() {
    for length in [10_000, 700_000, 12 << 20] {
        let mut document = Document::new(generate_bytes(3, length));
        document.bytes = generate_bytes(4, length);
        document.commit_version();
        assert_eq!(document.content, Document::new(document.bytes).content);
    }
}

#[test]
fn unchanged_file_keeps_its_root() {
    let mut document = Document::with_rows(1_000);
    document.append_rows(1);
    document.commit_version();
    let expected = document.content.clone();
    assert_eq!((document.commit_version(), document.content), (0, expected));
}

#[test]
fn missing_or_damaged_base_gives_a_whole_version() {
    for (row_count, is_missing) in [
        (1_000, true),
        (1_000, false),
        (40_000, true),
        (40_000, false),
    ] {
        let mut document = Document::with_rows(row_count);
        let layout = delta::Layout::load(&document.blocks, &document.content, document.size);
        let id = layout.unwrap().sources.chunks.last().unwrap().link.id;
        document.blocks.0.lock().remove(&id);
        if !is_missing {
            let damaged = gannet_core::block::VerifiedBlock::new(vec![0; 100]).unwrap();
            document.blocks.0.lock().insert(id, damaged);
        }
        document.append_rows(1);
        document.commit_version();
        assert_eq!(document.get_chain_length(), 0);
    }
}

#[test]
fn random_edits_round_trip_within_the_fetch_bound() {
    for seed in 0..12 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let draw_bytes = |rng: &mut ChaCha8Rng| {
            let max_length = 1 << rng.random_range(1..21);
            let length = rng.random_range(1..=max_length);
            match rng.random_range(0..3) {
                0 => generate_bytes(rng.random(), length),
                1 => generate_rows(rng, length / 40),
                _ => vec![0; length],
            }
        };
        let mut document = Document::with_rows(200 << (seed % 9));
        for _ in 0..25 {
            let bytes = &mut document.bytes;
            let start = rng.random_range(0..=bytes.len());
            let end =
                start + (rng.random_range(0..=bytes.len() - start) >> rng.random_range(0..12));
            match rng.random_range(0..5) {
                0 => bytes.extend(draw_bytes(rng)),
                1 => drop(bytes.drain(start..end)),
                2 => bytes[start..].rotate_left(end - start),
                3 => bytes.extend_from_within(start..end),
                _ => drop(bytes.splice(start..end, draw_bytes(rng))),
            }
            document.commit_version();
            let whole_bytes = Document::new(document.bytes.clone()).count_fetched_bytes();
            assert!(
                document.count_fetched_bytes() <= 2 * whole_bytes,
                "seed {seed}"
            );
        }
    }
}
