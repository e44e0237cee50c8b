# Bug: storage-3
# Variants: --log
# Requires: cc
"""One transient read error of history.sqlite is reported as damage of the store.

The script fails each read of that database in turn, or with --log each read of history.log. With --control, none fails.
"""

import itertools
import subprocess
import sys

from power_disk import IS_CONTROL, driver, require_set_up, run_main, set_up

LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int call_count;
ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    char link[64], path[1024] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, getenv("FAULT_NAME"))
        && __sync_fetch_and_add(&call_count, 1) == atoi(getenv("FAULT_INDEX"))) {
        close(creat(getenv("FAULT_MARKER"), 0600));
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, descriptor, buffer, length, offset);
}
ssize_t pread(int descriptor, void *buffer, size_t length, off_t offset) { return pread64(descriptor, buffer, length, offset); }
"""


def main():
    root = set_up()
    library_path, marker_path = root / "read_fault.so", root / "marker"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path], input=LIBRARY_SOURCE, text=True, check=True)
    author = driver.Device(root, "author")
    author.run("init")
    author.write("notes.txt", b"field notes\n")
    author.run("commit")
    for index in itertools.count():
        fault = ["env", f"LD_PRELOAD={library_path}", f"FAULT_INDEX={index}", f"FAULT_MARKER={marker_path}"]
        fault.append("FAULT_NAME=" + ("/history.log" if "--log" in sys.argv else "/history.sqlite"))
        result = author.run("log", prefix=[] if IS_CONTROL else fault, expected=None)
        if b"is damaged" in result.stderr:
            print(f"read {index} failed: expected an I/O error, got: {result.stderr.decode()}")
            return False
        if not marker_path.exists():
            require_set_up(IS_CONTROL or index > 0, "the library failed no read")
            return True
        marker_path.unlink()


run_main(main)
