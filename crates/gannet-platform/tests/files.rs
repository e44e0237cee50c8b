//! The contracts that the store and the working directory rely on.

use std::{
    fs::{self, File},
    io::ErrorKind,
};

use gannet_platform::*;
use tempfile::TempDir;

/// Returns a directory with the files `new` and `old`, each of which contains its name.
fn create_fixture() -> (TempDir, Directory) {
    let root = tempfile::tempdir().unwrap();
    for name in ["new", "old"] {
        fs::write(root.path().join(name), name).unwrap();
    }
    let directory = Directory::open(root.path()).unwrap();
    (root, directory)
}

#[test]
fn exchange_keeps_the_replaced_file_and_rename_replaces_none() {
    let (root, directory) = create_fixture();
    let error = directory.rename_new("new", &directory, "old").unwrap_err();
    assert_eq!(error.kind(), ErrorKind::AlreadyExists);
    directory
        .exchange("new", &directory, "old", |_| false)
        .unwrap();
    let contents = ["new", "old"].map(|name| fs::read_to_string(root.path().join(name)).unwrap());
    assert_eq!(contents, ["old", "new"]);
    assert_eq!(root.path().read_dir().unwrap().count(), 2);
}

#[test]
fn exchange_destroys_no_concurrent_save() {
    for index in 0..200 {
        let (root, directory) = create_fixture();
        let [saved_path, path] = ["saved", "old"].map(|name| root.path().join(name));
        fs::write(&saved_path, "saved").unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| directory.exchange("new", &directory, "old", |_| false));
            std::thread::sleep(std::time::Duration::from_micros(index % 40 * 50));
            // A refused save keeps its temporary name.
            let _ = fs::rename(saved_path, path);
        });
        let mut entries = root.path().read_dir().unwrap();
        let is_kept = entries.any(|entry| fs::read(entry.unwrap().path()).unwrap() == b"saved");
        assert!(is_kept, "attempt {index}");
    }
}

#[test]
fn lock_excludes_other_locks_and_no_reader() {
    let (root, _directory) = create_fixture();
    let path = root.path().join("old");
    let [first, second] =
        [(); 2].map(|()| File::options().read(true).write(true).open(&path).unwrap());
    lock_file(&first, LockMode::Exclusive).unwrap();
    assert!(!try_lock_file(&second, LockMode::Shared).unwrap());
    assert_eq!(fs::read(&path).unwrap(), b"old");
    unlock_file(&first).unwrap();
    assert!(try_lock_file(&second, LockMode::Shared).unwrap());
    assert!(try_lock_file(&first, LockMode::Shared).unwrap());
}

#[cfg(any(target_os = "linux", windows))]
#[test]
fn open_writer_is_detected() {
    let (root, directory) = create_fixture();
    let (file, _) = directory.open_file("old").unwrap();
    // Wine has no oplocks.
    let is_known = cfg!(unix) || get_file_use(&file) != FileUse::Unknown;
    let assert_use = |expected| {
        assert_eq!(is_database_open(&file), expected == FileUse::Open);
        assert_eq!(has_writer(&file), is_known && expected == FileUse::Open);
        assert_eq!(get_file_use(&file) == expected, is_known);
    };
    assert_use(FileUse::Closed);
    let path = root.path().join("old");
    let writer = open_like_sqlite(&path);
    assert_use(FileUse::Open);
    drop(writer);
    // On Windows this writer permits deletion, so only an oplock detects it.
    let _writer = File::options().write(true).open(path).unwrap();
    assert!(!is_known || has_writer(&file) && get_file_use(&file) == FileUse::Open);
}

#[cfg(any(target_os = "linux", windows))]
fn open_like_sqlite(path: &std::path::Path) -> File {
    let mut options = File::options();
    #[cfg(windows)]
    {
        use std::os::windows::fs::OpenOptionsExt;

        use windows_sys::Win32::Storage::FileSystem::{FILE_SHARE_READ, FILE_SHARE_WRITE};
        options.share_mode(FILE_SHARE_READ | FILE_SHARE_WRITE);
    }
    options.read(true).write(true).open(path).unwrap()
}

#[cfg(windows)]
#[test]
fn exclusive_write_permits_a_new_connection_and_is_refused_beside_one() {
    let (root, _directory) = create_fixture();
    let path = root.path().join("old");
    let file = open_without_following(&path).unwrap();
    let _connection = run_exclusively(&file, || open_like_sqlite(&path)).unwrap();
    let error = run_exclusively(&file, || ()).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::WouldBlock);
}

#[cfg(windows)]
#[test]
fn examining_a_file_never_fails_the_open_of_a_logger() {
    use std::{io::Write, os::windows::fs::OpenOptionsExt};

    use windows_sys::Win32::Storage::FileSystem::FILE_SHARE_READ;
    let (root, directory) = create_fixture();
    let path = root.path().join("old");
    let logger = std::thread::spawn(move || {
        let mut options = File::options();
        options.append(true).share_mode(FILE_SHARE_READ);
        let results = (0..2000).map(|_| options.open(&path)?.write_all(b"record\n"));
        results.filter(Result::is_err).count()
    });
    while !logger.is_finished() {
        let (file, _) = directory.open_file("old").unwrap();
        let _ = (
            has_writer(&file),
            get_file_use(&file),
            sync_read_only_file(&file),
        );
    }
    assert_eq!(logger.join().unwrap(), 0);
}

