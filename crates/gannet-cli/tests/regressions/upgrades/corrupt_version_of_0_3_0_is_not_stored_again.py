# Bug: limits-1
# Variants: --rename --repair --compact
# Requires: GANNET_0_3_0
"""Release 0.3.0 commits a corrupt version (input6-2). `verify` and `status` report it, and the next sync replaces it once.

--rename commits the invalid root of input6-3 instead. --repair runs `verify --repair` in place of that sync.
With --compact the author compacts between `verify` and that sync. With --control, alice does not receive the mock's bundle.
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
# The first sync of this build would already replace the version (storage9-8).
sync_devices(alice, bob)
driver.BINARY = current_binary
first_status = alice.run("verify", expected=None).returncode
kinds = [problem["kind"] for problem in alice.get_json("status")["problems"]]
if "--compact" in sys.argv:
    alice.run("compact", "--trust-relay")
alice.run(*(["verify", "--repair"] if "--repair" in sys.argv else ["sync"]), expected=None)
sync_devices(bob)
operation_count = bob.get_json("status")["operation_count"]
sync_devices(alice, alice)
status = alice.get_json("status")
actual = {
    "first verify": first_status,
    "problems": kinds,
    "is readable": bob.run("cat", path, expected=None).stdout == content,
    "later operations": status["operation_count"] - operation_count,
    "verdict": status["verdict"],
    "last verify": alice.run("verify", expected=None).returncode,
}
expected = {
    "first verify": 0 if IS_CONTROL else 1,
    "problems": [] if IS_CONTROL else ["invalid_version"],
    "is readable": True,
    "later operations": 0,
    "verdict": "safe",
    "last verify": 0,
}
report_result(str(expected), str(actual), actual == expected)
