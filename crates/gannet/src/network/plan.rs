//! Groups the remotes of several repositories into one plan per connection.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZeroU64,
    time::Duration,
};

use gannet_core::{PeerKey, RepositoryId};
use gannet_node::driver::{ConnectionOptions, RemotePlan};

use crate::{Configs, RemoteConfig};

/// Returns one plan per address and pin. Where repositories differ, the lowest bandwidth limit applies.
pub(super) fn group_remotes(
    remotes: impl IntoIterator<Item = (RepositoryId, RemoteConfig)>,
    idle_timeout: Duration,
) -> Vec<RemotePlan> {
    let mut plans = BTreeMap::new();
    for (repository, remote) in remotes {
        let key = (remote.url.format_authority(), remote.url.pin);
        let plan = plans
            .entry(key)
            .or_insert_with(|| RemotePlan::new(remote.url.to_remote_url(), []));
        plan.url.https_port = plan.url.https_port.or(remote.url.https_port);
        let ports = (remote.former_https_ports.iter().copied()).chain(remote.url.https_port);
        (plan.other_https_ports).extend(ports.filter(|port| Some(*port) != plan.url.https_port));
        if let Some(token) = remote.url.token
            && *plan.url.token.get_or_insert_with(|| token.clone()) != token
            && !plan.other_tokens.contains(&token)
        {
            plan.other_tokens.push(token);
        }
        plan.repositories.insert(repository);
        plan.operations_only
            .extend(remote.operations_only.then_some(repository));
        let options = &mut plan.options;
        options.idle_timeout = idle_timeout;
        options.upload_limit = select_lower(options.upload_limit, remote.upload_limit);
        options.download_limit = select_lower(options.download_limit, remote.download_limit);
        options.daily_budget = select_lower(options.daily_budget, remote.daily_budget);
    }
    plans.into_values().collect()
}

/// Returns `remote` with the token and the limits that `configured` has for the same pin.
pub(super) fn inherit_settings(remote: &RemoteConfig, configured: &[RemoteConfig]) -> RemoteConfig {
    let mut remote = remote.clone();
    let same_address = configured
        .iter()
        .find(|known| known.has_address(&remote.url));
    if let Some(known) = same_address.or(configured
        .iter()
        .find(|known| known.url.pin == remote.url.pin))
    {
        remote.url.token = remote.url.token.or_else(|| known.url.token.clone());
        remote.daily_budget = remote.daily_budget.or(known.daily_budget);
        // The other limits belong to a link, and another address may be another link.
        if known.url.format_authority() == remote.url.format_authority() {
            remote.operations_only |= known.operations_only;
            remote.upload_limit = remote.upload_limit.or(known.upload_limit);
            remote.download_limit = remote.download_limit.or(known.download_limit);
        }
    }
    remote
}

/// Lowers the bandwidth limits in `options` to those of the remotes with the pin `key`, for a connection
/// that the peer dials or that discovery starts.
pub(super) fn apply_peer_limits(configs: &Configs, key: &PeerKey, options: &mut ConnectionOptions) {
    let remotes = configs.values().flat_map(|config| &config.remotes);
    for remote in remotes.filter(|remote| remote.url.pin == *key) {
        options.upload_limit = select_lower(options.upload_limit, remote.upload_limit);
        options.download_limit = select_lower(options.download_limit, remote.download_limit);
    }
}

/// Returns whether `repository` has remotes with the pin `key`, and all of them are operations-only.
pub(super) fn is_operations_only_peer(
    configs: &Configs,
    key: &PeerKey,
    repository: &RepositoryId,
) -> bool {
    let remotes = (configs.get(repository).into_iter()).flat_map(|config| &config.remotes);
    let mut remotes = remotes.filter(|remote| remote.url.pin == *key).peekable();
    remotes.peek().is_some() && remotes.all(|remote| remote.operations_only)
}

/// For each pin with such a setting, its upload and download limits and its operations-only repositories.
pub(super) type PeerSettings = BTreeMap<PeerKey, ([Option<NonZeroU64>; 2], BTreeSet<RepositoryId>)>;

/// Returns the results of [`apply_peer_limits`] and [`is_operations_only_peer`] for all pins in `configs`.
pub(super) fn list_peer_settings(configs: &Configs) -> PeerSettings {
    let mut settings = PeerSettings::new();
    for (id, config) in configs {
        for remote in &config.remotes {
            let ([upload, download], operations_only) = settings.entry(remote.url.pin).or_default();
            *upload = select_lower(*upload, remote.upload_limit);
            *download = select_lower(*download, remote.download_limit);
            operations_only
                .extend(is_operations_only_peer(configs, &remote.url.pin, id).then_some(*id));
        }
    }
    settings.retain(|_, values| *values != Default::default());
    settings
}

/// Returns whether a connection that runs one plan also runs the other.
pub(super) fn is_same_plan(left: &RemotePlan, right: &RemotePlan) -> bool {
    left.url == right.url
        && left.other_https_ports == right.other_https_ports
        && left.other_tokens == right.other_tokens
        && left.repositories == right.repositories
        && left.operations_only == right.operations_only
        && left.options.upload_limit == right.options.upload_limit
        && left.options.download_limit == right.options.download_limit
        && left.options.daily_budget == right.options.daily_budget
}

fn select_lower(current: Option<NonZeroU64>, limit: Option<u64>) -> Option<NonZeroU64> {
    current
        .into_iter()
        .chain(limit.and_then(NonZeroU64::new))
        .min()
}
