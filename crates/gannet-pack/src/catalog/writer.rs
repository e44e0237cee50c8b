//! Reading, taking over and writing the head.

use std::time::{SystemTime, UNIX_EPOCH};

use gannet_core::Encoded;

use super::{
    Catalog,
    head::{Head, write_rows},
};
use crate::{PackError, Version, pack::format_pack_key};

const HEAD_KEY: &str = "catalog";
/// The first bytes of the head, which the format version and the secret's fingerprint follow.
const MAGIC: [u8; 3] = *b"GNC";
const FORMAT_VERSION: u8 = b'1';
/// The uploads that can start between two writes of the head. The next start deletes the keys of all unused numbers.
const RESERVED_NUMBER_COUNT: usize = 80;
/// The reserved numbers that only shards may take.
pub(super) const SHARD_NUMBER_COUNT: usize = 16;
/// The changes that the head holds, in about 90 kB. Beyond them, a shard is rewritten for about 16 changes.
const MAX_CHANGE_COUNT: usize = 2048;
/// The conditional puts of one call.
const MAX_ATTEMPT_COUNT: usize = 3;

/// What is known of the stored head.
#[derive(Default)]
pub(super) struct HeadWriter {
    /// `None` for a catalog that does not exist yet.
    version: Option<Version>,
    generation: u64,
    /// The latest [`super::State::revision`] that is durable.
    revision: u64,
}

impl Catalog {
    /// Checks that the storage has this writer's head, with one request.
    pub fn verify_ownership(&self) -> Result<(), PackError> {
        self.connect()?;
        self.read_own_head().map(drop)
    }

    /// Returns once this session has written a head that includes `revision`.
    pub(super) fn write_revision(&self, revision: u64) -> Result<(), PackError> {
        let mut writer = self.writer.lock();
        let is_connected = self.state.lock().is_connected;
        if is_connected && writer.revision >= revision {
            return Ok(());
        }
        for _ in 0..MAX_ATTEMPT_COUNT {
            match is_connected {
                true => self.rewrite_shards()?,
                false => self.prepare_takeover(&mut writer)?,
            }
            match self.write_head(&mut writer) {
                // One of this session's writes has succeeded although it was reported as failed.
                Err(PackError::Conflict { .. }) if is_connected => {
                    let (head, version) = self.read_own_head()?;
                    (writer.generation, writer.version) = (head.generation, Some(version));
                }
                Err(PackError::Conflict { .. }) => {}
                result => return result,
            }
        }
        let key = HEAD_KEY.into();
        Err(PackError::Conflict { key })
    }

    /// Loads the stored head, and drops what its writer had reserved.
    fn prepare_takeover(&self, writer: &mut HeadWriter) -> Result<(), PackError> {
        let (head, version) = self.read_head()?.unzip();
        // A catalog that was lost or rolled back must not reuse a number that a local index has.
        let now = SystemTime::now().duration_since(UNIX_EPOCH);
        let lowest_number = now.map_or(0, |time| time.as_micros() as u64) << 8;
        let mut local = self.local.lock();
        let mut head = head.unwrap_or_else(|| Head {
            id: local.catalog_id,
            first_number: lowest_number,
            ..Head::default()
        });
        if local.generation > 0 && head.owner != local.owner {
            self.state.lock().is_fenced = true;
            return Err(self.describe_fence());
        }
        // The state file is from a backup, or a crash followed a write. The two cannot be told apart.
        let is_outdated = head.generation > local.generation && head.session != self.session;
        if local.generation == 0 || is_outdated {
            (local.catalog_id, local.is_rebuilding) = (head.id, true);
            local.save(&self.state_path, &self.secret)?;
        }
        (head.owner, head.session) = (local.owner, self.session);
        drop(local);
        head.dropped.append(&mut head.reserved);
        head.next_number = head.next_number.max(lowest_number);
        (writer.generation, writer.version) = (head.generation, version);
        self.state.lock().head = head;
        Ok(())
    }

