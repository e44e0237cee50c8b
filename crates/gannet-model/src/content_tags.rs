//! Optional bodies that list versions in a form that only those who have their keys can recognize.

use std::collections::BTreeSet;

use gannet_core::{Body, Extension, ExtensionKind, PeerKey, RepositoryState};

use crate::{
    ContentRef,
    kinds::{CONTENT_REQUEST, EVICTION_REPORT},
};

/// The most tags that fit in one body.
const MAX_BODY_TAGS: usize = 7000;

/// Identifies content to those who have its key, and not to a relay.
pub type ContentTag = [u8; 8];

/// A kind of body that is a list of [`ContentTag`]s.
#[derive(Clone, Copy, Debug)]
pub struct TagList {
    kind: ExtensionKind,
    context: &'static str,
}

impl TagList {
    /// The versions that their author no longer holds.
    pub const EVICTIONS: Self = Self {
        kind: EVICTION_REPORT,
        context: "gannet 2 eviction tag",
    };
    /// The versions that a member has asked for.
    pub const REQUESTS: Self = Self {
        kind: CONTENT_REQUEST,
        context: "gannet 2 request tag",
    };

    /// Returns `None` for inline content, which every member holds.
    pub fn compute_tag(self, content: &ContentRef) -> Option<ContentTag> {
        let ContentRef::Blocks(content) = content else {
            return None;
        };
        blake3::derive_key(self.context, &*content.key)
            .first_chunk()
            .copied()
    }

    /// Returns each tag that a body in `state` lists, with the author of that body.
    pub fn list_tags(self, state: &RepositoryState) -> Vec<(PeerKey, ContentTag)> {
        let mut tags = Vec::new();
        for record in state.get_membership_records().iter() {
            if let Body::Extension(body) = &record.body
                && body.kind == self.kind
                && let Some(author) = state.get_branch_author(record.point.branch)
            {
                tags.extend(body.data.as_chunks().0.iter().map(|tag| (author, *tag)));
            }
        }
        tags
    }

    /// Returns the bodies that list `tags`.
    pub fn create_bodies(self, tags: BTreeSet<ContentTag>) -> Vec<Body> {
        let create_body = |tags: &[ContentTag]| {
            Body::Extension(Extension {
                kind: self.kind,
                data: tags.concat().into(),
            })
        };
        Vec::from_iter(Vec::from_iter(tags).chunks(MAX_BODY_TAGS).map(create_body))
    }
}
