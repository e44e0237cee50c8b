//! The versions of every document, and which of them each working directory has.

use std::{
    collections::{BTreeSet, HashMap},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::{Result, ensure};
use parking_lot::RwLock;
use rayon::prelude::*;

use super::{Run, member::Member};
use crate::{
    documents::{DocumentKind, read_edit_count},
    plan::Plan,
};

/// The pause before a device asks again for documents that another host has not uploaded yet.
const DISTRIBUTION_RETRY_DELAY: Duration = Duration::from_secs(2);

/// The hash of the bytes or rows of each version of each document.
pub struct DocumentLedger(Vec<RwLock<Vec<blake3::Hash>>>);

/// The document versions in one device's working directories.
#[derive(Default)]
pub struct VisibleDocuments {
    /// The version in each file, with the inode and change time at which it was read.
    files: HashMap<usize, ((u64, i64, i64), usize)>,
}

impl DocumentLedger {
    /// Creates the ledger of documents that have no version yet.
    pub fn new(plan: &Plan) -> Self {
        Self(plan.documents.iter().map(|_| RwLock::default()).collect())
    }

    /// Returns the number of versions of the document `document_index`.
    pub fn count_versions(&self, document_index: usize) -> usize {
        self.0[document_index].read().len()
    }

    /// Turns the file at `path` into the next version of the document `document_index`.
    pub fn write_next_version(
        &self,
        plan: &Plan,
        document_index: usize,
        path: &Path,
    ) -> Result<()> {
        let version = self.count_versions(document_index);
        plan.write_version(document_index, version, path)?;
        let hash = plan.documents[document_index].kind.hash_document(path)?;
        self.0[document_index].write().push(hash);
        Ok(())
    }

    /// Returns the version that a device's file has. Any other content is a violation.
    fn identify_version(&self, run: &Run, device_index: usize, document_index: usize) -> usize {
        let path = get_document_path(run, device_index, document_index);
        let hash = run.plan.documents[document_index].kind.hash_document(&path);
        let versions = self.0[document_index].read();
        let position = versions
            .iter()
            .rposition(|version| hash.as_ref().is_ok_and(|hash| hash == version));
        position.unwrap_or_else(|| {
            run.add_violation(
                device_index,
                format!("{} is no version that was saved: {hash:?}", path.display()),
            );
            0
        })
    }
}

impl VisibleDocuments {
    /// Returns the version in a file. Reading rows would delay the device, so a database is identified by its
    /// header, and [`check_document`] compares its rows later.
    pub fn read_version(&mut self, run: &Run, device_index: usize, document_index: usize) -> usize {
        let path = get_document_path(run, device_index, document_index);
        let stamp = path
            .metadata()
            .map(|metadata| (metadata.ino(), metadata.ctime(), metadata.ctime_nsec()));
        match (
            run.plan.documents[document_index].kind,
            stamp,
            self.files.get(&document_index),
        ) {
            (DocumentKind::Database, ..) => read_edit_count(&path).unwrap_or(0),
            (_, Ok(stamp), Some(&(known_stamp, version))) if stamp == known_stamp => version,
            (_, stamp, _) => {
                let version = run
                    .documents
                    .identify_version(run, device_index, document_index);
                self.files
                    .insert(document_index, (stamp.unwrap_or_default(), version));
                version
            }
        }
    }
}

/// Returns the path of a document in a device's working directory.
pub fn get_document_path(run: &Run, device_index: usize, document_index: usize) -> PathBuf {
    let repository_index = run.plan.documents[document_index].repository_index;
    let directory = run
        .options
        .layout
        .get_document_directory(device_index, repository_index);
    directory.join(run.plan.get_document_name(document_index))
}

/// Reports a violation unless a device's file has the bytes or rows of `expected_version` or of a later one.
pub fn check_document(
    run: &Run,
    device_index: usize,
    document_index: usize,
    expected_version: usize,
) {
    let version = run
        .documents
        .identify_version(run, device_index, document_index);
    if version < expected_version {
        run.add_violation(device_index, format!(
            "device {device_index} shows version {version} of document {document_index}, expected {expected_version}"
        ));
    }
}

/// Creates every document, gives it to the relay and all members, and makes the saves that precede time 0.
pub fn distribute_documents(run: &Run, members: &mut [&mut Member]) -> Result<()> {
    let needed: BTreeSet<usize> = (members.iter())
        .flat_map(|member| list_visible_documents(run, member.index))
        .collect();
    needed
        .into_par_iter()
        .try_for_each(|index| regenerate_versions(run, index))?;
    if run.options.layout.is_resumed() {
        return Ok(());
    }
    for_each_member(members, |member| {
        let is_created = |&index: &usize| {
            run.plan.documents[index].editor_index == member.index
                && run.plan.get_creating_document(index) == index
        };
        let own = Vec::from_iter(run.plan.list_documents(member.index).filter(is_created));
        member.save_documents(run, &own)
    })?;
    push_documents(members)?;
    if run.has_other_hosts() {
        eprintln!("setup: documents pushed");
    }
    receive_documents(run, members)?;
    for_each_member(members, |member| member.save_round(run, 0))
}

/// Syncs until every member has every document. Once time 0 is known, the editors on other hosts have half of
/// the time until then. A document that has not arrived by then is left out, since its host may be lost.
fn receive_documents(run: &Run, members: &mut [&mut Member]) -> Result<()> {
    let (mut deadline, mut is_first_attempt) = (None, true);
    loop {
        for_each_member(members, |member| {
            if is_first_attempt || !member.tracker.timeline.absent_documents.is_empty() {
                let errors = member.device.sync_directories()?;
                let documents = list_visible_documents(run, member.index);
                let absent = Vec::from_iter(
                    documents
                        .filter(|&index| !get_document_path(run, member.index, index).exists()),
                );
                ensure!(
                    absent.is_empty() || run.has_other_hosts(),
                    "device {} lacks a document at time 0: {errors:?}",
                    member.index
                );
                member.tracker.timeline.absent_documents = absent;
            }
            Ok(())
        })?;
        is_first_attempt = false;
        let now = SystemTime::now();
        let start_time = run
            .options
            .remote
            .as_ref()
            .and_then(|remote| remote.start_time.read_time());
        deadline = deadline
            .or(start_time.map(|time| now + time.duration_since(now).unwrap_or_default() / 2));
        let absent_count: usize = members
            .iter()
            .map(|member| member.tracker.timeline.absent_documents.len())
            .sum();
        if absent_count == 0 {
            return Ok(());
        }
        if deadline.is_some_and(|deadline| now >= deadline) {
            eprintln!(
                "warning: {absent_count} documents of other hosts have not arrived, and are left out"
            );
            return Ok(());
        }
        std::thread::sleep(DISTRIBUTION_RETRY_DELAY);
    }
}

/// Syncs the working directories once. Content that its editor has not uploaded yet stays pending.
pub fn push_documents(members: &mut [&mut Member]) -> Result<()> {
    for_each_member(members, |member| member.device.sync_directories().map(drop))
}

/// Returns the version of each document of a repository in a device's working directory, or `None` if it is absent.
pub fn list_final_versions(
    run: &Run,
    device_index: usize,
    repository_index: usize,
) -> Vec<Option<usize>> {
    let read_version = |index| {
        let path = get_document_path(run, device_index, index);
        let is_expected = !run.has_other_hosts() || path.exists();
        is_expected.then(|| run.documents.identify_version(run, device_index, index))
    };
    run.plan.repositories[repository_index]
        .documents
        .clone()
        .map(read_version)
        .collect()
}

/// Records the versions that this process does not write: all that an editor on another host may save, and the
/// first one of a dataset that another editor creates.
fn regenerate_versions(run: &Run, document_index: usize) -> Result<()> {
    let version_count = match is_edited_here(run, document_index) {
        true => usize::from(run.plan.get_creating_document(document_index) != document_index),
        false => {
            1 + run
                .plan
                .list_round_versions(document_index)
                .last()
                .unwrap_or(&0)
        }
    };
    let directory = tempfile::tempdir()?;
    for _ in 0..version_count {
        run.documents.write_next_version(
            run.plan,
            document_index,
            &directory.path().join("document"),
        )?;
    }
    Ok(())
}

/// Returns whether this process saves the versions of the document.
fn is_edited_here(run: &Run, document_index: usize) -> bool {
    !run.options.layout.is_resumed()
        && run.is_running(run.plan.documents[document_index].editor_index)
}

fn for_each_member(
    members: &mut [&mut Member],
    action: impl Fn(&mut Member) -> Result<()> + Sync,
) -> Result<()> {
    members
        .par_iter_mut()
        .with_max_len(1)
        .try_for_each(|member| action(member))
}

/// A simulated device has no working directory.
fn list_visible_documents(run: &Run, device_index: usize) -> impl Iterator<Item = usize> {
    let is_full = run.plan.devices[device_index].is_full;
    run.plan
        .list_documents(device_index)
        .filter(move |_| is_full)
}
