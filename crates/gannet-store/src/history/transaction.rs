//! A write transaction: admission into the log and the index.

use std::{
    collections::{BTreeMap, HashMap},
    fs::{self, File},
    ops::Range,
    path::PathBuf,
    sync::{Arc, atomic::Ordering::SeqCst},
};

use gannet_core::{
    Admission, AdmissionError, BlockId, Body, BranchIndex, Checkpoint, GrantId, Locator,
    OperationId, PeerKey, RepositoryId, RepositoryState, Segment, SegmentEntry, SegmentSink,
    SegmentSource, StorageError, VerifiedSegment, Write, WriteOutcome,
};
use parking_lot::RwLockReadGuard;
use rusqlite::Connection;

use super::{
    Shared,
    backlog::{
        Backlog, BacklogEntry, MAX_BACKLOG_BYTES, MAX_BACKLOG_SEGMENTS, RepositoryChange,
        RepositoryRows, UnindexedSegment,
    },
    cache::StateCache,
    index::{self, RepositoryRow, SegmentRow},
    log::{LogWriter, SegmentRecord},
    replay::ReplayMode,
    view::RepositoryView,
};
use crate::{StoreError, error::IoContext, filesystem::LockedFile};

const UNSYNCED_MARKER_NAME: &str = "history.sqlite-unsynced";

pub(super) struct Transaction<'a> {
    pub connection: &'a Connection,
    pub log: LogWriter<'a>,
    /// Whether every row stays in the backlog, however many there are.
    pub is_read_only: bool,
    /// Whether a checkpoint no longer covers an operation, which power loss must not undo.
    has_withdrawn_acknowledgement: bool,
    cache: &'a StateCache,
    backlog: &'a Backlog,
    /// The segments of `backlog` and of this transaction.
    segment_count: usize,
    /// The change count of `connection` at the start, if the commit may go to the backlog.
    deferrable_change_count: Option<u64>,
    repositories: HashMap<RepositoryId, RepositoryChange>,
    /// By log offset, the orphans whose missing operation has arrived: repository and end offset.
    ready_orphans: BTreeMap<u64, (RepositoryId, u64)>,
    /// Collects the inserted rows if the store is exclusive.
    new_rows: Option<&'a mut Vec<(RepositoryId, SegmentRow)>>,
}

/// Stores one segment if it is admitted.
struct Sink<'a, 'b> {
    transaction: &'b mut Transaction<'a>,
    rows: &'b mut RepositoryRows,
    author: PeerKey,
    /// The segment's length before admission trims it.
    operation_count: usize,
    /// Where the segment already is in the log, during a replay.
    stored_range: Option<&'b Range<u64>>,
}

impl Shared {
    /// Takes the writer lock, indexes what the index lacks, runs `update`, and commits the log and then the index.
    pub(super) fn run_transaction<T>(
        &self,
        mode: ReplayMode,
        update: impl FnOnce(&mut Transaction) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let lock = LockedFile::acquire(&self.log_path).with_path("lock", &self.log_path)?;
        self.run_locked_transaction(&lock, mode, update)
    }

