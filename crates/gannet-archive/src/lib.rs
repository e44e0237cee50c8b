//! Histories in sealed packs, from which a relay is rebuilt and serves cold catch-ups.
//!
//! A *chunk* is a run of one repository's segments, in admission order. New chunks of all repositories share
//! a *recent* pack, so a round of sealing costs one upload. Once the recent packs are large, their chunks
//! move into the packs of 256 *shards*. See `docs/specification/bucket.md`.

mod chunk;
#[cfg(fuzzing)]
pub mod fuzzing;
mod index;
mod reader;
mod restore;
mod seal;

use std::{collections::HashMap, sync::Arc};

use gannet_core::{RepositoryId, StorageError};
use gannet_pack::{Catalog, PackError};
use parking_lot::{Mutex, RwLock};
pub use reader::ArchiveReader;

use crate::{index::Index, seal::PendingCommit};

/// Why a history could not be sealed or restored.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ArchiveError {
    /// The storage of the packs failed.
    #[error(transparent)]
    Pack(#[from] PackError),
    /// The local history failed.
    #[error(transparent)]
    History(#[from] StorageError),
    /// The caller asked to stop.
    #[error("the relay is shutting down")]
    Interrupted,
}

/// The history packs of one catalog.
pub struct Archive {
    catalog: Arc<Catalog>,
    /// The length at which a pack ends, and that of all recent packs.
    pack_bytes: u64,
    /// The shards that a round writes at once.
    shard_thread_count: usize,
    index: RwLock<Index>,
    /// Held while the trailers of a shard are read. The last is for the recent packs.
    load_locks: [Mutex<()>; 257],
    /// Held during a round of sealing.
    pending: Mutex<PendingCommit>,
}

impl Archive {
    /// Makes no request.
    pub fn new(catalog: Arc<Catalog>) -> Self {
        Self::with_pack_bytes(catalog, 64 << 20)
    }

    /// Makes it a partial copy, which need not have the segments up to each repository's position in `starts`.
    /// Later rounds leave those out, and drop the packs that have no others. Such a copy cannot be restored from.
    pub fn set_starts(&self, starts: HashMap<RepositoryId, u64>) {
        self.index.write().starts = Some(starts);
    }

    /// As [`Self::new`], with another length of packs than 64 MiB.
    pub fn with_pack_bytes(catalog: Arc<Catalog>, pack_bytes: u64) -> Self {
        Self {
            catalog,
            pack_bytes,
            shard_thread_count: 1,
            index: RwLock::default(),
            load_locks: [const { Mutex::new(()) }; 257],
            pending: Mutex::default(),
        }
    }

    /// Has a round write `thread_count` shards at once instead of one. Each thread holds a pack in memory.
    pub fn with_shard_threads(self, thread_count: usize) -> Self {
        Self {
            shard_thread_count: thread_count,
            ..self
        }
    }
}
