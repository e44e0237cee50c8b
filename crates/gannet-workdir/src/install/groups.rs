//! Runs the steps of one file set as a unit: if one fails, those before it are undone.

use super::{Installer, Step, StepOutcome, check_unmodified};
use crate::{
    Result,
    destination::{CleanFile, Destinations},
    error::CheckoutError,
    record::Record,
};

impl Installer<'_> {
    /// Runs those of `steps` that have no outcome in `outcomes` yet, and returns the outcome of each.
    pub(super) fn run_group(
        &self,
        steps: &[Step],
        mut outcomes: Vec<Option<StepOutcome>>,
        destinations: &mut Destinations,
        clock_ns: i64,
    ) -> Result<Vec<StepOutcome>> {
        let find_failure = |outcomes: &[Option<StepOutcome>]| {
            (outcomes.iter()).position(|outcome| matches!(outcome, Some(Err(_))))
        };
        for (step, outcome) in steps.iter().zip(&mut outcomes).skip(1) {
            if let (None, Some(old)) = (&outcome, &step.old) {
                let checked =
                    (destinations.prepare_parent(&step.path)).and_then(|(parent, name)| {
                        check_unmodified(parent, name, old, |stat| *stat == old.stat)
                    });
                *outcome = checked.err().map(Err);
            }
        }
        for (index, step) in steps.iter().enumerate() {
            if outcomes[index].is_none() && find_failure(&outcomes).is_none() {
                outcomes[index] = Some(self.run_step(step, destinations, clock_ns)?);
            }
        }
        let Some(failed_index) = find_failure(&outcomes) else {
            return Ok(outcomes.into_iter().flatten().collect());
        };
        (steps.iter().zip(outcomes))
            .map(|(step, outcome)| {
                Ok(match outcome {
                    Some(Ok(new)) if !self.undo_step(step, new.as_ref(), destinations)? => Ok(new),
                    Some(Err(error)) => Err(error),
                    _ => Err(CheckoutError::OtherPart(steps[failed_index].path.clone())),
                })
            })
            .collect()
    }

    /// Reverses `step`, which installed `new`, and returns whether it could.
    fn undo_step(
        &self,
        step: &Step,
        new: Option<&Record>,
        destinations: &mut Destinations,
    ) -> Result<bool> {
        if let Some(new) = new.filter(|_| step.old.is_none()) {
            let (fingerprint, stat) = (new.get_fingerprint(), new.stat);
            let old = Some(CleanFile { fingerprint, stat });
            let removal = Step::new_rename(&step.path, step.slot, old, None);
            return Ok(self.run_step(&removal, destinations, i64::MIN)?.is_ok());
        }
        let (slot, new) = (step.slot.to_string(), new.map(Record::get_fingerprint));
        // The step found the displaced file unedited, so it needs no copy if it cannot return.
        Ok(matches!(self.staging.get_node(&slot), Ok(Some(_)))
            && self.reverse_rename(&step.path, &slot, new, destinations)?)
    }
}
