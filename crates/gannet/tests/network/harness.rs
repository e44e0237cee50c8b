//! Creates devices and relays in a temporary directory.

use std::{
    fs,
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    path::PathBuf,
};

use gannet::{
    Device, InitOptions, RemoteConfig, Repository,
    network::{
        CloneTarget, LiveNetwork, LiveOptions, SyncOptions, SyncReport, clone_repository, sync,
    },
    workdir::{CommitOptions, Workdir},
};
use gannet_core::Role;
use gannet_relay::{Relay, RelayConfig};
pub use gannet_testing::{
    TIMEOUT, allocate_loopback_address, generate_bytes, list_files, wait_until,
};
use gannet_transport::url::RemoteUrl;
use tempfile::TempDir;

pub struct Environment(TempDir);

/// One device's copy of one repository.
pub struct Member {
    pub repository: Repository,
    pub directory: PathBuf,
}

impl Environment {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn configure_relay(&self, name: &str) -> RelayConfig {
        RelayConfig {
            metrics_address: Some(allocate_loopback_address()),
            ..RelayConfig::new(self.get_path(name), allocate_loopback_address())
        }
    }

    /// Returns the settings that start the relay `name` again at `url`.
    pub fn configure_restart(&self, name: &str, url: &RemoteUrl) -> RelayConfig {
        RelayConfig {
            listen_address: url.format_authority().parse().unwrap(),
            ..self.configure_relay(name)
        }
    }

    pub fn start_relay(&self, name: &str) -> Relay {
        Relay::start(self.configure_relay(name)).unwrap()
    }

    pub fn open_device(&self, name: &str) -> Device {
        Device::open(self.get_path(&format!("{name}.home"))).unwrap()
    }

    /// Creates a repository on the device `name`, in the directory `directory_name`.
    pub fn create_repository(
        &self,
        name: &str,
        directory_name: &str,
        remotes: &[&RemoteUrl],
    ) -> Member {
        let directory = self.get_path(directory_name);
        let options = InitOptions {
            name: directory_name.to_owned(),
            working_directory: Some(directory.clone()),
            remotes: remotes.iter().copied().map(RemoteConfig::new).collect(),
            ..InitOptions::default()
        };
        let repository = self.open_device(name).init_repository(&options).unwrap();
        Workdir::create(&repository, &directory).unwrap();
        Member {
            repository,
            directory,
        }
    }

    /// Clones the repository of `origin` from `url` to the device `name`.
    pub fn clone_from(&self, origin: &Member, url: &RemoteUrl, name: &str) -> (Member, SyncReport) {
        let id = origin.repository.get_id();
        let directory = self.get_path(&format!("{name}-{id:.8}"));
        let (target, url) = (
            CloneTarget::Directory(directory.clone()),
            url.to_repository_url(id),
        );
        let result = clone_repository(
            &self.open_device(name),
            &url,
            target,
            &create_options(),
            &|_| {},
        );
        let (repository, report) = result.unwrap();
        (
            Member {
                repository,
                directory,
            },
            report,
        )
    }

    /// Makes the device `name` a writer, syncs `origin`, and clones from `url`.
    pub fn add_writer(&self, origin: &Member, url: &RemoteUrl, name: &str) -> Member {
        origin.grant(&self.open_device(name));
        origin.sync_ok();
        let (member, report) = self.clone_from(origin, url, name);
        assert!(report.is_complete(), "{report:#?}");
        member
    }

    /// Creates a home at `home` with the key and the remotes of `member`, and no working directory.
    pub fn copy_as_bare(&self, member: &Member, home: &std::path::Path) -> Member {
        let device =
            Device::open_with_secret(home, member.get_device().get_secret().unwrap().clone())
                .unwrap();
        let config = gannet::RepositoryConfig {
            working_directory: None,
            ..member.repository.get_config().unwrap()
        };
        let repository = device
            .join_repository(member.repository.get_id(), config)
            .unwrap();
        Member {
            repository,
            directory: PathBuf::new(),
        }
    }

    /// Creates Alice's repository on `url` and Bob's clone of it.
    pub fn create_pair(&self, url: &RemoteUrl) -> [Member; 2] {
        let alice = self.create_repository("alice", "survey", &[url]);
        let bob = self.add_writer(&alice, url, "bob");
        [alice, bob]
    }
}

