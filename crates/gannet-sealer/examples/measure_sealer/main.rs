//! Measures sealed content at scale. `docs/specification/sealed-packs.md` has the commands and the results.

mod index;
mod ingest;
mod requests;

use std::{
    env,
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Arc,
};

use gannet_core::{
    RepositoryId,
    block::{Child, VerifiedBlock, compute_block_id, write_header},
    transfer::Root,
};
use gannet_pack::{Catalog, MemoryStorage};
use gannet_sealer::{Sealer, SealerOptions};
use gannet_store::{BlockStore, BlockStoreOptions};
use rand::{Rng, rngs::SmallRng};

const USAGE: &str = "usage: measure_sealer index DIRECTORY ENTRY_COUNT
       measure_sealer ingest DIRECTORY VOLUME_COUNT
       measure_sealer requests DIRECTORY ZIPF_EXPONENT SEAL_AFTER_HOURS";

fn main() -> ExitCode {
    let arguments = Vec::from_iter(env::args().skip(1));
    let numbers = arguments.iter().skip(2).map(|text| text.parse::<f64>());
    let numbers: Vec<_> = numbers.collect::<Result<_, _>>().unwrap_or_default();
    match (arguments.first().map(String::as_str), &numbers[..]) {
        (Some("index"), [count]) => index::measure_index(arguments[1].as_ref(), *count as u64),
        (Some("ingest"), [count]) => ingest::measure_ingest(arguments[1].as_ref(), *count as usize),
        (Some("requests"), [exponent, hours]) => {
            requests::count_requests(arguments[1].as_ref(), *exponent, *hours as u64)
        }
        _ => {
            eprintln!("{USAGE}");
            return ExitCode::from(2);
        }
    }
    ExitCode::SUCCESS
}

fn open_store(directory: &Path) -> BlockStore {
    open_store_with(directory, Vec::new())
}

fn open_store_with(directory: &Path, volumes: Vec<PathBuf>) -> BlockStore {
    let options = BlockStoreOptions {
        volumes,
        is_exclusive: true,
        is_spool: true,
        ..BlockStoreOptions::default()
    };
    BlockStore::open(directory, options).unwrap()
}

/// Opens a sealer with a new bucket in memory.
fn open_sealer(store: &BlockStore, options: SealerOptions) -> (Sealer, Arc<MemoryStorage>) {
    let (bucket, path) = (
        Arc::<MemoryStorage>::default(),
        store.get_directory().join("catalog"),
    );
    let catalog = Catalog::new(bucket.clone(), [0; 32], &path).unwrap();
    catalog
        .connect()
        .and_then(|()| catalog.finish_rebuild())
        .unwrap();
    let catalog = Some(Arc::new(catalog));
    let sealer = Sealer::open(store.clone(), SealerOptions { catalog, ..options });
    (sealer.unwrap(), bucket)
}

fn get_repository(rank: usize) -> RepositoryId {
    RepositoryId(compute_block_id(&rank.to_le_bytes()).0)
}

/// Returns the shares of `count` repositories by rank.
fn compute_shares(count: usize, exponent: f64) -> Vec<f64> {
    let weights = Vec::from_iter((1..=count).map(|rank| (rank as f64).powf(-exponent)));
    let total: f64 = weights.iter().sum();
    Vec::from_iter(weights.iter().map(|weight| weight / total))
}

fn create_block(rng: &mut SmallRng, children: &[Child], payload_bytes: usize) -> VerifiedBlock {
    let mut bytes = Vec::new();
    write_header(&mut bytes, (!children.is_empty()).into(), children);
    let start = bytes.len();
    bytes.resize(start + payload_bytes, 0);
    rng.fill_bytes(&mut bytes[start..]);
    VerifiedBlock::new(bytes).unwrap()
}

/// Returns the root of a file whose last block is its top one.
fn get_root(blocks: &[VerifiedBlock]) -> Root {
    Root {
        id: blocks[blocks.len() - 1].get_id(),
        tree_bytes: blocks
            .iter()
            .map(|block| block.as_bytes().len() as u64)
            .sum(),
        block_count: blocks.len() as u64,
    }
}
