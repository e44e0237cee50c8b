//! `.gannetignore` files, `.gannetignore.local` files and the built-in rules, with git's syntax and precedence.

mod local_rules;
mod updates;

use std::{
    io::{self, Read},
    sync::{Arc, LazyLock},
};

use gannet_local::Tree;
use gannet_model::TreePath;
use gix_ignore::glob::{Pattern, pattern::Case, wildmatch};

use self::local_rules::LocalRules;
use super::{
    Workdir,
    filesystem::{Directory, is_absent, split_path},
};
use crate::ManageFiles;

/// The name of the file that lists what a commit leaves out of its directory and those below.
pub const IGNORE_FILE_NAME: &str = ".gannetignore";
/// The name of the file with further rules for its directory, which is neither committed nor checked out.
pub const LOCAL_IGNORE_FILE_NAME: &str = ".gannetignore.local";
/// The largest ignore file.
const MAX_IGNORE_FILE_BYTES: u64 = 1 << 20;
/// The largest local ignore file, which can hold several received ones.
const MAX_LOCAL_IGNORE_FILE_BYTES: u64 = 16 * MAX_IGNORE_FILE_BYTES;
/// The directories in which version control systems keep a checkout's state.
const VERSION_CONTROL_NAMES: [&str; 5] = [".git", ".hg", ".svn", ".jj", ".bzr"];

static BUILT_IN_RULES: LazyLock<Arc<DirectoryRules>> = LazyLock::new(|| {
    Arc::new(DirectoryRules {
        patterns: parse_patterns(include_str!("built_in.gannetignore").lines()),
        ..DirectoryRules::default()
    })
});

/// What the rules say about a path. Within a directory, the greater of its verdict and the path's own applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Verdict {
    Included,
    /// Only a local ignore file ignores it. That has no history, and the user may not know it, so the path is reported.
    Retained {
        /// Whether those rules match a directory, which is the path or one of its ancestors.
        is_directory_match: bool,
        /// The length of that file's directory path with its trailing separator.
        prefix_length: usize,
    },
    Ignored,
}

/// The rules that apply in one directory.
#[derive(Clone)]
pub(super) struct IgnoreRules {
    nearest: Option<Arc<DirectoryRules>>,
    case: Case,
}

/// The rules of one directory, linked to those of the nearest ancestor that has some.
#[derive(Default)]
struct DirectoryRules {
    /// Those of its ignore file.
    patterns: Vec<Pattern>,
    /// What `patterns` would be with each received version in its local ignore file, and with the user's own lines there.
    local_patterns: Vec<Vec<Pattern>>,
    /// The length of the directory's path with its trailing separator.
    prefix_length: usize,
    parent: Option<Arc<DirectoryRules>>,
}

/// Applies the user's rules, without the built-in ones, to paths that need not exist.
pub(super) struct MissingPathMatcher<'a> {
    workdir: &'a Workdir,
    /// The ancestors of the last path from the root down, with their rules, or `None` for an ignored one.
    ancestors: Vec<(String, Option<IgnoreRules>)>,
}

impl Verdict {
    pub fn is_ignored(self) -> bool {
        self != Self::Included
    }

    /// Returns the directory whose local ignore file alone ignores `path`, which has this verdict.
    pub fn get_retaining_directory(self, path: &str) -> Option<&str> {
        match self {
            Self::Retained { prefix_length, .. } => Some(&path[..prefix_length.saturating_sub(1)]),
            _ => None,
        }
    }

    /// Returns whether only received rules ignore a directory at or above the path.
    pub fn is_in_retained_directory(self) -> bool {
        matches!(self, Self::Retained { is_directory_match, .. } if is_directory_match)
    }
}

impl IgnoreRules {
    /// Returns the built-in rules, which any ignore file overrides.
    pub fn new(is_name_folding: bool) -> Self {
        Self {
            nearest: Some(BUILT_IN_RULES.clone()),
            case: if is_name_folding {
                Case::Fold
            } else {
                Case::Sensitive
            },
        }
    }

