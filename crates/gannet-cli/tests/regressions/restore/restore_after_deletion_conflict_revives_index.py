# Bug: restore2-7
# Requires: ogr2ogr
"""OF-6: `restore` of a shapefile that survived a concurrent deletion adds the spatial index of its previous version.

Bob appends a point and drops the .qix while Alice deletes the layer. After it is deleted again and restored, a spatial query omits his point.
--control: Alice makes no concurrent deletion.
"""

import shutil

from survey import *


def append_points(device, coordinates):
    features = [{"type": "Feature", "geometry": {"type": "Point", "coordinates": [x, x]}, "properties": {"x": x}} for x in coordinates]
    target = device.directory / "plots/nests.shp"
    target.parent.mkdir(exist_ok=True)
    options = ["-append"] if target.exists() else ["-f", "ESRI Shapefile", "-lco", "SPATIAL_INDEX=YES"]
    run_program(
        "ogr2ogr", *options, target, "/vsistdin/", "-nln", "nests", stdin=json.dumps({"type": "FeatureCollection", "features": features})
    )


def count_matches(device):
    return run_program("ogrinfo", "-q", "-al", "-spat", 49, 49, 51, 51, device.directory / "plots/nests.shp").count("OGRFeature")


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: append_points(device, [1, 2, 3]))
    (bob.directory / "plots/nests.qix").unlink()
    append_points(bob, [50])
    bob.run("commit")
    for index in range(3):
        alice.write("notes.txt", b"note %d\n" % index)
        alice.run("commit")
    if not IS_CONTROL:
        shutil.rmtree(alice.directory / "plots")
    sync_devices(alice, bob, alice)
    expected = (list_files(alice), count_matches(alice))
    require(expected[1] == 1 and "plots/nests.qix" not in expected[0], f"before the deletion: {expected}")
    shutil.rmtree(alice.directory / "plots")
    alice.run("commit")
    alice.run("restore", "plots")
    actual = (list_files(alice), count_matches(alice))
    print(f"expected {expected}, got {actual}")
    return actual == expected


run_main(main)
