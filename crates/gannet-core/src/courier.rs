//! Couriers: devices that carry a repository's ciphertext without being members.
//!
//! Consent is no grant, so no key is ever sealed to a courier and it can write nothing.

use std::collections::BTreeMap;

use crate::{
    Body, Extension, ExtensionKind, GrantId, GrantRecord, GrantStatus, MemberState, PeerKey,
    RepositoryState, Role,
};

/// Gives or withdraws consent. Its data is 1 or 0, then the courier's signing key.
pub const COURIER_CONSENT: ExtensionKind = ExtensionKind {
    number: 12,
    role: Role::Writer,
    is_critical: false,
};

/// The body of a [`COURIER_CONSENT`] operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CourierConsent {
    /// The courier.
    pub key: PeerKey,
    /// Whether it may carry the repository from now on.
    pub is_given: bool,
}

impl CourierConsent {
    /// Returns the operation body.
    pub fn to_body(self) -> Body {
        let data = [&[self.is_given.into()][..], &self.key.0].concat().into();
        Body::Extension(Extension {
            kind: COURIER_CONSENT,
            data,
        })
    }

    /// Returns the consent in `body`, if it is a well-formed one.
    pub fn from_body(body: &Body) -> Option<Self> {
        let Body::Extension(Extension {
            kind: COURIER_CONSENT,
            data,
        }) = body
        else {
            return None;
        };
        let (flag, key) = data.split_first()?;
        Some(Self {
            key: PeerKey(key.try_into().ok()?),
            is_given: *flag == 1,
        })
    }
}

impl RepositoryState {
    /// Returns each key that an effective consent names, and whether it may carry the repository.
    ///
    /// The last consent in canonical order decides. It ends when its author is removed or becomes a reader, and never
    /// applies to a key that has or had a grant, unless a cutoff excludes each of its grants.
    pub fn list_couriers(&self) -> BTreeMap<PeerKey, bool> {
        let records = self.get_membership_records().iter();
        let mut consents = Vec::from_iter(records.filter_map(|record| {
            let consent = CourierConsent::from_body(&record.body)?;
            self.is_effective(record.point).then_some((consent, record))
        }));
        consents.sort_by_key(|(_, record)| (record.depth, record.locator.id));
        let membership = self.get_membership();
        consents.retain(|(consent, _)| {
            membership.get_member_state(&consent.key) == MemberState::Unknown
        });
        let mut couriers = BTreeMap::new();
        for (consent, record) in consents {
            let has_active_author =
                self.is_grant_active(&record.grant) || self.is_lowered_to_writer(&record.grant);
            couriers.insert(consent.key, consent.is_given && has_active_author);
        }
        couriers
    }

    fn is_grant_active(&self, id: &GrantId) -> bool {
        (self.get_membership().get_status(id)).is_some_and(GrantStatus::is_active)
    }

    /// Returns whether each revocation of the grant `id` follows, in its log, a writer's grant that replaces it,
    /// and that is active or was replaced in the same way.
    fn is_lowered_to_writer(&self, id: &GrantId) -> bool {
        let (membership, records) = (self.get_membership(), self.get_membership_records());
        let Some(former) = self.get_grant(id) else {
            return false;
        };
        let mut grants =
            Vec::from_iter((membership.get_ranking().iter()).filter_map(|id| self.get_grant(id)));
        grants.retain(|grant| {
            grant.key.signing == former.key.signing
                && grant.role >= Role::Writer
                && grant.invitation.is_none()
        });
        grants.sort_by_key(|grant| std::cmp::Reverse(grant.depth));
        let mut retained = Vec::<&GrantRecord>::new();
        for grant in grants {
            let has_replacement = |&index: &usize| {
                let revocation = &records[index];
                retained.iter().any(|other| {
                    other.role == Role::Writer
                        && (grant.depth + 1..revocation.depth).contains(&other.depth)
                        && records[other.record_index].locator.log == revocation.locator.log
                })
            };
            if (membership.get_status(&grant.id)).is_some_and(|status| {
                status.is_issued
                    && status.overrides.is_empty()
                    && status.revocations.iter().all(has_replacement)
            }) {
                retained.push(grant);
            }
        }
        retained.iter().any(|grant| grant.id == *id)
    }

    /// Returns whether `key` may carry the repository.
    pub fn is_courier(&self, key: &PeerKey) -> bool {
        self.get_courier_consent(key) == Some(true)
    }

    /// Returns whether `key` was a member or a courier, and no longer is.
    pub fn has_lost_access(&self, key: &PeerKey) -> bool {
        self.get_membership().get_member_state(key) == MemberState::Revoked
            || self.get_courier_consent(key) == Some(false)
    }

    /// Returns the entry of `key` in [`Self::list_couriers`].
    pub fn get_courier_consent(&self, key: &PeerKey) -> Option<bool> {
        let has_no_grant = self.get_membership().get_member_state(key) == MemberState::Unknown;
        has_no_grant.then(|| self.list_couriers().remove(key))?
    }
}
