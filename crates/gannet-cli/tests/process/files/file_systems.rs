//! Working directories on real file systems that store no modes, or no letter case.

use std::{
    fs::{self, File, FileTimes},
    os::unix::fs::PermissionsExt,
    path::Path,
    time::{Duration, SystemTime},
};

use serde_json::json;

use super::{count_operations, list_paths};
use crate::harness::*;

const EXFAT_FORMAT: &[&str] = &["mkfs.exfat"];
const EXFAT_SERVER: &[&str] = &["mount.exfat-fuse", "-d"];
const NTFS_FORMAT: &[&str] = &["mkntfs", "--force", "--quick"];
const NTFS_SERVER: &[&str] = &["lowntfs-3g", "-o", "no_detach,ignore_case,windows_names"];

/// Sets the times of `path` to an even second in 2001, which every file system can store, and returns it.
fn set_old_times(path: &Path) -> SystemTime {
    let time = SystemTime::UNIX_EPOCH + Duration::from_secs(1_000_000_000);
    let times = FileTimes::new().set_modified(time).set_accessed(time);
    File::open(path).unwrap().set_times(times).unwrap();
    time
}

fn read_mtime(path: &Path) -> SystemTime {
    path.metadata().unwrap().modified().unwrap()
}

fn write_script(device: &Device, path: &str) {
    device.write_file(path, "#!/bin/sh\n");
    fs::set_permissions(
        device.directory.join(path),
        PermissionsExt::from_mode(0o755),
    )
    .unwrap();
}

fn list_executables(device: &Device) -> Vec<String> {
    let get_mode = |path: &str| {
        fs::metadata(device.directory.join(path))
            .unwrap()
            .permissions()
            .mode()
    };
    let paths = device.read_files().into_keys();
    paths.filter(|path| get_mode(path) & 0o100 != 0).collect()
}

fn check_remounts(format: &[&str], server: &[&str]) {
    let environment = Environment::new();
    let Some(drive) = Drive::create(&environment.get_path("image"), format) else {
        return;
    };
    let directory = environment.get_path("bob/files");
    let mut mount = drive.mount(server, "fmask=0133", &directory);
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    write_script(&alice, "Tools/run.sh");
    for index in 0..3 {
        alice.write_file(&format!("Site A/Deleted-{index}.txt"), index.to_string());
    }
    alice.write_file("Site A/Notes.txt", "first");
    let mtime = set_old_times(&alice.directory.join("Site A/Notes.txt"));
    sync_all(&[&alice, &bob]);
    assert_eq!(read_mtime(&directory.join("Site A/Notes.txt")), mtime);

    for (index, options) in ["fmask=0022", "fmask=0133", "fmask=0"]
        .into_iter()
        .enumerate()
    {
        drop(mount);
        mount = drive.mount(server, options, &directory);
        alice.remove_file(&format!("Site A/Deleted-{index}.txt"));
        alice.write_file("Site A/Notes.txt", options);
        alice.run_ok(&["sync"]);
        if index == 1 {
            assert_eq!(bob.get_status()["uncommitted"], json!([]));
        }
        bob.run_ok(&["sync"]);
        assert_eq!(
            count_operations(&bob),
            count_operations(&alice),
            "{options}"
        );
        assert_eq!(bob.read_text("Site A/Notes.txt").unwrap(), options);
        assert_eq!(bob.read_files().len(), alice.read_files().len());
    }

    bob.write_file("Site A/Notes.txt", "edited");
    bob.write_file("Site A/new.txt", "new");
    fs::rename(
        directory.join("Tools/run.sh"),
        directory.join("Tools/start.sh"),
    )
    .unwrap();
    sync_all(&[&bob, &alice]);
    assert_eq!(
        list_paths(&alice),
        ["Site A/Notes.txt", "Site A/new.txt", "Tools/start.sh"]
    );
    assert_eq!(alice.read_text("Site A/Notes.txt").unwrap(), "edited");
    assert_eq!(list_executables(&alice), ["Tools/start.sh"]);
}

#[test]
fn remount_of_exfat_with_another_mask_is_no_edit() {
    check_remounts(EXFAT_FORMAT, EXFAT_SERVER);
}

#[test]
fn remount_of_ntfs_that_lists_names_in_lower_case_is_no_edit() {
    check_remounts(NTFS_FORMAT, NTFS_SERVER);
}

#[test]
fn remount_of_exfat_below_the_root_is_no_edit() {
    let environment = Environment::new();
    let Some(drive) = Drive::create(&environment.get_path("image"), EXFAT_FORMAT) else {
        return;
    };
    let alice = environment.create_device("alice");
    alice.run_ok(&["init"]);
    let mount = drive.mount(EXFAT_SERVER, "fmask=0133", &alice.directory.join("card"));
    alice.write_file("card/photo.jpg", "pixels");
    alice.commit();
    drop(mount);
    let _mount = drive.mount(EXFAT_SERVER, "fmask=0", &alice.directory.join("card"));
    assert_eq!(alice.run_json(&["commit"])["operation_ids"], json!([]));
}

