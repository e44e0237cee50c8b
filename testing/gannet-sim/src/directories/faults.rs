//! Runs a command of a device, and disturbs it at a random one of its calls.

use std::{fmt::Debug, io, sync::Arc};

use gannet::workdir::{Workdir, WorkdirError};
use gannet_memfs::{CallKind, Fault};
use parking_lot::Mutex;
use rand::{RngExt, seq::IndexedRandom};

use super::{Workload, World};
use crate::{Rng, Violation};

/// The share of the commands that are disturbed.
const DISTURBANCE_PROBABILITY: f64 = 0.3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Disturbance {
    /// The user acts between two calls.
    Race,
    /// One call fails.
    Error,
    /// Another program fills the disk between two calls.
    FullDisk,
    Kill,
    PowerLoss,
}

/// How a command ended.
pub(super) struct Outcome<T> {
    /// `None` if the disturbance has failed the command, or has ended its process before it returned.
    pub value: Option<T>,
    pub disturbance: Option<Disturbance>,
    /// Whether the user has acted during the command.
    pub has_raced: bool,
}

impl Disturbance {
    pub fn choose_kinds(rng: &mut Rng) -> Vec<Self> {
        use Disturbance::*;
        let kinds = [
            (Race, 0.4),
            (Error, 0.25),
            (FullDisk, 0.2),
            (Kill, 0.3),
            (PowerLoss, 0.5),
        ];
        (kinds.into_iter())
            .filter_map(|(kind, probability)| rng.random_bool(probability).then_some(kind))
            .collect()
    }
}

impl World {
    /// Runs `command`, which may fail only if it is disturbed. [`Self::finish_command`] must follow.
    pub(super) fn run_command<T: Debug>(
        &mut self,
        node: usize,
        name: &str,
        command: impl FnOnce(&Workdir) -> Result<T, WorkdirError>,
    ) -> Result<Outcome<T>, Violation> {
        let probability = match (self.workload, name) {
            (Workload::Mixed | Workload::LateContent, _) => DISTURBANCE_PROBABILITY,
            (Workload::FileSets, "checkout") => 0.7,
            (Workload::FileSets, _) => 0.15,
        };
        let disturbance = (self.disturbances.choose(&mut self.rng).copied())
            .filter(|_| self.rng.random_bool(probability));
        let effect =
            disturbance.map(|disturbance| self.prepare_disturbance(node, name, disturbance));
        let device = &mut self.devices[node];
        let result = device.run(command);
        device.machine.set_hook(None);
        device.machine.set_free_bytes(None);
        let is_stopped = device.machine.is_product_stopped();
        let has_effect = effect
            .and_then(|effect| effect.lock().take())
            .transpose()?
            .is_some();
        self.trace(format_args!(
            "device {node}: {name}, {disturbance:?}, {has_effect}: {result:?}"
        ));
        if let Some(disturbance) = disturbance {
            self.count_case(&format!(
                "{name}: {disturbance:?} {}",
                if has_effect { "inside" } else { "after" }
            ));
            self.disturbance_count += 1;
        }
        let has_raced = has_effect && disturbance == Some(Disturbance::Race);
        self.has_races |= has_raced;
        let value = match result {
            _ if is_stopped => None,
            Err(_) if has_effect && !has_raced => None,
            result => Some(result?),
        };
        Ok(Outcome {
            value,
            disturbance,
            has_raced,
        })
    }

    /// Returns a cell that is set once `disturbance` has taken effect on the command `name`.
    fn prepare_disturbance(
        &mut self,
        node: usize,
        name: &str,
        disturbance: Disturbance,
    ) -> Arc<Mutex<Option<Result<(), Violation>>>> {
        let (machine, effect) = (&self.devices[node].machine, Arc::new(Mutex::new(None)));
        let (hook_machine, free_bytes) = (machine.clone(), self.rng.random_range(0..5) * 4096);
        // A stop before a read leaves what a stop before the next change does.
        let counts_reads =
            matches!(disturbance, Disturbance::Race | Disturbance::Error) && self.rng.random();
        // With file sets, a checkout's calls count from its first rename.
        let mut is_counting = self.workload != Workload::FileSets || name != "checkout";
        let max_counts = if is_counting {
            [12, 40, 100]
        } else {
            [4, 8, 20]
        };
        let max_count = max_counts[self.rng.random_range(0..3)] * if counts_reads { 5 } else { 1 };
        let mut remaining_count = self.rng.random_range(0..max_count);
        let (team, hook_effect, is_traced) = (self.team.clone(), effect.clone(), self.is_traced);
        machine.set_hook(Some(Box::new(move |call| {
            is_counting |= call.name.starts_with("rename");
            if !is_counting
                || call.kind == CallKind::Read && !counts_reads
                || call.has_lease && disturbance == Disturbance::Race
            {
                return None;
            }
            remaining_count -= 1;
            if is_traced && remaining_count >= -1 && call.kind != CallKind::Read
                || is_traced && remaining_count == -1
            {
                eprint!(
                    "{}{}",
                    call.name,
                    if remaining_count == -1 {
                        " <- disturbed\n"
                    } else {
                        " "
                    }
                );
            }
            if remaining_count != -1 {
                return None;
            }
            *hook_effect.lock() = Some(match disturbance {
                Disturbance::Race => team.lock().start_session(node).take_random_action(true),
                _ => Ok(()),
            });
            match disturbance {
                Disturbance::Race => None,
                Disturbance::Error => Some(Fault::Error(io::ErrorKind::Other)),
                Disturbance::FullDisk => {
                    hook_machine.set_free_bytes(Some(free_bytes));
                    None
                }
                Disturbance::Kill | Disturbance::PowerLoss => Some(Fault::Stop),
            }
        })));
        effect
    }

    /// Ends the process as `outcome` requires, and checks the files.
    pub(super) fn finish_command<T>(
        &mut self,
        node: usize,
        outcome: &Outcome<T>,
    ) -> Result<(), Violation> {
        let device = &mut self.devices[node];
        match outcome.disturbance {
            Some(Disturbance::Kill) => device.kill_process(),
            Some(Disturbance::PowerLoss) => device.lose_power(&mut self.rng),
            // A daemon stays, and a command line program ends.
            _ if self.rng.random_bool(0.2) => device.close_workdir(),
            _ => {}
        }
        let mut team = self.team.lock();
        let mut session = team.start_session(node);
        if outcome.disturbance == Some(Disturbance::PowerLoss) {
            session.close_applications();
        }
        session.observe_files()?;
        if matches!(
            outcome.disturbance,
            Some(Disturbance::PowerLoss | Disturbance::Error | Disturbance::FullDisk)
        ) {
            session.forget_unread_proofs();
        }
        drop(team);
        self.check_directory(
            node,
            outcome.value.is_some() && outcome.disturbance.is_none(),
        )
    }
}
