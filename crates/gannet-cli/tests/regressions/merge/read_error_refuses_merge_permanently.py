# Bug: faults3-3
# Requires: cc ogr2ogr
"""One failed read of a merge's temporary file is cached as a refusal, so the GeoPackage stays in conflict there (MG-1).

Later syncs have no fault, and other devices show the merge. With --control no read fails.
"""

from survey import *

SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    static int has_failed;
    char link[64], path[1024] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (!has_failed && offset >= 4096 && readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".views/temporary/")) {
        has_failed = 1, errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, descriptor, buffer, length, offset);
}
ssize_t pread(int descriptor, void *buffer, size_t length, off_t offset) { return pread64(descriptor, buffer, length, offset); }
"""


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: append_features(device, create_nests("n1", "n2")))
    library_path = bob.root / "read_fault.so"
    run_program("cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path, stdin=SOURCE)
    append_features(alice, create_nests("alice"))
    append_features(bob, create_nests("bob"))
    alice.run("sync")
    print(format_output(bob.run("sync", prefix=[] if IS_CONTROL else ["env", f"LD_PRELOAD={library_path}"], expected=None)))
    sync_devices(bob, alice, bob)
    require(list_files(alice) == [GEOPACKAGE], f"Alice has {list_files(alice)}")
    print(f"Bob's files: {list_files(bob)}; conflicts: {[conflict['reason'] for conflict in list_conflicts(bob)]}")
    return list_files(bob) == [GEOPACKAGE] and len(query_rows(bob, "SELECT tag FROM nests")) == 4


run_main(main)
