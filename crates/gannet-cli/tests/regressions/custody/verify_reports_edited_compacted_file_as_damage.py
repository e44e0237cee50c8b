# Bug: verify13-1
"""A device syncs a file, compacts, and edits the file. Before the next commit, `verify` calls the store damaged, although the relay holds the version.

With --control the device does not compact.
"""

from database_driver import *

_, alice, _ = create_pair()
alice.write("counts.bin", os.urandom(20_000))
alice.run("sync")
if not IS_CONTROL:
    alice.run("compact")
alice.write("counts.bin", os.urandom(20_000))
result = alice.run("verify", expected=None)
kinds = [problem["kind"] for problem in alice.get_json("status")["problems"]]
report_result("status 0 and ['uncommitted']", f"status {result.returncode} and {kinds}", (result.returncode, kinds) == (0, ["uncommitted"]))
