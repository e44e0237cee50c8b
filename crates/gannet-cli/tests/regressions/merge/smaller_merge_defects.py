# Bug: merging-5
# Variants: --column-names --real-column --executable --diff
# Requires: ogr2ogr
"""Alice and Bob each add a layer with metadata, for which GDAL 3.6 uses the same id. No command merges them.

--column-names: the column `count_point` holds ids that the merge changes, and nobody is asked.
--real-column: the same for the REAL column `nest_number`.
--executable: the merge drops the executable flag that the user with fewer changes set.
--diff: `diff` calls a GeoPackage with a dropped column "binary, large or not on this device".
--control: the users take turns, or the column is not dropped.
"""

from survey import *


def run_edits(create_files, edit_file):
    alice, bob = start_team(["alice", "bob"], create_files)
    for device, count in ((alice, 1), (bob, 6)):
        edit_file(device, count)
        if IS_CONTROL:
            sync_devices(alice, bob)
    sync_devices(alice, bob, alice)
    print(format_output(bob.run("conflicts")))
    return bob


def check_metadata():
    def add_layer(device, _):
        name, path = device.root.name, device.directory / GEOPACKAGE
        run_program("ogr2ogr", "-update", path, device.directory / "source.gpkg", "nests", "-nln", name)

    def create_files(device):
        append_features(device, create_nests("base-1"), path="source.gpkg")
        run_program("ogr2ogr", device.directory / GEOPACKAGE, device.directory / "source.gpkg", "-mo", "AUTHOR=team")

    sql = "SELECT table_name, id FROM gpkg_metadata_reference JOIN gpkg_metadata ON id = md_file_id WHERE table_name IN ('alice', 'bob')"
    bob = run_edits(create_files, add_layer)
    for conflict in list_conflicts(bob):
        bob.run("resolve", GEOPACKAGE, "--merge", *(f"--choose={row['id']}=1" for row in conflict["rows"]), expected=(0, 1))
    rows = query_rows(bob, sql)
    print(f"expected: the metadata of both layers\ngot: {rows}")
    return len(dict(rows)) == len(set(dict(rows).values())) == 2


def check_column_name(layer, column, to_value):
    def add_features(device, count):
        append_features(device, create_nests(*(f"{device.root.name}-{index}" for index in range(count))), layer)
        if count == 1:
            append_features(device, create_nests("visit", **{column: to_value(2)}), "visits")

    def create_files(device):
        append_features(device, create_nests("base-1"), layer)
        append_features(device, create_nests("base-visit", **{column: to_value(1)}), "visits")

    return IS_CONTROL != any(
        row["column"] == column for conflict in list_conflicts(run_edits(create_files, add_features)) for row in conflict["rows"]
    )


def check_executable():
    def edit_file(device, count):
        path = device.directory / "counts.csv"
        path.write_text(path.read_text() + "".join(f"{device.root.name},{index}\n" for index in range(count)))
        if count == 1:
            path.chmod(0o755)

    bob = run_edits(lambda device: device.write("counts.csv", b"name,count\n"), edit_file)
    return bool((bob.directory / "counts.csv").stat().st_mode & 0o100)


def check_diff():
    (alice,) = start_team(["alice"], lambda device: append_features(device, create_nests("base-1", note="wet")))
    execute_sql(alice, "UPDATE nests SET note = 'dry'" if IS_CONTROL else "ALTER TABLE nests DROP COLUMN note")
    output = alice.run("diff").stdout.decode()
    print(f"expected: the name of the column\ngot: {output}")
    return "note" in output


def main():
    if "--column-names" in sys.argv:
        return check_column_name("count_points", "count_point", int)
    if "--real-column" in sys.argv:
        return check_column_name("nests", "nest_number", float)
    return check_executable() if "--executable" in sys.argv else check_diff() if "--diff" in sys.argv else check_metadata()


run_main(main)
