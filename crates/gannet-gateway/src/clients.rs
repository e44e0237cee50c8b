//! The paired clients. Each request reads their file, so a removal needs no message to the daemon.

use std::time::{SystemTime, UNIX_EPOCH};

use data_encoding::BASE32_DNSSEC;
use gannet::{
    Device, Repository,
    editor::{Editor, EditorNotice},
};
use serde::{Deserialize, Serialize};

use crate::{
    GatewayError,
    settings::{lock_directory, read_json, write_json},
};

const FILE_NAME: &str = "clients.json";
/// 80 bits resist guessing without a limit on attempts, and are 16 characters to type.
const PASSWORD_BYTES: usize = 10;

/// The clients of one device's gateway.
pub struct Clients<'a>(&'a Device);

/// A tablet or a program with its own credentials.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Client {
    /// Names its state in each repository.
    pub(crate) id: u64,
    /// Its user name, and its name in the history.
    pub name: String,
    pub is_read_only: bool,
    pub repositories: Vec<SharedRepository>,
    /// When it was paired, in Unix seconds.
    pub time: u64,
    /// The BLAKE3 hash of its password.
    password_hash: String,
}

/// A repository that a client reaches.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedRepository {
    /// Its id, in hexadecimal.
    pub id: String,
    /// Its directory below `/dav/`.
    pub name: String,
}

/// What [`Clients::add_client`] pairs.
#[derive(Clone, Debug)]
pub struct ClientOptions<'a> {
    pub name: &'a str,
    pub repositories: &'a [Repository],
    pub is_read_only: bool,
    /// Whether a client with that name gets these settings and a new password. It keeps its base versions.
    pub replaces_client: bool,
}

/// A new client, with the password that is stored nowhere.
#[derive(Clone, Debug)]
pub struct Pairing {
    pub client: Client,
    pub password: String,
}

impl<'a> Clients<'a> {
    pub fn new(device: &'a Device) -> Self {
        Self(device)
    }

    /// Returns the clients, in the order of their pairing.
    pub fn list_clients(&self) -> Result<Vec<Client>, GatewayError> {
        read_json(self.0, FILE_NAME)
    }

    pub fn find_client(&self, name: &str) -> Result<Client, GatewayError> {
        let mut clients = self.list_clients()?.into_iter();
        (clients.find(|client| client.name.eq_ignore_ascii_case(name))).ok_or_else(|| {
            GatewayError::UnknownClient {
                name: name.to_owned(),
            }
        })
    }

    pub fn add_client(&self, options: &ClientOptions) -> Result<Pairing, GatewayError> {
        let name = options.name.to_owned();
        if !gannet::editor::is_valid_name(&name) {
            return Err(GatewayError::InvalidName { name });
        }
        let _lock = lock_directory(self.0)?;
        let mut clients = self.list_clients()?;
        let replaced =
            (clients.extract_if(.., |client| client.name.eq_ignore_ascii_case(&name))).next();
        if replaced.is_some() && !options.replaces_client {
            return Err(GatewayError::DuplicateClient { name });
        }
        let password = BASE32_DNSSEC.encode(&rand::random::<[u8; PASSWORD_BYTES]>());
        let client = Client {
            id: replaced.map_or_else(rand::random, |client| client.id),
            name,
            is_read_only: options.is_read_only,
            repositories: name_repositories(options.repositories)?,
            time: (SystemTime::now().duration_since(UNIX_EPOCH)).map_or(0, |time| time.as_secs()),
            password_hash: blake3::hash(password.as_bytes()).to_string(),
        };
        clients.push(client.clone());
        write_json(self.0, FILE_NAME, &clients)?;
        Ok(Pairing { client, password })
    }

    /// Ends the access of the client `name`, and deletes its base versions and its uncommitted files.
    pub fn remove_client(&self, name: &str) -> Result<Client, GatewayError> {
        let _lock = lock_directory(self.0)?;
        let (client, mut clients) = (self.find_client(name)?, self.list_clients()?);
        clients.retain(|other| other.id != client.id);
        write_json(self.0, FILE_NAME, &clients)?;
        for repository in self.0.list_repositories()? {
            Editor::remove(&repository, client.id)?;
        }
        Ok(client)
    }

    /// Returns the uploads of `client` that the user should know about, each with its repository.
    pub fn list_notices<'c>(
        &self,
        client: &'c Client,
    ) -> Result<Vec<(&'c SharedRepository, EditorNotice)>, GatewayError> {
        let mut notices = Vec::new();
        for shared in client.repositories.iter().filter(|_| !client.is_read_only) {
            if let Some(repository) = shared.find_repository(self.0)? {
                let editor =
                    Editor::open(&repository, client.id, &client.name, Default::default())?;
                notices.extend(
                    editor
                        .list_notices()?
                        .into_iter()
                        .map(|notice| (shared, notice)),
                );
            }
        }
        Ok(notices)
    }

    /// Returns the client with these credentials.
    pub(crate) fn authenticate(
        &self,
        user: &str,
        password: &str,
    ) -> Result<Option<Client>, GatewayError> {
        let hash = blake3::hash(password.as_bytes());
        // `blake3::Hash` compares in constant time.
        Ok(self.list_clients()?.into_iter().find(|client| {
            client.name.eq_ignore_ascii_case(user)
                && (client.password_hash.parse())
                    .is_ok_and(|expected: blake3::Hash| expected == hash)
        }))
    }
}

impl SharedRepository {
    /// Returns `None` once the device has left it.
    pub(crate) fn find_repository(&self, device: &Device) -> gannet::Result<Option<Repository>> {
        self.id
            .parse()
            .map_or(Ok(None), |id| device.get_repository(&id))
    }

    /// Returns its URL below `root_url`, which is that of an [`crate::Endpoint`].
    pub fn format_url(&self, root_url: &str) -> String {
        format!("{root_url}{}/", crate::location::encode_path(&self.name))
    }
}

/// Gives each of `repositories` a distinct name that is one component of a path.
fn name_repositories(repositories: &[Repository]) -> Result<Vec<SharedRepository>, GatewayError> {
    let mut shared = Vec::<SharedRepository>::new();
    for repository in repositories {
        let id = repository.get_id().to_string();
        let mut name = repository.get_config()?.name.replace(['/', '\0'], "-");
        if matches!(&*name, "" | "." | "..") || shared.iter().any(|other| other.name == name) {
            name = format!("{name}-{id:.12}");
        }
        if shared.iter().all(|other| other.id != id) {
            shared.push(SharedRepository { id, name });
        }
    }
    Ok(shared)
}
