# Bug: last11-1
# Variants: --rename-file --rename-directory
"""WD-6: only retained rules ignore `private/`, which has a `cp -a` backup of a tracked file. Each sync undoes Bob's deletion of that file.

--rename-file, --rename-directory: he renames the file or its directory, and the old path returns. --control: `cp` without `-a`.
"""

from survey import *


def create_files(device):
    device.write("site/.gannetignore", b"*.log\n")
    device.write("counts/nests.txt", b"nests\n")


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    bob.write("site/debug.log", b"log")
    alice.write("site/.gannetignore", b"private/\n")
    alice.write("tools/.gannetignore", b"*.pyc\n")
    sync_devices(alice, bob)
    bob.write("site/private/owners.txt", b"owners")
    (bob.directory / "site").rename(bob.directory / "field")
    path = bob.directory / "counts/nests.txt"
    run_program("cp", *([] if IS_CONTROL else ["-a"]), path, bob.directory / "field/private")
    sync_devices(bob, alice)
    require(not alice.has_content(b"owners"), "field/private was sent before the trigger")
    if "--rename-file" in sys.argv:
        path.rename(path.with_name("final.txt"))
    elif "--rename-directory" in sys.argv:
        path.parent.rename(bob.directory / "totals")
    else:
        path.unlink()
        sync_devices(bob)
        path.unlink(missing_ok=True)
    print(format_output(bob.run("sync")))
    sync_devices(alice, bob)
    print("expected: no device has counts/nests.txt\ngot:", list_files(alice), list_files(bob))
    return all("counts/nests.txt" not in list_files(device) for device in (alice, bob))


run_main(main)
