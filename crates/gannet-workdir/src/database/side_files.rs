//! The files that SQLite keeps beside a database. They are never committed or checked out: beside
//! another version of the database, one would corrupt it.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    io,
};

use gannet_local::{FileEntry, Tree};
use gannet_model::TreePath;
use unicode_normalization::UnicodeNormalization;

use super::{
    Database, SideFileProblem,
    header::{MAGIC, read_head},
    is_database_size,
    pairing::SideFiles,
};
use crate::{
    ManageFiles, Result, Scope, SkipReason, SkippedPath, Workdir,
    filesystem::{Directory, DirectoryCache, Node, is_absent, split_path},
    ignore::MissingPathMatcher,
    scanner::FoundFile,
};

pub(super) const JOURNAL_MAGIC: [u8; 8] = [0xd9, 0xd5, 0x05, 0xf9, 0x20, 0xa1, 0x63, 0xd7];

/// A kind of file that SQLite keeps beside a database.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SideFile {
    /// The write-ahead log, `NAME-wal`.
    Wal,
    /// The index of the write-ahead log, `NAME-shm`.
    WalIndex,
    /// The rollback journal, `NAME-journal`.
    Journal,
}

/// How databases alter the result of comparing each listed file's metadata with its record.
#[derive(Default)]
pub struct DatabaseFiles<'a> {
    pub side_paths: HashSet<&'a str>,
    /// The databases whose write-ahead log may have commits that the main file's metadata does not show.
    pub logged_paths: HashSet<&'a str>,
    /// The databases, present or missing, that a side file keeps from being committed.
    pub skipped: Vec<SkippedPath>,
}

impl SideFile {
    pub(super) const ALL: [Self; 3] = [Self::Wal, Self::WalIndex, Self::Journal];

    pub(super) fn format_name(self, database_name: &str) -> String {
        [database_name, self.get_suffix()].concat()
    }

    fn get_suffix(self) -> &'static str {
        let [wal, wal_index, journal] = gannet_platform::SQLITE_SIDE_FILE_SUFFIXES;
        match self {
            Self::Wal => wal,
            Self::WalIndex => wal_index,
            Self::Journal => journal,
        }
    }

    /// Returns whether a file that starts with `head` is of this kind, even with no database at `database_path`.
    fn matches_head(self, database_path: &str, head: &[u8]) -> bool {
        const WAL_INDEX_VERSION: u32 = 3_007_000;
        let has_magic = match self {
            Self::Wal => matches!(head, [0x37, 0x7f, 0x06, 0x82 | 0x83, ..]),
            Self::WalIndex => {
                head.starts_with(&WAL_INDEX_VERSION.to_le_bytes())
                    || head.starts_with(&WAL_INDEX_VERSION.to_be_bytes())
            }
            Self::Journal => head.starts_with(&JOURNAL_MAGIC),
        };
        has_magic || is_blank(head) && split_path(database_path).1.contains('.')
    }
}

/// If `path` has the name of a side file, returns the path of its database and its kind.
pub fn split_side_file_path(path: &str) -> Option<(&str, SideFile)> {
    let strip = |kind: SideFile| Some((path.strip_suffix(kind.get_suffix())?, kind));
    (SideFile::ALL.into_iter().find_map(strip)).filter(|(path, _)| !split_path(path).1.is_empty())
}