impl Member {
    pub fn get_device(&self) -> &Device {
        self.repository.get_device()
    }

    pub fn grant(&self, device: &Device) {
        self.repository
            .add_member(&device.get_key().unwrap(), Role::Writer, "")
            .unwrap();
    }

    pub fn set_remotes(&self, urls: &[&RemoteUrl]) {
        self.edit_remotes(|remotes| {
            *remotes = urls.iter().copied().map(RemoteConfig::new).collect()
        });
    }

    pub fn edit_remotes(&self, edit: impl FnOnce(&mut Vec<RemoteConfig>)) {
        let result = self.repository.update_config(|config| {
            edit(&mut config.remotes);
            Ok(())
        });
        result.unwrap();
    }

    /// Writes a file and commits it.
    pub fn commit_file(&self, path: &str, content: impl AsRef<[u8]>) {
        fs::write(self.directory.join(path), content).unwrap();
        let workdir = Workdir::open(&self.repository, &self.directory).unwrap();
        assert_eq!(
            workdir
                .commit(&CommitOptions::default())
                .unwrap()
                .written_count,
            1
        );
    }

    pub fn read_file(&self, path: &str) -> Option<Vec<u8>> {
        fs::read(self.directory.join(path)).ok()
    }

    pub fn check_out(&self) {
        Workdir::open(&self.repository, &self.directory)
            .unwrap()
            .checkout(None)
            .unwrap();
    }

    pub fn sync_with(&self, options: &SyncOptions) -> SyncReport {
        let repositories = std::slice::from_ref(&self.repository);
        sync(self.get_device(), repositories, options, &|_| {}).unwrap()
    }

    pub fn sync_only(&self, url: &RemoteUrl) -> SyncReport {
        let only_remote = Some(RemoteConfig::new(url));
        self.sync_with(&SyncOptions {
            only_remote,
            ..create_options()
        })
    }

    pub fn sync(&self) -> SyncReport {
        self.sync_with(&create_options())
    }

    #[track_caller]
    pub fn sync_ok(&self) -> SyncReport {
        let report = self.sync();
        assert!(report.is_complete(), "{report:#?}");
        report
    }

    pub fn serve(&self) -> (LiveNetwork, RemoteUrl) {
        let options = LiveOptions {
            listen_address: Some(allocate_loopback_address()),
            follow_remotes: false,
        };
        let network = LiveNetwork::start(self.get_device(), options, |_| {}).unwrap();
        let url = network.get_url().unwrap().clone();
        (network, url)
    }

    pub fn count_operations(&self) -> u64 {
        self.repository
            .as_local()
            .get_state()
            .unwrap()
            .get_totals()
            .operation_count
    }

    pub fn count_not_held(&self) -> u64 {
        self.repository.get_status().unwrap().operations_not_held
    }

    pub fn export_history(&self) -> Vec<u8> {
        let mut history = Vec::new();
        self.repository.export_history(&mut history).unwrap();
        history
    }
}

pub fn create_options() -> SyncOptions {
    SyncOptions {
        timeout: Some(TIMEOUT),
        ..SyncOptions::default()
    }
}

#[track_caller]
pub fn assert_same_history(left: &Member, right: &Member) {
    assert!(
        left.export_history() == right.export_history(),
        "the histories differ"
    );
}

/// Asserts that a problem of `report` contains `expected`.
#[track_caller]
pub fn assert_problem(report: &SyncReport, is_retryable: bool, expected: &str) {
    let is_found = report
        .problems
        .iter()
        .any(|problem| problem.to_string().contains(expected));
    assert!(
        is_found && report.is_retryable() == is_retryable,
        "{report:#?}"
    );
}

pub fn send_http(address: SocketAddr, request: &str) -> String {
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    stream.write_all(request.as_bytes()).unwrap();
    stream.read_to_string(&mut response).unwrap();
    response
}

/// Returns the value of the first sample whose name and labels start with `name`, or 0.
pub fn read_metric(relay: &Relay, name: &str) -> f64 {
    let text = send_http(
        relay.get_metrics_address().unwrap(),
        "GET /metrics HTTP/1.1\r\n\r\n",
    );
    let sample = text.lines().find(|line| line.starts_with(name));
    sample.map_or(0.0, |line| {
        line.rsplit(' ').next().unwrap().parse().unwrap()
    })
}
