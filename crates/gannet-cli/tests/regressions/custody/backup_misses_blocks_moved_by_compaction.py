# Bug: operator-16
# Requires: rsync
"""RE-11: a release that is applied between the rsync of two volumes leaves long-held current files out of the backup.

Compaction moves their blocks to the volume that was already copied. Every rsync exits 0.
--control applies the release before the backup starts.
"""

import os
import shutil
import time

from relay_driver import *

root = set_up()
new_volume, old_volume = root / "volume-new", root / "volume-old"
mount_tmpfs(new_volume, "4G")
mount_tmpfs(old_volume, "20M")
relay = Relay(root, "relay", "--volume", old_volume)
recovery = Device(root, "recovery")
url, (author,) = create_team(root, relay.url, ["author"], "--recovery-key", recovery.key)
reader = add_member(root, author, "reader")
files = {f"plots/{index:02}.dat": os.urandom(20_000) for index in range(30)}
for path, content in files.items():
    author.write_file(path, content)
    author.write_file(f"scratch/{path}", os.urandom(20_000))
    author.run("sync")
relay.stop()
relay.arguments = ["--volume", new_volume, "--volume", old_volume]
relay.start()


def purge_scratch_files():
    author.run("purge", "scratch", "--recovery-home", recovery.home)
    author.run("sync")
    require(wait_until(lambda: "applied releases" in relay.read_log(), 30), "the relay applied no release")
    time.sleep(4)


if IS_CONTROL:
    purge_scratch_files()
exit_statuses = [back_up_directory(path, root / "backup" / path.name) for path in [relay.data, new_volume]]
if not IS_CONTROL:
    purge_scratch_files()
exit_statuses.append(back_up_directory(old_volume, root / "backup" / old_volume.name))
shutil.rmtree(author.root)

relay.stop()
for path in [relay.data, new_volume, old_volume]:
    if path != relay.data:
        unmount_directory(path)
    restore_directory(root / "backup" / path.name, path)
relay.start("--repair")
reader.run("clone", url, reader.directory, "--timeout", 30, expected=None)
intact_count = sum(reader.read_file(path) == content for path, content in files.items())
report_result(
    intact_count == len(files),
    f"the restored relay serves the {len(files)} files held before the backup began",
    f"{intact_count} files; rsync exited {exit_statuses}",
)
