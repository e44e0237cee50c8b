# Bug: merge4-8
# Variants: --edited --copied --old-id --deleted
# Requires: ogr2ogr
"""Alice copies an id to a CSV file. Bob has merged the GeoPackage without that file, and renames the merged file.

Alice's id then names another nest, and nobody is asked.
--edited: he commits an edit before the rename. No conflict is expected with --old-id, where her id is unchanged, and with --deleted.
--copied: he commits a copy, and then deletes the original.
--control: Bob edits the merged file instead.
"""

from survey import *


def main():
    devices = alice, bob = start_team(["alice", "bob"], lambda device: append_features(device, create_nests("base-1", "base-2")))
    append_features(alice, create_nests("alice-1"))
    append_features(bob, create_nests("bob-1", "bob-2"))
    sync_devices(alice, bob)
    alice.write("samples.csv", b"nest_id\n2\n" if "--old-id" in sys.argv else b"nest_id\n3\n")
    alice.run("commit")
    if IS_CONTROL or "--edited" in sys.argv:
        append_features(bob, create_nests("bob-3"))
        bob.run("commit")
    is_deleted = "--deleted" in sys.argv and not IS_CONTROL
    if is_deleted:
        # The deletion of an unread update would leave it alone.
        (bob.directory / GEOPACKAGE).read_bytes()
        (bob.directory / GEOPACKAGE).unlink()
    elif "--copied" in sys.argv and not IS_CONTROL:
        bob.write("season.gpkg", (bob.directory / GEOPACKAGE).read_bytes())
        bob.run("commit")
        (bob.directory / GEOPACKAGE).unlink()
    elif not IS_CONTROL:
        (bob.directory / GEOPACKAGE).rename(bob.directory / "season.gpkg")
    sync_devices(bob, alice, bob, alice)
    if is_deleted or "--old-id" in sys.argv:
        return not any(map(list_conflicts, devices)) and (GEOPACKAGE in list_files(alice)) == IS_CONTROL
    if all(map(list_conflicts, devices)):
        return True
    tags = [query_rows(alice, "SELECT tag FROM nests WHERE fid = 3", path)[0][0] for path in list_files(alice) if path.endswith(".gpkg")]
    print(f"expected: a conflict, or a file with alice-1 as nest 3\ngot: no conflict, and {tags}")
    return "alice-1" in tags


run_main(main)
