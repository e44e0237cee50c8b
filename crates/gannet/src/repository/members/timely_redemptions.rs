//! Admits a device whose timely use of an invitation was missing from the relay when the invitation was revoked as expired.
//!
//! The holder of a link chooses the time of its use. So the evidence is that of a member that received the use before
//! the expiry, and whose role would let it add the device itself.

use std::collections::BTreeMap;

use gannet_core::{Body, Extension, GrantRecord, PeerKey, RepositoryState};
use gannet_local::get_unix_time_s;
use gannet_model::kinds::TIMELY_REDEMPTION;

use crate::{
    Repository, Result,
    member::{
        EXPIRY_MARKER, find_active_grant, is_grant_active, is_grant_issued, list_redemptions,
        list_revocations,
    },
};

/// The file with the [`Receipts`].
const RECEIPTS_EXTENSION: &str = "redemption-receipts";

/// By the index of a membership operation, its id and a Unix time at which this device had it and all earlier ones.
type Receipts = BTreeMap<usize, (String, u64)>;

impl Repository {
    /// Fails if the file [`RECEIPTS_EXTENSION`] is damaged.
    pub(crate) fn verify_redemption_receipts(&self) -> Result<()> {
        self.local.read_json::<Receipts>(RECEIPTS_EXTENSION)?;
        Ok(())
    }

    /// Records when redemptions arrive, confirms the timely ones that an expiry excludes, and widens the cutoff for the
    /// confirmed ones. Returns the devices that this device has confirmed or admitted.
    pub(super) fn admit_timely_redeemers(&self) -> Result<Vec<PeerKey>> {
        let (state, own_key) = (self.get_state()?, self.local.get_signer()?.get_peer_key());
        let (invitations, mut keys) = (list_redemptions(&state), Vec::new());
        let uses = Vec::from_iter(invitations.iter().flat_map(|(invitation, redemptions)| {
            redemptions.iter().map(move |grant| (*invitation, *grant))
        }));
        let Some(own_grant) = find_active_grant(&state, &own_key) else {
            return Ok(keys);
        };
        // If this fails, such as on a full disk, the next call repeats it.
        let _ = self.record_receipt(&state, &uses, own_grant);
        for &(invitation, redemption) in &uses {
            if !is_excluded_by_expiry(&state, invitation, redemption)
                || (uses.iter()).any(|(other, grant)| {
                    other.key.signing == invitation.key.signing && grant.id != redemption.id
                })
            {
                continue;
            }
            let confirmation = Body::Extension(Extension {
                kind: TIMELY_REDEMPTION,
                data: redemption.id.0.to_vec().into(),
            });
            let is_confirmed = state.get_membership_records().iter().any(|record| {
                record.body == confirmation
                    && is_grant_active(&state, &record.grant)
                    && (state.get_grant(&record.grant)).is_some_and(|author| {
                        author.invitation.is_none() && author.role >= invitation.role
                    })
            });
            let is_witness = !is_confirmed
                && own_grant.role >= invitation.role
                && self
                    .find_receipt_time(&state, redemption)?
                    .is_some_and(|time_s| is_before_expiry(invitation, time_s));
            if is_witness {
                self.lock()?
                    .run_transaction(|transaction| Ok(transaction.push_body(confirmation)?))?;
            }
            let is_admitted = (is_confirmed || is_witness)
                && state
                    .get_membership()
                    .can_revoke(&state, own_grant, invitation)
                && self.may_admit_redeemer(invitation, &redemption.key.signing, invitation.role)
                && self.widen_cutoff(&invitation.key)?;
            // An origin makes the author of a concurrent removal in the directory check this repository.
            if is_admitted && let Some(origin) = self.create_admission_body()? {
                self.lock()?
                    .run_transaction(|transaction| Ok(transaction.push_body(origin)?))?;
            }
            keys.extend((is_witness || is_admitted).then_some(redemption.key.signing));
        }
        Ok(keys)
    }

    /// Records the time if one of `uses`, each an invitation and its redemption, is timely now and has no receipt.
    fn record_receipt(
        &self,
        state: &RepositoryState,
        uses: &[(&GrantRecord, &GrantRecord)],
        own_grant: &GrantRecord,
    ) -> Result<()> {
        let now_s = get_unix_time_s().max(0) as u64;
        let timely = uses.iter().filter(|(invitation, redemption)| {
            is_before_expiry(invitation, now_s)
                && invitation.role <= own_grant.role
                && redemption.key != own_grant.key
        });
        if let Some((_, latest)) = timely.max_by_key(|(_, redemption)| redemption.record_index)
            && self.find_receipt_time(state, latest)?.is_none()
        {
            self.local
                .update_json(RECEIPTS_EXTENSION, |receipts: &mut Receipts| {
                    receipts.insert(latest.record_index, (latest.id.to_string(), now_s));
                    Ok(())
                })?;
        }
        Ok(())
    }

    /// Returns the first recorded time at which this device had `redemption`.
    fn find_receipt_time(
        &self,
        state: &RepositoryState,
        redemption: &GrantRecord,
    ) -> Result<Option<u64>> {
        let receipts: Receipts = self.local.read_json(RECEIPTS_EXTENSION)?;
        // A repair can change the indexes.
        let mut valid = receipts
            .range(redemption.record_index..)
            .filter(|(index, (id, _))| {
                (state.get_membership_records().get(**index))
                    .is_some_and(|record| record.locator.id.to_string() == *id)
            });
        Ok(valid.next().map(|(_, (_, time_s))| *time_s))
    }
}

fn is_before_expiry(invitation: &GrantRecord, time_s: u64) -> bool {
    invitation
        .invitation
        .is_some_and(|terms| time_s < terms.expiry_s)
}

/// Returns whether only automatic revocations of `invitation` exclude `redemption`.
fn is_excluded_by_expiry(
    state: &RepositoryState,
    invitation: &GrantRecord,
    redemption: &GrantRecord,
) -> bool {
    !is_grant_issued(state, &redemption.id)
        && is_grant_issued(state, &invitation.id)
        && list_revocations(state, &invitation.id).iter().all(|&index| {
            matches!(&state.get_membership_records()[index].body, Body::Revoke(revoke) if revoke.replaces.contains(&EXPIRY_MARKER))
        })
}
