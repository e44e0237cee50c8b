//! Updates a database by writing only the pages that its new version changes, in one transaction.
//!
//! The staging slot then holds those pages, and a second file their indexes. The result is verified
//! against the version's digest before anything is written.

use std::{
    collections::BTreeSet,
    io::{self, Read, Write},
    path::PathBuf,
};

use gannet_content::{ChangedPages, ContentError, Digest, ReadAt, read_blocks};
use gannet_local::{FileEntry, RepositoryBlocks};
use gannet_model::{BlockContent, ContentRef};
use gannet_platform::{
    FlushRequest,
    vfs::{self as fs, Directory, File},
};
use rusqlite::{Connection, types::Null};

use super::{
    Database, Header, ReplacedDatabase, SideFile, VolatileFields, begin_reading, convert_error,
    header::{HEADER_BYTES, JOURNAL_MODE_RANGE, SCHEMA_COOKIE_RANGE},
    install::convert_busy,
    side_files::convert_absence,
    state::{MAX_PAGE_MEMORY_BYTES, Pages, State, open_page_table},
    wal::read_word,
};
use crate::{
    ManageFiles, Workdir, destination::CleanFile, error::CheckoutError, filesystem::split_path,
    record::Record,
};

/// SQLite uses the page at this offset for locks, and never stores it.
const LOCK_PAGE_OFFSET: u64 = 1 << 30;
/// A patch of up to this size is used even if it has most pages.
const SMALL_PATCH_BYTES: u64 = 4 << 20;
/// The most schema changes by applications after which recovery still detects a patch's commit.
const MAX_SCHEMA_CHANGE_COUNT: u32 = 1 << 12;

impl Workdir {
    /// Writes `content`, which is that of `entry`, to `output`, the staged file `slot`. For an update
    /// of the database `replaced`, it may write only the changed pages.
    pub(crate) fn stage_blocks(
        &self,
        blocks: &RepositoryBlocks,
        (entry, content): (&FileEntry, &BlockContent),
        replaced: Option<ReplacedDatabase>,
        slot: &str,
        output: &mut impl Write,
    ) -> Result<(), ContentError> {
        if let Some((indexes, pages)) = replaced
            .as_ref()
            .and_then(|replaced| self.find_patch(blocks, (entry, content), replaced))
        {
            return (output.write_all(&pages))
                .and_then(|()| self.write_indexes(slot, &indexes))
                .map_err(ContentError::Output);
        }
        read_blocks(blocks, content, entry.size, output)
    }

    /// Returns the indexes and the bytes of the pages to write, with the first, unless copying all of `new` is necessary or about as cheap.
    fn find_patch(
        &self,
        blocks: &RepositoryBlocks,
        (entry, new): (&FileEntry, &BlockContent),
        replaced: &ReplacedDatabase,
    ) -> Option<(BTreeSet<u64>, Vec<u8>)> {
        let (ContentRef::Blocks(old), old_size) = replaced.patchable_version.clone()? else {
            return None;
        };
        let (old, new) = ((&old, old_size), (new, entry.size));
        let (page_bytes, max_bytes) = replaced.get_patch_limits(entry.size)?;
        // Whatever fails here fails again, and is reported, when all of it is read.
        let mut changes = ChangedPages::find(blocks, old, new, page_bytes, max_bytes).ok()??;
        changes.indexes.insert(0);
        let read_from_state = |fields| {
            self.visit_replaced_state(entry, |state| {
                Ok(read_pages_from_state(blocks, &changes, &state, &fields))
            })
        };
        let pages = (replaced.fields.and_then(read_from_state))
            .unwrap_or_else(|| collect_pages(blocks, &changes, None))?;
        (replaced.accepts_patch(&Header::parse(&pages)?, entry.size))
            .then_some((changes.indexes, pages))
    }

