//! A relay process that can be killed and restarted at the same address.

use std::{
    fs,
    io::{Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    path::PathBuf,
};

use gannet_testing::allocate_loopback_address;

use super::{Output, Process, build_command};

/// A relay on loopback. Its identity file is beside `data_directory` and survives a wipe.
#[derive(Default)]
pub struct Relay {
    /// The URL that the relay printed, with its token.
    pub url: String,
    /// The value of `--data`.
    pub data_directory: PathBuf,
    /// Additional arguments for the next start.
    pub arguments: Vec<String>,
    /// Additional environment variables for the next start.
    pub variables: Vec<(&'static str, PathBuf)>,
    metrics_address: Option<SocketAddr>,
    process: Option<Process>,
}

impl Relay {
    /// Starts a relay on a free loopback port, with additional `arguments` and `variables`.
    pub fn start(
        data_directory: PathBuf,
        arguments: &[&str],
        variables: Vec<(&'static str, PathBuf)>,
    ) -> Self {
        let arguments = arguments.iter().map(ToString::to_string).collect();
        let mut relay = Self {
            url: String::new(),
            data_directory,
            arguments,
            variables,
            ..Self::default()
        };
        relay.spawn(&allocate_loopback_address().to_string());
        relay
    }

    /// Starts a relay on a free port of `host`, such as a link emulator's.
    pub fn start_on_host(data_directory: PathBuf, host: std::net::IpAddr) -> Self {
        let mut relay = Self {
            data_directory,
            ..Self::default()
        };
        relay.spawn(&format!("{host}:0"));
        relay
    }

    /// Returns `HOST:PORT`.
    pub fn get_address(&self) -> &str {
        self.url
            .trim_start_matches("gannet://")
            .split(['?', '/'])
            .next()
            .unwrap()
    }

    /// Returns the URL with another `HOST:PORT`, such as a proxy's.
    pub fn get_url_at(&self, address: &str) -> String {
        self.url.replace(self.get_address(), address)
    }

    /// Returns the running process.
    pub fn get_process(&mut self) -> &mut Process {
        self.process.as_mut().expect("the relay is stopped")
    }

    /// Kills the relay with SIGKILL, if it is running.
    pub fn kill(&mut self) {
        self.process = None;
    }

    /// Shuts the relay down in order.
    pub fn stop(&mut self) -> Output {
        self.process
            .take()
            .expect("the relay is stopped")
            .shut_down()
    }

    /// Starts the relay again at the same address, killing it first if it is running.
    #[track_caller]
    pub fn restart(&mut self) {
        self.kill();
        let address = self.get_address().to_owned();
        self.spawn(&address);
    }

    /// Restarts the relay with an empty data directory.
    #[track_caller]
    pub fn wipe(&mut self) {
        self.kill();
        fs::remove_dir_all(&self.data_directory).unwrap();
        self.restart();
    }

    /// Restarts the relay with `--metrics`, which also applies to later starts.
    pub fn enable_metrics(&mut self) {
        let listener = TcpListener::bind(allocate_loopback_address());
        self.metrics_address = Some(listener.and_then(|socket| socket.local_addr()).unwrap());
        self.restart();
    }

    /// Returns the metrics server's whole response for `path`.
    pub fn fetch_page(&self, path: &str) -> String {
        fetch_page_at(self.metrics_address.unwrap(), path)
    }

    /// Returns the first sample of the metric `gannet_NAME`, or 0 if there is none.
    pub fn read_metric(&self, name: &str) -> u64 {
        read_metric_at(self.metrics_address.unwrap(), name)
    }

    #[track_caller]
    fn spawn(&mut self, address: &str) {
        let mut command = build_command();
        command
            .args(["relay", "--listen", address, "--data"])
            .arg(&self.data_directory)
            .envs(self.variables.clone());
        if let Some(address) = self.metrics_address {
            command.args(["--metrics", &address.to_string()]);
        }
        self.url = self
            .process
            .insert(Process::spawn(command.args(&self.arguments)))
            .read_url();
    }
}

fn fetch_page_at(address: impl std::net::ToSocketAddrs, path: &str) -> String {
    let mut stream = TcpStream::connect(address).unwrap();
    (stream.write_all(format!("GET {path} HTTP/1.1\r\n\r\n").as_bytes())).unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response
}

/// As [`Relay::read_metric`], for the relay that serves its metrics at `address`.
pub fn read_metric_at(address: impl std::net::ToSocketAddrs, name: &str) -> u64 {
    let response = fetch_page_at(address, "/metrics");
    let is_match = |line: &&str| line.split([' ', '{']).next() == Some(&format!("gannet_{name}"));
    let sample = response.lines().find(is_match);
    sample.map_or(0, |line| {
        line.rsplit(' ').next().unwrap().parse::<f64>().unwrap() as u64
    })
}
