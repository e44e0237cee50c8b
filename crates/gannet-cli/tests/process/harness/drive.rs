//! File systems that a test formats and mounts. Mounting needs root.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
};

use super::{Process, check_prerequisite, wait_until};

const IMAGE_BYTES: u64 = 192 << 20;

/// A disk image on a loop device.
pub struct Drive {
    device: String,
}

/// A mounted file system, which is unmounted when this is dropped.
pub struct Mount {
    path: PathBuf,
    /// The FUSE server, which has written everything back once it exits.
    server: Option<Process>,
}

impl Drive {
    /// Formats a new image with the command `format`, or returns `None` where that is not possible.
    pub fn create(image_path: &Path, format: &[&str]) -> Option<Self> {
        File::create(image_path)
            .unwrap()
            .set_len(IMAGE_BYTES)
            .unwrap();
        let image_path = image_path.to_str().unwrap();
        check_prerequisite(&["test", "-w", "/dev/fuse", "-a", "-w", "/dev/loop-control"])?;
        check_prerequisite(&[format, &[image_path]].concat())?;
        let output = Process::spawn(Command::new("losetup").args(["--find", "--show", image_path]));
        let device = output.wait().assert_status(0).get_text().trim().to_owned();
        Some(Self { device })
    }

    /// Mounts the drive at `path` with the FUSE command `server`, which must stay in the foreground.
    pub fn mount(&self, server: &[&str], options: &str, path: &Path) -> Mount {
        fs::create_dir_all(path).unwrap();
        let server = Process::spawn(
            Command::new(server[0])
                .args(&server[1..])
                .args(["-o", options, &self.device])
                .arg(path),
        );
        let field = format!(" {} ", path.display());
        wait_until("the drive is mounted", || {
            fs::read_to_string("/proc/self/mounts")
                .unwrap()
                .contains(&field)
        });
        Mount {
            path: path.to_owned(),
            server: Some(server),
        }
    }
}

impl Mount {
    /// Mounts an empty tmpfs with `options` at `path`, or returns `None` where that is not permitted.
    pub fn create_tmpfs(options: &str, path: &Path) -> Option<Self> {
        fs::create_dir_all(path).unwrap();
        let path_text = path.to_str().unwrap();
        check_prerequisite(&["mount", "-t", "tmpfs", "-o", options, "tmpfs", path_text])?;
        Some(Self {
            path: path.to_owned(),
            server: None,
        })
    }

    /// Mounts a new sparse Btrfs image at `path`, or returns `None` where that is not possible.
    pub fn create_btrfs(path: &Path) -> Option<Self> {
        fs::create_dir_all(path).unwrap();
        let image_path = path.with_extension("img");
        File::create(&image_path).unwrap().set_len(4 << 30).unwrap();
        let [image_text, path_text] = [&image_path, path].map(|path| path.to_str().unwrap());
        check_prerequisite(&["mkfs.btrfs", "-q", "-m", "single", image_text])?;
        check_prerequisite(&["mount", "-o", "loop", image_text, path_text])?;
        Some(Self {
            path: path.to_owned(),
            server: None,
        })
    }

    /// Shows the directory `source` at `path`, or returns `None` where that is not permitted.
    pub fn bind(source: &Path, path: &Path) -> Option<Self> {
        let [source_text, path_text] = [source, path].map(|directory| {
            fs::create_dir_all(directory).unwrap();
            directory.to_str().unwrap()
        });
        check_prerequisite(&["mount", "--bind", source_text, path_text])?;
        Some(Self {
            path: path.to_owned(),
            server: None,
        })
    }
}

impl Drop for Drive {
    fn drop(&mut self) {
        Process::spawn(Command::new("losetup").args(["--detach", &self.device])).wait();
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        Process::spawn(Command::new("umount").arg("--lazy").arg(&self.path)).wait();
        if let Some(server) = self.server.take().filter(|_| !std::thread::panicking()) {
            server.wait();
        }
    }
}
