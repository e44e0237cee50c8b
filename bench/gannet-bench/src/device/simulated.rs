//! A simulated device: the production driver, session and transport over a history in memory.

mod lan;

use std::{
    collections::HashMap,
    sync::{Arc, OnceLock},
};

use anyhow::{Context, Result};
use gannet::{Author, DeviceSecret};
use gannet_core::{
    BlockId, History, RepositoryId, RepositoryState,
    transfer::{BlockStorage, RootState},
};
use gannet_faults::Storage;
use gannet_memory::MemoryStorage;
use gannet_node::{
    blocks::BlockService,
    driver::{
        Node, PartyKind, RemoteOutcome, RemotePlan, RemoteSet, SyncDelegate, SyncSettings,
        sync_remotes,
    },
};
use gannet_transport::{Identity, url::RemoteUrl};
use tokio::{task::JoinHandle, time::timeout};

use self::lan::{LanServer, connect_neighbors};
use super::{
    Environment, EventSink, FleetDevice, RepositoryRemotes, SyncEvent, SyncRequest,
    holder::HolderServer,
};
use crate::{
    history::{RepositoryLedger, SharedView},
    plan::Plan,
    run::Run,
    setup::{DeviceImage, GeneratedFile, OfflineCommits},
};

/// A device with no disk. It verifies what it receives, but makes nothing durable and keeps no tree.
pub struct SimulatedDevice {
    environment: Arc<Environment>,
    index: usize,
    secret: DeviceSecret,
    identity: Identity,
    history: Arc<SharedView>,
    authors: Vec<Author>,
    blocks: Arc<MemoryStorage>,
    /// The roots that it requests, with their sizes.
    wants: Arc<Vec<(RepositoryId, BlockId, u64)>>,
    backup: Option<Box<DeviceImage>>,
    remotes: Vec<RepositoryRemotes>,
    sync_task: Option<JoinHandle<()>>,
    serving_port: Option<u16>,
    is_corrupting: bool,
    server: Option<HolderServer>,
    lan_port: Option<u16>,
    lan_server: Option<LanServer>,
    neighbors: Arc<OnceLock<Vec<RemoteUrl>>>,
    site_syncs: SiteSyncs,
}

/// Has a receiver for each unfinished sync of a site's devices.
pub type SiteSyncs = tokio::sync::watch::Sender<()>;

struct Delegate {
    events: EventSink,
    blocks: Arc<MemoryStorage>,
    wants: Arc<Vec<(RepositoryId, BlockId, u64)>>,
}

