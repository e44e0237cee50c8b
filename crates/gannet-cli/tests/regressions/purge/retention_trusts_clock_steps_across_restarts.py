# Bug: inputs-3
# Requires: cc
"""PU-4: an admin's clock is 10 more days ahead after each of 11 restarts, and a policy of 90 days releases a version of today.

A preloaded library gives each run its own boot id. With --control the clock does not step.
"""

from database_driver import *

BOOT_ID_SOURCE = """
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int redirect_open(const char *path, int flags, mode_t mode) __asm__("open64");
int redirect_open(const char *path, int flags, mode_t mode) {
    if (strcmp(path, "/proc/sys/kernel/random/boot_id") == 0) path = "/proc/sys/kernel/random/uuid";
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
"""
root = set_up()
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", root / "boot.so"], input=BOOT_ID_SOURCE, text=True, check=True)
preload = f"LD_PRELOAD={build_clock_library(root)}:{root / 'boot.so'}"
admin = Device(root, "admin")
admin.run("init", admin.directory)
admin.write("counts.bin", os.urandom(100_000))
admin.run("commit")
(admin.directory / "counts.bin").unlink()
admin.run("commit")
released_count = 0
for boot_index in range(12):
    prefix = ("env", preload, f"CLOCK_OFFSET_DAYS={0 if IS_CONTROL else 10 * boot_index}")
    released_count += json.loads(admin.run("--json", "retention", "set", "--days", "90", prefix=prefix).stdout)["versions_released"]
report_result("no version is released", f"{released_count} released", released_count == 0)
