//! Pairs the missing and the new files of one commit by their paths.

use std::collections::HashMap;

/// What the two paths of a pair have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PathMatch {
    /// The file name, and as many directories above it as any other two paths share.
    Suffix,
    /// The directory and the extension.
    Sibling,
}

/// Returns the index in `old_paths` and in `new_paths` of each pair. A pair has a property that no other unpaired path has.
pub fn pair_paths(old_paths: &[&str], new_paths: &[&str]) -> Vec<(usize, usize, PathMatch)> {
    let mut unpaired =
        [old_paths, new_paths].map(|paths| Vec::from_iter(paths.iter().copied().enumerate()));
    let count_names = |paths: &[&str]| paths.iter().map(|path| path.split('/').count()).max();
    let max_name_count = count_names(old_paths)
        .min(count_names(new_paths))
        .unwrap_or(0);
    let mut pairs = Vec::new();
    for name_count in (1..=max_name_count).rev() {
        let found = extract_pairs(&mut unpaired, |path| {
            let starts = path.rmatch_indices('/').map(|(index, _)| index + 1);
            Some((&path[starts.chain([0]).nth(name_count - 1)?..], ""))
        });
        pairs.extend(
            found
                .into_iter()
                .map(|[old, new]| (old, new, PathMatch::Suffix)),
        );
    }
    let found = extract_pairs(&mut unpaired, |path| {
        let (directory, name) = path.rsplit_once('/').unwrap_or(("", path));
        Some((
            directory,
            name.rsplit_once('.').map_or("", |(_, extension)| extension),
        ))
    });
    pairs.extend(
        found
            .into_iter()
            .map(|[old, new]| (old, new, PathMatch::Sibling)),
    );
    pairs
}

/// Removes from the two `sides` each two paths that alone have their key, and returns their indexes.
fn extract_pairs<'a>(
    sides: &mut [Vec<(usize, &'a str)>; 2],
    get_key: impl Fn(&'a str) -> Option<(&'a str, &'a str)>,
) -> Vec<[usize; 2]> {
    // For each side, the number of paths with the key, and the index of the last one.
    let mut groups = HashMap::<_, [(usize, usize); 2]>::new();
    for (side, paths) in sides.iter().enumerate() {
        for &(index, path) in paths {
            if let Some(key) = get_key(path) {
                let group = &mut groups.entry(key).or_default()[side];
                *group = (group.0 + 1, index);
            }
        }
    }
    groups.retain(|_, [old, new]| old.0 == 1 && new.0 == 1);
    for paths in sides {
        paths.retain(|(_, path)| get_key(path).is_none_or(|key| !groups.contains_key(&key)));
    }
    groups
        .into_values()
        .map(|[old, new]| [old.1, new.1])
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn longest_unique_suffix_wins_and_ambiguous_paths_stay_unpaired() {
        let old_paths = [
            "data/a/x.csv",
            "data/b/x.csv",
            "notes/draft.md",
            "one/y",
            "two/y",
        ];
        let new_paths = [
            "moved/2027/b/x.csv",
            "notes/final.md",
            "other/x.csv",
            "three/y",
        ];
        let mut pairs = pair_paths(&old_paths, &new_paths);
        pairs.sort_by_key(|pair| pair.0);
        assert_eq!(
            pairs,
            [
                (0, 2, PathMatch::Suffix),
                (1, 0, PathMatch::Suffix),
                (2, 1, PathMatch::Sibling)
            ]
        );
    }
}
