# Bug: clients-24
"""DA-3: the daemon syncs the creation, edit and deletion of `NAME-wal` and `NAME-shm` beside a file that is no database.

--control gives `NAME` a size that no database has.
"""

from network_driver import *

NAMES = ("field-wal", "field-shm")
root = set_up()
relay = Relay(root)
_, (laptop, office) = create_team(root, relay.url, ["laptop", "office"])
Daemon(laptop), Daemon(office)
# The second file is written after the daemon's first full scan.
for name in ("first", "field"):
    laptop.write_file(name, b"a" * (1025 if IS_CONTROL else 1024))
    require(wait_until(lambda: office.read_file(name), 60), f"{name} did not arrive")
for content in (b"Day 1\n", b"Day 1\nDay 2\n", None):
    for name in NAMES:
        laptop.write_file(name, content) if content else (laptop.directory / name).unlink()
    if not wait_until(lambda: all(office.read_file(name) == content for name in NAMES), 60):
        report_result(content, [office.read_file(name) for name in NAMES], False)
report_result("each change arrives", "each change arrived", True)
