//! Which device wrote a file's version.

use std::{collections::HashMap, sync::Arc};

use gannet_core::{PeerKey, RepositoryState, Role, SegmentEntry, list_entry_page};
use gannet_model::{editor, member::MemberNames};

use crate::{FileEntry, LocalRepository, Result};

/// Finds the authors of a tree's files from the history's index, without reading operations.
pub struct AuthorIndex<'a> {
    repository: &'a LocalRepository,
    state: Arc<RepositoryState>,
    own_key: PeerKey,
    authors_by_position: HashMap<u64, PeerKey>,
    names: Option<MemberNames>,
}

impl LocalRepository {
    /// Returns an index for the files of any tree that was read before this call.
    pub fn create_author_index(&self) -> Result<AuthorIndex<'_>> {
        Ok(AuthorIndex {
            repository: self,
            state: self.get_state()?,
            own_key: self.get_device().get_secret()?.get_peer_key(),
            authors_by_position: HashMap::new(),
            names: None,
        })
    }
}

impl AuthorIndex<'_> {
    /// Returns the signing key of this device.
    pub fn get_own_key(&self) -> PeerKey {
        self.own_key
    }

    /// Returns the signing key of the device that wrote `entry.version`.
    pub fn get_author(&mut self, entry: &FileEntry) -> Result<PeerKey> {
        if let Some(author) = self.authors_by_position.get(&entry.position) {
            return Ok(*author);
        }
        let (history, id) = (self.repository.get_history()?, self.repository.get_id());
        let segments = list_entry_page(history, &id, entry.position - 1, entry.position, 1)?;
        Ok(self.add_segment(&segments[0]))
    }

    /// Returns the role of the grant under which `entry.version` was written.
    pub fn get_author_role(&self, entry: &FileEntry) -> Result<Option<Role>> {
        let (history, id) = (self.repository.get_history()?, self.repository.get_id());
        let segments = list_entry_page(history, &id, entry.position - 1, entry.position, 1)?;
        let grant = self.state.get_branch(segments[0].branch).grant;
        Ok(self.state.get_grant(&grant).map(|grant| grant.role))
    }

    /// Returns whether the device that wrote `entry.version` is no longer a member.
    pub fn has_removed_author(&mut self, entry: &FileEntry) -> Result<bool> {
        let author = self.get_author(entry)?;
        Ok(self.state.get_membership().get_member_state(&author)
            == gannet_core::MemberState::Revoked)
    }

    /// Returns [`Self::get_member_name`] of the device that wrote `entry.version`.
    pub fn get_name(&mut self, entry: &FileEntry) -> Result<String> {
        let author = self.get_author(entry)?;
        self.get_member_name(&author)
    }

    /// Like [`Self::get_name`], and names the gateway client that made `entry`, if any. It reads the operation.
    pub fn get_editor_name(&mut self, entry: &FileEntry) -> Result<String> {
        let payload = (!entry.is_view())
            .then(|| self.repository.read_payload(entry))
            .transpose()?
            .flatten();
        let name = payload
            .as_ref()
            .and_then(|payload| editor::parse_message(&payload.message));
        Ok(editor::format_author(name, self.get_name(entry)?))
    }

    /// Returns the name of the member `key`, or the start of `key` if it has none.
    pub fn get_member_name(&mut self, key: &PeerKey) -> Result<String> {
        let names = self
            .names
            .take()
            .map_or_else(|| self.repository.load_member_names(), Ok)?;
        let name = self.names.insert(names).get_name(key).to_owned();
        Ok(match (name.is_empty(), *key == self.own_key) {
            (true, true) => "this device".to_owned(),
            (true, false) => format!("{key:.12}"),
            (false, true) => format!("{name} (this device)"),
            (false, false) => name,
        })
    }

    /// Records and returns the author of `segment`.
    pub fn add_segment(&mut self, segment: &SegmentEntry) -> PeerKey {
        let author = gannet_model::custody::get_segment_author(&self.state, segment);
        self.authors_by_position.insert(segment.position, author);
        author
    }
}
