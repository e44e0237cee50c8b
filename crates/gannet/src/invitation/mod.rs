//! Invitations, with which a device joins repositories while the inviter is offline.
//!
//! An invitation is a grant to a fresh key whose secret is in a link. `docs/members.md` describes it.

mod discovery;
mod invitee;
mod join;
pub(crate) mod link;
mod own_devices;
mod recovery;

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    time::Duration,
};

use gannet_core::{DeviceKey, GrantRecord, InvitationTerms, PeerKey, RepositoryState, Role};

pub(crate) use self::link::Target;
pub(crate) use self::own_devices::list_links;
pub use self::{
    discovery::{DiscoveryReport, TrustedSponsors, discover},
    join::{JoinOptions, JoinReport, join},
    link::Invitation,
    recovery::recover,
};
use gannet_local::get_unix_time_s;

use crate::{
    Device, ModelError, RemovalOptions, Repository, Result,
    keys::Zeroizing,
    member::{
        decrypt_grant_name, find_active_grant, is_grant_active, is_grant_issued, iter_grants,
        list_revocations, list_undefeated_redemptions,
    },
};

/// How long an invitation works unless its creator chooses.
pub const DEFAULT_LIFETIME: Duration = Duration::from_hours(30 * 24);
/// The longest time for which an invitation works.
pub const MAX_LIFETIME: Duration = Duration::from_hours(10 * 366 * 24);
/// An expired invitation is revoked this much later, when every relay's clock has passed its expiry.
const REVOCATION_DELAY_S: u64 = 3600;

/// The file with the invitations that were unused here when a relay lost data, and may thus have a use that it lacks.
pub(crate) const UNCERTAIN_EXTENSION: &str = "uncertain-invitations";

/// What an invitation offers.
#[derive(Clone, Debug)]
pub struct InvitationOptions {
    /// The name of the invited person. If it is empty, the joining device chooses.
    pub name: String,
    /// The role, or `None` to link another device of this person, which gets this device's roles.
    pub role: Option<Role>,
    /// How long it works.
    pub lifetime: Duration,
}

/// An invitation as one repository's history shows it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InvitationSummary {
    /// Its public key, which identifies it.
    pub key: DeviceKey,
    /// The name of the invited person, which may be empty.
    pub name: String,
    /// The role that it passes on.
    pub role: Role,
    /// Its expiry, and whether it links a device.
    pub terms: InvitationTerms,
    /// Whether it still works.
    pub state: InvitationState,
    /// The devices that used it, each with whether its revocation excludes that use.
    pub redemptions: Vec<(DeviceKey, bool)>,
}

/// The stages of an invitation, from the one that most needs attention.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum InvitationState {
    /// Several devices used it, and an admin has not chosen yet.
    Contested,
    /// Whoever has the link can join.
    Open,
    /// One device used it.
    Used,
    /// Nobody used it in time.
    Expired,
    /// It was revoked before any use.
    Revoked,
}

/// Why an invitation cannot be created or used.
#[derive(Debug, thiserror::Error)]
pub enum InvitationError {
    /// The text fails its checksum.
    #[error(
        "this is not a valid invitation: the link is truncated or mistyped, expected all of `gannet://join/...`"
    )]
    Malformed,
    /// The link has a later format.
    #[error("the invitation needs a newer Gannet")]
    NeedsNewerRelease,
    /// The invited device would have nothing to connect to.
    #[error("repository {name:?} has no remote from which an invited device could get it")]
    NoRemote { name: String },
    /// No repository was given.
    #[error("there is no repository to invite to")]
    NoRepository,
    /// No remote knows the invitation's grant.
    #[error("the invitation has not reached the remote yet: the inviting device must sync")]
    NotSynced,
    /// A remote refused the invitation's key as revoked.
    #[error("the invitation was already used, was revoked or has expired")]
    Closed,
    /// A remote refused the redemption.
    #[error(
        "another device used the invitation at the same time, or it has just ended; the admins can see both devices and choose"
    )]
    Contested,
    /// The joining device created the invitation.
    #[error("this device created the invitation; it is for another device")]
    OwnInvitation,
    /// The joining device is already a member, and the invitation names another person or adds no access.
    #[error(
        "this device is already a member, and the invitation is for {}, as {role}",
        if name.is_empty() { "a new member".to_owned() } else { format!("{name:?}") }
    )]
    OtherInvitee { name: String, role: Role },
}

