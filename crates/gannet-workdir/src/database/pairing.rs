//! Decides whether a database file and the log or journal beside it belong together.
//!
//! SQLite applies whichever side file has the right name. After a copy or a rename of the database
//! alone, that mixes the pages of two databases, so no connection is opened before this check.
//! `journal/database-side-files.md` has the reasoning.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    path::PathBuf,
};

use gannet_model::STATE_DIRECTORY_NAME;
use gannet_platform::{FileExt, FileUse, get_file_use};

use super::{
    Header, SideFile,
    header::HEADER_BYTES,
    side_files::JOURNAL_MAGIC,
    wal::{Frame, Wal, check_filled, is_page_size, read_word},
};
use crate::{
    Workdir,
    filesystem::{Directory, FileStat, has_writer, is_absent, split_path},
};

/// The directory in `.gannet/` that has, for each database with a log, the log's salt and the size
/// and modification time that the database file last had while the two belonged together.
const PAIRINGS_DIRECTORY_NAME: &str = "pairings";
/// How often a check is repeated while an application changes the files.
const MAX_ATTEMPT_COUNT: usize = 5;

/// Why a database is neither committed nor updated. Gannet leaves it and its side files as they are.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SideFileProblem {
    /// The side file with this name has transactions, and its database was renamed or deleted.
    #[error(
        "{0:?} has changes of a database that was renamed or deleted; give the database its old name again, or delete {0:?} to discard them"
    )]
    Orphaned(String),
    /// The side file with this name was written for another file than the one that is beside it.
    #[error(
        "the file changed after {0:?} was written, which may belong to another database; if the file was replaced, close its application and move {0:?} away, and otherwise open and close it in its application"
    )]
    Foreign(String),
    /// The side file with this name has transactions of a database that SQLite cannot read.
    #[error(
        "it is encrypted or damaged, and {0:?} holds part of it; it syncs once its application has closed it"
    )]
    Unreadable(String),
}

impl SideFileProblem {
    /// Returns the problem that `error` was made from, if any.
    pub(crate) fn from_error(error: &io::Error) -> Option<Self> {
        error.get_ref()?.downcast_ref().cloned()
    }
}

/// The side files of one database path.
pub(super) struct SideFiles<'a> {
    pub workdir: &'a Workdir,
    pub directory: &'a Directory,
    /// The path of the database.
    pub path: &'a str,
}

