//! Finds the writes that macOS and Windows report only when the file is closed or its cache is flushed.
//!
//! Neither tells which files are open, so this polls those that changed most recently.

use std::{
    collections::VecDeque,
    path::{Path, PathBuf},
    time::SystemTime,
};

use notify::{
    Event, EventKind,
    event::{DataChange, ModifyKind},
};

/// The most files that are polled. The one that has been unchanged for longest is dropped first.
pub(super) const MAX_POLLED_FILES: usize = 256;

/// A size and a modification time.
type FileState = (u64, Option<SystemTime>);

enum Observation {
    /// Its changes until this time have had their events.
    Reported(SystemTime),
    Polled(FileState),
}

/// The polled files, of which the last changed most recently.
#[derive(Default)]
pub(super) struct OpenFiles(VecDeque<(PathBuf, Observation)>);

impl OpenFiles {
    /// Polls `path` for the changes that follow this call. It makes no file system call.
    pub(super) fn add_path(&mut self, path: &Path) {
        self.0
            .retain(|(other, _)| other.as_os_str() != path.as_os_str());
        if self.0.len() == MAX_POLLED_FILES {
            self.0.pop_front();
        }
        self.0
            .push_back((path.to_owned(), Observation::Reported(SystemTime::now())));
    }

    pub(super) fn list_paths(&self) -> Vec<PathBuf> {
        self.0.iter().map(|(path, _)| path.clone()).collect()
    }

    /// Stores `state`, which [`read_state`] returned for `path`. Returns the event of a write if it is new.
    pub(super) fn record_state(
        &mut self,
        path: PathBuf,
        state: Option<FileState>,
    ) -> Option<Event> {
        let index = self.0.iter().position(|(other, _)| *other == path)?;
        let Some(state) = state else {
            self.0.remove(index);
            return None;
        };
        match std::mem::replace(&mut self.0[index].1, Observation::Polled(state)) {
            Observation::Reported(time) if state.1 <= Some(time) => return None,
            Observation::Polled(previous) if previous == state => return None,
            _ => {}
        }
        let file = self.0.remove(index)?;
        self.0.push_back(file);
        Some(Event::new(EventKind::Modify(ModifyKind::Data(DataChange::Any))).add_path(path))
    }
}

/// Returns `None` unless `path` is a regular file.
pub(super) fn read_state(path: &Path) -> Option<FileState> {
    let metadata = path
        .symlink_metadata()
        .ok()
        .filter(|metadata| metadata.is_file())?;
    Some((metadata.len(), metadata.modified().ok()))
}

#[cfg(test)]
mod tests {
    use std::{fs::File, io::Write};

    use super::*;

    fn poll_files(files: &mut OpenFiles) -> Vec<PathBuf> {
        let paths = files.list_paths().into_iter();
        let events = paths.filter_map(|path| files.record_state(path.clone(), read_state(&path)));
        events.flat_map(|event| event.paths).collect()
    }

    #[test]
    fn each_write_to_an_open_file_is_reported_once_while_other_files_come_and_go() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("station.log");
        let (mut log, mut files) = (File::create(&path).unwrap(), OpenFiles::default());
        files.add_path(&path);
        assert!(poll_files(&mut files).is_empty());
        for round in 0..3 {
            log.write_all(b"line\n").unwrap();
            (1..MAX_POLLED_FILES).for_each(|index| {
                files.add_path(&directory.path().join(format!("{round}-{index}")))
            });
            assert_eq!(poll_files(&mut files), std::slice::from_ref(&path));
            assert!(poll_files(&mut files).is_empty());
        }
        assert_eq!(files.list_paths(), [path]);
    }
}
