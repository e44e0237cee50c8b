//! Received media shares its storage with the block store, on a file system with clones.

use std::{
    fs,
    os::unix::fs::{FileExt, MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
    process::Command,
};

use gannet_disk::{Fault, PowerLoss};
use serde_json::json;

use super::{count_operations, faults::run_on_disk};
use crate::harness::*;

const SIZE: usize = 3_000_000;
const PATH: &str = "media/a.jpg";

/// `reader` has received `content` at [`PATH`] from `author`.
struct Fixture {
    author: Device,
    reader: Device,
    other: Device,
    content: Vec<u8>,
    relay: Relay,
    _mount: Mount,
    environment: Environment,
}

impl Fixture {
    /// Returns `None` where Btrfs cannot be mounted.
    fn create() -> Option<Self> {
        let environment = Environment::new_in(Path::new("/dev/shm"));
        let mount = Mount::create_btrfs(&environment.get_path("btrfs"))?;
        let relay = environment.start_relay("relay");
        let [other, author, reader] =
            environment.create_team(&relay, ["btrfs/other", "author", "btrfs/reader"]);
        let content = generate_bytes(1, SIZE);
        author.write_file(PATH, &content);
        sync_all(&[&author, &reader]);
        assert!(reader.read_file(PATH).unwrap() == content);
        assert_stored_once(&reader, PATH);
        Some(Self {
            author,
            reader,
            other,
            content,
            relay,
            _mount: mount,
            environment,
        })
    }
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten();
    let paths = entries.map(|entry| entry.unwrap().path());
    Vec::from_iter(paths.flat_map(|path| match path.is_dir() {
        true => list_files(&path),
        false => vec![path],
    }))
}

fn list_plain_files(device: &Device) -> Vec<PathBuf> {
    list_files(&device.home.join("blocks/media"))
}

fn measure_packs(device: &Device) -> usize {
    let packs = list_files(&device.home.join("blocks/packs"));
    (packs.iter())
        .map(|path| path.metadata().unwrap().blocks() as usize * 512)
        .sum()
}

/// Returns whether every extent of the working file `path` belongs to another file too.
fn has_shared_extents(device: &Device, path: &str) -> bool {
    let path = device.directory.join(path);
    let output = Process::spawn(Command::new("filefrag").arg("-sv").arg(path)).wait();
    let text = output.assert_status(0).get_text().to_owned();
    let extents = Vec::from_iter(text.lines().filter(|line| line.contains("..")));
    !extents.is_empty() && extents.iter().all(|extent| extent.contains("shared"))
}

#[track_caller]
fn assert_stored_once(device: &Device, path: &str) {
    assert!(has_shared_extents(device, path));
    assert!(measure_packs(device) < SIZE / 10);
}

#[track_caller]
fn assert_safe(device: &Device) {
    device.run_ok(&["verify"]);
    assert_eq!(device.get_status()["verdict"], "safe");
}

fn overwrite_in_place(device: &Device, path: &str, offset: usize, bytes: &[u8]) {
    let path = device.directory.join(path);
    let file = fs::OpenOptions::new().write(true).open(&path).unwrap();
    file.write_all_at(bytes, offset as u64).unwrap();
    // As in `Device::write_file`, this waits for the copies of the descriptor in children that are being spawned.
    file.lock().unwrap();
    drop(file);
    fs::File::open(&path).unwrap().lock_shared().unwrap();
}

#[test]
fn peer_and_wiped_relay_are_served() {
    let Some(Fixture {
        reader,
        other,
        content,
        relay,
        ..
    }) = &mut Fixture::create()
    else {
        return;
    };
    relay.kill();
    let (server, url) = reader.serve();
    other.run(&["sync", &url]);
    assert!(other.read_file(PATH).as_ref() == Some(content));
    // No relay is known to hold it.
    assert!(!has_shared_extents(other, PATH));
    drop(server);
    relay.wipe();
    reader.run_ok(&["sync"]);
    assert_safe(reader);
    assert_stored_once(reader, PATH);
}

#[test]
fn deleted_or_replaced_file_is_restored_offline() {
    let Some(Fixture {
        reader,
        content,
        relay,
        ..
    }) = &mut Fixture::create()
    else {
        return;
    };
    relay.kill();
    reader.remove_file(PATH);
    reader.commit();
    reader.run_ok(&["verify"]);
    reader.run_ok(&["restore", PATH]);
    assert!(reader.read_file(PATH).as_ref() == Some(content));
    // The restore has made it a custodian.
    assert_eq!(list_plain_files(reader), [] as [PathBuf; 0]);
}

#[test]
fn edit_in_place_is_sent_and_is_no_damage() {
    let Some(Fixture {
        author,
        reader,
        content,
        relay,
        ..
    }) = &mut Fixture::create()
    else {
        return;
    };
    overwrite_in_place(reader, PATH, SIZE / 2, b"edited");
    let expected = reader.read_file(PATH).unwrap();
    reader.commit();
    reader.run_ok(&["verify"]);
    // The edit depends on nothing that only the relay had.
    relay.wipe();
    reader.remove_file(PATH);
    reader.commit();
    reader.run_ok(&["restore", PATH]);
    sync_all(&[reader, author]);
    assert!(author.read_file(PATH).unwrap() == expected && expected != *content);
    assert_safe(reader);
}

#[test]
fn uncommitted_edit_is_neither_served_nor_overwritten() {
    let Some(Fixture {
        reader,
        other,
        content,
        relay,
        ..
    }) = &mut Fixture::create()
    else {
        return;
    };
    overwrite_in_place(reader, PATH, SIZE / 2, b"edited");
    let expected = reader.read_file(PATH);
    relay.kill();
    let (server, url) = reader.serve();
    other.run(&["sync", &url]);
    assert!(other.read_file(PATH).as_ref() == Some(content));
    drop(server);
    reader.run_ok(&["verify"]);
    relay.restart();
    sync_all(&[reader, other]);
    assert!(reader.read_file(PATH) == expected && other.read_file(PATH) == expected);
}

/// media14-2
#[test]
fn edit_in_place_before_a_deletion_is_no_damage() {
    let Some(Fixture { reader, .. }) = &Fixture::create() else {
        return;
    };
    overwrite_in_place(reader, PATH, SIZE / 2, b"edited");
    reader.remove_file(PATH);
    reader.run_ok(&["sync"]);
    assert_safe(reader);
}

/// media14-1. Such a file may be the updated one under a new name, so it is an unread update too.
#[test]
fn file_that_arrives_beside_an_update_is_stored_once_and_protected() {
    let Some(Fixture {
        author,
        reader,
        content,
        ..
    }) = &Fixture::create()
    else {
        return;
    };
    reader.write_file("notes.txt", "first\n");
    sync_all(&[reader, author]);
    let update = generate_bytes(2, SIZE);
    author.write_file("notes.txt", "second\n");
    author.write_file("b.jpg", &update);
    sync_all(&[author, reader]);
    assert_stored_once(reader, "b.jpg");
    reader.write_file("saved", &content[1..]);
    fs::rename(
        reader.directory.join("saved"),
        reader.directory.join("b.jpg"),
    )
    .unwrap();
    reader.run(&["sync"]);
    author.run(&["sync"]);
    let contents = Vec::from_iter(author.read_files().into_values());
    assert!(contents.contains(&update) && contents.contains(&content[1..].to_vec()));
}

#[test]
fn file_that_shares_damaged_blocks_is_fetched_again() {
    let Some(Fixture {
        author,
        reader,
        content,
        relay,
        ..
    }) = &mut Fixture::create()
    else {
        return;
    };
    let similar = [b"another header", &content[100..]].concat();
    let plain_path = list_plain_files(reader).remove(0);
    author.write_file("b.jpg", &similar);
    sync_all(&[author, reader]);
    let plain_file = fs::OpenOptions::new().write(true).open(plain_path).unwrap();
    plain_file.write_all_at(b"damage", SIZE as u64 / 2).unwrap();
    reader.run(&["verify"]);
    reader.run_ok(&["sync"]);
    relay.kill();
    assert!(reader.run_ok(&["cat", "b.jpg"]).stdout == similar);
}

#[test]
fn overwritten_version_is_not_claimed_falsely() {
    let Some(Fixture {
        author,
        reader,
        content,
        relay,
        ..
    }) = &mut Fixture::create()
    else {
        return;
    };
    overwrite_in_place(reader, PATH, SIZE / 2, b"edited");
    relay.kill();
    let (_server, url) = reader.serve();
    author.run(&["sync", &url]);
    author.run(&["evict", PATH, "--trust-device"]);
    assert!(reader.run_ok(&["cat", PATH]).stdout == *content);
}

#[test]
fn hard_link_of_an_earlier_build_is_replaced_by_blocks() {
    for is_edited in [false, true] {
        let Some(Fixture {
            author,
            reader,
            content,
            ..
        }) = &Fixture::create()
        else {
            return;
        };
        let (path, plain_path) = (
            reader.directory.join(PATH),
            list_plain_files(reader).remove(0),
        );
        fs::remove_file(&plain_path).unwrap();
        fs::hard_link(&path, plain_path).unwrap();
        let index = rusqlite::Connection::open(reader.home.join("blocks/blocks.sqlite")).unwrap();
        let update = "UPDATE plain_blocks SET linked_mtime = 1 WHERE id = root";
        assert_eq!(index.execute(update, []), Ok(1));
        drop(index);
        if is_edited {
            overwrite_in_place(reader, PATH, SIZE / 2, b"edited");
        }
        let expected = reader.read_file(PATH);
        assert_eq!(reader.run(&["cat", PATH]).stdout == *content, !is_edited);
        assert_eq!(path.metadata().unwrap().nlink(), 1);
        sync_all(&[reader, author]);
        assert!(author.read_file(PATH) == expected);
        assert_safe(reader);
    }
}

#[test]
fn equal_file_does_not_inherit_the_mode_of_a_deleted_one() {
    let Some(Fixture {
        author,
        reader,
        content,
        ..
    }) = &Fixture::create()
    else {
        return;
    };
    let read_mode = |path| reader.directory.join(path).metadata().unwrap().mode();
    let expected = read_mode(PATH);
    fs::set_permissions(
        reader.directory.join(PATH),
        fs::Permissions::from_mode(0o606),
    )
    .unwrap();
    author.remove_file(PATH);
    sync_all(&[author, reader]);
    author.write_file("b.jpg", content);
    sync_all(&[author, reader]);
    assert_eq!(read_mode("b.jpg"), expected);
}

#[test]
fn purged_content_of_an_overwritten_working_file_is_in_no_plain_file() {
    let Some(Fixture { reader, other, .. }) = &Fixture::create() else {
        return;
    };
    overwrite_in_place(reader, PATH, 0, &generate_bytes(2, 3 * SIZE));
    fs::rename(reader.directory.join(PATH), reader.directory.join("c.jpg")).unwrap();
    sync_all(&[reader, other]);
    other.run_ok(&["purge", "c.jpg"]);
    sync_all(&[other, reader]);
    reader.run_ok(&["release", "approve", "--all"]);
    let purged_prefix = &generate_bytes(2, 3 * SIZE)[..100];
    let has_purged_content = |path| fs::read(path).unwrap().starts_with(purged_prefix);
    assert!(!list_plain_files(reader).into_iter().any(has_purged_content));
}

#[test]
fn equal_files_are_independent() {
    let Some(Fixture { author, reader, .. }) = &Fixture::create() else {
        return;
    };
    let content = generate_bytes(2, SIZE);
    let paths = ["b.jpg", "c.jpg", "d.jpg"];
    paths
        .iter()
        .for_each(|path| author.write_file(path, &content));
    sync_all(&[author, reader]);
    for (index, path) in paths.iter().enumerate() {
        assert!(reader.read_file(path).unwrap() == content, "{path}");
        overwrite_in_place(reader, path, SIZE / 2, &[index as u8; 8]);
    }
    sync_all(&[reader, author]);
    assert!(author.read_files() == reader.read_files());
}

#[test]
fn received_renames_keep_the_one_copy() {
    let Some(Fixture {
        author,
        reader,
        content,
        ..
    }) = &Fixture::create()
    else {
        return;
    };
    let renames = [
        ("media", "photos", "photos/a.jpg"),
        ("photos/a.jpg", "b.jpg", "b.jpg"),
    ];
    for (source, target, path) in renames {
        fs::rename(author.directory.join(source), author.directory.join(target)).unwrap();
        sync_all(&[author, reader]);
        assert!(reader.read_file(path).as_ref() == Some(content));
        assert_safe(reader);
        assert_stored_once(reader, path);
    }
}

#[test]
fn custodian_stores_blocks() {
    for is_removal in [false, true] {
        let Some(Fixture {
            author,
            reader,
            other,
            content,
            relay,
            ..
        }) = &mut Fixture::create()
        else {
            return;
        };
        let path = if is_removal { PATH } else { "media/b.jpg" };
        if is_removal {
            other.run_ok(&["sync"]);
            other.run_ok(&["member", "remove", &author.get_key()]);
            other.run_ok(&["sync"]);
        } else {
            fs::rename(reader.directory.join(PATH), reader.directory.join(path)).unwrap();
        }
        reader.run_ok(&["sync"]);
        relay.kill();
        overwrite_in_place(reader, path, SIZE / 2, b"edited");
        assert!(reader.run_ok(&["cat", path]).stdout == *content);
    }
}

#[test]
fn purge_evict_compact_and_leave_remove_the_plain_file() {
    for command in ["purge", "evict", "compact", "leave"] {
        let Some(Fixture {
            reader,
            other,
            content,
            ..
        }) = &Fixture::create()
        else {
            return;
        };
        match command {
            "purge" => {
                other.run_ok(&["sync"]);
                other.run_ok(&["purge", PATH]);
                sync_all(&[other, reader]);
                reader.run_ok(&["release", "approve", "--all"]);
            }
            "evict" => _ = reader.run_ok(&["evict", PATH]),
            _ => _ = reader.run_ok(&[command]),
        }
        assert_eq!(list_plain_files(reader), [] as [PathBuf; 0], "{command}");
        assert!(measure_packs(reader) < SIZE / 10, "{command}");
        let is_kept = matches!(command, "compact" | "leave");
        assert!(reader.read_file(PATH).as_ref() == is_kept.then_some(content));
    }
}

#[test]
fn restored_or_damaged_home_loses_nothing() {
    for fault in ["older home", "copied home", "no plain file", "no index"] {
        let Some(Fixture {
            author,
            reader,
            content,
            environment,
            ..
        }) = &Fixture::create()
        else {
            return;
        };
        let (backup, second) = (environment.get_path("backup"), generate_bytes(2, SIZE));
        copy_directory(&reader.home, &backup);
        author.write_file("b.wav", &second);
        sync_all(&[author, reader]);
        let operation_count = count_operations(reader);
        match fault {
            "no plain file" => fs::remove_dir_all(reader.home.join("blocks/media")).unwrap(),
            "no index" => {
                for suffix in ["", "-wal", "-shm"] {
                    let _ =
                        fs::remove_file(reader.home.join(format!("blocks/blocks.sqlite{suffix}")));
                }
            }
            _ => {
                if fault == "copied home" {
                    fs::remove_dir_all(&backup).unwrap();
                    copy_directory(&reader.home, &backup);
                }
                fs::remove_dir_all(&reader.home).unwrap();
                copy_directory(&backup, &reader.home);
            }
        }
        reader.run(&["verify", "--repair"]);
        sync_all(&[reader, author]);
        assert_safe(reader);
        assert_eq!(count_operations(reader), operation_count, "{fault}");
        for (path, expected) in [(PATH, content), ("b.wav", &second)] {
            assert!(reader.read_file(path).as_ref() == Some(expected), "{fault}");
            assert!(reader.run_ok(&["cat", path]).stdout == *expected, "{fault}");
        }
    }
}

#[test]
fn power_loss_at_each_call_of_a_download_shows_no_partial_file() {
    let step = std::env::var_os("GANNET_EVERY_FAULT").map_or(5, |_| 1);
    let environment = Environment::new_in(Path::new("/dev/shm"));
    let Some(_mount) = Mount::create_btrfs(&environment.get_path("btrfs")) else {
        return;
    };
    let relay = environment.start_relay("relay");
    let disk = gannet_disk::Disk::create(&environment.get_path("btrfs/disk")).unwrap();
    let [author, reader] = environment.create_team(&relay, ["author", "btrfs/disk/data/reader"]);
    let mut has_cloned = false;
    for call_index in (0..).step_by(step) {
        let (path, content) = (
            format!("{call_index}.jpg"),
            generate_bytes(call_index, 1_100_000),
        );
        author.write_file(&path, &content);
        author.run_ok(&["sync"]);
        disk.set_syncfs_support(call_index % 2 == 0).unwrap();
        disk.sync_all().unwrap();
        let fault_index = disk.get_call_count().unwrap() + call_index;
        disk.set_fault(Fault::Kill, call_index).unwrap();
        run_on_disk(&reader, &disk, &["sync"]);
        disk.clear_fault().unwrap();
        let has_finished = disk.get_call_count().unwrap() <= fault_index;
        has_cloned |= has_finished && has_shared_extents(&reader, &path);
        let mode = match call_index % 3 {
            0 => PowerLoss::DiscardAll,
            _ => PowerLoss::Tear { seed: call_index },
        };
        disk.lose_power(mode).unwrap();
        let shown = reader.read_file(&path);
        assert!(
            shown.map_or(!has_finished, |shown| shown == content),
            "call {call_index}"
        );
        reader.run_ok(&["sync"]);
        assert!(
            reader.read_file(&path).unwrap() == content,
            "call {call_index}"
        );
        assert!(
            reader.run_ok(&["cat", &path]).stdout == content,
            "call {call_index}"
        );
        reader.run_ok(&["verify"]);
        assert_eq!(count_operations(&reader), count_operations(&author));
        assert_eq!(reader.get_status()["conflicts"], json!([]));
        if has_finished {
            assert!(call_index > 10 && has_cloned);
            return;
        }
    }
}
