# Bug: merge-8
# Requires: ogr2ogr
"""Alice reprojects a layer while Bob adds a feature. The merge puts Bob's degrees into the layer in metres.

--control: Alice rewrites the layer without changing its coordinate reference system.
"""

from survey import *


def create_feature(tag, x):
    return {"x": x, "y": 55.25, "tag": tag, "species": "gannet"}


def main():
    alice, bob = start_team(
        ["alice", "bob"], lambda device: append_features(device, [create_feature("base-1", -5.11), create_feature("base-2", -5.12)])
    )
    converted = alice.root / "converted.gpkg"
    run_program("ogr2ogr", "-t_srs", "EPSG:4326" if IS_CONTROL else "EPSG:32630", converted, alice.directory / GEOPACKAGE)
    run_program("ogr2ogr", "-overwrite", alice.directory / GEOPACKAGE, converted)
    append_features(bob, [create_feature("bob-1", -5.13)])
    sync_devices(alice, bob, alice)
    print("expected: a conflict, or bob-1 at longitude -5.13 and latitude 55.25")
    is_correct = True
    for device in (alice, bob):
        output = run_program("ogr2ogr", "-f", "GeoJSON", "-t_srs", "EPSG:4326", "/vsistdout/", device.directory / GEOPACKAGE)
        positions = {
            feature["properties"]["tag"]: [round(value, 2) for value in feature["geometry"]["coordinates"]]
            for feature in json.loads(output)["features"]
        }
        print(f"got on {device.root.name}:", positions, "conflicts:", len(list_conflicts(device)))
        is_correct &= bool(list_conflicts(device)) or positions.get("bob-1") == [-5.13, 55.25]
    return is_correct


run_main(main)
