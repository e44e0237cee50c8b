# Bug: storage9-1
# Variants: --unverified --compacted
# Requires: GANNET_0_3_0
"""CU-6, ST-3: `evict --trust-relay` deletes the only readable copy of an edit that 0.3.0 committed on forged blocks (input6-2).

`verify` has reported that version, except with --unverified, and with --compacted, where 0.3.0 has compacted it.
The relay is honest. With --control, alice does not receive the mock's bundle.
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
if "--compacted" in sys.argv:
    sync_devices(alice)
    alice.run("compact", "--trust-relay")
driver.BINARY = current_binary
sync_devices(alice, bob)
if "--unverified" not in sys.argv:
    alice.run("verify", expected=None)
result = alice.run("evict", "data.bin", "--trust-relay", expected=None)
sync_devices(alice, bob)
has_copy = alice.has_content(content) or bob.has_content(content)
report_result("a device has alice's edit", f"has_copy: {has_copy}, after {result.stdout + result.stderr}", has_copy)