    pub(super) fn run_locked_transaction<T>(
        &self,
        lock: &LockedFile,
        mode: ReplayMode,
        update: impl FnOnce(&mut Transaction) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let (mut new_rows, mut should_sync_index) = (Vec::new(), false);
        let backlog_range = self.backlog.read().log_range.clone();
        let file_length = self.get_log_length()?;
        // Another handle truncates the zeros before it changes the log or the index.
        let has_own_zeros = self.preallocated_length.swap(0, SeqCst) == file_length
            && file_length > backlog_range.end;
        let run_update = |connection: &Connection| {
            let (indexed_length, log_length, preallocated_length) = match has_own_zeros {
                true => (backlog_range.start, backlog_range.end, file_length),
                false => (index::get_log_length(connection)?, file_length, 0),
            };
            // Only the holder of `lock` changes the backlog, so this guard blocks nobody.
            let backlog = self.get_backlog_from(indexed_length);
            let log = LogWriter::new(&lock.0, &self.log_path, log_length);
            let mut transaction = Transaction::new(connection, log, &self.cache, &backlog);
            match self.segments {
                Some(_) => transaction.new_rows = Some(&mut new_rows),
                None => transaction.require_indexing(),
            }
            if log_length != backlog.log_range.end {
                transaction.require_indexing();
                transaction.replay(backlog.log_range.end..log_length, mode)?;
                transaction.admit_orphans()?;
            }
            transaction.log.preallocated_length =
                self.segments.as_ref().map(|_| preallocated_length);
            let value = update(&mut transaction)?;
            let backlog_update = transaction.commit()?;
            should_sync_index = transaction.has_withdrawn_acknowledgement;
            if should_sync_index && let Err(error) = File::create(self.get_unsynced_marker_path()) {
                tracing::warn!(%error, "cannot record that the index needs an fsync");
            }
            Ok::<_, StoreError>((value, backlog_update, transaction.log.preallocated_length))
        };
        let (value, backlog_update, preallocated_length) = match has_own_zeros {
            true => self.index.write_deferred(run_update)?,
            false => self.index.write(run_update)?,
        };
        self.preallocated_length
            .store(preallocated_length.unwrap_or(0), SeqCst);
        self.announcer.announce_length(backlog_update.log_range.end);
        let entries = backlog_update.repositories.values();
        let states = entries.map(|entry| entry.change.state.clone()).collect();
        self.backlog.write().merge_update(backlog_update);
        if let Some(cache) = &self.segments {
            for (repository, row) in new_rows {
                cache.insert_entry(&repository, row.entry.last_sequence, row.entry);
                cache.insert_row(&repository, row);
            }
        }
        self.publish(states);
        if should_sync_index {
            self.sync_withdrawal(lock)?;
        } else if self.segments.is_none() && self.has_unsynced_withdrawal() {
            self.retry_withdrawal_sync(lock);
        }
        Ok(value)
    }

    /// Returns whether a writer has not yet fsynced a withdrawn acknowledgement, or was killed or failed before that.
    pub(super) fn has_unsynced_withdrawal(&self) -> bool {
        self.get_unsynced_marker_path().exists()
    }

    /// Fsyncs the withdrawal of an earlier writer. After a failure, the next open tries again.
    pub(super) fn retry_withdrawal_sync(&self, lock: &LockedFile) {
        if let Err(error) = self.sync_withdrawal(lock) {
            tracing::warn!(%error, "cannot fsync a withdrawn acknowledgement");
        }
    }

    /// Fsyncs the index and removes the marker. `_lock` excludes the commit of another withdrawal.
    fn sync_withdrawal(&self, _lock: &LockedFile) -> Result<(), StoreError> {
        self.index.sync_wal()?;
        // A marker that stays costs only an fsync.
        let _ = fs::remove_file(self.get_unsynced_marker_path());
        Ok(())
    }

    /// Returns the path of an empty file that exists from before the commit of a withdrawal until its fsync.
    fn get_unsynced_marker_path(&self) -> PathBuf {
        self.log_path.with_file_name(UNSYNCED_MARKER_NAME)
    }

    /// Returns the backlog, which is emptied if another handle has indexed it.
    pub(super) fn get_backlog_from(&self, indexed_length: u64) -> RwLockReadGuard<'_, Backlog> {
        if self.backlog.read().log_range.start != indexed_length {
            self.backlog.write().merge_update(Backlog {
                log_range: indexed_length..indexed_length,
                ..Backlog::default()
            });
        }
        self.backlog.read()
    }

    /// Indexes the backlog and truncates the preallocated zeros, so that the next open has nothing to replay.
    pub(super) fn finish_writing(&self) -> Result<(), StoreError> {
        // Zeros that are not recorded count as a torn write, which the replay truncates.
        let has_zeros = self.preallocated_length.swap(0, SeqCst) > 0;
        if !has_zeros && self.backlog.read().log_range.is_empty() {
            return Ok(());
        }
        self.run_transaction(ReplayMode::Strict, |transaction| {
            transaction.require_indexing();
            Ok(())
        })
    }
}

