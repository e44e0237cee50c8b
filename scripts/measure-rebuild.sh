#!/bin/bash
# Prints the time from the start of a relay without data until a new device has cloned four photographs from its bucket.
# Usage: gannet-bucket --delay-ms 100 -- measure-rebuild.sh BUILD_DIRECTORY SCRATCH_DIRECTORY REPOSITORY_GB TOTAL_TB
# BUILD_DIRECTORY has `gannet` and `examples/fill_bucket`, which makes the repository and the bucket look that large.
set -euo pipefail

build_directory=$(realpath "$1")
gannet=$build_directory/gannet
scratch=$(mktemp -d -p "$(realpath "$2")")
relay_pid=
trap '[ -z "$relay_pid" ] || kill "$relay_pid"; wait; rm -rf "$scratch"' EXIT
mkdir "$scratch/files"
cd "$scratch/files"
export GANNET_HOME=$scratch/home

start_relay() {
    : >"$scratch/url"
    "$gannet" relay --data "$scratch/relay" --listen "$1" --object-store "$GANNET_TEST_BUCKET" >"$scratch/url" 2>/dev/null &
    relay_pid=$!
    until [ -s "$scratch/url" ]; do kill -0 "$relay_pid" && sleep 0.05 || exit 1; done
}

stop_relay() {
    kill -9 "$relay_pid"
    wait "$relay_pid" 2>/dev/null || true
    relay_pid=
}

start_relay 127.0.0.1:0
relay_url=$(head -1 "$scratch/url")
address=$(grep -o '127.0.0.1:[0-9]*' <<<"$relay_url")
# fill_bucket reserves the ids below 0x20 for the background.
repository=0
while [[ $repository == [01]* ]]; do
    rm -rf .gannet "$GANNET_HOME"
    url=$("$gannet" --quiet --json init --relay "$relay_url" | grep -o 'gannet://[^"]*')
    repository=$(grep -oP '/\K[0-9a-f]{64}' <<<"$url")
done
for index in 1 2 3 4; do head -c 2700000 /dev/urandom >"photograph-$index.jpg"; done
"$gannet" --quiet member add "$("$gannet" --home "$scratch/second-home" id)" >/dev/null
"$gannet" --quiet sync >/dev/null
"$gannet" relay flush --data "$scratch/relay" >/dev/null
stop_relay
"$build_directory/examples/fill_bucket" "$GANNET_TEST_BUCKET" "$scratch/relay.identity" "$repository" $(($3 * 1000 / 64)) "$4" >/dev/null

run_second() {
    "$gannet" --quiet --home "$scratch/second-home" "$@" >/dev/null 2>&1
}

for run in 1 2 3; do
    rm -rf "$scratch/relay" "$scratch/second"
    mv "$scratch/second-home" "$scratch/unused-home"
    cp -a "$scratch/unused-home" "$scratch/second-home"
    start_ms=$(date +%s%3N)
    start_relay "$address"
    # Status 3 means that the relay is still catching up.
    until if [ -d "$scratch/second/.gannet" ]; then run_second -C "$scratch/second" sync; else run_second clone "$url" "$scratch/second"; fi; do
        [ $? = 3 ]
    done
    diff -r -x .gannet . "$scratch/second"
    echo "$3 GB in $4 TB, run $run: $(($(date +%s%3N) - start_ms)) ms, relay CPU $(ps -o cputimes= -p "$relay_pid" | xargs) s"
    stop_relay
    rm -rf "$scratch/second-home"
    mv "$scratch/unused-home" "$scratch/second-home"
done
