//! Regains the repositories of a recovery key on a new device.

use gannet_core::Role;
use gannet_transport::url::RemoteUrl;

use super::{JoinOptions, JoinReport, Target, join::Joiner};
use crate::{
    Device, DeviceSecret, Repository, Result, member::find_active_grant, network::EventCallback,
};

/// Makes `device` an admin of each repository on the relay `url` whose recovery key is `secret`, and clones it.
pub fn recover(
    device: &Device,
    secret: &DeviceSecret,
    url: &RemoteUrl,
    options: &JoinOptions,
    on_event: EventCallback,
) -> Result<JoinReport> {
    let mut joiner = Joiner::new(device, options);
    let notices = joiner
        .report
        .sync
        .request_grants(secret, url, &options.sync)?;
    let targets = Vec::from_iter(notices.iter().map(|notice| Target {
        repository: notice.repository,
        urls: vec![url.to_remote_url()],
    }));
    let (synced, mut recovered) = (joiner.pull_all(secret, &targets)?, Vec::new());
    if !synced.is_empty() {
        joiner.rename_device()?;
    }
    let (own_key, own_name) = (device.get_key()?, device.get_name()?);
    for target in targets {
        let repository = Repository::new(device.clone(), target.repository);
        let state = repository.get_state()?;
        let grant = find_active_grant(&state, &secret.get_peer_key());
        if !synced.contains(&target.repository) || grant.is_none_or(|grant| grant.issuer.is_some())
        {
            continue;
        }
        if find_active_grant(&state, &own_key.signing).is_none_or(|grant| grant.role < Role::Admin)
        {
            (repository.with_recovery_key(secret.clone()).lock()?).run_transaction(
                |transaction| {
                    Ok(transaction.add_grant(
                        &own_key,
                        Role::Admin,
                        [&options.device_name, &own_name],
                        None,
                    )?)
                },
            )?;
        }
        recovered.push(target);
    }
    joiner.pull_all(secret, &recovered)?;
    joiner.clone_all(&recovered, on_event)?;
    Ok(joiner.report)
}
