//! What a plan asks of the machines that run it.

use std::cmp::Reverse;

use serde::Serialize;

use super::Plan;

/// The approximate disk space of an operation in a home, and of its file in a working directory.
const OPERATION_BYTES: u64 = 450;
const CHECKOUT_FILE_BYTES: u64 = 4300;

/// The size of the whole plan, or of one host's sites.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct PlanSize {
    /// The devices.
    pub device_count: u64,
    /// Their windows in the run.
    pub window_count: u64,
    /// The history operations in the homes of full devices.
    pub stored_operation_count: u64,
    /// Those among them that are files in working directories.
    pub checkout_file_count: u64,
    /// The document saves, each of which is a commit.
    pub save_count: u64,
    /// The media that the devices save, and that the relays must store.
    pub saved_media_bytes: u64,
    /// The media that they fetch.
    pub fetched_media_bytes: u64,
}

impl PlanSize {
    /// Returns the approximate disk space of the devices. Each stores its media twice.
    pub fn estimate_disk_bytes(&self) -> u64 {
        self.stored_operation_count * OPERATION_BYTES
            + self.checkout_file_count * CHECKOUT_FILE_BYTES
            + 2 * (self.saved_media_bytes + self.fetched_media_bytes)
    }
}

impl Plan {
    /// Returns the connecting sites of each of `host_count` hosts, ascending.
    ///
    /// All devices of a site with a LAN compute at once, so `lan_host_count` can put them on hosts with more cores.
    /// It has no effect unless it leaves a host for the others.
    pub fn assign_sites(&self, host_count: usize) -> Vec<Vec<usize>> {
        let connecting = (0..self.sites.len())
            .filter(|&index| self.is_connecting(self.sites[index].devices.start));
        let lan_host_count = self.workload.lan_host_count;
        if !(1..host_count).contains(&lan_host_count) {
            return self.spread_sites(connecting.collect(), host_count);
        }
        let (lan_sites, other_sites) = connecting.partition(|&index| {
            let group = &self.workload.groups[self.sites[index].group_index];
            group.site_lan && group.arrival_s.1 <= self.workload.run_duration_s
        });
        let mut hosts = self.spread_sites(lan_sites, lan_host_count);
        hosts.extend(self.spread_sites(other_sites, host_count - lan_host_count));
        hosts
    }

    /// Hosts get equally many sites of each group. The larger ones go to the hosts that store least, since a run
    /// waits for its slowest setup.
    fn spread_sites(&self, site_indexes: Vec<usize>, host_count: usize) -> Vec<Vec<usize>> {
        let mut sites = Vec::from_iter(site_indexes.into_iter().map(|index| {
            let disk_bytes = self.measure_sites([index]).estimate_disk_bytes();
            (self.sites[index].group_index, Reverse(disk_bytes), index)
        }));
        sites.sort();
        let groups = sites.chunk_by(|left, right| left.0 == right.0);
        let mut batches = Vec::from_iter(groups.flat_map(|sites| sites.chunks(host_count)));
        batches.sort_by_key(|batch| batch[0].1);

        let mut hosts = vec![(0, Vec::new()); host_count];
        for batch in batches {
            let mut order = Vec::from_iter(&mut hosts);
            order.sort_by_key(|(disk_bytes, indexes)| (*disk_bytes, indexes.len()));
            for ((disk_bytes, indexes), &(_, Reverse(site_bytes), index)) in
                order.into_iter().zip(batch)
            {
                *disk_bytes += site_bytes;
                indexes.insert(indexes.partition_point(|&other| other < index), index);
            }
        }
        hosts.into_iter().map(|(_, indexes)| indexes).collect()
    }

    /// Returns the size of the sites `site_indexes`.
    pub fn measure_sites(&self, site_indexes: impl IntoIterator<Item = usize>) -> PlanSize {
        let mut size = PlanSize::default();
        for site in site_indexes.into_iter().map(|index| &self.sites[index]) {
            for device_index in site.devices.clone() {
                size.device_count += 1;
                size.window_count += site.windows.len() as u64;
                for entry in site
                    .memberships
                    .iter()
                    .filter(|_| self.devices[device_index].is_full)
                {
                    let operation_count =
                        self.repositories[entry.repository_index].count_operations();
                    size.stored_operation_count += operation_count;
                    size.checkout_file_count += operation_count * u64::from(entry.is_checked_out);
                }
                for round in 0..site.count_rounds(&self.workload) {
                    size.save_count += self.draw_saves(device_index, round).len() as u64;
                }
                let get_bytes = |index: usize| self.media[index].byte_count;
                let own = self
                    .list_media(device_index)
                    .filter(|&index| self.media[index].author_index == device_index);
                size.saved_media_bytes += own.map(get_bytes).sum::<u64>();
                size.fetched_media_bytes += self
                    .list_selected_media(device_index)
                    .map(get_bytes)
                    .sum::<u64>();
            }
        }
        size
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Workload;

    #[test]
    fn hosts_share_all_sites_and_store_about_the_same() {
        let text = "repository_count = 200\n[[group]]\ndevice_count = 400\nfull_device_count = 400";
        let plan = Plan::new(Workload::parse(text, &[]).unwrap());
        let hosts = plan.assign_sites(20);
        let mut indexes = hosts.concat();
        indexes.sort();
        assert_eq!(indexes, Vec::from_iter(0..400));
        let sizes = hosts
            .into_iter()
            .map(|sites| plan.measure_sites(sites).estimate_disk_bytes());
        assert!(sizes.clone().max().unwrap() * 100 < sizes.min().unwrap() * 105);
    }

    #[test]
    fn lan_hosts_run_exactly_the_sites_with_a_lan() {
        let text = "lan_host_count = 2\n[[group]]\ndevice_count = 9\n\
            [[group]]\ndevice_count = 16\nsite_size = 4\nsite_lan = true";
        let plan = Plan::new(Workload::parse(text, &[]).unwrap());
        let groups = (plan.assign_sites(5).into_iter())
            .map(|sites| Vec::from_iter(sites.iter().map(|&index| plan.sites[index].group_index)));
        let expected = [&[1, 1][..], &[1, 1], &[0, 0, 0], &[0, 0, 0], &[0, 0, 0]];
        assert_eq!(Vec::from_iter(groups), expected);
    }
}
