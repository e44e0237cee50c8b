# Bug: page-4
"""After "It cannot be restored", History restores a version of 26 bytes, which is inside its operation.

--control makes that version too large to be inline.
"""

from page_driver import *

root, relay, alice, bob = create_devices("alice", "bob")
alice.create_repository("birds", relay)
alice.invite_device(bob, "birds", "Bob")
first_version = generate_bytes(1, 20_000 if IS_CONTROL else 26)
for content in (first_version, generate_bytes(2, 20_000)):
    alice.write_file("birds/people.bin", content)
    for device in (alice, bob):
        device.sync_all()
alice.run_command("-C", "birds", "purge", "people.bin")
for device in (alice, bob):
    device.sync_all()
bob.start_daemon()
question = bob.approve_purge("birds")
parameters = {"repository": bob.get_repository_id("birds"), "path": "people.bin"}
bob.call_page("POST", "restore", at=bob.query_page("history", **parameters)["operations"][-1]["id"], **parameters)
is_restored = bob.read_file("birds/people.bin") == first_version
report_result(
    not is_restored or "cannot be erased" in question,
    "no version can be restored, or the question says that one cannot be erased",
    f"restored: {is_restored}, question: {question}",
)
