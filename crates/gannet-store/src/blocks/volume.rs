//! Volumes: directories of pack files. A marker file identifies each, and a volume without its marker is offline.

use std::{
    collections::{BTreeSet, HashMap},
    fs, io,
    path::{Path, PathBuf},
    sync::atomic::Ordering::SeqCst,
    time::{Duration, Instant},
};

use gannet_core::RepositoryId;
use gannet_platform::is_media_error;
use rand::seq::IndexedRandom;
use rusqlite::Connection;

use super::{BlockStore, BlockUsage, index, pack::PackLease};
use crate::{
    StoreError,
    error::IoContext,
    filesystem::{self, LockedFile},
    transfer::registration::require_registration,
};

/// The volume inside the store's directory. Its path is stored relative, so that the store can move.
const DEFAULT_VOLUME_PATH: &str = "packs";
const MARKER_FILE_NAME: &str = "gannet-volume";
/// Lists the configured volumes of the last opening, one per line. Backups include it, unlike the index.
const VOLUME_LIST_FILE_NAME: &str = "volumes.txt";
/// The time for which a volume takes no block after a failed write, unless no other can.
const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(60);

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

/// A volume whose blocks are served.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OnlineVolume {
    /// Its key in the index.
    pub number: i64,
    /// Its directory.
    pub path: PathBuf,
    /// Whether it is configured to take new blocks.
    pub is_configured: bool,
    /// The free space of its disk.
    pub free_bytes: u64,
    /// The part of that which new blocks never use.
    pub reserve_bytes: u64,
}

#[derive(Clone, Debug)]
pub(super) struct Volume {
    pub number: i64,
    pub stored_path: String,
    pub status: VolumeStatus,
    marker: String,
}

impl BlockStore {
    /// Takes offline each volume whose marker file is gone or unreadable, brings back each whose marker is there again, and lists all.
    ///
    /// Opening the store, a failed read and a scrub all do this. Losing a volume counts as a loss
    /// in each repository that had blocks on it.
    pub fn check_volumes(&self) -> Result<Vec<VolumeStatus>, StoreError> {
        let mut volumes = self.list_volumes()?;
        for volume in &mut volumes {
            let marker = read_marker(&volume.status.path);
            let is_online = matches!(&marker, Ok(Some(marker)) if *marker == volume.marker);
            let error = marker.err();
            if let Some(error) = error.as_ref().filter(|_| !self.can_isolate_volume_error()) {
                return Err(error.clone());
            }
            if is_online != volume.status.is_online {
                let error = error.map(tracing::field::display);
                tracing::warn!(path = %volume.status.path.display(), is_online, error, "block volume changed state");
                self.get_index()
                    .write(|connection| set_online(connection, volume.number, is_online))?;
                volume.status.is_online = is_online;
                self.0.volume_generation.fetch_add(is_online.into(), SeqCst);
            }
        }
        // A volume that was mounted only after the index was rebuilt has no row yet, or that of its outdated copy.
        for stored_path in self.list_configured_paths()? {
            if !is_online_at(&volumes, &stored_path)
                && let Ok(Some(marker)) = read_marker(&self.0.directory.join(&stored_path))
                && !marker.is_empty()
                && !self.is_marker_configured(&marker)?
            {
                self.register_volume(&marker, &stored_path)?;
                self.0.volume_generation.fetch_add(1, SeqCst);
                volumes = self.list_volumes()?;
            }
        }
        Ok(volumes.into_iter().map(|volume| volume.status).collect())
    }

    /// Returns the volumes that were online at the last check.
    pub fn list_online_volumes(&self) -> Result<Vec<OnlineVolume>, StoreError> {
        let configured = self.list_configured_paths()?;
        let online = (self.list_volumes()?.into_iter()).filter(|volume| volume.status.is_online);
        Ok(Vec::from_iter(online.map(|volume| {
            let space = filesystem::DiskSpace::measure(&volume.status.path).ok();
            let reserve_bytes = space.as_ref().map(|space| space.get_reserve_bytes());
            OnlineVolume {
                number: volume.number,
                is_configured: configured.contains(&volume.stored_path),
                free_bytes: space.map_or(0, |space| space.free_bytes),
                reserve_bytes: (self.0.options.reserve_bytes.or(reserve_bytes)).unwrap_or(0),
                path: volume.status.path,
            }
        })))
    }

    /// Returns a number that rises whenever a volume comes online.
    pub fn get_volume_generation(&self) -> u64 {
        self.0.volume_generation.load(SeqCst)
    }

