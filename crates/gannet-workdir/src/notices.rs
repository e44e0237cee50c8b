//! Events that the user should learn of, also if a daemon handled them.

use std::{
    collections::HashMap,
    fmt,
    time::{Duration, SystemTime},
};

use serde::{Deserialize, Serialize};

use super::{
    Workdir,
    state::{StateUpdate, Variable},
};
use crate::Result;

/// How long a notice is listed.
const NOTICE_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);
/// The most notices of one kind, and for those of saves, of one file. The oldest is dropped first.
const MAX_NOTICES_PER_KIND: usize = 20;
/// The fewest received deletions that are worth a notice.
const MIN_REPORTED_DELETIONS: usize = 10;

/// Something that a commit or a checkout did, and that the user may want to undo.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Notice {
    /// A checkout removed many files that another device deleted. [`gannet_local::LocalRepository::restore_deleted`] undoes that.
    FilesDeleted {
        /// The number of files.
        file_count: usize,
        /// One of them.
        first_path: String,
        /// A prefix of the id of the first operation that deleted some.
        operation_id: String,
        /// The Lamport depth of that operation.
        depth: u64,
    },
    /// A file was saved from an earlier version, so the updates since then were kept beside the save.
    StaleSave {
        /// The file.
        path: String,
        /// A prefix of the id of the operation that records the save.
        operation_id: String,
        /// The number of lines or rows of those updates that the save lacks, as far as its format shows them.
        record_count: usize,
        /// The first of them.
        records: Vec<String>,
    },
    /// A save counted as an edit of a received version and replaced it, but a stale save could give the same bytes.
    UpdateReplaced {
        /// The file.
        path: String,
        /// The id under which the history has the replaced version.
        operation_id: String,
        /// The number of received lines or rows that the save lacks, or 0 if they could not be compared.
        record_count: usize,
        /// The first of them.
        records: Vec<String>,
    },
    /// Files were deleted or renamed without their latest update, so those updates stay under the old names.
    DeletedUpdatesKept {
        /// The number of files.
        file_count: usize,
        /// One of them.
        first_path: String,
    },
    /// An upload or a deletion by a client of the gateway did not have its usual result.
    Gateway {
        /// The client's name.
        client: String,
        /// What happened, as a sentence.
        text: String,
    },
    /// Tracked files that an ignore rule matches were removed here. They stay in the repository.
    IgnoredFilesKept {
        /// The number of files.
        file_count: usize,
        /// One of them.
        first_path: String,
    },
}

impl Notice {
    /// Returns false for a notice that is stored only because later events may add to it.
    pub(super) fn is_significant(&self) -> bool {
        !matches!(
            self,
            Self::FilesDeleted {
                file_count: ..MIN_REPORTED_DELETIONS,
                ..
            }
        )
    }

    fn get_saved_path(&self) -> Option<&str> {
        match self {
            Self::StaleSave { path, .. } | Self::UpdateReplaced { path, .. } => Some(path),
            _ => None,
        }
    }
}

fn write_records(
    formatter: &mut fmt::Formatter<'_>,
    record_count: usize,
    records: &[String],
) -> fmt::Result {
    match record_count {
        0 => Ok(()),
        count if records.is_empty() => write!(formatter, ": {count} records"),
        count if count == records.len() => write!(formatter, ": {records:?}"),
        count => write!(formatter, ": {count} records, such as {records:?}"),
    }
}

impl fmt::Display for Notice {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Gateway { client, text } => write!(formatter, "{client}: {text}"),
            Self::FilesDeleted {
                file_count,
                first_path,
                ..
            } => {
                write!(
                    formatter,
                    "Received the deletion of {file_count} files, such as {first_path:?}"
                )
            }
            Self::StaleSave {
                path,
                record_count,
                records,
                ..
            } => {
                write!(
                    formatter,
                    "{path:?} was saved without a change that it had received, so that change was kept"
                )?;
                write_records(formatter, *record_count, records)
            }
            Self::UpdateReplaced {
                path,
                record_count: 0,
                ..
            } => {
                write!(
                    formatter,
                    "The save of {path:?} replaced a received version, and may lack its changes"
                )
            }
            Self::UpdateReplaced {
                path,
                record_count,
                records,
                ..
            } => {
                write!(
                    formatter,
                    "The save of {path:?} changed or removed records that it had just received"
                )?;
                write_records(formatter, *record_count, records)
            }
            Self::DeletedUpdatesKept {
                file_count: 1,
                first_path,
            } => {
                write!(
                    formatter,
                    "{first_path:?} was removed without a change that it had received, so that change was kept"
                )
            }
            Self::DeletedUpdatesKept {
                file_count,
                first_path,
            } => {
                write!(
                    formatter,
                    "{file_count} files, such as {first_path:?}, were removed without changes that they had received, so those changes were kept"
                )
            }
            Self::IgnoredFilesKept {
                file_count: 1,
                first_path,
            } => {
                write!(
                    formatter,
                    "The ignored file {first_path:?} was removed on this device only"
                )
            }
            Self::IgnoredFilesKept {
                file_count,
                first_path,
            } => {
                write!(
                    formatter,
                    "{file_count} ignored files, such as {first_path:?}, were removed on this device only"
                )
            }
        }
    }
}

