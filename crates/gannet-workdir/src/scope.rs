//! The part of a working directory that a scan examines.

use std::{
    collections::{BTreeSet, HashSet},
    ops::Bound,
};

use gannet_model::FileSet;
use gannet_platform::vfs as fs;

use super::{
    Result, Workdir,
    filesystem::{DirectoryCache, Node, list_ancestors},
    split_side_file_path,
};

/// The part of the working directory that a scan examines.
#[derive(Clone, Debug, Default)]
pub struct Scope(Option<BTreeSet<String>>);

impl Scope {
    /// Returns the whole working directory.
    pub fn all() -> Self {
        Self(None)
    }

    /// Returns the files and directories at `paths`, relative to the root. They need not exist.
    /// A part of a file set stands for all its parts, and a side file also for its database.
    pub fn from_paths<'a>(paths: impl IntoIterator<Item = &'a str>) -> Self {
        let mut paths: BTreeSet<&str> = paths.into_iter().collect();
        let sets = BTreeSet::from_iter(paths.iter().filter_map(|path| FileSet::find(path)));
        let parts: Vec<_> = sets.iter().flat_map(FileSet::list_paths).collect();
        let databases: Vec<_> = paths
            .iter()
            .filter_map(|path| Some(split_side_file_path(path)?.0))
            .collect();
        paths.extend(parts.iter().map(|part| part.as_str()).chain(databases));
        let is_outermost = |path: &&str| {
            !list_ancestors(path)
                .skip(1)
                .any(|other| paths.contains(other))
        };
        Self((!paths.contains("")).then(|| {
            paths
                .iter()
                .copied()
                .filter(is_outermost)
                .map(String::from)
                .collect()
        }))
    }

    pub(super) fn is_all(&self) -> bool {
        self.0.is_none()
    }

    /// Returns disjoint paths that make up the scope. The empty path is the root.
    pub(super) fn list_roots(&self) -> Vec<&str> {
        match &self.0 {
            Some(paths) => paths.iter().map(String::as_str).collect(),
            None => vec![""],
        }
    }

    pub(super) fn contains(&self, path: &str) -> bool {
        self.0
            .as_ref()
            .is_none_or(|paths| list_ancestors(path).any(|path| paths.contains(path)))
    }

    /// Returns whether `path` is in the scope, or is a directory above a part of it.
    pub(super) fn intersects(&self, path: &str) -> bool {
        self.contains(path) || self.iter_below(&format!("{path}/")).next().is_some()
    }

    /// Returns the names that lead into the scope from the directory whose paths start with `prefix`.
    pub(super) fn list_child_names<'a>(&'a self, prefix: &'a str) -> BTreeSet<&'a str> {
        let names = self
            .iter_below(prefix)
            .filter_map(|path| path.split('/').next());
        names.collect()
    }

    /// Iterates over the roots that start with `prefix`, without it.
    fn iter_below<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = &'a str> {
        (self.0.iter())
            .flat_map(move |paths| {
                paths.range::<str, _>((Bound::Included(prefix), Bound::Unbounded))
            })
            .map_while(move |path| path.strip_prefix(prefix))
    }
}

impl Workdir {
    /// Returns `scope` with the other tracked names of its hard-linked files, for which a write sends no event.
    pub fn add_hard_links(&self, scope: &Scope) -> Result<Scope> {
        let mut directories = DirectoryCache::new(&self.root);
        let mut read_inode = |path: &str| match directories.get_node(path) {
            Ok(Some(Node::File(stat))) => Some(stat.inode),
            _ => None,
        };
        let mut inodes = HashSet::new();
        for path in scope.0.iter().flatten() {
            if let Ok(metadata) = fs::symlink_metadata(self.root_path.join(path))
                && let link_count @ 2.. = metadata.link_count
                && let Some(inode) = read_inode(path)
                && (link_count > 2
                    || !matches!(
                        self.state.unread_links.read_metadata(path, inode),
                        Ok(Some(_))
                    ))
            {
                inodes.insert(inode);
            }
        }
        if inodes.is_empty() {
            return Ok(scope.clone());
        }
        let mut paths = Vec::from_iter(scope.0.iter().flatten().cloned());
        self.state.for_each_stat("", |path, stat| {
            if inodes.contains(&stat.inode) && read_inode(path) == Some(stat.inode) {
                paths.push(path.to_owned());
            }
        })?;
        Ok(Scope::from_paths(paths.iter().map(String::as_str)))
    }
}
