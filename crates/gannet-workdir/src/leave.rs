//! Forgets a repository on this device.

use std::io;

use gannet_core::BlockId;
use gannet_local::LocalError;
use gannet_model::{STATE_DIRECTORY_NAME, custody::CustodyError};
use gannet_platform::vfs as fs;

use super::{
    EvictOptions, EvictReport, MARKER_FILE_NAME, Workdir, WorkdirError,
    block_eviction::BlockEviction, content_requests::REQUESTS_EXTENSION, merge::VIEWS_EXTENSION,
    priorities::PRIORITIES_EXTENSION, rebuild::COMPACTION_EXTENSION,
    selection::SELECTION_EXTENSION,
};
use crate::{FileManager, Result};

impl FileManager<'_> {
    /// Unregisters the repository and deletes its state. Unless `is_forced`, it first calls `check_shared`
    /// with every writer locked out, and deletes the blocks that the custody rule does not require.
    pub fn unregister<E: From<WorkdirError> + From<LocalError>>(
        &self,
        options: &EvictOptions,
        is_forced: bool,
        check_shared: impl FnOnce() -> Result<(), E>,
    ) -> Result<EvictReport, E> {
        let workdir = match Workdir::open_configured(self.repository) {
            Err(WorkdirError::MissingMarker { .. } | WorkdirError::WrongRepository { .. }) => None,
            Err(_) if is_forced => None,
            workdir => workdir?,
        };
        let locked = workdir.as_ref().map(Workdir::lock).transpose()?;
        let _writer = self.repository.lock()?;
        let mut report = EvictReport::default();
        if !is_forced {
            self.repository.check_not_suspended()?;
            check_shared()?;
            self.check_no_custody(workdir.as_ref(), options)?;
            let (mut eviction, roots) = (BlockEviction::default(), self.list_named_roots()?);
            eviction.add_removable(self.repository, &roots, options.get_trust())?;
            eviction.apply(self.repository, None, options.dry_run, &mut report)?;
        }
        if options.dry_run {
            return Ok(report);
        }
        let (id, device) = (self.repository.get_id(), self.repository.get_device());
        device.forget_repository(&id)?;
        device
            .get_block_store()?
            .set_wants(&id, &[])
            .map_err(LocalError::from)?;
        let settings = [
            SELECTION_EXTENSION,
            PRIORITIES_EXTENSION,
            COMPACTION_EXTENSION,
            REQUESTS_EXTENSION,
        ]
        .map(|extension| device.get_layout().get_repository_path(&id, extension));
        let state_path = workdir
            .as_ref()
            .map(|workdir| workdir.get_root().join(STATE_DIRECTORY_NAME));
        for path in settings
            .into_iter()
            .chain(state_path.as_ref().map(|path| path.join(MARKER_FILE_NAME)))
        {
            match fs::remove_file(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result.map_err(WorkdirError::from_io("remove", &path))?,
            }
        }
        if let Some(path) = &state_path {
            // After power loss, a marker would register the directory again.
            fs::sync_directory(path).map_err(WorkdirError::from_io("sync", path))?;
        }
        // They are absent unless a file was merged, or the gateway was used.
        for extension in [VIEWS_EXTENSION, crate::editor::EDITORS_EXTENSION] {
            let _ = fs::remove_dir_all(device.get_layout().get_repository_path(&id, extension));
        }
        drop(locked);
        drop(workdir);
        if let Some(path) = state_path {
            fs::remove_dir_all(&path).map_err(WorkdirError::from_io("remove", &path))?;
        }
        Ok(report)
    }

    /// Returns every root in the history, also those of operations that this device cannot decrypt.
    fn list_named_roots(&self) -> Result<Vec<BlockId>> {
        let store = self.repository.get_device().get_store()?;
        let roots = store.list_roots(&self.repository.get_id(), 0, usize::MAX)?;
        Ok(roots.into_iter().map(|(_, root)| root).collect())
    }

    fn check_no_custody(&self, workdir: Option<&Workdir>, options: &EvictOptions) -> Result<()> {
        let entries = self
            .repository
            .get_tree()?
            .iter_block_files()?
            .collect::<Result<Vec<_>, _>>()?;
        let (complete_roots, mut copies) = (self.list_complete_roots(&entries)?, Vec::new());
        for entry in &entries {
            let has_file = workdir.map_or(Ok(false), |workdir| workdir.has_file(entry))?;
            let root = entry
                .content
                .get_root()
                .filter(|root| has_file || complete_roots.contains(root));
            copies.extend(root.map(|root| (&entry.path, root)));
        }
        // A working file may be the copy of another root with the same content.
        let files = workdir.map_or(Ok(Vec::new()), |workdir| {
            workdir.list_working_files(|_| true)
        })?;
        let files = self.select_incomplete(files)?;
        copies.extend(files.iter().map(|file| (&file.path, file.content.root)));
        self.check_removals(&copies, options.get_trust())?;
        workdir.map_or(Ok(()), |workdir| self.check_no_invalid_version(workdir))
    }

    /// Fails if a working file is the only readable copy of an own version. The next sync commits it again.
    fn check_no_invalid_version(&self, workdir: &Workdir) -> Result<()> {
        let mut paths = Vec::new();
        for entry in self.check_own_versions()? {
            paths.extend(workdir.has_file(&entry)?.then_some(entry.path));
        }
        paths.first().map_or(Ok(()), |path| {
            Err(WorkdirError::OnlyCopy {
                path: path.clone(),
                reason: CustodyError::Unshared,
                count: paths.len(),
            })
        })
    }
}
