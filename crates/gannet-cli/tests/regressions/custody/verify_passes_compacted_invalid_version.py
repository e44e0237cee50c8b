# Bug: storage9-2
# Requires: GANNET_0_3_0
"""ST-1, HI-5: after `compact --trust-relay`, `verify` passes a version that 0.3.0 committed on forged blocks (input6-2).

With --control, alice does not compact.
"""

from recorded_team import *

driver = sys.modules["driver"]
current_binary, driver.BINARY = driver.BINARY, pathlib.Path(os.environ["GANNET_0_3_0"])
root, alice, bob = create_recorded_team()
alice.apply_bundle("false_chunk_digest")
content = (alice.directory / "data.bin").read_bytes() + b"alice\n"
alice.write("data.bin", content)
alice.run("commit")
driver.BINARY = current_binary
sync_devices(alice, bob)
if not IS_CONTROL:
    alice.run("compact", "--trust-relay")
verify_status = alice.run("verify", "--repair", expected=None).returncode
sync_devices(alice, bob)
verdict = get_verdict(alice)
is_readable = bob.run("cat", "data.bin", expected=None).stdout == content
report_result(
    "bob can read alice's commit, or her verdict is not safe",
    f"readable: {is_readable}, verdict {verdict}, verify --repair exits {verify_status}",
    is_readable or verdict != "safe",
)
