//! The comparison of the devices' final histories.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use super::{Item, Progress, Record, Violation, Work, progress::list_items};
use crate::plan::Plan;

/// What one device holds of one repository at the end.
#[derive(Clone, Debug, serde::Deserialize, serde::Serialize)]
pub struct FinalState {
    /// Index of the device.
    pub device_index: usize,
    /// Index of the repository.
    pub repository_index: usize,
    /// The number of operations.
    pub operation_count: u64,
    /// The history digest and the checksum of all operation ids.
    pub digest: String,
    /// The hash of the exported history; on full devices only.
    pub export_hash: Option<String>,
    /// Its working directory, if it is a full device and that is a document repository.
    pub directory: Option<FinalDirectory>,
    /// The error of the last sync of its working directory.
    pub sync_error: Option<String>,
}

/// What a device shows of a document repository at the end. Its host has compared the content.
#[derive(Clone, Debug, Default, serde::Deserialize, serde::Serialize)]
pub struct FinalDirectory {
    /// The version of each document, or `None` if its file is absent.
    pub versions: Vec<Option<usize>>,
    /// The indexes of the media files.
    pub media_indexes: Vec<usize>,
    /// The files that nobody saved, such as conflict copies.
    pub other_paths: Vec<PathBuf>,
}

/// The result of comparing the final states with each other, and with what was saved.
#[derive(Default)]
pub struct Convergence {
    pub violations: Vec<Violation>,
    /// What resumed hosts had saved and lost hosts had had acknowledged, as far as it was looked for on a device.
    pub checked_work_count: usize,
    /// The rest of that, which no verified device must have.
    pub unchecked_work_count: usize,
}

/// What the working directories must show.
struct Expectation {
    /// All that verified devices saved, and what relays acknowledged of the others.
    items: BTreeSet<Item>,
    /// The document repositories with a member that was not verified. Content may be missing there.
    incomplete_repositories: BTreeSet<usize>,
    /// The documents whose newest version may have been lost, so that a device shows any earlier one.
    uncertain_documents: BTreeSet<usize>,
}

/// Compares the final states of `record`, which follows `plan`.
pub fn check_final_states(plan: &Plan, record: &Record) -> Convergence {
    let mut host_indexes = BTreeMap::new();
    for (host_index, site_indexes) in plan
        .assign_sites(record.host_count.max(1))
        .iter()
        .enumerate()
    {
        let devices = site_indexes
            .iter()
            .flat_map(|&index| plan.sites[index].devices.clone());
        host_indexes.extend(devices.map(|device_index| (device_index, host_index)));
    }
    let expectation = Expectation::new(plan, record, &host_indexes);
    let mut result = Convergence {
        violations: compare_histories(&record.final_states),
        ..Convergence::default()
    };
    (result.violations).extend(check_directories(plan, &record.final_states, &expectation));
    for violation in result
        .violations
        .iter_mut()
        .filter(|_| record.host_count > 1)
    {
        violation.host_index =
            (violation.device_index).and_then(|index| host_indexes.get(&index).copied());
    }

    let saved = record
        .resumed_hosts
        .iter()
        .map(|host| (host, &host.saved | &host.held));
    let held = record
        .lost_hosts
        .iter()
        .map(|host| (host, host.held.clone()));
    let shown = record
        .final_states
        .iter()
        .filter(|state| state.directory.is_some());
    let shown_repositories = BTreeSet::from_iter(shown.map(|state| state.repository_index));
    for (host, all_work) in saved.chain(held) {
        for work in all_work {
            let is_checked = match work {
                Work::Item(Item::Version(index, _)) => {
                    shown_repositories.contains(&plan.documents[index].repository_index)
                        && !expectation.uncertain_documents.contains(&index)
                }
                Work::Item(Item::Media(index)) => record.final_states.iter().any(|state| {
                    state.repository_index == plan.media[index].repository_index
                        && is_media_expected(plan, state.device_index, index)
                }),
                Work::Operations(repository_index, (log, sequence)) => {
                    let logs = record.final_logs.get(&repository_index);
                    let actual = logs.and_then(|logs| logs.get(&log));
                    if logs.is_some() && actual < Some(&sequence) {
                        result.violations.push(Violation::new(None, format!(
                            "log {:08x} of host {} in repository {repository_index} ends at {actual:?}, expected at least operation {sequence}",
                            log.swap_bytes(),
                            host.host_index,
                        )));
                    }
                    logs.is_some()
                }
            };
            result.checked_work_count += usize::from(is_checked);
            result.unchecked_work_count += usize::from(!is_checked);
        }
    }
    result
}

