//! Fails each write and fsync of sealing, merging, purging and migrating in turn, and cuts the power.

use std::{
    env,
    path::Path,
    process::{Command, Stdio},
    sync::Arc,
};

use gannet_disk::{Disk, Fault, PowerLoss};
use gannet_pack::LocalStorage;
use gannet_sealer::SealError;
use gannet_testing::copy_directory;

use crate::fixture::*;

const DIRECTORY_VARIABLE: &str = "GANNET_TEST_SEALED_SITE";
/// Each case tests every so many calls, from an offset of its own, unless `GANNET_TEST_EVERY_CALL` is set.
const CALL_STRIDE: u64 = 6;
const PACK_BYTES: u64 = 16_000;
/// With this file, the bucket exists from the start, and the spool is copied and purged before it is sealed.
const COPY_MARKER_NAME: &str = "copies";

/// The first 8 are in small packs, and the others in the spool. One of each is purged.
fn generate_site_files() -> (Vec<File>, Vec<File>, Vec<File>) {
    let files = Vec::from_iter((0..20).map(|seed| File::generate(seed, 2, 1000)));
    let purged = vec![files[3].clone(), files[12].clone()];
    let kept = [&files[..3], &files[4..12], &files[13..]].concat();
    (files, purged, kept)
}

/// A directory stands for the bucket, so that it loses power too.
fn open_content(directory: &Path) -> Result<Content, SealError> {
    let bucket = directory.join("bucket");
    let storage = bucket
        .exists()
        .then(|| LocalStorage::open(&bucket))
        .transpose()?;
    let storage = storage.map(|storage| Arc::new(storage) as _);
    let factor = if directory.join(COPY_MARKER_NAME).exists() {
        2
    } else {
        1
    };
    Content::open(&directory.join("data"), &[], storage, factor * PACK_BYTES)
}

fn run_steps(directory: &Path) -> Result<Content, SealError> {
    let (content, (_, purged, kept)) = (open_content(directory)?, generate_site_files());
    if directory.join(COPY_MARKER_NAME).exists() {
        content.sealer.seal_due_blocks(0)?;
        content.purge_files(&purged, &kept)?;
        content.sealer.seal_due_blocks(1)?;
    }
    content.sealer.flush()?;
    content.purge_files(&purged, &kept)?;
    content.sealer.flush()?;
    Ok(content)
}

#[test]
#[ignore = "the child process of the other tests"]
fn run_child() {
    if let Some(directory) = env::var_os(DIRECTORY_VARIABLE) {
        std::process::exit(run_steps(directory.as_ref()).is_err().into());
    }
}

fn run_attached(disk: &Disk) -> bool {
    let mut command = Command::new(env::current_exe().unwrap());
    command.args(["--exact", "power_loss::run_child", "--ignored"]);
    command
        .env(DIRECTORY_VARIABLE, disk.get_path())
        .stdout(Stdio::null());
    disk.attach(&mut command).unwrap();
    command.status().unwrap().success()
}

fn check_every_call(has_bucket: bool, fault: Fault, first_call: u64) {
    check_every_call_in(create_directory(), has_bucket, fault, first_call);
}

fn check_every_call_in(
    template: tempfile::TempDir,
    has_bucket: bool,
    fault: Fault,
    first_call: u64,
) {
    let (files, purged, kept) = generate_site_files();
    let content = open_content(template.path()).unwrap();
    for file in files[..8].chunks(1) {
        content.put_files(file).unwrap();
        content.sealer.flush().unwrap();
    }
    content.put_files(&files[8..]).unwrap();
    // This stays in the spool, so that the sealed records become holes.
    let other = File {
        repository: gannet_core::RepositoryId([2; 32]),
        ..File::generate(99, 2, 1000)
    };
    content.put_files(std::slice::from_ref(&other)).unwrap();
    drop(content);
    if has_bucket {
        std::fs::create_dir_all(template.path().join("bucket")).unwrap();
    }
    let all = [&kept[..], &[other]].concat();
    // A disk that fails from the commit of the index on needs that very call.
    let is_exhaustive =
        fault == Fault::PersistentError || env::var_os("GANNET_TEST_EVERY_CALL").is_some();
    let stride = if is_exhaustive { 1 } else { CALL_STRIDE };
    for call_index in (first_call % stride..).step_by(stride as usize) {
        println!("call {call_index}");
        let directory = create_directory();
        let disk = Disk::create(directory.path()).unwrap();
        copy_directory(template.path(), &disk.get_path());
        disk.sync_all().unwrap();
        disk.set_fault(fault, call_index).unwrap();
        let mut is_done = run_attached(&disk);
        let call_count = disk.get_call_count().unwrap();
        disk.clear_fault().unwrap();
        // A process that builds on what a failed call left finds the most bugs.
        is_done |= fault != Fault::Kill && run_attached(&disk);
        let power_loss = match call_index / stride % 2 {
            0 => PowerLoss::DiscardAll,
            _ => PowerLoss::Tear { seed: call_index },
        };
        disk.lose_power(power_loss).unwrap();
        let content = open_content(&disk.get_path()).unwrap();
        content.assert_served(&all);
        if is_done {
            content.assert_sealed(&all);
        }
        drop(content);
        run_steps(&disk.get_path()).unwrap().assert_sealed(&all);
        let objects = read_files(&disk.get_path());
        assert!(!purged.iter().any(|file| file.is_in_any(&objects)));
        if call_index >= call_count {
            assert!(is_done && call_count > 50);
            return;
        }
    }
}

#[test]
fn kill_and_power_loss_on_a_volume() {
    check_every_call(false, Fault::Kill, 0);
}

#[test]
fn kill_and_power_loss_during_the_move_to_a_bucket() {
    check_every_call(true, Fault::Kill, 1);
}

#[test]
fn failed_call_and_power_loss_on_a_volume() {
    check_every_call(false, Fault::Error, 2);
}

#[test]
fn failing_disk_and_power_loss_on_a_volume() {
    check_every_call(false, Fault::PersistentError, 3);
}

#[test]
fn full_disk_and_power_loss_during_the_move_to_a_bucket() {
    check_every_call(true, Fault::Full, 4);
}

#[test]
fn kill_or_failed_call_and_power_loss_while_the_spool_is_copied() {
    for (fault, first_call) in [(Fault::Kill, 5), (Fault::Error, 2)] {
        let template = create_directory();
        std::fs::create_dir(template.path().join("bucket")).unwrap();
        std::fs::write(template.path().join(COPY_MARKER_NAME), "").unwrap();
        check_every_call_in(template, true, fault, first_call);
    }
}
