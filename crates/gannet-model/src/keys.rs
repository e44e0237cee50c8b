//! Secret keys: a device's identity, and the content keys of epochs. They are zeroized when dropped.

use std::{fmt, str::FromStr, sync::Arc, sync::OnceLock};

use aws_lc_rs::{
    aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey},
    signature::{Ed25519KeyPair, KeyPair},
};
use bytes::Bytes;
use data_encoding::{HEXLOWER, HEXLOWER_PERMISSIVE};
use gannet_core::{
    DeviceKey, EpochId, PeerKey,
    codec::{DecodeError, Reader},
};
use hpke::{
    Deserializable, Kem, OpModeR, OpModeS, Serializable, aead::ChaCha20Poly1305, kdf::HkdfSha256,
    kem::X25519HkdfSha256,
};
use rand::CryptoRng;
pub use zeroize::Zeroizing;

use crate::{Error, Result};

/// The length of an AEAD nonce.
pub const NONCE_BYTES: usize = 12;

pub(crate) const SECRET_PREFIX: &str = "gannet-secret-1-";
const SEAL_INFO: &[u8] = b"gannet 1 epoch key seal";

type AgreementSecret = <X25519HkdfSha256 as Kem>::PrivateKey;

/// The secret from which a device's, or a recovery key's, two key pairs derive. Clones share it.
#[derive(Clone)]
pub struct DeviceSecret(Arc<SecretParts>);

struct SecretParts {
    seed: Zeroizing<[u8; 32]>,
    signing: Ed25519KeyPair,
    /// Derived on first use, because a sync that changes nothing never needs it.
    agreement: OnceLock<(AgreementSecret, DeviceKey)>,
}

/// The content key of one epoch. Clones share it.
#[derive(Clone)]
pub struct EpochKey(Arc<EpochParts>);

struct EpochParts {
    secret: Zeroizing<[u8; 32]>,
    id: EpochId,
    payload_cipher: LessSafeKey,
}

impl DeviceSecret {
    /// Derives the key pairs from `seed`, which must be uniformly random.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let seed = Zeroizing::new(seed);
        let signing = Ed25519KeyPair::from_seed_unchecked(&*derive_signing_seed(&seed))
            .expect("every 32-byte string is an Ed25519 seed");
        Self(Arc::new(SecretParts {
            seed,
            signing,
            agreement: OnceLock::new(),
        }))
    }

    /// Generates a secret from `rng`.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self::from_seed(generate_array(rng))
    }

    /// Returns the public key, with its binding.
    pub fn get_public_key(&self) -> DeviceKey {
        self.get_agreement_pair().1
    }

    /// Returns the signing half of the public key.
    pub fn get_peer_key(&self) -> PeerKey {
        let bytes = self.0.signing.public_key().as_ref();
        PeerKey(
            bytes
                .try_into()
                .expect("an Ed25519 public key has 32 bytes"),
        )
    }

    /// Returns the Ed25519 seed of [`DeviceSecret::get_peer_key`], for the transport's identity.
    pub fn get_signing_seed(&self) -> Zeroizing<[u8; 32]> {
        derive_signing_seed(&self.0.seed)
    }

    /// Returns the Ed25519 signature of `message`.
    pub fn sign(&self, message: &[u8]) -> [u8; 64] {
        let signature = self.0.signing.sign(message);
        let bytes = signature.as_ref().try_into();
        bytes.expect("an Ed25519 signature has 64 bytes")
    }

    /// Returns the secret as one line of text, which [`str::parse`] reads back.
    pub fn export_secret(&self) -> Zeroizing<String> {
        let checksum = compute_checksum(&self.0.seed);
        let bytes = Zeroizing::new([&self.0.seed[..], &checksum].concat());
        // The capacity leaves room for a line ending, since growing would leave a copy behind.
        let mut text = Zeroizing::new(String::with_capacity(128) + SECRET_PREFIX);
        HEXLOWER.encode_append(&bytes, &mut text);
        text
    }

    /// Returns [`DeviceSecret::export_secret`] with a line ending.
    pub fn export_line(&self) -> Zeroizing<String> {
        let mut text = self.export_secret();
        text.push('\n');
        text
    }

    /// Returns the key in `seal`, if it is sealed to this device and matches the commitment `epoch`.
    pub fn open_seal(&self, epoch: &EpochId, seal: &[u8]) -> Option<EpochKey> {
        let (encapsulated_key, ciphertext) = seal.split_at_checked(32)?;
        let secret = hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
            &OpModeR::Base,
            &self.get_agreement_pair().0,
            &Deserializable::from_bytes(encapsulated_key).ok()?,
            SEAL_INFO,
            ciphertext,
            &[],
        );
        let key = EpochKey::from_secret(Zeroizing::new(secret.ok()?)[..].try_into().ok()?);
        (key.get_id() == *epoch).then_some(key)
    }

    fn get_agreement_pair(&self) -> &(AgreementSecret, DeviceKey) {
        self.0.agreement.get_or_init(|| {
            let material = derive_secret("gannet 1 device agreement key", &self.0.seed);
            let (secret, public_key) = X25519HkdfSha256::derive_keypair(&*material);
            let mut key = DeviceKey {
                signing: self.get_peer_key(),
                agreement: public_key.to_bytes().into(),
                binding: None,
            };
            key.binding = Some(self.sign(&key.get_binding_message()));
            (secret, key)
        })
    }
}

