//! A SeaweedFS process.

use std::{
    env, fs,
    fs::File,
    io::{self, Read, Write},
    net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, TcpStream},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use gannet_s3::S3Storage;
use gannet_testing::wait_until;
use serde_json::json;
use tempfile::TempDir;

use crate::{BUCKET_NAME, format_url};

const ACCESS_KEY: &str = "test-access-key";
const SECRET_KEY: &str = "test-secret-key";
const HOST: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);
/// Each has an HTTP port, and a gRPC port that follows it.
const SERVICES: [&str; 4] = ["s3", "master", "volume", "filer"];
const PORT_COUNT: u16 = 2 * SERVICES.len() as u16;
/// Below the ports that the kernel assigns.
const PORTS: std::ops::Range<u16> = 21_000..23_000;

/// An S3 server with the empty bucket [`BUCKET_NAME`]. Dropping it kills it and deletes its objects.
pub struct S3Server {
    process: Child,
    first_port: u16,
    _directory: TempDir,
    _port_lock: File,
}

impl S3Server {
    /// See [`TestBucket::start`](crate::TestBucket::start).
    pub fn start(parent_directory: &Path) -> Option<Self> {
        let directory = tempfile::tempdir_in(parent_directory).unwrap();
        let (first_port, port_lock) = claim_ports();
        // Only unsigned requests may create a bucket, so that a relay's mistyped name creates none.
        let identities = json!({"identities": [
            {"name": "anonymous", "actions": ["Admin"]},
            {
                "name": "relay",
                "credentials": [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}],
                "actions": ["Read", "Write", "List"],
            },
        ]});
        fs::write(directory.path().join("s3.json"), identities.to_string()).unwrap();
        let log_path = directory.path().join("server.log");
        let program = find_program();
        let mut command = Command::new(&program);
        command.args(["-logdir=.", "server", "-dir=.", &format!("-ip={HOST}")]);
        command.args(["-master.telemetry=false", "-master.peers=none"]);
        command.args([
            "-master.electionTimeout=100ms",
            "-master.volumeSizeLimitMB=4000",
        ]);
        command.args(["-volume.max=1000", "-volume.minFreeSpace=0"]);
        command.args(["-s3", "-s3.config=s3.json", "-s3.port.iceberg=0"]);
        command.args(["-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"]);
        for (service, port) in SERVICES.iter().zip((first_port..).step_by(2)) {
            command.arg(format!("-{service}.port={port}"));
            command.arg(format!("-{service}.port.grpc={}", port + 1));
        }
        let result = (command.env_clear().env("PATH", env::var_os("PATH")?))
            .current_dir(directory.path())
            .stdout(Stdio::null())
            .stderr(File::create(&log_path).unwrap())
            .spawn();
        let process = result
            .inspect_err(|error| {
                let message = format!("cannot run {program:?}: {error}; set GANNET_SEAWEEDFS");
                assert!(env::var_os("GANNET_TEST_NO_SKIP").is_none(), "{message}");
                eprintln!("SKIPPED: {message}");
            })
            .ok()?;
        let mut server = Self {
            process,
            first_port,
            _directory: directory,
            _port_lock: port_lock,
        };
        for (path, content) in [("", ""), ("/ready", &"x".repeat(1 << 16))] {
            wait_until("the S3 server stores an object", || {
                let status = server.process.try_wait().unwrap();
                assert!(status.is_none(), "{:?}", fs::read_to_string(&log_path));
                (server.send_request("PUT", path, content)).is_ok_and(|status| status < 300)
            });
        }
        server.send_request("DELETE", "/ready", "").unwrap();
        Some(server)
    }

    /// Returns the address of the S3 endpoint.
    pub fn get_address(&self) -> SocketAddr {
        (HOST, self.first_port).into()
    }

    /// Returns a client for `prefix` that meets no injected fault.
    pub fn open_storage(&self, prefix: &str) -> S3Storage {
        open_storage(prefix, list_variables(self.get_address()))
    }

    /// Makes the bucket keep the versions of its objects.
    pub fn enable_versioning(&self) {
        let body = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
        assert_eq!(self.send_request("PUT", "?versioning", body).unwrap(), 200);
    }

    /// Sends an unsigned request for `path` within the bucket, and returns its status.
    fn send_request(&self, method: &str, path: &str, body: &str) -> io::Result<u16> {
        let (address, length) = (self.get_address(), body.len());
        let request = format!(
            "{method} /{BUCKET_NAME}{path} HTTP/1.0\r\nHost: {address}\r\nContent-Length: {length}\r\n\r\n{body}"
        );
        let (mut stream, mut response) = (TcpStream::connect(address)?, String::new());
        stream.write_all(request.as_bytes())?;
        stream.read_to_string(&mut response)?;
        let status = response
            .split(' ')
            .nth(1)
            .and_then(|text| text.parse().ok());
        status.ok_or_else(|| io::Error::other(response))
    }
}

impl Drop for S3Server {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
        for (service, port) in SERVICES.iter().zip((self.first_port + 1..).step_by(2)) {
            let _ = fs::remove_file(format!("/tmp/seaweedfs-{service}-grpc-{port}.sock"));
        }
    }
}

fn find_program() -> PathBuf {
    let cache = env::home_dir().unwrap_or_default().join(".cache");
    let installed = Some(cache.join("gannet-ci/seaweedfs/bin/weed")).filter(|path| path.exists());
    (env::var_os("GANNET_SEAWEEDFS").map(PathBuf::from))
        .unwrap_or(installed.unwrap_or("weed".into()))
}

/// Returns the first of [`PORT_COUNT`] free ports, and a lock on them. SeaweedFS names a socket file in
/// `/tmp` after each gRPC port, so even servers in different network namespaces need different ports.
fn claim_ports() -> (u16, File) {
    let try_claim = |first_port: u16| {
        let lock = File::create(format!("/tmp/gannet-bucket-{first_port}.lock"));
        let lock = lock.unwrap_or_else(|_| tempfile::tempfile().unwrap());
        lock.try_lock().ok()?;
        (first_port..first_port + PORT_COUNT)
            .all(|port| TcpListener::bind((HOST, port)).is_ok())
            .then_some((first_port, lock))
    };
    let claim = PORTS.step_by(PORT_COUNT.into()).find_map(try_claim);
    claim.expect("all ports for S3 servers are in use")
}

/// Returns the environment variables with which a relay reaches the server or the proxy at `address`.
pub fn list_variables(address: SocketAddr) -> Vec<(&'static str, String)> {
    vec![
        ("AWS_ENDPOINT", format!("http://{address}")),
        ("AWS_ACCESS_KEY_ID", ACCESS_KEY.into()),
        ("AWS_SECRET_ACCESS_KEY", SECRET_KEY.into()),
        ("NO_PROXY", address.ip().to_string()),
    ]
}

pub(crate) fn open_storage(prefix: &str, variables: Vec<(&str, String)>) -> S3Storage {
    let variables = (variables.into_iter()).map(|(name, value)| (name.to_owned(), value));
    S3Storage::new(&format_url(prefix).parse().unwrap(), variables).unwrap()
}
