# Bug: record10-2
# Variants: --other-extension
"""OF-8: Bob changes the name and directory of a binary file whose update nothing has read, and saves a stale edit by rename.

The next commit drops the update with no conflict and no notice. Unlike in files10-4, no commit separates the rename from the save.
`--other-extension` changes only the extension. `--control` changes only the stem.
"""

import random

from file_driver import *

OLD_PATH, FIRST_CONTENT = "plan.bin", random.Random(1).randbytes(42_000)
update, stale_save = FIRST_CONTENT[:9000] + b"alice" + FIRST_CONTENT[9000:], FIRST_CONTENT[:30_000] + b"bob" + FIRST_CONTENT[30_000:]
new_path = "route.bin" if IS_CONTROL else "plan.dat" if "--other-extension" in sys.argv else "archive/route.bin"
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file(OLD_PATH, FIRST_CONTENT)
sync_devices(alice, bob)
bob.read_file(OLD_PATH)
alice.write_file(OLD_PATH, update)
sync_devices(alice, bob)
require_condition((bob.directory / OLD_PATH).stat().st_size == len(update), "the update is not checked out")
(bob.directory / new_path).parent.mkdir(exist_ok=True)
(bob.directory / OLD_PATH).rename(bob.directory / new_path)
save_by_rename(bob.directory / new_path, stale_save)
sync_devices(bob, alice)
contents = list(alice.read_files().values())
report_result(
    update in contents and stale_save in contents,
    "Alice's update and Bob's save are each in a file",
    f"files {alice.list_files()}, Bob's status {bob.get_status()}, notices {bob.get_json('status')['notices']}",
)
