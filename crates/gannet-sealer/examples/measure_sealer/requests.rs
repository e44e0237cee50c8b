//! Counts the writes to a bucket for the customer's daily load, with every length divided by [`SCALE`].

use std::{path::Path, time::Duration};

use gannet_core::transfer::{BlockStorage, TransferBatch};
use gannet_sealer::{DEFAULT_PACK_BYTES, SealerOptions};
use rand::{RngExt, SeedableRng, distr::weighted::WeightedIndex, rngs::SmallRng};

use crate::{compute_shares, create_block, get_repository, get_root, open_sealer, open_store};

const SCALE: u64 = 4096;
const REPOSITORY_COUNT: usize = 4000;
/// 14,000 devices add 6 MB a day each, in versions of 1.33 MB on average.
const VERSIONS_PER_MINUTE: usize = 44;
/// The first days are not counted, since no pack is merged in them.
const WARM_UP_DAYS: u64 = 10;
const MEASURED_DAYS: u64 = 16;

pub fn count_requests(directory: &Path, exponent: f64, seal_after_hours: u64) {
    let (store, mut rng) = (open_store(directory), SmallRng::seed_from_u64(1));
    let options = SealerOptions {
        pack_bytes: DEFAULT_PACK_BYTES / SCALE,
        max_spool_age: Duration::from_secs(seal_after_hours * 3600),
        ..SealerOptions::default()
    };
    let (sealer, bucket) = open_sealer(&store, options);
    let ranks = WeightedIndex::new(compute_shares(REPOSITORY_COUNT, exponent)).unwrap();
    let read_counts = || {
        let byte_count = store.get_usage().unwrap().byte_count;
        [
            bucket.get_write_count(),
            bucket.get_read_count(),
            byte_count * SCALE,
        ]
        .map(|count| count as f64)
    };
    let (mut start, mut unuploaded_bytes) = (read_counts(), Vec::new());
    for minute in 0..(WARM_UP_DAYS + MEASURED_DAYS) * 1440 {
        if minute == WARM_UP_DAYS * 1440 {
            start = read_counts();
        }
        let mut batch = TransferBatch::default();
        for _ in 0..VERSIONS_PER_MINUTE {
            let byte_count = match rng.random_range(0..1000) {
                0..3 => 130_000_000,
                3..350 => 2_700_000,
                // The least length that gives distinct blocks.
                _ => 5 * SCALE,
            };
            let block = create_block(&mut rng, &[], (byte_count / SCALE) as usize);
            let repository = get_repository(rng.sample(&ranks));
            batch
                .roots
                .push((repository, get_root(std::slice::from_ref(&block))));
            batch.blocks.push((repository, block));
        }
        store.write_batch(&batch).unwrap();
        // A prime, so that the samples fall at every time between two copies.
        if minute >= WARM_UP_DAYS * 1440 && minute % 61 == 0 {
            unuploaded_bytes.push(sealer.get_status().unwrap().unuploaded_bytes * SCALE);
        }
        sealer.seal_due_blocks(minute * 60).unwrap();
    }
    let end = read_counts();
    let [write_count, read_count, byte_count] = [0, 1, 2].map(|index| end[index] - start[index]);
    let (gigabytes, spool_bytes) = (
        byte_count / 1e9,
        sealer.get_status().unwrap().spool_bytes * SCALE,
    );
    println!(
        "{:.0} GB a day; per GB {:.1} writes and {:.1} reads; {} objects; spool {:.0} GB, of which the bucket lacks {:.2} on average",
        gigabytes / MEASURED_DAYS as f64,
        write_count / gigabytes,
        read_count / gigabytes,
        bucket.get_objects().len(),
        spool_bytes as f64 / 1e9,
        unuploaded_bytes.iter().sum::<u64>() as f64 / unuploaded_bytes.len() as f64 / 1e9,
    );
}
