# Bug: private12-1
# Requires: GANNET_0_4_0
"""`evict` deletes a `.gannetignore.local` that release 0.4.0 committed from this directory, so the next sync sends the files that it ignored.

--control runs this build from the start.
"""

from membership import *


class UpgradedDevice(Device):
    is_upgraded = IS_CONTROL

    def run(self, *arguments, **options):
        prefix = () if self.is_upgraded else ("sh", "-c", 'shift; exec "$GANNET_0_4_0" "$@"', "sh")
        return super().run(*arguments, **options, prefix=prefix)


root = set_up()
url, _, alice = create_repository(root, Relay(root), {})
bob = UpgradedDevice(root, "bob")
alice.run("member", "add", bob.key)
alice.run("sync")
bob.run("clone", url, bob.directory)
bob.write("site/.gannetignore.local", b"*.key\n")
bob.write("site/notes.txt", b"notes")
bob.run("sync")
bob.is_upgraded = True
bob.write("site/private.key", b"private")
sync_devices(bob, alice)
require(sorted(alice.get_tree()) == ["site/notes.txt"], "the local rule had no effect before the eviction")
bob.run("evict", "site/")
sync_devices(bob, alice)
actual = (bob.read("site/.gannetignore.local"), alice.read("site/private.key"))
expected = (b"*.key\n", None)
report_result(f"the local rules, and the colleague's copy of private.key: {expected}", actual, actual == expected)
