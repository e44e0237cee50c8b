//! Tells other members which files their author no longer holds, so that they do not count it as a copy.

use std::collections::{BTreeSet, HashSet};

use gannet_core::{PeerKey, RepositoryState};
use gannet_model::content_tags::{ContentTag, TagList};

use crate::{ContentRef, FileEntry, Repository, Result, workdir::Workdir};

/// The content that each device has reported as evicted.
pub(super) struct Evictions(HashSet<(PeerKey, ContentTag)>);

impl Evictions {
    pub fn read(state: &RepositoryState) -> Self {
        Self(HashSet::from_iter(TagList::EVICTIONS.list_tags(state)))
    }

    /// Returns whether `device` has reported that it evicted `content`.
    pub fn contains(&self, device: &PeerKey, content: &ContentRef) -> bool {
        !self.0.is_empty()
            && TagList::EVICTIONS
                .compute_tag(content)
                .is_some_and(|tag| self.0.contains(&(*device, tag)))
    }
}

impl Repository {
    /// Writes a report of the current versions that this device wrote, no longer holds and has not reported.
    pub(crate) fn report_evictions(&self) -> Result<()> {
        let (workdir, selection) = (
            Workdir::open_configured(self)?,
            self.manage_files().get_selection()?,
        );
        self.report_absent_versions(move |entry| {
            Ok(selection.contains(entry)
                || (workdir.as_ref()).map_or(Ok(false), |workdir| workdir.has_file(entry))?)
        })
        .map(drop)
    }

    /// Writes a report of the unreported current versions that this device wrote, whose blocks it lacks, and that
    /// do not satisfy `is_kept`. Returns whether there were any.
    pub(crate) fn report_absent_versions(
        &self,
        is_kept: impl Fn(&FileEntry) -> Result<bool>,
    ) -> Result<bool> {
        let (state, mut authors) = (self.get_state()?, self.local.create_author_index()?);
        let (own_key, membership) = (authors.get_own_key(), state.get_membership());
        if !membership.is_member(&own_key) || membership.is_contested(&own_key) {
            return Ok(false);
        }
        let reported = Evictions::read(&state);
        let (tree, mut tags) = (self.get_tree()?, BTreeSet::new());
        for entry in tree.iter_block_files()? {
            let entry = entry?;
            if !reported.contains(&own_key, &entry.content)
                && authors.get_author(&entry)? == own_key
                && !is_kept(&entry)?
                && !self.local.is_content_complete(&entry.content)?
            {
                tags.extend(TagList::EVICTIONS.compute_tag(&entry.content));
            }
        }
        drop((tree, is_kept));
        if tags.is_empty() {
            return Ok(false);
        }
        self.lock()?.run_transaction(|transaction| {
            let mut bodies = TagList::EVICTIONS.create_bodies(tags).into_iter();
            bodies.try_for_each(|body| Ok(_ = transaction.push_body(body)?))
        })?;
        Ok(true)
    }
}
