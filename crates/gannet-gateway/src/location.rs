//! Resolves a URL's path to a repository of the client and a path in that.

use std::sync::Arc;

use gannet::{MemberState, Repository, Role, TreePath, editor::Editor};
use hyper::StatusCode;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};

use crate::{Client, cache::ClientPath, failure::Failure, handler::Handler};

/// The directory that has the repositories.
pub(crate) const ROOT_PATH: &str = "/dav";
const ENCODED_CHARACTERS: &AsciiSet = &NON_ALPHANUMERIC
    .remove(b'-')
    .remove(b'_')
    .remove(b'.')
    .remove(b'~')
    .remove(b'/');

/// One client's access to one repository.
#[derive(Clone)]
pub(crate) struct Access {
    pub client_id: u64,
    /// Its directory below [`ROOT_PATH`].
    pub name: String,
    pub repository: Repository,
    pub editor: Arc<Editor>,
    /// The role of the gateway's device.
    pub role: Role,
}

/// What a URL names.
#[derive(Clone)]
pub(crate) enum Location {
    /// The list of repositories.
    Root,
    /// A path in a repository, or its root.
    Within(Access, Option<TreePath>),
}

impl Handler {
    /// Resolves `url_path`, which is percent-encoded.
    pub fn resolve_url(&self, client: &Client, url_path: &str) -> Result<Location, Failure> {
        let mut names = Vec::new();
        for segment in url_path.split('/').filter(|segment| !segment.is_empty()) {
            let name = Vec::from_iter(percent_decode_str(segment));
            if matches!(&name[..], b"." | b"..") || name.contains(&b'/') {
                let message = "A path must have no `.` or `..` component, and no encoded `/`.";
                return Err(Failure::new(StatusCode::FORBIDDEN, message));
            }
            names.push(name);
        }
        match names.split_first() {
            Some((first, names)) if *first == ROOT_PATH.as_bytes()[1..] => {
                self.resolve_path(client, &names.join(&b'/'))
            }
            _ => Err(Failure::new(
                StatusCode::NOT_FOUND,
                "The repositories are below /dav/.",
            )),
        }
    }

    /// Resolves `path`, which is decoded and relative to [`ROOT_PATH`].
    pub fn resolve_path(&self, client: &Client, path: &[u8]) -> Result<Location, Failure> {
        let mut names = path
            .split(|byte| *byte == b'/')
            .filter(|name| !name.is_empty());
        let Some(name) = names.next() else {
            return Ok(Location::Root);
        };
        let shared = (client.repositories.iter()).find(|shared| shared.name.as_bytes() == name);
        let repository = shared.map(|shared| shared.find_repository(&self.device));
        let Some((shared, repository)) = shared.zip(repository.transpose()?.flatten()) else {
            let message = "This client is paired with no repository of that name.";
            return Err(Failure::new(StatusCode::NOT_FOUND, message));
        };
        // A removed device is sent no operations, so only a remote's refusal tells it.
        let is_removed =
            (repository.get_config()?.remotes.iter()).any(|remote| remote.has_reported_removal);
        let (MemberState::Member { role, .. }, false) =
            (repository.get_member_state()?, is_removed)
        else {
            let message = "The gateway's device is not a member of this repository.";
            return Err(Failure::new(StatusCode::FORBIDDEN, message));
        };
        let path = Vec::from_iter(names).join(&b'/');
        let path = (!path.is_empty())
            .then(|| TreePath::from_bytes(path))
            .transpose()?;
        let access = Access {
            client_id: client.id,
            name: shared.name.clone(),
            editor: self.cache.open_editor(client, &repository)?,
            repository,
            role,
        };
        Ok(Location::Within(access, path))
    }
}

impl Location {
    /// Returns the path, unless `client` may not change it.
    pub fn require_writable(
        &self,
        client: &Client,
    ) -> Result<(&Access, Option<&TreePath>), Failure> {
        let message = match self {
            _ if client.is_read_only => "This client is read-only.",
            Self::Root => "The list of repositories cannot be changed.",
            Self::Within(access, _) if access.role < Role::Writer => {
                "The gateway's device may only read this repository."
            }
            Self::Within(access, path) => return Ok((access, path.as_ref())),
        };
        Err(Failure::new(StatusCode::FORBIDDEN, message))
    }
}

impl Access {
    pub fn to_client_path(&self, path: &TreePath) -> ClientPath {
        (self.client_id, self.repository.get_id(), path.clone())
    }

    /// Returns the percent-encoded path of the URL of `path`.
    pub fn format_url(&self, path: &TreePath) -> String {
        encode_path(&format!("{ROOT_PATH}/{}/{path}", self.name))
    }
}

pub(crate) fn encode_path(path: &str) -> String {
    utf8_percent_encode(path, ENCODED_CHARACTERS).to_string()
}
