# Bug: access2-9
# Variants: --restored --no-witness
# Requires: cc
"""BR-8, RE-12, MB-3: after the relay loses its data, no admin's plain sync removes a member who joined in time.
Needs `cc`: a preloaded library advances the clock of every process by 31 days.

Alice refills the relay before Bob does. By default Ann, an admin who has not cloned yet, then clones and syncs.
--no-witness: no other member has received the join.
--restored: the relay is restored to the state of Alice's last sync. --control: the relay keeps its data.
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
relay, is_restored = Relay(root), "--restored" in sys.argv
url, _, alice, carol = create_repository(root, relay, {"carol": "writer"})
ann, bob = Device(root, "ann"), Device(root, "bob")
alice.run("member", "add", ann.key, "--role", "admin")
link = get_link(alice.get_json("invite", "create", "--name", "Bob"))
sync_devices(alice)
relay.stop()
restore_directory(relay.data, root / "backup")
relay.start()
bob.join_invitation(link, "birds")
bob.write("survey.bin", generate_bytes(1))
require(bob.sync_all().returncode == 0, "survey.bin was not pushed")
if "--no-witness" not in sys.argv:
    sync_devices(carol)
    require(carol.read("survey.bin") is not None, "survey.bin did not arrive")
relay.stop()
os.environ["LD_PRELOAD"] = str(root / "clock.so")
if not IS_CONTROL:
    restore_directory(root / "backup", relay.data) if is_restored else shutil.rmtree(relay.data)
relay.start()
sync_devices(alice, alice)
if not is_restored:
    ann.run("clone", url, ann.directory)
    sync_devices(ann, ann)
sync_devices(*[alice, carol, bob] * 3)
actual = (bob.sync_all().returncode, carol.read("survey.bin") is not None)
report_result("Bob's exit status and whether Carol has survey.bin: (0, True)", actual, actual == (0, True))
