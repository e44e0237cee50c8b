//! File system access relative to directory handles. No call here follows a symbolic link, so no
//! path in a repository can reach outside the working directory.

use std::{
    io,
    ops::Deref,
    path::Path,
    time::{Duration, SystemTime, UNIX_EPOCH},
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
}

/// Sets the modification and access times of `file`. libfuse 2 ignores a request that has only one.
pub(super) fn set_mtime(file: &File, mtime_ns: i64) -> io::Result<()> {
    let mtime = convert_to_time(mtime_ns);
    file.set_times(mtime, Some(mtime))
}

pub(super) fn convert_to_time(unix_ns: i64) -> SystemTime {
    let offset = Duration::from_nanos(unix_ns.unsigned_abs());
    if unix_ns < 0 {
        UNIX_EPOCH - offset
    } else {
        UNIX_EPOCH + offset
    }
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
    /// The last directory that was absent for [`Self::inherit_attributes`], and its nearest ancestor that was not.
    substitute: Option<(String, Directory)>,
}

impl<'a> DirectoryCache<'a> {
    pub fn new(root: &'a Directory) -> Self {
        Self {
            root,
            last: None,
            substitute: None,
        }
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

    /// Gives the staged `file` the attributes that a program would leave by writing to `path` itself:
    /// those of the file that is there, or else those that its directory gives to new files.
    pub fn inherit_attributes(
        &mut self,
        path: &str,
        file: &File,
        executable: bool,
    ) -> io::Result<()> {
        let parent = split_path(path).0;
        let substitute = match self.substitute.take() {
            Some(entry) if entry.0 == parent => entry,
            _ => match self.open_parent(path) {
                // A directory that is yet to be created inherits from its own parent.
                Err(error) if is_absent(&error) => {
                    (parent.to_owned(), self.open_nearest_ancestor(parent)?)
                }
                result => {
                    return result.and_then(|(directory, name)| {
                        directory.copy_attributes(Some(name), file, executable)
                    });
                }
            },
        };
        (self.substitute.insert(substitute).1).copy_attributes(None, file, executable)
    }

    fn open_nearest_ancestor(&self, path: &str) -> io::Result<Directory> {
        let mut opened =
            list_ancestors(path).map(|ancestor| self.root.open_descendant(split_path(ancestor).0));
        (opened.find(|result| !result.as_ref().is_err_and(is_absent)))
            .unwrap_or_else(|| Err(io::ErrorKind::NotFound.into()))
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
