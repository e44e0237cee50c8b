//! Notices that a connection's source address is no longer the one that the host would choose.

use std::{
    net::{IpAddr, SocketAddr, UdpSocket},
    time::Duration,
};

use crate::{
    ByteCounters,
    tick::{TICK, sleep_until_tick},
    udp::get_wildcard_address,
};

/// A silent connection is checked after the first of these, and then ever more rarely, down to the second.
const CHECK_INTERVALS: [Duration; 2] = [TICK, Duration::from_secs(2)];

/// The server or proxy of a connection, and the local address that reached it.
#[derive(Clone, Copy, Debug)]
pub(super) struct NextHop {
    destination: SocketAddr,
    source: Option<IpAddr>,
}

impl NextHop {
    /// Records the address from which packets to `destination` leave now.
    pub(super) fn find(destination: SocketAddr) -> Self {
        Self {
            destination,
            source: find_source(destination),
        }
    }
}

/// Completes once the connection with `counters` is silent and packets to `next_hop` would leave from another address.
pub(super) async fn detect_address_change(next_hop: NextHop, counters: &ByteCounters) {
    let mut interval = CHECK_INTERVALS[0];
    loop {
        let received_bytes = counters.get_bytes_received();
        sleep_until_tick(interval).await;
        if counters.get_bytes_received() != received_bytes {
            interval = CHECK_INTERVALS[0];
        } else if find_source(next_hop.destination)
            .zip(next_hop.source)
            .is_some_and(|(current, initial)| current != initial)
        {
            return tracing::debug!("the local address has changed");
        } else {
            interval = CHECK_INTERVALS[1].min(2 * interval);
        }
    }
}

/// Returns `None` if there is no route, in which case the old address may still return. It sends nothing.
pub(super) fn find_source(destination: SocketAddr) -> Option<IpAddr> {
    let socket = UdpSocket::bind(get_wildcard_address(destination)).ok()?;
    socket.connect(destination).ok()?;
    Some(socket.local_addr().ok()?.ip())
}
