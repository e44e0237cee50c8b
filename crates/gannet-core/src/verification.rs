//! Signature verification. A [`VerifiedSegment`] can be made nowhere else.

use std::{collections::HashMap, ops::Deref};

use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::{VerificationKeyBytes, batch};

use crate::{
    AdmissionError, Body, GrantId, HashedSegment, LogId, Origin, PeerKey, RepositoryState,
    membership::list_issued_grants,
};

/// A segment whose signature is valid under ZIP 215 for the key [`VerifiedSegment::get_author`].
/// Admission then checks that this key is the one that the log's grant names.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedSegment {
    hashed: HashedSegment,
    author: PeerKey,
}

impl VerifiedSegment {
    /// Returns the key that signed the segment.
    pub fn get_author(&self) -> PeerKey {
        self.author
    }

    /// Discards the proof of verification.
    pub fn into_hashed(self) -> HashedSegment {
        self.hashed
    }
}

impl Deref for VerifiedSegment {
    type Target = HashedSegment;

    fn deref(&self) -> &HashedSegment {
        &self.hashed
    }
}

impl HashedSegment {
    /// Checks that `author` signed the segment.
    pub fn verify(self, author: PeerKey) -> Result<VerifiedSegment, AdmissionError> {
        match create_batch_item(&self, author).verify_single() {
            Ok(()) => Ok(VerifiedSegment {
                hashed: self,
                author,
            }),
            Err(_) => Err(AdmissionError::InvalidSignature {
                operation: self.get_last_locator().id,
                author,
            }),
        }
    }
}

/// The valid prefix of a list of segments, and the error of the segment that follows it.
pub type VerifiedPrefix = (Vec<VerifiedSegment>, Option<AdmissionError>);

/// The segments of one stream whose authors are known, and the error of the segment that follows them.
#[derive(Debug)]
pub struct AttributedSegments {
    segments: Vec<(HashedSegment, PeerKey)>,
    author_error: Option<AdmissionError>,
}

/// Verifies segments against their authors in one batch, which is up to five times as fast as singly.
pub fn verify_batch(segments: Vec<(HashedSegment, PeerKey)>) -> VerifiedPrefix {
    let is_batch_valid = segments.len() > 1 && is_batch_valid(&segments);
    collect_valid_prefix(segments, is_batch_valid)
}

/// Verifies all `streams` in one batch. An invalid segment ends only its own stream.
pub fn verify_streams(streams: Vec<AttributedSegments>) -> Vec<VerifiedPrefix> {
    let is_batch_valid =
        streams.len() > 1 && is_batch_valid(streams.iter().flat_map(|stream| &stream.segments));
    let verify_stream = |stream: AttributedSegments| {
        let (verified, signature_error) = match is_batch_valid {
            true => collect_valid_prefix(stream.segments, true),
            false => verify_batch(stream.segments),
        };
        (verified, signature_error.or(stream.author_error))
    };
    streams.into_iter().map(verify_stream).collect()
}

fn is_batch_valid<'a>(segments: impl IntoIterator<Item = &'a (HashedSegment, PeerKey)>) -> bool {
    let mut verifier = batch::Verifier::new();
    for (segment, author) in segments {
        verifier.queue(create_batch_item(segment, *author));
    }
    verifier.verify(crate::create_rng()).is_ok()
}

/// Verifies `segments` singly, unless they were part of a valid batch.
fn collect_valid_prefix(
    segments: Vec<(HashedSegment, PeerKey)>,
    is_batch_valid: bool,
) -> VerifiedPrefix {
    let mut verified = Vec::with_capacity(segments.len());
    for (hashed, author) in segments {
        let result = if is_batch_valid {
            Ok(VerifiedSegment { hashed, author })
        } else {
            hashed.verify(author)
        };
        match result {
            Ok(segment) => verified.push(segment),
            Err(error) => return (verified, Some(error)),
        }
    }
    (verified, None)
}

/// Verifies a causally ordered stream of one repository's segments ahead of their admission.
///
/// It remembers the logs and grants of the stream, so it never waits for earlier segments to be stored.
#[derive(Debug, Default)]
pub struct StreamVerifier {
    log_authors: HashMap<LogId, PeerKey>,
    grantees: HashMap<GrantId, PeerKey>,
}

impl StreamVerifier {
    /// Finds each segment's author and verifies as [`verify_batch`] does. After an error, discard `self`.
    pub fn verify(
        &mut self,
        state: &RepositoryState,
        segments: Vec<HashedSegment>,
    ) -> VerifiedPrefix {
        verify_streams(vec![self.find_authors(state, segments)]).remove(0)
    }

    /// Finds each segment's author, for [`verify_streams`]. After an error of that function, discard `self`.
    pub fn find_authors(
        &mut self,
        state: &RepositoryState,
        segments: Vec<HashedSegment>,
    ) -> AttributedSegments {
        let mut batch = Vec::with_capacity(segments.len());
        let mut author_error = None;
        for segment in segments {
            match self.find_author(state, &segment) {
                Ok(author) => batch.push((segment, author)),
                Err(error) => {
                    author_error = Some(error);
                    break;
                }
            }
        }
        AttributedSegments {
            segments: batch,
            author_error,
        }
    }

    fn find_author(
        &mut self,
        state: &RepositoryState,
        hashed: &HashedSegment,
    ) -> Result<PeerKey, AdmissionError> {
        let segment = hashed.get_segment();
        for (index, body) in segment.bodies.iter().enumerate() {
            if !matches!(body, Body::Changes(_)) {
                let grants = list_issued_grants(hashed.get_ids()[index], body);
                self.grantees
                    .extend(grants.into_iter().map(|(id, key, _)| (id, key.signing)));
            }
        }
        let grant = match segment.origin {
            Origin::After(previous) => {
                return state
                    .get_log_author(&previous.log)
                    .or_else(|| self.log_authors.get(&previous.log).copied())
                    .ok_or(AdmissionError::MissingPredecessor(previous));
            }
            Origin::Genesis => GrantId::for_creator(&hashed.get_repository()),
            Origin::NewLog(grant) => grant,
        };
        let author = state
            .get_grant(&grant)
            .map(|grant| grant.key.signing)
            .or_else(|| self.grantees.get(&grant).copied())
            .ok_or(AdmissionError::MissingGrant(grant))?;
        self.log_authors.insert(hashed.get_locator(0).log, author);
        Ok(author)
    }
}

impl PeerKey {
    /// Returns whether the key may be granted: anyone can forge signatures for a point of small order.
    pub fn is_valid(&self) -> bool {
        CompressedEdwardsY(self.0)
            .decompress()
            .is_some_and(|point| !point.is_small_order())
    }
}

fn create_batch_item(segment: &HashedSegment, author: PeerKey) -> batch::Item {
    let signature = ed25519_zebra::Signature::from_bytes(&segment.get_segment().signature);
    (
        VerificationKeyBytes::from(author.0),
        signature,
        &segment.get_signed_message(),
    )
        .into()
}
