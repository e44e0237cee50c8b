//! The known holders of each file.

use std::collections::{BTreeMap, HashSet};

use gannet_core::{MemberState, PeerKey};
use serde::Serialize;

use super::{evictions::Evictions, serialization::serialize_text};
use crate::{FileEntry, Repository, Result, TreePath, workdir::Workdir};

/// Where the current version of one file is known to be.
#[derive(Clone, Debug, Serialize)]
pub struct FileLocation {
    /// The file.
    #[serde(serialize_with = "serialize_text")]
    pub path: TreePath,
    /// Its size in bytes.
    pub size: u64,
    /// The name of the device that wrote it.
    pub author: String,
    /// Whether this device has its content.
    pub is_here: bool,
    /// The relays and current members that claim to hold it.
    pub holders: Vec<Holder>,
    /// Whether its author, which is another current member and not among `holders`, counts as having it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_with_author: bool,
    /// The name of that author's device, if it has one.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub author_device: String,
    /// Whether this device has not asked its relays for the content, so that they may hold it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_unasked: bool,
}

impl FileLocation {
    /// Returns the number of known copies. Members that fetched the file from a relay are not known.
    pub fn count_copies(&self) -> usize {
        usize::from(self.is_here) + usize::from(self.is_with_author) + self.holders.len()
    }

    /// Returns the author's name with that of its device.
    pub fn describe_author(&self) -> String {
        match self.author_device.as_str() {
            "" => format!("{}'s device", self.author),
            device => format!("{}'s {device}", self.author),
        }
    }
}

/// A remote that has acknowledged a version. Nothing verifies that it still has it.
#[derive(Clone, Debug, Serialize)]
pub struct Holder {
    /// Its key.
    #[serde(serialize_with = "serialize_text")]
    pub key: PeerKey,
    /// The name of the remote or member.
    pub name: String,
    /// Whether it is a relay.
    pub is_relay: bool,
    /// The Unix time of the last sync that confirmed the acknowledgement, if it is known.
    pub confirmed_at: Option<i64>,
}

impl Repository {
    /// Calls `visit` with the location of each file at or below `prefix`, in path order. It needs no network.
    pub fn for_each_location<E: From<crate::Error> + From<crate::LocalError>>(
        &self,
        workdir: Option<&Workdir>,
        prefix: Option<&TreePath>,
        mut visit: impl FnMut(FileLocation) -> Result<(), E>,
    ) -> Result<(), E> {
        let (tree, mut locate_file) = (self.get_tree()?, self.create_locator(workdir)?);
        tree.for_each_file(prefix, |entry| visit(locate_file(entry)?))
    }

    /// Returns the files at or below `prefix`, with a path that `is_included`, whose blocks are here and on no
    /// other device that is known. Freeing them leaves at most a relay's copy.
    pub fn list_last_device_copies(
        &self,
        workdir: Option<&Workdir>,
        prefix: Option<&TreePath>,
        is_included: impl Fn(&TreePath) -> bool,
    ) -> Result<HashSet<TreePath>> {
        let (tree, mut locate_file, mut paths) = (
            self.get_tree()?,
            self.create_locator(workdir)?,
            HashSet::new(),
        );
        for entry in tree.iter_files(prefix)? {
            let entry = entry?;
            if (entry.size > crate::MAX_INLINE_BYTES as u64 || entry.content.get_root().is_some())
                && is_included(&entry.path)
            {
                let location = locate_file(entry)?;
                let has_other_device = location.is_with_author
                    || location.holders.iter().any(|holder| !holder.is_relay);
                paths.extend((location.is_here && !has_other_device).then_some(location.path));
            }
        }
        Ok(paths)
    }

