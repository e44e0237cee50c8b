//! When this machine's boots began, by the clocks of remotes.
//!
//! A device cannot tell a clock that was set forward from a time in which it was switched off. A second clock can.

use std::{fs, io, time::Duration};

use gannet_platform::read_uptime;
use serde::{Deserialize, Serialize};

use crate::Device;

/// It is not flushed: a lost or damaged file only delays retention.
const FILE_NAME: &str = "boot-times.json";
const MAX_BOOT_COUNT: usize = 4096;
const SECONDS_PER_HOUR: i64 = 3600;

/// The id of each boot in which a remote stated its clock, and the Unix hour at which it began, oldest first.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct BootTimes(pub Vec<(String, i64)>);

impl BootTimes {
    /// Returns the Unix time, to about an hour, that a remote's clock had at `uptime_s` of the boot `boot_id`.
    pub fn find_remote_time_s(&self, boot_id: &str, uptime_s: i64) -> Option<i64> {
        let (_, hour) = self.0.iter().rfind(|(other_id, _)| other_id == boot_id)?;
        Some(
            hour.saturating_mul(SECONDS_PER_HOUR)
                .saturating_add(uptime_s),
        )
    }
}

/// Returns the Unix hour at which this boot began, for a remote whose clock had `unix_hour` a time `age` ago.
pub(crate) fn compute_boot_hour(unix_hour: u64, age: Duration) -> Option<i64> {
    let uptime_s = read_uptime()?.1 - age.as_secs() as i64;
    i64::try_from(unix_hour)
        .ok()?
        .checked_sub(uptime_s / SECONDS_PER_HOUR)
}

impl Device {
    pub(super) fn read_boot_times(&self) -> BootTimes {
        let bytes = fs::read(self.get_home().join(FILE_NAME)).unwrap_or_default();
        serde_json::from_slice(&bytes).unwrap_or_default()
    }

    /// Records the result of [`compute_boot_hour`], unless this boot has one.
    pub(crate) fn record_boot_hour(&self, boot_hour: i64) -> io::Result<()> {
        let (BootTimes(mut boots), Some((boot_id, _))) = (self.read_boot_times(), read_uptime())
        else {
            return Ok(());
        };
        if boots.last().is_some_and(|(last_id, _)| *last_id == boot_id) {
            return Ok(());
        }
        boots.drain(..boots.len().saturating_sub(MAX_BOOT_COUNT - 1));
        boots.push((boot_id, boot_hour));
        let file = tempfile::NamedTempFile::new_in(self.get_home())?;
        fs::write(file.path(), serde_json::to_vec(&boots)?)?;
        file.persist(self.get_home().join(FILE_NAME))?;
        Ok(())
    }
}