#[cfg(windows)]
#[test]
fn open_file_is_not_replaced() {
    let (root, directory) = create_fixture();
    let _reader = File::open(root.path().join("old")).unwrap();
    let error = directory
        .exchange("new", &directory, "old", |_| false)
        .unwrap_err();
    assert_eq!(error.kind(), ErrorKind::ResourceBusy);
    assert_eq!(fs::read(root.path().join("old")).unwrap(), b"old");
    assert_eq!(root.path().read_dir().unwrap().count(), 2);
}

#[cfg(windows)]
#[test]
fn no_name_leaves_its_directory() {
    let (root, parent) = create_fixture();
    parent.create_child("child").unwrap();
    let child = parent.open_child("child").unwrap();
    let absolute_path = root.path().join("old");
    for name in [
        "..",
        r"..\old",
        r"..\x",
        "C:",
        "a:stream",
        "NUL",
        "a.",
        absolute_path.to_str().unwrap(),
    ] {
        let errors = [
            child.get_node(name).err(),
            child.open_file(name).err(),
            child.open_child(name).err(),
            child.create_file(name, false).err(),
            child.create_child(name).err(),
            child.remove_file(name).err(),
            child.remove_child(name).err(),
            parent.rename_new("new", &child, name).err(),
            parent.exchange("new", &child, name, |_| false).err(),
        ];
        assert_eq!(
            errors.map(|error| Some(error?.kind())),
            [Some(ErrorKind::InvalidFilename); 9],
            "{name}"
        );
    }
    // A call that takes a path keeps that path valid.
    child.create_child("created").unwrap();
    assert!(fs::rename(root.path().join("child"), root.path().join("moved")).is_err());
}

#[cfg(windows)]
#[test]
#[allow(unsafe_code)]
fn short_name_does_not_reach_its_directory() {
    use std::os::windows::ffi::OsStrExt;

    use windows_sys::Win32::Storage::FileSystem::GetShortPathNameW;
    let (root, directory) = create_fixture();
    directory.create_child(".gannet").unwrap();
    let mut path = Vec::from_iter(root.path().join(".gannet").as_os_str().encode_wide());
    path.resize(1024, 0);
    let buffer = path.as_mut_ptr();
    // SAFETY: the buffer ends with a NUL and has the given length. It may be both input and output.
    let length = unsafe { GetShortPathNameW(buffer, buffer, 1024) };
    let short_path = String::from_utf16(&path[..length as usize]).unwrap();
    let short_name = short_path.rsplit_once('\\').unwrap().1;
    // A volume may have short names disabled.
    if short_name != ".gannet" {
        assert_eq!(
            directory.open_child(short_name).unwrap_err().kind(),
            ErrorKind::InvalidFilename
        );
    }
    directory.create_child("own~1").unwrap();
    directory.open_child("own~1").unwrap();
}

#[test]
fn directory_that_is_being_read_can_be_renamed_and_its_successor_is_not_written() {
    let (root, directory) = create_fixture();
    let [path, moved_path] = ["data", "moved"].map(|name| root.path().join(name));
    fs::create_dir(&path).unwrap();
    // More than one buffer of a listing on Windows.
    let expected = Vec::from_iter((0..700).map(|index| format!("{index:03} é")));
    for name in &expected {
        fs::write(path.join(name), "").unwrap();
    }
    let child = directory.open_child("data").unwrap();
    assert!(!child.is_empty().unwrap());

    fs::rename(&path, &moved_path).unwrap();
    fs::create_dir(&path).unwrap();

    let mut names = Vec::new();
    let add_name = |name: &[u8], _| names.push(String::from_utf8(name.to_vec()).unwrap());
    child.for_each_name(add_name).unwrap();
    names.sort();
    assert_eq!(names, expected);
    child.sync().unwrap();
    let is_created = child.create_child("created").is_ok();
    assert_eq!(moved_path.join("created").exists(), is_created);
    assert_eq!(path.read_dir().unwrap().count(), 0);
}

/// SQLite rolls back a journal that still exists after its deletion has succeeded.
#[test]
fn journal_that_is_being_read_is_gone_once_its_deletion_succeeds() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("points.db-journal");
    std::fs::write(&path, "pages").unwrap();
    let handle = Directory::open(directory.path()).unwrap();
    let _journal = handle.open_file("points.db-journal").unwrap();
    let is_deleted = std::fs::remove_file(&path).is_ok();
    assert_eq!(is_deleted, cfg!(unix));
    assert_eq!(path.exists(), !is_deleted);
}

#[test]
fn path_metadata_equals_that_of_the_open_file_beyond_260_characters() {
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join("d".repeat(200));
    let path = directory.join("f".repeat(200));
    fs::create_dir(&directory).unwrap();
    fs::write(&path, "pages").unwrap();
    let expected = PathMetadata {
        is_file: true,
        size: 5,
        mtime_ns: FileStat::read(&File::open(&path).unwrap())
            .unwrap()
            .mtime_ns,
    };
    assert_eq!(read_path_metadata(&path).unwrap(), expected);
    assert!(!read_path_metadata(&directory).unwrap().is_file);
}
