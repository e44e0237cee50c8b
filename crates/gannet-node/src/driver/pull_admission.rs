//! Keeps a busy network thread from starting more pulls than it can finish, while it still takes every push.
//!
//! A connection has one account, so a push that shared it with a long pull would wait behind all other long pulls.
//! The push therefore goes first. `journal/relay-overload.md` has the measurements.

use std::{
    future::{pending, ready},
    pin::Pin,
    time::Duration,
};

use gannet_sync::session::{Responder, Session};
use gannet_transport::{CpuAccount, TimeCause, Timeline};
use tokio::{sync::OwnedSemaphorePermit, time::timeout};

/// The most body bytes that a congested thread sends without a turn.
const MAX_SHORT_PULL_BYTES: u64 = 200_000;
/// How long a pull waits for its turn before the initiator is told to retry.
const TURN_TIMEOUT: Duration = Duration::from_secs(5);
/// The CPU time of one byte on a paced link, and the bytes that one turn accounts for at most.
const BYTE_COST_NS: u64 = 20;
const MAX_ACCOUNTED_BYTES: u64 = 5_000_000;

/// Whether the pulls of one connection may begin.
pub(super) enum PullAdmission {
    /// Long pulls are deferred while the thread is congested.
    Unrequested,
    /// An overloaded thread has accepted the connection. Once the push is acknowledged, any pull is refused.
    PushOnly {
        _permit: OwnedSemaphorePermit,
    },
    /// The future returns whether the turn came in time.
    Waiting(Pin<Box<dyn Future<Output = bool> + Send>>),
    Granted,
}

impl PullAdmission {
    /// Tells `session` which pulls its next step defers.
    pub fn prepare_step(&self, session: &mut Responder) {
        session.defer_pulls_above(match self {
            Self::Unrequested if !CpuAccount::get_current().is_congested() => None,
            Self::Unrequested | Self::Waiting(_) => Some(MAX_SHORT_PULL_BYTES),
            Self::PushOnly { .. } => Some(0),
            Self::Granted => None,
        });
    }

    /// Queues for a turn, or refuses, if the last step of `session` has left nothing to do but a deferred pull.
    pub fn handle_step(&mut self, session: &Responder, timeline: &Timeline) {
        let byte_count = session.count_deferred_bytes().min(MAX_ACCOUNTED_BYTES);
        let has_push = session.has_unacknowledged_push();
        CpuAccount::get_current().set_urgent(has_push);
        let is_due = byte_count > 0 && !has_push;
        *self = match self {
            Self::PushOnly { .. } if is_due => Self::Waiting(Box::pin(ready(false))),
            Self::PushOnly { .. }
                if !session.is_idle() || session.get_statistics().progress_count == 0 =>
            {
                return;
            }
            Self::Unrequested if is_due => {
                let cost = Duration::from_nanos(byte_count * BYTE_COST_NS);
                let turn = CpuAccount::get_current().wait_for_background_turn(Some(cost));
                let span = timeline.start_span(TimeCause::CpuQueue);
                Self::Waiting(Box::pin(async move {
                    let _span = span;
                    timeout(TURN_TIMEOUT, turn).await.is_ok()
                }))
            }
            _ if byte_count == 0 => Self::Unrequested,
            _ => return,
        };
    }

