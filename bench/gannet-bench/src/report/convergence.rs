//! The comparison of the devices' final histories.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use super::{Item, Timeline};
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

/// Describes each working directory that lacks a saved item, has another file, or could not be synced.
///
/// A repository with a member that was not verified is left out, since content may have been lost with that member's host.
pub fn check_directories(
    plan: &Plan,
    states: &[FinalState],
    timelines: &[Timeline],
) -> Vec<String> {
    let verified_devices: BTreeSet<usize> = states.iter().map(|state| state.device_index).collect();
    let saves = timelines.iter().flat_map(|timeline| &timeline.saves);
    let saved_items: BTreeSet<Item> = saves.map(|save| save.item).collect();
    let mut descriptions = Vec::new();
    for state in states {
        let FinalState {
            device_index,
            repository_index,
            ..
        } = *state;
        let repository = &plan.repositories[repository_index];
        let is_verified = |index| verified_devices.contains(&index);
        if repository.is_for_documents && !plan.list_members(repository_index).all(is_verified) {
            continue;
        }
        let mut add_problem = |problem| {
            descriptions.push(format!(
                "device {device_index} in repository {repository_index} {problem}"
            ))
        };
        if let Some(error) = &state.sync_error {
            add_problem(format!("cannot sync its working directory: {error}"));
        }
        let Some(directory) = &state.directory else {
            continue;
        };
        for (index, &version) in repository.documents.clone().zip(&directory.versions) {
            let first_later = Item::Version(index, version.map_or(0, |version| version + 1));
            if version.is_none()
                || saved_items
                    .range(first_later..Item::Version(index + 1, 0))
                    .next()
                    .is_some()
            {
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
            let is_expected = plan.devices[device_index].is_selecting_media
                || plan.media[index].author_index == device_index;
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
    descriptions
}

/// Describes each repository whose members ended with different histories.
pub fn compare_histories(states: &[FinalState]) -> Vec<String> {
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
            descriptions.push(format!(
                "the {} members of repository {repository_index} have {} different sets of operations and {} different exports",
                states.len(),
                digests.len(),
                exports.len(),
            ));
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

    #[test]
    fn directories_must_have_every_saved_item_unless_a_member_was_lost() {
        let text =
            "device_skew = 0\n[[group]]\ndevice_count = 2\ndocument_count = 1\nmedia_count = 1";
        let plan = Plan::new(crate::workload::Workload::parse(text, &[]).unwrap());
        let create_save = |item| crate::report::Save {
            item,
            window_index: 0,
            held_s: None,
        };
        let timelines = [Timeline {
            saves: [Item::Version(0, 2), Item::Media(0)]
                .map(create_save)
                .into(),
            ..Timeline::default()
        }];
        let create_state = |device_index, version, media_indexes: &[usize]| FinalState {
            device_index,
            repository_index: plan.documents[0].repository_index,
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
        let count_problems = |state| {
            check_directories(&plan, &[create_state(0, Some(2), &[0]), state], &timelines).len()
        };
        assert_eq!(count_problems(create_state(1, Some(2), &[0])), 0);
        assert_eq!(count_problems(create_state(1, Some(1), &[0])), 1);
        assert_eq!(count_problems(create_state(1, None, &[])), 2);
        assert!(check_directories(&plan, &[create_state(1, None, &[])], &timelines).is_empty());
    }
}
