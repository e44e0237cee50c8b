//! Refuses the deletions that a working directory would not commit either: of updates that the client has not
//! seen, and of most of a repository.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use gannet_local::{FileEntry, Tree, get_unix_time_s};
use gannet_model::TreePath;
use parking_lot::Mutex;

use super::{Editor, EditorError, EditorResult};
use crate::{
    deletion_burst::{DELETION_WINDOW_NS, MAX_UNCONFIRMED_DELETION_COUNT, MIN_MASS_DELETION_COUNT},
    filesystem::list_ancestors,
};

/// What a client deletes this soon after it wrote it does not count toward a mass deletion.
const TEMPORARY_FILE_AGE_S: i64 = 600;
const MAX_LISTING_COUNT: usize = 100_000;

/// What a client has done since the process started. It outlasts an idle [`Editor`].
#[derive(Default)]
pub struct EditorActivity {
    /// The position of the history at the last listing of each directory. The root has an empty path.
    listing_positions: Mutex<HashMap<String, u64>>,
    /// The time and the file count of each recent deletion, refused or not.
    deletions: Mutex<Vec<(Instant, u64)>>,
}

impl EditorActivity {
    pub(super) fn add_listing(&self, directory: Option<&TreePath>, tree: &Tree) {
        let mut positions = self.listing_positions.lock();
        if positions.len() >= MAX_LISTING_COUNT {
            positions.clear();
        }
        let path = directory.map_or_else(String::new, TreePath::to_string);
        positions.insert(path, tree.get_position());
    }

    /// Returns whether `entry` arrived after each listing of a directory above it, and there was one.
    fn is_unlisted(&self, entry: &FileEntry) -> bool {
        let positions = self.listing_positions.lock();
        let directories = list_ancestors(&entry.path).chain([""]);
        (directories.filter_map(|path| positions.get(path)).max())
            .is_some_and(|position| *position < entry.position)
    }
}

impl Editor {
    /// Fails unless the client may delete `entries`, which are at or below `path`.
    pub(super) fn check_deletion(
        &self,
        tree: &Tree,
        path: &TreePath,
        entries: &[FileEntry],
    ) -> EditorResult<()> {
        self.check_read(tree, path)?;
        for entry in entries
            .iter()
            .filter(|entry| self.activity.is_unlisted(entry))
        {
            if self.load_bases(&entry.path)?.0.is_empty()
                && !self.is_own_version(entry, i64::MIN)?
            {
                let path = entry.path.clone();
                return Err(EditorError::UnlistedFile { path });
            }
        }
        let (mut own_count, start_time) = (0, get_unix_time_s() - TEMPORARY_FILE_AGE_S);
        for (index, entry) in (0..).zip(entries) {
            if index - own_count >= MAX_UNCONFIRMED_DELETION_COUNT {
                break;
            }
            own_count += u64::from(self.is_own_version(entry, start_time)?);
        }
        let new_count = entries.len() as u64 - own_count;
        let mut deletions = self.activity.deletions.lock();
        deletions.retain(|(time, _)| time.elapsed() < Duration::from_nanos(DELETION_WINDOW_NS));
        let earlier_count: u64 = deletions.iter().map(|(_, count)| count).sum();
        let count = earlier_count + new_count;
        let count_files =
            || Ok::<_, EditorError>(tree.iter_files(None)?.take(2 * count as usize).count() as u64);
        let is_refused = new_count > 0
            && (count >= MAX_UNCONFIRMED_DELETION_COUNT
                || count >= MIN_MASS_DELETION_COUNT && count * 2 > count_files()? + earlier_count);
        // A client that continues file by file stays refused.
        if !is_refused || new_count == 1 {
            deletions.push((Instant::now(), new_count));
        }
        if is_refused {
            let error = EditorError::MassDeletion;
            self.add_notice(path, &format!("A deletion was refused: {error}"));
            return Err(error);
        }
        Ok(())
    }

    /// Fails if the client has read a file at or below `prefix`, and not its current version.
    pub(super) fn check_read(&self, tree: &Tree, prefix: &TreePath) -> EditorResult<()> {
        for path in self.state.list_paths(Some(prefix), "%")? {
            let bases = self.load_bases(&path)?;
            if let Some(entry) = tree.get_file(&path)?
                && !bases.0.is_empty()
                && (bases.get_active().iter())
                    .all(|base| base.digest != *entry.content.get_digest())
            {
                return Err(EditorError::UnreadUpdate { path });
            }
        }
        Ok(())
    }

    /// Returns whether this client wrote `entry`, at or after the Unix time `start_time`.
    fn is_own_version(&self, entry: &FileEntry, start_time: i64) -> crate::Result<bool> {
        let versions = self.list_own_versions(&entry.base.source_path, start_time)?;
        Ok(versions.iter().any(|own| own.version == entry.version))
    }
}
