//! Ends the locks whose time has passed, which `MemLs` keeps for ever.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use dav_server::{davpath::DavPath, ls::DavLockSystem, memls::MemLs};
use hyper::{HeaderMap, header::HeaderValue};
use parking_lot::Mutex;

/// The longest lock without a refresh. A tablet that leaves the camp blocks the others for this long.
const MAX_LOCK_SECONDS: u64 = 600;

pub(crate) struct Locks {
    pub table: Box<MemLs>,
    /// By token, the path of each lock and its end.
    deadlines: Mutex<HashMap<String, (DavPath, Instant)>>,
}

impl Locks {
    pub fn new() -> Self {
        Self {
            table: MemLs::new(),
            deadlines: Mutex::default(),
        }
    }

    /// Gives the `LOCK` request with `headers` a finite timeout.
    pub fn limit_timeout(headers: &mut HeaderMap) {
        let text = (headers.get("timeout")).and_then(|value| value.to_str().ok());
        let seconds = text.and_then(|text| {
            text.split(',')
                .next()?
                .trim()
                .strip_prefix("Second-")?
                .parse()
                .ok()
        });
        let seconds = seconds.unwrap_or(MAX_LOCK_SECONDS).min(MAX_LOCK_SECONDS);
        let value = HeaderValue::try_from(format!("Second-{seconds}"));
        headers.insert("timeout", value.expect("it is ASCII"));
    }

    /// Notes the ends of the locks on `path`, after one was taken or refreshed.
    pub async fn record_deadlines(&self, path: &DavPath) {
        for lock in self.table.discover(path).await {
            let remaining = (lock.timeout_at)
                .and_then(|time| time.duration_since(std::time::SystemTime::now()).ok());
            let deadline = Instant::now() + remaining.unwrap_or(Duration::ZERO);
            (self.deadlines.lock()).insert(lock.token, (*lock.path, deadline));
        }
    }

    pub async fn remove_expired(&self) {
        let now = Instant::now();
        let expired =
            Vec::from_iter((self.deadlines.lock()).extract_if(|_, (_, deadline)| *deadline <= now));
        for (token, (path, _)) in expired {
            // Its client may have unlocked it.
            let _ = self.table.unlock(&path, &token).await;
        }
    }
}
