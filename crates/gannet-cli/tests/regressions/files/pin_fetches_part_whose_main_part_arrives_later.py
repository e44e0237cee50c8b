# Bug: files-10
# Variants: --directory
"""WD-16: a running daemon with `pin '*.tab'` leaves out a lone .dat file, and fetches it once a small .tab joins it.

--directory gives the device a working directory. With --control both files arrive together.
"""

import random

from mount_driver import *

root = create_root()
(alice,) = create_team(root, Relay(root), ["alice"])
bob, selector = Device(root, "bob"), ("--repository", "work")
alice.run_command("member", "add", bob.key)
sync_devices(alice)
bob.run_command("clone", alice.repository_url, *([bob.directory] if "--directory" in sys.argv else ["--bare"]))
bob.run_command(*selector, "pin", "*.tab")
bob.start_daemon()


def list_files():
    return {file["path"]: file["is_here"] for file in bob.get_json(*selector, "whereis")["files"]}


def push_files(*paths):
    for path in paths:
        alice.write_file(path, random.Random(path).randbytes(100 if path == "plots.tab" else 2 << 20))
    sync_devices(alice)
    require_condition(wait_until(lambda: list_files().get(paths[-1]), 60), f"{paths[-1]} did not arrive")


if not IS_CONTROL:
    push_files("plots.dat", "counts.tab")
    if list_files()["plots.dat"]:
        report_result(False, "plots.dat is not fetched", list_files())
push_files("plots.dat", "plots.tab")
report_result(wait_until(lambda: list_files()["plots.dat"], 60), "plots.dat is fetched", list_files())
