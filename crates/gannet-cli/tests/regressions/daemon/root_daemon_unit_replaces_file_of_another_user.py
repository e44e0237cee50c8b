# Bug: operator9-9
# Variants: --closed
# Requires: setpriv
"""UP-7: with the capabilities of `gannet@root`, an update replaces another user's file that is open for appending.

--closed: the file is closed, and the update changes its owner. `sync` stands for the daemon, which updates files with the same code.
--control keeps all of root's capabilities.
"""

from relay_driver import *
from systemd_units import read_unit

USER_ID, MODE = 64000, 0o664

root = set_up()
_, (alice, station) = create_team(root, Relay(root).url, ["alice", "station"])
capabilities = read_unit("gannet@.service")["CapabilityBoundingSet"].lower().replace("cap_", "+").split()
prefix = [] if IS_CONTROL else ["setpriv", "--inh-caps=-all", f"--bounding-set={','.join(['-all', *capabilities])}"]
alice.write_file("readings.log", b"first\n")
alice.run("sync")
station.run("sync")
path = station.directory / "readings.log"
os.chown(path, USER_ID, USER_ID)
path.chmod(MODE)
alice.write_file("readings.log", b"corrected\n")
alice.run("sync")
if "--closed" in sys.argv:
    station.run("sync", prefix=prefix)
    metadata = path.stat()
    actual = (path.read_bytes(), metadata.st_uid, metadata.st_gid, metadata.st_mode & 0o777)
    expected = (b"corrected\n", USER_ID, USER_ID, MODE)
    report_result(actual == expected, f"content, owner, group and mode {expected}", actual)
with path.open("ab") as log:
    station.run("sync", prefix=prefix, expected=None)
    log.write(b"appended\n")
station.run("sync", prefix=prefix, expected=None)
contents = b"".join(station.read_file(name) for name in station.get_tree())
report_result(b"appended" in contents and b"corrected" in contents, "the working files have both edits", contents)
