//! Consent to couriers, and the content that a courier fetches.

use gannet_core::{BlockId, CourierConsent, PeerKey, Role};

use crate::{LocalError, LocalRepository, Result};

const ROOT_PAGE_LENGTH: usize = 4096;
/// The size that a courier assumes for a root, since file sizes are encrypted.
const ASSUMED_ROOT_BYTES: u64 = 64 * 1024;

impl LocalRepository {
    /// Lets the device `key` carry this repository's ciphertext, or ends that. It works offline and needs the writer role.
    pub fn set_courier(&self, key: PeerKey, is_given: bool) -> Result<()> {
        let state = self.get_state()?;
        if !(state.get_membership()).has_only_excluded_grants(&state, &key) {
            return Err(LocalError::CourierHasGrant { key });
        }
        if state.is_courier(&key) == is_given {
            return Ok(());
        }
        self.lock()?.run_transaction(|transaction| {
            transaction.require_role(Role::Writer)?;
            Ok(transaction.push_body(CourierConsent { key, is_given }.to_body())?)
        })?;
        Ok(())
    }

    /// Returns the devices that may carry this repository.
    pub fn list_couriers(&self) -> Result<Vec<PeerKey>> {
        let couriers = self.get_state()?.list_couriers().into_iter();
        Ok(couriers
            .filter_map(|(key, is_given)| is_given.then_some(key))
            .collect())
    }

    /// Returns whether this device is a courier of the repository.
    pub fn is_carried(&self) -> Result<bool> {
        Ok(self
            .get_state()?
            .is_courier(&self.get_device().get_secret()?.get_peer_key()))
    }

    /// Returns every incomplete root that an operation names. A courier cannot tell which are current.
    pub fn list_courier_wants(&self) -> Result<Vec<(BlockId, u64)>> {
        let (id, device) = (self.get_id(), self.get_device());
        let (mut wants, mut position) = (Vec::new(), 0);
        loop {
            let page = device
                .get_store()?
                .list_roots(&id, position, ROOT_PAGE_LENGTH)?;
            let Some((last_position, _)) = page.last() else {
                return Ok(wants);
            };
            position = *last_position;
            let roots = Vec::from_iter(page.iter().map(|(_, root)| *root));
            let states = roots
                .iter()
                .zip(device.get_block_store()?.are_complete(&id, &roots)?);
            wants.extend(states.filter_map(|(root, is_complete)| {
                (!is_complete).then_some((*root, ASSUMED_ROOT_BYTES))
            }));
        }
    }
}
