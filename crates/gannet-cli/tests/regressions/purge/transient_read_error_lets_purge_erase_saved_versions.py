# Bug: core2-1
# Variants: --unindexed
# Requires: strace
"""A transient read error drops intact blocks from the index, and a purge of another file then erases their bytes.

Bob commits two versions offline. During one sync, reads of his pack fail with EIO; no byte on the disk changes.
His next sync brings an approved purge of an unrelated file. His first version must stay readable after a repair.
--control leaves out the read error. With --unindexed, that sync must also rebuild the block index. It needs strace.
"""

import os
import shutil
import sys

from damage_driver import IS_CONTROL, Device, Relay, report_result, require, set_up

require(shutil.which("strace"), "strace is not installed")
root = set_up()
relay = Relay(root)
ann, bob, recovery = (Device(root, name) for name in ("ann", "bob", "recovery"))
url = ann.get_json("init", ann.directory, "--relay", relay.url, "--recovery-key", recovery.key)["url"]
ann.run("member", "add", bob.key)
ann.write("unrelated.bin", os.urandom(500_000))
ann.run("sync")
bob.run("clone", url, bob.directory)

first_version = os.urandom(500_000)
bob.write("survey.bin", first_version)
operation_id = bob.get_json("commit")["operation_ids"][0]
bob.write("survey.bin", os.urandom(500_000))
bob.run("commit")

if "--unindexed" in sys.argv:
    for path in bob.home.rglob("blocks.sqlite*"):
        path.unlink()
if not IS_CONTROL:
    pack_paths = list(bob.home.rglob("*.pack"))
    require(pack_paths, "Bob's home has no pack")
    trace_path = root / "trace"
    prefix = ["strace", "-f", "-o", trace_path, "-e", "trace=pread64", "-e", "inject=pread64:error=EIO"]
    bob.run("sync", "--timeout", 15, expected=None, prefix=prefix + [item for path in pack_paths for item in ("-P", path)])
    require("INJECTED" in trace_path.read_text(), "the sync read no pack")

ann.run("purge", "unrelated.bin", "--recovery-home", recovery.home)
ann.run("sync", expected=(0, 3))
bob.run("sync", expected=None)
repair = bob.run("verify", "--repair", expected=None)
bob.run("sync", expected=None)
result = bob.run("cat", "survey.bin", "--at", operation_id, expected=None)
report_result(
    "cat prints the first version",
    f"verify --repair exits {repair.returncode}, cat exits {result.returncode}",
    result.stdout == first_version,
)
