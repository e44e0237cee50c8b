//! Functions that the tests of several crates share. They panic on any I/O error.

use std::{
    fs,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

/// The limit on any one command or wait. It is generous, since test machines may be loaded.
pub const TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Polls `condition` until it holds, and panics with `description` after [`TIMEOUT`].
#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "timed out after {TIMEOUT:?} waiting until {description}"
        );
        thread::sleep(POLL_INTERVAL);
    }
}

/// Returns `length` incompressible bytes that follow from `seed`.
pub fn generate_bytes(seed: u8, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new()
        .update(&[seed])
        .finalize_xof()
        .fill(&mut bytes);
    bytes
}

/// Returns the sorted paths of all regular files below `directory`.
pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory).unwrap() {
        let entry = entry.unwrap();
        let file_type = entry.file_type().unwrap();
        if file_type.is_dir() {
            paths.extend(list_files(&entry.path()));
        } else if file_type.is_file() {
            paths.push(entry.path());
        }
    }
    paths.sort();
    paths
}

/// Replaces `target` with a copy of the regular files below `source`, as a backup or restore does.
pub fn copy_directory(source: &Path, target: &Path) {
    if target.exists() {
        fs::remove_dir_all(target).unwrap();
    }
    for path in list_files(source) {
        let target_path = target.join(path.strip_prefix(source).unwrap());
        fs::create_dir_all(target_path.parent().unwrap()).unwrap();
        fs::copy(path, target_path).unwrap();
    }
}
