# Bug: merge-9
# Requires: GANNET_0_4_0
"""MG-1, MG-2: Alice has this release and Bob has 0.4.0 (GANNET_0_4_0).

They edit merged files in several rounds, and must have equal files after each. Alice then swaps two columns below a title
while Bob appends. She must list a conflict, and so must Bob after his upgrade. One choice must end it on both.
--control omits the swap.
"""

from merge_driver import *

TITLE = "# Colony counts, Ailsa Craig, 2027\n"
NESTS_QUERY = "SELECT * FROM nests ORDER BY fid"
root = create_root()
relay = Relay(root)
(alice,) = create_team(root, relay, {})
bob = Device(root, "bob", pathlib.Path(os.environ["GANNET_0_4_0"]).resolve())
alice.run_command("member", "add", bob.key, "--name", "bob", "--role", "writer")
alice.write_file("counts.csv", CSV_BASE)
alice.write_file("positions.csv", TITLE + "id,lat,lon,species\n1,55.1,-5.1,gannet\n2,55.2,-5.2,shag\n")
run_sql(
    alice.directory / "nests.gpkg",
    "CREATE TABLE gpkg_contents (table_name TEXT)",
    "INSERT INTO gpkg_contents VALUES ('nests')",
    "CREATE TABLE nests (fid INTEGER PRIMARY KEY AUTOINCREMENT, tag TEXT, site TEXT, stage TEXT, checked TEXT)",
    "INSERT INTO nests VALUES (1, 'N1', 'ledge', 's1', 'may'), (2, 'N2', 'stack', 's2', 'may'), (3, 'N3', 'cave', 's0', 'may')",
)
sync_devices(alice)
bob.run_command("clone", alice.url, bob.directory)

failures = []
for index in range(1, 5):
    old_record = f"N{index},km,gannet,{index + 100}\n"
    alice.write_file("counts.csv", alice.read_text("counts.csv").replace(old_record, f"N{index},km,shag,1\nN{index},km,gannet,7\n"))
    bob.append_text("counts.csv", f"B{index},js,fulmar,{index}\n")
    run_sql(
        alice.directory / "nests.gpkg",
        f"UPDATE nests SET stage = 's' || (fid + {index}), checked = 'day {index}' WHERE fid < 3",
        f"INSERT INTO nests (tag) VALUES ('A{index}')",
    )
    run_sql(bob.directory / "nests.gpkg", *(f"INSERT INTO nests (tag) VALUES ('B{index}-{number}')" for number in range(6)))
    sync_devices(alice, bob, alice)
    files = [(device.read_text("counts.csv"), run_sql(device.directory / "nests.gpkg", NESTS_QUERY)) for device in (alice, bob)]
    if files[0] != files[1] or alice.list_conflicts() or bob.list_conflicts():
        failures.append(f"round {index}: the files differ, or are in conflict")

if not IS_CONTROL:
    alice.write_file("positions.csv", TITLE + "id,lon,lat,species\n1,-5.1,55.1,gannet\n2,-5.2,55.2,shag\n")
    bob.append_text("positions.csv", "3,55.3,-5.3,puffin\n")
    sync_devices(alice, bob, alice)
    bob.binary = BINARY
    sync_devices(bob)
    failures += [f"{device.name} lists no conflict" for device in (alice, bob) if len(device.list_conflicts()) != 1]
    for conflict in bob.list_conflicts():
        bob.run_command("resolve", conflict["path"], "--merge", *(f"--choose={row['id']}=1" for row in conflict["rows"]))
    sync_devices(bob, alice)
    if alice.list_conflicts() or alice.read_text("positions.csv").count("\n") != 5:
        failures.append("the choice does not keep every record")
report_result(not failures, "equal files, or a conflict that a choice ends", "; ".join(failures) or "that")