impl FromStr for DeviceSecret {
    type Err = Error;

    /// Parses the output of [`DeviceSecret::export_secret`], ignoring a BOM and surrounding whitespace.
    fn from_str(text: &str) -> Result<Self> {
        let text = text.trim_start_matches('\u{feff}').trim();
        let digits = text.strip_prefix(SECRET_PREFIX).unwrap_or_default();
        let bytes = HEXLOWER_PERMISSIVE.decode(digits.as_bytes());
        match Zeroizing::new(bytes.unwrap_or_default()).split_first_chunk() {
            Some((seed, checksum)) if checksum == compute_checksum(seed) => {
                Ok(Self::from_seed(*seed))
            }
            _ => Err(Error::InvalidSecret),
        }
    }
}

impl fmt::Debug for DeviceSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "DeviceSecret({:.12})", self.get_peer_key())
    }
}

impl EpochKey {
    /// Generates the key of a new epoch from `rng`.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self::from_secret(generate_array(rng))
    }

    /// Derives the key of an epoch from `secret`, which must be uniformly random.
    pub fn from_secret(secret: [u8; 32]) -> Self {
        let secret = Zeroizing::new(secret);
        let payload_key = derive_secret("gannet 1 payload key", &secret);
        let payload_key =
            UnboundKey::new(&AES_256_GCM_SIV, &*payload_key).expect("an AES-256 key has 32 bytes");
        Self(Arc::new(EpochParts {
            id: EpochId(blake3::derive_key("gannet 1 epoch commitment", &*secret)),
            secret,
            payload_cipher: LessSafeKey::new(payload_key),
        }))
    }

    /// Returns the commitment that names the epoch.
    pub fn get_id(&self) -> EpochId {
        self.0.id
    }

    /// Returns a key for the one purpose that `context` names.
    pub fn derive_key(&self, context: &str) -> [u8; 32] {
        *derive_secret(context, &self.0.secret)
    }

    /// Seals this key to `recipient`.
    pub fn seal(&self, recipient: &DeviceKey, rng: &mut impl CryptoRng) -> Result<Bytes> {
        let (encapsulated_key, ciphertext) = Deserializable::from_bytes(&recipient.agreement)
            .and_then(|public_key| {
                hpke::single_shot_seal_with_rng::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
                    &OpModeS::Base,
                    &public_key,
                    SEAL_INFO,
                    &*self.0.secret,
                    &[],
                    rng,
                )
            })
            .map_err(|_| Error::InvalidAgreementKey {
                key: recipient.signing,
            })?;
        Ok([&encapsulated_key.to_bytes()[..], &ciphertext]
            .concat()
            .into())
    }

    /// Encrypts `plaintext`. A repeated `nonce` reveals only whether two plaintexts are equal.
    pub fn encrypt(&self, nonce: [u8; NONCE_BYTES], mut plaintext: Vec<u8>) -> Bytes {
        let nonce = Nonce::assume_unique_for_key(nonce);
        self.0
            .payload_cipher
            .seal_in_place_append_tag(nonce, Aad::empty(), &mut plaintext)
            .expect("sealing fails only above 64 GiB");
        plaintext.into()
    }

    /// Decrypts `ciphertext`, or returns `None` if it does not authenticate.
    pub fn decrypt(&self, nonce: [u8; NONCE_BYTES], ciphertext: &[u8]) -> Option<Bytes> {
        let nonce = Nonce::assume_unique_for_key(nonce);
        let mut buffer = ciphertext.to_vec();
        let cipher = &self.0.payload_cipher;
        let length = cipher
            .open_in_place(nonce, Aad::empty(), &mut buffer)
            .ok()?
            .len();
        buffer.truncate(length);
        Some(share_secret_bytes(buffer))
    }
}

impl fmt::Debug for EpochKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "EpochKey({:.12})", self.0.id)
    }
}

/// A symmetric key or a seed. Its clones share one allocation, so moving one leaves no copy behind.
#[derive(Clone, PartialEq, Eq)]
pub struct SecretKey(Arc<Zeroizing<[u8; 32]>>);

impl SecretKey {
    /// Reads a key without a copy on the stack, which the unused bytes of a later value could carry to the heap.
    pub fn read(reader: &mut Reader) -> std::result::Result<Self, DecodeError> {
        let mut key = Arc::new(Zeroizing::new([0; 32]));
        Arc::make_mut(&mut key).copy_from_slice(&reader.read_raw(32)?);
        Ok(Self(key))
    }
}