#[derive(Serialize, Deserialize)]
struct StoredNotice {
    notice: Notice,
    time: SystemTime,
    is_reported: bool,
    /// The number of purges in the history when it was stored.
    #[serde(default)]
    purge_count: usize,
}

impl Workdir {
    /// Returns the notices of the last week, oldest first.
    pub fn list_notices(&self) -> Result<Vec<Notice>> {
        let notices = self.read_notices()?.into_iter();
        Ok(notices
            .map(|stored| stored.notice)
            .filter(Notice::is_significant)
            .collect())
    }

    /// Returns the notices that no earlier call returned. It may repeat one while another command is running.
    pub fn take_new_notices(&self) -> Result<Vec<Notice>> {
        if self.read_notices()?.iter().all(|stored| stored.is_reported) {
            return Ok(Vec::new());
        }
        let locked = self.try_lock()?;
        let (mut notices, mut new_notices) = (self.read_notices()?, Vec::new());
        for stored in notices.iter_mut().filter(|stored| !stored.is_reported) {
            stored.is_reported = true;
            new_notices.push(stored.notice.clone());
        }
        if locked.is_some() {
            self.write_notices(&notices)?;
        }
        Ok(new_notices)
    }

    /// Stores `notice`. The caller holds the lock.
    pub(super) fn add_notice(&self, notice: Notice) -> Result<()> {
        let new_notices = self.create_stored_notices(vec![notice])?;
        self.write_notices(&Self::append_notices(self.read_notices()?, new_notices))
    }

    /// Makes `update` remove the notices that `absorb` accepts, given their age, and add `notice`, which
    /// `absorb` may change. The caller holds the lock.
    pub(super) fn merge_notice(
        &self,
        mut notice: Notice,
        absorb: impl Fn(&mut Notice, &Notice, Duration) -> bool,
        update: &mut StateUpdate,
    ) -> Result<()> {
        let mut notices = self.read_notices()?;
        notices.retain(|stored| {
            !absorb(
                &mut notice,
                &stored.notice,
                stored.time.elapsed().unwrap_or_default(),
            )
        });
        let notices = Self::append_notices(notices, self.create_stored_notices(vec![notice])?);
        (update.variables).push((Variable::Notices, Some(encode_notices(&notices))));
        Ok(())
    }

    /// Returns the value of [`Variable::CommitNotices`] for the `notices` of the saves in a commit.
    pub(super) fn encode_commit_notices(&self, notices: Vec<Notice>) -> Result<Option<Vec<u8>>> {
        let notices = self.create_stored_notices(notices)?;
        Ok((!notices.is_empty()).then(|| encode_notices(&notices)))
    }

    /// Makes `update`, which has the records that a commit wrote or removed, also list the notices of
    /// those paths and clear [`Variable::CommitNotices`]. The caller holds the lock.
    pub(super) fn publish_commit_notices(&self, update: &mut StateUpdate) -> Result<()> {
        let Some(bytes) = self.state.get_variable(Variable::CommitNotices)? else {
            return Ok(());
        };
        let records: HashMap<_, _> = (update.records.iter())
            .map(|(path, record)| (path.as_str(), record.as_ref()))
            .collect();
        let mut notices = decode_notices(&bytes);
        notices.retain_mut(|StoredNotice { notice, time, .. }| {
            let record = notice.get_saved_path().and_then(|path| records.get(path));
            if let (Notice::StaleSave { operation_id, .. }, Some(Some(record))) = (notice, record) {
                let id_prefix = u128::from_be_bytes(record.base.versions[0].id_prefix);
                *operation_id = format!("{id_prefix:032x}");
            }
            // The recovery of the commit may run after the lifetime of a notice.
            *time = SystemTime::now().max(SystemTime::UNIX_EPOCH);
            record.is_some()
        });
        let bytes = encode_notices(&Self::append_notices(self.read_notices()?, notices));
        (update.variables).extend([
            (Variable::Notices, Some(bytes)),
            (Variable::CommitNotices, None),
        ]);
        Ok(())
    }

