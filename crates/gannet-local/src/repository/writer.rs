//! Appending this device's operations.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom, Write},
    path::PathBuf,
    time::{SystemTime, UNIX_EPOCH},
};

use gannet_core::{
    EpochId, Locator, LogId, OperationId, PeerKey, Role, VerifiedSegment,
    codec::{Reader, Writer},
};
use gannet_model::{
    Author, Base, DeviceSecret, Edit, EpochCheckpoint, EpochKey, Transaction, TreePath,
    WrittenOperation, derive_changes, list_revocable_overridden_grants, member::find_active_grant,
    payload::NANOSECONDS_PER_SECOND,
};
use gannet_store::filesystem::LockedFile;

use super::LocalRepository;
use crate::{LocalError, Result, home::acquire_lock};

/// Exceeds the encoding of a locator and an epoch checkpoint. From this offset on, the lock file has
/// the locator of the last operation that this home wrote in each of its earlier logs.
const MAX_LOCK_FILE_BYTES: u64 = 256;
/// Starts that list if it began with this home's first operation. Gannet 0.3.0 kept no such list.
const COMPLETE_LIST_MARKER: Locator = Locator {
    log: LogId::ZERO,
    sequence: 0,
    id: OperationId::ZERO,
};

/// The exclusive right to write one repository's operations, across threads and processes.
///
/// Syncs and reads continue while it is held. Other writing calls wait for it, also on the same thread.
pub struct RepositoryWriter {
    repository: LocalRepository,
    author: Author,
    /// The file also records the last operation that this home wrote, and its epoch checkpoint.
    lock: LockedFile,
    /// By path, the encoded lineage of each requested merge in the next commit.
    pub lineages: BTreeMap<TreePath, Vec<u8>>,
}

/// The result of a commit. Its operations are durable.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Commit {
    /// The operations that record the edits. There are none if there was no edit.
    pub operation_ids: Vec<OperationId>,
    /// The new base of each file that the commit wrote.
    pub bases: BTreeMap<TreePath, Base>,
}

impl LocalRepository {
    /// Waits for the right to write operations.
    pub fn lock(&self) -> Result<RepositoryWriter> {
        let secret = self.get_signer()?;
        let lock = acquire_lock(&self.get_lock_path())?;
        let idle_author = self.0.idle_author.lock().take();
        let mut author = idle_author.unwrap_or_else(|| Author::new(secret.clone(), self.0.id));
        if self.0.recovery_secret.is_none() {
            let (last_written, epoch_checkpoint) = read_lock_file(&lock.0);
            author.set_last_written(last_written);
            author.epoch_checkpoint = epoch_checkpoint;
        }
        author.now_s = get_unix_time_s().max(0) as u64;
        Ok(RepositoryWriter {
            repository: self.clone(),
            author,
            lock,
            lineages: BTreeMap::new(),
        })
    }

    /// Returns the operation that this home wrote last, without waiting for its writer.
    pub fn get_last_written(&self) -> Option<Locator> {
        read_lock_file(File::open(self.get_lock_path()).ok()?).0
    }

