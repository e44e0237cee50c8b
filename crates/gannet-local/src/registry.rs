//! The list of a device's repositories and their local settings, in one JSON file.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::{self, Read},
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime},
};

use gannet_core::RepositoryId;
use gannet_model::keyring::check_name;
use gannet_platform::FileStat;
use gannet_transport::url::RemoteUrl;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    LocalError, Result,
    home::{Home, replace_private_file},
    notifier::{ChangeOrigin, Notifier},
};

/// The most remotes of one repository.
pub const MAX_REMOTE_COUNT: usize = 1024;

/// Versions 2 and 3 only add fields. Each also stops earlier releases, before they change anything in the home.
const FORMAT_VERSION: u32 = 3;
/// Two writes within this time may have equal timestamps: with fractions of a second, and without, as on FAT.
const TIMESTAMP_GRANULARITIES: [Duration; 2] = [Duration::from_millis(50), Duration::from_secs(3)];

/// A repository's settings on this device. No other device sees them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct RepositoryConfig {
    /// The name that selects it. It may be empty.
    pub name: String,
    /// The absolute path of its working directory, or `None` if it is bare.
    pub working_directory: Option<PathBuf>,
    /// The relays and peers that it syncs with. Their names are distinct.
    pub remotes: Vec<RemoteConfig>,
    /// Whether no content is fetched. A clone without content sets it, and the first selection rule
    /// or explicit sync with content clears it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub defers_content: bool,
    /// Whether a daemon leaves its remotes alone. Commits, explicit syncs and discovered peers continue.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_paused: bool,
    /// The keys, in hexadecimal, of the relays whose acknowledgements do not count until a sync has checked them again.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub unchecked_relays: BTreeSet<String>,
}

/// With this many former HTTPS ports, a remote ignores announcements of further ones.
const MAX_FORMER_PORT_COUNT: usize = 7;

/// A relay or a peer that a repository syncs with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemoteConfig {
    /// The name that selects it.
    pub name: String,
    /// Its address and pin, with the token if there is one.
    #[serde(with = "url_text")]
    pub url: RemoteUrl,
    /// The HTTPS ports that `url` had before announcements changed it. They are still tried.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_https_ports: Vec<u16>,
    /// Whether no blocks are exchanged with it.
    #[serde(default)]
    pub operations_only: bool,
    /// The most bytes per second to send to it.
    pub upload_limit: Option<u64>,
    /// The most bytes per second to receive from it.
    pub download_limit: Option<u64>,
    /// The bytes per day in UTC, in both directions, after which no blocks are exchanged with it.
    /// The registry keeps it equal for all remotes with one pin, in all repositories.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub daily_budget: Option<u64>,
    /// Whether it last refused a sync because this device was removed. The claim is not verified.
    #[serde(default)]
    pub has_reported_removal: bool,
}

pub type Configs = BTreeMap<RepositoryId, RepositoryConfig>;

/// Reads and replaces the registry file, and parses it only when its bytes change.
pub struct Registry {
    home: Home,
    notifier: Arc<Notifier>,
    cache: Mutex<Cache>,
}

#[derive(Default)]
struct Cache {
    /// While the file has this metadata, it is not read again.
    stat: Option<FileStat>,
    bytes: Vec<u8>,
    configs: Arc<Configs>,
}

#[derive(Serialize, Deserialize)]
struct RegistryFile<T> {
    version: u32,
    repositories: T,
}

impl RepositoryConfig {
    /// Adds a remote for `url`, and returns it for further settings.
    ///
    /// Without a `name`, it is named after its address. A remote that has the same name and pin, or
    /// the same address and pin if `name` is `None`, is updated instead and keeps its token.
    pub fn add_remote(&mut self, url: &RemoteUrl, name: Option<&str>) -> Result<&mut RemoteConfig> {
        RemoteConfig::check_url(url)?;
        let mut remote = RemoteConfig::new(url);
        if let Some(name) = name {
            remote.name = name.to_owned();
        }
        let index = (self.remotes.iter()).position(|other| {
            other.name == remote.name || (name.is_none() && other.has_address(url))
        });
        let Some(index) = index else {
            self.remotes.push(remote);
            return Ok(self.remotes.last_mut().expect("a remote was just pushed"));
        };
        let existing = &mut self.remotes[index];
        if existing.url.pin != url.pin {
            return Err(LocalError::DuplicateRemote { name: remote.name });
        }
        remote.url.token = remote.url.token.or(existing.url.token.take());
        existing.url = remote.url;
        existing.former_https_ports.clear();
        Ok(existing)
    }

