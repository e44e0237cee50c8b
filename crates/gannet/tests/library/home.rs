//! A device in a temporary directory.

use std::path::Path;

use gannet::{ApplyItem, Device, FileSource, InitOptions, Repository, RepositoryConfig, TreePath};
use gannet_core::{OperationId, RepositoryState, Role, VerifiedSegment};
pub use gannet_testing::{copy_directory, list_files};
use tempfile::TempDir;

use crate::node::list_segments;

pub struct Home {
    pub repository: Repository,
    pub directory: TempDir,
}

impl Home {
    pub fn init_repository() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let options = InitOptions {
            name: "survey".into(),
            device_name: "creator".into(),
            ..InitOptions::default()
        };
        let repository = Device::open(&directory)
            .unwrap()
            .init_repository(&options)
            .unwrap();
        Self {
            repository,
            directory,
        }
    }

    /// Grants `role` to a new device that has joined the repository and holds nothing of it.
    pub fn add_device(&self, role: Role, name: &str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let device = Device::open(&directory).unwrap();
        assert!(
            self.repository
                .add_member(&device.get_key().unwrap(), role, name)
                .unwrap()
        );
        let repository = device
            .join_repository(self.repository.get_id(), RepositoryConfig::default())
            .unwrap();
        Self {
            repository,
            directory,
        }
    }

    /// Returns a copy of the home, as a backup or a cloned disk would be.
    pub fn copy_home(&self) -> Self {
        let directory = tempfile::tempdir().unwrap();
        copy_directory(self.directory.path(), directory.path());
        let repository = self.open_repository(directory.path());
        Self {
            repository,
            directory,
        }
    }

    /// Closes the home, calls `change` with its path, and opens it again.
    pub fn reopen_after(&mut self, change: impl FnOnce(&Path)) {
        // A new handle has opened nothing yet.
        self.repository = self.open_repository(self.directory.path());
        change(self.directory.path());
    }

    pub fn write_file(&self, path: &str, content: impl Into<bytes::Bytes>) -> OperationId {
        self.repository
            .apply(vec![create_item(path, content)], "")
            .unwrap()[0]
    }

    pub fn read_file(&self, path: &str) -> Vec<u8> {
        let tree = self.repository.get_tree().unwrap();
        let entry = tree
            .get_file(&TreePath::new(path).unwrap())
            .unwrap()
            .unwrap();
        let mut content = Vec::new();
        self.repository.write_content(&entry, &mut content).unwrap();
        content
    }

    pub fn list_paths(&self) -> Vec<String> {
        let files = self
            .repository
            .get_tree()
            .unwrap()
            .list_files(None)
            .unwrap();
        files.iter().map(|entry| entry.path.to_string()).collect()
    }

    pub fn export_history(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.repository.export_history(&mut bytes).unwrap();
        bytes
    }

    pub fn pull_from(&self, other: &Home) {
        let (store, id) = (
            other
                .repository
                .get_device()
                .as_local()
                .get_store()
                .unwrap(),
            self.repository.get_id(),
        );
        append_segments(
            &self.repository,
            list_segments(store, id, &RepositoryState::new(id)),
        );
    }

    fn open_repository(&self, home: &Path) -> Repository {
        let device = Device::open(home).unwrap();
        device
            .get_repository(&self.repository.get_id())
            .unwrap()
            .unwrap()
    }
}

pub fn create_item(path: &str, content: impl Into<bytes::Bytes>) -> ApplyItem {
    ApplyItem {
        path: TreePath::new(path).unwrap(),
        source: FileSource::Bytes(content.into()),
    }
}

pub fn append_segments(repository: &Repository, segments: Vec<VerifiedSegment>) {
    let store = repository.get_device().as_local().get_store().unwrap();
    assert_eq!(
        store
            .append(repository.get_id(), segments)
            .unwrap()
            .rejection,
        None
    );
}