    /// Returns a function that locates the files of any tree that was read before this call.
    pub(super) fn create_locator(
        &self,
        workdir: Option<&Workdir>,
    ) -> Result<impl FnMut(FileEntry) -> Result<FileLocation>> {
        let (remotes, mut authors) = (
            self.list_possible_holders()?,
            self.local.create_author_index()?,
        );
        let store = self.get_device().get_block_store()?;
        let (state, devices, is_asked) = (
            self.get_state()?,
            self.list_device_details()?,
            self.create_inquiry_check()?,
        );
        let evictions = Evictions::read(&state);
        let mut locate_version = move |entry: FileEntry| -> Result<FileLocation> {
            let holders: Vec<Holder> = match entry.content.get_root() {
                Some(root) => (store
                    .list_holders(&self.get_id(), &root)
                    .map_err(crate::Error::from)?
                    .iter())
                .filter_map(|key| remotes.get(key))
                .map(|remote| Holder {
                    confirmed_at: remote.content_confirmed_at,
                    ..remote.holder.clone()
                })
                .collect(),
                None => (remotes.values())
                    .filter(|remote| entry.position <= remote.position)
                    .map(|remote| remote.holder.clone())
                    .collect(),
            };
            let author = authors.get_author(&entry)?;
            let is_with_author = author != authors.get_own_key()
                && state.get_membership().is_member(&author)
                && !evictions.contains(&author, &entry.content)
                && holders.iter().all(|holder| holder.key != author);
            let is_here = self.local.is_content_complete(&entry.content)?
                || workdir.map_or(Ok(false), |workdir| workdir.has_file(&entry))?;
            Ok(FileLocation {
                size: entry.size,
                author: authors.get_name(&entry)?,
                is_here,
                is_with_author,
                author_device: (devices.get(&author).filter(|_| is_with_author))
                    .map(|device| device.name.clone())
                    .unwrap_or_default(),
                // An author offers its own files, whatever it selects.
                is_unasked: !is_here
                    && author != authors.get_own_key()
                    && !holders.iter().any(|holder| holder.is_relay)
                    && !is_asked(&entry),
                holders,
                path: entry.path,
            })
        };
        Ok(move |entry: FileEntry| {
            if !entry.is_view() {
                return locate_version(entry);
            }
            // A merged file has as few copies as the rarest of its versions.
            let has_file = workdir.map_or(Ok(false), |workdir| workdir.has_file(&entry))?;
            let members = self.get_tree()?.list_members(entry.clone())?;
            let mut locations =
                (members.into_iter().map(&mut locate_version)).collect::<Result<Vec<_>>>()?;
            let is_here = has_file || locations.iter().all(|location| location.is_here);
            locations
                .sort_by_key(|location| location.count_copies() - usize::from(location.is_here));
            Ok(FileLocation {
                size: entry.size,
                is_here,
                ..locations.swap_remove(0)
            })
        })
    }

    fn list_possible_holders(&self) -> Result<BTreeMap<PeerKey, PossibleHolder>> {
        let (id, state, store) = (
            self.get_id(),
            self.get_state()?,
            self.get_device().get_store()?,
        );
        let (known, mut authors) = (
            self.list_known_remotes(&state)?,
            self.local.create_author_index()?,
        );
        let mut holders = BTreeMap::new();
        for key in store.list_remotes(&id)? {
            let relay = known
                .iter()
                .find(|remote| remote.key == key && remote.is_relay);
            let name = match (relay, state.get_membership().get_member_state(&key)) {
                (Some(relay), _) => relay.name.clone(),
                (None, MemberState::Member { .. }) => authors.get_member_name(&key)?,
                _ => continue,
            };
            let contact = self.get_contact(&key);
            holders.insert(
                key,
                PossibleHolder {
                    holder: Holder {
                        key,
                        name,
                        is_relay: relay.is_some(),
                        confirmed_at: contact.operations,
                    },
                    content_confirmed_at: contact.content,
                    position: store
                        .get_checkpoint(&key, &id)?
                        .get_held(store, &state)?
                        .get_position(),
                },
            );
        }
        Ok(holders)
    }
}

impl crate::Device {
    /// Returns the repositories with a remote that has answered within `duration`.
    pub fn list_connected_repositories(
        &self,
        duration: std::time::Duration,
    ) -> Result<Vec<Repository>> {
        let start_s = gannet_local::get_unix_time_s().saturating_sub_unsigned(duration.as_secs());
        let (mut answers, mut repositories) = (BTreeMap::new(), Vec::new());
        for (id, config) in self
            .get_registry()
            .load()?
            .iter()
            .filter(|(_, config)| !config.is_paused)
        {
            let repository = Repository::new(self.clone(), *id);
            let has_answered = |pin| {
                *answers
                    .entry(pin)
                    .or_insert_with(|| repository.get_contact(&pin).operations >= Some(start_s))
            };
            if config
                .remotes
                .iter()
                .map(|remote| remote.url.pin)
                .any(has_answered)
            {
                repositories.push(repository);
            }
        }
        Ok(repositories)
    }
}

/// A relay or a member that this device has synced with.
struct PossibleHolder {
    holder: Holder,
    content_confirmed_at: Option<i64>,
    /// It holds the operations up to this position.
    position: u64,
}
