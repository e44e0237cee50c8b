//! The two promises of custody. Both are decided from stored blocks, without the custody rule.

use gannet_core::{BlockId, PeerKey};
use gannet_memory::MemoryStorage;
use rand::RngExt;

use super::{
    World,
    content::Catalog,
    transfer::{Conditions, Party, transfer_blocks},
};
use crate::{Rng, Violation};

impl World {
    /// Requires that some device can supply each version, whatever the relay holds. That includes
    /// superseded versions, which a removal can make current again.
    pub(super) fn check_last_copies(&self) -> Result<(), Violation> {
        let is_lost = |root: &BlockId| {
            !self.exempt_roots.contains(root)
                && !self
                    .devices
                    .iter()
                    .any(|device| device.has_copy(&self.catalog, *root))
        };
        self.catalog
            .iter_roots()
            .find(is_lost)
            .map_or(Ok(()), |root| Err(Violation::LastCopyLost { root }))
    }

    /// Requires that a new member gets each file that a device reports as held, if the relay has
    /// never lied and has lost nothing since that device's last complete sync.
    pub(super) fn check_held_claims(&mut self) -> Result<(), Violation> {
        for node in 0..self.devices.len() {
            let device = &self.devices[node];
            if self.relay.has_lied || device.relay_loss_count != Some(self.relay.loss_count) {
                continue;
            }
            let mut roots = device.list_claimed_roots(&self.catalog);
            roots.retain(|root| !self.relay.served_roots.contains(root));
            if roots.is_empty() {
                continue;
            }
            if let Some(root) =
                find_unserved_root(&self.relay.storage, &roots, &self.catalog, &mut self.rng)?
            {
                return Err(Violation::ContentFalselyHeld { node, root });
            }
            self.counters
                .increment("check: a new member fetched held files");
            self.relay.served_roots.extend(roots);
        }
        Ok(())
    }
}

/// Fetches `roots` from a copy of `relay_storage` as a new member, and returns one that does not arrive.
pub(super) fn find_unserved_root(
    relay_storage: &MemoryStorage,
    roots: &[BlockId],
    catalog: &Catalog,
    rng: &mut Rng,
) -> Result<Option<BlockId>, Violation> {
    let (storage, relay_storage) = (MemoryStorage::default(), relay_storage.fork(rng.random()));
    roots
        .iter()
        .for_each(|root| storage.add_want(catalog.repository, *root, 1));
    let member = Party {
        key: PeerKey([2; 32]),
        ..Party::for_relay(&storage)
    };
    transfer_blocks(
        vec![member, Party::for_relay(&relay_storage)],
        catalog,
        Conditions::default(),
        rng,
    )?;
    Ok((roots.iter().copied()).find(|root| !catalog.has_blocks(&storage, *root, false)))
}
