//! Prints where the time of a sync went.

use std::time::{Duration, SystemTime};

use gannet::network::TimeShares;
use serde_json::{Map, Value, json};

use crate::ui::Ui;

/// Returns `time_shares` of a sync's JSON result.
pub fn build_result(shares: &TimeShares) -> Value {
    build_object(shares, "first_packet_ms")
}

/// Returns a daemon's line, without the fields that every stage has.
pub fn build_stage_line(shares: &TimeShares) -> Value {
    let mut line = build_object(shares, "probe_gap_ms");
    let start_time = shares.start_time.duration_since(SystemTime::UNIX_EPOCH);
    line["start_unix_time_us"] = (start_time.unwrap_or_default().as_micros() as u64).into();
    line
}

/// Prints the causes that took any time, the longest first.
pub fn print_table(ui: &mut Ui, shares: &TimeShares) {
    let total = shares.times.sum_times();
    let first_packet = (shares.first_packet_wait)
        .map(|wait| format!(", {:.1} ms of it before the first packet", to_ms(wait)));
    ui.print_note(format_args!(
        "The sync took {:.1} ms{}:",
        to_ms(total),
        first_packet.unwrap_or_default()
    ));
    let mut rows = Vec::from_iter((shares.times.iter_times()).filter(|(_, time)| !time.is_zero()));
    rows.sort_by_key(|(_, time)| std::cmp::Reverse(*time));
    for (cause, time) in rows {
        let (name, percentage) = (cause.get_name(), 100.0 * time.div_duration_f64(total));
        ui.print_note(format_args!(
            "  {name:<16}{:>10.1} ms {percentage:>5.1}%",
            to_ms(time)
        ));
    }
}

fn build_object(shares: &TimeShares, wait_field: &str) -> Value {
    let times = shares.times.iter_times();
    let times = times.map(|(cause, time)| (cause.get_name().to_owned(), to_ms(time).into()));
    json!({
        "elapsed_ms": to_ms(shares.times.sum_times()),
        wait_field: shares.first_packet_wait.map(to_ms),
        "time_ms": Map::from_iter(times),
    })
}

fn to_ms(time: Duration) -> f64 {
    time.as_micros() as f64 / 1000.0
}
