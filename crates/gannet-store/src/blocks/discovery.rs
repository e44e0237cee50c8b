//! Finds pack files, and tails of them, that the index lacks: after a restore, a lost or rolled back
//! index, a killed writer, or the return of a volume.

use std::{collections::HashMap, fs, io, path::Path, sync::atomic::Ordering::SeqCst};

use super::{BlockStore, pack::PACK_EXTENSION, replacement::REPLACEMENT_SUFFIX, volume::Volume};
use crate::{StoreError, error::IoContext, filesystem::LockedFile};

/// Held while packs are indexed, so that no other process takes the index for complete.
const LOCK_FILE_NAME: &str = "blocks.discovery-lock";

impl BlockStore {
    /// Indexes the intact blocks beyond the indexed length of each pack on the online volumes.
    /// After a success it does nothing until a volume returns.
    pub(crate) fn index_packs(&self) -> Result<(), StoreError> {
        let mut indexed_generation = self.0.indexed_generation.lock();
        let generation = Some(self.0.volume_generation.load(SeqCst));
        if *indexed_generation == generation {
            return Ok(());
        }
        let mut result = Ok(());
        for volume in self.list_volumes()? {
            if volume.status.is_online {
                result = result.and(self.index_volume(&volume));
            }
        }
        result.inspect(|()| *indexed_generation = generation)
    }

    fn index_volume(&self, volume: &Volume) -> Result<(), StoreError> {
        self.finish_replacements(volume)?;
        let names = list_file_names(&volume.status.path)?;
        let indexed_lengths: HashMap<String, u64> = self.get_index().read(|connection| {
            let mut select =
                connection.prepare("SELECT name, max(length, 0) FROM packs WHERE volume = ?1")?;
            let rows = select.query_map([volume.number], |row| row.try_into())?;
            Ok::<_, StoreError>(rows.collect::<Result<_, _>>()?)
        })?;
        let (mut lock, mut result) = (None, Ok(()));
        for name in names {
            let (path, indexed_length) =
                (volume.status.path.join(&name), indexed_lengths.get(&name));
            if name.ends_with(REPLACEMENT_SUFFIX) && indexed_length.is_none() {
                result = result.and(self.delete_abandoned_replacement(volume, &name));
            }
            if !is_pack_name(&name) {
                continue;
            }
            let file_length = match fs::metadata(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => 0,
                metadata => metadata.with_path("measure", &path)?.len(),
            };
            if file_length == 0 || Some(&file_length) == indexed_length {
                continue;
            }
            if lock.is_none() {
                let path = self.0.directory.join(LOCK_FILE_NAME);
                lock = Some(LockedFile::acquire(&path).with_path("lock", &path)?);
            }
            if indexed_length.is_none() {
                tracing::warn!(path = %path.display(), "indexing a pack that the block index lacks");
            }
            // A pack that is leased has a writer, which has indexed it before its first append.
            let adopt = |lease: Option<_>| lease.map(|mut lease| self.adopt_tail(&mut lease));
            let adopted = (self.register_pack(volume, &name))
                .and_then(|pack| adopt(self.try_lease_pack(&pack)?).transpose());
            result = result.and(adopted.map(drop));
        }
        result
    }
}

pub(super) fn list_file_names(directory: &Path) -> Result<Vec<String>, StoreError> {
    let get_name =
        |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into());
    (fs::read_dir(directory).and_then(|entries| entries.map(get_name).collect()))
        .with_path("list", directory)
}

pub(super) fn is_pack_name(name: &str) -> bool {
    (Path::new(name).extension()).is_some_and(|extension| extension == PACK_EXTENSION)
}
