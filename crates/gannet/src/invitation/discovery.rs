//! Finds and joins the repositories that grant this device.
//!
//! Anyone can grant any key, so a device joins unasked only if it has accepted the grant's sponsor before.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use gannet_core::{MemberState, PeerKey, RepositoryId, Role};
use gannet_local::home::read_json_file;
use gannet_transport::url::RemoteUrl;

use super::{JoinOptions, JoinReport, Target, join::Joiner, own_devices::list_links};
use crate::{
    Device, Error, LocalError, Repository, Result,
    member::{find_active_grant, find_sponsor, iter_grants},
    network::EventCallback,
    organization::{NAME_PREFIX, admins::list_named_admins},
    replace_private_file,
};

/// The file in a home that holds its [`JoinRecord`].
const RECORD_FILE_NAME: &str = "joins.json";
/// The key in [`JoinRecord::removed_devices`] for the repositories that a damaged record may have listed.
const UNKNOWN_REPOSITORY: &str = "unknown";
/// Tells a history that an interrupted discovery left from that of a repository which the user has left.
const IS_JOINING_EXTENSION: &str = "joining";

impl Repository {
    /// Fails if the file [`IS_JOINING_EXTENSION`] is damaged.
    pub(crate) fn verify_joining_flag(&self) -> Result<()> {
        self.local.read_json::<bool>(IS_JOINING_EXTENSION)?;
        Ok(())
    }

    /// Records whether a discovery is joining the repository.
    pub(crate) fn set_joining(&self, is_joining: bool) -> Result<()> {
        if self.local.read_json::<bool>(IS_JOINING_EXTENSION)? != is_joining {
            self.local
                .update_json(IS_JOINING_EXTENSION, |stored: &mut bool| {
                    *stored = is_joining;
                    Ok(())
                })?;
        }
        Ok(())
    }
}

/// The result of [`discover`].
#[derive(Debug, Default)]
pub struct DiscoveryReport {
    /// The repositories that it joined.
    pub joined: JoinReport,
    /// The others that a relay lists, each with the device that it claims to have added this one.
    pub offered: Vec<(RepositoryId, PeerKey)>,
}

/// The sponsors whose grants a device accepts unasked.
#[derive(Debug, Default)]
pub struct TrustedSponsors {
    /// Those whose invitation it used, the admins of their organizations, and those that used its device link.
    inviters: BTreeSet<PeerKey>,
    /// The other admins of its organizations.
    admins: BTreeSet<PeerKey>,
}

/// What the user chose by using invitations. A history cannot tell, since any member can redeem one for any key.
#[derive(Default, serde::Serialize, serde::Deserialize)]
#[serde(default)]
pub(super) struct JoinRecord {
    /// The inviters whose link made this device one of their person's.
    pub linkers: BTreeSet<String>,
    /// Whether this device has created or used a device link. Earlier releases did not record that.
    pub has_links: Option<bool>,
    pub inviters: BTreeSet<String>,
    /// By linker, the repositories that this device had before the link, which it does not share.
    pub earlier_repositories: BTreeMap<String, BTreeSet<String>>,
    /// By repository that this device has left, the own devices that it had removed, or may have.
    pub removed_devices: BTreeMap<String, BTreeSet<String>>,
    /// The keys of the device links that were created since the last entry of `removed_devices`. Their users are trusted again.
    pub renewed_links: BTreeSet<String>,
    parent_directory: Option<PathBuf>,
}

impl TrustedSponsors {
    /// Returns whether there is none, so that [`discover`] joins nothing unasked.
    pub fn is_empty(&self) -> bool {
        self.inviters.is_empty() && self.admins.is_empty()
    }

    fn contains(&self, key: &PeerKey) -> bool {
        self.inviters.contains(key) || self.admins.contains(key)
    }
}

