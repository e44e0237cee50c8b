//! Measures a catalog of 12.5 million packs in 40,000 repositories: 800 TB in packs of 64 MB.
//!
//! Usage: `cargo run --release -p gannet-pack --example measure_catalog -- DIRECTORY`

use std::{path::PathBuf, sync::Arc, time::Instant};

use gannet_core::RepositoryId;
use gannet_pack::{Catalog, MemoryStorage, PackBuilder, PackInfo, PackKind, PackStorage};
use rand::{RngExt, SeedableRng, rngs::StdRng};

const REPOSITORY_COUNT: usize = 40_000;
const PACKS_PER_REPOSITORY: usize = 313;
const COMMIT_COUNT: u64 = 2000;
const PACKS_PER_COMMIT: u64 = 8;

fn main() {
    let directory = PathBuf::from(std::env::args_os().nth(1).expect("expected a directory"));
    let directory = tempfile::tempdir_in(directory).unwrap();
    let (storage, mut rng) = (Arc::new(MemoryStorage::default()), StdRng::seed_from_u64(1));
    let open = |name| Catalog::new(storage.clone(), [1; 32], &directory.path().join(name)).unwrap();
    let mut ids = Vec::from_iter((0..REPOSITORY_COUNT).map(|_| RepositoryId(rng.random())));
    ids.sort();
    let catalog = open("first");
    // Only the catalog's own objects are kept.
    let add_packs = |ids: &mut dyn Iterator<Item = RepositoryId>| {
        let upload = |id| PackInfo {
            length: 64_000_000,
            trailer_length: 10_000,
            ..(catalog.upload(&PackBuilder::new(id, PackKind::Content))).unwrap()
        };
        let packs = Vec::from_iter(ids.map(upload));
        (storage.delete(&Vec::from_iter(packs.iter().map(PackInfo::format_key)))).unwrap();
        catalog.commit(&packs, &[]).unwrap();
    };
    for ids in ids.chunks(40) {
        add_packs(&mut ids.iter().flat_map(|id| [*id; PACKS_PER_REPOSITORY]));
        catalog.delete_dropped().unwrap();
    }
    let (start_time, start_count) = (Instant::now(), storage.get_write_count());
    for _ in 0..COMMIT_COUNT {
        add_packs(&mut (0..PACKS_PER_COMMIT).map(|_| ids[rng.random_range(0..ids.len())]));
    }
    let write_count = storage.get_write_count() - start_count;
    println!(
        "a commit of {PACKS_PER_COMMIT} packs: {:?}, {:.2} writes",
        start_time.elapsed() / COMMIT_COUNT as u32,
        write_count as f64 / COMMIT_COUNT as f64 - (PACKS_PER_COMMIT + 1) as f64
    );
    catalog.delete_dropped().unwrap();
    let objects = storage.get_objects();
    let byte_count: usize = objects.values().map(|content| content.len()).sum();
    let head_bytes = objects["catalog"].len();
    println!(
        "{byte_count} bytes in {} objects, {head_bytes} in the head",
        objects.len()
    );
    let (start_time, start_count) = (Instant::now(), storage.get_read_count());
    let pack_count = open("second").list_packs(&ids[12_345]).unwrap().len();
    println!(
        "a takeover and one repository's {pack_count} packs: {:?}, {} reads",
        start_time.elapsed(),
        storage.get_read_count() - start_count
    );
}