/// Converts the error that a file does not exist, or that its name is too long to exist, to `None`.
pub fn convert_absence<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if is_absent(&error) || error.kind() == io::ErrorKind::InvalidFilename => {
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// Returns whether `head` has no magic number yet. SQLite also zeroes it in a journal that it keeps.
fn is_blank(head: &[u8]) -> bool {
    head.iter().take(8).all(|byte| *byte == 0)
}

impl Workdir {
    /// Returns whether `path` is tracked, and its last version is not known to be a database. It opens no working file.
    pub fn is_tracked_non_database(&self, path: &str) -> Result<bool> {
        let record = self.state.get_record(path)?;
        Ok(record.is_some_and(|record| self.find_volatile_fields(&record).is_none()))
    }

    /// Classifies `files`, which a walk of `scope` listed.
    pub(crate) fn find_database_files<'a>(
        &self,
        scope: &'a Scope,
        files: impl Iterator<Item = &'a FoundFile> + Clone,
    ) -> Result<DatabaseFiles<'a>> {
        let (mut directories, mut found) =
            (DirectoryCache::new(&self.root), DatabaseFiles::default());
        let mut database_paths = BTreeSet::from_iter(scope.list_roots());
        for file in files.clone() {
            if self.is_side_file(&mut directories, &file.path, true) {
                found.side_paths.insert(&file.path);
                database_paths.extend(split_side_file_path(&file.path).map(|(path, _)| path));
            }
        }
        // SQLite names a side file after the spelling that the application used for its database.
        if !found.side_paths.is_empty() && self.is_name_folding() {
            let fold_name = |path: &str| path.to_lowercase().nfc().collect::<String>();
            let listed_paths: HashMap<_, _> = (files
                .clone()
                .map(|file| (fold_name(&file.path), file.path.as_str())))
            .collect();
            let respell = |path| *listed_paths.get(&fold_name(path)).unwrap_or(&path);
            database_paths = database_paths.into_iter().map(respell).collect();
        }
        // A scope may name a database without its side files.
        for path in database_paths {
            let Ok((directory, name)) = directories.open_parent(path) else {
                found.logged_paths.insert(path);
                continue;
            };
            let [has_wal, has_journal] = [SideFile::Wal, SideFile::Journal].map(|kind| {
                match convert_absence(directory.get_node(&kind.format_name(name))) {
                    Ok(node) => matches!(node.flatten(), Some(Node::File(stat)) if stat.size > 0),
                    // The database is then read, which reports an error that recurs.
                    Err(_) => true,
                }
            });
            found.logged_paths.extend(has_wal.then_some(path));
            // Any other error recurs when the database is read.
            let result = (has_wal || has_journal).then(|| self.check_side_files(directory, path));
            let Some(problem) =
                result.and_then(|result| SideFileProblem::from_error(&result.err()?))
            else {
                continue;
            };
            let record = self.state.get_record(path)?;
            if record.is_none()
                && MissingPathMatcher::new(self)
                    .is_ignored(path, false)
                    .unwrap_or(false)
            {
                continue;
            }
            // Under its new name, the file lacks the transactions of its side file.
            let inode = record.map(|record| record.stat.inode);
            let renamed = files.clone().filter(|file| {
                matches!(problem, SideFileProblem::Orphaned(_))
                    && Some(file.stat.inode) == inode
                    && is_database_size(file.stat.size)
            });
            let paths = renamed.map(|file| file.path.as_str()).chain([path]);
            found.skipped.extend(paths.map(|path| SkippedPath {
                path: path.to_owned(),
                reason: SkipReason::SideFile(problem.clone()),
            }));
        }
        Ok(found)
    }

    /// Returns whether a directory, symbolic link or special file has the name of a side file of the
    /// database `path`, which SQLite then fails to open.
    pub(crate) fn has_irregular_side_file(&self, path: &str) -> bool {
        let mut directories = DirectoryCache::new(&self.root);
        SideFile::ALL.into_iter().any(|kind| {
            (directories.get_node(&kind.format_name(path)))
                .is_ok_and(|node| !matches!(node, None | Some(Node::File(_))))
        })
    }

    /// Removes the side files of `path`, which is about to get another database. It fails if they have transactions.
    pub(crate) fn remove_side_files(&self, directory: &Directory, path: &str) -> io::Result<()> {
        SideFiles {
            workdir: self,
            directory,
            path,
        }
        .check_empty(SideFileProblem::Orphaned)?;
        for kind in SideFile::ALL {
            let side_name = kind.format_name(split_path(path).1);
            // On Windows the handle would prevent the removal, so it is closed first.
            let file = convert_absence(directory.open_file(&side_name))?;
            if let Some(head) = file.map(|(file, _)| read_head(&file))
                && kind.matches_head(path, &head?)
            {
                directory.remove_file(&side_name)?;
            }
        }
        Ok(())
    }

    /// Fails with a [`SideFileProblem`] if `path` must be left alone, whatever it refers to.
    fn check_side_files(&self, directory: &Directory, path: &str) -> io::Result<()> {
        let side_files = SideFiles {
            workdir: self,
            directory,
            path,
        };
        match directory.get_node(split_path(path).1)? {
            Some(Node::File(stat)) if is_database_size(stat.size) => {
                Database::open(self, directory, path, stat.size).map(drop)
            }
            Some(Node::File(_)) => side_files.check_empty(SideFileProblem::Unreadable),
            None => side_files.check_empty(SideFileProblem::Orphaned),
            Some(_) => Ok(()),
        }
    }

    /// Returns whether a checkout must leave `path` alone, where `tree` has `entry`.
    pub(crate) fn is_side_file_entry(
        &self,
        tree: &Tree,
        path: &TreePath,
        entry: Option<&FileEntry>,
    ) -> Result<bool> {
        let Some((database_path, kind)) = split_side_file_path(path) else {
            return Ok(false);
        };
        let read_entry_head = |entry: &FileEntry| {
            self.read_content_head(
                &self.repository.manage_files().read_content(entry).ok()?,
                entry.size,
            )
        };
        let database_entry = tree.get_file(&TreePath::new_unchecked(database_path))?;
        Ok(
            self.is_side_file(&mut DirectoryCache::new(&self.root), path, false)
                || (entry.and_then(read_entry_head))
                    .is_some_and(|head| kind.matches_head(database_path, &head))
                || (database_entry.as_ref().and_then(read_entry_head))
                    .is_some_and(|head| head.starts_with(MAGIC)),
        )
    }

    /// Returns whether `path` is beside its database on disk, or has the content of a side file.
    /// `is_listed` says that it existed a moment ago, so that it is a journal if it is gone.
    fn is_side_file(&self, directories: &mut DirectoryCache, path: &str, is_listed: bool) -> bool {
        let Some((database_path, kind)) = split_side_file_path(path) else {
            return false;
        };
        // After an I/O error, a listed file waits for the next scan.
        let Ok((directory, name)) = directories.open_parent(path) else {
            return is_listed;
        };
        let database_size = match directory.get_node(split_path(database_path).1) {
            Ok(Some(Node::File(stat))) => Some(stat.size),
            Ok(_) => None,
            Err(_) => return is_listed,
        };
        // Asked first, since closing the index would release the locks of an embedding application.
        let has_header = || {
            let file = self.open_guarded(directory, database_path)?;
            io::Result::Ok(read_head(&file)?.starts_with(MAGIC))
        };
        if database_size.is_some_and(is_database_size) && has_header().unwrap_or(true) {
            return true;
        }
        match (directory.open_file(name)).and_then(|(file, _)| read_head(&file)) {
            Ok(head) => {
                kind.matches_head(database_path, &head)
                    || is_blank(&head)
                        && database_size.is_some_and(|size| size == 0 || is_database_size(size))
            }
            Err(error) => is_listed && error.kind() != io::ErrorKind::PermissionDenied,
        }
    }
}
