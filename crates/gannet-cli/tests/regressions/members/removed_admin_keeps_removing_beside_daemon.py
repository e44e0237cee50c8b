# Bug: access-5
"""MB-11: an admin's removals stop counting once a relay holds its own, also if only the remover's daemon syncs.

--control: Ann removes nobody.
"""

import time

from membership import *

root = set_up()
_, _, alice, ann, carol = create_repository(root, Relay(root), {"ann": "admin", "carol": "writer"})
alice.spawn("--home", alice.home, "daemon", "--no-discovery")
time.sleep(2)
alice.run("member", "remove", "ann")


def has_final_cutoff():
    sync_devices(carol)
    return carol.run("log").stdout.count(b"Annotated") >= 2


deadline = time.monotonic() + 20
while not has_final_cutoff() and time.monotonic() < deadline:
    time.sleep(0.2)
if not IS_CONTROL:
    ann.run("member", "remove", "carol")
sync_devices(ann)
actual = (carol.sync_all().returncode, carol.get_role(carol))
report_result("the exit status of Carol's sync and her role: (0, 'writer')", actual, actual == (0, "writer"))
