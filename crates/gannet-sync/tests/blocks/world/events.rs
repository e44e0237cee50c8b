//! The event loop: runs jobs and timers, and carries messages across links.

use std::time::Duration;

use bytes::Bytes;
use gannet_core::{
    BlockId, RepositoryId,
    transfer::{RootCursor, StoreRevision},
};
use gannet_sync::blocks::{Engine, JobContext, LinkError, LinkId, OfferResult, message::Message};
use rand::RngExt;

use super::{Behavior, Delivery, Event, Node, World};

impl World {
    pub(super) fn step(&mut self, deadline: Duration) -> bool {
        let Some(entry) = self
            .events
            .first_entry()
            .filter(|entry| entry.key().0 <= deadline)
        else {
            return false;
        };
        self.now = entry.key().0;
        match entry.remove() {
            Event::Sent(connection, side) => {
                self.connections[connection].ends[side].is_sending = false;
                self.send(connection, side);
                self.update_end(connection, side, |_, _| {});
            }
            Event::Arrived(connection, side, bytes) => {
                self.connections[connection].ends[side]
                    .arrived
                    .push_back(bytes);
                self.deliver(connection, side);
            }
            Event::RunJob(node, generation, job) if generation == self.nodes[node].generation => {
                let outcome = job.run(JobContext {
                    storage: &self.nodes[node].storage,
                    update_wants: &|_| Ok(()),
                });
                self.schedule_job_event(Event::FinishJob(node, generation, outcome));
            }
            Event::FinishJob(node, generation, outcome)
                if generation == self.nodes[node].generation =>
            {
                self.update(node, |engine| engine.handle_outcome(outcome));
            }
            Event::Timer(node) if self.nodes[node].timer == Some(self.now) => {
                self.nodes[node].timer = None;
                self.update(node, |_| {});
            }
            _ => {}
        }
        true
    }

