# Bug: storage10-4
"""OR-9, docs/files.md: a recovery key in a short row of a SQLite file is committed if the next column starts with a letter or digit.

With --control, the key is the last column.
"""

import contextlib
import sqlite3

from membership import *

root = set_up()
_, recovery_home, alice, bob = create_repository(root, Relay(root), {"bob": "reader"})
secret_key = (recovery_home / "device.key").read_text().strip()
columns = "repository, secret_key" if IS_CONTROL else "secret_key, repository"
with contextlib.closing(sqlite3.connect(alice.directory / "keys.sqlite", isolation_level=None)) as database:
    database.execute(f"CREATE TABLE recovery_keys ({columns})")
    database.execute("INSERT INTO recovery_keys (secret_key, repository) VALUES (?, 'birds')", (secret_key,))
alice.write("survey.txt", b"no secret")
sync_devices(alice, bob)
require(bob.read("survey.txt") is not None, "survey.txt did not arrive")
has_key = secret_key.encode() in (bob.read("keys.sqlite") or b"")
report_result("Bob does not receive the recovery key", f"received: {has_key}", not has_key)
