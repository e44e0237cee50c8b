//! Commits deltas of purged content again, without that base.

use std::{
    collections::{HashMap, HashSet},
    io, thread,
};

use gannet_content::read_blocks;
use gannet_core::{BlockId, DeltaChain, ExtensionKind, OperationId, RootReference};
use gannet_local::get_unix_time_s;
use gannet_model::release::{ContentSource, FileVersion, VersionCopy, commit_copies};

use super::{ReleaseManager, ReleaseSettings, SETTINGS_EXTENSION, revived::RevivedVersion};
use crate::{
    ContentRef, Error, FileData, FileSet, Repository, Result, VersionRef,
    content::{ContentError, Importer},
};

/// The blocks and working files of a repository.
pub(super) struct LocalContent<'a>(pub &'a Repository);

impl ContentSource for LocalContent<'_> {
    type Error = Error;

    fn read_chain(&self, root: &BlockId) -> Result<DeltaChain> {
        let store = self.0.get_device().get_block_store()?;
        Ok(store.read_chain(&self.0.get_id(), root)?)
    }

    fn is_readable(&self, version: &FileVersion) -> Result<bool> {
        let ContentRef::Blocks(content) = version.content.clone() else {
            return Ok(true);
        };
        self.0.manage_files().rebuild_roots(&[content.root])?;
        match read_blocks(
            &self.0.local.get_blocks()?,
            &content,
            version.size,
            &mut io::sink(),
        ) {
            Err(error @ ContentError::Storage(_)) => Err(error.into()),
            result => Ok(result.is_ok()),
        }
    }

    fn is_copy_needed(&self, version: &FileVersion, is_erasable: bool) -> Result<bool> {
        (self.0.manage_releases()).is_any_copy_needed(
            &*self.0.get_state()?,
            &RevivedVersion::new(version, is_erasable),
        )
    }

    fn list_erasable_references(&self) -> Result<HashSet<RootReference>> {
        let settings: ReleaseSettings = self.0.local.read_json(SETTINGS_EXTENSION)?;
        let is_approved = |id: &OperationId| settings.approved_ids.contains(&id.0);
        Ok((self.0.get_state()?).list_erasable_references(self.0.get_history()?, is_approved)?)
    }
}

impl ReleaseManager<'_> {
    /// Commits `copies`, and names their originals in releases of `kind`.
    pub(super) fn replace_versions(
        &self,
        kind: ExtensionKind,
        copies: &[VersionCopy],
    ) -> Result<()> {
        self.commit_copies(copies)?;
        let references =
            HashSet::<_>::from_iter(copies.iter().map(|copy| copy.original.get_reference()));
        let versions = self.list_all_versions()?;
        let replaced =
            (versions.iter()).filter(|version| references.contains(&version.get_reference()));
        self.release_versions(kind, &Vec::from_iter(replaced))
            .map(drop)
    }

    /// Commits `copies`, which are oldest first, under roots that do not reach their originals' bases.
    pub(super) fn commit_copies(&self, copies: &[VersionCopy]) -> Result<()> {
        if copies.is_empty() {
            return Ok(());
        }
        let other_parts = self.list_other_set_parts(copies)?;
        let mut writer = self.repository.lock()?;
        let importer = Importer::new(self.repository, &writer.get_epoch_key()?)?;
        let (mut files, mut latest_files) = (Vec::new(), HashMap::new());
        for &VersionCopy { original, source } in copies {
            let file = FileData {
                mtime_ns: original.mtime_ns,
                executable: original.executable,
                ..self.copy_version(&importer, source, latest_files.get(&original.path))?
            };
            latest_files.insert(&original.path, file.clone());
            files.push((original, file));
        }
        files.extend(other_parts.iter().map(|(part, file)| (part, file.clone())));
        importer.flush()?;
        Ok(writer.run_transaction(|transaction| {
            Ok(commit_copies(transaction, files, get_unix_time_s())?)
        })?)
    }

    /// Returns the current parts that were written along with one of `copies`, and need no copy themselves.
    /// A conflict shows the parts of one operation as one set, so they are committed again too.
    fn list_other_set_parts(&self, copies: &[VersionCopy]) -> Result<Vec<(FileVersion, FileData)>> {
        let originals =
            (copies.iter().map(|copy| copy.original)).filter(|original| original.is_current());
        let sets = HashSet::<_>::from_iter(
            (originals.clone())
                .filter_map(|part| Some((FileSet::find(&part.path)?, part.operation.id))),
        );
        if sets.is_empty() {
            return Ok(Vec::new());
        }
        let copied = HashSet::<_>::from_iter(originals.map(|part| (&part.path, part.operation.id)));
        let mut versions = self.list_all_versions()?;
        versions.retain(|part| {
            part.is_current()
                && FileSet::find(&part.path)
                    .is_some_and(|set| sets.contains(&(set, part.operation.id)))
                && !copied.contains(&(&part.path, part.operation.id))
        });
        let (tree, mut parts) = (self.repository.get_tree()?, Vec::new());
        for part in versions {
            let version = VersionRef::new(part.depth, &part.operation.id);
            if let Some(entry) =
                (self.repository.local).find_version(&tree, &part.path, &version)?
            {
                let file = FileData {
                    content: self.repository.manage_files().read_content(&entry)?,
                    size: part.size,
                    mtime_ns: part.mtime_ns,
                    executable: part.executable,
                };
                parts.push((part, file));
            }
        }
        Ok(parts)
    }

    /// Stores the content of `version` whole, or as a delta of `previous`.
    fn copy_version(
        &self,
        importer: &Importer,
        version: &FileVersion,
        previous: Option<&FileData>,
    ) -> Result<FileData> {
        let ContentRef::Blocks(content) = version.content.clone() else {
            unreachable!("inline content is no delta");
        };
        // The base of a delta must be readable.
        previous.map(|_| importer.flush_blocks()).transpose()?;
        let (blocks, previous) = (
            self.repository.local.get_blocks()?,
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
