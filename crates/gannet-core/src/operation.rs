//! Operations, their bodies and their one canonical encoding.

use std::{fmt, str::FromStr, sync::LazyLock};

use bytes::Bytes;

use crate::{
    BlockId, DeviceKey, EpochId, Extension, GrantId, Locator, LogId, OperationId, RecipientId,
    RepositoryId,
    codec::{ByteCounter, DecodeError, Reader, Writer},
};

/// The first byte of every operation's canonical encoding.
pub const OPERATION_FORMAT_VERSION: u8 = 1;
/// The largest canonical encoding of one operation.
pub const MAX_OPERATION_BYTES: usize = 64 * 1024;
/// A body of this size fits in an operation with any result of
/// [`select_dependencies`](crate::RepositoryState::select_dependencies).
pub const MAX_BODY_BYTES: usize = 56 * 1024;
/// The most dependencies of one operation.
pub const MAX_DEPENDENCY_COUNT: usize = 512;
/// The most tips in one revocation's cutoff, and the most revocations that it replaces.
pub const MAX_CUTOFF_COUNT: usize = 256;

/// What a grant permits. The order is that of increasing permission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Role {
    /// Reads files, and links further readers.
    Reader = 0,
    /// Also changes files.
    Writer = 1,
    /// Also revokes lower-ranked grants that others issued.
    Admin = 2,
}

/// The payload of an operation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Body {
    /// Creates the repository.
    Genesis(Box<Genesis>),
    /// Admits a device.
    Grant(Box<Grant>),
    /// Ends a grant.
    Revoke(Revoke),
    /// Starts or shares a key epoch.
    Keys(Keys),
    /// Changes files.
    Changes(Changes),
    /// Anything else. Admission checks only the role that its kind states.
    Extension(Extension),
}

/// The first operation of a repository. It grants the admin role to both keys.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Genesis {
    /// Makes the repository id unique.
    pub nonce: [u8; 32],
    /// The device that signs this operation.
    pub creator: DeviceKey,
    /// An offline key that outranks the creator.
    pub recovery: Option<DeviceKey>,
    /// Opaque to admission.
    pub label: Bytes,
}

/// Gives a device a role.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grant {
    /// The grantee.
    pub key: DeviceKey,
    /// At most the issuer's role.
    pub role: Role,
    /// Epoch keys, each sealed to the grantee.
    pub seals: Vec<(EpochId, Bytes)>,
    /// Opaque to admission.
    pub label: Bytes,
    /// Present if `key` is not a device's, and may only pass its role on to one.
    pub invitation: Option<InvitationTerms>,
}

/// What an invitation offers. Each log under it holds one operation: a grant, called its redemption.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InvitationTerms {
    /// The Unix time from which servers refuse it and writers seal nothing to it. Admission ignores it.
    pub expiry_s: u64,
    /// Whether the invited device belongs to the same person as the inviting one.
    pub is_link: bool,
}

/// Ends a grant. Every cutoff tip is also a dependency of the operation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Revoke {
    /// The revoked grant.
    pub grant: GrantId,
    /// These operations and their same-log ancestors stay effective.
    pub cutoff: Vec<Locator>,
    /// Earlier revocations of the same grant whose cutoffs no longer apply.
    pub replaces: Vec<OperationId>,
}

/// Starts a key epoch, or shares an existing one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Keys {
    /// The commitment to the epoch's key.
    pub epoch: EpochId,
    /// Whether the author generated the key.
    pub starts_epoch: bool,
    /// The epoch's key, sealed to each recipient.
    pub seals: Vec<(RecipientId, Bytes)>,
}

/// Encrypted file changes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Changes {
    /// The epoch whose key decrypts `ciphertext`.
    pub epoch: EpochId,
    /// The root blocks of the content that the changes refer to.
    pub roots: Vec<BlockId>,
    /// Opaque to admission.
    pub ciphertext: Bytes,
}

