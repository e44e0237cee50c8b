//! A relay's bucket: the checks at the start, and what the relay keeps there besides content.

mod rebuild;
mod settings;

use std::{
    collections::HashMap,
    fs, io,
    path::Path,
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use gannet_archive::{Archive, ArchiveError};
use gannet_core::{RepositoryId, StorageError};
use gannet_pack::{Catalog, PackError};
use gannet_s3::S3Storage;
use gannet_store::{BlockStore, Store, blocks::sealed::BUCKET_VOLUME, filesystem::replace_file};
use parking_lot::Mutex;
pub use rebuild::{Rebuild, RebuildQueue, RebuildThread};

use crate::{RelayConfig, RelayError, RelayIdentity};

/// The catalog's local state.
const STATE_FILE_NAME: &str = "bucket.state";
/// The URL and the endpoint that passed the last probe.
const LOCATION_FILE_NAME: &str = "bucket.txt";
/// The attempts at each step of the start that needs the bucket.
const START_ATTEMPT_COUNT: usize = 5;
/// The longest time for which a start waits for a bucket that it does not need.
const KNOWN_BUCKET_TIMEOUT: Duration = Duration::from_secs(5);
/// The shards of history that are uploaded at once. Each upload is three dependent requests, and at most 64 MiB.
const UPLOADED_SHARD_COUNT: usize = 8;

/// The bucket of a running relay.
pub struct Bucket {
    pub storage: Arc<S3Storage>,
    pub catalog: Arc<Catalog>,
    pub archive: Archive,
    /// By owner, the hash of the setting that the bucket is known to have. Each is locked during an upload.
    stored_settings: Mutex<HashMap<RepositoryId, Arc<Mutex<Option<blake3::Hash>>>>>,
}

impl Bucket {
    /// Checks the settings, and takes over the catalog. It returns `None` for a relay without a bucket.
    ///
    /// A bucket that has worked with these settings may be unreachable, unless the relay must be rebuilt from it.
    pub fn open(
        config: &RelayConfig,
        identity: &RelayIdentity,
    ) -> Result<Option<Arc<Self>>, RelayError> {
        let directory = &config.data_directory;
        let (state_path, location_path) = (
            directory.join(STATE_FILE_NAME),
            directory.join(LOCATION_FILE_NAME),
        );
        let known_location = fs::read_to_string(&location_path).unwrap_or_default();
        let Some(url) = &config.object_store else {
            return match state_path.exists() && !known_location.is_empty() {
                true => Err(RelayError::BucketOmitted {
                    location: known_location.trim().to_owned(),
                }),
                false => Ok(None),
            };
        };
        let storage = Arc::new(S3Storage::new(
            url,
            config.object_store_variables.0.clone(),
        )?);
        let secret = identity.derive_pack_key();
        let catalog = Arc::new(Catalog::new(storage.clone(), secret, &state_path)?);
        let location = format!("{storage}\n");
        if location == known_location && !catalog.is_rebuilding() {
            check_known_bucket(storage.clone(), catalog.clone())?;
        } else {
            retry_transient(START_ATTEMPT_COUNT, || {
                probe_bucket(&storage).and_then(|()| catalog.connect())
            })?;
        }
        if location != known_location {
            replace_file(&location_path, location.as_bytes(), 0o644)
                .map_err(|cause| describe_directory(directory, cause))?;
        }
        Ok(Some(Arc::new(Self {
            archive: Archive::new(catalog.clone()).with_shard_threads(UPLOADED_SHARD_COUNT),
            storage,
            catalog,
            stored_settings: Mutex::default(),
        })))
    }

    /// Begins a rebuild if the local stores may lack what the bucket has, and returns whether one is due.
    pub fn check_stores(
        &self,
        history: &Store,
        blocks: &BlockStore,
        is_repaired: bool,
    ) -> Result<bool, RelayError> {
        let is_empty = history.get_change_counter()? == 0;
        let is_loaded = blocks.is_volume_loaded(BUCKET_VOLUME)?;
        let (actual, expected) = (
            blocks.get_bucket_generation()?,
            self.catalog.get_indexed_generation(),
        );
        if is_repaired || is_empty || !is_loaded || actual < expected {
            self.catalog.begin_rebuild()?;
        }
        if is_loaded && actual < expected && !is_repaired {
            tracing::warn!(
                "the block index has generation {actual} of the bucket's catalog, expected {expected}; reading the spool and the bucket's packs again"
            );
            // Sealing has emptied and reused the spool's files since.
            blocks.rescan_packs()?;
        }
        let is_in_bucket = |(_, volume, _): &(_, i64, _)| *volume == BUCKET_VOLUME;
        if self.catalog.is_rebuilding() && blocks.list_sealed_usage()?.iter().any(is_in_bucket) {
            // A device checks its acknowledgements when it connects, before the rebuild finds a loss.
            blocks.expire_revisions()?;
        }
        Ok(self.catalog.is_rebuilding())
    }

    /// Adds the sealed operations of `repository` that `store` lacks.
    pub fn restore_history(
        &self,
        store: &Store,
        repository: RepositoryId,
        is_stopped: &dyn Fn() -> bool,
    ) -> Result<(), ArchiveError> {
        self.archive
            .restore(store, &repository, &|segments| match is_stopped() {
                true => Err(StorageError::new(ArchiveError::Interrupted)),
                false => Ok(store.append(repository, segments)?),
            })
    }
}

/// Fails if a bucket that has worked before is now refused. If it fails or hangs, the relay starts without it.
fn check_known_bucket(storage: Arc<S3Storage>, catalog: Arc<Catalog>) -> Result<(), RelayError> {
    let (sender, receiver) = mpsc::channel();
    let checked = catalog.clone();
    // The first request shows a wrong bucket, wrong credentials and a takeover.
    let check = move || sender.send(checked.connect().and_then(|()| probe_bucket(&storage)));
    (thread::Builder::new().name("probe".into()).spawn(check)).map_err(RelayError::Runtime)?;
    let result = receiver
        .recv_timeout(KNOWN_BUCKET_TIMEOUT)
        .unwrap_or_else(|_| {
            let message = format!("{catalog} did not answer within {KNOWN_BUCKET_TIMEOUT:?}");
            Err(PackError::Unavailable(message))
        });
    match result {
        Err(error) if error.is_transient() => {
            tracing::warn!(%error, "starting without the bucket; new data stays in the spool until it answers");
            Ok(())
        }
        result => Ok(result?),
    }
}

fn probe_bucket(storage: &S3Storage) -> Result<(), PackError> {
    if storage.probe()?.keeps_versions {
        tracing::warn!(
            "{storage} keeps versions, so purged content and replaced objects stay in it and are billed. Suspend its versioning, or add a lifecycle rule that expires noncurrent versions"
        );
    }
    Ok(())
}

/// Calls `request` up to `attempt_count` times, while it fails with a transient error.
fn retry_transient<T>(
    attempt_count: usize,
    request: impl Fn() -> Result<T, PackError>,
) -> Result<T, PackError> {
    for _ in 1..attempt_count {
        match request() {
            Err(error) if error.is_transient() => tracing::debug!(%error, "retrying a request"),
            result => return result,
        }
    }
    request()
}

fn describe_directory(path: &Path, cause: io::Error) -> RelayError {
    RelayError::DataDirectory {
        path: path.to_owned(),
        cause,
    }
}
