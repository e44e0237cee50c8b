//! Fails each write and fsync of a workload in turn, then cuts the power, and checks that every step
//! that was acknowledged, or that a process saw, survives.
#![cfg(target_os = "linux")]

mod common;

use std::{
    collections::BTreeSet,
    env,
    path::Path,
    process::{Command, ExitStatus},
};

use common::{create_blocks, generator::Generator, read_history};
use gannet_core::{
    Checkpoint, PeerKey, RepositoryId, VerifiedSegment, Write, block::VerifiedBlock,
};
use gannet_disk::{Disk, Fault, PowerLoss};
use gannet_store::{BlockStore, BlockStoreOptions, Store, StoreError};
use tempfile::{TempDir, tempdir, tempdir_in};

/// Passes the store kind, the directory and the number of steps to [`run_workload`].
const WORKLOAD_VARIABLE: &str = "GANNET_TEST_WORKLOAD";
/// Enough steps for SQLite to checkpoint once when the store closes.
const FAULTY_STEP_COUNT: usize = 20;
/// The process after the fault goes further, so that its commits follow whatever the fault left.
const STEP_COUNT: usize = FAULTY_STEP_COUNT + 2;
/// The calls that create the store and make the first steps. The later steps repeat them, and are
/// covered only if `GANNET_TEST_EVERY_CALL` is set.
const LEADING_CALL_COUNT: u64 = 200;
/// The calls of the checkpoint.
const TRAILING_CALL_COUNT: u64 = 30;

/// A store with a fixed sequence of atomic steps.
trait Workload: Sized {
    fn open(directory: &Path) -> Result<Self, StoreError>;
    fn apply_step(&self, step: usize) -> Result<(), StoreError>;
    /// Returns the steps that are stored, and panics on a partial or wrong one.
    fn list_steps(&self) -> Vec<usize>;
}

/// Each step is one batch with two segments, and a checkpoint.
struct HistoryWorkload {
    store: Store,
    repository: RepositoryId,
    segments: Vec<VerifiedSegment>,
}

/// The same steps in an exclusive store. Only every fourth has the checkpoint, which ends a backlog.
struct ExclusiveWorkload(HistoryWorkload);

/// Each step is one commit of three blocks, and the deletion of a fourth.
struct BlockWorkload(BlockStore);

impl HistoryWorkload {
    fn new(store: Store) -> Self {
        let mut generator = Generator::new(1, 2);
        let segments = [
            generator.setup.clone(),
            generator.create_segments(2 * STEP_COUNT - 1),
        ]
        .concat();
        Self {
            store,
            repository: generator.repository,
            segments,
        }
    }
}

impl Workload for HistoryWorkload {
    fn open(directory: &Path) -> Result<Self, StoreError> {
        Store::open(directory).map(Self::new)
    }

    fn apply_step(&self, step: usize) -> Result<(), StoreError> {
        let repository = self.repository;
        let checkpoint = Checkpoint {
            ticket: Some([step as u8; 32]),
            ..Checkpoint::default()
        };
        let outcomes = self.store.write(vec![
            Write::Append {
                repository,
                segments: self.segments[2 * step..][..2].to_vec(),
            },
            Write::Checkpoint {
                remote: PeerKey::ZERO,
                repository,
                checkpoint,
            },
        ])?;
        assert_eq!(outcomes[0].rejection, None);
        Ok(())
    }

    fn list_steps(&self) -> Vec<usize> {
        assert_eq!(self.store.verify().unwrap().errors, [""; 0]);
        let history = read_history(&self.store, &self.repository).unwrap();
        assert!(
            history
                .iter()
                .zip(&self.segments)
                .all(|((_, actual), expected)| *actual == **expected)
        );
        assert_eq!(history.len() % 2, 0, "a batch is partial");
        let ticket = self
            .store
            .get_checkpoint(&PeerKey::ZERO, &self.repository)
            .unwrap()
            .ticket;
        assert!(
            ticket.is_none_or(|ticket| usize::from(ticket[0]) < history.len() / 2),
            "a checkpoint is ahead of its data"
        );
        (0..history.len() / 2).collect()
    }
}

impl Workload for ExclusiveWorkload {
    fn open(directory: &Path) -> Result<Self, StoreError> {
        Store::open_exclusive(directory)
            .map(HistoryWorkload::new)
            .map(Self)
    }

    fn apply_step(&self, step: usize) -> Result<(), StoreError> {
        if step % 4 == 3 {
            return self.0.apply_step(step);
        }
        let segments = self.0.segments[2 * step..][..2].to_vec();
        assert_eq!(
            self.0.store.append(self.0.repository, segments)?.rejection,
            None
        );
        Ok(())
    }

