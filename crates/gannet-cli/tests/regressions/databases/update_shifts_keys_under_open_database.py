# Bug: known-B7
"""OF-4: an update in which every key names another row reaches an open database, because neighboring rows share most cells.

Alice's application has ring R05 in a form, and remembers its id. Bob imports the table again, sorted, with one more row.
Her write by id then changes R04. The manual states this case. --control uses rows that share no cell.
"""

from file_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])


def import_table(device, ring_numbers):
    suffixes = {number: number if IS_CONTROL else "" for number in ring_numbers}
    run_sql(
        device.directory / "birds.db",
        "begin",
        "drop table if exists birds",
        "create table birds(id integer primary key, ring, species, colony, state)",
        *(
            f"insert into birds values (null, 'R{number:02}', 'gannet{suffix}', 'Ailsa{suffix}', 'alive{suffix}')"
            for number, suffix in suffixes.items()
        ),
        "commit",
    )


import_table(alice, range(1, 21))
sync_devices(alice, bob)
connection = sqlite3.connect(alice.directory / "birds.db", isolation_level=None)
((remembered_id,),) = connection.execute("select id from birds where ring = 'R05'").fetchall()
import_table(bob, range(21))
sync_devices(bob, alice, expected=(0, 3))
connection.execute("update birds set state = 'dead' where id = ?", [remembered_id])
connection.close()
sync_devices(alice, bob)

rings = [ring for (ring,) in run_sql(alice.directory / "birds.db", "select ring from birds where state = 'dead'")]
report_result(
    rings == ["R05"], "the update waits, and R05 is recorded as dead", f"{rings} is recorded as dead; status {alice.get_status()}"
)
