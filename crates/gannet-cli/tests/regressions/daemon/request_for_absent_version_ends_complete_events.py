# Bug: core2-4
"""After one `cat --at` of an earlier version that the relay lacks, the daemon never prints `complete` again.

The relay lost its data and was refilled by Bob, who has only the current version. Ann is offline.
--control leaves out the `cat`.
"""

import os
import shutil

from damage_driver import IS_CONTROL, Daemon, Relay, create_team, get_verdict, report_result, require, set_up, wait_until

root = set_up()
relay = Relay(root)
url, (ann, bob) = create_team(root, relay.url, ["ann", "bob"])
ann.write("survey.bin", os.urandom(90_000))
operation_id = ann.get_json("commit")["operation_ids"][0]
ann.write("survey.bin", os.urandom(90_000))
ann.run("sync")
bob.run("sync")
relay.stop()
shutil.rmtree(relay.data)
relay.start()
bob.run("sync")

if not IS_CONTROL:
    bob.run("cat", "survey.bin", "--at", operation_id, expected=(3,))
bob.run("sync", expected=(0, 3))
daemon = Daemon(bob)
require(wait_until(lambda: "synced" in daemon.events, 25), "the daemon did not sync")
is_complete = wait_until(lambda: "complete" in daemon.events, 25)
report_result("the event complete", f"events {daemon.events}, status {get_verdict(bob)}", is_complete)
