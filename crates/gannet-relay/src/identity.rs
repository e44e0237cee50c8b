//! The identity file: the secrets that must survive the loss of a relay's data.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    path::Path,
};

use data_encoding::{HEXLOWER, HEXLOWER_PERMISSIVE};
use gannet_core::{PeerKey, RepositoryId, Ticket};
use gannet_transport::{Identity, url::Token};
use serde::Deserialize;
use zeroize::Zeroizing;

use crate::RelayError;

const FORMAT_VERSION: u32 = 1;
const MAX_FILE_BYTES: u64 = 4096;

/// The leading bytes of a ticket, which are the same for every holder.
pub(crate) const TICKET_PREFIX_BYTES: usize = 16;

/// A relay's transport key, token and ticket key. None of them gives any role in a repository.
pub struct RelayIdentity {
    transport: Identity,
    token: Token,
    ticket_key: Zeroizing<[u8; 32]>,
}

#[derive(Deserialize)]
struct IdentityFile {
    format_version: u32,
    #[serde(default)]
    transport_seed: Zeroizing<String>,
    #[serde(default)]
    token: Zeroizing<String>,
    #[serde(default)]
    ticket_key: Zeroizing<String>,
}

impl RelayIdentity {
    /// Reads the file at `path`, after creating it with mode 0600 if it is absent.
    pub fn load_or_create(path: &Path) -> Result<Self, RelayError> {
        let bytes = match read_file(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                create_file(path).and_then(|()| read_file(path))
            }
            result => result,
        };
        let bytes = bytes.map_err(|cause| RelayError::IdentityFile {
            path: path.to_owned(),
            cause,
        })?;
        Self::parse(&bytes).map_err(|reason| RelayError::InvalidIdentity {
            path: path.to_owned(),
            reason,
        })
    }

    /// Returns the key pair that authenticates the relay's sockets.
    pub fn get_transport(&self) -> &Identity {
        &self.transport
    }

    /// Returns the secret that permits creating and mirroring repositories.
    pub fn get_token(&self) -> &Token {
        &self.token
    }

    /// Returns the ticket that lets a member re-create `repository` on this relay.
    pub fn compute_ticket(&self, repository: &RepositoryId) -> Ticket {
        blake3::keyed_hash(&self.ticket_key, &repository.0).into()
    }

    /// Returns a ticket that also shows that this relay has served `repository` to `key`.
    pub fn compute_bound_ticket(&self, repository: &RepositoryId, key: &PeerKey) -> Ticket {
        let mut ticket = self.compute_ticket(repository);
        let hash = blake3::keyed_hash(&self.ticket_key, [repository.0, key.0].as_flattened());
        ticket[TICKET_PREFIX_BYTES..].copy_from_slice(&hash.as_bytes()[TICKET_PREFIX_BYTES..]);
        ticket
    }

    /// Returns the secret that authenticates sealed packs and their catalog. A new token does not change it.
    pub fn derive_pack_key(&self) -> [u8; 32] {
        blake3::derive_key("gannet 2027 sealed packs", &*self.ticket_key)
    }

    /// Reasons never quote the input, which is secret.
    fn parse(bytes: &[u8]) -> Result<Self, String> {
        let text = String::from_utf8_lossy(bytes);
        let file: IdentityFile = toml::from_str(text.trim_start_matches('\u{feff}'))
            .map_err(|_| "expected a TOML table of strings and a format_version")?;
        if file.format_version != FORMAT_VERSION {
            let actual = file.format_version;
            return Err(format!(
                "format_version is {actual}, expected {FORMAT_VERSION}"
            ));
        }
        Ok(Self {
            transport: Identity::from_seed(&*parse_key("transport_seed", &file.transport_seed)?),
            token: file.token.parse().map_err(|error| format!("{error}"))?,
            ticket_key: parse_key("ticket_key", &file.ticket_key)?,
        })
    }
}

fn parse_key(field: &str, text: &str) -> Result<Zeroizing<[u8; 32]>, String> {
    let bytes = Zeroizing::new(
        HEXLOWER_PERMISSIVE
            .decode(text.as_bytes())
            .unwrap_or_default(),
    );
    (bytes[..].try_into().map(Zeroizing::new))
        .map_err(|_| format!("{field} is not 64 hexadecimal digits"))
}

fn read_file(path: &Path) -> io::Result<Zeroizing<Vec<u8>>> {
    let mut bytes = Zeroizing::new(Vec::with_capacity(MAX_FILE_BYTES as usize));
    File::open(path)?
        .take(MAX_FILE_BYTES)
        .read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Creates the file atomically and durably. If another process creates it first, that file is kept.
fn create_file(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().ok_or(io::ErrorKind::InvalidInput)?;
    fs::create_dir_all(directory)?;
    let mut file = tempfile::Builder::new().make_in(directory, |path| {
        gannet_platform::create_new_file(path, 0o600)
    })?;
    write!(
        file,
        "# The identity of a Gannet relay. Keep it secret, and back it up.\n\
         format_version = {FORMAT_VERSION}\n\
         transport_seed = \"{}\"\n\
         token = \"{}\"\n\
         ticket_key = \"{}\"\n",
        *generate_hex::<32>()?,
        *generate_hex::<16>()?,
        *generate_hex::<32>()?,
    )?;
    file.as_file().sync_all()?;
    match file.persist_noclobber(&path) {
        Err(failure) if failure.error.kind() != io::ErrorKind::AlreadyExists => Err(failure.error),
        _ => gannet_platform::sync_directory(directory),
    }
}

fn generate_hex<const N: usize>() -> io::Result<Zeroizing<String>> {
    let mut bytes = Zeroizing::new([0; N]);
    getrandom::fill(&mut *bytes).map_err(io::Error::other)?;
    Ok(HEXLOWER.encode(&*bytes).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn created_file_is_private_and_loads_the_same_after_an_editor_adds_crlf_and_a_bom() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("new/relay.identity");
        let created = RelayIdentity::load_or_create(&path).unwrap();
        #[cfg(unix)]
        {
            use std::os::unix::fs::PermissionsExt;
            let mode = fs::metadata(&path).unwrap().permissions().mode();
            assert_eq!(mode & 0o777, 0o600);
        }
        let text = fs::read_to_string(&path).unwrap();
        fs::write(&path, format!("\u{feff}{}", text.replace('\n', "\r\n\r\n"))).unwrap();
        let loaded = RelayIdentity::load_or_create(&path).unwrap();
        assert_eq!(loaded.token, created.token);
        assert_eq!(loaded.ticket_key, created.ticket_key);
        assert_eq!(
            loaded.transport.get_peer_key(),
            created.transport.get_peer_key()
        );
    }

    #[test]
    fn invalid_file_is_reported_without_its_secrets_and_is_not_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("relay.identity");
        for (text, expected) in [
            ("token = \"secret", "expected a TOML table"),
            ("format_version = 2", "format_version is 2"),
            (
                "format_version = 1\ntransport_seed = \"secret\"",
                "transport_seed is not",
            ),
        ] {
            fs::write(&path, text).unwrap();
            let error = RelayIdentity::load_or_create(&path).err().unwrap();
            let message = error.to_string();
            assert!(message.contains(expected), "{message}");
            assert!(!message.contains("secret"), "{message}");
            assert_eq!(fs::read_to_string(&path).unwrap(), text);
        }
    }
}
