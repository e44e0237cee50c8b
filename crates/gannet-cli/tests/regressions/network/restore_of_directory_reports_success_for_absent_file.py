# Bug: store4-5
# Variants: --repeated
# Requires: chattr
"""ST-5, WD-15: `restore DIRECTORY --deleted-since` prints "Restored 1 file" and exits 0, although the write of the file failed.

The file's directory is immutable. With --repeated the content is pending, and `restore DIRECTORY` runs twice.
With --control the directory is writable and the content is present.
"""

import os

from relay_driver import *

PATH = "data/photo.bin"
root = set_up()
relay = Relay(root)
url, (alice, bob) = create_team(root, relay.url, ["alice", "bob"])
alice.write_file(PATH, os.urandom(20_000))
alice.write_file("data/notes.txt", b"notes")
operation_id = alice.get_json("commit")["operation_ids"][0]
alice.run("sync")
bob.run("sync")
directory = bob.directory / "data"
if "--repeated" in sys.argv:
    if not IS_CONTROL:
        bob.run("compact")
    (bob.directory / PATH).unlink()
    bob.run("restore", "data", expected=(0, 3))
    result = bob.run("restore", "data", expected=None)
else:
    (bob.directory / PATH).unlink()
    bob.run("commit")
    subprocess.run(["chattr", "-i" if IS_CONTROL else "+i", directory], check=True)
    try:
        result = bob.run("restore", "data", "--deleted-since", operation_id, expected=None)
    finally:
        subprocess.run(["chattr", "-i", directory], check=True)
report_result(
    (result.returncode == 0) == (bob.read_file(PATH) is not None),
    "exit 0 only if the file exists",
    f"{describe_result(result)}; files {sorted(bob.get_tree())}",
)
