//! Joins a repository from a relay or a peer.

use std::{
    fs,
    path::{Path, PathBuf},
};

use gannet_transport::url::RemoteUrl;

use super::{
    EventCallback, NetworkError, SyncEvent, SyncOptions, SyncReport, sync, task::run_on_thread,
};
use crate::{
    Device, Error, Repository, RepositoryConfig, Result, STATE_DIRECTORY_NAME, workdir::Workdir,
};

/// The longest directory name that is taken from a repository's name.
const MAX_DIRECTORY_NAME_BYTES: usize = 128;

/// Where a clone's files go.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CloneTarget {
    /// Nowhere: the repository has no working directory.
    Bare,
    /// Into this directory, which must be absent, empty, or a copy of the repository's files.
    Directory(PathBuf),
    /// Into a directory in this one, named after the repository.
    NamedUnder(PathBuf),
}

/// Joins the repository that `url` names, adds its remote and syncs.
///
/// An incomplete clone is resumed by [`sync`] or by the same call. One that the remote refuses is undone.
pub fn clone_repository(
    device: &Device,
    url: &RemoteUrl,
    target: CloneTarget,
    options: &SyncOptions,
    on_event: EventCallback,
) -> Result<(Repository, SyncReport)> {
    let authority = url.format_authority();
    let id = url
        .repository
        .ok_or(NetworkError::MissingRepository { authority })?;
    let existing = device.get_repository(&id)?;
    let previous_config = existing.as_ref().map(Repository::get_config).transpose()?;
    let repository = match existing {
        Some(repository) => repository,
        None => {
            let config = RepositoryConfig {
                defers_content: options.no_content,
                ..RepositoryConfig::default()
            };
            let repository = device.join_repository(id, config)?;
            // The store may have kept the history of a clone that was undone.
            repository.adopt_shared_name()?;
            repository
        }
    };
    let mut clone = PendingClone {
        repository,
        created_paths: Vec::new(),
    };
    let result = clone.run(url, target, options, on_event);
    let is_refused =
        |report: &SyncReport| !report.is_retryable() && report.operations_received == 0;
    if result.as_ref().is_ok_and(|report| !is_refused(report)) || clone.has_written_files() {
        return Ok((clone.repository, result?));
    }
    clone.undo(previous_config)?;
    Ok((clone.repository, result?))
}

/// Runs [`clone_repository`] without blocking the caller, under any executor. Dropping the future cancels it.
pub async fn clone_repository_async(
    device: Device,
    url: RemoteUrl,
    target: CloneTarget,
    options: SyncOptions,
    on_event: impl Fn(SyncEvent) + Send + Sync + 'static,
) -> Result<(Repository, SyncReport)> {
    run_on_thread(options.cancellation.clone(), move |cancellation| {
        let options = SyncOptions {
            cancellation,
            ..options
        };
        clone_repository(&device, &url, target, &options, &on_event)
    })
    .await
}

impl Repository {
    /// Names the repository on this device as its creator did, once that name is known.
    pub fn adopt_shared_name(&self) -> Result<()> {
        if self.get_state()?.get_position() > 0
            && let Some(name) = self.local.get_shared_name()?
            && gannet_model::keyring::check_name(&name).is_ok()
        {
            self.update_config(|config| {
                config.name = name;
                Ok(())
            })?;
        }
        Ok(())
    }
}

struct PendingClone {
    repository: Repository,
    /// The directories that this call created, innermost first. The first is the state directory.
    created_paths: Vec<PathBuf>,
}

impl PendingClone {
    fn run(
        &mut self,
        url: &RemoteUrl,
        target: CloneTarget,
        options: &SyncOptions,
        on_event: EventCallback,
    ) -> Result<SyncReport> {
        let repository = self.repository.clone();
        let run_sync = |no_content, timeout| -> Result<SyncReport> {
            let options = SyncOptions {
                only_remote: Some(crate::RemoteConfig::new(url)),
                no_content,
                timeout,
                ..options.clone()
            };
            let report = sync(
                repository.get_device(),
                std::slice::from_ref(&repository),
                &options,
                on_event,
            )?;
            repository.restore_https_port(url)?;
            Ok(report)
        };
        let gets_files =
            target != CloneTarget::Bare && repository.get_config()?.working_directory.is_none();
        // The name is encrypted, and a copy is recognized by its files, so both wait for the operations.
        let deferred_path = match &target {
            CloneTarget::Bare => None,
            CloneTarget::Directory(path) if !self.needs_adoption(path)? => {
                self.attach_directory(path).map(|()| None)?
            }
            CloneTarget::Directory(path) | CloneTarget::NamedUnder(path) => Some(path),
        };
        repository.update_config(|config| {
            // An organization's admin holds its repositories without content, until it asks for the files of one.
            config.add_remote(url, None)?.operations_only &= !gets_files;
            Ok(())
        })?;
        let Some(path) = deferred_path else {
            return run_sync(options.no_content, options.timeout);
        };
        let start_time = std::time::Instant::now();
        let first = run_sync(true, options.timeout)?;
        if repository.get_state()?.get_position() == 0 {
            return Ok(first);
        }
        let path = match target {
            CloneTarget::NamedUnder(_) => path.join(choose_directory_name(&repository)?),
            _ => path.clone(),
        };
        // Against a part of the history, a current file would look like an edit.
        if first.is_complete() || !self.needs_adoption(&path)? {
            self.attach_directory(&path)?;
        }
        if !first.is_complete() {
            return Ok(first);
        }
        let remaining = options
            .timeout
            .map(|timeout| timeout.saturating_sub(start_time.elapsed()));
        let mut report = run_sync(options.no_content, remaining)?;
        report.add_traffic(&first);
        Ok(report)
    }

