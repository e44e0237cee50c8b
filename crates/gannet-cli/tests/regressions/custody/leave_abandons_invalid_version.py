# Bug: storage9-1
# Requires: GANNET_0_3_0
"""CU-6: `leave --trust-relay` succeeds although no member can read an edit that 0.3.0 committed on forged blocks (input6-2).

If it refuses, one sync must be enough. With --control, alice does not receive the mock's bundle.
"""

from recorded_team import *

driver = sys.modules["driver"]
current_binary, driver.BINARY = driver.BINARY, pathlib.Path(os.environ["GANNET_0_3_0"])
root, alice, bob = create_recorded_team()
if not IS_CONTROL:
    alice.apply_bundle("false_chunk_digest")
content = (alice.directory / "data.bin").read_bytes() + b"alice\n"
alice.write("data.bin", content)
alice.run("commit")
driver.BINARY = current_binary
sync_devices(alice, bob)
if alice.run("leave", "--trust-relay", expected=None).returncode != 0:
    sync_devices(alice)
    alice.run("leave", "--trust-relay")
sync_devices(bob)
has_copy = bob.has_content(content)
report_result("bob has alice's edit after she has left", f"has_copy: {has_copy}", has_copy)
