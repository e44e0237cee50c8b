//! Finds the versions of other paths that keep the content of a purge under another root.

use std::collections::{BTreeMap, HashSet};

use gannet_content::ChunkMatcher;
use gannet_core::BlockId;
use gannet_model::{BlockContent, release::FileVersion};
use gannet_store::ReachableBlocks;

use super::{ReleaseManager, ReleaseSettings, SETTINGS_EXTENSION};
use crate::{ContentRef, Result, TreePath};

/// The most content that one purge cuts again. A byte counts once for each epoch of the other files.
const MAX_RECUT_BYTES: u64 = 2 << 30;

impl ReleaseManager<'_> {
    /// Returns versions outside `path` that satisfy `is_staying`, and have the digest, a block or a chunk of a purged
    /// version: of each path the current ones, and one that is not. The purged versions are those within
    /// `path` that do not satisfy `is_kept`. Blocks are compared as far as this device has the manifests,
    /// and chunks as far as it also has the purged content, the newest versions first.
    pub(super) fn find_sharing_versions<'a>(
        &self,
        path: &TreePath,
        versions: &'a [FileVersion],
        is_kept: impl Fn(&FileVersion) -> bool,
        is_staying: impl Fn(&FileVersion) -> bool,
    ) -> Result<Vec<&'a FileVersion>> {
        let (store, repository) = (
            self.repository.get_device().get_block_store()?,
            self.repository.get_id(),
        );
        // A root without children needs no read.
        let mut leaf_roots = HashSet::new();
        store.for_each_root(&repository, |root| {
            leaf_roots.extend((root.block_count == 1).then_some(root.id));
            Ok(())
        })?;
        let collect_blocks = |versions: &[&FileVersion]| -> Result<HashSet<BlockId>> {
            let mut blocks = ReachableBlocks::default();
            for root in versions.iter().filter_map(|version| version.get_root()) {
                match leaf_roots.contains(&root) {
                    true => blocks.ids.insert(root),
                    false => store.collect_reachable(&repository, root, &mut blocks)?,
                };
            }
            Ok(blocks.ids)
        };
        let collect_digests = |versions: &[&FileVersion]| {
            HashSet::<_>::from_iter(versions.iter().map(|version| *version.content.get_digest()))
        };
        let (inside, outside): (Vec<_>, Vec<_>) = (versions.iter())
            .filter(|version| version.size > 0)
            .partition(|version| version.path.is_within(path));
        let (kept, mut purged): (Vec<_>, Vec<_>) =
            inside.into_iter().partition(|version| is_kept(version));
        let purged_digests = &collect_digests(&purged) - &collect_digests(&kept);
        // The caller names the files that keep a whole root. Purging those finds what shares its blocks.
        purged.retain(|version| !is_staying(version));
        let purged_blocks = &collect_blocks(&purged)? - &collect_blocks(&kept)?;

        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for version in outside.into_iter().filter(|version| is_staying(version)) {
            let current_id = version.is_current().then_some(version.operation.id);
            groups
                .entry((&version.path, current_id))
                .or_default()
                .push(version);
        }
        // Another epoch has other chunk boundaries and block ids.
        let blocks = self.repository.local.get_blocks()?;
        let mut matcher = ChunkMatcher::new(&blocks, MAX_RECUT_BYTES);
        let [mut kept_chunks, mut purged_chunks] = [HashSet::new(), HashSet::new()];
        if !purged_blocks.is_empty() {
            for (content, size) in groups.values().flat_map(|group| iter_contents(group)) {
                matcher.add_candidate(content, size)?;
            }
            for (versions, chunks) in [(&kept, &mut kept_chunks), (&purged, &mut purged_chunks)] {
                for (content, size) in iter_contents(versions) {
                    matcher.collect_chunks(content, size, chunks)?;
                }
            }
            purged_chunks.retain(|digest| !kept_chunks.contains(digest));
        }
        let has_purged_chunk = |versions: &[&FileVersion]| -> Result<bool> {
            for (content, size) in iter_contents(versions) {
                if matcher.has_any_chunk(content, size, &purged_chunks)? {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        let mut sharing = Vec::new();
        for group in groups.into_values() {
            if !collect_digests(&group).is_disjoint(&purged_digests)
                || !purged_blocks.is_empty() && !collect_blocks(&group)?.is_disjoint(&purged_blocks)
                || !purged_chunks.is_empty() && has_purged_chunk(&group)?
            {
                sharing.push(group[0]);
            }
        }
        Ok(sharing)
    }

    /// Has [`Self::get_purge_remainder`] list the paths of `versions` until those are purged.
    pub(super) fn record_sharing_versions(&self, versions: &[&FileVersion]) -> Result<()> {
        // No purge can name inline content.
        let versions = versions
            .iter()
            .filter(|version| version.get_root().is_some());
        let keys = Vec::from_iter(versions.copied().map(ReleaseSettings::get_version_key));
        if !keys.is_empty() {
            (self.repository.local).update_json(
                SETTINGS_EXTENSION,
                |settings: &mut ReleaseSettings| {
                    settings.sharing_versions.extend(keys);
                    Ok(())
                },
            )?;
        }
        Ok(())
    }
}

/// Returns the distinct contents of `versions` that are stored in blocks, each with its size.
fn iter_contents<'a>(
    versions: &[&'a FileVersion],
) -> impl Iterator<Item = (&'a BlockContent, u64)> {
    let mut roots = HashSet::new();
    versions
        .iter()
        .filter_map(move |version| match &version.content {
            ContentRef::Blocks(content) if roots.insert(content.root) => {
                Some((content, version.size))
            }
            _ => None,
        })
}