/// Where an operation attaches to the history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// It is the repository's first operation, and opens the creator's first log.
    Genesis,
    /// It opens a log under this grant.
    NewLog(GrantId),
    /// It follows this operation in its log.
    After(Locator),
}

/// A view of one operation.
#[derive(Clone, Copy, Debug)]
pub struct Operation<'a> {
    /// The repository. The encoding of the genesis operation has zero instead.
    pub repository: RepositoryId,
    /// The previous operation or the grant.
    pub origin: Origin,
    /// Further predecessors, strictly ascending.
    pub dependencies: &'a [Locator],
    /// The payload.
    pub body: &'a Body,
}

impl Origin {
    /// Returns the sequence number of the operation that has this origin.
    pub fn get_sequence(&self) -> u64 {
        match self {
            Self::After(previous) => previous.sequence + 1,
            Self::Genesis | Self::NewLog(_) => 0,
        }
    }

    /// Returns the locator of the operation `id` that has this origin.
    pub fn locate(&self, id: OperationId) -> Locator {
        let log = match self {
            Self::After(previous) => previous.log,
            Self::Genesis | Self::NewLog(_) => LogId(id.0),
        };
        Locator {
            log,
            sequence: self.get_sequence(),
            id,
        }
    }
}

impl Operation<'_> {
    /// Appends the canonical encoding.
    pub fn encode(&self, writer: &mut impl Writer) {
        let (repository, log, previous) = match self.origin {
            Origin::Genesis => (RepositoryId::ZERO, LogId::ZERO, [0; 32]),
            Origin::NewLog(grant) => (self.repository, LogId::ZERO, grant.0),
            Origin::After(previous) => (self.repository, previous.log, previous.id.0),
        };
        writer.write_u8(OPERATION_FORMAT_VERSION);
        writer.write_raw(&repository.0);
        writer.write_raw(&log.0);
        writer.write_varint(self.origin.get_sequence());
        writer.write_raw(&previous);
        writer.write_list(self.dependencies, Writer::write_locator);
        self.body.encode(writer);
    }

    /// Returns the operation's id, and leaves its canonical encoding in `buffer`.
    pub fn compute_id(&self, buffer: &mut Vec<u8>) -> OperationId {
        static KEY: LazyLock<[u8; 32]> =
            LazyLock::new(|| blake3::derive_key("gannet 1 operation id", &[]));
        buffer.clear();
        self.encode(buffer);
        OperationId(*blake3::keyed_hash(&KEY, buffer).as_bytes())
    }
}

pub(crate) const CHANGES_TAG: u8 = 4;
/// Tags between [`CHANGES_TAG`] and this one abbreviate bodies in a stream of segments.
const EXTENSION_TAG: u8 = 16;
/// These replace tags 0 and 1 in bodies that have a field which release 0.1.0 lacked.
const BOUND_GENESIS_TAG: u8 = 17;
const BOUND_GRANT_TAG: u8 = 18;

impl Body {
    /// Returns the length of the canonical encoding.
    pub fn get_encoded_length(&self) -> usize {
        let mut counter = ByteCounter::default();
        self.encode(&mut counter);
        counter.0
    }

    /// Returns the root blocks that the body refers to.
    pub fn get_roots(&self) -> &[BlockId] {
        match self {
            Self::Changes(changes) => &changes.roots,
            _ => &[],
        }
    }

    /// Returns whether a full quota must not block it, because it ends access or frees space.
    pub fn may_exceed_quota(&self) -> bool {
        use crate::{COUNTERSIGNATURE, PURGE, RELEASE};
        matches!(
            self,
            Self::Revoke(_)
                | Self::Extension(Extension {
                    kind: RELEASE | PURGE | COUNTERSIGNATURE,
                    ..
                })
        ) || crate::CourierConsent::from_body(self).is_some_and(|consent| !consent.is_given)
    }

