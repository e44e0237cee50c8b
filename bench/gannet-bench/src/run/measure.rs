//! The measured phase: one thread per site, and this one for faults and monitoring.

use std::{
    collections::HashMap,
    sync::{
        atomic::Ordering,
        mpsc::{self, Receiver, RecvTimeoutError},
    },
    time::{Duration, Instant, SystemTime},
};

use anyhow::Result;

use super::{
    Run,
    faults::{FaultSchedule, FaultTargets},
    relay::LocalRelay,
    site::{Site, SiteMessage},
};
use crate::{
    report::Record,
    system::{
        cores::CoreAssignment,
        load::{HostLoad, LoadMonitor},
    },
};

/// How often files and the end of the phase are checked.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The longest time for which an acknowledgement is missing from `progress.jsonl` after a power loss.
const FLUSH_INTERVAL: Duration = Duration::from_secs(1);
/// How often progress is printed, in seconds.
const PROGRESS_INTERVAL_S: u64 = 60;

/// Runs the windows and faults of `sites`, and adds the measurements to `record`.
pub fn measure_sites(
    run: &Run,
    sites: &mut [(Site, Option<Receiver<SiteMessage>>)],
    mut relay: Option<&mut LocalRelay>,
    cores: &CoreAssignment,
    record: &mut Record,
) -> Result<()> {
    let senders: HashMap<_, _> = sites
        .iter()
        .map(|(site, _)| (site.index, site.get_sender()))
        .collect();
    relay.iter_mut().for_each(|relay| relay.start_time_shares());
    let mut targets = FaultTargets {
        relay,
        sites: &senders,
    };
    std::thread::scope(|scope| {
        let mut threads = Vec::new();
        for (site, receiver) in sites.iter_mut() {
            let receiver = receiver.take().expect("a site runs once");
            let builder = std::thread::Builder::new().name("site".to_owned());
            let thread = builder.spawn_scoped(scope, move || {
                site.run_windows(run, &receiver)
                    .map(|()| site.collect_results(run))
            });
            threads.push(thread.expect("a thread starts"));
        }
        run.clock.start_at(compute_origin(run));
        std::thread::sleep(run.clock.compute_time_until(0.0));
        let mut schedule = FaultSchedule::new(run);
        let has_failed = || threads.iter().any(|thread| thread.is_finished());
        let (running_sender, running_receiver) = mpsc::channel();
        let load_thread = scope.spawn(move || record_load(run, cores, &running_receiver));
        let result = monitor_phase(run, &mut schedule, &mut targets, has_failed);
        record.conditions.measured_seconds = run.clock.read_seconds();
        drop(running_sender);
        if let Some(relay) = &mut targets.relay {
            record.relay = relay.read_figures(run);
        }
        let health = run.network.emulator.get_health();
        record.conditions.late_packet_fraction =
            health.compute_late_fraction_since(Default::default());
        record.conditions.kernel_drop_count = health.kernel_drop_count;

        // A site that failed has closed its channel, and its error is returned below.
        senders
            .values()
            .for_each(|sender| drop(sender.send(SiteMessage::Freeze)));
        let result = result.and_then(|()| schedule.end_faults(run, &mut targets));
        senders
            .values()
            .for_each(|sender| drop(sender.send(SiteMessage::Stop)));
        for thread in threads {
            let (samples, traffic, timelines) = thread.join().expect("a site does not panic")?;
            record.samples.extend(samples);
            record.traffic.extend(traffic);
            record.timelines.extend(timelines);
        }
        record.add_host_load(load_thread.join().expect("the monitor does not panic")?);
        record.conditions.max_window_lateness_ms = run.clock.get_max_lateness_ms();
        result
    })
}

/// Waits until the other hosts' measured phase ends.
pub fn wait_for_end(run: &Run) {
    run.network.emulator.set_shaping(false);
    run.clock.start_at(compute_origin(run));
    std::thread::sleep((run.clock).compute_time_until(run.plan.workload.run_duration_s));
}

/// Returns time 0: now, or the time that all hosts agreed on.
fn compute_origin(run: &Run) -> Instant {
    let Some(remote) = &run.options.remote else {
        return Instant::now();
    };
    match remote
        .start_time
        .wait_for_time()
        .duration_since(SystemTime::now())
    {
        Ok(remaining) => Instant::now() + remaining,
        Err(error) => {
            eprintln!(
                "warning: setup ended {:.0?} after --start-time, so windows open late",
                error.duration()
            );
            Instant::now() - error.duration()
        }
    }
}

/// Records the host's load each second, and prints progress, until the sender of `running` is dropped.
fn record_load(run: &Run, cores: &CoreAssignment, running: &Receiver<()>) -> Result<HostLoad> {
    let mut monitor = LoadMonitor::start(&cores.other_cores, &cores.relay_cores)?;
    for elapsed_s in 1.. {
        let result = running.recv_timeout(run.clock.compute_time_until(elapsed_s as f64));
        let is_last = result == Err(RecvTimeoutError::Disconnected);
        monitor.record_second(is_last)?;
        if is_last {
            break;
        }
        if elapsed_s % PROGRESS_INTERVAL_S == 0 {
            let site_count = run.busy_site_count.load(Ordering::SeqCst);
            eprintln!("measured phase: {elapsed_s} s, {site_count} sites remain");
        }
    }
    Ok(monitor.load)
}

/// Applies faults and watches files until the phase is over.
fn monitor_phase(
    run: &Run,
    schedule: &mut FaultSchedule,
    targets: &mut FaultTargets,
    has_failed: impl Fn() -> bool,
) -> Result<()> {
    let end_s = run.plan.workload.run_duration_s;
    let (mut idle_poll_count, mut flush_time) = (0, Instant::now());
    while run.clock.read_seconds() < end_s && !has_failed() {
        schedule.apply_due_steps(run, targets)?;
        run.files.check_working_directories(run);
        if flush_time.elapsed() >= FLUSH_INTERVAL {
            run.progress.flush_entries()?;
            flush_time = Instant::now();
        }
        // Two idle polls give a site the time to act on the end of the last fault.
        let is_idle =
            schedule.get_next_time_s().is_none() && run.busy_site_count.load(Ordering::SeqCst) == 0;
        idle_poll_count = if is_idle { idle_poll_count + 1 } else { 0 };
        let is_done =
            idle_poll_count > 2 || (run.options.stop_after_files && run.files.is_complete());
        if is_done && !run.has_other_hosts() {
            break;
        }
        let next_s = schedule.get_next_time_s().unwrap_or(end_s).min(end_s);
        std::thread::sleep(POLL_INTERVAL.min(run.clock.compute_time_until(next_s)));
    }
    Ok(())
}