    /// Returns the last operation that this home is known to have written in each log, oldest first,
    /// and whether it cannot have written in a log before those. It does not wait for the writer.
    pub fn list_written_tips(&self) -> Result<(Vec<Locator>, bool)> {
        let path = self.get_lock_path();
        let mut encoded = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            encoded => encoded.map_err(LocalError::from_io("read", &path))?,
        };
        let mut reader =
            Reader::new(encoded.split_off(encoded.len().min(MAX_LOCK_FILE_BYTES as usize)));
        let mut tips = Vec::from_iter(std::iter::from_fn(|| reader.read_locator().ok()));
        tips.extend(read_lock_file(&encoded[..]).0);
        let is_complete = tips.first() == Some(&COMPLETE_LIST_MARKER);
        tips.retain(|tip| *tip != COMPLETE_LIST_MARKER);
        Ok((tips, is_complete))
    }

    /// Records the operation that this home wrote last, so that the next one extends its log.
    ///
    /// It is for tools that fill a home with operations that an [`Author`] built elsewhere.
    pub fn set_last_written(&self, locator: Option<Locator>) -> Result<()> {
        let mut writer = self.lock()?;
        writer.author.set_last_written(locator);
        writer.store_last_written();
        Ok(())
    }

    /// Gives members the content keys that they lack and this device holds, and states this device's
    /// agreement key if they cannot tell it. A sync calls it first.
    ///
    /// It reads one small file unless the membership has changed.
    pub fn maintain_membership(&self) -> Result<()> {
        let (state, now_s) = (self.get_state()?, get_unix_time_s().max(0) as u64);
        let is_current = |file: File| read_lock_file(file).1.is_current(&state, now_s);
        if File::open(self.get_lock_path()).is_ok_and(is_current)
            || !state
                .get_membership()
                .is_member(&self.get_signer()?.get_peer_key())
        {
            return Ok(());
        }
        self.lock()?
            .run_transaction(|transaction| Ok(transaction.share_keys()?))
    }

    /// Revokes the grants that a concurrent removal overrides, if this device may, so that release 0.4.0 ends them too.
    /// Returns their keys.
    pub fn revoke_overridden_grants(&self) -> Result<Vec<PeerKey>> {
        let state = self.get_state()?;
        if find_active_grant(&state, &self.get_signer()?.get_peer_key())
            .is_none_or(|grant| list_revocable_overridden_grants(&state, grant).is_empty())
        {
            return Ok(Vec::new());
        }
        let plan = self.lock()?.append_transaction(|transaction| {
            Ok::<_, LocalError>(transaction.revoke_overridden_grants()?)
        })?;
        let state = self.get_state()?;
        let grants = (plan.revocations.iter()).filter_map(|revoke| state.get_grant(&revoke.grant));
        Ok(grants.map(|grant| grant.key.signing).collect())
    }

    /// Returns the secret that signs this handle's operations.
    pub fn get_signer(&self) -> Result<&DeviceSecret> {
        (self.0.recovery_secret.as_ref()).map_or_else(|| self.0.device.get_secret(), Ok)
    }

    /// Tells the current writer that `root` is a new token delta.
    pub(crate) fn mark_token_delta(
        &self,
        root: gannet_core::BlockId,
        form: gannet_model::kinds::DeltaForm,
    ) {
        self.0.token_delta_roots.lock().push((root, form));
    }

    fn get_lock_path(&self) -> PathBuf {
        (self.0.device.get_layout()).get_repository_path(&self.0.id, "lock")
    }
}

impl RepositoryWriter {
    /// Returns the repository.
    pub fn get_repository(&self) -> &LocalRepository {
        &self.repository
    }

    /// Returns the key for new content. If an epoch must start, this records it durably.
    /// It fails unless this device may write files.
    pub fn get_epoch_key(&mut self) -> Result<EpochKey> {
        self.run_transaction(|transaction| {
            transaction.require_role(Role::Writer)?;
            Ok(transaction.get_epoch_key()?)
        })
    }

    /// Records `edits` durably, all or none, in as few operations as their size allows.
    ///
    /// The blocks that they name must already be durable. No path may be written twice.
    pub fn commit(&mut self, edits: Vec<Edit>, message: &str) -> Result<Commit> {
        let mut lineages = self
            .repository
            .get_hooks()
            .derive_lineages(&self.repository, &edits)?;
        lineages.append(&mut self.lineages);
        let changes = derive_changes(edits)?;
        let mut commit = Commit::default();
        if changes.is_empty() {
            return Ok(commit);
        }
        let time_s = get_unix_time_s();
        let operations = self.run_transaction(|transaction| {
            transaction.lineages = lineages;
            Ok(transaction.commit_changes(changes, message, time_s)?)
        })?;
        for operation in operations {
            commit.operation_ids.push(operation.locator.id);
            commit.bases.extend(list_bases(operation));
        }
        Ok(commit)
    }

    /// Runs `build` in a transaction, and appends its operations if it succeeds.
    pub fn run_transaction<T>(
        &mut self,
        build: impl FnOnce(&mut Transaction) -> Result<T>,
    ) -> Result<T> {
        self.try_run_transaction(build)
    }

    /// Like [`Self::run_transaction`], for a `build` with an error type of its own.
    pub fn try_run_transaction<T, E: From<LocalError>>(
        &mut self,
        build: impl FnOnce(&mut Transaction) -> Result<T, E>,
    ) -> Result<T, E> {
        self.append_transaction(|mut transaction| {
            let value = build(&mut transaction)?;
            Ok((value, transaction.finish().map_err(LocalError::from)?))
        })
    }

