# Bug: files-24
# Variants: --foxpro --recreated-set
"""OF-8: a stale save of a dBASE table with a memo flag is compared only by chunks, and drops the row of an update.

--foxpro has the header of Visual FoxPro. --recreated-set (saves-1) is a dBASE III table in a shapefile, which the
saving program deletes before a commit. --control has a dBASE III table, and deletes nothing.
"""

from mount_driver import *

is_set = "--recreated-set" in sys.argv
version = 3 if IS_CONTROL or is_set else 0x30 if "--foxpro" in sys.argv else 0x83


def write_table(device, rows):
    descriptors = b"".join(struct.pack("<11sc4xB15x", name, b"C", 8) for name in (b"RING", b"SITE")) + b"\r"
    descriptors += bytes(263 if version == 0x30 else 0)
    header = struct.pack("<B3xIHH20x", version, len(rows), 32 + len(descriptors), 17)
    device.write_file("rings.dbf", header + descriptors + b"".join(f" {ring:8}{site:8}".encode() for ring, site in rows) + b"\x1a")
    for extension in ("shp", "shx") if is_set else ():
        device.write_file(f"rings.{extension}", f"{extension} with {len(rows)} features")


root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
rows = [(f"R{index}", f"site{index}") for index in range(5)]
write_table(alice, rows)
sync_devices(alice, bob)
write_table(bob, [*rows, ("BOB1", "east")])
sync_devices(bob, alice)
require_condition(b"BOB1" in alice.read_files()["rings.dbf"], "Bob's row did not arrive")
if is_set and not IS_CONTROL:
    for path in alice.list_files():
        (alice.directory / path).unlink()
    alice.run_command("commit")
write_table(alice, [*rows, ("ALICE1", "west"), ("ALICE2", "north")])
sync_devices(alice, bob, alice)
files = bob.read_files()
counts = [sum(ring in content for content in files.values()) for ring in (b"BOB1", b"ALICE1")]
report_result(counts == [1, 1] and len(files) == (6 if is_set else 2), "both versions stay whole", f"{counts} in {list(files)}")
