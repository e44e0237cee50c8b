# Bug: inputs-4
"""OF-4: an update in which every key names another row is applied to an open UTF-16 database.

Alice has ring R05 in a form. Bob imports the table again with one more row; no two rows share a cell. --control uses UTF-8.
"""

from merge_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), {"bob": "writer"})


def import_table(device, ring_numbers):
    run_sql(
        device.directory / "birds.db",
        f"pragma encoding='{'UTF-8' if IS_CONTROL else 'UTF-16le'}'",
        "begin",
        "create table if not exists birds(id integer primary key, ring, mass, state)",
        "delete from birds",
        *(f"insert into birds values (null, 'R{number:02}', {3000 + number}, 'alive-{number}')" for number in ring_numbers),
        "commit",
    )


import_table(alice, range(1, 21))
sync_devices(alice, bob)
connection = sqlite3.connect(alice.directory / "birds.db", isolation_level=None)
((row_id,),) = connection.execute("select id from birds where ring = 'R05'").fetchall()
import_table(bob, range(21))
sync_devices(bob, alice)
connection.execute("update birds set state = 'dead' where id = ?", [row_id])
rings = [ring for (ring,) in connection.execute("select ring from birds where state = 'dead'")]
connection.close()
sync_devices(alice, bob)
report_result(
    rings == ["R05"], "the update waits, and R05 is recorded as dead", f"{rings} is recorded as dead, verdict={alice.get_verdict()}"
)
