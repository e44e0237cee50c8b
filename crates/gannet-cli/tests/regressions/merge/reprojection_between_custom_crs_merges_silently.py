# Bug: merge3-6
# Requires: ogr2ogr
"""Alice reprojects a layer from one custom coordinate system to another, while Bob adds a feature.

GDAL gives both systems the `srs_id` 100000. The merge asks nothing, and Bob's feature is about 170 km from its position.
--control: Alice reprojects to EPSG:32632.
"""

from survey import *

OLD_CRS = "+proj=tmerc +lat_0=55 +lon_0=10 +ellps=WGS84 +units=m"
NEW_CRS = "EPSG:32632" if IS_CONTROL else "+proj=tmerc +lat_0=54 +lon_0=12 +ellps=WGS84 +units=m"


def reproject_file(device, crs):
    run_program("ogr2ogr", device.root / "output.gpkg", device.directory / GEOPACKAGE, "-t_srs", crs)
    (device.root / "output.gpkg").rename(device.directory / GEOPACKAGE)


def create_files(device):
    append_features(device, [{"x": 10 + index / 100, "y": 55, "tag": f"base-{index}"} for index in range(5)])
    reproject_file(device, OLD_CRS)


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    reproject_file(alice, NEW_CRS)
    feature = {"type": "Feature", "geometry": {"type": "Point", "coordinates": [10.5, 55]}, "properties": {"tag": "bob-1"}}
    run_program(
        "ogr2ogr", "-append", bob.directory / GEOPACKAGE, "/vsistdin/", "-nln", "nests", "-t_srs", OLD_CRS, stdin=json.dumps(feature)
    )
    sync_devices(alice, bob, alice)
    output = run_program(
        "ogr2ogr", "-f", "GeoJSON", "/vsistdout/", bob.directory / GEOPACKAGE, "-t_srs", "EPSG:4326", "-where", "tag = 'bob-1'"
    )
    x, y = json.loads(output)["features"][0]["geometry"]["coordinates"]
    print(f"expected: bob-1 at 10.5, 55\ngot: {x}, {y}\n{format_output(bob.run('conflicts'))}")
    return abs(x - 10.5) + abs(y - 55) < 0.001


run_main(main)
