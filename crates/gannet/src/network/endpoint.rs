//! A device as a network node.

use std::{
    collections::{BTreeSet, HashSet},
    sync::Arc,
};

use bytes::Bytes;
use gannet_core::{
    BlockId, PeerKey, RepositoryId, TransferClass, forward_block_storage,
    transfer::{
        BlockStorage, BlockStorageError, Quota, Root, RootState, Want, WantKey, WantedRoot,
    },
};
use gannet_node::{
    blocks::BlockService,
    driver::{Node, PartyKind},
};
use gannet_transport::Identity;

use crate::{Device, Repository, Result};

/// The content that a sync transfers.
#[derive(Clone, Debug, Default)]
pub enum ContentScope {
    /// Everything that is due, in both directions.
    #[default]
    All,
    /// It fetches only those of these roots that are wanted, and sends no content.
    Fetch(Arc<HashSet<BlockId>>),
    /// It only learns which remotes hold those of these roots that are wanted.
    Query(Arc<HashSet<BlockId>>),
    /// It fetches only the previews of these roots, each given with its size, whether or not they are wanted.
    Previews(Arc<BTreeSet<(u64, BlockId)>>),
    /// It fetches only these roots, likewise, and neither commits nor updates a working directory.
    Roots(Arc<BTreeSet<(u64, BlockId)>>),
}

/// Opens the device's block store in the first storage job, so that its fsync does not delay the first packet.
struct LazyBlockStorage(Device, ContentScope);

impl LazyBlockStorage {
    fn get_store(&self) -> Result<&dyn BlockStorage, BlockStorageError> {
        match self.0.get_block_store() {
            Ok(store) => Ok(store),
            Err(error) => Err(BlockStorageError(error.to_string())),
        }
    }
}

impl BlockStorage for LazyBlockStorage {
    forward_block_storage!(@without_wants self => self.get_store()?);

    fn list_wants(
        &self,
        repository: &RepositoryId,
        after: Option<WantKey>,
        limit: usize,
    ) -> Result<Vec<Want>, BlockStorageError> {
        if let ContentScope::Previews(roots) | ContentScope::Roots(roots) = &self.1 {
            let is_preview_only = matches!(self.1, ContentScope::Previews(_));
            let class = match is_preview_only {
                true => TransferClass::Preview,
                false => TransferClass::default(),
            };
            let mut wants = Vec::new();
            for &(bytes, id) in roots.iter() {
                let root = WantedRoot {
                    class,
                    ..WantedRoot::new(id, bytes)
                };
                if wants.len() < limit
                    && Some(root.get_key()) > after
                    && self.get_root_states(repository, &[id])? != [RootState::Complete]
                {
                    wants.push(Want {
                        root,
                        holders: Vec::new(),
                        lacking_remotes: Vec::new(),
                        has_fallback: false,
                        is_preview_only,
                    });
                }
            }
            return Ok(wants);
        }
        let (ContentScope::Fetch(roots) | ContentScope::Query(roots)) = &self.1 else {
            return self.get_store()?.list_wants(repository, after, limit);
        };
        let mut wants = self
            .get_store()?
            .list_wants(repository, after, usize::MAX)?;
        wants.retain(|want| roots.contains(&want.root.id));
        wants.truncate(limit);
        if matches!(self.1, ContentScope::Query(_)) {
            // A fallback whose successor is not wanted is queried, and never requested.
            (wants.iter_mut()).for_each(|want| want.root.successor = Some(BlockId::ZERO));
        }
        Ok(wants)
    }

    fn list_obtainable_wants(
        &self,
        repository: &RepositoryId,
        remotes: &[PeerKey],
        after: Option<WantKey>,
        limit: usize,
    ) -> Result<(Vec<Want>, bool), BlockStorageError> {
        match self.1 {
            ContentScope::All => {
                (self.get_store()?).list_obtainable_wants(repository, remotes, after, limit)
            }
            _ => Ok((self.list_wants(repository, after, limit)?, false)),
        }
    }

    fn read_block(
        &self,
        repository: &RepositoryId,
        id: &BlockId,
    ) -> Result<Option<Bytes>, BlockStorageError> {
        self.get_store()?.read_block(repository, id)
    }

    /// A repository whose tree cannot be read still sends its content, unless the user may have put it on hold.
    fn classify_roots(
        &self,
        repository: &RepositoryId,
        ids: &[BlockId],
    ) -> Result<Vec<Option<TransferClass>>, BlockStorageError> {
        if !matches!(self.1, ContentScope::All) {
            return Ok(vec![None; ids.len()]);
        }
        let repository = Repository::new(self.0.clone(), *repository);
        let files = repository.manage_files();
        Ok(files.classify_roots(ids).unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot classify content");
            let may_send = files.get_priorities().is_ok_and(|rules| !rules.has_hold());
            vec![may_send.then(TransferClass::default); ids.len()]
        }))
    }

    /// A failure only leaves the content not held, so it does not end the connection.
    fn rebuild_roots(
        &self,
        remote: &PeerKey,
        repository: &RepositoryId,
        ids: &[BlockId],
    ) -> Result<Vec<Root>, BlockStorageError> {
        let rebuilt = (self.0.get_repository(repository)).and_then(|found| {
            found.map_or(Ok(Vec::new()), |found| {
                Ok(found.manage_files().rebuild_needed_roots(remote, ids)?)
            })
        });
        Ok(rebuilt
            .inspect_err(|error| tracing::warn!(%error, "cannot rebuild compacted content"))
            .unwrap_or_default())
    }

    /// A device has no quota.
    fn get_quota(&self) -> Quota {
        Quota::default()
    }
}

/// Creates the node of `device` on the current runtime. It does not open the block store.
/// Without a `scope` it transfers no content.
pub(super) fn create_node(device: &Device, scope: Option<&ContentScope>) -> Result<Node> {
    let identity = Identity::from_seed(&device.get_secret()?.get_signing_seed());
    let node = Node::new(
        PartyKind::Device,
        identity,
        device.local.get_replica()?.clone(),
    )
    .with_link_records(device.get_link_records());
    let storage = Arc::new(LazyBlockStorage(
        device.clone(),
        scope.cloned().unwrap_or_default(),
    ));
    let Some(scope) = scope else {
        return Ok(node.with_acknowledgement_checks(BlockService::new(storage, PartyKind::Device)));
    };
    let takes_all = matches!(scope, ContentScope::All);
    let selector = device.clone();
    let node = node.with_streams(move |id| {
        let repository = selector.get_repository(id).ok().flatten();
        takes_all
            && repository.is_some_and(|repository| {
                repository
                    .manage_files()
                    .get_selection()
                    .is_ok_and(|selection| selection.is_everything())
                    && repository
                        .get_config()
                        .is_ok_and(|config| !config.defers_content)
            })
    });
    let device = device.clone();
    let hook = move |repository: &RepositoryId| {
        update_tree(&device, repository).map_err(|error| BlockStorageError(error.to_string()))
    };
    Ok(node.with_blocks(BlockService::with_want_hook(
        storage,
        PartyKind::Device,
        hook,
    )))
}

fn update_tree(device: &Device, id: &RepositoryId) -> Result<()> {
    match device.get_repository(id)? {
        Some(repository) if repository.get_state()?.get_position() > 0 => {
            repository.get_tree()?;
            Ok(repository.manage_files().update_wants()?)
        }
        _ => Ok(()),
    }
}