    /// Returns the directories of the volumes that are offline, but are configured or were online when the store was opened.
    pub fn list_missing_volumes(&self) -> Result<Vec<PathBuf>, StoreError> {
        self.check_volumes()?;
        let (volumes, configured) = (self.list_volumes()?, self.list_configured_paths()?);
        // The outdated copy of a moved volume has neither.
        let is_in_use = |path: &&String| {
            configured.contains(path) || volumes.iter().any(|volume| volume.stored_path == **path)
        };
        Ok((self.0.expected_paths.get().into_iter().flatten())
            .filter(is_in_use)
            .filter(|stored_path| !is_online_at(&volumes, stored_path))
            .map(|stored_path| self.0.directory.join(stored_path))
            .collect())
    }

    /// Returns the directory of a missing volume that has blocks of `repository`, or whose content the index lacks.
    pub(crate) fn find_missing_volume(
        &self,
        repository: &RepositoryId,
    ) -> Result<Option<PathBuf>, StoreError> {
        let (missing_paths, volumes) = (self.list_missing_volumes()?, self.list_volumes()?);
        self.get_index().read(|connection| {
            let mut select = connection.prepare_cached(
                "SELECT 1 FROM block_usage JOIN block_repositories ON number = repository
                 WHERE id = ?1 AND volume = ?2 AND block_count > 0",
            )?;
            for path in missing_paths {
                let (mut is_known, mut has_blocks) = (false, false);
                for volume in volumes.iter().filter(|volume| volume.status.path == path) {
                    is_known = true;
                    has_blocks |= select.exists((&repository.0, volume.number))?;
                }
                if has_blocks || !is_known {
                    return Ok(Some(path));
                }
            }
            Ok(None)
        })
    }

    /// Records each configured volume under its current path, and initializes the new ones. A directory
    /// without a marker that was a volume at the last opening stays offline: it may be an empty mount point.
    pub(super) fn register_volumes(&self) -> Result<(), StoreError> {
        let (known, configured) = (self.list_volumes()?, self.list_configured_paths()?);
        let list_path = self.0.directory.join(VOLUME_LIST_FILE_NAME);
        let stored_list = match fs::read_to_string(&list_path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            text => Some(text.with_path("read", &list_path)?),
        };
        let has_default_volume = self.0.options.volumes.is_empty();
        let was_used = |stored_path: &str| match &stored_list {
            _ if has_default_volume => false,
            Some(list) => list.lines().any(|line| line == stored_path),
            None => known.iter().any(|volume| volume.stored_path == stored_path),
        };
        self.check_distinct_markers(&configured)?;
        let (mut first_error, mut list) = (None, String::new());
        for stored_path in &configured {
            let path = self.0.directory.join(stored_path);
            let marker = read_marker(&path).and_then(|marker| match marker {
                Some(marker) if !marker.is_empty() => Ok(Some(marker)),
                None if was_used(stored_path) => Ok(None),
                _ => create_marker(&path).map(Some),
            });
            if matches!(marker, Ok(Some(_))) || was_used(stored_path) {
                list += &format!("{stored_path}\n");
            }
            match marker {
                Ok(Some(marker)) => {
                    if !(known.iter())
                        .any(|volume| volume.marker == marker && volume.stored_path == *stored_path)
                    {
                        self.register_volume(&marker, stored_path)?;
                    }
                }
                Ok(None) => tracing::warn!(
                    path = %path.display(),
                    "block volume is offline; mount it, or if its disk was replaced, create an empty file {MARKER_FILE_NAME} in it and restart"
                ),
                Err(error) => {
                    tracing::warn!(%error, "block volume is unusable");
                    first_error.get_or_insert(error);
                }
            }
        }
        first_error
            .filter(|_| list.is_empty())
            .map_or(Ok(()), Err)?;
        if !has_default_volume
            && stored_list.as_ref() != Some(&list)
            && let Err(error) = filesystem::replace_file(&list_path, list.as_bytes(), 0o666)
        {
            tracing::warn!(%error, path = %list_path.display(), "cannot store the list of volumes");
        }
        if known.is_empty() && !has_default_volume {
            self.register_default_volume()?;
        }
        self.check_volumes()?;
        let online_paths = (self.list_volumes()?.into_iter())
            .filter(|volume| volume.status.is_online)
            .map(|volume| volume.stored_path);
        let paths = BTreeSet::from_iter(online_paths.chain(configured));
        self.0.expected_paths.get_or_init(|| Vec::from_iter(paths));
        Ok(())
    }

