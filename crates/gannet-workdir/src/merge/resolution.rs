//! Merges that a person asks for, which are recorded as versions.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    time::SystemTime,
};

use gannet_core::OperationId;
use gannet_local::{FileEntry, Importer, RepositoryWriter, Tree, convert_to_unix_ns};
use gannet_merge::{
    History, MergeError, MergeOptions, Provenance, Refusal, RowConflict, Version, VersionId,
};
use gannet_model::{ContentRef, FileData, TreePath};
use gannet_platform::vfs::{self as fs, File};

use super::{
    automatic::{MergeSetting, Outcomes},
    convert_error,
    store::ViewDirectory,
    versions::{PathVersions, to_version_ids},
};
use crate::{FileManager, Result, SourceFile, WorkdirError};

/// The fewest digits of a device key that name an author.
const MIN_KEY_PREFIX_DIGITS: usize = 8;
const RELEASED_REASON: &str = "a version that the merge needs was purged or released; run `gannet resolve --merge` on a device that shows the merged file, or copy the rows by hand";

/// How a merge ends the conflicts between rows. The default ends none.
#[derive(Clone, Debug, Default)]
pub struct MergeChoices {
    /// By [`RowConflict::id`], the index in [`RowConflict::alternatives`].
    pub indexes: BTreeMap<String, usize>,
    /// The author whose alternative ends each other conflict that has exactly one of theirs: a name, or the
    /// first digits of a device key.
    pub preferred_author: Option<String>,
}

/// Where a conflict comes from, and why it was not merged.
#[derive(Clone, Debug, Default)]
pub struct ConflictDetails {
    /// The operations that wrote the latest common ancestors of the versions, highest first.
    pub bases: Vec<OperationId>,
    /// Why the versions were not merged automatically, for people.
    pub reason: String,
    /// The rows and cells that were changed in contradictory ways.
    pub rows: Vec<RowConflict>,
}

/// The temporary files of a merge program. They have the extension of the file in conflict.
#[derive(Clone, Debug)]
pub struct ToolFiles {
    /// The common ancestor, or an empty file.
    pub base: PathBuf,
    /// This device's version, or the result so far.
    pub local: PathBuf,
    /// The other version.
    pub remote: PathBuf,
    /// Where the result goes. It starts as a copy of `local`.
    pub merged: PathBuf,
}

/// A conflict copy that became a file of its own by an edit.
pub(crate) struct EditedCopy<'a> {
    pub original: &'a FileEntry,
    pub edited: &'a FileEntry,
}

impl MergeChoices {
    /// Returns these choices with the preferred author named as `history` names that device.
    fn resolve_author(&self, history: &History) -> Self {
        let author = self.preferred_author.as_ref().map(|name| {
            let mut versions = history.0.values().rev();
            let digits = name.to_ascii_lowercase();
            let version =
                (versions.clone().find(|version| version.author == *name)).or_else(|| {
                    versions.find(|version| {
                        let key =
                            String::from_iter(version.device.map(|byte| format!("{byte:02x}")));
                        digits.len() >= MIN_KEY_PREFIX_DIGITS
                            && (key.starts_with(&digits) || digits.starts_with(&key))
                    })
                });
            version.map_or(name, |version| &version.author).clone()
        });
        Self {
            indexes: self.indexes.clone(),
            preferred_author: author,
        }
    }

    fn choose(&self, conflict: &RowConflict) -> Option<usize> {
        let mut preferred = (0..conflict.alternatives.len()).filter(|index| {
            self.preferred_author.as_ref().is_some_and(|author| {
                !author.is_empty() && *author == conflict.alternatives[*index].author
            })
        });
        (self.indexes.get(&conflict.id).copied())
            .or_else(|| preferred.next().filter(|_| preferred.next().is_none()))
    }
}