impl SimulatedDevice {
    /// Creates the device with `image`, and with those of `files` that it holds or requests.
    pub fn new<'a>(
        environment: Arc<Environment>,
        plan: &Plan,
        image: DeviceImage,
        files: impl Iterator<Item = &'a GeneratedFile>,
    ) -> Self {
        let index = image.device_index;
        let (blocks, mut wants) = (MemoryStorage::new(1), Vec::new());
        let fetched_repository = plan.find_fetched_repository(index);
        for file in files {
            let (planned, repository) = (&plan.files[file.index], file.segment.get_repository());
            let Some(root) = file.root else {
                continue;
            };
            if plan.is_file_holder(planned, index) {
                file.blocks
                    .iter()
                    .for_each(|block| blocks.add_block(repository, block));
                blocks.add_root(repository, root);
            } else if fetched_repository == Some(planned.repository_index) {
                blocks.add_want(repository, root, planned.byte_count);
                wants.push((repository, root, planned.byte_count));
            }
        }
        Self {
            environment,
            index,
            identity: Identity::from_seed(&image.secret.get_signing_seed()),
            secret: image.secret,
            history: Arc::new(SharedView::new(image.history)),
            authors: image.authors,
            blocks: Arc::new(blocks),
            wants: Arc::new(wants),
            backup: image.backup,
            remotes: Vec::new(),
            sync_task: None,
            serving_port: None,
            is_corrupting: false,
            server: None,
            lan_port: None,
            lan_server: None,
            neighbors: Arc::default(),
            site_syncs: SiteSyncs::default(),
        }
    }

    /// Starts to serve the local network, and returns the port. `neighbors` is set before the first sync.
    pub fn join_lan(
        &mut self,
        neighbors: Arc<OnceLock<Vec<RemoteUrl>>>,
        site_syncs: SiteSyncs,
    ) -> Result<u16> {
        (self.neighbors, self.site_syncs) = (neighbors, site_syncs);
        self.start_lan_server(0)
    }

    /// Commits the payloads `numbers` to the repository at `offset` of the device's memberships.
    pub fn commit_payloads(
        &mut self,
        ledger: &RepositoryLedger,
        offset: usize,
        numbers: &[u64],
    ) -> Result<()> {
        let (author, mut history) = (&mut self.authors[offset], self.history.lock_view());
        let segments = ledger.commit_payloads(self.index, author, &*history, numbers)?;
        Ok(history
            .append(author.get_repository(), segments)?
            .rejection
            .map_or(Ok(()), Err)?)
    }

    /// Returns a sync of all repositories, on the node of its local network or else on a new one. Only the latter has outcomes.
    pub fn create_sync(
        &self,
        request: SyncRequest,
        events: EventSink,
    ) -> impl Future<Output = Vec<RemoteOutcome>> + Send + use<> {
        let mut node = Node::new(
            PartyKind::Device,
            self.identity.clone(),
            self.history.clone(),
        );
        let wants = if request.is_operations_only {
            Arc::default()
        } else {
            self.wants.clone()
        };
        let delegate = Delegate {
            events,
            blocks: self.blocks.clone(),
            wants,
        };
        let mut plans = self.list_remote_plans();
        for plan in plans.iter_mut().filter(|_| request.is_operations_only) {
            plan.operations_only.clone_from(&plan.repositories);
        }
        let lan_node = self.lan_server.as_ref().map(|server| server.node.clone());
        let neighbors = self.neighbors.get().cloned().unwrap_or_default();
        let repositories = Vec::from_iter(self.remotes.iter().map(|entry| entry.repository));
        let (site_syncs, own_sync) = (self.site_syncs.clone(), self.site_syncs.subscribe());
        async move {
            // As a daemon, it follows changes, and stays connected while its neighbors may depend on it.
            if let Some(node) = lan_node {
                let _neighbors = connect_neighbors(&node, neighbors, &repositories);
                let remotes = RemoteSet::new(node, None);
                remotes.set_plans(plans, |_, _| false);
                let result = timeout(request.timeout, remotes.wait_until_finished(&delegate)).await;
                (delegate.events)(SyncEvent::Ended(
                    result.err().map(|error| error.to_string()),
                ));
                drop(own_sync);
                site_syncs.closed().await;
                remotes.stop().await;
                return Vec::new();
            }
            if !request.is_operations_only {
                node = node.with_blocks(BlockService::new(
                    delegate.blocks.clone(),
                    PartyKind::Device,
                ));
            }
            let settings = SyncSettings {
                timeout: Some(request.timeout),
                waits_for_remotes: true,
            };
            let outcomes = sync_remotes(&Arc::new(node), plans, settings, &delegate).await;
            let error = describe_error(&outcomes, &delegate);
            (delegate.events)(SyncEvent::Ended(error));
            outcomes
        }
    }

    /// Returns one plan per remote, as `gannet sync --all` makes them.
    fn list_remote_plans(&self) -> Vec<RemotePlan> {
        let mut plans = HashMap::<&RemoteUrl, RemotePlan>::new();
        for entry in &self.remotes {
            let relays = entry
                .relays
                .iter()
                .map(|url| (url, entry.is_relay_operations_only));
            for (url, is_operations_only) in
                relays.chain(entry.peers.iter().map(|url| (url, false)))
            {
                let plan = plans
                    .entry(url)
                    .or_insert_with(|| RemotePlan::new(url.clone(), []));
                plan.repositories.insert(entry.repository);
                plan.operations_only
                    .extend(is_operations_only.then_some(entry.repository));
            }
        }
        plans.into_values().collect()
    }

    fn start_lan_server(&mut self, port: u16) -> Result<u16> {
        let create_node = || {
            Node::new(
                PartyKind::Device,
                self.identity.clone(),
                self.history.clone(),
            )
            .with_blocks(BlockService::new(self.blocks.clone(), PartyKind::Device))
        };
        let server = LanServer::start(&self.environment, create_node, port)?;
        Ok(*self.lan_port.insert(self.lan_server.insert(server).port))
    }

    fn start_server(&mut self, port: u16) -> Result<u16> {
        let server = HolderServer::start(
            &self.environment,
            self.index,
            &self.secret,
            Storage {
                history: self.history.clone(),
                blocks: self.blocks.clone(),
            },
            port,
        )?;
        server.set_corrupting(self.is_corrupting);
        Ok(self.server.insert(server).get_port())
    }
}

