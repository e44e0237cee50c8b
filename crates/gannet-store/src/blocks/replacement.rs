//! Finishes the rewrite of a pack that a relay of 0.4.0 had begun.
//!
//! It copied the records to `NAME.RANDOM.new`, pointed the index at that file, and renamed the
//! file to `NAME`. Until the index has that name too, a reader tries both.

use std::{fs, io, path::PathBuf};

use gannet_platform::{LockMode, try_lock_file};

use super::{BlockStore, pack::Pack, volume::Volume};
use crate::{
    StoreError,
    error::IoContext,
    filesystem::{self, LockedFile},
};

pub(super) const REPLACEMENT_SUFFIX: &str = ".new";

impl BlockStore {
    /// Gives each replacement on `volume` that the index names its final name.
    pub(super) fn finish_replacements(&self, volume: &Volume) -> Result<(), StoreError> {
        let packs: Vec<Pack> = self.get_index().read(|connection| {
            let mut select = connection.prepare_cached(
                "SELECT number, volume, ?2, name FROM packs WHERE volume = ?1 AND name GLOB '*' || ?3",
            )?;
            let parameters = (volume.number, &volume.stored_path, REPLACEMENT_SUFFIX);
            let rows = select.query_map(parameters, Pack::from_row)?;
            Ok::<_, StoreError>(rows.collect::<Result<_, _>>()?)
        })?;
        for pack in packs {
            let Some(name) = get_final_name(&pack.name) else {
                continue;
            };
            let [source, target] = [&pack.name, name].map(|name| volume.status.path.join(name));
            match fs::rename(&source, &target) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result.with_path("rename", &source)?,
            }
            filesystem::sync_parent(&target).with_path("sync the directory of", &target)?;
            self.get_index().write(|connection| {
                let update = "UPDATE packs SET name = ?2 WHERE number = ?1";
                Ok::<_, StoreError>(connection.execute(update, (pack.number, name))?)
            })?;
        }
        Ok(())
    }

    /// Deletes the replacement `name`, unless it is being written or the index names it.
    pub(super) fn delete_abandoned_replacement(
        &self,
        volume: &Volume,
        name: &str,
    ) -> Result<(), StoreError> {
        let path = volume.status.path.join(name);
        let file = match fs::File::options().write(true).open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            file => file.with_path("open", &path)?,
        };
        if !try_lock_file(&file, LockMode::Exclusive).with_path("lock", &path)? {
            return Ok(());
        }
        let _lock = LockedFile(file);
        let is_indexed = self.get_index().read(|connection| {
            let select = "SELECT 1 FROM packs WHERE volume = ?1 AND name = ?2";
            Ok::<_, StoreError>(connection.prepare(select)?.exists((volume.number, name))?)
        })?;
        match is_indexed {
            true => Ok(()),
            false => fs::remove_file(&path).with_path("delete", &path),
        }
    }

    pub(super) fn get_pack_path(&self, pack: &Pack) -> PathBuf {
        let path = self.0.directory.join(&pack.volume_path).join(&pack.name);
        match get_final_name(&pack.name) {
            Some(name) if matches!(path.try_exists(), Ok(false)) => path.with_file_name(name),
            _ => path,
        }
    }
}

/// Returns the name of the pack that the file `name` replaces, if it is a replacement.
pub(super) fn get_final_name(name: &str) -> Option<&str> {
    Some(name.strip_suffix(REPLACEMENT_SUFFIX)?.rsplit_once('.')?.0)
}
