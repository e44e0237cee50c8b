//! The device library: keys, encryption, commits, tree, working directory and daemon.
