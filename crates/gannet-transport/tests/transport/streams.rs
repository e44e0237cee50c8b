//! What a working connection provides.

use gannet_transport::MAX_EARLY_BYTES;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn streams_of_every_size_arrive_in_both_directions() {
    let url = create_url(start_echo_server(LOOPBACK).await);
    for protocol in PROTOCOLS {
        for byte_count in [0, 1, 32_767, 32_768, MAX_EARLY_BYTES + 1, 20_000_000] {
            let connection = open_connection(&url, protocol).await;
            let counters = connection.get_counters();
            check_echo(connection, byte_count).await.unwrap();
            assert!(
                counters.get_bytes_sent() > byte_count as u64,
                "{protocol:?}"
            );
            assert!(
                counters.get_bytes_received() > byte_count as u64,
                "{protocol:?}"
            );
        }
    }
}

#[tokio::test]
async fn each_side_learns_the_key_of_the_other_and_the_server_may_write_first() {
    let mut listener = bind_listener(LOOPBACK).await;
    for protocol in PROTOCOLS {
        let mut client = open_connection(&listener.get_url(), protocol).await;
        let mut server = listener.accept().await;
        assert_eq!(
            client.get_peer_key(),
            create_server_identity().get_peer_key()
        );
        assert_eq!(
            server.get_peer_key(),
            create_client_identity().get_peer_key()
        );
        server.write_u8(7).await.unwrap();
        server.flush().await.unwrap();
        assert_eq!(client.read_u8().await.unwrap(), 7);
    }
}

#[tokio::test]
async fn flushed_bytes_arrive_after_the_connection_and_its_listener_are_dropped() {
    for protocol in [Protocol::Udp, Protocol::Tcp] {
        let mut listener = bind_listener(LOOPBACK).await;
        let mut client = open_connection(&listener.get_url(), protocol).await;
        let mut server = listener.accept().await;
        drop(listener);
        let (expected, mut actual) = (generate_bytes(30_000), Vec::new());
        server.write_all(&expected).await.unwrap();
        server.flush().await.unwrap();
        drop(server);
        client.read_to_end(&mut actual).await.unwrap();
        assert!(actual == expected, "{protocol:?}");
    }
}

#[tokio::test]
async fn host_names_and_ipv6_addresses_connect() {
    let mut urls = vec![RemoteUrl {
        host: "localhost".into(),
        ..create_url(start_echo_server(LOOPBACK).await)
    }];
    if std::net::UdpSocket::bind("[::1]:0").is_ok() {
        urls.push(create_url(start_echo_server("[::1]:0").await));
        let connection = open_connection(&urls[1], Protocol::Udp).await;
        check_echo(connection, 100_000).await.unwrap();
    }
    for url in urls {
        let url = url.to_string().parse().unwrap();
        check_echo(open_connection(&url, Protocol::Auto).await, 100)
            .await
            .unwrap();
    }
}

#[tokio::test]
async fn first_bytes_reach_the_server_before_the_client_hears_from_it() {
    let mut listener = bind_listener(LOOPBACK).await;
    let proxy = tokio::net::TcpListener::bind(LOOPBACK).await.unwrap();
    let mut client =
        open_connection(&create_url(proxy.local_addr().unwrap()), Protocol::Auto).await;
    let mut source = proxy.accept().await.unwrap().0;
    let mut destination = tokio::net::TcpStream::connect(listener.get_local_address())
        .await
        .unwrap();
    // The proxy forwards nothing toward the client.
    tokio::spawn(async move { tokio::io::copy(&mut source, &mut destination).await });

    let expected = generate_bytes(MAX_EARLY_BYTES);
    client.write_all(&expected).await.unwrap();
    client.flush().await.unwrap();
    let mut actual = vec![0; expected.len()];
    listener
        .accept()
        .await
        .read_exact(&mut actual)
        .await
        .unwrap();
    assert!(actual == expected);
}

