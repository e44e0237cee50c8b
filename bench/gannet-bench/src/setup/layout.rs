//! The files of a run's directory.

use std::{
    fs,
    io::Write,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use gannet_relay::RelayIdentity;
use gannet_store::{BlockStore, BlockStoreOptions, Store};

use crate::{random::derive_bytes, system::files::remove_directory};

/// Marks a directory as one whose contents a run may replace.
const MARKER_FILE_NAME: &str = ".gannet-bench";

/// The paths under the directory of one run.
#[derive(Clone, Debug)]
pub struct Layout {
    root: PathBuf,
    is_resumed: bool,
}

impl Layout {
    /// Prepares `directory`, which must be absent, empty, or left by an earlier run, whose data is removed.
    pub fn create(directory: &Path) -> Result<Self> {
        fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        let layout = Self {
            root: directory.canonicalize()?,
            is_resumed: false,
        };
        let marker_path = layout.root.join(MARKER_FILE_NAME);
        ensure!(
            marker_path.exists() || fs::read_dir(directory)?.next().is_none(),
            "{} is not empty and was not written by gannet-bench; choose another --directory",
            directory.display(),
        );
        fs::write(marker_path, "")?;
        for directory in [layout.get_data_directory(), layout.root.join("logs")] {
            remove_directory(&directory)?;
            fs::create_dir(directory)?;
        }
        for path in [layout.get_record_path(), layout.get_progress_path()] {
            if path.exists() {
                fs::remove_file(path)?;
            }
        }
        Ok(layout)
    }

    /// Opens `directory` with the data of a run that was interrupted after its setup.
    pub fn resume(directory: &Path) -> Result<Self> {
        ensure!(
            directory.join(MARKER_FILE_NAME).exists(),
            "{} holds no run to resume",
            directory.display()
        );
        Ok(Self {
            root: directory.canonicalize()?,
            is_resumed: true,
        })
    }

    /// Returns whether the directory holds the data of an interrupted run.
    pub fn is_resumed(&self) -> bool {
        self.is_resumed
    }

    /// Returns the path of the result file `name`.
    pub fn get_result_path(&self, name: &str) -> PathBuf {
        self.root.join(name)
    }

    /// Returns the path of the run's record.
    pub fn get_record_path(&self) -> PathBuf {
        self.get_result_path("record.json")
    }

    /// Returns the path of the file in which a host records its saves and their acknowledgements.
    pub fn get_progress_path(&self) -> PathBuf {
        self.get_result_path("progress.jsonl")
    }

    /// Returns the path of the log of the process `name`.
    pub fn get_log_path(&self, name: &str) -> PathBuf {
        self.root.join(format!("logs/{name}.log"))
    }

    /// Returns the directory of everything that setup writes.
    pub fn get_data_directory(&self) -> PathBuf {
        self.root.join("data")
    }

    /// Returns the relay's data directory.
    pub fn get_relay_directory(&self) -> PathBuf {
        self.root.join("data/relay")
    }

    /// Returns the identity file of a relay or of its mirror.
    pub fn get_identity_path(&self, relay_index: usize, is_mirror: bool) -> PathBuf {
        let role = if is_mirror { "mirror" } else { "relay" };
        self.root
            .join(format!("data/{role}-{relay_index}.identity"))
    }

    /// Returns the relay data that the rollback `fault_index` restores.
    pub fn get_snapshot_directory(&self, fault_index: usize) -> PathBuf {
        self.root.join(format!("data/snapshot-{fault_index}"))
    }

    /// Returns the home of a full device.
    pub fn get_home(&self, device_index: usize) -> PathBuf {
        self.root.join(format!("data/homes/{device_index}"))
    }

    /// Returns the backup of a full device's home.
    pub fn get_backup_directory(&self, device_index: usize) -> PathBuf {
        self.root.join(format!("data/backups/{device_index}"))
    }

    /// Returns a full device's working directory of a document repository or of a weighted one.
    pub fn get_document_directory(&self, device_index: usize, repository_index: usize) -> PathBuf {
        self.root
            .join(format!("data/documents/{device_index}/{repository_index}"))
    }

    /// Returns the working directory in which a full device fetches files.
    pub fn get_working_directory(&self, device_index: usize) -> PathBuf {
        self.root.join(format!("data/fetched/{device_index}"))
    }
}

/// Opens the history in a relay's `data_directory`.
pub fn open_relay_history(data_directory: &Path) -> Result<Store> {
    Ok(Store::open(data_directory)?)
}

/// Opens the blocks in a relay's `data_directory`.
pub fn open_relay_blocks(data_directory: &Path) -> Result<BlockStore> {
    Ok(BlockStore::open(
        data_directory,
        BlockStoreOptions::default(),
    )?)
}

/// Writes and loads a relay's identity file. It follows from `seed`, so that every host knows each
/// relay's pin; such a relay has no secret and must hold only generated data.
pub fn create_relay_identity(
    seed: u64,
    layout: &Layout,
    relay_index: usize,
    is_mirror: bool,
) -> Result<RelayIdentity> {
    let derive_hex = |purpose| {
        blake3::Hash::from(derive_bytes(
            seed,
            purpose,
            &[relay_index, is_mirror.into()],
        ))
    };
    let path = layout.get_identity_path(relay_index, is_mirror);
    let mut file = fs::OpenOptions::new()
        .write(true)
        .create(true)
        .truncate(true)
        .mode(0o600)
        .open(&path)?;
    writeln!(
        file,
        "format_version = 1\ntransport_seed = \"{}\"\ntoken = \"{}\"\nticket_key = \"{}\"",
        derive_hex("relay transport"),
        derive_hex("relay token"),
        derive_hex("relay tickets"),
    )?;
    file.sync_all()?;
    Ok(RelayIdentity::load_or_create(&path)?)
}
