#!/usr/bin/env bash
# Runs the working directory's unit tests on new exFAT and NTFS mounts. It needs root, exfat-fuse and ntfs-3g.
# Usage: scripts/test-file-systems.sh [FILTER]   (default: tests::)
set -euo pipefail
cd "$(dirname "$0")/.."
filter=${1:-tests::}
directory=$(mktemp -d)

remove_mounts() {
    umount --quiet "$directory"/{exfat,ntfs} || true
    losetup --detach "$loop_device"
    rm -rf --one-file-system "$directory"
}
mkdir "$directory"/{exfat,ntfs}
truncate --size 1G "$directory"/{exfat,ntfs}.img
loop_device=$(losetup --find --show "$directory/exfat.img")
trap remove_mounts EXIT
mkfs.exfat "$loop_device" >/dev/null
mount.exfat-fuse "$loop_device" "$directory/exfat"
mkntfs --force --quick --quiet "$directory/ntfs.img" 2>/dev/null
ntfs-3g "$directory/ntfs.img" "$directory/ntfs"

# Each of these tests needs a feature that the file system lacks.
ntfs_skips=(
    --skip mtime_and_executable_flag_arrive # Modes.
    --skip links_and_invalid_names          # A name that is not UTF-8.
    --skip an_undecidable_save_is_stale     # An access time that a read updates.
)
exfat_skips=(
    "${ntfs_skips[@]}"
    --skip names_that_sort_around_the_separator # A name with a line break.
    --skip rewrite_with_the_same_size_and_mtime # A change time.
    --skip crash_between_link_and_unlink        # Hard links.
    --skip tests::unread_links::                # Hard links.
)

executable=$(cargo test --locked --no-run --message-format json-render-diagnostics -p gannet-workdir --lib |
    jq -r 'select(.profile.test) | .executable')
cd crates/gannet-workdir
# Each FUSE server has one thread.
export RUST_TEST_THREADS=${RUST_TEST_THREADS:-4}
TMPDIR=$directory/ntfs "$executable" --quiet "$filter" "${ntfs_skips[@]}" &
TMPDIR=$directory/exfat "$executable" --quiet "$filter" "${exfat_skips[@]}" || exit_status=$?
wait $!
test "${exit_status:-0}" = 0
