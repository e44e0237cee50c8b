//! Commits deltas of purged content again, without that base.

use std::{
    collections::{HashMap, HashSet},
    io, thread,
};

use gannet_content::read_blocks;
use gannet_core::{BlockId, DeltaChain, ExtensionKind};
use gannet_local::get_unix_time_s;
use gannet_model::release::{ContentSource, FileVersion, VersionCopy, commit_copies};

use super::ReleaseManager;
use crate::{
    ContentRef, Error, FileData, Repository, Result,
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
        importer.flush()?;
        Ok(writer.run_transaction(|transaction| {
            Ok(commit_copies(transaction, files, get_unix_time_s())?)
        })?)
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
