//! The memory that this process may use.

/// Returns the machine's physical memory, or the lowest limit of this process's control groups if that is less.
pub fn measure_memory_bytes() -> Option<u64> {
    let limits = list_control_group_limits().into_iter();
    limits.chain(measure_physical_bytes()).min()
}

#[cfg(unix)]
fn measure_physical_bytes() -> Option<u64> {
    // SAFETY: the calls take no pointer.
    let [page_count, page_bytes] =
        [libc::_SC_PHYS_PAGES, libc::_SC_PAGESIZE].map(|name| unsafe { libc::sysconf(name) });
    (u64::try_from(page_count).ok()?).checked_mul(page_bytes.try_into().ok()?)
}

#[cfg(windows)]
fn measure_physical_bytes() -> Option<u64> {
    use windows_sys::Win32::System::SystemInformation::{GlobalMemoryStatusEx, MEMORYSTATUSEX};
    // SAFETY: the structure consists of integers, and the call writes at most `dwLength` bytes to it.
    unsafe {
        let mut status: MEMORYSTATUSEX = std::mem::zeroed();
        status.dwLength = size_of::<MEMORYSTATUSEX>() as u32;
        (GlobalMemoryStatusEx(&mut status) != 0).then_some(status.ullTotalPhys)
    }
}

/// Reads the limits of Linux's control groups, of version 1 and 2, and those of their ancestors.
fn list_control_group_limits() -> Vec<u64> {
    let text = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let mut limits = Vec::new();
    for line in text.lines() {
        let (mount, name, group) = match Vec::from_iter(line.splitn(3, ':'))[..] {
            [_, "", group] => ("/sys/fs/cgroup", "memory.max", group),
            [_, "memory", group] => ("/sys/fs/cgroup/memory", "memory.limit_in_bytes", group),
            _ => continue,
        };
        limits.extend(std::path::Path::new(group).ancestors().filter_map(|group| {
            let path = format!("{mount}{}/{name}", group.display());
            std::fs::read_to_string(path)
                .ok()?
                .trim()
                .parse::<u64>()
                .ok()
        }));
    }
    limits
}