impl Device {
    /// Creates one invitation to all of `repositories`, offline. It works once this device has synced them.
    pub fn create_invitation(
        &self,
        repositories: &[Repository],
        options: &InvitationOptions,
    ) -> Result<Invitation> {
        let terms = InvitationTerms {
            expiry_s: compute_expiry_s(options.lifetime)?,
            is_link: options.role.is_none(),
        };
        // Everything is checked before anything is written.
        let mut entries = Vec::new();
        for repository in repositories {
            // A removed device does not receive its revocation, and no relay would accept its invitation.
            let remotes = repository.get_config()?.remotes;
            if !remotes.is_empty() && remotes.iter().all(|remote| remote.has_reported_removal) {
                match terms.is_link && repositories.len() > 1 {
                    true => continue,
                    false => {
                        return Err(ModelError::Revoked {
                            repository: repository.get_id(),
                        }
                        .into());
                    }
                }
            }
            let role = repository.lock()?.run_transaction(|transaction| {
                let role = options.role.unwrap_or(transaction.get_role());
                Ok(transaction.require_role(role).map(|()| role)?)
            })?;
            let size = (
                repository.get_state()?.get_totals().operation_count,
                repository.get_id(),
            );
            entries.push((
                size,
                repository,
                role,
                Target::new(repository.get_id(), &repository.get_config()?)?,
            ));
        }
        // The joining device needs the first repository's whole history before it learns of the others.
        entries.sort_by_key(|(size, ..)| *size);
        entries.dedup_by_key(|(size, ..)| *size);
        let targets = Vec::from_iter(entries.iter().map(|(.., target)| target.clone()));
        let (first, others) = targets.split_first().ok_or(InvitationError::NoRepository)?;
        let invitation = Invitation {
            seed: Zeroizing::new(gannet_core::generate_random()),
            first: first.clone(),
        };
        let (key, mut bodies) = (
            invitation.get_secret().get_public_key(),
            invitation.encrypt_targets(others),
        );
        if terms.is_link {
            self.record_link(None)?;
            self.record_renewed_link(&key)?;
        }
        let mut origins = match terms.is_link {
            true => HashMap::new(),
            false => self.map_origin_bodies()?,
        };
        for (_, repository, role, _) in entries {
            if terms.is_link {
                repository.report_missing_name()?;
            }
            repository.lock()?.run_transaction(|transaction| {
                for body in bodies.drain(..).chain(origins.remove(&repository.get_id())) {
                    transaction.push_body(body)?;
                }
                Ok(transaction.add_grant(&key, role, [&options.name, ""], Some(terms))?)
            })?;
        }
        Ok(invitation)
    }

    /// Returns the registered repositories of which this device is a member.
    pub fn list_memberships(&self) -> Result<Vec<Repository>> {
        let (key, mut repositories) = (self.get_secret()?.get_peer_key(), Vec::new());
        for repository in self.list_repositories()? {
            let is_member = repository.get_state()?.get_membership().is_member(&key);
            repositories.extend(is_member.then_some(repository));
        }
        Ok(repositories)
    }
}

