//! Daemons behind one uplink, whose local network outlasts it.
//!
//! The ignored test is a measurement. `GANNET_MEASURED_DEVICE` names another build to run:
//! `cargo test --release -p gannet-cli --test process links::sites -- --ignored --nocapture`

use std::{thread::sleep, time::Instant};

use gannet_link::LinkProfile;

use super::*;

/// The daemons of a site, and a colleague whose path to the relay crosses no link.
struct Camp {
    members: Vec<(Device, Process)>,
    colleague: Device,
    site: Site,
}

impl Camp {
    /// Starts a daemon of each of `executables`, and waits until all are connected to each other and to the relay.
    fn start(site: Site, executables: &[&'static str]) -> Self {
        let admin = site.create_device("admin", site.relay_ip);
        let devices =
            Vec::from_iter(
                executables
                    .iter()
                    .enumerate()
                    .map(|(index, executable)| Device {
                        executable,
                        ..site.environment.create_device(&format!("member-{index}"))
                    }),
            );
        devices
            .iter()
            .for_each(|device| admin.add_member(device, "writer"));
        let colleague = idle::add_colleague(&site, &admin);
        let remotes = admin.run_json(&["remote", "list"]);
        let members = Vec::from_iter(devices.into_iter().map(|device| {
            device.run_ok(&["clone", remotes["remotes"][0]["url"].as_str().unwrap(), "."]);
            let daemon = device.start_daemon(&["--events", "--listen", "0.0.0.0:0"]);
            (device, daemon)
        }));
        for (_, daemon) in &members {
            wait_until(
                "the daemon is connected to the relay and its neighbors",
                || daemon.read_stderr().matches("connected to").count() >= executables.len(),
            );
        }
        Self {
            members,
            colleague,
            site,
        }
    }

    /// Cuts the uplink, and has each member save a file, which reaches the others. Returns once all have noticed the outage.
    fn work_offline(&mut self) {
        self.site.emulator.set_online(self.site.link, false);
        for (index, (device, _)) in self.members.iter().enumerate() {
            device.write_file(
                &format!("{index}.bin"),
                generate_bytes(index as u64, FILE_BYTES),
            );
        }
        let member_count = self.members.len();
        for (device, daemon) in &mut self.members {
            (0..member_count).for_each(|index| wait_for_member_file(device, index));
            daemon.wait_for_log("remote is disconnected");
        }
        self.colleague
            .write_file("received.bin", generate_bytes(9, RECEIVED_BYTES));
        self.colleague.run_ok(&["sync"]);
    }

    /// Restores the uplink, and waits until the members and the colleague have all files.
    fn reconnect(&self) {
        self.site.emulator.set_online(self.site.link, true);
        for (device, _) in &self.members {
            device.wait_for_file("received.bin", generate_bytes(9, RECEIVED_BYTES));
            wait_until("the relay holds everything", || is_everything_held(device));
        }
        self.colleague.run_ok(&["sync"]);
        for index in 0..self.members.len() {
            let expected = generate_bytes(index as u64, FILE_BYTES);
            assert!(self.colleague.read_file(&format!("{index}.bin")) == Some(expected));
        }
    }
}

const FILE_BYTES: usize = 50_000;
const RECEIVED_BYTES: usize = 150_000;

fn wait_for_member_file(device: &Device, index: usize) {
    device.wait_for_file(
        &format!("{index}.bin"),
        generate_bytes(index as u64, FILE_BYTES),
    );
}

fn start_camp(executables: &[&'static str]) -> Option<Camp> {
    let site = Site::start(create_link(50, [80_000, 10_000]), &[])?;
    Some(Camp::start(site, executables))
}

#[test]
fn work_from_an_outage_crosses_the_uplink_without_a_paused_member() {
    // The greatest key or the first to connect leads, so each member is paused once.
    for paused_index in 0..2 {
        let Some(mut camp) = start_camp(&[EXECUTABLE; 2]) else {
            return;
        };
        camp.work_offline();
        let (_, daemon) = &mut camp.members[paused_index];
        daemon.send_signal(Signal::STOP);
        let (device, _) = &camp.members[1 - paused_index];
        camp.site.emulator.set_online(camp.site.link, true);
        device.wait_for_file("received.bin", generate_bytes(9, RECEIVED_BYTES));
        wait_until("the relay holds everything", || is_everything_held(device));
        camp.members[paused_index].1.send_signal(Signal::CONT);
        camp.reconnect();
    }
}

#[test]
fn site_with_release_0_4_0_syncs_after_an_outage() {
    let Ok(path) = std::env::var("GANNET_0_4_0") else {
        return;
    };
    let released: &str = path.leak();
    for executables in [
        [released, EXECUTABLE, EXECUTABLE],
        [EXECUTABLE, released, released],
    ] {
        let Some(mut camp) = start_camp(&executables) else {
            return;
        };
        camp.work_offline();
        camp.reconnect();
    }
}

#[test]
#[ignore = "a measurement"]
fn measure_saves_beside_the_photographs_of_neighbors() {
    let executable = std::env::var("GANNET_MEASURED_DEVICE").map_or(EXECUTABLE, |path| path.leak());
    let parameters = "vsat_steady"
        .parse::<LinkProfile>()
        .unwrap()
        .get_reference_parameters();
    let camp = Camp::start(Site::start(parameters, &[]).unwrap(), &[executable; 4]);
    let _daemon = camp.colleague.start_daemon(&[]);
    let measure_saves = |round: u64| {
        Vec::from_iter(
            camp.members
                .iter()
                .zip(4 * round..)
                .map(|((device, _), seed)| {
                    sleep(Duration::from_secs(3));
                    let (name, content, start_time) = (
                        format!("{seed}.pdf"),
                        generate_bytes(seed, 200_000),
                        Instant::now(),
                    );
                    device.write_file(&name, &content);
                    camp.colleague.wait_for_file(&name, content);
                    start_time.elapsed()
                }),
        )
    };
    println!("200 kB on an idle link: {:.1?}", measure_saves(0));
    for ((device, _), seed) in camp.members.iter().zip(100..) {
        device.write_file(&format!("IMG_{seed}.JPG"), generate_bytes(seed, 2_700_000));
    }
    sleep(Duration::from_secs(8));
    println!("200 kB beside photographs: {:.1?}", measure_saves(1));
}
