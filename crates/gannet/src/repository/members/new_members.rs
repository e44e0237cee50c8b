//! Tells admins who was added, and by whom.

use gannet_core::{GrantRecord, Role};
use gannet_model::history::Effectiveness;
use serde::{Deserialize, Serialize};

use crate::{
    Repository, Result,
    member::{find_active_grant, find_sponsor, format_device, is_grant_active, iter_grants},
};

const CURSORS_EXTENSION: &str = "member-notices";

/// A device that another member added, or that used an invitation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct NewMember {
    /// Its public key, as text.
    pub key: String,
    /// Its name, which may be empty.
    pub name: String,
    /// Its role.
    pub role: String,
    /// The public key of the device that added or invited it.
    pub added_by: String,
    /// That device's name, which may be empty.
    pub added_by_name: String,
    /// Whether no admin added it. It then stays new until [`Repository::acknowledge_members`] records a review.
    pub needs_review: bool,
}

/// The numbers of membership operations that the user has been shown.
#[derive(Default, Serialize, Deserialize)]
struct NoticeCursors {
    reported_count: usize,
    reviewed_count: usize,
}

impl Repository {
    /// Fails if the file [`CURSORS_EXTENSION`] is damaged.
    pub(crate) fn verify_notice_cursors(&self) -> Result<()> {
        self.local.read_json::<NoticeCursors>(CURSORS_EXTENSION)?;
        Ok(())
    }

    /// Returns the number of membership operations that the user has reviewed.
    pub(super) fn get_reviewed_count(&self) -> Result<usize> {
        let cursors: NoticeCursors = self.local.read_json(CURSORS_EXTENSION)?;
        Ok(cursors.reviewed_count)
    }

    /// Returns the members that are new to this device's user. Only an admin has any.
    pub(crate) fn list_new_members(&self) -> Result<Vec<NewMember>> {
        let (state, own_key) = (
            self.get_state()?,
            self.get_device().get_secret()?.get_peer_key(),
        );
        let Some(own_grant) =
            find_active_grant(&state, &own_key).filter(|grant| grant.role == Role::Admin)
        else {
            return Ok(Vec::new());
        };
        let cursors: NoticeCursors = self.local.read_json(CURSORS_EXTENSION)?;
        let is_new = |(grant, sponsor): &(&GrantRecord, &GrantRecord)| {
            let seen_count = if sponsor.role == Role::Admin {
                cursors.reported_count
            } else {
                cursors.reviewed_count
            };
            grant.record_index >= seen_count.max(own_grant.record_index + 1)
                && grant.invitation.is_none()
                && grant.key.signing != own_key
                && (sponsor.key.signing != own_key || grant.issuer != Some(sponsor.id))
                && is_grant_active(&state, &grant.id)
        };
        let grants =
            iter_grants(&state).filter_map(|grant| Some((grant, find_sponsor(&state, grant)?)));
        let grants = Vec::from_iter(grants.filter(is_new));
        if grants.is_empty() {
            return Ok(Vec::new());
        }
        let names = self.local.load_member_names()?;
        let members = grants.into_iter().map(|(grant, sponsor)| NewMember {
            key: grant.key.to_string(),
            name: names.get_name(&grant.key.signing).to_owned(),
            role: grant.role.to_string(),
            added_by: sponsor.key.to_string(),
            added_by_name: names.get_name(&sponsor.key.signing).to_owned(),
            needs_review: sponsor.role != Role::Admin,
        });
        Ok(members.collect())
    }
}

impl super::MemberManager<'_> {
    /// Returns whether the status may name new members or excluded files. It does not open the tree.
    pub fn has_member_notices(&self) -> Result<bool> {
        let state = self.repository.get_state()?;
        Ok(Effectiveness::new(&state).count_excluded(&state) > 0
            || !self.repository.list_new_members()?.is_empty())
    }

    /// Records that the user was shown the new members, and with `is_review`, that the user asked to see them.
    pub fn acknowledge_members(&self, is_review: bool) -> Result<()> {
        let record_count = self.repository.get_state()?.get_membership_records().len();
        if self
            .repository
            .list_new_members()?
            .iter()
            .all(|member| member.needs_review && !is_review)
            && (!is_review || self.repository.describe_excluded_revocations()?.is_empty())
        {
            return Ok(());
        }
        Ok(self.repository.local.update_json(
            CURSORS_EXTENSION,
            |cursors: &mut NoticeCursors| {
                cursors.reported_count = record_count;
                if is_review {
                    cursors.reviewed_count = record_count;
                }
                Ok(())
            },
        )?)
    }
}

impl std::fmt::Display for NewMember {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "{} as {}, added by {}",
            format_device(&self.name, &self.key),
            self.role,
            format_device(&self.added_by_name, &self.added_by)
        )
    }
}
