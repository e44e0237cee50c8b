# Bug: leads-3
# Variants: --require-rows
"""OF-8: a stale save that shares one appended line with the update drops all other lines of the update.

The shared line is a CSV record, or the heading of the day in a Markdown log. --control appends no shared line.
A notice suffices, except with --require-rows.
"""

import sys

from merge_driver import *

# By path: the base, the shared line, and the format of each other line.
CASES = {
    "counts.csv": (CSV_BASE, "N30,km,gannet,0\n", "{0}-{1},{0},shag,{1}\n"),
    "log.md": ("".join(f"- note {index}\n" for index in range(30)), "## 2027-05-02\n", "- {0} checked plot {1}\n"),
}
root = create_root()
alice, bob = create_team(root, Relay(root), {"bob": "writer"})
missing_counts = {}
for path, (base_text, shared_line, line_format) in CASES.items():
    alice.write_file(path, base_text)
    sync_devices(alice, bob)
    editor_buffer = alice.read_text(path)
    bob_lines = [line_format.format("bob", index) for index in range(5)]
    bob.append_text(path, shared_line + "".join(bob_lines))
    sync_devices(bob, alice)
    # A read by an indexer or a backup program updates the access time.
    alice.read_bytes(path)
    alice.write_file(path, editor_buffer + ("" if IS_CONTROL else shared_line) + line_format.format("alice", 9))
    sync_devices(alice, bob, alice)
    missing_counts[path] = sum(not bob.has_text(line) for line in bob_lines)
notices = [] if "--require-rows" in sys.argv else alice.get_json("status")["notices"]
report_result(
    all(count == 0 or path in str(notices) for path, count in missing_counts.items()),
    "Bob's 5 lines stay in each file or in a conflict copy, or a notice names the file",
    f"missing_counts={missing_counts}, verdicts={alice.get_verdict(), bob.get_verdict()}, notice_count={len(notices)}",
)
