//! What an operator can ask of a running relay: usage, blocking a key and dropping a repository.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use gannet_core::{History, PeerKey, RepositoryId, list_entry_page};
use gannet_store::{
    SpareFile, StoreError,
    filesystem::{DiskSpace, replace_file},
};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::{RelayError, SpoolReport, quota::Accounting};

const RULES_FILE_NAME: &str = "access.json";
/// Changing a rule and erasing blocks both write before anything is freed.
pub const SPARE_FILE: SpareFile = SpareFile {
    name: "spare-for-commands",
    size: 1 << 20,
};

/// With less free space, a failed write is attributed to a full disk.
const MIN_FREE_BYTES: u64 = 1 << 20;

/// A request by the operator. Keys and ids are hexadecimal.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OperatorRequest {
    /// Measures `repository`, or every repository.
    Usage { repository: Option<String> },
    /// Refuses, or serves again, the device with this signing key.
    BlockKey { key: String, is_blocked: bool },
    /// Seals the spool, uploads it if there is a bucket, and waits.
    Flush,
    /// Refuses `repository` and deletes its blocks, or serves it again.
    DropRepository {
        repository: String,
        is_dropped: bool,
    },
}

/// The answer to an [`OperatorRequest`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct OperatorReport {
    /// The repositories that the request concerned, as they were before it, largest first.
    pub repositories: Vec<RepositoryUsage>,
    /// The rules now in force.
    #[serde(flatten)]
    pub rules: AccessRules,
    /// What is not sealed or uploaded after the request.
    #[serde(default)]
    pub spool: SpoolReport,
}

/// What a relay refuses to serve.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct AccessRules {
    /// The signing keys of devices.
    pub blocked_keys: BTreeSet<String>,
    /// The ids of repositories.
    pub dropped_repositories: BTreeSet<String>,
}

/// What a relay stores of one repository.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RepositoryUsage {
    /// The repository.
    pub repository_id: String,
    /// Its total.
    #[serde(flatten)]
    pub total: ByteUsage,
    /// By signing key, the operations that it wrote and the versions that it named first. A block that
    /// several versions share counts for each.
    pub keys: BTreeMap<String, ByteUsage>,
}

/// Stored bytes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ByteUsage {
    /// Of operations.
    pub operation_bytes: u64,
    /// Of blocks.
    pub block_bytes: u64,
}

/// The access rules of a relay, which it keeps in its data directory.
pub(crate) struct Administration {
    pub accounting: Arc<Accounting>,
    rules: RwLock<AccessRules>,
    /// Locked while the rules are changed and written.
    rules_path: Mutex<PathBuf>,
    directory: PathBuf,
    /// By key, how often a rule that concerns it has changed.
    change_counts: watch::Sender<HashMap<PeerKey, u64>>,
}

