# Bug: operator-17
"""HI-4, HI-5, PU-1: one flipped bit in a pack record's header makes every sync fail after a purge, and no repair finds it.

--control flips a bit in the record's data instead.
"""

import os

from relay_driver import *

root = set_up()
relay = Relay(root)
url, (admin,) = create_team(root, relay.url, ["admin"])
for path in ["kept.dat", "purged.dat"]:
    admin.write_file(path, os.urandom(20_000))
    admin.run("sync")
(pack_path,) = admin.home.glob("blocks/packs/*.pack")
pack_bytes = bytearray(pack_path.read_bytes())
pack_bytes[1000 if IS_CONTROL else 30] ^= 1
pack_path.write_bytes(pack_bytes)
admin.run("verify", "--repair", expected=None)

admin.run("purge", "purged.dat", expected=None)
admin.run("sync", expected=None)
repair = admin.run("verify", "--repair", expected=None)
result = admin.run("sync", expected=None)
report_result(
    result.returncode == 0,
    "sync exits 0 after `verify --repair`",
    f"verify --repair {describe_result(repair)}; sync {describe_result(result)}",
)
