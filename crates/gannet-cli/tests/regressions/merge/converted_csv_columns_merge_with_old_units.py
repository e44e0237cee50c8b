# Bug: merge2-6
"""Alice converts columns of a CSV file from centimetres to millimetres, while Bob appends a record in centimetres.

The files merge with no question if she also appended a record to a two-column file, or converted two of three columns.
--control: she only converts the one column of the two-column file.
"""

from survey import *

RECORDS = [("north", 125, 31), ("north", 140, 42), ("south", 112, 36), ("south", 133, 29)]


def encode_table(column_count, is_converted):
    rows = [[site, *(str(value if is_converted else value / 10) for value in values)] for site, *values in RECORDS]
    return "".join(",".join(row[:column_count]) + "\n" for row in [["site", "length", "width"], *rows])


def main():
    # By path: the column count, Alice's new record and Bob's.
    files = {"two.csv": (2, "" if IS_CONTROL else "south,150\n", "south,12.9\n")}
    if not IS_CONTROL:
        files["three.csv"] = (3, "", "south,12.9,3.3\n")
    alice, bob = start_team(
        ["alice", "bob"], lambda device: [device.write(path, encode_table(item[0], False).encode()) for path, item in files.items()]
    )
    for path, (column_count, alice_record, bob_record) in files.items():
        alice.write(path, (encode_table(column_count, True) + alice_record).encode())
        bob.write(path, (encode_table(column_count, False) + bob_record).encode())
    sync_devices(alice, bob, alice)
    merged = sorted(set(files) - {conflict["path"] for conflict in list_conflicts(alice)})
    print("expected: a conflict for each file\ngot merged:", {path: (alice.directory / path).read_text() for path in merged})
    return not merged


run_main(main)
