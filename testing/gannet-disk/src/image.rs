//! The durable image: per inode, the contents or the entries as of its last fsync.

use std::{
    collections::BTreeMap,
    fs::{self, File, Metadata},
    io,
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::PowerLoss;

/// The unit that is written atomically.
const SECTOR_BYTES: usize = 512;
/// The unit that the page cache marks dirty or clean.
const PAGE_BYTES: usize = 4096;

#[derive(Clone, Debug)]
pub struct Image {
    directory: PathBuf,
}

/// By name, the key of each entry of a directory.
type Entries = BTreeMap<String, String>;

impl Image {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory }
    }

    /// Makes the whole tree at `root` durable, and forgets everything else.
    pub fn reset(&self, root: &Path) -> io::Result<()> {
        if self.directory.exists() {
            fs::remove_dir_all(&self.directory)?;
        }
        fs::create_dir(&self.directory)?;
        self.copy_tree(root, false)
    }

    /// Makes the whole tree at `root` durable.
    pub fn sync_tree(&self, root: &Path) -> io::Result<()> {
        self.copy_tree(root, true)
    }

    fn copy_tree(&self, root: &Path, may_have_locks: bool) -> io::Result<()> {
        for (key, path) in list_tree(root)? {
            let synced = match key.starts_with('d') {
                true => self.sync_directory(&path),
                false => File::open(&path).and_then(|file| {
                    let synced = self.sync_file(&file, true);
                    if may_have_locks && is_open_database(&path) {
                        // Closing the descriptor would release this process's SQLite locks on the file.
                        std::mem::forget(file);
                    }
                    synced
                }),
            };
            match synced {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result?,
            }
        }
        Ok(())
    }

    pub fn sync_directory(&self, path: &Path) -> io::Result<()> {
        let mut text = String::new();
        for (name, key) in list_entries(path)? {
            self.pin(&path.join(&name), &key);
            text += &format!("{key}/{name}\0");
        }
        self.replace(&get_key(&path.metadata()?), text.as_bytes())
    }

    /// Makes the dirty pages of `file` durable or, on failure, marks them clean without that.
    pub fn sync_file(&self, file: &File, is_successful: bool) -> io::Result<()> {
        let metadata = file.metadata()?;
        let key = get_key(&metadata);
        let mut current = vec![0; metadata.len() as usize];
        // A concurrent `open` may have truncated the file, which is not an intercepted call.
        let length = file.read_at(&mut current, 0)?;
        current.truncate(length);
        let mut durable = self.read(&key)?;
        durable.resize(current.len(), 0);
        let mut lost_pages = self.read(&format!("{key}.lost"))?;
        lost_pages.resize(current.len().div_ceil(PAGE_BYTES), 0);
        let pages = durable
            .chunks_mut(PAGE_BYTES)
            .zip(current.chunks(PAGE_BYTES));
        for ((durable, current), is_lost) in pages.zip(&mut lost_pages) {
            if !is_successful {
                *is_lost = (durable != current).into();
            } else if *is_lost == 0 {
                durable.copy_from_slice(current);
            }
        }
        match is_successful {
            true => self.replace(&key, &durable),
            false => self.replace(&format!("{key}.lost"), &lost_pages),
        }
    }

    /// Records that the pages that overlap `range` were written again.
    pub fn mark_dirty(&self, file: &File, range: Range<u64>) -> io::Result<()> {
        let name = format!("{}.lost", get_key(&file.metadata()?));
        let mut lost_pages = self.read(&name)?;
        if lost_pages.is_empty() {
            return Ok(());
        }
        let pages = lost_pages
            .iter_mut()
            .take(range.end.div_ceil(PAGE_BYTES as u64) as usize);
        pages
            .skip(range.start as usize / PAGE_BYTES)
            .for_each(|is_lost| *is_lost = 0);
        self.replace(&name, &lost_pages)
    }

    /// Writes to `destination` what survives of the tree at `root`. Call [`Self::reset`] next.
    pub fn restore(&self, root: &Path, destination: &Path, mode: PowerLoss) -> io::Result<()> {
        let current_paths = list_tree(root)?;
        let mut rng = match mode {
            PowerLoss::DiscardAll => None,
            PowerLoss::Tear { seed } => Some(StdRng::seed_from_u64(seed)),
        };
        let mut pending = vec![(get_key(&root.metadata()?), destination.to_owned())];
        while let Some((key, destination)) = pending.pop() {
            let mut durable = self.read(&key)?;
            let pinned_path = self.directory.join(format!("{key}.pin"));
            let current_path = current_paths
                .get(&key)
                .or(pinned_path.exists().then_some(&pinned_path));
            let tearing = rng.as_mut().zip(current_path);
            if key.starts_with('d') {
                let text = String::from_utf8_lossy(&durable);
                let lines = text.split('\0').filter_map(|line| line.split_once('/'));
                let mut entries = lines.map(|(key, name)| (name.into(), key.into())).collect();
                if let Some((rng, path)) = tearing {
                    tear_entries(&mut entries, list_entries(path)?, rng);
                }
                fs::create_dir(&destination)?;
                pending.extend(
                    entries
                        .into_iter()
                        .map(|(name, key)| (key, destination.join(name))),
                );
            } else {
                if let Some((rng, path)) = tearing {
                    tear_contents(&mut durable, &fs::read(path)?, rng);
                }
                // An unchanged file shares the image's copy, which halves the space for a large tree.
                let image_path = self.directory.join(&key);
                match image_path.metadata().is_ok_and(|image| image.nlink() == 1)
                    && self.read(&key)? == durable
                {
                    true => fs::hard_link(image_path, &destination)?,
                    false => write_sparse(&destination, &durable)?,
                }
                if let Some(path) = current_path {
                    fs::set_permissions(&destination, path.metadata()?.permissions())?;
                }
            }
        }
        Ok(())
    }

    pub fn pin_file(&self, path: &Path) -> io::Result<()> {
        path.metadata()
            .map(|metadata| self.pin(path, &get_key(&metadata)))
    }

    /// Keeps a file's inode, and so its key, from being reused after it is deleted.
    fn pin(&self, path: &Path, key: &str) {
        // It fails for a directory, and for a file that is already pinned or was just deleted.
        let _ = fs::hard_link(path, self.directory.join(format!("{key}.pin")));
    }

    fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        match fs::read(self.directory.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            result => result,
        }
    }

    /// Writes atomically, since the process may be killed at any time.
    fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let temporary_path = self.directory.join("new");
        write_sparse(&temporary_path, bytes)?;
        fs::rename(temporary_path, self.directory.join(name))
    }
}

