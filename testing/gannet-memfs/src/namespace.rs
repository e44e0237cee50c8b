//! The kernel's calls on directory entries.

use std::io::{self, ErrorKind};

use gannet_platform::vfs::{FileType, posix::RenameMode};

use crate::{
    Actor, Journal,
    image::{Change, Entry, EntryChange, NodeId, ROOT},
    kernel::Kernel,
    storage::Resource,
};

/// A name in a directory.
pub(crate) type Location<'a> = (NodeId, &'a str);

impl Kernel {
    /// Returns the node at `location`, if there is one.
    pub fn find_entry(&self, (directory, name): Location) -> io::Result<Option<NodeId>> {
        let node = self.image.get(directory);
        match node.file_type {
            FileType::Directory if name == "." => Ok(Some(directory)),
            FileType::Directory => {
                let entry = node.entries.get(&self.profile.fold_name(name)?);
                Ok(entry.map(|entry| entry.node))
            }
            _ => Err(ErrorKind::NotADirectory.into()),
        }
    }

    pub fn get_entry(&self, location: Location) -> io::Result<NodeId> {
        self.find_entry(location)?.ok_or(ErrorKind::NotFound.into())
    }

    /// Returns the location of the path with the components `names`.
    pub fn resolve<'a>(&self, names: &[&'a str]) -> io::Result<Location<'a>> {
        (names.iter()).try_fold((ROOT, "."), |location, name| {
            Ok((self.get_entry(location)?, *name))
        })
    }

    pub fn is_directory(&self, id: NodeId) -> bool {
        self.image.get(id).file_type == FileType::Directory
    }

    /// Creates a node at `location`, which must be free.
    pub fn create_entry(
        &mut self,
        actor: Actor,
        location: Location,
        file_type: FileType,
        mode: u32,
    ) -> io::Result<NodeId> {
        self.check_free(location)?;
        let id = self.create_node(file_type, mode);
        let change = self.describe_change(location, Some(id))?;
        self.change_entries(actor, vec![change], Vec::new());
        Ok(id)
    }

    pub fn link(&mut self, actor: Actor, source: Location, target: Location) -> io::Result<()> {
        let id = self.get_entry(source)?;
        self.check_free(target)?;
        if !self.profile.has_hard_links || self.is_directory(id) {
            return Err(ErrorKind::PermissionDenied.into());
        }
        let change = self.describe_change(target, Some(id))?;
        self.change_entries(actor, vec![change], self.list_ancestor_names(target.0));
        self.touch_ctime(actor, id);
        Ok(())
    }

    /// Removes the entry at `location`, which must be a directory exactly if `is_directory`.
    pub fn remove_entry(
        &mut self,
        actor: Actor,
        location: Location,
        is_directory: bool,
    ) -> io::Result<()> {
        let id = self.get_entry(location)?;
        self.check_removal(id, is_directory)?;
        let change = self.describe_change(location, None)?;
        self.change_entries(actor, vec![change], vec![Resource::Listing(id)]);
        self.touch_ctime(actor, id);
        Ok(())
    }

    /// Returns false if the file system does not support `mode`.
    pub fn rename(
        &mut self,
        actor: Actor,
        source: Location,
        target: Location,
        mode: RenameMode,
    ) -> io::Result<bool> {
        let (id, replaced) = (self.get_entry(source)?, self.find_entry(target)?);
        match (mode, replaced) {
            (RenameMode::NoReplace, Some(_)) => return Err(ErrorKind::AlreadyExists.into()),
            (RenameMode::NoReplace, None) if !self.profile.has_exclusive_rename => {
                return Ok(false);
            }
            (RenameMode::Exchange, None) => return Err(ErrorKind::NotFound.into()),
            (RenameMode::Exchange, _) if !self.profile.has_exchange => return Ok(false),
            (RenameMode::Replace, Some(replaced)) if replaced != id => {
                self.check_removal(replaced, self.is_directory(id))?
            }
            (_, None) => self.check_free(target)?,
            _ => {}
        }
        self.check_sharing(id)?;
        let mut required = self.list_ancestor_names(target.0);
        if required.contains(&Resource::Names(id)) {
            return Err(ErrorKind::InvalidInput.into());
        }
        required.extend(replaced.map(Resource::Listing));
        let swapped = replaced.filter(|_| mode == RenameMode::Exchange);
        let removal = self.describe_change(source, swapped)?;
        let addition = self.describe_change(target, Some(id))?;
        if (removal.directory, &removal.key) == (addition.directory, &addition.key) {
            self.change_entries(actor, vec![addition], required);
        } else if replaced == Some(id) {
            // Both are names of one file.
            return Ok(true);
        } else if self.profile.journal == Journal::Absent {
            self.change_entries(actor, vec![addition], required);
            self.change_entries(actor, vec![removal], Vec::new());
        } else {
            self.change_entries(actor, vec![addition, removal], required);
        }
        for id in [id].into_iter().chain(replaced) {
            self.touch_ctime(actor, id);
        }
        Ok(true)
    }

    fn check_free(&self, location: Location) -> io::Result<()> {
        match self.find_entry(location)? {
            Some(_) => Err(ErrorKind::AlreadyExists.into()),
            None if self.cache[&location.0].link_count == 0 => Err(ErrorKind::NotFound.into()),
            None => self.profile.convert_new_name(location.1).map(drop),
        }
    }

    fn check_removal(&self, id: NodeId, is_directory: bool) -> io::Result<()> {
        match (self.is_directory(id), is_directory) {
            (true, false) => Err(ErrorKind::IsADirectory.into()),
            (false, true) => Err(ErrorKind::NotADirectory.into()),
            _ if !self.image.get(id).entries.is_empty() => Err(ErrorKind::DirectoryNotEmpty.into()),
            _ => self.check_sharing(id),
        }
    }

    fn check_sharing(&self, id: NodeId) -> io::Result<()> {
        match self
            .list_handles(id)
            .any(|(_, handle)| self.denies_deletion(handle))
        {
            true => Err(ErrorKind::ResourceBusy.into()),
            false => Ok(()),
        }
    }

    /// Returns the names of `directory` and its ancestors. No journal moves a file into a directory that it then loses.
    fn list_ancestor_names(&self, directory: NodeId) -> Vec<Resource> {
        let get_parent = |id: &NodeId| {
            self.cache
                .get(id)
                .filter(|_| *id != ROOT)
                .map(|node| node.parent)
        };
        (std::iter::successors(Some(directory), get_parent).map(Resource::Names)).collect()
    }

    fn describe_change(
        &self,
        (directory, name): Location,
        node: Option<NodeId>,
    ) -> io::Result<EntryChange> {
        let key = self.profile.fold_name(name)?;
        let name = self.profile.convert_new_name(name)?;
        let entry = node.map(|node| Entry { name, node });
        Ok(EntryChange {
            directory,
            key,
            entry,
        })
    }

    /// Makes `changes` as one change, which depends on `required` and on the earlier changes of its entries and nodes.
    fn change_entries(
        &mut self,
        actor: Actor,
        changes: Vec<EntryChange>,
        mut required: Vec<Resource>,
    ) {
        let (mut provided, mut unlinked) = (Vec::new(), Vec::new());
        for EntryChange {
            directory,
            key,
            entry,
        } in &changes
        {
            let old = self
                .image
                .get(*directory)
                .entries
                .get(key)
                .map(|entry| entry.node);
            let new = entry.as_ref().map(|entry| entry.node);
            unlinked.extend(old);
            if let Some(id) = new {
                let cached = self.get_cached(id);
                (cached.link_count, cached.parent) = (cached.link_count + 1, *directory);
            }
            provided.push(Resource::Entry(*directory, key.clone()));
            if self.profile.journal != Journal::Absent {
                provided.extend(old.into_iter().chain(new).map(Resource::Names));
            }
        }
        required.extend(provided.iter().cloned());
        let directories = Vec::from_iter(changes.iter().map(|change| change.directory));
        provided.extend(directories.iter().copied().map(Resource::Listing));
        self.record(actor, Change::Entries(changes), required, provided);
        for directory in directories {
            self.update_attributes(actor, directory, |attributes, now_ns| {
                (attributes.mtime_ns, attributes.ctime_ns) = (now_ns, now_ns);
            });
        }
        for id in unlinked {
            self.get_cached(id).link_count -= 1;
            self.release_node(id);
        }
    }

    fn touch_ctime(&mut self, actor: Actor, id: NodeId) {
        if self.cache.contains_key(&id) {
            self.update_attributes(actor, id, |attributes, now_ns| attributes.ctime_ns = now_ns);
        }
    }
}
