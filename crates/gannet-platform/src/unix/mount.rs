//! Mount points, and the properties of mounted file systems.

use std::{
    ffi::OsString,
    io,
    os::unix::ffi::OsStringExt,
    path::{Path, PathBuf},
};

use rustix::fs::{AtFlags, fstat, statat};

use super::Directory;

/// Linux's magic numbers of NFS, SMB, CIFS, SMB2, FUSE, 9P, Ceph, two AFS clients, Lustre, GPFS and vboxsf.
pub(super) const REMOTE_TYPES: [u32; 12] = [
    0x6969, 0x517b, 0xff534d42, 0xfe534d42, 0x65735546, 0x01021997, 0x00c36400, 0x5346414f,
    0x6b414653, 0x0bd00bd0, 0x47504653, 0x786f4256,
];

impl Directory {
    /// Returns whether a file system, or by a bind mount a part of one, is mounted here.
    pub fn is_mount_point(&self) -> io::Result<bool> {
        #[cfg(target_os = "linux")]
        {
            use rustix::fs::{StatxAttributes, StatxFlags, statx};
            if let Ok(stat) = statx(&self.0, "", AtFlags::EMPTY_PATH, StatxFlags::empty())
                && (stat.stx_attributes_mask).contains(StatxAttributes::MOUNT_ROOT)
            {
                return Ok(stat.stx_attributes.contains(StatxAttributes::MOUNT_ROOT));
            }
        }
        Ok(fstat(&self.0)?.st_dev != statat(&self.0, "..", AtFlags::empty())?.st_dev)
    }

    /// Returns `SCOPE/VALUE`, in which `VALUE` differs for any other drive, even a clone. Ids with
    /// different scopes cannot be compared. Only Linux has one: 5.15 for a block device, and else 6.8.
    pub fn read_mount_id(&self) -> Option<String> {
        #[cfg(target_os = "linux")]
        {
            use rustix::fs::{StatxFlags, fstatvfs, statx};
            use std::fs::{read_link, read_to_string};
            const MNT_ID_UNIQUE: StatxFlags = StatxFlags::from_bits_retain(0x4000);
            let flags = MNT_ID_UNIQUE | StatxFlags::INO;
            let stat = statx(&self.0, "", AtFlags::EMPTY_PATH, flags).ok()?;
            let boot_id = read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
            let device = format!("{}:{}", stat.stx_dev_major, stat.stx_dev_minor);
            // Each inserted medium gets a new sequence number. A partition has that of its parent.
            let sequence = ["diskseq", "../diskseq"]
                .iter()
                .find_map(|name| read_to_string(format!("/sys/dev/block/{device}/{name}")).ok());
            if let Some(sequence) = sequence {
                let (file_system_id, inode) = (fstatvfs(&self.0).ok()?.f_fsid, stat.stx_ino);
                let (boot_id, sequence) = (boot_id.trim(), sequence.trim());
                return Some(format!(
                    "disk/{boot_id} {device} {sequence} {file_system_id} {inode}"
                ));
            }
            if stat.stx_mask & MNT_ID_UNIQUE.bits() != 0 {
                // One mounted file system has another mount id in each mount namespace.
                let namespace = read_link("/proc/thread-self/ns/mnt").ok()?;
                let (namespace, boot_id) = (namespace.display(), boot_id.trim());
                return Some(format!("{namespace}/{boot_id} {}", stat.stx_mnt_id));
            }
        }
        None
    }

    /// Returns whether this directory's type of file system always stores modes.
    pub fn has_native_modes(&self) -> bool {
        /// The magic numbers of ext4, XFS, Btrfs, ZFS, F2FS and tmpfs.
        const TYPES: [u32; 6] = [
            0xef53,
            0x5846_5342,
            0x9123_683e,
            0x2fc1_2fc1,
            0xf2f5_2010,
            0x0102_1994,
        ];
        cfg!(target_os = "linux")
            && rustix::fs::fstatfs(&self.0).is_ok_and(|stat| TYPES.contains(&(stat.f_type as _)))
    }
}

/// Returns each mount point with the ids of its mount and device. Only Linux lists them.
pub fn list_mounts() -> io::Result<Vec<(PathBuf, String)>> {
    if !cfg!(any(target_os = "linux", target_os = "android")) {
        return Ok(Vec::new());
    }
    let table = std::fs::read("/proc/self/mountinfo")?;
    let lines = table.split(|byte| *byte == b'\n');
    Ok(lines.filter_map(parse_mount).collect())
}

/// Parses a `line` of `mountinfo`, in whose paths a backslash starts three octal digits.
fn parse_mount(line: &[u8]) -> Option<(PathBuf, String)> {
    let fields = Vec::from_iter(line.split(|byte| *byte == b' ').take(5));
    let mut parts = fields.get(4)?.split(|byte| *byte == b'\\');
    let mut path = parts.next()?.to_vec();
    for part in parts {
        let (digits, rest) = part.split_at_checked(3)?;
        path.push(u8::from_str_radix(str::from_utf8(digits).ok()?, 8).ok()?);
        path.extend(rest);
    }
    let ids = String::from_utf8_lossy(&fields[..4].join(&b' ')).into_owned();
    Some((OsString::from_vec(path).into(), ids))
}

/// Returns whether processes that map one file in `directory` are known to share its pages. Those on
/// different clients of a network file system do not, and a FUSE server may refuse the mapping.
pub fn has_coherent_mappings(directory: &Path) -> bool {
    let Ok(stat) = rustix::fs::statfs(directory) else {
        return true;
    };
    #[cfg(any(target_os = "linux", target_os = "android"))]
    {
        !REMOTE_TYPES.contains(&(stat.f_type as _))
    }
    #[cfg(not(any(target_os = "linux", target_os = "android")))]
    {
        const MNT_LOCAL: u64 = 0x1000;
        stat.f_flags as u64 & MNT_LOCAL != 0
    }
}

/// Returns the bytes that an unprivileged process can still write to the file system of `path`, and its capacity.
pub fn measure_disk(path: &Path) -> io::Result<(u64, u64)> {
    let statistics = rustix::fs::statvfs(path)?;
    let to_bytes = |block_count: u64| block_count.saturating_mul(statistics.f_frsize);
    Ok((to_bytes(statistics.f_bavail), to_bytes(statistics.f_blocks)))
}
