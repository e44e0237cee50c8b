//! The format of a scenario file. `docs/relay-load.md` describes every key.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub relay_core_count: usize,
    scale: Option<f64>,
    #[serde(default)]
    pub relay_arguments: Vec<String>,
    pub bucket_delay_ms: Option<u64>,
    pub mirror: Option<MirrorMode>,
    pub network: Option<Network>,
    pub fleet: Fleet,
    #[serde(default)]
    pub subscriber_count: usize,
    #[serde(rename = "phase")]
    pub phases: Vec<Phase>,
}

/// How a second relay with a copy of the store is connected to the measured one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MirrorMode {
    /// The measured relay dials the second one.
    Followed,
    /// The second relay dials the measured one.
    Following,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Network {
    pub relay_bandwidth_kbit_s: u64,
    pub site_count: usize,
    pub site_bandwidth_kbit_s: [u64; 2],
    pub rtt_ms: u64,
}

/// Device `d` is a member of `repositories_per_device` repositories, from `d / group_size` on.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Fleet {
    pub repository_count: usize,
    pub group_size: usize,
    pub repositories_per_device: usize,
    pub segment_count: usize,
    pub operations_per_segment: usize,
    pub file_count: usize,
    pub file_bytes: [usize; 2],
    pub weighted_repositories_per_device: [usize; 2],
    pub weighted_operation_count: usize,
    pub repository_skew: f64,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Phase {
    pub name: String,
    pub duration_s: f64,
    pub flushes: bool,
    pub restart: Option<Restart>,
    pub evicts_page_cache: bool,
    pub read_iops: u64,
    pub write_bytes_s: u64,
    pub commit_rate: f64,
    #[serde(rename = "load")]
    pub loads: Vec<Load>,
    #[serde(rename = "group")]
    pub groups: Vec<Group>,
    pub report_interval_s: Option<f64>,
}

/// Daemons that each come online once, on a link of their own.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Group {
    pub name: String,
    pub device_count: usize,
    pub arrival_s: [f64; 2],
    pub is_ramp: bool,
    pub online_s: [f64; 2],
    pub rtt_ms: u64,
    pub bandwidth_kbit_s: [u64; 2],
    pub loss_fraction: f64,
    pub missing_operation_count: [usize; 2],
    pub commit_count: usize,
    pub upload_count: usize,
    pub upload_bytes: [usize; 2],
    pub download_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Restart {
    Kill,
    Terminate,
    /// A kill, after which the relay starts with its identity and no data.
    Wipe,
}

/// Syncs, each on a new connection.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Load {
    pub name: String,
    pub first_device: usize,
    pub device_count: usize,
    pub concurrency: usize,
    pub rate: f64,
    pub delay_s: f64,
    pub timeout_s: f64,
    pub missing_segment_count: usize,
    pub commit_count: usize,
    pub upload_count: usize,
    pub download_count: usize,
    pub is_push_only: bool,
    pub transport: String,
}

impl Default for Fleet {
    fn default() -> Self {
        Self {
            repository_count: 2000,
            group_size: 3,
            repositories_per_device: 1,
            segment_count: 3,
            operations_per_segment: 1,
            file_count: 0,
            file_bytes: [1_000_000, 4_000_000],
            weighted_repositories_per_device: [0, 0],
            weighted_operation_count: 0,
            repository_skew: 0.6,
        }
    }
}

impl Default for Network {
    fn default() -> Self {
        Self {
            relay_bandwidth_kbit_s: 10_000_000,
            site_count: 1,
            site_bandwidth_kbit_s: [10_000_000; 2],
            rtt_ms: 0,
        }
    }
}

impl Default for Group {
    fn default() -> Self {
        Self {
            name: "daemons".into(),
            device_count: 100,
            arrival_s: [0.0, 10.0],
            is_ramp: false,
            online_s: [300.0; 2],
            rtt_ms: 30,
            bandwidth_kbit_s: [100_000, 20_000],
            loss_fraction: 0.0,
            missing_operation_count: [0, 0],
            commit_count: 0,
            upload_count: 0,
            upload_bytes: [2000, 20_000],
            download_count: 0,
        }
    }
}

impl Default for Load {
    fn default() -> Self {
        Self {
            name: "syncs".into(),
            first_device: 0,
            device_count: 1000,
            concurrency: 64,
            rate: 0.0,
            delay_s: 0.0,
            timeout_s: 30.0,
            missing_segment_count: 0,
            commit_count: 0,
            upload_count: 0,
            download_count: 0,
            is_push_only: false,
            transport: "udp".into(),
        }
    }
}