    fn list_steps(&self) -> Vec<usize> {
        self.0.list_steps()
    }
}

impl BlockWorkload {
    fn create_step_blocks(step: usize) -> Vec<VerifiedBlock> {
        create_blocks(step as u64, 4, 1500)
    }
}

impl Workload for BlockWorkload {
    fn open(directory: &Path) -> Result<Self, StoreError> {
        BlockStore::open(directory, BlockStoreOptions::default()).map(Self)
    }

    fn apply_step(&self, step: usize) -> Result<(), StoreError> {
        let blocks = Self::create_step_blocks(step);
        self.0.put_blocks(&RepositoryId::ZERO, &blocks)?;
        if step % 10 == 1 {
            self.0
                .delete_blocks(&RepositoryId::ZERO, &[blocks[3].get_id()])?;
        }
        Ok(())
    }

    fn list_steps(&self) -> Vec<usize> {
        assert_eq!(self.0.verify().unwrap().damaged_blocks, []);
        let is_stored = |step: &usize| {
            let is_held = |block: &VerifiedBlock| {
                self.0
                    .read_block(&RepositoryId::ZERO, &block.get_id())
                    .unwrap()
                    .is_some()
            };
            Self::create_step_blocks(*step)[..3].iter().all(is_held)
        };
        (0..STEP_COUNT).filter(is_stored).collect()
    }
}

/// The child process of the other tests. It prints the steps that it finds, then each that it completes.
#[test]
#[ignore = "runs only as a child process"]
fn run_workload() {
    fn run_steps<W: Workload>(directory: &Path, step_count: usize) -> Result<(), StoreError> {
        let workload = W::open(directory)?;
        let stored = workload.list_steps();
        stored.iter().for_each(|step| println!("\nfound {step}"));
        for step in (0..step_count).filter(|step| !stored.contains(step)) {
            // Odd steps are retried, so that a failure is followed both by more writes and by an exit.
            workload.apply_step(step).or_else(|error| {
                if step % 2 == 1 {
                    workload.apply_step(step)
                } else {
                    Err(error)
                }
            })?;
            println!("\nsaved {step}");
        }
        Ok(())
    }
    let Ok(argument) = env::var(WORKLOAD_VARIABLE) else {
        return;
    };
    let [kind, step_count, directory] = argument.splitn(3, ' ').collect::<Vec<_>>()[..] else {
        panic!("invalid argument {argument}")
    };
    let run = match kind {
        "history" => run_steps::<HistoryWorkload>,
        "exclusive" => run_steps::<ExclusiveWorkload>,
        _ => run_steps::<BlockWorkload>,
    };
    if let Err(error) = run(directory.as_ref(), step_count.parse().unwrap()) {
        assert!(!error.is_damage(), "{error}");
        println!("\nfailed {error}");
    }
}

struct Machine {
    kind: &'static str,
    disk: Disk,
    /// The steps that any process has found or saved.
    promised: BTreeSet<usize>,
    _directory: TempDir,
}

impl Machine {
    fn new(kind: &'static str) -> Self {
        // The disk is simulated, so a memory file system only makes the test faster.
        let directory = tempdir_in("/dev/shm").or_else(|_| tempdir()).unwrap();
        Self {
            kind,
            disk: Disk::create(directory.path()).unwrap(),
            promised: BTreeSet::new(),
            _directory: directory,
        }
    }

    /// Runs one process up to `step_count`, and returns how it ended and what it printed.
    fn run(&mut self, step_count: usize) -> (ExitStatus, String) {
        let mut command = Command::new(env::current_exe().unwrap());
        let argument = format!(
            "{} {step_count} {}",
            self.kind,
            self.disk.get_path().join("home/store").display()
        );
        command
            .args(["--exact", "run_workload", "--ignored", "--nocapture"])
            .env(WORKLOAD_VARIABLE, argument);
        self.disk.attach(&mut command).unwrap();
        let output = command.output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        self.promised
            .extend(list_printed(&text, "found ").chain(list_printed(&text, "saved ")));
        (output.status, text)
    }

    /// Runs one process with no fault, and returns an error unless it finds every promised step and completes.
    fn recover(&mut self, step_count: usize) -> Result<(), String> {
        self.disk.clear_fault().unwrap();
        let promised = self.promised.clone();
        let (status, text) = self.run(step_count);
        let found = list_printed(&text, "found ").collect();
        match promised.difference(&found).next() {
            _ if !status.success() || text.contains("\nfailed ") => Err(text),
            Some(step) => Err(format!("step {step} is lost")),
            None => Ok(()),
        }
    }
}

