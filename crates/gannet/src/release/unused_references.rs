//! Finds the roots that an operation lists in cleartext for no version that this device can read.
//! Such a reference keeps its root on every replica until a release names it.

use std::collections::{HashMap, HashSet};

use gannet_core::{Locator, OperationId, PURGE, PeerKey, Release, RootReference};
use gannet_model::{LogEvent, release::FileVersion};

use super::ReleaseManager;
use crate::{LogOptions, Result};

/// A reference that belongs to no known version.
pub(super) struct UnusedReference<'a> {
    pub reference: RootReference,
    pub operation: Locator,
    pub author: PeerKey,
    /// A version of another operation with the same root.
    pub version: &'a FileVersion,
    /// Whether the operation certainly gives no current file that root. It may if it cannot be decrypted yet.
    pub is_releasable: bool,
}

impl ReleaseManager<'_> {
    /// Returns the unused references to the roots of those of `versions` that satisfy `is_selected`.
    /// `versions` are all that this device can decrypt.
    pub(super) fn find_unused_references<'a>(
        &self,
        versions: &'a [FileVersion],
        is_selected: impl Fn(&FileVersion) -> bool,
    ) -> Result<Vec<UnusedReference<'a>>> {
        let selected = versions.iter().filter(|version| is_selected(version));
        let by_root = HashMap::<_, _>::from_iter(
            selected.filter_map(|version| Some((version.get_root()?, version))),
        );
        if by_root.is_empty() {
            return Ok(Vec::new());
        }
        let mut known =
            HashSet::<_>::from_iter(versions.iter().flat_map(FileVersion::get_reference));
        let (history, state) = (self.repository.get_history()?, self.repository.get_state()?);
        let mut candidates = HashMap::<_, Vec<_>>::new();
        state.for_each_reference(history, 0, |_, operation, root| {
            if let Some(version) = by_root.get(root) {
                let reference = RootReference::new(operation, root);
                if known.insert(reference) {
                    (candidates.entry(*operation).or_default()).push((reference, *root, *version));
                }
            }
        })?;
        let mut unused = Vec::new();
        if candidates.is_empty() {
            return Ok(unused);
        }
        (self.repository).for_each_log_entry(&LogOptions::default(), |entry| {
            for (reference, root, version) in
                candidates.remove(&entry.locator.id).unwrap_or_default()
            {
                let is_releasable = match &entry.event {
                    LogEvent::Changed(payload) => {
                        let mut files = payload.changes.iter().flat_map(|change| &change.file);
                        // The operation or its key may have arrived after `versions` were listed.
                        if files.any(|file| file.content.to_ref().get_root() == Some(root)) {
                            continue;
                        }
                        true
                    }
                    LogEvent::Malformed(_) => true,
                    _ => entry.is_revoked,
                };
                unused.push(UnusedReference {
                    reference,
                    operation: entry.locator,
                    author: entry.author.signing,
                    version,
                    is_releasable,
                });
            }
            Ok(())
        })?;
        Ok(unused)
    }

    /// Writes a purge that names `references`, and returns the ids of its operations.
    /// It is separate from the purge of the versions, because 0.3.0 cannot approve it.
    pub(super) fn purge_unused_references(
        &self,
        references: Vec<RootReference>,
    ) -> Result<Vec<OperationId>> {
        if references.is_empty() {
            return Ok(Vec::new());
        }
        let release = Release {
            kind: PURGE,
            superseded_by: self.repository.get_state()?.get_membership_records()[0].locator,
            references,
        };
        self.write_releases(PURGE, &[release])
    }
}