impl<'a> Transaction<'a> {
    pub fn new(
        connection: &'a Connection,
        log: LogWriter<'a>,
        cache: &'a StateCache,
        backlog: &'a Backlog,
    ) -> Self {
        Self {
            connection,
            log,
            cache,
            backlog,
            segment_count: backlog.segment_count,
            deferrable_change_count: Some(connection.total_changes()),
            repositories: HashMap::new(),
            ready_orphans: BTreeMap::new(),
            new_rows: None,
            is_read_only: false,
            has_withdrawn_acknowledgement: false,
        }
    }

    /// Makes the commit index this transaction and the backlog.
    pub fn require_indexing(&mut self) {
        self.deferrable_change_count = None;
    }

    pub fn apply(&mut self, write: Write) -> Result<WriteOutcome, StoreError> {
        match write {
            Write::Append {
                repository,
                segments,
            } => {
                let outcome = self.append(repository, segments, None)?;
                self.admit_orphans()?;
                Ok(outcome)
            }
            Write::Checkpoint {
                remote,
                repository,
                checkpoint,
            } => {
                // A stored checkpoint that cannot be read may cover anything.
                self.has_withdrawn_acknowledgement |=
                    !matches!(self.is_advance(&remote, &repository, &checkpoint), Ok(true));
                index::put_checkpoint(self.connection, &remote, &repository, &checkpoint)?;
                Ok(WriteOutcome::default())
            }
        }
    }

    /// Returns whether `checkpoint` certainly covers every operation that the stored one of `remote` does.
    fn is_advance(
        &mut self,
        remote: &PeerKey,
        repository: &RepositoryId,
        checkpoint: &Checkpoint,
    ) -> Result<bool, StoreError> {
        let stored = index::get_checkpoint(self.connection, remote, repository)?;
        let has_cursor = checkpoint.local_cursor == stored.local_cursor
            || checkpoint.local_cursor.position > stored.local_cursor.position;
        let is_listed = |tip| checkpoint.acknowledged.contains(tip);
        if has_cursor && stored.acknowledged.iter().all(is_listed) {
            return Ok(true);
        }
        let state = self.get_state(repository)?;
        // Unless its log is forked, a later tip covers a tip, and so does a cursor after the log's last segment.
        let is_covered = |tip: &Locator| {
            let mut branches = state.iter_log_branches(&tip.log);
            let (Some((_, branch)), None) = (branches.next(), branches.next()) else {
                return checkpoint.acknowledged.contains(tip);
            };
            branch.last_position <= checkpoint.local_cursor.position
                || (checkpoint.acknowledged.iter())
                    .any(|other| other.log == tip.log && other.sequence >= tip.sequence)
        };
        Ok(has_cursor && stored.acknowledged.iter().all(is_covered)
            || checkpoint.local_cursor == state.get_totals().cursor)
    }

    /// Admits the segment that the log has at `range`, or keeps it as an orphan if damage took one of its ancestors.
    ///
    /// With `is_copied`, it is appended again, so that the log's order stays the admission order.
    pub fn readmit(
        &mut self,
        segment: VerifiedSegment,
        range: &Range<u64>,
        is_copied: bool,
    ) -> Result<(), StoreError> {
        let repository = segment.get_repository();
        let missing = match self
            .append(repository, vec![segment], (!is_copied).then_some(range))?
            .rejection
        {
            Some(AdmissionError::MissingPredecessor(locator)) => locator.id,
            Some(AdmissionError::MissingGrant(grant))
                if grant == GrantId::for_recovery_key(&repository) =>
            {
                OperationId(repository.0)
            }
            Some(AdmissionError::MissingGrant(grant)) => OperationId(grant.0),
            _ => return Ok(()),
        };
        self.insert_orphan(&repository, &missing, range)
    }

