# Bug: files-10
"""WD-16: without a working directory, `pin '*.tab'` also fetches a .dat file that is in no set and that no rule matches.

--control pins '*.tsv' instead.
"""

import random

from mount_driver import *

root = create_root()
(alice,) = create_team(root, Relay(root), ["alice"])
bob, extension, selector = Device(root, "bob"), "tsv" if IS_CONTROL else "tab", ("--repository", "work")
alice.run_command("member", "add", bob.key)
sync_devices(alice)
bob.run_command("clone", alice.repository_url, "--bare")
bob.run_command(*selector, "pin", f"*.{extension}")
for path in (f"counts.{extension}", "sonar/line-1.dat", "sonar/line-1.raw"):
    alice.write_file(path, random.Random(path).randbytes(5 << 20))
sync_devices(alice)
bob.run_command(*selector, "sync")
fetched_paths = [file["path"] for file in bob.get_json(*selector, "whereis")["files"] if file["is_here"]]
report_result(fetched_paths == [f"counts.{extension}"], [f"counts.{extension}"], fetched_paths)