impl Administration {
    pub fn load(directory: &Path, accounting: Arc<Accounting>) -> Result<Self, RelayError> {
        let path = directory.join(RULES_FILE_NAME);
        let rules =
            match fs::read(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => AccessRules::default(),
                bytes => (bytes.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?))).map_err(
                    |cause| RelayError::AccessRules {
                        path: path.clone(),
                        cause,
                    },
                )?,
            };
        // A restored backup, or a kill during the deletion, leaves blocks of a dropped repository.
        for id in rules.dropped_repositories.iter().flat_map(|id| id.parse()) {
            if let Err(error) = accounting.blocks.erase_repository(&id) {
                tracing::error!(%error, repository = %id, "cannot delete a dropped repository's blocks");
            }
        }
        Ok(Self {
            accounting,
            rules: RwLock::new(rules),
            rules_path: Mutex::new(path),
            directory: directory.to_owned(),
            change_counts: watch::Sender::default(),
        })
    }

    pub fn is_disk_full(&self) -> bool {
        DiskSpace::measure(&self.directory).is_ok_and(|space| space.free_bytes < MIN_FREE_BYTES)
    }

    /// Calls `action`, which may use the space of the spare file if the disk is full.
    pub fn run_with_spare_space<T>(&self, action: impl FnOnce() -> T) -> T {
        SPARE_FILE.release_if_needed(&self.directory);
        let result = action();
        SPARE_FILE.create_if_absent(&self.directory);
        result
    }

    pub fn get_rules(&self) -> AccessRules {
        self.rules.read().clone()
    }

    /// Refuses what `added` refuses, in addition to the current rules.
    pub fn add_rules(&self, mut added: AccessRules) -> Result<(), RelayError> {
        self.update_rules(|rules| {
            rules.blocked_keys.append(&mut added.blocked_keys);
            (rules.dropped_repositories).append(&mut added.dropped_repositories);
        })
    }

    pub fn is_dropped(&self, repository: &RepositoryId) -> bool {
        (self.rules.read().dropped_repositories).contains(&repository.to_string())
    }

    pub fn is_refused(&self, key: &PeerKey, repository: &RepositoryId) -> bool {
        let AccessRules {
            blocked_keys,
            dropped_repositories,
        } = &*self.rules.read();
        (!blocked_keys.is_empty() && blocked_keys.contains(&key.to_string()))
            || (!dropped_repositories.is_empty()
                && dropped_repositories.contains(&repository.to_string()))
    }

    /// Returns a future that completes once a rule has changed for `key` or for one of its repositories.
    pub fn wait_for_rule_change(&self, key: PeerKey) -> impl Future<Output = ()> + Send + use<> {
        let mut receiver = self.change_counts.subscribe();
        let known_count = receiver.borrow().get(&key).copied();
        async move {
            let _ = (receiver.wait_for(|counts| counts.get(&key).copied() != known_count)).await;
        }
    }

    fn announce_rule_change<'a>(&self, keys: impl IntoIterator<Item = &'a PeerKey>) {
        self.change_counts.send_modify(|counts| {
            (keys.into_iter()).for_each(|key| *counts.entry(*key).or_default() += 1);
        });
    }

    pub fn handle_request(&self, request: OperatorRequest) -> Result<OperatorReport, RelayError> {
        match request {
            OperatorRequest::Usage { .. } | OperatorRequest::Flush => self.execute_request(request),
            _ => self.run_with_spare_space(|| self.execute_request(request)),
        }
    }

    fn execute_request(&self, request: OperatorRequest) -> Result<OperatorReport, RelayError> {
        let mut repositories = Vec::new();
        match request {
            OperatorRequest::Usage {
                repository: Some(id),
            } => repositories.push(self.measure_repository(id.parse()?)?),
            OperatorRequest::Usage { repository: None } => {
                for id in self.accounting.store.list_repositories()? {
                    repositories.push(self.measure_repository(id)?);
                }
            }
            OperatorRequest::Flush => {}
            OperatorRequest::BlockKey { key, is_blocked } => {
                let key: PeerKey = key.parse()?;
                self.set_rule(|rules| &mut rules.blocked_keys, key.to_string(), is_blocked)?;
                self.announce_rule_change([&key]);
            }
            OperatorRequest::DropRepository {
                repository,
                is_dropped,
            } => {
                let id: RepositoryId = repository.parse()?;
                repositories.push(self.measure_repository(id)?);
                self.set_rule(
                    |rules| &mut rules.dropped_repositories,
                    id.to_string(),
                    is_dropped,
                )?;
                if !is_dropped {
                    self.accounting.blocks.accept_repository(&id)?;
                }
                let state = self
                    .accounting
                    .store
                    .get_state(&id)
                    .map_err(StoreError::from)?;
                let grants = state.iter().flat_map(|state| {
                    (state.get_membership().get_ranking().iter())
                        .filter_map(|id| state.get_grant(id))
                });
                self.announce_rule_change(grants.map(|grant| &grant.key.signing));
                if is_dropped {
                    self.delete_content(&id)?;
                }
            }
        }
        repositories.sort_by_key(|usage| {
            std::cmp::Reverse(usage.total.operation_bytes + usage.total.block_bytes)
        });
        Ok(OperatorReport {
            repositories,
            rules: self.get_rules(),
            spool: SpoolReport::default(),
        })
    }

    fn set_rule(
        &self,
        select: fn(&mut AccessRules) -> &mut BTreeSet<String>,
        value: String,
        is_set: bool,
    ) -> Result<(), RelayError> {
        self.update_rules(|rules| match is_set {
            true => _ = select(rules).insert(value),
            false => _ = select(rules).remove(&value),
        })
    }

    fn update_rules(&self, update: impl FnOnce(&mut AccessRules)) -> Result<(), RelayError> {
        let path = self.rules_path.lock();
        let mut rules = self.get_rules();
        update(&mut rules);
        if rules == *self.rules.read() {
            return Ok(());
        }
        (serde_json::to_vec_pretty(&rules).map_err(io::Error::from))
            .and_then(|bytes| replace_file(&path, &bytes, 0o600))
            .map_err(|cause| RelayError::AccessRules {
                path: path.clone(),
                cause,
            })?;
        *self.rules.write() = rules;
        Ok(())
    }

    fn delete_content(&self, repository: &RepositoryId) -> Result<(), StoreError> {
        let blocks = &self.accounting.blocks;
        blocks.erase_repository(repository)?;
        // The collector frees the packs that are in use or offline.
        if let Err(error) = blocks.compact_packs(&|| true) {
            tracing::warn!(%error, "cannot free the space of all deleted blocks yet");
        }
        Ok(())
    }

    fn measure_repository(&self, id: RepositoryId) -> Result<RepositoryUsage, RelayError> {
        let operation_bytes = self
            .accounting
            .measure_history(&id)
            .map_err(StoreError::from)?;
        if operation_bytes.is_empty() {
            return Err(RelayError::UnknownRepository(id));
        }
        let content_bytes = self.measure_content(&id)?;
        let describe_key = |(key, operation_bytes): (&PeerKey, &u64)| {
            let block_bytes = content_bytes.get(key).copied().unwrap_or(0);
            (
                key.to_string(),
                ByteUsage {
                    operation_bytes: *operation_bytes,
                    block_bytes,
                },
            )
        };
        Ok(RepositoryUsage {
            repository_id: id.to_string(),
            total: ByteUsage {
                operation_bytes: operation_bytes.values().sum(),
                block_bytes: self.accounting.blocks.get_repository_usage(&id)?.byte_count,
            },
            keys: operation_bytes.iter().map(describe_key).collect(),
        })
    }

    /// Returns the bytes of the complete roots that each key named first.
    fn measure_content(&self, id: &RepositoryId) -> Result<BTreeMap<PeerKey, u64>, StoreError> {
        let Accounting { store, blocks, .. } = &*self.accounting;
        let (mut root_bytes, mut key_bytes) = (BTreeMap::new(), BTreeMap::new());
        blocks.for_each_root(id, |root| {
            Ok(_ = root_bytes.insert(root.id, root.tree_bytes))
        })?;
        let roots = store.list_roots(id, 0, usize::MAX)?;
        let state = store.get_state_or_empty(id)?;
        for group in roots.chunk_by(|left, right| left.0 == right.0) {
            let entry = list_entry_page(store, id, group[0].0 - 1, group[0].0, 1)?[0];
            let author = state.get_branch_author(entry.branch).unwrap_or_default();
            *key_bytes.entry(author).or_default() += group
                .iter()
                .filter_map(|(_, root)| root_bytes.get(root))
                .sum::<u64>();
        }
        Ok(key_bytes)
    }
}
