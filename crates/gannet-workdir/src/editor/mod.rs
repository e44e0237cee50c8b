//! An editor without a working directory: a client of the gateway, which reads and writes whole files.
//! `docs/gateway.md` describes the behavior.
//!
//! A working directory records one base per file. An editor's files are out of reach, so it records each
//! version that the client may have, and the content of an upload decides between them.

mod bases;
mod commit;
mod deletions;
mod directories;
mod listing;
mod origin;
mod private_files;
mod purges;
mod reader;
mod save;
mod sets;
mod state;

use std::{
    collections::{HashMap, HashSet},
    path::PathBuf,
    sync::Arc,
    time::Instant,
};

use gannet_content::Digest;
use gannet_core::BlockId;
use gannet_local::{FileEntry, LocalError, LocalRepository};
use gannet_model::TreePath;
use gannet_platform::vfs as fs;
use parking_lot::Mutex;

use self::{bases::ClientBase, purges::PurgedVersions, state::EditorState};
pub use self::{
    deletions::EditorActivity,
    directories::Transfer,
    reader::FileReader,
    save::{DigestPrefix, SaveOutcome, Upload, check_name},
    state::EditorNotice,
};
use crate::{
    FileManager, ManageFiles, Notice, Workdir, WorkdirError, filesystem::is_absent, merge::KeyCache,
};

/// The directory with the state of each editor of a repository.
pub(super) const EDITORS_EXTENSION: &str = "editors";

/// The result of a call that changes files.
pub type EditorResult<T> = Result<T, EditorError>;

/// One client's access to one repository. Its calls block, and its changes take turns.
pub struct Editor {
    repository: LocalRepository,
    id: u64,
    name: String,
    state: EditorState,
    activity: Arc<EditorActivity>,
    /// Held during each change.
    caches: Mutex<Caches>,
}

#[derive(Default)]
struct Caches {
    purged: PurgedVersions,
    keys: KeyCache,
    /// When the latest upload of each path began.
    start_times: HashMap<TreePath, Instant>,
}

/// What an editor sees at a path.
#[derive(Clone, Debug)]
pub enum Node {
    Directory,
    File(Box<EditorFile>),
}

/// A file that an editor sees.
#[derive(Clone, Debug)]
pub struct EditorFile {
    pub path: TreePath,
    /// The length of the content, in bytes.
    pub size: u64,
    /// The modification time, in nanoseconds since the Unix epoch.
    pub mtime_ns: i64,
    pub digest: Digest,
    /// It is `None` for a private file, which only this editor sees.
    entry: Option<FileEntry>,
}

/// Why a change was refused. Nothing has changed.
#[derive(Debug, thiserror::Error)]
pub enum EditorError {
    #[error(transparent)]
    Workdir(WorkdirError),
    /// A working directory would never commit the path.
    #[error("{path:?} has a reserved or ignored name, which is never synced")]
    ReservedName { path: TreePath },
    /// The upload has purged content, or may have been edited from it.
    #[error(
        "an admin purged the version of {path:?} that this client had; download the current file and repeat the edit"
    )]
    Purged { path: TreePath },
    /// The client began another upload of the path after this one.
    #[error("this client has sent a later upload of {path:?}")]
    Superseded { path: TreePath },
    /// A deletion or a move would supersede an update that the client has not read.
    #[error("{path:?} has changed since this client read it; download it again first")]
    UnreadUpdate { path: TreePath },
    /// A deletion would supersede a version that arrived after the client's last listing.
    #[error("{path:?} has arrived since this client listed its directory; list that again first")]
    UnlistedFile { path: TreePath },
    /// A working directory would ask for a confirmation, which a client cannot give.
    #[error("so many files can be deleted within a minute only in a working directory")]
    MassDeletion,
    /// Every member could use a secret in the upload.
    #[error(
        "{path:?} holds an invitation link or a secret key, which every member could use; delete that text"
    )]
    Secret { path: TreePath },
}

impl Editor {
    /// Opens the editor `id` of `repository`, and creates its state if necessary. The history calls it `name`.
    pub fn open(
        repository: &impl AsRef<LocalRepository>,
        id: u64,
        name: &str,
        activity: Arc<EditorActivity>,
    ) -> crate::Result<Self> {
        let repository = repository.as_ref();
        Ok(Self {
            state: EditorState::open(&get_state_directory(repository, id))?,
            repository: repository.clone(),
            id,
            name: name.to_owned(),
            activity,
            caches: Mutex::default(),
        })
    }

    /// Deletes the state and the private files of the editor `id`.
    pub fn remove(repository: &impl AsRef<LocalRepository>, id: u64) -> crate::Result<()> {
        let repository = repository.as_ref();
        for path in [
            private_files::get_directory(repository, id)?,
            get_state_directory(repository, id),
        ] {
            match fs::remove_dir_all(&path) {
                Err(error) if is_absent(&error) => {}
                result => result.map_err(WorkdirError::from_io("remove", &path))?,
            }
        }
        Ok(())
    }

