//! `gannet sync --wait` and the kernel's TCP on the emulator's link profiles, in real time.

use std::{
    io::{self, Read},
    net::{SocketAddr, TcpListener, TcpStream},
    thread,
    time::Instant,
};

use gannet_link::{Direction, LinkProfile};
use rustix::net::{self, sockopt};

use super::*;

/// Upload and download bytes.
const SMALL_SYNC: [usize; 2] = [50_000, 300_000];
const SMALL_SYNC_COUNT: usize = 6;
/// A bulk transfer has the bytes of this many seconds at the nominal rate.
const BULK_SECONDS: usize = 30;
/// The time on the link's trace at which the first transfer starts, so that transports meet the same conditions.
const START_TIME: Duration = Duration::from_secs(8);
const TIMEOUT: Duration = Duration::from_secs(200);

/// Returns the time of each transfer of a case, its ratio to the floor, and the bytes sent over the payload.
fn measure_case(case: &str) -> String {
    let [profile, shape, transport, seed] = Vec::from_iter(case.split(','))[..] else {
        panic!("{case:?} is not PROFILE,SHAPE,TRANSPORT,SEED");
    };
    let profile: LinkProfile = profile.parse().unwrap();
    let parameters = profile.get_reference_parameters();
    let bulk_seconds = match profile.get_name() {
        name if name.starts_with("fast") => BULK_SECONDS / 3,
        name if name.starts_with("cubic") => BULK_SECONDS / 2,
        _ => BULK_SECONDS,
    };
    let count_bulk_bytes = |kbit_s| kbit_s as usize * 125 * bulk_seconds;
    let transfers = match shape {
        "small" => vec![SMALL_SYNC; SMALL_SYNC_COUNT],
        "up" => vec![[count_bulk_bytes(parameters.upload_kbit_s), 0]],
        "down" => vec![[0, count_bulk_bytes(parameters.download_kbit_s)]],
        _ => panic!("the shape {shape:?} is not small, up or down"),
    };
    let config = EmulatorConfig {
        seed: seed.parse().unwrap(),
        thread_count: 1,
        ..EmulatorConfig::default()
    };
    let (emulator, start_time) = (Emulator::start(&config).unwrap(), Instant::now());
    let link = emulator.add_profiled_link(parameters, profile);
    let relay_link = emulator.add_link(LinkParameters::for_relay(10_000_000));
    let address = emulator.add_route(link, relay_link, RELAY_PORT).unwrap();
    let team = (!["bbr", "cubic"].contains(&transport)).then(|| Team::create(address, transport));
    let mut row = format!("{case:38}");
    for (index, &byte_counts) in transfers.iter().enumerate() {
        team.iter()
            .for_each(|team| team.write_files(index, byte_counts));
        thread::sleep(START_TIME.saturating_sub(start_time.elapsed()));
        let start = Instant::now();
        let is_complete = match &team {
            Some(team) => team.run_sync(),
            None => transfer_over_tcp(address, transport, byte_counts).is_ok(),
        };
        let elapsed = start.elapsed();
        if !is_complete {
            row += &format!(" failed after {elapsed:.1?}");
            break;
        }
        team.iter()
            .for_each(|team| team.check_files(index, byte_counts));
        let time = start + emulator.compute_round_trip_time(link, start);
        let transfer_time = [Direction::Upload, Direction::Download]
            .into_iter()
            .zip(byte_counts)
            .map(|(direction, count)| {
                emulator.compute_transfer_time(link, direction, time, count as u64)
            })
            .max();
        let floor = time - start + transfer_time.unwrap() + parameters.rtt;
        row += &format!(
            " {:.2}s {:.2}",
            elapsed.as_secs_f64(),
            elapsed.div_duration_f64(floor)
        );
    }
    let counters = emulator.get_counters(link);
    let directions = [counters.download, counters.upload];
    let sent_bytes = directions
        .map(|counters| counters.wire_bytes + counters.overflow_bytes + counters.filtered_bytes);
    let payload_bytes: usize = transfers.as_flattened().iter().sum();
    let route = team.map(|team| read_route(&team.device));
    let late_fraction = emulator
        .get_health()
        .compute_late_fraction_since(Default::default());
    format!(
        "{row} | bytes {:.2}, late {late_fraction:.3} {}",
        sent_bytes.iter().sum::<u64>() as f64 / payload_bytes as f64,
        route.unwrap_or_default()
    )
}

/// A relay, a device behind the link, and a peer that reaches the relay directly.
struct Team {
    device: Device,
    peer: Device,
    _relay: Process,
    _environment: Environment,
}

