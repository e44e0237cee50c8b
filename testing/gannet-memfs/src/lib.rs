//! A machine's file system in memory, behind [`gannet_platform::vfs`].
//!
//! It behaves like one [`Profile`], and can lose power, stop the product or fail any of its calls.
//! SQLite reaches it through a VFS, so databases lose power like any other file.
//! It does not follow symbolic links, enforce permissions, or release locks when another descriptor closes.

mod directory;
mod file;
mod image;
mod kernel;
mod namespace;
mod process;
mod profile;
mod sqlite;
mod storage;

use std::{
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, SystemTime},
};

use gannet_platform::vfs::{self, FileType};
use parking_lot::Mutex;
use rand::Rng;

pub use self::profile::*;
use self::{kernel::Kernel, process::Process};

/// Whose program makes a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Actor {
    /// Gannet. Faults affect only its calls.
    Product,
    User,
}

/// A call of the product that is about to run.
#[derive(Clone, Copy, Debug)]
pub struct Call {
    pub name: &'static str,
    pub kind: CallKind,
    /// Whether the product holds a lease, during which no other program could open that file.
    pub has_lease: bool,
    /// Whether its handle is one of SQLite's.
    pub is_sqlite: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallKind {
    Read,
    Write,
    Flush,
}

/// What happens instead of a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The call fails. A failed flush of a file also drops the product's unwritten data in it, which stays readable, as on Linux.
    Error(io::ErrorKind),
    /// This call and all later ones fail, until [`Machine::restart_product`] or [`Machine::lose_power`].
    Stop,
}

/// Decides the fault of each call. It may make calls as the user.
pub type Hook = Box<dyn FnMut(Call) -> Option<Fault> + Send>;

struct Shared {
    /// The number of the file system.
    device: u64,
    kernel: Mutex<Kernel>,
    hook: Mutex<Option<Hook>>,
}

/// A machine with one file system, which is mounted once for each [`Actor`].
pub struct Machine {
    shared: Arc<Shared>,
    /// By actor.
    processes: [Process; 2],
    _mounts: [vfs::Mount; 2],
}

impl Machine {
    /// Mounts an empty file system.
    pub fn new(profile: Profile) -> Self {
        static MACHINE_COUNT: AtomicU64 = AtomicU64::new(0);
        let number = MACHINE_COUNT.fetch_add(1, Ordering::Relaxed);
        let shared = Arc::new(Shared {
            // No real file system has such a number.
            device: (1 << 62) + number,
            kernel: Mutex::new(Kernel::new(profile)),
            hook: Mutex::new(None),
        });
        let processes = [Actor::Product, Actor::User].map(|actor| {
            // The fixed width keeps the lengths of paths, and so of the files that store one, the same in each run.
            let root = std::path::absolute(format!("/gannet-memfs-{number:012}-{actor:?}"));
            Process::new(shared.clone(), actor, root.expect("the path is not empty"))
        });
        let mount = |process: &Process| vfs::mount(process.get_root(), Arc::new(process.clone()));
        Self {
            shared,
            _mounts: processes.each_ref().map(mount),
            processes,
        }
    }

    /// Returns the path through which `actor` reaches the relative `path`.
    pub fn get_path(&self, actor: Actor, path: impl AsRef<Path>) -> PathBuf {
        self.processes[actor as usize].get_root().join(path)
    }

    pub fn get_profile(&self) -> Profile {
        self.shared.kernel.lock().profile
    }

    /// Replaces the hook that precedes each call of the product.
    pub fn set_hook(&self, hook: Option<Hook>) {
        *self.shared.hook.lock() = hook;
    }

    pub fn get_time(&self) -> SystemTime {
        kernel::convert_to_time(self.shared.kernel.lock().clock_ns)
    }

    pub fn advance_clock(&self, duration: Duration) {
        self.shared.kernel.lock().clock_ns += duration.as_nanos() as i64;
    }

    /// Fills the disk so that the product can write `free_bytes` more, or with `None` any amount.
    pub fn set_free_bytes(&self, free_bytes: Option<u64>) {
        self.shared.kernel.lock().set_free_bytes(free_bytes);
    }

    /// Creates a symbolic link without a target at the relative `path`.
    pub fn create_symlink(&self, path: &str) -> io::Result<()> {
        let mut kernel = self.shared.kernel.lock();
        let location = kernel.resolve(&Vec::from_iter(path.split('/')))?;
        (kernel.create_entry(Actor::User, location, FileType::Symlink, 0o777)).map(drop)
    }

    /// Returns the content of the file at the relative `path`, and leaves its access time as it is.
    pub fn inspect_file(&self, path: &str) -> io::Result<Vec<u8>> {
        let kernel = self.shared.kernel.lock();
        let id = kernel.get_entry(kernel.resolve(&Vec::from_iter(path.split('/')))?)?;
        Ok(kernel.image.get(id).data.clone())
    }

    /// Returns whether a [`Fault::Stop`] has taken effect.
    pub fn is_product_stopped(&self) -> bool {
        self.shared.kernel.lock().is_stopped
    }

    /// Makes all calls of the product fail, so that it can be dropped without changing a file.
    pub fn stop_product(&self) {
        self.shared.kernel.lock().is_stopped = true;
    }

    /// Closes the files of the product, as after a kill, and accepts its calls again.
    pub fn restart_product(&self) {
        self.shared.kernel.lock().restart_product();
    }

    /// Writes everything to the disk, as the kernel does after half a minute.
    pub fn write_back(&self) {
        self.shared.kernel.lock().storage.flush(|_| true);
    }

    /// Has power loss treat the user's unflushed changes so far like the product's. Until then it spares
    /// them, since their loss is no fault of the product.
    pub fn expose_user_changes(&self) {
        for pending in &mut self.shared.kernel.lock().storage.pending {
            pending.actor = Actor::Product;
        }
    }

    /// Closes all files, and keeps what was flushed and a random part of the rest.
    pub fn lose_power(&self, rng: &mut impl Rng) {
        self.shared.kernel.lock().lose_power(rng);
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        // The hook may own files of this machine.
        self.set_hook(None);
    }
}
