//! Divides one memory budget among a relay's caches, connections and transfers.

/// Assumed if the system does not tell its memory.
const FALLBACK_MEMORY_BYTES: u64 = 4 << 30;

/// The parts of a budget.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryBudget {
    /// For repository states, index rows and segments.
    pub cache_bytes: usize,
}

impl MemoryBudget {
    /// Divides `total_bytes`, or half of the machine's memory. The page cache gets the other half.
    pub fn new(total_bytes: Option<u64>) -> Self {
        let machine_bytes = gannet_platform::measure_memory_bytes();
        let total_bytes = total_bytes.unwrap_or(machine_bytes.unwrap_or(FALLBACK_MEMORY_BYTES) / 2);
        let total_bytes = usize::try_from(total_bytes).unwrap_or(usize::MAX);
        Self {
            cache_bytes: total_bytes / 2,
        }
    }
}
