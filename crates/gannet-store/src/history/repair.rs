//! Verification of the stored history, and repair by rebuilding the index from the log.

use std::{
    collections::{BTreeSet, HashMap},
    path::Path,
};

use gannet_core::{
    Admission, Body, Checkpoint, History, Locator, OperationId, PeerKey, RepositoryId,
    RepositoryState, SegmentEntry, SegmentSink, SegmentSource, StorageError, StreamVerifier,
    Totals, Write, forward_reads, hash_stored, list_entry_page,
};
use gannet_sqlite::Database;

use super::{
    INDEX_FILE_NAME, LOG_FILE_NAME, Store, index,
    log::{self, LogWriter},
    replay::ReplayMode,
    transaction::iter_roots,
};
use crate::{StoreError, error::IoContext, filesystem::LockedFile};

/// How many segments verification reads at a time.
const VERIFY_PAGE_SEGMENTS: u64 = 256;

/// The result of [`Store::verify`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VerifyReport {
    /// The repositories that passed.
    pub repository_count: u64,
    /// Their operations.
    pub operation_count: u64,
    /// The intact segments that wait for an ancestor that an earlier repair dropped. A sync restores them.
    pub orphan_count: u64,
    /// The first damage in each damaged repository, and any in the index.
    pub errors: Vec<String>,
}

/// The result of [`Store::repair`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RepairReport {
    /// The damage that was found. With none, nothing was changed.
    pub errors: Vec<String>,
    /// The repositories that are known to have lost operations until a sync refills them.
    pub shortened_repositories: Vec<RepositoryId>,
    /// See [`VerifyReport::orphan_count`].
    pub orphan_count: u64,
}

/// The operations of one repository that a repair dropped, and that no sync has brought back.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LostOperations {
    /// The ids of those that the index knows to be missing.
    pub ids: BTreeSet<OperationId>,
    /// Their number, or a lower bound of it, since the content of a damaged segment is unknown.
    pub operation_count: u64,
    /// The grants and revocations among those that are still readable.
    pub membership_change_count: u64,
}

/// What a repair carries over from the damaged index, as far as it is readable.
#[derive(Default)]
struct SalvagedRows {
    totals: HashMap<RepositoryId, Totals>,
    tips: Vec<(RepositoryId, Locator)>,
    /// The tips that an earlier repair dropped.
    lost_tips: Vec<(RepositoryId, OperationId)>,
    checkpoints: Vec<(PeerKey, RepositoryId, Checkpoint)>,
}

/// Compares what admission would store with what is stored.
struct ComparingSink<'a> {
    store: &'a Store,
    expected: std::slice::Iter<'a, SegmentEntry>,
}

impl Store {
    /// Rechecks the index, and every signature, predecessor and permission of every repository. It changes nothing.
    pub fn verify(&self) -> Result<VerifyReport, StoreError> {
        let mut report = VerifyReport::default();
        let errors = &mut report.errors;
        collect_damage(
            errors,
            self.shared.index.check_integrity().map_err(Into::into),
        )?;
        report.orphan_count = collect_damage(errors, self.read(index::count_orphans))?.unwrap_or(0);
        let checkpoints = self.read(|connection| {
            index::get_log_length(connection)?;
            let keys = index::list_checkpoints(connection)?;
            keys.iter().try_for_each(|(remote, repository)| {
                index::get_checkpoint(connection, remote, repository).map(drop)
            })
        });
        collect_damage(errors, checkpoints)?;
        for repository in collect_damage(errors, self.list_repositories())?.unwrap_or_default() {
            if let Some(operation_count) =
                collect_damage(errors, self.verify_repository(&repository))?
            {
                report.repository_count += 1;
                report.operation_count += operation_count;
            }
        }
        Ok(report)
    }

