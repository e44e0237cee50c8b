# Bug: files-18
"""WD-5: `--confirm-deletion ID` also deletes a file that `status` did not list with that id, and that went missing later.

The file was part of the held deletion earlier, and was restored. --control removes a file that never was.
"""

import re

from mount_driver import *

root = create_root()
(alice,) = create_team(root, Relay(root), ["alice"])
for index in range(30):
    alice.write_file(f"plot-{index}.csv", f"plot {index}")
alice.run_command("sync")
for index in range(25):
    (alice.directory / f"plot-{index}.csv").unlink()
alice.run_command("commit", expected=(1,))
alice.run_command("restore", "plot-3.csv")
path, status_text = "plot-29.csv" if IS_CONTROL else "plot-3.csv", alice.run_command("status", expected=None).text
require_condition(path not in str(alice.get_json("status", expected=None)["problems"]), f"status lists {path}")
(alice.directory / path).unlink()
alice.run_command("commit", "--confirm-deletion", re.search(r"--confirm-deletion ([\w-]+)", status_text)[1], expected=(0, 1))
paths = [file["path"] for file in alice.get_json("ls")["files"]]
report_result(path in paths, f"{path} stays in the repository", f"the repository has {paths}")
