# Bug: files-10
"""WD-16: `pin '*.tab'` also fetches every .dat, .map and .id file, although none is in a set and no rule matches it.

--control pins '*.tsv' instead.
"""

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
extension = "tsv" if IS_CONTROL else "tab"
bob.run_command("pin", f"*.{extension}")
alice.write_file(f"counts.{extension}", "plot\tcount\n" * 1000)
alice.write_file("sonar/line-1.dat", os.urandom(5 << 20))
alice.write_file("sonar/line-1.raw", os.urandom(5 << 20))
sync_devices(alice, bob)
report_result(bob.list_files() == [f"counts.{extension}"], [f"counts.{extension}"], bob.list_files())