#[tokio::test]
async fn valid_address_token_lets_the_server_send_30_kb_before_any_acknowledgement() {
    use gannet_transport::{DialOptions, Dialer, RouteMemory};
    const DATA_PACKET_TYPE: u8 = 0x16;
    for is_token_damaged in [false, true] {
        let mut listener = bind_listener(LOOPBACK).await;
        let server_address = listener.get_local_address();
        let proxy = tokio::net::UdpSocket::bind(LOOPBACK).await.unwrap();
        let url = create_url(proxy.local_addr().unwrap());
        // The proxy forwards nothing that would confirm the handshake.
        tokio::spawn(async move {
            let (mut buffer, mut client_address) = ([0; 1500], server_address);
            while let Ok((length, source)) = proxy.recv_from(&mut buffer).await {
                if source == server_address {
                    buffer[1] ^= u8::from(is_token_damaged && buffer[0] == 2);
                    drop(proxy.send_to(&buffer[..length], client_address).await);
                } else if buffer[0] != DATA_PACKET_TYPE {
                    client_address = source;
                    drop(proxy.send_to(&buffer[..length], server_address).await);
                }
            }
        });
        let options = DialOptions {
            protocol: Protocol::Udp,
            ..DialOptions::default()
        };
        let mut dialer = Dialer::new(
            &url,
            &create_client_identity(),
            options,
            RouteMemory::default(),
        )
        .unwrap();
        dialer
            .wait_until_reachable(TIMEOUT, None, std::future::pending(), |error| {
                panic!("{error}")
            })
            .await;
        let mut client = dialer.connect(TIMEOUT).await.unwrap();
        let mut server = listener.accept().await;
        let writing = tokio::spawn(async move {
            server.write_all(&[7; 30_000]).await?;
            server.flush().await.map(|()| server)
        });
        let limit = if is_token_damaged {
            Duration::from_millis(500)
        } else {
            TIMEOUT
        };
        let outcome = tokio::time::timeout(limit, client.read_exact(&mut [0; 30_000])).await;
        assert_eq!(matches!(outcome, Ok(Ok(_))), !is_token_damaged);
        if !is_token_damaged {
            // Neither the write nor the flush waits for an acknowledgement.
            let result = tokio::time::timeout(TIMEOUT, writing).await;
            assert!(matches!(result, Ok(Ok(Ok(_)))));
        }
    }
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn every_protocol_counts_the_bytes_that_its_peer_has_acknowledged() {
    let url = create_url(start_echo_server(LOOPBACK).await);
    for protocol in PROTOCOLS {
        let (mut connection, mut bytes) = (open_connection(&url, protocol).await, [0; 10_000]);
        connection.write_all(&bytes).await.unwrap();
        connection.flush().await.unwrap();
        connection.read_exact(&mut bytes).await.unwrap();
        // UDP may delay the acknowledgement of the last packet.
        let [acknowledged_bytes, _] = connection.get_counters().get_delivered_bytes();
        assert!(
            (8_000..15_000).contains(&acknowledged_bytes),
            "{acknowledged_bytes} bytes over {protocol:?}"
        );
    }
}

#[tokio::test]
async fn shared_answer_replaces_the_probe_until_it_leads_to_no_handshake() {
    use gannet_transport::{DialOptions, Dialer, RouteMemory};

    let silent_socket = tokio::net::UdpSocket::bind(LOOPBACK).await.unwrap();
    let url = create_url(silent_socket.local_addr().unwrap());
    let options = DialOptions {
        protocol: Protocol::Udp,
        persistence: gannet_transport::Persistence::Always,
        ..DialOptions::default()
    };
    let mut dialer = Dialer::new(
        &url,
        &create_client_identity(),
        options,
        RouteMemory::default(),
    )
    .unwrap();
    let answer = gannet_transport::SharedAnswer {
        round_trip: Duration::from_millis(30),
        token: [7; 8],
    };
    dialer
        .wait_until_reachable(TIMEOUT, None, async { answer }, drop)
        .await;
    assert_eq!(dialer.get_probe_round_trip(), Some(answer.round_trip));
    assert_eq!(dialer.get_probe_token(), None);

    let short_timeout = Duration::from_millis(200);
    let mut connection = dialer.connect(short_timeout).await.unwrap();
    let mut datagram = [0; 1500];
    let length = silent_socket.recv(&mut datagram).await.unwrap();
    assert!(
        datagram[..length]
            .windows(8)
            .any(|bytes| bytes == answer.token)
    );
    assert!(connection.read_u8().await.is_err());
    assert!(!dialer.record_end(gannet_transport::ConnectionEnd::Timeout));

    let wait = dialer.wait_until_reachable(TIMEOUT, None, async { answer }, drop);
    assert!(tokio::time::timeout(short_timeout, wait).await.is_err());
}