/// Creates a file of `bytes` whose pages of zeros are holes, so that a durable hole stays deallocated.
fn write_sparse(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let (file, mut start) = (File::create(path)?, 0);
    for (index, page) in bytes.chunks(PAGE_BYTES).enumerate() {
        if page == [0; PAGE_BYTES] {
            file.write_all_at(&bytes[start..index * PAGE_BYTES], start as u64)?;
            start = (index + 1) * PAGE_BYTES;
        }
    }
    file.write_all_at(&bytes[start..], start as u64)?;
    file.set_len(bytes.len() as u64)
}

/// Returns whether `path` is a SQLite database in WAL mode or its shared-memory file.
fn is_open_database(path: &Path) -> bool {
    let path = path.to_string_lossy();
    path.ends_with("-shm") || Path::new(&format!("{path}-shm")).exists()
}

fn tear_entries(durable: &mut Entries, current: Entries, rng: &mut StdRng) {
    durable.retain(|name, _| current.contains_key(name) || rng.random());
    durable.extend(current.into_iter().filter(|_| rng.random()));
}

fn tear_contents(durable: &mut Vec<u8>, current: &[u8], rng: &mut StdRng) {
    if rng.random_bool(0.75) {
        durable.resize(current.len(), 0);
    }
    let survival_probability = [0.0, 0.5, 0.95, 1.0][rng.random_range(0..4)];
    for (durable, current) in durable
        .chunks_mut(SECTOR_BYTES)
        .zip(current.chunks(SECTOR_BYTES))
    {
        if rng.random_bool(survival_probability) {
            durable
                .iter_mut()
                .zip(current)
                .for_each(|(durable, current)| *durable = *current);
        }
    }
}

/// Names an inode: `d` for a directory or `f` for a file, its number and its creation time.
fn get_key(metadata: &Metadata) -> String {
    let created = metadata
        .created()
        .ok()
        .and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    let kind = if metadata.is_dir() { 'd' } else { 'f' };
    format!(
        "{kind}{}-{}",
        metadata.ino(),
        created.unwrap_or_default().as_nanos()
    )
}

/// Lists the files and directories of `directory`. Other kinds do not survive power loss.
fn list_entries(directory: &Path) -> io::Result<Entries> {
    let mut entries = Entries::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if let Ok(metadata) = entry.metadata()
            && (metadata.is_dir() || metadata.is_file())
        {
            entries.insert(
                entry.file_name().to_string_lossy().into(),
                get_key(&metadata),
            );
        }
    }
    Ok(entries)
}

/// Returns the path of each key in the tree at `root`.
fn list_tree(root: &Path) -> io::Result<BTreeMap<String, PathBuf>> {
    let mut paths = BTreeMap::from([(get_key(&root.metadata()?), root.to_owned())]);
    for (name, key) in list_entries(root)? {
        if key.starts_with('d') {
            paths.extend(list_tree(&root.join(name))?);
        } else {
            paths.insert(key, root.join(name));
        }
    }
    Ok(paths)
}
