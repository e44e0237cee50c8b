# Bug: faults8-4
# Requires: setpriv
"""After one `sudo gannet sync`, the owner can never commit a save by rename of a file that has received an update (BR-2, WD-1).

That sync gives the updated file to its owner, but creates .gannet/unread for root, with mode 0700.
With --control, the owner runs that sync.
"""

import os
import subprocess

from power_disk import IS_CONTROL, compare_values, create_team, driver, run_main, set_up

USER_ID = 65534
AS_OWNER = ("setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups")


def main():
    root = set_up()
    root.chmod(0o755)
    relay, author, colleague = driver.Relay(root), driver.Device(root, "author"), driver.Device(root, "colleague")
    create_team(relay.url, [author, colleague])
    author.write("notes.txt", b"first\n")
    author.run("sync")
    colleague.run("sync")
    subprocess.run(["chown", "-R", f"{USER_ID}:{USER_ID}", author.root], check=True)
    author.run("sync", prefix=AS_OWNER)
    colleague.write("notes.txt", b"first\nsecond\n")
    colleague.run("sync")
    author.run("sync", prefix=AS_OWNER if IS_CONTROL else ())
    path, temporary_path = author.directory / "notes.txt", author.directory / "notes.new"
    content = path.read_bytes() + b"third\n"
    temporary_path.write_bytes(content)
    os.chown(temporary_path, USER_ID, USER_ID)
    temporary_path.rename(path)
    for _ in range(3):
        result = author.run("sync", prefix=AS_OWNER, expected=None)
    print(f"sync exited {result.returncode}: {result.stderr.decode()}")
    colleague.run("sync")
    return compare_values("the colleague has the save", True, colleague.has_content(content))


run_main(main)
