//! Checks the emulator with real sockets. A loaded machine only makes traffic slower, so time is
//! asserted only as a lower bound.

use std::{
    io::{ErrorKind, Read, Write},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream, UdpSocket},
    thread,
    time::{Duration, Instant},
};

use gannet_link::{Emulator, EmulatorConfig, LinkId, LinkParameters};

const RTT: Duration = Duration::from_millis(40);
const TIMEOUT: Duration = Duration::from_secs(30);

#[test]
fn tcp_transfer_between_sites_crosses_both_links() {
    for force_proxy in [false, true] {
        let emulator = start_emulator(force_proxy);
        let (client, server) = (add_site(&emulator, 0.0), add_site(&emulator, 0.0));
        let address = start_echo_server(&emulator, client, server);
        let payload: Vec<u8> = (0..200_000).map(|index| (index % 251) as u8).collect();
        let start_time = Instant::now();
        let mut stream = TcpStream::connect(address).unwrap();
        stream.write_all(&payload).unwrap();
        stream.shutdown(Shutdown::Write).unwrap();
        let mut echoed = Vec::new();
        stream.read_to_end(&mut echoed).unwrap();

        assert!(echoed == payload);
        // Two round trips over two links, and 200 ms through each 8 Mbit/s uplink.
        assert!(start_time.elapsed() >= 4 * RTT + Duration::from_millis(400));
        for link in [client, server] {
            let counters = emulator.get_counters(link);
            assert!(counters.upload.wire_bytes >= 200_000, "{counters:?}");
            assert!(counters.download.wire_bytes >= 200_000, "{counters:?}");
        }
        if force_proxy {
            let properties = emulator.list_unenforced_properties();
            assert!(properties.contains(&"packet loss".to_owned()));
        }
    }
}

#[test]
fn offline_link_is_silent_and_the_stream_resumes_when_it_returns() {
    for force_proxy in [false, true] {
        let emulator = start_emulator(force_proxy);
        let site = add_site(&emulator, 0.0);
        let relay = emulator.add_link(LinkParameters::for_relay(1_000_000));
        let mut stream = TcpStream::connect(start_echo_server(&emulator, site, relay)).unwrap();
        emulator.set_online(site, false);
        stream.write_all(b"request").unwrap();
        stream.shutdown(Shutdown::Write).unwrap();
        stream.set_read_timeout(Some(10 * RTT)).unwrap();
        let error = stream.read(&mut [0; 1]).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::WouldBlock);

        emulator.set_online(site, true);
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        assert_eq!(std::io::read_to_string(stream).unwrap(), "request");
    }
}

#[test]
fn datagrams_arrive_in_order_unless_counted_as_lost() {
    const DATAGRAM_COUNT: u8 = 100;
    let Some((emulator, site, client, server)) = create_udp_pair(0.3) else {
        return;
    };
    for index in 0..DATAGRAM_COUNT {
        client.send(&[index]).unwrap();
    }
    let deadline = Instant::now() + TIMEOUT;
    while emulator.get_counters(site).upload.packet_count < DATAGRAM_COUNT.into() {
        assert!(Instant::now() < deadline);
        thread::yield_now();
    }
    let counters = emulator.get_counters(site).upload;
    assert_eq!(counters.wire_bytes, 29 * u64::from(DATAGRAM_COUNT));
    assert!((15..45).contains(&counters.lost_packet_count));
    let received: Vec<u8> = (counters.lost_packet_count..DATAGRAM_COUNT.into())
        .map(|_| {
            let mut datagram = [0];
            server.recv(&mut datagram).unwrap();
            datagram[0]
        })
        .collect();
    assert!(received.is_sorted());
    server.set_read_timeout(Some(5 * RTT)).unwrap();
    assert!(server.recv(&mut [0]).is_err());
}

#[test]
fn closed_udp_port_is_reported_to_the_sender() {
    let Some((_emulator, _, client, server)) = create_udp_pair(0.0) else {
        return;
    };
    drop(server);
    client.send(b"request").unwrap();
    let error = client.recv(&mut [0]).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::ConnectionRefused);
}

#[test]
fn tcp_passes_a_small_mtu_when_the_middlebox_clamps_its_segments() {
    let emulator = start_emulator(false);
    if !emulator.check_test_support() {
        return;
    }
    let parameters = LinkParameters::for_site(RTT, [8000; 2], 0.0);
    let site = emulator.add_profiled_link(parameters, "mtu_1200_mss_clamped".parse().unwrap());
    let relay = emulator.add_link(LinkParameters::for_relay(1_000_000));
    let mut stream = TcpStream::connect(start_echo_server(&emulator, site, relay)).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream.write_all(&[b'a'; 20_000]).unwrap();
    stream.shutdown(Shutdown::Write).unwrap();
    assert_eq!(std::io::read_to_string(stream).unwrap().len(), 20_000);
    let counters = emulator.get_counters(site);
    assert_eq!(
        counters.upload.filtered_bytes + counters.download.filtered_bytes,
        0
    );
}

fn start_emulator(force_proxy: bool) -> Emulator {
    let config = EmulatorConfig {
        force_proxy,
        thread_count: 1,
        ..EmulatorConfig::default()
    };
    Emulator::start(&config).unwrap()
}

fn add_site(emulator: &Emulator, loss_fraction: f64) -> LinkId {
    emulator.add_link(LinkParameters::for_site(RTT, [80_000, 8000], loss_fraction))
}

/// Starts a server that reads one stream to its end and then writes it back.
fn start_echo_server(emulator: &Emulator, client: LinkId, server: LinkId) -> SocketAddr {
    let listener = TcpListener::bind((emulator.get_listen_address(), 0)).unwrap();
    let port = listener.local_addr().unwrap().port();
    thread::spawn(move || {
        let mut stream = listener.accept().unwrap().0;
        let mut request = Vec::new();
        stream.read_to_end(&mut request).unwrap();
        stream.write_all(&request).unwrap();
    });
    emulator.add_route(client, server, port).unwrap()
}

/// Returns a connected client and its server, or `None` where only the TCP proxy is available.
fn create_udp_pair(loss_fraction: f64) -> Option<(Emulator, LinkId, UdpSocket, UdpSocket)> {
    let emulator = start_emulator(false);
    if !emulator.check_test_support() {
        return None;
    }
    let site = add_site(&emulator, loss_fraction);
    let relay = emulator.add_link(LinkParameters::for_relay(1_000_000));
    let [client, server] = [(); 2].map(|()| {
        let socket = UdpSocket::bind((emulator.get_listen_address(), 0)).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        socket
    });
    let port = server.local_addr().unwrap().port();
    let address = emulator.add_route(site, relay, port).unwrap();
    client.connect(address).unwrap();
    Some((emulator, site, client, server))
}
