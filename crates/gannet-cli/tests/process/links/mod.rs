//! Devices behind narrow links, firewalls and proxies. Each test has a network namespace with no way out.

mod firewalls;
mod https;
mod idle;
mod metered;
mod mirror;
mod narrow;
mod order;
mod profiles;
mod sites;
mod time_shares;
mod windows;

use std::{fs, net::IpAddr, process::Command, time::Duration};

use gannet_link::{Emulator, EmulatorConfig, LinkCounters, LinkId, LinkParameters};
use serde_json::Value;

use crate::harness::*;

const RELAY_PORT: u16 = 7447;

/// A site's link and a relay behind it.
struct Site {
    relay: Option<Process>,
    /// The relay's URL by a path that crosses no link.
    direct_url: String,
    /// The relay's address from the site.
    relay_ip: IpAddr,
    link: LinkId,
    relay_link: LinkId,
    emulator: Emulator,
    environment: Environment,
}

fn create_link(rtt_ms: u64, bandwidth_kbit_s: [u64; 2]) -> LinkParameters {
    LinkParameters::for_site(Duration::from_millis(rtt_ms), bandwidth_kbit_s, 0.0)
}

impl Site {
    /// Returns `None` where a namespace is not permitted.
    fn start(parameters: LinkParameters, relay_arguments: &[&str]) -> Option<Self> {
        Self::start_with_command(
            Environment::new(),
            build_command(),
            parameters,
            relay_arguments,
        )
    }

    /// Starts the relay with `command`, and its data in `relay` of `environment`.
    fn start_with_command(
        environment: Environment,
        mut command: Command,
        parameters: LinkParameters,
        relay_arguments: &[&str],
    ) -> Option<Self> {
        let emulator = Emulator::start(&EmulatorConfig::default()).unwrap();
        emulator.check_test_support().then_some(())?;
        check_prerequisite(&[
            "nft",
            "add table inet site; add chain inet site output { type filter hook output priority 0; }",
        ])?;
        let [link, relay_link] =
            [parameters, LinkParameters::for_relay(1_000_000)].map(|link| emulator.add_link(link));
        command.args([
            "relay",
            "--listen",
            &format!("0.0.0.0:{RELAY_PORT}"),
            "--data",
        ]);
        let mut relay = Process::spawn(
            command
                .arg(environment.get_path("relay"))
                .args(relay_arguments),
        );
        Some(Self {
            direct_url: relay.read_url().replace("0.0.0.0", "127.0.0.1"),
            relay: Some(relay),
            relay_ip: emulator
                .add_route(link, relay_link, RELAY_PORT)
                .unwrap()
                .ip(),
            link,
            relay_link,
            emulator,
            environment,
        })
    }

    /// Creates a device whose own repository is on the relay, which it now reaches as `host`.
    fn create_device(&self, name: &str, host: impl ToString) -> Device {
        let mut device = self.environment.create_device(name);
        device
            .variables
            .extend(["HTTPS_PROXY", "ALL_PROXY", "NO_PROXY"].map(|name| (name, "".into())));
        device.run_ok(&["init", "--relay", &self.direct_url]);
        device.run_ok(&["sync"]);
        let url = self.direct_url.replace("127.0.0.1", &host.to_string());
        device.run_ok(&[
            "remote",
            "set",
            &format!("127.0.0.1:{RELAY_PORT}"),
            "--url",
            &url,
        ]);
        device
    }

    /// Applies the nftables `rule` to what devices send to the relay. A proxy runs as another user.
    fn add_firewall_rule(&self, rule: &str) {
        run_tool(
            "nft",
            &format!(
                "add rule inet site output ip daddr {} meta skuid 0 {rule}",
                self.relay_ip
            ),
        );
    }

    fn get_counters(&self) -> LinkCounters {
        self.emulator.get_counters(self.link)
    }

    /// Returns `gannet sync` for a `device` that resolves names only from the `hosts` file.
    fn build_sync_with_hosts(&self, device: &Device, hosts: &str) -> Command {
        let [hosts_path, switch_path] =
            ["hosts", "nsswitch.conf"].map(|name| self.environment.get_path(name));
        fs::write(&hosts_path, hosts).unwrap();
        fs::write(&switch_path, "hosts: files\n").unwrap();
        let script = r#"mount --bind "$1" /etc/hosts && mount --bind "$2" /etc/nsswitch.conf && exec "$0" sync"#;
        let mut command = Command::new("unshare");
        command
            .args(["--mount", "sh", "-c", script, EXECUTABLE])
            .args([hosts_path, switch_path]);
        command
            .env("GANNET_HOME", &device.home)
            .envs(device.variables.clone())
            .current_dir(&device.directory);
        command
    }
}

#[track_caller]
fn run_tool(program: &str, arguments: &str) {
    Process::spawn(Command::new(program).args(arguments.split(' ')))
        .wait()
        .assert_status(0);
}

#[track_caller]
fn push_file(device: &Device, seed: u64, byte_count: usize) {
    device.write_file(&format!("file-{seed}"), generate_bytes(seed, byte_count));
    device.run_ok(&["sync"]);
    assert!(is_everything_held(device));
}

fn is_everything_held(device: &Device) -> bool {
    let status = device.get_status();
    status["operations_not_held"] == 0
        && status["blocks_not_held"] == 0
        && status["uncommitted"] == serde_json::json!([])
}

/// Returns the route that the device's last connection took.
fn read_route(device: &Device) -> Value {
    let record = fs::read(&list_files(&device.home.join("links"))[0]).unwrap();
    serde_json::from_slice::<Value>(&record).unwrap()["routes"][0][1]["route"].take()
}
