//! The current versions that a device lacks, and whose root a purge or a replacement has named. Not having one is no
//! evidence of its erasure.

use std::collections::HashMap;

use gannet_core::{Membership, ReleaseCoverage};

use super::{ContentSource, ErasurePlan, FileVersion, VersionCopy, replacement::can_write};

/// Returns the revived `versions` that the device lacks and has no reason to replace, each with whether devices may have
/// erased it, and makes `coverage` treat them as any other.
pub(super) fn exempt_revived_versions<'a, S: ContentSource>(
    versions: &'a [FileVersion],
    coverage: &mut ReleaseCoverage,
    content: &S,
) -> Result<Vec<(&'a FileVersion, bool)>, S::Error> {
    let revived = Vec::from_iter(
        versions
            .iter()
            .filter(|version| version.is_revived(coverage)),
    );
    let mut exempt = Vec::new();
    if revived.is_empty() {
        return Ok(exempt);
    }
    let erasable = content.list_erasable_references()?;
    for version in revived {
        let Some(reference) = version.get_reference() else {
            continue;
        };
        let is_erasable = erasable.contains(&reference);
        if !content.is_copy_needed(version, is_erasable)? && !content.is_readable(version)? {
            coverage.forget_replacement(&reference);
            exempt.push((version, is_erasable));
        }
    }
    Ok(exempt)
}

impl<'a> ErasurePlan<'a> {
    /// Plans a copy of each renamed or copied version whose root was replaced and erased, and whose author can no longer deliver it.
    pub(super) fn add_undelivered_versions<S: ContentSource>(
        &mut self,
        versions: &'a [FileVersion],
        coverage: &ReleaseCoverage,
        membership: &Membership,
        content: &S,
    ) -> Result<(), S::Error> {
        let is_replaced = |version: &FileVersion| {
            (version.get_reference()).is_some_and(|reference| coverage.was_replaced(&reference))
        };
        let (mut replaced, mut sources) =
            (HashMap::<_, Vec<_>>::new(), HashMap::<_, Vec<_>>::new());
        for version in versions {
            if is_replaced(version) {
                replaced
                    .entry(version.get_root())
                    .or_default()
                    .push(version);
            }
            // A thief can name any copy in a replacement.
            if !version.is_excluded && !version.is_purged(coverage) && version.get_root().is_some()
            {
                let key = (&version.path, version.content.get_digest());
                sources.entry(key).or_default().push(version);
            }
        }
        'versions: for original in versions.iter().filter(|version| version.is_current()) {
            let (Some(root), Some(predecessors)) =
                (original.get_root(), replaced.get(&original.get_root()))
            else {
                continue;
            };
            if can_write(membership, &original.author)
                || original.is_purged(coverage)
                || (self.copies.iter()).any(|copy| std::ptr::eq(copy.original, original))
                || content.is_readable(original)?
            {
                continue;
            }
            if !content.is_copy_needed(original, true)? {
                self.exempt_versions.push((original, true));
                continue;
            }
            for predecessor in predecessors {
                let key = (&predecessor.path, original.content.get_digest());
                let copies = sources.get(&key).into_iter().flatten().copied();
                for source in copies
                    .filter(|copy| copy.depth > predecessor.depth && copy.get_root() != Some(root))
                {
                    if content.is_readable(source)? {
                        self.copies.push(VersionCopy { original, source });
                        continue 'versions;
                    }
                    self.awaited_roots.extend(source.get_root());
                }
            }
        }
        Ok(())
    }
}
