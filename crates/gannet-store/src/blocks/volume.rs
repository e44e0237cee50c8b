//! Volumes: directories of pack files. A marker file identifies each, and a volume without its marker is offline.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use gannet_core::RepositoryId;
use gannet_platform::is_media_error;
use rand::seq::IndexedRandom;
use rusqlite::Connection;

use super::{BlockStore, BlockUsage, index};
use crate::{
    StoreError,
    error::IoContext,
    filesystem::{self, LockedFile},
};

/// The volume inside the store's directory. Its path is stored relative, so that the store can move.
const DEFAULT_VOLUME_PATH: &str = "packs";
const MARKER_FILE_NAME: &str = "gannet-volume";

/// What is known of one volume.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VolumeStatus {
    /// The directory where the volume was last seen.
    pub path: PathBuf,
    /// Whether its blocks are served.
    pub is_online: bool,
    /// The blocks that the index places on it.
    pub usage: BlockUsage,
}

#[derive(Clone, Debug)]
pub(super) struct Volume {
    pub number: i64,
    pub stored_path: String,
    pub status: VolumeStatus,
    marker: String,
}

impl BlockStore {
    /// Takes offline each volume whose marker file is gone, brings back each whose marker is there again, and lists all.
    ///
    /// Opening the store, a failed read and a scrub all do this. Losing a volume counts as a loss
    /// in each repository that had blocks on it.
    pub fn check_volumes(&self) -> Result<Vec<VolumeStatus>, StoreError> {
        let mut statuses = Vec::new();
        for mut volume in self.list_volumes()? {
            let is_online =
                read_marker(&volume.status.path)?.is_some_and(|marker| marker == volume.marker);
            if is_online != volume.status.is_online {
                tracing::warn!(path = %volume.status.path.display(), is_online, "block volume changed state");
                self.get_index()
                    .write(|connection| set_online(connection, volume.number, is_online))?;
                volume.status.is_online = is_online;
            }
            statuses.push(volume.status);
        }
        Ok(statuses)
    }

    /// Records each configured volume under its current path, and initializes those with no marker.
    pub(super) fn register_volumes(&self) -> Result<(), StoreError> {
        let known = self.list_volumes()?;
        let mut first_error = None;
        let mut has_volume = false;
        for stored_path in self.list_configured_paths()? {
            let path = self.0.directory.join(&stored_path);
            let marker = match read_marker(&path)
                .and_then(|marker| marker.map_or_else(|| create_marker(&path), Ok))
            {
                Ok(marker) => marker,
                Err(error) => {
                    tracing::warn!(%error, "block volume is unusable");
                    first_error.get_or_insert(error);
                    continue;
                }
            };
            has_volume = true;
            if !known
                .iter()
                .any(|volume| volume.marker == marker && volume.stored_path == stored_path)
            {
                self.register_volume(&marker, &stored_path)?;
            }
        }
        first_error.filter(|_| !has_volume).map_or(Ok(()), Err)
    }

    /// Registers the default volume if it exists, since it may hold blocks from before other volumes were configured.
    pub(super) fn register_default_volume(&self) -> Result<(), StoreError> {
        match read_marker(&self.0.directory.join(DEFAULT_VOLUME_PATH))? {
            Some(marker) => self.register_volume(&marker, DEFAULT_VOLUME_PATH),
            None => Ok(()),
        }
    }

    /// Picks a configured online volume at random, weighted by its space above the reserve, and returns it with that space.
    pub(super) fn select_volume(&self, needed_bytes: u64) -> Result<(Volume, u64), StoreError> {
        self.check_volumes()?;
        let configured = self.list_configured_paths()?;
        let split_space = |space: filesystem::DiskSpace| {
            (
                space.free_bytes,
                self.0
                    .options
                    .reserve_bytes
                    .unwrap_or(space.get_reserve_bytes()),
            )
        };
        let mut refusal = StoreError::NoVolume {
            path: self.0.directory.clone(),
        };
        let mut candidates = Vec::new();
        for volume in self.list_volumes()? {
            if !volume.status.is_online || !configured.contains(&volume.stored_path) {
                continue;
            }
            let path = volume.status.path.clone();
            match filesystem::DiskSpace::measure(&path)
                .with_path("measure", &path)
                .map(split_space)
            {
                Ok((free_bytes, reserve_bytes))
                    if free_bytes.saturating_sub(reserve_bytes) >= needed_bytes =>
                {
                    candidates.push((volume, free_bytes - reserve_bytes));
                }
                Ok((free_bytes, reserve_bytes)) => {
                    refusal = StoreError::ReserveReached {
                        path,
                        free_bytes,
                        reserve_bytes,
                    }
                }
                Err(error) => refusal = error,
            }
        }
        let choice =
            candidates.choose_weighted(&mut rand::rng(), |(_, usable_bytes)| *usable_bytes as f64);
        choice.cloned().map_err(|_| refusal)
    }