    /// Returns the rules of `directory`, which is at `path`, given that `self` are those of its parent.
    pub fn enter_directory(&self, directory: &Directory, path: &str) -> io::Result<Self> {
        let text = read_ignore_file(directory)?;
        Ok(self.extend(text, &read_local_rules(directory)?, path))
    }

    /// Returns whether the directory `path`, whose rules these are, has a local ignore file.
    pub fn has_local_rules(&self, path: &str) -> bool {
        self.nearest.as_ref().is_some_and(|rules| {
            !rules.local_patterns.is_empty() && rules.prefix_length == measure_prefix(path)
        })
    }

    /// Returns the verdict on `path`, relative to the root. The nearest file with a matching rule decides, by its
    /// last such rule. A path is also ignored if it would be with any received version in place of an ignore file.
    pub fn classify_path(&self, path: &str, is_directory: bool) -> Verdict {
        let mut verdict = None;
        // Set once only a received version, in which no rule matches, leaves the decision to an ancestor.
        let mut undecided_verdict = None;
        let ancestors =
            std::iter::successors(self.nearest.as_deref(), |rules| rules.parent.as_deref());
        for rules in ancestors {
            let relative_path = &path[rules.prefix_length..];
            let find_match = |patterns| self.find_match(patterns, relative_path, is_directory);
            let is_ignored = find_match(&rules.patterns);
            if is_ignored == Some(true) {
                return undecided_verdict.unwrap_or(Verdict::Ignored);
            }
            let retained = Verdict::Retained {
                is_directory_match: is_directory,
                prefix_length: rules.prefix_length,
            };
            let mut has_undecided_version = false;
            for patterns in &rules.local_patterns {
                match find_match(patterns) {
                    Some(true) => verdict = verdict.or(Some(retained)),
                    Some(false) => {}
                    None => has_undecided_version = true,
                }
            }
            match (is_ignored, has_undecided_version) {
                (None, _) => {}
                (_, true) => undecided_verdict = undecided_verdict.or(Some(retained)),
                (_, false) => break,
            }
        }
        verdict.unwrap_or(Verdict::Included)
    }

    pub fn is_ignored(&self, path: &str, is_directory: bool) -> bool {
        self.classify_path(path, is_directory).is_ignored()
    }

    /// Returns whether the last of `patterns` that matches `path` ignores it, if any matches.
    fn find_match(&self, patterns: &[Pattern], path: &str, is_directory: bool) -> Option<bool> {
        let name_index = path.rfind('/').map(|index| index + 1);
        let pattern = patterns.iter().rfind(|pattern| {
            pattern.matches_repo_relative_path(
                path.into(),
                name_index,
                Some(is_directory),
                self.case,
                wildmatch::Mode::NO_MATCH_SLASH_LITERAL,
            )
        });
        pattern.map(|pattern| !pattern.is_negative())
    }

    /// Returns the rules of `directory`, whose ignore file has `text`.
    fn extend(&self, text: Option<String>, local: &LocalRules, directory: &str) -> Self {
        if text.is_none() && *local == LocalRules::default() {
            return self.clone();
        }
        let (text, own_lines) = (
            text.unwrap_or_default(),
            local.own_lines.iter().map(String::as_str),
        );
        let received_patterns = local.sections.iter().map(|section| {
            parse_patterns(section.list_effective_rules(&text).chain(own_lines.clone()))
        });
        let own_patterns = (!local.own_lines.is_empty())
            .then(|| parse_patterns(text.lines().chain(own_lines.clone())));
        let rules = DirectoryRules {
            local_patterns: received_patterns.chain(own_patterns).collect(),
            patterns: parse_patterns(text.lines()),
            prefix_length: measure_prefix(directory),
            parent: self.nearest.clone(),
        };
        Self {
            nearest: Some(Arc::new(rules)),
            case: self.case,
        }
    }
}

