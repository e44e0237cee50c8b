# Bug: access-28
"""MB-15, CU-6: `report`, `whereis` and `evict` judge a merged file by one of its versions. Rows that exist only on this device
are not listed, and `evict` removes their file.

--control: the concurrent edit is to another file.
"""

from membership import *

root = set_up()
relay = Relay(root)
url, recovery_home, alice, bob, carol = create_repository(root, relay, {"bob": "writer", "carol": "writer"})
base = b"id,observer\n" + b"".join(b"%d,alice\n" % index for index in range(1000))
alice.write("counts.csv", base)
sync_devices(alice, bob, carol)
bob.write("notes.txt", b"unrelated")
bob.run("commit")
bob.write("other.csv" if IS_CONTROL else "counts.csv", base + b"2001,bob\n")
sync_devices(bob)
bob.run("bundle", "create", root / "bob.bundle")
carol.write("counts.csv", base + b"3001,carol\n")
carol.run("commit")
carol.run("bundle", "apply", root / "bob.bundle")
require(IS_CONTROL or b"2001,bob" in carol.read("counts.csv"), "counts.csv was not merged")
paths = [file["path"] for file in carol.get_json("report", "--offline", "--max-copies", 1)["files"]]
carol.try_run("evict", "counts.csv")
is_kept = carol.read("counts.csv") is not None
report_result("`report` lists counts.csv, and `evict` keeps it", f"listed: {paths}, kept: {is_kept}", "counts.csv" in paths and is_kept)
