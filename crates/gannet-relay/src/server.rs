//! Starting and stopping a relay.

use std::net::SocketAddr;

use gannet_net::url::RemoteUrl;

use crate::{RelayConfig, RelayError};

/// A running relay, with its own threads. Dropping it shuts it down.
pub struct Relay {}

impl Relay {
    /// Opens the store and returns once connections are accepted.
    pub fn start(_config: RelayConfig) -> Result<Self, RelayError> {
        todo!()
    }

    /// Returns the relay's URL, with its token.
    pub fn get_url(&self) -> &RemoteUrl {
        todo!()
    }

    /// Returns the bound address of the metrics server, if there is one.
    pub fn get_metrics_address(&self) -> Option<SocketAddr> {
        todo!()
    }

    /// Calls `on_ready` once SIGINT and SIGTERM are handled, serves until one arrives, and shuts down.
    pub fn run_until_signal(self, _on_ready: impl FnOnce(&Self)) -> Result<(), RelayError> {
        todo!()
    }
}
