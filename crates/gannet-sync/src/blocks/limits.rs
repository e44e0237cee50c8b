//! The bounds of block transfer. `docs/specification/limits.md` lists them.

use std::time::Duration;

/// The longest message.
pub const MAX_MESSAGE_BYTES: usize = 256 * 1024;
/// The most block bytes in one `Data` message.
pub const MAX_PIECE_BYTES: usize = MAX_MESSAGE_BYTES - 16;
/// The smallest piece that a request may ask for. A cut wastes less than one piece.
pub const MIN_PIECE_BYTES: usize = 2048;
/// The most entries in one message.
pub const MAX_MESSAGE_ENTRIES: usize = 1024;
/// The most unanswered requests on one connection.
pub const MAX_OUTSTANDING_REQUESTS: usize = 4096;
/// The most unanswered query entries on one connection.
pub const MAX_OUTSTANDING_QUERIES: usize = 4096;
/// The most unanswered offers on one connection.
pub const MAX_OUTSTANDING_OFFERS: usize = 8192;
/// The most repositories per connection whose peer waits for a `Changed` message.
pub const MAX_INTERESTS: usize = 16_384;
/// The most roots that an engine fetches at once. Further offers are deferred.
pub const MAX_ACTIVE_ROOTS: usize = 131_072;
/// The most missing blocks in memory. A root that needs more is deferred. Above a quarter of this,
/// each root opens one manifest at a time.
pub const MAX_MISSING_BLOCKS: usize = 524_288;
/// The window of requests until the transport has had time to find the link's rate. A request costs the
/// holder nothing until the socket takes its answer, so a window that is too large is cheap.
pub const INITIAL_WINDOW_BYTES: u64 = 2 << 20;
/// The most bytes requested from one source and not received yet.
pub const MAX_WINDOW_BYTES: u64 = 64 << 20;
/// Above this many received bytes that wait for a write, reading from sources pauses.
pub const MAX_UNWRITTEN_BYTES: usize = 16 << 20;
/// The most bytes read ahead of the socket per connection, apart from one block.
pub const MAX_READ_AHEAD_BYTES: usize = 2 << 20;
/// The wait before a refused offer or a failed fetch is tried again on the same connection.
pub const RETRY_INTERVAL: Duration = Duration::from_secs(30);
/// The most payload bytes of one stream.
pub const MAX_STREAM_BYTES: usize = 1 << 20;
/// The most bytes of one version in a stream. A larger one is requested, so that it can be resumed.
pub const MAX_VERSION_BYTES: usize = 64 * 1024;
/// The payload bytes in one `StreamData` message, which is how long an urgent session message waits.
pub const STREAM_PIECE_BYTES: usize = 4096;
/// The most roots that a sender lists in one `Stream` message.
pub const MAX_LISTED_ROOTS: usize = 256;
/// The most roots per repository and connection whose blocks follow in a later stream.
pub const MAX_LATE_ROOTS: usize = 1024;
/// Above this many streamed versions that wait for a write, reading from their sender pauses.
pub const MAX_UNWRITTEN_VERSIONS: usize = 16_384;
/// `Chain` and `ChainQuery` are ignored while a connection has this many jobs and unsent answers.
pub const MAX_CHAIN_LOOKUPS: usize = 256;
/// The most roots in a `Completions` message.
pub const MAX_COMPLETIONS: usize = 60_000;
/// A query with fewer incomplete roots starts no watch. Those are queried again, which also follows their partial uploads.
pub const MIN_WATCHED_ROOTS: usize = 32;
/// The query entries that an unanswered `Watch` counts as, which bounds the memory of the answers.
pub const WATCH_ENTRY_COUNT: usize = 256;
