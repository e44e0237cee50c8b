//! What is not sealed or uploaded yet: its report, and `relay flush`.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use prometheus_client::{
    metrics::{
        counter::{ConstCounter, Counter},
        family::Family,
        gauge::ConstGauge,
    },
    registry::Registry,
};
use serde::{Deserialize, Serialize};

use crate::{OperatorReport, OperatorRequest, RelayError, archiver::Archiver};

/// The attempts of a flush.
const FLUSH_ATTEMPT_COUNT: usize = 8;
const FLUSH_RETRY_DELAY: Duration = Duration::from_millis(250);

/// The state of a relay's spool and bucket.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct SpoolReport {
    /// The URL and endpoint of the bucket, if there is one.
    pub object_store: Option<String>,
    /// The bytes of blocks that are not sealed.
    pub spool_bytes: u64,
    /// The time for which the oldest of them has waited.
    pub oldest_age_seconds: u64,
    /// The bytes of blocks that the bucket lacks, or 0 without one.
    pub unuploaded_block_bytes: u64,
    /// The bytes of operations that it may lack.
    pub unuploaded_operation_bytes: u64,
    /// The bytes of its blocks that the data directory caches.
    pub cache_bytes: u64,
    /// Whether repositories are being restored from it.
    pub is_rebuilding: bool,
    /// Why sealing, uploading, reading or restoring last failed, unless it has succeeded since.
    pub error: Option<String>,
}

impl Archiver {
    /// Answers the operator, once the bucket has a changed rule or has failed to take it.
    pub fn handle_request(&self, request: OperatorRequest) -> Result<OperatorReport, RelayError> {
        let changes_rules = !matches!(
            request,
            OperatorRequest::Usage { .. } | OperatorRequest::Flush
        );
        if let OperatorRequest::Flush = request {
            self.flush_spool()?;
        }
        let report = self.administration.handle_request(request)?;
        let upload_error = changes_rules.then(|| self.upload_rules().err()).flatten();
        let mut spool = self.report_spool()?;
        if let Some(error) = upload_error {
            spool.error = Some(format!(
                "the rule is in force, but the bucket lacks it yet: {error}"
            ));
        }
        Ok(OperatorReport { spool, ..report })
    }

    pub fn report_spool(&self) -> Result<SpoolReport, RelayError> {
        let content = self.administration.accounting.sealer.get_status()?;
        let (unuploaded_operation_bytes, error) = self.get_backlog()?;
        Ok(SpoolReport {
            object_store: (self.bucket.as_ref()).map(|bucket| bucket.storage.to_string()),
            spool_bytes: content.spool_bytes,
            oldest_age_seconds: content.oldest_age.as_secs(),
            unuploaded_block_bytes: content.unuploaded_bytes,
            unuploaded_operation_bytes,
            cache_bytes: content.cache_bytes,
            is_rebuilding: self.is_rebuilding(),
            error: (self.rebuild.find_error()).or(error).or(content.error),
        })
    }

    /// Waits for a rebuild, and then seals and uploads all that the relay has now.
    pub fn flush_spool(&self) -> Result<(), RelayError> {
        let flush = || {
            while self.is_rebuilding() && self.rebuild.find_error().is_none() {
                if self.wait_for_stop(FLUSH_RETRY_DELAY / 10) {
                    break;
                }
            }
            // Operations go first: content without them would be of no use to a rebuild.
            self.upload_history()?;
            self.upload_rules()?;
            self.administration.accounting.sealer.flush()?;
            self.seal_history_locally()
        };
        for _ in 1..FLUSH_ATTEMPT_COUNT {
            match flush() {
                Err(_) if !self.wait_for_stop(FLUSH_RETRY_DELAY) => {}
                result => return result,
            }
        }
        flush()
    }

    /// Describes the spool of a relay with a bucket. It is an error while the bucket fails.
    pub fn check_bucket_health(&self) -> Result<String, String> {
        if self.bucket.is_none() {
            return Ok(String::new());
        }
        let report = self.report_spool().map_err(|error| error.to_string())?;
        let details = format!(
            "spool_bytes {}\nunuploaded_block_bytes {}\nunuploaded_operation_bytes {}\nrebuilding {}",
            report.spool_bytes,
            report.unuploaded_block_bytes,
            report.unuploaded_operation_bytes,
            u8::from(report.is_rebuilding),
        );
        match report.error {
            Some(error) => Err(format!("{error}\n{details}")),
            None => Ok(details + "\n"),
        }
    }

    #[rustfmt::skip]
    pub fn register_metrics(&self, registry: &mut Registry) {
        let Ok(report) = self.report_spool() else { return };
        for (name, help, value) in [
            ("spool_bytes", "Bytes of blocks that are not sealed", report.spool_bytes),
            ("spool_age_seconds", "Age of the oldest block that is not sealed", report.oldest_age_seconds),
            ("unuploaded_block_bytes", "Bytes of blocks that the bucket lacks", report.unuploaded_block_bytes),
            ("unuploaded_operation_bytes", "Bytes of operations that the bucket may lack", report.unuploaded_operation_bytes),
            ("cache_bytes", "Bytes of the bucket's blocks on the local disk", report.cache_bytes),
            ("rebuilding", "Whether repositories are being restored from the bucket", report.is_rebuilding.into()),
            ("sealing_failed", "Whether the last attempt to seal, upload, read or restore failed", report.error.is_some().into()),
        ] {
            registry.register(name, help, ConstGauge::new(value as f64));
        }
        let Some(counts) = self.bucket.as_ref().map(|bucket| bucket.storage.get_counts()) else { return };
        let requests = Family::<[(&str, &str); 1], Counter>::default();
        for (kind, count) in [("read", &counts.reads), ("write", &counts.writes), ("list", &counts.lists), ("delete", &counts.deletions)] {
            requests.get_or_create(&[("kind", kind)]).inc_by(count.load(Relaxed));
        }
        registry.register("bucket_requests", "Requests to the bucket, without retries", requests);
        for (name, help, count) in [
            ("bucket_errors", "Requests that failed after their retries", &counts.errors),
            ("bucket_read_bytes", "Bytes read from the bucket", &counts.read_bytes),
            ("bucket_written_bytes", "Bytes written to the bucket", &counts.written_bytes),
        ] {
            registry.register(name, help, ConstCounter::new(count.load(Relaxed)));
        }
    }

    fn is_rebuilding(&self) -> bool {
        (self.bucket.as_ref()).is_some_and(|bucket| bucket.catalog.is_rebuilding())
    }
}
