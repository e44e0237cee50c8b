//! The epoch keys that one device can open, and what they encrypt.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use gannet_core::{
    Body, Changes, EpochId, History, MembershipRecord, OperationId, Origin, PeerKey, RecipientId,
    RepositoryState, Segment, SegmentEntry, StorageError,
    codec::{Reader, Writer},
    list_entry_page,
};
use rand::CryptoRng;

use crate::{
    DeviceSecret, EpochKey, Error, Payload, PayloadError, Result,
    keys::{NONCE_BYTES, generate_array},
    payload::Batch,
};

/// The longest name of a repository, a member or a remote, in bytes.
pub const MAX_LABEL_NAME_BYTES: usize = 255;

/// The epoch keys that are sealed to one device in one repository. It reads and opens each seal on first use.
#[derive(Clone, Debug)]
pub struct Keyring {
    secret: DeviceSecret,
    scanned: RecordPrefix,
    /// The indexes of the membership records that may seal to this device and were not read yet.
    unread_grants: VecDeque<usize>,
    unread_keys: HashMap<EpochId, VecDeque<usize>>,
    unopened_seals: HashMap<EpochId, Vec<Vec<u8>>>,
    keys: HashMap<EpochId, EpochKey>,
    /// The batch that was decrypted last, with the id of its first operation.
    pub(crate) recent_batch: Option<(OperationId, Result<Batch, PayloadError>)>,
}

/// Identifies a prefix of a replica's membership operations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct RecordPrefix {
    count: usize,
    last: Option<(u64, OperationId)>,
}

impl Keyring {
    /// Returns an empty keyring for the device that has `secret`.
    pub fn new(secret: DeviceSecret) -> Self {
        Self {
            secret,
            scanned: RecordPrefix::default(),
            unread_grants: VecDeque::new(),
            unread_keys: HashMap::new(),
            unopened_seals: HashMap::new(),
            keys: HashMap::new(),
            recent_batch: None,
        }
    }

    /// Returns the device's secret.
    pub fn get_secret(&self) -> &DeviceSecret {
        &self.secret
    }

    /// Returns the key of `epoch`, if an operation of `state` seals it to this device.
    pub fn get_key(
        &mut self,
        history: &dyn History,
        state: &RepositoryState,
        epoch: &EpochId,
    ) -> Result<Option<EpochKey>> {
        self.scan_records(state);
        let mut reader = SealReader::new(history, state);
        loop {
            if let Some(key) = self.keys.get(epoch) {
                return Ok(Some(key.clone()));
            }
            if let Some(seal) = self.unopened_seals.get_mut(epoch).and_then(Vec::pop) {
                self.keys
                    .extend(self.secret.open_seal(epoch, &seal).map(|key| (*epoch, key)));
                continue;
            }
            let unread = match self.unread_keys.get_mut(epoch) {
                Some(indexes) if self.unread_grants.is_empty() => indexes,
                _ => &mut self.unread_grants,
            };
            let Some(&index) = unread.front() else {
                return Ok(None);
            };
            let seals = reader.read_seals(&state.get_membership_records()[index])?;
            unread.pop_front();
            let own_key = self.secret.get_public_key();
            let own_ids = [own_key.compute_recipient_id(), own_key.signing.into()];
            for seal in seals
                .iter()
                .filter(|seal| own_ids.contains(&seal.recipient))
            {
                self.unopened_seals
                    .entry(seal.epoch)
                    .or_default()
                    .push(seal.bytes.to_vec());
            }
        }
    }

    /// Returns a current member whose effective operation seals an epoch to this device, if no seal of that epoch opens.
    /// Other members take that key for delivered.
    pub fn find_invalid_seal_author(
        &mut self,
        history: &dyn History,
        state: &RepositoryState,
    ) -> Result<Option<PeerKey>> {
        let own_key = self.secret.get_public_key();
        let (own_id, mut reader) = (
            own_key.compute_recipient_id(),
            SealReader::new(history, state),
        );
        for record in state.get_membership_records() {
            let may_have_invalid_seal = match &record.body {
                Body::Grant(grant) => grant.key == own_key,
                Body::Keys(keys) => self.get_key(history, state, &keys.epoch)?.is_none(),
                _ => false,
            };
            if may_have_invalid_seal
                && state.is_effective(record.point)
                && let Some(author) = state.get_grant(&record.grant)
                && state.get_membership().is_member(&author.key.signing)
            {
                for seal in reader.read_seals(record)? {
                    if seal.recipient == own_id
                        && self.get_key(history, state, &seal.epoch)?.is_none()
                    {
                        return Ok(Some(author.key.signing));
                    }
                }
            }
        }
        Ok(None)
    }

