//! Signed names of states.

use std::collections::{BTreeSet, HashSet};

use gannet_core::{BlockId, Body, Extension, Locator, MemberState, OperationId, PeerKey, Role};
use gannet_local::{get_unix_time_s, tree::PastState};
use gannet_model::{
    kinds::TAG,
    release::FileVersion,
    tag::{MAX_TAG_HEAD_COUNT, TagBody},
};

use super::{ExportOptions, StateError, check_tag_name, content::is_unresolved};
use crate::{FileEntry, MIN_ID_PREFIX_DIGITS, Repository, Result, Tree, TreePath};

/// A name of a state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tag {
    /// Its name. Members who tag concurrently can give one name to several.
    pub name: String,
    /// The operation that created it.
    pub id: OperationId,
    /// The device that signed it.
    pub author: PeerKey,
    /// The Unix time that its author states.
    pub time_s: i64,
    /// Covers the paths, contents and executable flags of its files, and its empty directories.
    pub digest: [u8; 32],
    heads: Vec<Locator>,
}

impl Repository {
    /// Returns the tags that this device can read, oldest first.
    pub fn list_tags(&self) -> Result<Vec<Tag>> {
        let (history, state) = (self.get_history()?, self.get_state()?);
        let (mut tags, mut deletions) = (Vec::new(), Vec::new());
        for record in state.get_membership_records() {
            if let Body::Extension(body) = &record.body
                && body.kind == TAG
                && state.is_effective(record.point)
                && let Some(grant) = state.get_grant(&record.grant)
                && let Some(bytes) = (self.local).use_keyring(|keyring| {
                    Ok(keyring.decrypt_field(history, &state, &body.data)?)
                })?
            {
                match TagBody::decode(bytes) {
                    Ok(TagBody::Creation {
                        name,
                        time_s,
                        digest,
                        heads,
                    }) if check_tag_name(&name).is_ok() => tags.push(Tag {
                        name,
                        id: record.locator.id,
                        author: grant.key.signing,
                        time_s,
                        digest,
                        heads,
                    }),
                    Ok(TagBody::Deletion(id)) => deletions
                        .push((id, (grant.role != Role::Admin).then_some(grant.key.signing))),
                    _ => {}
                }
            }
        }
        let deletions = HashSet::<_>::from_iter(deletions);
        tags.retain(|tag| {
            !deletions.contains(&(tag.id, None)) && !deletions.contains(&(tag.id, Some(tag.author)))
        });
        tags.sort_by_key(|tag| (tag.time_s, tag.id));
        Ok(tags)
    }

    /// Names the committed state. It needs the network only for absent inputs of merged files.
    ///
    /// A writer first commits each merged file as a version, so that the tag depends on no later merge.
    pub fn create_tag(&self, name: &str, options: &ExportOptions) -> Result<Tag> {
        check_tag_name(name)?;
        let files = self.manage_files();
        let load_state = || -> Result<_> {
            let state = self.get_state()?;
            let branches = state.get_branches().iter().filter(|branch| branch.is_head);
            let heads = Vec::from_iter(branches.map(|branch| branch.tip));
            if heads.len() > MAX_TAG_HEAD_COUNT {
                return Err(StateError::TooManyHeads { count: heads.len() }.into());
            }
            let load_tree = || Ok(files.get_past_tree(PastState::Heads(&heads), None)?);
            let tree = self.load_with_content(load_tree, FileEntry::is_view, options)?;
            Ok((heads, tree))
        };
        let (mut heads, mut tree) = load_state()?;
        if tree.count_pending_operations() > 0 {
            return Err(StateError::Unreadable.into());
        }
        let mut known = self.list_tags()?;
        known.retain(|tag| tag.name == name);
        if !known.is_empty() {
            let digest = compute_digest(&tree)?;
            let equal = known.into_iter().find(|tag| tag.digest == digest);
            return Ok(equal.ok_or(StateError::TagExists { name: name.into() })?);
        }
        let mut views = tree.list_files(None)?;
        views.retain(FileEntry::is_view);
        if !views.is_empty() && self.find_role()? >= Some(Role::Writer) {
            drop(tree);
            files.commit_views(&views, true, &mut Vec::new())?;
            // The next edit of such a file then follows that version.
            if let Some(workdir) = crate::workdir::Workdir::open_configured(self)? {
                workdir.checkout(None)?;
            }
            (heads, tree) = load_state()?;
        }
        let (time_s, digest) = (get_unix_time_s(), compute_digest(&tree)?);
        drop(tree);
        let id = self.write_tag_body(&TagBody::Creation {
            name: name.into(),
            time_s,
            digest,
            heads: heads.clone(),
        })?;
        Ok(Tag {
            name: name.into(),
            id,
            author: self.get_device().get_key()?.signing,
            time_s,
            digest,
            heads,
        })
    }

    /// Deletes the tags that `name` stands for, unless `dry_run` is set, and returns them. Retention may then release their versions.
    pub fn delete_tag(&self, name: &str, dry_run: bool) -> Result<Vec<Tag>> {
        let (tags, own_key) = (
            self.select_tags(name)?,
            self.get_device().get_key()?.signing,
        );
        if tags.is_empty() {
            return Err(StateError::Unknown { name: name.into() }.into());
        }
        if tags.iter().any(|tag| tag.author != own_key) && self.find_role()? != Some(Role::Admin) {
            return Err(StateError::NotOwnTag { name: name.into() }.into());
        }
        for tag in tags.iter().filter(|_| !dry_run) {
            self.write_tag_body(&TagBody::Deletion(tag.id))?;
        }
        Ok(tags)
    }

