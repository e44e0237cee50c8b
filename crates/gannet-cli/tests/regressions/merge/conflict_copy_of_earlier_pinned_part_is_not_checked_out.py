# Bug: files8-6
"""OF-6: Bob pins `*.shp`, and receives two concurrent versions of a lone roads.dbf. When roads.shp arrives, he must get both.

--control: Bob receives all parts in one sync.
"""

import random

from survey import *


def main():
    alice, bob, carol = start_team(["alice", "bob", "carol"], lambda device: device.write("notes.txt", b"notes"))
    generator = random.Random(1)
    bob.run("pin", "*.shp")
    tables = [generator.randbytes(9000) for _ in range(2)]
    alice.write("roads.dbf", tables[0])
    carol.write("roads.dbf", tables[1])
    sync_devices(alice, carol, alice)
    if not IS_CONTROL:
        sync_devices(bob)
    for extension in ("shp", "shx"):
        alice.write(f"roads.{extension}", generator.randbytes(9000))
    sync_devices(alice, bob, bob)
    print("expected: Bob has both versions of roads.dbf\ngot:", list_files(bob))
    return all(bob.has_content(table) for table in tables)


run_main(main)
