//! Uses an invitation: pulls as its key, admits this device, and then syncs as this device.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    time::Instant,
};

use gannet_core::{Body, GrantRecord, RepositoryId, RepositoryState};
use gannet_model::{Keyring, keyring::check_name, kinds::RELAY_ADDRESS};
use gannet_node::driver::RepositoryError;
use gannet_sync::session::{ExchangeError, Refusal};
use gannet_transport::url::RemoteUrl;

use super::{Invitation, InvitationError, Target, invitee::check_invitee};
use crate::{
    Device, DeviceSecret, Error, LocalError, ModelError, RemoteConfig, Repository, Result,
    member::{find_sponsor, iter_grants, list_redemptions},
    network::{self, EventCallback, SyncOptions, SyncProblem, SyncReport},
    workdir::Workdir,
};

/// Where and how a device joins.
#[derive(Clone, Debug, Default)]
pub struct JoinOptions {
    /// Each repository gets a working directory in this one, named after it. With `None` they are bare.
    pub parent_directory: Option<PathBuf>,
    /// Whether a directory of that name that is a copy of the repository's files is used, so that they are not fetched.
    pub adopts_files: bool,
    /// The name under which members see this device, unless the inviter chose one or linked it.
    pub device_name: String,
    /// The argument of [`Device::set_name`], which is called only once the device is about to be admitted.
    pub new_device_name: Option<String>,
    /// Whether it uses an invitation that [`InvitationError::OtherInvitee`] would refuse.
    pub accepts_other_invitee: bool,
    /// Whether the `no_content` of `sync` applies to this call only, so that a daemon fetches the content.
    pub fetches_content_later: bool,
    /// The settings of the transfers. The timeout covers all of them.
    pub sync: SyncOptions,
}

/// The result of [`join`].
#[derive(Debug, Default)]
pub struct JoinReport {
    /// The repositories of which this device is now a member.
    pub repositories: Vec<Repository>,
    /// The transfers, with a problem for each repository that is missing or incomplete.
    pub sync: SyncReport,
}

/// One call's transfers.
pub(crate) struct Joiner<'a> {
    device: &'a Device,
    options: &'a JoinOptions,
    start_time: Instant,
    /// The repositories that an admin of an organization holds bare and without content.
    pub administered: BTreeSet<RepositoryId>,
    pub report: JoinReport,
}

/// Makes `device` a member of each repository of `invitation`, and clones it. The same call resumes an
/// incomplete one.
pub fn join(
    device: &Device,
    invitation: &Invitation,
    options: &JoinOptions,
    on_event: EventCallback,
) -> Result<JoinReport> {
    check_name(&options.device_name)?;
    (options.new_device_name.as_deref()).map_or(Ok(()), check_name)?;
    let parent = options.parent_directory.as_deref();
    let ancestors = parent.into_iter().flat_map(Path::ancestors);
    let absent_paths = Vec::from_iter(ancestors.take_while(|path| !path.exists()));
    // A directory that cannot be created must fail before the invitation is used up.
    if let Some(parent) = parent {
        fs::create_dir_all(parent).map_err(Error::from_io("create", parent))?;
    }
    let result = redeem_and_clone(device, invitation, options, on_event);
    if !(result.as_ref()).is_ok_and(|report| !report.repositories.is_empty()) {
        // Only an empty directory is removed.
        drop(absent_paths.iter().try_for_each(fs::remove_dir));
    }
    result
}

