//! This test lowers the process's limit of file descriptors, so it has its own program.

use std::{
    fs::File,
    net::{Ipv4Addr, UdpSocket},
    thread::sleep,
    time::Duration,
};

use gannet_bench::system::gateway::Gateway;
use rustix::process::{Resource, getrlimit, setrlimit};

#[test]
fn datagrams_are_forwarded_again_after_descriptors_ran_out() {
    let bind_socket = || UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let (server, client, gateway) = (bind_socket(), bind_socket(), Gateway::start().unwrap());
    // The gateway's UDP port is that of its TCP listener, which another program may have.
    let add_server = |_| {
        gateway
            .add_server(Ipv4Addr::LOCALHOST.into(), server.local_addr().ok()?)
            .ok()
    };
    let port = (0..10).find_map(add_server).unwrap();
    client.connect((Ipv4Addr::LOCALHOST, port)).unwrap();
    (server.set_read_timeout(Some(Duration::from_secs(60)))).unwrap();

    let mut limit = getrlimit(Resource::Nofile);
    limit.current = Some(64);
    setrlimit(Resource::Nofile, limit).unwrap();
    let files = Vec::from_iter(std::iter::from_fn(|| File::open("/dev/null").ok()));
    client.send(b"early").unwrap();
    sleep(Duration::from_millis(300));
    drop(files);

    client.send(b"late").unwrap();
    let mut buffer = [0; 8];
    while server.recv(&mut buffer).unwrap() != b"late".len() {}
    assert!(buffer.starts_with(b"late"));
}
