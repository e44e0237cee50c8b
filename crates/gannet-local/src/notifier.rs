//! Tells threads and other processes that a home has changed, so that none of them polls.
//!
//! A notification has no payload: the listener reads the state that it cares about. Notifications
//! may therefore coalesce, and a full queue loses nothing.

use std::{
    path::PathBuf,
    sync::{Arc, Weak},
    thread,
    time::Duration,
};

use gannet_platform::{NotificationReceiver, send_notification};
use parking_lot::Mutex;

/// The directory of a home that holds one socket per listening process.
const DIRECTORY_NAME: &str = "listeners";
/// The longest wait for a notification. A writer may be killed between its write and its notification.
const RECEIVE_TIMEOUT: Duration = Duration::from_secs(30);
/// The polling interval where the platform or the file system has no local sockets.
const FALLBACK_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// What made a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChangeOrigin {
    /// A connection of this process stored operations or content.
    Replication,
    /// Any other call of this process, or another process.
    Other,
}

type Callback = dyn Fn(ChangeOrigin) + Send + Sync;

/// Keeps a callback registered until it is dropped.
pub struct HomeListener {
    _callback: Arc<Callback>,
    _thread: Arc<ReceiverThread>,
}

pub struct Notifier {
    directory: PathBuf,
    callbacks: Arc<Callbacks>,
    thread: Mutex<Weak<ReceiverThread>>,
}

#[derive(Default)]
struct Callbacks(Mutex<Vec<Weak<Callback>>>);

/// The thread that receives other processes' notifications. It ends when this is dropped.
struct ReceiverThread {
    socket_path: PathBuf,
}

impl Notifier {
    pub fn new(home: &std::path::Path) -> Self {
        Self {
            directory: home.join(DIRECTORY_NAME),
            callbacks: Arc::default(),
            thread: Mutex::default(),
        }
    }

    pub fn add_listener(&self, callback: Arc<Callback>) -> HomeListener {
        let mut callbacks = self.callbacks.0.lock();
        callbacks.retain(|callback| callback.strong_count() > 0);
        callbacks.push(Arc::downgrade(&callback));
        let mut running = self.thread.lock();
        let thread = running.upgrade().unwrap_or_else(|| self.start_thread());
        *running = Arc::downgrade(&thread);
        HomeListener {
            _callback: callback,
            _thread: thread,
        }
    }

    /// Notifies every listener of the home. Call it after the change is visible to readers.
    pub fn notify_listeners(&self, origin: ChangeOrigin) {
        self.callbacks.call_all(origin);
        let thread = self.thread.lock().upgrade();
        let own_path = thread.as_ref().map(|thread| &thread.socket_path);
        // Without the directory, no process has ever listened.
        for entry in self.directory.read_dir().into_iter().flatten().flatten() {
            if Some(&entry.path()) != own_path {
                send_notification(&entry.path());
            }
        }
    }

    fn start_thread(&self) -> Arc<ReceiverThread> {
        let socket_path = self
            .directory
            .join(format!("{:08x}", gannet_core::generate_random::<u32>()));
        let receiver = NotificationReceiver::bind(&socket_path, RECEIVE_TIMEOUT)
            .inspect_err(|error| tracing::debug!(%error, "cannot listen for changes; polling"));
        let handle = Arc::new(ReceiverThread { socket_path });
        let (owner, callbacks) = (Arc::downgrade(&handle), self.callbacks.clone());
        thread::spawn(move || {
            while owner.strong_count() > 0 {
                if !receiver
                    .as_ref()
                    .is_ok_and(NotificationReceiver::wait_for_notification)
                {
                    thread::sleep(FALLBACK_POLL_INTERVAL);
                }
                callbacks.call_all(ChangeOrigin::Other);
            }
        });
        handle
    }
}

impl Callbacks {
    fn call_all(&self, origin: ChangeOrigin) {
        let callbacks = Vec::from_iter(self.0.lock().iter().filter_map(Weak::upgrade));
        callbacks.iter().for_each(|callback| callback(origin));
    }
}

impl Drop for ReceiverThread {
    fn drop(&mut self) {
        send_notification(&self.socket_path);
        // The next sender removes a socket that is left behind.
        let _ = std::fs::remove_file(&self.socket_path);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    fn assert_other_notifier_is_heard(home: &std::path::Path) {
        std::fs::create_dir_all(home).unwrap();
        let (sender, origins) = mpsc::channel();
        let notifier = Notifier::new(home);
        let listener = notifier.add_listener(Arc::new(move |origin| _ = sender.send(origin)));
        Notifier::new(home).notify_listeners(ChangeOrigin::Replication);
        let origin = origins.recv_timeout(RECEIVE_TIMEOUT / 2);
        assert_eq!(origin, Ok(ChangeOrigin::Other));
        drop(listener);
        let sockets = home.join(DIRECTORY_NAME).read_dir().into_iter().flatten();
        assert_eq!(sockets.count(), 0);
    }

    #[test]
    fn listener_hears_another_process() {
        assert_other_notifier_is_heard(tempfile::tempdir().unwrap().path());
    }

    #[test]
    fn home_path_too_long_for_a_socket_is_polled() {
        let directory = tempfile::tempdir().unwrap();
        assert_other_notifier_is_heard(&directory.path().join("a".repeat(120)));
    }
}
