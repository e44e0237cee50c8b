//! Test data and directory snapshots.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Returns `length` incompressible bytes determined by `seed`.
pub fn generate_bytes(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    ChaCha8Rng::seed_from_u64(seed).fill(&mut bytes[..]);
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

/// Returns the content of every regular file below `directory` and outside its `.gannet/`.
pub fn read_files(directory: &Path) -> BTreeMap<String, Vec<u8>> {
    let mut files = BTreeMap::new();
    for path in list_files(directory) {
        let relative_path = path.strip_prefix(directory).unwrap();
        if !relative_path.starts_with(".gannet") {
            files.insert(
                relative_path.display().to_string(),
                fs::read(&path).unwrap(),
            );
        }
    }
    files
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