    pub fn validate(&self) -> Result<()> {
        check_name(&self.name)?;
        gannet_model::Error::check_limit("remote count", self.remotes.len(), MAX_REMOTE_COUNT)?;
        if let Some(path) = &self.working_directory
            && (!path.is_absolute() || path.to_str().is_none())
        {
            return Err(LocalError::InvalidWorkingDirectory { path: path.clone() });
        }
        for (index, remote) in self.remotes.iter().enumerate() {
            check_name(&remote.name)?;
            if self.remotes[..index]
                .iter()
                .any(|other| other.name == remote.name)
            {
                let name = remote.name.clone();
                return Err(LocalError::DuplicateRemote { name });
            }
        }
        Ok(())
    }

    /// Adds a remote for `url` under a free name, unless one has its address. Returns whether it did.
    pub fn add_beside_others(&mut self, url: &RemoteUrl) -> bool {
        self.add_relay(url, |_| false)
    }

    /// As [`Self::add_beside_others`]. Remotes that meet `is_device` pass on their limits only if there is no relay.
    pub fn add_relay(
        &mut self,
        url: &RemoteUrl,
        is_device: impl Fn(&RemoteConfig) -> bool,
    ) -> bool {
        if let Some(known) = self.remotes.iter_mut().find(|other| other.has_address(url)) {
            known.url.token = url.token.clone().or(known.url.token.take());
            known.adopt_https_port(url);
            return false;
        }
        let mut remote = RemoteConfig::new(url);
        while self.remotes.iter().any(|other| other.name == remote.name) {
            remote.name += "-new";
        }
        // A move must not lift the limits that the user set for a metered link.
        let get_rank = |other: &RemoteConfig| (other.url.pin != url.pin, is_device(other));
        let best_rank = self.remotes.iter().map(get_rank).min();
        let sources = Vec::from_iter(
            (self.remotes.iter()).filter(|other| Some(get_rank(other)) == best_rank),
        );
        let find_lowest = |get_limit: fn(&RemoteConfig) -> Option<u64>| {
            sources.iter().filter_map(|other| get_limit(other)).min()
        };
        remote.operations_only = sources.first().is_some_and(|other| other.operations_only);
        remote.upload_limit = find_lowest(|other| other.upload_limit);
        remote.download_limit = find_lowest(|other| other.download_limit);
        remote.daily_budget = find_lowest(|other| other.daily_budget);
        self.remotes.push(remote);
        true
    }
}

impl RemoteConfig {
    /// Fails if `url` has an unspecified host. Invitations and announcements would pass it on to other devices.
    pub fn check_url(url: &RemoteUrl) -> Result<()> {
        match url.has_unspecified_host() {
            true => Err(LocalError::UnspecifiedHost {
                host: url.host.clone(),
            }),
            false => Ok(()),
        }
    }

    /// Returns a remote with no limits that is named after the address in `url`.
    pub fn new(url: &RemoteUrl) -> Self {
        Self {
            name: url.format_authority(),
            url: RemoteUrl {
                repository: None,
                ..url.clone()
            },
            former_https_ports: Vec::new(),
            operations_only: false,
            upload_limit: None,
            download_limit: None,
            daily_budget: None,
            has_reported_removal: false,
        }
    }

    /// Takes the HTTPS port of the announced `url`, if it has one and this remote's address. No port
    /// is dropped, since it may be the only one that this device can reach.
    pub fn adopt_https_port(&mut self, url: &RemoteUrl) {
        let Some(port) = url.https_port.filter(|_| self.has_address(url)) else {
            return;
        };
        let mut former_ports = self.former_https_ports.clone();
        former_ports.extend(self.url.https_port);
        former_ports.retain(|other| *other != port);
        if former_ports.len() <= MAX_FORMER_PORT_COUNT {
            (self.url.https_port, self.former_https_ports) = (Some(port), former_ports);
        }
    }

    /// Returns whether `url` has this remote's host, port and pin.
    pub fn has_address(&self, url: &RemoteUrl) -> bool {
        (&self.url.host, self.url.port, self.url.pin) == (&url.host, url.port, url.pin)
    }
}

impl Registry {
    pub(crate) fn new(home: Home, notifier: Arc<Notifier>) -> Self {
        Self {
            home,
            notifier,
            cache: Mutex::default(),
        }
    }