    /// Returns the body without its seals, which grow with the members times the epochs, and without released references.
    pub(crate) fn without_seals(mut self) -> Self {
        // Decoded bytes share the buffer of their whole segment.
        let detach = |bytes: &mut Bytes| *bytes = Bytes::copy_from_slice(bytes);
        match &mut self {
            Self::Grant(grant) => {
                grant.seals = Vec::new();
                detach(&mut grant.label);
            }
            Self::Keys(keys) => keys.seals = Vec::new(),
            Self::Genesis(genesis) => detach(&mut genesis.label),
            Self::Extension(extension) => {
                if crate::RELEASE_KINDS.contains(&extension.kind) {
                    extension
                        .data
                        .truncate(crate::release::RELEASE_HEADER_BYTES);
                }
                detach(&mut extension.data);
            }
            Self::Revoke(_) | Self::Changes(_) => {}
        }
        self
    }

    /// Returns whether the body takes [`BOUND_GENESIS_TAG`] or [`BOUND_GRANT_TAG`].
    fn has_bindings(&self) -> bool {
        match self {
            Self::Genesis(genesis) => {
                (genesis.recovery.iter().chain([&genesis.creator])).any(|key| key.binding.is_some())
            }
            Self::Grant(grant) => grant.key.binding.is_some() || grant.invitation.is_some(),
            _ => false,
        }
    }

    /// Appends the canonical encoding.
    pub fn encode<W: Writer>(&self, writer: &mut W) {
        let has_bindings = self.has_bindings();
        match self {
            Self::Genesis(genesis) => {
                writer.write_u8(if has_bindings { BOUND_GENESIS_TAG } else { 0 });
                writer.write_raw(&genesis.nonce);
                genesis.creator.encode(writer, has_bindings);
                writer.write_option(genesis.recovery.as_ref(), |writer, key| {
                    key.encode(writer, has_bindings)
                });
                writer.write_bytes(&genesis.label);
            }
            Self::Grant(grant) => {
                writer.write_u8(if has_bindings { BOUND_GRANT_TAG } else { 1 });
                grant.key.encode(writer, has_bindings);
                writer.write_u8(grant.role as u8);
                writer.write_list(&grant.seals, |writer, (epoch, seal)| {
                    write_seal(writer, &epoch.0, seal)
                });
                writer.write_bytes(&grant.label);
                if has_bindings {
                    writer.write_option(grant.invitation.as_ref(), |writer, terms| {
                        writer.write_varint(terms.expiry_s);
                        writer.write_u8(terms.is_link.into());
                    });
                }
            }
            Self::Revoke(revoke) => {
                writer.write_u8(2);
                writer.write_raw(&revoke.grant.0);
                writer.write_list(&revoke.cutoff, Writer::write_locator);
                writer.write_list(&revoke.replaces, |writer, id| writer.write_raw(&id.0));
            }
            Self::Keys(keys) => {
                writer.write_u8(3);
                writer.write_raw(&keys.epoch.0);
                writer.write_u8(keys.starts_epoch.into());
                writer.write_list(&keys.seals, |writer, (key, seal)| {
                    write_seal(writer, &key.0, seal)
                });
            }
            Self::Changes(changes) => {
                writer.write_u8(CHANGES_TAG);
                writer.write_raw(&changes.epoch.0);
                changes.encode_after_epoch(writer);
            }
            Self::Extension(extension) => {
                writer.write_u8(EXTENSION_TAG);
                extension.encode(writer);
            }
        }
    }

