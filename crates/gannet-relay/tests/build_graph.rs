//! The relay cannot sign an operation or decrypt a body, because it links no crate that can.

use std::{collections::BTreeSet, process::Command};

/// Returns the workspace's crates that `package` links, itself included.
fn list_linked_crates(package: &str) -> BTreeSet<String> {
    let output = Command::new(env!("CARGO"))
        .args(["tree", "--offline", "--all-features", "--prefix=none"])
        .args(["--edges=normal,build", "--package", package])
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8_lossy(&output.stdout)
        .lines()
        .filter_map(|line| line.split(' ').next())
        .filter(|name| name.starts_with("gannet"))
        .map(str::to_owned)
        .collect()
}

#[test]
fn relay_does_not_link_the_model_crate() {
    let expected = [
        "archive",
        "core",
        "node",
        "platform",
        "pack",
        "relay",
        "s3",
        "sealer",
        "sqlite",
        "store",
        "sync",
        "transport",
    ]
    .map(|name| format!("gannet-{name}"));
    assert_eq!(list_linked_crates("gannet-relay"), expected.into());
    assert!(list_linked_crates("gannet").contains("gannet-model"));
}
