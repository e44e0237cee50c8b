# Bug: files8-6
# Variants: --local
"""OF-6, WD-16: Bob pins `*.shp`. Alice commits roads.dbf, and Carol concurrently commits roads.shp and roads.shx.

Bob receives the .dbf file first, and never checks it out, although `ls` lists it as present and `status` is safe.
--local: Bob adds the other parts himself. --control: Bob receives all parts in one sync.
"""

import random

from survey import *


def main():
    alice, bob, carol = start_team(["alice", "bob", "carol"], lambda device: device.write("notes.txt", b"notes"))
    generator = random.Random(1)
    bob.run("pin", "*.shp")
    alice.write("roads.dbf", generator.randbytes(9000))
    sync_devices(alice)
    if not IS_CONTROL:
        sync_devices(bob)
    author = bob if "--local" in sys.argv else carol
    for extension in ("shp", "shx"):
        author.write(f"roads.{extension}", generator.randbytes(9000))
    sync_devices(author, bob, bob)
    print("expected: Bob has roads.dbf\ngot:", list_files(bob), format_output(bob.run("ls")), bob.get_json("status"))
    return "roads.dbf" in list_files(bob)


run_main(main)
