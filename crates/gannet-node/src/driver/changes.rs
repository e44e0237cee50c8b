//! Tells connections which repositories have gained operations.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use gannet_core::RepositoryId;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// Distributes change notices within one process. Clones share the subscribers.
#[derive(Clone, Debug, Default)]
pub struct ChangeFeed(Arc<Registry>);

/// Receives the notices of chosen repositories. Repeated notices coalesce, so none is ever dropped.
#[derive(Debug)]
pub struct Subscription {
    feed: ChangeFeed,
    id: SubscriptionId,
    topics: HashSet<Topic>,
    inbox: Arc<Inbox>,
}

/// Identifies a [`Subscription`], so that it can be left out of a notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct SubscriptionId(u64);

/// One repository, or `None` for all.
type Topic = Option<RepositoryId>;

#[derive(Debug, Default)]
struct Registry {
    next_id: AtomicU64,
    subscribers: Mutex<HashMap<Topic, HashMap<SubscriptionId, Arc<Inbox>>>>,
    /// For each repository that has changed, the value of `next_id` at its latest notice.
    last_notices: Mutex<HashMap<RepositoryId, u64>>,
    /// The position of each history up to which every segment has had a notice.
    positions: Mutex<HashMap<RepositoryId, u64>>,
}

#[derive(Debug, Default)]
struct Inbox {
    changed: Mutex<BTreeSet<RepositoryId>>,
    wakeup: Notify,
}

impl ChangeFeed {
    /// Returns a subscription that covers no repository yet.
    pub fn subscribe(&self) -> Subscription {
        Subscription {
            feed: self.clone(),
            id: SubscriptionId(self.0.next_id.fetch_add(1, Ordering::Relaxed)),
            topics: HashSet::new(),
            inbox: Arc::default(),
        }
    }

    /// Announces that `repository` has new durable operations.
    pub fn publish(&self, repository: RepositoryId) {
        self.publish_except(repository, None);
    }

    /// Returns whether `repository` has segments up to `position` without a notice. The caller must then publish one.
    pub fn advance_position(&self, repository: RepositoryId, position: u64) -> bool {
        let mut positions = self.0.positions.lock();
        let is_new = positions
            .get(&repository)
            .is_none_or(|known| *known < position);
        positions.extend(is_new.then_some((repository, position)));
        is_new
    }

    /// Forgets the position of a history that a repair has rewritten, so that its next one is new.
    pub fn reset_position(&self, repository: &RepositoryId) {
        self.0.positions.lock().remove(repository);
    }

    /// Records that the segments at `range` have their own notice, so that they are not sent back to their source.
    pub(super) fn record_received(&self, repository: RepositoryId, range: &Range<u64>) {
        if let Some(known) = self.0.positions.lock().get_mut(&repository)
            && range.contains(&(*known + 1))
        {
            *known = range.end - 1;
        }
    }

    pub(super) fn publish_except(
        &self,
        repository: RepositoryId,
        excluded_id: Option<SubscriptionId>,
    ) {
        let subscribers = self.0.subscribers.lock();
        self.0
            .last_notices
            .lock()
            .insert(repository, self.0.next_id.load(Ordering::Relaxed));
        let topics = [Some(repository), None];
        for (id, inbox) in topics
            .iter()
            .filter_map(|topic| subscribers.get(topic))
            .flatten()
        {
            if Some(*id) != excluded_id {
                inbox.changed.lock().insert(repository);
                inbox.wakeup.notify_one();
            }
        }
    }
}

impl Subscription {
    /// Adds `repository`, or every repository if it is `None`. A single repository counts from the
    /// creation of the subscription, so that no change is missed between reading it and adding it.
    pub fn add_topic(&mut self, repository: Option<RepositoryId>) {
        if self.topics.insert(repository) {
            let mut subscribers = self.feed.0.subscribers.lock();
            let entry = subscribers.entry(repository).or_default();
            entry.insert(self.id, self.inbox.clone());
            let last_notices = self.feed.0.last_notices.lock();
            let was_announced = |id: &RepositoryId| {
                last_notices
                    .get(id)
                    .is_some_and(|next_id| *next_id > self.id.0)
            };
            self.inbox
                .changed
                .lock()
                .extend(repository.filter(was_announced));
        }
    }

    pub(super) fn get_id(&self) -> SubscriptionId {
        self.id
    }

    /// Returns the repositories that changed since the last call, without waiting.
    pub fn take_changes(&self) -> BTreeSet<RepositoryId> {
        std::mem::take(&mut self.inbox.changed.lock())
    }

    /// Waits until [`Self::take_changes`] has something to return. It is cancel safe.
    pub async fn wait_for_change(&self) {
        while self.inbox.changed.lock().is_empty() {
            self.inbox.wakeup.notified().await;
        }
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        if self.topics.is_empty() {
            return;
        }
        let mut subscribers = self.feed.0.subscribers.lock();
        for topic in &self.topics {
            if let Some(inboxes) = subscribers.get_mut(topic) {
                inboxes.remove(&self.id);
                if inboxes.is_empty() {
                    subscribers.remove(topic);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn notices_coalesce_and_reach_only_other_subscribers_of_the_repository() {
        let feed = ChangeFeed::default();
        let [first, second] = [1, 2].map(|byte| RepositoryId([byte; 32]));
        let (mut one, mut all) = (feed.subscribe(), feed.subscribe());
        one.add_topic(Some(first));
        all.add_topic(None);
        feed.publish(second);
        feed.publish(second);
        feed.publish_except(first, Some(one.get_id()));
        assert_eq!(one.take_changes(), [].into());
        assert_eq!(all.take_changes(), [first, second].into());
        feed.publish(first);
        assert_eq!(one.take_changes(), [first].into());
        one.add_topic(Some(second));
        assert_eq!(one.take_changes(), [second].into());
        let mut late = feed.subscribe();
        late.add_topic(Some(first));
        assert_eq!(late.take_changes(), [].into());
        drop((one, all, late));
        assert!(feed.0.subscribers.lock().is_empty());
    }
}
