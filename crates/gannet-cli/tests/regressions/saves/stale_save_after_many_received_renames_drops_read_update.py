# Bug: saves13-1
"""A colleague appends a row to each of 15 tables of about one size, and renames them all. Some program reads them here.
A buffer of each old name is then saved over its new one. The colleague's rows must stay in current files, as with release 0.4.0.

--control renames only 3 tables.
"""

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
plots = range(10, 13 if IS_CONTROL else 25)
for plot in plots:
    alice.write_file(f"draft-{plot}.csv", "id,count\n" + "".join(f"{plot}-{index},{plot + index}\n" for index in range(20)))
sync_devices(alice, bob)
buffers = {plot: bob.read_file(f"draft-{plot}.csv") for plot in plots}
for plot, buffer in buffers.items():
    (alice.directory / f"draft-{plot}.csv").unlink()
    alice.write_file(f"final-{plot}.csv", buffer + f"{plot}-99,alice\n".encode())
sync_devices(alice, bob)
for plot, buffer in buffers.items():
    bob.read_file(f"final-{plot}.csv")
    bob.write_file(f"final-{plot}.csv", buffer.replace(f"-5,{plot + 5}\n".encode(), b"-5,bob\n"))
sync_devices(bob, alice)
content = b"".join(alice.read_files().values())
actual = (content.count(b",alice\n"), content.count(b",bob\n"))
report_result(actual == (len(plots), len(plots)), f"{len(plots)} rows of each", (actual, len(bob.get_json("status")["notices"])))
