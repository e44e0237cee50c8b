//! The fleet, history outline and schedule that a workload and its seed determine.
//!
//! A plan holds indexes and sizes only. It needs no keys, no disk and no network.

mod documents;
mod history;
mod media;
mod schedule;
mod size;

use std::{ops, time::Duration};

use gannet_link::{LinkParameters, LinkProfile};
use rand::RngExt;

pub use documents::DocumentPlan;
pub use history::Batch;
pub use media::{MEDIA_DIRECTORY, MediaPlan};
pub use schedule::{PlannedFault, Window};
pub use size::PlanSize;

use crate::{
    random::{WeightedSampler, compute_zipf_weights, derive_stream, draw_range, shuffle_items},
    workload::{DeviceMode, FilePlacement, Workload, round_bandwidth},
};

/// Everything that is drawn before setup.
#[derive(Debug, PartialEq)]
pub struct Plan {
    /// The workload that the plan was drawn from.
    pub workload: Workload,
    /// The device indexes of each group.
    pub group_devices: Vec<ops::Range<usize>>,
    /// All devices, in group order.
    pub devices: Vec<DevicePlan>,
    /// All sites, in group order.
    pub sites: Vec<SitePlan>,
    /// The weighted repositories, followed by one for each group with files and each site with documents.
    pub repositories: Vec<RepositoryPlan>,
    /// All files, in group order.
    pub files: Vec<FilePlan>,
    /// All documents, in site order.
    pub documents: Vec<DocumentPlan>,
    /// All media files, in site order.
    pub media: Vec<MediaPlan>,
    /// The workload's faults with their targets, in file order.
    pub faults: Vec<PlannedFault>,
}

/// One device.
#[derive(Debug, PartialEq)]
pub struct DevicePlan {
    /// Index of its group.
    pub group_index: usize,
    /// Index of its site.
    pub site_index: usize,
    /// Whether it runs as a real process.
    pub is_full: bool,
    /// Activity weight; the mean of a group is 1.
    pub activity: f64,
    /// Operations that it commits before time 0 and after each window.
    pub offline_operation_count: usize,
    /// Whether it fetches the others' media.
    pub is_selecting_media: bool,
    /// Whether its flushes take its group's `flush_delay_ms`.
    pub has_slow_disk: bool,
}

/// Devices that share a link, a window schedule and a repository set.
#[derive(Debug, PartialEq)]
pub struct SitePlan {
    /// Index of its group.
    pub group_index: usize,
    /// Indexes of its devices.
    pub devices: ops::Range<usize>,
    /// Its weighted repositories, followed by its file repositories.
    pub memberships: Vec<SiteMembership>,
    /// Its online windows that start before the end of the run.
    pub windows: Vec<Window>,
}

/// A site's position in one repository at time 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SiteMembership {
    /// Index of the repository.
    pub repository_index: usize,
    /// Length of the prefix of the repository's history that the site holds.
    pub held_operation_count: u64,
    /// Whether it is a weighted repository that the site's full devices check out.
    pub is_checked_out: bool,
}

/// One repository.
#[derive(Debug, Default, PartialEq)]
pub struct RepositoryPlan {
    /// Indexes of its member sites, ascending.
    pub sites: Vec<usize>,
    /// Its history.
    pub batches: Vec<Batch>,
    /// The group whose files it holds, if it is a file repository.
    pub file_group_index: Option<usize>,
    /// Whether it is a site's document repository.
    pub is_for_documents: bool,
    /// The indexes of its documents.
    pub documents: ops::Range<usize>,
    /// The indexes of its media files.
    pub media: ops::Range<usize>,
}

/// One file.
#[derive(Debug, PartialEq)]
pub struct FilePlan {
    /// Index of its repository.
    pub repository_index: usize,
    /// Index of the device that commits it.
    pub author_index: usize,
    /// Its size.
    pub byte_count: u64,
    /// Who holds it at time 0.
    pub placement: FilePlacement,
}

