# Bug: input6-2
"""A readable version states a false digest for one chunk. Each later edit by an honest member is stored corrupt.

`false_chunk_digest.bundle`: mock-writer appends a line to `data.bin`, in a manifest that swaps the digests of its first two chunks.
"""

from recorded_team import *

root, alice, bob = create_recorded_team()
if not IS_CONTROL:
    alice.apply_bundle("false_chunk_digest")
edited = (alice.directory / "data.bin").read_bytes() + b"alice\n"
alice.write("data.bin", edited)
sync_devices(alice, bob)
result = alice.run("cat", "data.bin", expected=None)
report_result(
    "alice can read her commit, and bob has it",
    f"verdict {get_verdict(alice)}, cat exits {result.returncode}, bob has it: {bob.has_content(edited)}; {result.stderr[-200:]!r}",
    result.stdout == edited and bob.has_content(edited),
)
