//! What the checkpoints say about each remote.

use gannet_core::{Coverage, PeerKey, RepositoryState};

use crate::{LocalRepository, RemoteConfig, Result};

/// A remote that is configured, or a relay that holds operations.
#[derive(Clone, Debug)]
pub struct KnownRemote {
    /// The key that its URL pins.
    pub key: PeerKey,
    /// `None` for a relay that was only synced with by URL.
    pub config: Option<RemoteConfig>,
    /// Whether it has answered as a relay.
    pub is_relay: bool,
    /// Whether it last refused a sync because this device was removed.
    pub has_reported_removal: bool,
    /// Whether it refused the last push because the repository's quota is reached.
    pub is_over_quota: bool,
    /// The operations that it has acknowledged as durable.
    pub held: Coverage,
}

impl LocalRepository {
    /// Returns the configured remotes, then any other relay that holds operations.
    pub fn list_known_remotes(&self, state: &RepositoryState) -> Result<Vec<KnownRemote>> {
        let (id, store) = (self.get_id(), self.get_device().get_store()?);
        let settings = self.get_config()?;
        let configs = settings.remotes.into_iter();
        let mut keys: Vec<_> = configs
            .map(|config| (config.url.pin, Some(config)))
            .collect();
        for key in store.list_remotes(&id)? {
            if keys.iter().all(|(other, _)| *other != key) {
                keys.push((key, None));
            }
        }
        let mut remotes = Vec::new();
        for (key, config) in keys {
            let checkpoint = match settings.unchecked_relays.contains(&key.to_string()) {
                true => Default::default(),
                false => store.get_checkpoint(&key, &id)?,
            };
            // Only a relay issues tickets.
            let (held, is_relay) = (
                checkpoint.get_held(store, state)?,
                checkpoint.ticket.is_some(),
            );
            if config.is_some() || (is_relay && held != Coverage::default()) {
                let has_reported_removal = config
                    .as_ref()
                    .is_some_and(|config| config.has_reported_removal);
                // What a remote stored in the session that it refused is behind the cutoff.
                let held = if has_reported_removal {
                    Coverage::new(held.get_position())
                } else {
                    held
                };
                remotes.push(KnownRemote {
                    key,
                    config,
                    is_relay,
                    has_reported_removal,
                    is_over_quota: checkpoint.is_over_quota,
                    held,
                });
            }
        }
        Ok(remotes)
    }
}
