//! The content of a file system, and the changes that lead from one state of it to another.

use std::collections::{BTreeMap, BTreeSet};

use gannet_platform::vfs::FileType;

/// Identifies a file or a directory. Unlike an inode number, it is never reused.
pub(crate) type NodeId = u64;

pub(crate) const ROOT: NodeId = 1;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Attributes {
    pub size: u64,
    pub mtime_ns: i64,
    pub ctime_ns: i64,
    pub atime_ns: i64,
    pub mode: u32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Entry {
    /// The spelling in listings.
    pub name: String,
    pub node: NodeId,
}

#[derive(Clone, Debug)]
pub(crate) struct Node {
    pub file_type: FileType,
    pub inode: u64,
    pub created_ns: i64,
    pub attributes: Attributes,
    /// On the disk it can be longer or shorter than the size in `attributes`.
    pub data: Vec<u8>,
    /// By folded name.
    pub entries: BTreeMap<String, Entry>,
}

/// The replacement or the removal of one directory entry.
#[derive(Clone, Debug)]
pub(crate) struct EntryChange {
    pub directory: NodeId,
    pub key: String,
    pub entry: Option<Entry>,
}

/// What reaches the disk whole or not at all, except that the sectors of a `Write` do so separately.
#[derive(Clone, Debug)]
pub(crate) enum Change {
    Entries(Vec<EntryChange>),
    Write {
        node: NodeId,
        offset: usize,
        bytes: Vec<u8>,
    },
    Attributes {
        node: NodeId,
        attributes: Attributes,
        /// Whether the data beyond the new size is discarded.
        is_truncation: bool,
    },
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Image(pub BTreeMap<NodeId, Node>);

impl Change {
    /// Returns whether an fsync of `id` covers this change.
    pub fn belongs_to(&self, id: NodeId) -> bool {
        match self {
            Self::Entries(changes) => changes.iter().any(|change| change.directory == id),
            Self::Write { node, .. } | Self::Attributes { node, .. } => *node == id,
        }
    }
}

impl Image {
    pub fn get(&self, id: NodeId) -> &Node {
        &self.0[&id]
    }

    pub fn get_mut(&mut self, id: NodeId) -> &mut Node {
        self.0.get_mut(&id).expect("the node exists")
    }

    pub fn apply(&mut self, change: &Change) {
        match change {
            Change::Entries(changes) => {
                for change in changes {
                    let entries = &mut self.get_mut(change.directory).entries;
                    match &change.entry {
                        Some(entry) => entries.insert(change.key.clone(), entry.clone()),
                        None => entries.remove(&change.key),
                    };
                }
            }
            Change::Write {
                node,
                offset,
                bytes,
            } => self.write(*node, *offset, bytes),
            Change::Attributes {
                node,
                attributes,
                is_truncation,
            } => {
                let node = self.get_mut(*node);
                node.attributes = *attributes;
                if *is_truncation {
                    node.data.resize(attributes.size as usize, 0);
                }
            }
        }
    }

    pub fn write(&mut self, id: NodeId, offset: usize, bytes: &[u8]) {
        let data = &mut self.get_mut(id).data;
        data.resize(data.len().max(offset + bytes.len()), 0);
        data[offset..][..bytes.len()].copy_from_slice(bytes);
    }

    /// Does what a check of the disk does after power loss: it removes what has no name, and the second
    /// name of a directory. With `copies_shared_files`, the second name of a file gets a copy, whose id is from `next_id`.
    pub fn repair(&mut self, copies_shared_files: bool, next_id: &mut NodeId) {
        let (mut reached, mut directories) = (BTreeSet::from([ROOT]), vec![ROOT]);
        while let Some(directory) = directories.pop() {
            let mut entries = std::mem::take(&mut self.get_mut(directory).entries);
            entries.retain(|_, entry| {
                let is_new = reached.insert(entry.node);
                if self.get(entry.node).file_type == FileType::Directory {
                    directories.extend(is_new.then_some(entry.node));
                    return is_new;
                }
                if !is_new && copies_shared_files {
                    let copy = self.get(entry.node).clone();
                    (entry.node, *next_id) = (*next_id, *next_id + 1);
                    self.0.insert(entry.node, copy);
                    reached.insert(entry.node);
                }
                true
            });
            self.get_mut(directory).entries = entries;
        }
        self.0.retain(|id, node| {
            node.data.resize(node.attributes.size as usize, 0);
            reached.contains(id)
        });
    }
}
