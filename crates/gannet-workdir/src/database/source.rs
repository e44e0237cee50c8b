//! Reads a file that may be a database in use, anywhere on the machine, without a connection.

use std::{
    io::{self, Read, Seek},
    path::{Path, PathBuf},
};

use gannet_platform::vfs::{self as fs, File, GuardedFile, TemporaryFile};

use super::{
    Header, SideFile,
    connections::is_write_locked,
    header::{MAGIC, read_head},
    overlay::SidePages,
    side_files::{JOURNAL_MAGIC, convert_absence},
    wal::{Wal, check_filled},
};

/// A file to import. A database is read with the transactions in its write-ahead log, and closing
/// it releases none of the locks that this process holds on it.
pub struct SourceFile {
    file: GuardedFile,
    path: PathBuf,
}

impl SourceFile {
    /// Opens the regular file at `path`.
    pub fn open(path: &Path) -> io::Result<Self> {
        // SQLite also derives the names of side files from the target of a symbolic link.
        let path = fs::canonicalize(path)?;
        let file = match GuardedFile::find_unclosed(&path) {
            Some(file) => file,
            None => GuardedFile::new(File::open(&path)?, true),
        };
        Ok(Self { file, path })
    }

    /// Returns the descriptor, for reading its metadata.
    pub fn get_file(&self) -> &File {
        &self.file
    }

    /// Calls `read` with the content, which is consistent if this returns `Ok` and the file's metadata
    /// is the same before and after. Fails with `WouldBlock` if a transaction prevents that.
    pub fn read_content<T>(&self, read: impl FnOnce(&mut dyn Read) -> T) -> io::Result<T> {
        let mut file = &*self.file;
        let is_database = read_head(file)?.starts_with(MAGIC);
        let mut head = [0; JOURNAL_MAGIC.len()];
        if let Some(journal) = self.open_side_file(SideFile::Journal)? {
            check_filled(journal.read_exact_at(&mut head, 0))?;
        }
        if head == JOURNAL_MAGIC || is_database && is_write_locked(file) {
            let message = "the database has an unfinished transaction; end it, or after a crash open and close the database in its application";
            return Err(io::Error::new(io::ErrorKind::WouldBlock, message));
        }
        let wal = self
            .open_side_file(SideFile::Wal)?
            .map(Wal::open)
            .transpose()?
            .flatten();
        let pages = wal.as_ref().map(Wal::index_pages).transpose()?.flatten();
        let Some((wal, pages)) = wal.zip(pages) else {
            file.rewind()?;
            return Ok(read(&mut file));
        };
        self.check_page_bytes(&pages)?;
        let value = read(&mut pages.apply_to(file));
        wal.check_salt()?;
        Ok(value)
    }

    /// Replaces the file at `path` with its content, so that it needs no side file, and removes those.
    pub(crate) fn apply_side_files(path: &Path) -> io::Result<()> {
        let source = Self::open(path)?;
        if source.open_side_file(SideFile::Wal)?.is_some()
            || source.open_side_file(SideFile::Journal)?.is_some()
        {
            let output = TemporaryFile::new_in(path.parent().unwrap_or(path))?;
            source.read_content(|input| io::copy(input, &mut output.as_file()))??;
            drop(source);
            output.persist(path)?;
        }
        Self::remove_side_files(path)
    }

    /// Removes the side files of `path`, whatever they hold.
    pub(crate) fn remove_side_files(path: &Path) -> io::Result<()> {
        let remove_file =
            |kind| convert_absence(fs::remove_file(format_side_path(path, kind))).map(drop);
        SideFile::ALL.into_iter().try_for_each(remove_file)
    }

    fn check_page_bytes(&self, pages: &SidePages) -> io::Result<()> {
        match Header::read(&self.file)? {
            Some(header) if header.get_page_bytes() == pages.page_bytes => Ok(()),
            _ => Err(io::Error::other(
                "it is encrypted or damaged, and its write-ahead log holds part of it; close it in its application",
            )),
        }
    }

    fn open_side_file(&self, kind: SideFile) -> io::Result<Option<File>> {
        let path = format_side_path(&self.path, kind);
        // Opening a FIFO would block.
        match convert_absence(fs::metadata(&path))? {
            Some(metadata) if metadata.is_file() => convert_absence(File::open(path)),
            _ => Ok(None),
        }
    }
}

fn format_side_path(database_path: &Path, kind: SideFile) -> PathBuf {
    let mut path = database_path.as_os_str().to_owned();
    path.push(kind.format_name(""));
    path.into()
}
