//! The messages of the site lane. A device sends them to each neighbor that it has dialled, about the
//! repositories that it syncs with that neighbor.

use std::time::Duration;

use bytes::Bytes;
use gannet_core::{
    PeerKey, RepositoryPrefix,
    codec::{DecodeError, Reader, Writer},
};

use crate::blocks::UploadState;

/// The most repositories in one message. A site does not share the transfers of further ones.
pub const MAX_REPOSITORY_COUNT: usize = 8192;
/// The most remotes in one [`Message::Repositories`].
pub const MAX_REMOTE_COUNT: usize = 32;

/// Set in [`Message::Activity`] while the sender exchanges the repository's operations with a relay.
pub const MOVES_OPERATIONS: u64 = 1;
/// Set in [`Message::Activity`] while the sender downloads the repository's content from a relay.
pub const MOVES_CONTENT: u64 = 2;

/// How a device uses the uplink now.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Activity {
    /// The state of its uploads to relays. Release 0.4.0 states only whether a stream is unanswered.
    pub upload: UploadState,
    /// The repositories that it moves, each with its flags.
    pub repositories: Vec<(RepositoryPrefix, u64)>,
}

/// A relay's answer to the sender's probe. The receiver can connect with it, and needs no probe of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProbeAnswer {
    /// The relay.
    pub relay: PeerKey,
    /// The probe's round-trip time, in whole microseconds.
    pub round_trip: Duration,
    /// The relay's token for the uplink's public address.
    pub token: [u8; 8],
}

/// A message of the site lane. Release 0.2.0 sent kinds 0 to 2, in the other direction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message {
    /// The repositories that the sender can lead.
    Repositories {
        /// The sender's position in the order in which the site's devices reached a relay. Release 0.4.0 states 0 without one.
        join_number: u64,
        /// The keys of the relays that the sender is connected to.
        remotes: Vec<PeerKey>,
        /// Each repository, with bit `i` set if the sender syncs it with `remotes[i]`.
        repositories: Vec<(RepositoryPrefix, u64)>,
    },
    /// It is repeated as a heartbeat while the sender has any unfinished work with a relay.
    Activity(Activity),
    /// The sender's relay has just answered, so the uplink works. Release 0.4.0 sends no answers, and ignores them.
    UplinkUp(Vec<ProbeAnswer>),
    /// This relay has answered neither the sender's connection nor its probes.
    UplinkDown(PeerKey),
    /// A kind that this build lacks. Site messages are only hints, so every such kind is skipped.
    Unknown(u8),
}

impl Message {
    /// Returns the message's encoding.
    pub fn encode(&self) -> Bytes {
        let mut output = Vec::new();
        let write_repository = |output: &mut Vec<u8>, (prefix, bits): &(RepositoryPrefix, u64)| {
            output.write_raw(prefix);
            output.write_varint(*bits);
        };
        match self {
            Self::UplinkUp(answers) => {
                output.write_u8(2);
                output.write_list(answers, |output, answer| {
                    output.write_raw(&answer.relay.0);
                    output.write_varint(answer.round_trip.as_micros() as u64);
                    output.write_raw(&answer.token);
                });
            }
            Self::Repositories {
                join_number,
                remotes,
                repositories,
            } => {
                output.write_u8(3);
                output.write_varint(*join_number);
                output.write_list(remotes, |output, key| output.write_raw(&key.0));
                output.write_list(repositories, write_repository);
            }
            Self::Activity(activity) => {
                output.write_u8(4);
                output.write_u8(activity.upload.has_unanswered_work.into());
                output.write_list(&activity.repositories, write_repository);
                output.write_u8(activity.upload.is_sending_work.into());
            }
            Self::UplinkDown(relay) => {
                output.write_u8(5);
                output.write_raw(&relay.0);
            }
            Self::Unknown(kind) => output.write_u8(*kind),
        }
        output.into()
    }

    /// Parses one message, and ignores what follows its fields.
    pub fn decode(input: Bytes) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(input);
        let read_repositories = |reader: &mut Reader| {
            reader.read_list("repository count", MAX_REPOSITORY_COUNT, |reader| {
                Ok((reader.read_array()?, reader.read_varint()?))
            })
        };
        Ok(match reader.read_u8()? {
            2 if reader.is_empty() => Self::UplinkUp(Vec::new()),
            2 => Self::UplinkUp(
                reader.read_list("answer count", MAX_REMOTE_COUNT, |reader| {
                    Ok(ProbeAnswer {
                        relay: PeerKey(reader.read_array()?),
                        round_trip: Duration::from_micros(reader.read_varint()?),
                        token: reader.read_array()?,
                    })
                })?,
            ),
            3 => Self::Repositories {
                join_number: reader.read_varint()?,
                remotes: reader.read_list("remote count", MAX_REMOTE_COUNT, |reader| {
                    reader.read_array().map(PeerKey)
                })?,
                repositories: read_repositories(reader)?,
            },
            4 => {
                let (has_unanswered_work, repositories) =
                    (reader.read_u8()? != 0, read_repositories(reader)?);
                let upload = UploadState {
                    has_unanswered_work,
                    is_sending_work: !reader.is_empty() && reader.read_u8()? != 0,
                };
                Self::Activity(Activity {
                    upload,
                    repositories,
                })
            }
            5 => Self::UplinkDown(PeerKey(reader.read_array()?)),
            kind => Self::Unknown(kind),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_have_their_documented_encodings() {
        let repositories = Message::Repositories {
            join_number: 5,
            remotes: vec![PeerKey([8; 32])],
            repositories: vec![([7; 8], 1)],
        };
        let activity = Message::Activity(Activity {
            upload: UploadState {
                has_unanswered_work: true,
                is_sending_work: true,
            },
            repositories: vec![([7; 8], MOVES_OPERATIONS | MOVES_CONTENT)],
        });
        let uplink_up = Message::UplinkUp(vec![ProbeAnswer {
            relay: PeerKey([8; 32]),
            round_trip: Duration::from_micros(100),
            token: [6; 8],
        }]);
        for (message, expected) in [
            (uplink_up, [&[2, 1][..], &[8; 32], &[100], &[6; 8]].concat()),
            (
                repositories,
                [&[3, 5, 1][..], &[8; 32], &[1], &[7; 8], &[1]].concat(),
            ),
            (
                Message::UplinkDown(PeerKey([8; 32])),
                [&[5][..], &[8; 32]].concat(),
            ),
            (activity, [&[4, 1, 1][..], &[7; 8], &[3, 1]].concat()),
        ] {
            assert_eq!(message.encode(), expected);
            assert_eq!(Message::decode(expected.into()), Ok(message));
        }
        assert_eq!(
            Message::decode(vec![2].into()),
            Ok(Message::UplinkUp(Vec::new()))
        );
        assert_eq!(
            Message::decode(vec![4, 0, 0].into()),
            Ok(Message::Activity(Activity::default()))
        );
        assert_eq!(Message::decode(vec![9, 1].into()), Ok(Message::Unknown(9)));
    }
}
