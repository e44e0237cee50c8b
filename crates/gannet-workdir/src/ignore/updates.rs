//! Keeps private files private when another device changes an ignore file.
//!
//! An update that may be a move, and that would expose an untracked file, is postponed, so the old rules stay in
//! the directory. The received ones are written beside them, to the local ignore file. A copy or a move of the
//! directory then carries both, and no state has to follow it.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    io::{self, Write},
};

use gannet_content::{Digest, compute_digest};
use gannet_local::{LogOptions, Tree};
use gannet_model::{Change, LogEvent, STATE_DIRECTORY_NAME, TreePath};
use gannet_platform::vfs as fs;
use serde::Deserialize;

use super::{
    IGNORE_FILE_NAME, IgnoreRules, LOCAL_IGNORE_FILE_NAME, Verdict, is_ignore_file,
    is_unsynced_path, join_path,
    local_rules::{Section, SectionSource, compute_target_id},
    read_ignore_file, read_local_rules,
};
use crate::{
    Result, Scope, SkipReason, SkippedPath, Workdir, WorkdirError,
    error::CheckoutError,
    filesystem::{Node, is_absent, list_ancestors, split_path},
    plan::Task,
    scanner::Scanner,
};

/// The file in `.gannet/` in which release 0.4.0 kept received rules.
const RELEASE_0_4_0_FILE_NAME: &str = "received-rules.json";

/// By path, the result of [`compute_target_id`] for each ignore file that a checkout must examine.
#[derive(Default)]
pub(crate) struct PendingIgnoreFiles(BTreeMap<TreePath, Digest>);

/// An entry of [`RELEASE_0_4_0_FILE_NAME`].
#[derive(Deserialize)]
struct RetainedVersion {
    directory: String,
    received_text: String,
    original_text: String,
    is_applied: bool,
    #[serde(default)]
    source: Option<(u64, Digest)>,
}

impl Workdir {
    /// Fails if `task` removes an ignore file, or replaces one that may have moved, and the next commit
    /// would then record an untracked file that stays here. Only an edit of the rules asks for that.
    pub(crate) fn check_rule_removal(&self, task: &Task) -> Result<Result<(), CheckoutError>> {
        let Some(record) = task.record.as_ref().filter(|_| is_ignore_file(&task.path)) else {
            return Ok(Ok(()));
        };
        let (path, digest) = (&record.base.source_path, record.content.get_digest());
        let depth = record.base.versions.first().map(|version| version.depth);
        if task.entry.is_some() && !self.may_have_moved(path, depth, digest)? {
            return Ok(Ok(()));
        }
        let (tree, parent) = (self.get_tree()?, split_path(&task.path).0);
        let mut tracked_paths = HashSet::new();
        (self.state).for_each_stat(parent, |path, _| _ = tracked_paths.insert(path.to_owned()))?;
        let exposed_path = self.find_exposed_file(&tree, parent, &tracked_paths);
        Ok(match (exposed_path, &task.entry) {
            (Ok(None), _) => Ok(()),
            (Ok(Some(path)), None) => Err(CheckoutError::IgnoreRulesRemoved(path)),
            (Ok(Some(path)), Some(_)) => Err(CheckoutError::IgnoreRulesReplaced(path)),
            (Err(error), _) => Err(error.into()),
        })
    }

    pub(crate) fn list_pending_ignore_files(&self) -> Result<PendingIgnoreFiles> {
        let mut files = BTreeMap::new();
        for path in self.state.list_pending_with_name(IGNORE_FILE_NAME)? {
            let record = self.state.get_record(&path)?;
            let digest = record.as_ref().map(|record| record.content.get_digest());
            let target_id = compute_target_id(&path, digest);
            files.insert(path, target_id);
        }
        Ok(PendingIgnoreFiles(files))
    }

    /// Writes the received version of each of `files` to the local ignore file of its directory, unless it is checked
    /// out, and removes the versions that it supersedes. Returns the directories in which that failed.
    pub(crate) fn store_received_rules(
        &self,
        files: &PendingIgnoreFiles,
    ) -> Result<Vec<SkippedPath>> {
        let mut failures = Vec::new();
        for (path, &target_id) in &files.0 {
            let (tree, directory) = (self.get_tree()?, split_path(path).0);
            let Some(entry) = tree.get_file(path)? else {
                continue;
            };
            let source = (entry.base.versions.first()).map(|version| SectionSource {
                target_id,
                depth: version.depth,
                digest: *entry.content.get_digest(),
            });
            let is_installed = (self.state.get_record(path)?)
                .is_some_and(|record| record.content.get_digest() == entry.content.get_digest());
            let received_text = match is_installed {
                true => None,
                // Rules that cannot be read yet supersede nothing.
                false => match self.read_tree_rules(&tree, path) {
                    Ok(text) => Some(text),
                    Err(_) => continue,
                },
            };
            // After an error, superseded rules only apply for longer.
            let is_superseded = |old: SectionSource| {
                old.target_id == target_id
                    && (is_installed || Some(old) != source)
                    && matches!(
                        self.may_have_moved(path, Some(old.depth), &old.digest),
                        Ok(false)
                    )
            };
            let result = self.edit_local_rules(directory, |sections, installed_text| {
                sections.retain(|section| !section.source.is_some_and(is_superseded));
                received_text.map(|text| Section::new(source, &text, installed_text))
            });
            failures.extend(
                result
                    .err()
                    .filter(|_| !is_installed)
                    .map(|error| SkippedPath {
                        path: directory.to_owned(),
                        reason: SkipReason::RulesNotStored(error.to_string()),
                    }),
            );
        }
        Ok(failures)
    }

