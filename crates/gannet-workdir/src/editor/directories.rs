//! Creates directories, and deletes, moves and copies files and directories, each in one commit.

use gannet_local::{FileEntry, Tree};
use gannet_model::{Edit, TreePath};

use super::{
    Caches, Editor, EditorError, EditorResult, Node, SaveOutcome,
    bases::{ClientBase, ClientBases},
    save::{check_name, is_ignored},
};
use crate::{Result, WorkdirError};

/// What [`Editor::transfer_path`] does with its source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transfer {
    Move,
    Copy,
    /// Like `Copy`, but of a directory without its content.
    ShallowCopy,
}

/// The files and the directory markers at or below one path.
struct Subtree {
    files: Vec<FileEntry>,
    markers: Vec<FileEntry>,
}

impl Editor {
    /// Creates the empty directory `path`.
    pub fn create_directory(&self, path: &TreePath) -> EditorResult<()> {
        check_directory_name(path)?;
        let edits = Vec::from_iter(self.repository.get_tree()?.derive_marker_creation(path)?);
        let message = self.format_message("New directory");
        self.repository.lock()?.commit(edits, &message)?;
        Ok(())
    }

    /// Deletes the file or the directory `path`.
    pub fn delete_path(&self, path: &TreePath) -> EditorResult<()> {
        let _caches = self.caches.lock();
        self.delete_locked(path, false)
    }

    /// Moves or copies `source` to `target`, and replaces what is there. Neither may be within the other.
    pub fn transfer_path(
        &self,
        source: &TreePath,
        target: &TreePath,
        transfer: Transfer,
    ) -> EditorResult<SaveOutcome> {
        check_name(target)?;
        let caches = &mut *self.caches.lock();
        let missing = || WorkdirError::NoSuchFile {
            path: source.to_string(),
        };
        let node = self.find_node(source)?.ok_or_else(missing)?;
        let replaced = self.find_node(target)?;
        match node {
            // An application saves by renaming a temporary file over the document, so that is an upload.
            Node::File(file)
                if !matches!(replaced, Some(Node::Directory))
                    && (replaced.is_some()
                        || file.entry.is_none()
                        || is_ignored(target, false)) =>
            {
                if transfer == Transfer::Move {
                    self.check_read(&self.repository.get_tree()?, source)?;
                }
                let outcome = self.save_locked(caches, target, self.read_as_upload(&file)?)?;
                if transfer == Transfer::Move {
                    self.delete_locked(source, true)?;
                }
                return Ok(outcome);
            }
            Node::File(file) if file.entry.is_none() => {
                return Err(EditorError::ReservedName {
                    path: source.clone(),
                });
            }
            Node::File(_) if transfer == Transfer::Move => {
                self.check_read(&self.repository.get_tree()?, source)?
            }
            Node::File(_) => {}
            Node::Directory => check_directory_name(target)?,
        }
        self.transfer_subtree(caches, source, target, transfer)?;
        Ok(SaveOutcome::Committed)
    }

    /// With `is_moved`, its content was just saved elsewhere.
    fn delete_locked(&self, path: &TreePath, is_moved: bool) -> EditorResult<()> {
        let tree = self.repository.get_tree()?;
        let subtree = Subtree::load(&tree, path)?;
        if !is_moved {
            self.check_deletion(&tree, path, &subtree.files)?;
        }
        let mut edits = subtree.list_deletions();
        if !edits.is_empty() {
            edits.extend(derive_parent_marker(&tree, path)?);
            drop(tree);
            (self.repository.lock()?).commit(edits, &self.format_message("Deletion"))?;
        }
        self.state.write_bases(&self.list_cleared_bases(path)?)?;
        self.state.write_properties(&[path], &[])?;
        Ok(self.remove_private_files(path)?)
    }

