//! Measures the alternatives behind the journal's protocol decisions.
//! Run with `cargo run --release -p gannet-sync --example protocol_experiments`.

use std::{collections::BTreeSet, sync::Arc, time::Instant};

use ed25519_zebra::{SigningKey, VerificationKeyBytes};
use gannet_core::{codec::Reader, *};
use gannet_sync::session::{Access, Initiator, Responder, Session};
use rand::{RngExt, SeedableRng, rngs::StdRng};

struct Writer {
    signing_key: SigningKey,
    key: PeerKey,
}

impl Writer {
    fn new() -> Self {
        let signing_key = SigningKey::from([1; 32]);
        Self {
            key: PeerKey(VerificationKeyBytes::from(&signing_key).into()),
            signing_key,
        }
    }

    fn sign(
        &self,
        repository: RepositoryId,
        origin: Origin,
        mut dependencies: Vec<Locator>,
        bodies: impl IntoIterator<Item = Body>,
    ) -> HashedSegment {
        dependencies.sort();
        let mut builder = SegmentBuilder::new(repository, origin, dependencies);
        for body in bodies {
            builder.push(body).unwrap();
        }
        builder
            .finish(|message| self.signing_key.sign(message).to_bytes())
            .unwrap()
    }

    fn append(&self, history: &mut MemoryHistory, segment: HashedSegment) -> Locator {
        let locator = segment.get_last_locator();
        assert_eq!(
            history
                .append(
                    segment.get_repository(),
                    vec![segment.verify(self.key).unwrap()]
                )
                .unwrap()
                .rejection,
            None
        );
        locator
    }

    fn create_repository(&self, history: &mut MemoryHistory, rng: &mut StdRng) -> RepositoryId {
        let creator = DeviceKey {
            signing: self.key,
            agreement: [1; 32],
        };
        let genesis = Genesis {
            nonce: rng.random(),
            creator,
            recovery: None,
            label: Default::default(),
        };
        RepositoryId(
            self.append(
                history,
                self.sign(
                    RepositoryId::ZERO,
                    Origin::Genesis,
                    Vec::new(),
                    [Body::Genesis(Box::new(genesis))],
                ),
            )
            .id
            .0,
        )
    }
}

fn create_body(rng: &mut StdRng, length: usize) -> Body {
    let ciphertext: Vec<u8> = (0..length).map(|_| rng.random()).collect();
    Body::Changes(Changes {
        epoch: EpochId([1; 32]),
        roots: Vec::new(),
        ciphertext: ciphertext.into(),
    })
}

