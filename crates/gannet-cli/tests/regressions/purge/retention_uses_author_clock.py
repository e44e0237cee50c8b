# Bug: inputs-3
# Requires: cc
"""Bob's clock is 400 days slow when he deletes a photo. Seconds later, Alice sets `retention --days 90` and approves its releases.

Expected: the photo can be restored, because it was superseded less than 90 days ago.
Control: Bob's clock is correct. Requires `cc`, to build the library that offsets CLOCK_REALTIME.
"""

import random
import subprocess

from table_driver import IS_CONTROL, Team, check_equal, report_result

PATH, CLOCK_OFFSET_S = "photo.jpg", 0 if IS_CONTROL else -400 * 86_400
CLOCK_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec *value) {
    int status = syscall(SYS_clock_gettime, clock_id, value);
    if (status == 0 && clock_id == CLOCK_REALTIME) value->tv_sec += CLOCK_OFFSET_S;
    return status;
}
"""
team = Team()
alice, bob, library_path = team.alice, team.bob, team.root_directory / "clock_offset.so"
subprocess.run(
    ["cc", "-shared", "-fPIC", f"-DCLOCK_OFFSET_S={CLOCK_OFFSET_S}", "-x", "c", "-", "-o", library_path],
    input=CLOCK_SOURCE,
    text=True,
    check=True,
)
(alice.working_directory / PATH).write_bytes(random.Random(1).randbytes(300_000))
team.sync_devices()

(bob.working_directory / PATH).unlink()
bob.run_command("commit", environment={"LD_PRELOAD": str(library_path)})
team.sync_devices()
print(alice.run_command("retention", "set", "--days", "90").stdout.splitlines()[0])
alice.run_command("release", "approve", "--all", expected_statuses=(0, 1))
result = alice.run_command("restore", PATH, expected_statuses=(0, 1, 3))
print(f"restore: {(result.stdout + result.stderr).strip()}")
check_equal(f"{PATH} exists after `restore`", True, (alice.working_directory / PATH).exists())
report_result()
