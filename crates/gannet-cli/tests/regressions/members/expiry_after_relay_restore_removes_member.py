# Bug: access-25
# Requires: cc
"""BR-8, RE-12, MB-3: after the relay loses its data, the inviter's plain sync revokes an expired invitation that was used in time.
The member is removed, and all its work leaves every directory. Needs `cc`: a preloaded library advances the clock of every process by 31 days.

--control: the relay keeps its data.
"""

import shutil
import subprocess

from membership import *

CLOCK_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec *value) {
    int status = syscall(SYS_clock_gettime, clock_id, value);
    if (status == 0 && clock_id == CLOCK_REALTIME) value->tv_sec += 31 * 86400;
    return status;
}
"""
root = set_up()
subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", root / "clock.so"], input=CLOCK_SOURCE, text=True, check=True)
relay = Relay(root)
url, recovery_home, alice, carol = create_repository(root, relay, {"carol": "writer"})
link = get_link(alice.get_json("invite", "create", "--name", "Bob"))
sync_devices(alice)
bob = Device(root, "bob")
bob.join_invitation(link, "birds")
bob.write("survey.bin", generate_bytes(1))
sync_devices(bob, carol)
require(carol.read("survey.bin") is not None, "survey.bin did not arrive")
relay.stop()
os.environ["LD_PRELOAD"] = str(root / "clock.so")
if not IS_CONTROL:
    shutil.rmtree(relay.data)
relay.start()
sync_devices(*[alice, carol, bob] * 3)
exit_status, has_file = bob.sync_all().returncode, carol.read("survey.bin") is not None
report_result(
    "Bob's sync exits 0, and Carol has survey.bin",
    f"Bob's sync exits {exit_status}, Carol has survey.bin: {has_file}",
    exit_status == 0 and has_file,
)
