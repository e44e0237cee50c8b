//! Reads and writes the directory's entries, and merges concurrent versions of one entry.

use std::collections::{BTreeMap, HashMap};

use gannet_core::{OrganizationKey, PeerKey, Role};

use super::{
    Directory, Organization,
    directory::{DeviceRecord, Entry},
};
use crate::{
    Base, Content, Edit, FileData, Result, Tree, TreePath, VersionRef, member::find_active_grant,
};

/// A live version of an entry that an admin wrote.
pub(super) struct EntryVersion {
    version: Option<VersionRef>,
    /// The position of its segment.
    pub position: u64,
    pub author: PeerKey,
    /// Whether `author` is still an admin of the directory.
    has_current_author: bool,
    pub entry: Entry,
}

impl Organization {
    /// Reads the entries that admins wrote. Of concurrent versions of an entry, the most restrictive counts.
    pub fn read_directory(&self) -> Result<Directory> {
        Ok(self.read_entries(&self.0.get_tree()?)?.0)
    }

    /// Returns the directory in `tree`, and the merged value of each entry that has concurrent versions.
    pub(super) fn read_entries(&self, tree: &Tree) -> Result<(Directory, Vec<Entry>)> {
        Ok(merge_versions(self.read_versions(tree, None)?))
    }

    /// Returns the live versions of each entry in `tree`, or only of those below `prefix`.
    pub(super) fn read_versions(
        &self,
        tree: &Tree,
        prefix: Option<&TreePath>,
    ) -> Result<Vec<Vec<EntryVersion>>> {
        let (mut files, mut authors) = (Vec::new(), self.0.local.create_author_index()?);
        let state = self.0.get_state()?;
        for file in tree.list_files(prefix)? {
            match file.is_view() {
                true => files.extend(tree.list_live_entries(&file.path)?),
                false => files.push(file),
            }
        }
        // In this order each operation is decrypted once.
        files.sort_by_key(|file| file.version);
        let (mut roles, mut versions) = (HashMap::new(), BTreeMap::<TreePath, Vec<_>>::new());
        for file in files {
            let role = match roles.get(&file.position) {
                Some(role) => *role,
                None => authors.get_author_role(&file)?,
            };
            roles.insert(file.position, role);
            if role == Some(Role::Admin)
                && let Content::Inline(bytes) = self.0.manage_files().read_content(&file)?
                && let Ok(entry) = serde_json::from_slice::<Entry>(&bytes)
            {
                let (version, position) = (file.base.versions.first().copied(), file.position);
                let author = authors.get_author(&file)?;
                let has_current_author = find_active_grant(&state, &author)
                    .is_some_and(|grant| grant.role == Role::Admin);
                (versions.entry(file.base.source_path).or_default()).push(EntryVersion {
                    version,
                    position,
                    author,
                    has_current_author,
                    entry,
                });
            }
        }
        Ok(versions.into_values().collect())
    }

    /// Commits `entries`, all or none. A later one replaces an earlier one.
    pub(super) fn write_entries(&self, entries: &[Entry]) -> Result<()> {
        self.replace_entries(&self.0.get_tree()?, entries)
    }

    /// As [`Self::write_entries`]. Each supersedes all versions in `tree`, and none that has arrived since.
    pub(super) fn replace_entries(&self, tree: &Tree, entries: &[Entry]) -> Result<()> {
        let mut edits = BTreeMap::new();
        for entry in entries {
            let (path, bytes) = (
                entry.compute_path()?,
                serde_json::to_vec(entry).expect("an entry has only strings, numbers and flags"),
            );
            let live = tree.list_live_entries(&path)?.into_iter();
            let mut versions = Vec::from_iter(live.flat_map(|file| file.base.versions));
            versions.sort_unstable_by(|left, right| right.cmp(left));
            let base = (!versions.is_empty()).then(|| Base {
                source_path: path.clone(),
                versions,
            });
            edits.insert(
                path.clone(),
                Edit {
                    path,
                    file: Some(FileData::new_inline(bytes, 0)),
                    base,
                },
            );
        }
        Ok((self.0.lock()?)
            .commit(edits.into_values().collect(), "Update the directory")
            .map(drop)?)
    }
}

