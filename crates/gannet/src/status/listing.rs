//! One directory as a file manager shows it.

use std::collections::{BTreeMap, HashMap, HashSet};

use serde::Serialize;

use super::{FileLocation, ProblemKind};
use crate::{
    FileEntry, Repository, Result, Tree, TreePath,
    workdir::{FileState, Scope, Workdir},
};

/// Selects the entries of [`Repository::list_directory`].
#[derive(Clone, Debug, Default)]
pub struct ListingOptions {
    /// The directory, or `None` for the root.
    pub directory: Option<TreePath>,
    /// Unless it is empty, the files at any depth whose path contains each of its words, without regard to
    /// case or accents, are listed instead.
    pub search: String,
    /// The number of entries to skip.
    pub offset: usize,
    /// The most entries.
    pub limit: usize,
}

/// A range of a directory's entries: subdirectories, then files, each in the order of [`to_sort_key`].
#[derive(Clone, Debug, Serialize)]
pub struct Listing {
    /// The number of entries before `offset` and `limit` apply.
    pub entry_count: usize,
    /// The subdirectories.
    pub directories: Vec<ListedDirectory>,
    /// The files.
    pub files: Vec<ListedFile>,
}

/// A subdirectory in a [`Listing`].
#[derive(Clone, Debug, Default, Serialize)]
pub struct ListedDirectory {
    /// Its path from the root.
    pub path: String,
    /// The files below it, at any depth.
    pub file_count: u64,
    /// Their total size in bytes.
    pub size: u64,
    /// Those of them that this device does not keep.
    pub not_selected_count: u64,
}

/// A file in a [`Listing`].
#[derive(Clone, Debug, Serialize)]
pub struct ListedFile {
    /// Its path, author and holders.
    #[serde(flatten)]
    pub location: FileLocation,
    /// Whether this device has it.
    pub state: FileState,
    /// What keeps its current version out of the working directory, if it is selected.
    pub checkout_problem: Option<ProblemKind>,
    /// Whether the working file has an edit, or was deleted, since the version that the other fields describe.
    pub is_uncommitted: bool,
    /// Its modification time, in Unix seconds.
    pub modified: i64,
    /// Whether its name and size are those of a photograph with a [preview](Repository::read_preview).
    pub may_have_preview: bool,
}

/// A deleted file, or a directory with deleted files, that can be restored.
#[derive(Clone, Debug, Serialize)]
pub struct DeletedEntry {
    /// Its path from the root.
    pub path: String,
    /// Whether the deleted files are below `path`.
    pub is_directory: bool,
    /// The number of deleted files.
    pub file_count: u64,
    /// Whether no file is at or below `path` now.
    pub is_absent: bool,
}

/// The folded words of [`ListingOptions::search`].
struct Search(Vec<String>);

/// Returns a key that orders names without regard to case or accents, and the numbers in them by value.
pub fn to_sort_key(name: &str) -> String {
    let folded = fold_text(name);
    let (mut key, mut rest) = (String::with_capacity(folded.len() + 8), folded.as_str());
    while let Some(start) = rest.find(|character: char| character.is_ascii_digit()) {
        let end = start + rest[start..].bytes().take_while(u8::is_ascii_digit).count();
        let digits = rest[start..end].trim_start_matches('0');
        key.push_str(&rest[..start]);
        key.extend(['0', char::from(digits.len().min(127) as u8)]);
        key.push_str(digits);
        rest = &rest[end..];
    }
    key + rest
}