impl FileManager<'_> {
    /// Describes the conflict at `path` in `tree`, as of the last [`Self::update_views`].
    pub fn describe_conflict(&self, tree: &Tree, path: &TreePath) -> Result<ConflictDetails> {
        let live = Vec::from_iter(
            tree.list_live_entries(path)?
                .into_iter()
                .flat_map(|entry| entry.base.versions),
        );
        let versions = PathVersions::load(self.repository, path)?;
        let heads = match &to_version_ids(&live)[..] {
            [only] => versions
                .history
                .0
                .get(only)
                .map_or(Vec::new(), |version| version.parents.clone()),
            heads => heads.to_vec(),
        };
        let outcomes = Outcomes::read(self.repository);
        let refusal =
            (outcomes.find_outcome(path, &live)).and_then(|outcome| outcome.refusal.clone());
        let reason = match MergeSetting::load(self.repository, tree)?.find_exclusion(path) {
            _ if live.len() < 2 => "another device deleted, renamed or replaced it",
            Some(reason) => reason,
            None if (self.find_current_view(&outcomes, path, &live))
                .is_some_and(|view| view.base.versions.len() == live.len()) =>
            {
                "its versions are merged, but a device deleted or renamed it without one of them"
            }
            None => {
                "a version or a common ancestor is not on this device, or the disk is too full to merge them"
            }
        };
        let bases = versions.history.find_bases(&heads);
        Ok(ConflictDetails {
            bases: bases
                .iter()
                .rev()
                .filter_map(|id| Some(versions.files.get(id)?.0))
                .collect(),
            reason: refusal
                .as_ref()
                .map_or(reason.to_owned(), ToString::to_string),
            rows: refusal.map_or(Vec::new(), |refusal| refusal.get_conflicts().to_vec()),
        })
    }

    /// Stores the merge of `entries`, which are at `path`. The caller commits it with the returned writer.
    pub(crate) fn merge_entries(
        &self,
        path: &TreePath,
        entries: &[FileEntry],
        copies: &[EditedCopy],
        choices: &MergeChoices,
    ) -> Result<(RepositoryWriter, FileData)> {
        let (mut versions, heads) = self.load_heads(path, entries, copies)?;
        let heads = heads.concat();
        versions.add_other_files(&heads)?;
        let choices = choices.resolve_author(&versions.history);
        let options = MergeOptions {
            is_automatic: false,
            choose: &|conflict| choices.choose(conflict),
        };
        versions.request_versions(&versions.list_missing(&heads))?;
        let (mut writer, store) = (
            self.repository.lock()?,
            ViewDirectory::new(self.repository).lock()?,
        );
        let output = store.temporary_directory.join("merged");
        let lineage = match versions.merge_heads(&store, &heads, options, &output) {
            Ok(lineage) => lineage,
            Err(error) => {
                drop((store, writer));
                if let MergeError::MissingContent(missing) = &error {
                    if versions.has_released_version(missing)? {
                        let reason = Refusal::UnknownBase(RELEASED_REASON.to_owned());
                        return Err(convert_error(path, reason.into()));
                    }
                    versions.request_versions(missing)?;
                }
                return Err(convert_error(path, error));
            }
        };
        let primary = versions
            .find_primary(&heads, &lineage)
            .expect("the primary is a head");
        let file = import_file(
            &mut writer,
            &output,
            (&primary.content.to_ref(), primary.size),
            versions.merge_executable_flags(
                &versions
                    .history
                    .select_latest(heads.iter().copied().collect()),
            ),
        )?;
        // The rows of an edited copy are in no version of this path.
        if copies.is_empty() {
            writer.lineages.insert(path.clone(), lineage.encode());
        }
        Ok((writer, file))
    }

    /// Like [`Self::merge_entries`], but `run_tool` merges each further entry into the first.
    pub(crate) fn merge_entries_with_tool(
        &self,
        path: &TreePath,
        entries: &[FileEntry],
        copies: &[EditedCopy],
        run_tool: &dyn Fn(&ToolFiles) -> std::io::Result<()>,
    ) -> Result<(RepositoryWriter, FileData)> {
        let (versions, heads) = self.load_heads(path, entries, copies)?;
        let bases = Vec::from_iter((1..heads.len()).map(|index| {
            let [local, remote] = [heads[..index].concat(), heads[index].clone()]
                .map(|ids| versions.history.collect_ancestors(ids, None));
            local.intersection(&remote).last().copied()
        }));
        let missing = versions.list_missing(&Vec::from_iter(bases.iter().flatten().copied()));
        versions.request_versions(&missing)?;
        self.require_custody(entries)?;
        if !versions.list_missing(&missing).is_empty() {
            return Err(convert_error(path, MergeError::MissingContent(missing)));
        }
        let convert_io = |error| convert_error(path, MergeError::Io(error));
        let directory = self.create_temporary_directory()?;
        // Other members choose the name, so only a plain extension reaches the program's command line.
        let extension = path
            .get_name()
            .rsplit_once('.')
            .map(|(_, extension)| extension);
        let extension =
            extension.filter(|text| text.bytes().all(|byte| byte.is_ascii_alphanumeric()));
        let [base, local, remote, merged] = ["base", "local", "remote", "merged"].map(|name| {
            directory
                .path()
                .join(name)
                .with_extension(extension.unwrap_or_default())
        });
        let files = ToolFiles {
            base,
            local,
            remote,
            merged,
        };
        self.write_entry_file(&entries[0], &files.merged)?;
        for (entry, base) in entries[1..].iter().zip(bases) {
            self.write_entry_file(entry, &files.remote)?;
            base.map_or_else(
                || fs::write(&files.base, []),
                |id| versions.write_file(&id, &files.base),
            )
            .and_then(|()| {
                File::open(&files.merged)?.copy_to(&File::create(&files.local)?, u64::MAX)
            })
            .and_then(|_| run_tool(&files))
            // The tool may exit without closing a database.
            .and_then(|()| SourceFile::apply_side_files(&files.merged))
            .and_then(|()| {
                let inputs = [&files.base, &files.local, &files.remote];
                (inputs.into_iter()).try_for_each(|path| SourceFile::remove_side_files(path))
            })
            .map_err(convert_io)?;
        }
        let (mut writer, first) = (self.repository.lock()?, &entries[0]);
        let (previous, size) =
            self.select_delta_base(&first.base, first.content.clone(), first.size);
        let file = import_file(
            &mut writer,
            &files.merged,
            (&previous, size),
            first.executable,
        )?;
        Ok((writer, file))
    }

    /// Returns the versions of `path`, with one added for each of `copies`, and those of each of `entries`.
    fn load_heads<'a>(
        &'a self,
        path: &'a TreePath,
        entries: &[FileEntry],
        copies: &[EditedCopy],
    ) -> Result<(PathVersions<'a>, Vec<Vec<VersionId>>)> {
        let (mut versions, mut heads) = (PathVersions::load(self.repository, path)?, Vec::new());
        for entry in entries {
            let Some(copy) = copies.iter().find(|copy| copy.edited.path == entry.path) else {
                heads
                    .push_mut(to_version_ids(&entry.base.versions))
                    .retain(|id| versions.files.contains_key(id));
                continue;
            };
            let id = versions.add_entry(entry)?;
            let version = Version {
                parents: to_version_ids(&copy.original.base.versions),
                author: entry.path.get_name().to_owned(),
                device: [0; 32],
                digest: *entry.content.get_digest(),
                provenance: Provenance::Unstated,
                is_restored: false,
            };
            versions.history.0.insert(id, version);
            heads.push(vec![id]);
        }
        Ok((versions, heads))
    }
}

/// Stores the file `path` as a delta against `previous`.
fn import_file(
    writer: &mut RepositoryWriter,
    path: &Path,
    previous: (&ContentRef, u64),
    executable: bool,
) -> Result<FileData> {
    let key = writer.get_epoch_key()?;
    let importer = Importer::new(writer.get_repository(), &key)?;
    let mut file = File::open(path).map_err(WorkdirError::from_io("open", path))?;
    let (content, size) = importer.import_version(&mut file, Some(previous))?;
    importer.flush()?;
    Ok(FileData {
        content,
        size,
        mtime_ns: convert_to_unix_ns(SystemTime::now()),
        executable,
    })
}