impl Device {
    /// Returns the sponsors that this device trusts. One that any of its repositories has removed is left out.
    pub fn list_trusted_sponsors(&self) -> Result<TrustedSponsors> {
        let (own_key, mut trusted, mut states) = (
            self.get_secret()?.get_peer_key(),
            TrustedSponsors::default(),
            Vec::new(),
        );
        trusted.inviters.extend(
            self.read_join_record()?
                .inviters
                .iter()
                .filter_map(|key| key.parse::<PeerKey>().ok()),
        );
        for (id, config) in self.get_registry().load()?.iter() {
            let state = Repository::new(self.clone(), *id).get_state()?;
            let links = list_links(&state).filter(|(linker, _)| linker.signing == own_key);
            trusted
                .inviters
                .extend(links.map(|(_, linked)| linked.signing));
            if config.name.starts_with(NAME_PREFIX) {
                let grants = iter_grants(&state)
                    .filter_map(|grant| find_active_grant(&state, &grant.key.signing));
                trusted.admins.extend(
                    grants
                        .filter(|grant| grant.role == Role::Admin)
                        .map(|grant| grant.key.signing),
                );
            }
            states.push(state);
        }
        let named_admins =
            (states.iter()).flat_map(|state| list_named_admins(state, &trusted.inviters));
        let named_admins = Vec::from_iter(named_admins);
        trusted.inviters.extend(named_admins);
        trusted.inviters.retain(|key| {
            (states.iter().map(|state| state.get_membership())).all(|membership| {
                membership.get_member_state(key) != MemberState::Revoked
                    || membership.has_only_void_grants(key)
            })
        });
        Ok(trusted)
    }

    /// Returns the directory for discovered repositories: that of the latest join, or without one, the parent of
    /// a working directory. `None` means that they are bare.
    pub fn find_join_directory(&self) -> Result<Option<PathBuf>> {
        let (record, configs) = (self.read_join_record()?, self.get_registry().load()?);
        let mut parents = configs
            .values()
            .filter_map(|config| config.working_directory.as_ref()?.parent());
        Ok(if record.inviters.is_empty() {
            parents.next().map(PathBuf::from)
        } else {
            record.parent_directory
        })
    }

    /// Records that the user accepted an invitation of `inviter`, with `options`.
    pub(super) fn record_join(&self, inviter: &PeerKey, options: &JoinOptions) -> Result<()> {
        self.update_join_record(|record| {
            record.inviters.insert(inviter.to_string());
            record.parent_directory = (options.parent_directory.as_ref())
                .and_then(|path| gannet_platform::canonicalize(path).ok());
        })
    }

    pub(super) fn update_join_record(&self, change: impl FnOnce(&mut JoinRecord)) -> Result<()> {
        let _lock = self.local.get_layout().lock()?;
        let mut record = self.read_join_record()?;
        change(&mut record);
        self.write_join_record(&record)
    }

    /// Stores `record`. The caller holds the lock of the home.
    fn write_join_record(&self, record: &JoinRecord) -> Result<()> {
        let path = self.get_home().join(RECORD_FILE_NAME);
        let bytes = serde_json::to_vec(record)
            .map_err(|error| Error::from_io("write", &path)(error.into()))?;
        Ok(replace_private_file(&path, &bytes)?)
    }

    pub(super) fn read_join_record(&self) -> Result<JoinRecord> {
        let result = read_json_file(&self.get_home().join(RECORD_FILE_NAME));
        Ok(result.map_err(LocalError::classify_json_error)?)
    }

    /// Fails if the [`JoinRecord`] is damaged.
    pub(crate) fn verify_join_record(&self) -> Result<()> {
        self.read_join_record().map(drop)
    }

