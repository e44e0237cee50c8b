//! A full device's `gannet daemon` process.

use std::{
    fs::File,
    io::{BufRead, BufReader, Write},
    path::Path,
    process::Stdio,
    sync::Arc,
};

use anyhow::Result;
use gannet::Device;
use parking_lot::Mutex;

use super::{Attachment, EventSink, Gannet, command::dispatch_event};
use crate::system::process::Process;

/// A running daemon.
pub(super) struct Daemon {
    pub process: Process,
    /// Its home, as the generator has opened it.
    pub device: Device,
    event_sink: Arc<Mutex<EventSink>>,
}

impl Daemon {
    /// Starts the daemon, with its output appended to `log_path`. It looks for neighbours only in a site's own network.
    pub fn start(gannet: &Gannet, log_path: &Path) -> Result<Self> {
        let Attachment {
            host,
            proxy_address,
            ..
        } = &gannet.attachment;
        let mut command = gannet.create_command(match (host, proxy_address) {
            (Some(_), None) => &["daemon", "--events", "--listen", "0.0.0.0:0"],
            _ => &[
                "daemon",
                "--events",
                "--listen",
                "127.0.0.1:0",
                "--no-discovery",
            ],
        });
        let mut log = File::options().create(true).append(true).open(log_path)?;
        let mut process =
            gannet.spawn_process(command.stdout(log.try_clone()?).stderr(Stdio::piped()))?;
        let stderr = BufReader::new(process.child.stderr.take().expect("stderr is piped"));
        let event_sink = Arc::new(Mutex::<EventSink>::new(Arc::new(drop)));
        let current_sink = event_sink.clone();
        std::thread::spawn(move || {
            for line in stderr.lines().map_while(Result::ok) {
                dispatch_event(&line, &**current_sink.lock());
                // The run does not depend on its logs.
                let _ = writeln!(log, "{line}");
            }
        });
        Ok(Self {
            process,
            device: Device::open(&gannet.home)?,
            event_sink,
        })
    }

    /// Sends the daemon's later events to `sink`.
    pub fn set_event_sink(&self, sink: EventSink) {
        *self.event_sink.lock() = sink;
    }
}
