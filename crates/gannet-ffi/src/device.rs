//! A device: a home directory and its repositories.

use std::{sync::Arc, time::Duration};

use gannet::{
    InitOptions, RemoteConfig,
    invitation::{self, JoinOptions},
};

use crate::{
    Cancellation, GannetError, Repository,
    error::Result,
    fork::ProcessBound,
    sync::{check_report, create_options},
};

/// A home directory. Any number of threads and processes may use it at once.
#[derive(uniffi::Object)]
pub struct Device(ProcessBound<gannet::Device>);

/// Returns a new device secret, for an application that keeps it in a key store.
#[uniffi::export]
pub fn generate_secret() -> String {
    gannet::Device::generate_secret()
        .export_secret()
        .to_string()
}

#[uniffi::export]
impl Device {
    /// Opens the directory `home`, which need not exist yet. A `secret` from `generate_secret` is never
    /// written to the disk, and must be given each time. Without one, the home keeps its own.
    #[uniffi::constructor(default(secret = None))]
    pub fn new(home: String, secret: Option<String>) -> Result<Self> {
        gannet::workdir::declare_foreign_sqlite();
        let open_device = || {
            Ok(match secret.map(gannet::keys::Zeroizing::new) {
                Some(secret) => {
                    let secret = secret
                        .parse()
                        .map_err(GannetError::from_argument("secret"))?;
                    gannet::Device::open_with_external_secret(&home, secret)?
                }
                None => gannet::Device::open(&home)?,
            })
        };
        Ok(Self(ProcessBound::open(&home, open_device)?))
    }

    /// Returns the public key, which `gannet member add` takes.
    pub fn get_key(&self) -> Result<String> {
        Ok(self.0.get()?.get_key()?.to_string())
    }

    /// Creates a repository, offline, that syncs through the relay at `relay_url`.
    pub fn create_repository(&self, name: String, relay_url: String) -> Result<Repository> {
        let url = relay_url
            .parse()
            .map_err(GannetError::from_argument("relay_url"))?;
        let options = InitOptions {
            name,
            remotes: vec![RemoteConfig::new(&url)],
            ..InitOptions::default()
        };
        Ok(Repository(
            self.0.bind(self.0.get()?.init_repository(&options)?),
        ))
    }

    /// Joins and fetches the repositories of `invitation`. The same call resumes an incomplete one.
    #[uniffi::method(default(timeout = None, cancellation = None))]
    pub fn join(
        &self,
        invitation: String,
        device_name: String,
        timeout: Option<Duration>,
        cancellation: Option<Arc<Cancellation>>,
    ) -> Result<Vec<Arc<Repository>>> {
        let invitation = invitation
            .parse()
            .map_err(GannetError::from_argument("invitation"))?;
        let options = JoinOptions {
            device_name,
            sync: create_options(timeout, cancellation),
            ..JoinOptions::default()
        };
        let report = invitation::join(self.0.get()?, &invitation, &options, &|_| {})?;
        check_report(report.sync)?;
        Ok(self.wrap_repositories(report.repositories))
    }

    /// Returns the repository with the name, id or id prefix `name`.
    pub fn find_repository(&self, name: String) -> Result<Repository> {
        Ok(Repository(
            self.0.bind(self.0.get()?.find_repository(&name)?),
        ))
    }

    /// Returns all repositories of this device.
    pub fn list_repositories(&self) -> Result<Vec<Arc<Repository>>> {
        Ok(self.wrap_repositories(self.0.get()?.list_repositories()?))
    }
}

impl Device {
    fn wrap_repositories(&self, repositories: Vec<gannet::Repository>) -> Vec<Arc<Repository>> {
        repositories
            .into_iter()
            .map(|repository| Arc::new(Repository(self.0.bind(repository))))
            .collect()
    }
}