    /// Like [`Self::stage_blocks`], for the view `entry`.
    pub(crate) fn stage_view(
        &self,
        entry: &FileEntry,
        replaced: Option<ReplacedDatabase>,
        slot: &str,
        output: &mut impl Write,
    ) -> io::Result<()> {
        let view = self
            .repository
            .manage_files()
            .open_view(entry)
            .map_err(io::Error::other)?;
        if let Some(replaced) = replaced
            && let Some((page_bytes, indexes)) = self.compare_view(entry, &view, &replaced)
        {
            let mut page = vec![0; page_bytes as usize];
            for index in &indexes {
                view.read_exact_at(&mut page, index * page_bytes)?;
                output.write_all(&page)?;
            }
            return self.write_indexes(slot, &indexes);
        }
        let capacity = view.get_size().min(1 << 18) as usize;
        io::copy(
            &mut io::BufReader::with_capacity(capacity, view.into_reader()),
            output,
        )
        .map(drop)
    }

    /// Like [`Self::find_patch`], with the page size. A view has no piece table, so its file `view` is
    /// compared with the database.
    fn compare_view(
        &self,
        entry: &FileEntry,
        view: &gannet_merge::PagedFile,
        replaced: &ReplacedDatabase,
    ) -> Option<(u64, BTreeSet<u64>)> {
        let (page_bytes, max_bytes) = replaced.get_patch_limits(entry.size)?;
        let mut head = [0; HEADER_BYTES];
        view.read_exact_at(&mut head, 0).ok()?;
        let header = Header::parse(&head)?;
        // Without the fields, the database's digest cannot be verified before the patch.
        if replaced.fields.is_none() || !replaced.accepts_patch(&header, entry.size) {
            return None;
        }
        let mut indexes =
            self.visit_replaced_state(entry, |state| state.list_changed_pages(view, page_bytes))?;
        indexes.push(0);
        (indexes.len() as u64 * page_bytes <= max_bytes)
            .then(|| (page_bytes, BTreeSet::from_iter(indexes)))
    }

    /// Calls `visit` with the committed state of the database that `entry` replaces, if that can be read.
    /// A commit meanwhile may falsify the result, and then fails [`Database::apply_patch`].
    fn visit_replaced_state<T>(
        &self,
        entry: &FileEntry,
        visit: impl Fn(State) -> io::Result<T>,
    ) -> Option<T> {
        let directory = self.root.open_descendant(split_path(&entry.path).0).ok()?;
        let database = Database::open(self, &directory, &entry.path, entry.size).ok()??;
        match database.has_side_content().ok()? {
            true => (database.read_with_flags(|flags| database.visit_state(flags, &visit))).ok()?,
            false => State::from_file(&database.file).and_then(visit).ok(),
        }
    }

    fn write_indexes(&self, slot: &str, indexes: &BTreeSet<u64>) -> io::Result<()> {
        let bytes = indexes.iter().flat_map(|index| index.to_le_bytes());
        fs::write(self.get_index_path(slot), Vec::from_iter(bytes))
    }

    /// Returns whether the staged file `slot` has only the changed pages of a database.
    pub(crate) fn is_patch(&self, slot: &str) -> io::Result<bool> {
        fs::try_exists(self.get_index_path(slot))
    }

    fn get_index_path(&self, slot: &str) -> PathBuf {
        self.get_staging_path().join(format!("{slot}.indexes"))
    }

    /// Returns the path of the file with the schema cookie that the patch in `slot` commits.
    fn get_cookie_path(&self, slot: &str) -> PathBuf {
        self.get_staging_path().join(format!("{slot}.cookie"))
    }

    /// Records the schema cookie that the update of `replaced` from `slot` to the version with `digest` is
    /// expected to commit. The caller flushes the returned file with the journal.
    pub(crate) fn stage_cookie(
        &self,
        slot: &str,
        replaced: &ReplacedDatabase,
        digest: &Digest,
    ) -> io::Result<Option<File>> {
        (replaced.schema_cookie)
            .map(|old_cookie| self.create_cookie_file(slot, derive_cookie(old_cookie, digest)))
            .transpose()
    }

