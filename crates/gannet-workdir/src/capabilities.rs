//! What the working directory's file system stores. Whatever it does not is never read as a change.
//!
//! Two files in `.gannet/` tell: the marker, which is not executable, and a probe, which is. They
//! are remounted, copied and restored along with the user's files, and lose what those lose.

use gannet_platform::vfs::Semantics;

use super::{
    Locked, MARKER_FILE_NAME, Workdir,
    filesystem::{DirectoryCache, Node},
    state::StateUpdate,
};
use crate::Result;

const PROBE_FILE_NAME: &str = "Executable";

impl Workdir {
    pub(super) fn get_semantics(&self) -> Semantics {
        self.root.get_semantics()
    }

    /// Returns whether the executable flags in the directory are the files' own. On FAT, exFAT and
    /// usually NTFS they follow a mount option instead.
    pub(super) fn has_modes(&self) -> bool {
        self.read_executable_flag(MARKER_FILE_NAME) == Some(false)
            && self.read_executable_flag(PROBE_FILE_NAME) != Some(false)
    }

    /// Returns whether the file system treats names that differ in letter case or normalization form as equal.
    pub(super) fn is_name_folding(&self) -> bool {
        let marker_name = MARKER_FILE_NAME.to_uppercase();
        self.get_semantics().may_normalize_names
            || matches!(self.state_directory.get_node(&marker_name), Ok(Some(_)))
    }

    /// Returns whether the file system lists names in the letter case that they were created with.
    pub(super) fn is_case_preserving(&self) -> bool {
        let is_respelled =
            |name: &String| name != PROBE_FILE_NAME && name.eq_ignore_ascii_case(PROBE_FILE_NAME);
        !self.is_name_folding()
            || (self.state_directory.list_names())
                .is_ok_and(|names| !names.iter().any(is_respelled))
    }

    fn read_executable_flag(&self, name: &str) -> Option<bool> {
        match self.state_directory.get_node(name) {
            Ok(Some(Node::File(stat))) => Some(stat.executable),
            _ => None,
        }
    }
}

impl Locked<'_> {
    /// Creates the probe if it is missing. If the directory lost its modes in a copy and is now on a
    /// file system that has them, it accepts each file's flag as unchanged and resumes comparing flags.
    pub(super) fn refresh_capabilities(&self) -> Result<()> {
        let (workdir, state_directory) = (self.workdir, &self.workdir.state_directory);
        if workdir.read_executable_flag(PROBE_FILE_NAME).is_none() {
            // A full disk must not prevent a commit. The marker alone then decides.
            let _ = state_directory.create_file(PROBE_FILE_NAME, true);
        }
        if workdir.has_modes() || !self.can_change_modes() {
            return Ok(());
        }
        let mut directories = DirectoryCache::new(&workdir.root);
        let mut update = StateUpdate::default();
        workdir.state.for_each_record(|path, mut record| {
            if let Ok(Some(Node::File(stat))) = directories.get_node(&path)
                && stat.executable != record.stat.executable
            {
                record.stat.executable = stat.executable;
                update.records.push((path, Some(record)));
            }
        })?;
        workdir.state.apply(&update)?;
        workdir.state.sync()?;
        for (name, executable) in [(MARKER_FILE_NAME, false), (PROBE_FILE_NAME, true)] {
            // After a failure, flags are still not compared, and the next command tries again.
            let _ = (state_directory.open_file(name))
                .and_then(|(file, _)| file.set_executable(executable));
        }
        Ok(())
    }

    fn can_change_modes(&self) -> bool {
        let file = &self.lock.0;
        [true, false].into_iter().all(|executable| {
            file.set_executable(executable)
                .and_then(|()| file.read_stat())
                .is_ok_and(|stat| stat.executable == executable)
        })
    }
}