    fn write_head(&self, writer: &mut HeadWriter) -> Result<(), PackError> {
        let state = self.state.lock();
        let (mut head, revision) = (state.head.clone(), state.revision);
        let missing_count = RESERVED_NUMBER_COUNT - state.free_numbers.len();
        drop(state);
        let new_numbers = head.next_number..head.next_number + missing_count as u64;
        (head.generation, head.next_number) = (writer.generation + 1, new_numbers.end);
        head.reserved.extend(new_numbers.clone());
        let mut content = [&MAGIC[..], &[FORMAT_VERSION]].concat();
        content.extend(self.secret.compute_fingerprint());
        head.write(&mut content);
        let content = self.secret.append_code(HEAD_KEY, content);
        let version = (self.storage).put_if(HEAD_KEY, content, writer.version.as_ref())?;
        *writer = HeadWriter {
            version: Some(version),
            generation: head.generation,
            revision,
        };
        let mut local = self.local.lock();
        local.generation = head.generation;
        // An outdated file costs only a rebuild, and a full disk must not prevent the uploads that free it.
        if let Err(error) = local.save(&self.state_path, &self.secret) {
            tracing::warn!(%error, "cannot record the catalog's generation");
        }
        drop(local);
        let mut state = self.state.lock();
        state.is_connected = true;
        state.head.next_number = new_numbers.end;
        state.head.reserved.extend(new_numbers.clone());
        state.free_numbers.extend(new_numbers);
        state.deletable_numbers = &head.dropped & &state.head.dropped;
        Ok(())
    }

    /// Moves changes from the head into shards until the head is small.
    fn rewrite_shards(&self) -> Result<(), PackError> {
        loop {
            let mut state = self.state.lock();
            if state.head.count_changes() <= MAX_CHANGE_COUNT {
                return Ok(());
            }
            let Some(number) = state.free_numbers.pop_first() else {
                return Ok(());
            };
            let index = state.head.find_most_changed_shard();
            let old_number = state.head.shards.get(&index).copied();
            let changes = state.head.copy_changes(index);
            drop(state);
            let result = self.read_shard(old_number).and_then(|rows| {
                let (key, mut content) = (format_pack_key(number), Vec::new());
                write_rows(&mut content, &changes.apply(rows));
                self.put_object(&key, vec![self.secret.append_code(&key, content)])
            });
            let mut state = self.state.lock();
            if let Err(error) = result {
                // The head can hold more, so one damaged shard stops no commit.
                tracing::warn!(%error, index, "cannot rewrite a shard of the catalog");
                state.drop_number(number);
                return Ok(());
            }
            let head = &mut state.head;
            head.reserved.remove(&number);
            head.dropped.extend(head.shards.insert(index, number));
            head.added.retain(|key, _| !changes.added.contains_key(key));
            (head.removed).retain(|key, _| !changes.removed.contains_key(key));
        }
    }

    fn read_own_head(&self) -> Result<(Head, Version), PackError> {
        match self.read_head()? {
            Some((head, version)) if head.session == self.session => Ok((head, version)),
            _ => {
                self.state.lock().is_fenced = true;
                Err(self.describe_fence())
            }
        }
    }

    /// Returns a head that is at least as new as the state file. It is `None` only before the first connection.
    fn read_head(&self) -> Result<Option<(Head, Version)>, PackError> {
        let local = *self.local.lock();
        let describe_mismatch = |reason: String| PackError::WrongStore {
            storage: self.to_string(),
            reason,
            state_path: self.state_path.clone(),
        };
        let (content, version) = match self.storage.get(HEAD_KEY) {
            Err(PackError::NotFound { .. }) if local.generation == 0 => return Ok(None),
            Err(PackError::NotFound { .. }) => {
                return Err(describe_mismatch("it has no catalog".into()));
            }
            result => result?,
        };
        let head = self.decode_head(content)?;
        if local.generation > 0 && head.id != local.catalog_id {
            return Err(describe_mismatch("it has another catalog".into()));
        }
        if head.generation < local.generation {
            let (actual, expected) = (head.generation, local.generation);
            return Err(describe_mismatch(format!(
                "its catalog has generation {actual}, expected at least {expected}"
            )));
        }
        Ok(Some((head, version)))
    }

    fn decode_head(&self, content: bytes::Bytes) -> Result<Head, PackError> {
        let (storage, fingerprint) = (self.to_string(), self.secret.compute_fingerprint());
        let header_length = MAGIC.len() + 1 + fingerprint.len();
        if let Some((version, actual)) = (content.get(..header_length))
            .and_then(|header| header.strip_prefix(&MAGIC)?.split_first())
        {
            if *version != FORMAT_VERSION {
                let reason = "its catalog is from a newer version of Gannet".into();
                return Err(PackError::Unsupported { storage, reason });
            }
            if actual != fingerprint {
                return Err(PackError::ForeignCatalog { storage });
            }
        }
        let content = self.secret.verify_code(HEAD_KEY, content)?;
        Head::from_bytes(content.slice(header_length..))
            .map_err(|error| PackError::describe_damage(HEAD_KEY, error))
    }
}
