//! The verification phase: every device pushes, then syncs, and the histories are compared.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    time::Duration,
};

use anyhow::Result;
use rayon::prelude::*;

use super::{Run, checkouts, documents, media, member::Member};
use crate::{
    device::SyncRequest,
    history::Holdings,
    report::{FinalDirectory, FinalLogs, FinalState, Record},
    workload::FaultKind,
};

/// The timeout of each sync of this phase.
const SYNC_TIMEOUT: Duration = Duration::from_secs(300);
/// Only this many members of a repository list its logs, which would otherwise make up most of the records.
const LISTING_MEMBER_COUNT: usize = 32;
/// The most devices of one host whose logs its record has.
const MAX_LOG_COUNT: usize = 8;

/// Lets every device push and then sync, checks each, and returns their final states.
pub fn verify_members(run: &Run, members: &mut [&mut Member]) -> Result<Vec<FinalState>> {
    let required = list_required_operations(run, members)?;
    sync_members(run, members)?;
    documents::push_documents(members)?;
    if let Some(remote) = &run.options.remote {
        let elapsed_s = run.clock.read_seconds() - run.plan.workload.run_duration_s;
        eprintln!("verification: pushed after {elapsed_s:.0} s");
        // Hosts do not communicate, so they agree on a time by which all have pushed.
        let barrier_s = run.plan.workload.run_duration_s + remote.push_duration.as_secs_f64();
        let overrun_s = run.clock.read_seconds() - barrier_s;
        if overrun_s > 0.0 {
            eprintln!(
                "warning: the pushes ended {overrun_s:.0} s late, so histories may differ; raise --push-seconds"
            );
        }
        std::thread::sleep(run.clock.compute_time_until(barrier_s));
    }
    sync_members(run, members)?;
    run.relay.check_acknowledged(run)?;
    let states = members
        .par_iter_mut()
        .with_max_len(1)
        .map(|member| check_member(run, member, &required));
    Ok(states.collect::<Result<Vec<_>>>()?.concat())
}

/// Returns the ends of the logs in the repositories of `members`, against which the work of other hosts is checked.
pub fn list_final_logs(run: &Run, members: &[&mut Member]) -> Result<FinalLogs> {
    let mut logs = FinalLogs::new();
    for member in members.iter().filter(|_| run.has_other_hosts()) {
        let memberships = &run.plan.get_site(member.index).memberships;
        for (membership, state) in memberships.iter().zip(member.device.read_states(run)?) {
            let index = membership.repository_index;
            let mut listing = run.plan.list_members(index).take(LISTING_MEMBER_COUNT);
            if listing.any(|device_index| device_index == member.index) {
                logs.insert(index, run.get_ledger(index).list_live_tips(&state));
            }
        }
    }
    Ok(logs)
}

/// Returns the logs of the devices that `record` has a violation of, or whose working directories may be wrong.
pub fn read_suspect_logs(members: &[&mut Member], record: &Record) -> BTreeMap<usize, String> {
    let states = record.final_states.iter().filter(|state| {
        let mut directories = state.directory.iter();
        state.sync_error.is_some() || directories.any(|entry| !entry.other_paths.is_empty())
    });
    let violations = record.violations.iter();
    let indexes: BTreeSet<usize> = (violations.filter_map(|violation| violation.device_index))
        .chain(states.map(|state| state.device_index))
        .collect();
    let suspects = members
        .iter()
        .filter(|member| indexes.contains(&member.index));
    let logs = suspects.map(|member| (member.index, member.device.read_log()));
    logs.take(MAX_LOG_COUNT).collect()
}

