//! Runs the steps of one file set as a unit: if one fails, those before it are undone.
//!
//! No call renames several files. So the main part is withdrawn into the staging directory while the
//! others change, and a reader finds one version or no set at all.

use gannet_model::{FileSet, TreePath};
use gannet_platform::format_displaced_name;

use super::{Installer, Step, StepOutcome, check_displaced_file, check_unmodified};
use crate::{
    Result,
    destination::{CleanFile, Destinations},
    error::CheckoutError,
    filesystem::{DirectoryCache, Node},
    record::Record,
};

impl Installer<'_> {
    /// Runs those of `steps` that have no outcome in `outcomes` yet, and returns the outcome of each.
    /// `withdrawn_index` is the step whose old file an interrupted call has withdrawn.
    pub(super) fn run_group(
        &self,
        steps: &[Step],
        (mut outcomes, mut withdrawn_index): (Vec<Option<StepOutcome>>, Option<usize>),
        destinations: &mut Destinations,
        clock_ns: i64,
    ) -> Result<Vec<StepOutcome>> {
        let find_failure = |outcomes: &[Option<StepOutcome>]| {
            (outcomes.iter()).position(|outcome| matches!(outcome, Some(Err(_))))
        };
        let mut indexes = Vec::from_iter(0..steps.len());
        // A main part is removed first, and installed last.
        indexes.sort_by_key(|index| match is_main_part(&steps[*index].path) {
            true if steps[*index].new.is_none() => 0,
            false => 1,
            true => 2,
        });
        let pending =
            Vec::from_iter((indexes.iter().copied()).filter(|index| outcomes[*index].is_none()));
        for &index in pending.iter().filter(|_| steps.len() > 1) {
            if let Some(old) = steps[index].old.filter(|_| withdrawn_index != Some(index)) {
                let checked =
                    (destinations.prepare_parent(&steps[index].path)).and_then(|(parent, name)| {
                        check_unmodified(parent, name, &old, |stat| *stat == old.stat)
                    });
                outcomes[index] = checked.err().map(Err);
            }
        }
        if let [_, .., last] = pending[..]
            && let step @ Step {
                old: Some(old),
                database: None,
                ..
            } = &steps[last]
            && is_main_part(&step.path)
            && withdrawn_index.or(find_failure(&outcomes)).is_none()
        {
            withdrawn_index = Some(last);
            outcomes[last] = (self.withdraw_file(step, old, destinations, clock_ns)?)
                .err()
                .map(Err);
        }
        for index in pending {
            if find_failure(&outcomes).is_none() {
                let is_withdrawn = withdrawn_index == Some(index);
                outcomes[index] =
                    Some(self.run_step(&steps[index], is_withdrawn, destinations, clock_ns)?);
            }
        }
        if let Some(failed_index) = find_failure(&outcomes) {
            for index in indexes.into_iter().rev() {
                let step = &steps[index];
                outcomes[index] = Some(match outcomes[index].take() {
                    Some(Ok(new)) if !self.undo_step(step, new.as_ref(), destinations)? => Ok(new),
                    Some(Err(error)) => Err(error),
                    _ => Err(CheckoutError::OtherPart(steps[failed_index].path.clone())),
                });
            }
            if let Some(step) = withdrawn_index.map(|index| &steps[index]) {
                let old = step.old.map(|old| old.fingerprint);
                self.recover_exchange(&step.path, &step.slot.to_string(), &[old], destinations)?;
            }
        }
        Ok(outcomes.into_iter().flatten().collect())
    }

    /// Moves `old`, which `step` replaces, to where an exchange keeps it between its renames.
    /// After any failure, [`Self::recover_exchange`] returns it.
    fn withdraw_file(
        &self,
        step: &Step,
        old: &CleanFile,
        destinations: &mut Destinations,
        clock_ns: i64,
    ) -> Result<Result<(), CheckoutError>> {
        let (directory, name, lock_filter) =
            match destinations.prepare_parent_and_filter(&step.path) {
                Ok(parent) => parent,
                Err(error) => return Ok(Err(error)),
            };
        if let Some(error) =
            (self.workdir).find_lock(directory, &step.path, clock_ns, lock_filter)?
        {
            return Ok(Err(error));
        }
        let displaced_name = format_displaced_name(&step.slot.to_string());
        let opened = (directory.rename_to_private(name, &self.staging, &displaced_name))
            .and_then(|()| self.staging.open_file(&displaced_name));
        Ok((opened.map_err(CheckoutError::from))
            .and_then(|(file, _)| check_displaced_file(&file, old)))
    }

    /// Returns whether `path` is a main part that was withdrawn, and whose new file is still in `slot`.
    pub(super) fn is_withdrawn(&self, path: &TreePath, slot: &str) -> bool {
        let is_staged = |name: &str| matches!(self.staging.get_node(name), Ok(Some(_)));
        is_main_part(path)
            && is_staged(&format_displaced_name(slot))
            && is_staged(slot)
            && matches!(
                DirectoryCache::new(&self.workdir.root).get_node(path),
                Ok(None)
            )
    }

    /// Reverses `step`, which installed `new`, and returns whether it could.
    fn undo_step(
        &self,
        step: &Step,
        new: Option<&Record>,
        destinations: &mut Destinations,
    ) -> Result<bool> {
        // A save can have the content of the new file, but not its modification time.
        if let (Some(new), Ok(Some(Node::File(current)))) = (
            new,
            DirectoryCache::new(&self.workdir.root).get_node(&step.path),
        ) && current.mtime_ns != new.stat.mtime_ns
        {
            return Ok(false);
        }
        if let Some(new) = new.filter(|_| step.old.is_none()) {
            let (fingerprint, stat) = (new.get_fingerprint(), new.stat);
            let old = Some(CleanFile { fingerprint, stat });
            let removal = Step::new_rename(&step.path, step.slot, old, None);
            return Ok(self
                .run_step(&removal, false, destinations, i64::MIN)?
                .is_ok());
        }
        let (slot, new) = (step.slot.to_string(), new.map(Record::get_fingerprint));
        // The step found the displaced file unedited, so it needs no copy if it cannot return.
        Ok(matches!(self.staging.get_node(&slot), Ok(Some(_)))
            && self.reverse_rename(&step.path, &slot, new, destinations)?)
    }
}

pub(super) fn is_main_part(path: &str) -> bool {
    FileSet::find(path).is_some_and(|set| set.is_main(path))
}
