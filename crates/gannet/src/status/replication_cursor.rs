//! Lets a status examine only the files that may have become unheld, and those that were.
//!
//! A file that needed no mention needs one again only if it changes, its content arrives, its record changes, a root is lost, an
//! acknowledgement is withdrawn or the remotes change. The cursor is bound to all of these.

use gannet_core::{
    codec::{DecodeError, Reader, Writer},
    transfer::RootCursor,
};
use gannet_local::{Completions, FeedCursor, MAX_UNSTORED_VISIT_COUNT, TreeChanges};
use gannet_store::{Consumer, ConsumerSnapshot};

use super::RemoteStatus;
use crate::{
    Repository, Result, Tree, TreePath,
    workdir::{FeedMode, RecordCursor, Workdir},
};

/// What an examination has seen.
pub(super) struct ReplicationCursor {
    /// Covers the block store's revision, the remotes, and whether there is a working directory.
    inputs_digest: [u8; 32],
    feed: FeedCursor,
    roots: RootCursor,
    records: RecordCursor,
    /// The files in blocks that affected the status, or may do so with no change.
    pub reported_paths: Vec<TreePath>,
}

impl ReplicationCursor {
    /// Returns the files of `tree` to examine, and the cursor that follows, without its reported paths.
    pub fn read_changes(
        repository: &Repository,
        (tree, workdir): (&Tree, Option<&Workdir>),
        remotes: &[RemoteStatus],
        mode: FeedMode,
    ) -> Result<(TreeChanges, Self)> {
        let ConsumerSnapshot {
            state,
            revision,
            root_cursor,
        } = (repository.get_device().get_block_store()?)
            .read_consumer(&repository.get_id(), Consumer::Replication)?;
        let mut inputs = revision.to_le_bytes().to_vec();
        inputs.write_u8(workdir.is_some().into());
        for remote in remotes {
            inputs.write_raw(&remote.key.0);
            inputs.write_u8(remote.is_relay.into());
        }
        let inputs_digest = blake3::hash(&inputs).into();
        let stored = (state.filter(|_| mode == FeedMode::Incremental))
            .and_then(|bytes| Self::decode(&mut Reader::new(bytes)).ok())
            .filter(|stored| stored.inputs_digest == inputs_digest);
        let (recorded_paths, records) = match workdir {
            Some(workdir) => workdir.read_record_log(
                &stored
                    .as_ref()
                    .map_or_else(Default::default, |stored| stored.records),
            )?,
            None => (Some(Vec::new()), RecordCursor::default()),
        };
        let stored = stored.zip(recorded_paths);
        let (mut changes, feed) =
            tree.read_feed(stored.as_ref().map(|(stored, _)| &stored.feed))?;
        if let Some((stored, recorded_paths)) = stored.filter(|_| changes.is_partial()) {
            changes.add_paths(stored.reported_paths.into_iter().chain(recorded_paths));
            if changes.add_completed_files(&repository.local, tree, &stored.roots)?
                == Completions::Unknown
            {
                changes = tree.read_feed(None)?.0;
            }
        }
        let cursor = Self {
            inputs_digest,
            feed,
            roots: root_cursor,
            records,
            reported_paths: Vec::new(),
        };
        Ok((changes, cursor))
    }

    /// Stores this cursor if that saves the next examination much of the `visit_count` files that this one read.
    pub fn store(&self, repository: &Repository, visit_count: usize) {
        if visit_count > self.reported_paths.len() + MAX_UNSTORED_VISIT_COUNT
            && let Ok(store) = repository.get_device().get_block_store()
        {
            // A full or read-only disk must not hide the status.
            let _ = store.write_replication_state(&repository.get_id(), &self.encode());
        }
    }

    fn encode(&self) -> Vec<u8> {
        let mut output = self.inputs_digest.to_vec();
        self.feed.encode(&mut output);
        self.roots.encode(&mut output);
        self.records.encode(&mut output);
        output.write_list(&self.reported_paths, |output, path| {
            output.write_bytes(path.as_bytes())
        });
        output
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            inputs_digest: reader.read_array()?,
            feed: FeedCursor::decode(reader)?,
            roots: RootCursor::decode(reader)?,
            records: RecordCursor::decode(reader)?,
            reported_paths: reader.read_list(
                "reported path count",
                reader.len(),
                TreePath::decode,
            )?,
        })
    }
}
