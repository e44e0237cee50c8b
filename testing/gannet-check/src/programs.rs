//! The program that each node of a fleet runs.

use std::path::{Path, PathBuf};

/// The program under test, and optionally an earlier release for some nodes.
pub struct Programs {
    /// The program of every node that `old_nodes` does not name.
    pub current: PathBuf,
    /// The program of `old_nodes`.
    pub old: Option<PathBuf>,
    /// The names of the nodes that run `old`.
    pub old_nodes: Vec<String>,
}

impl Programs {
    /// Returns the program that `node` runs.
    pub fn get_binary(&self, node: &str) -> &Path {
        match &self.old {
            Some(old) if self.old_nodes.iter().any(|name| name == node) => old,
            _ => &self.current,
        }
    }
}
