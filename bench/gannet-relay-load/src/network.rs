//! The emulated links between the devices and one relay.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use gannet_link::{Emulator, Host, LinkId, LinkParameters};
use gannet_transport::url::RemoteUrl;

use crate::scenario::Network;

pub struct Links<'a> {
    pub emulator: &'a Emulator,
    /// The relay's link and those of the sites. Without them, devices use loopback.
    shared_links: Option<(LinkId, Vec<LinkId>)>,
}

impl<'a> Links<'a> {
    pub fn new(emulator: &'a Emulator, network: Option<&Network>) -> Self {
        let add_links = |network: &Network| {
            let rtt = Duration::from_millis(network.rtt_ms);
            let site = LinkParameters::for_site(rtt, network.site_bandwidth_kbit_s, 0.0);
            (
                emulator.add_link(LinkParameters::for_relay(network.relay_bandwidth_kbit_s)),
                Vec::from_iter((0..network.site_count).map(|_| emulator.add_link(site))),
            )
        };
        Self {
            emulator,
            shared_links: network.map(add_links),
        }
    }

    /// Returns a new network namespace, which has ports of its own, unless devices use loopback.
    pub fn add_host(&self) -> Result<Option<Arc<Host>>> {
        if self.shared_links.is_none() {
            return Ok(None);
        }
        // No packet crosses the host's own link.
        Ok(self
            .emulator
            .add_lan(1, LinkParameters::for_relay(1))?
            .pop())
    }

    /// Returns `url`, whose relay listens on `port`, as each site reaches it.
    pub fn list_site_urls(
        &self,
        url: &RemoteUrl,
        port: u16,
        host: Option<&Arc<Host>>,
    ) -> Result<Vec<RemoteUrl>> {
        match &self.shared_links {
            Some((_, sites)) => (sites
                .iter()
                .map(|site| self.add_route(*site, url, port, host)))
            .collect(),
            None => Ok(vec![url.clone()]),
        }
    }

    /// Returns `url`, whose relay listens on `port`, as `host` reaches it over the link `site`.
    pub fn add_route(
        &self,
        site: LinkId,
        url: &RemoteUrl,
        port: u16,
        host: Option<&Arc<Host>>,
    ) -> Result<RemoteUrl> {
        let (relay_link, _) = self
            .shared_links
            .as_ref()
            .expect("the scenario has a network");
        let address = match host {
            Some(host) => self
                .emulator
                .add_host_route(host, site, *relay_link, port)?,
            None => self.emulator.add_route(site, *relay_link, port)?,
        };
        Ok(RemoteUrl {
            token: url.token.clone(),
            ..RemoteUrl::new(address, url.pin)
        })
    }
}