/// Returns the directory that `versions` give, and the merged value of each entry that has several.
pub(super) fn merge_versions(versions: Vec<Vec<EntryVersion>>) -> (Directory, Vec<Entry>) {
    let (mut directory, mut merged_entries) = (Directory::default(), Vec::new());
    for mut entries in versions {
        entries.sort_by_key(|entry| std::cmp::Reverse(entry.version));
        let is_merged = entries.len() > 1;
        let former_author = (entries.first().map(|version| version.author))
            .filter(|_| entries.iter().all(|version| !version.has_current_author));
        let entries = entries.into_iter().map(|version| version.entry);
        if let Some(entry) = entries.reduce(merge_entries) {
            if let Some(author) = former_author.filter(|_| entry.remove_limit().is_some())
                && let Ok(path) = entry.compute_path()
            {
                directory
                    .former_limits
                    .insert(path, (entry.clone(), author));
                directory.apply_entry(entry);
                continue;
            }
            merged_entries.extend(is_merged.then(|| entry.clone()));
            directory.apply_entry(entry);
        }
    }
    directory.end_withdrawn_blocks();
    (directory, merged_entries)
}

/// Merges two concurrent versions of one entry. The one that gives less access counts, and otherwise `higher`.
fn merge_entries(mut higher: Entry, lower: Entry) -> Entry {
    match (&mut higher, &lower) {
        (Entry::Device { record, .. }, Entry::Device { record: other, .. }) => {
            merge_device_records(record, other)
        }
        (
            Entry::Withdrawal {
                marks, is_lowering, ..
            },
            Entry::Withdrawal {
                marks: other,
                is_lowering: is_other_lowering,
                ..
            },
        ) => {
            *is_lowering &= is_other_lowering;
            marks.extend(other.iter().cloned())
        }
        (
            Entry::Key { successor, .. },
            &Entry::Key {
                key,
                successor: next,
            },
        ) => {
            let other = OrganizationKey {
                key,
                successor: next,
            };
            if *successor == other.compute_grant_id() {
                return lower;
            }
        }
        _ => {
            if compute_access_level(&lower) < compute_access_level(&higher) {
                return lower;
            }
        }
    }
    higher
}

/// Returns a value that orders the versions of one entry by the access that they give.
fn compute_access_level(entry: &Entry) -> (bool, Option<Role>, bool) {
    match *entry {
        Entry::Person {
            is_removed,
            is_omitted,
            ..
        } => (!is_removed, None, is_omitted),
        Entry::Membership {
            is_member,
            max_role,
            ..
        } => (is_member, max_role.or(Some(Role::Admin)), false),
        Entry::Role {
            role, is_omitted, ..
        } => (false, role, is_omitted),
        Entry::Block {
            is_blocked,
            is_removed,
            ..
        } => (!is_blocked, None, !is_removed),
        _ => (false, None, false),
    }
}

/// Keeps every credential of `other` in `record`, since the device may have used any of them.
fn merge_device_records(record: &mut DeviceRecord, other: &DeviceRecord) {
    record.presence = record.presence.max(other.presence);
    let is_ended = |record: &DeviceRecord, credential| {
        record.replaced.contains(credential) && !record.concurrent.contains(credential)
    };
    let original = record.clone();
    if is_ended(other, &original.credential) && !is_ended(&original, &other.credential) {
        record.credential = other.credential.clone();
    }
    (record.replaced, record.concurrent) = Default::default();
    for credential in original.iter_credentials().chain(other.iter_credentials()) {
        if *credential != record.credential && !record.replaced.contains(credential) {
            record.replaced.push(credential.clone());
            if !is_ended(&original, credential) && !is_ended(other, credential) {
                record.concurrent.push(credential.clone());
            }
        }
    }
}