    /// Returns whether `path` has entries, and is not yet the repository's working directory.
    fn is_occupied(&self, path: &Path) -> Result<bool> {
        Ok(
            Workdir::read_marker(path)? != Some(self.repository.get_id())
                && fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_some()),
        )
    }

    /// Returns whether the files in `path` must be compared with the whole history. That includes a copy of another
    /// device's working directory, whose records are dropped.
    fn needs_adoption(&self, path: &Path) -> Result<bool> {
        Ok(self.is_occupied(path)?
            || self.repository.get_config()?.working_directory.is_none()
                && fs::read_dir(path).is_ok_and(|entries| entries.count() > 1))
    }

    fn attach_directory(&mut self, path: &Path) -> Result<()> {
        let (repository, id) = (&self.repository, self.repository.get_id());
        let path = std::path::absolute(path).map_err(Error::from_io("resolve", path))?;
        if let Some(current) = repository.get_config()?.working_directory
            && Workdir::read_marker(&current)? == Some(id)
            && repository.get_state()?.get_position() > 0
            && gannet_platform::canonicalize(&current).ok()
                != gannet_platform::canonicalize(&path).ok()
        {
            return Err(NetworkError::AlreadyCloned {
                repository: id,
                path: current,
            }
            .into());
        }
        let (marker, is_occupied) = (Workdir::read_marker(&path)?, self.is_occupied(&path)?);
        if marker != Some(id) {
            // The next commit would publish any file that is already there.
            if is_occupied
                && (marker.is_some() || !repository.manage_files().is_adoptable(&path)?)
            {
                return Err(NetworkError::DirectoryNotEmpty { path }.into());
            }
            let state_path = path.join(STATE_DIRECTORY_NAME);
            let absent = state_path
                .ancestors()
                .take_while(|ancestor| !ancestor.exists());
            self.created_paths = absent.map(Path::to_owned).collect();
        }
        let workdir = Workdir::create(repository, &path)?;
        // This also resumes an interrupted adoption.
        if is_occupied || marker.is_some() && repository.get_config()?.working_directory.is_none() {
            workdir.adopt_files()?;
        }
        let root = workdir.get_root().to_owned();
        repository.update_config(|config| {
            config.working_directory = Some(root);
            Ok(())
        })
    }

    fn has_written_files(&self) -> bool {
        let root = self.created_paths.first().and_then(|path| path.parent());
        root.is_some_and(|root| fs::read_dir(root).is_ok_and(|entries| entries.count() > 1))
    }

    fn undo(&self, previous_config: Option<RepositoryConfig>) -> Result<()> {
        // A directory that cannot be removed was never created, or has gained files since.
        if let Some((state_path, parents)) = self.created_paths.split_first() {
            drop(fs::remove_dir_all(state_path));
            drop(parents.iter().try_for_each(fs::remove_dir));
        }
        match previous_config {
            None => self
                .repository
                .get_device()
                .forget_repository(&self.repository.get_id()),
            Some(previous) => self.repository.update_config(|config| {
                *config = previous;
                Ok(())
            }),
        }
    }
}

/// Returns the repository's name if it is one ordinary path component, and else the start of its id.
pub(crate) fn choose_directory_name(repository: &Repository) -> Result<String> {
    let is_safe = |name: &String| {
        (1..=MAX_DIRECTORY_NAME_BYTES).contains(&name.len())
            && !name.starts_with(['.', '-'])
            && !name.contains(|character: char| character.is_control() || "/\\".contains(character))
    };
    let name = repository.local.get_shared_name()?.filter(is_safe);
    Ok(name.unwrap_or_else(|| format!("{:.12}", repository.get_id())))
}