    /// Reads a canonical encoding.
    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let tag = reader.read_u8()?;
        Self::decode_after_tag(tag, reader)
    }

    pub(crate) fn decode_after_tag(tag: u8, reader: &mut Reader) -> Result<Self, DecodeError> {
        let has_bindings = matches!(tag, BOUND_GENESIS_TAG | BOUND_GRANT_TAG);
        let read_device_key = |reader: &mut Reader| DeviceKey::decode(reader, has_bindings);
        let body = match tag {
            0 | BOUND_GENESIS_TAG => Self::Genesis(Box::new(Genesis {
                nonce: reader.read_array()?,
                creator: read_device_key(reader)?,
                recovery: reader.read_option("recovery key flag", read_device_key)?,
                label: reader.read_bytes("label length", MAX_OPERATION_BYTES)?,
            })),
            1 | BOUND_GRANT_TAG => Self::Grant(Box::new(Grant {
                key: read_device_key(reader)?,
                role: Role::from_value(reader.read_varint()?)?,
                seals: read_seals(reader, EpochId)?,
                label: reader.read_bytes("label length", MAX_OPERATION_BYTES)?,
                invitation: match has_bindings {
                    true => reader.read_option("invitation flag", read_invitation_terms)?,
                    false => None,
                },
            })),
            2 => Self::Revoke(Revoke {
                grant: GrantId(reader.read_array()?),
                cutoff: reader.read_list("cutoff count", MAX_CUTOFF_COUNT, Reader::read_locator)?,
                replaces: reader.read_list(
                    "replaced revocation count",
                    MAX_CUTOFF_COUNT,
                    |reader| reader.read_array().map(OperationId),
                )?,
            }),
            3 => Self::Keys(Keys {
                epoch: EpochId(reader.read_array()?),
                starts_epoch: reader.read_bool("epoch start flag")?,
                seals: read_seals(reader, RecipientId)?,
            }),
            CHANGES_TAG => Self::Changes(Changes::decode_after_epoch(
                EpochId(reader.read_array()?),
                reader,
            )?),
            EXTENSION_TAG => Self::Extension(Extension::decode(reader)?),
            _ => {
                return Err(DecodeError::InvalidValue {
                    field: "body tag",
                    value: tag.into(),
                });
            }
        };
        match body.has_bindings() == has_bindings {
            true => Ok(body),
            false => Err(DecodeError::InvalidValue {
                field: "binding flag",
                value: 0,
            }),
        }
    }
}

impl Changes {
    pub(crate) fn encode_after_epoch(&self, writer: &mut impl Writer) {
        writer.write_list(&self.roots, |writer, root| writer.write_raw(&root.0));
        writer.write_bytes(&self.ciphertext);
    }

    pub(crate) fn decode_after_epoch(
        epoch: EpochId,
        reader: &mut Reader,
    ) -> Result<Self, DecodeError> {
        Ok(Self {
            epoch,
            roots: reader.read_list("root count", MAX_OPERATION_BYTES / 32, |reader| {
                reader.read_array().map(BlockId)
            })?,
            ciphertext: reader.read_bytes("ciphertext length", MAX_OPERATION_BYTES)?,
        })
    }
}

impl Role {
    const ALL: [Self; 3] = [Self::Reader, Self::Writer, Self::Admin];

    /// Returns the role whose encoding is `value`.
    pub fn from_value(value: u64) -> Result<Self, DecodeError> {
        let mut roles = Self::ALL.into_iter();
        let field = "role";
        (roles.find(|role| *role as u64 == value)).ok_or(DecodeError::InvalidValue { field, value })
    }
}

impl FromStr for Role {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        (Self::ALL.into_iter().find(|role| role.to_string() == text))
            .ok_or("expected reader, writer or admin")
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Reader => "reader",
            Self::Writer => "writer",
            Self::Admin => "admin",
        })
    }
}

fn read_invitation_terms(reader: &mut Reader) -> Result<InvitationTerms, DecodeError> {
    Ok(InvitationTerms {
        expiry_s: reader.read_sequence()?,
        is_link: reader.read_bool("link flag")?,
    })
}

fn write_seal(writer: &mut impl Writer, name: &[u8; 32], seal: &[u8]) {
    writer.write_raw(name);
    writer.write_bytes(seal);
}

fn read_seals<T>(
    reader: &mut Reader,
    wrap_name: fn([u8; 32]) -> T,
) -> Result<Vec<(T, Bytes)>, DecodeError> {
    reader.read_list("seal count", MAX_OPERATION_BYTES / 32, |reader| {
        Ok((
            wrap_name(reader.read_array()?),
            reader.read_bytes("seal length", MAX_OPERATION_BYTES)?,
        ))
    })
}
