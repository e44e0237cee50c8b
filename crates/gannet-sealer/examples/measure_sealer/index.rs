//! Fills the index with sealed blocks that have no bytes, and times real work beside them.

use std::{fs, path::Path, time::Instant};

use gannet_core::{
    BlockId, MemoryHistory, ReleasedRoot, RepositoryState,
    block::{Child, VerifiedBlock, compute_block_id},
};
use gannet_sealer::SealerOptions;
use gannet_store::{
    BlockStore, ReleasePlan, Store,
    blocks::sealed::{BUCKET_VOLUME, PackOrigin, SealedEntry, SealedPack},
};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

use crate::{compute_shares, create_block, get_repository, get_root, open_sealer, open_store};

const REPOSITORY_COUNT: usize = 40_000;
const BLOCK_BYTES: u64 = 256 << 10;
const BLOCKS_PER_PACK: u64 = 256;
/// Each repository grows in this many steps, which fragments the index as years of sealing do.
const PASS_COUNT: u64 = 6;
const LOOKUP_COUNT: u64 = 200_000;

pub fn measure_index(directory: &Path, entry_count: u64) {
    let shares = compute_shares(REPOSITORY_COUNT, 1.0).into_iter();
    let pass_counts = Vec::from_iter(
        shares.map(|share| (share * (entry_count / PASS_COUNT) as f64).ceil() as u64),
    );
    let (store, start) = (open_store(directory), Instant::now());
    for pass in 0..PASS_COUNT {
        for (rank, count) in pass_counts.iter().enumerate() {
            add_entries(&store, rank, pass * count, *count);
        }
    }
    let (usage, seconds) = (store.get_usage().unwrap(), start.elapsed().as_secs_f64());
    drop(store);
    let index_bytes = fs::metadata(directory.join("blocks.sqlite")).unwrap().len();
    println!(
        "{} entries for {:.1} TB: {:.0} entries a second, {:.1} bytes each",
        usage.block_count,
        usage.byte_count as f64 / 1e12,
        usage.block_count as f64 / seconds,
        index_bytes as f64 / usage.block_count as f64
    );
    // This resets the peak of the resident memory, where the system can.
    drop(fs::write("/proc/self/clear_refs", "5"));
    let store = time_step("open the store", || open_store(directory));
    let (sealer, bucket) = time_step("open the sealer", || {
        open_sealer(&store, SealerOptions::default())
    });
    time_step("look for due repositories", || sealer.get_status().unwrap());
    let mut rng = SmallRng::seed_from_u64(1);
    time_step(&format!("look up {LOOKUP_COUNT} blocks"), || {
        for _ in 0..LOOKUP_COUNT {
            let rank = (REPOSITORY_COUNT as f64).powf(rng.random()) as usize - 1;
            let id = get_block_id(rank, rng.random_range(0..pass_counts[rank] * PASS_COUNT));
            assert!(store.has_block(&get_repository(rank), &id).unwrap());
        }
    });

    let repository = get_repository(0);
    let history = Store::open(&directory.join("empty-history")).unwrap();
    store.register_roots(&history, &repository, None).unwrap();
    let photographs = Vec::from_iter((0..96).map(|_| create_photograph(&mut rng)));
    for blocks in &photographs {
        store.put_blocks(&repository, blocks).unwrap();
        store.add_roots(&repository, &[get_root(blocks)]).unwrap();
    }
    time_step("seal 277 MB in the largest repository", || {
        sealer.flush().unwrap()
    });
    let purge = ReleasedRoot {
        is_approved: true,
        is_purged: true,
    };
    let plan = ReleasePlan {
        history: &MemoryHistory::default(),
        state: &RepositoryState::new(repository),
        releases: Some(&[]),
        roots: [(get_root(&photographs[30]).id, purge)].into(),
        protected_roots: Vec::new(),
    };
    let counts = (bucket.get_read_count(), bucket.get_write_count());
    time_step("erase one file of it", || {
        assert!(store.apply_releases(&plan, &|| true).unwrap() > 0);
        sealer.flush().unwrap();
    });
    let counts = (
        bucket.get_read_count() - counts.0,
        bucket.get_write_count() - counts.1,
    );
    println!(
        "the erasure made {} reads and {} writes",
        counts.0, counts.1
    );
}

fn get_block_id(rank: usize, index: u64) -> BlockId {
    compute_block_id(&[(rank as u64).to_le_bytes(), index.to_le_bytes()].concat())
}

/// Indexes `count` blocks as a rebuild does.
fn add_entries(store: &BlockStore, rank: usize, first_index: u64, count: u64) {
    let (repository, end) = (get_repository(rank), first_index + count);
    let describe_pack = |start: u64| {
        let entries = (start..end.min(start + BLOCKS_PER_PACK)).map(|index| {
            SealedEntry::for_data_block(
                get_block_id(rank, index),
                (index - start) * BLOCK_BYTES,
                BLOCK_BYTES,
            )
        });
        let pack = SealedPack {
            repository,
            volume: BUCKET_VOLUME,
            object: 1 << 58 | start,
            length: BLOCKS_PER_PACK * BLOCK_BYTES,
            tail_offset: BLOCKS_PER_PACK * BLOCK_BYTES,
            ..SealedPack::default()
        };
        (pack, Vec::from_iter(entries))
    };
    let mut packs = Vec::from_iter(
        (first_index..end)
            .step_by(BLOCKS_PER_PACK as usize)
            .map(describe_pack),
    );
    store
        .begin_sealed_packs(packs.iter_mut().map(|(pack, _)| pack))
        .unwrap();
    store
        .commit_sealed_packs(&repository, &packs, PackOrigin::Loaded, &|| ())
        .unwrap();
}

fn create_photograph(rng: &mut SmallRng) -> Vec<VerifiedBlock> {
    let mut blocks = Vec::from_iter((0..11).map(|_| create_block(rng, &[], BLOCK_BYTES as usize)));
    let children = Vec::from_iter(blocks.iter().map(|block| Child {
        id: block.get_id(),
        tree_bytes: block.as_bytes().len() as u64,
    }));
    blocks.push(create_block(rng, &children, 800));
    blocks
}

fn time_step<T>(name: &str, step: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let value = step();
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
    println!(
        "{name}: {:.1?}, peak memory {}",
        start.elapsed(),
        peak.unwrap_or("unknown").trim()
    );
    value
}
