//! The class in which each file is transferred, and the rules with which a user changes it.

use std::collections::{HashMap, HashSet};

use gannet_core::{BlockId, TransferClass, TransferMark};
use gannet_local::FileEntry;
use gannet_model::{
    ContentRef, FileSet,
    content_tags::{ContentTag, TagList},
};
use ignore::gitignore::Gitignore;
use serde::{Deserialize, Serialize};

use super::selection::{Selection, compile_patterns, find_last_rule};
use crate::{FileManager, Result};

pub(super) const PRIORITIES_EXTENSION: &str = "priorities";

/// An ordered list of gitignore patterns, of which the last one that matches a file gives its mark.
#[derive(Clone, Debug)]
pub struct Priorities {
    rules: Vec<PriorityRule>,
    matcher: Gitignore,
}

/// One `gannet priority`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PriorityRule {
    /// A gitignore pattern, relative to the repository's root.
    pub pattern: String,
    /// The mark of the files that match.
    #[serde(with = "StoredMark")]
    pub priority: TransferMark,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "TransferMark", rename_all = "snake_case")]
enum StoredMark {
    First,
    Normal,
    Last,
    Hold,
}

/// The versions that current members have asked for.
#[derive(Clone, Debug)]
pub struct ContentRequests(HashSet<ContentTag>);

impl ContentRequests {
    /// Returns whether `content` is one of them.
    pub fn contains(&self, content: &ContentRef) -> bool {
        !self.0.is_empty()
            && (TagList::REQUESTS.compute_tag(content)).is_some_and(|tag| self.0.contains(&tag))
    }
}

impl Priorities {
    /// Returns the rules, oldest first.
    pub fn get_rules(&self) -> &[PriorityRule] {
        &self.rules
    }

    /// Returns the mark of `path`. The last rule that matches any part of a file set decides for all parts.
    pub fn get_mark(&self, path: &str) -> TransferMark {
        if self.rules.is_empty() {
            return TransferMark::Normal;
        }
        let parts = FileSet::find(path).map_or_else(Vec::new, |set| set.list_paths());
        let paths = parts.iter().map(|part| part.as_str()).chain([path]);
        let indexes = paths.filter_map(|path| find_last_rule(&self.matcher, path));
        (indexes.max()).map_or(TransferMark::Normal, |index| self.rules[index].priority)
    }

    /// Returns the class in which this device fetches `entry`. A conflict copy follows the path that it is a copy of.
    pub fn classify_download(&self, entry: &FileEntry, selection: &Selection) -> TransferClass {
        let path = &entry.base.source_path;
        let mark = match selection.is_demanded(&entry.path) {
            true => TransferMark::First,
            false => self.get_mark(path),
        };
        TransferClass::classify_file(path, entry.size, mark, false)
    }

    /// Returns the class in which this device sends `entry`, or `None` if it is on hold.
    pub fn classify_upload(&self, entry: &FileEntry, is_requested: bool) -> Option<TransferClass> {
        let path = &entry.base.source_path;
        let mark = self.get_mark(path);
        (mark != TransferMark::Hold)
            .then(|| TransferClass::classify_file(path, entry.size, mark, is_requested))
    }

    /// Returns whether a rule puts files on hold.
    pub fn has_hold(&self) -> bool {
        (self.rules.iter()).any(|rule| rule.priority == TransferMark::Hold)
    }

    fn compile(rules: Vec<PriorityRule>) -> Result<Self> {
        let matcher = compile_patterns(rules.iter().map(|rule| rule.pattern.as_str()))?;
        Ok(Self { rules, matcher })
    }
}

impl FileManager<'_> {
    /// Returns the rules that order this device's transfers. At first there are none.
    pub fn get_priorities(&self) -> Result<Priorities> {
        Priorities::compile(self.repository.read_json(PRIORITIES_EXTENSION)?)
    }

    /// Gives the files that match `pattern` the mark `priority`, in the uploads and downloads of this device.
    pub fn set_priority(&self, pattern: &str, priority: TransferMark) -> Result<Priorities> {
        let priorities = self.repository.try_update_json(
            PRIORITIES_EXTENSION,
            |rules: &mut Vec<PriorityRule>| {
                rules.retain(|rule| rule.pattern != pattern);
                let pattern = pattern.to_owned();
                rules.push(PriorityRule { pattern, priority });
                Priorities::compile(rules.clone())?;
                // `normal` only makes an exception to an earlier rule.
                let is_normal = |rule: &&PriorityRule| rule.priority == TransferMark::Normal;
                rules.drain(..rules.iter().take_while(is_normal).count());
                Priorities::compile(rules.clone())
            },
        )?;
        self.update_wants().map(|()| priorities)
    }

    /// Returns the requests in the history. They end when their author is removed.
    pub fn read_content_requests(&self) -> Result<ContentRequests> {
        let state = self.repository.get_state()?;
        let tags = TagList::REQUESTS.list_tags(&state).into_iter();
        let tags = tags.filter(|(author, _)| state.get_membership().is_member(author));
        Ok(ContentRequests(tags.map(|(_, tag)| tag).collect()))
    }

    /// Returns the class in which this device sends each of `roots`, or `None` for one that is on hold.
    /// It reads only the part of the tree that has changed since the oldest of them was written.
    pub fn classify_roots(&self, roots: &[BlockId]) -> Result<Vec<Option<TransferClass>>> {
        let (id, device) = (self.repository.get_id(), self.repository.get_device());
        if self.repository.is_carried()? {
            return Ok(vec![Some(TransferClass::default()); roots.len()]);
        }
        let (priorities, positions) = (
            self.get_priorities()?,
            device.get_store()?.find_roots(&id, roots)?,
        );
        let (listed, mut classes) = (HashSet::<_>::from_iter(roots), HashMap::new());
        let requests = self.read_content_requests()?;
        if let Some(position) = positions.iter().flatten().min() {
            for entry in (self.repository.get_tree()?).iter_block_files_after(position - 1)? {
                let entry = entry?;
                if let Some(root) = entry
                    .content
                    .get_root()
                    .filter(|root| listed.contains(root))
                {
                    let class =
                        priorities.classify_upload(&entry, requests.contains(&entry.content));
                    // Equal files share a root, which takes the soonest of their classes.
                    let other = classes.get(&root).copied().flatten();
                    classes.insert(root, class.into_iter().chain(other).min());
                }
            }
        }
        if priorities.has_hold() {
            let superseded = (roots.iter().zip(&positions))
                .filter(|(root, _)| !classes.contains_key(*root))
                .filter_map(|(_, position)| *position);
            let mut held = HashSet::new();
            (self.repository).for_each_content_at(superseded.collect(), |path, content, _| {
                held.extend(
                    (priorities.get_mark(path) == TransferMark::Hold).then_some(content.root),
                );
            })?;
            for (root, position) in roots.iter().zip(positions) {
                // A commit stores a root before the operation that gives its path.
                if position.is_none() || held.contains(root) {
                    classes.entry(*root).or_insert(None);
                }
            }
        }
        let get_class = |root| {
            *classes
                .get(root)
                .unwrap_or(&Some(TransferClass::Superseded))
        };
        Ok(roots.iter().map(get_class).collect())
    }
}
