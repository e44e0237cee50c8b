//! Decides which tasks of a batch may run now, from what is at their destinations.

use gannet_store::filesystem::DiskSpace;

use crate::{
    Locked, Result, Workdir,
    destination::{Inspector, OldFile},
    error::CheckoutError,
    file_use::LockFilter,
    filesystem::DirectoryCache,
    merge::{KeyCheckFailures, UncommittedKeyChecker},
    plan::Task,
    state::StateUpdate,
};

/// The space that a file is assumed to take beyond its size.
const FILE_OVERHEAD_BYTES: u64 = 4096;

/// A task that passed inspection, with the file that it replaces.
pub(super) type Job<'a> = (&'a Task, Option<OldFile>);
type Failure<'a> = (&'a Task, CheckoutError);

/// The checks of one batch. It holds directories open, which Windows would then not remove.
struct BatchInspector<'a> {
    workdir: &'a Workdir,
    files: Inspector<'a>,
    directories: DirectoryCache<'a>,
    lock_filter: LockFilter,
    key_checker: UncommittedKeyChecker,
    clock_ns: i64,
}

/// Returns the tasks that can run and those that cannot. It adds to `update` the removals whose file is gone already.
pub(super) fn inspect_batch<'t>(
    locked: &Locked,
    tasks: &'t [Task],
    key_failures: &KeyCheckFailures,
    clock_ns: i64,
    update: &mut StateUpdate,
) -> Result<(Vec<Job<'t>>, Vec<Failure<'t>>)> {
    let workdir = locked.workdir;
    let mut available_bytes = measure_available_bytes(workdir)?;
    update.unread_paths = workdir.list_unread_removals(tasks);
    let mut inspector = BatchInspector {
        workdir,
        files: Inspector::new(workdir, clock_ns)?,
        directories: DirectoryCache::new(&workdir.root),
        lock_filter: LockFilter::default(),
        key_checker: UncommittedKeyChecker::default(),
        clock_ns,
    };
    let mut set_errors = workdir.inspect_other_parts(&mut inspector.files, tasks)?;
    let (mut jobs, mut failures, mut absent_tasks) = (Vec::new(), Vec::new(), Vec::new());
    for task in tasks {
        let inspected =
            inspector.inspect_task(task, set_errors.remove(&task.path), key_failures)?;
        let required_bytes = match &task.entry {
            Some(entry) if task.record.is_none() && locked.installer.has_moved_file(entry) => 0,
            _ => task.get_size().saturating_add(FILE_OVERHEAD_BYTES),
        };
        match (inspected, &task.entry) {
            (Err(error), _) => failures.push((task, error)),
            (Ok(None), _) if task.has_moved_base => {
                failures.push((task, CheckoutError::UncommittedEdit))
            }
            (Ok(None), None) => absent_tasks.push(task),
            (Ok(old), None) => jobs.push((task, old)),
            (Ok(_), Some(_)) if required_bytes > available_bytes => {
                failures.push((task, CheckoutError::DiskFull))
            }
            (Ok(old), Some(_)) => {
                available_bytes -= required_bytes;
                jobs.push((task, old));
            }
        }
    }
    let mut errors =
        workdir.sync_absences(&Vec::from_iter(absent_tasks.iter().map(|task| &task.path)));
    for task in absent_tasks {
        match errors.remove(&task.path) {
            Some(error) => failures.push((task, CheckoutError::Io(std::io::Error::other(error)))),
            None => {
                update.records.push((task.path.clone(), None));
                update.settled.push(task.path.clone());
            }
        }
    }
    Ok((jobs, failures))
}

/// Returns the free space of the working directory above the reserve.
pub(super) fn measure_available_bytes(workdir: &Workdir) -> Result<u64> {
    let space = DiskSpace::measure(&workdir.root_path)
        .map_err(workdir.describe_io("read the free space of"))?;
    Ok(space.free_bytes.saturating_sub(space.get_reserve_bytes()))
}

impl BatchInspector<'_> {
    /// Returns the file that `task` replaces or removes, if there is one, or why it must wait.
    fn inspect_task(
        &mut self,
        task: &Task,
        set_error: Option<CheckoutError>,
        key_failures: &KeyCheckFailures,
    ) -> Result<Result<Option<OldFile>, CheckoutError>> {
        let inspected = match task.has_lost_base {
            true => Err(CheckoutError::UncommittedEdit),
            false => (self.files).inspect_destination(&task.path, task.record.as_deref()),
        };
        Ok(
            match (
                set_error.map_or(inspected, Err),
                key_failures.get(&task.path),
            ) {
                (Ok(_), Some(cause)) => Err(CheckoutError::UncheckedKeys(cause.clone())),
                (Ok(Some(old)), None) => self.find_obstacle(task, &old)?.map_or(Ok(Some(old)), Err),
                (inspected, _) => inspected,
            },
        )
    }

    /// Returns why the unmodified file `old` must stay for now.
    fn find_obstacle(
        &mut self,
        task: &Task,
        old @ (_, database): &OldFile,
    ) -> Result<Option<CheckoutError>> {
        let workdir = self.workdir;
        let mut error = workdir.find_use(
            &mut self.directories,
            task,
            old,
            self.clock_ns,
            &mut self.lock_filter,
        )?;
        if error.is_none() && database.is_some() {
            error = self.key_checker.check_task(workdir, task)?;
        }
        match error {
            None => Ok(workdir.check_rule_removal(task)?.err()),
            error => Ok(error),
        }
    }
}
