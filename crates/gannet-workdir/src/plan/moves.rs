//! Finds the directories whose removals are creations under another directory. It does no I/O.

use std::{
    collections::{HashMap, HashSet},
    num::NonZeroU64,
};

use super::PlannedTask;
use crate::filesystem::{list_ancestors, split_path};

/// The most creations with one name and content that are tried as a directory's target.
const MAX_CANDIDATE_COUNT: usize = 8;

/// Each removal below `source` has a creation with its relative path, content, mode and time below `target`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct DirectoryMove {
    pub source: String,
    pub target: String,
    /// The indexes of the tasks of each removal and of its creation, in the path order of the removals.
    pub pairs: Vec<(usize, usize)>,
}

struct Matcher<'a> {
    tasks: &'a [PlannedTask],
    /// The unmatched creations.
    creations: HashMap<&'a str, usize>,
    /// The paths of some creations, by name and key.
    candidates: HashMap<(&'a str, NonZeroU64), Vec<&'a str>>,
    moves: Vec<DirectoryMove>,
}

/// Returns the outermost moves among `tasks`, which are in path order. No target lies within a source.
pub(crate) fn find_directory_moves(tasks: &[PlannedTask]) -> Vec<DirectoryMove> {
    let removals = Vec::from_iter((0..tasks.len()).filter(|index| tasks[*index].size.is_none()));
    let keys = HashSet::<_>::from_iter(removals.iter().filter_map(|index| tasks[*index].move_key));
    let mut matcher = Matcher {
        tasks,
        creations: HashMap::new(),
        candidates: HashMap::new(),
        moves: Vec::new(),
    };
    for (index, task) in tasks
        .iter()
        .enumerate()
        .filter(|(_, task)| task.size.is_some())
    {
        if let Some(key) = task.move_key.filter(|key| keys.contains(key)) {
            matcher.creations.insert(&task.path, index);
            let paths = matcher
                .candidates
                .entry((task.path.get_name(), key))
                .or_default();
            paths.extend((paths.len() < MAX_CANDIDATE_COUNT).then_some(task.path.as_str()));
        }
    }
    if !matcher.creations.is_empty() {
        matcher.match_children(&removals, 0);
    }
    let sources = HashSet::<_>::from_iter(matcher.moves.iter().map(|found| found.source.clone()));
    (matcher.moves)
        .retain(|found| !list_ancestors(&found.target).any(|path| sources.contains(path)));
    matcher.moves
}

/// Splits `items`, whose ascending paths share their first `prefix_length` bytes, by the subdirectory that follows those.
/// It leaves out the files.
pub(crate) fn iter_subdirectories<'a, T>(
    items: &'a [T],
    prefix_length: usize,
    get_path: impl Fn(&'a T) -> &'a str + Copy,
) -> impl Iterator<Item = (&'a str, &'a [T])> {
    let get_directory = move |item| {
        let path = get_path(item);
        path[prefix_length..]
            .find('/')
            .map(|length| &path[..prefix_length + length])
    };
    let mut rest = items;
    std::iter::from_fn(move || {
        rest = &rest[rest.iter().position(|item| get_directory(item).is_some())?..];
        let directory = get_directory(&rest[0])?;
        let length = rest
            .iter()
            .take_while(|item| get_directory(item) == Some(directory))
            .count();
        Some((directory, rest.split_off(..length)?))
    })
}

impl<'a> Matcher<'a> {
    fn match_children(&mut self, removals: &[usize], prefix_length: usize) {
        let tasks = self.tasks;
        for (source, removals) in
            iter_subdirectories(removals, prefix_length, |index| tasks[*index].path.as_str())
        {
            match self.match_directory(source, removals) {
                Some(found) => {
                    for (_, creation) in &found.pairs {
                        self.creations.remove(tasks[*creation].path.as_str());
                    }
                    self.moves.push(found);
                }
                None => self.match_children(removals, source.len() + 1),
            }
        }
    }

    fn match_directory(&self, source: &str, removals: &[usize]) -> Option<DirectoryMove> {
        let list_candidates = |index: &usize| {
            let task = &self.tasks[*index];
            let paths = task
                .move_key
                .and_then(|key| self.candidates.get(&(split_path(&task.path).1, key)));
            (
                &task.path[source.len()..],
                paths.map_or(&[][..], Vec::as_slice),
            )
        };
        // Empty and template files have many candidates.
        let (suffix, paths) = (removals
            .iter()
            .take(MAX_CANDIDATE_COUNT)
            .map(list_candidates))
        .min_by_key(|(_, paths)| paths.len())?;
        let mut path = String::new();
        paths
            .iter()
            .filter_map(|path| path.strip_suffix(suffix))
            .find_map(|target| {
                let pair_removal = |&removal: &usize| {
                    let task = &self.tasks[removal];
                    path.replace_range(.., target);
                    path.push_str(&task.path[source.len()..]);
                    let creation = *self.creations.get(path.as_str())?;
                    (self.tasks[creation].move_key == task.move_key).then_some((removal, creation))
                };
                let pairs = removals.iter().map(pair_removal).collect::<Option<_>>()?;
                Some(DirectoryMove {
                    source: source.to_owned(),
                    target: target.to_owned(),
                    pairs,
                })
            })
    }
}
