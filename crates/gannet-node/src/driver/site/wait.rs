//! Records the time for which the site's scheduler holds work back.

use std::time::{Duration, Instant};

use gannet_transport::{SpanGuard, TimeCause, Timeline};

use super::SiteService;

/// A wait counts as [`TimeCause::Timer`] if its timeout ends it, and otherwise as [`TimeCause::Neighbor`].
pub(super) struct WaitRecorder {
    timeline: Timeline,
    clock_origin: Instant,
    span: Option<SpanGuard>,
    /// The scheduler's timeout, and since when it has had that value.
    timeout: Option<(Duration, Instant)>,
}

impl WaitRecorder {
    pub fn new(service: &SiteService, is_enabled: bool) -> Self {
        Self {
            timeline: match is_enabled {
                true => service.timeline.clone(),
                false => Timeline::default(),
            },
            clock_origin: service.start_time.into_std(),
            span: None,
            timeout: None,
        }
    }

    /// Takes a decision: whether it `has_released` work, whether work `is_waiting` still, and its `timeout`.
    pub fn record_decision(
        &mut self,
        has_released: bool,
        is_waiting: bool,
        timeout: Option<Duration>,
    ) {
        let now = Instant::now();
        let previous = (self.timeout).take_if(|(previous, _)| Some(*previous) != timeout);
        if let Some((previous, start_time)) = previous
            && has_released
            && self.clock_origin + previous <= now
        {
            (self.timeline).record_interval(TimeCause::Timer, start_time..now);
        }
        self.timeout = self.timeout.or(timeout.map(|timeout| (timeout, now)));
        if is_waiting != self.span.is_some() {
            self.span = is_waiting.then(|| self.timeline.start_span(TimeCause::Neighbor));
        }
    }
}
