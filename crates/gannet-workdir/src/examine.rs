//! Reads one changed file for a commit, and decides whether what was read is consistent.

mod growing;
pub(super) mod secrets;
mod stable_input;

use std::{
    collections::{BTreeSet, HashSet},
    io::{self, Read, Seek},
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering},
    },
};

use gannet_content::{
    BlockSource, ContentError, ContentWriter, Digest, MAX_UNCHUNKED_BYTES, PreviousVersion,
    compute_digest, measure_compressed, read_blocks,
};
use gannet_local::{FileEntry, Importer, LocalError, RepositoryWriter};
use gannet_model::{BlockContent, Content, ContentRef, FileData, MAX_INLINE_BYTES};
use gannet_platform::vfs::File;
use gannet_store::ReachableBlocks;
use parking_lot::Mutex;

use super::{
    ProgressCounter, Workdir,
    database::{self, Database, Header, Snapshot, VolatileFields, is_database_size},
    displaced_files::RemovedFileCache,
    durability::{clean_mapped_pages, issue_stat},
    filesystem::{DirectoryCache, FileStat, is_absent},
    record::{Fingerprint, Record},
    renames::RenameSources,
    saves::{SavedFile, StaleBase},
    scanner::Candidate,
    skipped::SkipReason,
    versions::find_equal_entry,
};
use crate::{ManageFiles, Result, WorkdirError};

/// A file that a process has open for writing is deferred until it has not changed for this long.
pub(super) const SETTLING_TIME_NS: i64 = 2_000_000_000;
/// How long after a save a program may still set its modification time.
const LATE_TIMESTAMP_WINDOW_NS: u64 = 10_000_000_000;
/// A modification time further from the change time than this was set explicitly.
const MIN_EXPLICIT_TIME_OFFSET_NS: u64 = 100_000_000;
const COMPARISON_ACTION: &str = "compare it with its earlier versions";

/// What a commit does with one [`Candidate`].
pub(super) enum ExaminationResult {
    /// Only the metadata changed.
    Unchanged(Record),
    /// The tree already has this content at this path.
    Adopted(Record),
    /// The file is a new version.
    Changed {
        file: FileData,
        digest: Digest,
        stat: FileStat,
        database: Option<VolatileFields>,
        /// Present if it was saved from a buffer that predates its record's version.
        stale_base: Option<Box<StaleBase>>,
    },
    Skipped(SkipReason),
    /// The file disappeared after the scan. The next scan decides what that means.
    Vanished,
}

/// What the tree and the history say about a [`Candidate`].
pub(super) struct Alternatives {
    /// The versions that the file may adopt if it has their content.
    pub adoptable: Vec<FileEntry>,
    /// Whether the file must be committed even if it is unchanged.
    pub needs_version: bool,
}

/// The bytes of new files that one commit always puts into operations.
const MAX_IMPORTED_INLINE_BYTES: u64 = 256 << 10;
/// A block's ids and keys take about 300 bytes on a link, which is too much for a file that compresses to less than this.
const MIN_IMPORTED_BLOCK_BYTES: u64 = 1024;

/// Reads the files of one commit. It may be shared between threads.
pub(super) struct Examiner<'a> {
    pub workdir: &'a Workdir,
    pub clock_ns: i64,
    /// See [`super::CommitOptions::includes_late_timestamps`].
    pub includes_late_timestamps: bool,
    pub progress: ProgressCounter<'a>,
    /// Taken at the first real change, so that a reader, or a sync with no edit, needs no key.
    pub writer: Mutex<Option<RepositoryWriter>>,
    pub importer: OnceLock<Importer>,
    pub rename_sources: RenameSources,
    pub removed_files: RemovedFileCache,
    /// Whether the state had any removed record before this batch. An import otherwise makes one query per file.
    pub has_removed_records: bool,
    /// The content and modification time of each tracked file that is missing. A rename keeps both.
    pub missing_files: BTreeSet<(Digest, i64)>,
    /// The size of the small new files so far.
    pub inline_bytes: AtomicU64,
}

