//! Saves one uploaded file.

use std::{
    io::{self, Seek, Write},
    time::Instant,
};

use gannet_content::{ContentError, Digest};
use gannet_local::{Tree, convert_to_unix_ns, home::read_key_file};
use gannet_merge::Format;
use gannet_model::{FileSet, MAX_NAME_BYTES, TreePath};
use gannet_platform::vfs::File;
use gannet_store::filesystem::DiskSpace;

use super::{
    Caches, Editor, EditorError, EditorResult,
    bases::{ClientBase, ClientBases},
    commit::UploadEdit,
    origin::UploadOrigin,
};
use crate::{
    Result, WorkdirError,
    database::{hash_file, split_side_file_path},
    examine::secrets::has_live_secret,
    filesystem::list_ancestors,
    ignore::{IgnoreRules, is_unsynced_path},
};

/// The leading bytes of a digest, by which a client names a version.
pub type DigestPrefix = [u8; 16];

/// The complete content that a client has sent.
pub struct Upload {
    pub(super) file: File,
    pub(super) size: u64,
    pub(super) digest: Digest,
    /// The modification time, in nanoseconds since the Unix epoch.
    pub mtime_ns: i64,
    /// The digest of the version that the client says it has edited.
    pub base_digest: Option<DigestPrefix>,
}

/// What became of an upload.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SaveOutcome {
    /// It is a new version at its path.
    Committed,
    /// It is an unedited version, and changed nothing.
    Unchanged,
    /// Its base is in doubt, or was for an earlier upload, so it is a version of this other path.
    Renamed(TreePath),
    /// It has an ignored name, so it is stored for this client only.
    Private,
    /// It is stored for this client until the other parts of its shapefile agree with it.
    Incomplete,
    /// It is a side file of a database, which fits no other version than the client's.
    Discarded,
}

impl Upload {
    /// Takes the content of `file`, with the current time.
    pub fn new(file: File) -> Result<Self> {
        let now_ns = convert_to_unix_ns(std::time::SystemTime::now());
        Ok(Self {
            size: file.metadata().map_err(ContentError::Input)?.len(),
            digest: hash_file(&file).map_err(ContentError::Input)?,
            file,
            mtime_ns: now_ns - now_ns.rem_euclid(1_000_000_000),
            base_digest: None,
        })
    }

    /// Returns the BLAKE3 hash of the content.
    pub fn get_digest(&self) -> Digest {
        self.digest
    }

    pub(super) fn copy_to(&self, output: &mut dyn Write) -> Result<()> {
        let mut file = &self.file;
        let result = file.rewind().and_then(|()| io::copy(&mut file, output));
        Ok(result.map(drop).map_err(ContentError::Input)?)
    }
}

impl Editor {
    /// Saves `upload` at `path`, durably, as an edit of the version that the client had.
    ///
    /// Its request began at `start_time`. A client that gave up on a request sends a newer file, which the
    /// older one must not replace.
    pub fn save_file(
        &self,
        path: &TreePath,
        upload: Upload,
        start_time: Instant,
    ) -> EditorResult<SaveOutcome> {
        let caches = &mut *self.caches.lock();
        let latest = caches.start_times.entry(path.clone()).or_insert(start_time);
        if *latest > start_time {
            return Err(EditorError::Superseded { path: path.clone() });
        }
        *latest = start_time;
        self.save_locked(caches, path, upload)
    }

    /// Creates an empty file at `path` that only this client sees, as a lock on a new name needs.
    pub fn reserve_name(&self, path: &TreePath) -> EditorResult<()> {
        check_name(path)?;
        let _caches = self.caches.lock();
        Ok(self.store_private_file(path, &Upload::new(self.create_spool_file()?)?)?)
    }

    /// Returns an empty file in the home. It has no name, so nothing of it outlasts the process.
    pub fn create_spool_file(&self) -> Result<File> {
        let home = self.repository.get_device().get_home();
        let file = tempfile::tempfile_in(home).map_err(WorkdirError::from_io("write in", home))?;
        Ok(File::new(file))
    }

    /// Fails unless `byte_count` bytes fit in the home, above the reserve.
    pub fn check_space(&self, byte_count: u64) -> Result<()> {
        let home = self.repository.get_device().get_home();
        let check = |space: DiskSpace| match byte_count
            < space.free_bytes.saturating_sub(space.get_reserve_bytes())
        {
            true => Ok(()),
            false => Err(io::ErrorKind::StorageFull.into()),
        };
        (DiskSpace::measure(home).and_then(check)).map_err(WorkdirError::from_io("write in", home))
    }

    pub(super) fn save_locked(
        &self,
        caches: &mut Caches,
        path: &TreePath,
        upload: Upload,
    ) -> EditorResult<SaveOutcome> {
        check_name(path)?;
        caches.purged.update(&self.repository)?;
        let tree = self.repository.get_tree()?;
        if tree.get_file(path)?.is_none() {
            if is_side_file(&tree, path)? {
                // Its client deletes it at the end of the transaction, which must succeed.
                self.store_private_file(path, &Upload::new(self.create_spool_file()?)?)?;
                return Ok(SaveOutcome::Discarded);
            }
            if is_ignored(path, false) {
                self.store_private_file(path, &upload)?;
                return Ok(SaveOutcome::Private);
            }
        }
        drop(tree);
        let bases = self.load_bases(path)?;
        let outcome = match FileSet::find(path) {
            Some(set) => self.save_part(caches, (set, path), upload, &bases),
            None => self.save_single_file(caches, path, upload, &bases),
        };
        let had_purged_base =
            (bases.get_active().iter()).any(|base| caches.purged.contains_base(base));
        let notice = match &outcome {
            Err(error @ (EditorError::Purged { .. } | EditorError::Secret { .. })) => {
                format!("An upload was refused: {error}")
            }
            Ok(SaveOutcome::Renamed(target)) => format!(
                "An upload of {path:?} was saved as {target:?}, since the version that it was edited from is in doubt"
            ),
            Ok(SaveOutcome::Committed) if had_purged_base => format!(
                "{path:?} was uploaded by a client that had a purged version before its last download; check it for the purged content"
            ),
            _ => return outcome,
        };
        self.add_notice(path, &notice);
        outcome
    }

