# Bug: input6-4
"""A manifest lists another file's manifest as a data block. Retention then erases the chunks that a kept delta needs.

`manifest_as_leaf.bundle`: mock-writer adds `mock.bin`, as a manifest of level 1 whose only child is the root manifest of `data.bin`.
"""

from recorded_team import *

root, alice, bob = create_recorded_team()
if not IS_CONTROL:
    alice.apply_bundle("manifest_as_leaf")
alice.run("member", "remove", "mock-writer", "--cutoff", "none")
kept = generate_base_content() + b"second version\n"
alice.write("data.bin", kept)
operation_id = alice.get_json("commit")["operation_ids"][-1]
alice.write("data.bin", b"third version\n")
alice.run("commit")
alice.run("retention", "set", "--versions", "1")
alice.run("release", "approve", "--all")
result = alice.run("cat", "data.bin", "--at", operation_id, expected=None)
report_result("the kept version is readable", f"cat exits {result.returncode}: {result.stderr[-200:]!r}", result.stdout == kept)
