//! File system access relative to directory handles. No call here follows a symbolic link, so no
//! path in a repository can reach outside the working directory.

use std::{
    io,
    ops::Deref,
    path::Path,
    time::{Duration, UNIX_EPOCH},
};

use gannet_platform::vfs::{self, File};

pub(super) use gannet_platform::{FileStat, Node, is_absent};

/// An open directory that also resolves relative paths.
#[derive(Debug)]
pub(super) struct Directory(vfs::Directory);

impl Deref for Directory {
    type Target = vfs::Directory;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl Directory {
    /// Opens `path`, which the user chose and which may therefore contain symbolic links.
    pub fn open(path: &Path) -> io::Result<Self> {
        vfs::Directory::open(path).map(Self)
    }

    /// Opens the subdirectory `name`.
    pub fn open_child(&self, name: &str) -> io::Result<Self> {
        #[cfg(test)]
        super::tests::io_errors::count_open()?;
        self.0.open_child(name).map(Self)
    }

    /// Opens the regular file `name` for reading.
    pub fn open_file(&self, name: &str) -> io::Result<(File, FileStat)> {
        #[cfg(test)]
        super::tests::io_errors::count_open()?;
        self.0.open_file(name)
    }

    /// Opens the directory at the relative `path`, which may be empty.
    pub fn open_descendant(&self, path: &str) -> io::Result<Self> {
        let mut names = path.split('/');
        let first = names.next().filter(|name| !name.is_empty()).unwrap_or(".");
        names.try_fold(self.open_child(first)?, |parent, name| {
            parent.open_child(name)
        })
    }

    /// Returns the names that are valid UTF-8.
    pub fn list_names(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        self.for_each_name(&mut |name, _| names.extend(str::from_utf8(name).map(String::from)))?;
        Ok(names)
    }

    /// Gives the staged `file` the attributes that a program would leave by writing to `path` itself:
    /// those of the file that is there, or else those that its directory gives to new files.
    pub fn inherit_attributes(&self, path: &str, file: &File, executable: bool) -> io::Result<()> {
        for ancestor in list_ancestors(path) {
            let (parent, name) = split_path(ancestor);
            let directory = match self.open_descendant(parent) {
                // A directory that is yet to be created inherits from its own parent.
                Err(error) if is_absent(&error) => continue,
                result => result?,
            };
            return directory.copy_attributes((ancestor == path).then_some(name), file, executable);
        }
        Ok(())
    }
}

/// Sets the modification and access times of `file`. libfuse 2 ignores a request that has only one.
pub(super) fn set_mtime(file: &File, mtime_ns: i64) -> io::Result<()> {
    let offset = Duration::from_nanos(mtime_ns.unsigned_abs());
    let mtime = if mtime_ns < 0 {
        UNIX_EPOCH - offset
    } else {
        UNIX_EPOCH + offset
    };
    file.set_times(mtime, Some(mtime))
}

/// Splits a relative path into its directory, which is empty at the top level, and its name.
pub(super) fn split_path(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}

/// Returns the path itself and each of its ancestors, longest first, without the empty root.
pub(super) fn list_ancestors(path: &str) -> impl Iterator<Item = &str> {
    std::iter::successors(Some(path), |path| Some(split_path(path).0))
        .take_while(|path| !path.is_empty())
}

/// Opens directories by relative path, and keeps the last one, since paths come in sorted order.
pub(super) struct DirectoryCache<'a> {
    root: &'a Directory,
    last: Option<(String, Directory)>,
}

impl<'a> DirectoryCache<'a> {
    pub fn new(root: &'a Directory) -> Self {
        Self { root, last: None }
    }

    /// Returns the directory that contains `path`, and the last component of `path`.
    pub fn open_parent<'p>(&mut self, path: &'p str) -> io::Result<(&Directory, &'p str)> {
        let (parent, name) = split_path(path);
        let entry = match self.last.take() {
            Some(entry) if entry.0 == parent => entry,
            _ => (parent.to_owned(), self.root.open_descendant(parent)?),
        };
        Ok((&self.last.insert(entry).1, name))
    }

    /// Returns what `path` refers to, or `None` if it or one of its directories does not exist.
    pub fn get_node(&mut self, path: &str) -> io::Result<Option<Node>> {
        match self.open_parent(path) {
            Ok((directory, name)) => directory.get_node(name),
            Err(error) if is_absent(&error) => Ok(None),
            Err(error) => Err(error),
        }
    }
}
