//! Sealed packs on volumes that fail, return, or come back from a backup.

use std::fs;

use gannet_testing::{copy_directory, list_files};

use crate::fixture::*;

/// Returns a site with `files` sealed on the volume `first`.
fn seal_files(files: &[File]) -> (Site, Content) {
    let mut site = Site::new(false);
    site.volumes = vec![site.get_path("first")];
    let content = site.open();
    content.put_files(files).unwrap();
    content.sealer.flush().unwrap();
    (site, content)
}

fn rename(site: &Site, source: &str, target: &str) {
    fs::rename(site.get_path(source), site.get_path(target)).unwrap();
}

#[test]
fn volume_that_returns_after_a_refill_keeps_its_blocks_only_if_they_are_the_last_copies() {
    let files = generate_files(0..6);
    for is_refill_lost in [false, true] {
        let (mut site, content) = seal_files(&files);
        drop(content);
        rename(&site, "first", "unmounted");
        site.volumes.push(site.get_path("second"));
        let content = site.open();
        assert_eq!(
            content.store.list_damaged_roots(&REPOSITORY).unwrap().len(),
            6
        );
        content.put_files(&files).unwrap();
        content.sealer.flush().unwrap();
        drop(content);
        rename(&site, "unmounted", "first");
        if is_refill_lost {
            fs::remove_dir_all(site.get_path("second")).unwrap();
        }
        let content = site.open();
        content.sealer.flush().unwrap();
        content.assert_sealed(&files);
        assert_eq!(
            files[0].is_in_any(&read_files(&site.get_path("first"))),
            is_refill_lost
        );
    }
}

#[test]
fn read_from_a_volume_that_has_vanished_keeps_its_rows() {
    let files = generate_files(0..2);
    let (site, content) = seal_files(&files);
    rename(&site, "first", "unmounted");
    assert_eq!(content.serve_file(&files[0])[1], None);
    assert_eq!(content.store.get_damaged_block_count(), 0);
    rename(&site, "unmounted", "first");
    content.store.check_volumes().unwrap();
    content.assert_sealed(&files);
}

#[test]
fn volume_from_before_a_purge_is_purged_again() {
    let files = generate_files(0..6);
    let (site, content) = seal_files(&files);
    copy_directory(&site.get_path("first"), &site.get_path("backup"));
    content.purge_files(&files[..1], &files[1..]).unwrap();
    content.sealer.flush().unwrap();
    drop(content);
    fs::remove_dir_all(site.get_path("first")).unwrap();
    rename(&site, "backup", "first");
    let content = site.open();
    content.purge_files(&files[..1], &files[1..]).unwrap();
    content.sealer.flush().unwrap();
    content.assert_sealed(&files[1..]);
    assert!(!files[0].is_in_any(&site.read_everything()));
}

#[test]
#[cfg(target_os = "linux")]
fn purge_on_a_full_volume_punches_holes_and_rewrites_the_pack_later() {
    use gannet_sealer::{SealError, Sealer};
    use gannet_store::{BlockStore, BlockStoreOptions};

    let files = generate_files(0..3);
    let (site, content) = seal_files(&files);
    let options = BlockStoreOptions {
        reserve_bytes: Some(1 << 60),
        ..content.store.get_options().clone()
    };
    drop(content);
    let store = BlockStore::open(&site.get_path("data"), options).unwrap();
    let sealer = Sealer::open(store.clone(), Default::default()).unwrap();
    let content = Content { store, sealer };
    content.purge_files(&files[1..2], &[]).unwrap();
    assert!(matches!(
        content.sealer.flush(),
        Err(SealError::NoSpace { .. })
    ));
    assert!(!files[1].is_in_any(&site.read_everything()));
    drop(content);
    let content = site.open();
    content.sealer.flush().unwrap();
    content.assert_sealed(&[files[0].clone(), files[2].clone()]);
}

#[test]
fn scrub_finds_damage_and_truncation_and_a_purge_erases_the_damaged_pack() {
    let files = generate_files(0..3);
    for is_truncated in [false, true] {
        let (site, content) = seal_files(&files);
        let path = list_files(&site.get_path("first/sealed")).remove(0);
        let mut bytes = fs::read(&path).unwrap();
        match is_truncated {
            true => bytes.truncate(bytes.len() - 600 - files[2].blocks[0].as_bytes().len()),
            false => bytes[70_000] ^= 1,
        }
        fs::write(&path, bytes).unwrap();
        assert!(content.sealer.scrub_packs(u64::MAX).unwrap().1);
        let damaged_roots = content.store.list_damaged_roots(&REPOSITORY).unwrap();
        assert_eq!(damaged_roots, [files[2].get_root().id]);
        content.purge_files(&files[..1], &files[1..]).unwrap();
        content.sealer.flush().unwrap();
        assert!(!files[0].is_in_any(&site.read_everything()));
        content.put_files(&files[2..]).unwrap();
        content.sealer.flush().unwrap();
        content.assert_sealed(&files[1..]);
    }
}
