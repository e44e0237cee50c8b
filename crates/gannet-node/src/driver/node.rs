//! The local end of every connection of one device or relay.

use std::{collections::HashSet, sync::Arc, time::Duration};

use gannet_core::{RepositoryId, StorageError};
use gannet_sync::{
    blocks::SentRoot,
    session::{ExchangeError, MAX_SENT_ROOTS},
};
use tokio::{runtime::Handle, sync::Semaphore};

use super::{
    ChangeFeed, ConnectionError, PartyKind, Replica, SiteService, accounting::Accounting,
    egress::Egress, scheduler::Scheduler, throttle::ThrottleClocks, turns::Turns,
};
use crate::blocks::BlockService;
use gannet_transport::Identity;

/// The most bytes that bulk transfers of all connections have received and not yet made durable.
pub const MAX_BULK_WRITE_BYTES: usize = 64 << 20;

/// A device or a relay, as its connections see it.
pub struct Node {
    pub(super) kind: PartyKind,
    pub(super) identity: Identity,
    pub(super) replica: Arc<dyn Replica>,
    pub(super) blocks: Option<BlockService>,
    /// Checks the stored acknowledgements of relays, if there is no `blocks`.
    pub(super) acknowledgement_checks: Option<BlockService>,
    pub(super) monitor: Arc<dyn Fn(Measurement<'_>) + Send + Sync>,
    pub(super) link_records: Option<super::LinkRecords>,
    pub(super) accepts_streams: Box<dyn Fn(&RepositoryId) -> bool + Send + Sync>,
    pub(super) changes: ChangeFeed,
    pub(super) accounting: Accounting,
    pub(super) scheduler: Scheduler,
    /// Present on a relay.
    pub(super) egress: Option<Arc<Egress>>,
    pub(super) turns: Turns,
    pub(super) site: Option<Arc<SiteService>>,
    pub(super) bulk_write_budget: Arc<Semaphore>,
    /// For uploads and for downloads.
    pub(super) throttle_clocks: [Arc<ThrottleClocks>; 2],
}

/// Something that a [`Node`] reports for metrics and logs.
#[derive(Clone, Copy, Debug)]
pub enum Measurement<'a> {
    /// A batch of writes became durable, or failed, after this long.
    Write(Duration, Option<&'a StorageError>),
    /// An accepted connection answered everything that was asked of it, after this long.
    Served(Duration),
    /// An accepted connection refused or failed one repository's exchange.
    ExchangeFailed(&'a ExchangeError),
    /// An accepted connection ended with an error.
    ConnectionFailed(&'a ConnectionError),
    /// A connection was refused at the connection limit, or because its thread was overloaded.
    Overloaded,
    /// A followed remote and this node both hold a change, this long after it was announced.
    Replicated(Duration),
}

impl Node {
    /// Creates a node that transfers operations only.
    pub fn new(kind: PartyKind, identity: Identity, replica: Arc<dyn Replica>) -> Self {
        Self {
            kind,
            identity,
            replica,
            blocks: None,
            acknowledgement_checks: None,
            monitor: Arc::new(|_| {}),
            link_records: None,
            accepts_streams: Box::new(move |_| kind == PartyKind::Relay),
            changes: ChangeFeed::default(),
            accounting: Accounting::default(),
            scheduler: Scheduler::new(
                Handle::try_current()
                    .ok()
                    .filter(|_| kind == PartyKind::Relay),
            ),
            egress: (kind == PartyKind::Relay).then(Egress::new),
            turns: Turns::default(),
            site: None,
            bulk_write_budget: Arc::new(Semaphore::new(MAX_BULK_WRITE_BYTES)),
            throttle_clocks: Default::default(),
        }
    }

    /// Makes the node transfer blocks through `service`.
    pub fn with_blocks(mut self, service: BlockService) -> Self {
        (self.egress.iter()).for_each(|egress| egress.set_blocks(service.clone()));
        self.blocks = Some(service);
        self
    }

    /// Makes a node that transfers no blocks check through `service` that relays still hold what they acknowledged.
    pub fn with_acknowledgement_checks(mut self, service: BlockService) -> Self {
        self.acknowledgement_checks = Some(service);
        self
    }

    /// Makes the node remember the routes and the traffic of the remotes that it dials.
    pub fn with_link_records(mut self, records: super::LinkRecords) -> Self {
        self.link_records = Some(records);
        self
    }

    /// Has a device take the small blocks that follow the operations of the repositories for which `accepts` holds. It
    /// should hold only if every new file will be wanted, and it may block.
    pub fn with_streams(
        mut self,
        accepts: impl Fn(&RepositoryId) -> bool + Send + Sync + 'static,
    ) -> Self {
        self.accepts_streams = Box::new(accepts);
        self
    }

    /// Makes a device share its uplink with the neighbors that it is connected to. Call it on a
    /// runtime, after [`Self::with_blocks`] and [`Self::with_timeline`].
    pub fn with_site_sharing(mut self) -> Self {
        self.site = Some(SiteService::start(
            self.identity.get_peer_key(),
            self.blocks.as_ref(),
            self.accounting.timeline.clone(),
        ));
        self
    }

    /// Returns the site service, if the uplink is shared.
    pub fn get_site(&self) -> Option<&SiteService> {
        self.site.as_deref()
    }

    /// Drops those of `roots` that an operation up to `after_position` names, as after a rename. It may block.
    pub(crate) fn select_new_roots(
        &self,
        repository: &RepositoryId,
        after_position: u64,
        mut roots: Vec<SentRoot>,
    ) -> Vec<SentRoot> {
        let listed = (self.replica).list_new_roots(repository, after_position, 4 * MAX_SENT_ROOTS);
        if let Ok(Some(listed)) = listed {
            let listed = HashSet::<_>::from_iter(listed);
            roots.retain(|root| listed.contains(&root.id));
        }
        roots
    }

    /// Passes each measurement to `monitor`, which must not block.
    pub fn with_monitor(
        mut self,
        monitor: impl Fn(Measurement<'_>) + Send + Sync + 'static,
    ) -> Self {
        self.monitor = Arc::new(monitor);
        self
    }

    /// Returns the key pair that authenticates the node.
    pub fn get_identity(&self) -> &Identity {
        &self.identity
    }

    /// Returns the feed of repositories that gained operations. Connections publish their own writes.
    pub fn get_changes(&self) -> &ChangeFeed {
        &self.changes
    }

    /// Returns the block service, if there is one.
    pub fn get_blocks(&self) -> Option<&BlockService> {
        self.blocks.as_ref()
    }

    /// Returns the bytes per second to which a relay limits what it sends, while its link is full.
    pub fn get_send_limit(&self) -> Option<f64> {
        self.egress.as_ref()?.get_limit()
    }

    /// Returns the bytes per second to which a relay limits its requests for blocks, while its link is full.
    pub fn get_receive_limit(&self) -> Option<f64> {
        self.egress.as_ref()?.get_incoming_limit()
    }

    /// Returns the number of session steps that are queued or running.
    pub fn get_step_count(&self) -> usize {
        self.scheduler.get_step_count()
    }
}
