# Bug: merge-8
# Requires: ogr2ogr
"""Alice reprojects a layer from EPSG:4326 to EPSG:32630 while Bob adds a feature in EPSG:4326.

Expected: a conflict, or every geometry in the layer's coordinate reference system.
Control: Alice exports the layer again in EPSG:4326. Requires `ogr2ogr`.
"""

import contextlib
import shutil
import sqlite3
import struct
import subprocess

from table_driver import IS_CONTROL, Team, check_merge, report_result

PATH = "nests.gpkg"
team = Team()


def import_points(device, rows, *options):
    input_path = team.root_directory / "points.csv"
    input_path.write_text("name,species,lon,lat\n" + rows)
    subprocess.run(
        [
            "ogr2ogr",
            *options,
            device.working_directory / PATH,
            input_path,
            "-nln",
            "nests",
            "-a_srs",
            "EPSG:4326",
            "-oo",
            "X_POSSIBLE_NAMES=lon",
            "-oo",
            "Y_POSSIBLE_NAMES=lat",
        ],
        check=True,
    )


def list_mismatched_features():
    """Describes each point whose geometry header has another srs_id than `gpkg_geometry_columns`."""
    with contextlib.closing(sqlite3.connect(team.bob.working_directory / PATH)) as connection:
        (layer_srs_id,) = connection.execute("SELECT srs_id FROM gpkg_geometry_columns").fetchone()
        features = [
            (name, struct.unpack_from("<i", blob, 4)[0], struct.unpack("<2d", blob[-16:]))
            for name, blob in connection.execute("SELECT name, geom FROM nests")
        ]
    return [
        f"{name} at {point} with srs_id={srs_id} in a layer with srs_id={layer_srs_id}"
        for name, srs_id, point in features
        if srs_id != layer_srs_id
    ]


import_points(team.alice, "".join(f"N{index},gannet,-3.0{index},56.0{index}\n" for index in range(1, 7)))
team.sync_devices()
alice_path, output_path = team.alice.working_directory / PATH, team.root_directory / "exported.gpkg"
subprocess.run(["ogr2ogr", "-t_srs", "EPSG:4326" if IS_CONTROL else "EPSG:32630", output_path, alice_path], check=True)
shutil.copyfile(output_path, alice_path)
import_points(team.bob, "N7,gannet,-3.5,56.5\n", "-append")
team.sync_devices()
check_merge(team.bob, PATH, "features in another coordinate reference system", [], list_mismatched_features)
report_result()
