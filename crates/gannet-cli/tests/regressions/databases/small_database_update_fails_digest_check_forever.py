# Bug: merge3-14
"""Only Alice edits a small SQLite database: one row, which Bob receives, and then most rows and one more row.

Bob's database is never updated again: "its content does not match its stated digest".
--control: Bob also syncs between her last two commits.
"""

import random

from survey import *

PATH, rng = "samples.sqlite", random.Random(1)


def write_samples(device, keys):
    with contextlib.closing(sqlite3.connect(device.directory / PATH)) as connection, connection:
        connection.execute("CREATE TABLE IF NOT EXISTS samples (id INTEGER PRIMARY KEY, note TEXT)")
        connection.executemany("INSERT OR REPLACE INTO samples VALUES (?, ?)", [(key, rng.randbytes(32).hex()) for key in keys])


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: write_samples(device, range(300)))
    write_samples(alice, [5])
    sync_devices(alice, bob)
    write_samples(alice, range(300))
    sync_devices(alice)
    if IS_CONTROL:
        sync_devices(bob)
    write_samples(alice, [7])
    sync_devices(alice, bob, bob)
    expected, actual = (query_rows(device, "SELECT * FROM samples", PATH) for device in (alice, bob))
    print(f"expected: Alice's rows\ngot: {len(set(expected) - set(actual))} other rows\n{format_output(bob.run('status'))}")
    return actual == expected


run_main(main)