/// The bytes of one version: the first `stat.size` of `file`.
#[derive(Clone, Copy)]
struct Source<'a> {
    file: &'a File,
    /// The metadata to record.
    stat: FileStat,
    /// If present, reading fails as soon as `file` has other metadata.
    required_stat: Option<FileStat>,
    /// Whether reading fails unless `file` starts with its recorded version. That version must be smaller, and `stat.size` above [`MAX_UNCHUNKED_BYTES`].
    must_be_append: bool,
}

enum Failure {
    Read(io::Error),
    Unstable,
    Fatal(WorkdirError),
}

impl Examiner<'_> {
    pub fn examine(
        &self,
        directories: &mut DirectoryCache,
        candidate: &Candidate,
        alternatives: &Alternatives,
    ) -> Result<ExaminationResult> {
        match self.read_consistently(directories, candidate, alternatives) {
            Ok(result) => Ok(result),
            Err(Failure::Unstable) => Ok(ExaminationResult::Skipped(SkipReason::BeingWritten)),
            Err(Failure::Read(error)) if is_absent(&error) => Ok(ExaminationResult::Vanished),
            Err(Failure::Read(error)) if error.kind() == io::ErrorKind::StorageFull => Ok(
                ExaminationResult::Skipped(SkipReason::OutOfSpace(error.to_string())),
            ),
            Err(Failure::Read(error)) => Ok(ExaminationResult::Skipped(SkipReason::Unreadable(
                error.to_string(),
            ))),
            Err(Failure::Fatal(WorkdirError::Local(LocalError::Content(
                ContentError::Storage(error),
            )))) if error.is_out_of_space() => Ok(ExaminationResult::Skipped(
                SkipReason::OutOfSpace(error.to_string()),
            )),
            Err(Failure::Fatal(error)) => Err(error),
        }
    }

    /// Runs `action` with the repository's writer, which stays locked until the commit ends.
    pub fn use_writer<T>(
        &self,
        action: impl FnOnce(&mut RepositoryWriter) -> Result<T>,
    ) -> Result<T> {
        let mut slot = self.writer.lock();
        let writer = slot
            .take()
            .map_or_else(|| self.workdir.repository.lock(), Ok)?;
        action(slot.insert(writer))
    }

    fn read_consistently(
        &self,
        directories: &mut DirectoryCache,
        candidate: &Candidate,
        alternatives: &Alternatives,
    ) -> Result<ExaminationResult, Failure> {
        let (directory, name) = directories.open_parent(&candidate.path)?;
        // Asked first, since reading the file may change its access time.
        let is_unread = match &candidate.record {
            Some(record) if !record.earlier_bases.is_empty() => {
                let file = self.workdir.open_guarded(directory, &candidate.path)?;
                (self.workdir)
                    .was_never_read(&candidate.path, &file, &record.stat)
                    .map_err(|error| describe_check_failure("check its access time", &error))?
            }
            _ => false,
        };
        if is_database_size(candidate.stat.size) {
            // An application keeps its database open for hours, in which each scan would copy an untrusted one.
            clean_mapped_pages(&*self.workdir.open_guarded(directory, &candidate.path)?)?;
        }
        if let Some(database) = Database::open(
            self.workdir,
            directory,
            &candidate.path,
            candidate.stat.size,
        )? {
            let mut result =
                database.read_snapshot(self.clock_ns, |Snapshot { file, stat }| {
                    let stat = stat.to_cached(self.clock_ns);
                    let snapshot = Snapshot { file, stat };
                    let result = self.read_database(snapshot, candidate, alternatives)?;
                    self.add_stale_base(result, file, candidate, is_unread)
                })??;
            if let ExaminationResult::Unchanged(record) | ExaminationResult::Adopted(record) =
                &mut result
            {
                database.align_header(record);
            }
            return Ok(result);
        }
        let (file, stat) = directory.open_file(name)?;
        if stat.size != candidate.stat.size && Header::read(&file)?.is_some() {
            // It became a database after the scan.
            return Err(Failure::Unstable);
        }
        let result = match self.read_whole_file(&file, stat, candidate, alternatives, is_unread) {
            Err(Failure::Unstable) => self.read_prefix(&file, candidate, alternatives)?,
            result => return result,
        };
        self.add_stale_base(result, &file, candidate, is_unread)
    }

    /// Adds to `result`, which was read from `file`, the base that it came from.
    fn add_stale_base(
        &self,
        mut result: ExaminationResult,
        file: &File,
        candidate: &Candidate,
        is_update_unread: bool,
    ) -> Result<ExaminationResult, Failure> {
        let ExaminationResult::Changed {
            digest,
            stat,
            database,
            stale_base,
            ..
        } = &mut result
        else {
            return Ok(result);
        };
        let removed_record = match candidate.record {
            None if self.has_removed_records => {
                (self.workdir.state.get_removed_record(&candidate.path))
                    .map_err(WorkdirError::from)?
            }
            _ => None,
        };
        let mut missing_sources =
            (self.missing_files).range((*digest, i64::MIN)..=(*digest, i64::MAX));
        let find_stale_base = |path, record, is_recreated| {
            let saved = SavedFile {
                path,
                file,
                size: stat.size,
                digest,
                record,
                is_recreated,
                is_update_unread,
                has_missing_source: (self.missing_files)
                    .contains(&(*digest, candidate.stat.mtime_ns)),
            };
            match self.workdir.find_stale_base(&saved, &self.removed_files) {
                Err(WorkdirError::Local(LocalError::Io { source, .. })) if !is_absent(&source) => {
                    Err(describe_check_failure(COMPARISON_ACTION, &source))
                }
                Err(error) if error.is_system_failure() || error.is_damage() => Err(
                    describe_check_failure(COMPARISON_ACTION, &io::Error::other(error)),
                ),
                result => Ok(result?),
            }
        };
        if let Some(record) = candidate.record.as_ref().or(removed_record.as_ref()) {
            *stale_base =
                find_stale_base(&candidate.path, record, removed_record.is_some())?.map(Box::new);
        }
        // A file with the content of a missing one is that one, renamed.
        if let Some(pair) = self.rename_sources.find_updated_source(&candidate.path)
            && missing_sources.next().is_none()
            && let Some(StaleBase::Earlier { versions, missing }) =
                find_stale_base(&pair.path, &pair.record, false)?
        {
            (self.rename_sources).add_stale_save(
                &self.workdir.root_path,
                (pair, candidate),
                versions,
                missing,
            );
        }
        // A version of a half-written file would supersede the update before the save shows its base.
        match stale_base.as_deref() {
            Some(StaleBase::Ambiguous {
                is_truncated: true, ..
            }) if database.is_none() && file.has_writer() => Err(Failure::Unstable),
            _ => Ok(result),
        }
    }

    fn read_whole_file(
        &self,
        mut file: &File,
        stat: FileStat,
        candidate: &Candidate,
        alternatives: &Alternatives,
        is_update_unread: bool,
    ) -> Result<ExaminationResult, Failure> {
        if stat.ctime_ns.abs_diff(self.clock_ns.max(stat.ctime_ns)) < SETTLING_TIME_NS as u64
            && file.has_writer()
        {
            return Err(Failure::Unstable);
        }
        let source = Source {
            file,
            stat: issue_stat(file, stat, self.clock_ns)?,
            required_stat: Some(stat),
            must_be_append: false,
        };
        let (result, digest) = self.read_source(source, candidate, alternatives)?;
        let result = self.add_stale_base(result, file, candidate, is_update_unread)?;
        if source.stat != stat {
            // A write in the same clock tick, or through a mapping, would not show in the metadata.
            file.rewind()?;
            if Fingerprint::compute(file, &stat)?.digest != digest {
                return Err(Failure::Unstable);
            }
        }
        match file.read_stat()? == stat {
            true => Ok(result),
            false => Err(Failure::Unstable),
        }
    }

    fn read_database(
        &self,
        Snapshot { file, stat }: Snapshot,
        candidate: &Candidate,
        alternatives: &Alternatives,
    ) -> Result<ExaminationResult, Failure> {
        let workdir = self.workdir;
        let record_fields = (candidate.record.iter())
            .filter(|record| record.stat.size == stat.size)
            .filter_map(|record| workdir.find_volatile_fields(record));
        let entry_fields = (alternatives.adoptable.iter())
            .filter(|entry| entry.size == stat.size)
            .filter_map(|entry| workdir.repository.manage_files().read_content(entry).ok())
            .filter_map(|content| workdir.read_volatile_fields(&content, stat.size));
        for fields in record_fields.chain(entry_fields) {
            let digest = database::compute_digest(file, Some(&fields))?;
            if let Some(result) = self.match_existing(digest, stat, candidate, alternatives) {
                self.progress.add_bytes(stat.size);
                return Ok(result.with_database(Some(fields)));
            }
        }
        let fields = Header::read(file)?.map(|header| header.get_volatile_fields());
        let source = Source {
            file,
            stat,
            required_stat: None,
            must_be_append: false,
        };
        let (result, _) = self.read_source(source, candidate, alternatives)?;
        Ok(result.with_database(fields))
    }

    fn read_source(
        &self,
        mut source: Source,
        candidate: &Candidate,
        alternatives: &Alternatives,
    ) -> Result<(ExaminationResult, Digest), Failure> {
        source.file.rewind()?;
        match source.stat.size <= MAX_UNCHUNKED_BYTES as u64 {
            true => self.read_small_file(source, candidate, alternatives),
            false => match self.read_large_file(source, candidate, alternatives)? {
                (ExaminationResult::Changed { .. }, digest, prefix_bytes)
                    if self.workdir.search_file(
                        &candidate.path,
                        source.file,
                        prefix_bytes..source.stat.size,
                        &digest,
                    )?? =>
                {
                    Ok((
                        ExaminationResult::Skipped(SkipReason::EmbeddedSecret),
                        digest,
                    ))
                }
                (result, digest, _) => Ok((result, digest)),
            },
        }
    }

    fn read_small_file(
        &self,
        Source { file, stat, .. }: Source,
        candidate: &Candidate,
        alternatives: &Alternatives,
    ) -> Result<(ExaminationResult, Digest), Failure> {
        let mut bytes = Vec::with_capacity(stat.size as usize);
        if file.take(stat.size).read_to_end(&mut bytes)? as u64 != stat.size {
            return Err(Failure::Unstable);
        }
        self.progress.add_bytes(stat.size);
        let digest = compute_digest(&bytes);
        if let Some(result) = self.match_existing(digest, stat, candidate, alternatives) {
            return Ok((result, digest));
        }
        if self
            .workdir
            .search_content(&candidate.path, &bytes, &digest)??
        {
            return Ok((
                ExaminationResult::Skipped(SkipReason::EmbeddedSecret),
                digest,
            ));
        }
        let content = if self.should_inline(candidate, &bytes) {
            Content::Inline(bytes.into())
        } else if let Some(content) = self.find_stored_content(file, stat.size, &digest)? {
            Content::Blocks(content)
        } else {
            Content::Blocks(self.write_version(candidate, file, |writer, previous| {
                writer.write_small_file(&bytes, &digest, previous)
            })?)
        };
        Ok((
            self.describe_change(content, digest, stat, candidate),
            digest,
        ))
    }

    /// Returns whether `bytes` go into the operation. Operations are sent in order, so a later save would wait for a whole
    /// import. Beyond [`MAX_IMPORTED_INLINE_BYTES`], a new file therefore goes into a block if that adds little to it.
    fn should_inline(&self, candidate: &Candidate, bytes: &[u8]) -> bool {
        let size = bytes.len() as u64;
        bytes.len() <= MAX_INLINE_BYTES
            && (size < MIN_IMPORTED_BLOCK_BYTES
                || candidate.record.is_some()
                || candidate.path.get_name().starts_with('.')
                || self.inline_bytes.fetch_add(size, Ordering::Relaxed) < MAX_IMPORTED_INLINE_BYTES
                || measure_compressed(bytes) < MIN_IMPORTED_BLOCK_BYTES)
    }

    /// Also returns the size of the recorded version if the file is known to start with that, and otherwise 0.
    fn read_large_file(
        &self,
        source @ Source { file, stat, .. }: Source,
        candidate: &Candidate,
        alternatives: &Alternatives,
    ) -> Result<(ExaminationResult, Digest, u64), Failure> {
        let record = candidate.record.as_ref();
        // Hashing alone is several times faster than storing, so it goes first if it may suffice.
        if record.is_some_and(|record| record.stat.size == stat.size)
            || alternatives
                .adoptable
                .iter()
                .any(|entry| entry.size == stat.size)
            || self
                .workdir
                .state
                .has_content_of_size(stat.size)
                .map_err(WorkdirError::from)?
        {
            let digest = compute_prefix_digest(file, stat.size)?;
            let result = match self.match_existing(digest, stat, candidate, alternatives) {
                None => (self.find_stored_content(file, stat.size, &digest)?).map(|content| {
                    self.describe_change(Content::Blocks(content), digest, stat, candidate)
                }),
                result => result,
            };
            if let Some(result) = result {
                if source.must_be_append
                    && !record.map_or(Ok(false), |record| record.is_prefix_of(file))?
                {
                    return Err(Failure::Unstable);
                }
                self.progress.add_bytes(stat.size);
                return Ok((result, digest, 0));
            }
        }
        // Only a text is searched for secrets, so the check of any other file would save nothing.
        let prefix = record.filter(|record| (1..stat.size).contains(&record.stat.size));
        let is_checked =
            source.must_be_append || prefix.is_some() && crate::text::is_text_file(file)?;
        let mut input =
            stable_input::StableInput::new(source, prefix.filter(|_| is_checked), &self.progress);
        let content = self.write_version(candidate, file, |writer, previous| {
            { file }.rewind().map_err(ContentError::Input)?;
            Ok(writer.write_blocks(&mut input, previous)?.0)
        })?;
        let prefix_bytes = input.confirm_append()?.unwrap_or(0);
        Ok((
            self.describe_change(
                Content::Blocks(content.clone()),
                content.digest,
                stat,
                candidate,
            ),
            content.digest,
            prefix_bytes,
        ))
    }

    fn match_existing(
        &self,
        digest: Digest,
        stat: FileStat,
        candidate: &Candidate,
        alternatives: &Alternatives,
    ) -> Option<ExaminationResult> {
        let fingerprint = Fingerprint {
            digest,
            executable: stat.executable,
        };
        // `stat` may be untrusted, and then has no change time.
        let ctime_ns = stat.ctime_ns.max(candidate.stat.ctime_ns);
        let has_late_timestamp = self.includes_late_timestamps
            && stat.mtime_ns == candidate.stat.mtime_ns
            && stat.mtime_ns.abs_diff(ctime_ns) > MIN_EXPLICIT_TIME_OFFSET_NS
            && candidate.record.as_ref().is_some_and(|record| {
                record.stat.mtime_ns != stat.mtime_ns
                    && record.stat.mtime_ns.abs_diff(ctime_ns) < LATE_TIMESTAMP_WINDOW_NS
            });
        match &candidate.record {
            Some(record)
                if record.get_fingerprint() == fingerprint
                    && !alternatives.needs_version
                    && !(has_late_timestamp && alternatives.adoptable.is_empty()) =>
            {
                Some(ExaminationResult::Unchanged(Record {
                    stat,
                    ..record.clone()
                }))
            }
            _ => find_equal_entry(&alternatives.adoptable, &fingerprint, candidate.has_modes)
                .map(|entry| ExaminationResult::Adopted(Record::new(entry, stat))),
        }
    }

    fn describe_change(
        &self,
        content: Content,
        digest: Digest,
        stat: FileStat,
        candidate: &Candidate,
    ) -> ExaminationResult {
        let executable = match &candidate.record {
            Some(record) if record.stat.executable == stat.executable => record.executable,
            _ => stat.executable && candidate.has_modes,
        };
        ExaminationResult::Changed {
            file: FileData {
                content,
                size: stat.size,
                mtime_ns: stat.mtime_ns,
                executable,
            },
            digest,
            stat,
            database: None,
            stale_base: None,
        }
    }

    /// Returns the blocks of an earlier file with the same content, from any key epoch.
    /// It may change the offset of `file`, which has that content.
    fn find_stored_content(
        &self,
        file: &File,
        size: u64,
        digest: &Digest,
    ) -> Result<Option<BlockContent>> {
        let repository = &self.workdir.repository;
        let Some(content) = self.workdir.state.find_content(size, digest)? else {
            return Ok(None);
        };
        let reference = ContentRef::Blocks(content.clone());
        // On a compacted device, a renamed file may be the only copy of the version under its old name.
        let mut sources = self
            .missing_files
            .range((*digest, i64::MIN)..=(*digest, i64::MAX));
        if sources.next().is_some() && !repository.is_content_complete(&reference)? {
            self.get_importer()?;
            repository.rebuild_content(&content, size, file)?;
        }
        if !repository.is_content_complete(&reference)? {
            return Ok(None);
        }
        // A record takes the root of any version that states its digest, so nothing may have read that root yet.
        let blocks = repository.get_blocks()?;
        let read_content = || read_blocks(&blocks, &content, size, &mut io::sink());
        let is_reusable = match read_content() {
            Err(ContentError::MissingBlock { .. }) => {
                self.repair_content(&content, size, file)? && read_content().is_ok()
            }
            result => result.is_ok(),
        };
        Ok(is_reusable.then_some(content))
    }

    /// Drops every damaged block of `content`, rebuilds the missing ones from `file`, and returns
    /// whether `content` is complete. After this commit, no record may name `content` any more.
    fn repair_content(&self, content: &BlockContent, size: u64, file: &File) -> Result<bool> {
        self.get_importer()?;
        let repository = &self.workdir.repository;
        let (store, blocks) = (
            repository.get_device().get_block_store()?,
            repository.get_blocks()?,
        );
        let mut checked_ids = HashSet::new();
        // A rebuilt manifest makes further blocks reachable.
        loop {
            let mut reachable = ReachableBlocks::default();
            let has_all_parents =
                store.collect_reachable(&repository.get_id(), content.root, &mut reachable)?;
            let checked_count = checked_ids.len();
            for id in reachable.ids {
                if checked_ids.insert(id) {
                    blocks.discard_damaged(&id)?;
                }
            }
            let is_rebuilt = repository.rebuild_content(content, size, file)?;
            if !is_rebuilt || has_all_parents || checked_ids.len() == checked_count {
                return Ok(is_rebuilt);
            }
        }
    }

    /// Calls `write` with the version that `file` was edited from, and may change the offset of `file`.
    fn write_version(
        &self,
        candidate: &Candidate,
        file: &File,
        write: impl FnOnce(ContentWriter, &PreviousVersion) -> Result<BlockContent, ContentError>,
    ) -> Result<BlockContent, Failure> {
        let importer = self.get_importer()?;
        let version = self.find_previous(candidate, file)?;
        let version = version.as_ref().map(|(content, size)| (content, *size));
        let written = write(importer.get_writer(), &importer.load_previous(version)?)?;
        // The writer and the search for a rename's source read blocks, and drop the damaged ones.
        if let Some((ContentRef::Blocks(content), size)) = version
            && self.is_content_damaged(content)?
            && !self.repair_content(content, size, file)?
        {
            (self.workdir.repository)
                .rebuild_moved_blocks(content, size, file)
                .map_err(WorkdirError::from)?;
        }
        Ok(written)
    }

    /// Returns whether `content` has lost a block to damage, as opposed to a compaction.
    fn is_content_damaged(&self, content: &BlockContent) -> Result<bool> {
        let repository = &self.workdir.repository;
        let store = repository.get_device().get_block_store()?;
        Ok(
            !repository.is_content_complete(&ContentRef::Blocks(content.clone()))?
                && (store.list_damaged_roots(&repository.get_id())?).contains(&content.root),
        )
    }

    /// Returns the content and size of the version that `file` was edited from, and may change the offset of `file`.
    fn find_previous(
        &self,
        candidate: &Candidate,
        file: &File,
    ) -> Result<Option<(ContentRef, u64)>> {
        let (importer, repository) = (self.get_importer()?, &self.workdir.repository);
        let version = (candidate.record.as_ref()).map(|record| (&record.content, record.stat.size));
        // On a compacted device, a file that has only grown still holds its previous version.
        if let Some((content @ ContentRef::Blocks(blocks), size)) = version
            && !repository.is_content_complete(content)?
        {
            repository.rebuild_content(blocks, size, file)?;
        }
        if let Some((content, size)) = self.rename_sources.find_rotated_source(
            importer.get_source(),
            (&candidate.path, file),
            candidate.stat.size,
        ) {
            return Ok(Some((content.clone(), size)));
        }
        let find_source = || {
            self.rename_sources.find_source(
                importer.get_source(),
                (&candidate.path, file),
                candidate.stat.size,
            )
        };
        let base = (candidate.record.as_ref()).map(|record| {
            repository.manage_files().select_delta_base(
                &record.base,
                record.content.clone(),
                record.stat.size,
            )
        });
        Ok(base.or_else(|| find_source().map(|(content, size)| (content.clone(), size))))
    }

    pub fn get_importer(&self) -> Result<&Importer> {
        match self.importer.get() {
            Some(importer) => Ok(importer),
            None => self.use_writer(|writer| match self.importer.get() {
                Some(importer) => Ok(importer),
                None => {
                    let importer =
                        Importer::new(&self.workdir.repository, &writer.get_epoch_key()?)?;
                    Ok(self.importer.get_or_init(|| importer))
                }
            }),
        }
    }
}

