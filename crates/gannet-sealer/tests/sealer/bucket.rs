//! Requests, the cache, and the faults of a bucket.

use std::{collections::BTreeMap, fs, slice};

use gannet_core::{RepositoryId, transfer::BlockRead};
use gannet_sealer::SealError;
use gannet_testing::{copy_directory, list_files, wait_until};

use crate::fixture::*;

/// Returns a site with `files` in its bucket, in one pack.
fn seal_files(files: &[File]) -> (Site, Content) {
    let mut site = Site::new(true);
    site.pack_bytes = 256 << 20;
    let content = site.open();
    content.put_files(files).unwrap();
    content.sealer.flush().unwrap();
    (site, content)
}

fn find_pack_key(site: &Site) -> String {
    let objects = site.get_bucket().get_objects().into_iter();
    objects.max_by_key(|(_, object)| object.len()).unwrap().0
}

#[test]
fn cold_file_takes_one_request_although_its_upload_was_interleaved_and_then_none() {
    let files = Vec::from_iter((0..4).map(|seed| File::generate(seed, 11, 250_000)));
    let (site, content) = seal_files(&files);
    let read_count = site.get_bucket().get_read_count();
    for _ in 0..2 {
        content.assert_served(&files[2..3]);
        assert_eq!(site.get_bucket().get_read_count(), read_count + 1);
    }
    assert!(content.sealer.get_status().unwrap().cache_bytes <= 4 << 20);
}

#[test]
fn repositories_share_one_write_of_the_catalog() {
    let (site, content) = seal_files(&[]);
    let files = Vec::from_iter((0..50).map(|index| File {
        repository: RepositoryId([index; 32]),
        ..File::generate(index.into(), 2, 1000)
    }));
    content.put_files(&files).unwrap();
    let write_count = site.get_bucket().get_write_count();
    content.sealer.flush().unwrap();
    assert_eq!(site.get_bucket().get_write_count(), write_count + 51);
}

#[test]
fn walks_of_trees_and_erasure_make_no_request() {
    let files = generate_files(0..10);
    let (site, content) = seal_files(&files);
    site.get_bucket().set_available(false);
    assert_eq!(content.store.recheck_roots(&REPOSITORY).unwrap(), 0);
    content.purge_files(&files[..1], &files[1..]).unwrap();
    assert!(content.sealer.flush().is_err());
    site.get_bucket().set_available(true);
    content.sealer.flush().unwrap();
    content.assert_sealed(&files[1..]);
}

#[test]
fn outage_and_emptied_bucket_delay_a_read_and_lose_nothing() {
    let files = generate_files(0..2);
    for is_emptied in [false, true] {
        let (site, content) = seal_files(&files);
        let (bucket, id) = (site.get_bucket(), files[0].blocks[1].get_id());
        let objects = bucket.get_objects();
        match is_emptied {
            true => bucket.set_objects(BTreeMap::new()),
            false => bucket.set_available(false),
        }
        wait_until("a read has failed", || {
            let read = content.sealer.try_read_block(&REPOSITORY, &id, &[]);
            assert!(matches!(read, Ok(BlockRead::Pending(_))));
            content.sealer.get_status().unwrap().error.is_some()
        });
        assert!(content.sealer.read_block(&REPOSITORY, &id).is_err());
        assert!(content.sealer.audit_bucket().is_err());
        assert!(content.has_block(id));
        bucket.set_objects(objects);
        bucket.set_available(true);
        content.assert_sealed(&files);
        assert_eq!(content.store.get_damaged_block_count(), 0);
    }
}

#[test]
fn missing_pack_is_a_loss_until_it_returns() {
    let files = generate_files(0..2);
    for is_read in [false, true] {
        let (site, content) = seal_files(&files);
        let objects = site.get_bucket().get_objects();
        let mut others = objects.clone();
        others.remove(&find_pack_key(&site));
        site.get_bucket().set_objects(others);
        match is_read {
            true => assert_eq!(content.serve_file(&files[0])[1], None),
            false => content.sealer.audit_bucket().unwrap(),
        }
        assert_eq!(
            content.store.list_damaged_roots(&REPOSITORY).unwrap().len(),
            2
        );
        assert_eq!(content.store.get_usage().unwrap().byte_count, 0);
        content.sealer.flush().unwrap();
        site.get_bucket().set_objects(objects);
        content.sealer.audit_bucket().unwrap();
        content.assert_sealed(&files);
    }
}

#[test]
fn damaged_block_is_lost_alone_and_its_pack_is_rewritten_after_the_refill() {
    let files = generate_files(0..2);
    let (site, content) = seal_files(&files);
    let (key, mut objects) = (find_pack_key(&site), site.get_bucket().get_objects());
    let mut bytes = objects[&key].to_vec();
    bytes[7000] ^= 1;
    objects.insert(key.clone(), bytes.into());
    site.get_bucket().set_objects(objects);
    let absent = content
        .serve_file(&files[0])
        .into_iter()
        .map(|block| block.is_none());
    assert!(absent.eq([false, false, true, false, false, false, false]));
    assert_eq!(
        content.store.list_damaged_roots(&REPOSITORY).unwrap(),
        [files[0].get_root().id]
    );
    content.put_files(&files[..1]).unwrap();
    content.sealer.flush().unwrap();
    content.assert_sealed(&files);
    assert!(!site.get_bucket().get_objects().contains_key(&key));
}