fn redeem_and_clone(
    device: &Device,
    invitation: &Invitation,
    options: &JoinOptions,
    on_event: EventCallback,
) -> Result<JoinReport> {
    let (secret, mut joiner) = (invitation.get_secret(), Joiner::new(device, options));
    let mut targets = joiner.redeem_all(invitation, vec![invitation.first.clone()])?;
    if !targets.is_empty() {
        let first = Repository::new(device.clone(), invitation.first.repository);
        let state = first.get_state()?;
        if let Some(inviter) =
            find_invitation(&state, &secret).and_then(|grant| find_sponsor(&state, grant))
        {
            device.record_join(&inviter.key.signing, options)?;
            if find_invitation(&state, &secret)
                .is_some_and(|grant| grant.invitation.is_some_and(|terms| terms.is_link))
            {
                device.record_link(Some(inviter.key.signing))?;
            }
        }
        let mut others = invitation.decrypt_targets(&state);
        let mut seen = BTreeSet::from([first.get_id()]);
        others.retain(|target| seen.insert(target.repository));
        joiner.follow_moves(&secret, &invitation.first, &mut others)?;
        targets.extend(joiner.redeem_all(invitation, others)?);
        // An admin may have withdrawn some repositories from an invitation that still works.
        let SyncReport {
            problems, warnings, ..
        } = &mut joiner.report.sync;
        warnings.extend(problems.extract_if(.., |problem| {
            matches!(
                problem,
                SyncProblem::Local {
                    source: Error::Invitation(InvitationError::Closed),
                    ..
                }
            )
        }));
    }
    joiner.clone_all(&targets, on_event)?;

    // A remote that has admitted another device takes this redemption only from the invitation's key.
    // One that has synced with this device before has removed it since.
    let mut synced_ids = BTreeSet::new();
    for repository in &joiner.report.repositories {
        let remotes = repository.get_config()?.remotes;
        if (remotes.iter()).any(|remote| repository.has_synced_with(&remote.url.pin)) {
            synced_ids.insert(repository.get_id());
        }
    }
    let refused = joiner.replace_refusals(|id, refusal| match refusal {
        Refusal::Revoked if synced_ids.contains(&id) => InvitationError::Closed,
        _ => InvitationError::Contested,
    });
    targets.retain(|target| refused.contains(&target.repository));
    network::exchange_as(
        device,
        &secret,
        joiner.list_remotes(&targets),
        &joiner.get_sync_options(),
    )?;
    joiner
        .report
        .repositories
        .retain(|repository| !refused.contains(&repository.get_id()));
    Ok(joiner.report)
}

impl<'a> Joiner<'a> {
    pub fn new(device: &'a Device, options: &'a JoinOptions) -> Self {
        Self {
            device,
            options,
            start_time: Instant::now(),
            administered: BTreeSet::new(),
            report: JoinReport::default(),
        }
    }

    /// Pulls the histories of `targets` as the holder of `secret`, and returns the complete ones.
    pub fn pull_all(
        &mut self,
        secret: &DeviceSecret,
        targets: &[Target],
    ) -> Result<BTreeSet<RepositoryId>> {
        let (synced, report) = network::exchange_as(
            self.device,
            secret,
            self.list_remotes(targets),
            &self.get_sync_options(),
        )?;
        self.add_report(report);
        Ok(synced)
    }

    /// Registers `targets`, whose histories are here, gives them working directories, and syncs them.
    pub fn clone_all(&mut self, targets: &[Target], on_event: EventCallback) -> Result<()> {
        let repositories = Vec::from_iter(
            targets
                .iter()
                .map(|target| Repository::new(self.device.clone(), target.repository)),
        );
        let mut copies = Vec::new();
        self.device
            .get_registry()
            .try_update(|configs| -> Result<()> {
                for repository in &repositories {
                    if let std::collections::btree_map::Entry::Vacant(entry) =
                        configs.entry(repository.get_id())
                    {
                        let config = entry.insert(Default::default());
                        config.name = repository
                            .local
                            .get_shared_name()?
                            .filter(|name| check_name(name).is_ok())
                            .unwrap_or_default();
                        config.defers_content =
                            self.options.sync.no_content && !self.options.fetches_content_later;
                        let parent = self
                            .options
                            .parent_directory
                            .as_deref()
                            .filter(|_| !self.administered.contains(&repository.get_id()));
                        let create =
                            |parent| create_workdir(repository, parent, self.options.adopts_files);
                        let (path, is_copy) = parent.map(create).transpose()?.unzip();
                        copies.extend(
                            path.clone()
                                .filter(|_| is_copy == Some(true))
                                .map(|path| (repository, path)),
                        );
                        config.working_directory = path;
                    }
                }
                let known =
                    Vec::from_iter(configs.values().flat_map(|config| config.remotes.clone()));
                for (id, remote) in self.list_remotes(targets) {
                    let config = configs.entry(id).or_default();
                    if config.add_beside_others(&remote.url)
                        && let Some(added) = config.remotes.last_mut()
                    {
                        inherit_limits(added, &known);
                    }
                    for remote in &mut config.remotes {
                        remote.operations_only |= self.administered.contains(&id);
                    }
                }
                Ok(())
            })?;
        for (repository, path) in copies {
            Workdir::open(repository, &path)?.adopt_files()?;
        }
        let report = network::sync(
            self.device,
            &repositories,
            &self.get_sync_options(),
            on_event,
        )?;
        for (id, remote) in self.list_remotes(targets) {
            Repository::new(self.device.clone(), id).restore_https_port(&remote.url)?;
        }
        self.add_report(report);
        self.report.repositories = repositories;
        Ok(())
    }

