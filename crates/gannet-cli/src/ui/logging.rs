//! Sends the libraries' log events to stderr, one line each.

use std::io::{self, Write};

use tracing::level_filters::LevelFilter;
use tracing_subscriber::{filter::Targets, layer::SubscriberExt, util::SubscriberInitExt};

use super::escape::{escape_json, escape_text};

/// Starts logging events at `level` and above, as text or as JSON Lines.
pub fn start_logging(level: LevelFilter, is_json: bool) {
    let builder = tracing_subscriber::fmt()
        .with_max_level(level)
        .with_target(false)
        .with_writer(move || EventWriter { is_json });
    // It logs each retry of a request. The relay logs when the bucket starts to fail, and when it recovers.
    let retry_level = if level > LevelFilter::INFO {
        level
    } else {
        LevelFilter::WARN
    };
    let targets = (Targets::new().with_default(level)).with_target("object_store", retry_level);
    if is_json {
        builder
            .json()
            .flatten_event(true)
            .finish()
            .with(targets)
            .init();
    } else {
        builder.finish().with(targets).init();
    }
}

/// Receives one whole event per write, and escapes it: fields may hold text from peers.
struct EventWriter {
    is_json: bool,
}

impl Write for EventWriter {
    fn write(&mut self, event: &[u8]) -> io::Result<usize> {
        let text = String::from_utf8_lossy(event);
        let text = text.trim_end_matches('\n');
        let line = if self.is_json {
            escape_json(text)
        } else {
            escape_text(text)
        };
        // A closed stderr must not stop a server.
        let _ = io::stderr().write_all(format!("{line}\n").as_bytes());
        Ok(event.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
