#!/bin/bash
# Times commands on large and on many files. journal/figures-of-0.1.0.md has the method.
# Usage: measure-files.sh GANNET SCRATCH_DIRECTORY git|large|many|transfer
# Prefix it with `taskset -c 0,1` for the two-core figures. It needs git, GNU time and up to 17 GB.
set -euo pipefail

gannet=$(realpath "$1")
scratch=$(mktemp -d -p "$(realpath "$2")")
relay_pid=
trap '[ -z "$relay_pid" ] || kill "$relay_pid"; rm -rf "$scratch"' EXIT
mkdir "$scratch/files"
cd "$scratch/files"
export GANNET_HOME=$scratch/home GIT_DIR=$scratch/git GIT_WORK_TREE=$scratch/files

measure() {
    /usr/bin/time -f "$1: %e s, CPU %U + %S s, RSS %M KiB" "${@:2}" >/dev/null
}

# Creates 100,000 incompressible files in 1,000 directories, with sizes from $1 to $2 bytes.
generate_files() {
    for index in {0..999}; do
        local size=$(($1 + ($2 - $1) * (index * 37 % 1000) / 999)) directory=site-$((index / 100))/day-$index
        mkdir -p "$directory"
        head -c $((100 * size)) /dev/urandom | split -d -b "$size" - "$directory/sample-"
    done
    sync -f .
}

initialize() {
    rm -rf .gannet "$GANNET_HOME"
    "$gannet" --quiet init "$@"
}

start_relay_and_clone() {
    "$gannet" relay --data "$scratch/relay" --listen 127.0.0.1:0 >"$scratch/url" 2>/dev/null &
    relay_pid=$!
    until [ -s "$scratch/url" ]; do sleep 0.1; done
    local url
    url=$(initialize --json --relay "$(head -1 "$scratch/url")" | grep -o 'gannet://[^"]*')
    "$gannet" --quiet member add "$("$gannet" --home "$scratch/second-home" id)" >/dev/null
    measure "commit and push" "$gannet" --quiet sync
    measure "clone" "$gannet" --quiet --home "$scratch/second-home" clone "$url" "$scratch/second"
    diff -r -x .gannet . "$scratch/second"
}

run_second() {
    "$gannet" --home "$scratch/second-home" -C "$scratch/second" "$@"
}

print_disk_use() {
    echo "$1: $(du -sck "$scratch/second" "$scratch/second-home" | tail -1) KiB for $(du -sk --exclude .gannet .)"
}

compare_with_git() {
    generate_files 100 8000
    for _ in 1 2 3; do
        initialize >/dev/null
        measure "gannet first commit" "$gannet" commit
        rm -rf "$GIT_DIR"
        git init -q
        git config gc.auto 0 && git config user.name name && git config user.email name@example.org
        echo .gannet >"$GIT_DIR/info/exclude"
        measure "git first commit" sh -c 'git add . && git commit -qm first'
    done
    for round in {1..9}; do
        measure "gannet status" "$gannet" status
        measure "git status" git status
        echo "$round" >site-0/day-0/sample-00
        measure "gannet one-file commit" "$gannet" commit
        measure "git one-file commit" git commit -qam next
    done
}

measure_large_file() {
    head -c 4000000000 /dev/urandom >large
    sync large
    local expected
    expected=$(cksum large)
    for _ in 1 2 3; do
        measure "dd with fsync" dd if=large of=../copy bs=8M conv=fsync status=none
        rm ../copy
        initialize >/dev/null
        measure "first commit" "$gannet" commit
        rm large
        measure "checkout" "$gannet" restore large
        [ "$(cksum large)" = "$expected" ]
    done
}

measure_many_files() {
    generate_files 1024 65536
    start_relay_and_clone
    for _ in 1 2 3; do
        measure "unchanged sync" "$gannet" --quiet sync
        measure "cp and sync" sh -c 'cp -r . ../copy && sync -f .'
        rm -r ../copy "$scratch"/second/site-*
        sync -f .
        measure "checkout" "$gannet" --home "$scratch/second-home" -C "$scratch/second" restore .
    done
    print_disk_use "disk use"
    run_second compact
    print_disk_use "after compact"
}

measure_transfers() {
    head -c 1000000000 /dev/urandom >large
    mkdir directory
    head -c 500000000 /dev/urandom | split -d -a 3 -b 1000000 - directory/file-
    start_relay_and_clone
    for offset in 1000 333333333 987654321; do
        { head -c "$offset" large && head -c 1000 /dev/urandom && tail -c +$((offset + 1)) large; } >../edited
        mv ../edited large
        echo "insertion at $offset:" && "$gannet" sync && run_second sync
    done
    mv directory renamed
    echo "rename:" && "$gannet" sync && run_second sync
    diff -r -x .gannet . "$scratch/second"
    print_disk_use "disk use"
    run_second compact
    print_disk_use "after compact"
}

case $3 in
git) compare_with_git ;;
large) measure_large_file ;;
many) measure_many_files ;;
transfer) measure_transfers ;;
*) echo "unknown measurement $3" >&2 && exit 2 ;;
esac
