//! A device as a network node, and the tree updates that follow arriving operations.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use gannet_core::{
    BlockId, RepositoryId, forward_block_storage,
    transfer::{BlockStorage, Quota, StorageError},
};
use gannet_net::{
    blocks::{BlockService, Mode},
    driver::{Node, PartyKind, run_blocking},
    transport::Identity,
};
use rayon::prelude::*;

use crate::{Device, Error, Result, pool::get_thread_pool};

/// Opens the device's block store in the first storage job, so that its fsync does not delay the first packet.
struct LazyBlockStorage(Device);

impl LazyBlockStorage {
    fn get_store(&self) -> Result<&dyn BlockStorage, StorageError> {
        match self.0.get_block_store() {
            Ok(store) => Ok(store),
            Err(error) => Err(StorageError(error.to_string())),
        }
    }
}

impl BlockStorage for LazyBlockStorage {
    forward_block_storage!(self => self.get_store()?);

    fn read_block(
        &self,
        repository: &RepositoryId,
        id: &BlockId,
    ) -> Result<Option<Bytes>, StorageError> {
        self.get_store()?.read_block(repository, id)
    }

    /// A device has no quota.
    fn get_quota(&self) -> Quota {
        Quota::default()
    }
}

/// Creates the node of `device` on the current runtime. It does not open the block store.
pub(super) fn create_node(device: &Device, has_blocks: bool) -> Result<Arc<Node>> {
    let identity = Identity::from_seed(&device.get_secret()?.get_signing_seed());
    let node = Node::new(PartyKind::Device, identity, device.get_replica()?.clone());
    if !has_blocks {
        return Ok(Arc::new(node));
    }
    let (storage, device) = (Arc::new(LazyBlockStorage(device.clone())), device.clone());
    let hook = move |repository: &RepositoryId| {
        update_tree(&device, repository, true).map_err(|error| StorageError(error.to_string()))
    };
    Ok(Arc::new(node.with_blocks(BlockService::with_want_hook(
        storage,
        Mode::Device,
        hook,
    ))))
}

/// Brings the trees and wants of `repositories` up to date, and returns the failures.
pub(super) async fn update_trees(
    device: &Device,
    node: &Node,
    repositories: BTreeSet<RepositoryId>,
) -> Vec<(RepositoryId, Error)> {
    if repositories.is_empty() {
        return Vec::new();
    }
    let (device, service) = (device.clone(), node.get_blocks().cloned());
    let is_single = repositories.len() == 1;
    let update = move |repository: RepositoryId| {
        let result = update_tree(&device, &repository, service.is_some());
        service
            .iter()
            .for_each(|service| service.refresh(repository));
        result.err().map(|error| (repository, error))
    };
    run_blocking(move || match is_single {
        true => repositories.into_iter().filter_map(update).collect(),
        false => {
            get_thread_pool().install(|| repositories.into_par_iter().filter_map(update).collect())
        }
    })
    .await
}

/// Starts the tree updates of `repositories`, whose operations are still arriving.
pub(super) async fn prefetch_trees(device: &Device, repositories: BTreeSet<RepositoryId>) {
    let device = device.clone();
    // The update that follows repeats what fails here, and reports it.
    let prefetch = move |id| device.get_repository(&id).ok()??.prefetch_tree().ok();
    run_blocking(move || repositories.into_iter().map(prefetch).for_each(drop)).await;
}

fn update_tree(device: &Device, id: &RepositoryId, has_blocks: bool) -> Result<()> {
    match device.get_repository(id)? {
        Some(repository) if repository.get_state()?.get_position() == 0 => Ok(()),
        Some(repository) if has_blocks => repository.update_wants(),
        Some(repository) => repository.get_tree().map(drop),
        None => Ok(()),
    }
}