impl FleetDevice for SimulatedDevice {
    fn start_serving(&mut self) -> Result<u16> {
        let port = self.start_server(0)?;
        Ok(*self.serving_port.insert(port))
    }

    fn configure_remotes(&mut self, remotes: Vec<RepositoryRemotes>) -> Result<()> {
        self.remotes = remotes;
        Ok(())
    }

    fn read_states(&self, _: &Run) -> Result<Vec<Arc<RepositoryState>>> {
        self.authors
            .iter()
            .map(|author| Ok(self.history.get_state_or_empty(&author.get_repository())?))
            .collect()
    }

    fn commit_operations(&mut self, run: &Run, commits: &OfflineCommits) -> Result<()> {
        let memberships = &run.plan.get_site(self.index).memberships;
        commits.iter().try_for_each(|(&offset, numbers)| {
            self.commit_payloads(
                run.get_ledger(memberships[offset].repository_index),
                offset,
                numbers,
            )
        })
    }

    fn start_sync(&mut self, request: SyncRequest, events: EventSink) -> Result<()> {
        let sync = self.create_sync(request, events);
        self.sync_task = Some(self.environment.runtime.spawn(async { drop(sync.await) }));
        Ok(())
    }

    fn stop_sync(&mut self) {
        if let Some(task) = self.sync_task.take() {
            task.abort();
        }
    }

    fn set_running(&mut self, is_running: bool) -> Result<()> {
        (self.server, self.lan_server) = (None, None);
        if let Some(port) = self.lan_port.filter(|_| is_running) {
            self.start_lan_server(port)?;
        }
        if let Some(port) = self.serving_port.filter(|_| is_running) {
            self.start_server(port)?;
        }
        Ok(())
    }

    fn restore_backup(&mut self) -> Result<()> {
        let backup = self
            .backup
            .as_ref()
            .context("setup took no backup of a restored device")?;
        // A new view, so that a step of the killed sync cannot write into the restored one.
        self.history = Arc::new(SharedView::new(backup.history.clone()));
        self.authors = backup.authors.clone();
        let blocks = MemoryStorage::new(rand::random());
        self.wants
            .iter()
            .for_each(|&(repository, root, bytes)| blocks.add_want(repository, root, bytes));
        self.blocks = Arc::new(blocks);
        Ok(())
    }

    fn set_corrupting(&mut self, is_corrupting: bool) -> Result<()> {
        self.is_corrupting = is_corrupting;
        if let Some(server) = &self.server {
            server.set_corrupting(is_corrupting);
        }
        Ok(())
    }

    fn verify_storage(&self) -> Result<Option<String>> {
        Ok(None)
    }

    fn hash_export(&self, _: &RepositoryId) -> Result<Option<String>> {
        Ok(None)
    }
}

impl Delegate {
    fn is_content_pending(&self) -> bool {
        self.wants.iter().any(|(repository, root, _)| {
            self.blocks.get_root_states(repository, &[*root]) != Ok(vec![RootState::Complete])
        })
    }
}

impl SyncDelegate for Delegate {
    fn handle_pushed(&self) {
        (self.events)(SyncEvent::Pushed);
    }

    fn handle_synced(&self) {
        (self.events)(SyncEvent::Synced);
    }

    async fn has_pending_content(&self) -> bool {
        self.is_content_pending()
    }
}

/// Returns why a sync is incomplete: a repository that no relay completed, or pending content.
fn describe_error(outcomes: &[RemoteOutcome], delegate: &Delegate) -> Option<String> {
    for outcome in outcomes {
        let mut repositories = outcome.plan.repositories.iter();
        if let Some(repository) = repositories.find(|repository| {
            !outcomes
                .iter()
                .any(|other| other.is_complete_relay_of(repository))
        }) {
            return Some(
                match (outcome.status.results.get(repository), &outcome.error) {
                    (Some(Err(error)), _) => error.to_string(),
                    (_, Some(error)) => error.to_string(),
                    _ => "no relay completed a repository".to_owned(),
                },
            );
        }
        if outcome.blocks.refused_root_count > 0 && outcome.status.kind == Some(PartyKind::Relay) {
            return Some("the relay has not acknowledged all content".to_owned());
        }
    }
    delegate
        .is_content_pending()
        .then(|| "content is pending".to_owned())
}
