//! The block store: a large stream, and a large index.

use std::{
    path::Path,
    sync::atomic::{AtomicU64, Ordering},
};

use gannet_core::{RepositoryId, block::VerifiedBlock};
use gannet_store::{BlockStore, BlockStoreOptions};
use rand::RngExt;

use crate::{common::create_blocks, probe::*};

/// The blocks of one commit while loading. Consecutive commits go to different repositories.
const COMMIT_BLOCKS: u64 = 1000;

pub fn run(phase: &str, directory: &Path, count: Option<usize>) {
    let mut store = None;
    let mut held_count = 0;
    measure("open", || {
        let opened =
            store.insert(BlockStore::open(directory, BlockStoreOptions::default()).unwrap());
        held_count = opened.get_usage().unwrap().block_count;
        format!("{held_count} blocks")
    });
    let store = store.unwrap();
    let loaded_count = count.unwrap_or(30_000_000) as u64;
    let put_numbered = |repository: &RepositoryId, first: u64, count: u64| {
        let blocks: Vec<_> = (first..first + count).map(create_numbered).collect();
        store.put_blocks(repository, &blocks).unwrap();
        0
    };
    let ingest = |thread_count, commit_count, commit_blocks| {
        run_timed(thread_count, commit_count, |rng| {
            put_numbered(
                &get_repository(rng.random()),
                rng.random_range(1 << 40..1 << 60),
                commit_blocks,
            )
        })
    };
    let next_number = AtomicU64::new(0);
    let stream = if phase == "stream" {
        create_blocks(rand::random(), 16_000, 250_000)
    } else {
        Vec::new()
    };
    measure(phase, || match phase {
        "load" => run_timed(2, (loaded_count / COMMIT_BLOCKS) as usize, |_| {
            let first = next_number.fetch_add(COMMIT_BLOCKS, Ordering::Relaxed);
            put_numbered(&get_repository(first), first, COMMIT_BLOCKS)
        }),
        "lookup" | "lookup-8" | "read" => {
            run_timed(if phase == "lookup-8" { 8 } else { 1 }, 8000, |rng| {
                let number = rng.random_range(0..loaded_count);
                let (repository, id) = (get_repository(number), create_numbered(number).get_id());
                assert!(if phase == "read" {
                    store.read_block(&repository, &id).unwrap().is_some()
                } else {
                    store.has_block(&repository, &id).unwrap()
                });
                0
            })
        }
        "ingest-16" => ingest(1, 500, 16),
        "ingest-256" => ingest(1, 100, 256),
        "ingest-16x8" => ingest(8, 2000, 16),
        "stream" => run_timed(1, 1, |_| {
            store.put_blocks(&RepositoryId::ZERO, &stream).unwrap();
            4_000_000_000
        }),
        _ => panic!("unknown phase {phase}"),
    });
    if phase == "stream" {
        std::fs::remove_dir_all(directory.join("packs")).unwrap();
        let mut file = tempfile::tempfile_in(directory).unwrap();
        measure("plain write and fsync", || {
            stream
                .iter()
                .for_each(|block| std::io::Write::write_all(&mut file, block.as_bytes()).unwrap());
            file.sync_data().unwrap();
            String::new()
        });
    }
    // Leaves the files as a SIGKILL would.
    std::process::exit(0);
}

/// Returns the repository of the block `number`.
fn get_repository(number: u64) -> RepositoryId {
    RepositoryId(
        create_numbered(number / COMMIT_BLOCKS % REPOSITORY_COUNT as u64)
            .get_id()
            .0,
    )
}

/// Returns a tiny block, so that the index reaches its full size on a small disk.
fn create_numbered(number: u64) -> VerifiedBlock {
    VerifiedBlock::new(number.to_be_bytes().to_vec()).unwrap()
}
