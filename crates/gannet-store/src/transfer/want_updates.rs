//! Replaces the wants of some or all *sources*. A source is a number that stands for one reason to want roots, such as a path.

use std::collections::{BTreeMap, HashMap, HashSet};

use gannet_core::{BlockId, RepositoryId, block::MAX_TREE_BYTES, transfer::WantedRoot};
use rusqlite::{Connection, OptionalExtension};

use super::{
    consumers::{Consumer, read_state, write_state},
    roots::contains_root,
    wants::{delete_want, insert_want, read_want},
    withdrawn::get_withdrawal,
};
use crate::{BlockStore, StoreError, blocks::index::get_repository_number};

/// The input of [`BlockStore::update_wants`].
#[derive(Clone, Copy, Default)]
pub struct WantUpdate<'a> {
    /// The sources whose wants are replaced, or `None` for all. A list needs a `previous_state`.
    pub sources: Option<&'a [i64]>,
    /// Their new wants.
    pub roots: &'a [(i64, WantedRoot)],
    /// The state of [`Consumer::Wants`] that was read before `roots` were computed.
    pub previous_state: Option<&'a [u8]>,
    /// Its next state.
    pub state: Option<&'a [u8]>,
    /// Whether `state` is worth a transaction even if no want changes.
    pub is_state_due: bool,
}

/// The rows that an update changes.
#[derive(Default)]
struct WantChanges {
    added: Vec<WantedRoot>,
    changed: Vec<WantedRoot>,
    dropped: Vec<BlockId>,
    /// The new rows of the update's sources.
    source_rows: SourceRows,
    has_changed_sources: bool,
}

type SourceRows = BTreeMap<(i64, BlockId), WantedRoot>;

impl BlockStore {
    /// Wants each of `roots`, given with its size, that is not complete, and drops every other want
    /// except those for damaged content. It writes only if something changes.
    pub fn set_wants(
        &self,
        repository: &RepositoryId,
        roots: &[(BlockId, u64)],
    ) -> Result<(), StoreError> {
        let roots =
            Vec::from_iter((roots.iter()).map(|&(id, bytes)| (0, WantedRoot::new(id, bytes))));
        loop {
            let state = self.read_consumer(repository, Consumer::Wants)?.state;
            let update = WantUpdate {
                roots: &roots,
                previous_state: state.as_deref(),
                ..WantUpdate::default()
            };
            if self.update_wants(repository, &update)? {
                return Ok(());
            }
        }
    }

    /// Like [`Self::set_wants`] for the sources of `update`. A root with several sources takes its least class, and is a fallback
    /// only if it is one for all. Returns false, and changes nothing, if another process has replaced the previous state.
    pub fn update_wants(
        &self,
        repository: &RepositoryId,
        update: &WantUpdate,
    ) -> Result<bool, StoreError> {
        self.reconcile_repository(repository)?;
        let changes = self.read_repository(repository, |connection, number| {
            WantChanges::compute(connection, number, update)
        })?;
        if changes.is_empty() && !update.is_state_due {
            return Ok(true);
        }
        self.get_index().write_recomputable(|connection| {
            let number = get_repository_number(connection, repository)?;
            if read_state(connection, number, Consumer::Wants)?.as_deref() != update.previous_state
            {
                return Ok(false);
            }
            changes.apply(connection, number, update)?;
            write_state(connection, number, Consumer::Wants, update.state).map(|()| true)
        })
    }

    /// Returns the roots that are wanted for one of `sources`, and those of `roots` that are wanted but not as damaged content.
    pub fn select_wanted_ids(
        &self,
        repository: &RepositoryId,
        sources: &[i64],
        roots: &[BlockId],
    ) -> Result<HashSet<BlockId>, StoreError> {
        self.read_repository(repository, |connection, number| {
            let rows = read_source_rows(connection, number, sources)?;
            let mut ids = HashSet::from_iter(rows.into_keys().map(|(_, id)| id));
            for id in roots {
                if find_want(connection, number, id)?.is_some_and(|(_, is_repair)| !is_repair) {
                    ids.insert(*id);
                }
            }
            Ok(ids)
        })
    }
}