    /// Returns the plaintext of [`EpochKey::encrypt_field`], unless `field` is malformed or under a missing epoch.
    pub fn decrypt_field(
        &mut self,
        history: &dyn History,
        state: &RepositoryState,
        field: &Bytes,
    ) -> Result<Option<Bytes>> {
        let Some(epoch) = field.first_chunk() else {
            return Ok(None);
        };
        Ok(self
            .get_key(history, state, &EpochId(*epoch))?
            .and_then(|key| key.decrypt_field(field)))
    }

    /// Returns the names in `label`. There are none if it is empty, malformed or under a missing epoch.
    pub fn decrypt_label(
        &mut self,
        history: &dyn History,
        state: &RepositoryState,
        label: &Bytes,
    ) -> Result<Vec<String>> {
        Ok(self
            .decrypt_field(history, state, label)?
            .and_then(decode_names)
            .unwrap_or_default())
    }

    fn scan_records(&mut self, state: &RepositoryState) {
        let records = state.get_membership_records();
        if records.get(..self.scanned.count).map(RecordPrefix::new) != Some(self.scanned) {
            *self = Self::new(self.secret.clone());
        }
        for (index, record) in records.iter().enumerate().skip(self.scanned.count) {
            match &record.body {
                Body::Grant(grant) if grant.key.signing == self.secret.get_peer_key() => {
                    self.unread_grants.push_back(index)
                }
                Body::Keys(keys) => self
                    .unread_keys
                    .entry(keys.epoch)
                    .or_default()
                    .push_back(index),
                _ => {}
            }
        }
        self.scanned = RecordPrefix::new(records);
    }
}

impl RecordPrefix {
    fn new(records: &[Arc<MembershipRecord>]) -> Self {
        Self {
            count: records.len(),
            last: records.last().map(|last| (last.position, last.locator.id)),
        }
    }
}

impl EpochKey {
    /// Returns the body that carries `payload` in the operation that has `origin`.
    pub fn encrypt_payload(&self, origin: &Origin, payload: &Payload) -> Body {
        let (plaintext, roots) = payload.encode();
        Body::Changes(Changes {
            epoch: self.get_id(),
            roots,
            ciphertext: self.encrypt(derive_nonce(origin), plaintext),
        })
    }

    /// Returns the bodies of consecutive operations with `payloads`, the first of which has `origin`.
    pub fn encrypt_batch(&self, origin: &Origin, payloads: &[Payload]) -> Vec<Body> {
        if let [payload] = payloads {
            return vec![self.encrypt_payload(origin, payload)];
        }
        let mut ciphertext = self.encrypt(derive_nonce(origin), Batch::encode(payloads));
        let bodies = payloads.iter().map(|payload| {
            Body::Changes(Changes {
                epoch: self.get_id(),
                roots: payload.list_roots(),
                ciphertext: std::mem::take(&mut ciphertext),
            })
        });
        bodies.collect()
    }

    /// Returns the batch that starts with the operation that has `origin` and the body `changes`.
    pub fn decrypt_batch(&self, origin: &Origin, changes: &Changes) -> Result<Batch, PayloadError> {
        let plaintext = self.decrypt(derive_nonce(origin), &changes.ciphertext);
        Batch::decode(plaintext.ok_or(PayloadError::Decryption)?)
    }

    /// Returns the payload of the operation that has `origin` and the body `changes`.
    pub fn decrypt_payload(
        &self,
        origin: &Origin,
        changes: &Changes,
    ) -> Result<Payload, PayloadError> {
        let plaintext = self.decrypt(derive_nonce(origin), &changes.ciphertext);
        Payload::decode(plaintext.ok_or(PayloadError::Decryption)?, &changes.roots)
    }

    /// Returns the label of a genesis or grant body that holds `names`.
    pub fn encrypt_label(&self, names: &[&str], rng: &mut impl CryptoRng) -> Result<Bytes> {
        names.iter().try_for_each(|name| check_name(name))?;
        if names.iter().all(|name| name.is_empty()) {
            return Ok(Bytes::new());
        }
        let mut plaintext = Vec::new();
        plaintext.write_list(names, |output, name| output.write_bytes(name.as_bytes()));
        Ok(self.encrypt_field(plaintext, rng))
    }

