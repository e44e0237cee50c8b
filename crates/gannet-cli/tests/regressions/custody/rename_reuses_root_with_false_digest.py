# Bug: input6-3
# Variants: --copy
"""A version states the current digest for other blocks. An honest rename or copy then names those blocks.

`false_file_digest.bundle`: mock-writer supersedes `data.bin` with its size and digest, and the root and key of a block of 13 bytes.
"""

from recorded_team import *

root, alice, bob = create_recorded_team()
if not IS_CONTROL:
    alice.apply_bundle("false_file_digest")
(shutil.copy if "--copy" in sys.argv else os.rename)(alice.directory / "data.bin", alice.directory / "new.bin")
sync_devices(alice)
alice.run("member", "remove", "mock-writer", "--cutoff", "none")
sync_devices(alice, bob)
result = alice.run("cat", "new.bin", expected=None)
report_result(
    "alice can read new.bin from her store, and bob has it",
    f"verdict {get_verdict(alice)}, cat exits {result.returncode}, bob has {sorted(bob.get_tree())}; {result.stderr[-200:]!r}",
    result.stdout == generate_base_content() and "new.bin" in bob.get_tree(),
)
