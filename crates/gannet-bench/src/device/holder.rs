//! A peer server inside the generator's process, which counts the blocks that it serves and can corrupt them.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use bytes::Bytes;
use gannet_core::transfer::BlockStorage;
use gannet_core::{BlockId, PeerKey};
use gannet_device::DeviceSecret;
use gannet_faults::FilteredStorage;
use gannet_net::blocks::{BlockService, Mode};
use gannet_net::driver::{Authorizer, ConnectionOptions, Hello, Node, PartyKind, Replica, Server};
use gannet_net::transport::{Identity, Listener};
use gannet_sync::session::Access;
use parking_lot::Mutex;
use tokio::runtime::Runtime;

use super::Environment;
use crate::report::SourceTraffic;

/// The most connections that one holder serves.
const MAX_CONNECTION_COUNT: usize = 10_000;

/// The production server over a device's storage. Dropping it ends all its connections at once.
pub(super) struct HolderServer {
    /// The port on which it listens.
    pub port: u16,
    is_corrupting: Arc<AtomicBool>,
    _runtime: Runtime,
}

/// What all holders in this process have served.
#[derive(Default)]
pub(super) struct ServedBlocks(Mutex<(HashSet<BlockId>, BTreeMap<usize, SourceTraffic>)>);

struct MembersOnly;

impl HolderServer {
    /// Listens on `port`, or on a free port if it is 0.
    pub fn start(
        environment: &Environment,
        device_index: usize,
        secret: &DeviceSecret,
        replica: Arc<dyn Replica>,
        blocks: Arc<dyn BlockStorage>,
        port: u16,
    ) -> Result<Self> {
        // Its own runtime, like a process, takes every task and socket with it.
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()?;
        let is_corrupting = Arc::new(AtomicBool::new(false));
        let (served_blocks, flag) = (environment.served_blocks.clone(), is_corrupting.clone());
        let storage = FilteredStorage::new(blocks, move |id, bytes| {
            let is_corrupt = flag.load(Ordering::Relaxed);
            served_blocks.record_block(device_index, id, bytes, is_corrupt);
            is_corrupt
        });
        let identity = Identity::from_seed(&secret.get_signing_seed());
        let port = runtime.block_on(async {
            let listener =
                Listener::bind((environment.listen_address, port).into(), &identity).await?;
            let port = listener.get_local_address().port();
            let node = Node::new(PartyKind::Device, identity, replica)
                .with_blocks(BlockService::new(Arc::new(storage), Mode::Device));
            let server = Server::new(
                Arc::new(node),
                MembersOnly,
                ConnectionOptions::default(),
                MAX_CONNECTION_COUNT,
            );
            tokio::spawn(server.run(listener, std::future::pending()));
            anyhow::Ok(port)
        })?;
        Ok(Self {
            port,
            is_corrupting,
            _runtime: runtime,
        })
    }

    /// Starts or stops flipping a bit in every block.
    pub fn set_corrupting(&self, is_corrupting: bool) {
        self.is_corrupting.store(is_corrupting, Ordering::Relaxed);
    }
}

impl ServedBlocks {
    /// Returns the totals of each holder.
    pub fn list_sources(&self) -> Vec<SourceTraffic> {
        self.0.lock().1.values().cloned().collect()
    }

    fn record_block(&self, device_index: usize, id: &BlockId, bytes: &Bytes, is_corrupt: bool) {
        let (intact_ids, sources) = &mut *self.0.lock();
        let source = sources.entry(device_index).or_insert(SourceTraffic {
            device_index,
            ..SourceTraffic::default()
        });
        source.served_bytes += bytes.len() as u64;
        if is_corrupt {
            source.corrupt_bytes += bytes.len() as u64;
        } else if !intact_ids.insert(*id) {
            source.repeated_bytes += bytes.len() as u64;
        }
    }
}

impl Authorizer for MembersOnly {
    type Policy = Access;

    fn authorize(&self, _: &PeerKey, _: &Hello) -> (Access, bool) {
        (Access::Members, false)
    }
}
