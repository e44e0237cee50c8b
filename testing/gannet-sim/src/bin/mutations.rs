//! Shows that the checkers can fail: puts one deliberate fault at a time into a copy of the production
//! code, and requires a checker to catch it.

use std::{
    collections::BTreeSet,
    fs,
    path::Path,
    process::{Command, ExitCode},
};

use clap::Parser;

/// Checks that each deliberate fault in the production code is caught.
#[derive(Parser)]
struct Arguments {
    /// Runs only the faults whose name contains one of these texts.
    #[arg(default_value = "")]
    filters: Vec<String>,
}

struct Mutation {
    name: &'static str,
    /// Relative to `crates/`.
    path: &'static str,
    original: &'static str,
    replacement: &'static str,
    /// The `cargo` arguments of the checker, and the text that it prints when it fails.
    checker: (&'static str, &'static str),
}

const SOURCE_DIRECTORIES: [&str; 3] = ["crates", "testing", "bench"];
const SIMULATION: (&str, &str) = (
    "run -q -p gannet-sim --bin gannet-sim -- --count 20000",
    "violation at seed",
);
const DISK_FAULTS: (&str, &str) = (
    "test -q -p gannet-store --test disk_faults survive",
    "calls fail",
);
const ADMISSION: &str = "gannet-core/src/admission.rs";
const RESPONDER: &str = "gannet-sync/src/session/responder/exchange.rs";
const INITIATOR: &str = "gannet-sync/src/session/initiator/exchange.rs";

const fn simulate(
    name: &'static str,
    path: &'static str,
    original: &'static str,
    replacement: &'static str,
) -> Mutation {
    Mutation {
        name,
        path,
        original,
        replacement,
        checker: SIMULATION,
    }
}

