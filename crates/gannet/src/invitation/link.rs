//! The text of an invitation, and the encrypted list of its further repositories.

use std::{fmt, str::FromStr};

use bytes::Bytes;
use data_encoding::BASE32_NOPAD;
use gannet_core::{
    Body, Extension, RepositoryId, RepositoryState,
    codec::{DecodeError, Reader, Writer},
};
use gannet_model::{
    kinds::INVITATION_TARGETS,
    secret_text::{LINK_PREFIX, compute_link_checksum},
};
use gannet_transport::url::RemoteUrl;

use super::InvitationError;
use crate::{DeviceSecret, EpochKey, RepositoryConfig, Result, keys::Zeroizing};

const FORMAT_VERSION: u8 = 1;
/// The most remotes of one repository that an invitation names.
const MAX_URL_COUNT: usize = 3;
const MAX_URL_BYTES: usize = 1024;
/// The most repositories in one operation. With [`MAX_URL_COUNT`] distinct URLs each, they still fit.
const MAX_TARGETS_PER_OPERATION: usize = 16;

/// The secret that lets one device join some repositories. Its text is a link.
#[derive(Clone, PartialEq, Eq)]
pub struct Invitation {
    pub(crate) seed: Zeroizing<[u8; 32]>,
    /// The repository whose history lists the others.
    pub(crate) first: Target,
}

/// A repository, and where to get it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Target {
    pub repository: RepositoryId,
    /// They have no token.
    pub urls: Vec<RemoteUrl>,
}

impl Invitation {
    /// Returns the key that the invitation's grants name.
    pub fn get_secret(&self) -> DeviceSecret {
        DeviceSecret::from_seed(*self.seed)
    }

    /// Returns the bodies, for the first repository, that tell only the invitation's holder of `targets`.
    pub(crate) fn encrypt_targets(&self, targets: &[Target]) -> Vec<Body> {
        let encrypt = |targets: &[Target]| {
            let mut plaintext = Vec::new();
            plaintext.write_list(targets, |output, target| target.encode(output));
            let data = self
                .derive_list_key()
                .encrypt_field(plaintext, &mut gannet_core::create_rng());
            Body::Extension(Extension {
                kind: INVITATION_TARGETS,
                data,
            })
        };
        targets
            .chunks(MAX_TARGETS_PER_OPERATION)
            .map(encrypt)
            .collect()
    }

    /// Returns the further repositories that `state`, that of the first one, lists for this invitation.
    pub(crate) fn decrypt_targets(&self, state: &RepositoryState) -> Vec<Target> {
        let key = self.derive_list_key();
        let plaintexts =
            state
                .get_membership_records()
                .iter()
                .filter_map(|record| match &record.body {
                    Body::Extension(body)
                        if body.kind == INVITATION_TARGETS && state.is_effective(record.point) =>
                    {
                        key.decrypt_field(&body.data)
                    }
                    _ => None,
                });
        plaintexts
            .flat_map(|plaintext| decode_targets(plaintext).unwrap_or_default())
            .collect()
    }

    fn derive_list_key(&self) -> EpochKey {
        EpochKey::from_secret(blake3::derive_key(
            "gannet 2 invitation targets",
            &*self.seed,
        ))
    }

    pub(crate) fn decode(input: &[u8]) -> Result<Self, InvitationError> {
        let Some((&FORMAT_VERSION, input)) = input.split_first() else {
            return Err(InvitationError::NeedsNewerRelease);
        };
        let (seed, target) = input
            .split_first_chunk()
            .ok_or(InvitationError::Malformed)?;
        // A later release may append optional fields.
        let first = Target::decode(&mut Reader::new(target.to_vec()))
            .map_err(|_| InvitationError::Malformed)?;
        Ok(Self {
            seed: Zeroizing::new(*seed),
            first,
        })
    }
}

