//! Rereads stored blocks in the background, so that damage is found while a holder can still refill it.

use std::{sync::Arc, time::Duration};

use gannet_node::{blocks::BlockService, driver::run_blocking};
use gannet_sealer::{SealError, Sealer};
use gannet_store::BlockStore;
use tokio::time::{Instant, sleep};

use crate::metrics::Metrics;

/// The interval of scrub steps and volume checks.
const STEP_INTERVAL: Duration = Duration::from_secs(5);
/// The least time from the start of one pass to the start of the next, so that a small store is left alone.
const MIN_PASS_INTERVAL: Duration = Duration::from_secs(24 * 3600);
/// The interval at which the sealed packs on the volumes are listed.
const VOLUME_AUDIT_INTERVAL: Duration = Duration::from_secs(3600);
/// The bucket is listed at the first of every so many of those.
const AUDITS_PER_BUCKET_AUDIT: u64 = 24;
/// The most bytes of one step, which bounds the delay of a shutdown.
const MAX_STEP_BYTES: u64 = 256 << 20;

/// Checks volumes and packs, and blocks at `bytes_per_second`, until the future is dropped.
pub async fn run_scrub(
    store: BlockStore,
    sealer: Sealer,
    service: BlockService,
    bytes_per_second: u64,
    metrics: Arc<Metrics>,
) {
    let step_bytes = bytes_per_second
        .saturating_mul(STEP_INTERVAL.as_secs())
        .min(MAX_STEP_BYTES);
    let (mut pass_start, mut delay) = (Instant::now(), STEP_INTERVAL);
    // A pass reads the spool, and then the sealed packs on the volumes.
    let mut is_spool_done = false;
    loop {
        sleep(delay).await;
        let is_due = step_bytes > 0 && Instant::now() >= pass_start;
        delay = STEP_INTERVAL;
        let (store, sealer) = (store.clone(), sealer.clone());
        let step = move || {
            store.check_volumes()?;
            if let Err(error) = store.check_packs() {
                tracing::error!(%error, "cannot check the lengths of the packs");
            }
            if !is_due {
                return Ok::<_, SealError>((0, false));
            }
            if is_spool_done {
                return sealer.scrub_packs(step_bytes);
            }
            let report = store.scrub(step_bytes)?;
            for (repository, block) in &report.damaged_blocks {
                tracing::warn!(%repository, %block, "dropped a damaged block");
            }
            Ok((report.checked.byte_count, report.is_pass_complete))
        };
        match run_blocking(step).await {
            Ok((byte_count, is_complete)) => {
                metrics.record_scrub(byte_count);
                if is_due {
                    delay = Duration::from_secs_f64(byte_count as f64 / bytes_per_second as f64);
                }
                if is_complete && is_spool_done {
                    tracing::debug!("scrub pass is complete");
                    pass_start = Instant::now().max(pass_start + MIN_PASS_INTERVAL);
                }
                is_spool_done ^= is_complete;
            }
            Err(error) => tracing::error!(%error, "scrub failed"),
        }
        service.check_damage();
    }
}

/// Compares the index with listings of the sealed packs, until the future is dropped.
pub async fn run_audits(sealer: Sealer) {
    for index in 0.. {
        sleep(VOLUME_AUDIT_INTERVAL).await;
        let sealer = sealer.clone();
        let audit = move || match index % AUDITS_PER_BUCKET_AUDIT {
            0 => sealer.audit_volumes().and(sealer.audit_bucket()),
            _ => sealer.audit_volumes(),
        };
        if let Err(error) = run_blocking(audit).await {
            tracing::error!(%error, "cannot compare the index with the sealed packs");
        }
    }
}
