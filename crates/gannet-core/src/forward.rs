//! Delegation for types that wrap a history or a block storage.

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

/// Implements every method of [`BlockStorage`](crate::transfer::BlockStorage) except `read_block` and
/// `get_quota` by calling it on an expression of `self`, which may use `?`. With `@without_wants` it
/// also leaves out `list_wants` and `list_obtainable_wants`.
#[macro_export]
macro_rules! forward_block_storage {
    ($self:ident => $inner:expr) => {
        $crate::forward_block_storage!(@without_wants $self => $inner);
        $crate::forward_block_storage! { @define $self, $inner;
            list_wants(repository: &$crate::RepositoryId, after: Option<$crate::transfer::WantKey>, limit: usize)
                -> Vec<$crate::transfer::Want>;
            list_obtainable_wants(
                repository: &$crate::RepositoryId, remotes: &[$crate::PeerKey], after: Option<$crate::transfer::WantKey>, limit: usize
            ) -> (Vec<$crate::transfer::Want>, bool);
        }
    };
    (@without_wants $self:ident => $inner:expr) => {
        $crate::forward_block_storage! { @define $self, $inner;
            contains_blocks(repository: &$crate::RepositoryId, ids: &[$crate::BlockId]) -> Vec<bool>;
            read_partial_blocks(repository: &$crate::RepositoryId, ids: &[$crate::BlockId])
                -> Vec<($crate::BlockId, $crate::transfer::PartialBlock)>;
            get_root_states(repository: &$crate::RepositoryId, ids: &[$crate::BlockId])
                -> Vec<$crate::transfer::RootState>;
            find_complete_roots(repository: &$crate::RepositoryId, prefixes: &[$crate::transfer::RootPrefix])
                -> Vec<Option<$crate::BlockId>>;
            contains_previews(repository: &$crate::RepositoryId, ids: &[$crate::BlockId]) -> Vec<bool>;
            list_watches(repository: &$crate::RepositoryId) -> Vec<($crate::PeerKey, $crate::transfer::RootCursor)>;
            list_completions(repository: &$crate::RepositoryId, cursor: &$crate::transfer::RootCursor, limit: usize)
                -> Option<$crate::transfer::Completions>;
            sum_wants(repository: &$crate::RepositoryId) -> u64;
            list_unacknowledged(remote: &$crate::PeerKey, repository: &$crate::RepositoryId, after: u64, limit: usize)
                -> (Vec<$crate::transfer::Root>, u64);
            get_usage(repository: &$crate::RepositoryId) -> $crate::transfer::Usage;
            load_remote(remote: &$crate::PeerKey) -> $crate::transfer::RemoteRecord;
            issue_revision() -> $crate::transfer::StoreRevision;
            contains_cursor(cursor: &$crate::transfer::RootCursor) -> bool;
            list_losses(loss_cursor: u64) -> (Vec<$crate::RepositoryId>, u64);
            reconcile_damage() -> Option<$crate::RepositoryId>;
            write_batch(batch: &$crate::transfer::TransferBatch) -> Vec<$crate::PeerKey>;
        }
    };
    (@define $self:ident, $inner:expr; $($method:ident($($parameter:ident: $type:ty),*) -> $output:ty;)+) => {
        $(fn $method(&$self, $($parameter: $type),*) -> std::result::Result<$output, $crate::transfer::BlockStorageError> {
            $crate::transfer::BlockStorage::$method($inner, $($parameter),*)
        })+
    };
}
