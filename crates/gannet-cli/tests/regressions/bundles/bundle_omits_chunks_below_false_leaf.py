# Bug: input6-4
"""A manifest lists another file's manifest as a data block. A bundle then lacks the chunks of that file.

The increment is that of `retention_erases_base_of_kept_delta.py`.
"""

from recorded_team import *

root, alice, bob = create_recorded_team()
if not IS_CONTROL:
    alice.apply_bundle("manifest_as_leaf")
alice.run("member", "remove", "mock-writer")
carol = Device(root, "carol")
alice.run("member", "add", carol.key)
# A bundle has the roots in order of completion, so `data.bin` must complete after `mock.bin`.
sync_devices(alice)
bob.run("evict", "data.bin", "--trust-relay")
sync_devices(bob)
bob.run("pin", "data.bin")
sync_devices(bob)
require(bob.has_content(generate_base_content()), "bob has not fetched data.bin again")
bob.run("bundle", "create", root / "all.bundle")
carol.directory.mkdir()
carol.run("bundle", "apply", root / "all.bundle", expected=None)
report_result("carol has data.bin", sorted(carol.get_tree()), carol.has_content(generate_base_content()))