impl Fleet {
    pub fn count_devices(&self) -> usize {
        self.repository_count * self.group_size
    }
}

impl Scenario {
    /// Multiplies the numbers of repositories, of weighted operations and of the groups' devices by `factor`.
    fn apply_scale(&mut self, factor: f64) {
        let groups = self.phases.iter_mut().flat_map(|phase| &mut phase.groups);
        let fleet = &mut self.fleet;
        let counts = [
            &mut fleet.repository_count,
            &mut fleet.weighted_operation_count,
        ];
        for count in groups.map(|group| &mut group.device_count).chain(counts) {
            *count = (*count as f64 * factor).round() as usize;
        }
    }

    /// Parses `text` after applying `overrides`, each of the form `dotted.key=TOML`.
    pub fn parse(text: &str, overrides: &[String]) -> Result<Self> {
        let mut document = toml::Value::Table(text.parse()?);
        for assignment in overrides {
            apply_override(&mut document, assignment)
                .with_context(|| format!("cannot apply --set {assignment}"))?;
        }
        let mut scenario: Self = document.try_into()?;
        scenario.apply_scale(scenario.scale.unwrap_or(1.0));
        let (fleet, device_count) = (&scenario.fleet, scenario.fleet.count_devices());
        ensure!(
            scenario.subscriber_count <= device_count,
            "subscriber_count exceeds the fleet's {device_count} devices"
        );
        for load in scenario.phases.iter().flat_map(|phase| &phase.loads) {
            let name = &load.name;
            ensure!(
                load.first_device + load.device_count <= device_count,
                "first_device + device_count of load {name:?} exceeds the fleet's {device_count} devices"
            );
            ensure!(
                load.missing_segment_count <= fleet.segment_count,
                "missing_segment_count of load {name:?} exceeds fleet.segment_count"
            );
            ensure!(
                load.download_count <= fleet.file_count,
                "download_count of load {name:?} exceeds fleet.file_count"
            );
        }
        let groups = Vec::from_iter(scenario.phases.iter().flat_map(|phase| &phase.groups));
        ensure!(
            groups.is_empty() || scenario.network.is_some(),
            "a group needs the key `network`"
        );
        ensure!(
            groups.iter().map(|group| group.device_count).sum::<usize>() <= device_count,
            "the groups' device_count exceeds the fleet's {device_count} devices"
        );
        ensure!(
            groups
                .iter()
                .all(|group| group.download_count <= fleet.file_count),
            "download_count of a group exceeds fleet.file_count"
        );
        Ok(scenario)
    }
}

fn apply_override(document: &mut toml::Value, assignment: &str) -> Result<()> {
    let (path, value) = assignment.split_once('=').context("it has no `=`")?;
    assign_value(document, &Vec::from_iter(path.split('.')), &value.parse()?)
}

/// Sets the item at `keys`, in which `*` stands for every index of an array.
fn assign_value(target: &mut toml::Value, keys: &[&str], value: &toml::Value) -> Result<()> {
    let Some((&key, keys)) = keys.split_first() else {
        *target = value.clone();
        return Ok(());
    };
    let child = match target {
        toml::Value::Array(items) if key == "*" => {
            return (items.iter_mut()).try_for_each(|item| assign_value(item, keys, value));
        }
        toml::Value::Array(items) => (items.get_mut(key.parse::<usize>()?))
            .with_context(|| format!("index {key} is out of range"))?,
        toml::Value::Table(table) => table.entry(key).or_insert(toml::Table::new().into()),
        _ => anyhow::bail!("the parent of {key} is neither a table nor an array"),
    };
    assign_value(child, keys, value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_scenario_file_parses_and_takes_overrides() {
        let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/scenarios");
        let paths = Vec::from_iter(std::fs::read_dir(directory).unwrap());
        assert!(!paths.is_empty());
        for entry in paths {
            let text = std::fs::read_to_string(entry.unwrap().path()).unwrap();
            let scenario = Scenario::parse(&text, &["phase.0.duration_s=0.25".into()]).unwrap();
            assert_eq!(scenario.phases[0].duration_s, 0.25);
            assert!(Scenario::parse(&text, &["fleet.unknown_key=1".into()]).is_err());
        }
    }
}
