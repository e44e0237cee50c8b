//! Where the concurrent versions of each path are visible on this device.
//!
//! The live versions are the same everywhere. Which of them has the plain name depends on the base of
//! this device's working file, as [`select_named`] decides.

use std::collections::{BTreeMap, BTreeSet};

use gannet_model::{Base, ContentRef, FileSet, TreePath, VersionRef};
use gannet_workdir_rules::{LiveVersion, Named, VersionGraph, select_named};

use super::{
    CONFLICT_MARKER, FileEntry, Tree, entry::list_entries, format_conflict_path, pages::Filter,
    state::Version,
};
use crate::Result;

/// The visible files of the paths that are in conflict.
#[derive(Default)]
pub(super) struct Layout {
    /// The other fields omit these paths.
    pub settled: std::sync::Arc<super::settled_views::SettledViews>,
    /// What has the plain name of each such path.
    pub named: BTreeMap<TreePath, Option<FileEntry>>,
    /// The other versions, by their conflict names.
    pub copies: BTreeMap<TreePath, FileEntry>,
    /// The live versions that are visible only through a view, in ascending order of path.
    pub view_members: Vec<FileEntry>,
}

/// What a working file holds.
#[derive(Clone, Debug)]
pub struct HeldFile {
    /// Its versions.
    pub base: Base,
    /// Their content, or that of their merged view.
    pub content: ContentRef,
    /// The length of the content, in bytes.
    pub size: u64,
    /// Whether it is executable.
    pub executable: bool,
}

/// What one device knows that decides its names for concurrent versions.
pub trait BaseSource {
    /// Returns what the working file at `path` holds, if there is one.
    fn get_held_file(&self, path: &TreePath) -> Result<Option<HeldFile>>;
    /// Returns whether this device wrote the version of `entry`.
    fn is_own_version(&self, entry: &FileEntry) -> Result<bool>;
    /// Returns [`Tree::load_version_graph`] of `tree`.
    fn load_version_graph(&self, tree: &Tree, base: &Base) -> Result<VersionGraph>;
    /// Returns the merged view that has the name `path` while its live versions are `live`.
    fn find_view(&self, _path: &TreePath, _live: &[VersionRef]) -> Option<HeldFile> {
        None
    }
    /// Like [`Self::find_view`], unless the same versions may later have another view.
    fn find_final_view(&self, path: &TreePath, live: &[VersionRef]) -> Option<HeldFile> {
        self.find_view(path, live)
    }
    /// Returns a value that changes whenever a result of [`Self::find_view`] may, if there is one.
    fn get_view_revision(&self) -> Option<u64> {
        None
    }
    /// Returns whether the automatic merge of `live`, the live versions of `path`, was refused.
    fn is_merge_refused(&self, _path: &TreePath, _live: &[VersionRef]) -> bool {
        false
    }
}

impl HeldFile {
    /// Returns the entry of this view, with the path, time and author of `highest`.
    pub fn into_view_entry(self, highest: FileEntry) -> FileEntry {
        FileEntry {
            version: super::compute_view_token(&self.base),
            base: self.base,
            content: self.content,
            size: self.size,
            executable: self.executable,
            ..highest
        }
    }
}

impl Tree {
    /// Returns [`Self::list_live_entries`] of each single file whose live versions differ in content.
    pub fn list_concurrent_versions(&self) -> Result<Vec<Vec<FileEntry>>> {
        let mut lists = Vec::new();
        for state in self.scan(Filter::Conflicts)? {
            let (path, state) = state?;
            let entries = list_entries(&path, &state.live);
            if entries.len() > 1 && state.descendant_count == 0 && FileSet::find(&path).is_none() {
                lists.push(entries);
            }
        }
        Ok(lists)
    }

    /// Names the concurrent versions for the device of `source`, until the next update. With `None`
    /// the highest version has each name, which is the same on every device.
    pub fn assign_names(&mut self, source: Option<&dyn BaseSource>) -> Result<()> {
        self.layout = self.compute_layout(source)?.into();
        Ok(())
    }

    /// Shows `view` at its path in place of all versions there. The tree must be rewound to one of its members.
    pub fn show_view(&mut self, view: FileEntry) -> Result<()> {
        let mut layout = self.compute_layout(None)?;
        (layout.copies).retain(|_, copy| copy.base.source_path != view.path);
        layout.named.insert(view.path.clone(), Some(view));
        self.layout = layout.into();
        Ok(())
    }

