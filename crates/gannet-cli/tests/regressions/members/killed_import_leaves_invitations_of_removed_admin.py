# Bug: access6-1
# Requires: strace
"""OR-7: an import that removes an organization admin is killed and repeated. The invitations whose links that admin knows stay open.

It tries each `fdatasync` and `fsync` of the import in turn. --control kills nothing.
"""

import itertools

from membership import *

root = set_up()
relay = Relay(root)
alice = create_organization(root, relay)
alice.import_rows(["Bob,,,,birds,writer"])
ann = add_organization_admin(root, relay, alice, "ann")
alice.import_rows([f"Ann,,{ann.key},,birds,admin"])
restore_directory(alice.home, root / "snapshot")
failures, kill_count = [], 0
for call in ("fdatasync", "fsync"):
    for index in itertools.count(1):
        restore_directory(root / "snapshot", alice.home)
        prefix = () if IS_CONTROL else ("strace", "-f", "-o", "/dev/null", "-e", f"inject={call}:signal=KILL:when={index}")
        is_complete = alice.try_run("organization", "remove", "Ann", prefix=prefix).returncode == 0
        alice.run("organization", "remove", "Ann")
        require(alice.get_role(ann, "organization:galloway") is None, "Ann is still an admin")
        if any(item["state"] != "revoked" for item in alice.get_json("--repository", "birds", "invite", "list")["invitations"]):
            failures.append((call, index))
        if is_complete:
            break
        kill_count += 1
        require(index < 200, "the import never completes")
require(IS_CONTROL or kill_count, "no import was killed")
report_result("no invitation is open after any kill and the repetition", f"open after {failures}", not failures)
