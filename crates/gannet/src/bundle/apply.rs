//! Taking operations and blocks from a bundle, through the verification and admission of a sync.

use std::{collections::HashSet, mem, path::Path};

use bytes::Bytes;
use gannet_core::{BlockId, HashedSegment, StreamVerifier, block::VerifiedBlock, codec::Reader};
use gannet_store::BlockWriter;

use super::{
    BundleDefect, BundleReport,
    format::{BundleReader, RecordKind},
};
use crate::{Error, LocalError, Repository, Result};

/// The bytes of segments that share one signature batch and one fsync.
const SEGMENT_BATCH_BYTES: usize = 2 << 20;

struct Application<'a> {
    repository: &'a Repository,
    reader: BundleReader,
    report: BundleReport,
    verifier: StreamVerifier,
    segments: Vec<HashedSegment>,
    segment_bytes: usize,
    block_writer: BlockWriter,
    /// The children of accepted manifests that have not been read yet.
    expected_blocks: HashSet<BlockId>,
    roots: Vec<BlockId>,
    /// Whether the bundle has a root that this device has erased. Its blocks are stored, because a later
    /// root can share them and the bundle has each block once, and are then erased again.
    has_erased_root: bool,
    /// The first block that failed its hash. Later ones are still taken.
    block_error: Option<Error>,
}

impl Repository {
    /// Takes what is new from the bundle at `path`, and from its later parts that are beside it. It only reads them.
    ///
    /// A truncated part, or a bundle of another repository, changes nothing. Of a damaged one, everything
    /// that verifies up to the damage is kept. A block is taken only if an admitted operation refers to it.
    pub fn apply_bundle(
        &self,
        path: &Path,
        on_progress: &dyn Fn(&BundleReport),
    ) -> Result<BundleReport> {
        self.upgrade_seen_announcements();
        let reader = BundleReader::open_for(path, self.get_id())?;
        let mut application = Application {
            repository: self,
            report: BundleReport::default(),
            reader,
            verifier: StreamVerifier::default(),
            segments: Vec::new(),
            segment_bytes: 0,
            block_writer: self
                .get_device()
                .get_block_store()?
                .create_writer(&self.get_id()),
            expected_blocks: HashSet::new(),
            roots: Vec::new(),
            has_erased_root: false,
            block_error: None,
        };
        let read_result = application.read_parts(on_progress);
        let append_result = application.append_segments();
        let flush_result = application.flush_blocks();
        append_result.and(read_result).and(flush_result)?;
        application.block_error.map_or(Ok(application.report), Err)
    }
}

impl Application<'_> {
    fn read_parts(&mut self, on_progress: &dyn Fn(&BundleReport)) -> Result<()> {
        self.read_records(on_progress)?;
        while self.reader.part.has_next {
            let Some(next) = self.reader.open_next_part()? else {
                self.report.missing_part_number = Some(u64::from(self.reader.part.index) + 2);
                break;
            };
            self.reader = next;
            self.read_records(on_progress)?;
        }
        Ok(())
    }

    fn read_records(&mut self, on_progress: &dyn Fn(&BundleReport)) -> Result<()> {
        let earlier_bytes = self.report.total_bytes;
        self.report.total_bytes += self.reader.length;
        self.report.part_count += 1;
        while let Some((kind, record)) = self.reader.read_record()? {
            match kind {
                RecordKind::Segment => self.add_segment(record)?,
                RecordKind::Block => self.add_block(record)?,
                RecordKind::Tips | RecordKind::Roots => {}
            }
            self.report.byte_count = earlier_bytes + self.reader.offset;
            on_progress(&self.report);
        }
        Ok(())
    }

    fn add_segment(&mut self, record: Bytes) -> Result<()> {
        self.segment_bytes += record.len();
        self.segments.push(self.reader.decode_segment(record)?);
        if self.segment_bytes >= SEGMENT_BATCH_BYTES {
            self.append_segments()?;
        }
        Ok(())
    }

    fn append_segments(&mut self) -> Result<()> {
        if self.segments.is_empty() {
            return Ok(());
        }
        self.segment_bytes = 0;
        let state = self.repository.get_state()?;
        let (segments, rejection) = self.verifier.verify(&state, mem::take(&mut self.segments));
        let rejection = match self.repository.local.append_segments(segments) {
            Err(LocalError::Admission(rejection)) => Some(rejection),
            result => {
                self.report.operation_count += result?;
                rejection
            }
        };
        match rejection {
            None => Ok(()),
            Some(rejection) if rejection.is_missing_ancestor() => {
                Err(BundleDefect::MissingBase.into_error(&self.reader.path))
            }
            Some(rejection) => Err(self.reader.report_damage(rejection)),
        }
    }

    fn add_block(&mut self, record: Bytes) -> Result<()> {
        self.append_segments()?;
        let (device, repository) = (self.repository.get_device(), self.repository.get_id());
        let mut input = Reader::new(record);
        let id = BlockId(
            input
                .read_array()
                .map_err(|error| self.reader.report_damage(error))?,
        );
        let block = match VerifiedBlock::verify(&id, input.into_remainder()) {
            Ok(block) => block,
            Err(error) => {
                self.block_error
                    .get_or_insert_with(|| self.reader.report_damage(error));
                return Ok(());
            }
        };
        match (
            self.expected_blocks.remove(&id),
            device.get_store()?.has_root(&repository, &id)?,
        ) {
            (_, true) => {
                self.roots.push(id);
                let withdrawals = device
                    .get_block_store()?
                    .get_withdrawals(&repository, &[id])?;
                if withdrawals[0].is_some_and(|state| state.is_approved)
                    && !mem::replace(&mut self.has_erased_root, true)
                {
                    self.repository
                        .manage_releases()
                        .invalidate_purge_progress()?;
                }
            }
            (true, false) => {}
            (false, false) => return Ok(()),
        }
        // Two parents may state different levels, so only the block's own level counts.
        let links = block.list_links(None).into_iter();
        self.expected_blocks.extend(links.map(|link| link.id));
        if !device.get_block_store()?.has_block(&repository, &id)? {
            self.block_writer.put(&block)?;
            self.report.block_count += 1;
        }
        Ok(())
    }

    fn flush_blocks(&mut self) -> Result<()> {
        self.block_writer.flush()?;
        if self.has_erased_root {
            // A concurrent sync may have completed its erasure before these blocks were indexed.
            self.repository
                .manage_releases()
                .invalidate_purge_progress()?;
        }
        self.repository.local.register_complete_roots(&self.roots)?;
        if self.repository.manage_files().get_selection()?.is_compact() {
            // This rebuilds the bases of new deltas from the working files.
            self.repository.manage_files().update_wants()?;
            self.repository.manage_files().rebuild_shared_blocks()?;
            self.repository.local.register_complete_roots(&self.roots)?;
        }
        Ok(())
    }
}