impl WantChanges {
    fn compute(
        connection: &Connection,
        repository: i64,
        update: &WantUpdate,
    ) -> Result<Self, StoreError> {
        let mut changes = Self::default();
        for &(source, mut root) in update.roots {
            if is_fetchable(connection, repository, &root.id)? {
                root.bytes = root.bytes.min(MAX_TREE_BYTES);
                keep_sooner(
                    (changes.source_rows.entry((source, root.id))).or_insert(root),
                    root,
                );
            }
        }
        let mut expected = HashMap::new();
        let mut expect =
            |root: WantedRoot| keep_sooner(expected.entry(root.id).or_insert(root), root);
        changes.source_rows.values().copied().for_each(&mut expect);
        let mut stored = Vec::new();
        if let Some(sources) = update.sources {
            let old_rows = read_source_rows(connection, repository, sources)?;
            changes.has_changed_sources = old_rows != changes.source_rows;
            let ids = old_rows
                .keys()
                .chain(changes.source_rows.keys())
                .map(|(_, id)| *id);
            let sources = HashSet::<_>::from_iter(sources);
            let mut select = connection.prepare_cached(
                "SELECT id, bytes, class, successor, source FROM want_sources INDEXED BY sqlite_autoindex_want_sources_2
                 WHERE repository = ?1 AND id = ?2",
            )?;
            for id in HashSet::<_>::from_iter(ids) {
                for row in select.query_map((repository, &id.0), |row| {
                    Ok((read_want(row)?, row.get(4)?))
                })? {
                    let (root, source): (_, i64) = row?;
                    if !sources.contains(&source) {
                        expect(root);
                    }
                }
                stored.extend(find_want(connection, repository, &id)?);
            }
        } else {
            let mut select = connection.prepare_cached(
                "SELECT id, bytes, class, successor, is_repair > 0 FROM wants WHERE repository = ?1",
            )?;
            for row in select.query_map([repository], |row| Ok((read_want(row)?, row.get(4)?)))? {
                stored.push(row?);
            }
        }
        for (stored, is_repair) in stored {
            match expected.remove(&stored.id) {
                Some(root) if (root.class, root.successor) == (stored.class, stored.successor) => {}
                Some(root) if is_repair && root.successor.is_some() => {}
                Some(root) => changes.changed.push(root),
                None => changes.dropped.extend((!is_repair).then_some(stored.id)),
            }
        }
        changes.added.extend(expected.into_values());
        Ok(changes)
    }

    fn is_empty(&self) -> bool {
        self.added.len() + self.changed.len() + self.dropped.len() == 0 && !self.has_changed_sources
    }

    fn apply(
        &self,
        connection: &Connection,
        repository: i64,
        update: &WantUpdate,
    ) -> Result<(), StoreError> {
        for id in &self.dropped {
            delete_want(connection, repository, id)?;
        }
        let mut reclassify = connection.prepare_cached(
            "UPDATE wants SET class = ?3, successor = ?4 WHERE repository = ?1 AND id = ?2",
        )?;
        for root in &self.changed {
            reclassify.execute((
                repository,
                &root.id.0,
                root.class as u8,
                root.successor.map(|id| id.0),
            ))?;
        }
        for root in &self.added {
            // It may have arrived since the changes were computed, and no later update need visit its source.
            if !contains_root(connection, repository, &root.id)? {
                insert_want(connection, repository, root)?;
            }
        }
        if let Some(sources) = update.sources.filter(|_| update.state.is_some()) {
            let mut delete = connection
                .prepare_cached("DELETE FROM want_sources WHERE repository = ?1 AND source = ?2")?;
            sources
                .iter()
                .try_for_each(|source| delete.execute([repository, *source]).map(drop))?;
        } else {
            (connection.prepare_cached("DELETE FROM want_sources WHERE repository = ?1")?)
                .execute([repository])?;
        }
        let mut insert = connection.prepare_cached(
            "INSERT INTO want_sources SELECT ?1, ?2, ?3, ?4, ?5, ?6 FROM wants WHERE repository = ?1 AND id = ?3",
        )?;
        for ((source, id), root) in self.source_rows.iter().filter(|_| update.state.is_some()) {
            let successor = root.successor.map(|id| id.0);
            insert.execute((
                repository,
                source,
                &id.0,
                root.bytes,
                root.class as u8,
                successor,
            ))?;
        }
        Ok(())
    }
}

/// Replaces `want` by `other`, which has the same root, if that is fetched sooner.
fn keep_sooner(want: &mut WantedRoot, other: WantedRoot) {
    if (other.successor.is_some(), other.class) < (want.successor.is_some(), want.class) {
        *want = other;
    }
}

/// Returns whether `id` is incomplete, and no approved release names it.
fn is_fetchable(
    connection: &Connection,
    repository: i64,
    id: &BlockId,
) -> Result<bool, StoreError> {
    Ok(!contains_root(connection, repository, id)?
        && get_withdrawal(connection, repository, id)?.is_none_or(|root| !root.is_approved))
}

/// Returns the want of `id`, and whether it is for damaged content.
fn find_want(
    connection: &Connection,
    repository: i64,
    id: &BlockId,
) -> Result<Option<(WantedRoot, bool)>, StoreError> {
    Ok(connection
        .prepare_cached("SELECT id, bytes, class, successor, is_repair > 0 FROM wants WHERE repository = ?1 AND id = ?2")?
        .query_row((repository, &id.0), |row| Ok((read_want(row)?, row.get(4)?)))
        .optional()?)
}

fn read_source_rows(
    connection: &Connection,
    repository: i64,
    sources: &[i64],
) -> Result<SourceRows, StoreError> {
    let mut select = connection.prepare_cached(
        "SELECT id, bytes, class, successor FROM want_sources WHERE repository = ?1 AND source = ?2",
    )?;
    let mut rows = SourceRows::new();
    for source in sources {
        for root in select.query_map([repository, *source], read_want)? {
            let root = root?;
            rows.insert((*source, root.id), root);
        }
    }
    Ok(rows)
}

/// Forgets why `id`, which is no longer wanted, was.
pub(super) fn delete_sources(
    connection: &Connection,
    repository: i64,
    id: &BlockId,
) -> Result<(), StoreError> {
    connection
        .prepare_cached("DELETE FROM want_sources INDEXED BY sqlite_autoindex_want_sources_2 WHERE repository = ?1 AND id = ?2")?
        .execute((repository, &id.0))?;
    Ok(())
}
