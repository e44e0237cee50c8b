//! The simulated file systems behave like a real one, and power loss keeps exactly what they promise.

use std::{
    collections::BTreeSet,
    io::{self, ErrorKind},
    path::Path,
};

use gannet_memfs::{Actor, Fault, Machine, Profile};
use gannet_platform::vfs::{self, Directory, File, OpenMode};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Returns the results of 300 random calls below `root`.
#[cfg(target_os = "linux")]
fn run_random_calls(root: &Path, seed: u64) -> Vec<String> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let names = ["a", "b", "c", "a/a", "a/b", "b/a"];
    let describe_node = |path: &Path| {
        let metadata = vfs::symlink_metadata(path)?;
        Ok(match metadata.is_dir() {
            true => format!("{} entries", vfs::read_dir(path)?.count()),
            false => format!("{:?}, {} links", vfs::read(path)?, metadata.link_count),
        })
    };
    let directory = Directory::open(root).unwrap();
    let run_call = |_| {
        let [index, other_index] = [(); 2].map(|()| rng.random_range(0..names.len()));
        let (path, other) = (root.join(names[index]), root.join(names[other_index]));
        let (name, other_name) = (names[index % 3], names[other_index % 3]);
        let (choice, offset) = (rng.random_range(0..11), rng.random_range(0..9));
        let open = || File::open_with(&path, OpenMode::ReadWrite);
        let result = match choice {
            0 => vfs::write(&path, [offset as u8; 3]),
            1 => open().and_then(|file| file.write_all_at(&[7, 8], offset)),
            2 => open().and_then(|file| file.set_len(offset)),
            3 => vfs::create_dir(&path),
            4 => vfs::remove_file(&path),
            5 => vfs::remove_dir(&path),
            6 | 7 => vfs::rename(&path, &other),
            8 => vfs::hard_link(&path, &other),
            9 => directory.rename_new(name, &directory, other_name),
            _ => directory.exchange(name, &directory, other_name, &mut |_| true),
        };
        // Where a call of two paths has several faults, the order of their checks is not specified.
        let result = result.map_err(|error: io::Error| (choice < 6).then_some(error.kind()));
        let nodes = names
            .map(|name| describe_node(&root.join(name)).map_err(|error: io::Error| error.kind()));
        format!("call {choice} of {index} and {other_index}: {result:?}, then {nodes:?}")
    };
    (0..300).map(run_call).collect()
}

#[cfg(target_os = "linux")]
#[test]
fn linux_profile_gives_the_results_of_a_real_file_system() {
    for seed in 0..30 {
        let (machine, directory) = (Machine::new(Profile::LINUX), tempfile::tempdir().unwrap());
        let actual = run_random_calls(&machine.get_path(Actor::User, ""), seed);
        for (actual, expected) in actual.iter().zip(run_random_calls(directory.path(), seed)) {
            assert_eq!(*actual, expected, "seed {seed}");
        }
    }
}

/// Returns each combination of the contents of `old` and `new` that power loss leaves after `change`.
/// Before it, `old` has "1" and is durable.
fn list_outcomes(profile: Profile, change: impl Fn(&Path) -> io::Result<()>) -> BTreeSet<String> {
    let run = |seed| {
        let machine = Machine::new(profile);
        let root = machine.get_path(Actor::Product, "");
        vfs::write(root.join("old"), "1").unwrap();
        machine.write_back();
        change(&root).unwrap();
        machine.lose_power(&mut ChaCha8Rng::seed_from_u64(seed));
        let read = |name| {
            machine
                .inspect_file(name)
                .map_or("absent".into(), |bytes| bytes.escape_ascii().to_string())
        };
        format!("{},{}", read("old"), read("new"))
    };
    (0..300).map(run).collect()
}

#[track_caller]
fn assert_outcomes(profile: Profile, expected: &[&str], change: impl Fn(&Path) -> io::Result<()>) {
    let expected = BTreeSet::from_iter(expected.iter().map(|outcome| outcome.to_string()));
    assert_eq!(list_outcomes(profile, change), expected);
}

fn write_flushed(path: &Path, flush: impl Fn(&File) -> io::Result<()>) -> io::Result<()> {
    vfs::write(path, "2")?;
    flush(&File::open(path)?)
}

#[test]
fn power_loss_keeps_any_part_of_an_unflushed_file() {
    let expected = ["1,absent", "1,", "1,\\x00", "1,2"];
    assert_outcomes(Profile::LINUX, &expected, |root| {
        vfs::write(root.join("new"), "2")
    });
}

#[test]
fn flush_of_a_file_covers_its_name_only_on_windows() {
    let change = |root: &Path| write_flushed(&root.join("new"), |file| file.sync_all());
    assert_outcomes(Profile::LINUX, &["1,absent", "1,2"], change);
    assert_outcomes(Profile::WINDOWS, &["1,2"], change);
}

