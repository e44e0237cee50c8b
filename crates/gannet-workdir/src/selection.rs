//! Which files' content this device holds.

use std::collections::{BTreeSet, HashMap, HashSet};

use gannet_core::BlockId;
use gannet_local::{FileEntry, Tree};
use gannet_model::{ContentRef, FileSet, TreePath};
use gannet_platform::vfs as fs;
use ignore::{
    Match,
    gitignore::{Gitignore, GitignoreBuilder},
};
use serde::{Deserialize, Serialize};

use super::{FileState, Workdir, WorkdirError, ignore::is_ignore_file, space::SelectedFile};
use crate::{FileManager, ManageFiles, Result};

pub(super) const SELECTION_EXTENSION: &str = "selection";
/// The most rules in a selection.
const MAX_SELECTION_RULES: usize = 10_000;
/// The longest pattern.
const MAX_PATTERN_BYTES: usize = 8192;
/// The most demands that each consumer of the change feed examines in every pass. A further one costs it a full pass.
const MAX_EXAMINED_DEMAND_COUNT: usize = 64;

/// An ordered list of gitignore patterns, of which the last one that matches a file decides.
#[derive(Clone, Debug)]
pub struct Selection {
    stored: StoredSelection,
    matcher: Gitignore,
}

/// One `pin` or `unpin`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SelectionRule {
    /// A gitignore pattern, relative to the repository's root.
    pub pattern: String,
    /// Whether matching files are selected.
    pub is_pinned: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum RuleKind {
    Pin { sets_pinned_only: bool },
    Unpin,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct StoredSelection {
    /// Whether files in blocks that match no rule are left out.
    is_pinned_only: bool,
    /// Whether a checked-out file needs no blocks.
    is_compact: bool,
    rules: Vec<SelectionRule>,
    /// The files that the user has asked for and that have not been checked out since.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    demanded_paths: BTreeSet<String>,
    /// The number of demands that an `unpin` has ended, which may change no rule.
    #[serde(default)]
    ended_demand_count: usize,
}

impl Selection {
    /// Returns the pattern that matches exactly the file or directory at `path`.
    pub fn format_pattern(path: &gannet_model::TreePath) -> String {
        let mut pattern = String::from("/");
        for character in path.chars() {
            pattern.extend("\\*?[]{}".contains(character).then_some('\\'));
            pattern.push(character);
        }
        match pattern.strip_suffix(' ') {
            Some(start) => format!("{start}\\ "),
            None => pattern,
        }
    }

    /// Returns the rules, oldest first.
    pub fn get_rules(&self) -> &[SelectionRule] {
        &self.stored.rules
    }

    /// Returns whether only pinned files and those with inline content are selected.
    pub fn is_pinned_only(&self) -> bool {
        self.stored.is_pinned_only
    }

    /// Returns whether the blocks of a file that is checked out are not fetched again.
    pub fn is_compact(&self) -> bool {
        self.stored.is_compact
    }

    /// Returns whether every file is selected because there is no rule.
    pub fn is_everything(&self) -> bool {
        self.stored.rules.is_empty() && !self.stored.is_pinned_only
    }

    /// Returns whether the user has asked for `path`, which is then selected whatever the rules say, and fetched first.
    pub fn is_demanded(&self, path: &str) -> bool {
        self.stored.demanded_paths.contains(path)
    }

    /// Returns whether the rules select `entry`. A conflict copy follows the path that it is a copy of.
    ///
    /// An ignore file is always selected: without it, the next commit would publish what it excludes.
    pub fn contains(&self, entry: &FileEntry) -> bool {
        if is_ignore_file(&entry.path) || self.is_demanded(&entry.path) {
            return true;
        }
        let (path, rules) = (&entry.base.source_path, &self.stored.rules);
        // Pinning one part of a file set pins them all.
        let parts = FileSet::find(path)
            .filter(|_| !rules.is_empty())
            .map(|set| set.list_paths());
        (parts.iter().flatten())
            .filter_map(|part| find_last_rule(&self.matcher, part))
            .filter(|index| rules[*index].is_pinned)
            .chain(find_last_rule(&self.matcher, path))
            .max()
            .map(|index| rules[index].is_pinned)
            .unwrap_or(is_inline(entry) || !self.stored.is_pinned_only)
    }

    /// Returns whether the last rule that matches `path` pins it, or `None` if none matches.
    pub fn apply_rules(&self, path: &str) -> Option<bool> {
        find_last_rule(&self.matcher, path).map(|index| self.stored.rules[index].is_pinned)
    }

    /// Returns the outermost directory of `new_path` that stands for an unpinned one of `old_path`, with the same path below it.
    fn find_renamed_directory(&self, mut old_path: &str, mut new_path: &str) -> Option<TreePath> {
        let mut directory = None;
        (self.apply_rules(old_path) == Some(false)).then_some(())?;
        while let Some(((old_parent, old_name), (new_parent, new_name))) = old_path.rsplit_once('/').zip(new_path.rsplit_once('/'))
            && old_name == new_name
            // No file has this name, so only a rule for a directory matches.
            && self.apply_rules(&format!("{old_parent}/\u{1}")) == Some(false)
        {
            (old_path, new_path, directory) = (old_parent, new_parent, Some(new_parent));
        }
        TreePath::new(directory?).ok()
    }

    /// Returns a selection whose one rule pins `pattern`.
    pub fn from_pattern(pattern: &str) -> Result<Self> {
        Self::compile(StoredSelection {
            rules: vec![SelectionRule {
                pattern: pattern.into(),
                is_pinned: true,
            }],
            ..StoredSelection::default()
        })
    }

    pub(super) fn compute_digest(&self) -> [u8; 32] {
        let encoding =
            serde_json::to_vec(&self.stored).expect("strings and flags always serialize");
        blake3::hash(&encoding).into()
    }

    /// Returns a digest whose change has a consumer of the change feed examine everything, and the paths that it
    /// examines in each pass. So opening one more file costs nothing for the others.
    pub(super) fn compute_feed_inputs(&self) -> ([u8; 32], Vec<TreePath>) {
        if self.stored.demanded_paths.len() > MAX_EXAMINED_DEMAND_COUNT {
            return (self.compute_digest(), Vec::new());
        }
        let mut remainder = self.clone();
        let paths = std::mem::take(&mut remainder.stored.demanded_paths).into_iter();
        (
            remainder.compute_digest(),
            paths.flat_map(TreePath::new).collect(),
        )
    }

    fn compile(stored: StoredSelection) -> Result<Self> {
        let matcher = compile_patterns(stored.rules.iter().map(|rule| rule.pattern.as_str()))?;
        Ok(Self { stored, matcher })
    }
}

impl FileManager<'_> {
    /// Returns which files' content this device holds. At first that is all of it.
    pub fn get_selection(&self) -> Result<Selection> {
        Selection::compile(self.repository.read_json(SELECTION_EXTENSION)?)
    }

    /// Like [`Selection::contains`], with the parts that the set of `entry` really has. The last rule
    /// that matches one of them decides for all.
    pub fn is_selected_by_rules(&self, selection: &Selection, entry: &FileEntry) -> Result<bool> {
        let (path, rules) = (&entry.base.source_path, selection.get_rules());
        let is_decided = selection.is_everything() || selection.is_demanded(&entry.path);
        let Some(set) = FileSet::find(path).filter(|_| !is_decided) else {
            return Ok(selection.contains(entry));
        };
        let parts = self.repository.get_tree()?.list_set_parts(&set)?;
        let mut parts = parts.iter().chain([entry]);
        let rule_indexes = (parts.clone())
            .filter_map(|part| find_last_rule(&selection.matcher, &part.base.source_path));
        Ok(match rule_indexes.max() {
            Some(index) => rules[index].is_pinned,
            None => !selection.is_pinned_only() || parts.all(is_inline),
        })
    }

    /// Selects the files that match `pattern`, for the next sync to fetch. If this is the first
    /// rule, then from now on only pinned content is fetched, unless the matching files are here already.
    pub fn pin(&self, pattern: &str) -> Result<Selection> {
        let sets_pinned_only = self.get_selection()?.get_rules().is_empty()
            && (self.repository.get_config()?.defers_content
                || !self.has_matching_files(pattern)?);
        self.add_selection_rules(&[pattern.to_owned()], RuleKind::Pin { sets_pinned_only })
    }

    /// Returns whether some file matches `pattern`, and the content of every such file is here.
    fn has_matching_files(&self, pattern: &str) -> Result<bool> {
        let workdir = Workdir::open_configured(self.repository)?;
        let states = self.get_file_states(&self.list_matching_files(pattern)?, workdir.as_ref())?;
        Ok(!states.is_empty() && states.iter().all(|state| *state == FileState::Complete))
    }

    /// Stops fetching the files that match `pattern`. Those that are already here stay, and are
    /// kept up to date, until they are evicted.
    pub fn unpin(&self, pattern: &str) -> Result<Selection> {
        let mut patterns = vec![pattern.to_owned()];
        for path in self.list_other_parts(&Selection::from_pattern(pattern)?)? {
            let escape = |character| {
                "\\*?[]{} "
                    .contains(character)
                    .then_some('\\')
                    .into_iter()
                    .chain([character])
            };
            patterns.push(format!(
                "/{}",
                String::from_iter(path.chars().flat_map(escape))
            ));
        }
        self.add_selection_rules(&patterns, RuleKind::Unpin)
    }

    /// Stops fetching the files below `directories` in one step, and ends a deferral of all other content.
    pub fn unpin_directories(&self, directories: &[TreePath]) -> Result<Selection> {
        let patterns = (directories.iter()).map(|path| Selection::format_pattern(path) + "/");
        self.add_selection_rules(&Vec::from_iter(patterns), RuleKind::Unpin)
    }

    /// Unpins each new directory that is an unpinned one under another name, as the `selected` files show that are
    /// not among the `wanted` roots yet. Returns whether there was one.
    pub(super) fn follow_unpinned_directories(
        &self,
        tree: &Tree,
        selection: &Selection,
        selected: &[SelectedFile],
        wanted: &HashSet<BlockId>,
    ) -> Result<bool> {
        let (id, device) = (self.repository.get_id(), self.repository.get_device());
        let Some(root_path) = (self.repository.get_config()?.working_directory)
            .filter(|_| selection.get_rules().iter().any(|rule| !rule.is_pinned))
        else {
            return Ok(false);
        };
        let files = Vec::from_iter(selected.iter().filter(|file| {
            !wanted.contains(&file.content.root)
                && selection.apply_rules(&file.path).is_none()
                && !selection.is_demanded(&file.path)
        }));
        let roots = Vec::from_iter(files.iter().map(|file| file.content.root));
        let (mut moved, mut positions) = (HashMap::new(), Vec::new());
        for (file, position) in files
            .iter()
            .zip(device.get_store()?.find_roots(&id, &roots)?)
        {
            if let Some(position) = position.filter(|position| *position < file.position) {
                moved.insert(file.content.root, &file.path);
                positions.push(position);
            }
        }
        let mut renames = Vec::new();
        self.repository
            .for_each_content_at(positions, |old_path, content, _| {
                renames.extend(
                    moved
                        .get(&content.root)
                        .map(|new_path| (old_path.clone(), *new_path)),
                );
            })?;
        let mut patterns = BTreeSet::new();
        for (old_path, new_path) in renames {
            if let Some(directory) = selection.find_renamed_directory(&old_path, new_path)
                && tree.get_file(&old_path)?.is_none()
                && fs::symlink_metadata(root_path.join(directory.as_str())).is_err()
            {
                patterns.insert(Selection::format_pattern(&directory) + "/");
            }
        }
        if patterns.is_empty() || selection.get_rules().len() + patterns.len() > MAX_SELECTION_RULES
        {
            return Ok(false);
        }
        self.store_selection_rules(&Vec::from_iter(patterns), RuleKind::Unpin)?;
        Ok(true)
    }

    /// Returns the files that match `pattern`, and the other parts of their sets.
    pub fn list_matching_files(&self, pattern: &str) -> Result<Vec<FileEntry>> {
        let matcher = Selection::from_pattern(pattern)?;
        let other_parts = self.list_other_parts(&matcher)?;
        let mut files = self.repository.get_tree()?.list_files(None)?;
        files.retain(|file| {
            matcher.apply_rules(&file.path).is_some() || other_parts.contains(&file.path)
        });
        Ok(files)
    }

    /// Selects `paths` and has them fetched in class 1, until they are checked out. If all content was
    /// deferred, then from now on only these and pinned files are fetched.
    pub fn demand_files(&self, paths: &[TreePath]) -> Result<()> {
        let defers_content = self.repository.get_config()?.defers_content;
        self.repository
            .update_json(SELECTION_EXTENSION, |stored: &mut StoredSelection| {
                stored.is_pinned_only |= defers_content;
                (stored.demanded_paths).extend(paths.iter().map(ToString::to_string));
                Ok(())
            })?;
        match defers_content {
            true => self.set_content_deferred(false),
            false => self.update_wants(),
        }
    }

    /// Forgets the demands for the files that are checked out, which stay selected, and for deleted ones.
    pub fn forget_met_demands(&self) -> Result<()> {
        let selection = self.get_selection()?;
        if selection.stored.demanded_paths.is_empty() {
            return Ok(());
        }
        let (tree, workdir) = (
            self.repository.get_tree()?,
            Workdir::open_configured(self.repository)?,
        );
        let mut met = BTreeSet::new();
        for path in &selection.stored.demanded_paths {
            let entry =
                TreePath::new(path.clone()).map_or(Ok(None), |path| tree.get_file(&path))?;
            let is_met = match (entry, &workdir) {
                (Some(entry), Some(workdir)) => workdir.has_file(&entry)?,
                (entry, _) => entry.is_none(),
            };
            met.extend(is_met.then_some(path));
        }
        if met.is_empty() {
            return Ok(());
        }
        Ok(self
            .repository
            .update_json(SELECTION_EXTENSION, |stored: &mut StoredSelection| {
                stored.demanded_paths.retain(|path| !met.contains(path));
                Ok(())
            })?)
    }

    /// Returns the files that `matcher` does not match, of each file set of which it matches a part.
    pub(super) fn list_other_parts(&self, matcher: &Selection) -> Result<BTreeSet<TreePath>> {
        let (tree, mut parts) = (self.repository.get_tree()?, BTreeSet::new());
        for entry in tree.iter_files(None)? {
            let path = entry?.path;
            let Some(set) = FileSet::find(&path).filter(|_| matcher.apply_rules(&path).is_some())
            else {
                continue;
            };
            let mut existing = Vec::new();
            for part in set.list_paths() {
                existing.extend(tree.get_file(&part)?.map(|_| part));
            }
            if existing.iter().any(|part| set.is_main(part)) {
                parts.extend(
                    existing
                        .into_iter()
                        .filter(|part| matcher.apply_rules(part).is_none()),
                );
            }
        }
        Ok(parts)
    }

    /// Sets whether files that are checked out may go without their blocks. See [`LocalRepository::compact`].
    pub fn set_compact(&self, is_compact: bool) -> Result<()> {
        Ok(self
            .repository
            .update_json(SELECTION_EXTENSION, |stored: &mut StoredSelection| {
                stored.is_compact = is_compact;
                Ok(())
            })?)
    }

    fn add_selection_rules(&self, patterns: &[String], kind: RuleKind) -> Result<Selection> {
        let selection = self.store_selection_rules(patterns, kind)?;
        self.set_content_deferred(false).map(|()| selection)
    }

    fn store_selection_rules(&self, patterns: &[String], kind: RuleKind) -> Result<Selection> {
        self.repository
            .try_update_json(SELECTION_EXTENSION, |stored: &mut StoredSelection| {
                let is_pinned = kind != RuleKind::Unpin;
                stored.is_pinned_only |= kind
                    == RuleKind::Pin {
                        sets_pinned_only: true,
                    };
                let matcher = compile_patterns(patterns.iter().map(String::as_str))?;
                let is_unpinned =
                    |path: &String| !is_pinned && find_last_rule(&matcher, path).is_some();
                stored.ended_demand_count +=
                    stored.demanded_paths.extract_if(.., is_unpinned).count();
                stored
                    .rules
                    .retain(|rule| !patterns.contains(&rule.pattern));
                stored
                    .rules
                    .extend(patterns.iter().map(|pattern| SelectionRule {
                        pattern: pattern.clone(),
                        is_pinned,
                    }));
                Selection::compile(stored.clone())
            })
    }
}

