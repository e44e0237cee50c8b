//! Applies the rule of [`gannet_model::custody`] to this device's blocks and working files.

use std::collections::{HashMap, HashSet};

use gannet_content::Digest;
use gannet_core::{ActiveRelease, BlockId, PeerKey, REPLACEMENT, ReleaseCoverage};
use gannet_local::{FileEntry, Tree};
use gannet_model::{
    TreePath,
    custody::{Custody, Removal},
};
use serde::Deserialize;

use super::{
    Locked, Workdir, WorkdirError,
    error::CheckoutError,
    plan::Task,
    rebuild::{RebuildOutcome, WorkingFile},
    record::Record,
};
use crate::{FileManager, ManageFiles, Result};

/// What [`Locked::preserve_last_copies`] did.
#[derive(Default)]
pub(super) struct Preservation {
    /// The number of files whose blocks it stored.
    pub stored_count: usize,
    /// The files that must stay, because their blocks could not be stored.
    pub errors: HashMap<TreePath, CheckoutError>,
}

/// The part of a repository's release settings on which custody depends.
#[derive(Default, Deserialize)]
#[serde(default)]
struct LocalApprovals {
    approved_ids: HashSet<[u8; 32]>,
}

impl FileManager<'_> {
    /// The extension of the file with this device's approvals and retention policy.
    pub const RELEASE_SETTINGS_EXTENSION: &'static str = "releases";

    /// Fails unless this device has the blocks of `entries` or can rebuild them, and then has the next
    /// sync fetch them, whether or not they are selected. The author of a version is its custodian.
    ///
    /// The caller must not hold the repository's writer.
    pub fn require_custody<'a>(
        &self,
        entries: impl IntoIterator<Item = &'a FileEntry>,
    ) -> Result<()> {
        let mut absent: Vec<_> = entries.into_iter().collect();
        let mut is_complete = self
            .repository
            .check_contents(absent.iter().map(|entry| &entry.content))?
            .into_iter();
        absent.retain(|_| is_complete.next() == Some(false));
        let mut roots: Vec<_> = absent
            .iter()
            .filter_map(|entry| Some((entry.content.get_root()?, entry.size)))
            .collect();
        if roots.is_empty() {
            return Ok(());
        }
        let rebuilt = self.rebuild_roots(&Vec::from_iter(roots.iter().map(|(root, _)| *root)))?;
        let rebuilt: HashSet<_> = rebuilt.iter().map(|root| root.id).collect();
        roots.retain(|(root, _)| !rebuilt.contains(root));
        self.request_roots(&roots)?;
        let is_absent = |entry: &&FileEntry| {
            entry
                .content
                .get_root()
                .is_some_and(|root| !rebuilt.contains(&root))
        };
        match absent.into_iter().find(is_absent) {
            Some(entry) => Err(WorkdirError::ContentPending {
                path: entry.path.clone(),
            }),
            None => Ok(()),
        }
    }

    /// Marks those of `releases` as approved that this device's user has approved.
    pub fn add_local_approvals(&self, releases: &mut [ActiveRelease]) -> Result<()> {
        if releases.iter().any(|release| !release.is_approved) {
            let approvals: LocalApprovals =
                (self.repository).read_json(Self::RELEASE_SETTINGS_EXTENSION)?;
            for release in releases {
                release.is_approved |= approvals.approved_ids.contains(&release.id.0);
            }
        }
        Ok(())
    }

    /// Returns the roots of which releases that are approved on this device name every reference.
    fn list_erased_roots(&self) -> Result<HashSet<BlockId>> {
        let (history, state) = (self.repository.get_history()?, self.repository.get_state()?);
        let mut releases = state.list_releases(history)?;
        self.add_local_approvals(&mut releases)?;
        releases.retain(|release| release.is_approved && release.kind != REPLACEMENT);
        let coverage = ReleaseCoverage::read(history, &state, &releases)?;
        Ok(coverage.iter_covered_roots().collect())
    }

    /// Returns the custody of each of `roots` on this device.
    pub(crate) fn get_custodies(&self, roots: &[BlockId]) -> Result<Vec<Custody>> {
        if roots.is_empty() {
            return Ok(Vec::new());
        }
        let (id, device, state) = (
            self.repository.get_id(),
            self.repository.get_device(),
            self.repository.get_state()?,
        );
        let own_key = device.get_secret()?.get_peer_key();
        let remotes = self.repository.list_known_remotes(&state)?.into_iter();
        let relays: Vec<PeerKey> = remotes
            .filter(|remote| remote.is_relay)
            .map(|relay| relay.key)
            .collect();
        let holders = device.get_block_store()?.list_holders_of_each(&id, roots)?;
        let mut authorship = self
            .repository
            .use_content_cache(|cache| std::mem::take(&mut cache.authorship));
        authorship.update(self.repository.get_history()?, &state)?;
        let custodies = (roots.iter().zip(holders))
            .map(|(root, holders)| {
                authorship.get_custody(&state, &own_key, root, &holders, &relays)
            })
            .collect();
        self.repository
            .use_content_cache(|cache| cache.authorship = authorship);
        Ok(custodies)
    }
}