    fn create_cookie_file(&self, slot: &str, cookie: u32) -> io::Result<File> {
        let mut file = File::create(self.get_cookie_path(slot))?;
        file.write_all(&cookie.to_be_bytes())?;
        Ok(file)
    }

    /// Returns the cookie that is recorded for `slot`. Power loss can leave zeros in its place.
    fn read_cookie(&self, slot: &str) -> io::Result<Option<u32>> {
        let bytes = convert_absence(fs::read(self.get_cookie_path(slot)))?;
        let cookie = bytes.and_then(|bytes| Some(u32::from_be_bytes(bytes.try_into().ok()?)));
        Ok(cookie.filter(|cookie| *cookie != 0))
    }

    /// Durably records the schema cookie that the update from `slot` is about to commit, unless it was staged.
    fn write_cookie(&self, slot: &str, cookie: u32) -> io::Result<()> {
        if self.read_cookie(slot)? == Some(cookie) {
            return Ok(());
        }
        let file = self.create_cookie_file(slot, cookie)?;
        let staging = Directory::open(&self.get_staging_path())?;
        let flush = FlushRequest::new(staging.as_handle(), 2).wait();
        flush.sync_file(&*file)?;
        flush.sync_directory(staging.as_handle())?;
        flush.finish()
    }

    pub(super) fn read_patch(&self, slot: &str, page_bytes: u64) -> io::Result<Pages> {
        let mut file = File::open(self.get_staging_path().join(slot))?;
        let indexes = fs::read(self.get_index_path(slot))?;
        let pages = indexes.as_chunks().0.iter().map(|index| {
            let mut page = vec![0; page_bytes as usize];
            file.read_exact(&mut page)?;
            Ok((u64::from_le_bytes(*index) * page_bytes, page))
        });
        pages.collect()
    }
}