impl Expectation {
    fn new(plan: &Plan, record: &Record, host_indexes: &BTreeMap<usize, usize>) -> Self {
        let verified =
            BTreeSet::from_iter(record.final_states.iter().map(|state| state.device_index));
        let mut items = BTreeSet::new();
        for timeline in &record.timelines {
            let is_verified = verified.contains(&timeline.device_index);
            let saves = timeline
                .saves
                .iter()
                .filter(|save| is_verified || save.held_s.is_some());
            items.extend(saves.map(|save| save.item));
        }
        items.extend(
            record
                .resumed_hosts
                .iter()
                .flat_map(|host| list_items(&host.saved)),
        );
        items.extend(
            record
                .lost_hosts
                .iter()
                .flat_map(|host| list_items(&host.held)),
        );

        let unheld = record
            .lost_hosts
            .iter()
            .flat_map(Progress::list_unheld_items);
        let unheld_documents = BTreeSet::from_iter(unheld.filter_map(|item| match item {
            Item::Version(index, _) => Some(index),
            Item::Media(_) => None,
        }));
        let is_uncertain = |&index: &usize| {
            let editor_index = plan.documents[index].editor_index;
            let is_known =
                |host: &Progress| host_indexes.get(&editor_index) == Some(&host.host_index);
            let is_known =
                verified.contains(&editor_index) || record.lost_hosts.iter().any(is_known);
            !is_known || unheld_documents.contains(&index)
        };
        // The editors of a dataset share one file.
        let documents = 0..plan.documents.len();
        let uncertain = documents.clone().filter(is_uncertain);
        let uncertain_files =
            BTreeSet::from_iter(uncertain.map(|index| plan.get_creating_document(index)));
        let is_incomplete = |&index: &usize| {
            plan.repositories[index].is_for_documents
                && !plan
                    .list_members(index)
                    .all(|member| verified.contains(&member))
        };
        Self {
            items,
            incomplete_repositories: (0..plan.repositories.len()).filter(is_incomplete).collect(),
            uncertain_documents: documents
                .filter(|&index| uncertain_files.contains(&plan.get_creating_document(index)))
                .collect(),
        }
    }
}

fn is_media_expected(plan: &Plan, device_index: usize, media_index: usize) -> bool {
    plan.devices[device_index].is_selecting_media
        || plan.media[media_index].author_index == device_index
}

/// Describes each working directory that lacks an expected item, has another file, or could not be synced.
fn check_directories(
    plan: &Plan,
    states: &[FinalState],
    expectation: &Expectation,
) -> Vec<Violation> {
    let (saved_items, mut violations) = (&expectation.items, Vec::new());
    for state in states {
        let FinalState {
            device_index,
            repository_index,
            ..
        } = *state;
        let repository = &plan.repositories[repository_index];
        let mut add_problem = |problem| {
            let description =
                format!("device {device_index} in repository {repository_index} {problem}");
            violations.push(Violation::new(device_index, description));
        };
        let is_complete = !expectation
            .incomplete_repositories
            .contains(&repository_index);
        if let Some(error) = state.sync_error.as_ref().filter(|_| is_complete) {
            add_problem(format!("cannot sync its working directory: {error}"));
        }
        let Some(directory) = &state.directory else {
            continue;
        };
        for (index, &version) in repository.documents.clone().zip(&directory.versions) {
            let first_later = Item::Version(index, version.map_or(0, |version| version + 1));
            let mut later = saved_items.range(first_later..Item::Version(index + 1, 0));
            let is_outdated = (version.is_none() && is_complete) || later.next().is_some();
            if is_outdated && !expectation.uncertain_documents.contains(&index) {
                add_problem(format!(
                    "shows version {version:?} of document {index}, which is not the newest"
                ));
            }
        }
        for index in repository
            .media
            .clone()
            .filter(|&index| saved_items.contains(&Item::Media(index)))
        {
            let is_expected = is_media_expected(plan, device_index, index);
            if is_expected != directory.media_indexes.contains(&index) {
                let verb = if is_expected {
                    "lacks"
                } else {
                    "has the unselected"
                };
                add_problem(format!("{verb} {}", plan.get_media_name(index)));
            }
        }
        for path in &directory.other_paths {
            add_problem(format!("has {}, which nobody saved", path.display()));
        }
    }
    violations
}

