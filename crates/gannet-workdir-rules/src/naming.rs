//! Which of a path's concurrent versions has its plain name on this device.

use gannet_model::VersionRef;

use crate::{Digest, VersionGraph};

/// A version that no change supersedes.
#[derive(Clone, Copy, Debug)]
pub struct LiveVersion {
    pub version: VersionRef,
    pub digest: Digest,
}

/// What has the plain name. Every other live version is a conflict copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Named {
    /// The live version at this index.
    Live(usize),
    /// The merged view that the working file holds, since no version contains all of it.
    Held,
}

/// Selects among `live`, which is ascending and not empty, for a working file that holds `base`.
/// `base` is empty if there is no working file.
///
/// The result contains `base` if any live version does. Among several, it is the highest one that
/// `is_own` accepts by its index, or else the highest. `load_graph` must reach back to `base`.
pub fn select_named<E>(
    live: &[LiveVersion],
    base: &[VersionRef],
    load_graph: impl FnOnce() -> Result<VersionGraph, E>,
    mut is_own: impl FnMut(usize) -> Result<bool, E>,
) -> Result<Named, E> {
    let list_indexes = |matches: &dyn Fn(VersionRef) -> bool| {
        Vec::from_iter((0..live.len()).filter(|index| matches(live[*index].version)))
    };
    let mut candidates = list_indexes(&|version| base.contains(&version));
    let is_unchanged = candidates.len() == base.len()
        && (candidates.windows(2)).all(|pair| live[pair[0]].digest == live[pair[1]].digest);
    if !is_unchanged {
        let graph = load_graph()?;
        if graph.is_view(base) {
            // A member that was deleted has no live descendant, and nothing must contain it.
            let versions = Vec::from_iter(live.iter().map(|live| live.version));
            let (mut members, ancestors) = (base.to_vec(), graph.collect_ancestors(&versions));
            members.retain(|member| ancestors.contains(member));
            candidates = list_indexes(&|version| graph.contains_base(&[version], &members));
            if candidates.is_empty() {
                return Ok(Named::Held);
            }
        } else if candidates.is_empty() {
            // The members have equal content, so a descendant of one contains them all.
            candidates = list_indexes(&|version| {
                let ancestors = graph.collect_ancestors(&[version]);
                base.iter().any(|member| ancestors.contains(member))
            });
        }
    }
    if candidates.is_empty() {
        candidates.extend(0..live.len());
    }
    if candidates.len() > 1 {
        for &index in candidates.iter().rev() {
            if is_own(index)? {
                return Ok(Named::Live(index));
            }
        }
    }
    Ok(Named::Live(candidates[candidates.len() - 1]))
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use super::*;
    use crate::graph::tests::{build_graph, list_versions};

    #[test]
    fn named_version_contains_the_base() {
        // 2, 3 and 7 are concurrent, and 7 has the content of 2.
        let changes: [(u8, &[u8], u8); 7] = [
            (1, &[], 1),
            (2, &[1], 2),
            (3, &[1], 3),
            (4, &[2], 4),
            (5, &[3], 5),
            (6, &[2, 3], 6),
            (7, &[1], 2),
        ];
        for (live, base, own, expected) in [
            (&[2, 3][..], &[2][..], 0, Some(2)),
            (&[4, 5], &[2], 5, Some(4)),
            (&[4, 5], &[1], 0, Some(5)),
            (&[4, 5], &[1], 4, Some(4)),
            (&[4, 5], &[], 4, Some(4)),
            (&[4, 5], &[9], 0, Some(5)),
            (&[4, 7], &[2, 7], 4, Some(7)),
            (&[4, 5, 6], &[2, 3], 4, Some(6)),
            (&[4, 5], &[2, 3], 4, None),
            (&[2, 3], &[2, 3], 0, None),
            (&[4, 7], &[2, 3], 0, Some(4)),
        ] {
            let versions = (list_versions(live).into_iter()).map(|version| LiveVersion {
                version,
                digest: [changes[version.depth as usize - 1].2; 32],
            });
            let Ok(named) = select_named::<Infallible>(
                &Vec::from_iter(versions),
                &list_versions(base),
                || Ok(build_graph(&changes)),
                |index| Ok(live[index] == own),
            );
            let actual = match named {
                Named::Live(index) => Some(live[index]),
                Named::Held => None,
            };
            assert_eq!(actual, expected, "live {live:?}, base {base:?}, own {own}");
        }
    }
}
