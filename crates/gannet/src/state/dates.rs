//! The state of a date: what had been committed by then, by each author's clock.

use std::collections::HashMap;

use gannet_core::{Locator, LogId};
use jiff::{Timestamp, civil, tz::TimeZone};

use crate::{LogEvent, LogOptions, Repository, Result};

/// Returns the Unix time of `text`. Without an offset it is local, and a date alone means its last second.
pub(super) fn parse_date(text: &str) -> Option<i64> {
    // Eight digits are also a date in ISO 8601, but are taken for an operation id.
    (text.as_bytes().get(4) == Some(&b'-')).then_some(())?;
    if let Ok(time) = text.parse::<Timestamp>() {
        return Some(time.as_second());
    }
    let time = match text.len() == "2027-03-14".len() {
        true => text.parse::<civil::Date>().ok()?.at(23, 59, 59, 0),
        false => text.parse().ok()?,
    };
    Some(TimeZone::system().to_timestamp(time).ok()?.as_second())
}

impl Repository {
    /// Returns, of each log, the last change before its first one that is dated after `time_s`.
    /// A clock that was reset therefore adds no later work.
    pub(super) fn list_heads_at(&self, time_s: i64) -> Result<Vec<Locator>> {
        let (state, mut heads) = (self.get_state()?, HashMap::<LogId, Vec<Locator>>::new());
        // The newest entry comes first.
        self.for_each_log_entry(&LogOptions::default(), |entry| {
            if let (LogEvent::Changed(payload), false) = (&entry.event, entry.is_revoked) {
                let (log, head) = (entry.locator.log, entry.locator);
                let known = heads.entry(log).or_default();
                // On a fork, an operation with a lower sequence number need not be an ancestor.
                if payload.time_s > time_s {
                    known.clear();
                } else if known.is_empty() || state.iter_log_branches(&log).nth(1).is_some() {
                    known.push(head);
                }
            }
            Ok(())
        })?;
        let mut heads = Vec::from_iter(heads.into_values().flatten());
        heads.sort_unstable();
        Ok(heads)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn date_includes_its_whole_day_and_digits_are_no_date() {
        assert_eq!(parse_date("1970-01-02T01:00+01:00"), Some(86_400));
        let noon = parse_date("2027-03-20 12:00").unwrap();
        assert_eq!(parse_date("2027-03-20"), Some(noon + 43_199));
        for text in ["20270314", "2027-02-30", "2027-03-14-final", "2027-03", ""] {
            assert_eq!(parse_date(text), None, "{text}");
        }
    }
}
