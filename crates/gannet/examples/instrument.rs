//! An application that appends readings on one thread and follows the repository's files on another.
//!
//! `cargo run -p gannet --example instrument` uses a new repository in a temporary home. With the
//! arguments `HOME REPOSITORY`, it uses an existing one, which a running `gannet daemon` then syncs.

use std::{env, thread, time::Duration};

use anyhow::Result;
use gannet::{ApplyItem, Device, FileSource, InitOptions, Repository, TreePath};

const READING_COUNT: usize = 5;
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);

fn main() -> Result<()> {
    let temporary_home = tempfile::tempdir()?;
    let repository = match &env::args().collect::<Vec<_>>()[1..] {
        [home, name] => Device::open(home)?.find_repository(name)?,
        [] => Device::open(&temporary_home)?.init_repository(&InitOptions::default())?,
        _ => anyhow::bail!("usage: instrument [HOME REPOSITORY]"),
    };
    let mut subscription = repository.subscribe()?;
    let instrument = thread::spawn({
        let repository = repository.clone();
        move || append_readings(&repository)
    });
    while let Some(changes) = subscription.wait_for_changes(IDLE_TIMEOUT)? {
        for (path, file) in changes {
            match file {
                Some(entry) if repository.as_local().is_content_complete(&entry.content)? => {
                    let mut content = Vec::new();
                    repository.write_content(&entry, &mut content)?;
                    println!("{path:?}: {:?}", String::from_utf8_lossy(&content));
                }
                Some(_) => println!("{path:?} waits for its content"),
                None => println!("{path:?} was deleted"),
            }
        }
    }
    instrument.join().expect("the instrument does not panic")
}

fn append_readings(repository: &Repository) -> Result<()> {
    for index in 0..READING_COUNT {
        let item = ApplyItem {
            path: TreePath::new(format!("buoy/reading-{index}.json"))?,
            source: FileSource::Bytes(format!(r#"{{"celsius": {}}}"#, 8 + index).into()),
        };
        // The reading is on disk when this returns.
        repository.apply(vec![item], "Buoy reading")?;
    }
    Ok(())
}