impl Repository {
    /// Returns the invitations of all members.
    pub fn list_invitations(&self) -> Result<Vec<InvitationSummary>> {
        let (history, state) = (self.get_history()?, self.get_state()?);
        // Any member can name a device's key in an invitation, and revoking that would remove the device.
        let devices = iter_grants(&state)
            .filter(|grant| grant.invitation.is_none() && is_grant_active(&state, &grant.id));
        let device_keys = HashSet::<PeerKey>::from_iter(devices.map(|grant| grant.key.signing));
        // A change of role revokes the invitation's grant, and writes another.
        let mut issued = Vec::from_iter(iter_grants(&state));
        issued.retain(|grant| grant.invitation.is_some() && is_grant_issued(&state, &grant.id));
        issued.sort_by_key(|grant| grant.depth);
        let latest_roles = std::collections::HashMap::<_, _>::from_iter(
            issued.iter().map(|grant| (grant.key, grant.role)),
        );
        let mut summaries = Vec::new();
        for (grant, redemptions) in list_undefeated_redemptions(&state) {
            let Some(terms) = grant
                .invitation
                .filter(|_| !device_keys.contains(&grant.key.signing))
            else {
                continue;
            };
            let is_excluded = |grant: &GrantRecord| {
                !state.is_effective(state.get_membership_records()[grant.record_index].point)
            };
            let redemptions = Vec::from_iter(
                redemptions
                    .iter()
                    .map(|grant| (grant.key, is_excluded(grant))),
            );
            let mut keys = redemptions
                .iter()
                .filter(|(_, is_excluded)| !is_excluded)
                .map(|(key, _)| key);
            summaries.push(InvitationSummary {
                key: grant.key,
                name: self.local.use_keyring(|keyring| {
                    Ok(decrypt_grant_name(history, &state, keyring, grant)?)
                })?,
                role: (latest_roles.get(&grant.key).copied())
                    .filter(|_| redemptions.is_empty() && !is_grant_active(&state, &grant.id))
                    .unwrap_or(grant.role),
                terms,
                state: match keys.next() {
                    Some(first) if keys.any(|key| key != first) => InvitationState::Contested,
                    Some(_) => InvitationState::Used,
                    None if terms.expiry_s as i64 <= get_unix_time_s() => InvitationState::Expired,
                    None if is_grant_active(&state, &grant.id) => InvitationState::Open,
                    None => InvitationState::Revoked,
                },
                redemptions,
            });
        }
        Ok(summaries)
    }

    /// Ends the invitation `key`, offline, and starts an epoch without it. A device that is known here to have
    /// used it stays a member. Repeating the call admits those that have become known since.
    pub fn revoke_invitation(&self, key: &DeviceKey, is_dry_run: bool) -> Result<()> {
        let state = self.get_state()?;
        self.revoke_invitation_grants(key, is_dry_run)?;
        if is_dry_run {
            return Ok(());
        }
        self.block_invitation(key)?;
        self.lower_admitted_devices(key, &state)
    }

    /// Lowers each device whose use of the invitation `key` was excluded in `former_state` to the highest of that invitation's
    /// latest role, its own former role and its role in the directory. A wider cutoff admits it with the role at its use.
    fn lower_admitted_devices(
        &self,
        key: &DeviceKey,
        former_state: &RepositoryState,
    ) -> Result<()> {
        let mut invitations = list_undefeated_redemptions(former_state);
        invitations
            .retain(|(grant, _)| grant.key == *key && is_grant_issued(former_state, &grant.id));
        let latest = invitations.iter().max_by_key(|(grant, _)| grant.depth);
        let Some((latest, _)) = latest else {
            return Ok(());
        };
        for grant in invitations.iter().flat_map(|(_, redemptions)| redemptions) {
            let get_role = |state: &RepositoryState| {
                find_active_grant(state, &grant.key.signing).map(|grant| grant.role)
            };
            if !is_grant_issued(former_state, &grant.id)
                && let Some(role) = Some(latest.role)
                    .max(get_role(former_state))
                    .max(self.find_listed_role(latest, &grant.key.signing))
                && get_role(&*self.get_state()?) > Some(role)
            {
                self.set_role(&grant.key, role)?;
            }
        }
        Ok(())
    }

    fn revoke_invitation_grants(&self, key: &DeviceKey, is_dry_run: bool) -> Result<()> {
        let state = self.get_state()?;
        let (unrevoked, revoked): (Vec<_>, Vec<_>) = iter_grants(&state)
            .filter(|grant| grant.key.signing == key.signing)
            .partition(|grant| list_revocations(&state, &grant.id).is_empty());
        // A change of role leaves a revoked grant beside the open one, and a wider cutoff applies only to the former.
        if !unrevoked.is_empty() && !revoked.is_empty() {
            self.revoke_keys(&[*key], &RemovalOptions::default(), is_dry_run)?;
            let has_excluded_use = self.list_invitations()?.iter().any(|summary| {
                summary.key.signing == key.signing
                    && (summary.redemptions.iter()).any(|(_, is_excluded)| *is_excluded)
            });
            if !has_excluded_use {
                return Ok(());
            }
        }
        let options = RemovalOptions {
            widen: true,
            ..RemovalOptions::default()
        };
        self.revoke_keys(&[*key], &options, is_dry_run).map(drop)
    }

