//! File system notifications that open no file.
//!
//! notify's backend opens each created file to learn its type. That handle makes a rename over the file
//! fail, and keeps the name of a deleted SQLite journal. Its alternative without the open needs NTFS.

use std::{
    collections::HashMap,
    fs::File,
    io,
    mem::offset_of,
    os::windows::{
        fs::OpenOptionsExt,
        io::{AsRawHandle, OwnedHandle},
    },
    path::{Path, PathBuf},
    ptr,
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
};

use notify::{
    Config, Event, EventHandler, EventKind, RecursiveMode, Watcher, WatcherKind,
    event::{CreateKind, Flag, ModifyKind, RemoveKind, RenameMode},
};
use parking_lot::Mutex;
use windows_sys::Win32::{
    Foundation::{ERROR_NOTIFY_ENUM_DIR, FALSE, TRUE, WAIT_OBJECT_0},
    Storage::FileSystem::*,
    System::{
        IO::{CancelIo, GetOverlappedResult, OVERLAPPED},
        Threading::{INFINITE, SetEvent, WaitForMultipleObjects},
    },
};

use super::{check_status, create_event, entry_buffer::EntryBuffer, has_code};

const NOTIFY_FILTER: u32 = FILE_NOTIFY_CHANGE_FILE_NAME
    | FILE_NOTIFY_CHANGE_DIR_NAME
    | FILE_NOTIFY_CHANGE_ATTRIBUTES
    | FILE_NOTIFY_CHANGE_SIZE
    | FILE_NOTIFY_CHANGE_LAST_WRITE
    | FILE_NOTIFY_CHANGE_CREATION
    | FILE_NOTIFY_CHANGE_SECURITY;

/// Watches directories, with a thread for each. It ignores its [`Config`].
pub struct DirectoryWatcher {
    handler: Arc<Mutex<dyn EventHandler>>,
    watches: HashMap<PathBuf, Watch>,
}

/// Dropping it ends the thread, which closes the directory.
struct Watch {
    stop_event: Arc<OwnedHandle>,
    thread: Option<JoinHandle<()>>,
}

struct ChangeReader {
    root: PathBuf,
    directory: File,
    is_recursive: bool,
    completion_event: OwnedHandle,
    stop_event: Arc<OwnedHandle>,
    buffer: EntryBuffer,
}

impl Watcher for DirectoryWatcher {
    fn new<F: EventHandler>(handler: F, _: Config) -> notify::Result<Self> {
        Ok(Self {
            handler: Arc::new(Mutex::new(handler)),
            watches: HashMap::new(),
        })
    }

    fn watch(&mut self, path: &Path, mode: RecursiveMode) -> notify::Result<()> {
        let stop_event = Arc::new(create_event()?);
        let reader = ChangeReader {
            root: path.to_owned(),
            directory: File::options()
                .access_mode(FILE_LIST_DIRECTORY)
                .custom_flags(FILE_FLAG_BACKUP_SEMANTICS | FILE_FLAG_OVERLAPPED)
                .open(path)?,
            is_recursive: mode == RecursiveMode::Recursive,
            completion_event: create_event()?,
            stop_event: stop_event.clone(),
            buffer: EntryBuffer::new(),
        };
        let (handler, (error_sender, error_receiver)) = (self.handler.clone(), mpsc::channel());
        let thread = (thread::Builder::new().name("gannet-watcher".into()))
            .spawn(move || reader.forward_events(&handler, error_sender))?;
        if let Ok(error) = error_receiver.recv() {
            return Err(error);
        }
        let thread = Some(thread);
        (self.watches).insert(path.to_owned(), Watch { stop_event, thread });
        Ok(())
    }

    fn unwatch(&mut self, path: &Path) -> notify::Result<()> {
        (self.watches.remove(path).map(drop)).ok_or_else(notify::Error::watch_not_found)
    }

    fn kind() -> WatcherKind {
        WatcherKind::ReadDirectoryChangesWatcher
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        // SAFETY: `stop_event` keeps the handle open.
        unsafe { SetEvent(self.stop_event.as_raw_handle()) };
        // The thread has already printed a panic of the handler.
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

impl ChangeReader {
    /// Runs until the watch stops or fails. `error_sender` gets the error of the first request, or is dropped.
    fn forward_events(
        mut self,
        handler: &Mutex<dyn EventHandler>,
        error_sender: mpsc::Sender<notify::Error>,
    ) {
        let mut error_sender = Some(error_sender);
        let error = loop {
            match self.read_events(|| error_sender = None) {
                Ok(Some(events)) => {
                    (events.into_iter()).for_each(|event| handler.lock().handle_event(Ok(event)))
                }
                Ok(None) => return,
                Err(error) => break notify::Error::io(error).add_path(self.root),
            }
        };
        match error_sender {
            Some(sender) => _ = sender.send(error),
            None => handler.lock().handle_event(Err(error)),
        }
    }

    /// Waits for changes, and returns `None` if `stop_event` is set first. From the first call of
    /// `on_request` on, the system also records the changes that occur between two requests.
    fn read_events(&mut self, on_request: impl FnOnce()) -> io::Result<Option<Vec<Event>>> {
        let handle = self.directory.as_raw_handle();
        let events = [&*self.stop_event, &self.completion_event].map(AsRawHandle::as_raw_handle);
        let mut request = OVERLAPPED {
            hEvent: events[1],
            ..Default::default()
        };
        let mut length = 0;
        // SAFETY: the buffer has the given size. `GetOverlappedResult` waits until the system no longer uses it or `request`.
        let result = unsafe {
            check_status(ReadDirectoryChangesW(
                handle,
                self.buffer.as_mut_ptr(),
                EntryBuffer::BYTES,
                self.is_recursive.into(),
                NOTIFY_FILTER,
                ptr::null_mut(),
                &raw mut request,
                None,
            ))?;
            on_request();
            if WaitForMultipleObjects(2, events.as_ptr(), FALSE, INFINITE) == WAIT_OBJECT_0 {
                CancelIo(handle);
                GetOverlappedResult(handle, &raw const request, &mut length, TRUE);
                return Ok(None);
            }
            check_status(GetOverlappedResult(
                handle,
                &raw const request,
                &mut length,
                TRUE,
            ))
        };
        match result {
            Ok(()) if length > 0 => Ok(Some(self.parse_events())),
            Err(error) if !has_code(&error, &[ERROR_NOTIFY_ENUM_DIR]) => Err(error),
            // The changes did not fit into the buffer.
            _ => Ok(Some(vec![
                Event::new(EventKind::Other).set_flag(Flag::Rescan),
            ])),
        }
    }

    fn parse_events(&self) -> Vec<Event> {
        type Layout = FILE_NOTIFY_INFORMATION;
        let events = self.buffer.iter_entries().map(|entry| {
            let kind = match entry.read_field(offset_of!(Layout, Action)) {
                FILE_ACTION_ADDED => EventKind::Create(CreateKind::Any),
                FILE_ACTION_REMOVED => EventKind::Remove(RemoveKind::Any),
                FILE_ACTION_RENAMED_OLD_NAME => {
                    EventKind::Modify(ModifyKind::Name(RenameMode::From))
                }
                FILE_ACTION_RENAMED_NEW_NAME => EventKind::Modify(ModifyKind::Name(RenameMode::To)),
                _ => EventKind::Modify(ModifyKind::Any),
            };
            let name = entry.read_name(
                offset_of!(Layout, FileName),
                offset_of!(Layout, FileNameLength),
            );
            Event::new(kind).add_path(self.root.join(name))
        });
        events.collect()
    }
}