impl ExaminationResult {
    fn with_database(mut self, fields: Option<VolatileFields>) -> Self {
        match &mut self {
            Self::Unchanged(record) | Self::Adopted(record) => record.database = fields,
            Self::Changed { database, .. } => *database = fields,
            Self::Skipped(_) | Self::Vanished => {}
        }
        self
    }
}

/// Returns the failure that defers only the examined file, because `error` prevents `action`.
fn describe_check_failure(action: &str, error: &io::Error) -> Failure {
    // The absence of another file must not count as that of the examined one.
    let kind = match is_absent(error) {
        true => io::ErrorKind::Other,
        false => error.kind(),
    };
    Failure::Read(io::Error::new(kind, format!("cannot {action}: {error}")))
}

/// Returns the metadata to record for the file of `candidate` if it still has the content of its record.
pub(super) fn find_unchanged_stat(
    workdir: &Workdir,
    directories: &mut DirectoryCache,
    candidate: &Candidate,
    clock_ns: i64,
) -> Option<FileStat> {
    let (record, size) = (candidate.record.as_ref()?, candidate.stat.size);
    let (directory, name) = directories.open_parent(&candidate.path).ok()?;
    if let Some(database) = Database::open(workdir, directory, &candidate.path, size).ok()? {
        // Only a commit may trust the metadata again, since it also aligns the header.
        return (database.find_unchanged_stat(record).ok()?).map(FileStat::to_untrusted);
    }
    if size != record.stat.size {
        return None;
    }
    let (file, stat) = directory.open_file(name).ok()?;
    let stat = issue_stat(&file, stat, clock_ns).ok()?;
    (Fingerprint::compute(&file, &stat).ok()? == record.get_fingerprint()).then_some(stat)
}

/// Returns the digest of the first `length` bytes of `file`.
pub(super) fn compute_prefix_digest(mut file: &File, length: u64) -> io::Result<Digest> {
    file.rewind()?;
    let mut hasher = blake3::Hasher::new();
    Ok(hasher.update_reader(file.take(length))?.finalize().into())
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::WouldBlock => Self::Unstable,
            _ => Self::Read(error),
        }
    }
}

impl From<WorkdirError> for Failure {
    fn from(error: WorkdirError) -> Self {
        Self::Fatal(error)
    }
}

impl From<ContentError> for Failure {
    fn from(error: ContentError) -> Self {
        match error {
            ContentError::Input(error) => error.into(),
            error => Self::Fatal(error.into()),
        }
    }
}
