//! Tells other members which files their author no longer holds, so that they do not count it as a copy.

use std::collections::{BTreeSet, HashSet};

use gannet_core::{Body, Extension, PeerKey, RepositoryState};
use gannet_model::kinds::EVICTION_REPORT;

use crate::{ContentRef, Repository, Result, workdir::Workdir};

/// The most tags that fit in one [`EVICTION_REPORT`] body.
const MAX_REPORTED_TAGS: usize = 7000;

/// Identifies content to those who have its key, and not to a relay.
type ContentTag = [u8; 8];

/// The content that each device has reported as evicted.
pub(super) struct Evictions(HashSet<(PeerKey, ContentTag)>);

impl Evictions {
    pub fn read(state: &RepositoryState) -> Self {
        let mut evictions = HashSet::new();
        for record in state.get_membership_records().iter() {
            if let Body::Extension(body) = &record.body
                && body.kind == EVICTION_REPORT
                && let Some(author) = state.get_branch_author(record.point.branch)
            {
                evictions.extend(body.data.as_chunks().0.iter().map(|tag| (author, *tag)));
            }
        }
        Self(evictions)
    }

    /// Returns whether `device` has reported that it evicted `content`.
    pub fn contains(&self, device: &PeerKey, content: &ContentRef) -> bool {
        !self.0.is_empty()
            && compute_content_tag(content).is_some_and(|tag| self.0.contains(&(*device, tag)))
    }
}

/// Returns `None` for inline content, which every member holds.
fn compute_content_tag(content: &ContentRef) -> Option<ContentTag> {
    let ContentRef::Blocks(content) = content else {
        return None;
    };
    let hash = blake3::derive_key("gannet 2 eviction tag", &*content.key);
    hash.first_chunk().copied()
}

impl Repository {
    /// Writes a report of the current versions that this device wrote, no longer holds and has not reported.
    pub(crate) fn report_evictions(&self) -> Result<()> {
        let (state, mut authors) = (self.get_state()?, self.local.create_author_index()?);
        let (own_key, membership) = (authors.get_own_key(), state.get_membership());
        if !membership.is_member(&own_key) || membership.is_contested(&own_key) {
            return Ok(());
        }
        let (reported, workdir) = (Evictions::read(&state), Workdir::open_configured(self)?);
        let (tree, mut tags) = (self.get_tree()?, BTreeSet::new());
        let selection = self.manage_files().get_selection()?;
        for entry in tree.iter_block_files()? {
            let entry = entry?;
            if !selection.contains(&entry)
                && !reported.contains(&own_key, &entry.content)
                && authors.get_author(&entry)? == own_key
                && !self.local.is_content_complete(&entry.content)?
                && !(workdir.as_ref()).map_or(Ok(false), |workdir| workdir.has_file(&entry))?
            {
                tags.extend(compute_content_tag(&entry.content));
            }
        }
        drop((tree, workdir));
        if tags.is_empty() {
            return Ok(());
        }
        let tags = Vec::from_iter(tags);
        Ok(self.lock()?.run_transaction(|transaction| {
            tags.chunks(MAX_REPORTED_TAGS).try_for_each(|tags| {
                let (kind, data) = (EVICTION_REPORT, tags.concat().into());
                Ok(_ = transaction.push_body(Body::Extension(Extension { kind, data }))?)
            })
        })?)
    }
}
