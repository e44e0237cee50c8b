//! A disk with slow flushes under unmodified processes, through `preload/flush_delay.rs`.

use std::{
    fs::File,
    io::{self, Write},
    os::fd::AsRawFd,
    process::Command,
    sync::{Arc, OnceLock},
    time::Duration,
};

use rustix::fs::{MemfdFlags, memfd_create};

const LIBRARY_BYTES: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/flush_delay.so"));

/// A disk that does one flush at a time, each with a delay.
#[derive(Clone, Debug)]
pub struct SlowDisk {
    delay: Duration,
    library: &'static File,
    lock: Arc<File>,
}

impl SlowDisk {
    /// Creates a disk that adds `delay` to each flush.
    pub fn new(delay: Duration) -> io::Result<Self> {
        static LIBRARY: OnceLock<File> = OnceLock::new();
        // A file in the run's directory could be on a `noexec` mount, and the loader would skip it.
        let library = match LIBRARY.get() {
            Some(library) => library,
            None => {
                let mut file = create_memory_file()?;
                file.write_all(LIBRARY_BYTES)?;
                LIBRARY.get_or_init(|| file)
            }
        };
        Ok(Self {
            delay,
            library,
            lock: Arc::new(create_memory_file()?),
        })
    }

    /// Makes `command` and its children use this disk, for as long as it exists.
    pub fn attach(&self, command: &mut Command) {
        let format_path =
            |file: &File| format!("/proc/{}/fd/{}", std::process::id(), file.as_raw_fd());
        command
            .env("LD_PRELOAD", format_path(self.library))
            .env("GANNET_FLUSH_LOCK", format_path(&self.lock))
            .env("GANNET_FLUSH_DELAY_US", self.delay.as_micros().to_string());
    }
}

fn create_memory_file() -> io::Result<File> {
    Ok(memfd_create("gannet-bench", MemfdFlags::CLOEXEC)?.into())
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn concurrent_flushes_take_turns() {
        let (disk, file) = (
            SlowDisk::new(Duration::from_millis(100)).unwrap(),
            tempfile::NamedTempFile::new().unwrap(),
        );
        let start = Instant::now();
        let children = [&[][..], &["--data"], &["--file-system"]].map(|options| {
            let mut command = Command::new("sync");
            disk.attach(command.args(options).arg(file.path()));
            command.spawn().unwrap()
        });
        for mut child in children {
            assert!(child.wait().unwrap().success());
        }
        assert!(start.elapsed() >= Duration::from_millis(300));
    }
}
