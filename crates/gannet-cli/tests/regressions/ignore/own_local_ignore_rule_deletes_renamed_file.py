# Bug: ignore10-5
# Variants: --directory-rule
"""WD-6: Bob's own line in site/.gannetignore.local matches a tracked file and a private one. He renames site twice.

The tracked file moves on every device, and the private one and the local file stay here.
--directory-rule: the line matches their directory. --control: the directory is not renamed.
"""

from survey import *


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: device.write("site/raw/nests.csv", b"nests"))
    bob.write("site/.gannetignore.local", b"raw/\r\n" if "--directory-rule" in sys.argv else b"*.csv\r\n")
    bob.write("site/raw/owners.csv", b"owners")
    directory = bob.directory / "site"
    sync_devices(bob)
    for name in () if IS_CONTROL else ("field", "plot"):
        directory = directory.rename(bob.directory / name)
        sync_devices(bob)
    sync_devices(alice)
    expected = [f"{directory.name}/raw/nests.csv"]
    print(f"expected: {expected}\ngot: {list_files(alice)}")
    return list_files(alice) == expected and (directory / ".gannetignore.local").exists()


run_main(main)