impl Database<'_> {
    /// Returns whether SQLite can write single pages of the database.
    pub(super) fn can_patch(&self) -> io::Result<bool> {
        let is_readable = |flags| Ok(open_page_table(&self.connect(flags)?));
        Ok(
            (self.get_stat(SideFile::Wal)?).is_none_or(|wal| wal.size <= MAX_PAGE_MEMORY_BYTES)
                && self.read_with_flags(is_readable).unwrap_or(false),
        )
    }

    /// Returns whether the schema cookie proves that the pages in `slot` were committed, whatever
    /// applications have committed since.
    pub(super) fn has_committed_patch(&self, slot: &str) -> io::Result<bool> {
        let Some(patch_cookie) = self.workdir.read_cookie(slot)? else {
            return Ok(false);
        };
        let cookie = match self.has_unlocked_wal()? {
            true => Header::read(&self.copy_without_connection()?)?
                .map(|header| read_word(&header.0, SCHEMA_COOKIE_RANGE.start))
                .ok_or(io::ErrorKind::InvalidData)?,
            false => self.read_with_flags(|flags| begin_reading(&self.connect(flags)?))? as u32,
        };
        Ok(cookie.wrapping_sub(patch_cookie) <= MAX_SCHEMA_CHANGE_COUNT)
    }

    /// Commits the patch in `slot` through `connection`, if the database has the version `old` and
    /// then has that of `new`.
    pub(super) fn apply_patch(
        &self,
        connection: &Connection,
        slot: &str,
        (old, replaced): (&CleanFile, &ReplacedDatabase),
        new: &Record,
    ) -> Result<(), CheckoutError> {
        let page_bytes = replaced
            .writable_page_bytes
            .ok_or(CheckoutError::UncommittedEdit)?;
        let mut patch = self.workdir.read_patch(slot, page_bytes)?;
        let (mut state, header) = self.begin_update(connection, (old, replaced))?;
        let mut old_page = vec![0; page_bytes as usize];
        let mut unchanged_offsets = Vec::new();
        for (offset, page) in patch.range(1..state.get_size()) {
            state.read_range(*offset, &mut old_page)?;
            unchanged_offsets.extend((old_page == *page).then_some(*offset));
        }
        unchanged_offsets
            .iter()
            .for_each(|offset| _ = patch.remove(offset));
        state.apply_patch(patch.clone(), new.stat.size);
        if state.compute_digest(None)? != *new.content.get_digest() {
            let reason = "its content does not match its stated digest";
            return Err(CheckoutError::InvalidContent(reason.into()));
        }
        let pages = patch.into_iter().map(Ok);
        (self.commit_pages(connection, slot, &header, new, pages)).map_err(convert_busy)
    }

    /// Like [`Self::apply_patch`], where `staged`, the file `slot`, has every page of `page_bytes`.
    pub(super) fn write_all_pages(
        &self,
        connection: &Connection,
        (slot, staged, page_bytes): (&str, &File, u64),
        (old, replaced): (&CleanFile, &ReplacedDatabase),
        new: &Record,
    ) -> Result<(), CheckoutError> {
        let (_, header) = self.begin_update(connection, (old, replaced))?;
        let pages = (0..new.stat.size / page_bytes).map(|index| {
            let (offset, mut page) = (index * page_bytes, vec![0; page_bytes as usize]);
            staged.read_exact_at(&mut page, offset)?;
            Ok((offset, page))
        });
        (self.commit_pages(connection, slot, &header, new, pages)).map_err(convert_busy)
    }

    /// Takes the write lock, and returns the state with its header if that is the version `old`.
    /// No commit can come between this check and the writes. Closing the connection rolls back.
    fn begin_update(
        &self,
        connection: &Connection,
        (old, replaced): (&CleanFile, &ReplacedDatabase),
    ) -> Result<(State<'_>, [u8; HEADER_BYTES]), CheckoutError> {
        (connection
            .execute_batch("BEGIN IMMEDIATE")
            .map_err(convert_error))
        .map_err(convert_busy)?;
        let stat = self.file.read_stat()?;
        let mut state = (self.read_state(connection)?).ok_or(CheckoutError::DatabaseBusy)?;
        if state.compute_digest(replaced.fields.as_ref())? != old.fingerprint.digest {
            return Err(CheckoutError::UncommittedEdit);
        }
        let mut header = [0; HEADER_BYTES];
        state.read_range(0, &mut header)?;
        self.check_sole_writer(&stat)?;
        Ok((state, header))
    }

    /// Writes `pages` by ascending offset from 0, truncates the database to the size of `new`, and commits.
    /// `header` is that of the database before.
    fn commit_pages(
        &self,
        connection: &Connection,
        slot: &str,
        header: &[u8; HEADER_BYTES],
        new: &Record,
        mut pages: impl Iterator<Item = io::Result<(u64, Vec<u8>)>>,
    ) -> io::Result<()> {
        let (_, mut first_page) = pages.next().expect("an update has the first page")?;
        // With full auto-vacuum, the commit would move pages into the free ones. The pragma stops that, and
        // `first_page` replaces what it writes.
        if Header(*header).has_full_auto_vacuum()
            && Header::parse(&first_page).is_some_and(|header| header.has_free_pages())
        {
            (connection.execute_batch("PRAGMA auto_vacuum = INCREMENTAL"))
                .map_err(convert_error)?;
        }
        let page_bytes = first_page.len() as u64;
        let page_count = (new.stat.size / page_bytes) as u32;
        // Connections keep their journal mode, and read the schema again. The commit advances the counters.
        for range in [JOURNAL_MODE_RANGE, 24..28, 92..96] {
            first_page[range.clone()].copy_from_slice(&header[range]);
        }
        first_page[28..32].copy_from_slice(&page_count.to_be_bytes());
        let old_cookie = read_word(header, SCHEMA_COOKIE_RANGE.start);
        let cookie = derive_cookie(old_cookie, new.content.get_digest());
        self.workdir.write_cookie(slot, cookie)?;
        first_page[SCHEMA_COOKIE_RANGE].copy_from_slice(&cookie.to_be_bytes());
        let sql = "INSERT INTO temp.pages (pgno, data) VALUES (?, ?)";
        let mut insert = connection.prepare(sql).map_err(convert_error)?;
        for item in pages {
            let (offset, page) = item?;
            if offset != LOCK_PAGE_OFFSET {
                (insert.execute(((offset / page_bytes) as i64 + 1, page)))
                    .map_err(convert_error)?;
            }
        }
        // The first page goes last, since it describes the others. NULL removes a page and all after it,
        // but only in a statement of its own, and if no write follows.
        (insert.execute((1, first_page)))
            .and_then(|_| insert.execute((i64::from(page_count) + 1, Null)))
            .and_then(|_| connection.execute_batch("COMMIT"))
            .map_err(convert_error)
    }
}

