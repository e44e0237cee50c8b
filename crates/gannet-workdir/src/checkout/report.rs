//! What a checkout did.

use gannet_model::TreePath;

use crate::{Result, Workdir, WorkdirError, error::CheckoutError, plan::Task, state::AbsentFile};

/// What a checkout did. Call [`CheckoutReport::check`] to learn whether the user must act.
#[derive(Clone, Debug, Default)]
pub struct CheckoutReport {
    /// The number of files created or replaced.
    pub written_count: usize,
    /// The number of files removed.
    pub removed_count: usize,
    /// The number of selected files whose content is not all here yet. [`Workdir::list_waiting_files`] returns them.
    pub waiting_count: u64,
    /// Their total size.
    pub waiting_bytes: u64,
    /// The paths that something on this device keeps from being updated.
    pub blocked: Vec<BlockedFile>,
    /// The number of blocked paths that lack disk space.
    pub out_of_space_count: usize,
    /// Whether it committed a database again, because its update would change ids that another file has.
    pub has_committed: bool,
    /// Whether content that was complete has proved to lack a block, so that the wants are out of date.
    pub has_lost_content: bool,
    root: std::path::PathBuf,
    /// The number of replaced or removed files whose blocks were stored first.
    pub(super) preserved_count: usize,
    /// The files whose content proved incomplete while they were written.
    pub(super) incomplete_files: Vec<(TreePath, Option<AbsentFile>)>,
    /// Those of `blocked` whose cause is an I/O error.
    pub(crate) io_failures: Vec<BlockedFile>,
}

/// A path that a checkout left as it was. Each later checkout tries again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockedFile {
    /// The path.
    pub path: TreePath,
    /// The cause, for people.
    pub reason: String,
}

impl CheckoutReport {
    pub(super) fn new(workdir: &Workdir) -> Self {
        Self {
            root: workdir.root_path.clone(),
            ..Self::default()
        }
    }

    /// Fails if the disk is full.
    pub fn check(&self) -> Result<(), WorkdirError> {
        match self.out_of_space_count {
            0 => Ok(()),
            count => Err(WorkdirError::DiskFull {
                root: self.root.clone(),
                count,
            }),
        }
    }

    /// Fails if an I/O error prevented the update of a path for which `is_requested` is true.
    pub(crate) fn check_io(&self, is_requested: impl Fn(&TreePath) -> bool) -> Result<()> {
        let mut failures = self.io_failures.iter();
        match failures.find(|file| is_requested(&file.path)) {
            None => Ok(()),
            Some(BlockedFile { path, reason }) => {
                let message = format!("{reason}; the next sync tries again");
                let convert_error = WorkdirError::from_io("update", path.as_str().as_ref());
                Err(convert_error(std::io::Error::other(message)))
            }
        }
    }

    /// Returns `next`, a later checkout's report, with the work of this one.
    pub(super) fn continue_with(self, next: Self) -> Self {
        Self {
            written_count: self.written_count + next.written_count,
            removed_count: self.removed_count + next.removed_count,
            has_committed: self.has_committed || next.has_committed,
            has_lost_content: self.has_lost_content || next.has_lost_content,
            ..next
        }
    }

    pub(super) fn add_error(&mut self, task: &Task, error: &CheckoutError) {
        let path = task.path.clone();
        if matches!(
            error,
            CheckoutError::Io(_) | CheckoutError::UncheckedKeys(_)
        ) {
            let (path, reason) = (path.clone(), error.to_string());
            self.io_failures.push(BlockedFile { path, reason });
        }
        self.out_of_space_count += usize::from(matches!(error, CheckoutError::DiskFull));
        match error {
            CheckoutError::MissingContent => {
                let file = AbsentFile::new_waiting(task.record.is_some(), task.get_size());
                self.incomplete_files.push((path, Some(file)));
            }
            _ => self.blocked.push(BlockedFile {
                path,
                reason: error.to_string(),
            }),
        }
    }
}