    fn create_stored_notices(&self, notices: Vec<Notice>) -> Result<Vec<StoredNotice>> {
        let has_records = notices
            .iter()
            .any(|notice| notice.get_saved_path().is_some());
        let purge_count = if has_records { self.count_purges()? } else { 0 };
        let notices = notices.into_iter().map(|notice| StoredNotice {
            purge_count,
            is_reported: !notice.is_significant(),
            notice,
            time: SystemTime::now().max(SystemTime::UNIX_EPOCH),
        });
        Ok(notices.collect())
    }

    /// Returns `notices` followed by `new_notices`, without the oldest ones above the limit.
    fn append_notices(
        mut notices: Vec<StoredNotice>,
        new_notices: Vec<StoredNotice>,
    ) -> Vec<StoredNotice> {
        notices.extend(new_notices);
        let mut counts = HashMap::<_, usize>::new();
        notices.reverse();
        notices.retain(|StoredNotice { notice, .. }| {
            let path = notice.get_saved_path().map(str::to_owned);
            let count = counts
                .entry((std::mem::discriminant(notice), path))
                .or_default();
            *count += 1;
            *count <= MAX_NOTICES_PER_KIND
        });
        notices.reverse();
        notices
    }

    /// Removes the notices that `matches` accepts, given their age. The caller holds the lock.
    pub(super) fn remove_notices(
        &self,
        mut matches: impl FnMut(&Notice, Duration) -> bool,
    ) -> Result<()> {
        let mut notices = self.read_notices()?;
        notices
            .retain(|stored| !matches(&stored.notice, stored.time.elapsed().unwrap_or_default()));
        self.write_notices(&notices)
    }

    /// Erases the records that notices quote if a purge has followed them, whatever its path, since it may
    /// cover their content under any name. The caller holds the lock.
    pub(super) fn erase_purged_records(&self) -> Result<()> {
        // Expired notices are still stored.
        let (mut notices, mut purge_count, mut is_erased) =
            (self.read_stored_notices()?, None, false);
        for stored in &mut notices {
            if let Notice::StaleSave { records, .. } | Notice::UpdateReplaced { records, .. } =
                &mut stored.notice
                && !records.is_empty()
                && *purge_count.insert(purge_count.map_or_else(|| self.count_purges(), Ok)?)
                    != stored.purge_count
            {
                records.clear();
                is_erased = true;
            }
        }
        if is_erased {
            self.write_notices(&notices)?;
            self.state.truncate_wal()?;
        }
        Ok(())
    }

    pub(super) fn count_purges(&self) -> Result<usize> {
        let releases =
            (self.repository.get_state()?).list_releases(self.repository.get_history()?)?;
        Ok((releases
            .iter()
            .filter(|release| release.kind == gannet_core::PURGE))
        .count())
    }

    fn read_notices(&self) -> Result<Vec<StoredNotice>> {
        let mut notices = self.read_stored_notices()?;
        notices.retain(|stored| stored.time.elapsed().unwrap_or_default() < NOTICE_LIFETIME);
        Ok(notices)
    }

    fn read_stored_notices(&self) -> Result<Vec<StoredNotice>> {
        let bytes = self.state.get_variable(Variable::Notices)?;
        Ok(bytes.as_deref().map_or_else(Vec::new, decode_notices))
    }

    fn write_notices(&self, notices: &[StoredNotice]) -> Result<()> {
        Ok((self.state).set_variable(Variable::Notices, Some(encode_notices(notices)))?)
    }
}

fn encode_notices(notices: &[StoredNotice]) -> Vec<u8> {
    serde_json::to_vec(notices).expect("no time precedes the Unix epoch")
}

/// Notices are advisory, so a value that cannot be decoded counts as none.
fn decode_notices(bytes: &[u8]) -> Vec<StoredNotice> {
    (serde_json::from_slice::<Vec<_>>(bytes)
        .into_iter()
        .flatten())
    .filter_map(|value| serde_json::from_value(value).ok())
    .collect()
}