    /// Records that `missing` is lost, and that the segment at `range`, if that is not empty, waits for it.
    pub fn insert_orphan(
        &mut self,
        repository: &RepositoryId,
        missing: &OperationId,
        range: &Range<u64>,
    ) -> Result<(), StoreError> {
        if let Some(open) = self.repositories.get_mut(repository) {
            open.rows.has_orphans = true;
        }
        index::insert_orphan(self.connection, repository, missing, range)
    }

    /// Returns the repository's state within this transaction.
    pub fn get_state(
        &mut self,
        repository: &RepositoryId,
    ) -> Result<Arc<RepositoryState>, StoreError> {
        match self.repositories.get(repository) {
            Some(open) => Ok(open.state.clone()),
            None => Ok(self.open_repository(repository)?.state),
        }
    }

    fn append(
        &mut self,
        repository: RepositoryId,
        segments: Vec<VerifiedSegment>,
        stored_range: Option<&Range<u64>>,
    ) -> Result<WriteOutcome, StoreError> {
        let mut open = self
            .repositories
            .remove(&repository)
            .map_or_else(|| self.open_repository(&repository), Ok)?;
        let start = open.state.get_position() + 1;
        let mut outcome = WriteOutcome {
            positions: start..start,
            ..WriteOutcome::default()
        };
        for segment in segments {
            let mut sink = Sink {
                transaction: self,
                rows: &mut open.rows,
                author: segment.get_author(),
                operation_count: segment.get_ids().len(),
                stored_range,
            };
            let step = Arc::make_mut(&mut open.state).append(&mut sink, vec![segment])?;
            outcome.positions.end = step.positions.end;
            outcome.operation_count += step.operation_count;
            outcome.rejection = step.rejection;
            if outcome.rejection.is_some() {
                break;
            }
        }
        self.repositories.insert(repository, open);
        Ok(outcome)
    }

    /// The index is never left with a part of a transaction, so any change to it ends the deferral.
    fn can_defer_indexing(&self) -> bool {
        if self.is_read_only {
            return true;
        }
        self.deferrable_change_count == Some(self.connection.total_changes())
            && self.segment_count <= MAX_BACKLOG_SEGMENTS
            && self.log.get_length() - self.backlog.log_range.start <= MAX_BACKLOG_BYTES
    }

    fn open_repository(
        &mut self,
        repository: &RepositoryId,
    ) -> Result<RepositoryChange, StoreError> {
        if let Some(entry) = self.backlog.repositories.get(repository) {
            if entry.is_refused() {
                self.require_indexing();
            }
            return Ok(entry.change.clone());
        }
        let (state, stored) = match index::get_summary(self.connection, repository)? {
            Some(summary) => (
                self.cache
                    .get_or_load(self.connection, repository, &summary, &|range| {
                        Ok(self.log.read_record(repository, range)?.segment)
                    })?,
                summary,
            ),
            None => (
                Arc::new(RepositoryState::new(*repository)),
                RepositoryRow::default(),
            ),
        };
        let has_orphans = index::has_orphans(self.connection, repository)?;
        Ok(RepositoryChange {
            state,
            rows: RepositoryRows {
                stored,
                has_orphans,
                ..RepositoryRows::default()
            },
        })
    }

    fn admit_orphans(&mut self) -> Result<(), StoreError> {
        while let Some((start, (repository, end))) = self.ready_orphans.pop_first() {
            let record = match self.log.read_record(&repository, &(start..end)) {
                Err(error) if error.is_damage() => None,
                record => Some(record?),
            };
            match record.and_then(verify_record) {
                Some(segment) => self.readmit(segment, &(start..end), true)?,
                None => {
                    tracing::warn!(%repository, offset = start, "dropped a damaged orphan segment")
                }
            }
        }
        Ok(())
    }

