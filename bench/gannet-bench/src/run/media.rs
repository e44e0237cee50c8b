//! Writes media into working directories, and checks the media that they show.

use std::{
    fs::{self, File},
    io::{BufWriter, Write},
    path::PathBuf,
};

use anyhow::Result;

use super::{Run, files::check_digest};

/// Writes the file `media_index` into its author's working directory.
pub fn save_media(run: &Run, media_index: usize) -> Result<()> {
    let path = get_media_path(run, run.plan.media[media_index].author_index, media_index);
    fs::create_dir_all(path.parent().expect("the path has a directory"))?;
    let mut output = BufWriter::with_capacity(1 << 20, File::create(path)?);
    run.plan.write_media(media_index, &mut output)?;
    Ok(output.flush()?)
}

/// Returns whether a device shows the file `media_index`. A wrong size is a violation.
pub fn is_media_visible(run: &Run, device_index: usize, media_index: usize) -> bool {
    let path = get_media_path(run, device_index, media_index);
    let expected_bytes = run.plan.media[media_index].byte_count;
    let size = path.metadata().map(|metadata| metadata.len()).ok();
    if let Some(size) = size.filter(|&size| size != expected_bytes) {
        run.add_violation(
            device_index,
            format!(
                "{} was visible with {size} of {expected_bytes} bytes",
                path.display()
            ),
        );
    }
    size.is_some()
}

/// Reports a violation if a device shows the file `media_index` with other content than was saved.
pub fn check_media_content(run: &Run, device_index: usize, media_index: usize) -> Result<()> {
    let mut hasher = blake3::Hasher::new();
    run.plan.write_media(media_index, &mut hasher)?;
    if let Some(description) = check_digest(
        &get_media_path(run, device_index, media_index),
        hasher.finalize().as_bytes(),
    ) {
        run.add_violation(device_index, description);
    }
    Ok(())
}

/// Checks the media of a repository in a device's working directory, and returns their indexes.
pub fn list_checked_media(
    run: &Run,
    device_index: usize,
    repository_index: usize,
) -> Result<Vec<usize>> {
    let indexes = run.plan.repositories[repository_index].media.clone();
    let visible = indexes.filter(|&index| is_media_visible(run, device_index, index));
    visible
        .map(|index| check_media_content(run, device_index, index).map(|()| index))
        .collect()
}

/// Returns the path of the file `media_index` in a device's working directory.
pub fn get_media_path(run: &Run, device_index: usize, media_index: usize) -> PathBuf {
    let repository_index = run.plan.media[media_index].repository_index;
    let directory = run
        .options
        .layout
        .get_document_directory(device_index, repository_index);
    directory.join(run.plan.get_media_name(media_index))
}