impl Workdir {
    /// Returns whether `entry` belongs in the directory: the rules select it, or a version of it is there.
    pub fn is_selected(&self, selection: &Selection, entry: &FileEntry) -> Result<bool> {
        Ok(
            (self.repository.manage_files()).is_selected_by_rules(selection, entry)?
                || self.state.get_record(&entry.path)?.is_some()
                || entry.is_conflict() && self.state.get_record(&entry.base.source_path)?.is_some()
                || self.has_recorded_part(&entry.base.source_path)?,
        )
    }

    /// Like [`Self::is_selected`] after a checkout of `tree`, which may write the file that `entry` is a conflict copy of.
    pub(super) fn is_selected_after_checkout(
        &self,
        tree: &Tree,
        selection: &Selection,
        entry: &FileEntry,
    ) -> Result<bool> {
        let is_selected = self.is_selected(selection, entry)?;
        if is_selected || !entry.is_conflict() {
            return Ok(is_selected);
        }
        (tree.get_file(&entry.base.source_path)?)
            .map_or(Ok(false), |source| self.is_selected(selection, &source))
    }

    /// Returns whether `path` belongs to a file set that is checked out, which needs each of its parts.
    fn has_recorded_part(&self, path: &str) -> Result<bool> {
        let Some(set) = FileSet::find(path) else {
            return Ok(false);
        };
        let paths = set.list_paths();
        let records = self.state.get_records(paths.iter().map(TreePath::as_str))?;
        let mut recorded = (paths.iter().zip(records))
            .filter_map(|(path, record)| record.map(|_| path))
            .peekable();
        Ok(recorded.peek().is_some()
            && (recorded.any(|path| set.is_main(path))
                || !self.repository.get_tree()?.list_set_parts(&set)?.is_empty()))
    }
}

