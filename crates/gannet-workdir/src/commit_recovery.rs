//! Keeps a crash during or just after a commit from looking like an edit.
//!
//! The operations and the records are in different databases. A journal, written before the
//! operations and cleared with the records, lists the paths whose records may be behind.

use gannet_core::codec::{DecodeError, Reader, Writer};
use gannet_local::FileEntry;
use gannet_model::{ContentRef, Edit, TreePath};
use gannet_workdir_rules::EarlierBases;

use super::{
    Locked,
    database::VolatileFields,
    filesystem::FileStat,
    record::{Fingerprint, Record, decode_stat, encode_stat},
    saves::StaleBase,
    state::{StateUpdate, Variable},
    versions::{LiveVersions, find_equal_entry},
};
use crate::Result;

/// A file that a commit writes, whose record lacks only the base.
pub(super) struct WrittenFile {
    pub path: TreePath,
    pub content: ContentRef,
    pub executable: bool,
    pub stat: FileStat,
    pub database: Option<VolatileFields>,
    pub earlier_bases: EarlierBases,
    pub stale_base: Option<Box<StaleBase>>,
}

/// What the journal keeps of a written file: its version's fingerprint, and its metadata.
type JournalFile = (Fingerprint, FileStat);

pub(super) struct CommitJournal {
    changes: Vec<(TreePath, Option<JournalFile>)>,
    /// The history's position before the commit. Release 0.4.0 wrote none.
    position: Option<u64>,
}

impl Locked<'_> {
    /// Brings the records of an interrupted commit up to date, if its operations were written.
    pub(super) fn recover_commit(&self) -> Result<()> {
        let state = &self.workdir.state;
        let Some(CommitJournal {
            mut changes,
            position,
        }) = state.decode_variable(Variable::CommitJournal, decode_journal)?
        else {
            return Ok(());
        };
        // The journal shares its flush with the files, so it vouches for them only once an operation follows it.
        if position == Some(self.workdir.repository.get_state()?.get_position()) {
            changes.clear();
        }
        let versions = LiveVersions::new(self.workdir.get_tree()?)?;
        let records = state.get_records(changes.iter().map(|(path, _)| path.as_str()))?;
        let mut update = StateUpdate::default();
        // The written files precede the deletions in the journal, and one transaction has them all.
        let mut has_written_file = false;
        for ((path, file), record) in changes.into_iter().zip(records) {
            let old_base = record.as_ref().map(|record| &record.base);
            let record = match file {
                // The deletion of a renamed stale save leaves the old base live, and must not be repeated on that.
                None if has_written_file && versions.tree.find_deletion(&path)?.is_some() => None,
                None if old_base.map_or(Ok(false), |base| versions.is_live(base))? => continue,
                None => None,
                // The old base stays live after a stale save, so only the new version shows the commit.
                Some((fingerprint, stat)) => {
                    let mut entries = versions.list_unclaimed(&path, state)?;
                    // A merge since the crash hides the new version among its members.
                    if entries.iter().any(FileEntry::is_view) {
                        // That of a stale save includes the old base, and can have the content of the save.
                        entries.retain(|entry| {
                            !(entry.is_view()
                                && old_base.is_some_and(|base| base.overlaps(&entry.base)))
                        });
                        entries.extend(versions.tree.list_live_entries(&path)?);
                    }
                    // Power loss can undo the records after a later sync has superseded the new version.
                    // A live one is claimed if a conflict copy has the same content.
                    if let Some(position) = position
                        && find_equal_entry(&entries, &fingerprint, true).is_none()
                    {
                        entries = (self.workdir).list_later_own_versions(
                            &versions.tree,
                            &path,
                            position,
                            |_| true,
                        )?;
                    }
                    match find_equal_entry(&entries, &fingerprint, true) {
                        Some(entry) if !old_base.is_some_and(|base| base.overlaps(&entry.base)) => {
                            Some(Record {
                                earlier_bases: (record.as_ref()).map_or_else(
                                    || state.unread_links.recover_earlier_bases(&path, stat.inode),
                                    |old| old.inherit_earlier_bases(&fingerprint.digest),
                                ),
                                ..Record::new(entry, stat)
                            })
                        }
                        _ => continue,
                    }
                }
            };
            has_written_file |= record.is_some();
            update.records.push((path.clone(), record));
            update.pending.push((path, None));
        }
        self.workdir.publish_commit_notices(&mut update)?;
        update.variables.extend([
            (Variable::CommitJournal, None),
            (Variable::RecordCursor, None),
        ]);
        state.apply(&update)?;
        Ok(state.sync()?)
    }
}

/// Returns the journal of a commit of `edits`, which write `files` after the history's `position`.
pub(super) fn encode_journal<'a>(
    edits: &'a [Edit],
    files: impl Iterator<Item = &'a WrittenFile>,
    position: u64,
) -> Vec<u8> {
    let deletions = edits
        .iter()
        .filter(|edit| edit.file.is_none())
        .map(|edit| (&edit.path, None));
    let changes: Vec<_> = files
        .map(|file| (&file.path, Some(file)))
        .chain(deletions)
        .collect();
    let mut journal = Vec::new();
    journal.write_list(&changes, |output, (path, file)| {
        output.write_bytes(path.as_bytes());
        output.write_option(*file, |output, file| {
            Fingerprint {
                digest: *file.content.get_digest(),
                executable: file.executable,
            }
            .encode(output);
            encode_stat(output, &file.stat);
        });
    });
    journal.write_varint(position);
    journal
}

pub(super) fn decode_journal(reader: &mut Reader) -> Result<CommitJournal, DecodeError> {
    let decode_file = |reader: &mut Reader| {
        Ok((
            Fingerprint::decode(reader)?,
            decode_stat(&reader.read_array()?),
        ))
    };
    let changes = reader.read_list("change count", reader.len(), |reader| {
        Ok((
            TreePath::decode(reader)?,
            reader.read_option("file flag", decode_file)?,
        ))
    })?;
    let position = (!reader.is_empty())
        .then(|| reader.read_varint())
        .transpose()?;
    Ok(CommitJournal { changes, position })
}