impl Plan {
    /// Draws the plan of a validated `workload`.
    pub fn new(workload: Workload) -> Self {
        let repository_count = workload.scale_count(workload.repository_count) as usize;
        let sampler = WeightedSampler::new(compute_zipf_weights(
            repository_count,
            workload.repository_skew,
        ));
        let mut plan = Self {
            workload,
            group_devices: Vec::new(),
            devices: Vec::new(),
            sites: Vec::new(),
            repositories: Vec::new(),
            files: Vec::new(),
            documents: Vec::new(),
            media: Vec::new(),
            faults: Vec::new(),
        };
        plan.repositories
            .resize_with(repository_count, RepositoryPlan::default);
        for group_index in 0..plan.workload.groups.len() {
            plan.add_group(group_index, &sampler);
        }
        history::draw_history(&mut plan, &sampler);
        plan.select_checkouts();
        for group_index in 0..plan.workload.groups.len() {
            plan.add_files(group_index);
        }
        documents::draw_documents(&mut plan);
        plan.faults = schedule::draw_faults(&plan);
        plan
    }

    /// Returns the site of the device `device_index`.
    pub fn get_site(&self, device_index: usize) -> &SitePlan {
        &self.sites[self.devices[device_index].site_index]
    }

    /// Returns the parameters, the profile and the seed of the link of the site `site_index`.
    pub fn describe_link(&self, site_index: usize) -> (LinkParameters, LinkProfile, u64) {
        let group = &self.workload.groups[self.sites[site_index].group_index];
        let parameters = LinkParameters::for_site(
            Duration::from_secs_f64(group.rtt_ms / 1000.0),
            group.bandwidth_kbit_s.map(round_bandwidth),
            group.loss_fraction,
        );
        let profile = group
            .link_profile
            .parse()
            .expect("validation has checked the name");
        (
            parameters,
            profile,
            derive_stream(self.workload.seed, "link", &[site_index]).random(),
        )
    }

    /// Returns whether the device `device_index` belongs to a group that goes online.
    pub fn is_connecting(&self, device_index: usize) -> bool {
        self.workload.groups[self.devices[device_index].group_index].is_connecting()
    }

    /// Returns whether the device `device_index` runs `gannet daemon`.
    pub fn is_daemon(&self, device_index: usize) -> bool {
        let device = &self.devices[device_index];
        device.is_full && self.workload.groups[device.group_index].device_mode == DeviceMode::Daemon
    }