impl SideFiles<'_> {
    /// Returns the frames of the log's committed transactions.
    pub fn list_frames(&self) -> io::Result<Vec<Frame>> {
        let wal = self.open_file(SideFile::Wal)?.map(Wal::open).transpose()?;
        wal.flatten()
            .map_or(Ok(Vec::new()), |wal| wal.list_frames())
    }

    /// Fails with `problem` if SQLite would apply a side file to whichever file has the path.
    pub fn check_empty(&self, problem: fn(String) -> SideFileProblem) -> io::Result<()> {
        if !self.list_frames()?.is_empty() {
            return Err(io::Error::other(problem(self.format_name(SideFile::Wal))));
        }
        match self.open_journal()? {
            Some(_) => Err(io::Error::other(problem(
                self.format_name(SideFile::Journal),
            ))),
            None => Ok(()),
        }
    }

    /// Fails unless the side files were written for `main`, with `WouldBlock` if they keep changing.
    pub fn check_pairing(&self, main: &File) -> io::Result<()> {
        'kinds: for kind in [SideFile::Wal, SideFile::Journal] {
            let name = self.format_name(kind);
            let read_stats =
                || io::Result::Ok((FileStat::read(main)?, self.directory.get_node(&name)?));
            for _ in 0..MAX_ATTEMPT_COUNT {
                let stats = read_stats()?;
                let is_paired = match kind {
                    SideFile::Wal => self.is_wal_paired(main),
                    _ => self.is_journal_paired(main),
                };
                match is_paired {
                    Ok(true) => continue 'kinds,
                    _ if read_stats()? != stats => {}
                    Ok(false) => return Err(io::Error::other(SideFileProblem::Foreign(name))),
                    Err(error) => return Err(error),
                }
            }
            return Err(io::ErrorKind::WouldBlock.into());
        }
        Ok(())
    }

    /// While a log has one salt, SQLite changes the database file only by copying frames into it.
    fn is_wal_paired(&self, main: &File) -> io::Result<bool> {
        let pairing_path = self.get_pairing_path();
        let Some(file) = self.open_file(SideFile::Wal)? else {
            // A remembered salt that stays matches no later log.
            let _ = fs::remove_file(pairing_path);
            return Ok(true);
        };
        // A connection opens the database before its log, and closes it after the log.
        let is_detached =
            has_writer(&file) && get_file_use(main) == FileUse::Closed && has_writer(&file);
        let Some(wal) = Wal::open(file.try_clone()?)? else {
            return Ok(!is_detached);
        };
        // In this order, no checkpoint of an earlier salt can follow `stat`.
        let (stat, wal_stat) = (FileStat::read(main)?, FileStat::read(&file)?);
        let (size, mtime) = (stat.size.to_le_bytes(), stat.mtime_ns.to_le_bytes());
        let pairing = [wal.get_salt(), &size, &mtime].concat();
        let known_pairing = fs::read(&pairing_path).unwrap_or_default();
        if known_pairing == pairing {
            return Ok(!is_detached);
        }
        let (frames, is_known) = (
            wal.list_frames()?,
            known_pairing.starts_with(wal.get_salt()),
        );
        let is_untouched = !is_known && stat.ctime_ns <= wal_stat.ctime_ns;
        let is_paired = !is_detached
            && (frames.is_empty()
                || Header::read(main)?.is_some_and(|header| {
                    header.get_page_bytes() == wal.get_page_bytes()
                        && is_untouched
                        && can_precede(&header, stat.size, &frames)
                })
                || has_checkpoint(main, &wal, &frames)?);
        if is_paired || !is_known {
            // The salt alone keeps a later write to a foreign log from making it look paired.
            let bytes = if is_paired { &pairing } else { wal.get_salt() };
            // Without it, as on a full disk, the next check only has less evidence.
            let _ = fs::create_dir(self.get_pairings_directory());
            if fs::write(&pairing_path, bytes).is_err() {
                let _ = fs::remove_file(&pairing_path);
            }
        }
        Ok(is_paired)
    }

    /// A transaction writes the first page only when it commits, and journals that page before.
    fn is_journal_paired(&self, main: &File) -> io::Result<bool> {
        let Some((journal, head)) = self.open_journal()? else {
            return Ok(true);
        };
        let Some(header) = Header::read(main)? else {
            return Ok(true);
        };
        let (page_count, counter) = (read_word(&head, 16), header.get_change_counter());
        Ok(header.get_page_bytes() == u64::from(read_word(&head, 24))
            && match find_journaled_header(&journal, &head)? {
                Some(original) => counter.wrapping_sub(original.get_change_counter()) <= 1,
                None if page_count == 0 => counter <= 1,
                None => (header.get_page_count()).is_none_or(|count| count == page_count),
            })
    }

    /// Returns the rollback journal and its header, if it has a transaction.
    fn open_journal(&self) -> io::Result<Option<(File, [u8; 28])>> {
        let (Some(file), mut head) = (self.open_file(SideFile::Journal)?, [0; 28]) else {
            return Ok(None);
        };
        let is_filled = check_filled(file.read_exact_at(&mut head, 0))?;
        Ok((is_filled && head.starts_with(&JOURNAL_MAGIC)).then_some((file, head)))
    }

    fn open_file(&self, kind: SideFile) -> io::Result<Option<File>> {
        match self.directory.open_file(&self.format_name(kind)) {
            Err(error) if is_absent(&error) || error.kind() == io::ErrorKind::InvalidFilename => {
                Ok(None)
            }
            result => Ok(Some(result?.0)),
        }
    }

    fn format_name(&self, kind: SideFile) -> String {
        kind.format_name(split_path(self.path).1)
    }

    fn get_pairings_directory(&self) -> PathBuf {
        (self.workdir.root_path.join(STATE_DIRECTORY_NAME)).join(PAIRINGS_DIRECTORY_NAME)
    }

    fn get_pairing_path(&self) -> PathBuf {
        (self.get_pairings_directory()).join(&blake3::hash(self.path.as_bytes()).to_hex()[..32])
    }
}