    /// Waits until the requested turn has come or is refused, and returns whether it has come. It is cancel safe.
    pub async fn wait_for_turn(&mut self) -> bool {
        let Self::Waiting(turn) = self else {
            return pending().await;
        };
        let has_turn = turn.await;
        *self = Self::Granted;
        has_turn
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ed25519_zebra::{SigningKey, VerificationKeyBytes};
    use gannet_core::{
        Body, Changes, Checkpoint, DeviceKey, EpochId, Genesis, MemoryHistory, Origin, PeerKey,
        RepositoryId, SegmentBuilder, VerifiedSegment,
    };
    use gannet_sync::session::{Access, Initiator, InitiatorEvent};
    use tokio::sync::Semaphore;

    use super::*;

    fn sign_segment(
        repository: RepositoryId,
        origin: Origin,
        create_body: impl FnOnce(PeerKey) -> Body,
    ) -> VerifiedSegment {
        let key = SigningKey::from([1; 32]);
        let author = PeerKey(VerificationKeyBytes::from(&key).into());
        let mut builder = SegmentBuilder::new(repository, origin, Vec::new());
        builder.push(create_body(author)).unwrap();
        let segment = builder.finish(|message| key.sign(message).to_bytes());
        segment.unwrap().verify(author).unwrap()
    }

    /// Returns the first two segments of a repository.
    fn create_segments(nonce_byte: u8) -> [VerifiedSegment; 2] {
        let genesis = sign_segment(RepositoryId::ZERO, Origin::Genesis, |signing| {
            let creator = DeviceKey {
                signing,
                agreement: [9; 32],
                binding: None,
            };
            Body::Genesis(Box::new(Genesis {
                nonce: [nonce_byte; 32],
                creator,
                recovery: None,
                label: Default::default(),
            }))
        });
        let origin = Origin::After(genesis.get_last_locator());
        let change = sign_segment(genesis.get_repository(), origin, |_| {
            Body::Changes(Changes {
                epoch: EpochId::default(),
                roots: Vec::new(),
                ciphertext: vec![0; 100].into(),
            })
        });
        [genesis, change]
    }

    #[tokio::test(start_paused = true)]
    async fn overloaded_thread_acknowledges_a_push_and_refuses_only_if_a_pull_remains() {
        for has_pull in [true, false] {
            let [mut relay, mut device] = [(); 2].map(|()| MemoryHistory::default());
            let mut initiator = Initiator::new(PeerKey([1; 32]), PeerKey([2; 32]));
            for (nonce_byte, relay_count, device_count) in
                [(0, 1, 2), (1, 1 + usize::from(has_pull), 1)]
            {
                let segments = create_segments(nonce_byte);
                let repository = segments[0].get_repository();
                relay
                    .append(repository, segments[..relay_count].to_vec())
                    .unwrap();
                device
                    .append(repository, segments[..device_count].to_vec())
                    .unwrap();
                initiator.start(repository, Checkpoint::default());
            }
            let mut responder = Responder::new(PeerKey([1; 32]), Access::Replicate);
            let permits = Arc::new(Semaphore::new(1));
            let _permit = permits.clone().try_acquire_owned().unwrap();
            let (mut admission, mut is_refused) = (PullAdmission::PushOnly { _permit }, false);
            for _ in 0..10 {
                admission.prepare_step(&mut responder);
                while let Some(frame) = responder.poll_frame(&relay) {
                    initiator.handle_frame(&device, frame).unwrap();
                }
                admission.handle_step(&responder, &Timeline::DISABLED);
                is_refused = timeout(Duration::ZERO, admission.wait_for_turn()).await == Ok(false);
                if is_refused {
                    break;
                }
                let writes = responder.poll_writes(&relay);
                if !writes.is_empty() {
                    let outcomes = relay.write(writes).unwrap();
                    responder.handle_written(&relay, outcomes);
                }
                while let Some(frame) = initiator.poll_frame(&device) {
                    responder.handle_frame(&relay, frame).unwrap();
                }
            }

            let writes = initiator.poll_writes(&device);
            let outcomes = device.write(writes).unwrap();
            initiator.handle_written(&device, outcomes);
            let events = std::iter::from_fn(|| initiator.poll_event());
            let pushed_count = events
                .filter(|event| matches!(event, InitiatorEvent::Pushed(_)))
                .count();
            let statistics = responder.get_statistics();
            assert_eq!(
                (
                    pushed_count,
                    statistics.operations_received,
                    statistics.operations_sent
                ),
                (2, 1, 0)
            );
            assert_eq!((is_refused, permits.available_permits()), (has_pull, 1));
        }
    }
}
