//! The catalog: the list of the packs that count.
//!
//! Changes are applied to a head in memory, which is then written by conditional put. A failed write is
//! never undone, since it may have succeeded: the next write includes its changes.

mod audit;
pub(crate) mod head;
mod state_file;
mod writer;

use std::{
    collections::BTreeSet,
    fmt,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use gannet_core::{RepositoryId, codec::Reader, generate_random};
use parking_lot::{Mutex, MutexGuard};

use self::{
    head::{Head, Rows, get_row_key},
    state_file::LocalState,
    writer::{HeadWriter, SHARD_NUMBER_COUNT},
};
use crate::{
    ByteStream, MAX_PACK_BYTES, PackBuilder, PackError, PackInfo, PackStorage, Trailer,
    authentication::AuthenticationKey, pack::format_pack_key,
};

/// The packs of one relay in one storage. Its first request fences every earlier writer.
pub struct Catalog {
    storage: Arc<dyn PackStorage>,
    secret: AuthenticationKey,
    state_path: PathBuf,
    session: [u8; 16],
    /// Held during a write of the head, and taken before `state` and `local`.
    writer: Mutex<HeadWriter>,
    /// Never held during a request.
    state: Mutex<State>,
    local: Mutex<LocalState>,
}

#[derive(Default)]
struct State {
    /// With every change, written or not.
    head: Head,
    /// Whether this session has written the head.
    is_connected: bool,
    is_fenced: bool,
    /// The reserved numbers of the written head that no upload has taken.
    free_numbers: BTreeSet<u64>,
    /// The dropped numbers of the written head whose objects may exist.
    deletable_numbers: BTreeSet<u64>,
    /// Incremented by each commit.
    revision: u64,
}

impl Catalog {
    /// Reads the local file `state_path`, if it exists, and makes no request. `secret` authenticates the objects.
    pub fn new(
        storage: Arc<dyn PackStorage>,
        secret: [u8; 32],
        state_path: &Path,
    ) -> Result<Self, PackError> {
        let secret = AuthenticationKey(secret);
        Ok(Self {
            local: LocalState::load(state_path, &secret)?.into(),
            storage,
            secret,
            state_path: state_path.to_owned(),
            session: generate_random(),
            writer: Mutex::default(),
            state: Mutex::default(),
        })
    }

    /// Creates the catalog or takes it over, unless that is done. Other methods call it when they need to.
    pub fn connect(&self) -> Result<(), PackError> {
        self.lock_state().map(drop)
    }

    /// Returns whether a request has shown that another writer has taken over.
    pub fn is_fenced(&self) -> bool {
        self.state.lock().is_fenced
    }

    /// Returns whether the state file was absent or outdated at a connection since the last [`Self::finish_rebuild`].
    pub fn is_rebuilding(&self) -> bool {
        self.local.lock().is_rebuilding
    }

    /// Records that the local indexes may lack packs.
    pub fn begin_rebuild(&self) -> Result<(), PackError> {
        self.update_local_state(|local| local.is_rebuilding = true)
    }

    /// Records that the local indexes agree with the catalog.
    pub fn finish_rebuild(&self) -> Result<(), PackError> {
        self.update_local_state(|local| local.is_rebuilding = false)
    }

    /// Returns the generation of the last head that this owner has written.
    pub fn get_generation(&self) -> u64 {
        self.local.lock().generation
    }

    /// Returns the value of the last [`Self::set_indexed_generation`]. An index with a lower one is an older copy.
    pub fn get_indexed_generation(&self) -> u64 {
        self.local.lock().indexed_generation
    }

    /// Records that the index of content has durably recorded `generation`.
    pub fn set_indexed_generation(&self, generation: u64) -> Result<(), PackError> {
        self.update_local_state(|local| local.indexed_generation = generation)
    }

    fn update_local_state(&self, update: impl FnOnce(&mut LocalState)) -> Result<(), PackError> {
        let mut local = self.local.lock();
        let mut changed = *local;
        update(&mut changed);
        changed.save(&self.state_path, &self.secret)?;
        *local = changed;
        Ok(())
    }

    /// Uploads a pack. It counts once it is committed, and is otherwise deleted after the next start.
    pub fn upload(&self, builder: &PackBuilder) -> Result<PackInfo, PackError> {
        let number = loop {
            let revision = {
                let mut state = self.lock_state()?;
                let has_number = state.free_numbers.len() > SHARD_NUMBER_COUNT;
                match has_number.then(|| state.free_numbers.pop_first()).flatten() {
                    Some(number) => break number,
                    None => state.increment_revision(),
                }
            };
            self.write_revision(revision)?;
        };
        let (pack, parts) = builder.seal(number, &self.secret);
        let result = match pack.length {
            length if length > MAX_PACK_BYTES => Err(PackError::TooLarge { length }),
            _ => self.put_object(&pack.format_key(), parts),
        };
        if result.is_err() {
            self.state.lock().drop_number(number);
        }
        result.map(|()| pack)
    }

    /// Lists `added` and drops `dropped`, atomically. Concurrent calls share a request.
    ///
    /// After an error the change may still take effect, and the same call can be repeated. A pack that an
    /// earlier process uploaded and did not commit is refused with [`PackError::Dropped`].
    pub fn commit(&self, added: &[PackInfo], dropped: &[PackInfo]) -> Result<(), PackError> {
        for pack in added {
            let is_reserved = self.lock_state()?.head.reserved.contains(&pack.number);
            if !is_reserved && !self.is_listed(pack)? {
                let number = pack.number;
                return Err(PackError::Dropped { number });
            }
        }
        let revision = {
            let mut state = self.lock_state()?;
            for pack in added {
                if state.head.reserved.remove(&pack.number) {
                    state.head.added.insert(get_row_key(pack), *pack);
                }
            }
            for pack in dropped {
                state.head.added.remove(&get_row_key(pack));
                state.head.removed.insert(get_row_key(pack), *pack);
                state.drop_number(pack.number);
            }
            state.increment_revision()
        };
        self.write_revision(revision)
    }

    /// Returns once every earlier commit, also one that has failed, is durable. Usually that needs no request.
    pub fn confirm_changes(&self) -> Result<(), PackError> {
        let revision = self.lock_state()?.revision;
        self.write_revision(revision)
    }

    /// Deletes the objects of the packs that a successful commit has dropped, and of abandoned uploads.
    pub fn delete_dropped(&self) -> Result<(), PackError> {
        let numbers = self.lock_state()?.deletable_numbers.clone();
        if numbers.is_empty() {
            return Ok(());
        }
        let keys = Vec::from_iter(numbers.iter().copied().map(format_pack_key));
        self.storage.delete(&keys)?;
        // A wrong storage also reports success.
        self.verify_ownership()?;
        let mut state = self.state.lock();
        for number in &numbers {
            state.deletable_numbers.remove(number);
            state.head.dropped.remove(number);
        }
        Ok(())
    }

    /// Returns the packs of `repository` in the order of their uploads, with at most one request.
    pub fn list_packs(&self, repository: &RepositoryId) -> Result<Vec<PackInfo>, PackError> {
        let mut packs = self.list_shard(repository.0[0])?;
        packs.retain(|pack| pack.repository == *repository);
        Ok(packs)
    }

    /// Returns the packs of the repositories whose ids start with `index`, by repository, with at most one request.
    ///
    /// It includes the changes of commits that have failed or not returned yet.
    pub fn list_shard(&self, index: u8) -> Result<Vec<PackInfo>, PackError> {
        loop {
            let (number, changes) = {
                let state = self.lock_state()?;
                let number = state.head.shards.get(&index).copied();
                (number, state.head.copy_changes(index))
            };
            match self.read_shard(number) {
                // A commit has replaced the shard meanwhile.
                Err(_) if self.state.lock().head.shards.get(&index) != number.as_ref() => {}
                result => return Ok(changes.apply(result?).into_values().collect()),
            }
        }
    }

    /// Returns whether the catalog lists `pack`.
    pub fn is_listed(&self, pack: &PackInfo) -> Result<bool, PackError> {
        let packs = self.list_packs(&pack.repository)?;
        Ok(packs.iter().any(|listed| listed.number == pack.number))
    }

    /// Reads and authenticates the trailer of `pack`, with one request.
    pub fn read_trailer(&self, pack: &PackInfo) -> Result<Trailer, PackError> {
        let bytes = self.read_range(pack, pack.get_trailer_range())?;
        self.decode_trailer(pack, bytes)
    }

    /// Authenticates and decodes the trailer in `suffix`, which is any number of the last bytes of `pack`.
    pub fn decode_trailer(&self, pack: &PackInfo, suffix: Bytes) -> Result<Trailer, PackError> {
        let start = suffix.len().saturating_sub(pack.trailer_length as usize);
        Trailer::open(pack, suffix.slice(start..), &self.secret)
    }

    /// Reads `range` of `pack` with one request. The caller verifies the bytes.
    pub fn read_range(&self, pack: &PackInfo, range: Range<u64>) -> Result<Bytes, PackError> {
        (self.storage.get_range(&pack.format_key(), range))
            .map_err(|error| self.explain_absence(pack, error))
    }

    /// As [`Self::read_range`] for a range that is not empty, but returns the bytes as they arrive.
    pub fn open_range(&self, pack: &PackInfo, range: Range<u64>) -> Result<ByteStream, PackError> {
        (self.storage.open_range(&pack.format_key(), range))
            .map_err(|error| self.explain_absence(pack, error))
    }

    /// Writes an object, and checks that it is beside this writer's head. A wrong storage also accepts a put.
    fn put_object(&self, key: &str, parts: Vec<Bytes>) -> Result<(), PackError> {
        self.storage.put(key, parts)?;
        self.verify_ownership()?;
        match self.storage.get_range(key, 0..1) {
            Err(error @ PackError::NotFound { .. }) => {
                Err(PackError::Unavailable(format!("{error} after its upload")))
            }
            result => result.map(drop),
        }
    }

    /// Replaces [`PackError::NotFound`] by its cause.
    fn explain_absence(&self, pack: &PackInfo, error: PackError) -> PackError {
        if !matches!(error, PackError::NotFound { .. }) {
            return error;
        }
        let number = pack.number;
        let explain = || {
            if !self.is_listed(pack)? {
                return Ok(PackError::Dropped { number });
            }
            // The answer counts only between two proofs that this is the right storage.
            self.verify_ownership()?;
            match self.storage.get_range(&pack.format_key(), 0..1) {
                Err(PackError::NotFound { .. }) => self.verify_ownership()?,
                result => {
                    let message = format!("{error} in one response, and exists in the next");
                    return result.map(|_| PackError::Unavailable(message));
                }
            }
            Ok(match self.is_listed(pack)? {
                true => PackError::Lost { number },
                false => PackError::Dropped { number },
            })
        };
        explain().unwrap_or_else(|error| error)
    }

    fn read_shard(&self, number: Option<u64>) -> Result<Rows, PackError> {
        let Some(key) = number.map(format_pack_key) else {
            return Ok(Rows::new());
        };
        let content = self.secret.verify_code(&key, self.storage.get(&key)?.0)?;
        head::read_rows(&mut Reader::new(content))
            .map_err(|error| PackError::describe_damage(&key, error))
    }

    /// Returns the state of a catalog that is connected and not fenced.
    fn lock_state(&self) -> Result<MutexGuard<'_, State>, PackError> {
        if !self.state.lock().is_connected {
            self.write_revision(0)?;
        }
        let state = self.state.lock();
        match state.is_fenced {
            true => Err(self.describe_fence()),
            false => Ok(state),
        }
    }

    fn describe_fence(&self) -> PackError {
        PackError::Fenced {
            storage: self.to_string(),
            state_path: self.state_path.clone(),
        }
    }
}

impl State {
    fn increment_revision(&mut self) -> u64 {
        self.revision += 1;
        self.revision
    }

    fn drop_number(&mut self, number: u64) {
        self.head.reserved.remove(&number);
        self.head.dropped.insert(number);
    }
}

impl fmt::Display for Catalog {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.storage.fmt(formatter)
    }
}

impl fmt::Debug for Catalog {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Catalog({self})")
    }
}