    /// Updates the URLs of `targets`, which are as old as the invitation, if they have moved to a relay with `first`.
    fn follow_moves(
        &mut self,
        secret: &DeviceSecret,
        first: &Target,
        targets: &mut [Target],
    ) -> Result<()> {
        let open_repository =
            |target: &Target| Repository::new(self.device.clone(), target.repository);
        let announced = select_announced_urls(&open_repository(first), secret, &first.urls)?;
        let probes = Vec::from_iter(targets.iter().map(|target| {
            Target {
                repository: target.repository,
                urls: Vec::from_iter(
                    announced
                        .iter()
                        .filter(|url| !target.urls.contains(url))
                        .cloned(),
                ),
            }
        }));
        if self.options.sync.only_remote.is_some()
            || probes.iter().all(|probe| probe.urls.is_empty())
        {
            return Ok(());
        }
        // A repository that has not moved is unknown there, which is no problem.
        let (_, report) = network::exchange_as(
            self.device,
            secret,
            self.list_remotes(&probes),
            &self.get_sync_options(),
        )?;
        self.report.sync.add_traffic(&report);
        for (target, probe) in targets.iter_mut().zip(probes) {
            let urls = select_announced_urls(&open_repository(target), secret, &probe.urls)?;
            if !urls.is_empty() {
                target.urls.retain(|url| first.urls.contains(url));
                target.urls.extend(urls);
            }
        }
        Ok(())
    }

    /// Returns those of `targets` in which this device has redeemed `invitation`.
    fn redeem_all(&mut self, invitation: &Invitation, targets: Vec<Target>) -> Result<Vec<Target>> {
        let secret = &invitation.get_secret();
        let (own_key, mut redeemed, mut remaining) =
            (self.device.get_key()?, Vec::new(), Vec::new());
        for target in targets {
            let state = Repository::new(self.device.clone(), target.repository).get_state()?;
            let mut invitations = list_redemptions(&state).into_iter();
            match invitations.any(|(grant, uses)| {
                grant.key.signing == secret.get_peer_key()
                    && uses.iter().any(|grant| grant.key == own_key)
            }) {
                true => redeemed.push(target),
                false => remaining.push(target),
            }
        }
        let synced = self.pull_all(secret, &remaining)?;
        self.replace_refusals(|_, refusal| match refusal {
            Refusal::Revoked => InvitationError::Closed,
            _ => InvitationError::NotSynced,
        });
        for target in remaining
            .into_iter()
            .filter(|target| synced.contains(&target.repository))
        {
            match self.redeem(
                invitation,
                &Repository::new(self.device.clone(), target.repository),
            ) {
                Ok(()) => redeemed.push(target),
                Err(source) => self.report.sync.problems.push(SyncProblem::Local {
                    repository: target.repository,
                    source,
                }),
            }
        }
        Ok(redeemed)
    }

