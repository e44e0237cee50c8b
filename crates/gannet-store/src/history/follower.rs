//! Lets another process read the commits that an exclusive store has not indexed yet.
//!
//! The log cannot tell whether the fsync of its last group has returned, so the writer announces the
//! durable length in a file of its own. Recovery never reads that file.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use gannet_core::{History, RepositoryId, RepositoryState};
use parking_lot::Mutex;
use rusqlite::Connection;

use super::{Store, index, log::LogWriter, replay::ReplayMode, transaction::Transaction};
use crate::{StoreError, error::IoContext, frame};

const LENGTH_FILE_NAME: &str = "history.length";
/// A read that overlaps an announcement fails its checksum and is repeated.
const MAX_READ_ATTEMPT_COUNT: usize = 1000;

/// Observes the store of a running relay, without writing to it or delaying its writer.
pub struct Follower {
    store: Store,
    length_path: PathBuf,
    /// A read-only connection to the index. Its holder may change the backlog of `store`.
    connection: Mutex<Connection>,
}

/// The writer's end. A failure only makes followers lag until the next announcement or index update.
#[derive(Default)]
pub(super) struct LengthAnnouncer(Option<File>);

impl Follower {
    /// Opens the store in `directory` as [`Store::open`] does.
    pub fn open(directory: &Path) -> Result<Self, StoreError> {
        let store = Store::open(directory)?;
        let connection = store.shared.index.take_reader()?;
        connection.pragma_update(None, "query_only", true)?;
        Ok(Self {
            store,
            length_path: directory.join(LENGTH_FILE_NAME),
            connection: Mutex::new(connection),
        })
    }

    /// Returns the state of `repository` with every acknowledged commit, and none that is not durable.
    pub fn get_state(&self, repository: &RepositoryId) -> Result<Arc<RepositoryState>, StoreError> {
        self.update_backlog()?;
        Ok(self.store.get_state_or_empty(repository)?)
    }

    fn update_backlog(&self) -> Result<(), StoreError> {
        let (shared, mut connection) = (&*self.store.shared, self.connection.lock());
        // It is read before the index, so that all that the snapshot lacks was in one backlog.
        let durable_length = self.read_durable_length()?;
        let snapshot = connection.transaction()?;
        let backlog = shared.get_backlog_from(index::get_log_length(&snapshot)?);
        let range = backlog.log_range.end..durable_length.min(shared.get_log_length()?);
        if range.is_empty() {
            return Ok(());
        }
        let log = LogWriter::new(&shared.log, &shared.log_path, range.end);
        let update = {
            let mut transaction = Transaction::new(&snapshot, log, &shared.cache, &backlog);
            transaction.readmit_range(range, ReplayMode::Strict)?;
            transaction.commit()?
        };
        drop(backlog);
        shared.backlog.write().merge_update(update);
        Ok(())
    }

    /// Returns 0 if no length is announced.
    fn read_durable_length(&self) -> Result<u64, StoreError> {
        for _ in 0..MAX_READ_ATTEMPT_COUNT {
            let bytes = match fs::read(&self.length_path) {
                Ok(bytes) if bytes.is_empty() => break,
                Err(error) if error.kind() == io::ErrorKind::NotFound => break,
                result => result.with_path("read", &self.length_path)?,
            };
            if let Some(length) = frame::check_frame(&bytes, 0).and_then(<[u8]>::first_chunk) {
                return Ok(u64::from_le_bytes(*length));
            }
        }
        Ok(0)
    }
}

impl LengthAnnouncer {
    pub fn create(directory: &Path) -> Self {
        Self(File::create(directory.join(LENGTH_FILE_NAME)).ok())
    }

    pub fn announce_length(&self, length: u64) {
        if let Some(file) = &self.0 {
            let mut bytes = Vec::new();
            frame::write_frame(&mut bytes, 0, |body| body.extend(length.to_le_bytes()));
            let _ = file.write_all_at(&bytes, 0);
        }
    }
}
