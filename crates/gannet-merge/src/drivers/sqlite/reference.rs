//! The one whole file of a merge. Every version, and the result, stores only what differs from it.

use std::{
    fs::File,
    io::{self, BufWriter, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use tempfile::NamedTempFile;

use crate::{PagedFile, driver::VersionSource};

/// A kept file is replaced once a version differs from it in more than its size divided by this.
const MAX_PATCH_DIVISOR: u64 = 16;

#[derive(Default)]
pub struct Reference(Mutex<Option<ReferenceFile>>);

#[derive(Clone)]
struct ReferenceFile {
    file: Arc<File>,
    /// Where it stays for later merges.
    kept_path: Option<PathBuf>,
}

impl Reference {
    /// The first call chooses the reference. A kept one may have any content, since its bytes are compared.
    pub fn load_version(&self, source: &VersionSource) -> io::Result<PagedFile> {
        let directory = source.store.get_temporary_directory();
        let write_content = |output: &mut dyn Write| source.store.copy_content(&source.id, output);
        let mut reference = self.0.lock();
        if let Some(ReferenceFile { file, .. }) = reference.clone() {
            drop(reference);
            return PagedFile::from_stream(file, directory, write_content);
        }
        let kept_path = source.store.get_reference_path().map(Path::to_owned);
        let mut version = None;
        if let Some(file) = kept_path
            .as_ref()
            .and_then(|path| File::open(path).ok())
            .map(Arc::new)
        {
            let patched = PagedFile::from_stream(file.clone(), directory, write_content)?;
            if patched.get_patch_bytes() <= patched.get_size() / MAX_PATCH_DIVISOR {
                *reference = Some(ReferenceFile { file, kept_path });
                return Ok(patched);
            }
            version = Some(patched);
        }
        let file = NamedTempFile::new_in(directory)?;
        let mut output = BufWriter::with_capacity(1 << 18, file.as_file());
        match version {
            Some(version) => drop(io::copy(&mut version.into_reader(), &mut output)?),
            None => write_content(&mut output)?,
        }
        output.flush()?;
        drop(output);
        let file = Arc::new(match &kept_path {
            Some(path) => file.persist(path)?,
            None => file.into_file(),
        });
        *reference = Some(ReferenceFile {
            file: file.clone(),
            kept_path,
        });
        PagedFile::from_base(file, directory)
    }

    /// Creates `path` with `merged`, which is a changed copy of a result of [`Self::load_version`].
    pub fn save_merge(&self, merged: &PagedFile, path: &Path) -> io::Result<()> {
        match self
            .0
            .lock()
            .as_ref()
            .and_then(|reference| reference.kept_path.as_ref())
        {
            Some(base_path) => merged.save_patch(path, base_path),
            None => merged.save(path),
        }
    }
}
