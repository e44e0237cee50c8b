//! What holds on volumes and in a bucket alike.

use std::{thread, time::Duration};

use gannet_core::{
    RepositoryId,
    block::{Child, VerifiedBlock, write_delta_header},
};
use gannet_platform::filesystem::LockedFile;
use gannet_sealer::DEFAULT_MAX_SPOOL_AGE;
use gannet_testing::{list_files, wait_until};

use crate::fixture::*;

fn for_both_locations(test: impl Fn(Site)) {
    test(Site::new(false));
    test(Site::new(true));
}

#[test]
fn sealed_files_leave_the_spool_and_survive_a_restart_and_the_loss_of_the_index() {
    for_both_locations(|site| {
        let (content, files) = (site.open(), generate_files(0..10));
        content.put_files(&files).unwrap();
        content.sealer.flush().unwrap();
        content.assert_sealed(&files);
        assert_eq!(content.list_objects().len(), 3);
        drop(content);
        let mut spool = list_files(&site.get_path("data/packs"));
        spool.retain(|path| path.extension() == Some("pack".as_ref()));
        assert_eq!(
            Vec::from_iter(spool.iter().map(|path| path.metadata().unwrap().len())),
            [0]
        );
        site.open().assert_sealed(&files);
        site.lose_index();
        site.open().assert_sealed(&files);
    });
}

#[test]
fn repository_is_sealed_when_it_fills_a_pack_or_has_waited_also_across_restarts() {
    for_both_locations(|site| {
        let (content, large) = (site.open(), generate_files(0..4));
        let small = File {
            repository: RepositoryId([2; 32]),
            ..File::generate(9, 2, 1000)
        };
        content.put_files(&large).unwrap();
        content.put_files(std::slice::from_ref(&small)).unwrap();
        assert!(content.sealer.seal_due_blocks(1000).unwrap());
        let spool_bytes = content.sealer.get_status().unwrap().spool_bytes;
        assert_eq!(spool_bytes, small.get_root().tree_bytes);
        drop(content);
        let (content, due_s) = (site.open(), 1000 + DEFAULT_MAX_SPOOL_AGE.as_secs());
        assert!(!content.sealer.seal_due_blocks(due_s - 1).unwrap());
        assert!(content.sealer.seal_due_blocks(due_s).unwrap());
        content.assert_sealed(&[large, vec![small]].concat());
    });
}

#[test]
fn small_packs_are_merged() {
    for_both_locations(|mut site| {
        site.pack_bytes = 1 << 20;
        let (content, files) = (site.open(), generate_files(0..40));
        for file in files.chunks(1) {
            content.put_files(file).unwrap();
            content.sealer.flush().unwrap();
            assert!(content.list_objects().len() <= 12);
        }
        content.assert_sealed(&files);
        let objects = site.read_everything();
        let copies = objects
            .chunks(1)
            .filter(|object| files[0].is_in_any(object));
        // The index has the manifest, and the cache a chunk.
        assert!(copies.count() <= 4);
    });
}

#[test]
fn purge_rewrites_only_the_packs_of_the_file_and_leaves_no_copy() {
    for_both_locations(|site| {
        let (content, mut files) = (site.open(), generate_files(0..20));
        content.put_files(&files).unwrap();
        content.sealer.flush().unwrap();
        content.assert_served(&files);
        let (purged, objects) = (files.remove(1), content.list_objects());
        assert!(purged.is_in_any(&site.read_everything()));
        content
            .purge_files(std::slice::from_ref(&purged), &files)
            .unwrap();
        content.sealer.flush().unwrap();
        assert!(!purged.is_in_any(&site.read_everything()));
        let kept = content.list_objects();
        assert_eq!(
            objects
                .iter()
                .filter(|object| !kept.contains(object))
                .count(),
            1
        );
        content.assert_sealed(&files);
        drop(content);
        site.lose_index();
        site.open().assert_sealed(&files);
    });
}

#[test]
fn sealing_frees_the_pages_that_erased_blocks_shared_in_the_spool() {
    let site = Site::new(true);
    let (content, files) = (site.open(), generate_files(0..2));
    content.put_files(&files).unwrap();
    content.purge_files(&files[..1], &files[1..]).unwrap();
    assert!(!files[0].is_in_any(&site.read_everything()));
    content.sealer.flush().unwrap();
    let files = read_files(&site.get_path("data/packs"));
    assert!(files.iter().all(|bytes| bytes.len() < 100));
}

