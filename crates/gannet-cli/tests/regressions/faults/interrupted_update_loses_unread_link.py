# Bug: power6-16
# Variants: --link-error
# Requires: cc
"""A sync is killed right after it has swapped in an update. A stale save by rename then replaces that unread update on every device (OF-8, WD-8).

The kill is at the first `rename` after the exchange. With --link-error, `linkat` fails with ENOSPC instead. With --control, nothing fails.
"""

import random
import subprocess
import sys

from power_disk import IS_CONTROL, compare_values, create_team, driver, run_main, set_up

LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
#ifdef LINK_ERROR
int linkat(int old_directory, const char *old_path, int new_directory, const char *new_path, int flags) {
    errno = ENOSPC;
    return -1;
}
#else
int rename(const char *old_path, const char *new_path) {
    if (strstr(new_path, "/.gannet/unread/")) kill(getpid(), SIGKILL);
    return syscall(SYS_renameat2, AT_FDCWD, old_path, AT_FDCWD, new_path, 0);
}
#endif
"""


def main():
    root, rng = set_up(), random.Random(1)
    library_path, options = root / "link_fault.so", ["-DLINK_ERROR"] * ("--link-error" in sys.argv)
    subprocess.run(["cc", "-shared", "-fPIC", *options, "-xc", "-", "-o", library_path], input=LIBRARY_SOURCE, text=True, check=True)
    relay, author, colleague = driver.Relay(root), driver.Device(root, "author"), driver.Device(root, "colleague")
    create_team(relay.url, [author, colleague])
    first, update, save = (rng.randbytes(50_001) for _ in range(3))
    author.write("map.bin", first)
    author.run("sync")
    colleague.run("sync")
    colleague.write("map.bin", update)
    colleague.run("sync")
    result = author.run("sync", prefix=[] if IS_CONTROL else ["env", f"LD_PRELOAD={library_path}"], expected=None)
    print("the first sync exited", result.returncode)
    author.run("sync")
    author.write("map.tmp", save)
    (author.directory / "map.tmp").rename(author.directory / "map.bin")
    author.run("sync")
    colleague.run("sync")
    print("notices:", [notice["kind"] for notice in author.get_json("status")["notices"]])
    return compare_values("colleague's update is kept", True, colleague.has_content(update))


run_main(main)