impl Workdir {
    /// Returns the ignore file `path` as it is in `tree`.
    fn read_tree_rules(&self, tree: &Tree, path: &str) -> crate::Result<String> {
        let (entry, mut content) = (tree.get_file(&TreePath::new_unchecked(path))?, Vec::new());
        if let Some(entry) = entry.filter(|entry| entry.size <= MAX_IGNORE_FILE_BYTES) {
            (self.repository.manage_files()).write_content(&entry, &mut content)?;
        }
        Ok(decode_rules(&content))
    }
}

impl<'a> MissingPathMatcher<'a> {
    pub fn new(workdir: &'a Workdir) -> Self {
        Self {
            workdir,
            ancestors: Vec::new(),
        }
    }

    /// Returns whether `path` or one of its directories is ignored. Sorted paths are fastest.
    pub fn is_ignored(&mut self, path: &str, is_directory: bool) -> io::Result<bool> {
        let rules = self.load_rules(split_path(path).0, path.matches('/').count())?;
        Ok(rules.is_none_or(|rules| rules.is_ignored(path, is_directory)))
    }

    /// Returns whether one of the directories of `path` is ignored.
    pub fn has_ignored_directory(&mut self, path: &str) -> io::Result<bool> {
        Ok((self.load_rules(split_path(path).0, path.matches('/').count())?).is_none())
    }

    fn load_rules(&mut self, directory: &str, depth: usize) -> io::Result<Option<IgnoreRules>> {
        if let Some((path, rules)) = self.ancestors.get(depth)
            && path == directory
        {
            return Ok(rules.clone());
        }
        let inherited = match depth {
            0 => Some(IgnoreRules {
                nearest: None,
                ..IgnoreRules::new(self.workdir.is_name_folding())
            }),
            _ => (self.load_rules(split_path(directory).0, depth - 1)?)
                .filter(|rules| !rules.is_ignored(directory, true)),
        };
        let rules = (inherited.map(|rules| self.enter_directory(&rules, directory))).transpose()?;
        self.ancestors.truncate(depth);
        self.ancestors.push((directory.to_owned(), rules.clone()));
        Ok(rules)
    }

    /// Returns the rules of `path`. An ignore file that went missing along with a path still applies.
    fn enter_directory(&self, inherited: &IgnoreRules, path: &str) -> io::Result<IgnoreRules> {
        let (text, local) = match self.workdir.root.open_descendant(path) {
            Err(error) if is_absent(&error) => Default::default(),
            Err(error) => return Err(error),
            Ok(directory) => (read_ignore_file(&directory)?, read_local_rules(&directory)?),
        };
        let text = match text {
            None => self.read_committed_rules(path).map_err(io::Error::other)?,
            text => text,
        };
        Ok(inherited.extend(text, &local, path))
    }

    fn read_committed_rules(&self, directory: &str) -> crate::Result<Option<String>> {
        let (workdir, path) = (self.workdir, join_path(directory, IGNORE_FILE_NAME));
        if workdir.state.get_record(&path)?.is_none() {
            return Ok(None);
        }
        (workdir.read_tree_rules(&workdir.repository.get_tree()?, &path)).map(Some)
    }
}

fn parse_patterns<'a>(lines: impl Iterator<Item = &'a str>) -> Vec<Pattern> {
    let text = String::from_iter(lines.flat_map(|line| [line, "\n"]));
    let patterns = gix_ignore::parse(text.as_bytes(), false);
    patterns.map(|(pattern, ..)| pattern).collect()
}

/// Returns the length of `directory` with its trailing separator.
fn measure_prefix(directory: &str) -> usize {
    directory.len() + usize::from(!directory.is_empty())
}

pub(super) fn join_path(directory: &str, name: &str) -> String {
    match directory {
        "" => name.to_owned(),
        _ => format!("{directory}/{name}"),
    }
}

