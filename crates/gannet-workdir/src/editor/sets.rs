//! Commits the parts of a file set together, although each arrives in a request of its own.

use std::io::{BufReader, Read, Seek, SeekFrom};

use gannet_local::{FileEntry, Tree};
use gannet_model::{FileSet, TreePath};
use gannet_platform::vfs::File;

use super::{
    Caches, Editor, EditorFile, EditorNotice, EditorResult, SaveOutcome, Upload,
    bases::{ClientBase, ClientBases},
    commit::UploadEdit,
    origin::UploadOrigin,
};
use crate::{Result, file_sets::shapefile};

/// The version of a whole set that a client has edited.
enum SetOrigin {
    /// That of this part. One operation wrote all parts.
    Known(ClientBase),
    New,
    Unknown,
}

impl Editor {
    /// Saves the part `path` of `set`, with the client's other parts.
    pub(super) fn save_part(
        &self,
        caches: &mut Caches,
        (set, path): (FileSet, &TreePath),
        upload: Upload,
        bases: &ClientBases,
    ) -> EditorResult<SaveOutcome> {
        let mut parts = self.list_waiting_parts(&set, path)?;
        let mut has_main_part = set.is_main(path);
        for main_path in set.list_main_paths() {
            has_main_part |= parts.iter().any(|(path, _)| *path == main_path)
                || self.repository.get_tree()?.get_file(&main_path)?.is_some()
                || !self.load_bases(&main_path)?.0.is_empty();
        }
        if !has_main_part && !has_file_code(&upload) {
            return self.save_single_file(caches, path, upload, bases);
        }
        let mut origins = vec![(
            path.clone(),
            self.find_origin((path, &upload), bases, &caches.purged)?,
        )];
        if let (_, UploadOrigin::Equal(base)) = &origins[0] {
            // The other parts may be edits of another version that has this part too.
            self.record_equal_upload(path, bases, base.clone())?;
            self.remove_private_files(path)?;
            if parts.is_empty() {
                return Ok(SaveOutcome::Unchanged);
            }
        }
        for (path, part) in &parts {
            let origin = self.find_origin((path, part), &self.load_bases(path)?, &caches.purged)?;
            origins.push((path.clone(), origin));
        }
        parts.insert(0, (path.clone(), upload));
        let origin = self.select_set_origin(&set, origins)?;
        let tree = self.repository.get_tree()?;
        let uploaded_count = self.add_held_parts(&tree, &set, &origin, &mut parts)?;
        if is_incomplete(&parts, uploaded_count) {
            self.store_private_file(path, &parts[0].1)?;
            return Ok(SaveOutcome::Incomplete);
        }
        let paths = Vec::from_iter(parts.iter().map(|(path, _)| path));
        let mut targets = match &origin {
            SetOrigin::Unknown => self.choose_copy_paths(&paths)?,
            SetOrigin::Known(base) => {
                Vec::from_iter(paths.iter().map(|path| replace_stem(path, &base.target)))
            }
            SetOrigin::New => paths.into_iter().cloned().collect(),
        }
        .into_iter();
        let mut edits = Vec::new();
        for ((path, upload), target) in parts.into_iter().zip(&mut targets) {
            let base = match &origin {
                SetOrigin::Known(base) => self.find_part(&tree, &path, base)?,
                // A part that arrived before the main one was committed by itself.
                SetOrigin::New => tree.get_file(&path)?,
                SetOrigin::Unknown => None,
            };
            edits.push(UploadEdit {
                path,
                target,
                upload,
                base: base.map(|entry| ClientBase::from_entry(&entry, true)),
            });
        }
        drop(tree);
        self.commit_uploads(caches, &edits, path)
    }

    /// Returns a notice for each part that waits for the others.
    pub(super) fn list_incomplete_sets(&self) -> Result<Vec<EditorNotice>> {
        let files = self.list_private_files(None)?.into_iter();
        let notices = files.filter(is_waiting_part).map(|file| EditorNotice {
            time: file.mtime_ns.div_euclid(1_000_000_000),
            text: format!(
                "{:?} is not synced until the other parts of its shapefile are uploaded",
                file.path
            ),
            path: file.path.to_string(),
        });
        Ok(notices.collect())
    }

