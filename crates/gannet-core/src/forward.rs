//! Delegation for types that wrap a [`SegmentSource`](crate::SegmentSource) or a [`History`](crate::History).

/// Implements the named methods of [`SegmentSource`](crate::SegmentSource) or
/// [`History`](crate::History) by calling them on an expression of `self`.
///
/// ```
/// use gannet_core::{MemoryHistory, SegmentSource, forward_reads};
///
/// struct Wrapper(MemoryHistory);
///
/// impl SegmentSource for Wrapper {
///     forward_reads!(self => self.0; find_entry, read_segments);
/// }
/// ```
#[macro_export]
macro_rules! forward_reads {
    ($self:ident => $inner:expr; $($method:ident),+) => {
        $($crate::forward_reads!(@$method $self, $inner);)+
    };
    (@find_entry $self:ident, $inner:expr) => {
        $crate::forward_reads!(@define $self, $inner, find_entry(
            repository: &$crate::RepositoryId, branch: $crate::BranchIndex, sequence: u64
        ) -> Option<$crate::SegmentEntry>);
    };
    (@read_segments $self:ident, $inner:expr) => {
        $crate::forward_reads!(@define $self, $inner, read_segments(
            repository: &$crate::RepositoryId, entries: &[$crate::SegmentEntry]
        ) -> Vec<$crate::Segment>);
    };
    (@get_state $self:ident, $inner:expr) => {
        $crate::forward_reads!(@define $self, $inner, get_state(
            repository: &$crate::RepositoryId
        ) -> Option<std::sync::Arc<$crate::RepositoryState>>);
    };
    (@find_repository $self:ident, $inner:expr) => {
        $crate::forward_reads!(@define $self, $inner, find_repository(
            prefix: &$crate::RepositoryPrefix
        ) -> Option<$crate::RepositoryId>);
    };
    (@list_entries $self:ident, $inner:expr) => {
        $crate::forward_reads!(@define $self, $inner, list_entries(
            repository: &$crate::RepositoryId, after: u64, limit: usize
        ) -> Vec<$crate::SegmentEntry>);
    };
    (@define $self:ident, $inner:expr, $method:ident($($parameter:ident: $type:ty),+) -> $output:ty) => {
        fn $method(&$self, $($parameter: $type),+) -> std::result::Result<$output, $crate::StorageError> {
            $inner.$method($($parameter),+)
        }
    };
}
