# Bug: storage10-5
# Requires: GANNET_0_3_0
"""ST-1, HI-5, CU-8: `verify` and `leave --trust-relay` pass a version that 0.3.0 committed on forged blocks (input6-2) and compacted.

No member can read it. With --control, 0.3.0 does not compact.
"""

from recorded_team import *

driver = sys.modules["driver"]
current_binary, driver.BINARY = driver.BINARY, pathlib.Path(os.environ["GANNET_0_3_0"])
root, alice, bob = create_recorded_team()
alice.apply_bundle("false_chunk_digest")
content = (alice.directory / "data.bin").read_bytes() + b"alice\n"
alice.write("data.bin", content)
alice.run("commit")
sync_devices(alice)
if not IS_CONTROL:
    alice.run("compact", "--trust-relay")
driver.BINARY = current_binary
sync_devices(alice, bob)
verify_status = alice.run("verify", "--repair", expected=None).returncode
sync_devices(alice, bob)
verdict = get_verdict(alice)
leave_status = alice.run("leave", "--trust-relay", expected=None).returncode
sync_devices(bob)
has_copy = bob.has_content(content)
report_result(
    "bob has alice's edit, or her verdict is not safe and leave refuses",
    f"has_copy: {has_copy}, verify --repair exits {verify_status}, verdict {verdict}, leave exits {leave_status}",
    has_copy or (verdict != "safe" and leave_status != 0),
)
