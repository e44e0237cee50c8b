//! The `gannet-bench` command.

mod arguments;

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::ExitCode,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use gannet_bench::{
    history::HistoryShape,
    plan::Plan,
    report::{
        DeviceTraffic, PooledReport, Progress, Record, Report, compute_relay_shares,
        is_in_progress, render_plot, write_violations,
    },
    run::{RemoteOptions, RunOptions, StartTime, relay::create_relay_command, run_workload},
    saturation::{SaturationOptions, SaturationRecord, saturate_relays},
    setup::{Layout, SetupInput, Share, create_fleet, create_relay_identity},
    shapes::{ShapeOptions, measure_shapes},
    system::files::remove_directory,
    workload::Workload,
};
use gannet_transport::url::RemoteUrl;

use self::arguments::*;

fn main() -> ExitCode {
    match run_command(&Arguments::parse()) {
        Ok(0) => ExitCode::SUCCESS,
        Ok(_) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

/// Returns the number of violations.
fn run_command(global: &Arguments) -> Result<usize> {
    match &global.command {
        Command::Run(arguments) => return run_on_one_host(global, arguments),
        Command::RunHost(arguments) => return run_host(global, arguments),
        Command::Merge(arguments) => return merge_records(global, arguments),
        Command::Pool { records } => return pool_records(global, records),
        Command::Shapes(arguments) => run_shapes(global, arguments)?,
        Command::Size {
            workload,
            overrides,
            host_count,
        } => print_size(
            &Plan::new(Workload::load(workload, overrides)?),
            (*host_count).into(),
        )?,
        Command::PrepareRelay(arguments) => prepare_relay(global, arguments)?,
        Command::Saturate(arguments) => run_saturation(arguments)?,
        Command::MergeSaturation { records } => {
            let mut merged = SaturationRecord::default();
            for path in records {
                merged.add_record(read_json(path)?);
            }
            println!("{}", merged.summarize());
        }
        Command::Relay {
            data,
            identity,
            listen,
        } => gannet_bench::run::double::run_relay_double(data, identity, *listen)?,
    }
    Ok(0)
}

fn run_on_one_host(global: &Arguments, arguments: &RunArguments) -> Result<usize> {
    let plan = load_plan(&arguments.workload, None)?;
    let options = RunOptions {
        gannet_path: find_gannet(global)?,
        layout: Layout::create(&arguments.workload.directory)?,
        overrides: arguments.workload.overrides.clone(),
        cache_directory: arguments.cache.clone(),
        force_proxy: arguments.force_proxy,
        skip_baseline: arguments.skip_baseline,
        stop_after_files: arguments.stop_after_files,
        extra_blocks: arguments
            .extra_blocks
            .map(|count| (count, arguments.release)),
        bucket: (arguments.bucket_delay_ms)
            .map(|delay_ms| (delay_ms, arguments.bucket_fault_probability)),
        remote: None,
    };
    let violation_count = run_and_report(global, &plan, &options)?;
    if violation_count == 0 && !arguments.keep_data {
        remove_directory(&options.layout.get_data_directory())?;
    }
    Ok(violation_count)
}

fn run_host(global: &Arguments, arguments: &RunHostArguments) -> Result<usize> {
    let (host, mirrors) = (&arguments.host, &arguments.mirrors);
    ensure!(
        mirrors.is_empty() || mirrors.len() == host.relays.len(),
        "--mirrors has {} addresses, expected one for each of {} relays",
        mirrors.len(),
        host.relays.len()
    );
    let plan = load_plan(&host.workload, Some(i64::MAX as u64))?;
    let relay_addresses = host.relays.iter().enumerate().map(|(index, relay)| {
        [relay]
            .into_iter()
            .chain(mirrors.get(index))
            .copied()
            .collect()
    });
    let options = RunOptions {
        gannet_path: find_gannet(global)?,
        bucket: None,
        remote: Some(RemoteOptions {
            share: create_host_share(host, !mirrors.is_empty())?,
            relay_addresses: relay_addresses.collect(),
            start_time: convert_start_time(host),
            push_duration: Duration::from_secs(arguments.push_seconds.into()),
        }),
        layout: match arguments.resume {
            true => Layout::resume(&host.workload.directory)?,
            false => Layout::create(&host.workload.directory)?,
        },
        overrides: host.workload.overrides.clone(),
        cache_directory: None,
        force_proxy: arguments.force_proxy,
        skip_baseline: arguments.skip_baseline,
        stop_after_files: false,
        extra_blocks: None,
    };
    run_and_report(global, &plan, &options)
}

fn run_and_report(global: &Arguments, plan: &Plan, options: &RunOptions) -> Result<usize> {
    let record = run_workload(plan, options)?;
    record.write_file(&options.layout.get_record_path())?;
    let [plot_path, violation_directory] =
        ["sync-time.svg", "violations"].map(|name| Some(options.layout.get_result_path(name)));
    let report = record.create_report(plan);
    print_report(global, &record, &report, &plot_path, &violation_directory)
}

fn merge_records(global: &Arguments, arguments: &MergeArguments) -> Result<usize> {
    let mut record = Record::merge(read_records(&arguments.records)?, arguments.max_lost_hosts)?;
    let plan = Plan::new(record.workload.clone());
    for path in &arguments.progress {
        record.add_lost_host(Progress::read_file(path)?);
    }
    record.evaluate_samples(&plan)?;
    if let [first_path, last_path] = &arguments.relay_metrics[..] {
        let read_text = |path: &Path| {
            fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
        };
        record.relay.relay_time_shares =
            compute_relay_shares(&read_text(first_path)?, &read_text(last_path)?);
    }
    if let Some(path) = &arguments.output {
        record.write_file(path)?;
    }
    record.accept_rollbacks(&arguments.rollbacks);
    let intervals = arguments.intervals.iter();
    let intervals =
        Vec::from_iter(intervals.map(|interval| interval.create_report(&plan, &record)));
    let range = arguments.from..arguments.until.unwrap_or(f64::INFINITY);
    let is_selected = |start_s, end_s| is_in_progress(&range, start_s, end_s);
    let sample_count = record.samples.len();
    record
        .samples
        .retain(|sample| is_selected(sample.start_s, sample.end_s));
    record
        .media_samples
        .retain(|sample| is_selected(sample.start_s, sample.end_s));
    if record.samples.len() < sample_count {
        // Links count bytes for the whole run, which cannot be set against a part of its samples.
        for entry in &mut record.traffic {
            *entry = DeviceTraffic {
                device_index: entry.device_index,
                ..DeviceTraffic::default()
            };
        }
    }
    let report = Report {
        intervals,
        ..record.create_report(&plan)
    };
    print_report(
        global,
        &record,
        &report,
        &arguments.plot,
        &arguments.violations,
    )
}

fn pool_records(global: &Arguments, paths: &[PathBuf]) -> Result<usize> {
    let report = PooledReport::new(&read_records(paths)?);
    match global.json {
        true => println!("{}", serde_json::to_string(&report)?),
        false => print!("{report}"),
    }
    Ok(report.runs.iter().map(|run| run.violations).sum())
}

fn read_records(paths: &[PathBuf]) -> Result<Vec<Record>> {
    paths.iter().map(|path| read_json(path)).collect()
}

/// Prints the report, writes the plot and the violations, and returns their number.
fn print_report(
    global: &Arguments,
    record: &Record,
    report: &Report,
    plot_path: &Option<PathBuf>,
    violation_directory: &Option<PathBuf>,
) -> Result<usize> {
    if let Some(directory) = violation_directory
        .as_ref()
        .filter(|_| report.violations > 0)
    {
        write_violations(
            directory,
            &report.violation_descriptions,
            &record.device_logs,
        )?;
    }
    if let Some(path) = plot_path {
        let names: Vec<String> = record
            .workload
            .groups
            .iter()
            .map(|group| group.name.clone())
            .collect();
        fs::write(path, render_plot(&names, &record.samples))
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    let text = match global.breakdown {
        true => format!("{report:#}"),
        false => report.to_string(),
    };
    if global.json {
        eprintln!("{text}");
        println!("{}", serde_json::to_string(&report)?);
    } else {
        println!("{text}");
    }
    Ok(report.violations)
}

/// Prints each figure of the plan's size: its total, and its highest value on a host with that host's index.
fn print_size(plan: &Plan, host_count: usize) -> Result<()> {
    let mut figures = BTreeMap::<String, BTreeMap<&str, u64>>::new();
    for (host_index, site_indexes) in plan.assign_sites(host_count).into_iter().enumerate() {
        let host_size = plan.measure_sites(site_indexes);
        let mut size = serde_json::to_value(host_size)?;
        size["device_disk_bytes"] = host_size.estimate_disk_bytes().into();
        for (name, value) in serde_json::from_value::<BTreeMap<String, u64>>(size)? {
            let figure = figures.entry(name).or_default();
            *figure.entry("total").or_default() += value;
            if figure.get("host_max") < Some(&value) {
                figure.extend([("host_max", value), ("host_index", host_index as u64)]);
            }
        }
    }
    println!("{}", serde_json::to_string(&figures)?);
    Ok(())
}

fn run_shapes(global: &Arguments, arguments: &ShapesArguments) -> Result<()> {
    let figures = measure_shapes(&ShapeOptions {
        gannet_path: find_gannet(global)?,
        layout: Layout::create(&arguments.directory)?,
        shapes: arguments.only.clone(),
        repeat_count: arguments.repeats.into(),
        operation_count: arguments.operation_count,
        file_bytes: arguments.file_bytes,
        file_count: arguments.file_count,
        document_bytes: arguments.document_bytes.clone(),
        append_count: arguments.append_count,
        seed: arguments.seed,
    })?;
    match global.json {
        true => println!("{}", figures.to_json()),
        false => print!("{figures}"),
    }
    Ok(())
}

fn prepare_relay(global: &Arguments, arguments: &PrepareRelayArguments) -> Result<()> {
    let PrepareRelayArguments {
        relay_index,
        relay_count,
        mirror,
        ..
    } = *arguments;
    ensure!(
        relay_index < relay_count,
        "--relay-index is {relay_index}, expected less than --relay-count {relay_count}"
    );
    let (plan, gannet_path) = (
        load_plan(&arguments.workload, Some(0))?,
        find_gannet(global)?,
    );
    let layout = Layout::create(&arguments.workload.directory)?;
    let share = Share {
        host_index: None,
        host_count: 1,
        relay_index: Some(relay_index),
        relay_count,
        has_mirrors: arguments.follow.is_some(),
    };
    if arguments.empty {
        create_relay_identity(plan.workload.seed, &layout, relay_index, mirror)?;
    } else {
        create_fleet(&SetupInput {
            plan: &plan,
            share: &share,
            layout: &layout,
            shape: HistoryShape::Workload,
            cache_directory: None,
        })?;
    }
    gannet_bench::system::files::evict_from_page_cache(&layout.get_relay_directory())?;

    let mut command = create_relay_command(
        &gannet_path,
        &layout,
        &layout.get_identity_path(relay_index, mirror),
        arguments.listen,
    );
    if let Some(address) = arguments.follow {
        let other = create_relay_identity(plan.workload.seed, &layout, relay_index, !mirror)?;
        let url = RemoteUrl::new(address, other.get_transport().get_peer_key())
            .with_token(other.get_token().clone());
        command.args(["--mirror", &url.to_string_with_token()]);
    }
    let words = [command.get_program()]
        .into_iter()
        .chain(command.get_args());
    let quoted_words: Vec<String> = words
        .map(|word| format!("'{}'", word.to_string_lossy().replace('\'', r"'\''")))
        .collect();
    println!("exec {}", quoted_words.join(" "));
    Ok(())
}

fn run_saturation(arguments: &SaturateArguments) -> Result<()> {
    let host = &arguments.host;
    let plan = load_plan(&host.workload, Some(0))?;
    let options = SaturationOptions {
        share: create_host_share(host, false)?,
        layout: Layout::create(&host.workload.directory)?,
        relay_addresses: host.relays.clone(),
        start_time: convert_start_time(host),
        warmup_duration: Duration::from_secs(arguments.warmup_seconds.into()),
        duration: Duration::from_secs(arguments.seconds.into()),
        concurrency: arguments.concurrency.into(),
    };
    let record = saturate_relays(&plan, &options)?;
    fs::write(
        options.layout.get_result_path("saturation.json"),
        serde_json::to_vec(&record)?,
    )?;
    println!("{}", record.summarize());
    Ok(())
}

/// Draws the plan of a workload, with `full_device_count` in every group if it is given.
fn load_plan(arguments: &WorkloadArguments, full_device_count: Option<u64>) -> Result<Plan> {
    let mut workload = Workload::load(&arguments.workload, &arguments.overrides)?;
    for group in &mut workload.groups {
        group.full_device_count = full_device_count.unwrap_or(group.full_device_count);
    }
    Ok(Plan::new(workload))
}

fn create_host_share(host: &HostArguments, has_mirrors: bool) -> Result<Share> {
    let HostArguments {
        host_index,
        host_count,
        ..
    } = *host;
    ensure!(
        host_index < host_count,
        "--host-index is {host_index}, expected less than --host-count {host_count}"
    );
    Ok(Share {
        host_index: Some(host_index),
        host_count,
        relay_index: None,
        relay_count: host.relays.len(),
        has_mirrors,
    })
}

fn convert_start_time(host: &HostArguments) -> StartTime {
    let seconds = host.start_time.unwrap_or_default().into();
    match &host.start_time_file {
        Some(path) => StartTime::File(path.clone()),
        None => StartTime::Fixed(SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)),
    }
}

fn find_gannet(global: &Arguments) -> Result<PathBuf> {
    let path = match &global.gannet {
        Some(path) => std::path::absolute(path)?,
        None => std::env::current_exe()?.with_file_name("gannet"),
    };
    ensure!(
        path.is_file(),
        "{} does not exist; run `cargo build --release -p gannet-cli -p gannet-bench`, or pass --gannet",
        path.display()
    );
    Ok(path)
}

fn read_json<T: serde::de::DeserializeOwned>(path: &Path) -> Result<T> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    serde_json::from_slice(&bytes)
        .with_context(|| format!("{} is not a record of this kind", path.display()))
}