    /// Returns the device indexes of the members of a repository, ascending.
    pub fn list_members(&self, repository_index: usize) -> impl Iterator<Item = usize> + '_ {
        let sites = &self.repositories[repository_index].sites;
        sites
            .iter()
            .flat_map(|&site_index| self.sites[site_index].devices.clone())
    }

    /// Returns the index of the file repository whose files the device `device_index` requests.
    pub fn find_fetched_repository(&self, device_index: usize) -> Option<usize> {
        let group = &self.workload.groups[self.devices[device_index].group_index];
        let source = Some(self.workload.find_group(&group.fetch_group)?);
        self.repositories
            .iter()
            .rposition(|repository| repository.file_group_index == source)
    }

    /// Returns whether the device `device_index` holds the blocks of `file` at time 0.
    pub fn is_file_holder(&self, file: &FilePlan, device_index: usize) -> bool {
        let devices = &self.group_devices[self.devices[file.author_index].group_index];
        if !devices.contains(&device_index) {
            return false;
        }
        let distance = (device_index + devices.len() - file.author_index) % devices.len();
        match file.placement {
            FilePlacement::Author => distance == 0,
            FilePlacement::Relay => false,
            FilePlacement::AllPeers => true,
            FilePlacement::ThreePeers => distance < 3,
        }
    }

    /// Returns the index of each file that the device `device_index` uploads (`true`) or fetches.
    pub fn list_file_transfers(&self, device_index: usize) -> Vec<(usize, bool)> {
        let fetched_repository = self.find_fetched_repository(device_index);
        let select_transfer = |(index, file): (usize, &FilePlan)| match self
            .is_file_holder(file, device_index)
        {
            true => (file.placement == FilePlacement::Author).then_some((index, true)),
            false => (fetched_repository == Some(file.repository_index)).then_some((index, false)),
        };
        self.files
            .iter()
            .enumerate()
            .filter_map(select_transfer)
            .collect()
    }

    fn add_group(&mut self, group_index: usize, sampler: &WeightedSampler) {
        let workload = &self.workload;
        let group = &workload.groups[group_index];
        let device_count = workload.scale_count(group.device_count) as usize;
        let devices = self.devices.len()..self.devices.len() + device_count;
        let mut stream = derive_stream(workload.seed, "group", &[group_index]);
        let weights = compute_zipf_weights(device_count, workload.device_skew);
        let mean_weight = weights.iter().sum::<f64>() / device_count as f64;
        let weights = shuffle_items(&mut stream, weights);
        let full_ranks = shuffle_items(&mut stream, (0..device_count as u64).collect());
        let [selecting_flags, slow_disk_flags] =
            [group.media_fetch_fraction, group.flush_delay_fraction].map(|fraction| {
                let selected_count = (fraction * device_count as f64).round() as usize;
                let flags = (0..device_count).map(|rank| rank < selected_count);
                shuffle_items(&mut stream, flags.collect())
            });

        for first_device in devices.clone().step_by(group.site_size as usize) {
            let site_index = self.sites.len();
            let mut stream = derive_stream(workload.seed, "site", &[site_index]);
            let count = draw_range(&mut stream, group.repositories_per_device) as usize;
            let repository_indexes = sampler.draw_distinct_indexes(&mut stream, count);
            let site_devices =
                first_device..devices.end.min(first_device + group.site_size as usize);
            for offset in site_devices.clone().map(|index| index - devices.start) {
                let activity = weights[offset] / mean_weight;
                let operation_count = (group.offline_operation_count * activity).round() as usize;
                let is_full = full_ranks[offset] < group.full_device_count;
                self.devices.push(DevicePlan {
                    group_index,
                    site_index,
                    is_full,
                    is_selecting_media: is_full && selecting_flags[offset],
                    has_slow_disk: is_full && slow_disk_flags[offset] && group.flush_delay_ms > 0.0,
                    activity,
                    offline_operation_count: if repository_indexes.is_empty() {
                        0
                    } else {
                        operation_count
                    },
                });
            }
            self.sites.push(SitePlan {
                group_index,
                devices: site_devices,
                memberships: Vec::new(),
                windows: schedule::draw_windows(workload, group, site_index),
            });
            for repository_index in repository_indexes {
                add_member(
                    &mut self.sites,
                    &mut self.repositories,
                    site_index,
                    repository_index,
                );
            }
        }
        self.group_devices.push(devices);
    }

    /// Marks the repositories that each site checks out: the smallest first, up to its limit.
    fn select_checkouts(&mut self) {
        let count_files =
            |entry: &SiteMembership| self.repositories[entry.repository_index].count_operations();
        for site in &mut self.sites {
            let group = &self.workload.groups[site.group_index];
            let mut memberships = Vec::from_iter(&mut site.memberships);
            memberships.sort_by_key(|entry| count_files(entry));
            let mut file_count = 0;
            for entry in memberships {
                file_count += count_files(entry);
                entry.is_checked_out =
                    group.has_working_directories && file_count <= group.max_checkout_file_count;
            }
        }
    }

    fn add_files(&mut self, group_index: usize) {
        let group = &self.workload.groups[group_index];
        if group.file_count == 0 {
            return;
        }
        let repository_index = self.repositories.len();
        self.repositories.push(RepositoryPlan {
            file_group_index: Some(group_index),
            ..RepositoryPlan::default()
        });
        for site_index in 0..self.sites.len() {
            let site_group = &self.workload.groups[self.sites[site_index].group_index];
            if site_group.name == group.name || site_group.fetch_group == group.name {
                add_member(
                    &mut self.sites,
                    &mut self.repositories,
                    site_index,
                    repository_index,
                );
            }
        }
        let mut stream = derive_stream(self.workload.seed, "file sizes", &[group_index]);
        let authors = self.group_devices[group_index].clone().cycle();
        for author_index in authors.take(self.workload.scale_count(group.file_count) as usize) {
            self.files.push(FilePlan {
                repository_index,
                author_index,
                byte_count: draw_range(&mut stream, group.file_bytes),
                placement: group.file_placement,
            });
        }
    }
}

