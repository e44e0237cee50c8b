# Bug: merge4-6
"""Bob renames a CSV file and renames it back. Carol deletes a record, and merges with that. Bob appends offline.

Alice's offline edit, rename and rename back arrive afterwards. `resolve --merge` then revives the record, with no choice.
--control: Alice does not rename the file.
"""

from survey import *

PATH, TABLE = "nests.csv", b"tag,eggs\nbase-1,1\nmistake,7\nbase-2,2\n"


def rename_file(device, source, target):
    (device.directory / source).rename(device.directory / target)
    device.run("commit")


def append_record(device, record):
    device.write(PATH, (device.directory / PATH).read_bytes() + record)
    device.run("commit")


def main():
    alice, bob, carol = start_team(["alice", "bob", "carol"], lambda device: device.write(PATH, TABLE))
    rename_file(bob, PATH, "bob.csv")
    bob.write("notes.txt", b"unrelated\n")
    bob.run("commit")
    rename_file(bob, "bob.csv", PATH)
    carol.write(PATH, TABLE.replace(b"mistake,7\n", b""))
    sync_devices(bob, carol)
    if list_conflicts(carol):
        carol.run("resolve", PATH, "--merge")
    require(b"mistake" not in (carol.directory / PATH).read_bytes(), "the first merge kept the deleted record")
    append_record(bob, b"bob-1,3\n")
    append_record(alice, b"alice-1,4\n")
    if not IS_CONTROL:
        rename_file(alice, PATH, "alice.csv")
        rename_file(alice, "alice.csv", PATH)
    sync_devices(alice, bob, carol)
    if list_conflicts(carol):
        print(format_output(carol.run("resolve", PATH, "--merge", expected=(0, 1))))
    records = (carol.directory / PATH).read_text().split()[1:]
    print(f"expected: no record 'mistake,7'\ngot: {records}")
    return "mistake,7" not in records


run_main(main)
