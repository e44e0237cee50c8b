//! Commits deltas of purged content again, without that base.

use std::{
    collections::{BTreeMap, HashSet},
    io, thread,
};

use gannet_content::read_blocks;
use gannet_core::{
    ActiveRelease, ExtensionKind, MemberState, OperationId, PURGE, REPLACEMENT, Role,
};
use gannet_local::get_unix_time_s;
use gannet_model::release::FileVersion;

use crate::{
    Change, CommitSequence, ContentRef, FileData, Repository, Result, VersionRef,
    content::{ContentError, Importer},
};

const MESSAGE: &str = "Store without purged content";

impl Repository {
    /// Replaces this device's own versions that are deltas of content that `releases` purge, and releases them.
    ///
    /// It wrote those before it knew of the purge. Relays decline them, and their bases cannot be erased.
    pub(super) fn replace_own_deltas(&self, releases: &[ActiveRelease]) -> Result<()> {
        let is_writer = matches!(self.get_member_state()?, MemberState::Member { role, .. } if role >= Role::Writer);
        if !is_writer || releases.iter().all(|release| release.kind != PURGE) {
            return Ok(());
        }
        let (id, store) = (self.get_id(), self.get_device().get_block_store()?);
        let roots =
            store.find_released_roots(self.get_history()?, &*self.get_state()?, releases)?;
        let (own_key, released) = (
            self.local.get_signer()?.get_peer_key(),
            self.list_released_references()?,
        );
        let (versions, mut deltas) = (self.list_all_versions()?, Vec::new());
        let is_kept = |version: &&FileVersion| {
            (version.get_root()).is_some_and(|root| !roots.contains_key(&root))
        };
        let get_identity =
            |version: &FileVersion| (version.path.clone(), *version.content.get_digest());
        let kept = HashSet::<_>::from_iter(versions.iter().filter(is_kept).map(get_identity));
        // An admin has copied and purged it. That purge needs its own approval, and a replacement does not.
        let is_copied_by_purge = |version: &FileVersion, root| {
            (roots.get(&root)).is_some_and(|state| state.is_purged && !state.is_approved)
                && kept.contains(&get_identity(version))
        };
        for version in versions.iter().rev() {
            if let Some((root, reference)) = version.get_root().zip(version.get_reference())
                && version.author == own_key
                && !version.is_excluded
                && let is_released = released.contains(&reference)
                && (!is_released || is_copied_by_purge(version, root))
                && let Some(base) = store.read_chain(&id, &root)?.find_purged_base(&roots)
                && (!is_released || base.is_approved)
            {
                deltas.push(version);
            }
        }
        if deltas.is_empty() {
            return Ok(());
        }
        let delta_roots = Vec::from_iter(deltas.iter().filter_map(|version| version.get_root()));
        let complete = HashSet::from_iter(
            self.manage_files()
                .rebuild_roots(&delta_roots)?
                .iter()
                .map(|root| root.id),
        );
        deltas.retain(|version| version.has_root_in(&complete));
        self.replace_and_release(REPLACEMENT, &deltas).map(drop)
    }

    /// Applies [`Self::replace_versions`] to `deltas`, and returns the ids of the releases of `kind` that name them.
    pub(super) fn replace_and_release(
        &self,
        kind: ExtensionKind,
        deltas: &[&FileVersion],
    ) -> Result<Vec<OperationId>> {
        if deltas.is_empty() {
            return Ok(Vec::new());
        }
        self.replace_versions(deltas)?;
        let references =
            HashSet::<_>::from_iter(deltas.iter().map(|version| version.get_reference()));
        let versions = self.list_all_versions()?;
        let replaced =
            (versions.iter()).filter(|version| references.contains(&version.get_reference()));
        self.release_versions(kind, &Vec::from_iter(replaced))
    }

    /// Commits the content of `versions`, which are complete and oldest first, under roots that do not
    /// reach their bases. A current one is superseded by its copy. The visible content does not change.
    pub(super) fn replace_versions(&self, versions: &[&FileVersion]) -> Result<()> {
        if versions.is_empty() {
            return Ok(());
        }
        let mut writer = self.lock()?;
        let importer = Importer::new(self, &writer.get_epoch_key()?)?;
        let mut copies = BTreeMap::<_, Vec<(&FileVersion, FileData)>>::new();
        for &version in versions {
            let earlier = copies.entry(&version.path).or_default();
            let file =
                self.copy_version(&importer, version, earlier.last().map(|(_, file)| file))?;
            earlier.push((version, file));
        }
        importer.flush()?;
        Ok(writer.run_transaction(|transaction| {
            let (mut sequence, time_s) = (CommitSequence::default(), get_unix_time_s());
            for (path, copies) in copies {
                let mut commit = |file, supersedes| {
                    let changes = vec![Change {
                        path: path.clone(),
                        file,
                        supersedes,
                    }];
                    sequence.commit_changes(transaction, changes, MESSAGE, time_s)
                };
                // The next change supersedes the copy of a superseded version.
                let mut outdated = None;
                for (version, file) in copies {
                    let original = version
                        .is_current()
                        .then(|| VersionRef::new(version.depth, &version.operation));
                    let supersedes = original.into_iter().chain(outdated).collect();
                    outdated = commit(Some(file), supersedes)?.filter(|_| !version.is_current());
                }
                if let Some(outdated) = outdated {
                    commit(None, vec![outdated])?;
                }
            }
            Ok(sequence.finish(transaction).map(drop)?)
        })?)
    }

    /// Stores the content of `version` whole, or as a delta of `previous`.
    fn copy_version(
        &self,
        importer: &Importer,
        version: &FileVersion,
        previous: Option<&FileData>,
    ) -> Result<FileData> {
        let ContentRef::Blocks(content) = version.content else {
            unreachable!("inline content is no delta");
        };
        // The base of a delta must be readable.
        previous.map(|_| importer.flush_blocks()).transpose()?;
        let (blocks, previous) = (
            self.local.get_blocks()?,
            previous.map(|file| (file.content.to_ref(), file.size)),
        );
        let (content, size) = thread::scope(|scope| -> Result<_> {
            let (mut input, mut output) = io::pipe().map_err(ContentError::Input)?;
            let reader =
                scope.spawn(move || read_blocks(&blocks, &content, version.size, &mut output));
            let imported = importer.import_version(
                &mut input,
                previous.as_ref().map(|(content, size)| (content, *size)),
            )?;
            reader
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
            Ok(imported)
        })?;
        Ok(FileData {
            content,
            size,
            mtime_ns: version.mtime_ns,
            executable: version.executable,
        })
    }
}