    /// Appends the segments that `finish` makes of a new transaction.
    pub fn append_transaction<T, E: From<LocalError>>(
        &mut self,
        finish: impl FnOnce(Transaction) -> Result<(T, Vec<VerifiedSegment>), E>,
    ) -> Result<T, E> {
        let (history, mut rng) = (self.repository.get_history()?, gannet_core::create_rng());
        let checkpoint = self.author.epoch_checkpoint;
        let mut transaction = self
            .author
            .begin(history, &mut rng)
            .map_err(LocalError::from)?;
        transaction.token_delta_roots = self.repository.0.token_delta_roots.lock().clone();
        let (value, segments) = finish(transaction)?;
        let bodies = segments
            .iter()
            .flat_map(|segment| &segment.get_segment().bodies);
        (self.repository).pack_reused_roots(&Vec::from_iter(
            bodies.flat_map(|body| body.get_roots()).copied(),
        ))?;
        if self.repository.append_segments(segments)? > 0
            || self.author.epoch_checkpoint != checkpoint
        {
            self.store_last_written();
        }
        Ok(value)
    }

    /// A failed or lost write only makes the next operation open a new log, so it needs no fsync.
    fn store_last_written(&self) {
        if self.repository.0.recovery_secret.is_none() {
            let _ = self.store_previous_tip();
            let mut encoded = Vec::new();
            encoded.write_option(
                self.author.get_last_written().as_ref(),
                Writer::write_locator,
            );
            let EpochCheckpoint { epoch, digest } = self.author.epoch_checkpoint;
            encoded.extend([epoch.0, digest].as_flattened());
            let mut file = &self.lock.0;
            let _ = file.rewind().and_then(|()| file.write_all(&encoded));
        }
    }

    /// Appends the stored last operation to the lock file, if the author has left its log.
    fn store_previous_tip(&self) -> io::Result<()> {
        let mut file = &self.lock.0;
        file.rewind()?;
        let current_log = self.author.get_last_written().map(|locator| locator.log);
        let tip = read_lock_file(file).0;
        if tip.map(|tip| tip.log) == current_log {
            return Ok(());
        }
        let mut encoded = Vec::new();
        encoded.write_locator(&tip.unwrap_or(COMPLETE_LIST_MARKER));
        file.seek(SeekFrom::Start(
            file.metadata()?.len().max(MAX_LOCK_FILE_BYTES),
        ))?;
        file.write_all(&encoded)
    }
}

impl Drop for RepositoryWriter {
    fn drop(&mut self) {
        let secret = self.author.get_keyring().get_secret().clone();
        let author = std::mem::replace(&mut self.author, Author::new(secret, self.repository.0.id));
        *self.repository.0.idle_author.lock() = Some(author);
        self.repository.0.token_delta_roots.lock().clear();
    }
}

/// Returns what a lock file records. Both values are checked before use, so a damaged file is harmless.
fn read_lock_file(file: impl Read) -> (Option<Locator>, EpochCheckpoint) {
    let mut encoded = Vec::with_capacity(MAX_LOCK_FILE_BYTES as usize);
    let _ = file.take(MAX_LOCK_FILE_BYTES).read_to_end(&mut encoded);
    let mut reader = Reader::new(encoded);
    let last_written = reader.read_option("locator flag", Reader::read_locator);
    let checkpoint = EpochCheckpoint {
        epoch: EpochId(reader.read_array().unwrap_or_default()),
        digest: reader.read_array().unwrap_or_default(),
    };
    (last_written.unwrap_or_default(), checkpoint)
}

/// Iterates over the files that `operation` wrote, with their new bases.
fn list_bases(operation: WrittenOperation) -> impl Iterator<Item = (TreePath, Base)> {
    let changes = operation.payload.changes.into_iter();
    changes
        .filter(|change| change.file.is_some())
        .map(move |change| {
            let base = Base {
                source_path: change.path.clone(),
                versions: vec![operation.version],
            };
            (change.path, base)
        })
}

/// Returns the wall clock in seconds since the Unix epoch. Only display and the expiry of invitations depend on it.
pub fn get_unix_time_s() -> i64 {
    convert_to_unix_ns(SystemTime::now()).div_euclid(NANOSECONDS_PER_SECOND)
}

/// Returns `time` in nanoseconds since the Unix epoch, saturated.
pub fn convert_to_unix_ns(time: SystemTime) -> i64 {
    match time.duration_since(UNIX_EPOCH) {
        Ok(elapsed) => elapsed.as_nanos().try_into().unwrap_or(i64::MAX),
        Err(error) => -error.duration().as_nanos().try_into().unwrap_or(i64::MAX),
    }
}
