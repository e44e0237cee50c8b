//! Reads the inline content of a checkout's files ahead, in the order of the history.
//!
//! Files are written in the order of their paths, in which each would need its segment read and its batch decrypted again.

use std::collections::HashMap;

use gannet_content::get_thread_pool;
use gannet_local::{FileEntry, InlineReader, LocalRepository};
use gannet_model::{
    Content,
    keys::{SecretBytes, share_secret_bytes},
};
use gannet_platform::vfs::File;
use rayon::prelude::*;

use crate::{ManageFiles, plan::PlannedTask};

/// Fewer files are read one by one.
const MIN_FILE_COUNT: usize = 16;
/// The files that one thread reads at a time, and the most that stay in memory.
const CHUNK_FILE_COUNT: usize = 1024;

/// Only a cache: a file that it lacks is read from the history.
#[derive(Default)]
pub(super) struct InlineContents<'a> {
    /// By path, where the content starts in `storage`.
    offsets: HashMap<&'a str, u64>,
    storage: Option<Storage>,
}

enum Storage {
    Memory(SecretBytes),
    /// It has no name, and is in the device's home.
    File(File),
}

impl<'a> InlineContents<'a> {
    pub fn read(repository: &LocalRepository, tasks: &'a [PlannedTask]) -> Self {
        let mut tasks = Vec::from_iter(tasks.iter().filter(|task| task.inline_location.is_some()));
        if tasks.len() < MIN_FILE_COUNT {
            return Self::default();
        }
        tasks.sort_by_key(|task| task.inline_location);
        let (mut offsets, mut total_bytes) = (HashMap::with_capacity(tasks.len()), 0);
        for task in &tasks {
            offsets.insert(task.path.as_str(), total_bytes);
            total_bytes += task.size.unwrap_or(0);
        }
        if tasks.len() <= CHUNK_FILE_COUNT {
            return Self {
                offsets,
                storage: Some(Storage::Memory(read_chunk(repository, &tasks))),
            };
        }
        // The files need their space first.
        let file = (repository
            .manage_files()
            .has_space_for_files(tasks.len() as u64, total_bytes)
            .unwrap_or(false))
        .then(|| {
            tempfile::tempfile_in(repository.get_device().get_home())
                .ok()
                .map(File::new)
        })
        .flatten();
        let write_chunks = |file: &File| {
            tasks.par_chunks(CHUNK_FILE_COUNT).try_for_each(|chunk| {
                file.write_all_at(
                    &read_chunk(repository, chunk).0,
                    offsets[chunk[0].path.as_str()],
                )
            })
        };
        let file = file.filter(|file| get_thread_pool().install(|| write_chunks(file)).is_ok());
        Self {
            offsets,
            storage: file.map(Storage::File),
        }
    }

    /// Returns the verified content of `entry`.
    pub fn get_content(&self, entry: &FileEntry) -> Option<Content> {
        let (offset, mut bytes) = (
            *self.offsets.get(entry.path.as_str())?,
            vec![0; entry.size as usize],
        );
        match self.storage.as_ref()? {
            Storage::Memory(all) => {
                bytes.copy_from_slice(all.0.get(offset as usize..)?.get(..entry.size as usize)?)
            }
            Storage::File(file) => file.read_exact_at(&mut bytes, offset).ok()?,
        }
        Some(Content::Inline(share_secret_bytes(bytes)))
            .filter(|content| content.to_ref() == entry.content)
    }
}

/// Returns the concatenated contents of `tasks`, with zeros for each that cannot be read.
fn read_chunk(repository: &LocalRepository, tasks: &[&PlannedTask]) -> SecretBytes {
    let get_size = |task: &PlannedTask| task.size.unwrap_or(0) as usize;
    let mut output = SecretBytes(Vec::with_capacity(
        tasks.iter().map(|task| get_size(task)).sum(),
    ));
    let mut reader = InlineReader::new(repository);
    for task in tasks {
        let end = output.0.len() + get_size(task);
        if let Some(location) = task.inline_location
            && let Ok(Some(Content::Inline(bytes))) = reader.read_content(location, &task.path)
            && bytes.len() == get_size(task)
        {
            output.0.extend_from_slice(&bytes);
        }
        output.0.resize(end, 0);
    }
    output
}
