//! Compiles `preload/flush_delay.rs`, which the generator embeds so that it stays one file.

use std::{env, path::Path, process::Command};

const SOURCE_PATH: &str = "preload/flush_delay.rs";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE_PATH}");
    let get_variable = |name| env::var_os(name).expect("cargo sets the variable");
    let mut command = Command::new(get_variable("RUSTC"));
    command
        .args([SOURCE_PATH, "--crate-type=cdylib", "--edition=2024"])
        .args(["-Copt-level=2", "-Cpanic=abort", "-Cstrip=symbols"])
        .arg("--target")
        .arg(get_variable("TARGET"))
        .arg("-o")
        .arg(Path::new(&get_variable("OUT_DIR")).join("flush_delay.so"));
    command.args(env::var("RUSTC_LINKER").map(|linker| format!("-Clinker={linker}")));
    let status = command.status().expect("rustc starts");
    assert!(status.success(), "cannot compile {SOURCE_PATH}");
}
