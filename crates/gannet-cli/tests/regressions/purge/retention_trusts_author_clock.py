# Bug: inputs-3
# Requires: cc
"""One edit by a device whose clock is years behind makes `retention set --days 90` release a version of today (PU-4).

It needs a C compiler, for a preloaded library that shifts the wall clock of one device. With --control the clock is right.
"""

from database_driver import *

CLOCK_SOURCE = """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *time) {
    int status = syscall(SYS_clock_gettime, id, time);
    if (status == 0 && id == CLOCK_REALTIME) time->tv_sec -= 5L * 365 * 86400;
    return status;
}
"""
root = set_up()
relay = Relay(root, "relay", "--release-grace", "1s")
url, (alice, bob) = create_team(root, relay.url, ["alice", "bob"])
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", root / "clock.so"], input=CLOCK_SOURCE, text=True, check=True)
content = os.urandom(100_000)
alice.write("counts.bin", content)
operation = alice.get_json("commit")["operation_ids"][0]
sync_devices(alice, bob)
(bob.directory / "counts.bin").read_bytes()
bob.write("counts.bin", os.urandom(100_000))
bob.run("sync", prefix=() if IS_CONTROL else ("env", f"LD_PRELOAD={root / 'clock.so'}"))
alice.run("sync")
print(alice.run("retention", "set", "--days", "90").stdout.decode())
for _ in range(4):
    sync_devices(alice, bob)
    time.sleep(2)
carol = Device(root, "carol")
alice.run("member", "add", carol.key)
alice.run("sync")
carol.run("clone", url, carol.directory)
for _ in range(2):
    carol.run("restore", "counts.bin", "--at", operation, expected=None)
    carol.run("sync", expected=None)
result = carol.run("cat", "counts.bin", "--at", operation, expected=None)
report_result(
    "a new member gets the version that was superseded seconds ago from the relay",
    f"status {result.returncode} {result.stderr.decode().strip()}",
    result.stdout == content,
)
