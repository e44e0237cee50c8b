# Bug: leads-14
"""OF-8 (docs/open-files.md: "A notice names the rows that were kept"): of 25 stale saves, 5 are reported nowhere.

--control uses 20 files. Output that gives the total or the number of omitted files also passes.
"""

import re

from merge_driver import *

file_count = 20 if IS_CONTROL else 25
paths = [f"plot-{chr(ord('a') + index)}.csv" for index in range(file_count)]
root = create_root()
alice, bob = create_team(root, Relay(root), {"bob": "writer"})
for path in paths:
    alice.write_file(path, CSV_BASE + f"{path[5]},km,gannet,0\n")
sync_devices(alice, bob)
for path in paths:
    bob.append_text(path, "wrong,bob,shag,1\n")
sync_devices(bob, alice)
for path in paths:
    alice.write_file(path, alice.read_text(path).replace("wrong,bob,shag,1\n", ""))
results = [alice.run_command(*arguments) for arguments in (["sync"], ["status"], ["status", "--json"])]
output = b"".join(result.stdout + result.stderr for result in results).decode()
reverted_paths = [path for path in paths if "wrong" in alice.read_text(path)]
unreported_paths = [path for path in reverted_paths if path not in output]
has_summary = re.search(rf"\b({len(unreported_paths)} (more|other|further)|{len(reverted_paths)} files were saved)", output)
report_result(
    not unreported_paths or bool(has_summary),
    "`sync` or `status` names or counts each file whose deleted row returned",
    f"the row returned in {len(reverted_paths)} files; unreported_paths={unreported_paths}, verdict={alice.get_verdict()}",
)
