//! The handle for what a user interface shows of members, and for couriers.

use gannet_core::PeerKey;
use gannet_local::AuthorIndex;
use gannet_model::member::{MemberNames, find_active_grant};

use crate::{Repository, Result};

/// The names, notices and couriers of one repository's members.
#[derive(Clone, Copy, Debug)]
pub struct MemberManager<'a> {
    pub(super) repository: &'a Repository,
}

impl Repository {
    /// Returns the handle for members' names, notices and couriers.
    pub fn manage_members(&self) -> MemberManager<'_> {
        MemberManager { repository: self }
    }
}

impl<'a> MemberManager<'a> {
    /// Returns whether the device `key` is a member now.
    pub fn is_member(&self, key: &PeerKey) -> Result<bool> {
        Ok(self.repository.get_state()?.get_membership().is_member(key))
    }

    /// Returns whether this device may remove the member `key`, such as a device that it has linked.
    pub fn can_remove(&self, key: &PeerKey) -> Result<bool> {
        let (state, own_key) = (
            self.repository.get_state()?,
            self.repository.get_device().get_key()?,
        );
        let grants =
            find_active_grant(&state, &own_key.signing).zip(find_active_grant(&state, key));
        Ok(
            grants
                .is_some_and(|(own, other)| state.get_membership().can_remove(&state, own, other)),
        )
    }

    /// Decrypts the name of every device.
    pub fn load_member_names(&self) -> Result<MemberNames> {
        Ok(self.repository.local.load_member_names()?)
    }

    /// Returns an index of the authors of the files in any tree that was read before this call.
    pub fn create_author_index(&self) -> Result<AuthorIndex<'a>> {
        Ok(self.repository.local.create_author_index()?)
    }

    /// Lets the device `key` carry this repository's ciphertext, or ends that. It needs the writer role.
    pub fn set_courier(&self, key: PeerKey, is_given: bool) -> Result<()> {
        Ok(self.repository.local.set_courier(key, is_given)?)
    }

    /// Returns the devices that may carry this repository.
    pub fn list_couriers(&self) -> Result<Vec<PeerKey>> {
        Ok(self.repository.local.list_couriers()?)
    }
}