/// Returns whether the first transaction of `frames` can follow a file with `header` and `size` bytes.
fn can_precede(header: &Header, size: u64, frames: &[Frame]) -> bool {
    let Some(last_index) = frames.iter().position(|frame| frame.page_count > 0) else {
        return true;
    };
    let file_page_count = (size / header.get_page_bytes()) as u32;
    let old_count = header.get_page_count().unwrap_or(file_page_count);
    let (frames, new_count) = (&frames[..=last_index], frames[last_index].page_count);
    // The first page has the page count. Without auto-vacuum, only rewriting every page lowers it.
    let can_shrink = header.has_auto_vacuum() || frames.len() + 1 >= new_count as usize;
    new_count == old_count
        || frames.iter().any(|frame| frame.page_number == 1)
            && (new_count > old_count || can_shrink)
}

/// Returns whether `main` is as a checkpoint of `frames` leaves it. A checkpoint copies the pages whose
/// last frame is in some first transactions, in ascending order, and may be interrupted.
fn has_checkpoint(main: &File, wal: &Wal, frames: &[Frame]) -> io::Result<bool> {
    let page_bytes = wal.get_page_bytes();
    let [mut expected, mut actual] = [(); 2].map(|()| vec![0; page_bytes as usize]);
    // By page, whether the file has its last frame, and the index of that frame.
    let mut pages = BTreeMap::new();
    let (mut last_index, mut last_page_number) = (None, 0);
    for (index, frame) in frames.iter().enumerate() {
        wal.read_page(index, &mut expected)?;
        let offset = u64::from(frame.page_number - 1) * page_bytes;
        let is_copied =
            check_filled(main.read_exact_at(&mut actual, offset))? && actual == expected;
        let was_copied = (pages.insert(frame.page_number, (is_copied, index)))
            .is_some_and(|(was_copied, _)| was_copied);
        // A frame that repeats the one before shows nothing about a later checkpoint.
        if is_copied && !was_copied {
            (last_index, last_page_number) = (Some(index), last_page_number.max(frame.page_number));
        }
    }
    let Some(last_index) = last_index else {
        return Ok(false);
    };
    let rest = frames[last_index..].iter();
    let end_index = last_index + rest.take_while(|frame| frame.page_count == 0).count();
    Ok((pages.range(..=last_page_number))
        .all(|(_, (is_copied, index))| *is_copied || *index > end_index))
}

/// Returns the header that the database had before the transaction of `journal`, if that has the first page.
fn find_journaled_header(journal: &File, head: &[u8; 28]) -> io::Result<Option<Header>> {
    let [sector_bytes, page_bytes] = [20, 24].map(|offset| u64::from(read_word(head, offset)));
    if !is_page_size(page_bytes) || sector_bytes < head.len() as u64 {
        return Ok(None);
    }
    let (mut segment, mut record, mut offset) = (*head, vec![0; page_bytes as usize + 8], 0);
    while check_filled(journal.read_exact_at(&mut segment, offset))?
        && segment.starts_with(&JOURNAL_MAGIC)
    {
        offset += sector_bytes;
        for _ in 0..read_word(&segment, 8) {
            if !check_filled(journal.read_exact_at(&mut record, offset))? {
                return Ok(None);
            }
            let page = &record[4..record.len() - 4];
            let samples = page.iter().rev().skip(199).step_by(200);
            let checksum = samples.fold(read_word(&segment, 12), |sum, byte| {
                sum.wrapping_add((*byte).into())
            });
            if checksum != read_word(&record, record.len() - 4) {
                return Ok(None);
            } else if read_word(&record, 0) == 1 {
                return Ok(Header::parse(&page[..HEADER_BYTES]));
            }
            offset += record.len() as u64;
        }
        offset = offset.next_multiple_of(sector_bytes);
    }
    Ok(None)
}