#[test]
fn purge_keeps_the_sealed_blocks_that_a_long_delta_shares() {
    for_both_locations(|site| {
        let (content, base) = (site.open(), File::generate(1, 4, 5000));
        let (root, mut bytes) = (base.get_root(), Vec::new());
        let child = Child {
            id: root.id,
            tree_bytes: root.tree_bytes,
        };
        write_delta_header(&mut bytes, 1, &[child]);
        bytes.resize(20_000, 7);
        let mut delta = base.clone();
        delta.blocks.insert(0, VerifiedBlock::new(bytes).unwrap());
        content.put_files(&[base.clone(), delta.clone()]).unwrap();
        content.sealer.flush().unwrap();
        let chain = content.store.read_chain(&REPOSITORY, &delta.get_root().id);
        assert_eq!(chain.unwrap().bases, [root.id]);
        content.purge_files(&[base], &[]).unwrap();
        content.sealer.flush().unwrap();
        content.assert_sealed(&[delta]);
    });
}

#[test]
fn dropped_repository_leaves_no_pack() {
    for_both_locations(|site| {
        let (content, files) = (site.open(), generate_files(0..10));
        content.put_files(&files).unwrap();
        content.sealer.flush().unwrap();
        content.store.erase_repository(&REPOSITORY).unwrap();
        content.sealer.flush().unwrap();
        content.assert_sealed(&[]);
        assert!(
            !files
                .iter()
                .any(|file| file.is_in_any(&site.read_everything()))
        );
    });
}

#[test]
fn unfinished_upload_is_sealed_and_completed_later() {
    for_both_locations(|site| {
        let (content, file) = (site.open(), File::generate(1, 60, 5000));
        content
            .store
            .put_blocks(&REPOSITORY, &file.blocks[..30])
            .unwrap();
        content.sealer.flush().unwrap();
        assert_eq!(content.sealer.get_status().unwrap().spool_bytes, 0);
        content.put_files(std::slice::from_ref(&file)).unwrap();
        content.sealer.flush().unwrap();
        content.assert_sealed(&[file]);
    });
}

#[test]
fn spool_that_exceeds_a_round_moves_while_it_is_served_purged_and_extended() {
    for_both_locations(|mut site| {
        site.pack_bytes = 40_000;
        let (content, old, new) = (
            site.open(),
            generate_files(0..100),
            generate_files(100..120),
        );
        content.put_files(&old).unwrap();
        let (purged, kept) = old.split_at(20);
        let sealer_thread = content.sealer.start().unwrap();
        thread::scope(|scope| {
            scope.spawn(|| (0..3).for_each(|_| content.assert_served(kept)));
            for index in 0..purged.len() {
                content.purge_files(&purged[..=index], kept).unwrap();
                content.put_files(&new[index..=index]).unwrap();
            }
        });
        wait_until("the spool has less than a pack", || {
            content.sealer.get_status().unwrap().spool_bytes < site.pack_bytes
        });
        content.sealer.flush().unwrap();
        drop(sealer_thread);
        while !content.store.compact_packs(&|| true).unwrap() {}
        content.assert_sealed(&[kept, &new].concat());
        let mut objects = read_files(&site.get_path("data/packs"));
        objects.extend(
            site.bucket
                .iter()
                .flat_map(|bucket| bucket.get_objects().into_values()),
        );
        assert!(!purged.iter().any(|file| file.is_in_any(&objects)));
    });
}

#[test]
fn nothing_moves_during_a_backup() {
    let site = Site::new(false);
    let (content, files) = (site.open(), generate_files(0..4));
    content.put_files(&files).unwrap();
    let lock = LockedFile::acquire(&site.get_path("data/backup.lock")).unwrap();
    thread::scope(|scope| {
        let flush = scope.spawn(|| content.sealer.flush());
        thread::sleep(Duration::from_millis(200));
        assert_eq!(content.list_objects(), []);
        drop(lock);
        flush.join().unwrap().unwrap();
    });
    content.assert_sealed(&files);
}
