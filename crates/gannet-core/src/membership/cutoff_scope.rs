//! Which revocations beyond a cutoff still count.

use std::collections::HashMap;

use super::{MembershipLog, MembershipRecord};
use crate::{Body, Extension, ExtensionKind, OperationId, Role};

/// A [`CutoffScope`] as one byte, and then the ids of the revocations that have it.
pub const CUTOFF_SCOPE: ExtensionKind = ExtensionKind {
    number: 21,
    role: Role::Reader,
    is_critical: false,
};

/// The most revocations in one [`CUTOFF_SCOPE`].
const MAX_SCOPE_ID_COUNT: usize = 512;

/// What the cutoff of a revocation excludes. The revocation's author states it, and whoever may revoke the same grant can
/// make it stricter. The order is that of increasing strictness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CutoffScope {
    /// The author has not synced since. The removals beyond the cutoff count, and admins repeat the other revocations.
    Provisional = 0,
    /// The cutoff of a lowered role. The removals beyond it count.
    ExceptRemovals = 1,
    /// Nothing beyond the cutoff counts. A revocation without a stated scope has this one.
    Full = 2,
}

impl CutoffScope {
    /// Iterates over the bodies that give this scope to `revocations`.
    pub fn create_bodies(self, revocations: &[OperationId]) -> impl Iterator<Item = Body> {
        revocations.chunks(MAX_SCOPE_ID_COUNT).map(move |ids| {
            Body::Extension(Extension {
                kind: CUTOFF_SCOPE,
                data: [self as u8]
                    .into_iter()
                    .chain(ids.iter().flat_map(|id| id.0))
                    .collect(),
            })
        })
    }
}

/// By revocation, each scope that is stated for it, with the operation that states it.
pub(super) type ScopeStatements<'a> =
    HashMap<OperationId, Vec<(CutoffScope, &'a MembershipRecord)>>;

pub(super) fn map_scope_statements(log: &MembershipLog) -> ScopeStatements<'_> {
    let mut statements = ScopeStatements::new();
    for record in &log.records {
        if let Some([value, ids @ ..]) = record.get_data(CUTOFF_SCOPE) {
            let scope = match value {
                0 => CutoffScope::Provisional,
                1 => CutoffScope::ExceptRemovals,
                _ => CutoffScope::Full,
            };
            for id in ids.as_chunks().0 {
                (statements.entry(OperationId(*id)).or_default()).push((scope, record));
            }
        }
    }
    statements
}
