//! Divides a network thread's time among peers, so that one with little work never waits behind those with much.
//!
//! Each peer key has an account, which every poll of its tasks is charged to. An account runs until it has
//! used up its turn. Whenever the runtime has nothing else to do, the waiting account that has used the least
//! time gets another. Work that can wait starts in background turns, which get an eighth of a busy thread's time.
//! `journal/relay-overload.md` has the measurements.

use std::{
    collections::HashMap,
    future::poll_fn,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Poll, Waker},
    time::{Duration, Instant},
};

use gannet_core::PeerKey;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, oneshot},
    task::yield_now,
};

use crate::{Service, ServiceQueue, TimeCause, Timeline};

/// The time that a turn adds to an account. A new one starts with a turn.
const TURN_NS: u64 = 500_000;
/// The most that one poll is charged, since the elapsed time includes preemption by other threads.
const MAX_CHARGE_NS: u64 = 1_000_000;
/// The time that a sync of a few hundred kB takes.
const SMALL_SERVICE_NS: u64 = 5_000_000;
/// The time of an urgent account counts towards its rank divided by this.
const URGENT_SERVICE_DIVISOR: u64 = 16;
/// A longer wait for a turn shows that the thread is overloaded: about 1,000 accounts then wait, and their acknowledgements with them.
const MAX_WAIT: Duration = Duration::from_secs(2);
/// With so many waiting accounts the thread is congested. With fewer, a long wait shows only that it was paused.
const MIN_CONGESTED_ACCOUNT_COUNT: usize = 64;
/// The bounds on what a background turn without an estimate is expected to cost.
const BACKGROUND_COST_NS: [u64; 2] = [TURN_NS / 8, 8 * TURN_NS];
/// A busy thread starts background work for its time divided by this.
const BACKGROUND_SHARE_DIVISOR: u64 = 8;

tokio::task_local! {
    static CURRENT_ACCOUNT: CpuAccount;
}

/// The accounts of one runtime. Clones share them.
#[derive(Clone)]
pub struct FairQueue(Arc<Queue>);

/// The time that the tasks of one peer have used. The default has no limit.
#[derive(Clone, Default)]
pub struct CpuAccount(Option<Arc<Account>>);

struct Queue {
    accounts: Mutex<HashMap<PeerKey, Weak<Account>>>,
    waiting: Mutex<ServiceQueue<Arc<Account>>>,
    /// The tasks that wait for a background turn, each with its expected cost in nanoseconds.
    background: Mutex<ServiceQueue<(oneshot::Sender<()>, u64)>>,
    /// What all accounts were charged since the last turn.
    charged_ns: Arc<AtomicU64>,
    has_changed: Arc<Notify>,
}

struct Account {
    queue: Weak<Queue>,
    queue_charged_ns: Arc<AtomicU64>,
    balance: Mutex<Balance>,
}

struct Balance {
    /// In nanoseconds.
    service: Service,
    /// What is left of the latest turn.
    remaining_ns: u64,
    is_urgent: bool,
    /// What was charged since the last background turn without an estimate, if there was one.
    background_ns: Option<u64>,
    /// The tasks that wait for the next turn. The account is in `Queue::waiting` unless it is empty.
    wakers: Vec<Waker>,
}

impl FairQueue {
    /// Creates a queue for tasks of the current runtime. Once it is dropped, its accounts have no limit.
    pub fn start() -> Self {
        let queue = Arc::new(Queue {
            accounts: Mutex::default(),
            waiting: Mutex::new(ServiceQueue::new(SMALL_SERVICE_NS)),
            background: Mutex::new(ServiceQueue::new(SMALL_SERVICE_NS)),
            charged_ns: Arc::default(),
            has_changed: Arc::default(),
        });
        let has_changed = queue.has_changed.clone();
        tokio::spawn(grant_turns(Arc::downgrade(&queue), has_changed));
        Self(queue)
    }

    /// Returns whether further peers would only keep the present ones from finishing.
    pub fn is_overloaded(&self) -> bool {
        let waiting = self.0.waiting.lock();
        let is_overdue = |time: Instant| time.elapsed() > MAX_WAIT;
        waiting.len() >= MIN_CONGESTED_ACCOUNT_COUNT
            && waiting.get_oldest_arrival_time().is_some_and(is_overdue)
    }

    /// Returns whether so many accounts wait that work which can wait should not start.
    pub fn is_congested(&self) -> bool {
        self.0.waiting.lock().len() >= MIN_CONGESTED_ACCOUNT_COUNT
    }