/// A fault in custody, which the check that prints `failure_text` must catch.
const fn simulate_custody(
    name: &'static str,
    path: &'static str,
    [original, replacement]: [&'static str; 2],
    failure_text: &'static str,
) -> Mutation {
    Mutation {
        checker: (
            "run -q -p gannet-sim --bin gannet-sim -- --custody --count 20000",
            failure_text,
        ),
        ..simulate(name, path, original, replacement)
    }
}

/// A fault in releases, which the check that prints `failure_text` must catch.
const fn simulate_theft(
    name: &'static str,
    path: &'static str,
    [original, replacement]: [&'static str; 2],
    failure_text: &'static str,
) -> Mutation {
    Mutation {
        checker: (
            "run -q -p gannet-sim --bin gannet-sim -- --theft --count 10000",
            failure_text,
        ),
        ..simulate(name, path, original, replacement)
    }
}

const RELEASE: &str = "gannet-core/src/release/mod.rs";
const COVERAGE: &str = "gannet-core/src/release/coverage.rs";
const REPLACEMENT: &str = "gannet-model/src/release/replacement.rs";
const ERASED_WITHOUT_APPROVAL: &str = "without an approval";
const PURGED_CONTENT_KEPT: &str = "keeps the purged root";
const LIVE_VERSION_LOST: &str = "does not reach a new member";
/// A fault in a working directory's decisions, which the check that prints `failure_text` must catch.
const fn simulate_directories(
    name: &'static str,
    path: &'static str,
    [original, replacement]: [&'static str; 2],
    failure_text: &'static str,
) -> Mutation {
    Mutation {
        checker: (
            "run -q -p gannet-sim --bin gannet-sim -- --directories --count 2000",
            failure_text,
        ),
        ..simulate(name, path, original, replacement)
    }
}

/// A fault in a working directory that the seeds reach too rarely, and that the scenarios of the bug `$bug` must catch.
macro_rules! run_scenarios {
    ($bug:literal, $name:literal, $path:literal, [$original:literal, $replacement:literal $(,)?] $(,)?) => {
        Mutation {
            checker: (
                concat!("test -q -p gannet-sim --test scenarios ", $bug),
                "test result: FAILED",
            ),
            ..simulate($name, $path, $original, $replacement)
        }
    };
}

const NAMING: &str = "gannet-workdir-rules/src/naming.rs";
const ORIGIN: &str = "gannet-workdir-rules/src/origin/mod.rs";
const REWRITES: &str = "gannet-workdir-rules/src/rewrites.rs";
const STAGER: &str = "gannet-workdir/src/checkout/stager.rs";
/// For a fault that can break several promises.
const VIOLATION: &str = "violation at seed";
const RECORD_LOST: &str = "no current file of node";
const KEY_REUSED: &str = "to another row of the open database";
const CUSTODY: &str = "gannet-model/src/custody.rs";
const LAST_COPY_LOST: &str = "no device can supply";
const FALSELY_HELD: &str = "a new member cannot fetch";

const MUTATIONS: &[Mutation] = &[
    run_scenarios!(
        "sim13-1",
        "scenarios: settle a conflict copy before the cursor",
        "gannet-workdir/src/state.rs",
        [
            ".filter(|_| !has_cursor)",
            ".filter(|_| has_cursor && false)",
        ],
    ),
    run_scenarios!(
        "sim14-2",
        "scenarios: settle a removed conflict copy before the cursor",
        "gannet-workdir/src/state.rs",
        ["map_or(path.contains(CONFLICT_MARKER),", "map_or(false,"],
    ),
    run_scenarios!(
        "sim14-1",
        "scenarios: drop a record before its deletion is durable",
        "gannet-workdir/src/commit/missing_files.rs",
        [
            "false => self.sync_paths(paths)",
            "false => SyncFailures::new()",
        ],
    ),
    run_scenarios!(
        "sim14-3",
        "scenarios: remove a file that was moved over an equal one",
        "gannet-workdir/src/destination.rs",
        [
            "files.contains(&(stat.inode, record.stat.size))",
            "files.is_empty()",
        ],
    ),
    run_scenarios!(
        "sim14-4",
        "scenarios: commit half of a set's deletion",
        "gannet-workdir/src/file_sets/commit.rs",
        [
            "reasons.contains_key(path)",
            "reasons.is_empty() && path.is_empty()",
        ],
    ),
    run_scenarios!(
        "sim14-5",
        "scenarios: recover no commit that equals a conflict copy",
        "gannet-workdir/src/commit_recovery.rs",
        ["|_| true", "|_| false"],
    ),
    run_scenarios!(
        "sim13-7",
        "scenarios: drop a base by an access time of NTFS",
        "gannet-workdir/src/saves.rs",
        ["!self.get_semantics().may_hide_reads", "true"],
    ),
    run_scenarios!(
        "sim14-6",
        "scenarios: checkpoint before a Mac has the name of the log",
        "gannet-workdir/src/database/install.rs",
        ["&& !self.workdir.get_semantics().defers_cache_flush", ""],
    ),
    run_scenarios!(
        "sim15-1",
        "scenarios: complete the update of a saved set",
        "gannet-workdir/src/install/recovery.rs",
        ["has_effect = outcomes.iter().all(Option::is_some)", ""],
    ),
    run_scenarios!(
        "sim14-8",
        "scenarios: give a base to a set with an untracked part",
        "gannet-workdir/src/file_sets/commit.rs",
        ["older_versions = Some(Vec::new());", ""],
    ),
    run_scenarios!(
        "sim14-9",
        "scenarios: leave a saved file marked as unread",
        "gannet-workdir/src/commit/transaction.rs",
        ["workdir.mark_read(path)", "path"],
    ),
    run_scenarios!(
        "sim13-2",
        "scenarios: suspend one part of a set",
        "gannet-workdir/src/durability.rs",
        ["failures.extend(Vec::from_iter(parts));", "drop(parts);"],
    ),
    run_scenarios!(
        "sim13-3",
        "scenarios: commit a part against its old base",
        "gannet-workdir/src/file_sets/commit.rs",
        ["=> record.base.versions = vec![newest],", "=> {}"],
    ),
    run_scenarios!(
        "sim13-6",
        "scenarios: commit the parts of a mixed set against two bases",
        "gannet-workdir/src/file_sets/commit.rs",
        [
            "if record.base.versions.contains(&newest) =>",
            "if false =>",
        ],
    ),
    run_scenarios!(
        "files-25",
        "scenarios: leave a main part in place while the others change",
        "gannet-workdir/src/install/groups.rs",
        ["&& is_main_part(&step.path)", "&& false"],
    ),
    simulate_directories(
        "directories: trace keys through the history of another path",
        "gannet-workdir/src/file_use.rs",
        ["|| record.base.source_path != entry.base.source_path", ""],
        VIOLATION,
    ),
    run_scenarios!(
        "sim13-5",
        "scenarios: leave the truncation of a database unflushed",
        "gannet-workdir/src/database/install.rs",
        ["self.file.sync_read_only()", "Ok(())"],
    ),
    simulate_directories(
        "directories: record a file without flushing it",
        "gannet-workdir/src/durability.rs",
        ["|file| flush.sync_read_only_file(&**file)", "|_| Ok(())"],
        VIOLATION,
    ),
    simulate_directories(
        "directories: record a name without flushing its directory",
        "gannet-workdir/src/durability.rs",
        ["flush.sync_directory(directory.as_handle())\n", "Ok(())\n"],
        VIOLATION,
    ),
    simulate_directories(
        "directories: write an operation before the journal is durable",
        "gannet-workdir/src/commit/transaction.rs",
        ["workdir.state.sync_with(&flush)?;", ""],
        VIOLATION,
    ),
    simulate_directories(
        "directories: trust metadata from the current clock tick",
        "gannet-platform/src/stat.rs",
        [
            "self.mtime_ns >= clock_ns && self.ctime_ns >= clock_ns",
            "clock_ns == 1",
        ],
        VIOLATION,
    ),
    simulate_directories(
        "directories: leave shared flushes in a Mac's drive cache",
        "gannet-platform/src/flush/mod.rs",
        [
            "Some(_) if self.directory.get_semantics().defers_cache_flush",
            "Some(_) if false",
        ],
        VIOLATION,
    ),
    simulate_directories(
        "directories: rename a staged file without flushing it",
        STAGER,
        [
            "FlushTarget::Slot(slot, file) => {",
            "FlushTarget::Slot(..) if true => Ok(()), FlushTarget::Slot(slot, file) => {",
        ],
        VIOLATION,
    ),
    simulate_directories(
        "directories: rename before the journal is durable",
        STAGER,
        ["Ok(workdir.state.sync_with(&flush)?)", "Ok(())"],
        VIOLATION,
    ),
    simulate_directories(
        "directories: write records before the renames are durable",
        "gannet-workdir/src/destination.rs",
        [
            "flush.sync_directory(directory?.as_handle())",
            "directory.map(drop)",
        ],
        VIOLATION,
    ),
    run_scenarios!(
        "sim-race",
        "scenarios: discard a displaced file without checking it",
        "gannet-workdir/src/install.rs",
        [
            "check_displaced_file(&self.staging.open_file(slot)?.0, old)",
            "Ok(_ = old)",
        ],
    ),
    simulate_directories(
        "directories: treat a stale save as an ordinary edit",
        ORIGIN,
        ["if is_older {", "if false {"],
        RECORD_LOST,
    ),
    simulate_directories(
        "directories: keep only the last earlier base",
        "gannet-workdir-rules/src/earlier_bases.rs",
        ["self.bases.push(base);", "self.bases = vec![base];"],
        RECORD_LOST,
    ),
    simulate_directories(
        "directories: update an open database through a resolution",
        "gannet-workdir-rules/src/graph.rs",
        ["let mut versions = update;", "let mut versions = base;"],
        KEY_REUSED,
    ),
    simulate_directories(
        "directories: write a replaced database into an open one",
        "gannet-workdir-rules/src/keys.rs",
        [
            "is_page_changed).unwrap_or(true)",
            "is_page_changed).is_none()",
        ],
        KEY_REUSED,
    ),
    simulate_directories(
        "directories: give the plain name to the highest version",
        NAMING,
        [
            "    if candidates.len() > 1 {",
            "candidates = vec![live.len() - 1]; if false {",
        ],
        RECORD_LOST,
    ),
    // Most seeds make a needless conflict first.
    Mutation {
        name: "directories: supersede no version",
        path: "gannet-model/src/change.rs",
        original: "supersedes.extend(base.versions);",
        replacement: "supersedes.extend(base.versions.into_iter().take(0));",
        checker: (
            "run -q -p gannet-sim --bin gannet-sim -- --directories --count 100 --keep-going",
            "live versions, more than devices",
        ),
    },
    simulate_directories(
        "directories: give the plain name to a version other than the base",
        NAMING,
        [
            "    if candidates.len() > 1 {",
            "if live.len() == 2 { candidates = vec![1 - candidates[0]]; } if candidates.len() > 1 {",
        ],
        "differs from its tree",
    ),
    simulate_directories(
        "directories: treat every update as unread",
        ORIGIN,
        [" && evidence.is_update_unread()", ""],
        "made a conflict",
    ),
    simulate_directories(
        "directories: delete a conflict copy without rewriting the plain file",
        REWRITES,
        ["paths.insert(base.source_path.clone());", ""],
        "which no user deleted",
    ),
    simulate_directories(
        "directories: copy only the parts of a set that differ",
        "gannet-local/src/tree/file_sets.rs",
        [
            "|other| copied_operations.contains(&other.operation)",
            "|other| !other.has_same_content(&named)",
        ],
        "parts of different saves",
    ),
    simulate_theft(
        "theft: accept any admin's countersignature",
        RELEASE,
        ["keys.is_disjoint(&other)", "keys != other"],
        ERASED_WITHOUT_APPROVAL,
    ),
    simulate_theft(
        "theft: keep the releases of a removed admin",
        RELEASE,
        ["is_approved || has_active_author", "true"],
        LIVE_VERSION_LOST,
    ),
    simulate_theft(
        "theft: keep a release whose superseding operation is excluded",
        RELEASE,
        ["is_superseded && is_active", "is_active"],
        LIVE_VERSION_LOST,
    ),
    simulate_theft(
        "theft: erase a root that a concurrent operation names",
        COVERAGE,
        ["coverage.keep_root(root)", "_ = root"],
        LIVE_VERSION_LOST,
    ),
    simulate_theft(
        "theft: trust a relay's copy of a released root",
        CUSTODY,
        ["!self.coverage.covers_root(root)", "true"],
        LAST_COPY_LOST,
    ),
    simulate_theft(
        "theft: erase a delta on a relay whatever its base",
        COVERAGE,
        [
            "base.filter(|base| base.is_approved)",
            "(!chain.bases.is_empty()).then_some(ReleasedRoot { is_approved: true, is_purged: true })",
        ],
        ERASED_WITHOUT_APPROVAL,
    ),
    simulate_theft(
        "theft: keep a delta on a relay until its author replaces it",
        COVERAGE,
        ["base.filter(|base| base.is_approved)", "None"],
        PURGED_CONTENT_KEPT,
    ),
    simulate_theft(
        "theft: erase a delta on a device without verifying its copy",
        REPLACEMENT,
        ["self.find_readable(&copies)?.is_some()", "true"],
        ERASED_WITHOUT_APPROVAL,
    ),
    simulate_theft(
        "theft: replace no excluded delta",
        REPLACEMENT,
        [
            "is_purged && copies.is_empty()",
            "version.is_excluded || is_purged && copies.is_empty()",
        ],
        PURGED_CONTENT_KEPT,
    ),
    // About one seed in 10,000 reaches this fault.
    Mutation {
        name: "theft: leave a revived version without its copy",
        path: REPLACEMENT,
        original: "version.is_revived(self.coverage)",
        replacement: "false",
        checker: (
            "run -q -p gannet-sim --bin gannet-sim -- --theft --seed 2272008058 --count 20000",
            LIVE_VERSION_LOST,
        ),
    },
    simulate_theft(
        "theft: keep no root for the references of a removed author",
        COVERAGE,
        [
            "None => kept_roots.push(*root),",
            "None => kept_roots.extend(matches!(state.get_membership().get_member_state(author), crate::MemberState::Member { .. }).then_some(*root)),",
        ],
        LIVE_VERSION_LOST,
    ),
    simulate_custody(
        "custody: release the author on a relay's acknowledgement",
        CUSTODY,
        ["trust.relay || !self.is_custodian", "true"],
        LAST_COPY_LOST,
    ),
    simulate_custody(
        "custody: release on a device's acknowledgement",
        CUSTODY,
        ["&& trust.device", ""],
        LAST_COPY_LOST,
    ),
    simulate_custody(
        "custody: inherit nothing from a removed author",
        CUSTODY,
        ["|| !is_member(author)", ""],
        LAST_COPY_LOST,
    ),
    simulate_custody(
        "custody: compact a database",
        CUSTODY,
        ["Err(CustodyError::NotRebuildable)", "Ok(())"],
        LAST_COPY_LOST,
    ),
    simulate_custody(
        "custody: overwrite the last copy of a live version",
        CUSTODY,
        ["Err(CustodyError::Live)", "Ok(())"],
        LAST_COPY_LOST,
    ),
    simulate_custody(
        "custody: compute held from local content",
        CUSTODY,
        ["Some(UnheldWork::Unavailable)", "None"],
        FALSELY_HELD,
    ),
    simulate_custody(
        "custody: keep acknowledgements after a rollback",
        "gannet-sync/src/blocks/job.rs",
        ["storage.contains_cursor(&cursor)?", "true"],
        FALSELY_HELD,
    ),
    simulate_custody(
        "custody: report work as sent during a change of classes",
        "gannet-sync/src/blocks/offers/mod.rs",
        ["&& !self.is_reclassifying\n", ""],
        "reports its work as transferred",
    ),
    simulate_custody(
        "custody: take a preview for its file",
        "gannet-sync/src/blocks/link/receiving.rs",
        [
            "if offer_result == OfferResult::Previewed {",
            "if offer_result == OfferResult::Previewed { shared.scheduler.writer.add_update(TransferUpdate::Acknowledge { remote: self.peer, repository, roots: roots.clone(), is_held: true });",
        ],
        FALSELY_HELD,
    ),
    Mutation {
        name: "skip a block hash",
        path: "gannet-core/src/block.rs",
        original: "if block.id != *expected {",
        replacement: "let block = Self { id: *expected, ..block }; if false {",
        checker: (
            "test -q -p gannet-sync --test blocks",
            "test result: FAILED",
        ),
    },
    Mutation {
        name: "blame the last source of a mixed block",
        path: "gannet-sync/src/blocks/scheduler/assembly.rs",
        original: "partial.source.take_if(|source| *source != peer);",
        replacement: "",
        checker: (
            "test -q -p gannet-sync --test blocks",
            "test result: FAILED",
        ),
    },
    simulate(
        "skip the signature check",
        "gannet-core/src/verification.rs",
        "match create_batch_item(&self, author).verify_single() {",
        "match Ok::<(), ()>(()) {",
    ),
    simulate(
        "skip the batch signature check",
        "gannet-core/src/verification.rs",
        "verifier.verify(crate::create_rng()).is_ok()",
        "true",
    ),
    simulate(
        "skip the predecessor check",
        ADMISSION,
        "let (point, depth) = require(dependency)?;",
        "let Ok((point, depth)) = require(dependency) else { continue };",
    ),
    simulate(
        "store held operations again",
        ADMISSION,
        "hashed.drop_leading(held_count);",
        "",
    ),
    simulate(
        "drop the cursor digest",
        "gannet-sync/src/session/responder/mod.rs",
        "if !state.has_cursor(history, &cursor)? {",
        "if cursor.position > state.get_position() {",
    ),
    simulate(
        "drop the tip check",
        RESPONDER,
        "if !holds_stated_tips || ",
        "if ",
    ),
    simulate(
        "drop the check of presumptions",
        RESPONDER,
        " || !is_presumption_confirmed",
        "",
    ),
    simulate(
        "drop the snapshot limit on presumption",
        RESPONDER,
        "self.sender.extend(state);",
        "for tip in &self.stated_tips { for (branch, _) in state.iter_log_branches(&tip.log) { self.sender.get_coverage_mut().insert(&state, Point { branch, sequence: tip.sequence }); } } self.sender.extend(state);",
    ),
    simulate(
        "take the cursor before the push",
        RESPONDER,
        "self.sender.extend(state);",
        "",
    ),
    simulate(
        "acknowledge a push that is not durable",
        RESPONDER,
        "Message::End if is_pushing => self.has_ended = true,",
        "Message::End if is_pushing => { self.has_ended = true; self.stated_tips.clear(); self.presumed.clear(); self.receiver = Receiver::new(self.get_repository(), None); }",
    ),
    simulate(
        "skip the digest check",
        INITIATOR,
        "if checksum.compute_digest() != digest {",
        "if false {",
    ),
    // None of the first 20,000 seeds reaches this fault.
    Mutation {
        name: "decode an acknowledgement after a rejected segment",
        path: INITIATOR,
        original: "Message::Ack { .. } if self.receiver.has_failed() =>",
        replacement: "Message::Ack { .. } if false =>",
        checker: (
            "test -q -p gannet-sim --test session ack_that_follows",
            "test result: FAILED",
        ),
    },
    simulate(
        "omit the cursor from a summary",
        "gannet-sync/src/session/summary.rs",
        "cursor.write(&mut input);",
        "",
    ),
    simulate(
        "count a concurrent commit as held",
        "gannet-sync/src/session/initiator/deliveries.rs",
        "if entry.position <= cursor.position {",
        "if false {",
    ),
    simulate(
        "accept a revoked grant as proof",
        "gannet-sync/src/session/access.rs",
        "&& state.get_grant(&GrantId(id.0)).is_none()",
        "",
    ),
    simulate(
        "lose a change notice",
        "gannet-sync/src/session/responder/mod.rs",
        "self.changed.insert(repository);",
        "if self.exchanges.is_empty() { self.changed.insert(repository); }",
    ),
    simulate(
        "rank grants by arrival order",
        "gannet-core/src/membership/mod.rs",
        "Reverse(grant.role), grant.depth, grant.id)",
        "Reverse(grant.role), grant.record_index as u64, grant.id)",
    ),
    Mutation {
        name: "acknowledge segments without an fsync",
        path: "gannet-store/src/history/log.rs",
        original: "self.preallocate_space()?;\n        gannet_platform::sync_data(self.file).with_path(\"sync\", self.path)?;",
        replacement: "self.preallocate_space()?;",
        checker: DISK_FAULTS,
    },
    Mutation {
        name: "trust a replayed group whose fsync failed",
        path: "gannet-store/src/history/replay.rs",
        original: "last_group.offset..end",
        replacement: "end..end",
        checker: DISK_FAULTS,
    },
    Mutation {
        name: "index blocks before their fsync",
        path: "gannet-store/src/blocks/writer.rs",
        original: "(gannet_platform::sync_data(&file.0).with_path(\"sync\", path))\n            .inspect_err(record_failure)?;",
        replacement: "",
        checker: DISK_FAULTS,
    },
];

fn main() -> std::io::Result<ExitCode> {
    let filters = Arguments::parse().filters;
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let copy = root.join("target/mutations");
    fs::create_dir_all(&copy)?;
    // An earlier run may have left a file that has moved since.
    for name in SOURCE_DIRECTORIES {
        let _ = fs::remove_dir_all(copy.join(name));
    }
    let status = Command::new("cp")
        .current_dir(&root)
        .args(["-R", "Cargo.toml", "Cargo.lock"])
        .args(SOURCE_DIRECTORIES)
        .arg(&copy)
        .status()?;
    assert!(status.success(), "copying the workspace failed");

    let mutations = Vec::from_iter(
        MUTATIONS
            .iter()
            .filter(|mutation| filters.iter().any(|filter| mutation.name.contains(filter))),
    );
    let run_checker = |arguments: &str| {
        let mut command = Command::new("cargo");
        command
            .current_dir(&copy)
            .args(arguments.split(' '))
            .output()
    };
    // A checker that fails by itself would seem to catch every fault.
    for arguments in BTreeSet::from_iter(mutations.iter().map(|mutation| mutation.checker.0)) {
        let output = run_checker(arguments)?;
        if !output.status.success() {
            let [stdout, stderr] =
                [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
            println!("`cargo {arguments}` fails with no planted fault:\n{stdout}{stderr}");
            return Ok(ExitCode::FAILURE);
        }
    }
    let mut missed_count = 0;
    for mutation in mutations {
        let path = copy.join("crates").join(mutation.path);
        let source = fs::read_to_string(&path)?;
        fs::write(
            &path,
            source.replacen(mutation.original, mutation.replacement, 1),
        )?;
        let (arguments, failure_text) = mutation.checker;
        let output = run_checker(arguments)?;
        fs::write(&path, source)?;
        let stdout = String::from_utf8_lossy(&output.stdout);
        match stdout.lines().find(|line| line.contains(failure_text)) {
            Some(line) => println!("caught  {}: {line:.150}", mutation.name),
            None => {
                missed_count += 1;
                println!("MISSED  {}", mutation.name);
                if !output.status.success() {
                    println!("{stdout}{}", String::from_utf8_lossy(&output.stderr));
                }
            }
        }
    }
    Ok(if missed_count == 0 {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

#[test]
fn each_mutation_matches_exactly_one_location() {
    for mutation in MUTATIONS {
        let source = fs::read_to_string(
            Path::new(env!("CARGO_MANIFEST_DIR"))
                .join("../../crates")
                .join(mutation.path),
        )
        .unwrap();
        assert_eq!(
            source.matches(mutation.original).count(),
            1,
            "{}",
            mutation.name
        );
    }
}