    /// Returns the recent uploads that the user should know about, oldest first.
    pub fn list_notices(&self) -> crate::Result<Vec<EditorNotice>> {
        let mut notices = self.state.list_notices()?;
        notices.extend(self.list_incomplete_sets()?);
        Ok(notices)
    }

    /// Returns each path at or below `prefix` with what [`Self::update_properties`] stored for it.
    pub fn list_properties(
        &self,
        prefix: Option<&TreePath>,
    ) -> crate::Result<Vec<(TreePath, Vec<u8>)>> {
        self.state.list_properties(prefix)
    }

    /// Replaces the opaque properties of `path`, which are empty at first. They follow this client's moves and copies.
    pub fn update_properties<E: From<WorkdirError>>(
        &self,
        path: &TreePath,
        update: impl FnOnce(&[u8]) -> Result<Vec<u8>, E>,
    ) -> Result<(), E> {
        let _caches = self.caches.lock();
        let rows = self.state.list_properties(Some(path))?;
        let stored = rows.iter().find(|(other, _)| other == path);
        let bytes = update(stored.map_or(&[], |(_, bytes)| bytes))?;
        Ok(self.state.write_properties(&[], &[(path.clone(), bytes)])?)
    }

    /// Stores a notice. The working directory gets it too, since most clients show only that a request succeeded.
    fn add_notice(&self, path: &TreePath, text: &str) {
        let warn = |error| tracing::warn!(%error, "cannot store a notice of the gateway");
        if !(self.state.add_notice(path, text).map_err(warn)).unwrap_or(true) {
            return;
        }
        let (repository, client, text) =
            (self.repository.clone(), self.name.clone(), text.to_owned());
        let add_to_workdir = move || {
            let Some(workdir) = Workdir::open_configured(&repository)? else {
                return Ok(());
            };
            let (_locked, notice) = (workdir.lock()?, Notice::Gateway { client, text });
            workdir.remove_notices(|other, _| *other == notice)?;
            workdir.add_notice(notice)
        };
        // A long checkout must not delay the response.
        std::thread::spawn(move || add_to_workdir().map_err(warn));
    }

    fn manage_files(&self) -> FileManager<'_> {
        self.repository.manage_files()
    }
}

impl FileManager<'_> {
    /// Returns the roots of every version of each table that an editor has. The merge of its next upload may need any of
    /// them, such as the common ancestor of a file that is already merged, and no remote may be reachable then.
    pub(crate) fn list_editor_roots(&self) -> crate::Result<Vec<BlockId>> {
        let (repository, mut roots) = (self.repository, Vec::new());
        let Ok(entries) = fs::read_dir(get_editors_directory(repository)) else {
            return Ok(roots);
        };
        let mut table_paths = HashSet::new();
        let names = entries.flatten().map(|entry| entry.file_name());
        for id in names.filter_map(|name| u64::from_str_radix(name.to_str()?, 16).ok()) {
            let state = EditorState::open(&get_state_directory(repository, id))?;
            for path in (state.list_paths(None, "%")?.iter()).filter(|path| crate::has_rows(path)) {
                for ClientBase { base, .. } in state.read_bases(path)?.get_active() {
                    table_paths.extend([path.clone(), base.source_path.clone()]);
                }
            }
        }
        let (tree, mut positions) = (repository.get_tree()?, Vec::new());
        for path in &table_paths {
            positions.extend(tree.list_change_positions(path)?);
        }
        repository.for_each_content_at(positions, |path, content, _| {
            roots.extend(table_paths.contains(path).then_some(content.root));
        })?;
        Ok(roots)
    }
}

impl EditorFile {
    /// Returns whether it is stored for this editor only.
    pub fn is_private(&self) -> bool {
        self.entry.is_none()
    }
}

impl From<FileEntry> for EditorFile {
    fn from(entry: FileEntry) -> Self {
        Self {
            path: entry.path.clone(),
            size: entry.size,
            mtime_ns: entry.mtime_ns,
            digest: *entry.content.get_digest(),
            entry: Some(entry),
        }
    }
}

impl From<WorkdirError> for EditorError {
    fn from(error: WorkdirError) -> Self {
        Self::Workdir(error)
    }
}

impl From<LocalError> for EditorError {
    fn from(error: LocalError) -> Self {
        Self::Workdir(error.into())
    }
}

fn get_editors_directory(repository: &LocalRepository) -> PathBuf {
    let layout = repository.get_device().get_layout();
    layout.get_repository_path(&repository.get_id(), EDITORS_EXTENSION)
}

fn get_state_directory(repository: &LocalRepository, id: u64) -> PathBuf {
    get_editors_directory(repository).join(format!("{id:016x}"))
}