    fn redeem(&self, invitation: &Invitation, repository: &Repository) -> Result<()> {
        let secret = &invitation.get_secret();
        let (state, own_key) = (repository.get_state()?, self.device.get_key()?);
        let grant = find_invitation(&state, secret).ok_or(InvitationError::NotSynced)?;
        if find_sponsor(&state, grant).is_some_and(|sponsor| sponsor.key == own_key) {
            return Err(InvitationError::OwnInvitation.into());
        }
        if repository.get_id() == invitation.first.repository && !self.options.accepts_other_invitee
        {
            check_invitee(repository, invitation, grant)?;
        }
        self.rename_device()?;
        let is_link = grant.invitation.is_some_and(|terms| terms.is_link);
        let name = if is_link {
            ""
        } else {
            &self.options.device_name
        };
        let device_name = self.device.get_name()?;
        let result =
            (repository.with_recovery_key(secret.clone()).lock()?).run_transaction(|transaction| {
                Ok(transaction.redeem_invitation(&own_key, [name, &device_name])?)
            });
        let excess_keys = match result {
            Err(LocalError::Model(ModelError::Revoked { .. })) => {
                return Err(InvitationError::Closed.into());
            }
            result => result?,
        };
        // Admins that change its role concurrently give it several grants, and each would admit a device.
        while (repository.get_state()?.get_membership()).is_invitation(&secret.get_peer_key()) {
            (repository.with_recovery_key(secret.clone()).lock()?).run_transaction(
                |transaction| Ok(transaction.redeem_invitation(&own_key, [name, &device_name])?),
            )?;
        }
        Ok(repository.lock()?.run_transaction(|transaction| {
            transaction.seal_keys(&excess_keys, &own_key)?;
            // The device's own signature confirms the link, so that a removal of the person covers it everywhere.
            if is_link {
                transaction.report_device("")?;
            }
            Ok(())
        })?)
    }

    /// Applies [`JoinOptions::new_device_name`].
    pub fn rename_device(&self) -> Result<()> {
        match &self.options.new_device_name {
            Some(name) if *name != self.device.get_name()? => self.device.set_name(name),
            _ => Ok(()),
        }
    }

    /// Replaces each problem that is a remote's refusal of a key, and returns the repositories concerned.
    fn replace_refusals(
        &mut self,
        explain: impl Fn(RepositoryId, Refusal) -> InvitationError,
    ) -> BTreeSet<RepositoryId> {
        let mut repositories = BTreeSet::new();
        for problem in &mut self.report.sync.problems {
            if let SyncProblem::Repository {
                repository,
                error: RepositoryError::Exchange(ExchangeError::Refused(refusal)),
                ..
            } = *problem
                && matches!(
                    refusal,
                    Refusal::Revoked | Refusal::NotMember | Refusal::UnknownRepository
                )
            {
                repositories.insert(repository);
                *problem = SyncProblem::Local {
                    repository,
                    source: explain(repository, refusal).into(),
                };
            }
        }
        repositories
    }

    fn list_remotes(&self, targets: &[Target]) -> Vec<(RepositoryId, RemoteConfig)> {
        let list_configs = |target: &Target| match &self.options.sync.only_remote {
            Some(remote) => vec![(target.repository, remote.clone())],
            None => target
                .urls
                .iter()
                .map(|url| (target.repository, RemoteConfig::new(url)))
                .collect(),
        };
        targets.iter().flat_map(list_configs).collect()
    }

    pub fn get_sync_options(&self) -> SyncOptions {
        let timeout = (self.options.sync.timeout)
            .map(|timeout| timeout.saturating_sub(self.start_time.elapsed()));
        SyncOptions {
            timeout,
            ..self.options.sync.clone()
        }
    }

    fn add_report(&mut self, later: SyncReport) {
        let earlier = std::mem::replace(&mut self.report.sync, later);
        let report = &mut self.report.sync;
        report.add_traffic(&earlier);
        report.problems.splice(..0, earlier.problems);
    }
}

