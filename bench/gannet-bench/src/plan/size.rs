//! What a plan asks of the machines that run it.

use serde::Serialize;

use super::Plan;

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

impl Plan {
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
