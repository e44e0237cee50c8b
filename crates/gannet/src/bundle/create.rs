//! Writing a bundle, in as many parts as its size needs.

use std::{
    collections::HashMap,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use gannet_core::{
    BlockId, Coverage, SegmentEncoder, TransferClass,
    block::{BlockLink, VerifiedBlock},
    scan_segments,
    transfer::Root,
};
use gannet_store::{ReachableBlocks, StoreError, filesystem::sync_parent};

use super::{
    BundleDefect, BundleOptions, BundleReport, MIN_BUNDLE_PART_BYTES,
    format::{BundleReader, BundleWriter, Part, RECORD_OVERHEAD_BYTES, RecordKind, get_part_path},
    inventory::Inventory,
};
use crate::{Error, LocalError, Repository, Result};

struct Creation<'a> {
    repository: &'a Repository,
    path: &'a Path,
    max_part_bytes: u64,
    on_progress: &'a dyn Fn(&BundleReport),
    bundle_id: [u8; 16],
    /// The temporary file of each part so far. Dropping `self` removes those that were not renamed.
    temporary_paths: Vec<PathBuf>,
    /// The writer of the last part.
    writer: Option<BundleWriter>,
    /// The length of the parts before the last.
    finished_bytes: u64,
    report: BundleReport,
}

impl Repository {
    /// Writes the whole history, and all content that is complete on this device, to `path`.
    pub fn create_bundle(
        &self,
        path: &Path,
        on_progress: &dyn Fn(&BundleReport),
    ) -> Result<BundleReport> {
        self.create_bundle_with(path, &BundleOptions::default(), on_progress)
    }

    /// Writes a bundle to `path`, and any further parts to `path` with `.2`, `.3` and so on appended.
    ///
    /// The files appear only when all are durable. They replace an earlier bundle, but no other file.
    pub fn create_bundle_with(
        &self,
        path: &Path,
        options: &BundleOptions,
        on_progress: &dyn Fn(&BundleReport),
    ) -> Result<BundleReport> {
        if options.max_part_bytes < MIN_BUNDLE_PART_BYTES {
            return Err(Error::BundlePartSize {
                actual: options.max_part_bytes,
            });
        }
        let mut excluded = Inventory::default();
        for base_path in &options.base_paths {
            excluded.add_bundle(BundleReader::open_for(base_path, self.get_id())?)?;
        }
        let start_creation = || Creation {
            repository: self,
            path,
            max_part_bytes: options.max_part_bytes,
            on_progress,
            bundle_id: gannet_core::generate_random(),
            temporary_paths: Vec::new(),
            writer: None,
            finished_bytes: 0,
            report: BundleReport::default(),
        };
        let mut creation = start_creation();
        while !creation.write_contents(&excluded)? {
            creation = start_creation();
        }
        creation.rename_parts()?;
        Ok(creation.report)
    }
}

