//! Finds this device's current versions that no member can read.
//!
//! Gannet 0.3.0 reused another writer's blocks by their stated digest, without reading them.

use std::collections::HashSet;

use gannet_local::FileEntry;
use serde::{Deserialize, Serialize};

use crate::{FileManager, Result, Workdir, filesystem::DirectoryCache, rebuild::WorkingFile};

const INVALID_VERSIONS_EXTENSION: &str = "invalid-versions";
/// The file that says whether [`FileManager::migrate_own_versions`] has run.
const IS_CHECKED_EXTENSION: &str = "checked-versions";

/// The operation id and root of each version that [`FileManager::check_own_versions`] found invalid.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct InvalidVersions(HashSet<([u8; 32], [u8; 32])>);

impl InvalidVersions {
    fn get_key(entry: &FileEntry) -> Option<([u8; 32], [u8; 32])> {
        Some((entry.version.0, entry.content.get_root()?.0))
    }

    pub fn contains(&self, entry: &FileEntry) -> bool {
        Self::get_key(entry).is_some_and(|key| self.0.contains(&key))
    }
}

impl Workdir {
    /// Returns whether the working file has the content of the compacted `entry`, and still does not give its blocks.
    fn is_unreproducible(&self, entry: &FileEntry) -> Result<bool> {
        let record = self.state.get_record(&entry.path)?;
        let file = (record.filter(|record| record.content == entry.content))
            .and_then(|record| WorkingFile::new(&entry.path, &record))
            .filter(|file| file.has_content(&mut DirectoryCache::new(&self.root)));
        Ok(!self
            .list_unreproducible_paths(Vec::from_iter(file))?
            .is_empty())
    }
}

impl FileManager<'_> {
    /// Decrypts each current version that this device wrote and holds. It records and returns those
    /// that do not give their stated content.
    pub fn check_own_versions(&self) -> Result<Vec<FileEntry>> {
        let (mut authors, mut entries) = (self.repository.create_author_index()?, Vec::new());
        for entry in self.repository.get_tree()?.iter_block_files()? {
            let entry = entry?;
            if authors.get_author(&entry)? == authors.get_own_key() {
                entries.push(entry);
            }
        }
        drop(authors);
        let recorded = self.read_invalid_versions()?;
        let contents = entries.iter().map(|entry| &entry.content);
        let is_complete = self.repository.check_contents(contents)?;
        let mut invalid_entries = Vec::new();
        let workdir = match self.has_written_unchecked_versions()? {
            true => Workdir::open_configured(self.repository).unwrap_or_default(),
            false => None,
        };
        for (entry, is_complete) in entries.into_iter().zip(is_complete) {
            let is_invalid = match is_complete {
                true => self.is_content_invalid(&entry.content, entry.size)?,
                false => {
                    recorded.contains(&entry)
                        || (workdir.as_ref())
                            .map_or(Ok(false), |workdir| workdir.is_unreproducible(&entry))?
                }
            };
            invalid_entries.extend(is_invalid.then_some(entry));
        }
        let keys = invalid_entries.iter().filter_map(InvalidVersions::get_key);
        let found = InvalidVersions(keys.collect());
        if found != recorded {
            (self.repository).update_json(INVALID_VERSIONS_EXTENSION, |versions| {
                *versions = found;
                Ok(())
            })?;
        }
        Ok(invalid_entries)
    }

    /// Runs [`Self::check_own_versions`] once in a home that has written with Gannet 0.3.0 or earlier.
    pub(super) fn migrate_own_versions(&self) -> Result<()> {
        if self.has_written_unchecked_versions()?
            && !self
                .repository
                .read_json::<bool>(IS_CHECKED_EXTENSION)
                .unwrap_or(false)
        {
            self.check_own_versions()?;
            self.repository
                .update_json(IS_CHECKED_EXTENSION, |is_checked: &mut bool| {
                    *is_checked = true;
                    Ok(())
                })?;
        }
        Ok(())
    }

    fn has_written_unchecked_versions(&self) -> Result<bool> {
        let (tips, is_complete) = self.repository.list_written_tips()?;
        Ok(!tips.is_empty() && !is_complete)
    }

    /// Returns the versions that [`Self::check_own_versions`] recorded and that are still current.
    pub fn list_invalid_versions(&self) -> Result<Vec<FileEntry>> {
        let (recorded, mut entries) = (self.read_invalid_versions()?, Vec::new());
        if !recorded.0.is_empty() {
            for entry in self.repository.get_tree()?.iter_block_files()? {
                entries.extend(Some(entry?).filter(|entry| recorded.contains(entry)));
            }
        }
        Ok(entries)
    }

    pub(super) fn read_invalid_versions(&self) -> Result<InvalidVersions> {
        Ok(self.repository.read_json(INVALID_VERSIONS_EXTENSION)?)
    }
}