    /// Returns the account that all connections of `key` share.
    pub fn get_account(&self, key: PeerKey) -> CpuAccount {
        let mut accounts = self.0.accounts.lock();
        if let Some(account) = accounts.get(&key).and_then(Weak::upgrade) {
            return CpuAccount(Some(account));
        }
        if accounts.len() == accounts.capacity() {
            accounts.retain(|_, account| account.strong_count() > 0);
            let live_count = accounts.len();
            accounts.reserve(live_count);
        }
        let account = Arc::new(Account {
            queue: Arc::downgrade(&self.0),
            queue_charged_ns: self.0.charged_ns.clone(),
            balance: Mutex::new(Balance {
                service: Service::default(),
                remaining_ns: TURN_NS,
                is_urgent: false,
                background_ns: None,
                wakers: Vec::new(),
            }),
        });
        accounts.insert(key, Arc::downgrade(&account));
        CpuAccount(Some(account))
    }
}

impl CpuAccount {
    /// Returns the account of the enclosing [`Self::run`], or one without a limit.
    pub fn get_current() -> Self {
        CURRENT_ACCOUNT.try_with(Self::clone).unwrap_or_default()
    }

    /// Lets the account's tasks run at once from now on.
    pub fn remove_limit(&self) {
        if let Some(account) = &self.0 {
            account.balance.lock().remaining_ns = u64::MAX;
        }
    }

    /// Sets whether the account's work goes before equal work of others.
    pub fn set_urgent(&self, is_urgent: bool) {
        if let Some(account) = &self.0 {
            account.balance.lock().is_urgent = is_urgent;
        }
    }

    /// Returns [`FairQueue::is_congested`], or `false` if the account has no limit.
    pub fn is_congested(&self) -> bool {
        self.get_queue().is_some_and(|queue| queue.is_congested())
    }

    /// Waits before work that can wait, such as an update or a long pull, and that takes `expected_time`. Without an
    /// estimate, it is taken to cost as much as the account has used since its previous such turn.
    ///
    /// The turns are bounded by their cost and not by their number, since most of that cost follows in other tasks.
    pub async fn wait_for_background_turn(self, expected_time: Option<Duration>) {
        let (sender, receiver) = oneshot::channel();
        if let Some((account, FairQueue(queue))) = self.0.as_ref().zip(self.get_queue()) {
            let (balance, now) = (&mut *account.balance.lock(), Instant::now());
            let previous_ns = balance.background_ns.take().unwrap_or(0);
            let cost_ns = match expected_time {
                Some(time) => time.as_nanos() as u64,
                None => {
                    balance.background_ns = Some(0);
                    previous_ns.clamp(BACKGROUND_COST_NS[0], BACKGROUND_COST_NS[1])
                }
            };
            (queue.background.lock()).push(&mut balance.service, now, (sender, cost_ns));
            balance.service.turn_time = Some(now);
            queue.has_changed.notify_one();
        } else {
            return;
        }
        // It fails once the queue is dropped, which ends every limit.
        drop(receiver.await);
    }

    /// Returns the queue, unless the account has no limit.
    fn get_queue(&self) -> Option<FairQueue> {
        let is_limited = |account: &&Arc<Account>| account.balance.lock().remaining_ns <= TURN_NS;
        let account = self.0.as_ref().filter(is_limited)?;
        account.queue.upgrade().map(FairQueue)
    }

    /// Runs `task` at this account's expense.
    pub fn run<F: Future>(self, task: F) -> impl Future<Output = F::Output> {
        self.run_measured(Timeline::default(), task)
    }

    /// As [`Self::run`], and records each wait for a turn on `timeline`.
    pub fn run_measured<F: Future>(
        self,
        timeline: Timeline,
        task: F,
    ) -> impl Future<Output = F::Output> {
        let mut wait_start = None;
        // An `async fn` would hold a second copy of `task`.
        let mut task = Box::pin(CURRENT_ACCOUNT.scope(self.clone(), task));
        poll_fn(move |context| {
            let Some(account) = &self.0 else {
                return task.as_mut().poll(context);
            };
            if !account.try_start(context.waker()) {
                wait_start.get_or_insert_with(Instant::now);
                return Poll::Pending;
            }
            let start_time = Instant::now();
            if let Some(wait_start) = wait_start.take() {
                timeline.record_interval(TimeCause::CpuQueue, wait_start..start_time);
            }
            let result = task.as_mut().poll(context);
            let elapsed_ns = start_time.elapsed().as_nanos() as u64;
            let (balance, charge_ns) =
                (&mut *account.balance.lock(), elapsed_ns.min(MAX_CHARGE_NS));
            balance.service.amount += if balance.is_urgent {
                charge_ns / URGENT_SERVICE_DIVISOR
            } else {
                charge_ns
            };
            balance.remaining_ns = balance.remaining_ns.saturating_sub(charge_ns);
            (balance.background_ns.iter_mut()).for_each(|total_ns| *total_ns += charge_ns);
            account.queue_charged_ns.fetch_add(charge_ns, Relaxed);
            result
        })
    }
}