impl SitePlan {
    /// Returns the number of rounds of saves: one before time 0, and one after each window that closes in the run.
    pub fn count_rounds(&self, workload: &Workload) -> usize {
        1 + self
            .windows
            .partition_point(|window| window.end_s < workload.run_duration_s)
    }

    /// Returns the length of the history prefix that the site holds of a repository; 0 if it is no member.
    pub fn get_held_count(&self, repository_index: usize) -> u64 {
        self.memberships
            .binary_search_by_key(&repository_index, |membership| membership.repository_index)
            .map_or(0, |index| self.memberships[index].held_operation_count)
    }
}

fn add_member(
    sites: &mut [SitePlan],
    repositories: &mut [RepositoryPlan],
    site_index: usize,
    repository_index: usize,
) {
    repositories[repository_index].sites.push(site_index);
    sites[site_index].memberships.push(SiteMembership {
        repository_index,
        held_operation_count: 0,
        is_checked_out: false,
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    const TEXT: &str = "
        history_operation_count = 5000
        [[group]]
        name = 'ship'
        device_count = 10
        full_device_count = 3
        site_size = 4
        missing_operation_count = [137, 137]
        online_s = [5, 10]
        offline_s = [1, 2]
        file_count = 12
        file_placement = 'three_peers'
        [[group]]
        name = 'empty'
        missing_operation_count = [9999, 9999]
        fetch_group = 'ship'
        [[fault]]
        kind = 'device_kill'
        target_group = 'ship'
        fraction = 0.31
        [[fault]]
        kind = 'relay_rollback'
        fraction = 0.25";

    fn create_plan(seed: u64) -> Plan {
        Plan::new(Workload::parse(TEXT, &[format!("seed={seed}")]).unwrap())
    }

    #[test]
    fn seed_determines_the_plan() {
        assert_eq!(create_plan(1), create_plan(1));
        assert_ne!(create_plan(1).repositories, create_plan(2).repositories);
    }

    #[test]
    fn sites_lack_exactly_the_missing_operations() {
        let plan = create_plan(1);
        let counts = plan
            .repositories
            .iter()
            .map(RepositoryPlan::count_operations);
        assert_eq!(counts.sum::<u64>(), 5000);
        for site in &plan.sites {
            let (mut total_count, mut held_count) = (0, 0);
            for membership in &site.memberships {
                total_count += plan.repositories[membership.repository_index].count_operations();
                held_count += membership.held_operation_count;
            }
            let expected = [total_count - 137, 0][site.group_index];
            assert_eq!(held_count, expected);
        }
    }

    #[test]
    fn authors_hold_their_batches() {
        let plan = create_plan(3);
        let mut authored_count = 0;
        for (repository_index, repository) in plan.repositories.iter().enumerate() {
            for batch in &repository.batches {
                if let Some(author_index) = batch.author_index {
                    let site = plan.get_site(author_index as usize);
                    assert!(site.get_held_count(repository_index) >= batch.get_end());
                    authored_count += 1;
                }
            }
        }
        assert!(authored_count > 100);
    }

    #[test]
    fn faults_select_full_devices_first() {
        let plan = create_plan(1);
        let targets = &plan.faults[0].targets;
        assert_eq!(targets.len(), 4);
        assert_eq!(
            targets
                .iter()
                .filter(|&&index| plan.devices[index].is_full)
                .count(),
            3
        );
        assert_eq!(plan.faults[1].snapshot_counts.iter().sum::<u64>(), 3750);
    }

    #[test]
    fn three_peers_wrap_around_the_group() {
        let plan = create_plan(1);
        let holders = (0..20).filter(|&index| plan.is_file_holder(&plan.files[9], index));
        assert_eq!(holders.collect::<Vec<_>>(), [0, 1, 9]);
        assert_eq!(plan.list_members(10).count(), 20);
        assert_eq!(plan.find_fetched_repository(15), Some(10));
        assert_eq!(plan.find_fetched_repository(0), None);
    }
}