    /// Returns the lost operations of `repository`, apart from `ignored_ids` and the orphans that wait for those.
    pub fn find_lost_operations(
        &self,
        repository: &RepositoryId,
        ignored_ids: &BTreeSet<OperationId>,
    ) -> Result<LostOperations, StoreError> {
        let (mut lost, mut readable_ids) = (LostOperations::default(), BTreeSet::new());
        for (missing, range) in
            self.read(|connection| index::list_orphans(connection, repository))?
        {
            if ignored_ids.contains(&missing) {
                continue;
            }
            lost.ids.insert(missing);
            if range.is_empty() {
                continue;
            }
            let (file, path) = (&self.shared.log, &self.shared.log_path);
            let records = match log::read_records(file, path, repository, &[range]) {
                Err(error) if error.is_damage() => continue,
                records => records?,
            };
            for segment in (records.into_iter()).flat_map(|record| record.segment.hash(*repository))
            {
                for (id, body) in segment.get_ids().iter().zip(&segment.get_segment().bodies) {
                    if readable_ids.insert(*id) && matches!(body, Body::Grant(_) | Body::Revoke(_))
                    {
                        lost.membership_change_count += 1;
                    }
                }
            }
        }
        lost.operation_count = lost.ids.union(&readable_ids).count() as u64;
        Ok(lost)
    }

    /// Admits one repository's history again from its first segment, and returns its number of operations.
    /// Any difference from the index is a [`StoreError::Damaged`].
    pub fn verify_repository(&self, repository: &RepositoryId) -> Result<u64, StoreError> {
        let stored = self
            .get_state(repository)?
            .ok_or_else(|| index::report_damage(repository))?;
        let mut state = RepositoryState::new(*repository);
        let mut verifier = StreamVerifier::default();
        while state.get_position() < stored.get_position() {
            let entries = list_entry_page(
                self,
                repository,
                state.get_position(),
                stored.get_position(),
                VERIFY_PAGE_SEGMENTS,
            )?;
            let segments = entries
                .iter()
                .zip(self.read_segments(repository, &entries)?);
            let hashed = segments
                .map(|(entry, segment)| hash_stored(repository, entry, segment))
                .collect::<Result<_, _>>()?;
            let (verified, rejection) = verifier.verify(&state, hashed);
            let mut sink = ComparingSink {
                store: self,
                expected: entries.iter(),
            };
            if let Some(rejection) = state.append(&mut sink, verified)?.rejection.or(rejection) {
                return Err(StoreError::from_damage(format!(
                    "repository {repository}: {rejection}"
                )));
            }
            if sink.expected.len() > 0 {
                return Err(index::report_damage(repository));
            }
        }
        // The cached state may predate damage to the rows.
        let loaded = self.read(|connection| {
            let summary = index::get_summary(connection, repository)?;
            index::load_state(
                connection,
                repository,
                &summary.ok_or_else(|| index::report_damage(repository))?,
            )
        })?;
        let is_equal = |other: &RepositoryState| {
            state.get_totals() == other.get_totals()
                && state.get_branches() == other.get_branches()
                && state.get_membership_records() == other.get_membership_records()
        };
        if !is_equal(&stored)
            || (loaded.get_position() == state.get_position() && !is_equal(&loaded))
        {
            return Err(index::report_damage(repository));
        }
        Ok(state.get_totals().operation_count)
    }

