# Bug: power6-1
# Requires: cc
"""One failed read of a saved file, while the commit checks its access time, makes a stale save an ordinary edit (OF-8, WD-12).

The commit exits 0, and the colleague's update leaves every device. The script fails each read of the file in turn.
The file is binary, and nothing has read its update.
With --control, no read fails.
"""

import itertools
import random
import subprocess

from power_disk import IS_CONTROL, create_team, driver, require_set_up, run_main, set_up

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
static int should_fail(int descriptor) {
    char link[64], path[1024] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) < 0 || strcmp(path, getenv("FAULT_PATH"))) return 0;
    if (__sync_fetch_and_add(&call_count, 1) != atoi(getenv("FAULT_INDEX"))) return 0;
    close(creat(getenv("FAULT_MARKER"), 0600));
    return errno = EIO;
}
ssize_t read(int descriptor, void *buffer, size_t length) {
    return should_fail(descriptor) ? -1 : syscall(SYS_read, descriptor, buffer, length);
}
"""


def create_versions(index):
    """Returns the first version, the colleague's update, and the save of an editor that had loaded the first."""
    rng = random.Random(index)
    return [rng.randbytes(length) for length in (6000, 6100, 6200)]


def main():
    root = set_up()
    library_path, marker_path = root / "read_fault.so", root / "marker"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path], input=LIBRARY_SOURCE, text=True, check=True)
    relay, author, colleague = driver.Relay(root), driver.Device(root, "author"), driver.Device(root, "colleague")
    create_team(relay.url, [author, colleague])
    for index in itertools.count():
        stem, (first, update, save) = f"survey{index}", create_versions(index)
        name = stem + ".bin"
        author.write(name, first)
        author.run("sync")
        colleague.run("sync")
        colleague.write(name, update)
        colleague.run("sync")
        author.run("sync")
        author.write(name, save)
        fault = [
            f"LD_PRELOAD={library_path}",
            f"FAULT_PATH={author.directory / name}",
            f"FAULT_INDEX={index}",
            f"FAULT_MARKER={marker_path}",
        ]
        result = author.run("commit", prefix=[] if IS_CONTROL else ["env", *fault], expected=None)
        author.run("sync")
        colleague.run("sync")
        if not colleague.has_content(update):
            notices = [notice["kind"] for notice in author.get_json("status")["notices"] if notice.get("path") == name]
            print(f"read {index} of {name} failed: commit exited {result.returncode}, notices {notices}")
            print("expected the colleague's update in the file or a conflict copy, got it in neither")
            return False
        if not marker_path.exists():
            require_set_up(IS_CONTROL or index > 0, "the library failed no read")
            return True
        marker_path.unlink()


run_main(main)
