//! Names the gateway client that made a change. The name is in the message, so that every release shows it.

use crate::{LogEntry, LogEvent};

const SEPARATOR: &str = " by ";
const SUFFIX: &str = " through the gateway";

/// Returns the message of a commit in which the client `name` did `action`.
pub fn format_message(action: &str, name: &str) -> String {
    format!("{action}{SEPARATOR}{name}{SUFFIX}")
}

impl LogEntry {
    /// Returns the gateway client for which the author says that it wrote this operation.
    pub fn get_editor(&self) -> Option<&str> {
        let LogEvent::Changed(payload) = &self.event else {
            return None;
        };
        let (_, name) = payload
            .message
            .strip_suffix(SUFFIX)?
            .split_once(SEPARATOR)?;
        Some(name)
    }
}
