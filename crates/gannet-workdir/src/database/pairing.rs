//! Decides whether a database file and the log or journal beside it belong together.
//!
//! SQLite applies whichever side file has the right name. After a copy or a rename of the database
//! alone, that mixes the pages of two databases, so no connection is opened before this check.
//! `journal/database-side-files.md` has the reasoning.

use std::{collections::BTreeMap, io, path::PathBuf};

use gannet_model::STATE_DIRECTORY_NAME;
use gannet_platform::{
    FileUse,
    vfs::{self as fs, File, GuardedFile},
};
use rusqlite::OpenFlags;

use super::{
    Database, Header, SideFile, begin_reading,
    header::HEADER_BYTES,
    overlay::{SidePages, hash_with_fields},
    side_files::{JOURNAL_MAGIC, convert_absence},
    wal::{Frame, Wal, check_filled, is_page_size, read_word},
};
use crate::{
    Workdir,
    filesystem::{Directory, FileStat, split_path},
    record::Record,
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
        self.open_wal()?
            .map_or(Ok(Vec::new()), |wal| wal.list_frames())
    }

    /// Returns the log, unless SQLite would ignore it.
    pub fn open_wal(&self) -> io::Result<Option<Wal>> {
        Ok(self
            .open_file(SideFile::Wal)?
            .map(Wal::open)
            .transpose()?
            .flatten())
    }

    /// Returns the log's index, on which a connection of this process may hold locks.
    pub fn open_wal_index(&self) -> io::Result<Option<GuardedFile>> {
        let path = SideFile::WalIndex.format_name(self.path);
        match GuardedFile::find_unclosed(&self.workdir.root_path.join(path)) {
            None => {
                Ok((self.open_file(SideFile::WalIndex)?).map(|file| GuardedFile::new(file, true)))
            }
            file => Ok(file),
        }
    }

    /// Remembers that the log belongs to the main file, if the two together are the version of `record`.
    /// Power loss during the checkpoint of an update can leave no other evidence of that.
    pub fn pair_wal_by_content(&self, record: &Record) -> io::Result<()> {
        let Some(wal) = self.open_wal()? else {
            return Ok(());
        };
        let main = self.workdir.open_guarded(self.directory, self.path)?;
        let stat = main.read_stat()?;
        if let Some(pages) = wal.index_pages()?
            && self.has_version(&main, &pages, record)?
        {
            fs::create_dir_all(self.get_pairings_directory())?;
            fs::write(self.get_pairing_path(), encode_pairing(&wal, &stat))?;
        }
        Ok(())
    }

    /// Returns whether `main` becomes the version of `record` once `pages` are applied.
    fn has_version(&self, main: &File, pages: &SidePages, record: &Record) -> io::Result<bool> {
        let fields = self.workdir.find_volatile_fields(record);
        Ok(pages.get_size() == record.stat.size
            && hash_with_fields(pages.apply_to(main), fields.as_ref())?
                == *record.content.get_digest())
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
            let get_node = || convert_absence(self.directory.get_node(&name));
            let read_stats = || io::Result::Ok((main.read_stat()?, get_node()?));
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
            file.has_writer() && main.get_use() == FileUse::Closed && file.has_writer();
        let Some(wal) = Wal::open(file.try_clone()?)? else {
            return Ok(!is_detached);
        };
        // In this order, no checkpoint of an earlier salt can follow `stat`.
        let (stat, wal_stat) = (main.read_stat()?, file.read_stat()?);
        let pairing = encode_pairing(&wal, &stat);
        let known_pairing = convert_absence(fs::read(&pairing_path))?.unwrap_or_default();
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
                || has_checkpoint(main, &wal, &frames, self.read_checkpointed_count(&wal)?)?);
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

    fn read_checkpointed_count(&self, wal: &Wal) -> io::Result<usize> {
        (self.open_wal_index()?).map_or(Ok(0), |index| wal.read_checkpointed_count(&index))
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
    pub fn open_journal(&self) -> io::Result<Option<(File, [u8; 28])>> {
        let (Some(file), mut head) = (self.open_file(SideFile::Journal)?, [0; 28]) else {
            return Ok(None);
        };
        let is_filled = check_filled(file.read_exact_at(&mut head, 0))?;
        Ok((is_filled && head.starts_with(&JOURNAL_MAGIC)).then_some((file, head)))
    }

    pub fn open_file(&self, kind: SideFile) -> io::Result<Option<File>> {
        let opened = convert_absence(self.directory.open_file(&self.format_name(kind)))?;
        Ok(opened.map(|(file, _)| file))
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

impl Database<'_> {
    /// Fails with a [`SideFileProblem`] if a connection would roll back a journal that may be another file's.
    ///
    /// Copies of one database agree in their counters and page counts. So the journal must have been
    /// written after the main file, or must turn that into its recorded version.
    pub(super) fn check_hot_journal(&self) -> io::Result<()> {
        let side_files = self.get_side_files();
        let Some((journal, head)) = side_files.open_journal()? else {
            return Ok(());
        };
        let (stat, journal_stat) = (self.file.read_stat()?, journal.read_stat()?);
        let is_first_transaction = read_word(&head, 16) == 0 && Header::read(&self.file)?.is_none();
        // The journal's ctime is no evidence: SQLite sets its owner whenever root opens it.
        if stat.ctime_ns <= journal_stat.mtime_ns || is_first_transaction || journal.has_writer() {
            return Ok(());
        }
        // Where leases do not show a running transaction, only a connection can tell it from a crashed one.
        let connection = self.connect(OpenFlags::SQLITE_OPEN_READ_ONLY)?;
        match begin_reading(&connection) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => drop(connection),
            Err(error) if error.kind() != io::ErrorKind::InvalidData => return Err(error),
            _ => return Ok(()),
        }
        let record = (self.workdir.state.get_record(self.path)).map_err(io::Error::other)?;
        if let Some((record, pages)) = record.zip(index_journal(&journal, &head, |_| false)?)
            && side_files.has_version(&self.file, &pages, &record)?
        {
            return Ok(());
        }
        Err(match self.file.read_stat()? == stat {
            true => io::Error::other(SideFileProblem::Foreign(
                side_files.format_name(SideFile::Journal),
            )),
            false => io::ErrorKind::WouldBlock.into(),
        })
    }
}

