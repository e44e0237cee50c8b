//! Writes new files into the staging directory.

use std::{
    collections::{BTreeSet, HashMap},
    io::{self, Write},
    path::PathBuf,
};

use gannet_content::{
    ContentError, MAX_PARALLEL_FILE_BYTES, get_thread_pool, read_from_local_copy,
};
use gannet_local::{FileEntry, RepositoryBlocks};
use gannet_model::{BlockContent, Content, ContentRef};
use gannet_platform::{FileSystemSync, FlushRequest, MAX_SEPARATE_SYNCS, vfs::File};
use parking_lot::Mutex;
use rayon::prelude::*;

use super::{
    earlier_bases::{Inheritance, Predecessor, derive_inheritance},
    inline_contents::InlineContents,
    inspection::Job,
};
use crate::{
    Locked, ManageFiles, ProgressCounter, Result, Workdir, WorkdirError,
    access_times::{mark_unread, set_unread_mtime},
    displaced_files::Displacement,
    error::CheckoutError,
    filesystem::{DirectoryCache, FileStat, set_mtime},
    install::{Installer, SlotState, Step, recovery::encode_steps},
    merge::ViewDescriptions,
    plain_files::sync_plain_path,
    plan::Task,
    record::Record,
    staged_output::StagedOutput,
};

/// Fewer files are not worth waking the thread pool.
const MIN_PARALLEL_FILE_COUNT: usize = 8;
/// The most neighboring files that one thread takes at a time, which mostly share their directory.
const MAX_CHUNK_FILE_COUNT: usize = 64;

type StagedStep = Result<Step, CheckoutError>;

pub(super) struct Stager<'a> {
    workdir: &'a Workdir,
    installer: &'a Installer<'a>,
    flush_mode: FlushMode,
    /// `None` if all content is inline.
    blocks: Option<RepositoryBlocks>,
    contents: &'a InlineContents<'a>,
    displacement: Option<Displacement>,
    progress: &'a ProgressCounter<'a>,
    /// The plain files that were cloned or copied, and their directory.
    plain_paths: Mutex<BTreeSet<PathBuf>>,
}

/// When the staged files are flushed.
enum FlushMode {
    /// These files, by slot, wait until all are written.
    KeepOpen(Mutex<Vec<(usize, File)>>),
    /// Each at once. A FUSE or network server gets no sync of the file system, and may report an error only to the writer.
    BeforeClose,
    /// By a sync of the file system.
    AfterClose,
}

/// One call of a batch's first flush.
enum FlushTarget {
    Journal,
    Staging,
    Views,
    /// One of [`Stager::plain_paths`].
    Plain(PathBuf),
    /// A file of this slot, or without one the staged file itself.
    Slot(usize, Option<File>),
}

/// One file to write.
struct NewFile<'a> {
    job: &'a Job<'a>,
    slot: usize,
    /// The slot's name.
    name: String,
    entry: &'a FileEntry,
    /// `None` for a view.
    content: Option<Content>,
    inheritance: Inheritance,
}

impl<'a> Stager<'a> {
    pub fn new(
        locked: &'a Locked<'a>,
        jobs: &[Job],
        contents: &'a InlineContents<'a>,
        progress: &'a ProgressCounter<'a>,
    ) -> Result<Self> {
        let (workdir, installer) = (locked.workdir, &locked.installer);
        let entries = || jobs.iter().filter_map(|(task, _)| task.entry.as_ref());
        let has_blocks = entries().any(|entry| entry.content.get_root().is_some());
        Ok(Self {
            workdir,
            installer,
            flush_mode: match entries().count() {
                ..=MAX_SEPARATE_SYNCS => FlushMode::KeepOpen(Mutex::default()),
                _ => match installer.staging.get_file_system_sync() {
                    FileSystemSync::Absent => FlushMode::BeforeClose,
                    _ => FlushMode::AfterClose,
                },
            },
            blocks: has_blocks
                .then(|| workdir.repository.get_blocks())
                .transpose()?,
            contents,
            displacement: workdir.read_displacement()?,
            progress,
            plain_paths: Mutex::default(),
        })
    }

