# Bug: known-B5
# Requires: ogr2ogr
"""MG-5, MG-2: the three cases of "What can merge wrongly" merge with no question. Requires GDAL's command-line programs.

Case 1: photos are named after feature ids, and the merge renumbers one feature.
Case 2: the last feature is deleted, the layer is exported again, and a similar new feature gets its id and a colleague's edit.
Case 3: a layer is joined by fid to older features, and both devices add its next row.
--control lets the two users take turns.
"""

from file_driver import *

root = create_root()
relay = Relay(root)


def run_program(*arguments, stdin=None):
    result = subprocess.run(list(map(str, arguments)), input=stdin, capture_output=True, text=True)
    require_condition(result.returncode == 0 and "ERROR" not in result.stderr, f"{arguments[0]}: {result.stderr}")


def append_feature(device, layer, longitude, **fields):
    feature = {"type": "Feature", "geometry": {"type": "Point", "coordinates": [longitude, 55]}, "properties": fields}
    target = device.directory / "survey.gpkg"
    run_program(
        "ogr2ogr",
        *(["-append"] if target.exists() else ["-f", "GPKG"]),
        target,
        "/vsistdin/",
        "-nln",
        layer,
        stdin=json.dumps({"type": "FeatureCollection", "features": [feature]}),
    )


def append_nest(device, longitude, tag):
    append_feature(device, "nests", longitude, tag=tag, species="gannet", colony="Ailsa Craig", state="occupied")


def execute_sql(device, statement):
    run_program("ogrinfo", "-q", device.directory / "survey.gpkg", "-sql", statement)


def query_rows(device, statement):
    return run_sql(device.directory / "survey.gpkg", statement)


def run_edits(case_number, edit_as_alice, edit_as_bob):
    """Returns Alice's device, or None if a conflict or a notice asks for attention."""
    alice, bob = create_team(root, relay, [f"alice{case_number}", f"bob{case_number}"])
    for index in (1, 2, 3):
        append_nest(alice, index, f"N{index}")
    append_feature(alice, "clutches", 1, note="clutch of N1")
    sync_devices(alice, bob)
    edit_as_bob(bob)
    if IS_CONTROL:
        sync_devices(bob, alice)
    edit_as_alice(alice)
    outputs = [device.run_command("sync").text for device in (alice, bob, alice)]
    print(f"case {case_number}: statuses {alice.get_status()}, {bob.get_status()}; last sync: {outputs[-1]!r}")
    return alice if alice.get_status()[0] == bob.get_status()[0] == "safe" else None


def add_nest_with_photo(device, longitude, tag):
    append_nest(device, longitude, tag)
    ((feature_id,),) = query_rows(device, f"select fid from nests where tag = '{tag}'")
    device.write_file(f"photos/{device.name}/nest_{feature_id}.jpg", tag)


def replace_last_nest(device):
    execute_sql(device, "delete from nests where tag = 'N3'")
    run_program("ogr2ogr", "-f", "GPKG", device.root / "export.gpkg", device.directory / "survey.gpkg")
    (device.root / "export.gpkg").rename(device.directory / "survey.gpkg")
    append_nest(device, 9, "N9")


def add_second_clutch(device):
    if not query_rows(device, "select 1 from clutches where fid = 2"):
        append_feature(device, "clutches", 2, note=f"{device.name}'s clutch of N2")


failures = []
if device := run_edits(1, lambda device: add_nest_with_photo(device, 4, "A4"), lambda device: add_nest_with_photo(device, 5, "B4")):
    tags = dict(query_rows(device, "select fid, tag from nests"))
    failures += [
        f"{path} shows {content.decode()}, but that id is now {tags[int(path[-5])]}"
        for path, content in device.read_files().items()
        if path.endswith(".jpg") and tags[int(path[-5])] != content.decode()
    ]
if device := run_edits(2, replace_last_nest, lambda device: execute_sql(device, "update nests set state = 'abandoned' where tag = 'N3'")):
    failures += [
        f"Bob marked N3 as abandoned, and {tag} now is"
        for (tag,) in query_rows(device, "select tag from nests where state = 'abandoned' and tag != 'N3'")
    ]
if device := run_edits(3, add_second_clutch, add_second_clutch):
    failures += [
        f"{note!r} joins to {tag}"
        for tag, note in query_rows(device, "select tag, note from nests join clutches using (fid)")
        if not note.endswith(tag)
    ]
report_result(not failures, "data stays with its feature, or the status asks for attention", "; ".join(failures) or "that, in every case")
