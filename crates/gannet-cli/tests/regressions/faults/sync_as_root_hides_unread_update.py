# Bug: space-1
# Variants: --left-by-root
# Requires: setpriv
"""After one `sudo gannet sync`, the owner's stale save by rename replaces an unread binary update (OF-8).

That sync gives the updated file to its owner, but creates .gannet/unread for root, with mode 0700.
With --left-by-root, an earlier release has left that directory, and the owner receives the update.
With --control, the owner runs that sync.
"""

import os
import random
import subprocess
import sys

from power_disk import IS_CONTROL, compare_values, create_team, driver, run_main, set_up

USER_ID = 65534
AS_OWNER = ("setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups")


def main():
    root, rng = set_up(), random.Random(1)
    first, update, save = (rng.randbytes(length) for length in (6000, 6100, 6200))
    root.chmod(0o755)
    relay, author, colleague = driver.Relay(root), driver.Device(root, "author"), driver.Device(root, "colleague")
    create_team(relay.url, [author, colleague])
    author.write("notes.bin", first)
    author.run("sync")
    colleague.run("sync")
    subprocess.run(["chown", "-R", f"{USER_ID}:{USER_ID}", author.root], check=True)
    author.run("sync", prefix=AS_OWNER)
    is_left_by_root = "--left-by-root" in sys.argv
    if is_left_by_root and not IS_CONTROL:
        (author.directory / ".gannet/unread").mkdir(0o700)
        (author.directory / ".gannet/unread/link").touch()
    colleague.write("notes.bin", update)
    colleague.run("sync")
    author.run("sync", prefix=AS_OWNER if IS_CONTROL or is_left_by_root else ())
    path, temporary_path = author.directory / "notes.bin", author.directory / "notes.new"
    temporary_path.write_bytes(save)
    os.chown(temporary_path, USER_ID, USER_ID)
    temporary_path.rename(path)
    for _ in range(3):
        result = author.run("sync", prefix=AS_OWNER, expected=None)
    print(f"sync exited {result.returncode}: {result.stderr.decode()}")
    colleague.run("sync")
    return compare_values("the colleague has the update", True, colleague.has_content(update))


run_main(main)
