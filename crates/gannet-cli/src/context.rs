//! Resolves the global options to a device, a repository and paths inside it.

use std::path::{Component, Path, PathBuf};

use anyhow::Result;
use directories::ProjectDirs;
use gannet::{Device, Repository, Tree, TreePath, workdir::Workdir};

use crate::{arguments::GlobalArguments, error::CommandError, ui::Ui};

/// What every command that uses a device starts from.
pub struct Context<'a> {
    pub ui: &'a mut Ui,
    pub device: Device,
    pub is_verbose: bool,
    start_directory: PathBuf,
    repository_selector: Option<String>,
}

/// The repository that a command applies to.
pub struct Target {
    pub repository: Repository,
    /// The working directory that contains the start directory, if the repository was found so.
    pub enclosing_root: Option<PathBuf>,
    /// The canonical start directory.
    start_directory: PathBuf,
}

impl<'a> Context<'a> {
    pub fn new(ui: &'a mut Ui, arguments: GlobalArguments) -> Result<Self> {
        let default_home = || {
            ProjectDirs::from("", "", "gannet")
                .map(|directories| directories.data_local_dir().to_owned())
        };
        let home = (arguments.home.or_else(default_home)).ok_or_else(|| {
            CommandError::new(
                "this user has no home directory",
                "set GANNET_HOME or pass --home DIR",
            )
        })?;
        let device = ui.device.insert(Device::open(home)?).clone();
        Ok(Self {
            ui,
            device,
            is_verbose: arguments.verbose,
            start_directory: arguments.start_directory.unwrap_or_else(|| ".".into()),
            repository_selector: arguments.repository,
        })
    }

    /// Returns the absolute form of a directory argument, which is relative to `-C`.
    pub fn resolve_directory(&self, directory: Option<&Path>) -> Result<PathBuf> {
        let path = std::path::absolute(
            self.start_directory
                .join(directory.unwrap_or(Path::new("."))),
        )?;
        Ok(gannet::workdir::resolve_directory(&path))
    }

    /// Returns the selected repository.
    pub fn get_target(&self) -> Result<Target> {
        self.find_target()?.ok_or_else(|| {
            let directory = self.resolve_directory(None).unwrap_or_else(|_| self.start_directory.clone());
            let message = format!("{} is not inside a working directory", directory.display());
            CommandError::new(message, "run `gannet init` or `gannet clone URL`, or select a repository with -C DIR or --repository NAME").into()
        })
    }

    /// Returns the selected repository, or `None` if nothing selects one.
    pub fn find_target(&self) -> Result<Option<Target>> {
        if let Some(selector) = &self.repository_selector {
            let repository = self.device.find_repository(selector)?;
            return Ok(Some(Target {
                repository,
                enclosing_root: None,
                start_directory: PathBuf::new(),
            }));
        }
        let Some((root, id)) = Workdir::find_root(&self.start_directory)? else {
            return Ok(None);
        };
        let repository = self.device.get_repository(&id)?.ok_or_else(|| {
            let home = self.device.get_home().display();
            CommandError::new(
                format!(
                    "{} belongs to repository {id}, which the device home {home} does not have",
                    root.display()
                ),
                "select its home with --home or GANNET_HOME, or run `gannet clone URL .` in it",
            )
        })?;
        Ok(Some(Target {
            repository,
            enclosing_root: Some(root),
            start_directory: self.resolve_directory(None)?,
        }))
    }
}

impl Target {
    /// Opens the working directory, or returns `None` for a bare repository.
    pub fn open_workdir(&self) -> Result<Option<Workdir>> {
        Ok(match &self.enclosing_root {
            Some(root) => Some(Workdir::open(&self.repository, root)?),
            None => Workdir::open_configured(&self.repository)?,
        })
    }

    pub fn require_workdir(&self) -> Result<Workdir> {
        let hint = "change a bare repository with `gannet apply`, and read it with `gannet ls` and `gannet cat`";
        self.open_workdir()?.ok_or_else(|| {
            CommandError::new("the repository has no working directory", hint).into()
        })
    }

    /// Makes the directory in which the command runs the one that syncs update, after a move or a copy.
    pub fn register_workdir(&self, ui: &mut Ui) -> Result<()> {
        let Some(root) = &self.enclosing_root else {
            return Ok(());
        };
        let registered = self.repository.get_config()?.working_directory;
        if registered
            .and_then(|path| gannet_platform::canonicalize(path).ok())
            .as_ref()
            != Some(root)
        {
            self.repository
                .update_config(|config| Ok(config.working_directory.replace(root.clone())))?;
            ui.print_note(format_args!(
                "The repository's working directory is now {}.",
                root.display()
            ));
        }
        Ok(())
    }

    /// Returns the current tree, or at least `prefix` of the tree as of `operation`.
    pub fn get_tree(&self, operation: Option<&str>, prefix: Option<&TreePath>) -> Result<Tree> {
        Ok(match operation {
            Some(operation) => self.repository.find_state(operation, prefix)?,
            None => self.repository.get_tree()?,
        })
    }

    /// Converts an optional path argument. The result is `None` for the whole repository.
    pub fn resolve_prefix(&self, argument: Option<&str>) -> Result<Option<TreePath>> {
        let Some(argument) = argument else {
            return Ok(None);
        };
        let root = self.enclosing_root.as_deref().unwrap_or(Path::new(""));
        let relative_path = normalize_path(&self.start_directory.join(argument))
            .and_then(|path| gannet_platform::format_relative_path(path.strip_prefix(root).ok()?))
            .ok_or_else(|| {
                CommandError::new(
                    format!("{argument:?} is outside the repository"),
                    "`gannet ls` lists the files",
                )
            })?;
        if relative_path.is_empty() {
            return Ok(None);
        }
        Ok(Some(
            TreePath::new(relative_path).map_err(gannet::Error::from)?,
        ))
    }

    /// Converts an argument that must name a file.
    pub fn resolve_path(&self, argument: &str) -> Result<TreePath> {
        let message = format!("{argument:?} is the repository's root, not a file");
        self.resolve_prefix(Some(argument))?
            .ok_or_else(|| CommandError::new(message, "`gannet ls` lists the files").into())
    }
}

/// Removes `.` and `..` without touching the disk, since the path may exist only in the history.
fn normalize_path(path: &Path) -> Option<PathBuf> {
    let mut normalized = PathBuf::new();
    for component in path.components() {
        match component {
            Component::CurDir => {}
            Component::ParentDir => normalized.pop().then_some(())?,
            component => normalized.push(component),
        }
    }
    Some(normalized)
}