/// Returns those of `urls` whose relay `repository` has announced, as the holder of the invitation `secret` reads it.
fn select_announced_urls(
    repository: &Repository,
    secret: &DeviceSecret,
    urls: &[RemoteUrl],
) -> Result<Vec<RemoteUrl>> {
    let (history, state) = (repository.get_history()?, repository.get_state()?);
    let (mut keyring, mut pins) = (Keyring::new(secret.clone()), BTreeSet::new());
    for record in state.get_membership_records() {
        if let Body::Extension(body) = &record.body
            && body.kind == RELAY_ADDRESS
            && state.is_effective(record.point)
            && let Some(text) = keyring.decrypt_field(history, &state, &body.data)?
        {
            pins.extend(
                String::from_utf8_lossy(&text)
                    .parse::<RemoteUrl>()
                    .map(|url| url.pin),
            );
        }
    }
    Ok((urls.iter())
        .filter(|url| pins.contains(&url.pin))
        .cloned()
        .collect())
}

fn find_invitation<'a>(
    state: &'a RepositoryState,
    secret: &DeviceSecret,
) -> Option<&'a GrantRecord> {
    // Other members learn the key only from the inviter's grant, so that one is the first here.
    let grants = iter_grants(state)
        .filter(|grant| grant.key.signing == secret.get_peer_key() && grant.invitation.is_some());
    grants.min_by_key(|grant| grant.record_index)
}

/// Creates the working directory of `repository` in `parent`, and returns its path and whether it has files.
///
/// The inviter chose the name, so a directory that has files is used only with `adopts_files`, and if it is
/// mostly a copy of the repository's: a commit would publish the others.
fn create_workdir(
    repository: &Repository,
    parent: &Path,
    adopts_files: bool,
) -> Result<(PathBuf, bool)> {
    let name = network::choose_directory_name(repository)?;
    let is_available = |path: &PathBuf| {
        fs::symlink_metadata(path).is_err()
            // An interrupted call may have left the state directory without its marker.
            || matches!(Workdir::read_marker(path), Ok(None))
                && fs::read_dir(path).is_ok_and(|mut entries| {
                    entries.all(|entry| entry.is_ok_and(|entry| entry.file_name() == gannet_model::STATE_DIRECTORY_NAME))
                })
            || Workdir::read_marker(path).is_ok_and(|marker| marker == Some(repository.get_id()))
    };
    let path = parent.join(&name);
    if adopts_files && !is_available(&path) {
        if Workdir::read_marker(&path)?.is_some()
            || !repository.manage_files().is_adoptable(&path)?
        {
            return Err(network::NetworkError::DirectoryNotEmpty { path }.into());
        }
        return Ok((
            Workdir::create(repository, &path)?.get_root().to_owned(),
            true,
        ));
    }
    let names = [name.clone()]
        .into_iter()
        .chain((2..).map(|number: u64| format!("{name}-{number}")));
    let path = names
        .map(|name| parent.join(name))
        .find(is_available)
        .expect("finitely many paths exist");
    // A directory with the repository's marker may be a copy of another device's.
    let is_copy = matches!(Workdir::read_marker(&path), Ok(Some(_)));
    Ok((
        Workdir::create(repository, &path)?.get_root().to_owned(),
        is_copy,
    ))
}

/// Gives `remote` the lowest limits that other repositories, with the remotes `known`, have for its address.
/// It is operations-only if all of them are. A new repository must not lift what the user set for a metered link.
fn inherit_limits(remote: &mut RemoteConfig, known: &[RemoteConfig]) {
    let others = Vec::from_iter(known.iter().filter(|other| other.has_address(&remote.url)));
    remote.operations_only |=
        !others.is_empty() && others.iter().all(|other| other.operations_only);
    for other in others {
        remote.upload_limit = remote
            .upload_limit
            .into_iter()
            .chain(other.upload_limit)
            .min();
        remote.download_limit = remote
            .download_limit
            .into_iter()
            .chain(other.download_limit)
            .min();
    }
}
