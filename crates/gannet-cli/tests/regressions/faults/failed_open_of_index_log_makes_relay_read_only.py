# Bug: power6-10
# Requires: cc
# Variants: --shm
"""After one failed `open` of blocks.sqlite-wal, a relay refuses all content until it is restarted (RE-1, RE-13).

This is core2-9 with the write-ahead log in place of the main file. The script fails each such `open` in turn.
With --shm, it fails that of blocks.sqlite-shm. With --control, none fails.
"""

import itertools
import os
import random
import subprocess
import sys
import time

from power_disk import IS_CONTROL, create_team, driver, require_set_up, run_main, set_up

LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <linux/fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int call_count;
static int open_file(const char *path, int flags, int mode) {
    if (strstr(path, getenv("FAULT_PATH")) && __sync_fetch_and_add(&call_count, 1) == atoi(getenv("FAULT_INDEX"))) {
        close(syscall(SYS_openat, AT_FDCWD, getenv("FAULT_MARKER"), O_CREAT | O_WRONLY, 0600));
        errno = EIO;
        return -1;
    }
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
int open(const char *path, int flags, int mode) { return open_file(path, flags, mode); }
int open64(const char *path, int flags, int mode) { return open_file(path, flags, mode); }
"""


def main():
    root = set_up()
    library_path, marker_path = root / "open_fault.so", root / "marker"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path], input=LIBRARY_SOURCE, text=True, check=True)
    relay, author = driver.Relay(root), driver.Device(root, "author")
    create_team(relay.url, [author])
    relay.stop()
    for index in itertools.count():
        fault = {} if IS_CONTROL else {"LD_PRELOAD": str(library_path), "FAULT_INDEX": str(index), "FAULT_MARKER": str(marker_path)}
        fault["FAULT_PATH"] = "/blocks.sqlite-shm" if "--shm" in sys.argv else "/blocks.sqlite-wal"
        arguments = ["relay", "--data", relay.data, "--identity", relay.identity, "--listen", f"127.0.0.1:{relay.port}"]
        process = driver.spawn(arguments, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env={**os.environ, **fault})
        # A relay that refuses to start after the error is correct.
        if process.stdout.readline():
            author.write(f"{index}.bin", random.Random(index).randbytes(20_000))
            failure_count = 0
            while (result := author.run("sync", expected=None)).returncode:
                failure_count += 1
                if failure_count == 10:
                    print(f"open {index} failed: expected a later sync to exit 0, got {result.returncode}: {result.stderr.decode()}")
                    return False
                time.sleep(1)
        driver.kill(process)
        if not marker_path.exists():
            require_set_up(IS_CONTROL or index > 0, "the library failed no open")
            return True
        marker_path.unlink()


run_main(main)