    /// Stages the files of `jobs` in consecutive slots from `first_slot`, and returns the step of each job.
    pub fn stage_all(&self, jobs: &[Job], first_slot: usize) -> Result<Vec<StagedStep>> {
        // A large file needs the whole pool. So may a view, whose merge waits for threads that use it.
        let is_parallel = |(task, _): &Job| {
            jobs.len() >= MIN_PARALLEL_FILE_COUNT
                && task.get_size() <= MAX_PARALLEL_FILE_BYTES
                && !task.entry.as_ref().is_some_and(FileEntry::is_view)
        };
        let (parallel, serial): (Vec<_>, Vec<_>) = (first_slot..)
            .zip(jobs)
            .partition(|(_, job)| is_parallel(job));
        let mut staged = Vec::with_capacity(jobs.len());
        if !parallel.is_empty() {
            let pool = get_thread_pool();
            let chunk_length =
                (parallel.len() / (4 * pool.current_num_threads())).clamp(1, MAX_CHUNK_FILE_COUNT);
            let chunks = parallel
                .par_chunks(chunk_length)
                .map(|chunk| self.stage_chunk(chunk));
            staged.extend(
                pool.install(|| chunks.collect::<Result<Vec<_>>>())?
                    .into_iter()
                    .flatten(),
            );
        }
        staged.extend(self.stage_chunk(&serial)?);
        staged.sort_by_key(|(slot, _)| *slot);
        Ok(staged.into_iter().map(|(_, step)| step).collect())
    }

    /// Has the content that lacks a block fetched again.
    pub fn recheck_roots(&self) -> Result<()> {
        Ok(self
            .blocks
            .iter()
            .try_for_each(RepositoryBlocks::recheck_roots)?)
    }

    fn stage_chunk(&self, jobs: &[(usize, &Job)]) -> Result<Vec<(usize, StagedStep)>> {
        let is_creation = |(task, _): &&Job| task.entry.is_some() && task.record.is_none();
        let created = jobs.iter().map(|(_, job)| *job).filter(is_creation);
        let mut removed_files = (self
            .workdir
            .state
            .get_removed_files(created.map(|(task, _)| task.path.as_str()))?)
        .into_iter();
        let mut directories = DirectoryCache::new(&self.workdir.root);
        let mut steps = Vec::with_capacity(jobs.len());
        for &(slot, job @ (task, old)) in jobs {
            let staged = match &task.entry {
                None => Ok(None),
                Some(entry) => {
                    let predecessor = match task.record.as_deref() {
                        Some(record) => {
                            let is_unread =
                                self.workdir
                                    .is_unread_in(&mut directories, &task.path, record);
                            Predecessor::Replaced { record, is_unread }
                        }
                        None => (removed_files.next().flatten()).map_or(
                            Predecessor::None,
                            |(record, is_unread)| Predecessor::Removed {
                                record: Box::new(record),
                                is_unread,
                            },
                        ),
                    };
                    let file = NewFile {
                        job,
                        slot,
                        name: slot.to_string(),
                        entry,
                        content: self.read_content(entry)?,
                        inheritance: derive_inheritance(entry, predecessor, self.displacement),
                    };
                    self.stage_file(file, &mut directories)?.map(Some)
                }
            };
            let create_step = |new| {
                self.installer
                    .create_step(task, slot, (old.clone(), new), &mut directories)
            };
            steps.push((slot, staged.and_then(create_step)));
        }
        Ok(steps)
    }

    fn read_content(&self, entry: &FileEntry) -> Result<Option<Content>> {
        match self.contents.get_content(entry) {
            None if !entry.is_view() => self
                .workdir
                .repository
                .manage_files()
                .read_content(entry)
                .map(Some),
            content => Ok(content),
        }
    }