    fn list_waiting_parts(
        &self,
        set: &FileSet,
        except: &TreePath,
    ) -> Result<Vec<(TreePath, Upload)>> {
        let mut parts = Vec::new();
        for path in set.list_paths().into_iter().filter(|path| path != except) {
            if let Some(file) = self.find_private_file(&path)?.filter(is_waiting_part) {
                parts.push((path, self.read_as_upload(&file)?));
            }
        }
        Ok(parts)
    }

    /// Returns the oldest version that a part with data was edited from. Parts without data often equal
    /// those of another version, so the client's newest main part decides in their place.
    fn select_set_origin(
        &self,
        set: &FileSet,
        origins: Vec<(TreePath, UploadOrigin)>,
    ) -> Result<SetOrigin> {
        let mut held_main = None;
        let mut has_main_part = false;
        for path in set.list_main_paths() {
            held_main = held_main.or(self.load_bases(&path)?.0.into_iter().next());
            has_main_part |= self.repository.get_tree()?.get_file(&path)?.is_some();
        }
        let (mut known, mut others) = (Vec::new(), Vec::new());
        for (path, origin) in origins {
            match (origin, set.holds_data(&path)) {
                (UploadOrigin::Unknown, holds_data) if holds_data || held_main.is_none() => {
                    return Ok(SetOrigin::Unknown);
                }
                (UploadOrigin::Edit(base), true) => known.push(base),
                (UploadOrigin::Edit(base) | UploadOrigin::Equal(base), _) => others.push(base),
                _ => {}
            }
        }
        if held_main.is_none() && !has_main_part {
            return Ok(SetOrigin::New);
        }
        let oldest = known.into_iter().min_by_key(|base| base.base.versions[0]);
        Ok((oldest.or(held_main).or(others.pop())).map_or(SetOrigin::Unknown, SetOrigin::Known))
    }

    /// Adds to `parts` the others that the client has: those that it last uploaded, or else those of `origin`.
    /// Returns the number of leading `parts` that the client has uploaded in place of those of `origin`.
    fn add_held_parts(
        &self,
        tree: &Tree,
        set: &FileSet,
        origin: &SetOrigin,
        parts: &mut Vec<(TreePath, Upload)>,
    ) -> Result<usize> {
        let mut uploaded_count = parts.len();
        for path in set.list_paths() {
            if parts.iter().any(|(other, _)| *other == path) {
                continue;
            }
            let newest = self.load_bases(&path)?.0.into_iter().next();
            let original = match (origin, &newest) {
                (SetOrigin::Known(base), _) => self.find_part(tree, &path, base)?,
                (_, Some(base)) => self.find_entry(tree, base)?,
                (SetOrigin::New, None) => tree.get_file(&path)?,
                (SetOrigin::Unknown, None) => None,
            };
            let original_digest = original.as_ref().map(|entry| *entry.content.get_digest());
            let uploaded =
                newest.filter(|base| base.is_upload && Some(base.digest) != original_digest);
            if let Some(entry) = uploaded.map_or(Ok(None), |base| self.find_entry(tree, &base))? {
                parts.insert(uploaded_count, (path, self.read_as_upload(&entry.into())?));
                uploaded_count += 1;
            } else if let Some(entry) = original {
                parts.push((path, self.read_as_upload(&entry.into())?));
            }
        }
        Ok(uploaded_count)
    }

