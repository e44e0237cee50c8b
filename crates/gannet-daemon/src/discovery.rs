//! Finds peers on the local network with mDNS.
//!
//! An announcement holds an address, a port and the device's pin, and nothing about any
//! repository. It is only a hint: the connection authenticates the pin.

use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr, SocketAddrV6},
    sync::Arc,
    thread,
};

use gannet::PeerKey;
use mdns_sd::{IfKind, ResolvedService, ScopedIp, ServiceDaemon, ServiceEvent, ServiceInfo};
use netwatcher::IpRecord;
use parking_lot::Mutex;

const SERVICE_TYPE: &str = "_gannet._tcp.local.";
const PIN_PROPERTY: &str = "pin";
/// The port for IPv6, which is then served only on link-local addresses.
const LINK_LOCAL_PORT_PROPERTY: &str = "port6";
/// How often mdns-sd looks for new interfaces.
const INTERFACE_CHECK_INTERVAL_SECONDS: u32 = 2;

/// A change in the set of announced peers.
#[derive(Debug)]
pub(super) enum DiscoveryEvent {
    Found(PeerKey, SocketAddr),
    Lost(PeerKey),
}

/// Announces this device and browses for others until dropped.
pub(super) struct Discovery(Arc<Browser>);

struct Browser {
    service: ServiceDaemon,
    own_key: PeerKey,
    announcement: ServiceInfo,
    /// It is no larger than the bounded cache of mdns-sd.
    keys_by_instance: Mutex<HashMap<String, PeerKey>>,
    handle_event: Box<dyn Fn(DiscoveryEvent) + Send + Sync>,
}

impl Discovery {
    /// Uses the interfaces that `listen_address` covers. IPv6 link-local peers are served on `link_local_port`, if that differs.
    pub(super) fn start(
        own_key: PeerKey,
        listen_address: SocketAddr,
        link_local_port: Option<u16>,
        handle_event: impl Fn(DiscoveryEvent) + Send + Sync + 'static,
    ) -> Result<Self, mdns_sd::Error> {
        let discovery = Self(Arc::new(Browser {
            service: ServiceDaemon::new()?,
            own_key,
            announcement: build_announcement(own_key, listen_address, link_local_port)?,
            keys_by_instance: Mutex::default(),
            handle_event: Box::new(handle_event),
        }));
        let service = &discovery.0.service;
        service.set_ip_check_interval(INTERFACE_CHECK_INTERVAL_SECONDS)?;
        service.disable_interface(IfKind::All)?;
        service.enable_interface(match listen_address.ip() {
            IpAddr::V4(address) if address.is_unspecified() && link_local_port.is_none() => {
                IfKind::IPv4
            }
            address if address.is_unspecified() => IfKind::All,
            address => IfKind::Addr(address),
        })?;
        discovery.0.start_query()?;
        Ok(discovery)
    }

    /// Returns a function that queries at once. The interval between queries otherwise grows to an hour.
    pub(super) fn create_query_function(&self) -> impl Fn() + Send + Sync + use<> {
        let browser = Arc::downgrade(&self.0);
        move || {
            if let Some(Err(error)) = browser.upgrade().as_ref().map(Browser::start_query) {
                tracing::warn!(%error, "cannot search the local network");
            }
        }
    }
}

impl Browser {
    /// Announces this device and replaces the running query, whose thread then ends.
    fn start_query(self: &Arc<Self>) -> Result<(), mdns_sd::Error> {
        // A device does not answer its own query, so those that it finds would not find it.
        self.service.register(self.announcement.clone())?;
        let (events, browser) = (self.service.browse(SERVICE_TYPE)?, self.clone());
        thread::spawn(move || {
            events
                .iter()
                .for_each(|event| browser.handle_service_event(event))
        });
        Ok(())
    }