impl ReplacedDatabase {
    /// Returns the page size and the most bytes of a patch, if one can extend the database to `size` bytes.
    fn get_patch_limits(&self, size: u64) -> Option<(u64, u64)> {
        let ((_, old_size), page_bytes) =
            (self.patchable_version.clone()?, self.writable_page_bytes?);
        let max_bytes = (size / 2).clamp(SMALL_PATCH_BYTES, MAX_PAGE_MEMORY_BYTES);
        (size >= old_size && size.is_multiple_of(page_bytes)).then_some((page_bytes, max_bytes))
    }

    /// Returns whether a patch can give the database the content that has `header` and `size` bytes.
    pub(super) fn accepts_patch(&self, header: &Header, size: u64) -> bool {
        header.is_valid_for(size) && self.writable_page_bytes == Some(header.get_page_bytes())
    }
}

/// Returns the schema cookie that follows `old_cookie` in an update to the version with `digest`. A schema
/// change adds 1 to the cookie, so a large pseudorandom increment identifies that update.
fn derive_cookie(old_cookie: u32, digest: &Digest) -> u32 {
    old_cookie.wrapping_add((1 << 30) + (read_word(digest, 0) >> 1))
}

/// Returns the concatenated pages of `changes`. What they share with `old_state` is read from there.
/// `fields` are those of its version.
fn read_pages_from_state(
    blocks: &RepositoryBlocks,
    changes: &ChangedPages,
    old_state: &State,
    fields: &VolatileFields,
) -> Option<Vec<u8>> {
    let (page_bytes, mut cached_range, mut cached) = (changes.page_bytes, 0..0, Vec::new());
    let mut read_old = |offset: u64, buffer: &mut [u8]| {
        let end = offset + buffer.len() as u64;
        if offset < cached_range.start || end > cached_range.end {
            let range = offset - offset % page_bytes..end.next_multiple_of(page_bytes);
            cached_range = 0..0;
            cached.resize((range.end - range.start) as usize, 0);
            old_state.read_range(range.start, &mut cached)?;
            if range.start == 0 {
                fields.replace_in(&mut cached);
            }
            cached_range = range;
        }
        buffer.copy_from_slice(&cached[(offset - cached_range.start) as usize..][..buffer.len()]);
        Ok(())
    };
    collect_pages(blocks, changes, Some(&mut read_old))
}

fn collect_pages(
    blocks: &RepositoryBlocks,
    changes: &ChangedPages,
    read_old: Option<ReadAt>,
) -> Option<Vec<u8>> {
    let mut pages = Vec::with_capacity(changes.indexes.len() * changes.page_bytes as usize);
    let append_page = |_, page: &[u8]| pages.write_all(page).map_err(ContentError::Output);
    changes.read_pages(blocks, read_old, append_page).ok()?;
    Some(pages)
}