    pub(super) fn list_volumes(&self) -> Result<Vec<Volume>, StoreError> {
        self.get_index().read(|connection| {
            let mut statement = connection.prepare_cached(
                "SELECT number, marker, path, is_online, max(block_count, 0), max(byte_count, 0) FROM volumes ORDER BY number",
            )?;
            let volumes = statement.query_map([], |row| {
                let stored_path: String = row.get(2)?;
                Ok(Volume {
                    number: row.get(0)?,
                    marker: row.get(1)?,
                    status: VolumeStatus {
                        path: self.0.directory.join(&stored_path),
                        is_online: row.get(3)?,
                        usage: BlockUsage { block_count: row.get(4)?, byte_count: row.get(5)? },
                    },
                    stored_path,
                })
            })?;
            Ok(volumes.collect::<Result<_, _>>()?)
        })
    }

    fn register_volume(&self, marker: &str, stored_path: &str) -> Result<(), StoreError> {
        let path = self.0.directory.join(stored_path).join(MARKER_FILE_NAME);
        filesystem::sync_ancestors(&path).with_path("sync the directories of", &path)?;
        self.get_index().write(|connection| {
            connection.execute(
                "INSERT INTO volumes (marker, path, is_online) VALUES (?1, ?2, 1) ON CONFLICT DO UPDATE SET path = ?2",
                [marker, stored_path],
            )?;
            Ok(())
        })
    }

    fn list_configured_paths(&self) -> Result<Vec<String>, StoreError> {
        if self.0.options.volumes.is_empty() {
            return Ok(vec![DEFAULT_VOLUME_PATH.into()]);
        }
        let convert = |path: &PathBuf| {
            let absolute = std::path::absolute(path)?.into_os_string();
            absolute
                .into_string()
                .map_err(|_| io::Error::other("the path is not valid UTF-8"))
        };
        self.0
            .options
            .volumes
            .iter()
            .map(|path| convert(path).with_path("use the volume", path))
            .collect()
    }
}

fn set_online(connection: &Connection, volume: i64, is_online: bool) -> Result<(), StoreError> {
    let change_count = connection.execute(
        "UPDATE volumes SET is_online = ?2 WHERE number = ?1 AND is_online != ?2",
        (volume, is_online),
    )?;
    if change_count > 0 && !is_online {
        let mut statement = connection.prepare(
            "SELECT r.id FROM block_usage u JOIN block_repositories r ON r.number = u.repository
             WHERE u.volume = ?1 AND u.block_count > 0",
        )?;
        for repository in statement.query_map([volume], |row| row.get(0).map(RepositoryId))? {
            index::record_loss(connection, &repository?)?;
        }
    }
    Ok(())
}

/// Returns the volume's marker, or `None` if it is absent or on a failed device.
fn read_marker(volume_path: &Path) -> Result<Option<String>, StoreError> {
    let path = volume_path.join(MARKER_FILE_NAME);
    match fs::read(&path) {
        Ok(bytes) => Ok(Some(String::from_utf8_lossy(&bytes).trim().into())),
        Err(error)
            if is_media_error(&error)
                || matches!(
                    error.kind(),
                    io::ErrorKind::NotFound | io::ErrorKind::NotADirectory
                ) =>
        {
            Ok(None)
        }
        Err(error) => Err(error).with_path("read", &path),
    }
}

fn create_marker(volume_path: &Path) -> Result<String, StoreError> {
    let path = volume_path.join(MARKER_FILE_NAME);
    let create = || {
        filesystem::create_directory(volume_path)?;
        let _lock = LockedFile::acquire(&path.with_extension("lock"))?;
        if !path.try_exists()? {
            let marker = format!("{:032x}\n", rand::random::<u128>());
            filesystem::replace_file(&path, marker.as_bytes(), 0o666)?;
        }
        Ok(fs::read_to_string(&path)?.trim().into())
    };
    create().with_path("create", &path)
}
