//! Time 0 of a run on many hosts.

use std::{
    path::PathBuf,
    time::{Duration, SystemTime},
};

/// How often the file of a start time is read.
const READ_INTERVAL: Duration = Duration::from_millis(500);

/// Time 0, or where to find it.
pub enum StartTime {
    /// It was chosen before setup.
    Fixed(SystemTime),
    /// It will be in this file, in seconds since the Unix epoch and with a final newline.
    File(PathBuf),
}

impl StartTime {
    /// Returns time 0, if it has been chosen.
    pub fn read_time(&self) -> Option<SystemTime> {
        match self {
            Self::Fixed(time) => Some(*time),
            Self::File(path) => {
                let seconds: u32 = std::fs::read_to_string(path)
                    .ok()?
                    .strip_suffix('\n')?
                    .trim()
                    .parse()
                    .ok()?;
                Some(SystemTime::UNIX_EPOCH + Duration::from_secs(seconds.into()))
            }
        }
    }

    /// Waits until time 0 has been chosen, and returns it.
    pub fn wait_for_time(&self) -> SystemTime {
        loop {
            match self.read_time() {
                Some(time) => return time,
                None => std::thread::sleep(READ_INTERVAL),
            }
        }
    }
}
