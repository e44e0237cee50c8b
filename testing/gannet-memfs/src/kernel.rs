//! The state of one simulated machine, and its calls on nodes.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
    sync::{Arc, atomic::AtomicU8},
    time::{Duration, SystemTime},
};

use gannet_platform::{
    FileStat, LockMode,
    vfs::{FileType, Metadata},
};
use rand::Rng;

use crate::{
    Actor, Inodes, Journal, Profile, System,
    image::{Attributes, Change, Image, Node, NodeId, ROOT},
    storage::{Pending, Resource, Storage},
};

pub(crate) const PAGE_BYTES: usize = 4096;
/// The first of January 2026.
const START_TIME_NS: i64 = 1_767_225_600_000_000_000;
/// How long each change takes.
const CHANGE_DURATION_NS: i64 = 50_000;
const FLUSH_DURATION_NS: i64 = 2_000_000;
/// The size of the disk.
pub(crate) const TOTAL_BYTES: u64 = 1 << 40;

/// Identifies an open file description.
pub(crate) type HandleId = u64;
/// Memory that the processes which map a file share.
pub(crate) type MappedRegion = Arc<[AtomicU8]>;

/// How a handle was opened.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Access {
    pub can_read: bool,
    pub can_write: bool,
    /// Like `O_NOATIME`.
    pub keeps_access_time: bool,
    pub is_sqlite: bool,
}

#[derive(Debug)]
pub(crate) struct OpenNode {
    pub node: NodeId,
    pub actor: Actor,
    pub access: Access,
    pub offset: u64,
    /// Its locks of byte ranges, which do not overlap.
    pub locks: Vec<(Range<u64>, LockMode)>,
}

/// What is known about a node only while the machine runs.
#[derive(Debug, Default)]
pub(crate) struct CachedNode {
    pub link_count: u64,
    /// Of a directory.
    pub parent: NodeId,
    pub regions: Vec<MappedRegion>,
}

#[derive(Debug)]
pub(crate) struct Kernel {
    pub profile: Profile,
    /// What programs see.
    pub image: Image,
    pub cache: BTreeMap<NodeId, CachedNode>,
    pub storage: Storage,
    pub handles: BTreeMap<HandleId, OpenNode>,
    pub clock_ns: i64,
    /// The part of the disk that other programs leave to this file system's files.
    capacity_bytes: u64,
    /// Whether the product's process has died, so that all its calls fail.
    pub is_stopped: bool,
    /// Whether a lease makes every `open` of some file wait.
    pub has_lease: bool,
    /// The next node id, handle id or unique inode number.
    next_id: u64,
    free_inodes: BTreeSet<u64>,
}

impl Kernel {
    pub fn new(profile: Profile) -> Self {
        let mut kernel = Self {
            profile,
            image: Image::default(),
            cache: BTreeMap::new(),
            storage: Storage::default(),
            handles: BTreeMap::new(),
            clock_ns: START_TIME_NS,
            capacity_bytes: TOTAL_BYTES,
            is_stopped: false,
            has_lease: false,
            next_id: ROOT,
            free_inodes: BTreeSet::new(),
        };
        let root = kernel.create_node(FileType::Directory, 0o755);
        kernel.get_cached(root).link_count = 1;
        kernel
    }