fn encode_pairing(wal: &Wal, stat: &FileStat) -> Vec<u8> {
    let (size, mtime) = (stat.size.to_le_bytes(), stat.mtime_ns.to_le_bytes());
    [wal.get_salt(), &size, &mtime].concat()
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
    // With `SQLITE_FCNTL_CHUNK_SIZE`, a commit may record the page count of the padded file.
    [old_count, file_page_count].contains(&new_count)
        || frames.iter().any(|frame| frame.page_number == 1)
            && (new_count > old_count || can_shrink)
}

/// Returns whether `main` is as a checkpoint of `frames` leaves it. A checkpoint copies the pages whose
/// last frame is in some first transactions, in ascending order, and may be interrupted.
/// `checkpointed_count` is the number of frames that the log's index reports as copied, or 0.
fn has_checkpoint(
    main: &File,
    wal: &Wal,
    frames: &[Frame],
    checkpointed_count: usize,
) -> io::Result<bool> {
    let page_bytes = wal.get_page_bytes();
    let [mut expected, mut actual] = [(); 2].map(|()| vec![0; page_bytes as usize]);
    // By page, whether the file has its last frame, and the index of that frame.
    let mut pages = BTreeMap::new();
    let (mut last_index, mut last_page_number, mut has_copied_frame) = (None, 0, false);
    for (index, frame) in frames.iter().enumerate() {
        wal.read_page(index, &mut expected)?;
        let offset = u64::from(frame.page_number - 1) * page_bytes;
        let is_copied =
            check_filled(main.read_exact_at(&mut actual, offset))? && actual == expected;
        let was_copied = (pages.insert(frame.page_number, (is_copied, index)))
            .is_some_and(|(was_copied, _)| was_copied);
        has_copied_frame |= is_copied && index < checkpointed_count;
        // A frame that repeats the one before shows nothing about a later checkpoint.
        if is_copied && !was_copied {
            (last_index, last_page_number) = (Some(index), last_page_number.max(frame.page_number));
        }
    }
    // A later frame may equal the file's page by chance, so the end of the checkpoint is best not inferred.
    // A checkpoint skips the pages beyond the end of the database.
    let page_counts = frames
        .iter()
        .skip(checkpointed_count.saturating_sub(1))
        .map(|frame| frame.page_count);
    let min_page_count = page_counts
        .filter(|count| *count > 0)
        .min()
        .unwrap_or(u32::MAX);
    if has_copied_frame
        && (pages.range(..=min_page_count))
            .all(|(_, (is_copied, index))| *is_copied || *index >= checkpointed_count)
    {
        return Ok(true);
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
    let pages = index_journal(journal, head, |page_number| page_number == 1)?;
    let Some(offset) = pages.and_then(|pages| pages.offsets.get(&1).copied()) else {
        return Ok(None);
    };
    let mut bytes = [0; HEADER_BYTES];
    journal.read_exact_at(&mut bytes, offset)?;
    Ok(Header::parse(&bytes))
}

/// Returns the pages that a rollback of `journal` restores, up to the first whose number `is_last` accepts.
fn index_journal(
    journal: &File,
    head: &[u8; 28],
    is_last: impl Fn(u32) -> bool,
) -> io::Result<Option<SidePages>> {
    let [sector_bytes, page_bytes] = [20, 24].map(|offset| u64::from(read_word(head, offset)));
    if !is_page_size(page_bytes) || sector_bytes < head.len() as u64 {
        return Ok(None);
    }
    let mut offsets = BTreeMap::new();
    let (mut segment, mut record, mut offset) = (*head, vec![0; page_bytes as usize + 8], 0);
    'segments: while check_filled(journal.read_exact_at(&mut segment, offset))?
        && segment.starts_with(&JOURNAL_MAGIC)
    {
        offset += sector_bytes;
        for _ in 0..read_word(&segment, 8) {
            if !check_filled(journal.read_exact_at(&mut record, offset))? {
                break 'segments;
            }
            let (page_number, page) = (read_word(&record, 0), &record[4..record.len() - 4]);
            let samples = page.iter().rev().skip(199).step_by(200);
            let checksum = samples.fold(read_word(&segment, 12), |sum, byte| {
                sum.wrapping_add((*byte).into())
            });
            if page_number == 0 || checksum != read_word(&record, record.len() - 4) {
                break 'segments;
            }
            offsets.entry(page_number).or_insert(offset + 4);
            if is_last(page_number) {
                break 'segments;
            }
            offset += record.len() as u64;
        }
        offset = offset.next_multiple_of(sector_bytes);
    }
    Ok(Some(SidePages {
        file: journal.try_clone()?,
        page_bytes,
        offsets,
        page_count: read_word(head, 16),
    }))
}