impl Account {
    /// Returns whether a task may run now. Otherwise the next turn wakes `waker`.
    fn try_start(self: &Arc<Self>, waker: &Waker) -> bool {
        if self.balance.lock().remaining_ns > 0 {
            return true;
        }
        // Dropping the queue locks the balance, so the queue outlives this guard.
        let Some(queue) = self.queue.upgrade() else {
            return true;
        };
        let mut balance = self.balance.lock();
        if balance.wakers.is_empty() {
            (queue.waiting.lock()).push(&mut balance.service, Instant::now(), self.clone());
            queue.has_changed.notify_one();
        }
        if !balance.wakers.iter().any(|known| known.will_wake(waker)) {
            balance.wakers.push(waker.clone());
        }
        false
    }

    fn start_turn(&self) {
        let mut balance = self.balance.lock();
        balance.remaining_ns = balance.remaining_ns.max(TURN_NS);
        balance.service.turn_time = Some(Instant::now());
        let wakers = std::mem::take(&mut balance.wakers);
        drop(balance);
        wakers.into_iter().for_each(Waker::wake);
    }
}

impl Drop for Queue {
    fn drop(&mut self) {
        while let Some(account) = self.waiting.get_mut().pop() {
            account.start_turn();
        }
        self.has_changed.notify_one();
    }
}