    /// Fails if two of `stored_paths` have one marker, since the index has only one path for each.
    fn check_distinct_markers(&self, stored_paths: &[String]) -> Result<(), StoreError> {
        let mut paths_by_marker = HashMap::new();
        for stored_path in stored_paths {
            let path = self.0.directory.join(stored_path);
            if let Ok(Some(marker)) = read_marker(&path)
                && !marker.is_empty()
                && let Some(other_path) = paths_by_marker.insert(marker, path.clone())
                && other_path != path
            {
                return Err(StoreError::CopiedVolume { path, other_path });
            }
        }
        Ok(())
    }

    /// Returns whether a failed read says something about one volume. It does not if the store's own
    /// directory is the volume or is unreadable too, as when the process is out of file descriptors.
    fn can_isolate_volume_error(&self) -> bool {
        !self.0.options.volumes.is_empty() && fs::read_dir(&self.0.directory).is_ok()
    }

    /// Registers the default volume if it exists, since it may hold blocks from before other volumes were configured.
    pub(super) fn register_default_volume(&self) -> Result<(), StoreError> {
        match read_marker(&self.0.directory.join(DEFAULT_VOLUME_PATH))? {
            // If it was moved to a configured path, this directory is the outdated copy.
            Some(marker) if !self.is_marker_configured(&marker)? => {
                self.register_volume(&marker, DEFAULT_VOLUME_PATH)
            }
            _ => Ok(()),
        }
    }

    /// Returns whether the index has the volume with `marker` at a configured path.
    fn is_marker_configured(&self, marker: &str) -> Result<bool, StoreError> {
        let configured = self.list_configured_paths()?;
        Ok((self.list_volumes()?.iter())
            .any(|volume| volume.marker == marker && configured.contains(&volume.stored_path)))
    }

    /// Leases a pack on any volume that has room for `needed_bytes` and can be written, and returns it with
    /// that volume's space above the reserve.
    pub(super) fn lease_writable_pack(
        &self,
        needed_bytes: u64,
    ) -> Result<(PackLease, u64), StoreError> {
        let (mut failed_numbers, mut lease_error) = (Vec::new(), None);
        loop {
            let (volume, usable_bytes) = self
                .select_volume(needed_bytes, &failed_numbers)
                .map_err(|error| lease_error.take().unwrap_or(error))?;
            match self.lease_pack(&volume) {
                Err(error @ StoreError::Io { .. }) => {
                    self.record_write_failure(volume.number, &error);
                    failed_numbers.push(volume.number);
                    lease_error = Some(error);
                }
                lease => return Ok((lease?, usable_bytes)),
            }
        }
    }

    /// Has [`Self::select_volume`] prefer the other volumes for [`WRITE_RETRY_INTERVAL`].
    pub(super) fn record_write_failure(&self, volume_number: i64, error: &StoreError) {
        if !self.0.options.volumes.is_empty() && !self.has_write_failure(volume_number) {
            tracing::error!(%error, "cannot write to a block volume");
            (self.0.write_failures.lock()).insert(volume_number, Instant::now());
        }
    }

    fn has_write_failure(&self, volume_number: i64) -> bool {
        (self.0.write_failures.lock().get(&volume_number))
            .is_some_and(|time| time.elapsed() < WRITE_RETRY_INTERVAL)
    }

    /// Picks a configured online volume outside `excluded_numbers` at random, weighted by its space above
    /// the reserve, and returns it with that space.
    pub(super) fn select_volume(
        &self,
        needed_bytes: u64,
        excluded_numbers: &[i64],
    ) -> Result<(Volume, u64), StoreError> {
        Ok((self.select_volumes(needed_bytes, excluded_numbers, 1)?).swap_remove(0))
    }

