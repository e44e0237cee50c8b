//! The state of one repository with one remote.
//!
//! | State | Left when | Next state |
//! |---|---|---|
//! | `Idle` | A [`Cause`] arrives | `Due` |
//! | `Due` | The scheduler gives it a [`Role`] | `Running` |
//! | `Running` | The exchange ends | `Due` if it was truncated or a cause arrived meanwhile, else `Idle` |

use std::time::Duration;

use gannet_core::PeerKey;

/// Why a repository needs an exchange.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// The connection is new, the user asked, or an exchange failed.
    Restart,
    /// This device has written operations.
    OwnOperations,
    /// Another connection has stored operations, which the remote may lack.
    ForeignOperations,
    /// The remote has announced operations.
    Announcement,
}

/// How an exchange ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExchangeResult {
    /// The two sides match.
    Complete,
    /// Its role did not suffice, so another exchange follows.
    Truncated,
    /// It failed.
    Failed,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Entry {
    pub state: State,
    /// The exchanges that have failed in a row.
    pub failure_count: u32,
    /// When the latest exchange of this connection started.
    pub start_time: Option<Duration>,
    /// Whether an exchange of this connection has succeeded.
    pub has_synced: bool,
    /// Whether it has followed since its last ordinary exchange, so that the relay may hold more than the checkpoint shows.
    pub has_followed: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) enum State {
    #[default]
    Idle,
    Due(Request),
    Running {
        role: Role,
        request: Request,
        /// The causes that arrived after the start.
        next: Option<Request>,
    },
}

/// The causes that one exchange serves.
#[derive(Clone, Copy, Debug)]
pub(super) struct Request {
    pub first_time: Duration,
    pub latest_time: Duration,
    /// Whether the remote may have operations that the checkpoint does not cover.
    pub needs_pull: bool,
    /// Whether no push or sync is reported before it is served.
    pub is_required: bool,
    /// Whether a [`Role::Limited`] exchange was truncated.
    pub exceeds_limit: bool,
    /// How many leaders have timed out. [`MAX_TIMEOUT_COUNT`] also stands for a declined `Follow`.
    pub timeout_count: u8,
}

/// After this many leaders have timed out, a device acts alone.
pub(super) const MAX_TIMEOUT_COUNT: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    /// An ordinary exchange, whatever the neighbors do.
    Alone,
    /// An ordinary exchange for the whole site.
    Leader,
    /// An ordinary exchange that downloads at most this many bytes.
    Limited(usize),
    Follower(Wait),
}

/// A follower's wait for one leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Wait {
    pub leader: PeerKey,
    /// When the relay first answered or the leader changed, and when the follower last advanced.
    /// No timeout runs before the first answer, which may be queued on the uplink.
    pub times: Option<[Duration; 2]>,
    /// The most operations that were missing.
    pub missing_count: u64,
}

impl Request {
    pub fn new(cause: Cause, now: Duration) -> Self {
        Self {
            first_time: now,
            latest_time: now,
            needs_pull: matches!(cause, Cause::Restart | Cause::Announcement),
            is_required: matches!(cause, Cause::Restart | Cause::OwnOperations),
            exceeds_limit: false,
            timeout_count: 0,
        }
    }

    fn merge(self, later: Option<Self>) -> Self {
        later.map_or(self, |later| Self {
            latest_time: later.latest_time,
            needs_pull: self.needs_pull || later.needs_pull,
            is_required: self.is_required || later.is_required,
            ..self
        })
    }
}

impl Entry {
    pub fn add_request(&mut self, new: Request) {
        match &mut self.state {
            State::Idle => self.state = State::Due(new),
            State::Due(request) => *request = request.merge(Some(new)),
            State::Running { next, .. } => {
                *next = Some(next.map_or(new, |next| next.merge(Some(new))))
            }
        }
    }

    /// Ends the running exchange.
    pub fn finish_exchange(&mut self, result: ExchangeResult) {
        let State::Running {
            role,
            mut request,
            next,
        } = self.state
        else {
            return;
        };
        self.state = match result {
            ExchangeResult::Complete => {
                (self.failure_count, self.has_synced) = (0, true);
                self.has_followed = matches!(role, Role::Follower(_));
                next.map_or(State::Idle, State::Due)
            }
            ExchangeResult::Truncated => {
                (request.needs_pull, request.exceeds_limit) = (true, true);
                if matches!(role, Role::Follower(_)) {
                    request.timeout_count = MAX_TIMEOUT_COUNT;
                }
                State::Due(request.merge(next))
            }
            ExchangeResult::Failed => {
                self.failure_count = self.failure_count.saturating_add(1);
                next.map_or(State::Idle, State::Due)
            }
        };
    }

    pub fn get_role(&self) -> Option<Role> {
        match self.state {
            State::Running { role, .. } => Some(role),
            _ => None,
        }
    }

    /// Returns whether the latest exchange succeeded as a follower, and no required request is due or running.
    pub fn is_background_follower(&self) -> bool {
        let is_required = match self.state {
            State::Idle => false,
            State::Due(request) => request.is_required,
            State::Running { request, next, .. } => request.merge(next).is_required,
        };
        self.has_followed && self.has_succeeded() && !is_required
    }

    /// Returns whether an exchange of this connection has succeeded, and none has failed since.
    pub fn has_succeeded(&self) -> bool {
        self.has_synced && self.failure_count == 0
    }

    pub fn is_pending(&self) -> bool {
        matches!(self.state, State::Due(_) | State::Running { .. })
    }
}
