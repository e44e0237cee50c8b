# Bug: operator-6
"""RE-4: one volume that the kernel has remounted read-only makes a relay refuse content that another volume has room for.

--control unmounts that volume instead.
"""

import os
import subprocess

from relay_driver import *

root = set_up()
for name in "12":
    mount_directory(root / f"disk-{name}", root / f"volume-{name}")
relay = Relay(root, "relay", "--volume", root / "volume-1", "--volume", root / "volume-2")
url, (author,) = create_team(root, relay.url, ["author"])
for index in range(10):
    author.write_file(f"old-{index}.jpg", os.urandom(100_000))
    author.run("sync")
if IS_CONTROL:
    unmount_directory(root / "volume-2")
else:
    subprocess.run(["mount", "-o", "remount,bind,ro", root / "volume-2"], check=True)

results = []
for index in range(10):
    author.write_file(f"new-{index}.jpg", os.urandom(10_000_000))
    results.append(author.run("sync", expected=None))
failures = [result for result in results if result.returncode != 0]
offline_count, has_logged_error = relay.get_metric("offline_volumes"), "volume-2" in relay.read_log()
relay.stop()
has_repaired = relay.try_start("--repair")
report_result(
    len(failures) <= 1,
    "the healthy volume takes the content, after at most one failed sync",
    f"{len(failures)} of {len(results)} syncs failed; offline_volumes={offline_count}, "
    f"volume named in the log={has_logged_error}, starts with --repair={has_repaired}; "
    f"last sync {describe_result(results[-1])}",
)
