//! Message authentication codes that bind an object's content to its key.

use bytes::Bytes;

use crate::PackError;

const CODE_BYTES: usize = blake3::OUT_LEN;

/// The secret that authenticates trailers and the catalog.
pub struct AuthenticationKey(pub [u8; 32]);

impl AuthenticationKey {
    /// Returns a public value that distinguishes this secret from others.
    pub fn compute_fingerprint(&self) -> [u8; 32] {
        blake3::derive_key("gannet 2027 catalog fingerprint", &self.0)
    }

    /// Appends the code of `content` for the object `key`.
    pub fn append_code(&self, key: &str, mut content: Vec<u8>) -> Bytes {
        let code = self.compute_code(key, &content);
        content.extend_from_slice(code.as_bytes());
        content.into()
    }

    /// Checks and removes the code that [`Self::append_code`] appended.
    pub fn verify_code(&self, key: &str, mut content: Bytes) -> Result<Bytes, PackError> {
        let code = content.split_off(content.len().saturating_sub(CODE_BYTES));
        if self.compute_code(key, &content) != code[..] {
            let reason = "its authentication code differs";
            return Err(PackError::describe_damage(key, reason));
        }
        Ok(content)
    }

    fn compute_code(&self, key: &str, content: &[u8]) -> blake3::Hash {
        (blake3::Hasher::new_keyed(&self.0))
            .update(key.as_bytes())
            .update(&[0])
            .update(content)
            .finalize()
    }
}