impl Team {
    fn create(address: SocketAddr, transport: &str) -> Self {
        let environment = Environment::new();
        let executable = std::env::var("GANNET_MEASURED").map_or(EXECUTABLE, |path| path.leak());
        let [mut device, peer] = ["device", "peer"].map(|name| Device {
            executable,
            ..environment.create_device(name)
        });
        let mut relay = Process::spawn(
            Command::new(executable)
                .args([
                    "relay",
                    "--listen",
                    &format!("0.0.0.0:{RELAY_PORT}"),
                    "--data",
                ])
                .arg(environment.get_path("relay")),
        );
        let relay_url = relay.read_url().replace("0.0.0.0", "127.0.0.1");
        let repository = peer.run_json(&["init", "--relay", &relay_url]);
        peer.add_member(&device, "writer");
        peer.run_ok(&["sync"]);
        device.run_ok(&["clone", repository["url"].as_str().unwrap(), "."]);
        let url = relay_url.replace("127.0.0.1", &address.ip().to_string());
        device.run_ok(&[
            "remote",
            "set",
            &format!("127.0.0.1:{RELAY_PORT}"),
            "--url",
            &url,
        ]);
        device
            .variables
            .extend(["HTTPS_PROXY", "ALL_PROXY"].map(|name| (name, "".into())));
        device
            .variables
            .push(("GANNET_TRANSPORT", transport.into()));
        Self {
            device,
            peer,
            _relay: relay,
            _environment: environment,
        }
    }

    fn write_files(&self, index: usize, byte_counts: [usize; 2]) {
        for (author, (name, content)) in [&self.device, &self.peer]
            .into_iter()
            .zip(generate_files(index, byte_counts))
        {
            author.write_file(&name, content);
            author.commit();
        }
        self.peer.run_ok(&["sync"]);
    }

    fn run_sync(&self) -> bool {
        let timeout = TIMEOUT.as_secs().to_string();
        let output = self
            .device
            .build_command(&["sync", "--wait", "--timeout", &timeout])
            .output()
            .unwrap();
        if std::env::var_os("GANNET_LOG").is_some() {
            println!("{}", String::from_utf8_lossy(&output.stderr));
        }
        output.status.success()
    }

    fn check_files(&self, index: usize, byte_counts: [usize; 2]) {
        self.peer.run_ok(&["sync"]);
        for (receiver, (name, content)) in [&self.peer, &self.device]
            .into_iter()
            .zip(generate_files(index, byte_counts))
        {
            assert!(receiver.read_file(&name) == Some(content), "{name}");
        }
    }
}

/// Returns the name and content of the uploaded and of the downloaded file.
fn generate_files(index: usize, byte_counts: [usize; 2]) -> [(String, Vec<u8>); 2] {
    [0, 1].map(|side| {
        let seed = (2 * index + side) as u64;
        (
            format!("file-{seed}"),
            generate_bytes(seed, byte_counts[side]),
        )
    })
}

/// Moves the bytes over one new connection that uses the congestion control `algorithm`.
fn transfer_over_tcp(
    address: SocketAddr,
    algorithm: &str,
    [upload_bytes, download_bytes]: [usize; 2],
) -> io::Result<()> {
    let exchange_bytes = |stream: &TcpStream, sent_bytes: usize, received_bytes: usize| {
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(TIMEOUT / 2))?;
        stream.set_write_timeout(Some(TIMEOUT / 2))?;
        thread::scope(|scope| {
            scope.spawn(|| io::copy(&mut io::repeat(0).take(sent_bytes as u64), &mut &*stream));
            let byte_count = io::copy(&mut stream.take(received_bytes as u64), &mut io::sink())?;
            (byte_count == received_bytes as u64)
                .then_some(())
                .ok_or(io::Error::from(io::ErrorKind::UnexpectedEof))
        })
    };
    let listener = TcpListener::bind("0.0.0.0:0")?;
    sockopt::set_tcp_congestion(&listener, algorithm)?;
    let socket = net::socket_with(
        net::AddressFamily::INET,
        net::SocketType::STREAM,
        net::SocketFlags::CLOEXEC,
        None,
    )?;
    sockopt::set_tcp_congestion(&socket, algorithm)?;
    net::connect(
        &socket,
        &SocketAddr::new(address.ip(), listener.local_addr()?.port()),
    )?;
    thread::scope(|scope| {
        scope.spawn(|| {
            let stream = listener.accept()?.0;
            exchange_bytes(&stream, download_bytes, upload_bytes)?;
            exchange_bytes(&stream, 1, 0)
        });
        exchange_bytes(&socket.into(), upload_bytes, download_bytes + 1)
    })
}

/// `GANNET_CASES` lists cases such as `starlink,small,auto,1`, which run at the same time. A shape is `small`,
/// `up` or `down`. A transport is a value of `GANNET_TRANSPORT`, or `bbr` or `cubic` for plain TCP.
/// `GANNET_MEASURED` names another executable.
#[test]
#[ignore = "a measurement in real time"]
fn measure_syncs_on_link_profiles() {
    let cases = std::env::var("GANNET_CASES").expect("GANNET_CASES must list cases");
    thread::scope(|scope| {
        let threads = Vec::from_iter(
            cases
                .split_whitespace()
                .map(|case| scope.spawn(move || measure_case(case))),
        );
        for thread in threads {
            println!(
                "{}",
                thread.join().unwrap_or_else(|_| "a case panicked".into())
            );
        }
    });
}
