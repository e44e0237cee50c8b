//! Shows the newest complete version of a file while the content of a newer one is absent.

use gannet_local::{FileEntry, Tree};
use gannet_model::{Base, FileSet, TreePath};

use super::{
    Locked, Workdir,
    plan::Task,
    state::{StateUpdate, Variable},
};
use crate::Result;

impl Locked<'_> {
    /// Moves each of the `waiting` files to its newest complete version, and returns how many it wrote.
    /// Those stay pending, and the others of `unsearched` no longer are. The state must have the checkout cursor and the pending paths of `tree`.
    pub(super) fn check_out_intermediate_versions(
        &self,
        tree: &Tree,
        waiting: &[TreePath],
        unsearched: Vec<TreePath>,
    ) -> Result<usize> {
        if waiting.is_empty() {
            return Ok(0);
        }
        let (tasks, state) = (
            self.workdir.plan_intermediate_versions(tree, waiting)?,
            &self.workdir.state,
        );
        let mut update = StateUpdate {
            settled: unsearched,
            pending: Vec::from_iter(tasks.iter().map(|task| (task.path.clone(), None))),
            ..StateUpdate::default()
        };
        if tasks.is_empty() {
            return Ok(state.apply(&update).map(|()| 0)?);
        }
        for variable in [Variable::CheckoutCursor, Variable::RecordCursor] {
            (update.variables).push((variable, state.get_variable(variable)?));
        }
        // An install ends the pending state of its path, so after a crash all paths must be compared.
        state.set_variable(Variable::CheckoutCursor, None)?;
        let report = self.run_tasks(tasks)?;
        state.apply(&update)?;
        Ok(report.written_count)
    }
}

impl Workdir {
    fn plan_intermediate_versions(&self, tree: &Tree, waiting: &[TreePath]) -> Result<Vec<Task>> {
        let mut bases = Vec::new();
        // The parts of a set change together.
        let mut entries = Vec::new();
        for path in waiting.iter().filter(|path| FileSet::find(path).is_none()) {
            entries.extend(
                tree.has_earlier_changes(path)?
                    .then(|| tree.get_file(path))
                    .transpose()?
                    .flatten(),
            );
        }
        // The next checkout writes a file whose content has arrived meanwhile.
        let mut is_complete = (self
            .repository
            .check_contents(entries.iter().map(|entry| &entry.content))?)
        .into_iter();
        entries.retain(|entry| {
            is_complete.next() == Some(false) || entry.content.get_root().is_none()
        });
        for FileEntry { path, .. } in &entries {
            let versions = match self.state.get_record(path)? {
                Some(record) if record.base.source_path != *path => continue,
                Some(record) => record.base.versions,
                None => Vec::new(),
            };
            let source_path = path.clone();
            bases.push(Base {
                source_path,
                versions,
            });
        }
        let (repository, mut tasks) = (&self.repository, Vec::new());
        let (history, state) = (repository.get_history()?, repository.get_state()?);
        for entries in repository.use_keyring(|keyring| {
            tree.list_intermediate_entries(history, &state, keyring, &bases)
        })? {
            let is_complete = repository.check_contents(entries.iter().map(|e| &e.content))?;
            let Some((entry, _)) = entries.into_iter().zip(is_complete).find(|pair| pair.1) else {
                continue;
            };
            let record = self.state.get_record(&entry.path)?;
            if !(record.as_ref()).is_some_and(|record| record.has_content_of(&entry)) {
                tasks.push(Task {
                    path: entry.path.clone(),
                    record: record.map(Box::new),
                    entry: Some(entry),
                    has_lost_base: false,
                    has_moved_base: false,
                });
            }
        }
        Ok(tasks)
    }
}