    /// Returns the tag that has the name or the id `name`.
    pub(super) fn find_tag(&self, name: &str) -> Result<Option<Tag>> {
        Ok(self.select_tags(name)?.into_iter().next())
    }

    /// Returns the tags that have the name or the id `name`. It fails unless their files are equal.
    fn select_tags(&self, name: &str) -> Result<Vec<Tag>> {
        let mut tags = self.list_tags()?;
        let digits = name.to_ascii_lowercase();
        tags.retain(|tag| {
            tag.name == name
                || (name.len() >= MIN_ID_PREFIX_DIGITS
                    && tag.id.to_string().starts_with(&digits)
                    && self.find_operation(name).is_ok())
        });
        if tags.iter().any(|tag| tag.digest != tags[0].digest) {
            let (name, ids) = (name.into(), tags.iter().map(|tag| tag.id).collect());
            return Err(StateError::Ambiguous { name, ids }.into());
        }
        Ok(tags)
    }

    /// Returns the files of `tag`. It checks them against its digest, unless a merged file is not computed yet.
    pub(super) fn get_tagged_tree(&self, tag: &Tag) -> Result<Tree> {
        if !self.has_heads(tag)? {
            return Err(StateError::Unreadable.into());
        }
        let tree = (self.manage_files()).get_past_tree(PastState::Heads(&tag.heads), None)?;
        if compute_digest(&tree)? == tag.digest || tree.list_files(None)?.iter().any(is_unresolved)
        {
            return Ok(tree);
        }
        if tree.count_pending_operations() > 0 {
            return Err(StateError::Unreadable.into());
        }
        let concurrent = tree.list_concurrent_versions()?.into_iter();
        let mut paths = BTreeSet::from_iter(concurrent.map(|entries| entries[0].path.clone()));
        drop(tree);
        let excluded = self.list_excluded_changes(&self.get_tree()?)?;
        paths.extend(excluded.into_iter().map(|excluded| excluded.change.path));
        let (name, paths) = (tag.name.clone(), Vec::from_iter(paths));
        Err(StateError::Changed { name, paths }.into())
    }

    /// Returns each tag with the roots of `versions` that its files need.
    pub(crate) fn list_tagged_roots(
        &self,
        versions: &[FileVersion],
    ) -> Result<Vec<(Tag, HashSet<BlockId>)>> {
        let mut tagged = Vec::new();
        for tag in self.list_tags()? {
            if !self.has_heads(&tag)? {
                continue;
            }
            let tree = (self.local).get_past_tree(PastState::Heads(&tag.heads), None)?;
            let mut roots = HashSet::new();
            tree.for_each_file::<crate::Error>(None, |entry| {
                roots.extend(entry.content.get_root());
                Ok(())
            })?;
            // A merge also reads ancestors of its members.
            let concurrent = tree.list_concurrent_versions()?.into_iter();
            let max_depths =
                std::collections::HashMap::<TreePath, _>::from_iter(concurrent.map(|entries| {
                    let members = entries.iter().flat_map(|entry| &entry.base.versions);
                    (
                        entries[0].path.clone(),
                        members.map(|version| version.depth).max(),
                    )
                }));
            let inputs = (versions.iter())
                .filter(|version| max_depths.get(&version.path) >= Some(&Some(version.depth)));
            roots.extend(inputs.filter_map(FileVersion::get_root));
            tagged.push((tag, roots));
        }
        Ok(tagged)
    }

    /// A tag's operation need not descend from each of its heads, so a relay can withhold one.
    fn has_heads(&self, tag: &Tag) -> Result<bool> {
        let (history, state) = (self.get_history()?, self.get_state()?);
        for head in &tag.heads {
            if state.locate(history, head)?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn find_role(&self) -> Result<Option<Role>> {
        Ok(match self.get_member_state()? {
            MemberState::Member { role, .. } => Some(role),
            _ => None,
        })
    }

    fn write_tag_body(&self, body: &TagBody) -> Result<OperationId> {
        let locator = self.lock()?.run_transaction(|transaction| {
            let data = (transaction.get_epoch_key()?)
                .encrypt_field(body.encode(), &mut gannet_core::create_rng());
            Ok(transaction.push_body(Body::Extension(Extension { kind: TAG, data }))?)
        })?;
        Ok(locator.id)
    }
}

fn compute_digest(tree: &Tree) -> Result<[u8; 32]> {
    let mut hasher = blake3::Hasher::new_derive_key("gannet 2 tag digest");
    for entry in tree.iter_files(None)? {
        let entry = entry?;
        (hasher.update(entry.path.as_bytes()))
            .update(&[0, entry.executable.into()])
            .update(entry.content.get_digest());
    }
    for directory in BTreeSet::from_iter(tree.list_marked_directories(None)?) {
        hasher.update(directory.as_bytes()).update(&[0, 2]);
    }
    Ok(hasher.finalize().into())
}