impl From<[u8; 32]> for SecretKey {
    fn from(bytes: [u8; 32]) -> Self {
        Self(Arc::new(bytes.into()))
    }
}

impl TryFrom<Vec<u8>> for SecretKey {
    type Error = std::array::TryFromSliceError;

    fn try_from(bytes: Vec<u8>) -> std::result::Result<Self, Self::Error> {
        <[u8; 32]>::try_from(&SecretBytes(bytes).0[..]).map(Self::from)
    }
}

impl std::ops::Deref for SecretKey {
    type Target = [u8; 32];

    fn deref(&self) -> &[u8; 32] {
        &self.0
    }
}

impl AsRef<[u8]> for SecretKey {
    fn as_ref(&self) -> &[u8] {
        &self[..]
    }
}

impl std::hash::Hash for SecretKey {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        hasher.write(&self[..]);
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SecretKey")
    }
}

/// Returns `bytes`, which may contain keys, as a buffer that is zeroized with its last slice.
pub fn share_secret_bytes(bytes: Vec<u8>) -> Bytes {
    Bytes::from_owner(SecretBytes(bytes))
}

/// Like `Zeroizing<Vec<u8>>`, which writes one byte at a time and is too slow for the pages of an index.
#[derive(Default)]
pub struct SecretBytes(pub Vec<u8>);

impl AsRef<[u8]> for SecretBytes {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for SecretBytes {
    fn drop(&mut self) {
        self.0.clear();
        self.0.resize(self.0.capacity(), 0);
        zeroize::optimization_barrier(&self.0[..]);
    }
}

/// Returns random bytes from `rng`.
pub fn generate_array<const N: usize>(rng: &mut impl CryptoRng) -> [u8; N] {
    let mut array = [0; N];
    rng.fill_bytes(&mut array);
    array
}

fn derive_secret(context: &str, secret: &[u8; 32]) -> Zeroizing<[u8; 32]> {
    Zeroizing::new(blake3::derive_key(context, secret))
}

fn derive_signing_seed(seed: &[u8; 32]) -> Zeroizing<[u8; 32]> {
    derive_secret("gannet 1 device signing key", seed)
}

fn compute_checksum(seed: &[u8; 32]) -> [u8; 4] {
    let hash = blake3::derive_key("gannet 1 secret checksum", seed);
    std::array::from_fn(|index| hash[index])
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn seal_opens_only_for_its_recipient_and_its_commitment() {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let [recipient, other] = [(); 2].map(|()| DeviceSecret::generate(rng));
        let key = EpochKey::generate(rng);
        let seal = key.seal(&recipient.get_public_key(), rng).unwrap();
        let opened = recipient.open_seal(&key.get_id(), &seal).unwrap();
        assert_eq!(opened.derive_key("test"), key.derive_key("test"));
        assert!(other.open_seal(&key.get_id(), &seal).is_none());
        assert!(recipient.open_seal(&EpochId::ZERO, &seal).is_none());
        assert!(recipient.open_seal(&key.get_id(), &seal[..20]).is_none());
    }

    #[test]
    fn public_key_parses_in_either_letter_case_with_whitespace() {
        let key = DeviceSecret::from_seed([1; 32]).get_public_key();
        let text = key.to_string().to_uppercase();
        assert_eq!(
            format!("\u{feff} {}\r\n{}\r\n", &text[..76], &text[76..]).parse(),
            Ok(key)
        );
    }

    #[test]
    fn public_key_with_any_changed_digit_or_a_foreign_half_is_rejected() {
        let [text, other] = [1, 2].map(|seed| {
            DeviceSecret::from_seed([seed; 32])
                .get_public_key()
                .to_string()
        });
        let mut variants = vec![text[..128].to_owned(), [&text[..64], &other[64..]].concat()];
        for index in 0..text.len() {
            variants.extend(
                (0..16).map(|digit| format!("{}{digit:x}{}", &text[..index], &text[index + 1..])),
            );
        }
        for variant in variants {
            assert_eq!(
                variant.parse::<DeviceKey>().is_ok(),
                variant == text,
                "{variant}"
            );
        }
    }

    #[test]
    fn sealing_to_a_small_order_key_is_rejected() {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let mut recipient = DeviceSecret::generate(rng).get_public_key();
        recipient.agreement = [0; 32];
        let result = EpochKey::generate(rng).seal(&recipient, rng);
        assert!(matches!(result, Err(Error::InvalidAgreementKey { .. })));
    }

    #[test]
    fn exported_secret_parses_and_a_changed_digit_is_rejected() {
        let secret = DeviceSecret::from_seed([0x11; 32]);
        let text = secret.export_secret();
        let parsed: DeviceSecret = format!("\u{feff}\r\n{}\r\n", *text).parse().unwrap();
        assert_eq!(parsed.get_public_key(), secret.get_public_key());
        assert!(
            text.replacen("111", "112", 1)
                .parse::<DeviceSecret>()
                .is_err()
        );
        assert!("".parse::<DeviceSecret>().is_err());
    }
}