/// 60,000 operations of 150 bytes by 50 keys, in runs of `run_length`.
fn measure_signatures(rng: &mut StdRng) {
    const OPERATION_COUNT: usize = 60_000;
    let repository = RepositoryId([1; 32]);
    let writers: Vec<_> = (1..=50)
        .map(|seed| SigningKey::from([seed; 32]))
        .map(|signing_key| Writer {
            key: PeerKey(VerificationKeyBytes::from(&signing_key).into()),
            signing_key,
        })
        .collect();
    for (run_length, segment_length) in [(1, 1), (4, 1), (4, 4), (30, 1), (30, 30)] {
        let mut origins = vec![Origin::NewLog(GrantId::ZERO); 50];
        let (mut encoder, mut wire, mut authors, mut head) =
            (SegmentEncoder::default(), Vec::new(), Vec::new(), None);
        for _ in 0..OPERATION_COUNT / run_length {
            let index = rng.random_range(0..50);
            let mut dependencies: Vec<_> = head.into_iter().collect();
            for _ in 0..run_length / segment_length {
                let bodies: Vec<_> = (0..segment_length).map(|_| create_body(rng, 150)).collect();
                let segment = writers[index].sign(
                    repository,
                    origins[index],
                    std::mem::take(&mut dependencies),
                    bodies,
                );
                head = Some(segment.get_last_locator());
                origins[index] = Origin::After(segment.get_last_locator());
                encoder.encode(segment.get_segment(), &mut wire);
                encoder.remember(segment.get_last_locator());
                authors.push(writers[index].key);
            }
        }
        for batch_size in [1, 64, 1024] {
            let (mut reader, mut decoder, start) = (
                Reader::new(wire.clone()),
                SegmentDecoder::default(),
                Instant::now(),
            );
            for authors in authors.chunks(batch_size) {
                let mut read = |author: &PeerKey| {
                    let hashed = decoder
                        .decode(&mut reader)
                        .unwrap()
                        .hash(repository)
                        .unwrap();
                    decoder.remember(hashed.get_last_locator());
                    (hashed, *author)
                };
                assert!(
                    verify_batch(authors.iter().map(&mut read).collect())
                        .1
                        .is_none()
                );
            }
            let (microseconds, overhead) = (
                start.elapsed().as_secs_f64() * 1e6 / OPERATION_COUNT as f64,
                wire.len() as f64 / OPERATION_COUNT as f64 - 150.0,
            );
            println!(
                "run {run_length}, segment {segment_length}, batch {batch_size}: {microseconds:.2} us and {overhead:.1} overhead bytes per operation"
            );
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Dependencies {
    AllHeads,
    MergeOperation,
    Bounded,
}

/// Writers sync every 25 to 35 s, and commit 8 operations of 283 payload and 50 other bytes after each sync.
fn measure_wide_repository(rng: &mut StdRng, writer_count: usize, strategy: Dependencies) {
    let (writer, mut relay) = (Writer::new(), MemoryHistory::default());
    let repository = writer.create_repository(&mut relay, rng);
    let mut devices: Vec<(Origin, Arc<RepositoryState>)> = vec![
        (
            Origin::NewLog(GrantId::for_creator(&repository)),
            relay.get_state_or_empty(&repository).unwrap()
        );
        writer_count
    ];
    let mut schedule: BTreeSet<_> = (0..writer_count)
        .map(|index| (rng.random_range(0..30_000), index))
        .collect();
    let (mut wire_bytes, mut short_bytes, mut floor_bytes, mut dependency_count, mut segment_count) =
        (0, 0, 0, 0, 0);
    while let Some((time_ms, index)) = schedule
        .pop_first()
        .filter(|(time_ms, _)| *time_ms < 180_000)
    {
        let (mut origin, seen) = devices[index].clone();
        let list_heads = |state: &RepositoryState, origin| {
            state
                .get_branches()
                .iter()
                .filter(|branch| branch.is_head && Origin::After(branch.tip) != origin)
                .map(|branch| branch.tip)
                .take(MAX_DEPENDENCY_COUNT)
                .collect()
        };
        // A real device stores what it pulled after its own commit, so it always names heads.
        let dependencies = if strategy == Dependencies::Bounded {
            seen.select_dependencies(None)
        } else {
            list_heads(&seen, origin)
        };
        if time_ms > 60_000 && index % 10 == 0 {
            let (mut encoder, mut wire) = (SegmentEncoder::default(), Vec::new());
            for result in scan_segments(
                &relay,
                repository,
                seen.get_position(),
                relay
                    .get_state_or_empty(&repository)
                    .unwrap()
                    .get_position(),
            ) {
                let (_, hashed) = result.unwrap();
                let segment = hashed.get_segment();
                encoder.encode(segment, &mut wire);
                encoder.remember(hashed.get_last_locator());
                floor_bytes += if segment.bodies.len() == 8 {
                    8 * 383
                } else {
                    0
                };
                // Locators of 2 bytes of log index and 1 byte of sequence number, resolved by the receiver.
                short_bytes += 64 + 3 + segment.get_body_length() - 33 * segment.bodies.len()
                    + 3 * segment.dependencies.len();
                dependency_count += segment.dependencies.len();
                segment_count += 1;
            }
            wire_bytes += wire.len();
        }
        let bodies: Vec<_> = (0..8).map(|_| create_body(rng, 333)).collect();
        origin = Origin::After(writer.append(
            &mut relay,
            writer.sign(repository, origin, dependencies, bodies),
        ));
        if strategy == Dependencies::MergeOperation {
            let heads = list_heads(&relay.get_state_or_empty(&repository).unwrap(), origin);
            origin = Origin::After(writer.append(
                &mut relay,
                writer.sign(repository, origin, heads, [create_body(rng, 17)]),
            ));
        }
        devices[index] = (origin, relay.get_state_or_empty(&repository).unwrap());
        schedule.insert((time_ms + rng.random_range(25_000..35_000), index));
    }
    let ratio = |bytes: usize| bytes as f64 / floor_bytes as f64;
    println!(
        "{writer_count} writers, {strategy:?}: {:.1} dependencies per segment; {:.3} of floor bytes, {:.3} with 3-byte locators",
        dependency_count as f64 / segment_count as f64,
        ratio(wire_bytes),
        ratio(short_bytes)
    );
}

/// Runs one production session. Returns the bytes up, the bytes down and the round trips.
fn run_session(
    device: &mut MemoryHistory,
    relay: &mut MemoryHistory,
    key: PeerKey,
) -> (usize, usize, usize) {
    fn run_side(
        session: &mut impl Session,
        history: &mut MemoryHistory,
        inbound: Vec<bytes::Bytes>,
    ) -> Vec<bytes::Bytes> {
        inbound
            .into_iter()
            .for_each(|frame| session.handle_frame(history, frame).unwrap());
        let mut outbound = Vec::new();
        loop {
            outbound.extend(std::iter::from_fn(|| session.poll_frame(history)));
            let writes = session.poll_writes(history);
            if writes.is_empty() {
                return outbound;
            }
            let outcomes = history.write(writes).unwrap();
            session.handle_written(history, outcomes);
        }
    }
    let (mut initiator, mut responder) = (
        Initiator::new(key, PeerKey::ZERO),
        Responder::new(key, Access::Create),
    );
    for repository in device.list_repositories() {
        initiator.start(
            repository,
            device.get_checkpoint(&PeerKey::ZERO, &repository),
        );
    }
    let (mut totals, mut down) = ((0, 0, 0), Vec::new());
    loop {
        let up = run_side(&mut initiator, device, down);
        if initiator.is_idle() {
            return totals;
        }
        totals.0 += up.iter().map(|frame| frame.len()).sum::<usize>();
        down = run_side(&mut responder, relay, up);
        totals = (
            totals.0,
            totals.1 + down.iter().map(|frame| frame.len()).sum::<usize>(),
            totals.2 + 1,
        );
    }
}

/// Returns the coded symbols that a rateless IBLT needs to decode `difference_count` items, by peeling.
fn count_rateless_symbols(rng: &mut StdRng, difference_count: usize) -> usize {
    let limit = 20 + 3 * difference_count;
    let items: Vec<Vec<usize>> = (0..difference_count)
        .map(|_| {
            (0..limit)
                .filter(|index| rng.random_bool(1.0 / (1.0 + *index as f64 / 2.0)))
                .collect()
        })
        .collect();
    let is_decodable = |length: usize| {
        let mut remaining: Vec<_> = items.iter().collect();
        loop {
            let mut counts = vec![0; limit];
            remaining
                .iter()
                .flat_map(|cells| cells.iter())
                .for_each(|cell| counts[*cell] += 1);
            let before = remaining.len();
            remaining.retain(|cells| {
                !cells
                    .iter()
                    .any(|cell| *cell < length && counts[*cell] == 1)
            });
            if remaining.len() == before {
                return remaining.is_empty();
            }
        }
    };
    (1..limit)
        .collect::<Vec<_>>()
        .partition_point(|length| !is_decodable(*length))
        + 1
}

/// Returns the bytes and messages of range-based reconciliation with 16 ranges per split and 20 bytes per range.
fn reconcile_ranges(differs: &[bool]) -> (usize, usize) {
    if !differs.contains(&true) {
        return (0, 0);
    }
    if differs.len() <= 16 {
        return (
            66 * (differs.len() + differs.iter().filter(|differs| **differs).count()),
            2,
        );
    }
    differs
        .chunks(differs.len().div_ceil(16))
        .map(reconcile_ranges)
        .fold((0, 1), |total, (bytes, messages)| {
            (total.0 + 20 + bytes, total.1.max(messages + 1))
        })
}

fn measure_first_contact(rng: &mut StdRng, log_count: usize, changed_count: usize) {
    let (writer, mut relay) = (Writer::new(), MemoryHistory::default());
    let repository = writer.create_repository(&mut relay, rng);
    let origin = Origin::NewLog(GrantId::for_creator(&repository));
    let tips: Vec<_> = (0..log_count)
        .map(|_| {
            writer.append(
                &mut relay,
                writer.sign(repository, origin, Vec::new(), [create_body(rng, 16)]),
            )
        })
        .collect();
    let mut device = relay.clone();
    for tip in &tips[..changed_count] {
        writer.append(
            &mut relay,
            writer.sign(
                repository,
                Origin::After(*tip),
                Vec::new(),
                [create_body(rng, 0)],
            ),
        );
    }
    let (up, down, round_trips) = run_session(&mut device, &mut relay, writer.key);
    let changed: BTreeSet<_> = tips[..changed_count].iter().collect();
    let differs: Vec<_> = tips
        .iter()
        .collect::<BTreeSet<_>>()
        .into_iter()
        .map(|tip| changed.contains(tip))
        .collect();
    let (range_bytes, range_messages) = reconcile_ranges(&differs);
    // A changed tip is two items of the difference. A symbol is a locator, an 8-byte hash and a count.
    let rateless_bytes = 75 * count_rateless_symbols(rng, 2 * changed_count);
    println!(
        "{log_count} logs, {changed_count} changed: session {up} up, {down} down (with the segments), {round_trips} round trips; ranges {} bytes, {} round trips; rateless {rateless_bytes} bytes",
        range_bytes + 20,
        range_messages.div_ceil(2).max(1)
    );
}

fn measure_unchanged(rng: &mut StdRng, repository_count: usize) {
    let (writer, mut device, mut relay) = (
        Writer::new(),
        MemoryHistory::default(),
        MemoryHistory::default(),
    );
    for _ in 0..repository_count {
        writer.create_repository(&mut device, rng);
    }
    run_session(&mut device, &mut relay, writer.key);
    let start = Instant::now();
    let (up, down, round_trips) = run_session(&mut device, &mut relay, writer.key);
    println!(
        "{repository_count} unchanged repositories: {up} up, {down} down, {round_trips} round trip, {:?} for both sides",
        start.elapsed()
    );
}

fn main() {
    let rng = &mut StdRng::seed_from_u64(1);
    measure_signatures(rng);
    for writer_count in [12, 50, 500] {
        for strategy in [
            Dependencies::AllHeads,
            Dependencies::MergeOperation,
            Dependencies::Bounded,
        ] {
            measure_wide_repository(rng, writer_count, strategy);
        }
    }
    for (log_count, changed_count) in [
        (17, 0),
        (17, 8),
        (1000, 0),
        (1000, 10),
        (1000, 300),
        (1000, 1000),
    ] {
        measure_first_contact(rng, log_count, changed_count);
    }
    for repository_count in [1, 8, 500] {
        measure_unchanged(rng, repository_count);
    }
}
