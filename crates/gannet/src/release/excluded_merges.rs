//! Restores a merged file whose versions a purge has erased, after a removal has excluded the purge's record of it.

use std::collections::{HashMap, HashSet};

use gannet_core::ReleaseCoverage;
use gannet_model::{
    Base, VersionRef,
    release::{ContentSource, FileVersion},
};

use super::{ReleaseManager, replacement::LocalContent};
use crate::{Edit, FileData, Result};

impl ReleaseManager<'_> {
    /// Returns the excluded `versions` that are the merge of current versions of which one is purged and unreadable.
    ///
    /// A removed device is not trusted, so each must have the digest of a merge that this device has computed.
    pub(super) fn find_excluded_merges<'a>(
        &self,
        versions: &'a [FileVersion],
        coverage: &ReleaseCoverage,
    ) -> Result<Vec<&'a FileVersion>> {
        let mut merges = Vec::from_iter(versions.iter().filter(|version| {
            !version.merged_versions.is_empty()
                && version.superseded.is_none()
                && !version.is_purged(coverage)
        }));
        let paths = HashSet::<_>::from_iter(merges.iter().map(|version| &version.path));
        let members = HashMap::<_, _>::from_iter(
            (versions.iter())
                .filter(|version| paths.contains(&version.path) && !version.is_excluded)
                .map(|version| ((&version.path, version.get_version_ref()), version)),
        );
        let (mut verified, mut verified_paths) = (Vec::new(), HashSet::new());
        merges.retain(|merge| {
            let mut base = Base {
                source_path: merge.path.clone(),
                versions: merge.merged_versions.to_vec(),
            };
            base.versions.sort_by(|left, right| right.cmp(left));
            let is_effective =
                |version: &VersionRef| members.contains_key(&(&merge.path, *version));
            base.versions.iter().all(is_effective)
                && (self.repository.manage_files().find_view(&base))
                    .is_some_and(|view| view.content.get_digest() == merge.content.get_digest())
        });
        for merge in merges {
            for version in &merge.merged_versions {
                let member = members[&(&merge.path, *version)];
                if member.is_revived(coverage)
                    && !LocalContent(self.repository).is_readable(member)?
                    && verified_paths.insert(&merge.path)
                {
                    verified.push(merge);
                }
            }
        }
        Ok(verified)
    }

    /// Commits the content of each of `merges` as its successor, which supersedes the merged versions too.
    pub(super) fn commit_merges_again(&self, merges: &[&FileVersion]) -> Result<()> {
        let (tree, mut edits) = (self.repository.get_tree()?, Vec::new());
        for merge in merges {
            let version = merge.get_version_ref();
            let entry = (self.repository.local).find_version(&tree, &merge.path, &version)?;
            let Some(entry) = entry else {
                continue;
            };
            edits.push(Edit {
                path: merge.path.clone(),
                file: Some(FileData {
                    content: self.repository.manage_files().read_content(&entry)?,
                    size: merge.size,
                    mtime_ns: merge.mtime_ns,
                    executable: merge.executable,
                }),
                base: Some(Base {
                    source_path: merge.path.clone(),
                    versions: vec![version],
                }),
            });
        }
        drop(tree);
        (self.repository.lock()?).commit(edits, "Record the merge of concurrent versions")?;
        Ok(())
    }
}
