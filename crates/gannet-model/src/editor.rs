//! Names the gateway client that made a change. The name is in the message, so that every release shows it.

use crate::{LogEntry, LogEvent};

const SEPARATOR: &str = " by ";
const SUFFIX: &str = " through the gateway";

/// Returns whether `name` has 1 to 40 ASCII letters, digits, `-` and `_`. It becomes a user name and a part of file names.
pub fn is_valid_name(name: &str) -> bool {
    (1..=40).contains(&name.len())
        && (name.bytes()).all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
}

/// Returns the message of a commit in which the client `name` did `action`.
pub fn format_message(action: &str, name: &str) -> String {
    format!("{action}{SEPARATOR}{name}{SUFFIX}")
}

/// Returns the client that `message` names, if [`format_message`] wrote it.
pub fn parse_message(message: &str) -> Option<&str> {
    let (_, name) = message.strip_suffix(SUFFIX)?.split_once(SEPARATOR)?;
    Some(name).filter(|name| is_valid_name(name))
}

/// Names the author of a change that the device `device` signed, for `editor` if that is a gateway client.
pub fn format_author(editor: Option<&str>, device: String) -> String {
    match editor {
        Some(editor) => format!("{editor} (through {device})"),
        None => device,
    }
}

impl LogEntry {
    /// Returns the name of the author, or the start of its key, after that of the gateway client if there is one.
    pub fn format_author(&self) -> String {
        let device = match self.author_name.is_empty() {
            true => format!("{:.12}", self.author.signing),
            false => self.author_name.clone(),
        };
        format_author(self.get_editor(), device)
    }

    /// Returns the gateway client for which the author says that it wrote this operation.
    pub fn get_editor(&self) -> Option<&str> {
        let LogEvent::Changed(payload) = &self.event else {
            return None;
        };
        parse_message(&payload.message)
    }
}