    /// Makes the staged files of `steps` and the descriptions of their views durable. With `includes_journal`, it
    /// writes their journal, which shares that flush. Returns the error of each slot whose file failed.
    pub fn flush_steps(
        &self,
        steps: &[(&Task, Step)],
        includes_journal: bool,
    ) -> Result<HashMap<usize, io::Error>> {
        let (workdir, staging) = (self.workdir, &self.installer.staging);
        let mut targets = Vec::new();
        if includes_journal {
            let journal = encode_steps(steps.iter().map(|(_, step)| step));
            (self.installer).write_journal(Some(journal), SlotState::Unflushed)?;
            targets.push(FlushTarget::Journal);
        }
        let files = steps.iter().filter(|(_, step)| step.new.is_some());
        let slots = Vec::from_iter(files.map(|(_, step)| step.slot));
        let entries = steps.iter().filter_map(|(task, _)| task.entry.as_ref());
        let view_bases = entries
            .filter(|entry| entry.is_view())
            .map(|entry| &entry.base);
        let views = ViewDescriptions::new(&workdir.repository, view_bases);
        targets.extend([FlushTarget::Staging, FlushTarget::Views]);
        let plain_paths = std::mem::take(&mut *self.plain_paths.lock());
        targets.extend(plain_paths.into_iter().map(FlushTarget::Plain));
        let flush =
            FlushRequest::new(staging.as_handle(), slots.len() + views.count_files() + 2).wait();
        match &self.flush_mode {
            FlushMode::KeepOpen(files) => {
                let files = std::mem::take(&mut *files.lock()).into_iter();
                targets.extend(files.map(|(slot, file)| FlushTarget::Slot(slot, Some(file))));
            }
            FlushMode::AfterClose if !flush.cover_directory(staging.as_handle()) => {
                targets.extend(slots.into_iter().map(|slot| FlushTarget::Slot(slot, None)));
            }
            _ => {}
        }
        let (describe_error, errors) = (
            || workdir.describe_io("sync the new files of"),
            Mutex::new(HashMap::new()),
        );
        let sync_target = |target: &FlushTarget| match target {
            FlushTarget::Journal => Ok(workdir.state.sync_with(&flush)?),
            FlushTarget::Staging => {
                (flush.sync_directory(staging.as_handle())).map_err(describe_error())
            }
            FlushTarget::Plain(path) => {
                sync_plain_path(&flush, path);
                Ok(())
            }
            FlushTarget::Views => views.sync_with(&flush),
            FlushTarget::Slot(slot, file) => {
                let result = match file {
                    Some(file) => flush.sync_file(&**file),
                    None => (staging.open_file(&slot.to_string()))
                        .and_then(|(file, _)| flush.sync_file(&*file)),
                };
                (errors.lock()).extend(result.err().map(|error| (*slot, error)));
                Ok(())
            }
        };
        let results = flush.sync_chunks(&targets, |chunk| chunk.iter().try_for_each(sync_target));
        Result::<()>::from_iter(results)?;
        flush.finish().map_err(describe_error())?;
        Ok(errors.into_inner())
    }

    fn stage_file(
        &self,
        new: NewFile,
        directories: &mut DirectoryCache,
    ) -> Result<Result<Record, CheckoutError>> {
        let error = match self.write_file(&new, directories) {
            Ok(stat) => {
                return Ok(Ok(Record {
                    database: self.installer.read_staged_fields(&new.name, new.entry.size),
                    earlier_bases: new.inheritance.earlier_bases,
                    // The file may have only the changed pages of a database, so the size is the entry's.
                    ..Record::new(new.entry, stat)
                }));
            }
            Err(error) => error,
        };
        // The file may not exist, and the staging directory is emptied later in any case.
        let _ = self.installer.staging.remove_file(&new.name);
        Ok(Err(match error {
            ContentError::Input(error) | ContentError::Output(error) => error.into(),
            ContentError::MissingBlock { .. } => CheckoutError::MissingContent,
            ContentError::Storage(_) => return Err(WorkdirError::from(error)),
            ContentError::InvalidBlock { .. } | ContentError::DigestMismatch { .. } => {
                CheckoutError::InvalidContent(error.to_string())
            }
        }))
    }

    fn write_file(
        &self,
        new: &NewFile,
        directories: &mut DirectoryCache,
    ) -> Result<FileStat, ContentError> {
        let (NewFile { entry, name, .. }, (task, old)) = (new, new.job);
        let moved = (old.is_none())
            .then(|| self.installer.take_moved_file(entry, name))
            .flatten();
        let is_moved = moved.is_some();
        let existing = moved.or_else(|| self.clone_plain_file(new));
        let has_content = existing.is_some();
        let create_file = || {
            let file = existing.map_or_else(
                || self.installer.staging.create_file(name, entry.executable),
                Ok,
            )?;
            directories.inherit_attributes(&entry.path, &file, entry.executable)?;
            if old.is_none() {
                self.workdir.restrict_permissions(entry, &file)?;
            }
            Ok(file)
        };
        let file = create_file().map_err(ContentError::Output)?;
        match has_content {
            true => self.progress.add_bytes(entry.size),
            false => self.write_content(new, &file, directories)?,
        }
        if let (Some(record), Some((old, None))) = (&task.record, old) {
            // Outside Linux this read changes the access time, so it precedes the mark.
            self.workdir.stage_text_changes(
                directories,
                (&task.path, &**record, &old.stat),
                (&self.installer.staging, name.as_str()),
                entry.content.get_digest(),
                &new.inheritance.earlier_bases,
            );
        }
        self.finish_file(new, file, is_moved)
            .map_err(ContentError::Output)
    }

