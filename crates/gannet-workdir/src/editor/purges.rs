//! Recognizes the uploads that would publish purged content again.

use std::collections::{BTreeSet, HashSet};

use gannet_content::Digest;
use gannet_local::LocalRepository;
use gannet_model::{TreePath, VersionRef};

use super::{bases::ClientBase, commit::list_versions};
use crate::Result;

/// What the purges of a repository name.
#[derive(Default)]
pub(super) struct PurgedVersions {
    purge_count: usize,
    /// The versions of whose content their path has no other version. A purge commits a copy of what it keeps.
    versions: HashSet<(TreePath, VersionRef)>,
    digests: HashSet<Digest>,
}

impl PurgedVersions {
    /// Reads the history again if it has gained a purge.
    pub fn update(&mut self, repository: &LocalRepository) -> Result<()> {
        let purge_count = repository.get_state()?.count_purge_records();
        if purge_count == self.purge_count {
            return Ok(());
        }
        let named = repository.list_purged_versions()?;
        let mut updated = Self {
            purge_count,
            ..Self::default()
        };
        for path in BTreeSet::from_iter(named.iter().map(|(path, _)| path)) {
            let versions = list_versions(repository, path, |_| true)?.into_iter();
            let (purged, kept): (Vec<_>, Vec<_>) = versions
                .map(|entry| {
                    (
                        (path.clone(), entry.base.versions[0]),
                        *entry.content.get_digest(),
                    )
                })
                .partition(|(version, _)| named.contains(version));
            let kept_digests = HashSet::<_>::from_iter(kept.iter().map(|(_, digest)| digest));
            for (version, digest) in purged {
                if !kept_digests.contains(&digest) {
                    updated.versions.insert(version);
                    updated.digests.insert(digest);
                }
            }
        }
        *self = updated;
        Ok(())
    }

    pub fn contains_digest(&self, digest: &Digest) -> bool {
        self.digests.contains(digest)
    }

    /// Returns whether `base` is a purged version, or a merge of one.
    pub fn contains_base(&self, ClientBase { base, .. }: &ClientBase) -> bool {
        (base.versions.iter()).any(|version| {
            self.versions
                .contains(&(base.source_path.clone(), *version))
        })
    }
}
