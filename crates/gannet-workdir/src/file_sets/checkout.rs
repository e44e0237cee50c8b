//! Holds back every part of a set while one of them cannot be updated.

use std::collections::{HashMap, HashSet};

use gannet_model::{FileSet, TreePath};

use crate::{
    Result, Workdir, destination::Inspector, error::CheckoutError, filesystem::DirectoryCache,
    omitted::OmittedStatExt, plan::Task,
};

impl Workdir {
    /// Returns an error for one task of each set that has an edited, missing or open part without a task.
    pub(crate) fn inspect_other_parts<'t>(
        &self,
        inspector: &mut Inspector,
        tasks: &'t [Task],
    ) -> Result<HashMap<&'t TreePath, CheckoutError>> {
        let written = tasks.iter().filter(|task| task.entry.is_some());
        let sets: HashMap<_, _> = written
            .filter_map(|task| Some((FileSet::find(&task.path)?, &task.path)))
            .collect();
        let task_paths: HashSet<_> = (tasks.iter().map(|task| &task.path))
            .filter(|_| !sets.is_empty())
            .collect();
        let mut directories = DirectoryCache::new(&self.root);
        let mut errors = HashMap::new();
        for (set, task_path) in sets {
            let get_records =
                |paths: &[TreePath]| self.state.get_records(paths.iter().map(TreePath::as_str));
            if get_records(&set.list_main_paths())?
                .iter()
                .all(Option::is_none)
            {
                continue;
            }
            let mut paths = set.list_paths();
            paths.retain(|path| !task_paths.contains(path));
            for (path, record) in paths.iter().zip(get_records(&paths)?) {
                let mut is_open = || {
                    (directories.open_parent(path))
                        .and_then(|(directory, name)| directory.open_file(name))
                        .is_ok_and(|(file, _)| file.has_writer())
                };
                // A missing part is a deletion that a commit must record first.
                if let Some(record) = &record
                    && ((inspector.inspect_destination(path, Some(record)))
                        .map_or(true, |old| old.is_none() && !record.stat.is_omitted())
                        || is_open())
                {
                    errors.insert(task_path, CheckoutError::OtherPart(path.clone()));
                }
            }
        }
        Ok(errors)
    }
}

/// Moves each of `prepared` whose set has a part in `failures` there too.
pub fn fail_whole_sets<'t, T>(
    prepared: &mut Vec<(&'t Task, T)>,
    failures: &mut Vec<(&'t Task, CheckoutError)>,
) {
    let failed_sets: HashMap<_, _> = (failures.iter())
        .filter_map(|&(task, ref error)| {
            let is_waiting = matches!(error, CheckoutError::MissingContent);
            Some((FileSet::find(&task.path)?, (&task.path, is_waiting)))
        })
        .collect();
    prepared.retain(|&(task, _)| {
        let failure = FileSet::find(&task.path).and_then(|set| failed_sets.get(&set));
        failures.extend(failure.map(|&(path, is_waiting)| match is_waiting {
            true => (task, CheckoutError::MissingContent),
            false => (task, CheckoutError::OtherPart(path.clone())),
        }));
        failure.is_none()
    });
}
