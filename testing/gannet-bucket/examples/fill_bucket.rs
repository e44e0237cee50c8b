//! Makes a stopped relay's bucket look large to a rebuild of one repository. `journal/object-storage.md` has the results.
//!
//! Usage, with the relay's `AWS_` variables:
//! `fill_bucket URL IDENTITY_FILE REPOSITORY_ID OWN_PACK_COUNT TOTAL_TERABYTES`
//!
//! A pack stands for 64 MB, and has its 256 entries with one byte each. The repository's shard of the catalog gets
//! its share of the total, as rows without objects. The first shards get 20,000 objects, which keep the background
//! workers busy. The spool's copies are those of four days, for a total that took 1,000 days.

use std::{env, sync::Arc, thread};

use gannet_core::{RepositoryId, block::VerifiedBlock, codec::Writer};
use gannet_pack::{Catalog, MemoryStorage, PackBuilder, PackKind, PackStorage};
use gannet_relay::RelayIdentity;
use gannet_s3::S3Storage;
use rand::{RngExt, SeedableRng, rngs::StdRng};

const PACKS_PER_TERABYTE: f64 = 15_625.0;
const PACKS_PER_REPOSITORY: usize = 313;
const BUSY_SHARD_COUNT: u8 = 16;
const UPLOAD_THREAD_COUNT: usize = 256;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(env::args().skip(1));
    let [url, identity_path, repository, own_count, terabytes] = &arguments[..] else {
        return Err("expected 5 arguments".into());
    };
    let (repository, own_count): (RepositoryId, usize) = (repository.parse()?, own_count.parse()?);
    let total_count = (terabytes.parse::<f64>()? * PACKS_PER_TERABYTE) as usize;
    if repository.0[0] < 2 * BUSY_SHARD_COUNT {
        return Err(
            "the background workers would reach this repository's shard; use another".into(),
        );
    }
    let bucket = S3Storage::new(&url.parse()?, env::vars())?;
    let (memory, directory) = (Arc::new(MemoryStorage::default()), tempfile::tempdir()?);
    for object in bucket.list("")? {
        memory.put(&object.key, vec![bucket.get(&object.key)?.0])?;
    }
    let secret = RelayIdentity::load_or_create(identity_path.as_ref())?.derive_pack_key();
    let catalog = Catalog::new(memory.clone(), secret, &directory.path().join("state"))?;
    let mut rng = StdRng::seed_from_u64(total_count as u64);
    let draw_id = |rng: &mut StdRng, shard| {
        let mut id = RepositoryId(rng.random());
        id.0[0] = shard;
        id
    };
    let add_packs = |rng: &mut StdRng, id, count, has_objects: bool| {
        let upload = |_| catalog.upload(&build_content(rng, id, if has_objects { 255 } else { 0 }));
        let packs = (0..count).map(upload).collect::<Result<Vec<_>, _>>()?;
        let absent = packs.iter().filter(|_| !has_objects);
        memory.delete(&Vec::from_iter(absent.map(|pack| pack.format_key())))?;
        catalog
            .commit(&packs, &[])
            .and_then(|()| catalog.delete_dropped())
    };
    add_packs(&mut rng, repository, own_count, true)?;
    for index in 0..(total_count / PACKS_PER_REPOSITORY).min(64) {
        let id = draw_id(&mut rng, index as u8 % BUSY_SHARD_COUNT);
        add_packs(&mut rng, id, PACKS_PER_REPOSITORY, true)?;
    }
    for _ in 0..total_count / 256 / PACKS_PER_REPOSITORY {
        let id = draw_id(&mut rng, repository.0[0]);
        add_packs(&mut rng, id, PACKS_PER_REPOSITORY, false)?;
    }
    let ids =
        Vec::from_iter((0..total_count / PACKS_PER_REPOSITORY).map(|_| draw_id(&mut rng, 255)));
    let mut owner = RepositoryId::ZERO;
    owner.0[31] = 2;
    // Each stands for 256 MB: 10 blocks of each of 100 repositories.
    for _ in 0..total_count / 1000 {
        let (mut builder, mut metadata) =
            (PackBuilder::new(owner, PackKind::SpoolCopy), Vec::new());
        for _ in 0..100 {
            metadata.write_raw(&ids[rng.random_range(0..ids.len())].0);
            metadata.write_varint(10);
            (0..10).for_each(|_| _ = builder.add_entry(rng.random(), vec![0].into()));
        }
        builder.set_metadata(metadata);
        catalog.commit(&[catalog.upload(&builder)?], &[])?;
    }
    catalog.delete_dropped()?;

    let objects = Vec::from_iter(memory.get_objects());
    thread::scope(|scope| {
        for part in objects.chunks(objects.len().div_ceil(UPLOAD_THREAD_COUNT)) {
            let upload =
                |(key, content): &(String, _)| bucket.put(key, vec![Clone::clone(content)]);
            scope.spawn(move || {
                part.iter()
                    .try_for_each(upload)
                    .expect("an upload succeeds")
            });
        }
    });
    println!("{} objects", objects.len());
    Ok(())
}

/// Returns a pack with `data_count` entries that are never read, and one in its tail, which is.
fn build_content(rng: &mut StdRng, repository: RepositoryId, data_count: usize) -> PackBuilder {
    let mut builder = PackBuilder::new(repository, PackKind::Content);
    (0..data_count).for_each(|_| _ = builder.add_entry(rng.random(), vec![0].into()));
    builder.set_metadata(builder.get_data_length().to_le_bytes().to_vec());
    let block = VerifiedBlock::new([&[0], &rng.random::<[u8; 32]>()[..]].concat());
    let block = block.expect("a data block starts with 0");
    builder.add_entry(block.get_id().0, block.into_bytes());
    builder
}