    /// Replaces a damaged [`JoinRecord`] with one that trusts no inviter and no linked device, and describes that.
    pub(crate) fn reset_damaged_join_record(&self) -> Result<Option<String>> {
        let Err(Error::Local(LocalError::DamagedFile { path, .. })) = self.read_join_record()
        else {
            return Ok(None);
        };
        // A repository that this device has left may have removed any of its linked devices.
        let (own_key, mut linked_keys) = (self.get_key()?.signing, BTreeSet::new());
        for repository in self.list_repositories()? {
            let state = repository.get_state()?;
            let links = list_links(&state).filter(|(linker, _)| linker.signing == own_key);
            linked_keys.extend(links.map(|(_, linked)| linked.signing.to_string()));
        }
        let record = JoinRecord {
            removed_devices: BTreeMap::from([(UNKNOWN_REPOSITORY.to_owned(), linked_keys)]),
            ..JoinRecord::default()
        };
        let _lock = self.local.get_layout().lock()?;
        self.write_join_record(&record)?;
        Ok(Some(format!(
            "{} was damaged and is reset; `gannet discover` asks again before it joins, and your other devices get no new repositories from this one until you link them again",
            path.display()
        )))
    }
}

/// Asks the relays of `device` which repositories grant it. It joins those in `accepted`, and those that a
/// trusted sponsor granted and that the device has never left.
pub fn discover(
    device: &Device,
    accepted: impl Fn(&RepositoryId) -> bool,
    options: &JoinOptions,
    on_event: EventCallback,
) -> Result<DiscoveryReport> {
    let (configs, trusted, secret) = (
        device.get_registry().load()?,
        device.list_trusted_sponsors()?,
        device.get_secret()?,
    );
    let remotes = match &options.sync.only_remote {
        Some(remote) => vec![remote],
        None => configs
            .values()
            .flat_map(|config| &config.remotes)
            .collect(),
    };
    let urls = BTreeMap::<_, &RemoteUrl>::from_iter(
        remotes
            .iter()
            .map(|remote| (remote.url.to_string(), &remote.url)),
    );
    let (mut joiner, mut offers) = (Joiner::new(device, options), BTreeMap::new());
    for url in urls.into_values() {
        let options = joiner.get_sync_options();
        let notices = joiner.report.sync.request_grants(secret, url, &options)?;
        for notice in notices
            .iter()
            .filter(|notice| !configs.contains_key(&notice.repository))
        {
            let target = Target {
                repository: notice.repository,
                urls: Vec::new(),
            };
            offers
                .entry(notice.repository)
                .or_insert((notice.sponsor, target))
                .1
                .urls
                .push(url.clone());
        }
    }

    let open_repository = |id| Repository::new(device.clone(), id);
    let mut targets = Vec::new();
    for (id, (sponsor, target)) in &offers {
        let repository = open_repository(*id);
        if accepted(id)
            || (trusted.contains(sponsor)
                && (repository.get_state()?.get_position() == 0
                    || repository.local.read_json(IS_JOINING_EXTENSION)?))
        {
            repository.set_joining(true)?;
            targets.push(target.clone());
        }
    }
    let (synced, mut verified) = (joiner.pull_all(secret, &targets)?, Vec::new());
    for target in targets
        .into_iter()
        .filter(|target| synced.contains(&target.repository))
    {
        let state = open_repository(target.repository).get_state()?;
        let Some(grant) = find_active_grant(&state, &secret.get_peer_key()) else {
            continue;
        };
        let sponsor =
            find_sponsor(&state, grant).map_or(PeerKey::ZERO, |sponsor| sponsor.key.signing);
        if accepted(&target.repository) || trusted.contains(&sponsor) {
            if !accepted(&target.repository) && trusted.admins.contains(&sponsor) {
                joiner.administered.insert(target.repository);
            }
            open_repository(target.repository).report_arrival()?;
            offers.remove(&target.repository);
            verified.push(target);
        }
    }
    joiner.clone_all(&verified, on_event)?;
    for id in synced {
        open_repository(id).set_joining(false)?;
    }
    let offered = offers
        .into_iter()
        .map(|(id, (sponsor, _))| (id, sponsor))
        .collect();
    Ok(DiscoveryReport {
        joined: joiner.report,
        offered,
    })
}
