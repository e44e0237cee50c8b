# Bug: access3-13
"""WD-15: `restore PATH` of a just-deleted file exits 0, restores nothing and names nothing, if a concurrent version awaits its content.

The next sync brings that version, and the rows of the deleted one stay out. --control: Alice's sync brings the content.
"""

from membership import *

root = set_up()
relay, base = Relay(root), b"id,count\n" + b"".join(b"r%d,%d\n" % (index, index * 77) for index in range(900))
url, recovery_home, alice, bob = create_repository(root, relay, {"bob": "writer"})
alice.write("counts.csv", base)
sync_devices(alice, bob)
alice.write("counts.csv", base + b"alice,1\n")
bob.write("counts.csv", base + b"".join(b"bob%d,%d\n" % (index, index * index) for index in range(2000)))
sync_devices(bob)
alice.run("sync", *([] if IS_CONTROL else ["--no-content"]))
(alice.directory / "counts.csv").unlink()
alice.run("commit")
result = alice.try_run("restore", "counts.csv")
sync_devices(alice)
has_row = any(b"alice,1\n" in alice.read(path) for path in alice.get_tree())
report_result(
    "Alice's row is back, or `restore` fails or names the file",
    f"row: {has_row}, exit status {result.returncode}, output {result.stdout + result.stderr!r}",
    has_row or result.returncode != 0 or b"counts.csv" in result.stdout + result.stderr,
)
