//! Receives streams. A version goes straight to the writer if a verified operation of the same
//! connection names its root, so a sender cannot make this replica store anything else.

use std::{
    collections::{BTreeMap, HashMap, HashSet, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use gannet_core::{
    BlockId, RepositoryId, RepositoryPrefix,
    block::{BlockLink, VerifiedBlock},
    codec::{DecodeError, Reader},
    transfer::StoreRevision,
};

use super::{
    BlockKey, HolderState, Root, Scheduler, meter::estimate_duration, sharing::MIN_NEIGHBOR_RATE,
};
use crate::{
    blocks::{
        LinkError, LinkId, PartyKind,
        limits::{MAX_INTERESTS, MAX_LATE_ROOTS, MAX_UNWRITTEN_VERSIONS, MAX_VERSION_BYTES},
        message::{Message, StreamHeader},
        writer::FinishedRoot,
    },
    session::MAX_SENT_ROOTS,
};

/// The pause in a stream after which other sources are asked for its roots.
const STREAM_TIMEOUT: Duration = Duration::from_secs(4);

/// The incoming streams of one source.
#[derive(Default)]
pub(super) struct IncomingStreams {
    /// By repository, the announcements that no stream has answered. It is negative if a stream has overtaken its `Barrier`.
    announcement_counts: BTreeMap<RepositoryPrefix, i64>,
    named: BTreeMap<RepositoryId, NamedRoots>,
    /// The arriving stream. Its `payload_bytes` are those that have not arrived.
    arriving: Option<StreamHeader>,
    /// The received part of its next version.
    buffer: Vec<u8>,
    unwritten: VecDeque<UnwrittenVersion>,
    /// Until when other sources are not asked for the roots that its streams may bring.
    pub exclusive_until: Option<Duration>,
}

/// The newest roots that a source's operations have named and that no stream has brought.
#[derive(Default)]
struct NamedRoots {
    /// Each with its number in the order of naming and, if a stream listed it, the bytes that it adds.
    roots: HashMap<BlockId, (usize, Option<u64>)>,
    count: usize,
    /// Whether the source has sent a stream of this repository.
    has_stream: bool,
}

struct UnwrittenVersion {
    repository: RepositoryId,
    /// Absent if the version was dropped.
    root: Option<BlockId>,
    /// The writer's finished count at which it is written.
    write_count: u64,
    needs_receipt: bool,
}

impl IncomingStreams {
    /// Returns whether a stream of `repository` is announced or arriving.
    fn is_expected(&self, repository: &RepositoryId) -> bool {
        self.announcement_counts.get(&repository.get_prefix()) > Some(&0)
            || (self.arriving.as_ref()).is_some_and(|stream| stream.repository == *repository)
    }

    /// Returns whether an announced or arriving stream may have the root `key`.
    pub fn may_bring(&self, key: &BlockKey) -> bool {
        self.is_expected(&key.0) && self.find_named(key).is_some()
    }

    /// Returns the bytes that have arrived of the stream's next version.
    pub fn get_partial_bytes(&self) -> u64 {
        self.buffer.len() as u64
    }

    /// Returns whether a stream has left out the root `key`, which the source then streams once it has it.
    fn is_late(&self, key: &BlockKey) -> bool {
        self.find_named(key) == Some(None) && self.named[&key.0].has_stream
    }

    fn is_receiving(&self, repository: &RepositoryId) -> bool {
        let mut unwritten = self.unwritten.iter();
        self.is_expected(repository) || unwritten.any(|version| version.repository == *repository)
    }

    /// Returns whether the source has yet to send a part of a stream.
    pub fn is_pending(&self) -> bool {
        self.arriving.is_some() || self.announcement_counts.values().any(|count| *count > 0)
    }

    pub fn has_unwritten(&self) -> bool {
        !self.unwritten.is_empty()
    }

    /// Returns the bytes of the arriving stream that have not arrived.
    pub fn get_missing_bytes(&self) -> u64 {
        (self.arriving.as_ref()).map_or(0, |stream| stream.payload_bytes as u64)
    }

    fn add_announcements(&mut self, prefix: RepositoryPrefix, added_count: i64) {
        let counts = &mut self.announcement_counts;
        let count = added_count.saturating_add(counts.remove(&prefix).unwrap_or(0));
        if count != 0 && counts.len() < MAX_INTERESTS {
            counts.insert(prefix, count);
        }
    }

    fn find_named(&self, (repository, id): &BlockKey) -> Option<Option<u64>> {
        Some(self.named.get(repository)?.roots.get(id)?.1)
    }
}

impl NamedRoots {
    fn keep_newest(&mut self, kept_count: usize) {
        if self.roots.len() > kept_count {
            (self.roots).retain(|_, (number, _)| *number + kept_count > self.count);
            self.roots.shrink_to_fit();
        }
    }
}

impl Scheduler {
    /// Lets `link` stream the blocks of `ids`, which operations that it has delivered name.
    pub fn name_roots(&mut self, link: LinkId, repository: RepositoryId, ids: Vec<BlockId>) {
        self.streamers.entry(repository).or_default().insert(link);
        let streams = self.note_stream_activity(link);
        let named = streams.named.entry(repository).or_default();
        for id in ids {
            named.count += 1;
            named.roots.insert(id, (named.count, None));
        }
        if named.roots.len() > 2 * MAX_SENT_ROOTS {
            named.keep_newest(MAX_SENT_ROOTS);
        }
    }

    pub fn handle_announcement(&mut self, link: LinkId, prefix: RepositoryPrefix) {
        self.note_stream_activity(link).add_announcements(prefix, 1);
    }

    pub fn start_stream(&mut self, link: LinkId, header: StreamHeader) -> Result<(), LinkError> {
        let streams = self.note_stream_activity(link);
        if streams.arriving.is_some() {
            return Err(LinkError::UnexpectedMessage { message: "Stream" });
        }
        let (repository, prefix) = (header.repository, header.repository.get_prefix());
        streams.add_announcements(
            prefix,
            0i64.saturating_sub_unsigned(header.announcement_count),
        );
        if let Some(named) = streams.named.get_mut(&repository) {
            named.has_stream = true;
        }
        for &(id, bytes) in &header.listed {
            let named = self.get_source(link).streams.named.get_mut(&repository);
            if let Some((_, new_bytes)) = named.and_then(|named| named.roots.get_mut(&id)) {
                *new_bytes = Some(bytes);
                if let Some(index) = self.find_root(&(repository, id)) {
                    self.get_root(index).new_bytes = Some(bytes);
                }
            }
        }
        self.get_source(link).streams.arriving = Some(header);
        self.handle_stream_data(link, Bytes::new()).map(drop)
    }

    /// Takes the next `piece` of the stream of `link`. Returns the roots of the versions that it completes, with the stream's revision.
    pub fn handle_stream_data(
        &mut self,
        link: LinkId,
        piece: Bytes,
    ) -> Result<(RepositoryId, Vec<BlockId>, Option<StoreRevision>), LinkError> {
        let unexpected = LinkError::UnexpectedMessage {
            message: "StreamData",
        };
        self.get_source(link).received_bytes += piece.len() as u64;
        let streams = self.note_stream_data(link, piece.len() as u64);
        let stream = streams.arriving.as_mut().ok_or(unexpected.clone())?;
        let missing_bytes = stream.payload_bytes.checked_sub(piece.len());
        stream.payload_bytes = missing_bytes.ok_or(unexpected.clone())?;
        let (repository, revision, is_offer) =
            (stream.repository, stream.revision, stream.is_offer);
        let has_ended = stream.payload_bytes == 0;
        streams.buffer.extend_from_slice(&piece);
        let versions = take_versions(&mut streams.buffer)?;
        if streams.buffer.len() > if has_ended { 0 } else { MAX_VERSION_BYTES } {
            return Err(unexpected);
        }
        let mut roots = Vec::new();
        for blocks in versions {
            let root = self.accept_version(link, repository, blocks);
            let version = UnwrittenVersion {
                repository,
                root,
                write_count: self.writer.get_target_count(),
                needs_receipt: is_offer,
            };
            self.get_source(link).streams.unwritten.push_back(version);
            roots.extend(root);
        }
        if has_ended {
            let streams = &mut self.get_source(link).streams;
            (streams.arriving, streams.buffer) = (None, Vec::new());
            self.finish_stream(link, repository);
        }
        Ok((repository, roots, revision))
    }

    /// Returns the receipts for the versions of `link` whose writes have finished. The last of those
    /// writes completed the roots `held`, which `revision` covers.
    pub fn answer_versions(
        &mut self,
        link: LinkId,
        held: &HashSet<BlockKey>,
        revision: Option<StoreRevision>,
    ) -> Vec<Message> {
        let finished_count = self.writer.get_finished_count();
        let unwritten = &mut self.get_source(link).streams.unwritten;
        let (mut receipts, mut repositories) = (Vec::new(), Vec::new());
        while let Some(version) = unwritten.pop_front_if(|next| next.write_count <= finished_count)
        {
            repositories.push(version.repository);
            let is_held = (version.root).is_some_and(|id| held.contains(&(version.repository, id)));
            let revision = revision.filter(|_| is_held);
            match receipts.last_mut() {
                _ if !version.needs_receipt => {}
                Some(Message::StreamReceipt {
                    version_count,
                    revision: previous,
                }) if *previous == revision => *version_count += 1,
                _ => receipts.push(Message::StreamReceipt {
                    version_count: 1,
                    revision,
                }),
            }
        }
        repositories.dedup();
        for repository in repositories {
            self.finish_stream(link, repository);
        }
        receipts
    }

    /// Returns whether a stream of `repository` is announced, arriving or being written.
    pub fn is_receiving(&self, repository: &RepositoryId) -> bool {
        (self.sources.values()).any(|source| source.streams.is_receiving(repository))
    }

    pub fn has_unwritten_versions(&self, link: LinkId) -> bool {
        self.sources[&link].streams.has_unwritten()
    }

    /// Returns whether `link` is sending a stream whose versions get receipts.
    pub fn is_receiving_offer(&self, link: LinkId) -> bool {
        let arriving = &self.sources[&link].streams.arriving;
        arriving.as_ref().is_some_and(|stream| stream.is_offer)
    }

    /// Returns whether the streams of `link` should not be read until the writer has caught up.
    pub(super) fn is_stream_congested(&self, link: LinkId) -> bool {
        let count = self.sources[&link].streams.unwritten.len();
        count > MAX_UNWRITTEN_VERSIONS || (count > 0 && self.writer.is_congested())
    }

    /// Returns the bytes that `key` adds to its base, if a stream listed it.
    pub(super) fn find_new_bytes(&self, key: &BlockKey) -> Option<u64> {
        let mut streamers = self.streamers.get(&key.0).into_iter().flatten();
        streamers.find_map(|link| self.sources[link].streams.find_named(key)?)
    }

    /// Returns whether a request to `link` for `root` could duplicate a stream. A mirror and a
    /// neighbor cost nothing, and a peer's older link is usually dead.
    pub(super) fn awaits_stream(&self, root: &Root, link: LinkId) -> bool {
        let (source, key) = (&self.sources[&link], (root.repository, root.id));
        let is_free = source.is_neighbor || (source.is_relay && self.mode == PartyKind::Relay);
        // The answer to the query arrives behind a late stream, which a request could cross.
        let is_presumed =
            (root.find_holder(link)).is_some_and(|holder| holder.state == HolderState::Presumed);
        let mut streamers = self.streamers.get(&key.0).into_iter().flatten();
        streamers.any(|streamer| {
            let (other, streams) = (&self.sources[streamer], &self.sources[streamer].streams);
            let is_exclusive =
                streams.exclusive_until.is_some() && other.peer != source.peer && !is_free;
            ((*streamer == link || is_exclusive) && streams.may_bring(&key))
                || (is_presumed && streams.is_late(&key))
        })
    }

    /// Ends the streams of `link`, whose connection has closed.
    pub(super) fn remove_streams(&mut self, link: LinkId) {
        let streams = std::mem::take(&mut self.get_source(link).streams);
        for repository in streams.named.keys() {
            self.streamers.entry(*repository).or_default().remove(&link);
            if streams.is_receiving(repository) {
                self.finish_stream(link, *repository);
            }
        }
    }

    /// Has other sources asked for the roots of the streams of `link`, which have paused.
    pub(super) fn release_streamed_roots(&mut self, link: LinkId) {
        for repository in Vec::from_iter(self.sources[&link].streams.named.keys().copied()) {
            self.wake_repository(repository);
        }
    }

    fn note_stream_activity(&mut self, link: LinkId) -> &mut IncomingStreams {
        let deadline = self.now + STREAM_TIMEOUT;
        let streams = &mut self.get_source(link).streams;
        streams.exclusive_until = Some(deadline);
        streams
    }

    /// Like [`Self::note_stream_activity`], but a neighbor gains only the time that `byte_count` takes at
    /// [`MIN_NEIGHBOR_RATE`]. A slower stream, as under a rate limit, must not keep its roots from a relay.
    fn note_stream_data(&mut self, link: LinkId, byte_count: u64) -> &mut IncomingStreams {
        let max_deadline = self.now + STREAM_TIMEOUT;
        if self.uplink_events.is_none() || !self.has_neighbor_peer(link) {
            return self.note_stream_activity(link);
        }
        let streams = &mut self.get_source(link).streams;
        if let Some(deadline) = &mut streams.exclusive_until {
            *deadline =
                max_deadline.min(*deadline + estimate_duration(byte_count, MIN_NEIGHBOR_RATE));
        }
        streams
    }

    /// Hands `blocks` to the writer and returns their root, if that is named and each other block has a parent before it.
    fn accept_version(
        &mut self,
        link: LinkId,
        repository: RepositoryId,
        blocks: Vec<VerifiedBlock>,
    ) -> Option<BlockId> {
        let id = blocks.first()?.get_id();
        let mut links = HashMap::from([(id, BlockLink::for_root(id, 0))]);
        for block in &blocks {
            let children = block.list_links(links.get(&block.get_id())?.level);
            links.extend(children.into_iter().map(|child| (child.id, child)));
        }
        let named = self.get_source(link).streams.named.get_mut(&repository)?;
        // A listed root stays, since the requests for its other blocks use its size.
        if named.roots.get(&id)?.1.is_none() {
            named.roots.remove(&id);
        }
        let streamed_ids = Vec::from_iter(blocks.iter().map(VerifiedBlock::get_id));
        for block in blocks {
            let key = (repository, block.get_id());
            if let Some(assignee) = self.blocks.get(&key).and_then(|missing| missing.assignee) {
                self.release_flights(assignee, |_, other| *other == key);
            }
            if self.blocks.contains_key(&key) {
                self.drop_hints(&key);
            }
            self.accept_block(repository, block);
        }
        self.writer.add_root(FinishedRoot {
            repository,
            id,
            offerers: Vec::new(),
            streamed_ids,
        });
        Some(id)
    }

    /// Lets requests and subscribers continue once `link` has sent, or this replica has written, all of a stream.
    fn finish_stream(&mut self, link: LinkId, repository: RepositoryId) {
        let streams = &mut self.get_source(link).streams;
        if !streams.is_pending() {
            streams.exclusive_until = None;
        }
        if streams.is_expected(&repository) {
            return;
        }
        if let Some(named) = streams.named.get_mut(&repository) {
            named.keep_newest(MAX_LATE_ROOTS);
        }
        if !streams.is_receiving(&repository) {
            self.completed.insert(repository);
        }
        self.wake_repository(repository);
    }

    fn wake_repository(&mut self, repository: RepositoryId) {
        let entry = self.repositories.get(&repository);
        for index in Vec::from_iter(entry.iter().flat_map(|entry| entry.roots.values().copied())) {
            self.wake_root(index);
        }
    }
}

/// Removes the complete versions from the start of `buffer`.
fn take_versions(buffer: &mut Vec<u8>) -> Result<Vec<Vec<VerifiedBlock>>, DecodeError> {
    let input = Bytes::from(std::mem::take(buffer));
    let mut reader = Reader::new(input.clone());
    let (mut versions, mut blocks, mut remaining_bytes) = (Vec::new(), Vec::new(), input.len());
    loop {
        let prefix = reader.read_bounded("streamed block length", 2 * MAX_VERSION_BYTES as u64 + 1);
        match prefix.and_then(|prefix| Ok((prefix, reader.read_raw(prefix as usize / 2)?))) {
            Ok((prefix, bytes)) => {
                blocks.push(bytes);
                if prefix % 2 == 1 {
                    let hashed = blocks.drain(..).flat_map(VerifiedBlock::new);
                    versions.push(hashed.collect());
                    remaining_bytes = reader.len();
                }
            }
            Err(DecodeError::Truncated { .. }) => break,
            Err(error) => return Err(error),
        }
    }
    buffer.extend_from_slice(&input[input.len() - remaining_bytes..]);
    Ok(versions)
}
