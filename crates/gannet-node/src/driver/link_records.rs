//! What a device keeps about each remote's link: the route that worked, and the bytes of each day.
//!
//! All processes of a device share one small file per remote. It is not synced to disk, and a
//! damaged one counts as empty, because no result of a sync depends on it.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Read, Seek, Write},
    path::PathBuf,
    time::{Duration, SystemTime},
};

use gannet_core::PeerKey;
use gannet_platform::{LockMode, lock_file};
use gannet_transport::{LinkBytes, RouteMemory, url::RemoteUrl};
use serde::{Deserialize, Serialize};

/// The days with traffic that are kept per remote, which cover two monthly bills.
pub const MAX_RECORDED_DAYS: usize = 62;
/// The hosts and ports of one remote whose routes are kept.
const MAX_RECORDED_AUTHORITIES: usize = 8;
const MAX_RECORD_BYTES: u64 = 64 * 1024;
const SECONDS_PER_DAY: u64 = 24 * 3600;

/// A directory of records.
#[derive(Clone, Debug)]
pub struct LinkRecords {
    directory: PathBuf,
}

/// A calendar day in UTC, counted from 1970-01-01.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Day(pub u32);

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Record {
    /// By `HOST:PORT`, the latest first.
    routes: Vec<(String, RouteMemory)>,
    daily_bytes: BTreeMap<Day, u64>,
    /// All traffic since the record was created, for diagnosis.
    bytes_by_kind: LinkBytes,
}

impl Day {
    /// Returns the current day.
    pub fn get_current() -> Self {
        let elapsed = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self((elapsed.as_secs() / SECONDS_PER_DAY) as u32)
    }
}

/// Formats it as `YYYY-MM-DD`.
impl std::fmt::Display for Day {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let elapsed = Duration::from_secs(u64::from(self.0) * SECONDS_PER_DAY);
        jiff::civil::date(1970, 1, 1)
            .saturating_add(elapsed)
            .fmt(formatter)
    }
}

impl LinkRecords {
    /// Uses `directory`, which is created by the first update.
    pub fn new(directory: PathBuf) -> Self {
        Self { directory }
    }

    /// Returns the bytes exchanged with `remote` on each day with traffic, in both directions and with IP headers.
    pub fn read_daily_bytes(&self, remote: &PeerKey) -> BTreeMap<Day, u64> {
        self.read_record(remote).unwrap_or_default().daily_bytes
    }

    /// Returns the bytes exchanged on `day` with all remotes that have a record.
    pub fn sum_bytes(&self, day: Day) -> u64 {
        let entries = fs::read_dir(&self.directory)
            .into_iter()
            .flatten()
            .flatten();
        let remotes = entries.filter_map(|entry| entry.path().file_stem()?.to_str()?.parse().ok());
        let counts = remotes.filter_map(|remote| self.read_daily_bytes(&remote).remove(&day));
        counts.fold(0, u64::saturating_add)
    }

    pub(super) fn read_route_memory(&self, url: &RemoteUrl) -> RouteMemory {
        let mut routes = self
            .read_record(&url.pin)
            .unwrap_or_default()
            .routes
            .into_iter();
        routes
            .find(|(authority, _)| *authority == url.format_authority())
            .unwrap_or_default()
            .1
    }

    /// Stores `memory`, adds the traffic from `previous` to `current` to `day`, and returns that day's total.
    pub(super) fn update_record(
        &self,
        url: &RemoteUrl,
        memory: RouteMemory,
        day: Day,
        [previous, current]: [&LinkBytes; 2],
    ) -> io::Result<u64> {
        // A home that was deleted is not created again.
        drop(fs::create_dir(&self.directory));
        let path = self.get_path(&url.pin);
        let mut file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(path)?;
        lock_file(&file, LockMode::Exclusive)?;
        let (mut record, authority) = (parse_record(&file)?, url.format_authority());
        record.routes.retain(|(other, _)| *other != authority);
        record.routes.insert(0, (authority, memory));
        record.routes.truncate(MAX_RECORDED_AUTHORITIES);
        let total = record
            .daily_bytes
            .remove(&day)
            .unwrap_or(0)
            .saturating_add(current.sum_bytes() - previous.sum_bytes());
        record.bytes_by_kind.add_difference(current, previous);
        while record.daily_bytes.len() >= MAX_RECORDED_DAYS {
            record.daily_bytes.pop_first();
        }
        record.daily_bytes.insert(day, total);
        let bytes = serde_json::to_vec(&record)?;
        file.rewind()?;
        file.write_all(&bytes)?;
        file.set_len(bytes.len() as u64)?;
        Ok(total)
    }

    fn read_record(&self, remote: &PeerKey) -> io::Result<Record> {
        let file = File::open(self.get_path(remote))?;
        lock_file(&file, LockMode::Shared)?;
        parse_record(&file)
    }

    fn get_path(&self, remote: &PeerKey) -> PathBuf {
        self.directory.join(format!("{remote}.json"))
    }
}

/// Ignores bytes after the value, which a process leaves if it is killed before it shortens the file.
fn parse_record(file: &File) -> io::Result<Record> {
    let mut bytes = Vec::new();
    file.take(MAX_RECORD_BYTES).read_to_end(&mut bytes)?;
    Ok(Record::deserialize(&mut serde_json::Deserializer::from_slice(&bytes)).unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use gannet_transport::{ByteKind, Route};

    use super::*;

    #[test]
    fn concurrent_updates_add_up_and_old_days_and_damage_are_dropped() {
        let directory = tempfile::tempdir().unwrap();
        let records = LinkRecords::new(directory.path().join("links"));
        let url = RemoteUrl::new(([127, 0, 0, 1], 1).into(), PeerKey([1; 32]));
        let memory = RouteMemory {
            route: Some(Route::Https(443)),
            ..RouteMemory::default()
        };
        let add_bytes = |day, byte_count| {
            let mut traffic = LinkBytes::default();
            traffic.sent.insert(ByteKind::Stream, byte_count);
            records
                .update_record(
                    &url,
                    memory.clone(),
                    Day(day),
                    [&LinkBytes::default(), &traffic],
                )
                .unwrap()
        };
        std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| (0..50).for_each(|_| _ = add_bytes(1, 10)));
            }
        });
        assert_eq!(add_bytes(1, 0), 2000);
        assert_eq!(records.read_route_memory(&url), memory);
        assert_eq!(
            records.read_route_memory(&RemoteUrl {
                port: 2,
                ..url.clone()
            }),
            RouteMemory::default()
        );

        (2..=100).for_each(|day| _ = add_bytes(day, 1));
        assert!(
            records
                .read_daily_bytes(&url.pin)
                .into_keys()
                .eq((39..=100).map(Day))
        );
        fs::write(records.get_path(&url.pin), b"{\"routes\": \xff").unwrap();
        assert_eq!(add_bytes(100, 5), 5);
    }
}
