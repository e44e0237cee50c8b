//! Prints a working directory's notices, each with the command that undoes it.

use std::path::Path;

use gannet::workdir::{Notice, Workdir};

use crate::ui::Ui;

/// Warns of the notices that no command has printed yet. After an error, `status` still lists them.
pub fn print_new_notices(ui: &mut Ui, workdir: &Workdir) {
    for notice in workdir.take_new_notices().unwrap_or_default() {
        ui.print_warning(format_notice(&notice, workdir.get_root()));
    }
}

/// Returns the text for a notice of the working directory at `root`.
pub fn format_notice(notice: &Notice, root: &Path) -> String {
    let root = root.display();
    match notice {
        Notice::FilesDeleted { operation_id, .. } => {
            format!(
                "{notice}; to undo it, run `gannet restore . --deleted-since {operation_id:.12}` in {root}"
            )
        }
        Notice::StaleSave {
            path, operation_id, ..
        } => {
            let path = quote_path(path);
            format!(
                "{notice}; to keep only the save, run `gannet restore {path} --at {operation_id:.12}` in {root}, and if a conflict remains, run `gannet resolve {path}`"
            )
        }
        Notice::UpdateReplaced {
            path, operation_id, ..
        } => {
            let path = quote_path(path);
            format!(
                "{notice}; if that was not intended, `gannet restore {path} --at {operation_id:.12}` in {root} brings the received version back"
            )
        }
        Notice::DeletedUpdatesKept { .. } => {
            format!("{notice}; to drop such a change, delete its file again after the next sync")
        }
        Notice::Gateway { .. } => notice.to_string(),
        Notice::IgnoredFilesKept { .. } => format!("{notice}; `gannet restore PATH` undoes that"),
    }
}

/// Returns `path` as one argument of a shell command.
fn quote_path(path: &str) -> String {
    let prefix = if path.starts_with('-') { "./" } else { "" };
    let path = shlex::try_quote(path).expect("a tree path has no NUL byte");
    format!("{prefix}{path}")
}