impl Repository {
    /// Returns the entries that `options` selects. `workdir` is `None` for a bare repository.
    pub fn list_directory(
        &self,
        workdir: Option<&Workdir>,
        options: &ListingOptions,
    ) -> Result<Listing> {
        let (tree, directory) = (self.get_tree()?, options.directory.as_ref());
        let (name_start, search) = (
            directory.map_or(0, |path| path.len() + 1),
            Search::new(&options.search),
        );
        let (mut totals, mut files) = (BTreeMap::<String, ListedDirectory>::new(), Vec::new());
        let selection = self.manage_files().get_selection()?;
        for entry in tree.iter_files(directory)? {
            let entry = entry?;
            let Some(name) = entry.path.get(name_start..) else {
                continue;
            };
            match name.find('/').filter(|_| search.is_empty()) {
                Some(length) => {
                    let total = totals
                        .entry(entry.path[..name_start + length].to_owned())
                        .or_default();
                    let is_selected = selection.is_everything()
                        || workdir.map_or_else(
                            || self.manage_files().is_selected_by_rules(&selection, &entry),
                            |workdir| workdir.is_selected(&selection, &entry),
                        )?;
                    total.file_count += 1;
                    total.size = total.size.saturating_add(entry.size);
                    total.not_selected_count += u64::from(!is_selected);
                }
                None if search.is_empty() || search.is_match(name) => {
                    files.push((to_sort_key(name), entry.path))
                }
                None => {}
            }
        }
        for path in tree.list_marked_directories(directory)? {
            if let Some(name) = path.get(name_start..).filter(|_| search.is_empty()) {
                totals
                    .entry(path[..name_start + name.find('/').unwrap_or(name.len())].to_owned())
                    .or_default();
            }
        }
        let entry_count = totals.len() + files.len();
        let file_offset = options.offset.saturating_sub(totals.len());
        let mut directories = Vec::from_iter(
            totals
                .into_iter()
                .map(|(path, total)| ListedDirectory { path, ..total }),
        );
        directories.sort_by_cached_key(|directory| to_sort_key(&directory.path));
        let directories = Vec::from_iter(
            directories
                .into_iter()
                .skip(options.offset)
                .take(options.limit),
        );
        let end = file_offset.saturating_add(options.limit);
        if end < files.len() {
            files.select_nth_unstable(end);
            files.truncate(end);
        }
        files.sort();
        let entries = (files
            .iter()
            .skip(file_offset)
            .take(options.limit - directories.len()))
        .filter_map(|(_, path)| tree.get_file(path).transpose())
        .collect::<Result<Vec<_>, _>>()?;
        let (states, mut locate_file) = (
            self.manage_files().get_file_states(&entries, workdir)?,
            self.create_locator(workdir)?,
        );
        let checkout_problems =
            self.find_checkout_problems(&tree, workdir, entries.iter().zip(&states))?;
        drop(tree);
        let mut uncommitted_paths = HashSet::new();
        if let Some(workdir) = workdir.filter(|_| !entries.is_empty()) {
            let scope = Scope::from_paths(entries.iter().map(|entry| entry.path.as_str()));
            let changes = workdir.list_changes(&scope)?.changes;
            uncommitted_paths.extend(changes.into_iter().map(|change| change.path));
        }
        let files = entries.into_iter().zip(states).map(|(entry, state)| {
            Ok(ListedFile {
                is_uncommitted: uncommitted_paths.contains(&entry.path),
                checkout_problem: checkout_problems.get(entry.path.as_str()).copied(),
                modified: entry.get_modification_time(),
                may_have_preview: gannet_core::may_have_preview(&entry.path, entry.size),
                location: locate_file(entry)?,
                state,
            })
        });
        Ok(Listing {
            entry_count,
            directories,
            files: files.collect::<Result<_>>()?,
        })
    }

