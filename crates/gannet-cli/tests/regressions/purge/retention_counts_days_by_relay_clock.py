# Bug: inputs-3
# Variants: --days-pass
# Requires: cc
"""PU-4: an admin's clock is 10 more days ahead after each of 12 restarts, while its relay's is right. A version of today is released.

With --days-pass or --control the relay's clock advances too, so those days have passed and the policy of 90 days must release the version.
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
    if (strcmp(path, "/proc/sys/kernel/random/boot_id") == 0) path = getenv("BOOT_ID_PATH");
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
"""
have_days_passed = IS_CONTROL or "--days-pass" in sys.argv
root = set_up()
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", root / "boot.so"], input=BOOT_ID_SOURCE, text=True, check=True)
clock_library = build_clock_library(root)
relay, admin = Relay(root), Device(root, "admin")
admin.run("init", admin.directory, "--relay", relay.url)
admin.write("counts.bin", os.urandom(100_000))
admin.run("sync")
(admin.directory / "counts.bin").unlink()
released_count = 0
for boot_index in range(13):
    if have_days_passed:
        relay.stop()
        os.environ.update(LD_PRELOAD=str(clock_library), CLOCK_OFFSET_DAYS=str(10 * boot_index))
        relay.start()
        del os.environ["LD_PRELOAD"]
    (root / "boot_id").write_text(f"boot-{boot_index}")
    variables = [
        f"LD_PRELOAD={clock_library}:{root / 'boot.so'}",
        f"CLOCK_OFFSET_DAYS={10 * boot_index}",
        f"BOOT_ID_PATH={root / 'boot_id'}",
    ]
    admin.run("sync", prefix=("env", *variables))
    result = admin.run("--json", "retention", "set", "--days", "90", "--dry-run", prefix=("env", *variables))
    released_count = json.loads(result.stdout)["versions_released"]
report_result(f"{int(have_days_passed)} released", f"{released_count} released", released_count == have_days_passed)