impl Locked<'_> {
    /// Stores the blocks of each file that `tasks` would overwrite or delete, unless they are
    /// complete or the custody rule allows the removal.
    pub(super) fn preserve_last_copies(&self, tasks: &[&Task]) -> Result<Preservation> {
        let (workdir, repository) = (self.workdir, &self.workdir.repository);
        let files =
            (tasks.iter()).filter_map(|task| WorkingFile::new(&task.path, task.record.as_deref()?));
        let files = repository
            .manage_files()
            .select_incomplete(files.collect())?;
        let mut preservation = Preservation::default();
        if files.is_empty() {
            return Ok(preservation);
        }
        let (tree, trust) = (
            repository.get_tree()?,
            repository.manage_files().get_compaction_trust()?,
        );
        let live_digests = workdir.list_changed_digests(&tree)?;
        let roots: Vec<_> = files.iter().map(|file| file.content.root).collect();
        let written_paths: HashSet<_> = (tasks.iter())
            .filter_map(|task| task.entry.is_some().then_some(&task.path))
            .collect();
        let mut last_copies = Vec::new();
        for (file, custody) in files
            .into_iter()
            .zip(repository.manage_files().get_custodies(&roots)?)
        {
            // A file whose path keeps its content is only removed by an eviction, which has applied the rule.
            let is_evicted = !written_paths.contains(&file.path)
                && (tree.get_file(&file.path)?)
                    .is_some_and(|entry| *entry.content.get_digest() == file.content.digest);
            let is_live = live_digests.contains(&file.content.digest);
            if !is_evicted
                && custody
                    .check_removal(Removal::WorkingFile { is_live }, trust)
                    .is_err()
            {
                last_copies.push(file);
            }
        }
        drop(tree);
        let (mut requests, mut erased_roots) = (Vec::new(), None);
        for (outcome, file) in workdir
            .rebuild_files(&last_copies)?
            .into_iter()
            .zip(last_copies)
        {
            // No replica supplies the blocks of a version whose erasure is approved.
            if outcome != RebuildOutcome::Complete && !live_digests.contains(&file.content.digest) {
                if erased_roots.is_none() {
                    erased_roots = Some(repository.manage_files().list_erased_roots()?);
                }
                if (erased_roots.iter()).any(|roots| roots.contains(&file.content.root)) {
                    continue;
                }
            }
            match outcome {
                RebuildOutcome::Complete => preservation.stored_count += 1,
                RebuildOutcome::OutOfSpace => {
                    _ = preservation
                        .errors
                        .insert(file.path, CheckoutError::DiskFull)
                }
                RebuildOutcome::Mismatch => {
                    requests.push((file.content.root, file.size));
                    preservation
                        .errors
                        .insert(file.path, CheckoutError::LastCopy);
                }
            }
        }
        repository.manage_files().request_roots(&requests)?;
        Ok(preservation)
    }
}

impl Workdir {
    /// Returns whether the file of `record` is a custodian's last copy of its root. `entry` has the same content, perhaps under another root.
    pub(super) fn must_keep_root(&self, record: &Record, entry: &FileEntry) -> Result<bool> {
        let repository = &self.repository;
        let Some(root) = record
            .content
            .get_root()
            .filter(|_| record.content != entry.content)
        else {
            return Ok(false);
        };
        if repository.is_content_complete(&record.content)? {
            return Ok(false);
        }
        let custody = repository.manage_files().get_custodies(&[root])?[0];
        let trust = repository.manage_files().get_compaction_trust()?;
        Ok(custody.is_custodian && custody.check_removal(Removal::Everything, trust).is_err())
    }

    /// Requests the missing blocks of each outdated working file, without which no checkout replaces it.
    pub(super) fn request_outdated_roots(&self) -> Result<()> {
        let repository = &self.repository;
        let files = repository
            .manage_files()
            .select_incomplete(self.list_working_files(|_| true)?)?;
        let (tree, mut requests) = (repository.get_tree()?, Vec::new());
        for file in files {
            let is_current = |entry: FileEntry| *entry.content.get_digest() == file.content.digest;
            if !tree.get_file(&file.path)?.is_some_and(is_current) {
                requests.push((file.content.root, file.size));
            }
        }
        drop(tree);
        repository.manage_files().request_roots(&requests)
    }

    /// Returns the digests of the files in blocks that the directory may not show yet. Any other
    /// current file is either checked out under its own name or not selected.
    fn list_changed_digests(&self, tree: &Tree) -> Result<HashSet<Digest>> {
        let cursor = self.state.get_checkout_cursor()?;
        let (mut changes, _) = tree.read_feed(cursor.as_ref().map(|cursor| &cursor.feed))?;
        changes.add_paths(self.state.list_pending()?.into_iter().map(|(path, _)| path));
        changes.add_paths(self.list_waiting_files()?);
        changes.add_paths(tree.iter_conflict_copies()?.map(|copy| copy.path.clone()));
        let files = tree.iter_block_files_in(&changes)?;
        files
            .map(|entry| Ok(*entry?.content.get_digest()))
            .collect()
    }
}
