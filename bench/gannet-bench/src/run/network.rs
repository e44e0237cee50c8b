//! The emulated links of a run.

use std::net::{IpAddr, SocketAddr};

use anyhow::Result;
use gannet_link::{Emulator, EmulatorConfig, LinkId, LinkParameters};

use crate::{
    plan::Plan,
    workload::{Workload, round_bandwidth},
};

/// The bandwidth that one forwarding thread of the emulator is given.
const KBIT_S_PER_THREAD: f64 = 400_000.0;
/// The most forwarding threads.
const MAX_THREAD_COUNT: usize = 8;

/// The emulator with the relay's link. Sites add their own links.
pub struct Network {
    /// The emulator.
    pub emulator: Emulator,
    /// The link that all traffic to and from the relay shares.
    pub relay_link: LinkId,
    /// The emulator's forwarding threads.
    pub thread_count: usize,
}

impl Network {
    /// Starts the emulator on `cores`. The calling thread, and only what it starts later, can use the links.
    pub fn start(workload: &Workload, cores: &[usize], force_proxy: bool) -> Result<Self> {
        let thread_count = (workload.relay_bandwidth_kbit_s / KBIT_S_PER_THREAD).ceil() as usize;
        let thread_count = thread_count
            .min(MAX_THREAD_COUNT)
            .min(cores.len() / 2)
            .max(1);
        let emulator = Emulator::start(&EmulatorConfig {
            seed: workload.seed,
            thread_count,
            cores: cores.to_vec(),
            force_proxy,
        })?;
        let relay_link = emulator.add_link(LinkParameters::for_relay(round_bandwidth(
            workload.relay_bandwidth_kbit_s,
        )));
        Ok(Self {
            emulator,
            relay_link,
            thread_count,
        })
    }

    /// Adds the link of the site `site_index`, or with `is_copy` one like it that loses other packets.
    pub fn add_site_link(&self, plan: &Plan, site_index: usize, is_copy: bool) -> LinkId {
        let (parameters, profile, seed) = plan.describe_link(site_index);
        self.emulator
            .add_seeded_link(parameters, profile, (!is_copy).then_some(seed))
    }

    /// Returns the address on which servers listen.
    pub fn get_listen_address(&self) -> IpAddr {
        self.emulator.get_listen_address()
    }

    /// Returns the address at which the site behind `link` reaches `port` behind the relay's link.
    pub fn add_relay_route(&self, link: LinkId, port: u16) -> Result<SocketAddr> {
        Ok(self.emulator.add_route(link, self.relay_link, port)?)
    }
}