    pub(super) fn save_single_file(
        &self,
        caches: &mut Caches,
        path: &TreePath,
        upload: Upload,
        bases: &ClientBases,
    ) -> EditorResult<SaveOutcome> {
        let (target, base) = match self.find_origin((path, &upload), bases, &caches.purged)? {
            UploadOrigin::Equal(base) => {
                // A repeated upload says nothing about the later ones.
                if bases
                    .find_digest(&base.digest)
                    .is_none_or(|index| index == 0)
                {
                    self.record_equal_upload(path, bases, base)?;
                }
                self.remove_private_files(path)?;
                return Ok(SaveOutcome::Unchanged);
            }
            UploadOrigin::Edit(base) => (base.target.clone(), Some(base)),
            UploadOrigin::New => (path.clone(), None),
            UploadOrigin::Unknown => (self.choose_copy_paths(&[path])?.remove(0), None),
        };
        let is_stale = (base.as_ref().zip(bases.0.first()))
            .is_some_and(|(base, newest)| base.digest != newest.digest);
        let edit = UploadEdit {
            path: path.clone(),
            target,
            upload,
            base,
        };
        let outcome = self.commit_uploads(caches, &[edit], path)?;
        if is_stale {
            let text = format!(
                "An upload of {path:?} lacked what this client had last downloaded or uploaded, which was kept beside it"
            );
            self.add_notice(path, &text);
        }
        Ok(outcome)
    }

    /// Fails if every member could use a secret in `upload`.
    pub(super) fn check_secrets(&self, path: &TreePath, upload: &Upload) -> EditorResult<()> {
        let mut file = &upload.file;
        let mut search = || -> io::Result<Result<bool>> {
            file.rewind()?;
            match path.ends_with(".key") && read_key_file(file)?.is_some() {
                true => Ok(Ok(true)),
                false => has_live_secret(&self.repository, file, upload.size),
            }
        };
        match search().map_err(|error| WorkdirError::from(ContentError::Input(error)))?? {
            true => Err(EditorError::Secret { path: path.clone() }),
            false => Ok(()),
        }
    }

    /// Records that the client has `base` at `path`, as its upload proves.
    pub(super) fn record_equal_upload(
        &self,
        path: &TreePath,
        earlier: &ClientBases,
        base: ClientBase,
    ) -> Result<()> {
        let mut bases = earlier.clone();
        bases.add_base(ClientBase {
            is_upload: true,
            ..base
        });
        match bases == *earlier {
            true => Ok(()),
            false => self.state.write_bases(&[(path.clone(), bases)]),
        }
    }

    /// Returns an unused name for each of `paths`, with the same suffix before each extension.
    pub(super) fn choose_copy_paths(&self, paths: &[&TreePath]) -> Result<Vec<TreePath>> {
        let tree = self.repository.get_tree()?;
        'attempts: for number in 1_u64.. {
            let suffix = match number {
                1 => format!(".from-{}", self.name),
                _ => format!(".from-{}-{number}", self.name),
            };
            let mut copies = Vec::new();
            for path in paths {
                let (name, limit) = (path.get_name(), MAX_NAME_BYTES / 2);
                let index = (name.rfind('.')).filter(|index| *index > 0 && name.len() - index < 32);
                let (stem, extension) = name.split_at(index.unwrap_or(name.len()));
                let directory = &path[..path.len() - name.len()];
                let stem = &stem[..stem.floor_char_boundary(limit)];
                let copy = TreePath::new([directory, stem, &suffix, extension].concat())?;
                if tree.get_file(&copy)?.is_some() || tree.is_directory(&copy)? {
                    continue 'attempts;
                }
                copies.push(copy);
            }
            return Ok(copies);
        }
        unreachable!("a tree has fewer than 2^64 files")
    }
}

/// Fails if no working directory would check `path` out.
pub fn check_name(path: &TreePath) -> EditorResult<()> {
    let has_marker = path
        .split('/')
        .any(|name| name == gannet_model::DIRECTORY_MARKER_NAME);
    match is_unsynced_path(path) || has_marker {
        true => Err(EditorError::ReservedName { path: path.clone() }),
        false => Ok(()),
    }
}

/// Returns whether the built-in ignore rules match `path` or one of its directories.
pub(super) fn is_ignored(path: &TreePath, is_directory: bool) -> bool {
    let rules = IgnoreRules::new(false);
    rules.is_ignored(path, is_directory)
        || list_ancestors(path).any(|directory| rules.is_ignored(directory, true))
}

/// Returns whether `path` is the journal or the log of a database.
pub(super) fn is_side_file(tree: &Tree, path: &TreePath) -> Result<bool> {
    let Some((database, _)) = split_side_file_path(path) else {
        return Ok(false);
    };
    Ok(Format::detect(database, &[]) == Format::Sqlite
        || [".db", ".sqlite", ".sqlite3", ".mbtiles"]
            .iter()
            .any(|end| database.ends_with(end))
        || (tree.get_file(&TreePath::new_unchecked(database))?)
            .is_some_and(|entry| crate::is_database_size(entry.size)))
}