    fn allocate_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id - 1
    }

    /// Returns the timestamp that a change gets now.
    pub fn get_timestamp_ns(&self) -> i64 {
        self.clock_ns - self.clock_ns % self.profile.clock_tick_ns
    }

    pub fn get_cached(&mut self, id: NodeId) -> &mut CachedNode {
        self.cache.entry(id).or_default()
    }

    /// Creates a node that has no name yet.
    pub fn create_node(&mut self, file_type: FileType, mode: u32) -> NodeId {
        let (id, now_ns) = (self.allocate_id(), self.get_timestamp_ns());
        let node = Node {
            file_type,
            inode: self.free_inodes.pop_first().unwrap_or(id),
            created_ns: now_ns,
            attributes: Attributes {
                size: 0,
                mtime_ns: now_ns,
                ctime_ns: now_ns,
                atime_ns: now_ns,
                mode: mode & !0o022,
            },
            data: Vec::new(),
            entries: BTreeMap::new(),
        };
        self.storage.disk.0.insert(id, node.clone());
        self.image.0.insert(id, node);
        self.get_cached(id);
        id
    }

    /// Frees `id` if it has neither a name nor a handle.
    pub fn release_node(&mut self, id: NodeId) {
        if self.cache.get(&id).is_some_and(|node| node.link_count == 0)
            && self.list_handles(id).next().is_none()
        {
            self.cache.remove(&id);
            let node = self.image.0.remove(&id).expect("a cached node exists");
            if self.profile.inodes == Inodes::Reused {
                self.free_inodes.insert(node.inode);
            }
        }
    }

    /// Makes `change` visible. It reaches the disk later.
    pub fn record(
        &mut self,
        actor: Actor,
        change: Change,
        required: Vec<Resource>,
        provided: Vec<Resource>,
    ) {
        self.image.apply(&change);
        self.clock_ns += CHANGE_DURATION_NS;
        self.storage.pending.push(Pending {
            change,
            required,
            provided,
            actor,
            is_in_drive_cache: false,
        });
    }

    /// Calls `update` with the attributes of `id` and the current timestamp.
    pub fn update_attributes(
        &mut self,
        actor: Actor,
        id: NodeId,
        update: impl FnOnce(&mut Attributes, i64),
    ) {
        let node = self.image.get(id);
        let mut attributes = node.attributes;
        update(&mut attributes, self.get_timestamp_ns());
        let is_truncation = attributes.size != node.data.len() as u64;
        let resource = Resource::Attributes(id);
        let mut provided = vec![resource.clone()];
        provided.extend(is_truncation.then_some(Resource::Extents(id)));
        if is_truncation {
            self.truncate_pending_writes(id, attributes.size as usize);
        }
        let change = Change::Attributes {
            node: id,
            attributes,
            is_truncation,
        };
        self.record(actor, change, vec![resource], provided);
    }

    /// The page cache drops the pages beyond `size`, which then never reach the disk.
    fn truncate_pending_writes(&mut self, id: NodeId, size: usize) {
        for pending in &mut self.storage.pending {
            if let Change::Write {
                node,
                offset,
                bytes,
            } = &mut pending.change
                && *node == id
            {
                bytes.truncate(size.saturating_sub(*offset));
            }
        }
    }

    pub fn open_node(&mut self, actor: Actor, node: NodeId, access: Access) -> HandleId {
        let id = self.allocate_id();
        let (offset, locks) = (0, Vec::new());
        self.handles.insert(
            id,
            OpenNode {
                node,
                actor,
                access,
                offset,
                locks,
            },
        );
        id
    }

    pub fn close_handle(&mut self, id: HandleId) {
        if let Some(handle) = self.handles.remove(&id) {
            self.release_node(handle.node);
        }
    }

    pub fn list_handles(&self, node: NodeId) -> impl Iterator<Item = (HandleId, &OpenNode)> {
        (self.handles.iter())
            .filter_map(move |(id, handle)| (handle.node == node).then_some((*id, handle)))
    }

    /// Returns whether `handle` keeps its node from being renamed or removed. On Windows, applications,
    /// SQLite and Gannet's handles of directories omit `FILE_SHARE_DELETE`.
    pub fn denies_deletion(&self, handle: &OpenNode) -> bool {
        self.profile.system == System::Windows
            && (handle.actor == Actor::User
                || handle.access.is_sqlite
                || self.image.get(handle.node).file_type == FileType::Directory)
    }

    /// Fills `buffer` from `offset` as far as the file reaches, and returns that length.
    pub fn read(&mut self, handle: HandleId, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let &OpenNode {
            node: id,
            actor,
            access,
            ..
        } = &self.handles[&handle];
        let node = self.image.get(id);
        match node.file_type {
            FileType::Directory => return Err(io::ErrorKind::IsADirectory.into()),
            _ if !access.can_read => {
                return Err(io::Error::other("the file is not open for reading"));
            }
            _ => {}
        }
        let available = node.data.get(offset as usize..).unwrap_or_default();
        let length = buffer.len().min(available.len());
        buffer[..length].copy_from_slice(&available[..length]);
        let mapped = self.cache[&id]
            .regions
            .iter()
            .flat_map(|region| region.iter());
        for (byte, mapped) in buffer[..length]
            .iter_mut()
            .zip(mapped.skip(offset as usize))
        {
            *byte = mapped.load(std::sync::atomic::Ordering::Relaxed);
        }
        let Attributes {
            atime_ns,
            mtime_ns,
            ctime_ns,
            ..
        } = node.attributes;
        let now_ns = self.get_timestamp_ns();
        if !access.keeps_access_time
            && atime_ns != now_ns
            && (self.profile).is_access_recorded(atime_ns, mtime_ns.max(ctime_ns), now_ns)
        {
            self.update_attributes(actor, id, |attributes, now_ns| attributes.atime_ns = now_ns);
        }
        Ok(length)
    }

    pub fn write(&mut self, handle: HandleId, bytes: &[u8], offset: u64) -> io::Result<()> {
        let (actor, id) = self.prepare_write(handle, offset + bytes.len() as u64)?;
        if bytes.is_empty() {
            return Ok(());
        }
        self.image.write(id, offset as usize, bytes);
        // The disk gets whole pages.
        let data = &self.image.get(id).data;
        let start = offset as usize / PAGE_BYTES * PAGE_BYTES;
        let end = (offset as usize + bytes.len()).next_multiple_of(PAGE_BYTES);
        let (size, bytes) = (data.len() as u64, data[start..end.min(data.len())].to_vec());
        let change = Change::Write {
            node: id,
            offset: start,
            bytes,
        };
        self.record(actor, change, vec![Resource::Extents(id)], Vec::new());
        self.set_size(actor, id, size);
        Ok(())
    }

    pub fn set_len(&mut self, handle: HandleId, size: u64) -> io::Result<()> {
        let (actor, id) = self.prepare_write(handle, size)?;
        self.set_size(actor, id, size);
        Ok(())
    }

    fn set_size(&mut self, actor: Actor, id: NodeId, size: u64) {
        self.update_attributes(actor, id, |attributes, now_ns| {
            (attributes.size, attributes.mtime_ns, attributes.ctime_ns) = (size, now_ns, now_ns);
        });
    }

    /// Fails unless `handle` can write its file up to `end`.
    fn prepare_write(&self, handle: HandleId, end: u64) -> io::Result<(Actor, NodeId)> {
        let &OpenNode {
            node,
            actor,
            access,
            ..
        } = &self.handles[&handle];
        if !access.can_write {
            return Err(io::Error::other("the file is not open for writing"));
        }
        let added_bytes = round_to_pages(end)
            .saturating_sub(round_to_pages(self.image.get(node).attributes.size));
        // The users' programs always have space, so that a scenario needs no case for their failures.
        match actor == Actor::Product
            && self.is_space_limited()
            && added_bytes > self.count_free_bytes()
        {
            true => Err(io::ErrorKind::StorageFull.into()),
            false => Ok((actor, node)),
        }
    }

    fn is_space_limited(&self) -> bool {
        self.capacity_bytes < TOTAL_BYTES
    }

    pub fn count_free_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.count_used_bytes())
    }

    fn count_used_bytes(&self) -> u64 {
        (self.image.0.values())
            .map(|node| round_to_pages(node.attributes.size))
            .sum()
    }

    pub fn set_free_bytes(&mut self, free_bytes: Option<u64>) {
        self.capacity_bytes =
            free_bytes.map_or(TOTAL_BYTES, |bytes| self.count_used_bytes() + bytes);
    }

    pub fn get_stat(&self, id: NodeId) -> FileStat {
        let Node {
            inode, attributes, ..
        } = *self.image.get(id);
        FileStat {
            size: attributes.size,
            mtime_ns: attributes.mtime_ns,
            ctime_ns: match self.profile.has_change_times {
                true => attributes.ctime_ns,
                false => attributes.mtime_ns,
            },
            inode,
            executable: self.get_mode(id) & 0o100 != 0,
        }
    }

    fn get_mode(&self, id: NodeId) -> u32 {
        match self.profile.system {
            _ if self.profile.has_modes => self.image.get(id).attributes.mode,
            System::Windows => 0o666,
            // The default of a mount.
            _ => 0o755,
        }
    }

    pub fn get_metadata(&self, id: NodeId) -> Metadata {
        let (node, mode) = (self.image.get(id), self.get_mode(id));
        let is_windows = self.profile.system == System::Windows;
        Metadata {
            file_type: node.file_type,
            size: node.attributes.size,
            modified: Some(convert_to_time(node.attributes.mtime_ns)),
            accessed: Some(convert_to_time(node.attributes.atime_ns)),
            created: Some(convert_to_time(node.created_ns)),
            link_count: if is_windows {
                1
            } else {
                self.cache[&id].link_count
            },
            is_executable: mode & 0o100 != 0,
            denied_permissions: match node.file_type {
                _ if is_windows => 0,
                FileType::Directory => (!mode & 0o011) * 0o6,
                _ => !mode & 0o066,
            },
        }
    }

    /// Like an fsync of `id`. Without `flushes_drive_cache`, it only passes the changes to the drive.
    pub fn sync_node(&mut self, id: NodeId, flushes_drive_cache: bool) {
        self.clock_ns += FLUSH_DURATION_NS;
        let is_ordered = self.profile.journal == Journal::Ordered;
        for pending in &mut self.storage.pending {
            pending.is_in_drive_cache |= pending.change.belongs_to(id)
                || is_ordered && matches!(pending.change, Change::Entries(_));
        }
        if flushes_drive_cache {
            self.storage.flush(|pending| pending.is_in_drive_cache);
        }
    }

    /// Makes the next reads of `id` return what the disk has, unless it has unwritten changes.
    pub fn release_cache(&mut self, id: NodeId) {
        let is_dirty = |pending: &Pending| match pending.change {
            Change::Write { node, .. }
            | Change::Attributes {
                node,
                is_truncation: true,
                ..
            } => node == id,
            _ => false,
        };
        if !self.storage.pending.iter().any(is_dirty) {
            let node = self.image.get_mut(id);
            node.data = self.storage.disk.get(id).data.clone();
            node.data.resize(node.attributes.size as usize, 0);
        }
    }

    /// Returns whether a handle other than `handle` has a lock in `range` that excludes one of `mode`.
    pub fn has_conflicting_lock(
        &self,
        handle: HandleId,
        range: &Range<u64>,
        mode: LockMode,
    ) -> bool {
        let others =
            (self.list_handles(self.handles[&handle].node)).filter(|(id, _)| *id != handle);
        others
            .flat_map(|(_, other)| &other.locks)
            .any(|(held, held_mode)| {
                held.start < range.end
                    && range.start < held.end
                    && [mode, *held_mode].contains(&LockMode::Exclusive)
            })
    }

    /// Replaces the locks of `handle` within `range` with one of `mode`, or returns false if another handle prevents it.
    pub fn set_lock(
        &mut self,
        handle: HandleId,
        range: Range<u64>,
        mode: Option<LockMode>,
    ) -> bool {
        if mode.is_some_and(|mode| self.has_conflicting_lock(handle, &range, mode)) {
            return false;
        }
        let locks = &mut self.handles.get_mut(&handle).expect("it is open").locks;
        locks.retain(|(held, _)| !range.contains(&held.start));
        locks.extend(mode.map(|mode| (range, mode)));
        true
    }

    /// Closes the handles of the product, and lets a new process of it make calls.
    pub fn restart_product(&mut self) {
        let handles = self
            .handles
            .iter()
            .filter(|(_, handle)| handle.actor == Actor::Product);
        for id in Vec::from_iter(handles.map(|(id, _)| *id)) {
            self.close_handle(id);
        }
        self.is_stopped = false;
    }

    /// Loses power, and boots from what the disk then has. See [`Storage::lose_power`].
    pub fn lose_power(&mut self, rng: &mut impl Rng) {
        self.storage.lose_power(rng);
        let disk = &mut self.storage.disk;
        disk.repair(!self.profile.has_hard_links, &mut self.next_id);
        // The file that had a reused number may have survived too.
        let mut inodes = BTreeSet::new();
        for node in disk.0.values_mut() {
            if self.profile.inodes == Inodes::Volatile || !inodes.insert(node.inode) {
                (node.inode, self.next_id) = (self.next_id, self.next_id + 1);
            }
        }
        self.free_inodes.retain(|inode| !inodes.contains(inode));
        self.image = disk.clone();
        self.cache.clear();
        self.cache.entry(ROOT).or_default().link_count = 1;
        for (id, node) in &self.image.0 {
            for entry in node.entries.values() {
                let cached = self.cache.entry(entry.node).or_default();
                (cached.link_count, cached.parent) = (cached.link_count + 1, *id);
            }
        }
        self.handles.clear();
        self.is_stopped = false;
        self.clock_ns += 60_000_000_000;
    }
}

fn round_to_pages(size: u64) -> u64 {
    size.next_multiple_of(PAGE_BYTES as u64)
}

pub(crate) fn convert_to_time(time_ns: i64) -> SystemTime {
    let offset = Duration::from_nanos(time_ns.unsigned_abs());
    match time_ns {
        0.. => SystemTime::UNIX_EPOCH + offset,
        _ => SystemTime::UNIX_EPOCH - offset,
    }
}

pub(crate) fn convert_to_ns(time: SystemTime) -> i64 {
    match time.duration_since(SystemTime::UNIX_EPOCH) {
        Ok(offset) => offset.as_nanos() as i64,
        Err(error) => -(error.duration().as_nanos() as i64),
    }
}