    /// Returns the staged file, if a clone of the block store's plain file could become that. After an error, copying it reports the cause.
    fn clone_plain_file(&self, new: &NewFile) -> Option<File> {
        let (Some(Content::Blocks(content)), (_, old)) = (&new.content, new.job) else {
            return None;
        };
        let (workdir, staging, name) = (self.workdir, &self.installer.staging, &new.name);
        let path = workdir.find_plain_file(content, new.entry.size)?;
        (self.plain_paths.lock()).extend(path.ancestors().take(2).map(PathBuf::from));
        if old.is_some() || !workdir.clone_plain_file(new.entry, content, name).ok()? {
            return None;
        }
        let opened = (staging.open_file(name)).inspect_err(|_| _ = staging.remove_file(name));
        Some(opened.ok()?.0)
    }

    fn write_content(
        &self,
        new: &NewFile,
        file: &File,
        directories: &mut DirectoryCache,
    ) -> Result<(), ContentError> {
        let (workdir, NewFile { entry, name, .. }) = (self.workdir, new);
        let mut output = StagedOutput::new(file, self.progress);
        let database = new.job.1.clone().and_then(|(_, database)| database);
        match &new.content {
            None => (workdir.stage_view(entry, database, name, &mut output))
                .map_err(ContentError::Output)?,
            Some(Content::Inline(bytes)) => {
                output.write_all(bytes).map_err(ContentError::Output)?
            }
            Some(Content::Blocks(content)) => {
                let blocks = self
                    .blocks
                    .as_ref()
                    .expect("the batch has a file in blocks");
                if !self.stage_from_old_file(blocks, new.job, content, directories, &mut output)? {
                    workdir.stage_blocks(blocks, (entry, content), database, name, &mut output)?;
                }
            }
        }
        output.finish().map_err(ContentError::Output)
    }

    /// Sets the times of `file`, starts its flush, and returns its metadata.
    fn finish_file(&self, new: &NewFile, file: File, is_moved: bool) -> io::Result<FileStat> {
        let (mtime_ns, is_loaded) = (new.entry.mtime_ns, new.inheritance.is_loaded);
        let set_times = || match is_loaded {
            true => set_mtime(&file, mtime_ns),
            false => set_unread_mtime(&file, mtime_ns),
        };
        // A time that the file system cannot represent is no reason to withhold the file.
        // Only a second attempt tells that from a transient error, which would lose the mark.
        let is_set = set_times().or_else(|_| set_times()).is_ok();
        let mut stat = file.read_stat()?;
        if is_set && !is_loaded && stat.mtime_ns != mtime_ns {
            // The file system has rounded the time.
            let _ = mark_unread(&file);
            stat = file.read_stat()?;
        }
        match &self.flush_mode {
            // A record has vouched for the content of a moved file, so that is durable.
            _ if is_moved => {}
            mode if (self.installer).is_copied_in_place(&new.name, new.job.1.as_ref())? => {
                if let (FlushMode::KeepOpen(files), Some((_, Some(database)))) = (mode, &new.job.1)
                {
                    let digest = new.entry.content.get_digest();
                    let cookie = self.workdir.stage_cookie(&new.name, database, digest)?;
                    files.lock().extend(cookie.map(|file| (new.slot, file)));
                }
            }
            FlushMode::KeepOpen(files) => {
                file.start_writeback(0..stat.size);
                files.lock().push((new.slot, file));
            }
            FlushMode::BeforeClose => file.sync_all()?,
            FlushMode::AfterClose => {}
        }
        Ok(stat)
    }

    /// Writes `content` with the bytes that it shares with the file that the job replaces, and returns
    /// whether the result has its digest. Otherwise `output` is empty.
    fn stage_from_old_file(
        &self,
        blocks: &RepositoryBlocks,
        (task, old): &Job,
        content: &BlockContent,
        directories: &mut DirectoryCache,
        output: &mut StagedOutput,
    ) -> Result<bool, ContentError> {
        // A read that updates the access time would destroy the proof that no program has loaded the file.
        let record =
            (task.record.as_ref()).filter(|_| self.workdir.get_semantics().reads_keep_access_times);
        let (Some((old, None)), Some(ContentRef::Blocks(old_content))) =
            (old, record.map(|record| &record.content))
        else {
            return Ok(false);
        };
        let Ok((file, _)) = (directories.open_parent(&task.path))
            .and_then(|(directory, name)| directory.open_file(name))
        else {
            return Ok(false);
        };
        match read_from_local_copy(
            blocks,
            (old_content, old.stat.size),
            (content, task.get_size()),
            &mut |offset, buffer| file.read_exact_at(buffer, offset),
            output,
        ) {
            Ok(()) => Ok(true),
            Err(error @ (ContentError::Output(_) | ContentError::Storage(_))) => Err(error),
            Err(_) => output.clear().map(|()| false).map_err(ContentError::Output),
        }
    }
}