/// Returns whether `path` is, or is inside, the state of a version control checkout. That state is
/// valid only as a whole and names programs to run, so it is neither committed nor checked out.
pub(super) fn is_version_control_path(path: &str) -> bool {
    (path.starts_with('.') || path.contains("/."))
        && path.split('/').any(|name| {
            (VERSION_CONTROL_NAMES.iter()).any(|reserved| name.eq_ignore_ascii_case(reserved))
        })
}

/// Returns whether `name` is that of a local ignore file, or of its temporary file, in any letter case.
pub(super) fn is_local_ignore_name(name: &[u8]) -> bool {
    (name.split_at_checked(LOCAL_IGNORE_FILE_NAME.len())).is_some_and(|(start, suffix)| {
        start.eq_ignore_ascii_case(LOCAL_IGNORE_FILE_NAME.as_bytes())
            && matches!(suffix, b"" | b"~")
    })
}

/// Returns whether `path` is neither committed nor checked out. Release 0.4.0 commits local ignore files.
pub(super) fn is_unsynced_path(path: &str) -> bool {
    is_version_control_path(path)
        || (path.starts_with('.') || path.contains("/."))
            && (path.split('/')).any(|name| is_local_ignore_name(name.as_bytes()))
}

/// Returns whether `path` is an ignore file or a local one. Release 0.4.0 may have tracked the latter.
pub(super) fn has_ignore_rules(path: &TreePath) -> bool {
    is_ignore_file(path) || is_local_ignore_name(path.get_name().as_bytes())
}

pub(super) fn is_ignore_file(path: &TreePath) -> bool {
    path.get_name() == IGNORE_FILE_NAME
}

fn read_ignore_file(directory: &Directory) -> io::Result<Option<String>> {
    read_rule_text(directory, IGNORE_FILE_NAME, MAX_IGNORE_FILE_BYTES)
}

fn read_local_rules(directory: &Directory) -> io::Result<LocalRules> {
    let text = read_rule_text(
        directory,
        LOCAL_IGNORE_FILE_NAME,
        MAX_LOCAL_IGNORE_FILE_BYTES,
    )?;
    Ok(LocalRules::parse(&text.unwrap_or_default()))
}

/// The error names the file.
fn read_rule_text(directory: &Directory, name: &str, max_bytes: u64) -> io::Result<Option<String>> {
    let mut bytes = Vec::new();
    let length = (directory.open_file(name))
        .and_then(|(file, _)| file.take(max_bytes + 1).read_to_end(&mut bytes));
    match length {
        Err(error) if is_absent(&error) => Ok(None),
        Err(error) => Err(io::Error::new(error.kind(), format!("{name}: {error}"))),
        Ok(length) if length as u64 <= max_bytes => Ok(Some(decode_rules(&bytes))),
        Ok(_) => Err(io::Error::other(format!(
            "{name}: it is larger than {max_bytes} bytes"
        ))),
    }
}

/// Returns the text of the ignore file `content`, in which a line feed ends each line.
fn decode_rules(content: &[u8]) -> String {
    let text = decode_text(content);
    // Elsewhere a carriage return is part of a rule, as in the common `Icon[\r]`.
    match text.contains('\n') {
        true => text,
        false => text.replace('\r', "\n"),
    }
}

/// Decodes UTF-8, or the encoding that a byte order mark names.
fn decode_text(bytes: &[u8]) -> String {
    let decode_utf16 = |bytes: &[u8], decode_unit: fn([u8; 2]) -> u16| {
        let units: Vec<_> = bytes
            .as_chunks()
            .0
            .iter()
            .copied()
            .map(decode_unit)
            .collect();
        String::from_utf16_lossy(&units)
    };
    match bytes {
        [0xff, 0xfe, text @ ..] => decode_utf16(text, u16::from_le_bytes),
        [0xfe, 0xff, text @ ..] => decode_utf16(text, u16::from_be_bytes),
        [0xef, 0xbb, 0xbf, text @ ..] | text => String::from_utf8_lossy(text).into_owned(),
    }
}
