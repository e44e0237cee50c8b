//! Waits for the daemon to fetch what a request needs, for as long as that makes progress.

use std::time::{Duration, Instant};

use gannet::TreePath;
use hyper::StatusCode;
use tokio::{task::block_in_place, time::sleep};

use crate::{failure::Failure, handler::Handler, location::Access};

const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// The time in which the connected remotes say whether they hold a file: a few round trips of a satellite link.
const HOLDER_TIMEOUT: Duration = Duration::from_secs(3);
/// The time without a new block after which a transfer from a holder counts as stalled.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);

impl Handler {
    /// Returns once the files at or below `path` are here and merged. Otherwise it returns why they are not, and
    /// the daemon keeps fetching them.
    pub async fn fetch_files(
        &self,
        access: &Access,
        path: &TreePath,
    ) -> Result<Option<Failure>, Failure> {
        let (repository, id) = (&access.repository, access.repository.get_id());
        let mut awaited = Vec::new();
        // The versions of a merge can show that it needs their ancestor.
        loop {
            let absent = block_in_place(|| access.editor.demand_files(path))?;
            if absent.is_empty() || absent == awaited {
                return Ok(None);
            }
            awaited = absent;
            self.sync_service.notify_changed(id);
            let (mut stored_bytes, mut progress_time) = (None, Instant::now());
            let reason = loop {
                let progress = block_in_place(|| repository.get_fetch_progress(&awaited))?;
                if stored_bytes.replace(progress.stored_bytes) != Some(progress.stored_bytes)
                    && progress.unheld.is_empty()
                {
                    progress_time = Instant::now();
                }
                if progress.is_complete {
                    break None;
                } else if !self.sync_service.is_connected(&id) {
                    break Some("no remote is connected");
                } else if progress.is_over_budget {
                    break Some("today's budget is used up");
                } else if !progress.unheld.is_empty() && progress_time.elapsed() > HOLDER_TIMEOUT {
                    if block_in_place(|| repository.request_versions(&progress.unheld))? {
                        self.sync_service.notify_changed(id);
                    }
                    break Some("no connected remote holds it");
                } else if progress_time.elapsed() > STALL_TIMEOUT {
                    break Some("its transfer has stalled");
                }
                sleep(POLL_INTERVAL).await;
            };
            if let Some(reason) = reason {
                let message = format!(
                    "{path:?} is not on the gateway's device, and {reason}. It is fetched as soon as possible."
                );
                return Ok(Some(Failure::new(StatusCode::SERVICE_UNAVAILABLE, message)));
            }
        }
    }
}
