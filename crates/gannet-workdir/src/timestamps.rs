//! Applies a version that changes only a file's modification time.

use std::{collections::HashMap, io};

use gannet_model::TreePath;

use super::{
    Locked,
    access_times::{is_unread, mark_unread},
    filesystem::{DirectoryCache, set_mtime},
    record::Record,
    state::StateUpdate,
};

impl Locked<'_> {
    /// Gives each unmodified file that has a record in `update` its time in `mtimes_ns`.
    pub(super) fn update_timestamps(
        &self,
        mtimes_ns: &HashMap<TreePath, i64>,
        update: &mut StateUpdate,
    ) {
        let mut directories = DirectoryCache::new(&self.workdir.root);
        let mut update_file = |path: &str, record: &mut Record, mtime_ns| -> io::Result<()> {
            let file = (self.workdir).open_guarded(directories.open_parent(path)?.0, path)?;
            if file.read_stat()?.matches_after_rename(&record.stat) {
                let was_unread = is_unread(&file.metadata()?);
                set_mtime(&file, mtime_ns)?;
                record.stat.mtime_ns = file.read_stat()?.mtime_ns;
                record.stat = record.stat.to_untrusted();
                if was_unread {
                    mark_unread(&file)?;
                }
            }
            Ok(())
        };
        for (path, record) in &mut update.records {
            if let (Some(record), Some(mtime_ns)) = (record, mtimes_ns.get(path)) {
                // The content is right either way.
                let _ = update_file(path, record, *mtime_ns);
            }
        }
    }
}
