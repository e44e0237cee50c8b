//! The custody rule: which copies of a file version's content a device may drop.
//!
//! A version's author is its *custodian*, and so is every holder once an author is revoked. A
//! custodian keeps a copy whatever others acknowledge, because any holder may be restored from a
//! backup, stolen or dishonest. Only the user's [`Trust`] releases it.

use std::collections::HashMap;

use gannet_core::{
    ActiveRelease, BlockId, Body, Cursor, History, MemberState, PeerKey, ReleaseCoverage,
    RepositoryState, SegmentEntry, StorageError, list_entry_page,
};

/// The segments that [`Authorship::update`] reads at once.
const SEGMENT_PAGE_COUNT: u64 = 64;

/// The acknowledgements that the user accepts in place of this device's own copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Trust {
    /// A relay's.
    pub relay: bool,
    /// Another member's.
    pub device: bool,
}

/// What one device knows about the content under one root, including the delta bases that it reaches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Custody {
    /// Whether this device is a custodian.
    pub is_custodian: bool,
    /// Whether a relay's acknowledgement stands. It does not once a release lets the relay erase the content.
    pub is_held_by_relay: bool,
    /// Whether another member's acknowledgement stands.
    pub is_held_by_device: bool,
}

/// A step that removes a copy of content from a device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Removal {
    /// Deletes blocks and leaves an unmodified working file.
    Blocks {
        /// Whether that file and the remaining blocks give every deleted block exactly. The working
        /// file of a database snapshot does not.
        is_rebuildable: bool,
    },
    /// Overwrites or deletes a working file whose blocks are incomplete, in a checkout.
    WorkingFile {
        /// Whether a current version, under any name, has this content.
        is_live: bool,
    },
    /// Deletes the blocks and any working file, at the user's request.
    Everything,
}

/// Why a [`Removal`] is not allowed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CustodyError {
    /// No remote has acknowledged the content.
    #[error("has no other known copy")]
    Unshared,
    /// This device is a custodian, and the user trusts none of the holders.
    #[error("was written by this device or a removed one, and only {} unverified claim shows another copy", if *is_held_by_relay { "a relay's or a device's" } else { "a device's" })]
    Custodian { is_held_by_relay: bool },
    /// Only devices have acknowledged the content, and the user does not trust them.
    #[error("is on another device, which may rely on this copy")]
    NotHeldByRelay,
    /// The working file does not give the blocks.
    #[error("cannot be rebuilt from its working file")]
    NotRebuildable,
    /// The working file is this device's last copy of a current version.
    #[error("is this device's last copy of a current version")]
    Live,
}

/// Whose work a current version is, if no relay has acknowledged it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnheldWork {
    /// This device wrote it and can send it.
    Own,
    /// Another device wrote it, and this device can send it.
    Carried,
    /// This device wrote it and has no copy.
    Unavailable,
}

/// The devices that named each root in an operation, including superseded and excluded ones.
#[derive(Clone, Debug, Default)]
pub struct Authorship {
    cursor: Cursor,
    /// The first author of each root.
    first_authors: HashMap<BlockId, PeerKey>,
    /// The further authors of the few roots that have any.
    other_authors: HashMap<BlockId, Vec<PeerKey>>,
    /// The releases, approved or not, and the roots that they cover.
    releases: Vec<ActiveRelease>,
    coverage: ReleaseCoverage,
}

impl Custody {
    /// Fails unless `removal` is allowed.
    pub fn check_removal(self, removal: Removal, trust: Trust) -> Result<(), CustodyError> {
        let is_trusted = (self.is_held_by_relay && (trust.relay || !self.is_custodian))
            || (self.is_held_by_device && trust.device);
        match removal {
            Removal::Blocks {
                is_rebuildable: false,
            } => Err(CustodyError::NotRebuildable),
            Removal::WorkingFile { is_live: true } => Err(CustodyError::Live),
            _ if !self.is_held_by_relay && !self.is_held_by_device => Err(CustodyError::Unshared),
            Removal::Blocks { .. } => Ok(()),
            _ if is_trusted => Ok(()),
            _ if self.is_custodian => Err(CustodyError::Custodian {
                is_held_by_relay: self.is_held_by_relay,
            }),
            _ => Err(CustodyError::NotHeldByRelay),
        }
    }
}

/// Classifies a current version that no relay has acknowledged. A device makes no statement about
/// another device's version of which it has no copy.
pub fn classify_unheld(is_own: bool, has_copy: bool) -> Option<UnheldWork> {
    match (is_own, has_copy) {
        (true, true) => Some(UnheldWork::Own),
        (false, true) => Some(UnheldWork::Carried),
        (true, false) => Some(UnheldWork::Unavailable),
        (false, false) => None,
    }
}

impl Authorship {
    /// Reads the segments that `state` has gained since the last call. It decrypts nothing.
    pub fn update(
        &mut self,
        history: &dyn History,
        state: &RepositoryState,
    ) -> Result<(), StorageError> {
        if !state.has_cursor(history, &self.cursor)? {
            *self = Self::default();
        }
        let (repository, last_position) = (state.get_repository(), state.get_position());
        while self.cursor.position < last_position {
            let entries = list_entry_page(
                history,
                &repository,
                self.cursor.position,
                last_position,
                SEGMENT_PAGE_COUNT,
            )?;
            for (entry, segment) in entries
                .iter()
                .zip(history.read_segments(&repository, &entries)?)
            {
                let author = get_segment_author(state, entry);
                for body in &segment.bodies {
                    if let Body::Changes(changes) = body {
                        changes
                            .roots
                            .iter()
                            .for_each(|root| self.add_author(*root, author));
                    }
                }
                self.cursor = entry.get_cursor();
            }
        }
        let releases = state.list_releases(history)?;
        if releases != self.releases {
            self.coverage = ReleaseCoverage::read(history, state, &releases)?;
            self.releases = releases;
        }
        Ok(())
    }

    /// Returns the custody of `root` on the device `own_key`, which has acknowledgements from `holders`.
    pub fn get_custody(
        &self,
        state: &RepositoryState,
        own_key: &PeerKey,
        root: &BlockId,
        holders: &[PeerKey],
        relays: &[PeerKey],
    ) -> Custody {
        let is_member = |key: &PeerKey| {
            matches!(
                state.get_membership().get_member_state(key),
                MemberState::Member { .. }
            )
        };
        let keeps_for = |author: &PeerKey| author == own_key || !is_member(author);
        Custody {
            is_custodian: self.first_authors.get(root).is_none_or(keeps_for)
                || self
                    .other_authors
                    .get(root)
                    .is_some_and(|authors| authors.iter().any(keeps_for)),
            is_held_by_relay: !self.coverage.covers_root(root)
                && holders.iter().any(|holder| relays.contains(holder)),
            is_held_by_device: holders.iter().any(is_member),
        }
    }

    fn add_author(&mut self, root: BlockId, author: PeerKey) {
        self.coverage.keep_root(&root);
        if *self.first_authors.entry(root).or_insert(author) != author {
            let authors = self.other_authors.entry(root).or_default();
            if !authors.contains(&author) {
                authors.push(author);
            }
        }
    }
}

/// Returns the signing key of the device that wrote the segment of `entry`.
pub fn get_segment_author(state: &RepositoryState, entry: &SegmentEntry) -> PeerKey {
    let grant = state.get_grant(&state.get_branch(entry.branch).grant);
    grant
        .expect("admission requires the log's grant")
        .key
        .signing
}