    /// Applies the repository's ignore files that a copy lacks, or has in another version, to those of its untracked
    /// `paths` that the repository lacks. The first commit precedes their checkout.
    pub(crate) fn store_absent_rules<'a>(
        &self,
        paths: impl Iterator<Item = &'a TreePath>,
    ) -> Result<()> {
        let (tree, mut directories, mut files) =
            (self.get_tree()?, BTreeSet::from([""]), BTreeMap::new());
        let mut has_new_file = false;
        for path in paths {
            if tree.get_file(path)?.is_none() {
                has_new_file = true;
                directories.extend(list_ancestors(split_path(path).0).chain([split_path(path).0]));
            }
        }
        for directory in directories.into_iter().filter(|_| has_new_file) {
            let path = TreePath::new_unchecked(join_path(directory, IGNORE_FILE_NAME));
            let digest = (fs::read(self.root_path.join(path.as_str())).ok())
                .map(|bytes| compute_digest(&bytes));
            if (tree.get_file(&path)?)
                .is_some_and(|entry| Some(entry.content.get_digest()) != digest.as_ref())
            {
                let target_id = compute_target_id(&path, digest.as_ref());
                files.insert(path, target_id);
            }
        }
        drop(tree);
        match self
            .store_received_rules(&PendingIgnoreFiles(files))?
            .first()
        {
            Some(failure) => Err(WorkdirError::from_io(
                "write",
                &self.root_path.join(&failure.path),
            )(io::Error::other(failure.reason.to_string()))),
            None => Ok(()),
        }
    }

    /// Removes the received rules of each of `directories`, in which they alone ignore no file, unless they are still `pending`.
    pub(crate) fn remove_unused_rules(&self, directories: &[String], pending: &PendingIgnoreFiles) {
        for directory in directories {
            let path = TreePath::new_unchecked(join_path(directory, IGNORE_FILE_NAME));
            if !pending.0.contains_key(&path) {
                // After an error, they only apply for longer.
                let _ = self.edit_local_rules(directory, |sections, _| {
                    sections.clear();
                    None
                });
            }
        }
    }

    /// Moves the rules that release 0.4.0 retained into local ignore files. Their directory may have been moved or
    /// copied since the last commit, so each directory with an uncommitted ignore file gets them too.
    pub(crate) fn migrate_retained_rules(&self) -> Result<()> {
        let path = (self.root_path.join(STATE_DIRECTORY_NAME)).join(RELEASE_0_4_0_FILE_NAME);
        let versions: Vec<RetainedVersion> = match fs::read(&path) {
            Err(error) if is_absent(&error) => return Ok(()),
            result => result.and_then(|bytes| {
                serde_json::from_slice(&bytes).map_err(|error| {
                    io::Error::other(format!(
                        "it is damaged ({error}); check that {IGNORE_FILE_NAME} matches your private files, then delete it"
                    ))
                })
            }),
        }
        .map_err(WorkdirError::from_io("read", &path))?;
        let mut changed_directories = Vec::new();
        for file in Scanner::new(self).scan(&Scope::all())?.candidates {
            let is_replaced = (file.record).is_none_or(|record| {
                record.stat.inode != file.stat.inode || record.stat.mtime_ns != file.stat.mtime_ns
            });
            if is_ignore_file(&file.path) && is_replaced {
                changed_directories.push(split_path(&file.path).0.to_owned());
            }
        }
        for version in &versions {
            let source = version.source.map(|(depth, digest)| SectionSource {
                target_id: compute_target_id(
                    &join_path(&version.directory, IGNORE_FILE_NAME),
                    Some(blake3::hash(version.original_text.as_bytes()).as_bytes()),
                ),
                depth,
                digest,
            });
            let section = Section::new(source, &version.received_text, &version.original_text);
            let own_directory = (!version.is_applied).then_some(&version.directory);
            for directory in changed_directories.iter().chain(own_directory) {
                let path = self.root_path.join(directory).join(LOCAL_IGNORE_FILE_NAME);
                (self.edit_local_rules(directory, |_, _| Some(section.clone())))
                    .map_err(WorkdirError::from_io("write", &path))?;
            }
        }
        fs::remove_file(&path).map_err(WorkdirError::from_io("remove", &path))
    }

    /// Changes the local ignore file of the directory `path` durably, if that exists and belongs to this working directory.
    /// `edit` gets its sections and the text of the ignore file, and returns a section to add.
    fn edit_local_rules(
        &self,
        path: &str,
        edit: impl FnOnce(&mut Vec<Section>, &str) -> Option<Section>,
    ) -> io::Result<()> {
        let directory = match self.root.open_descendant(path) {
            Err(error) if is_absent(&error) => return Ok(()),
            result => result?,
        };
        let is_foreign = |ancestor: &str| {
            self.home_path.as_deref() == Some(ancestor)
                || fs::exists(self.root_path.join(ancestor).join(STATE_DIRECTORY_NAME))
        };
        if is_unsynced_path(path) || list_ancestors(path).any(is_foreign) {
            return Ok(());
        }
        let stored = read_local_rules(&directory)?;
        let mut rules = stored.clone();
        if let Some(section) = edit(
            &mut rules.sections,
            &read_ignore_file(&directory)?.unwrap_or_default(),
        ) {
            rules.add_section(section);
        }
        if rules == stored {
            return Ok(());
        }
        let text = rules.to_string();
        if text.is_empty() {
            return directory.remove_file(LOCAL_IGNORE_FILE_NAME);
        }
        let temporary_name = format!("{LOCAL_IGNORE_FILE_NAME}~");
        // A crash may have left it. Any other cause of an error also fails the creation.
        let _ = directory.remove_file(&temporary_name);
        let mut file = directory.create_file(&temporary_name, false)?;
        directory.copy_attributes(Some(LOCAL_IGNORE_FILE_NAME), &file, false)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        drop(file);
        let absolute_path = self.root_path.join(path);
        fs::rename(
            absolute_path.join(temporary_name),
            absolute_path.join(LOCAL_IGNORE_FILE_NAME),
        )?;
        directory.sync()
    }

    /// Returns whether the version of the ignore file `path` at `depth`, whose content has `digest`, was deleted since, or
    /// was overwritten by an operation that may have moved it: one that added another ignore file, or wrote this content to one.
    fn may_have_moved(&self, path: &TreePath, depth: Option<u64>, digest: &Digest) -> Result<bool> {
        let shows_move = |change: &Change| match &change.file {
            None => change.path == *path,
            Some(file) => {
                is_ignore_file(&change.path)
                    && change.path != *path
                    && (change.supersedes.is_empty()
                        || file.content.to_ref().get_digest() == digest)
            }
        };
        let options = LogOptions {
            path: Some(path.clone()),
            ..LogOptions::default()
        };
        let mut has_moved = false;
        self.repository.for_each_log_entry(&options, |operation| {
            if let LogEvent::Changed(payload) = &operation.event
                && Some(operation.depth) > depth
            {
                has_moved |= payload.changes.iter().any(shows_move);
            }
            Ok(())
        })?;
        Ok(has_moved)
    }

    /// Returns an untracked file below `path` that is ignored now, and is not once the tracked ignore
    /// files at or below `path` are those of `tree`. Received rules in local ignore files count on neither side.
    fn find_exposed_file(
        &self,
        tree: &Tree,
        path: &str,
        tracked_paths: &HashSet<String>,
    ) -> io::Result<Option<String>> {
        let is_ignored = |rules: &IgnoreRules, path: &str, is_directory| {
            rules.classify_path(path, is_directory) == Verdict::Ignored
        };
        let mut inherited = IgnoreRules::new(self.is_name_folding());
        let ancestors = (list_ancestors(path).chain([""])).filter(|ancestor| *ancestor != path);
        for ancestor in BTreeSet::from_iter(ancestors) {
            if !ancestor.is_empty() && is_ignored(&inherited, ancestor, true) {
                return Ok(None);
            }
            inherited =
                inherited.enter_directory(&self.root.open_descendant(ancestor)?, ancestor)?;
        }
        if !path.is_empty() && is_ignored(&inherited, path, true) {
            return Ok(None);
        }
        // Each has the current rules, or `None` inside a directory that they ignore, and the future rules.
        let mut pending = vec![(path.to_owned(), Some(inherited.clone()), inherited)];
        while let Some((parent, current, future)) = pending.pop() {
            let directory = self.root.open_descendant(&parent)?;
            let (mut text, local) = (read_ignore_file(&directory)?, read_local_rules(&directory)?);
            let current = current.map(|rules| rules.extend(text.clone(), &local, &parent));
            let rules_path = join_path(&parent, IGNORE_FILE_NAME);
            if tracked_paths.contains(&rules_path) {
                // Rules that cannot be read yet protect nothing.
                text = self.read_tree_rules(tree, &rules_path).ok();
            }
            let future = future.extend(text, &local, &parent);
            for name in directory.list_names()? {
                let (node, child) = (directory.get_node(&name)?, join_path(&parent, &name));
                let is_directory = node == Some(Node::Directory);
                if is_ignored(&future, &child, is_directory)
                    || is_unsynced_path(&name)
                    || name == STATE_DIRECTORY_NAME
                {
                    continue;
                }
                let rules =
                    (current.clone()).filter(|rules| !is_ignored(rules, &child, is_directory));
                match node {
                    Some(Node::Directory) => pending.push((child, rules, future.clone())),
                    Some(Node::File(_)) if rules.is_none() && !tracked_paths.contains(&child) => {
                        return Ok(Some(child));
                    }
                    _ => {}
                }
            }
        }
        Ok(None)
    }
}