    /// Verifies the store in `directory`, and if it is damaged, rebuilds the index from every intact segment of the log.
    ///
    /// A segment that depends on a lost one is kept aside, and is admitted again when a sync brings
    /// that one back. A repository that lost anything has its checkpoints reset, and its cursors past
    /// the loss no longer match. It takes a directory because a damaged store may not open. Open
    /// handles stay usable, though their reads may fail meanwhile.
    pub fn repair(directory: &Path) -> Result<RepairReport, StoreError> {
        let mut report = RepairReport::default();
        let verification = Self::open(directory).and_then(|store| store.verify());
        if let Some(verification) = collect_damage(&mut report.errors, verification)? {
            (report.errors, report.orphan_count) = (verification.errors, verification.orphan_count);
        }
        if report.errors.is_empty() {
            return Ok(report);
        }

        let log_path = directory.join(LOG_FILE_NAME);
        let lock = LockedFile::acquire(&log_path).with_path("lock", &log_path)?;
        let salvaged_rows = Self::open_without_recovery(directory, None)
            .map(|store| store.read_salvaged_rows())
            .unwrap_or_default();
        let log_length = lock.0.metadata().with_path("measure", &log_path)?.len();
        LogWriter::new(&lock.0, &log_path, log_length).protect_contents()?;
        Database::reset(&directory.join(INDEX_FILE_NAME))?;
        let store = Self::open_without_recovery(directory, None)?;
        store
            .shared
            .run_locked_transaction(&lock, ReplayMode::Salvage, |transaction| {
                for (repository, totals) in &salvaged_rows.totals {
                    if transaction
                        .get_state(repository)?
                        .get_totals()
                        .operation_count
                        < totals.operation_count
                    {
                        report.shortened_repositories.push(*repository);
                    }
                }
                for (repository, tip) in &salvaged_rows.tips {
                    let state = transaction.get_state(repository)?;
                    let is_held = state.iter_log_branches(&tip.log).any(|(_, branch)| {
                        branch.tip == *tip || branch.tip.sequence > tip.sequence
                    });
                    if !is_held {
                        transaction.insert_orphan(repository, &tip.id, &(0..0))?;
                    }
                }
                for (repository, id) in &salvaged_rows.lost_tips {
                    transaction.insert_orphan(repository, id, &(0..0))?;
                }
                for (remote, repository, mut checkpoint) in salvaged_rows.checkpoints {
                    if salvaged_rows.totals.get(&repository)
                        != Some(transaction.get_state(&repository)?.get_totals())
                    {
                        checkpoint = Checkpoint {
                            ticket: checkpoint.ticket,
                            ..Checkpoint::default()
                        };
                    }
                    transaction.apply(Write::Checkpoint {
                        remote,
                        repository,
                        checkpoint,
                    })?;
                }
                Ok(())
            })?;
        report.shortened_repositories.sort_unstable();
        report.orphan_count = store.read(index::count_orphans)?;
        Ok(report)
    }

    fn read_salvaged_rows(&self) -> SalvagedRows {
        let mut salvaged_rows = SalvagedRows::default();
        for repository in self.list_repositories().unwrap_or_default() {
            if let Ok(Some(summary)) =
                self.read(|connection| index::get_summary(connection, &repository))
            {
                salvaged_rows.totals.insert(repository, summary.totals);
            }
            if let Ok(Some(state)) = self.get_state(&repository) {
                let branches = state.get_branches().iter();
                (salvaged_rows.tips).extend(branches.map(|branch| (repository, branch.tip)));
            }
            let orphans = self.read(|connection| index::list_orphans(connection, &repository));
            for (id, range) in orphans.unwrap_or_default() {
                (salvaged_rows.lost_tips).extend(range.is_empty().then_some((repository, id)));
            }
        }
        for (remote, repository) in self.read(index::list_checkpoints).unwrap_or_default() {
            if let Ok(checkpoint) =
                self.read(|connection| index::get_checkpoint(connection, &remote, &repository))
            {
                salvaged_rows
                    .checkpoints
                    .push((remote, repository, checkpoint));
            }
        }
        salvaged_rows
    }
}

impl SegmentSource for ComparingSink<'_> {
    forward_reads!(self => self.store; find_entry, read_segments);
}

impl SegmentSink for ComparingSink<'_> {
    fn insert(
        &mut self,
        repository: &RepositoryId,
        admission: Admission,
    ) -> Result<(), StorageError> {
        let entry = admission.entry;
        let mut is_intact = self.expected.next() == Some(&entry);
        for sequence in [entry.first_sequence, entry.last_sequence] {
            is_intact &= self.find_entry(repository, entry.branch, sequence)? == Some(entry);
        }
        for root in iter_roots(admission.segment.get_segment()) {
            is_intact &= self.store.has_root(repository, root)?;
        }
        if is_intact {
            Ok(())
        } else {
            Err(index::report_damage(repository).into())
        }
    }
}

/// Moves damage from `result` to `errors`, and passes other failures on.
fn collect_damage<T>(
    errors: &mut Vec<String>,
    result: Result<T, StoreError>,
) -> Result<Option<T>, StoreError> {
    match result {
        Err(StoreError::Damaged { description }) => {
            errors.push(description);
            Ok(None)
        }
        result => result.map(Some),
    }
}
