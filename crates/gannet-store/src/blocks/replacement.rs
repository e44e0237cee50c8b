//! Rewrites a pack under its own name, so that a backup of a running relay finds each block in the file
//! that held it when the backup began, whenever it opens that file.
//!
//! The records are copied to `NAME.RANDOM.new`, one transaction points the index at that file, and the
//! file is renamed to `NAME`. Until the index has that name too, a reader tries both.

use std::{
    fs,
    io::{self, Write},
    path::PathBuf,
};

use gannet_platform::{LockMode, try_lock_file};

use super::{
    BlockStore,
    compaction::{Records, commit_moves, copy_records},
    pack::{Pack, PackLease, insert_pack},
    volume::Volume,
};
use crate::{
    StepCallback, StoreError,
    error::IoContext,
    filesystem::{self, LockedFile},
};

pub(super) const REPLACEMENT_SUFFIX: &str = ".new";

impl BlockStore {
    /// Replaces the file of `source` by one that has only `records`. Returns false if it was stopped.
    pub(super) fn replace_pack(
        &self,
        volume: &Volume,
        source: PackLease,
        records: &Records,
        should_continue: StepCallback,
    ) -> Result<bool, StoreError> {
        let suffix = format!(
            "{:016x}{REPLACEMENT_SUFFIX}",
            gannet_core::generate_random::<u64>()
        );
        let name = format!("{}.{suffix}", source.pack.name);
        let path = volume.status.path.join(&name);
        let file = LockedFile::acquire(&path).with_path("create", &path)?;
        // Until it was locked, the file looked abandoned to `delete_abandoned_replacement`.
        fs::metadata(&path).with_path("create", &path)?;
        let write_records = || {
            let (mut moves, mut length) = (Vec::new(), 0);
            while moves.len() < records.len() {
                let remaining = &records[moves.len()..];
                let buffer = copy_records(self, &source, remaining, length, &mut moves)?;
                (&file.0).write_all(&buffer).with_path("write", &path)?;
                length += buffer.len() as u64;
                if !should_continue() {
                    return Ok(None);
                }
            }
            (file.0.sync_all()).with_path("sync", &path)?;
            filesystem::sync_parent(&path).with_path("sync the directory of", &path)?;
            Ok(Some((moves, length)))
        };
        let (moves, length) = match write_records() {
            Ok(Some(written)) => written,
            result => {
                drop((file, fs::remove_file(&path)));
                return result.map(|_| false);
            }
        };
        self.get_index().write(|connection| {
            let target = insert_pack(connection, volume, &name)?;
            commit_moves(connection, &source.pack, &target, &moves, length)?;
            let delete = "DELETE FROM packs WHERE number = ?1 AND block_count = 0";
            if connection.execute(delete, [source.pack.number])? == 0 {
                return Err(StoreError::from_damage(format!(
                    "the index counts more blocks in {} than it lists",
                    source.path.display()
                )));
            }
            let delete = "DELETE FROM sparse_packs WHERE pack = ?1";
            Ok(connection.execute(delete, [source.pack.number])?)
        })?;
        drop((source, file));
        self.finish_replacements(volume).map(|()| true)
    }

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