    /// Like [`Self::select_volume`], but picks from one to `count` distinct volumes.
    pub(super) fn select_volumes(
        &self,
        needed_bytes: u64,
        excluded_numbers: &[i64],
        count: usize,
    ) -> Result<Vec<(Volume, u64)>, StoreError> {
        self.check_volumes()?;
        let configured = self.list_configured_paths()?;
        let mut refusal = StoreError::NoVolume {
            path: self.0.directory.clone(),
        };
        let mut candidates = Vec::new();
        for volume in self.list_volumes()? {
            if volume.status.is_online
                && configured.contains(&volume.stored_path)
                && !excluded_numbers.contains(&volume.number)
            {
                match self.measure_usable_bytes(&volume, needed_bytes) {
                    Ok(usable_bytes) => candidates.push((volume, usable_bytes)),
                    Err(error) => refusal = error,
                }
            }
        }
        let (failing, healthy): (Vec<_>, Vec<_>) =
            (candidates.into_iter()).partition(|(volume, _)| self.has_write_failure(volume.number));
        let candidates = if healthy.is_empty() { failing } else { healthy };
        let choice = candidates.sample_weighted(
            &mut gannet_core::create_rng(),
            count,
            |(_, usable_bytes)| *usable_bytes as f64,
        );
        let chosen = Vec::from_iter(choice.into_iter().flatten().cloned());
        (!chosen.is_empty()).then_some(chosen).ok_or(refusal)
    }

    /// Returns the space above the reserve on all configured online volumes. Volumes on one disk each count it.
    pub fn measure_free_bytes(&self) -> Result<u64, StoreError> {
        let (configured, mut volumes) = (self.list_configured_paths()?, self.list_volumes()?);
        volumes
            .retain(|volume| volume.status.is_online && configured.contains(&volume.stored_path));
        let sizes = volumes
            .iter()
            .map(|volume| self.measure_usable_bytes(volume, 0));
        sizes.sum()
    }

    /// Returns the space of `volume` above the reserve, and fails if that is less than `needed_bytes`.
    pub(super) fn measure_usable_bytes(
        &self,
        volume: &Volume,
        needed_bytes: u64,
    ) -> Result<u64, StoreError> {
        self.measure_usable_bytes_at(&volume.status.path, needed_bytes)
    }

    /// Like [`Self::measure_usable_bytes`], for the disk of `path`.
    pub(super) fn measure_usable_bytes_at(
        &self,
        path: &Path,
        needed_bytes: u64,
    ) -> Result<u64, StoreError> {
        let space = filesystem::DiskSpace::measure(path).with_path("measure", path)?;
        let reserve_bytes = (self.0.options.reserve_bytes).unwrap_or(space.get_reserve_bytes());
        match space.free_bytes.saturating_sub(reserve_bytes) {
            usable_bytes if usable_bytes >= needed_bytes => Ok(usable_bytes),
            _ => Err(StoreError::ReserveReached {
                path: path.into(),
                free_bytes: space.free_bytes,
                reserve_bytes,
            }),
        }
    }

    pub(super) fn get_volume(&self, number: i64) -> Result<Volume, StoreError> {
        (self.list_volumes()?.into_iter())
            .find(|volume| volume.number == number)
            .ok_or_else(|| StoreError::from_damage(format!("the index lacks volume {number}")))
    }

    pub(super) fn list_volumes(&self) -> Result<Vec<Volume>, StoreError> {
        self.get_index().read(|connection| {
            let mut statement = connection.prepare_cached(
                "SELECT number, marker, path, is_online, max(block_count, 0), max(byte_count, 0) FROM volumes
                 WHERE number > 0 ORDER BY number",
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

fn is_online_at(volumes: &[Volume], stored_path: &str) -> bool {
    (volumes.iter()).any(|volume| volume.status.is_online && volume.stored_path == stored_path)
}

fn set_online(connection: &Connection, volume: i64, is_online: bool) -> Result<(), StoreError> {
    let change_count = connection.execute(
        "UPDATE volumes SET is_online = ?2 WHERE number = ?1 AND is_online != ?2",
        (volume, is_online),
    )?;
    if change_count > 0 {
        let mut statement = connection.prepare(
            "SELECT r.id FROM block_usage u JOIN block_repositories r ON r.number = u.repository
             WHERE u.volume = ?1 AND u.block_count > 0",
        )?;
        for repository in statement.query_map([volume], |row| row.get(0).map(RepositoryId))? {
            let repository = repository?;
            if is_online {
                let number = index::get_repository_number(connection, &repository)?;
                require_registration(connection, number)?;
            } else {
                index::record_loss(connection, &repository)?;
            }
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
        if !path.try_exists()? || fs::read(&path)?.trim_ascii().is_empty() {
            let marker = format!("{:032x}\n", gannet_core::generate_random::<u128>());
            filesystem::replace_file(&path, marker.as_bytes(), 0o666)?;
        }
        Ok(fs::read_to_string(&path)?.trim().into())
    };
    create().with_path("create", &path)
}
