//! Finds the working directories whose file system does not answer, without blocking on them.

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
    sync::{
        Arc,
        mpsc::{RecvTimeoutError, channel},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use parking_lot::Mutex;
use same_file::Handle;

/// The longest wait for one thread's probes.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct MountProbe {
    /// The thread that waits for each directory that has not answered.
    threads: HashMap<PathBuf, JoinHandle<()>>,
}

impl MountProbe {
    /// Opens each of `roots` on another thread, unless an earlier call still waits for it.
    pub fn probe_roots(&mut self, mut roots: Vec<PathBuf>) {
        self.threads.retain(|_, thread| !thread.is_finished());
        roots.retain(|root| !self.is_blocked(root));
        while !roots.is_empty() {
            // The last path is the one that is being opened.
            let queue = Arc::new(Mutex::new(roots));
            let (thread_queue, (sender, receiver)) = (queue.clone(), channel::<()>());
            let open_roots = move || {
                let _sender = sender;
                let get_next_root = || thread_queue.lock().last().cloned();
                while let Some(root) = get_next_root() {
                    drop(Handle::from_path(root));
                    thread_queue.lock().pop();
                }
            };
            let Ok(thread) = thread::Builder::new().spawn(open_roots) else {
                return;
            };
            if receiver.recv_timeout(PROBE_TIMEOUT) != Err(RecvTimeoutError::Timeout) {
                return;
            }
            roots = std::mem::take(&mut *queue.lock());
            self.threads.extend(roots.pop().map(|root| (root, thread)));
        }
    }

    /// Returns whether a probe of `root` was still waiting at the last [`Self::probe_roots`].
    pub fn is_blocked(&self, root: &Path) -> bool {
        self.threads.contains_key(root)
    }
}
