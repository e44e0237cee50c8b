# Bug: access11-1
# Variants: --device-link --promoted --unsynced --old-admin --old-relay
# Requires: GANNET_0_4_0
"""MB-11: a writer removes its lost tablet, while an offline admin lowers that writer, and with it the tablet, to reader.
The tablet reads nothing that is written later.

--device-link links the tablet with a link. --promoted has the admin raise both instead. --unsynced has the admin sync before
the laptop. --old-admin and --old-relay run release 0.4.0, and another admin then syncs. --control leaves the role change out.
"""

import pathlib

from membership import *

driver = sys.modules["driver"]
OLD_BINARY, NEW_BINARY = pathlib.Path(os.environ["GANNET_0_4_0"]), driver.BINARY


class OldDevice(Device):
    def run(self, *arguments, **options):
        return super().run(*arguments, **options, prefix=("sh", "-c", 'shift; exec "$GANNET_0_4_0" "$@"', "sh"))


root = set_up()
driver.BINARY = OLD_BINARY if "--old-relay" in sys.argv else NEW_BINARY
relay = Relay(root)
driver.BINARY = NEW_BINARY
url, _, alice, laptop, writer = create_repository(root, relay, {"laptop": "writer", "carol": "writer"})
admin, tablet = alice, Device(root, "tablet")
if "--old-admin" in sys.argv:
    admin = OldDevice(root, "ann")
    alice.run("member", "add", admin.key, "--role", "admin")
    alice.run("sync")
    admin.run("clone", url, admin.directory)
if "--device-link" in sys.argv:
    link = get_link(laptop.get_json("device", "link"))
    laptop.run("sync")
    tablet.join_invitation(link, "birds")
else:
    laptop.run("member", "add", tablet.key)
    laptop.run("sync")
    tablet.run("clone", url, tablet.directory)
for device in (admin, laptop, writer, tablet) * 2:
    device.run("sync")
laptop.run("member", "remove", tablet.key)
if "--unsynced" not in sys.argv:
    laptop.run("sync")
    writer.run("sync")
if not IS_CONTROL:
    for member in (laptop, tablet) if "--promoted" in sys.argv else (laptop,):
        admin.run("member", "role", member.key, "admin" if "--promoted" in sys.argv else "reader")
for device in (admin, laptop, writer) * 2:
    device.run("sync", expected=(0, 3))
if "--old-admin" in sys.argv:
    sync_devices(alice, admin)
writer.write("later.txt", b"after the removal")
for device in (writer, admin, laptop, tablet) * 2:
    device.run("sync", "--timeout", "5", expected=None)
require(laptop.read("later.txt") == b"after the removal", "the laptop, which is still a member, lacks later.txt")
actual = (tablet.read("later.txt"), admin.get_role(tablet))
report_result("the tablet's copy of later.txt and its role: (None, None)", actual, actual == (None, None))