impl Target {
    /// Returns `repository` at its first remotes.
    pub fn new(repository: RepositoryId, config: &RepositoryConfig) -> Result<Self> {
        let urls = config.remotes.iter().map(|remote| RemoteUrl {
            token: None,
            ..remote.url.clone()
        });
        let urls = Vec::from_iter(
            urls.filter(|url| url.to_string().len() <= MAX_URL_BYTES)
                .take(MAX_URL_COUNT),
        );
        match urls.is_empty() {
            true => Err(InvitationError::NoRemote {
                name: config.name.clone(),
            }
            .into()),
            false => Ok(Self { repository, urls }),
        }
    }

    fn encode(&self, output: &mut Vec<u8>) {
        output.write_raw(&self.repository.0);
        output.write_list(&self.urls, |output, url| {
            output.write_bytes(url.to_string().as_bytes())
        });
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let read_url = |reader: &mut Reader| {
            let text = reader.read_bytes("URL length", MAX_URL_BYTES)?;
            Ok(String::from_utf8_lossy(&text).parse::<RemoteUrl>().ok())
        };
        Ok(Self {
            repository: RepositoryId(reader.read_array()?),
            urls: reader
                .read_list("URL count", MAX_URL_COUNT, read_url)?
                .into_iter()
                .flatten()
                .collect(),
        })
    }
}

impl fmt::Display for Invitation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = Zeroizing::new(Vec::with_capacity(128 + MAX_URL_COUNT * MAX_URL_BYTES));
        bytes.push(FORMAT_VERSION);
        bytes.extend(*self.seed);
        self.first.encode(&mut bytes);
        let checksum = compute_link_checksum(&bytes);
        bytes.extend(checksum);
        let mut digits = Zeroizing::new(BASE32_NOPAD.encode(&bytes));
        digits.make_ascii_lowercase();
        write!(formatter, "{LINK_PREFIX}{}", *digits)
    }
}

impl fmt::Debug for Invitation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "Invitation({:.12})",
            self.get_secret().get_peer_key()
        )
    }
}

impl FromStr for Invitation {
    type Err = InvitationError;

    /// Parses a link in either letter case, without the line breaks and punctuation that a message adds.
    fn from_str(text: &str) -> Result<Self, InvitationError> {
        let text = text.trim_matches(|character: char| !character.is_ascii_alphanumeric());
        let mut text = Zeroizing::new(String::from_iter(text.split_whitespace()));
        text.make_ascii_uppercase();
        let digits = text
            .strip_prefix(&LINK_PREFIX.to_ascii_uppercase())
            .unwrap_or_default();
        let bytes = Zeroizing::new(BASE32_NOPAD.decode(digits.as_bytes()).unwrap_or_default());
        match bytes.split_last_chunk() {
            Some((input, checksum)) if *checksum == compute_link_checksum(input) => {
                Self::decode(input)
            }
            _ => Err(InvitationError::Malformed),
        }
    }
}

pub(crate) fn decode_targets(plaintext: Bytes) -> Result<Vec<Target>, DecodeError> {
    Reader::new(plaintext).read_list(
        "repository count",
        MAX_TARGETS_PER_OPERATION,
        Target::decode,
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn link_survives_a_message_but_no_truncation_or_changed_character() {
        let url = format!(
            "gannet://relay.example:7000?pin={}",
            "58".to_owned() + &"66".repeat(31)
        );
        let invitation = Invitation {
            seed: Zeroizing::new([1; 32]),
            first: Target {
                repository: RepositoryId([2; 32]),
                urls: vec![url.parse().unwrap()],
            },
        };
        let text = invitation.to_string();
        assert_eq!(&text[text.len() - 12..], "dn3pwwfp4s2i");
        let wrapped = format!(
            "\u{feff}<{}\r\n{}>.\r\n",
            &text[..70],
            text[70..].to_uppercase()
        );
        assert_eq!(wrapped.parse::<Invitation>().unwrap(), invitation);
        for index in 0..text.len() {
            let other = if &text[index..=index] == "a" {
                "b"
            } else {
                "a"
            };
            for variant in [
                &text[..index],
                &[&text[..index], other, &text[index + 1..]].concat(),
            ] {
                assert!(
                    matches!(
                        variant.parse::<Invitation>(),
                        Err(InvitationError::Malformed)
                    ),
                    "{variant}"
                );
            }
        }
    }
}
