# Bug: private9-1
# Variants: --renamed --copied --received-local-file
# Requires: GANNET_0_4_0
"""WD-6: release 0.4.0 retains received rules that alone ignore locations.secret. It stays private after the upgrade.

--renamed, --copied: Bob renames or copies the directory between his last commit and the upgrade.
--received-local-file: Alice, on 0.4.0, commits a .gannetignore.local with `!*.secret`. --control: Bob does not upgrade.
"""

import pathlib
import shutil

import driver
from survey import *


def main():
    old_binary = pathlib.Path(os.environ["GANNET_0_4_0"])
    new_binary, driver.BINARY = old_binary if IS_CONTROL else driver.BINARY, old_binary
    alice, bob = start_team(["alice", "bob"], lambda device: device.write("site/.gannetignore", b"*.log\n"))
    bob.write("site/debug.log", b"log")
    alice.write("site/.gannetignore", b"*.secret\n")
    alice.write("tools/.gannetignore", b"*.pyc\n")
    sync_devices(alice, bob)
    bob.write("site/locations.secret", b"private")
    directory = (bob.directory / "site").rename(bob.directory / "field")
    sync_devices(bob, alice)
    retained_path = bob.directory / ".gannet/received-rules.json"
    require(retained_path.exists(), "0.4.0 retained no rules")
    if "--renamed" in sys.argv:
        directory = directory.rename(bob.directory / "plot")
    elif "--copied" in sys.argv:
        directory = shutil.copytree(directory, bob.directory / "plot")
    elif "--received-local-file" in sys.argv:
        alice.write("field/.gannetignore.local", b"!*.secret\n")
        sync_devices(alice)
    (directory / "new.txt").write_bytes(b"new")
    driver.BINARY = new_binary
    sync_devices(bob, bob)
    driver.BINARY = old_binary
    sync_devices(alice)
    has_local_rules = any(b"BEGIN" in content for content in (path.read_bytes() for path in alice.directory.glob("*/.gannetignore*")))
    expected = [False, True, False, IS_CONTROL]
    actual = [alice.has_content(b"private"), alice.has_content(b"new"), has_local_rules, retained_path.exists()]
    print(f"expected: {expected}\ngot: {actual}, Alice has {list_files(alice)}")
    return actual == expected


run_main(main)