    fn handle_service_event(&self, event: ServiceEvent) {
        let mut keys = self.keys_by_instance.lock();
        let previous_key = match event {
            ServiceEvent::ServiceResolved(service) => {
                let interfaces = netwatcher::list_interfaces().unwrap_or_default();
                let subnets =
                    Vec::from_iter(interfaces.into_values().flat_map(|interface| interface.ips));
                let announcement = parse_announcement(&service, &subnets);
                let Some((key, address)) = announcement.filter(|(key, _)| *key != self.own_key)
                else {
                    return;
                };
                if !keys.contains_key(&service.fullname) {
                    // That device then finds this one at once. Its query and the answer each wait up to 50 ms.
                    // mdns-sd sends a record at most once per second, and fails only if it has stopped or is overloaded.
                    let _ = self.service.register(self.announcement.clone());
                }
                (self.handle_event)(DiscoveryEvent::Found(key, address));
                keys.insert(service.fullname, key)
            }
            ServiceEvent::ServiceRemoved(_, instance) => keys.remove(&instance),
            _ => None,
        };
        if let Some(key) = previous_key.filter(|key| !keys.values().any(|other| other == key)) {
            (self.handle_event)(DiscoveryEvent::Lost(key));
        }
    }
}

impl Drop for Discovery {
    fn drop(&mut self) {
        // Waiting lets the goodbye packet leave. An error means that the service has stopped already.
        if let Ok(status) = self.0.service.shutdown() {
            let _ = status.recv_timeout(std::time::Duration::from_secs(1));
        }
    }
}

fn build_announcement(
    key: PeerKey,
    address: SocketAddr,
    link_local_port: Option<u16>,
) -> Result<ServiceInfo, mdns_sd::Error> {
    // The machine's own host name often contains its user's name.
    let instance = format!("gannet-{key:.16}");
    let host = format!("{instance}.local.");
    let mut properties = vec![(PIN_PROPERTY, key.to_string())];
    properties.extend(link_local_port.map(|port| (LINK_LOCAL_PORT_PROPERTY, port.to_string())));
    if address.ip().is_unspecified() {
        ServiceInfo::new(
            SERVICE_TYPE,
            &instance,
            &host,
            (),
            address.port(),
            &properties[..],
        )
        .map(ServiceInfo::enable_addr_auto)
    } else {
        ServiceInfo::new(
            SERVICE_TYPE,
            &instance,
            &host,
            address.ip(),
            address.port(),
            &properties[..],
        )
    }
}

/// Returns the announced key, and the address most likely to be reachable from the local `subnets`.
fn parse_announcement(
    service: &ResolvedService,
    subnets: &[IpRecord],
) -> Option<(PeerKey, SocketAddr)> {
    let (key, port) = (
        service.get_property_val_str(PIN_PROPERTY)?.parse().ok()?,
        service.get_port(),
    );
    let link_local_port =
        (service.get_property_val_str(LINK_LOCAL_PORT_PROPERTY)).and_then(|text| text.parse().ok());
    let addresses = service
        .get_addresses()
        .iter()
        .filter_map(|address| match address {
            ScopedIp::V6(address) if address.addr().is_unicast_link_local() => {
                let port = link_local_port.unwrap_or(port);
                Some(SocketAddrV6::new(*address.addr(), port, 0, address.scope_id().index).into())
            }
            ScopedIp::V6(_) if link_local_port.is_some() => None,
            address => Some(SocketAddr::new(address.to_ip_addr(), port)),
        });
    let rank_address = |address: &SocketAddr| {
        let ip = address.ip();
        // Many machines have the same address on a virtual bridge.
        let is_own = ip.is_loopback() || subnets.iter().any(|subnet| subnet.ip == ip);
        let is_on_link = subnets.iter().any(|subnet| is_in_subnet(ip, subnet));
        let is_global_ipv6 = matches!(ip, IpAddr::V6(ip) if !ip.is_unicast_link_local());
        (is_own, !is_on_link, is_global_ipv6, *address)
    };
    Some((key, addresses.min_by_key(rank_address)?))
}

fn is_in_subnet(address: IpAddr, subnet: &IpRecord) -> bool {
    let common_bit_count = match (address, subnet.ip) {
        (IpAddr::V4(left), IpAddr::V4(right)) => (left.to_bits() ^ right.to_bits()).leading_zeros(),
        (IpAddr::V6(left), IpAddr::V6(right)) => (left.to_bits() ^ right.to_bits()).leading_zeros(),
        _ => return false,
    };
    common_bit_count >= subnet.prefix_len.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_announcement_holds_only_the_pin_and_the_address() {
        let (key, address) = (PeerKey([7; 32]), "192.0.2.1:7447".parse().unwrap());
        let service = build_announcement(key, address, None)
            .unwrap()
            .as_resolved_service();
        assert_eq!(service.get_properties().len(), 1);
        assert_eq!(service.host, "gannet-0707070707070707.local.");
        assert_eq!(parse_announcement(&service, &[]), Some((key, address)));
    }
}