    fn schedule(&mut self, time: Duration, event: Event) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), event);
    }

    fn schedule_job_event(&mut self, event: Event) {
        let delay = self.max_job_delay.mul_f64(self.rng.random::<f64>().powi(3));
        self.schedule(self.now + delay, event);
    }

    pub(super) fn update_end(
        &mut self,
        connection: usize,
        side: usize,
        change: impl FnOnce(&mut Engine, LinkId),
    ) {
        let end = &self.connections[connection].ends[side];
        if let Some(link) = end.link {
            self.update(end.node, |engine| change(engine, link));
        }
    }

    /// Changes an engine, then acts on its output as the service does.
    pub(super) fn update(&mut self, index: usize, change: impl FnOnce(&mut Engine)) {
        self.nodes[index].engine.set_time(self.now);
        change(&mut self.nodes[index].engine);
        loop {
            let woken = self.nodes[index].engine.take_woken_links();
            if woken.is_empty() {
                break;
            }
            for link in woken {
                if let Some(&(connection, side)) = self.ends.get(&(index, link)) {
                    self.send(connection, side);
                }
            }
        }
        while let Some(job) = self.nodes[index].engine.poll_job() {
            self.schedule_job_event(Event::RunJob(index, self.nodes[index].generation, job));
        }
        let node = &mut self.nodes[index];
        if let Some(time) = node
            .engine
            .get_next_timeout()
            .filter(|time| node.timer.is_none_or(|timer| *time < timer))
        {
            node.timer = Some(time);
            self.schedule(time, Event::Timer(index));
        }
    }

    pub(super) fn send(&mut self, index: usize, side: usize) {
        let connection = &mut self.connections[index];
        let end = &mut connection.ends[side];
        let Some(link) = end
            .link
            .filter(|_| !end.is_sending && !connection.is_silent)
        else {
            return;
        };
        let node = &mut self.nodes[end.node];
        node.engine.set_time(self.now);
        let mut message = match node.engine.poll_message(link) {
            Ok(Some(message)) => message,
            Ok(None) => return,
            Err(error) => return self.close_after_lie(index, 1 - side, error),
        };
        match &mut message {
            Message::Request { blocks, .. } => end.requested_count += blocks.len() as u64,
            Message::Absent => drop(end.owed.pop_front()),
            Message::Data { block_bytes, piece } => {
                let (repository, offset) = end.owed.front_mut().unwrap();
                assert!(
                    end.granted.contains(repository),
                    "a block was served without a grant"
                );
                *offset += piece.len();
                if *offset >= *block_bytes {
                    end.owed.pop_front();
                    node.corrupt_if_due(piece);
                }
            }
            _ => {}
        }
        let bytes = message.encode();
        end.sent_bytes += bytes.len() as u64;
        end.is_sending = true;
        let sent_at = self.now
            + Duration::from_secs_f64((bytes.len() + 4) as f64 / connection.shape.rate as f64);
        let mut arrives_at = sent_at + connection.shape.round_trip / 2;
        if let Message::Subscribe = message {
            arrives_at += self.subscription_delay;
        }
        if let Message::Check { .. } = message {
            arrives_at += connection.check_delay;
        }
        self.schedule(sent_at, Event::Sent(index, side));
        self.schedule(
            arrives_at,
            Event::Arrived(index, side, Delivery::Message(bytes)),
        );
    }

    pub(super) fn send_operations(
        &mut self,
        index: usize,
        side: usize,
        repository: RepositoryId,
        roots: Vec<BlockId>,
    ) {
        if self.connections[index].ends[side].link.is_some() {
            let arrives_at = self.now + self.connections[index].shape.round_trip / 2;
            let delivery = Delivery::Operations(repository, roots);
            self.schedule(arrives_at, Event::Arrived(index, side, delivery));
        }
    }

    /// Hands the announcement and the roots of operations to `side`, whose session authorizes them if it has a grant or dialled.
    fn deliver_operations(
        &mut self,
        index: usize,
        side: usize,
        repository: RepositoryId,
        roots: Vec<BlockId>,
    ) {
        let is_authorized = side == 0
            || self.connections[index].ends[1]
                .granted
                .contains(&repository);
        self.update_end(index, side, |engine, link| {
            if is_authorized {
                engine.accept_streams(link, repository, roots);
            }
            let announcement = Message::Announce(repository.get_prefix());
            engine.handle_message(link, announcement).unwrap();
        });
    }

    /// Hands the messages that `side` has sent to the other end.
    pub(super) fn deliver(&mut self, index: usize, side: usize) {
        while !self.connections[index].is_silent
            && let Some(delivery) = self.connections[index].ends[side].arrived.pop_front()
        {
            let bytes = match delivery {
                Delivery::Message(bytes) => bytes,
                Delivery::Operations(repository, roots) => {
                    self.deliver_operations(index, 1 - side, repository, roots);
                    continue;
                }
            };
            let message = Message::decode(bytes).unwrap();
            let receiver = &mut self.connections[index].ends[1 - side];
            match &message {
                Message::Request { blocks, .. }
                    if self.nodes[receiver.node].behavior == Behavior::Withholds =>
                {
                    let arrives_at = self.now + self.connections[index].shape.round_trip / 2;
                    for _ in blocks {
                        let event = Event::Arrived(
                            index,
                            1 - side,
                            Delivery::Message(Message::Absent.encode()),
                        );
                        self.schedule(arrives_at, event);
                    }
                    continue;
                }
                Message::Request {
                    repository, blocks, ..
                } => {
                    receiver
                        .owed
                        .extend(blocks.iter().map(|(_, offset)| (*repository, *offset)));
                }
                Message::Offer {
                    repository, roots, ..
                } if self.nodes[receiver.node].behavior == Behavior::AcknowledgesFalsely => {
                    let receipt = Message::Receipt {
                        repository: *repository,
                        offer_result: OfferResult::Held,
                        revision: Some(StoreRevision {
                            incarnation: 0,
                            cursor: RootCursor {
                                sequence: 1,
                                digest: 0,
                            },
                        }),
                        roots: roots.iter().map(|(id, _)| *id).collect(),
                    };
                    self.schedule(
                        self.now,
                        Event::Arrived(index, 1 - side, Delivery::Message(receipt.encode())),
                    );
                    continue;
                }
                _ => {}
            }
            let (mut detached, mut result) = (None, Ok(()));
            let end = &self.connections[index].ends[1 - side];
            if let Some(link) = end.link {
                detached = self.nodes[end.node].engine.detach_block(link, &message);
            }
            if detached.is_some() && std::mem::take(&mut self.closes_during_hashing) {
                self.close(index);
            }
            let hashed = detached.map(|block| block.compute_hash());
            self.update_end(index, 1 - side, |engine, link| {
                result = engine.handle_hashed_message(link, message, hashed)
            });
            if let Err(error) = result {
                self.close_after_lie(index, side, error);
            }
        }
    }

    /// Closes a connection after `error`, which only a false acknowledgement by `side` may cause.
    fn close_after_lie(&mut self, index: usize, side: usize, error: LinkError) {
        let sender = &self.nodes[self.connections[index].ends[side].node];
        assert_eq!(sender.behavior, Behavior::AcknowledgesFalsely, "{error}");
        self.close(index);
    }
}

impl Node {
    fn corrupt_if_due(&mut self, piece: &mut Bytes) {
        if let Behavior::Corrupt { delay, period } = self.behavior {
            self.sent_block_count += 1;
            if self.sent_block_count > delay
                && self.sent_block_count.is_multiple_of(period)
                && !piece.is_empty()
            {
                let mut bytes = piece.to_vec();
                bytes[0] ^= 1;
                (*piece, self.has_corrupted) = (bytes.into(), true);
            }
        }
    }
}
