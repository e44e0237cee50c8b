//! The behavior of each simulated system. `journal/file-system-trait.md` names the source of each value.

use std::io;

use gannet_platform::{FileSystemSync, is_valid_windows_name, vfs::Semantics};
use unicode_normalization::UnicodeNormalization;

const MAX_NAME_BYTES: usize = 255;
const SECOND_NS: i64 = 1_000_000_000;
const HOUR_NS: i64 = 3600 * SECOND_NS;

/// An operating system with one type of file system.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Profile {
    pub name: &'static str,
    pub system: System,
    pub names: Names,
    pub inodes: Inodes,
    /// The step of the timestamps that a write sets.
    pub clock_tick_ns: i64,
    /// The step of the timestamps that can be stored.
    pub time_resolution_ns: i64,
    pub access_times: AccessTimes,
    /// Otherwise the ctime is the mtime.
    pub has_change_times: bool,
    /// Otherwise the executable flag is the same for all files.
    pub has_modes: bool,
    pub has_hard_links: bool,
    /// Whether a rename can swap two names.
    pub has_exchange: bool,
    /// Whether a rename can refuse to replace its target.
    pub has_exclusive_rename: bool,
    /// Whether the other descriptors of a file can be detected.
    pub has_leases: bool,
    /// Whether processes can share the pages of a mapping, which SQLite's WAL mode needs.
    pub has_coherent_mappings: bool,
    pub file_system_sync: FileSystemSync,
    pub journal: Journal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum System {
    Linux,
    MacOs,
    Windows,
}

/// Which names are equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Names {
    Exact,
    /// Those that differ only in letter case or normalization form.
    FoldsCaseAndNormalization,
    /// Those that differ only in letter case. The characters that Windows reserves are refused.
    FoldsCase,
}

/// How inode numbers are assigned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Inodes {
    /// A new file gets the lowest free number.
    Reused,
    Unique,
    /// The disk stores none, so every file gets another number at each boot.
    Volatile,
}

/// When a read sets the access time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AccessTimes {
    Never,
    /// If it is no later than the mtime or the ctime, or is a day old.
    Relative,
    /// If it is older than this many nanoseconds.
    Delayed(i64),
}

/// What power loss can do to the changes of directories that no flush has covered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Journal {
    /// Each change is kept or lost whole, and in any order. Only a flush of its directory covers it.
    Unordered,
    /// Like `Unordered`, but any flush covers all earlier changes of directories.
    Ordered,
    /// The two halves of a rename are kept or lost separately.
    Absent,
}

impl Profile {
    pub const ALL: [Self; 6] = [
        Self::LINUX,
        Self::LINUX_NOATIME,
        Self::MACOS,
        Self::WINDOWS,
        Self::FAT,
        Self::NETWORK,
    ];

    /// ext4 with `relatime`, but with only the durability that POSIX promises.
    pub const LINUX: Self = Self {
        name: "linux",
        system: System::Linux,
        names: Names::Exact,
        inodes: Inodes::Reused,
        clock_tick_ns: 4_000_001,
        time_resolution_ns: 1,
        access_times: AccessTimes::Relative,
        has_change_times: true,
        has_modes: true,
        has_hard_links: true,
        has_exchange: true,
        has_exclusive_rename: true,
        has_leases: true,
        has_coherent_mappings: true,
        file_system_sync: FileSystemSync::Complete,
        journal: Journal::Unordered,
    };

    /// The same with `noatime`, on a kernel whose `syncfs` reports no errors.
    pub const LINUX_NOATIME: Self = Self {
        name: "linux-noatime",
        access_times: AccessTimes::Never,
        file_system_sync: FileSystemSync::Unconfirmed,
        ..Self::LINUX
    };

