//! Writes the batches of a saturated relay to its volumes, without the network, and then seals them.

use std::{path::Path, time::Instant};

use gannet_core::transfer::{BlockStorage, TransferBatch};
use gannet_sealer::{Sealer, SealerOptions};
use rand::{SeedableRng, rngs::SmallRng};

use crate::{create_block, get_repository, open_store_with};

const BLOCK_BYTES: usize = 256 << 10;
/// What a relay collects during one write.
const BLOCKS_PER_VOLUME: usize = 128;
const BATCH_COUNT: usize = 8;

pub fn measure_ingest(directory: &Path, volume_count: usize) {
    let volumes = (1..=volume_count).map(|number| directory.join(format!("volume-{number}")));
    let (store, mut rng) = (
        open_store_with(directory, volumes.collect()),
        SmallRng::seed_from_u64(1),
    );
    let blocks = Vec::from_iter(
        (0..BLOCKS_PER_VOLUME * volume_count).map(|_| create_block(&mut rng, &[], BLOCK_BYTES)),
    );
    let report_rate = |name, start: Instant| {
        let megabytes = store.get_usage().unwrap().byte_count as f64 / 1e6;
        println!(
            "{name}: {megabytes:.0} MB at {:.0} MB/s",
            megabytes / start.elapsed().as_secs_f64()
        );
    };
    let start = Instant::now();
    for rank in 0..BATCH_COUNT {
        let batch = TransferBatch {
            blocks: Vec::from_iter(
                blocks
                    .iter()
                    .map(|block| (get_repository(rank), block.clone())),
            ),
            ..TransferBatch::default()
        };
        store.write_batch(&batch).unwrap();
    }
    report_rate("ingest", start);
    let (sealer, start) = (
        Sealer::open(store.clone(), SealerOptions::default()).unwrap(),
        Instant::now(),
    );
    sealer.flush().unwrap();
    report_rate("sealing", start);
}
