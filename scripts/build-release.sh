#!/usr/bin/env bash
# Builds the program of an earlier release, for tests of mixed versions, unless OUTPUT_FILE exists.
# Usage: scripts/build-release.sh COMMIT OUTPUT_FILE
set -euo pipefail
output=$(realpath -m "$2")
[ ! -x "$output" ] || exit 0
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
git -C "$(dirname "$0")/.." archive "$1" | tar -x -C "$directory"
cd "$directory"
CARGO_TARGET_DIR=target CARGO_INCREMENTAL=0 cargo build --quiet --locked --bin gannet
install -D --strip target/debug/gannet "$output.tmp"
mv "$output.tmp" "$output"
