# Bug: core-11
"""One damaged unpushed segment makes all later commits invisible, and the repair reports success and no loss.

--control pushes the commits before the damage.
"""

from damage_driver import *

root = set_up()
relay = Relay(root)
_, (alice, bob) = create_team(root, relay.url, ["alice", "bob"])
log_path = alice.home / "history" / "history.log"
segment_offset = log_path.stat().st_size
operation_ids = []
for index in range(20):
    alice.write("notes.txt", b"version %d" % index)
    operation_ids += alice.get_json("commit")["operation_ids"]
alice.run("member", "remove", bob.key)
if IS_CONTROL:
    alice.run("sync")
flip_bit(log_path, segment_offset + 100)

repair = alice.run("verify", "--repair", expected=None)
repair_output = (repair.stdout + repair.stderr).decode().replace(str(root), "")
alice.write("private.txt", b"written after the removal")
for _ in range(2):
    alice.run("sync", expected=None)
bob.run("sync", expected=None)
verify_code, verdict = alice.run("verify", expected=None).returncode, get_verdict(alice)
missing_ids = set(operation_ids) - {operation["id"] for operation in alice.get_json("log")["operations"]}
report_result(
    "verify or status reports the lost operations until the loss is accepted",
    f"{len(missing_ids)} of 20 commits are gone; repair exited {repair.returncode} with {repair_output!r}; verify exited "
    f"{verify_code}; status {verdict}; the removed member has the new file: {'private.txt' in bob.get_tree()}",
    not missing_ids or verify_code != 0 or verdict[0] == "needs_attention",
)
