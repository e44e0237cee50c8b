//! Ends a conflict by keeping every version as a file of its own.

use gannet_local::{CONFLICT_MARKER, FileEntry};
use gannet_model::TreePath;

use super::{RestoreReport, Scope, Workdir, WorkdirError};
use crate::{FileManager, Result};

/// The most characters of an author's name in a file name. The result is never longer than the conflict name.
const MAX_AUTHOR_BYTES: usize = 14;

impl FileManager<'_> {
    /// Ends the conflict at `path`: it keeps what `path` contains now, and each conflict copy under
    /// a name with its author, such as `counts (bob).csv`.
    pub fn keep_all_versions(
        &self,
        workdir: Option<&Workdir>,
        path: &TreePath,
    ) -> Result<RestoreReport> {
        let locked = workdir.map(Workdir::lock).transpose()?;
        let copies = self.list_copies(path)?;
        if copies.is_empty() {
            return Err(WorkdirError::NoConflict { path: path.clone() });
        }
        if let Some(locked) = &locked {
            // A copy with an edit becomes a file of its own.
            locked.save_edits(
                &Scope::from_paths(copies.iter().map(|copy| copy.path.as_str())),
                false,
            )?;
        }
        let (copies, tree, names) = (
            self.list_copies(path)?,
            self.repository.get_tree()?,
            self.repository.load_member_names()?,
        );
        if copies.is_empty() {
            return Ok(RestoreReport::default());
        }
        if tree.get_file(path)?.is_none() {
            return Err(WorkdirError::DirectoryConflict {
                path: path.clone(),
                copy: copies[0].path.clone(),
            });
        }
        let (mut authors, mut new_paths) = (
            self.repository.create_author_index()?,
            Vec::<TreePath>::new(),
        );
        // The parts of a file set share their stem, and so do their new names.
        for parts in
            copies.chunk_by(|left, right| split_name(&left.path).1 == split_name(&right.path).1)
        {
            let author: String = (names.get_name(&authors.get_author(&parts[0])?).chars())
                .filter(|character| character.is_alphanumeric())
                .collect();
            let author = &author[..author.floor_char_boundary(MAX_AUTHOR_BYTES)];
            for number in 1.. {
                let label = if number == 1 && !author.is_empty() {
                    author.to_owned()
                } else {
                    format!("{author} {number}")
                };
                let (mut candidates, mut is_free) = (Vec::new(), true);
                for (stem, _, extension) in parts.iter().map(|part| split_name(&part.path)) {
                    let candidate = TreePath::new(format!("{stem} ({}){extension}", label.trim()))?;
                    is_free &= !new_paths.contains(&candidate)
                        && tree.iter_files(Some(&candidate))?.next().is_none();
                    candidates.push(candidate);
                }
                if is_free {
                    new_paths.append(&mut candidates);
                    break;
                }
            }
        }
        drop(tree);
        let edits = self.copy_entries(
            copies
                .iter()
                .zip(&new_paths)
                .map(|(copy, path)| (copy, path, None)),
        )?;
        let commit = self.repository.lock()?.commit(
            edits,
            &format!("Keep every version of {:.200}", path.as_str()),
        )?;
        drop(locked);
        let mut report = self.resolve_copied_conflict(workdir, path, &copies)?;
        report.operation_ids.splice(..0, commit.operation_ids);
        Ok(report)
    }

    /// Returns the conflict copies of `path` and of the other parts of its file set, in path order.
    fn list_copies(&self, path: &TreePath) -> Result<Vec<FileEntry>> {
        let tree = self.repository.get_tree()?;
        let conflicts = tree
            .list_conflicts()?
            .into_iter()
            .filter(|conflict| conflict.path == *path);
        let mut copies = Vec::from_iter(
            conflicts
                .flat_map(|conflict| conflict.copies)
                .chain(tree.iter_set_copies(path)?.cloned()),
        );
        copies.sort_by(|left, right| left.path.cmp(&right.path));
        copies.dedup_by(|left, right| left.path == right.path);
        Ok(copies)
    }
}

/// Returns the parts of a conflict name: what precedes the marker, the version's digits, and the extension.
fn split_name(path: &str) -> (&str, &str, &str) {
    let (stem, rest) = path.rsplit_once(CONFLICT_MARKER).unwrap_or((path, ""));
    let (version, extension) = rest.split_at(rest.find('.').unwrap_or(rest.len()));
    (stem, version, extension)
}