    /// APFS, as it is formatted by default.
    pub const MACOS: Self = Self {
        name: "macos",
        system: System::MacOs,
        names: Names::FoldsCaseAndNormalization,
        inodes: Inodes::Unique,
        clock_tick_ns: 1000,
        has_leases: false,
        file_system_sync: FileSystemSync::Absent,
        ..Self::LINUX
    };

    /// NTFS, with access times enabled. It delays only their write to the disk.
    pub const WINDOWS: Self = Self {
        name: "windows",
        system: System::Windows,
        names: Names::FoldsCase,
        inodes: Inodes::Unique,
        clock_tick_ns: 15_625_000,
        time_resolution_ns: 100,
        access_times: AccessTimes::Delayed(0),
        has_modes: false,
        has_exchange: false,
        file_system_sync: FileSystemSync::Absent,
        journal: Journal::Ordered,
        ..Self::LINUX
    };

    /// FAT32 on Linux, without the exchange that version 6.0 added.
    pub const FAT: Self = Self {
        name: "fat",
        names: Names::FoldsCase,
        inodes: Inodes::Volatile,
        clock_tick_ns: 2 * SECOND_NS,
        time_resolution_ns: 2 * SECOND_NS,
        access_times: AccessTimes::Delayed(24 * HOUR_NS),
        has_change_times: false,
        has_modes: false,
        has_hard_links: false,
        has_exchange: false,
        file_system_sync: FileSystemSync::Unconfirmed,
        journal: Journal::Absent,
        ..Self::LINUX
    };

    /// NFS on Linux, whose renames take no flags.
    pub const NETWORK: Self = Self {
        name: "network",
        access_times: AccessTimes::Never,
        has_exchange: false,
        has_exclusive_rename: false,
        has_leases: false,
        has_coherent_mappings: false,
        file_system_sync: FileSystemSync::Absent,
        ..Self::LINUX
    };

    pub(crate) fn get_semantics(&self) -> Semantics {
        Semantics {
            reads_keep_access_times: self.system == System::Linux,
            may_hide_reads: self.system == System::Windows,
            can_remove_open_files: self.system != System::Windows,
            always_detects_open_databases: self.system == System::Windows,
            may_normalize_names: self.system == System::MacOs,
            defers_cache_flush: self.system == System::MacOs,
        }
    }

    /// Returns the key that all spellings of `name` share, or fails if no entry can have that name.
    pub(crate) fn fold_name(&self, name: &str) -> io::Result<String> {
        let is_reserved = self.system == System::Windows && !is_valid_windows_name(name);
        if is_reserved || name.len() > MAX_NAME_BYTES {
            return Err(io::ErrorKind::InvalidFilename.into());
        }
        Ok(match self.names {
            Names::Exact => name.to_owned(),
            Names::FoldsCaseAndNormalization => name.to_lowercase().nfd().collect(),
            Names::FoldsCase => name.trim_end_matches('.').to_lowercase(),
        })
    }

    /// Returns the spelling with which a new entry `name` is listed.
    pub(crate) fn convert_new_name(&self, name: &str) -> io::Result<String> {
        let is_reserved = |character| character < ' ' || r#"<>:"\|?*"#.contains(character);
        match self.names {
            Names::FoldsCase if name.contains(is_reserved) => {
                Err(io::ErrorKind::InvalidInput.into())
            }
            Names::FoldsCase => Ok(name.trim_end_matches('.').to_owned()),
            _ => Ok(name.to_owned()),
        }
    }

    /// Returns whether a read at `now_ns` sets the access time `atime_ns` of a file that last changed at `changed_ns`.
    pub(crate) fn is_access_recorded(&self, atime_ns: i64, changed_ns: i64, now_ns: i64) -> bool {
        match self.access_times {
            AccessTimes::Never => false,
            AccessTimes::Relative => atime_ns <= changed_ns || now_ns - atime_ns >= 24 * HOUR_NS,
            AccessTimes::Delayed(delay_ns) => now_ns - atime_ns >= delay_ns,
        }
    }
}