    /// Returns the live versions that `entry` merges if it is a view, and otherwise `entry` itself.
    pub fn list_members(&self, entry: FileEntry) -> Result<Vec<FileEntry>> {
        if !entry.is_view() {
            return Ok(vec![entry]);
        }
        let mut members = self.list_live_entries(&entry.path)?;
        members.retain(|member| member.base.overlaps(&entry.base));
        Ok(if members.is_empty() {
            vec![entry]
        } else {
            members
        })
    }

    pub(super) fn get_layout(&self) -> Result<&Layout> {
        if let Some(layout) = self.layout.get() {
            return Ok(layout);
        }
        let source = self
            .owner
            .as_ref()
            .and_then(|owner| owner.get_hooks().create_base_source(owner));
        let layout = self.compute_layout(source.as_deref())?;
        Ok(self.layout.get_or_init(|| layout))
    }

    fn compute_layout(&self, source: Option<&dyn BaseSource>) -> Result<Layout> {
        let (mut layout, mut taken_paths) = (Layout::default(), BTreeSet::new());
        let mut copies = Vec::new();
        let states;
        (layout.settled, states) = self.list_conflict_states(source)?;
        for (path, state) in states {
            if path.contains(CONFLICT_MARKER) && state.is_occupied() {
                taken_paths.insert(path.clone());
            }
            if !state.has_conflict() || layout.named.contains_key(&path) {
                continue;
            }
            if let Some(set) = FileSet::find(&path)
                && let Some(set_copies) = self.arrange_set(&set, source, &mut layout)?
            {
                copies.extend(set_copies);
                continue;
            }
            let named = (state.descendant_count == 0)
                .then(|| select_entry(self, source, &path, &state.live))
                .transpose()?;
            let mut entries = list_entries(&path, &state.live);
            if let Some(named) = &named {
                let shown = entries.extract_if(.., |entry| named.base.overlaps(&entry.base));
                (layout.view_members).extend(shown.filter(|_| named.is_view()));
            }
            copies.extend(entries);
            layout.named.insert(path, named);
        }
        for mut copy in copies {
            copy.path = (0..)
                .map(|attempt| format_conflict_path(&copy.path, &copy.version, attempt))
                .find(|path| !taken_paths.contains(path) && !layout.copies.contains_key(path))
                .expect("finitely many paths are taken");
            layout.copies.insert(copy.path.clone(), copy);
        }
        Ok(layout)
    }
}

/// Returns what has the name `path`, whose versions are `live`.
fn select_entry(
    tree: &Tree,
    source: Option<&dyn BaseSource>,
    path: &TreePath,
    live: &[Version],
) -> Result<FileEntry> {
    let highest = FileEntry::from_equal_versions(path, live, live.len() - 1);
    let versions = Vec::from_iter(live.iter().map(Version::to_ref));
    if let Some(view) = source.and_then(|source| source.find_view(path, &versions)) {
        return Ok(view.into_view_entry(highest));
    }
    Ok(match select_version(tree, source, path, live)? {
        (Named::Held, Some(held)) => held.into_view_entry(highest),
        (Named::Live(index), _) => FileEntry::from_equal_versions(path, live, index),
        (Named::Held, None) => unreachable!("only a base can be held"),
    })
}

/// Applies [`select_named`] to `live`, the versions of `path`. It also returns the working file.
pub(super) fn select_version(
    tree: &Tree,
    source: Option<&dyn BaseSource>,
    path: &TreePath,
    live: &[Version],
) -> Result<(Named, Option<HeldFile>)> {
    let Some(source) = source.filter(|_| live.len() > 1) else {
        return Ok((Named::Live(live.len() - 1), None));
    };
    let held = (source.get_held_file(path)?).filter(|held| held.base.source_path == *path);
    let mut base: &[VersionRef] = held.as_ref().map_or(&[], |held| &held.base.versions);
    let refs = Vec::from_iter(live.iter().map(Version::to_ref));
    // A view that another file or a later release has put in doubt must not hide the conflict.
    if refs.iter().all(|version| base.contains(version)) && source.is_merge_refused(path, &refs) {
        base = &[];
    }
    let versions = live.iter().map(|version| LiveVersion {
        version: version.to_ref(),
        digest: *version.content.get_digest(),
    });
    let named = select_named(
        &Vec::from_iter(versions),
        base,
        || match &held {
            Some(held) => source.load_version_graph(tree, &held.base),
            None => Ok(VersionGraph::default()),
        },
        |index| source.is_own_version(&FileEntry::new(path, &live[index], [&live[index]])),
    )?;
    Ok((named, held))
}
