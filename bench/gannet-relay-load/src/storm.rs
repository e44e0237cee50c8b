//! Schedules the groups of a phase, watches the relay and the generator meanwhile, and prints the results.

use std::{
    collections::BTreeMap,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use gannet_core::History;
use gannet_link::{EmulatorHealth, LinkId, LinkParameters};
use gannet_store::Store;
use gannet_transport::{TimeCause, url::RemoteUrl};
use rand::{RngExt, seq::SliceRandom};

use crate::{
    daemons::{PREPARATION_TIME, Receipt, Sample, Schedule, Window},
    fleet::create_generator,
    machine::CoreTimes,
    network::Links,
    relay::{self, Relay},
    run::{RELAY_PORT, format_times},
    scenario::{Fleet, Phase},
    worker::{Request, Role, Worker},
};

/// The periodic checks of all devices of a process share one tick, and delay the others meanwhile.
const MAX_ONLINE_DEVICES_PER_PROCESS: usize = 3500;
const DEFAULT_REPORT_INTERVAL_S: f64 = 60.0;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Beyond any of these, an interval's times measure the generator and not the relay.
const MAX_GENERATOR_BUSY_FRACTION: f64 = 0.8;
const MAX_STEAL_FRACTION: f64 = 0.1;
const MAX_LATE_PACKET_FRACTION: f64 = 0.05;
const MAX_START_LATENESS_MS: f64 = 20.0;
/// A sync that downloads less is small.
const SMALL_SYNC_BYTES: u64 = 200_000;

pub struct Storm {
    workers: Vec<Worker>,
    /// When each link is cut, latest first.
    departures: Vec<(f64, LinkId)>,
}

#[derive(Default)]
pub struct Outcome {
    pub device_count: usize,
    pub error_count: u64,
    pub acknowledged: Vec<Receipt>,
}

/// The totals at one time of the phase.
struct Reading {
    time_s: f64,
    relay: relay::Sample,
    connection_count: f64,
    refusal_count: f64,
    step_count: f64,
    history_bytes: f64,
    /// The seconds in which the relay limited the use of its link.
    limited_s: u64,
    resident_kib: u64,
    generator_cores: CoreTimes,
    relay_cores: CoreTimes,
    emulator: EmulatorHealth,
}

impl Storm {
    /// Starts the workers for the groups of `phase`. Earlier phases have used `arrived_count` devices.
    pub fn prepare(
        fleet: &Fleet,
        phase: &Phase,
        arrived_count: usize,
        links: &Links,
        url: &RemoteUrl,
    ) -> Result<Self> {
        let mut windows = draw_windows(fleet, phase, arrived_count);
        let worker_count = count_peak_devices(&windows).div_ceil(MAX_ONLINE_DEVICES_PER_PROCESS);
        let (mut workers, mut departures) = (Vec::new(), Vec::new());
        for worker_index in 0..worker_count {
            let (host, mut own_windows) = (links.add_host()?, Vec::new());
            for window in windows.iter_mut().skip(worker_index).step_by(worker_count) {
                let group = &phase.groups[window.group_index];
                let rtt = Duration::from_millis(group.rtt_ms);
                let site =
                    LinkParameters::for_site(rtt, group.bandwidth_kbit_s, group.loss_fraction);
                let site = links.emulator.add_link(site);
                window.url = links
                    .add_route(site, url, RELAY_PORT, host.as_ref())?
                    .to_string();
                departures.push((window.departure_s, site));
                own_windows.push(window.clone());
            }
            let role = Role::Daemons(Schedule {
                groups: phase.groups.clone(),
                windows: own_windows,
            });
            workers.push(Worker::start(fleet, &[], role, host.as_deref())?);
        }
        (workers.iter_mut()).try_for_each(|worker| worker.read_report().map(drop))?;
        departures.sort_by(|first, second| second.0.total_cmp(&first.0));
        Ok(Self {
            workers,
            departures,
        })
    }

    /// Runs until every device has left, and prints the results.
    pub fn run_devices(
        mut self,
        phase: &Phase,
        relay: &Relay,
        relay_cores: &[usize],
        links: &Links,
    ) -> Result<Outcome> {
        if self.workers.is_empty() {
            return Ok(Outcome::default());
        }
        let request = Request {
            duration_s: phase.duration_s,
            ..Request::default()
        };
        (self.workers.iter_mut()).try_for_each(|worker| worker.send_line(&request))?;
        thread::sleep(PREPARATION_TIME);
        let start_time = Instant::now();
        let take_reading = |limited_s| -> Result<_> {
            Ok(Reading {
                time_s: start_time.elapsed().as_secs_f64(),
                relay: relay.read_sample()?,
                connection_count: relay.sum_metrics(&["connections"])?,
                refusal_count: relay.sum_metrics(&["refusals_total"])?,
                step_count: relay.sum_metrics(&["step_queue_length"])?,
                history_bytes: relay.sum_metrics(&["history_bytes"])?,
                limited_s,
                resident_kib: relay.read_status("VmRSS")?,
                generator_cores: CoreTimes::read_own()?,
                relay_cores: CoreTimes::read(relay_cores)?,
                emulator: links.emulator.get_health(),
            })
        };
        let interval_s = phase.report_interval_s.unwrap_or(DEFAULT_REPORT_INTERVAL_S);
        let (mut readings, mut checked_s, mut limited_s) = (vec![take_reading(0)?], 0, 0);
        let reports = thread::scope(|scope| -> Result<Vec<_>> {
            let reader = scope.spawn(|| self.workers.iter_mut().map(Worker::read_report).collect());
            while !reader.is_finished() {
                thread::sleep(POLL_INTERVAL);
                let time_s = start_time.elapsed().as_secs_f64();
                while let Some((_, link)) = self.departures.pop_if(|(due_s, _)| *due_s <= time_s) {
                    links.emulator.set_online(link, false);
                }
                let due_s = readings.len() as f64 * interval_s;
                if due_s <= time_s.min(phase.duration_s) {
                    readings.push(take_reading(limited_s)?);
                }
                if std::mem::replace(&mut checked_s, time_s as u64) < time_s as u64 {
                    let names = [
                        "send_limit_bytes_per_second",
                        "receive_limit_bytes_per_second",
                    ];
                    limited_s += u64::from(relay.sum_metrics(&names)? > 0.0);
                }
            }
            reader.join().expect("reading a report does not panic")
        })?;
        let (mut outcome, mut samples) = (Outcome::default(), Vec::new());
        let (mut errors, mut delivery_times_us) = (BTreeMap::<_, u64>::new(), Vec::new());
        for report in reports {
            samples.extend(report.daemons.samples);
            outcome.acknowledged.extend(report.daemons.acknowledged);
            delivery_times_us.extend(report.times_us);
            for (error, count) in report.errors {
                *errors.entry(error).or_default() += count;
            }
        }
        (outcome.device_count, outcome.error_count) = (samples.len(), errors.values().sum());
        readings
            .windows(2)
            .for_each(|pair| print_interval(&pair[0], &pair[1], &samples));
        for (index, group) in phase.groups.iter().enumerate() {
            print_group(
                &group.name,
                samples
                    .iter()
                    .filter(|sample| sample.group_index == index)
                    .collect(),
            );
        }
        print_group("all", samples.iter().collect());
        println!(
            "  updates: {} errors={errors:?}",
            format_times(delivery_times_us)
        );
        Ok(outcome)
    }
}

/// Returns how many of `acknowledged` the stopped relay's store in `directory` lacks.
pub fn count_lost_pushes(directory: &Path, acknowledged: &[Receipt]) -> Result<u64> {
    let (store, mut lost_count) = (Store::open(directory)?, 0);
    let mut operations = Vec::from_iter(acknowledged.iter().map(Receipt::get_operation));
    operations.sort_unstable();
    for (repository, locator) in operations {
        let state = store.get_state_or_empty(&repository)?;
        lost_count += u64::from(state.locate(&store, &locator)?.is_none());
    }
    Ok(lost_count)
}

/// Returns the windows in order of arrival, without URLs.
fn draw_windows(fleet: &Fleet, phase: &Phase, arrived_count: usize) -> Vec<Window> {
    let mut devices = Vec::from_iter(0..fleet.count_devices());
    devices.shuffle(&mut create_generator("arrival order", 0));
    let (mut devices, mut windows) = (devices.into_iter().skip(arrived_count), Vec::new());
    let generator = &mut create_generator("windows", arrived_count);
    let interpolate = |[min, max]: [f64; 2], fraction: f64| min + (max - min) * fraction;
    for (group_index, group) in phase.groups.iter().enumerate() {
        for device in devices.by_ref().take(group.device_count) {
            let exponent = if group.is_ramp { 0.5 } else { 1.0 };
            let arrival_s = interpolate(group.arrival_s, generator.random::<f64>().powf(exponent));
            windows.push(Window {
                device,
                group_index,
                url: String::new(),
                arrival_s,
                departure_s: arrival_s + interpolate(group.online_s, generator.random()),
            });
        }
    }
    windows.sort_by(|first, second| first.arrival_s.total_cmp(&second.arrival_s));
    windows
}

/// Returns the most `windows` that are open at once.
fn count_peak_devices(windows: &[Window]) -> usize {
    let mut departures = Vec::from_iter(windows.iter().map(|window| window.departure_s));
    departures.sort_by(f64::total_cmp);
    let count_open = |(index, window): (usize, &Window)| {
        index + 1 - departures.partition_point(|time_s| *time_s < window.arrival_s)
    };
    windows
        .iter()
        .enumerate()
        .map(count_open)
        .max()
        .unwrap_or(0)
}

/// Returns the median, the 90th and the 99th percentile. An unfinished sample is infinite.
fn compute_percentiles(samples: &[&Sample], get_value: impl Fn(&Sample) -> f64) -> [f64; 3] {
    let mut values = Vec::from_iter(samples.iter().map(|sample| get_value(sample)));
    values.sort_by(f64::total_cmp);
    [50, 90, 99].map(|percent| {
        *values
            .get(values.len().saturating_sub(1) * percent / 100)
            .unwrap_or(&f64::NAN)
    })
}

fn convert_to_ms(time_us: Option<u64>) -> f64 {
    time_us.map_or(f64::INFINITY, |time_us| time_us as f64 / 1000.0)
}

/// Returns the time for which the sync waited only for the relay.
fn get_relay_ms(sample: &Sample) -> f64 {
    let causes = [
        TimeCause::RelayDisk,
        TimeCause::RelayComputing,
        TimeCause::RelayQueue,
    ];
    convert_to_ms(Some(
        causes
            .iter()
            .map(|cause| sample.cause_times_us[*cause as usize])
            .sum(),
    ))
}

fn get_floor_ratio(sample: &Sample) -> f64 {
    convert_to_ms(sample.sync_us) / convert_to_ms(Some(sample.floor_us))
}

fn print_interval(start: &Reading, end: &Reading, samples: &[Sample]) {
    let end_times = samples
        .iter()
        .map(|sample| sample.arrival_s + convert_to_ms(sample.sync_us) / 1000.0);
    let completion_count = end_times
        .filter(|time_s| (start.time_s..end.time_s).contains(time_s))
        .count();
    let is_inside = |sample: &&Sample| (start.time_s..end.time_s).contains(&sample.arrival_s);
    let samples = Vec::from_iter(samples.iter().filter(is_inside));
    let small = Vec::from_iter(
        samples
            .iter()
            .copied()
            .filter(|sample| sample.download_bytes < SMALL_SYNC_BYTES),
    );
    let duration_s = end.time_s - start.time_s;
    let [busy_fraction, steal_fraction] = end
        .generator_cores
        .compute_fractions_since(start.generator_cores);
    let steal_fraction =
        steal_fraction.max(end.relay_cores.compute_fractions_since(start.relay_cores)[1]);
    let late_fraction = end.emulator.compute_late_fraction_since(start.emulator);
    let lateness_ms =
        compute_percentiles(&samples, |sample| convert_to_ms(Some(sample.lateness_us)))[2];
    let is_valid = busy_fraction <= MAX_GENERATOR_BUSY_FRACTION
        && steal_fraction <= MAX_STEAL_FRACTION
        && late_fraction <= MAX_LATE_PACKET_FRACTION
        && (samples.is_empty() || lateness_ms <= MAX_START_LATENESS_MS);
    println!(
        "  until {:.0} s: arrivals_s={:.0} connections={} queued_steps={} relay_cores={:.2} rss_mb={} history_mb={:.0} traffic_mb_s={:.1} relay_ms={:.0?} floors={:.1?} small_floors={:.1?} push_ms={:.0?} completions_s={:.0} refusals={} limited_s={} socket_drops={} generator_busy={busy_fraction:.2} steal={steal_fraction:.3} late_packets={late_fraction:.3} start_lateness_ms={lateness_ms:.0} valid={is_valid}",
        end.time_s,
        samples.len() as f64 / duration_s,
        end.connection_count,
        end.step_count,
        (end.relay.cpu_s - start.relay.cpu_s) / duration_s,
        end.resident_kib / 1024,
        end.history_bytes / 1e6,
        (end.relay.traffic_bytes - start.relay.traffic_bytes) / 1e6 / duration_s,
        compute_percentiles(&samples, get_relay_ms),
        compute_percentiles(&samples, get_floor_ratio),
        compute_percentiles(&small, get_floor_ratio),
        compute_percentiles(&samples, |sample| convert_to_ms(sample.push_us)),
        completion_count as f64 / duration_s,
        end.refusal_count - start.refusal_count,
        end.limited_s - start.limited_s,
        end.relay.drop_count - start.relay.drop_count,
    );
}

fn print_group(name: &str, samples: Vec<&Sample>) {
    let sum_times = |cause: TimeCause| {
        samples
            .iter()
            .map(|sample| sample.cause_times_us[cause as usize])
            .sum::<u64>()
    };
    let total_us = TimeCause::ALL
        .into_iter()
        .map(sum_times)
        .sum::<u64>()
        .max(1);
    let percentages = TimeCause::ALL.map(|cause| {
        (
            cause.get_name(),
            100.0 * sum_times(cause) as f64 / total_us as f64,
        )
    });
    let shares = (percentages.iter().filter(|share| share.1 >= 0.5))
        .map(|(name, percent)| format!("{name} {percent:.0}%"));
    println!(
        "  {name}: count={} push_ms={:.0?} sync_ms={:.0?} floors={:.1?} relay_ms={:.1?} time={:?}",
        samples.len(),
        compute_percentiles(&samples, |sample| convert_to_ms(sample.push_us)),
        compute_percentiles(&samples, |sample| convert_to_ms(sample.sync_us)),
        compute_percentiles(&samples, get_floor_ratio),
        compute_percentiles(&samples, get_relay_ms),
        Vec::from_iter(shares).join(", "),
    );
}
