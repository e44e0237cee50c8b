//! Runs the WebDAV gateway, which the command line or the page turns on.

use std::sync::{Arc, Weak};

use gannet::RepositoryId;
use gannet_gateway::{Gateway, GatewayError, GatewayOptions, SyncService};

use crate::Services;

struct DaemonSyncService(Weak<Services>);

impl Services {
    /// Starts the gateway with `options`, or else with those that the page has stored, if any.
    pub(super) fn start_gateway(
        self: &Arc<Self>,
        options: Option<&GatewayOptions>,
    ) -> Result<(), GatewayError> {
        Gateway::clear_endpoints(&self.device);
        if options.is_some() {
            return self.replace_gateway(options);
        }
        // Syncing must not depend on a port that another program may have taken since.
        if let Err(error) = GatewayOptions::load(&self.device)
            .and_then(|stored| self.replace_gateway(stored.as_ref()))
        {
            tracing::warn!(%error, "cannot start the gateway");
        }
        Ok(())
    }

    /// Stops the gateway, and starts it with `options`, if any.
    pub(super) fn replace_gateway(
        self: &Arc<Self>,
        options: Option<&GatewayOptions>,
    ) -> Result<(), GatewayError> {
        let mut gateway = self.gateway.lock();
        drop(gateway.take());
        let sync_service = Arc::new(DaemonSyncService(Arc::downgrade(self)));
        *gateway = (options.map(|options| Gateway::start(&self.device, options, sync_service)))
            .transpose()?;
        Ok(())
    }
}

impl SyncService for DaemonSyncService {
    fn notify_changed(&self, repository: RepositoryId) {
        if let Some(services) = self.0.upgrade() {
            services.network.notify_changed(repository);
        }
    }

    fn is_connected(&self, repository: &RepositoryId) -> bool {
        self.0.upgrade().is_some_and(|services| {
            let mut remotes = services.network.get_status().remotes.into_iter();
            remotes.any(|remote| remote.is_connected && remote.repositories.contains(repository))
        })
    }
}