/// Returns, for each repository, the operations that every connecting member must hold in the end.
fn list_required_operations(run: &Run, members: &mut [&mut Member]) -> Result<Vec<Holdings>> {
    let has_relay_lost_data = run
        .plan
        .workload
        .has_fault(&[FaultKind::RelayRollback, FaultKind::RelayWipe]);
    let mut required = vec![Holdings::default(); run.plan.repositories.len()];
    members
        .par_iter_mut()
        .try_for_each(|member| member.observe_holdings(run).map(drop))?;
    for member in members {
        for (membership, holdings) in run
            .plan
            .get_site(member.index)
            .memberships
            .iter()
            .zip(member.get_holdings())
        {
            required[membership.repository_index].insert_holdings(holdings);
        }
    }
    for (repository_index, ledger) in run.iter_ledgers() {
        let required = &mut required[repository_index];
        required.insert_holdings(&*run.relay.observe_before_sync(run, repository_index)?);
        required
            .insert_holdings(&ledger.list_committed(|author_index| run.is_running(author_index)));
        if !has_relay_lost_data {
            required.insert_holdings(&ledger.list_history());
        }
    }
    Ok(required)
}

/// Lets every device complete one sync with the relay. A failure is a violation.
fn sync_members(run: &Run, members: &mut [&mut Member]) -> Result<()> {
    members
        .par_iter_mut()
        .with_max_len(1)
        .try_for_each(|member| {
            let request = SyncRequest {
                timeout: SYNC_TIMEOUT,
                is_operations_only: true,
            };
            if let Some(error) = member.complete_sync(request)? {
                run.add_violation(
                    member.index,
                    format!(
                        "device {} failed to sync with no fault active: {error}",
                        member.index
                    ),
                );
            }
            Ok(())
        })
}

/// Checks a device against `required` and against its own disk.
fn check_member(run: &Run, member: &mut Member, required: &[Holdings]) -> Result<Vec<FinalState>> {
    let device_index = member.index;
    let sync_errors = member.device.sync_directories()?;
    if let Some(error) = member.device.verify_storage()? {
        run.add_violation(
            member.index,
            format!("device {device_index} fails `gannet verify`: {error}"),
        );
    }
    let memberships = &run.plan.get_site(device_index).memberships;
    for (membership, holdings) in memberships.iter().zip(member.observe_holdings(run)?) {
        let repository_index = membership.repository_index;
        let absent = required[repository_index].subtract(holdings);
        if !absent.is_empty() {
            run.add_violation(
                device_index,
                format!("device {device_index} lacks {absent} of repository {repository_index}"),
            );
        }
        if membership.is_checked_out && run.plan.devices[device_index].is_full {
            checkouts::check_checkout(run, device_index, repository_index, holdings)?;
        }
    }
    let states = memberships.iter().zip(member.device.read_states(run)?);
    states
        .map(|(membership, state)| {
            let totals = state.get_totals();
            Ok(FinalState {
                device_index,
                repository_index: membership.repository_index,
                operation_count: totals.operation_count,
                digest: blake3::hash(&[state.compute_history_digest(), totals.checksum.0].concat())
                    .to_string(),
                directory: describe_directory(run, member, membership.repository_index)?,
                sync_error: (sync_errors
                    .iter()
                    .find(|(id, _)| *id == state.get_repository()))
                .map(|(_, error)| error.clone()),
                export_hash: member.device.hash_export(&state.get_repository())?,
            })
        })
        .collect()
}

/// Returns what a full device shows of a document repository. Wrong content is a violation.
fn describe_directory(
    run: &Run,
    member: &Member,
    repository_index: usize,
) -> Result<Option<FinalDirectory>> {
    let (plan, repository) = (run.plan, &run.plan.repositories[repository_index]);
    if !plan.devices[member.index].is_full || !repository.is_for_documents {
        return Ok(None);
    }
    let directory = run
        .options
        .layout
        .get_document_directory(member.index, repository_index);
    let names = (repository
        .documents
        .clone()
        .map(|index| plan.get_document_name(index)))
    .chain(
        repository
            .media
            .clone()
            .map(|index| plan.get_media_name(index)),
    );
    let expected_paths: HashSet<_> = names.map(|name| directory.join(name)).collect();
    let mut other_paths = checkouts::list_working_files(&directory);
    other_paths.retain(|path| !expected_paths.contains(path));
    Ok(Some(FinalDirectory {
        versions: documents::list_final_versions(run, member.index, repository_index),
        media_indexes: media::list_checked_media(run, member.index, repository_index)?,
        other_paths,
    }))
}
