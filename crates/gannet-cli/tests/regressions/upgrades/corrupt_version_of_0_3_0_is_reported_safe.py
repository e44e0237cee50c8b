# Bug: limits-1
# Variants: --rename
# Requires: GANNET_0_3_0
"""ST-1, ST-3: release 0.3.0 commits a corrupt version (input6-2). After the upgrade its author is `safe`, but nobody can read it.

--rename commits the invalid root of input6-3 instead. With --control, alice does not receive the mock's bundle.
"""

from recorded_team import *

driver = sys.modules["driver"]
current_binary, driver.BINARY = driver.BINARY, pathlib.Path(os.environ["GANNET_0_3_0"])
root, alice, bob = create_recorded_team()
is_rename = "--rename" in sys.argv
if not IS_CONTROL:
    alice.apply_bundle("false_file_digest" if is_rename else "false_chunk_digest")
content = (alice.directory / "data.bin").read_bytes()
if is_rename:
    os.rename(alice.directory / "data.bin", alice.directory / "new.bin")
else:
    content += b"alice\n"
    alice.write("data.bin", content)
alice.run("commit")
driver.BINARY = current_binary
sync_devices(alice)
alice.run("member", "remove", "mock-writer", "--cutoff", "none")
sync_devices(alice, bob)
verify_status = alice.run("verify", expected=None).returncode
verdict = get_verdict(alice)
is_readable = bob.run("cat", "new.bin" if is_rename else "data.bin", expected=None).stdout == content
report_result(
    "bob can read alice's commit, or her verdict is not safe",
    f"readable: {is_readable}, verdict {verdict}, verify exits {verify_status}",
    is_readable or (not IS_CONTROL and verdict != "safe"),
)
