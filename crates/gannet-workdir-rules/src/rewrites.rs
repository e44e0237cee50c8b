//! The unchanged files that a commit writes again.

use std::collections::{BTreeSet, HashSet};

use gannet_model::{Edit, FileSet, TreePath};

/// Returns the paths that need a new version with their recorded content, in the operation of `edits`.
/// `has_file` returns whether a path has a recorded working file.
///
/// Deleting or editing a conflict copy supersedes its version. The file under the plain name then
/// supersedes both, or else two devices that delete each other's copy would leave no version. That
/// also holds if its base is superseded, since another device may delete the newer version as a copy.
/// File sets stay whole: all plain parts are written, and the copy's other parts become ordinary files.
pub fn list_rewritten_paths<E>(
    edits: &[Edit],
    mut has_file: impl FnMut(&TreePath) -> Result<bool, E>,
) -> Result<BTreeSet<TreePath>, E> {
    let mut paths = BTreeSet::new();
    for edit in edits {
        let Some(base) = (edit.base.as_ref()).filter(|base| base.source_path != edit.path) else {
            continue;
        };
        paths.insert(base.source_path.clone());
        for set in [&base.source_path, &edit.path].map(|path| FileSet::find(path)) {
            for main_path in set.iter().flat_map(FileSet::list_main_paths) {
                if main_path == edit.path || has_file(&main_path)? {
                    paths.extend(set.iter().flat_map(FileSet::list_paths));
                }
            }
        }
    }
    let mut rewritten_paths = BTreeSet::new();
    if !paths.is_empty() {
        let edited_paths: HashSet<_> = edits.iter().map(|edit| &edit.path).collect();
        for path in paths {
            if !edited_paths.contains(&path) && has_file(&path)? {
                rewritten_paths.insert(path);
            }
        }
    }
    Ok(rewritten_paths)
}