    /// Returns the part with the extension of `path` in the version of the set that has the part `base`.
    fn find_part(
        &self,
        tree: &Tree,
        path: &TreePath,
        base: &ClientBase,
    ) -> Result<Option<FileEntry>> {
        let source_path = replace_stem(path, &base.base.source_path);
        let live = tree.list_live_entries(&source_path)?;
        let entry = self
            .repository
            .find_version(tree, &source_path, &base.base.versions[0])?;
        let is_current =
            (tree.get_file(&base.target)?).is_some_and(|shown| shown.base.overlaps(&base.base));
        Ok(match entry {
            // A live entry has the concurrent versions with equal content too.
            Some(entry) => Some(
                live.into_iter()
                    .find(|live| is_current && live.base.overlaps(&entry.base))
                    .unwrap_or(entry),
            ),
            // The part was committed by itself.
            None => live.into_iter().next().filter(|_| is_current),
        })
    }

    /// Returns a copy of `file` that can be saved at another path.
    pub(super) fn read_as_upload(&self, file: &EditorFile) -> Result<Upload> {
        let content = match &file.entry {
            None => self.open_private_file(file)?,
            Some(entry) => {
                let content = self.create_spool_file()?;
                self.manage_files().write_content(entry, &mut &content)?;
                content
            }
        };
        Ok(Upload {
            file: content,
            size: file.size,
            digest: file.digest,
            mtime_ns: file.mtime_ns,
            base_digest: None,
        })
    }
}

/// An empty file only reserves a name.
fn is_waiting_part(file: &EditorFile) -> bool {
    file.size > 0
        && FileSet::find(&file.path).is_some()
        && !super::save::is_ignored(&file.path, false)
}

fn has_file_code(upload: &Upload) -> bool {
    let mut head = [0; 4];
    upload.file.read_exact_at(&mut head, 0).is_ok() && head == shapefile::FILE_CODE.to_be_bytes()
}

/// Returns whether `parts` are a shapefile that lacks a required part, or whose parts contradict each other.
/// The first `uploaded_count` have arrived since its last commit.
fn is_incomplete(parts: &[(TreePath, Upload)], uploaded_count: usize) -> bool {
    let find_index = |expected: &str| {
        parts.iter().position(|(path, _)| {
            (path.rsplit('.').next())
                .is_some_and(|extension| extension.eq_ignore_ascii_case(expected))
        })
    };
    let open_part = |extension: &str| {
        let mut file = parts[find_index(extension)?].1.file.try_clone().ok()?;
        file.rewind().ok().map(|()| file)
    };
    let indexes = ["shp", "shx", "dbf"].map(find_index);
    if !(indexes[..2].iter().flatten()).any(|index| has_file_code(&parts[*index].1)) {
        return false;
    }
    let [Some(shapes_index), Some(offsets_index), Some(_)] = indexes else {
        return true;
    };
    // An application may leave unused bytes after the last shape, so two uploaded parts need not agree on the end.
    let has_one_geometry_part = (shapes_index < uploaded_count) != (offsets_index < uploaded_count);
    shapefile::is_inconsistent(open_part)
        || has_one_geometry_part
            && open_part("shx").and_then(find_last_shape_end) != Some(parts[shapes_index].1.size)
}

/// Returns the greatest end of a shape that the offset table `file` lists, in bytes.
fn find_last_shape_end(file: File) -> Option<u64> {
    const HEADER_BYTES: u64 = 100;
    const RECORD_HEADER_BYTES: u64 = 8;
    let (mut reader, mut entry, mut end) = (BufReader::new(file), [[0; 4]; 2], HEADER_BYTES);
    reader.seek(SeekFrom::Start(HEADER_BYTES)).ok()?;
    while reader.read_exact(entry.as_flattened_mut()).is_ok() {
        // Both count 16-bit words.
        let [offset, length] = entry.map(|word| 2 * u64::from(u32::from_be_bytes(word)));
        end = end.max(offset + RECORD_HEADER_BYTES + length);
    }
    Some(end)
}

/// Returns the path with the stem of `other` and the extension of `path`. Both are parts of sets.
fn replace_stem(path: &TreePath, other: &TreePath) -> TreePath {
    let (stem, extension) = (other.rsplit_once('.'), path.rsplit_once('.'));
    (stem.zip(extension))
        .and_then(|((stem, _), (_, extension))| TreePath::new(format!("{stem}.{extension}")).ok())
        .unwrap_or_else(|| path.clone())
}
