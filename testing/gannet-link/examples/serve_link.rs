//! Emulates one link for programs that join this process's network namespace.
//!
//! ```text
//! serve_link RTT_MS DOWNLOAD_KBIT_S UPLOAD_KBIT_S LOSS_FRACTION SEED
//! ```
//!
//! It prints the address at which a client behind the link reaches every port of the namespace.
//! Until stdin ends, it answers each line with the downloaded and uploaded IP bytes, and the counts
//! of delivered and late packets.

use std::{error::Error, io, time::Duration};

use gannet_link::{Emulator, EmulatorConfig, LinkParameters};

const SERVER_KBIT_S: u64 = 10_000_000;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [rtt_ms, download_kbit_s, upload_kbit_s, loss_fraction, seed] = &arguments[..] else {
        return Err(format!("expected 5 arguments, got {arguments:?}").into());
    };
    let emulator = Emulator::start(&EmulatorConfig {
        seed: seed.parse()?,
        thread_count: 1,
        ..EmulatorConfig::default()
    })?;
    if let Some(property) = emulator.list_unenforced_properties().first() {
        return Err(format!("not enforced: {property}").into());
    }
    let client = emulator.add_link(LinkParameters::for_site(
        Duration::from_millis(rtt_ms.parse()?),
        [download_kbit_s.parse()?, upload_kbit_s.parse()?],
        loss_fraction.parse()?,
    ));
    let server = emulator.add_link(LinkParameters::for_relay(SERVER_KBIT_S));
    println!("{}", emulator.add_route(client, server, 0)?.ip());
    for line in io::stdin().lines() {
        line?;
        let (counters, health) = (emulator.get_counters(client), emulator.get_health());
        println!(
            "{} {} {} {}",
            counters.download.wire_bytes,
            counters.upload.wire_bytes,
            health.delivered_packet_count,
            health.late_packet_count
        );
    }
    Ok(())
}
