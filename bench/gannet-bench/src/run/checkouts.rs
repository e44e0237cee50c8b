//! The working directories of weighted repositories, in which each operation is one file.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::Result;
use gannet::Content;

use super::Run;
use crate::{
    history::{Holdings, OperationSet},
    system::files::list_files,
};

/// Returns the paths of the files that the operations of `set` add to a device's working directory.
pub fn list_paths(
    run: &Run,
    device_index: usize,
    repository_index: usize,
    set: &OperationSet,
) -> Result<Vec<PathBuf>> {
    let directory = run
        .options
        .layout
        .get_document_directory(device_index, repository_index);
    let changes = run.get_ledger(repository_index).list_changes(set)?;
    Ok(changes
        .iter()
        .map(|change| directory.join(change.path.as_str()))
        .collect())
}

/// Reports a violation unless a device's working directory has exactly the files of `holdings`.
pub fn check_checkout(
    run: &Run,
    device_index: usize,
    repository_index: usize,
    holdings: &Holdings,
) -> Result<()> {
    let directory = run
        .options
        .layout
        .get_document_directory(device_index, repository_index);
    let changes = run
        .get_ledger(repository_index)
        .list_changes(&holdings.subtract(&Holdings::default()))?;
    let correct =
        changes.iter().filter(
            |change| match change.file.as_ref().map(|file| &file.content) {
                Some(Content::Inline(expected)) => fs::read(directory.join(change.path.as_str()))
                    .is_ok_and(|bytes| bytes == *expected),
                _ => false,
            },
        );
    let (correct_count, file_count) = (correct.count(), list_working_files(&directory).len());
    if correct_count != changes.len() || file_count != changes.len() {
        run.add_violation(
            device_index,
            format!(
                "{} has {file_count} files, of which {correct_count} are correct, expected {}",
                directory.display(),
                changes.len()
            ),
        );
    }
    Ok(())
}

/// Returns the files of a working directory, without the product's own.
pub fn list_working_files(directory: &Path) -> Vec<PathBuf> {
    let (mut paths, state_directory) = (list_files(directory), directory.join(".gannet"));
    paths.retain(|path| !path.starts_with(&state_directory));
    paths
}