async fn grant_turns(queue: Weak<Queue>, has_changed: Arc<Notify>) {
    // The cost of the background turns that may start. It is negative after one that exceeded it.
    let mut credit_ns = 0;
    loop {
        // Tokio resumes this task after it has polled the sockets, which it does when no other task is ready or after 61 polls.
        yield_now().await;
        let Some(queue) = queue.upgrade() else { return };
        let (next, charged_ns) = (
            queue.waiting.lock().pop(),
            queue.charged_ns.swap(0, Relaxed),
        );
        credit_ns = match next.is_none() && charged_ns == 0 {
            true => TURN_NS as i64,
            false => {
                (credit_ns + (charged_ns / BACKGROUND_SHARE_DIVISOR) as i64).min(TURN_NS as i64)
            }
        };
        while credit_ns > 0
            && let Some((sender, cost_ns)) = { queue.background.lock().pop() }
        {
            credit_ns -= sender.send(()).map_or(0, |()| cost_ns as i64);
        }
        next.inspect(|account| account.start_turn());
        let is_empty = queue.waiting.lock().is_empty() && queue.background.lock().is_empty();
        drop(queue);
        if is_empty {
            has_changed.notified().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{
        sync::atomic::{AtomicU64, Ordering::Relaxed},
        time::Duration,
    };

    use tokio::task::JoinSet;

    use super::*;

    /// Returns a task that is always ready, and adds 1 to `poll_count` in each of its polls of 0.25 ms.
    fn create_busy_task(poll_count: Arc<AtomicU64>) -> impl Future<Output = ()> {
        poll_fn(move |context| {
            let start_time = Instant::now();
            while start_time.elapsed() < Duration::from_nanos(TURN_NS / 2) {}
            poll_count.fetch_add(1, Relaxed);
            context.waker().wake_by_ref();
            Poll::Pending
        })
    }

    async fn wait_for_polls(poll_count: &AtomicU64, expected: u64) {
        while poll_count.load(Relaxed) < expected {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }

    #[tokio::test]
    async fn new_peer_does_not_wait_for_the_busy_ones() {
        let (queue, poll_count) = (FairQueue::start(), Arc::<AtomicU64>::default());
        let mut tasks = JoinSet::new();
        for byte in 0..20 {
            let account = queue.get_account(PeerKey([byte; 32]));
            tasks.spawn(account.run(create_busy_task(poll_count.clone())));
        }
        wait_for_polls(&poll_count, 200).await;
        let initial_count = poll_count.load(Relaxed);
        let account = queue.get_account(PeerKey([255; 32]));
        for _ in 0..5 {
            tokio::spawn(account.clone().run(async {})).await.unwrap();
        }
        // In arrival order, each of the five tasks would follow 20 polls.
        assert!(poll_count.load(Relaxed) - initial_count <= 30);
    }

    #[tokio::test]
    async fn queue_is_overloaded_only_while_many_wait_long() {
        let (queue, now) = (FairQueue::start(), Instant::now());
        let add_waiters = |count, wait: Duration| {
            for _ in 0..count {
                let account = queue.get_account(PeerKey([0; 32])).0.unwrap();
                (queue.0.waiting.lock()).push(&mut Service::default(), now - wait, account);
            }
        };
        add_waiters(MIN_CONGESTED_ACCOUNT_COUNT - 1, 2 * MAX_WAIT);
        assert!(!queue.is_overloaded());
        add_waiters(1, 2 * MAX_WAIT);
        assert!(queue.is_overloaded());
        while queue.0.waiting.lock().pop().is_some() {}
        add_waiters(2 * MIN_CONGESTED_ACCOUNT_COUNT, Duration::ZERO);
        assert!(!queue.is_overloaded() || now.elapsed() > MAX_WAIT);
    }

    #[tokio::test]
    async fn background_work_of_many_keys_neither_delays_a_busy_one_nor_starves() {
        let (queue, mut tasks) = (FairQueue::start(), JoinSet::new());
        let [background_count, poll_count] = [(); 2].map(|()| Arc::<AtomicU64>::default());
        for byte in 1..=250 {
            let (account, count) = (
                queue.get_account(PeerKey([byte; 32])),
                background_count.clone(),
            );
            tasks.spawn(async move {
                loop {
                    account.clone().wait_for_background_turn(None).await;
                    count.fetch_add(1, Relaxed);
                }
            });
        }
        let account = queue.get_account(PeerKey([0; 32]));
        tasks.spawn(account.run(create_busy_task(poll_count.clone())));
        wait_for_polls(&background_count, 1000).await;
        // With a turn for each key, the busy one would have had 4, of 2 polls each.
        assert!(poll_count.load(Relaxed) > 50);
    }

    #[tokio::test]
    async fn background_turns_of_a_busy_thread_follow_their_cost() {
        let (queue, mut tasks) = (FairQueue::start(), JoinSet::new());
        let [background_count, poll_count] = [(); 2].map(|()| Arc::<AtomicU64>::default());
        let account = queue.get_account(PeerKey([0; 32]));
        tasks.spawn(account.run(create_busy_task(poll_count.clone())));
        wait_for_polls(&poll_count, 1).await;
        for byte in 1..=250 {
            let (account, count) = (
                queue.get_account(PeerKey([byte; 32])),
                background_count.clone(),
            );
            tasks.spawn(async move {
                account
                    .wait_for_background_turn(Some(Duration::from_millis(5)))
                    .await;
                count.fetch_add(1, Relaxed);
            });
        }
        wait_for_polls(&background_count, 3).await;
        // The first two cost 10 ms, for which the thread must be busy for 80 ms. One poll is charged at most 1 ms.
        assert!(poll_count.load(Relaxed) > 60);
    }

    #[tokio::test]
    async fn urgent_account_overtakes_others_that_started_with_it() {
        let queue = FairQueue::start();
        let (counts, mut tasks) = ([(); 2].map(|()| Arc::default()), JoinSet::new());
        for byte in 0..=20 {
            let account = queue.get_account(PeerKey([byte; 32]));
            account.set_urgent(byte == 20);
            let count = Arc::clone(&counts[usize::from(byte == 20)]);
            tasks.spawn(account.run(create_busy_task(count)));
        }
        wait_for_polls(&counts[1], 16).await;
        // In equal turns, each of the others would have had 16 polls too.
        assert!(counts[0].load(Relaxed) < 20 * 8);
    }

    #[tokio::test]
    async fn tasks_of_one_key_share_its_time() {
        let queue = FairQueue::start();
        let (counts, mut tasks) = ([(); 2].map(|()| Arc::default()), JoinSet::new());
        for index in std::iter::repeat_n(0, 30).chain([1]) {
            let account = queue.get_account(PeerKey([index as u8; 32]));
            tasks.spawn(account.run(create_busy_task(Arc::clone(&counts[index]))));
        }
        wait_for_polls(&counts[1], 100).await;
        // Preemption can make each poll of the single task cost 4 times as much.
        assert!(counts[0].load(Relaxed) < 5 * counts[1].load(Relaxed));
    }
}
