# Bug: input6-6
"""A reader starts an epoch whose seals are invalid for all but alice. She writes under it, and nobody else can read that.

`invalid_seals.bundle` has that one Keys operation of mock-reader.
"""

from recorded_team import *

root, alice, bob = create_recorded_team()
if not IS_CONTROL:
    alice.apply_bundle("invalid_seals")
alice.write("notes.txt", b"notes")
sync_devices(*[alice, bob] * 3)
report_result(
    "bob has notes.txt, and is safe",
    f"bob has {sorted(bob.get_tree())}; verdicts: alice {get_verdict(alice)}, bob {get_verdict(bob)}",
    bob.has_content(b"notes") and get_verdict(bob) == "safe",
)
