//! One site's uplink, local network and firewall.

use std::{
    net::{SocketAddr, TcpStream},
    process::{Command, Stdio},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use gannet_link::{Host, LinkId, LinkParameters};

use super::Run;
use crate::{
    device::Attachment,
    system::{process::Process, slow_disk::SlowDisk},
    workload::Firewall,
};

const LAN_KBIT_S: u64 = 50_000;
/// The round-trip time between a host and the switch, which is half of that between two hosts.
const SWITCH_RTT: Duration = Duration::from_millis(2);
const PROXY_PORT: u16 = 3128;
const PROXY_START_TIMEOUT: Duration = Duration::from_secs(60);

/// The network of one site.
pub struct SiteNetwork {
    /// The link to the relay.
    pub uplink: LinkId,
    /// With a LAN or a proxy, a host for each device, and then one for the proxy.
    hosts: Vec<Arc<Host>>,
    proxy: Option<(SocketAddr, Process)>,
    /// With a LAN, each simulated device's link to the switch.
    simulated_links: Vec<LinkId>,
}

impl SiteNetwork {
    /// Creates the network of the site `site_index`. A proxy runs on `cores`.
    pub fn create(run: &Run, site_index: usize, cores: &[usize]) -> Result<Self> {
        let (site, emulator) = (&run.plan.sites[site_index], &run.network.emulator);
        let group = &run.plan.workload.groups[site.group_index];
        let uplink = run.network.add_site_link(run.plan, site_index, false);
        if group.firewall != Firewall::Open {
            emulator.block_udp(uplink);
        }
        let has_full_device = site
            .devices
            .clone()
            .any(|index| run.plan.devices[index].is_full);
        let has_proxy = has_full_device && group.firewall == Firewall::HttpsProxy;
        let mut network = Self {
            uplink,
            hosts: Vec::new(),
            proxy: None,
            simulated_links: Vec::new(),
        };
        if has_proxy || (has_full_device && group.site_lan) {
            let parameters = build_lan_parameters();
            network.hosts =
                emulator.add_lan(site.devices.len() + usize::from(has_proxy), parameters)?;
        }
        if has_proxy {
            network.proxy = Some(start_proxy(run, &network.hosts[site.devices.len()], cores)?);
        }
        Ok(network)
    }

    /// Adds the link of a simulated device to the local network.
    pub fn add_lan_link(&mut self, run: &Run) -> LinkId {
        let parameters = build_lan_parameters();
        let link = run.network.emulator.add_link(parameters);
        self.simulated_links.push(link);
        link
    }

    /// Returns where the processes of the site's full device at `offset` run.
    pub fn get_attachment(&self, offset: usize, slow_disk: Option<SlowDisk>) -> Attachment {
        Attachment {
            slow_disk,
            host: self.hosts.get(offset).cloned(),
            proxy_address: self.proxy.as_ref().map(|(address, _)| *address),
        }
    }

    /// Returns the address at which the device `device_index`, or its proxy, reaches `port` behind the link `server`.
    pub fn add_route(
        &self,
        run: &Run,
        device_index: usize,
        server: LinkId,
        port: u16,
    ) -> Result<SocketAddr> {
        let host = match self.proxy {
            Some(_) => self.hosts.last(),
            None => self
                .hosts
                .get(device_index - run.plan.get_site(device_index).devices.start),
        };
        let emulator = &run.network.emulator;
        Ok(
            match host.filter(|_| run.plan.devices[device_index].is_full) {
                Some(host) => emulator.add_host_route(host, self.uplink, server, port)?,
                None => emulator.add_route(self.uplink, server, port)?,
            },
        )
    }

    /// Makes the uplink and the local network carry packets, or drop them.
    pub fn set_online(&self, run: &Run, is_uplink_online: bool, is_lan_online: bool) {
        for link in self
            .hosts
            .iter()
            .map(|host| &host.link)
            .chain(&self.simulated_links)
        {
            run.network.emulator.set_online(*link, is_lan_online);
        }
        run.network
            .emulator
            .set_online(self.uplink, is_uplink_online);
    }
}

/// Adds a local network with a client's host and a proxy's, in that order, and starts the proxy on `cores`.
pub fn create_proxied_lan(
    run: &Run,
    cores: &[usize],
) -> Result<(Vec<Arc<Host>>, SocketAddr, Process)> {
    let hosts = run.network.emulator.add_lan(2, build_lan_parameters())?;
    let (address, process) = start_proxy(run, &hosts[1], cores)?;
    Ok((hosts, address, process))
}

fn build_lan_parameters() -> LinkParameters {
    LinkParameters::for_site(SWITCH_RTT, [LAN_KBIT_S; 2], 0.0)
}

/// Starts tinyproxy on `host`, passing only CONNECT to port 443, and waits until it listens.
fn start_proxy(run: &Run, host: &Host, cores: &[usize]) -> Result<(SocketAddr, Process)> {
    let config_path = run
        .options
        .layout
        .get_data_directory()
        .join("tinyproxy.conf");
    std::fs::write(
        &config_path,
        format!("Port {PROXY_PORT}\nListen 0.0.0.0\nConnectPort 443\nTimeout 600\n"),
    )?;
    let mut command = Command::new("tinyproxy");
    command
        .args(["-d", "-c"])
        .arg(config_path)
        .stdout(Stdio::null())
        .stderr(Stdio::null());
    let address = SocketAddr::from((host.address, PROXY_PORT));
    host.run_inside(|| {
        let process = Process::spawn(&mut command, cores)
            .context("cannot start tinyproxy, which `https_proxy` needs")?;
        let start = Instant::now();
        while TcpStream::connect(address).is_err() {
            ensure!(
                start.elapsed() < PROXY_START_TIMEOUT,
                "tinyproxy does not listen after {PROXY_START_TIMEOUT:?}"
            );
            std::thread::sleep(Duration::from_millis(5));
        }
        Ok((address, process))
    })?
}
