//! Turns file system events into changes, so that the steps of one save become one commit.

use std::path::{Path, PathBuf};

use gannet::workdir::{SideFile, is_database_size, split_side_file_path};
use notify::{
    Event, EventKind,
    event::{CreateKind, ModifyKind, RenameMode},
};

use super::{debounce::ChangeKind, watcher::WatchEvent};

const TEMPORARY_EXTENSIONS: [&str; 10] = [
    "bak", "download", "new", "old", "orig", "part", "partial", "save", "saving", "temp",
];

/// Returns the paths that a commit must examine because of `event`.
pub(super) fn list_changes(event: Event) -> Vec<WatchEvent> {
    let kind = match (event.kind, event.paths.as_slice()) {
        (EventKind::Remove(_), _) => ChangeKind::Removal,
        (_, [.., target]) if is_temporary_path(target) => ChangeKind::Temporary,
        (EventKind::Modify(ModifyKind::Name(mode)), [source, ..])
            if mode != RenameMode::To && !is_temporary_path(source) =>
        {
            ChangeKind::Rename
        }
        (EventKind::Create(CreateKind::File) | EventKind::Modify(ModifyKind::Data(_)), _)
            if gannet_platform::HAS_CLOSE_EVENTS =>
        {
            ChangeKind::InProgress
        }
        (EventKind::Create(CreateKind::Folder), _) => ChangeKind::NewDirectory,
        _ => ChangeKind::Complete,
    };
    let is_write = matches!(
        event.kind,
        EventKind::Modify(ModifyKind::Data(_) | ModifyKind::Any)
    );
    let is_removal = matches!(
        event.kind,
        EventKind::Remove(_) | EventKind::Modify(ModifyKind::Name(_))
    );
    let mut changes = Vec::new();
    for path in event.paths {
        let Some((database, side_file)) = find_database(&path) else {
            changes.push(WatchEvent::Changed(path, kind));
            continue;
        };
        match side_file {
            SideFile::Wal if is_write => changes.push(WatchEvent::Changed(database, kind)),
            // A database that cannot be read with its side file is committed once that is gone.
            SideFile::Wal | SideFile::Journal if is_removal => {
                changes.push(WatchEvent::Changed(database, ChangeKind::Complete))
            }
            // Readers cause these too, and so does each snapshot.
            _ => {}
        }
        changes.push(WatchEvent::SideFileChanged(path, kind));
    }
    changes
}

/// Returns the database of which `path` may be a side file. It is not opened, which would release this process's locks.
fn find_database(path: &Path) -> Option<(PathBuf, SideFile)> {
    let (database, kind) = split_side_file_path(path.to_str()?)?;
    let metadata = gannet_platform::read_path_metadata(database.as_ref()).ok()?;
    (metadata.is_file && is_database_size(metadata.size)).then(|| (database.into(), kind))
}

/// Returns whether `path` has a name that programs use for the duration of a save.
fn is_temporary_path(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let lowercase_name = name.to_lowercase();
    let is_random = |text: &str| text.len() >= 4 && !text.bytes().all(|b| b.is_ascii_lowercase());
    name != gannet::workdir::IGNORE_FILE_NAME
        && (name.starts_with(['.', '~', '#'])
            || name.ends_with('~')
            || lowercase_name.contains("tmp")
            || match name.rsplit_once('.') {
                // `sed -i` uses `sedXXXXXX`.
                None => name.len() == 9 && name.starts_with("sed"),
                Some((stem, extension)) => {
                    TEMPORARY_EXTENSIONS.contains(&extension.to_lowercase().as_str())
                        || stem.contains('.') && is_random(extension) && !extension.contains('-')
                }
            })
}