    /// Returns the plaintext of `field`, if [`EpochKey::encrypt_field`] of this key wrote it.
    pub fn decrypt_field(&self, field: &[u8]) -> Option<Bytes> {
        let (nonce, ciphertext) = field.strip_prefix(&self.get_id().0)?.split_first_chunk()?;
        self.decrypt(*nonce, ciphertext)
    }

    /// Encrypts a field of a membership operation, and prepends its epoch and a random nonce.
    pub fn encrypt_field(&self, plaintext: Vec<u8>, rng: &mut impl CryptoRng) -> Bytes {
        let nonce = generate_array(rng);
        let ciphertext = self.encrypt(nonce, plaintext);
        [&self.get_id().0[..], &nonce, &ciphertext].concat().into()
    }
}

/// Fails if `name` exceeds [`MAX_LABEL_NAME_BYTES`].
pub fn check_name(name: &str) -> Result<()> {
    Error::check_limit("name length", name.len(), MAX_LABEL_NAME_BYTES)
}

/// Returns the epochs that `Keys` operations of `state` name, the last admitted first.
pub fn list_epochs(state: &RepositoryState) -> Vec<EpochId> {
    let mut seen = HashSet::new();
    let mut epochs =
        Vec::from_iter(state.get_membership_records().iter().filter_map(
            |record| match &record.body {
                Body::Keys(keys) => seen.insert(keys.epoch).then_some(keys.epoch),
                _ => None,
            },
        ));
    epochs.reverse();
    epochs
}

/// An epoch key that is encrypted to one recipient.
pub(crate) struct Seal {
    pub epoch: EpochId,
    pub recipient: RecipientId,
    bytes: Bytes,
}

/// Reads the seals of membership operations from their segments.
pub(crate) struct SealReader<'a> {
    history: &'a dyn History,
    state: &'a RepositoryState,
    last_segment: Option<(SegmentEntry, Segment)>,
}

impl<'a> SealReader<'a> {
    pub fn new(history: &'a dyn History, state: &'a RepositoryState) -> Self {
        Self {
            history,
            state,
            last_segment: None,
        }
    }

    pub fn read_seals(&mut self, record: &MembershipRecord) -> Result<Vec<Seal>> {
        if !matches!(record.body, Body::Grant(_) | Body::Keys(_)) {
            return Ok(Vec::new());
        }
        let (repository, position) = (self.state.get_repository(), record.position);
        if self
            .last_segment
            .as_ref()
            .is_none_or(|(entry, _)| entry.position != position)
        {
            let mut entries =
                list_entry_page(self.history, &repository, position - 1, position, 1)?;
            let segment = self.history.read_segments(&repository, &entries)?.pop();
            self.last_segment = entries.pop().zip(segment);
        }
        let body = self.last_segment.as_ref().and_then(|(entry, segment)| {
            segment
                .bodies
                .get(record.point.sequence.checked_sub(entry.first_sequence)? as usize)
        });
        let create_seal = |epoch, recipient, bytes: &Bytes| Seal {
            epoch,
            recipient,
            bytes: bytes.clone(),
        };
        match body {
            Some(Body::Grant(grant)) => {
                let recipient = grant.key.compute_recipient_id();
                Ok(grant
                    .seals
                    .iter()
                    .map(|(epoch, bytes)| create_seal(*epoch, recipient, bytes))
                    .collect())
            }
            Some(Body::Keys(keys)) => Ok(keys
                .seals
                .iter()
                .map(|(recipient, bytes)| create_seal(keys.epoch, *recipient, bytes))
                .collect()),
            _ => Err(StorageError::new(format!(
                "position {position} of repository {repository} lacks its seals"
            ))
            .into()),
        }
    }
}

pub fn decode_names(plaintext: Bytes) -> Option<Vec<String>> {
    let names = Reader::new(plaintext).read_list("name count", 2, |reader| {
        let name = reader.read_bytes("name length", MAX_LABEL_NAME_BYTES)?;
        Ok(String::from_utf8_lossy(&name).into_owned())
    });
    names.ok()
}

fn derive_nonce(origin: &Origin) -> [u8; NONCE_BYTES] {
    let name = match origin {
        Origin::Genesis => &[0; 32],
        Origin::NewLog(grant) => &grant.0,
        Origin::After(previous) => &previous.log.0,
    };
    let mut nonce = [0; NONCE_BYTES];
    nonce[..6].copy_from_slice(&name[..6]);
    nonce[6..].copy_from_slice(&origin.get_sequence().to_le_bytes()[..6]);
    nonce
}
