//! Earlier states of paths, from the positions at which each path was changed.

use gannet_core::{History, Locator, OperationId, Point, RepositoryState};
use gannet_model::{
    Keyring, TreePath,
    history::{Ancestry, Effectiveness, OperationView, list_entries_at, read_segments_at},
};

use super::{
    Tree,
    delta::{ChangeBuffer, Merge},
    overlay::merge_into,
    pages::{Filter, list_archived_positions},
    state::PathState,
};
use crate::Result;

/// An earlier tree.
#[derive(Clone, Copy, Debug)]
pub enum PastState<'a> {
    /// That of the operation and its ancestors.
    After(&'a Locator),
    /// That of its ancestors alone. No single operation stands for it if they have several heads.
    Before(&'a Locator),
    /// That of all these operations and their ancestors.
    Heads(&'a [Locator]),
}

impl<'a> PastState<'a> {
    /// Returns the id of the operation that names it, or else a digest of its heads.
    pub fn get_id(self) -> OperationId {
        match self {
            Self::After(operation) | Self::Before(operation) => operation.id,
            Self::Heads(heads) => {
                let ids = Vec::from_iter(heads.iter().flat_map(|head| head.id.0));
                OperationId(blake3::derive_key("gannet 2 state id", &ids))
            }
        }
    }

    fn get_operation(self) -> Option<&'a Locator> {
        match self {
            Self::After(operation) | Self::Before(operation) => Some(operation),
            Self::Heads(_) => None,
        }
    }

    fn get_heads(self) -> &'a [Locator] {
        match self {
            Self::After(operation) | Self::Before(operation) => std::slice::from_ref(operation),
            Self::Heads(heads) => heads,
        }
    }
}

impl Tree {
    /// Returns the tree of `operation` and its ancestors, as [`Self::rewind_to`] does.
    pub fn rewind(
        self,
        history: &dyn History,
        state: &RepositoryState,
        keyring: &mut Keyring,
        operation: &Locator,
        prefix: Option<&TreePath>,
    ) -> Result<Self> {
        self.rewind_to(history, state, keyring, PastState::After(operation), prefix)
    }

    /// Returns the tree of `past`. `self` must reflect its operations.
    ///
    /// With `prefix`, only the paths at or below it are rewound. It reads only the segments that change
    /// a path which a later or concurrent operation also changes. The operations of the log of
    /// an operation that names it count even if they are revoked, so that their content can be read.
    pub fn rewind_to(
        mut self,
        history: &dyn History,
        state: &RepositoryState,
        keyring: &mut Keyring,
        past: PastState,
        prefix: Option<&TreePath>,
    ) -> Result<Self> {
        let named_log = past.get_operation().map(|operation| operation.log);
        let effectiveness = Effectiveness::new(state);
        let ancestry = Ancestry::find_union(history, state, past.get_heads())?;
        let named_point = named_log.map(|_| ancestry.points[0]);
        let omitted_point = named_point.filter(|_| matches!(past, PastState::Before(_)));
        let mut unchanged_position = match named_point {
            Some(point) if !effectiveness.contains(point) => 0,
            _ => ancestry.complete_position,
        };
        if let Some(Point { branch, sequence }) = omitted_point {
            let entry = history.find_entry(&state.get_repository(), branch, sequence)?;
            unchanged_position =
                unchanged_position.min(entry.map_or(0, |entry| entry.position - 1));
        }
        let (mut delta, mut positions) = (ChangeBuffer::default(), Vec::new());
        for item in
            self.scan(prefix.map_or(Filter::ChangedAfter(unchanged_position), Filter::Within))?
        {
            let (path, path_state) = item?;
            if path_state.changed_position > unchanged_position {
                self.collect_positions(&path, path_state, &mut positions)?;
                delta.add_path(path);
            }
        }
        let mut entries = list_entries_at(history, state, positions)?;
        entries.retain(|entry| ancestry.coverage.count_covered(entry) > 0);
        for segment in read_segments_at(history, state, &entries) {
            let (entry, segment) = segment?;
            let count = ancestry.coverage.count_covered(&entry) as usize;
            for ancestor in OperationView::iter_segment(&entry, &segment).take(count) {
                if Some(ancestor.get_point()) == omitted_point {
                    break;
                }
                if let Some(Ok(mut payload)) = ancestor.decrypt(history, state, keyring)? {
                    let is_effective = Some(ancestor.get_locator().log) == named_log
                        || effectiveness.contains(ancestor.get_point());
                    payload
                        .changes
                        .retain(|change| delta.has_path(&change.path));
                    delta.add_operation(&ancestor, payload, is_effective);
                }
            }
        }
        // The result no longer follows the history, so the device must not reuse it.
        self.owner = None;
        self.rewound_operation = Some(past.get_id());
        self.layout.take();
        let mut states = std::mem::take(&mut self.overlay.states);
        merge_into(
            &mut states,
            Merge::new_replacing(delta)?,
            self.get_connection(),
            usize::MAX,
        )?;
        self.overlay.states = states;
        Ok(self)
    }

    /// Returns the [id](PastState::get_id) of the state that this tree was rewound to, unless it is a current tree.
    pub fn get_rewound_operation(&self) -> Option<OperationId> {
        self.rewound_operation
    }

    /// Returns the positions of the segments that change `prefix` or a path below it, in any order.
    pub fn list_change_positions(&self, prefix: &TreePath) -> Result<Vec<u64>> {
        let mut positions = Vec::new();
        for item in self.scan(Filter::Within(prefix))? {
            let (path, state) = item?;
            self.collect_positions(&path, state, &mut positions)?;
        }
        Ok(positions)
    }

    pub(super) fn collect_positions(
        &self,
        path: &str,
        state: PathState,
        positions: &mut Vec<u64>,
    ) -> Result<()> {
        positions.extend(state.earlier_positions);
        positions.extend((state.changed_position > 0).then_some(state.changed_position));
        if let (Some(connection), true) = (self.get_connection(), state.has_archived_positions) {
            positions.extend(self.check(list_archived_positions(connection, path))?);
        }
        Ok(())
    }
}
