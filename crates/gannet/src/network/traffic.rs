//! The traffic that a device has exchanged with each remote.

use std::collections::BTreeMap;

use gannet_core::{PeerKey, compute_budget_reserve};
use gannet_node::driver::{Day, LinkRecords};
use serde::Serialize;

use crate::Device;

/// A device's traffic with one remote, for all repositories, in both directions and with IP headers.
#[derive(Clone, Debug, Default, Serialize)]
pub struct RemoteTraffic {
    /// The bytes since midnight UTC.
    pub bytes_today: u64,
    /// The bytes of each recent day with traffic, by its date as `YYYY-MM-DD`.
    pub bytes_by_day: BTreeMap<String, u64>,
    /// The bytes per day after which no content is exchanged.
    pub daily_budget: Option<u64>,
    /// Whether `bytes_today` has reached `daily_budget`.
    pub is_over_budget: bool,
    /// Whether at most the last fifth of `daily_budget` is left, which media cannot spend.
    pub is_in_reserve: bool,
}

impl Device {
    /// Returns the records of each remote's route and daily traffic.
    pub(crate) fn get_link_records(&self) -> LinkRecords {
        LinkRecords::new(self.get_home().join("links"))
    }

    /// Returns the bytes since midnight UTC with all remotes, also those that were removed since.
    pub fn sum_traffic_today(&self) -> u64 {
        self.get_link_records().sum_bytes(Day::get_current())
    }

    /// Returns the traffic with `remote`, compared with `daily_budget`.
    pub fn read_traffic(&self, remote: &PeerKey, daily_budget: Option<u64>) -> RemoteTraffic {
        let daily_bytes = self.get_link_records().read_daily_bytes(remote);
        let bytes_today = daily_bytes.get(&Day::get_current()).copied().unwrap_or(0);
        RemoteTraffic {
            bytes_today,
            bytes_by_day: daily_bytes
                .into_iter()
                .map(|(day, bytes)| (day.to_string(), bytes))
                .collect(),
            daily_budget,
            is_over_budget: daily_budget.is_some_and(|budget| bytes_today >= budget),
            is_in_reserve: daily_budget
                .is_some_and(|budget| bytes_today >= budget - compute_budget_reserve(budget)),
        }
    }
}