#[test]
fn copy_that_lost_its_modes_is_no_edit_and_later_mode_changes_are() {
    for mode in [0o644, 0o755] {
        let environment = Environment::new();
        let alice = environment.create_device("alice");
        alice.run_ok(&["init"]);
        write_script(&alice, "run.sh");
        alice.write_file("notes.txt", "text");
        alice.commit();
        for path in list_files(&alice.directory) {
            fs::set_permissions(path, PermissionsExt::from_mode(mode)).unwrap();
        }
        assert_eq!(alice.run_json(&["commit"])["operation_ids"], json!([]));
        let path = alice
            .directory
            .join(if mode == 0o644 { "notes.txt" } else { "run.sh" });
        fs::set_permissions(path, PermissionsExt::from_mode(mode ^ 0o111)).unwrap();
        assert_eq!(alice.run_json(&["commit"])["files_written"], 1);
    }
}

#[test]
fn state_uses_a_write_ahead_log_only_on_a_local_file_system() {
    let environment = Environment::new();
    let Some(drive) = Drive::create(&environment.get_path("image"), EXFAT_FORMAT) else {
        return;
    };
    let _mount = drive.mount(EXFAT_SERVER, "rw", &environment.get_path("drive"));
    let mut alice = environment.create_device("alice");
    alice.run_ok(&["init"]);
    alice.write_file("first", "text");
    alice.commit();
    for (directory, has_wal) in [("drive/files", false), ("local", true)] {
        let directory = environment.get_path(directory);
        copy_directory(&alice.directory, &directory);
        // FUSE releases closed files asynchronously, and unlinking one before that leaves a
        // `.fuse_hidden` file, on which `remove_dir_all` fails. A rename also vacates the path.
        let source = std::mem::replace(&mut alice.directory, directory);
        fs::rename(&source, source.with_extension("old")).unwrap();
        // Without the record, this would be a concurrent version.
        alice.write_file("first", has_wal.to_string());
        alice.commit();
        assert_eq!(list_paths(&alice), ["first"]);
        let write_version = alice.read_file(".gannet/state.sqlite").unwrap()[18];
        assert_eq!(write_version == 2, has_wal);
        assert_eq!(
            alice.read_file(".gannet/state.sqlite-wal").is_some(),
            has_wal
        );
    }
}

/// An update needs the replaced file for its second check, and to undo the other parts of a file set.
#[test]
fn exchange_keeps_the_replaced_file_on_exfat() {
    let environment = Environment::new();
    let Some(drive) = Drive::create(&environment.get_path("image"), EXFAT_FORMAT) else {
        return;
    };
    let path = environment.get_path("drive");
    let _mount = drive.mount(EXFAT_SERVER, "rw", &path);
    fs::write(path.join("staged"), "new").unwrap();
    fs::write(path.join("target"), "old").unwrap();
    let mtime = set_old_times(&path.join("target"));
    let directory = gannet_platform::Directory::open(&path).unwrap();
    directory
        .exchange("staged", &directory, "target", |_| false)
        .unwrap();
    let contents = ["staged", "target"].map(|name| fs::read_to_string(path.join(name)).unwrap());
    assert_eq!(contents, ["old", "new"]);
    assert_eq!(read_mtime(&path.join("staged")), mtime);

    // A large file is copied only if it was modified.
    const LARGE_SIZE: u64 = 65 << 20;
    for is_modified in [true, false] {
        fs::write(path.join("staged"), "new").unwrap();
        (File::create(path.join("target")).and_then(|file| file.set_len(LARGE_SIZE))).unwrap();
        directory
            .exchange("staged", &directory, "target", |_| is_modified)
            .unwrap();
        let sizes = ["staged", "target"].map(|name| Some(path.join(name).metadata().ok()?.len()));
        assert_eq!(sizes, [is_modified.then_some(LARGE_SIZE), Some(3)]);
    }
}

#[test]
fn edit_that_keeps_size_and_mtime_on_exfat_survives_a_deletion() {
    let environment = Environment::new();
    let Some(drive) = Drive::create(&environment.get_path("image"), EXFAT_FORMAT) else {
        return;
    };
    let _mount = drive.mount(EXFAT_SERVER, "rw", &environment.get_path("bob/files"));
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    for text in ["tag 1", "tag 2"] {
        // Alice has only the first version when she deletes the file.
        alice.run_ok(&["sync"]);
        bob.write_file("photo", text);
        set_old_times(&bob.directory.join("photo"));
        bob.run_ok(&["sync"]);
    }
    assert_eq!(alice.read_text("photo").as_deref(), Some("tag 1"));
    alice.remove_file("photo");
    sync_all(&[&alice, &bob, &bob]);
    assert_eq!(alice.read_text("photo").as_deref(), Some("tag 2"));
}
