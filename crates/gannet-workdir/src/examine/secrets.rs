//! Decides whether a new version would give the members a secret of Gannet.

use std::{
    fs::File,
    io::{self, Cursor, Read, Seek},
};

use gannet_core::MemberState;
use gannet_local::{LocalRepository, get_unix_time_s};
use gannet_model::secret_text::{EmbeddedSecret, is_utf16, list_embedded_secrets};
use gannet_workdir_rules::visit_archive_members;

use crate::{Result, text::is_text_file};

/// The searched prefix of a large text file, and of the members of an archive. It exceeds the invitations of 50,000 devices.
const MAX_SEARCHED_BYTES: u64 = 16 << 20;

/// Returns the secrets in `content`, and in its members if it is an archive.
pub(super) fn list_content_secrets(content: &[u8]) -> io::Result<Vec<EmbeddedSecret>> {
    list_secrets(content, Cursor::new(content))
}

/// Returns the secrets in the searched part of `file`, which has `size` bytes.
pub(super) fn list_file_secrets(file: &File, size: u64) -> io::Result<Vec<EmbeddedSecret>> {
    list_secrets(&read_searched_text(file, size)?, file)
}

fn list_secrets(text: &[u8], source: impl Read + Seek) -> io::Result<Vec<EmbeddedSecret>> {
    let mut secrets = list_embedded_secrets(text);
    visit_archive_members(source, MAX_SEARCHED_BYTES, &mut |member| {
        secrets.extend(list_embedded_secrets(member));
    })?;
    Ok(secrets)
}

/// Returns the part of `file`, which has `size` bytes, that is searched. It is empty unless the file is text.
fn read_searched_text(mut file: &File, size: u64) -> io::Result<Vec<u8>> {
    let (is_text, mut bytes) = (is_text_file(file)?, Vec::new());
    file.rewind()?;
    file.take(2).read_to_end(&mut bytes)?;
    if is_text || is_utf16(&bytes) {
        let length = size.min(MAX_SEARCHED_BYTES).saturating_sub(2);
        file.take(length).read_to_end(&mut bytes)?;
        return Ok(bytes);
    }
    Ok(Vec::new())
}

/// Returns whether `secrets` has a secret key, or a link that the device of `repository` does not know to have ended.
pub(super) fn has_live_secret(
    repository: &LocalRepository,
    secrets: &[EmbeddedSecret],
) -> Result<bool> {
    if secrets.is_empty() {
        return Ok(false);
    }
    let (history, mut states) = (repository.get_history()?, Vec::new());
    for id in repository.get_device().get_registry().load()?.keys() {
        // A repository that cannot be read does not show that a link has ended.
        states.extend(history.get_state_or_empty(id).ok());
    }
    let now_s = get_unix_time_s().max(0) as u64;
    Ok(secrets.iter().any(|secret| {
        let EmbeddedSecret::Link {
            secret,
            has_valid_checksum,
        } = secret
        else {
            return true;
        };
        let mut has_ended = false;
        for state in &states {
            match (state.get_membership()).get_member_state_at(&secret.get_peer_key(), now_s) {
                MemberState::Member { .. } => return true,
                MemberState::Revoked => has_ended = true,
                MemberState::Unknown => {}
            }
        }
        *has_valid_checksum && !has_ended
    }))
}
