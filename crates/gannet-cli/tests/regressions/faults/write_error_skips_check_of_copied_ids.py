# Bug: power6-9
# Requires: cc ogr2ogr
"""If the commit `Keep the ids of ...` fails once, the checkout goes on, and a copied id silently names another feature (MG-6).

The script fails each write and fsync of history.log in that sync in turn, each time in a new repository. With --control, none fails.
"""

import contextlib
import itertools
import json
import sqlite3
import subprocess

from power_disk import IS_CONTROL, build_fault_library, create_team, driver, require_set_up, run_main, set_up


def append_features(device, *tags):
    geometry = {"type": "Point", "coordinates": [1, 55]}
    features = [{"type": "Feature", "geometry": geometry, "properties": {"tag": tag}} for tag in tags]
    path, source = device.directory / "nests.gpkg", json.dumps({"type": "FeatureCollection", "features": features})
    options = ["-append"] if path.exists() else ["-f", "GPKG"]
    subprocess.run(["ogr2ogr", *options, path, "/vsistdin/", "-nln", "nests"], input=source, text=True, check=True)


def read_third_tag(device):
    with contextlib.closing(sqlite3.connect(device.directory / "nests.gpkg")) as connection:
        return connection.execute("SELECT tag FROM nests WHERE fid = 3").fetchone()[0]


def main():
    root = set_up()
    library_path, relay = build_fault_library(root), driver.Relay(root)
    for index in itertools.count():
        devices = alice, bob = driver.Device(root, f"alice{index}"), driver.Device(root, f"bob{index}")
        create_team(relay.url, devices)
        append_features(alice, "base-1", "base-2")
        alice.run("sync")
        bob.run("sync")
        append_features(alice, "alice-1")
        alice.run("sync")
        append_features(bob, "bob-1", "bob-2")
        bob.run("sync")
        require_set_up(read_third_tag(bob) == "bob-1", "the merge kept the id of alice-1")
        alice.write("samples.csv", b"nest_id\n3\n")
        alice.run("commit")
        append_features(bob, "bob-3")
        bob.run("sync")
        log_path = root / f"calls{index}"
        fault = [f"LD_PRELOAD={library_path}", "FAULT_PATH=/history.log", "FAULT_KIND=eio", f"FAULT_INDEX={index}", f"FAULT_LOG={log_path}"]
        result = alice.run("sync", prefix=[] if IS_CONTROL else ["env", *fault], expected=None)
        for device in (alice, bob, alice):
            device.run("sync")
        if not alice.get_json("conflicts")["conflicts"] and read_third_tag(alice) != "alice-1":
            print(f"call {index} failed: sync exited {result.returncode}: {result.stderr.decode()}")
            print(f"expected a conflict, or alice-1 as nest 3; got {read_third_tag(alice)}, verdict {alice.get_json('status')['verdict']}")
            return False
        if IS_CONTROL or len(log_path.read_text().splitlines()) <= index:
            return True


run_main(main)
