# Bug: limits-9
# Variants: --before-removals
# Requires: cc strace
"""DA-1: a checkout that is killed after it has removed 12 files never stores the notice with the command that restores them.

The kill is at the first fsync after the last removal. With --before-removals it is at the first removal, and no file may be counted twice.
With --control, the sync is not killed.
"""

import subprocess
import sys

from power_disk import IS_CONTROL, compare_values, create_team, driver, read_files, require_set_up, run_main, set_up

LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
static void kill_after_removals(void) {
    char path[32];
    for (int index = 0; index < 12; index++) {
        snprintf(path, sizeof path, "plot%d.txt", index);
        if (access(path, F_OK) == 0) return;
    }
    kill(getpid(), SIGKILL);
}
int fsync(int descriptor) { kill_after_removals(); return syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { kill_after_removals(); return syscall(SYS_fdatasync, descriptor); }
int syncfs(int descriptor) { kill_after_removals(); return syscall(SYS_syncfs, descriptor); }
"""


def main():
    root = set_up()
    library_path = root / "removal_fault.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path], input=LIBRARY_SOURCE, text=True, check=True)
    relay, author, colleague = driver.Relay(root), driver.Device(root, "author"), driver.Device(root, "colleague")
    create_team(relay.url, [author, colleague])
    for index in range(13):
        author.write(f"plot{index}.txt", f"plot {index}\n".encode())
    author.run("sync")
    colleague.run("sync")
    for index in range(12):
        (author.directory / f"plot{index}.txt").unlink()
    author.run("sync")
    prefix = ["env", f"LD_PRELOAD={library_path}"]
    if "--before-removals" in sys.argv:
        prefix = ["strace", "-f", "-o", "/dev/null", "-P", colleague.directory, "-e", "inject=/^rename:signal=KILL"]
    colleague.run("sync", prefix=[] if IS_CONTROL else prefix, expected=(0,) if IS_CONTROL else (-9,))
    output = colleague.run("sync").stderr
    require_set_up(list(read_files(colleague)) == ["plot12.txt"], "the deletions did not arrive")
    has_notice = b"--deleted-since" in colleague.run("status", expected=None).stdout
    print("notices:", colleague.get_json("status")["notices"])
    actual = (has_notice, IS_CONTROL or b"deletion of 12 files" in output)
    return compare_values("the status has the command that restores the files, and the sync counts 12", (True, True), actual)


run_main(main)