    /// Writes the remaining rows unless they can wait, makes the log durable, and returns the
    /// argument of [`Backlog::merge_update`].
    pub fn commit(&mut self) -> Result<Backlog, StoreError> {
        let is_deferred = self.can_defer_indexing();
        if !is_deferred {
            self.backlog
                .write_entries(self.connection, &self.repositories)?;
        }
        let mut repositories = HashMap::with_capacity(self.repositories.len());
        for (repository, mut change) in self.repositories.drain() {
            if change.rows.changed_branches.is_empty() {
                continue;
            }
            if !is_deferred {
                change.write_rows(self.connection)?;
            }
            self.cache.insert(change.state.clone());
            repositories.insert(repository, BacklogEntry::new(change));
        }
        self.log.commit_group()?;
        let length = self.log.get_length();
        let (indexed_length, segment_count) = match is_deferred {
            true => (self.backlog.log_range.start, self.segment_count),
            false => (length, 0),
        };
        if indexed_length != self.backlog.log_range.start {
            index::set_log_length(self.connection, indexed_length)?;
        }
        Ok(Backlog {
            log_range: indexed_length..length,
            segment_count,
            repositories,
        })
    }
}

impl Sink<'_, '_> {
    fn create_view<'a>(&'a self, repository: &'a RepositoryId) -> RepositoryView<'a> {
        RepositoryView {
            connection: self.transaction.connection,
            repository,
            unindexed: &self.rows.segments,
        }
    }

    fn store(&mut self, repository: &RepositoryId, admission: Admission) -> Result<(), StoreError> {
        let Admission {
            entry,
            segment,
            update,
        } = admission;
        let connection = self.transaction.connection;
        if self.rows.stored.number == 0 && !self.transaction.is_read_only {
            self.rows.stored.number = index::insert_repository(connection, repository)?;
        }
        let range = match self.stored_range {
            // A replay that follows a repair can trim a segment further, which then needs a new frame.
            Some(range) if segment.get_ids().len() == self.operation_count => range.clone(),
            _ => self.transaction.log.append_segment(
                repository,
                &self.author,
                segment.get_segment(),
            )?,
        };
        let row = SegmentRow { entry, range };
        if let Some(new_rows) = &mut self.transaction.new_rows {
            new_rows.push((*repository, row.clone()));
        }
        let roots = iter_roots(segment.get_segment()).copied().collect();
        self.rows.segments.push(UnindexedSegment { row, roots });
        self.transaction.segment_count += 1;
        if !self.transaction.can_defer_indexing() {
            self.rows.write_segments(connection, repository)?;
        }
        self.rows
            .changed_branches
            .extend(update.branches.iter().map(|(index, _)| *index));
        if self.rows.has_orphans {
            for id in segment.get_ids() {
                let orphans = index::take_orphans(connection, repository, id)?;
                self.transaction.ready_orphans.extend(
                    orphans
                        .into_iter()
                        .map(|range| (range.start, (*repository, range.end))),
                );
            }
        }
        Ok(())
    }
}

impl SegmentSource for Sink<'_, '_> {
    fn find_entry(
        &self,
        repository: &RepositoryId,
        branch: BranchIndex,
        sequence: u64,
    ) -> Result<Option<SegmentEntry>, StorageError> {
        Ok(self.create_view(repository).find_entry(branch, sequence)?)
    }

    fn read_segments(
        &self,
        repository: &RepositoryId,
        entries: &[SegmentEntry],
    ) -> Result<Vec<Segment>, StorageError> {
        let ranges = self.create_view(repository).locate_entries(entries)?;
        ranges
            .iter()
            .map(|range| Ok(self.transaction.log.read_record(repository, range)?.segment))
            .collect()
    }
}

impl SegmentSink for Sink<'_, '_> {
    fn insert(
        &mut self,
        repository: &RepositoryId,
        admission: Admission,
    ) -> Result<(), StorageError> {
        Ok(self.store(repository, admission)?)
    }
}

/// Iterates over the root blocks that `segment` names.
pub(super) fn iter_roots(segment: &Segment) -> impl Iterator<Item = &BlockId> {
    segment.bodies.iter().flat_map(Body::get_roots)
}

fn verify_record(record: SegmentRecord) -> Option<VerifiedSegment> {
    record
        .segment
        .hash(record.repository)
        .ok()?
        .verify(record.author)
        .ok()
}