#[test]
fn flushed_file_and_directory_survive_on_every_profile() {
    for profile in Profile::ALL {
        assert_outcomes(profile, &["2,absent"], |root| {
            write_flushed(&root.join("new"), |file| file.sync_all())?;
            vfs::rename(root.join("new"), root.join("old"))?;
            vfs::sync_directory(root)
        });
    }
}

#[test]
fn plain_fsync_on_macos_needs_a_later_full_one() {
    let change = |root: &Path| write_flushed(&root.join("old"), |file| file.sync_shared());
    assert!(list_outcomes(Profile::MACOS, change).contains("1,absent"));
    assert_outcomes(Profile::MACOS, &["2,absent"], |root| {
        change(root).and_then(|()| vfs::sync_directory(root))
    });
}

#[test]
fn rename_is_atomic_except_on_fat() {
    let change = |root: &Path| vfs::rename(root.join("old"), root.join("new"));
    assert_outcomes(Profile::LINUX, &["1,absent", "absent,1"], change);
    assert_outcomes(
        Profile::FAT,
        &["1,absent", "absent,1", "1,1", "absent,absent"],
        change,
    );
}

#[test]
fn second_flush_on_linux_succeeds_without_the_data_of_a_failed_one() {
    let machine = Machine::new(Profile::LINUX);
    let path = machine.get_path(Actor::Product, "file");
    vfs::write(&path, "2").unwrap();
    let file = File::open(&path).unwrap();
    machine.set_hook(Some(Box::new(|_| Some(Fault::Error(ErrorKind::Other)))));
    file.sync_all().unwrap_err();
    machine.set_hook(None);
    file.sync_all().unwrap();
    assert_eq!(vfs::read(&path).unwrap(), b"2");
    file.release_cache(0..1);
    assert_eq!(vfs::read(&path).unwrap(), [0]);
}

#[test]
fn names_are_folded_by_profile() {
    for (profile, expected) in [
        (Profile::LINUX, [false, false]),
        (Profile::MACOS, [true, true]),
        (Profile::WINDOWS, [true, false]),
        (Profile::FAT, [true, false]),
    ] {
        let machine = Machine::new(profile);
        vfs::write(machine.get_path(Actor::User, "caf\u{e9}"), "").unwrap();
        let exists = |name| vfs::exists(machine.get_path(Actor::User, name));
        assert_eq!(
            ["CAF\u{c9}", "cafe\u{301}"].map(exists),
            expected,
            "{}",
            profile.name
        );
    }
}

#[test]
fn only_windows_refuses_to_replace_a_file_that_an_application_has_open() {
    for profile in Profile::ALL {
        let machine = Machine::new(profile);
        let [source, target] = ["new", "old"].map(|name| machine.get_path(Actor::Product, name));
        vfs::write(&source, "").unwrap();
        let _file = File::create(machine.get_path(Actor::User, "old")).unwrap();
        let error = vfs::rename(&source, &target)
            .err()
            .map(|error| error.kind());
        assert_eq!(
            error,
            (profile == Profile::WINDOWS).then_some(ErrorKind::ResourceBusy)
        );
    }
}

#[test]
fn sqlite_keeps_each_acknowledged_transaction_wherever_power_fails() {
    let open = |machine: &Machine| {
        let path = machine.get_path(Actor::Product, "database");
        let vfs_name = vfs::get_sqlite_vfs(&path).unwrap();
        rusqlite::Connection::open_with_flags_and_vfs(path, Default::default(), vfs_name).unwrap()
    };
    for (journal_mode, call_count) in ["WAL", "DELETE"]
        .iter()
        .flat_map(|mode| (0..150).map(move |count| (mode, count)))
    {
        let machine = Machine::new(Profile::LINUX);
        let connection = open(&machine);
        let setup = format!(
            "PRAGMA journal_mode = {journal_mode}; PRAGMA synchronous = EXTRA; CREATE TABLE t (value)"
        );
        connection.execute_batch(&setup).unwrap();
        let mut calls = 0..call_count;
        machine.set_hook(Some(Box::new(move |_| {
            calls.next().is_none().then_some(Fault::Stop)
        })));
        let insert = || {
            connection
                .execute("INSERT INTO t VALUES (zeroblob(5000))", [])
                .ok()
        };
        let acknowledged_count = std::iter::from_fn(insert).count() as i64;
        drop(connection);
        machine.set_hook(None);
        machine.lose_power(&mut ChaCha8Rng::seed_from_u64(call_count));
        let sql = "SELECT count(*), (SELECT * FROM pragma_integrity_check) FROM t";
        let (count, check): (i64, String) =
            (open(&machine).query_row(sql, [], |row| Ok((row.get(0)?, row.get(1)?)))).unwrap();
        assert_eq!(check, "ok");
        assert!(
            (0..=1).contains(&(count - acknowledged_count)),
            "{journal_mode}, {call_count} calls"
        );
    }
}
