//! What requests share for a few seconds: open editors, verified files, and the uploads that have just failed.

use std::{
    collections::{HashMap, hash_map::Entry},
    hash::Hash,
    sync::Arc,
    time::{Duration, Instant},
};

use gannet::{
    Repository, RepositoryId, TreePath,
    content::Digest,
    editor::{Editor, EditorActivity, EditorFile, FileReader},
};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{Client, failure::Failure};

/// How long an unused editor or file stays open.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A smaller file is verified again by each request.
const MIN_CACHED_BYTES: u64 = 1 << 20;
const MAX_READER_COUNT: usize = 16;
/// How long a client's reaction to a failed upload may take.
const FAILED_UPLOAD_LIFETIME: Duration = Duration::from_secs(600);
const MAX_FAILED_UPLOAD_COUNT: usize = 10_000;

/// A client's id, a repository and a path.
pub(crate) type ClientPath = (u64, RepositoryId, TreePath);

/// Each value with the time of its last use.
type UsedValues<K, T> = Mutex<HashMap<K, (Arc<T>, Instant)>>;

#[derive(Default)]
pub(crate) struct Cache {
    /// There is at most one for each client and repository, so that its changes take turns.
    editors: UsedValues<(u64, RepositoryId), Editor>,
    activities: Mutex<HashMap<(u64, RepositoryId), Arc<EditorActivity>>>,
    readers: UsedValues<(RepositoryId, Digest), FileReader>,
    unsettled_uploads: Mutex<HashMap<ClientPath, UnsettledUpload>>,
    use_notifier: Notify,
}

/// An upload after which its path does not have its content.
struct UnsettledUpload {
    time: Instant,
    /// Whether it was not saved, and no listing has had its path since.
    needs_repeat: bool,
}

impl Cache {
    pub fn open_editor(
        &self,
        client: &Client,
        repository: &Repository,
    ) -> Result<Arc<Editor>, Failure> {
        self.use_notifier.notify_one();
        let mut editors = self.editors.lock();
        let slot = match editors.entry((client.id, repository.get_id())) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let activity = (self.activities.lock().entry(*entry.key()).or_default()).clone();
                let editor = Editor::open(repository, client.id, &client.name, activity)?;
                entry.insert((Arc::new(editor), Instant::now()))
            }
        };
        slot.1 = Instant::now();
        Ok(slot.0.clone())
    }

    /// Opens `file`. A program that reads many ranges of it has it verified once.
    pub fn open_reader(
        &self,
        (repository, editor): (RepositoryId, &Editor),
        file: &EditorFile,
    ) -> Result<Arc<FileReader>, Failure> {
        let key = (repository, file.digest);
        if let Some((reader, time)) = self.readers.lock().get_mut(&key)
            && reader.is_unchanged()
        {
            *time = Instant::now();
            return Ok(reader.clone());
        }
        let reader = Arc::new(editor.open_file(file)?);
        if file.size >= MIN_CACHED_BYTES {
            let mut readers = self.readers.lock();
            readers.insert(key, (reader.clone(), Instant::now()));
            let oldest = (readers.iter().min_by_key(|(_, (_, time))| *time)).map(|(key, _)| *key);
            if let Some(oldest) = oldest.filter(|_| readers.len() > MAX_READER_COUNT) {
                readers.remove(&oldest);
            }
        }
        Ok(reader)
    }

    /// Notes that `path` does not have the content of its client's last upload.
    pub fn add_unsettled_upload(&self, path: ClientPath, needs_repeat: bool) {
        let mut uploads = self.unsettled_uploads.lock();
        if uploads.len() >= MAX_FAILED_UPLOAD_COUNT {
            uploads.clear();
        }
        let time = Instant::now();
        uploads.insert(path, UnsettledUpload { time, needs_repeat });
    }

    pub fn remove_unsettled_upload(&self, path: &ClientPath) {
        self.unsettled_uploads.lock().remove(path);
    }

    pub fn has_unsettled_upload(&self, path: &ClientPath) -> bool {
        (self.unsettled_uploads.lock().get(path))
            .is_some_and(|upload| upload.time.elapsed() < FAILED_UPLOAD_LIFETIME)
    }

    /// Returns the names in `directory` whose upload by the client `id` has failed since its last listing.
    pub fn take_failed_names(
        &self,
        (id, repository): (u64, RepositoryId),
        directory: Option<&TreePath>,
    ) -> Vec<String> {
        let mut uploads = self.unsettled_uploads.lock();
        let failed = uploads.iter_mut().filter_map(|(key, upload)| {
            let is_listed =
                (key.0, key.1) == (id, repository) && key.2.get_parent().as_ref() == directory;
            (is_listed && std::mem::take(&mut upload.needs_repeat))
                .then(|| key.2.get_name().to_owned())
        });
        failed.collect()
    }

    pub async fn wait_for_use(&self) {
        self.use_notifier.notified().await;
    }

    /// Closes what is idle, and returns whether anything stays open.
    pub fn remove_idle(&self) -> bool {
        remove_idle(&self.editors) | remove_idle(&self.readers)
    }
}

fn remove_idle<K: Hash + Eq, T>(map: &UsedValues<K, T>) -> bool {
    let mut map = map.lock();
    map.retain(|_, (value, time)| Arc::strong_count(value) > 1 || time.elapsed() < IDLE_TIMEOUT);
    !map.is_empty()
}
