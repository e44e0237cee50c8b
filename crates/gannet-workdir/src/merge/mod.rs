//! Connects [`gannet_merge`] to a repository. `docs/merging.md` describes the behavior.

mod automatic;
mod difference;
mod editor_keys;
mod held_keys;
mod listing;
mod other_files;
mod past;
mod resolution;
mod store;
mod uncommitted_keys;
mod versions;
mod views;

pub use gannet_merge::{
    Alternative, CellChange, ConflictKind, Difference, MAX_TEXT_BYTES as MAX_MERGED_BYTES,
    Refusal as MergeError, RowChange, RowChangeKind, RowConflict,
};

pub use self::{
    automatic::MERGE_FILE_NAME,
    difference::ComparedFile,
    resolution::{ConflictDetails, MergeChoices, ToolFiles},
};
pub(super) use self::{
    automatic::{Outcomes, ViewScope},
    editor_keys::KeyCache,
    held_keys::KeyCheckFailures,
    resolution::EditedCopy,
    store::{VIEWS_EXTENSION, ViewDescriptions},
    uncommitted_keys::UncommittedKeyChecker,
};
use gannet_model::TreePath;

use super::WorkdirError;

/// Returns whether the name of `path` says that it is a GeoPackage, a CSV or a TSV file.
pub fn has_rows(path: &TreePath) -> bool {
    gannet_merge::Format::has_rows(path)
}

/// Converts the failure of a merge or a comparison of `path`.
fn convert_error(path: &TreePath, error: gannet_merge::MergeError) -> WorkdirError {
    let path = path.clone();
    match error {
        gannet_merge::MergeError::Refused(reason) => WorkdirError::NotMerged { path, reason },
        gannet_merge::MergeError::MissingContent(_) => WorkdirError::ContentPending { path },
        gannet_merge::MergeError::Io(error) => {
            WorkdirError::from_io("merge", path.as_str().as_ref())(error)
        }
    }
}