    /// Returns what was deleted in the directory of `options` or matches its search, and the number
    /// of entries before `offset` and `limit` apply. The former name of a renamed file counts as deleted.
    pub fn list_deleted_entries(
        &self,
        options: &ListingOptions,
    ) -> Result<(Vec<DeletedEntry>, usize)> {
        let (tree, directory) = (self.get_tree()?, options.directory.as_ref());
        let name_start = directory.map_or(0, |path| path.len() + 1);
        let (search, mut counts) = (Search::new(&options.search), BTreeMap::<_, u64>::new());
        for deletion in tree.iter_deletions(directory)? {
            let (path, _) = deletion?;
            if let Some(name) = path.get(name_start..)
                && !path.is_directory_marker()
                && search.is_match(name)
            {
                let length = name.find('/').filter(|_| search.is_empty());
                let listed_path = path[..name_start + length.unwrap_or(name.len())].to_owned();
                *counts.entry((listed_path, length.is_some())).or_default() += 1;
            }
        }
        let mut entries = Vec::from_iter(counts.into_iter().map(
            |((path, is_directory), file_count)| DeletedEntry {
                path,
                is_directory,
                file_count,
                is_absent: false,
            },
        ));
        entries.sort_by_cached_key(|entry| (!entry.is_directory, to_sort_key(&entry.path)));
        let entry_count = entries.len();
        let mut entries =
            Vec::from_iter(entries.into_iter().skip(options.offset).take(options.limit));
        for entry in &mut entries {
            let path = TreePath::new_unchecked(entry.path.as_str());
            entry.is_absent = tree.iter_files(Some(&path))?.next().is_none();
        }
        Ok((entries, entry_count))
    }

    /// Returns [`ListedFile::checkout_problem`] of `files`, by path.
    fn find_checkout_problems<'a>(
        &self,
        tree: &Tree,
        workdir: Option<&Workdir>,
        files: impl Iterator<Item = (&'a FileEntry, &'a FileState)>,
    ) -> Result<HashMap<String, ProblemKind>> {
        let mut checkout_problems = HashMap::new();
        for (entry, state) in files.filter(|(_, state)| **state != FileState::NotSelected) {
            if !workdir.map_or(Ok(*state == FileState::Complete), |workdir| {
                workdir.has_file(entry)
            })? {
                checkout_problems.insert(entry.path.to_string(), ProblemKind::Outdated);
            }
        }
        if !checkout_problems.is_empty() {
            let pending = self.find_pending_files(tree, workdir)?;
            for (kind, file) in self.classify_pending_files(tree, &pending)? {
                checkout_problems
                    .entry(file.path)
                    .and_modify(|checkout_problem| *checkout_problem = kind);
            }
        }
        Ok(checkout_problems)
    }
}

impl Search {
    fn new(text: &str) -> Self {
        Self(text.split_whitespace().map(fold_text).collect())
    }

    fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn is_match(&self, name: &str) -> bool {
        let name = fold_text(name);
        self.0.iter().all(|word| name.contains(word))
    }
}

/// Returns `text` in lowercase and without accents, in whichever normal form it is. Latin letters and punctuation that
/// have no decomposition, such as `ø`, `ß` and `’`, become ASCII too.
fn fold_text(text: &str) -> String {
    use unicode_normalization::{UnicodeNormalization, char::is_combining_mark};
    if text.is_ascii() {
        return text.to_ascii_lowercase();
    }
    let mut folded = String::with_capacity(text.len());
    for character in text
        .nfkd()
        .filter(|character| !is_combining_mark(*character))
    {
        let is_latin_or_punctuation =
            matches!(character, '\u{c0}'..='\u{2ff}' | '\u{1e9e}' | '\u{2010}'..='\u{201f}');
        match deunicode::deunicode_char(character).filter(|_| is_latin_or_punctuation) {
            Some(ascii) => folded.push_str(&ascii.to_ascii_lowercase()),
            None => folded.extend(character.to_lowercase()),
        }
    }
    folded
}

#[cfg(test)]
mod tests {
    #[test]
    fn search_matches_letters_without_a_decomposition() {
        let name = "Røst/Łeba’s Straße – Ærø 鳥.csv";
        for words in ["rost", "RØST", "leba's", "strasse", "STRAẞE", "aero", "鳥"] {
            assert!(super::Search::new(words).is_match(name), "{words}");
        }
        assert!(!super::Search::new("niao").is_match(name));
    }

    #[test]
    fn names_sort_by_letter_and_numeric_value() {
        let names = ["2", "10", "a", "a0", "a2b", "A010", "Éider", "fulmar", "Z"];
        assert!(
            names
                .map(super::to_sort_key)
                .is_sorted_by(|left, right| left < right)
        );
    }
}
