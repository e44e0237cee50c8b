# Bug: operator-4
"""RE-4, PU-4: a relay that applies retention while a volume is unmounted erases blocks of current files.

--control mounts the volume again before the release takes effect.
"""

import os
import shutil
import time

from relay_driver import *

root = set_up()
for name in "12":
    mount_directory(root / f"disk-{name}", root / f"volume-{name}")
relay = Relay(root, "relay", "--volume", root / "volume-1", "--volume", root / "volume-2")
recovery = Device(root, "recovery")
url, (admin, author) = create_team(root, relay.url, ["admin", "author"], "--recovery-key", recovery.key)
reader = add_member(root, admin, "reader")
admin.run("unpin", "*.dat")
admin.run("sync")
files = {}
for index in range(20):
    path = f"survey-{index:02}.dat"
    files[path] = os.urandom(300_000)
    for _ in range(4):
        files[path] += os.urandom(2000)
        author.write_file(path, files[path])
        author.run("sync")
require(author.get_verdict()[0] == "safe", f"the author's verdict is {author.get_verdict()}")
shutil.rmtree(author.root)
admin.run("sync")


def set_volume_mounted(is_mounted):
    if is_mounted:
        mount_directory(root / "disk-2", root / "volume-2")
    else:
        unmount_directory(root / "volume-2")
    require(relay.get_metric("offline_volumes") == (not is_mounted), "offline_volumes did not change")


set_volume_mounted(False)
time.sleep(6)
if IS_CONTROL:
    set_volume_mounted(True)
admin.run("retention", "set", "--versions", 1)
admin.run("release", "approve", "--all", "--recovery-home", recovery.home)
admin.run("sync")
wait_until(lambda: "applied releases" in relay.read_log(), 15)
time.sleep(2)
if not IS_CONTROL:
    set_volume_mounted(True)
time.sleep(6)

result = reader.run("clone", url, reader.directory, "--timeout", 30, expected=None)
intact_count = sum(reader.read_file(path) == content for path, content in files.items())
print(*[line for line in relay.read_log().splitlines() if "volume" in line or "applied" in line], sep="\n")
report_result(
    intact_count == len(files),
    f"with both volumes mounted again, a member clones all {len(files)} current files",
    f"{intact_count} files; clone {describe_result(result)}",
)
