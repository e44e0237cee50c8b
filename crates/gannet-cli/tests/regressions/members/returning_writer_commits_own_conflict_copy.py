# Bug: purge9-1
"""WD-14: a writer who regains write access commits an unedited conflict copy as an ordinary file, which every device gets.

Carol commits twice offline while Alice runs `purge --keep-current`. Carol's replacement of her second version is then a conflict copy
on her own device. Alice lowers her role before she has Carol's versions, and raises it again. --control: the role does not change.
"""

from membership import *


def append_rows(device, row_count):
    rows = b"".join(b"%s,%s\n" % (rng.randbytes(6).hex().encode(), rng.randbytes(60).hex().encode()) for _ in range(row_count))
    device.write("counts.csv", (device.read("counts.csv") or b"id,site\n") + rows)
    device.run("commit")


root, rng = set_up(), random.Random(1)
url, recovery_home, alice, carol = create_repository(root, Relay(root), {"carol": "writer"})
append_rows(alice, 600)
append_rows(alice, 1)
sync_devices(alice, carol)
append_rows(carol, 1)
append_rows(carol, 1)
expected_content = carol.read("counts.csv")
alice.run("purge", "counts.csv", "--keep-current", "--recovery-home", recovery_home)
sync_devices(alice, carol)
if not IS_CONTROL:
    alice.run("member", "role", carol.key, "reader")
    alice.run("member", "add", carol.key, "--role", "writer")
sync_devices(*[alice, carol] * 3)
require(alice.has_content(expected_content), "Alice did not get Carol's rows")
paths = sorted({change["path"] for operation in alice.get_json("log")["operations"] for change in operation["changes"]})
report_result("the history has only counts.csv", str(paths), paths == ["counts.csv"])
