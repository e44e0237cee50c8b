//! A broken promise, and the files that keep it.

use std::{
    collections::BTreeMap,
    fmt::{self, Display, Formatter},
    fs,
    ops::Range,
    path::Path,
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

/// A broken promise.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Violation {
    /// The full text.
    pub description: String,
    /// The device that showed it.
    pub device_index: Option<usize>,
    /// That device's host, in a run on several.
    pub host_index: Option<usize>,
    /// When the host saw it. It is absent before time 0, and for a comparison of final states.
    pub time_s: Option<f64>,
    /// Whether a sync ended without operations that a relay had acknowledged, as it may after a relay has lost them.
    pub is_stale_sync: bool,
}

impl Violation {
    /// Describes a problem of the device `device_index`, or of none.
    pub fn new(device_index: impl Into<Option<usize>>, description: String) -> Self {
        Self {
            description,
            device_index: device_index.into(),
            ..Self::default()
        }
    }

    /// Returns whether a relay that lacked acknowledged operations during one of `rollbacks` explains it.
    pub fn is_explained_by(&self, rollbacks: &[Range<f64>]) -> bool {
        let is_during = |time_s| rollbacks.iter().any(|range| range.contains(&time_s));
        self.is_stale_sync && self.time_s.is_some_and(is_during)
    }
}

impl Display for Violation {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.description)?;
        if let Some(time_s) = self.time_s {
            write!(formatter, " [at {time_s:.1} s]")?;
        }
        match self.host_index.zip(self.device_index) {
            Some((host, device)) => write!(formatter, " [device {device} on host {host}]"),
            None => Ok(()),
        }
    }
}

/// Writes `violations.txt`, and a file for each of `device_logs`, to `directory`.
pub fn write_violations(
    directory: &Path,
    descriptions: &[String],
    device_logs: &BTreeMap<usize, String>,
) -> Result<()> {
    let write_files = || {
        fs::create_dir_all(directory)?;
        fs::write(
            directory.join("violations.txt"),
            descriptions.join("\n") + "\n",
        )?;
        (device_logs.iter()).try_for_each(|(index, log)| {
            fs::write(directory.join(format!("device-{index}.log")), log)
        })
    };
    write_files().with_context(|| format!("cannot write {}", directory.display()))
}
