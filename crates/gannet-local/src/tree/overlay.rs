//! The part of a tree that is replayed in memory, over the pages of its index.

use std::{collections::BTreeMap, mem};

use gannet_core::{History, RepositoryState};
use gannet_model::{Keyring, TreePath};
use rusqlite::Connection;

use super::{
    delta::{ChangeBuffer, Merge},
    pages::PageReader,
    replay::Progress,
    state::PathState,
};
use crate::Result;

pub(super) type States = BTreeMap<TreePath, PathState>;

/// The effect of the operations that the pages lack.
#[derive(Default)]
pub(super) struct Overlay {
    /// The states that differ from the pages.
    pub states: States,
    /// What the pages and `states` reflect together.
    pub progress: Progress,
    /// What the pages reflect, or `None` if they are absent or unused.
    pub base: Option<Progress>,
}

impl Overlay {
    /// Returns an empty overlay over pages that reflect `base`.
    pub fn new(base: Option<Progress>) -> Self {
        Self {
            states: States::new(),
            progress: base.clone().unwrap_or_default(),
            base,
        }
    }

    /// Replays `state` over the pages behind `connection`, and returns true. If that exceeds
    /// `max_path_count`, it returns false and leaves the overlay empty.
    pub fn advance(
        &mut self,
        connection: Option<&Connection>,
        history: &dyn History,
        state: &RepositoryState,
        keyring: &mut Keyring,
        max_path_count: usize,
    ) -> Result<bool> {
        // Taken out, so that an error leaves an empty tree.
        let mut next = mem::take(self);
        if !next.progress.is_valid(history, state)? {
            next = Self::default();
        }
        let connection = next.base.as_ref().and(connection);
        let mut is_complete = false;
        while !is_complete {
            let mut delta = ChangeBuffer::default();
            is_complete = next.progress.advance(history, state, keyring, &mut delta)?;
            let merge = Merge::new(delta, connection)?;
            merge_into(&mut next.states, merge, connection, max_path_count)?;
            if next.states.len() > max_path_count {
                *self = Self::new(next.base);
                return Ok(false);
            }
        }
        *self = next;
        Ok(true)
    }
}

/// Applies `merge` to `states`, which lie over the pages behind `connection`.
/// It stops once `states` exceeds `max_path_count`.
pub(super) fn merge_into(
    states: &mut States,
    mut merge: Merge,
    connection: Option<&Connection>,
    max_path_count: usize,
) -> Result<()> {
    let mut pages = connection.map(PageReader::new);
    while let Some(path) = merge.peek_path().filter(|_| states.len() <= max_path_count) {
        let state = match (states.remove(path), &mut pages) {
            (None, Some(pages)) => pages.read_state(path)?,
            (state, _) => state.unwrap_or_default(),
        };
        let (path, state) = merge.merge_next(state)?;
        states.insert(path, state);
    }
    Ok(())
}