    pub fn load(&self) -> Result<Arc<Configs>> {
        let path = self.home.get_registry_path();
        let mut file = match File::open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Arc::default()),
            result => result.map_err(LocalError::from_io("read", &path))?,
        };
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let stat = FileStat::read(&file).map_err(LocalError::from_io("read", &path))?;
        let mut cache = self.cache.lock();
        if cache.stat == Some(stat) {
            return Ok(cache.configs.clone());
        }
        let mut bytes = Vec::new();
        (file.read_to_end(&mut bytes)).map_err(LocalError::from_io("read", &path))?;
        if bytes.is_empty() || cache.bytes != bytes {
            let mut configs =
                parse_configs(&bytes).map_err(|error| LocalError::InvalidRegistry {
                    path,
                    reason: error.to_string(),
                })?;
            share_budgets(&Configs::new(), &mut configs);
            (cache.bytes, cache.configs) = (bytes, Arc::new(configs));
        }
        let granularity = TIMESTAMP_GRANULARITIES[usize::from(stat.mtime_ns % 1_000_000_000 == 0)];
        let clock_ns = now.saturating_sub(granularity).as_nanos() as i64;
        cache.stat = (stat.mtime_ns.max(stat.ctime_ns) < clock_ns).then_some(stat);
        Ok(cache.configs.clone())
    }

    /// Applies `change` under the home's lock, and stores the result if it succeeds.
    pub fn update<T>(&self, change: impl FnOnce(&mut Configs) -> Result<T>) -> Result<T> {
        self.try_update(change)
    }

    /// Like [`Self::update`], for a `change` with an error type of its own.
    pub fn try_update<T, E: From<LocalError>>(
        &self,
        change: impl FnOnce(&mut Configs) -> Result<T, E>,
    ) -> Result<T, E> {
        let _lock = self.home.lock()?;
        let old_configs = self.load()?;
        let mut configs = Configs::clone(&old_configs);
        let value = change(&mut configs)?;
        share_budgets(&old_configs, &mut configs);
        if configs != *old_configs {
            self.store(&configs)?;
            self.notifier.notify_listeners(ChangeOrigin::Other);
        }
        Ok(value)
    }

    /// Rewrites a file of an earlier version in the current one.
    pub fn upgrade_format(&self) -> Result<()> {
        self.load()?;
        let version = parse_version(&self.cache.lock().bytes);
        if version.is_ok_and(|version| version < FORMAT_VERSION) {
            let _lock = self.home.lock()?;
            self.store(&*self.load()?)?;
        }
        Ok(())
    }

    fn store(&self, configs: &Configs) -> Result<()> {
        let repositories = configs.iter().map(|(id, config)| (id.to_string(), config));
        let file = RegistryFile {
            version: FORMAT_VERSION,
            repositories: repositories.collect::<BTreeMap<_, _>>(),
        };
        let path = self.home.get_registry_path();
        let text = serde_json::to_string_pretty(&file)
            .map_err(|error| LocalError::from_io("write", &path)(error.into()))?;
        replace_private_file(&path, (text + "\n").as_bytes())
    }
}

/// Gives all remotes with one pin the same daily budget: the one that was changed since
/// `old_configs`, or else the lowest.
fn share_budgets(old_configs: &Configs, configs: &mut Configs) {
    let mut budgets = BTreeMap::new();
    for (id, config) in configs.iter() {
        let old_remotes = old_configs.get(id).map_or(&[][..], |old| &old.remotes);
        for remote in &config.remotes {
            let is_unchanged = !old_remotes.iter().any(|old| {
                (&old.name, old.url.pin) == (&remote.name, remote.url.pin)
                    && old.daily_budget != remote.daily_budget
            });
            let rank = (
                is_unchanged,
                remote.daily_budget.is_none(),
                remote.daily_budget,
            );
            let best_rank = budgets.entry(remote.url.pin).or_insert(rank);
            *best_rank = rank.min(*best_rank);
        }
    }
    for remote in configs.values_mut().flat_map(|config| &mut config.remotes) {
        remote.daily_budget = budgets[&remote.url.pin].2;
    }
}

pub fn parse_configs(bytes: &[u8]) -> Result<Configs, Box<dyn std::error::Error>> {
    let version = parse_version(bytes)?;
    if !(1..=FORMAT_VERSION).contains(&version) {
        return Err(format!("its format version is {version}, expected {FORMAT_VERSION}").into());
    }
    let file: RegistryFile<BTreeMap<String, RepositoryConfig>> = parse_file(bytes)?;
    let repositories = file.repositories.into_iter();
    repositories
        .map(|(id, config)| Ok((id.parse()?, config)))
        .collect()
}

fn parse_version(bytes: &[u8]) -> serde_json::Result<u32> {
    parse_file::<Option<serde::de::IgnoredAny>>(bytes).map(|file| file.version)
}

fn parse_file<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> serde_json::Result<RegistryFile<T>> {
    serde_json::from_slice(bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes))
}

mod url_text {
    use serde::{Deserializer, Serializer, de::Error};

    use super::*;

    pub fn serialize<S: Serializer>(url: &RemoteUrl, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&url.to_string_with_token())
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<RemoteUrl, D::Error> {
        String::deserialize(deserializer)?
            .parse()
            .map_err(D::Error::custom)
    }
}
