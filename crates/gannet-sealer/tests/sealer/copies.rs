//! The spool's copies in the bucket.

use std::{fs, slice};

use gannet_core::RepositoryId;
use gannet_testing::list_files;

use crate::fixture::*;

fn generate_small_files(repository: u8, seeds: std::ops::Range<u64>) -> Vec<File> {
    Vec::from_iter(seeds.map(|seed| File {
        repository: RepositoryId([repository; 32]),
        ..File::generate(seed, 2, 1000)
    }))
}

fn count_objects_with(site: &Site, file: &File) -> usize {
    let objects = site.get_bucket().get_objects().into_values();
    objects
        .filter(|object| file.is_in_any(slice::from_ref(object)))
        .count()
}

#[test]
fn all_repositories_share_two_writes_every_five_minutes_until_they_are_sealed() {
    let site = Site::new(true);
    let (content, mut files) = (site.open(), Vec::new());
    let get_unuploaded_bytes = || content.sealer.get_status().unwrap().unuploaded_bytes;
    content.sealer.seal_due_blocks(0).unwrap();
    for round in 1..4 {
        let create_files = |index: u8| {
            let seed = 100 * round + u64::from(index);
            generate_small_files(index, seed..seed + 1)
        };
        let new_files = Vec::from_iter((1..50).flat_map(create_files));
        content.put_files(&new_files).unwrap();
        let write_count = site.get_bucket().get_write_count();
        content.sealer.seal_due_blocks(300 * round - 1).unwrap();
        assert!((98_000..110_000).contains(&get_unuploaded_bytes()));
        content.sealer.seal_due_blocks(300 * round).unwrap();
        assert_eq!(get_unuploaded_bytes(), 0);
        assert_eq!(site.get_bucket().get_write_count(), write_count + 2);
        files.extend(new_files);
    }
    drop(content);
    site.lose_index();
    let content = site.open();
    content.assert_served(&files);
    content.sealer.seal_due_blocks(1200).unwrap();
    assert_eq!(count_objects_with(&site, &files[0]), 1);
    content.sealer.flush().unwrap();
    content.assert_sealed(&files);
    assert_eq!(site.get_bucket().get_objects().len(), 50);
}

#[test]
fn backlog_is_copied_in_several_rounds() {
    let mut site = Site::new(true);
    site.pack_bytes = 2500;
    let create_files = |index: u8| generate_small_files(index, index.into()..u64::from(index) + 1);
    let (content, files) = (site.open(), Vec::from_iter((1..50).flat_map(create_files)));
    content.put_files(&files).unwrap();
    assert!(content.sealer.seal_due_blocks(0).unwrap());
    while content.sealer.seal_due_blocks(0).unwrap() {}
    drop(content);
    site.lose_index();
    site.open().assert_served(&files);
}

#[test]
fn lost_spool_is_restored_from_its_copies_and_a_lost_copy_from_the_spool() {
    let (site, files) = (Site::new(true), generate_small_files(1, 0..4));
    let content = site.open();
    content.put_files(&files).unwrap();
    content.sealer.seal_due_blocks(0).unwrap();
    let mut objects = site.get_bucket().get_objects();
    objects.retain(|key, _| key == "catalog");
    site.get_bucket().set_objects(objects);
    content.sealer.audit_bucket().unwrap();
    content.sealer.seal_due_blocks(1).unwrap();
    drop(content);

    let paths = list_files(&site.get_path("data/packs")).into_iter();
    (paths.filter(|path| path.extension().is_some_and(|name| name == "pack")))
        .for_each(|path| fs::remove_file(path).unwrap());
    let content = site.open();
    assert_eq!(content.serve_file(&files[0])[1], None);
    content.sealer.seal_due_blocks(2).unwrap();
    content.sealer.audit_volumes().unwrap();
    content.assert_served(&files);
}

#[test]
fn purge_of_a_sealed_file_replaces_the_copy_that_another_repository_still_needs() {
    let (mut site, others) = (Site::new(true), generate_small_files(2, 10..11));
    site.pack_bytes = 5000;
    let (content, files) = (site.open(), generate_small_files(1, 0..3));
    content.put_files(&[&files[..1], &others].concat()).unwrap();
    content.sealer.seal_due_blocks(0).unwrap();
    content.put_files(&files[1..]).unwrap();
    content.sealer.seal_due_blocks(300).unwrap();
    assert_eq!(count_objects_with(&site, &files[0]), 2);
    content.purge_files(&files[..1], &files[1..]).unwrap();
    while content.sealer.seal_due_blocks(301).unwrap() {}
    assert!(!files[0].is_in_any(&site.read_everything()));
    drop(content);
    site.lose_index();
    site.open().assert_served(&[&files[1..], &others].concat());
}

/// Each request of a copy and a purge fails in turn, and every later one. Then the relay continues, restarts, or
/// loses its machine.
#[test]
fn failure_of_any_request_keeps_what_was_copied_and_nothing_purged() {
    let (files, others) = (
        generate_small_files(1, 0..5),
        generate_small_files(2, 10..12),
    );
    let (purged, kept) = (&files[..2], &files[2..]);
    for case_index in 0.. {
        let (request_count, applies_failed_write) = (case_index / 6, case_index % 2 == 1);
        let (site, recovery) = (Site::new(true), case_index / 2 % 3);
        let mut content = site.open();
        let copied = [&kept[..1], &others].concat();
        content
            .put_files(&[&purged[..1], &copied].concat())
            .unwrap();
        content.sealer.seal_due_blocks(0).unwrap();
        content
            .put_files(&[&purged[1..], &kept[1..]].concat())
            .unwrap();
        (site.get_bucket()).fail_after(request_count, applies_failed_write);
        let result = content.sealer.seal_due_blocks(300);
        content.purge_files(purged, kept).unwrap();
        let result = result.and(content.sealer.seal_due_blocks(301));
        site.get_bucket().set_available(true);
        if recovery > 0 {
            drop(content);
            if recovery == 2 {
                site.lose_index();
            }
            content = site.open();
            content.assert_served(&copied);
            content.put_files(kept).unwrap();
            // A rebuild applies the releases again.
            if (content.store.list_due_registrations().unwrap()).contains(&REPOSITORY) {
                content.purge_files(purged, kept).unwrap();
            }
        }
        content.sealer.seal_due_blocks(302).unwrap();
        for file in purged {
            assert_eq!(count_objects_with(&site, file), 0, "case {case_index}");
        }
        drop(content);
        site.lose_index();
        site.open().assert_served(&[kept, &others].concat());
        if result.is_ok() && case_index % 6 == 5 {
            assert!(request_count > 8);
            return;
        }
    }
}
