//! The spelling of tracked paths, for a file system that lists names in another letter case or Unicode
//! normalization form than they were given.

use std::collections::{HashMap, HashSet};

use gannet_store::StoreError;
use unicode_normalization::UnicodeNormalization;

use super::{Workdir, filesystem::list_ancestors, state::DirectoryState};

/// Each tracked file and directory, by the key that all its spellings share.
pub(super) struct Spellings {
    paths: HashMap<String, String>,
    ignores_case: bool,
    ignores_normalization: bool,
}

impl Spellings {
    /// Returns `None` if the file system of `workdir` preserves the spelling of names.
    pub fn load(workdir: &Workdir) -> Result<Option<Self>, StoreError> {
        let ignores_case = !workdir.is_case_preserving();
        let ignores_normalization = workdir.get_semantics().may_normalize_names;
        if !ignores_case && !ignores_normalization {
            return Ok(None);
        }
        let mut spellings = Self {
            paths: HashMap::new(),
            ignores_case,
            ignores_normalization,
        };
        let mut add_path =
            |path: &str| list_ancestors(path).for_each(|path| _ = spellings.claim(path));
        workdir.state.for_each_stat("", |path, _| add_path(path))?;
        for path in workdir
            .state
            .list_directories("", DirectoryState::Present)?
        {
            add_path(&path);
        }
        Ok(Some(spellings))
    }

    /// Returns the tracked path that the file system lists as `listed_path`.
    pub fn get(&self, listed_path: &str) -> Option<&str> {
        self.paths
            .get(&self.compute_key(listed_path)?)
            .map(String::as_str)
    }

    /// Adds `path`, and returns false if it can have no other spelling, or is already known in another.
    pub fn claim(&mut self, path: &str) -> bool {
        (self.compute_key(path))
            .is_some_and(|key| self.paths.entry(key).or_insert_with(|| path.to_owned()) == path)
    }

    /// Returns whether `name`, which exists, may be among `listed_names` in another spelling. Otherwise
    /// it collides with a name in another letter case that the file system has preserved.
    pub fn may_be_listed(&self, name: &str, listed_names: &HashSet<String>) -> bool {
        self.ignores_case
            || listed_names
                .iter()
                .any(|listed| listed.nfc().eq(name.nfc()))
    }

    /// Returns `None` if `path` has only one spelling.
    fn compute_key(&self, path: &str) -> Option<String> {
        let key = match self.ignores_case {
            true => path.to_lowercase(),
            false if path.is_ascii() => return None,
            false => path.to_owned(),
        };
        Some(match self.ignores_normalization {
            true => key.nfc().collect(),
            false => key,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decomposed_name_is_the_tracked_path_and_another_letter_case_is_not() {
        let mut spellings = Spellings {
            paths: HashMap::new(),
            ignores_case: false,
            ignores_normalization: true,
        };
        let (composed, decomposed) = ("Caf\u{e9}", "Cafe\u{301}");
        assert!(spellings.claim(composed) && !spellings.claim(decomposed));
        assert_eq!(spellings.get(decomposed), Some(composed));
        assert_eq!(spellings.get(&decomposed.to_lowercase()), None);
        let listed_names = HashSet::from([decomposed.to_owned()]);
        assert!(spellings.may_be_listed(composed, &listed_names));
        assert!(!spellings.may_be_listed(&composed.to_lowercase(), &listed_names));
    }
}