    fn transfer_subtree(
        &self,
        caches: &mut Caches,
        source: &TreePath,
        target: &TreePath,
        transfer: Transfer,
    ) -> EditorResult<()> {
        let (files, tree) = (self.manage_files(), self.repository.get_tree()?);
        let replaced = Subtree::load(&tree, target)?;
        self.check_deletion(&tree, target, &replaced.files)?;
        let mut subtree = Subtree::load(&tree, source)?;
        let is_directory = tree.is_directory(source)?;
        if transfer == Transfer::ShallowCopy && is_directory {
            subtree.files.clear();
            subtree.markers.clear();
        }
        let (mut edits, mut rows) = (replaced.list_deletions(), self.list_cleared_bases(target)?);
        if transfer == Transfer::Move {
            edits.extend(subtree.list_deletions());
            if target.get_parent() != source.get_parent() {
                edits.extend(derive_parent_marker(&tree, source)?);
            }
            rows.extend(self.list_cleared_bases(source)?);
        }
        if is_directory && subtree.files.is_empty() && subtree.markers.is_empty() {
            edits.extend(target.to_directory_marker().map(|path| Edit {
                path,
                file: Some(gannet_model::FileData::new_inline("", 0)),
                base: None,
            }));
        }
        // The client knows the content of a new name if it knew that of the old one.
        let (mut copies, mut known) = (Vec::new(), Vec::new());
        for entry in subtree.files.iter().chain(&subtree.markers) {
            if (self.find_merged_base(&tree, &entry.path)?)
                .is_some_and(|base| base.versions.len() > entry.base.versions.len())
            {
                let path = entry.path.clone();
                return Err(WorkdirError::ContentPending { path }.into());
            }
            let path = move_path(&entry.path, source, target).map_err(WorkdirError::from)?;
            let digest = *entry.content.get_digest();
            if self
                .load_bases(&entry.path)?
                .0
                .first()
                .is_some_and(|base| base.digest == digest)
            {
                known.push(ClientBase::new_pending(&path, digest));
            }
            copies.push(FileEntry {
                path,
                ..entry.clone()
            });
        }
        drop(tree);
        let named = Vec::from_iter(copies.iter().map(|entry| (&entry.path, None)));
        let mut anchors = self.list_anchors(caches, &named)?;
        anchors.retain(|anchor| !anchor.path.is_within(source) && !anchor.path.is_within(target));
        let (views, versions): (Vec<_>, Vec<_>) = copies.iter().partition(|entry| entry.is_view());
        edits.extend(files.copy_entries(versions.iter().map(|entry| (*entry, &entry.path, None)))?);
        let mut writer = self.repository.lock()?;
        let views = Vec::from_iter(views.into_iter().map(|view| (view, None)));
        edits.extend(files.import_views(&mut writer, views, true)?);
        let action = if transfer == Transfer::Move {
            "Move"
        } else {
            "Copy"
        };
        let commit =
            files.commit_with_anchors(writer, edits, &anchors, &self.format_message(action))?;
        rows.extend(known.into_iter().map(|pending| {
            let (path, base) = (
                pending.target.clone(),
                commit.bases[&pending.target].clone(),
            );
            (path, ClientBases(vec![ClientBase { base, ..pending }]))
        }));
        self.state.write_bases(&rows)?;
        let properties = self.state.list_properties(Some(source))?.into_iter();
        let properties = properties
            .filter(|(path, _)| transfer != Transfer::ShallowCopy || path == source)
            .filter_map(|(path, bytes)| Some((move_path(&path, source, target).ok()?, bytes)));
        let cleared = [target, source];
        (self.state).write_properties(
            &cleared[..1 + usize::from(transfer == Transfer::Move)],
            &Vec::from_iter(properties),
        )?;
        self.remove_private_files(target)?;
        for file in self.list_private_files(Some(source))? {
            if transfer != Transfer::ShallowCopy
                && let Ok(path) = move_path(&file.path, source, target)
            {
                self.store_private_file(&path, &self.read_as_upload(&file)?)?;
            }
        }
        match transfer {
            Transfer::Move => Ok(self.remove_private_files(source)?),
            _ => Ok(()),
        }
    }

    fn list_cleared_bases(&self, prefix: &TreePath) -> Result<Vec<(TreePath, ClientBases)>> {
        let paths = self.state.list_paths(Some(prefix), "%")?.into_iter();
        Ok(paths.map(|path| (path, ClientBases::default())).collect())
    }
}

impl Subtree {
    fn load(tree: &Tree, path: &TreePath) -> Result<Self> {
        let mut markers = Vec::new();
        for directory in tree.list_marked_directories(Some(path))? {
            markers.extend(tree.get_directory_marker(&directory)?);
        }
        Ok(Self {
            files: tree.list_files(Some(path))?,
            markers,
        })
    }

    fn list_deletions(&self) -> Vec<Edit> {
        Vec::from_iter(self.files.iter().chain(&self.markers).map(|entry| Edit {
            path: entry.path.clone(),
            file: None,
            base: Some(entry.base.clone()),
        }))
    }
}

/// Returns where `path`, which is within `source`, is once that has the name `target`.
fn move_path(
    path: &TreePath,
    source: &TreePath,
    target: &TreePath,
) -> Result<TreePath, gannet_model::PathError> {
    TreePath::new(format!("{target}{}", &path[source.len()..]))
}

fn check_directory_name(path: &TreePath) -> EditorResult<()> {
    match is_ignored(path, true) || path.to_directory_marker().is_none() {
        true => Err(EditorError::ReservedName { path: path.clone() }),
        false => check_name(path),
    }
}

/// Returns the edit that keeps the directory of `path`, if it has nothing else.
fn derive_parent_marker(tree: &Tree, path: &TreePath) -> Result<Option<Edit>> {
    let Some(parent) = path.get_parent() else {
        return Ok(None);
    };
    for entry in tree.iter_files(Some(&parent))? {
        if !entry?.path.is_within(path) {
            return Ok(None);
        }
    }
    Ok(tree.derive_marker_creation(&parent)?)
}
