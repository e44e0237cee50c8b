"""A team of named devices, and a GeoPackage that is written with GDAL's command-line programs."""

import contextlib
import json
import os
import sqlite3
import subprocess
import sys
import traceback

from driver import Device, Relay, require, set_up

IS_CONTROL = "--control" in sys.argv
GEOPACKAGE = "nests.gpkg"


def run_main(main):
    """Exits 0 if `main` returns True, 1 if it returns False, and 2 if it raises an exception."""
    try:
        is_correct = main()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("correct" if is_correct else "BUG PRESENT")
    sys.exit(0 if is_correct else 1)


def start_team(names, create_files):
    """Returns one device per name, each with the files that `create_files(first_device)` wrote. The first has `url` and `relay`."""
    root = set_up()
    relay, devices = Relay(root), [Device(root, name) for name in names]
    creator = devices[0]
    url = creator.get_json("init", creator.directory, "--relay", relay.url, "--member-name", names[0])["url"]
    creator.url, creator.relay = url, relay
    create_files(creator)
    for name, device in zip(names[1:], devices[1:]):
        creator.run("member", "add", device.key, "--name", name)
    creator.run("sync")
    for device in devices[1:]:
        device.run("clone", url, device.directory)
    return devices


def sync_devices(*devices):
    for device in devices:
        device.run("sync")


def run_program(*arguments, stdin=None):
    result = subprocess.run(
        list(map(str, arguments)), input=stdin, capture_output=True, text=True, env={**os.environ, "OGR_SQLITE_SYNCHRONOUS": "OFF"}
    )
    require(result.returncode == 0 and "ERROR" not in result.stderr, f"{arguments[0]}: {result.stderr}")
    return result.stdout


def append_features(device, features, layer="nests", path=GEOPACKAGE):
    """Appends `features`, each a dictionary of fields with the coordinates `x` and `y`, with ogr2ogr."""
    collection = {
        "type": "FeatureCollection",
        "features": [
            {
                "type": "Feature",
                "geometry": {"type": "Point", "coordinates": [feature["x"], feature["y"]]},
                "properties": {name: value for name, value in feature.items() if name not in ("x", "y")},
            }
            for feature in features
        ],
    }
    target = device.directory / path
    options = ["-append"] if target.exists() else ["-f", "GPKG"]
    run_program("ogr2ogr", *options, target, "/vsistdin/", "-nln", layer, stdin=json.dumps(collection))


def create_nests(*tags, **fields):
    """Returns one feature per tag, at coordinates that the tag determines."""
    return [{"x": int.from_bytes(tag.encode(), "big") % 9973 / 100, "y": 55.0, "tag": tag, **fields} for tag in tags]


def execute_sql(device, *statements, path=GEOPACKAGE):
    for statement in statements:
        run_program("ogrinfo", "-q", device.directory / path, "-sql", statement)


def query_rows(device, sql, path=GEOPACKAGE):
    with contextlib.closing(sqlite3.connect(f"file:{device.directory / path}?mode=ro", uri=True)) as connection:
        return connection.execute(sql).fetchall()


def list_files(device):
    return sorted(device.get_tree())


def list_conflicts(device):
    return device.get_json("conflicts")["conflicts"]


def format_output(result):
    return f"exit {result.returncode}: {(result.stdout + result.stderr).decode().strip()}"
