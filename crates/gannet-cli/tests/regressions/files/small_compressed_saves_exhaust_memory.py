# Bug: inputs-7
# Requires: prlimit
"""Committing edits of eight received gzip logs of 0.4 MB each takes about 3 GB, so under a cap of 800 MB no sync succeeds (LM-1).

Each file is within the stated limits, and an unrelated note is not committed either. The bug needs several cores.
With --control one log is edited.
"""

import gzip

from database_driver import *

root, alice, bob = create_pair()
names = [f"logger-{index}.csv.gz" for index in range(8)]
log = gzip.compress(
    b"".join(
        b"2027-01-%02d %02d:%02d:00,station-north-ridge,0.0,0.0,0.0,OK\n" % (index // 86400 + 1, index // 3600 % 24, index // 60 % 60)
        for index in range(1_900_000)
    ),
    6,
)


def write_logs(device, edited_names, version):
    for name in edited_names:
        device.write(name, gzip.compress(f"# {name}, calibration {version}\n".encode()) + log)


for version in range(2):
    write_logs(alice, names, version)
    sync_devices(alice, bob)
    bob.get_tree()
write_logs(bob, names[:1] if IS_CONTROL else names, 2)
bob.write("note.txt", b"12 gannets\n")
results = [bob.run("sync", expected=None, prefix=("prlimit", "--core=0", f"--data={800 << 20}")) for _ in range(3)]
alice.run("sync")
statuses, has_note = [result.returncode for result in results], (alice.directory / "note.txt").exists()
report_result(
    "statuses [0, 0, 0], and note.txt arrives",
    f"statuses {statuses}, note.txt arrived: {has_note}, {results[-1].stderr[:60]}",
    statuses == [0] * 3 and has_note,
)