/// Describes each repository whose members ended with different histories, and names one that differs from most.
fn compare_histories(states: &[FinalState]) -> Vec<Violation> {
    let mut repositories = BTreeMap::<usize, Vec<&FinalState>>::new();
    for state in states {
        repositories
            .entry(state.repository_index)
            .or_default()
            .push(state);
    }
    let mut descriptions = Vec::new();
    for (repository_index, states) in repositories {
        let digests: BTreeSet<_> = states.iter().map(|state| &state.digest).collect();
        let exports: BTreeSet<_> = states
            .iter()
            .filter_map(|state| state.export_hash.as_ref())
            .collect();
        if digests.len() > 1 || exports.len() > 1 {
            let count_equal = |state: &&&FinalState| {
                let key = (&state.digest, &state.export_hash);
                states
                    .iter()
                    .filter(|other| (&other.digest, &other.export_hash) == key)
                    .count()
            };
            let rarest = states.iter().min_by_key(count_equal);
            descriptions.push(Violation::new(rarest.map(|state| state.device_index), format!(
                "the {} members of repository {repository_index} have {} different sets of operations and {} different exports",
                states.len(),
                digests.len(),
                exports.len(),
            )));
        }
    }
    descriptions
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn different_digests_or_exports_are_reported() {
        let create_state = |digest: &str, export_hash: Option<&str>| FinalState {
            device_index: 0,
            repository_index: 0,
            operation_count: 1,
            digest: digest.to_owned(),
            export_hash: export_hash.map(str::to_owned),
            directory: None,
            sync_error: None,
        };
        let compare = |other| compare_histories(&[create_state("a", Some("x")), other]).len();
        assert_eq!(compare(create_state("a", None)), 0);
        assert_eq!(compare(create_state("b", None)), 1);
        assert_eq!(compare(create_state("a", Some("y"))), 1);
    }

    /// Returns the plan of two devices on two hosts, and the final state of a device.
    fn create_fixture() -> (Plan, impl Fn(usize, Option<usize>, &[usize]) -> FinalState) {
        let text =
            "device_skew = 0\n[[group]]\ndevice_count = 2\ndocument_count = 1\nmedia_count = 1";
        let plan = Plan::new(crate::workload::Workload::parse(text, &[]).unwrap());
        let repository_index = plan.documents[0].repository_index;
        let create_state = move |device_index, version, media_indexes: &[usize]| FinalState {
            device_index,
            repository_index,
            operation_count: 1,
            digest: String::new(),
            export_hash: None,
            directory: Some(FinalDirectory {
                versions: vec![version],
                media_indexes: media_indexes.into(),
                other_paths: Vec::new(),
            }),
            sync_error: None,
        };
        (plan, create_state)
    }

    #[test]
    fn directories_must_have_every_saved_item_unless_a_member_was_lost() {
        let (plan, create_state) = create_fixture();
        let create_save = |item| crate::report::Save {
            item,
            window_index: 0,
            held_s: None,
        };
        let count_problems = |final_states: &[FinalState]| {
            let timeline = crate::report::Timeline {
                saves: [Item::Version(0, 2), Item::Media(0)]
                    .map(create_save)
                    .into(),
                ..Default::default()
            };
            let record = Record {
                timelines: vec![timeline],
                final_states: final_states.into(),
                ..Record::default()
            };
            check_final_states(&plan, &record).violations.len()
        };
        let with_author = |state| count_problems(&[create_state(0, Some(2), &[0]), state]);
        assert_eq!(with_author(create_state(1, Some(2), &[0])), 0);
        assert_eq!(with_author(create_state(1, Some(1), &[0])), 1);
        assert_eq!(with_author(create_state(1, None, &[])), 2);
        assert_eq!(count_problems(&[create_state(1, None, &[])]), 0);
    }

    #[test]
    fn lost_host_must_leave_what_was_acknowledged_and_a_resumed_one_what_was_saved() {
        let (plan, create_state) = create_fixture();
        let work = [
            Work::Item(Item::Version(0, 2)),
            Work::Item(Item::Media(0)),
            Work::Operations(0, (7, 40)),
        ];
        let hosts = plan.assign_sites(2).into_iter();
        let host_index = { hosts }.position(|sites| sites == [0]).unwrap();
        let count_problems = |is_resumed, held: &[Work], version, media: &[usize], sequence| {
            let host = Progress {
                host_index,
                saved: work.into(),
                held: held.iter().copied().collect(),
                ..Progress::default()
            };
            let mut record = Record {
                host_count: 2,
                final_states: vec![create_state(1, Some(version), media)],
                final_logs: [(0, [(7, sequence)].into())].into(),
                ..Record::default()
            };
            if is_resumed {
                record.resumed_hosts.push(host);
                record.final_states.push(create_state(0, Some(2), &[0]));
            } else {
                record.lost_hosts.push(host);
            }
            check_final_states(&plan, &record).violations.len()
        };
        assert_eq!(count_problems(false, &work, 2, &[0], 40), 0);
        assert_eq!(count_problems(false, &work, 1, &[], 39), 3);
        assert_eq!(count_problems(false, &[], 1, &[], 39), 0);
        assert_eq!(count_problems(true, &[], 2, &[0], 41), 0);
        assert_eq!(count_problems(true, &[], 1, &[], 39), 3);
    }
}
