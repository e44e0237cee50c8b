#!/bin/bash
# Usage: install.sh DIRECTORY
# Installs the systems that compare-peers.py runs into DIRECTORY. It needs micromamba, cargo and a C compiler.
set -euo pipefail
mkdir -p "$1"
tools=$(realpath "$1")
micromamba create --quiet --yes --prefix "$tools/conda" --channel conda-forge git=2.56.0 nodejs=24 syncthing=2.0.15
PATH=$tools/conda/bin:$PATH npm install --silent --prefix "$tools" --no-audit --no-fund corestore@7.16.1 hypercore@11.43.2
cc -O2 -shared -fPIC -o "$tools/no_delay.so" "$(dirname "$0")/no_delay.c"
cargo build --quiet --release --locked --manifest-path "$(dirname "$0")/automerge/Cargo.toml" --target-dir "$tools/automerge"
