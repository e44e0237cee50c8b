# Bug: known-A5
"""MG-7, MG-2: a CSV merge applies Bob's edit of one row to a similar row that Alice has inserted above it.

Alice corrects the puffin count and inserts a fulmar row above it. pair_similar_records pairs the old puffin row with the
first row that has half of its cells (3 of 5), and not with the closest (4 of 5). --control inserts the fulmar row below.
"""

from file_driver import *

PREFIX = "date,site,observer,species,count\n2027-05-01,north,Ann,gannet,10\n"
SUFFIX = "2027-05-02,west,Ben,shag,3\n"
FULMAR_ROW = "2027-05-01,south,Ann,fulmar,7"
# The case's name, Bob's form of the puffin row, and the puffin row that a merge with his alternative must give.
CASES = [
    ("Bob deletes the row", [], []),
    ("Bob changes its count", ["2027-05-01,south,Ann,puffin,20"], ["2027-05-01,south,Ann,puffin,20"]),
]
root = create_root()
relay = Relay(root)


def write_rows(device, rows):
    device.write_file("counts.csv", PREFIX + "".join(f"{row}\n" for row in rows) + SUFFIX)


failures = []
for index, (name, bob_rows, expected_rows) in enumerate(CASES):
    alice, bob = create_team(root, relay, [f"alice{index}", f"bob{index}"])
    write_rows(alice, ["2027-05-01,south,Ann,puffin,12"])
    sync_devices(alice, bob)
    write_rows(alice, [FULMAR_ROW, "2027-05-01,south,Ann,puffin,14"][:: -1 if IS_CONTROL else 1])
    write_rows(bob, bob_rows)
    sync_devices(alice, bob, alice)
    method = "automatic merge"
    for conflict in alice.list_conflicts():
        choices = [
            f"--choose={row['id']}={number}"
            for row in conflict.get("rows") or []
            for number, alternative in enumerate(row["alternatives"], 1)
            if bob.key.startswith(alternative["author"])
        ]
        method = f"choice for {conflict['reason']!r}"
        alice.run_command("resolve", "counts.csv", "--merge", *choices, expected=None)
    if alice.list_conflicts():
        continue  # A refused merge loses nothing.
    rows = [row for row in alice.read_file("counts.csv").decode().splitlines() if ",south," in row]
    if sorted(rows) != sorted([FULMAR_ROW, *expected_rows]):
        failures.append(f"{name} ({method}): {rows}")
report_result(
    not failures,
    f"{FULMAR_ROW!r} is unchanged, and Bob's edit applies to the puffin row",
    "\n          ".join(failures) or "that, in every case",
)
