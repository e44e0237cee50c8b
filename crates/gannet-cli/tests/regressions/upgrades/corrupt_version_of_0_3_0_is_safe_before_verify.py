# Bug: storage9-8
# Variants: --rename
# Requires: GANNET_0_3_0
"""ST-1, ST-3: release 0.3.0 commits a corrupt version (input6-2). Until a `verify`, its author is `safe`, but nobody can read it.

--rename commits the invalid root of input6-3 instead. With --control, alice does not receive the mock's bundle.
"""

from recorded_team import *

driver = sys.modules["driver"]
current_binary, driver.BINARY = driver.BINARY, pathlib.Path(os.environ["GANNET_0_3_0"])
root, alice, bob = create_recorded_team()
path, bundle = ("new.bin", "false_file_digest") if "--rename" in sys.argv else ("data.bin", "false_chunk_digest")
if not IS_CONTROL:
    alice.apply_bundle(bundle)
content = (alice.directory / "data.bin").read_bytes() + (b"alice\n" if path == "data.bin" else b"")
os.remove(alice.directory / "data.bin")
alice.write(path, content)
alice.run("commit")
driver.BINARY = current_binary
sync_devices(alice, bob, alice, bob)
require(alice.run("export-history").stdout == bob.run("export-history").stdout, "the histories of alice and bob differ")
verdict = get_verdict(alice)
is_readable = bob.run("cat", path, expected=None).stdout == content
report_result(
    "bob can read alice's commit, or her verdict is not safe",
    f"readable: {is_readable}, verdict {verdict}",
    is_readable or (not IS_CONTROL and verdict != "safe"),
)
