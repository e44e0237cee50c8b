//! Divides one memory budget among a relay's caches, connections and transfers.

/// Assumed if the system does not tell its memory.
const FALLBACK_MEMORY_BYTES: u64 = 4 << 30;
/// The memory of an idle connection.
const CONNECTION_BYTES: usize = 48 << 10;
/// Without a stated budget, even a small machine serves this many.
const MIN_DEFAULT_CONNECTION_COUNT: usize = 20_000;

/// The parts of a budget.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryBudget {
    /// For repository states, index rows and segments.
    pub cache_bytes: usize,
    /// The connections that fit their part.
    pub connection_count: usize,
    /// The content that may be requested at once. A quarter of the part for transfers, of which buffers take the rest.
    pub request_bytes: usize,
}

impl MemoryBudget {
    /// Divides `total_bytes`, or half of the machine's memory. The page cache gets the other half.
    pub fn new(total_bytes: Option<u64>) -> Self {
        let machine_bytes = gannet_platform::measure_memory_bytes();
        let min_connection_count = total_bytes.map_or(MIN_DEFAULT_CONNECTION_COUNT, |_| 1);
        let total_bytes = total_bytes.unwrap_or(machine_bytes.unwrap_or(FALLBACK_MEMORY_BYTES) / 2);
        let total_bytes = usize::try_from(total_bytes).unwrap_or(usize::MAX);
        Self {
            cache_bytes: total_bytes / 2,
            request_bytes: total_bytes / 32,
            connection_count: (total_bytes / 8 * 3 / CONNECTION_BYTES).max(min_connection_count),
        }
    }
}
