# Bug: access-20
"""PU-6: `purge DIRECTORY` deletes and releases what its dry run said, although files are added, edited and missing.

--control: the changes are committed first.
"""

from membership import *

root = set_up()
relay = Relay(root)
url, recovery_home, alice, bob = create_repository(root, relay, {"bob": "writer"})
for index in range(30):
    alice.write(f"photos/{index}.bin", generate_bytes(index, 9000))
sync_devices(alice)
for index in range(25):
    (alice.directory / f"photos/{index}.bin").unlink()
alice.write("photos/29.bin", generate_bytes(100, 9000))
alice.write("photos/added.bin", generate_bytes(101, 9000))
if IS_CONTROL:
    alice.run("commit", "--allow-mass-deletion")
results = [alice.get_json("purge", "photos", *options) for options in (["--dry-run"], [])]
preview, actual = ([result[key] for key in ("files_deleted", "versions_released", "bytes_released")] for result in results)
report_result(f"the counts of the dry run, {preview}, and no file", (actual, alice.get_tree()), preview == actual and not alice.get_tree())
