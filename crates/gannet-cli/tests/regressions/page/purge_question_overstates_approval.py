# Bug: page-3
"""An admin whom the purging admin invited is told that it approves for other devices. A third device keeps the content.

--control adds that admin with the recovery key, so it is independent.
"""

from page_driver import *

root, relay, alice, bob, carol = create_devices("alice", "bob", "carol")
recovery_home, recovery_options = create_recovery_key(root)
alice.create_repository("birds", relay, *recovery_options)
alice.write_file("birds/people.bin", generate_bytes(1, 20_000))
alice.invite_device(carol, "birds", "Carol")
if IS_CONTROL:
    alice.run_command("-C", "birds", "member", "add", bob.key, "--role", "admin", "--recovery-home", recovery_home)
    alice.sync_all()
    bob.run_command("clone", alice.get_json("-C", "birds", "remote", "list")["remotes"][0]["url"], "birds")
else:
    alice.invite_device(bob, "birds", "Bob", "admin")
alice.run_command("-C", "birds", "purge", "people.bin")
for device in (alice, bob):
    device.sync_all()
bob.start_daemon()
question = bob.approve_purge("birds")
for device in (bob, carol):
    device.sync_all()
pending_count = len(carol.get_json("-C", "birds", "release", "list")["releases"])
report_result(
    ("approve that for the relays and other devices" in question) == (pending_count == 0),
    "the question claims an approval for other devices exactly if it is one",
    f"pending purges on Carol's device: {pending_count}, question: {question}",
)
