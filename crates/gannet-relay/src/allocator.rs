//! Settings of the process's memory allocator.

/// Limits glibc's allocator to one arena per core. Call it before the process starts its threads.
///
/// A reactor changes threads at a disk read, and each thread's arena would keep its own peak of
/// connection buffers. See `journal/relay-cpu.md`.
#[allow(unsafe_code)]
pub fn limit_allocator_arenas() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    if let Ok(core_count) = std::thread::available_parallelism() {
        // SAFETY: the call takes no pointer, and every positive limit is valid.
        unsafe { libc::mallopt(libc::M_ARENA_MAX, core_count.get() as libc::c_int) };
    }
}
