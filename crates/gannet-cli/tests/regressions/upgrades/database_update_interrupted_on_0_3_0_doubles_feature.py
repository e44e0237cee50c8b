# Bug: upgrade6-2
# Requires: GANNET_0_3_0 strace ogr2ogr ogrinfo
"""UP-1, MG-2: release 0.3.0 is killed after it has updated a GeoPackage. The user corrects the received feature and upgrades.

The new build does not recognize the committed update, so every device then has that feature twice.
Each release recovers from its own kill at that system call.

--control runs the killed sync with the new build.
"""

import contextlib
import os
import sqlite3

from relay_driver import *

GEOPACKAGE = "nests.gpkg"


def append_feature(device, tag):
    feature = {"type": "Feature", "geometry": {"type": "Point", "coordinates": [len(tag), 55]}, "properties": {"tag": tag, "note": "new"}}
    path = device.directory / GEOPACKAGE
    options = ["-append"] if path.exists() else ["-f", "GPKG"]
    collection = json.dumps({"type": "FeatureCollection", "features": [feature]})
    subprocess.run(["ogr2ogr", *options, path, "/vsistdin/", "-nln", "nests"], input=collection, text=True, check=True)


def list_features(device):
    with contextlib.closing(sqlite3.connect(f"file:{device.directory / GEOPACKAGE}?mode=ro", uri=True)) as connection:
        return sorted(connection.execute("SELECT tag, note FROM nests"))


root = set_up()
relay = Relay(root)
binary = BINARY if IS_CONTROL else pathlib.Path(os.environ["GANNET_0_3_0"])
url, (colleague, user) = create_team(root, relay.url, ["colleague", "user"], binary=binary)
append_feature(colleague, "first")
colleague.run("sync")
user.run("sync")
append_feature(colleague, "second")
colleague.run("sync")
# The update sets the file's times after its transaction has committed.
path = user.directory / GEOPACKAGE
tracer = ["strace", "-f", "-o", os.devnull, "-P", str(path), "-e", "trace=utimensat", "-e", "inject=utimensat:signal=KILL"]
require(user.run("sync", prefix=tracer, expected=None).returncode in (-9, 137), "the sync was not killed")
require(list_features(user) == [("first", "new"), ("second", "new")], "the update had not committed")
subprocess.run(["ogrinfo", "-q", path, "-sql", "UPDATE nests SET note = 'corrected' WHERE tag = 'second'"], check=True)

user.binary = colleague.binary = BINARY
user.run("sync")
colleague.run("sync")
expected = ([("first", "new"), ("second", "corrected")], ("safe", []))
actual = (list_features(colleague), colleague.get_verdict())
report_result(actual == expected, expected, actual)