fn list_printed<'a>(text: &'a str, prefix: &'a str) -> impl Iterator<Item = usize> {
    text.lines()
        .filter_map(move |line| line.strip_prefix(prefix)?.parse().ok())
}

/// Injects `fault` at one call. Power is lost either at once or after one more process has built on the result.
fn check_fault(
    kind: &'static str,
    fault: Fault,
    call_index: u64,
    is_loss_immediate: bool,
) -> Result<(), String> {
    let mut machine = Machine::new(kind);
    machine.disk.set_fault(fault, call_index).unwrap();
    let (status, text) = machine.run(FAULTY_STEP_COUNT);
    if !status.success() && (fault != Fault::Kill || status.code().is_some()) {
        return Err(text);
    }
    if is_loss_immediate {
        machine
            .disk
            .lose_power(PowerLoss::Tear { seed: call_index })
            .unwrap();
    }
    machine.recover(STEP_COUNT.min(machine.promised.len() + 2))?;
    machine.disk.lose_power(PowerLoss::DiscardAll).unwrap();
    machine.recover(0)
}

fn check_each_call(kind: &'static str, fault: Fault, is_loss_immediate: bool) {
    let mut machine = Machine::new(kind);
    machine.recover(FAULTY_STEP_COUNT).unwrap();
    let call_count = machine.disk.get_call_count().unwrap();
    assert!(call_count > 100, "only {call_count} calls were intercepted");
    println!("{call_count} calls");
    let is_exhaustive = env::var_os("GANNET_TEST_EVERY_CALL").is_some();
    let failures: Vec<_> = (0..call_count)
        .filter(|index| {
            is_exhaustive
                || *index < LEADING_CALL_COUNT
                || call_count - index <= TRAILING_CALL_COUNT
        })
        .filter_map(|index| {
            Some((
                index,
                check_fault(kind, fault, index, is_loss_immediate).err()?,
            ))
        })
        .collect();
    assert!(
        failures.is_empty(),
        "{} of {call_count} calls fail: {failures:#?}",
        failures.len()
    );
}

#[test]
fn history_survives_an_error_at_each_call() {
    check_each_call("history", Fault::Error, false);
}

#[test]
fn history_survives_persistent_errors_from_each_call() {
    check_each_call("history", Fault::PersistentError, false);
}

#[test]
fn history_survives_a_full_disk_at_each_call() {
    check_each_call("history", Fault::Full, false);
}

#[test]
fn history_survives_a_kill_at_each_call() {
    check_each_call("history", Fault::Kill, false);
}

#[test]
fn history_survives_power_loss_at_each_call() {
    check_each_call("history", Fault::Kill, true);
}

#[test]
fn exclusive_history_survives_an_error_at_each_call() {
    check_each_call("exclusive", Fault::Error, false);
}

#[test]
fn exclusive_history_survives_persistent_errors_from_each_call() {
    check_each_call("exclusive", Fault::PersistentError, false);
}

#[test]
fn exclusive_history_survives_a_full_disk_at_each_call() {
    check_each_call("exclusive", Fault::Full, false);
}

#[test]
fn exclusive_history_survives_a_kill_at_each_call() {
    check_each_call("exclusive", Fault::Kill, false);
}

#[test]
fn exclusive_history_survives_power_loss_at_each_call() {
    check_each_call("exclusive", Fault::Kill, true);
}

#[test]
fn blocks_survive_an_error_at_each_call() {
    check_each_call("blocks", Fault::Error, false);
}

#[test]
fn blocks_survive_persistent_errors_from_each_call() {
    check_each_call("blocks", Fault::PersistentError, false);
}

#[test]
fn blocks_survive_a_full_disk_at_each_call() {
    check_each_call("blocks", Fault::Full, false);
}

#[test]
fn blocks_survive_a_kill_at_each_call() {
    check_each_call("blocks", Fault::Kill, false);
}

#[test]
fn blocks_survive_power_loss_at_each_call() {
    check_each_call("blocks", Fault::Kill, true);
}

#[test]
fn acknowledging_without_an_fsync_is_caught() {
    for kind in ["history", "blocks"] {
        let mut machine = Machine::new(kind);
        machine.recover(3).unwrap();
        machine.disk.set_fault(Fault::IgnoreSync, 0).unwrap();
        machine.run(4);
        machine.disk.lose_power(PowerLoss::DiscardAll).unwrap();
        assert_eq!(machine.recover(0), Err("step 3 is lost".into()), "{kind}");
    }
}
