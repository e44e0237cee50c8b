# Bug: leads-7
# Requires: ntfs-3g
"""WD-9, WD-8: a device on `lowntfs-3g -o ignore_case` deletes files that it has only received, in Photos/ beside photos/.

Its user changes nothing. Needs ntfs-3g. --control names the second directory pictures/.
"""

from merge_driver import *

root = create_root()
relay = Relay(root)
mount_image(root / "drive", "ntfs")
alice, bob = create_team(root, relay, {"bob": "writer"}, {"bob": root / "drive/work"})
for index in range(6):
    directory_name = "Photos" if index % 2 else "pictures" if IS_CONTROL else "photos"
    alice.write_file(f"{directory_name}/nest-{index}.txt", f"nest {index}\n")
expected_paths, listings = alice.list_files(), []
sync_devices(alice)
for _ in range(4):
    sync_devices(bob, alice, expected=None)
    listings.append(alice.list_files())
    # The delay exceeds the 1 s lifetime of FUSE's name cache.
    time.sleep(3)
report_result(
    all(paths == expected_paths for paths in listings),
    f"Alice keeps {expected_paths}",
    f"file count after each sync: {[len(paths) for paths in listings]}, finally {listings[-1]}, verdict={alice.get_verdict()}",
)
