//! Reads the content that operations carry inline.

use std::sync::Arc;

use gannet_core::{Body, Locator, Origin, RepositoryState, Segment, SegmentEntry, list_entry_page};
use gannet_model::{
    Content, Payload, TreePath, VersionRef,
    history::OperationView,
    payload::{Batch, find_batch_start},
};

use super::LocalRepository;
use crate::{FileEntry, Result};

/// Where the operation of a version is in this device's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct OperationLocation {
    position: u64,
    depth: u64,
}

/// Keeps the last segment, batch and payload, so that reads in ascending order decrypt each once.
///
/// It does not hash a segment, so a payload's superseded versions may be placeholders. The caller checks the content's hash.
pub struct InlineReader<'a> {
    repository: &'a LocalRepository,
    segment: Option<(Arc<RepositoryState>, SegmentEntry, Segment)>,
    /// A batch of `segment`, with the index of its first operation.
    batch: Option<(usize, Batch)>,
    payload: Option<(OperationLocation, Payload)>,
}

impl OperationLocation {
    /// Returns that of the highest version of `entry`.
    pub fn from_entry(entry: &FileEntry) -> Option<Self> {
        let depth = entry.base.versions.first()?.depth;
        Some(Self {
            position: entry.position,
            depth,
        })
    }
}

impl<'a> InlineReader<'a> {
    pub fn new(repository: &'a LocalRepository) -> Self {
        Self {
            repository,
            segment: None,
            batch: None,
            payload: None,
        }
    }

    /// Returns the content that the operation at `location` gives to `path`.
    pub fn read_content(
        &mut self,
        location: OperationLocation,
        path: &TreePath,
    ) -> Result<Option<Content>> {
        if self
            .payload
            .as_ref()
            .is_none_or(|(other, _)| *other != location)
        {
            self.payload = self
                .read_payload(location)?
                .map(|payload| (location, payload));
        }
        Ok((self.payload.as_ref()).and_then(|(_, payload)| find_content(payload, path)))
    }

    pub(super) fn read_payload(&mut self, location: OperationLocation) -> Result<Option<Payload>> {
        self.load_segment(location.position)?;
        let Some((state, stored, segment)) = &self.segment else {
            return Ok(None);
        };
        let index = location.depth.checked_sub(stored.first_depth);
        let Some(bodies @ [.., Body::Changes(changes)]) =
            index.and_then(|index| segment.bodies.get(..=index as usize))
        else {
            return Ok(None);
        };
        let (repository, history, index) = (
            self.repository,
            self.repository.get_history()?,
            bodies.len() - 1,
        );
        let Some(start) = find_batch_start(bodies) else {
            let segment = &history.read_hashed(&repository.get_id(), stored)?;
            let operation = OperationView {
                entry: stored,
                segment,
                index,
            };
            return repository.use_keyring(|keyring| {
                Ok(operation
                    .decrypt(history, state, keyring)?
                    .and_then(Result::ok))
            });
        };
        if self.batch.as_ref().is_none_or(|(other, _)| *other != start) {
            // The nonce depends on the previous operation's log and sequence number, not on its id.
            let origin = match start {
                0 => segment.origin,
                _ => Origin::After(Locator {
                    sequence: stored.first_sequence + start as u64 - 1,
                    ..state.get_branch(stored.branch).tip
                }),
            };
            let key = repository
                .use_keyring(|keyring| Ok(keyring.get_key(history, state, &changes.epoch)?))?;
            let (Some(key), Body::Changes(first)) = (key, &bodies[start]) else {
                return Ok(None);
            };
            let has_continuation = segment
                .bodies
                .get(start + 1)
                .is_some_and(gannet_model::payload::is_continuation);
            if !has_continuation {
                return Ok(key.decrypt_payload(&origin, changes).ok());
            }
            self.batch = key
                .decrypt_batch(&origin, first)
                .ok()
                .map(|batch| (start, batch));
        }
        let read_payload = |(_, batch): &(usize, Batch)| {
            batch
                .read_payload(index - start, &changes.roots, VersionRef::for_unwritten)
                .ok()
        };
        Ok(self.batch.as_ref().and_then(read_payload))
    }

    fn load_segment(&mut self, position: u64) -> Result<()> {
        if self
            .segment
            .as_ref()
            .is_none_or(|(_, stored, _)| stored.position != position)
        {
            let (history, id) = (self.repository.get_history()?, self.repository.get_id());
            let (state, mut stored) = (
                self.repository.get_state()?,
                list_entry_page(history, &id, position - 1, position, 1)?,
            );
            let segment = history.read_segments(&id, &stored)?.pop();
            self.segment =
                (stored.pop().zip(segment)).map(|(stored, segment)| (state, stored, segment));
            self.batch = None;
        }
        Ok(())
    }
}

pub(super) fn find_content(payload: &Payload, path: &TreePath) -> Option<Content> {
    let index = (payload
        .changes
        .binary_search_by(|change| change.path.cmp(path)))
    .ok()?;
    Some(payload.changes[index].file.as_ref()?.content.clone())
}