#[test]
fn truncated_pack_serves_the_blocks_that_it_has_and_is_rewritten() {
    let files = generate_files(0..2);
    for (missing_bytes, absent_count) in [(10, 0), (8000, 4)] {
        let (site, content) = seal_files(&files);
        let (key, mut objects) = (find_pack_key(&site), site.get_bucket().get_objects());
        let length = objects[&key].len() - missing_bytes;
        objects.get_mut(&key).unwrap().truncate(length);
        site.get_bucket().set_objects(objects);
        // The first read finds the damage, after it has served a manifest from the index.
        content.serve_file(&files[0]);
        let blocks = files.iter().flat_map(|file| content.serve_file(file));
        assert_eq!(blocks.filter(Option::is_none).count(), absent_count);
        assert!(site.get_bucket().get_read_count() < 200);
        content.put_files(&files).unwrap();
        content.assert_served(&files);
        content.sealer.flush().unwrap();
        content.assert_sealed(&files);
        assert!(!site.get_bucket().get_objects().contains_key(&key));
    }
}

#[test]
fn damaged_cache_is_fetched_again() {
    let files = generate_files(0..2);
    let (site, content) = seal_files(&files);
    content.assert_served(&files);
    for path in list_files(&site.get_path("data/pack-cache")) {
        fs::write(path, [0; 100]).unwrap();
    }
    content.assert_sealed(&files);
    assert_eq!(content.store.get_damaged_block_count(), 0);
}

#[test]
fn audit_downloads_no_pack() {
    let (site, content) = seal_files(&generate_files(0..2));
    let (key, mut objects) = (find_pack_key(&site), site.get_bucket().get_objects());
    objects.insert(key.clone(), vec![0; objects[&key].len()].into());
    site.get_bucket().set_objects(objects);
    content.sealer.audit_bucket().unwrap();
    assert_eq!(content.sealer.scrub_packs(u64::MAX).unwrap(), (0, true));
    assert_eq!(content.store.get_damaged_block_count(), 0);
}

#[test]
fn packs_move_from_the_volumes_to_a_new_bucket_which_is_then_required() {
    let (mut site, files) = (Site::new(false), generate_files(0..10));
    let content = site.open();
    content.put_files(&files).unwrap();
    content.sealer.flush().unwrap();
    drop(content);
    site.bucket = Some(Default::default());
    let content = site.open();
    assert!(content.sealer.get_status().unwrap().unuploaded_bytes > 300_000);
    while content.sealer.seal_due_blocks(0).unwrap() {}
    assert_eq!(content.sealer.get_status().unwrap().unuploaded_bytes, 0);
    assert_eq!(list_files(&site.get_path("data/packs/sealed")).len(), 0);
    content.assert_sealed(&files);
    drop(content);
    site.bucket = None;
    assert!(matches!(site.try_open(), Err(SealError::BucketMissing)));
}

#[test]
fn data_directory_from_before_a_merge_and_a_purge_follows_the_bucket() {
    let (site, files) = (Site::new(true), generate_files(0..6));
    let content = site.open();
    content.put_files(&files[..3]).unwrap();
    content.sealer.flush().unwrap();
    drop(content);
    copy_directory(&site.get_path("data"), &site.get_path("backup"));
    let content = site.open();
    content.put_files(&files[3..]).unwrap();
    content.purge_files(&files[..1], &files[1..]).unwrap();
    content.sealer.flush().unwrap();
    drop(content);
    fs::remove_dir_all(site.get_path("data")).unwrap();
    fs::rename(site.get_path("backup"), site.get_path("data")).unwrap();
    let content = site.open();
    content.sealer.flush().unwrap();
    content.assert_sealed(&files[1..]);
}

/// Each request of sealing, merging and purging fails in turn, and every later one. Then the relay
/// continues, restarts, or loses its machine.
#[test]
fn failure_of_any_request_loses_nothing_and_keeps_nothing_purged() {
    let files = Vec::from_iter((0..12).map(|seed| File::generate(seed, 2, 1000)));
    let (purged, kept) = (&files[0], &files[1..]);
    let is_in_bucket = |site: &Site, file: &File| {
        file.is_in_any(&Vec::from_iter(
            site.get_bucket().get_objects().into_values(),
        ))
    };
    for case_index in 0.. {
        let (request_count, applies_failed_write) = (case_index / 6, case_index % 2 == 1);
        let site = Site::new(true);
        let mut content = site.open();
        for file in files[..8].chunks(1) {
            content.put_files(file).unwrap();
            content.sealer.flush().unwrap();
        }
        content.put_files(&files[8..]).unwrap();
        site.get_bucket()
            .fail_after(request_count, applies_failed_write);
        let merged = content.sealer.flush();
        content.purge_files(slice::from_ref(purged), kept).unwrap();
        let result = merged.and(content.sealer.flush());
        site.get_bucket().set_available(true);
        if case_index / 2 % 3 > 0 {
            let is_spooled = content.sealer.get_status().unwrap().spool_bytes > 0;
            drop(content);
            if case_index / 2 % 3 == 2 {
                site.lose_index();
            }
            content = site.open();
            if case_index / 2 % 3 == 2 {
                content.assert_served(&kept[..if is_spooled { 7 } else { kept.len() }]);
                content.put_files(kept).unwrap();
                content.purge_files(slice::from_ref(purged), kept).unwrap();
            } else if applies_failed_write
                && !content.store.list_due_registrations().unwrap().is_empty()
            {
                // An unrecorded write of the catalog starts a rebuild, which applies the releases again.
                content.purge_files(slice::from_ref(purged), kept).unwrap();
            }
        }
        content.sealer.flush().unwrap();
        content.assert_sealed(kept);
        assert!(!is_in_bucket(&site, purged), "case {case_index}");
        if result.is_ok() {
            assert!(request_count > 20);
            return;
        }
    }
}
