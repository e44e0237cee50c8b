//! Follows other relays.

use std::{collections::BTreeMap, sync::Arc};

use gannet_node::driver::{ConnectionOptions, Node, Remote, RemotePlan, RetryPolicy};
use gannet_transport::url::RemoteUrl;
use tokio::sync::Notify;

use crate::{RelayConfig, RelayError, RelayIdentity};

/// Returns one plan per relay in `config.mirrors`. A URL with a repository adds only that repository.
pub fn plan_mirrors(
    config: &RelayConfig,
    identity: &RelayIdentity,
) -> Result<Vec<RemotePlan>, RelayError> {
    let mut plans = BTreeMap::new();
    for url in &config.mirrors {
        let authority = url.format_authority();
        if url.token.is_none() {
            return Err(RelayError::MirrorWithoutToken { authority });
        }
        if url.pin == identity.get_transport().get_peer_key() {
            return Err(RelayError::MirrorOfItself { authority });
        }
        let plan = plans
            .entry((authority, url.pin))
            .or_insert_with(|| create_plan(config, url));
        plan.is_full_mirror |= url.repository.is_none();
        plan.repositories.extend(url.repository);
    }
    Ok(plans.into_values().collect())
}

/// Starts to sync each plan continuously, in both directions. Each change of status notifies `progress`.
pub fn start_mirrors(
    node: &Arc<Node>,
    plans: Vec<RemotePlan>,
    progress: &Arc<Notify>,
) -> Vec<Remote> {
    let start = |plan: RemotePlan| {
        tracing::info!(remote = %plan.url, is_full = plan.is_full_mirror, "mirroring");
        Remote::start(node.clone(), plan, RetryPolicy::Live, progress.clone())
    };
    plans.into_iter().map(start).collect()
}

fn create_plan(config: &RelayConfig, url: &RemoteUrl) -> RemotePlan {
    RemotePlan {
        options: ConnectionOptions {
            idle_timeout: config.idle_timeout,
            ..ConnectionOptions::default()
        },
        ..RemotePlan::new(url.to_remote_url(), [])
    }
}