impl Creation<'_> {
    /// Returns false if the inventory lists a root that has lost a block meanwhile. Every bundle that is
    /// based on this one would omit that root, so the creation must start again.
    fn write_contents(&mut self, excluded: &Inventory) -> Result<bool> {
        let (repository, id) = (self.repository, self.repository.get_id());
        let device = repository.get_device();
        let (store, blocks) = (device.get_store()?, device.get_block_store()?);
        if repository.manage_files().get_selection()?.is_compact() {
            let mut missing = Vec::new();
            for entry in repository.get_tree()?.iter_block_files()? {
                missing.extend(
                    entry?
                        .content
                        .get_root()
                        .filter(|root| !excluded.has_root(root)),
                );
            }
            repository.manage_files().rebuild_roots(&missing)?;
        }
        let mut roots = Vec::new();
        blocks.for_each_root(&id, |root| {
            roots.extend(store.has_root(&id, &root.id)?.then_some(root));
            Ok(())
        })?;
        // Read after the roots, so that it has the operation of each.
        let state = repository.get_state()?;
        self.start_part()?;
        let inventory = Inventory::new(&state, roots.iter().map(|root| root.id));
        for (kind, record) in inventory.encode_records() {
            self.reserve_bytes(record.len())?;
            self.write_record(kind, &[&record])?;
        }
        let coverage = excluded.compute_coverage(repository.get_history()?, &state)?;
        self.write_segments(&coverage, state.get_position())?;

        let (old_roots, mut new_roots): (Vec<_>, Vec<_>) = roots
            .into_iter()
            .partition(|root| excluded.has_root(&root.id));
        // The first parts of a bundle then have the documents. A hold concerns only links, so its files come last.
        let ids = Vec::from_iter(new_roots.iter().map(|root| root.id));
        let classes = HashMap::<_, _>::from_iter(
            ids.iter()
                .zip(repository.manage_files().classify_roots(&ids)?),
        );
        new_roots.sort_by_key(|root| {
            classes[&root.id].map_or(TransferClass::Last, |class| class.refine(root.tree_bytes))
        });
        let usage_bytes = blocks.get_repository_usage(&id)?.byte_count;
        let tree_bytes = new_roots.iter().map(|root| root.tree_bytes);
        self.report.total_bytes += usage_bytes.min(tree_bytes.fold(0, u64::saturating_add));
        let visited = match new_roots.is_empty() {
            true => ReachableBlocks::default(),
            false => self.list_reachable_blocks(&old_roots)?,
        };
        self.write_blocks(&new_roots, visited)?;
        self.finish_part(false)?;
        self.report.total_bytes = self.report.byte_count;

        // Checked last, since reading a damaged block makes its root incomplete.
        let written = Vec::from_iter(new_roots.iter().map(|root| root.id));
        if blocks.are_complete(&id, &written)?.contains(&false) {
            return Ok(false);
        }
        let mut current = Vec::new();
        for entry in repository.get_tree()?.iter_block_files()? {
            current.extend(entry?.content.get_root());
        }
        for (root, is_complete) in current.iter().zip(blocks.are_complete(&id, &current)?) {
            let is_supplied = (is_complete && inventory.has_root(root)) || excluded.has_root(root);
            self.report.files_without_content += u64::from(!is_supplied);
        }
        Ok(true)
    }

    fn write_segments(&mut self, excluded: &Coverage, end_position: u64) -> Result<()> {
        let (history, id) = (self.repository.get_history()?, self.repository.get_id());
        let mut encoder = SegmentEncoder::default();
        for item in scan_segments(history, id, 0, end_position) {
            let (entry, segment) = item?;
            if excluded.covers(&entry) {
                continue;
            }
            let (segment, mut record) = (segment.into_segment(), Vec::new());
            encoder.encode(&segment, &mut record);
            // Each part has its own dictionaries.
            if self.reserve_bytes(record.len())? {
                (encoder, record) = Default::default();
                encoder.encode(&segment, &mut record);
            }
            self.report.operation_count += segment.bodies.len() as u64;
            self.write_record(RecordKind::Segment, &[&record])?;
        }
        Ok(())
    }

    /// Returns the blocks of `roots`. It reads only those that have children.
    fn list_reachable_blocks(&self, roots: &[Root]) -> Result<ReachableBlocks> {
        let blocks = self.repository.get_device().get_block_store()?;
        let mut reachable = ReachableBlocks::default();
        for root in roots {
            match root.block_count {
                1 => reachable.ids.insert(root.id),
                _ => {
                    blocks.collect_reachable(&self.repository.get_id(), root.id, &mut reachable)?
                }
            };
        }
        Ok(reachable)
    }

    /// Writes the blocks of `roots` that are not in `visited`. A reader accepts a block only after its
    /// parent, so a part repeats the ancestors that an earlier part has.
    fn write_blocks(&mut self, roots: &[Root], mut visited: ReachableBlocks) -> Result<()> {
        let mut parents = HashMap::<BlockId, BlockId>::new();
        let mut links = Vec::new();
        for root in roots.iter().rev() {
            // The reader records a root as complete only if it reads the root's own block.
            visited.forget_root(&root.id);
            links.push((BlockLink::for_root(root.id, root.tree_bytes), None));
        }
        while let Some((link, parent)) = links.pop() {
            let is_new = !visited.ids.contains(&link.id);
            if !visited.visit_link(&link) && !is_new {
                continue;
            }
            let Some(block) = self.read_block(&link.id)? else {
                continue;
            };
            let children = visited.expand_block(&link, &block);
            if !is_new && children.is_empty() {
                continue;
            }
            if self.reserve_bytes(size_of::<BlockId>() + block.as_bytes().len())? {
                let ancestors = std::iter::successors(parent, |id| parents.get(id).copied());
                for id in Vec::from_iter(ancestors).iter().rev() {
                    self.read_block(id)?
                        .iter()
                        .try_for_each(|block| self.write_block(block))?;
                }
            }
            self.report.block_count += 1;
            self.write_block(&block)?;
            parents.extend(
                parent
                    .filter(|_| !children.is_empty())
                    .map(|id| (link.id, id)),
            );
            links.extend(
                children
                    .into_iter()
                    .rev()
                    .map(|child| (child, Some(link.id))),
            );
        }
        Ok(())
    }

    fn read_block(&self, id: &BlockId) -> Result<Option<VerifiedBlock>> {
        let blocks = self.repository.get_device().get_block_store()?;
        match blocks.read_block(&self.repository.get_id(), id) {
            Err(StoreError::DamagedBlock { .. }) => Ok(None),
            result => Ok(result?),
        }
    }

    fn write_block(&mut self, block: &VerifiedBlock) -> Result<()> {
        self.write_record(RecordKind::Block, &[&block.get_id().0, block.as_bytes()])
    }

    /// Starts a new part if a record of `length` bytes does not fit, and returns whether it did.
    fn reserve_bytes(&mut self, length: usize) -> Result<bool> {
        let part_bytes = self.report.byte_count - self.finished_bytes;
        let is_full = part_bytes + RECORD_OVERHEAD_BYTES + length as u64 > self.max_part_bytes;
        if is_full {
            self.finish_part(true)?;
            self.start_part()?;
        }
        Ok(is_full)
    }

    fn write_record(&mut self, kind: RecordKind, fields: &[&[u8]]) -> Result<()> {
        let writer = self
            .writer
            .as_mut()
            .expect("a part is open while records are written");
        (writer.write_record(kind, fields)).map_err(Error::from_io("write", self.path))?;
        // Only the repeated ancestors of one block can fill a new part.
        if writer.get_length() > self.max_part_bytes {
            return Err(Error::BundlePartSize {
                actual: self.max_part_bytes,
            });
        }
        self.report.byte_count = self.finished_bytes + writer.get_length();
        self.report.total_bytes = self.report.total_bytes.max(self.report.byte_count);
        (self.on_progress)(&self.report);
        Ok(())
    }

    fn start_part(&mut self) -> Result<()> {
        let part = Part {
            bundle_id: self.bundle_id,
            index: self.report.part_count,
            has_next: false,
        };
        let path = get_part_path(self.path, part.index);
        check_replaceable(&path)?;
        let temporary_path =
            path.with_added_extension(format!("{:08x}.tmp", gannet_core::generate_random::<u32>()));
        let file = File::create_new(&temporary_path).map_err(Error::from_io("create", &path))?;
        self.temporary_paths.push(temporary_path);
        let writer = BundleWriter::new(file, &self.repository.get_id(), part);
        let writer = self
            .writer
            .insert(writer.map_err(Error::from_io("write", &path))?);
        self.report.byte_count = self.finished_bytes + writer.get_length();
        self.report.part_count += 1;
        Ok(())
    }

    fn finish_part(&mut self, has_next: bool) -> Result<()> {
        self.finished_bytes = self.report.byte_count;
        let result = self
            .writer
            .take()
            .map_or(Ok(()), |writer| writer.finish(has_next));
        result.map_err(Error::from_io("write", self.path))
    }

    /// Renames the first part last, and removes the surplus parts of the bundle that it replaces.
    fn rename_parts(&mut self) -> Result<()> {
        let read_id = |path: &Path| {
            BundleReader::open(path)
                .ok()
                .map(|reader| reader.part.bundle_id)
        };
        let replaced_id = read_id(self.path).filter(|id| *id != Part::default().bundle_id);
        let mut rename_all = || {
            while let Some(temporary_path) = self.temporary_paths.last() {
                let index = self.temporary_paths.len() as u32 - 1;
                fs::rename(temporary_path, get_part_path(self.path, index))?;
                self.temporary_paths.pop();
            }
            let surplus = (self.report.part_count..).map(|index| get_part_path(self.path, index));
            let is_replaced =
                |path: &PathBuf| replaced_id.is_some() && read_id(path) == replaced_id;
            surplus
                .take_while(is_replaced)
                .try_for_each(fs::remove_file)?;
            sync_parent(self.path)
        };
        rename_all().map_err(Error::from_io("write", self.path))
    }
}

impl Drop for Creation<'_> {
    fn drop(&mut self) {
        self.writer = None;
        // The error that ended the creation is the one to report.
        self.temporary_paths
            .iter()
            .for_each(|path| drop(fs::remove_file(path)));
    }
}

/// Fails unless `path` is known to be absent, empty or a bundle.
fn check_replaceable(path: &Path) -> Result<()> {
    let is_empty_file = |metadata: fs::Metadata| metadata.is_file() && metadata.len() == 0;
    match BundleReader::open(path) {
        Err(Error::Bundle {
            defect: BundleDefect::NotBundle,
            ..
        }) if !path.metadata().is_ok_and(is_empty_file) => {
            Err(Error::BundleTargetExists { path: path.into() })
        }
        Ok(_) | Err(Error::Bundle { .. }) => Ok(()),
        Err(Error::Local(LocalError::Io { source, .. }))
            if source.kind() == io::ErrorKind::NotFound =>
        {
            Ok(())
        }
        Err(error) => Err(error),
    }
}
