//! When each repository last synced with each remote and why it fails since, in one file per remote.
//! The next sync rewrites a lost file.

use std::{
    collections::BTreeMap,
    fs,
    io::{self, Write},
    path::PathBuf,
    time::SystemTime,
};

use gannet_core::{PeerKey, RepositoryId};
use serde::{Deserialize, Serialize};

use crate::{
    Device, Repository,
    network::{ContactFailure, ContactResult, FailureKind},
};

const DIRECTORY_NAME: &str = "contacts";

/// The Unix times of the last successful syncs of one repository with one remote.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Contact {
    pub operations: Option<i64>,
    /// Of the last sync that also checked the acknowledgements of content.
    pub content: Option<i64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failure: Option<ContactFailure>,
    /// Whether the last sync with content had some refused for a quota.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_content_over_quota: bool,
}

impl Device {
    /// Records the `results` of repositories with `remote`.
    pub(crate) fn record_contacts(
        &self,
        remote: &PeerKey,
        results: &[(RepositoryId, ContactResult)],
    ) -> io::Result<()> {
        let now = SystemTime::UNIX_EPOCH
            .elapsed()
            .ok()
            .map(|time| time.as_secs() as i64);
        let (mut contacts, mut has_changed) = (self.load_contacts(remote), false);
        for (repository, result) in results {
            let contact = contacts.entry(repository.to_string()).or_default();
            let previous = contact.clone();
            match result {
                ContactResult::Synced {
                    has_content,
                    is_over_quota,
                    ..
                } => {
                    if *has_content {
                        contact.is_content_over_quota = *is_over_quota;
                    }
                    (contact.operations, contact.failure) = (now, None);
                    contact.content = now.filter(|_| *has_content).or(contact.content);
                }
                ContactResult::Removed => contact.failure = None,
                ContactResult::Failed(failure) => contact.failure = Some(failure.clone()),
                // A refusal stands until the remote answers again.
                ContactResult::Unreachable => {
                    (contact.failure).take_if(|failure| failure.kind == FailureKind::Connection);
                }
            }
            has_changed |= *contact != previous;
        }
        if !has_changed {
            return Ok(());
        }
        let directory = self.get_home().join(DIRECTORY_NAME);
        fs::create_dir_all(&directory)?;
        let file = tempfile::NamedTempFile::new_in(directory)?;
        file.as_file().write_all(&serde_json::to_vec(&contacts)?)?;
        file.persist(self.get_contact_path(remote))?;
        Ok(())
    }

    fn load_contacts(&self, remote: &PeerKey) -> BTreeMap<String, Contact> {
        let bytes = fs::read(self.get_contact_path(remote)).unwrap_or_default();
        serde_json::from_slice(&bytes).unwrap_or_default()
    }

    fn get_contact_path(&self, remote: &PeerKey) -> PathBuf {
        self.get_home()
            .join(DIRECTORY_NAME)
            .join(format!("{remote}.json"))
    }
}

impl Repository {
    /// Returns the Unix time of the last complete sync with `remote`.
    pub(crate) fn get_sync_time(&self, remote: &PeerKey) -> Option<i64> {
        self.get_contact(remote).operations
    }

    pub(crate) fn get_contact(&self, remote: &PeerKey) -> Contact {
        self.get_device()
            .load_contacts(remote)
            .remove(&self.get_id().to_string())
            .unwrap_or_default()
    }

    /// Returns whether this device has ever completed an exchange of operations with `remote`.
    pub(crate) fn has_synced_with(&self, remote: &PeerKey) -> bool {
        self.get_contact(remote).operations.is_some()
    }
}
