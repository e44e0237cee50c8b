//! Writing operations: the choice of log and epoch, with no I/O and no clock.

mod access;
mod epochs;
mod recipients;
mod revocation;
mod sequence;
mod transaction;

use gannet_core::{
    Body, BranchIndex, DeviceKey, Genesis, GrantId, History, Locator, MemberState, Origin,
    RepositoryId, RepositoryState, SegmentBuilder, VerifiedSegment, commit_to_successor,
};
use rand::CryptoRng;

use self::epochs::seal_epoch;
pub use self::{
    epochs::{EpochCheckpoint, MAX_SHARED_SEALS_PER_COMMIT},
    revocation::{
        Cutoff, RemovalOptions, RemovalPlan, list_removal_targets, list_revocable_overridden_grants,
    },
    sequence::CommitSequence,
    transaction::{Transaction, WrittenOperation},
};
use crate::{DeviceSecret, EpochKey, Error, Keyring, Result, keys::generate_array};

/// What a genesis operation records.
#[derive(Clone, Debug, Default)]
pub struct GenesisOptions {
    /// The repository's name, which only members can read.
    pub name: String,
    /// The creating device's name, which only members can read.
    pub device_name: String,
    /// An offline key that outranks the creator.
    pub recovery_key: Option<DeviceKey>,
}

/// One device's writing state for one repository. A clone behaves like a cloned disk.
#[derive(Clone, Debug)]
pub struct Author {
    repository: RepositoryId,
    keyring: Keyring,
    last_written: Option<Locator>,
    /// The caller may persist it. A lost, stale or damaged value only costs reading the seals again.
    pub epoch_checkpoint: EpochCheckpoint,
    /// The Unix time, by which invitations expire.
    pub now_s: u64,
}

impl Author {
    /// Returns an author that opens a new log with its first operation.
    pub fn new(secret: DeviceSecret, repository: RepositoryId) -> Self {
        Self {
            repository,
            keyring: Keyring::new(secret),
            last_written: None,
            epoch_checkpoint: EpochCheckpoint::default(),
            now_s: 0,
        }
    }

    /// Returns the creator of a new repository, and the segment with its genesis and first epoch.
    pub fn create_repository(
        secret: DeviceSecret,
        options: &GenesisOptions,
        rng: &mut impl CryptoRng,
    ) -> Result<(Self, Vec<VerifiedSegment>)> {
        Self::create_with_successor(secret, options, None, rng)
    }

    /// As [`Author::create_repository`]. The organization key with the grant `successor` can replace the recovery key.
    pub fn create_with_successor(
        secret: DeviceSecret,
        options: &GenesisOptions,
        successor: Option<GrantId>,
        rng: &mut impl CryptoRng,
    ) -> Result<(Self, Vec<VerifiedSegment>)> {
        let creator = secret.get_public_key();
        let epoch_key = EpochKey::generate(rng);
        if let Some(key) = &options.recovery_key {
            if key.signing == creator.signing {
                return Err(Error::RecoveryKeyIsDeviceKey);
            }
            // `seal_epoch` skips an invalid key.
            epoch_key.seal(key, rng)?;
        }
        let mut builder = SegmentBuilder::new(RepositoryId::ZERO, Origin::Genesis, Vec::new());
        let nonce = generate_array(rng);
        builder.push(Body::Genesis(Box::new(Genesis {
            nonce: successor.map_or(nonce, |successor| commit_to_successor(&nonce, &successor)),
            creator,
            recovery: options.recovery_key,
            label: epoch_key.encrypt_label(&[&options.device_name, &options.name], rng)?,
        })))?;
        let recipients: Vec<_> = [creator].into_iter().chain(options.recovery_key).collect();
        for keys in seal_epoch(&epoch_key, true, &recipients, rng) {
            builder.push(Body::Keys(keys))?;
        }
        let segment = builder.finish(|message| secret.sign(message))?;
        let mut author = Self::new(secret, segment.get_repository());
        author.last_written = Some(segment.get_last_locator());
        Ok((author, vec![segment.verify(creator.signing)?]))
    }

    /// Returns the repository's id.
    pub fn get_repository(&self) -> RepositoryId {
        self.repository
    }

    /// Returns the device's epoch keys.
    pub fn get_keyring(&mut self) -> &mut Keyring {
        &mut self.keyring
    }

    /// Returns the last operation that this author signed.
    pub fn get_last_written(&self) -> Option<Locator> {
        self.last_written
    }

    /// Restores the value of [`Author::get_last_written`]. A lost or stale value only costs a new log.
    pub fn set_last_written(&mut self, locator: Option<Locator>) {
        self.last_written = locator;
    }

    /// Starts a transaction on the current state of `history`. The device must be a member.
    pub fn begin<'a>(
        &'a mut self,
        history: &'a dyn History,
        rng: &'a mut dyn CryptoRng,
    ) -> Result<Transaction<'a>> {
        Transaction::new(self, history, rng)
    }

    /// Returns the highest-ranked active grant of this device.
    fn get_active_grant(&self, state: &RepositoryState) -> Result<GrantId> {
        let key = self.keyring.get_secret().get_peer_key();
        let repository = self.repository;
        match state.get_membership().get_member_state(&key) {
            MemberState::Member { grant, .. } => Ok(grant),
            MemberState::Revoked => Err(Error::Revoked { repository }),
            MemberState::Unknown if state.get_position() == 0 => {
                Err(Error::NoHistory { repository })
            }
            MemberState::Unknown => Err(Error::NotMember { repository }),
        }
    }

    /// Returns the branch to extend: that of the last written operation, unless its log is under
    /// another grant or has an operation that this author did not write.
    fn find_own_branch(&self, state: &RepositoryState, grant: GrantId) -> Option<BranchIndex> {
        let last_written = self.last_written?;
        let mut branches = state.iter_log_branches(&last_written.log);
        let (index, branch) = branches.next()?;
        (branches.next().is_none() && branch.tip == last_written && branch.grant == grant)
            .then_some(index)
    }
}