    /// Revokes the expired invitations that this device may, so that not even a dishonest relay can admit a
    /// late use. It must follow a complete sync with `remote`, which has brought every timely use if that is a relay,
    /// unless the relay `was_reset` or the use is on another relay.
    pub(crate) fn revoke_expired_invitations(
        &self,
        remote: &PeerKey,
        was_reset: bool,
    ) -> Result<()> {
        let state = self.get_state()?;
        if was_reset {
            self.record_uncertain_invitations()?;
        }
        let (signer, mut time_s) = (self.local.get_signer()?, get_unix_time_s());
        if list_expired_keys(&state, signer, time_s.max(0) as u64).is_empty() {
            return Ok(());
        }
        for other in self.local.list_known_remotes(&state)? {
            if other.is_relay && other.config.is_some() && other.key != *remote {
                time_s = time_s.min(self.get_sync_time(&other.key).unwrap_or(0));
            }
        }
        let uncertain: BTreeSet<String> = self.local.read_json(UNCERTAIN_EXTENSION)?;
        let mut keys = list_expired_keys(&state, signer, time_s.max(0) as u64);
        keys.retain(|key| !uncertain.contains(&key.signing.to_string()));
        // Only a relay issues tickets.
        if !keys.is_empty()
            && self
                .get_device()
                .get_store()?
                .get_checkpoint(remote, &self.get_id())?
                .ticket
                .is_some()
        {
            self.lock()?.append_transaction(|transaction| {
                Ok::<_, crate::Error>(transaction.revoke_expired_invitations(&keys)?)
            })?;
        }
        Ok(())
    }

    /// Exempts the open invitations from [`Self::revoke_expired_invitations`], since a relay may have lost their use.
    pub(crate) fn record_uncertain_invitations(&self) -> Result<()> {
        let state = self.get_state()?;
        let keys = iter_grants(&state).map(|grant| grant.key.signing);
        let keys = Vec::from_iter(keys.filter(|key| state.get_membership().is_invitation(key)));
        if !keys.is_empty() {
            self.local
                .update_json(UNCERTAIN_EXTENSION, |uncertain: &mut BTreeSet<String>| {
                    uncertain.extend(keys.iter().map(PeerKey::to_string));
                    Ok(())
                })?;
        }
        Ok(())
    }

    /// Fails if the file [`UNCERTAIN_EXTENSION`] is damaged.
    pub(crate) fn verify_uncertain_invitations(&self) -> Result<()> {
        (self.local).read_json::<BTreeSet<String>>(UNCERTAIN_EXTENSION)?;
        Ok(())
    }
}

/// Returns the Unix time at which an invitation that is created now with `lifetime` expires.
pub(crate) fn compute_expiry_s(lifetime: Duration) -> Result<u64> {
    ModelError::check_limit(
        "invitation lifetime in seconds",
        lifetime.as_secs(),
        MAX_LIFETIME.as_secs(),
    )?;
    Ok(get_unix_time_s().max(0) as u64 + lifetime.as_secs())
}

fn list_expired_keys(
    state: &RepositoryState,
    signer: &crate::DeviceSecret,
    now_s: u64,
) -> Vec<DeviceKey> {
    let Some(revoker) = find_active_grant(state, &signer.get_peer_key()) else {
        return Vec::new();
    };
    let is_expired = |grant: &GrantRecord| {
        grant
            .invitation
            .is_some_and(|terms| terms.expiry_s + REVOCATION_DELAY_S <= now_s)
    };
    // Any member can write an expired invitation that names a device's key, and that must not remove the device.
    let has_only_expired_grants = |key: &DeviceKey| {
        gannet_model::list_removal_targets(state, revoker, key.signing, &RemovalOptions::default())
            .is_ok_and(|grants| grants.into_iter().all(is_expired))
    };
    let expired =
        iter_grants(state).filter(|grant| is_expired(grant) && is_grant_active(state, &grant.id));
    expired
        .map(|grant| grant.key)
        .filter(has_only_expired_grants)
        .collect()
}