fn is_inline(entry: &FileEntry) -> bool {
    matches!(entry.content, ContentRef::Inline { .. })
        && entry.size <= gannet_model::MAX_INLINE_BYTES as u64
}

/// Returns a matcher for [`find_last_rule`].
pub(super) fn compile_patterns<'a>(patterns: impl Iterator<Item = &'a str>) -> Result<Gitignore> {
    let reject = |pattern: &str, reason: String| WorkdirError::InvalidPattern {
        pattern: pattern.chars().take(200).collect(),
        reason,
    };
    let mut builder = GitignoreBuilder::new(".");
    for (index, pattern) in patterns.enumerate() {
        let reason = match pattern {
            _ if index == MAX_SELECTION_RULES => {
                format!("a repository has at most {MAX_SELECTION_RULES} such rules")
            }
            _ if pattern.len() > MAX_PATTERN_BYTES => {
                format!("it is longer than {MAX_PATTERN_BYTES} bytes")
            }
            _ if pattern.trim().is_empty() => "it is empty".into(),
            _ if pattern.starts_with(['!', '#']) => {
                "escape a leading `!` or `#` with a backslash".into()
            }
            // A glob's origin is the only way to learn which rule matched.
            _ => {
                match builder.add_line(Some(index.to_string().into()), &normalize_pattern(pattern))
                {
                    Ok(_) => continue,
                    Err(error) => error.to_string(),
                }
            }
        };
        return Err(reject(pattern, reason));
    }
    builder
        .build()
        .map_err(|error| reject("", error.to_string()))
}

/// Returns the index of the last rule that matches `path` or one of its directories.
pub(super) fn find_last_rule(matcher: &Gitignore, path: &str) -> Option<usize> {
    super::filesystem::list_ancestors(path)
        .filter_map(
            |ancestor| match matcher.matched(ancestor, ancestor.len() < path.len()) {
                Match::Ignore(glob) => glob.from()?.to_str()?.parse().ok(),
                _ => None,
            },
        )
        .max()
}

/// Accepts the spellings that a shell's completion produces.
fn normalize_pattern(pattern: &str) -> String {
    match pattern.strip_prefix("./") {
        _ if matches!(pattern, "." | "./" | "/") => "*".into(),
        Some(rest) => format!("/{rest}"),
        None => pattern.into(),
    }
}
