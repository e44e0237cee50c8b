//! Lets a server's successor tell idle clients at once that their connections are gone.
//!
//! Otherwise they learn it from the answer to their next keepalive, up to 35 s later.

use std::{
    net::{IpAddr, Ipv6Addr, SocketAddr},
    sync::Arc,
};

use super::{
    packet::{ConnectionId, Header},
    server::Router,
    socket::Socket,
};

/// The UDP connections of a group of listeners.
#[derive(Clone)]
pub struct UdpConnections {
    pub(crate) router: Arc<Router>,
    pub(crate) socket: Arc<Socket>,
    pub(crate) fair_queue: crate::fair_queue::FairQueue,
}

impl UdpConnections {
    /// The length of one connection in [`Self::encode_records`].
    pub const RECORD_BYTES: usize = 44;

    /// Has the listeners ignore new UDP clients while `count` connections are open. Those fall back to TCP.
    pub fn set_limit(&self, count: usize) {
        self.router.set_limit(count);
    }

    /// Returns whether further handshakes would be ignored soon, or would only wait for the thread of this handle's listener.
    pub fn is_congested(&self) -> bool {
        self.router.is_crowded() || self.fair_queue.is_congested()
    }

    /// Waits until a connection has opened since the last such wait ended.
    pub async fn wait_for_new_connection(&self) {
        self.router.has_new_connection.notified().await;
    }

    /// Returns the id, the client's port and address, and the local address of every open connection.
    pub fn encode_records(&self) -> Vec<u8> {
        let mut records = Vec::new();
        for ((address, connection_id), route) in self.router.connections.read().iter() {
            records.extend(connection_id);
            records.extend(address.port().to_be_bytes());
            records.extend(encode_address(Some(address.ip())));
            records.extend(encode_address(route.local_ip));
        }
        records
    }

    /// Sends a reset to each connection in `records`, which an earlier server on this port encoded.
    pub fn send_resets(&self, records: &[u8]) {
        for record in records.chunks_exact(Self::RECORD_BYTES) {
            if let Some((connection_id, address, local_ip)) = decode_record(record) {
                let reset = Header::Reset.encode(&connection_id);
                // The client's next keepalive repeats a reset that was not sent.
                let _ = self.socket.send(address, local_ip, &reset, reset.len());
            }
        }
    }
}

/// Returns the IP version, or 0 for none, and 16 bytes.
fn encode_address(address: Option<IpAddr>) -> impl Iterator<Item = u8> {
    let (version, address) = match address {
        Some(IpAddr::V4(address)) => (4, address.to_ipv6_mapped()),
        Some(IpAddr::V6(address)) => (6, address),
        None => (0, Ipv6Addr::UNSPECIFIED),
    };
    std::iter::once(version).chain(address.octets())
}

fn decode_address([version, octets @ ..]: [u8; 17]) -> Option<IpAddr> {
    match version {
        4 => Ipv6Addr::from(octets).to_ipv4_mapped().map(IpAddr::from),
        6 => Some(octets.into()),
        _ => None,
    }
}

fn decode_record(record: &[u8]) -> Option<(ConnectionId, SocketAddr, Option<IpAddr>)> {
    let (connection_id, remainder) = record.split_first_chunk()?;
    let (port, remainder) = remainder.split_first_chunk()?;
    let (remote_ip, local_ip) = remainder.split_first_chunk()?;
    let address = SocketAddr::new(decode_address(*remote_ip)?, u16::from_be_bytes(*port));
    Some((
        *connection_id,
        address,
        decode_address(*local_ip.first_chunk()?),
    ))
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use crate::{HANDSHAKE_TIMEOUT, Identity, Listener, Protocol, connect_with_protocol};

    #[tokio::test]
    async fn reset_of_a_listed_connection_ends_it_at_the_client() {
        let identity = Identity::from_seed(&[1; 32]);
        let address = ([127, 0, 0, 1], 0).into();
        let mut listener = Listener::bind(address, &identity).await.unwrap();
        let (url, connections) = (listener.get_url(), listener.get_udp_connections());
        let connect = connect_with_protocol(&url, &identity, HANDSHAKE_TIMEOUT, Protocol::Udp);
        let mut client = connect.await.unwrap();
        client.write_all(&[1]).await.unwrap();
        client.flush().await.unwrap();
        let mut server = listener.accept().await;
        server.write_all(&[2]).await.unwrap();
        server.flush().await.unwrap();
        assert_eq!(client.read_u8().await.unwrap(), 2);

        connections.wait_for_new_connection().await;
        // A torn or damaged record is skipped.
        let records = [vec![0xff; 44], connections.encode_records(), vec![4; 20]].concat();
        connections.send_resets(&records);
        let error = client.read_u8().await.unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
    }
}
