# Bug: input6-9
# Variants: --released
# Requires: GANNET_0_3_0
"""One bit of the repository id is flipped in a new member's first bundle. The intact bundle is then refused as foreign.

With `--released`, 0.3.0 applies the damaged bundle.
"""

from database_driver import *

# isort: split
import driver

REPOSITORY_ID_OFFSET = 16

root = set_up()
alice = Device(root, "alice")
if "--released" in sys.argv:
    driver.BINARY = pathlib.Path(os.environ["GANNET_0_3_0"]).resolve()
bob = Device(root, "bob")
driver.BINARY = BINARY
alice.run("init", alice.directory)
alice.run("member", "add", bob.key)
alice.write("notes.txt", b"notes")
alice.run("bundle", "create", root / "intact.bundle")
damaged = bytearray((root / "intact.bundle").read_bytes())
damaged[-1 if IS_CONTROL else REPOSITORY_ID_OFFSET] ^= 1
(root / "damaged.bundle").write_bytes(damaged)
bob.directory.mkdir()
if "--released" in sys.argv:
    driver.BINARY = pathlib.Path(os.environ["GANNET_0_3_0"]).resolve()
bob.run("bundle", "apply", root / "damaged.bundle", expected=(1,))
driver.BINARY = BINARY
result = bob.run("bundle", "apply", root / "intact.bundle", expected=None)
report_result(
    "the intact bundle applies",
    f"status {result.returncode}: {result.stderr[-250:]!r}",
    result.returncode == 0 and bob.has_content(b"notes"),
)
