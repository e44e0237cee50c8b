//! Decides whether a new version would give the members a secret of Gannet.

use std::{
    fs::File,
    io::{self, Read, Seek},
};

use gannet_core::MemberState;
use gannet_local::{LocalRepository, get_unix_time_s};
use gannet_model::secret_text::{EmbeddedSecret, is_utf16, list_embedded_secrets};

use crate::{Result, text::is_text_file};

/// The searched prefix of a large text file. It exceeds the invitations of 50,000 devices.
const MAX_SEARCHED_BYTES: u64 = 16 << 20;

/// Returns the part of `file`, which has `size` bytes, that is searched. It is empty unless the file is text.
pub(super) fn read_searched_text(mut file: &File, size: u64) -> io::Result<Vec<u8>> {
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

/// Returns whether `content` has a secret key, or a link that the device of `repository` does not know to have ended.
pub(super) fn has_live_secret(repository: &LocalRepository, content: &[u8]) -> Result<bool> {
    let secrets = list_embedded_secrets(content);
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
