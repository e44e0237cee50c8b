//! Refuses the objects that a child of `fork` inherits. Their threads do not exist in it, and SQLite's
//! record of a database's locks there describes the parent's, also for a new connection.

use std::{
    path::PathBuf,
    process,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;

use crate::{GannetError, error::Result};

static OWNERS: Mutex<Vec<Weak<Owner>>> = Mutex::new(Vec::new());

/// A home, and the process that opened it.
struct Owner {
    process_id: u32,
    home: PathBuf,
}

/// A value that only the process that opened its home may use or drop.
pub(crate) struct ProcessBound<T> {
    value: Option<T>,
    owner: Arc<Owner>,
}

impl Owner {
    fn check_process(&self) -> Result<()> {
        match self.process_id == process::id() {
            true => Ok(()),
            false => Err(GannetError::Failed(format!(
                "the home {} was open in process {} when that forked this one; start workers with `spawn`, or fork before opening the home",
                self.home.display(),
                self.process_id
            ))),
        }
    }
}

impl<T> ProcessBound<T> {
    /// Calls `open`, unless this process has inherited an object of `home`.
    pub fn open(home: &str, open: impl FnOnce() -> Result<T>) -> Result<Self> {
        let home = std::path::absolute(home).unwrap_or_else(|_| home.into());
        let resolved_home = home.canonicalize().ok();
        let mut owners = OWNERS.lock();
        owners.retain(|owner| owner.strong_count() > 0);
        for owner in owners.iter().filter_map(Weak::upgrade) {
            if let Err(error) = owner.check_process()
                && resolved_home.is_some()
                && owner.home.canonicalize().ok() == resolved_home
            {
                return Err(error);
            }
        }
        let process_id = process::id();
        let owner = Arc::new(Owner { process_id, home });
        owners.push(Arc::downgrade(&owner));
        drop(owners);
        let value = Some(open()?);
        Ok(Self { value, owner })
    }

    /// Returns the value, or an error in a forked process.
    pub fn get(&self) -> Result<&T> {
        self.owner.check_process()?;
        Ok(self.get_unchecked())
    }

    /// Returns the value, for a call that only reads memory.
    pub fn get_unchecked(&self) -> &T {
        self.value.as_ref().expect("only `drop` takes the value")
    }

    /// Binds `value`, which uses the same home, to the same process.
    pub fn bind<U>(&self, value: U) -> ProcessBound<U> {
        ProcessBound {
            value: Some(value),
            owner: self.owner.clone(),
        }
    }
}

impl<T> Drop for ProcessBound<T> {
    fn drop(&mut self) {
        if self.owner.process_id != process::id() {
            // Closing would wait for the parent's threads, and could checkpoint its databases.
            std::mem::forget((self.value.take(), self.owner.clone()));
        }
    }
}
