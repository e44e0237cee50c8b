"""Three daemons share a CSV file, a GeoPackage and a WAL database while users insert rows, under kills, power loss and full disks.

Usage: daemon_fault_load.py SEED SECONDS, with regressions/harness on PYTHONPATH. Every confirmed row must end once in each device's file.
"""

import atexit
import collections
import contextlib
import os
import random
import sqlite3
import subprocess
import sys
import time

import power_disk
from power_disk import Disk, driver

rng, PATHS = random.Random(sys.argv[1]), ["a.csv", "g.gpkg", "w.sqlite"]
root = power_disk.set_up() / "m"
root.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "tmpfs", root], check=True)
atexit.register(subprocess.run, ["umount", "-l", root])
relay, disks = driver.Relay(root), [Disk(root, f"disk{index}", 128 << 20) for index in range(3)]
devices = [driver.Device(disk.path, f"device{index}") for index, disk in enumerate(disks)]
power_disk.create_team(relay.url, devices)
confirmed, counts, daemons, events = collections.defaultdict(set), collections.Counter(), [None] * 3, []


@contextlib.contextmanager
def connect_database(file):
    with contextlib.closing(sqlite3.connect(file, isolation_level=None, timeout=2)) as connection:
        connection.execute("PRAGMA synchronous = EXTRA")
        yield connection


def insert_row(index, path):
    file, tag, note = devices[index].directory / path, f"d{index}-{rng.getrandbits(40):x}", rng.randbytes(100).hex()
    events.append(f"{time.time() % 1000:.1f} insert {path} {tag}")
    if path.endswith("csv"):
        with open(file, "a") as stream:
            stream.write(f"{tag},{note}\n")
            stream.flush()
            os.fsync(stream.fileno())
    else:
        with connect_database(file) as connection:
            connection.execute(
                "INSERT INTO nests (fid, tag, note) VALUES (?, ?, ?)", [None if path.endswith("gpkg") else rng.getrandbits(50), tag, note]
            )
    confirmed[path].add(tag)


def read_tags(file):
    if file.suffix == ".csv":
        return [line.split(",")[0] for line in file.read_text().splitlines()[1:]]
    with connect_database(file) as connection:
        return [tag for (tag,) in connection.execute("SELECT tag FROM nests")]


def start_daemon(index):
    log = open(root / f"daemon{index}.log", "a")
    daemons[index] = driver.spawn(["daemon"], stdout=log, stderr=log, **devices[index].get_options())


creator = devices[0]
creator.write(".gannetmerge", b"*.sqlite\n"), creator.write("a.csv", b"tag,note\n")
feature = '{"type":"Feature","geometry":{"type":"Point","coordinates":[1,1]},"properties":{"tag":"x","note":"x"}}'
subprocess.run(
    ["ogr2ogr", "-f", "GPKG", creator.directory / "g.gpkg", "/vsistdin/", "-nln", "nests", "-lco", "SPATIAL_INDEX=NO"],
    input=feature,
    text=True,
    check=True,
)
with connect_database(creator.directory / "g.gpkg") as connection:
    connection.execute("DELETE FROM nests")
with connect_database(creator.directory / "w.sqlite") as connection:
    connection.executescript("PRAGMA journal_mode = WAL; CREATE TABLE nests (fid INTEGER PRIMARY KEY, tag TEXT, note TEXT)")
for path in PATHS * 40:
    insert_row(0, path)
for index, device in enumerate(devices):
    device.run("sync"), disks[index].sync_file_system(), start_daemon(index)
deadline = time.monotonic() + int(sys.argv[2])
while time.monotonic() < deadline:
    time.sleep(rng.random() * 0.5)
    index, action = rng.randrange(3), rng.choices(["insert", "kill", "power", "fill", "relay", "repair"], [20, 2, 3, 1, 0.4, 0.5])[0]
    filler = disks[index].path / "filler"
    counts[action] += 1
    if action != "insert":
        events.append(f"{time.time() % 1000:.1f} {action} d{index}")
    if filler.exists() and rng.random() < 0.3:
        filler.unlink()
    if action == "insert":
        for each in rng.sample(range(3), 2):
            with contextlib.suppress(sqlite3.OperationalError, OSError):
                insert_row(each, rng.choice(PATHS))
    elif action == "fill" and not filler.exists():
        space = os.statvfs(disks[index].path)
        subprocess.run(["fallocate", "-l", str(space.f_bavail * space.f_frsize - rng.choice([100_000, 400_000, 3_000_000])), filler])
    elif action == "relay":
        relay.stop(), relay.start()
    elif action == "repair":
        devices[index].run("verify", "--repair", expected=None)
    elif action in ("kill", "power"):
        # The fault follows the start of an update, if one starts within 2 s.
        staging, end = devices[index].directory / ".gannet/staging", time.monotonic() + 2
        while time.monotonic() < end and not (staging.exists() and os.listdir(staging)):
            time.sleep(0.001)
        time.sleep(rng.random() * 0.03)
        driver.kill(daemons[index])
        if action == "power":
            disks[index].lose_power(rng.random() < 0.5)
        start_daemon(index)
for disk in disks:
    (disk.path / "filler").unlink(missing_ok=True)


def list_errors():
    errors = []
    for device in devices:
        names = [name for name in os.listdir(device.directory) if name[0] != "." and not name.endswith(("-wal", "-shm", "-journal"))]
        if sorted(names) != PATHS:
            errors.append((device.root.name, names))
        for path in PATHS:
            tags = collections.Counter(read_tags(device.directory / path))
            if confirmed[path] - set(tags) or max(tags.values()) > 1:
                errors.append(
                    (
                        device.root.name,
                        path,
                        "missing",
                        list(confirmed[path] - set(tags))[:6],
                        "repeated",
                        [tag for tag in tags if tags[tag] > 1][:6],
                    )
                )
    return errors


for _ in range(15):
    time.sleep(3)
    if not (errors := list_errors()):
        break
print(
    "RESULT",
    sys.argv[1],
    dict(counts),
    "rows",
    sum(map(len, confirmed.values())),
    "errors",
    errors,
    "exits",
    [daemon.poll() for daemon in daemons],
)
for index, device in enumerate(devices if errors else []):
    print(
        device.run("status", expected=None).stdout.decode(),
        device.run("conflicts").stdout.decode(),
        (root / f"daemon{index}.log").read_text()[-1500:],
    )
    driver.kill(daemons[index])
if errors:
    for device in devices * 2:
        device.run("sync", expected=None)
    print("AFTER SYNC", list_errors(), *events[120:], sep="\n")
for daemon in daemons:
    driver.kill(daemon)
sys.exit(bool(errors))
