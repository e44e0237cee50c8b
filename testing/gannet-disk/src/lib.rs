//! A simulated disk under unmodified processes. It needs 64-bit Linux and no privileges.
//!
//! An attached process preloads this library, which intercepts its writes and fsyncs below
//! [`Disk::get_path`]. Each fsync copies the file, or the directory's entries, to a durable image,
//! and [`Disk::lose_power`] replaces the files with that image. The model is the weakest that POSIX
//! allows: a file's fsync does not make its name durable, and a failed fsync loses its pages for
//! good unless they are written again. Since an fsync copies the whole file, keep files small.
#![cfg(all(target_os = "linux", target_pointer_width = "64"))]
#![cfg(target_os = "linux")]

mod image;
mod intercept;

use std::{
    fs, io,
    path::{Path, PathBuf},
    process::Command,
};

use image::Image;

/// Tells an attached process the directory of its [`Disk`].
const DIRECTORY_VARIABLE: &str = "GANNET_SIMULATED_DISK";

/// What goes wrong, starting at one write, truncation or fsync.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// That call fails with `EIO`.
    Error,
    /// That call and all later ones fail with `EIO`, so that the program cannot clean up either.
    PersistentError,
    /// That call is a short write, and it and all later writes and fsyncs then fail with `ENOSPC`.
    Full,
    /// The process gets `SIGKILL` instead of making that call.
    Kill,
    /// From that call on, an fsync reports success and does nothing, as if the program acknowledged before it.
    IgnoreSync,
}

/// What power loss does with writes that were not fsynced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PowerLoss {
    /// All are lost.
    DiscardAll,
    /// Each sector, file length and directory entry is old or new, drawn from this seed.
    Tear { seed: u64 },
}

/// A directory tree whose durability is simulated. Any number of processes may be attached.
#[derive(Clone, Debug)]
pub struct Disk {
    directory: PathBuf,
    image: Image,
}

impl Fault {
    const ALL: [Self; 5] = [
        Self::Error,
        Self::PersistentError,
        Self::Full,
        Self::Kill,
        Self::IgnoreSync,
    ];
}

impl Disk {
    /// Creates an empty disk inside `directory`.
    pub fn create(directory: &Path) -> io::Result<Self> {
        fs::create_dir_all(directory)?;
        let disk = Self::open(directory.canonicalize()?);
        fs::create_dir(disk.get_path())?;
        disk.image.reset(&disk.get_path())?;
        Ok(disk)
    }

    /// Returns the disk inside `directory`, which is created if there is none.
    pub fn open_or_create(directory: &Path) -> io::Result<Self> {
        match directory.join("image").exists() {
            true => Ok(Self::open(directory.canonicalize()?)),
            false => Self::create(directory),
        }
    }

    /// Returns the root of the simulated tree.
    pub fn get_path(&self) -> PathBuf {
        self.directory.join("data")
    }

    /// Returns the environment variables that attach a process, and its children, to this disk.
    pub fn list_variables(&self) -> io::Result<[(&'static str, PathBuf); 2]> {
        // Cargo puts the libraries of dependencies into `deps`, which is below a program and has the tests.
        let program = std::env::current_exe()?;
        let find_library = |name| program.with_file_name(name).canonicalize();
        let library = find_library("deps/libgannet_disk.so")
            .or_else(|_| find_library("libgannet_disk.so"))?;
        Ok([
            ("LD_PRELOAD", library),
            (DIRECTORY_VARIABLE, self.directory.clone()),
        ])
    }

    /// Creates the simulator's hard link of the file at `path`, which makes nothing durable. The next flush of its
    /// directory would otherwise do that, and so change its `ctime` while another process may be reading it.
    pub fn pin_file(&self, path: &Path) -> io::Result<()> {
        let _lock = self.lock()?;
        self.image.pin_file(path)
    }

    /// Attaches the process that `command` starts.
    pub fn attach(&self, command: &mut Command) -> io::Result<()> {
        command.envs(self.list_variables()?);
        Ok(())
    }

    /// Returns the number of writes, truncations and fsyncs that attached processes have made.
    pub fn get_call_count(&self) -> io::Result<u64> {
        match fs::metadata(self.get_counter_path()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
            metadata => Ok(metadata?.len()),
        }
    }

    /// Schedules `fault` for the call that follows `delay_call_count` further calls. It replaces any earlier fault.
    pub fn set_fault(&self, fault: Fault, delay_call_count: u64) -> io::Result<()> {
        let _lock = self.lock()?;
        let call_index = self.get_call_count()? + delay_call_count;
        fs::write(
            self.directory.join("fault"),
            format!("{} {call_index}", fault as usize),
        )
    }

    /// Without support, `syncfs` fails with `ENOSYS`, so that a process must fsync each file.
    pub fn set_syncfs_support(&self, is_supported: bool) -> io::Result<()> {
        fs::write(self.directory.join("syncfs"), [u8::from(is_supported)])
    }

    fn supports_syncfs(&self) -> bool {
        !fs::read(self.directory.join("syncfs")).is_ok_and(|flag| flag == [0])
    }

    /// Ends the fault.
    pub fn clear_fault(&self) -> io::Result<()> {
        let _lock = self.lock()?;
        fs::write(self.directory.join("fault"), "")
    }

    /// Blocks every write and fsync of the attached processes until the result is dropped.
    pub fn stall_calls(&self) -> io::Result<impl Sized + use<>> {
        self.lock()
    }

    /// Makes everything durable, including what processes that are not attached wrote.
    pub fn sync_all(&self) -> io::Result<()> {
        let _lock = self.lock()?;
        self.image.sync_tree(&self.get_path())
    }

    /// Replaces the tree with what survives power loss. Every attached process must have exited.
    pub fn lose_power(&self, mode: PowerLoss) -> io::Result<()> {
        let (path, survivor) = (self.get_path(), self.directory.join("survivor"));
        self.image.restore(&path, &survivor, mode)?;
        fs::remove_dir_all(&path)?;
        fs::rename(&survivor, &path)?;
        self.image.reset(&path)
    }

    fn open(directory: PathBuf) -> Self {
        Self {
            image: Image::new(directory.join("image")),
            directory,
        }
    }

    /// Serializes the intercepted calls of all threads and processes until the file is dropped.
    fn lock(&self) -> io::Result<Lock> {
        let file = fs::OpenOptions::new()
            .append(true)
            .create(true)
            .open(self.get_counter_path())?;
        file.lock()?;
        Ok(Lock(file))
    }

    /// Returns the fault and the index of its first call.
    fn get_fault(&self) -> Option<(Fault, u64)> {
        let text = fs::read_to_string(self.directory.join("fault")).ok()?;
        let (kind, call_index) = text.split_once(' ')?;
        Some((
            *Fault::ALL.get(kind.parse::<usize>().ok()?)?,
            call_index.parse().ok()?,
        ))
    }

    /// Returns the file whose length is the call count.
    fn get_counter_path(&self) -> PathBuf {
        self.directory.join("calls")
    }
}

/// The locked counter file.
struct Lock(fs::File);

impl Drop for Lock {
    fn drop(&mut self) {
        // A child that is being spawned may share the descriptor, so closing it is not enough.
        let _ = self.0.unlock();
    }
}
