"""Programs append to the same logs and databases on two devices with daemons. No confirmed record may be lost.

Usage: concurrent_appenders.py SEED SECONDS. Daemons are killed and paused, and evict, pin and compact run meanwhile.
Exit status: 0 if every record is in a file on each device, else 1.
"""

import pathlib
import random
import signal
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "crates/gannet-cli/tests/regressions/harness"))
from mount_driver import *

WRITER = """
import os, random, sqlite3, sys, time
directory, name, mode, stop_path = sys.argv[1:]
rng, index, connection = random.Random(), 0, None
while not os.path.exists(stop_path):
    record = f"{name}-{mode}-{index}"
    index += 1
    try:
        if mode == "log":
            descriptor = os.open(f"{directory}/d/station.log", os.O_WRONLY | os.O_APPEND)
            time.sleep(rng.choice([0, 0, 0.01, 0.3]))
            os.write(descriptor, f"{record} {'x' * 200}\\n".encode())
            os.close(descriptor)
        else:
            connection = connection or sqlite3.connect(f"file:{directory}/d/{mode}.db?mode=rw", uri=True, timeout=20, isolation_level=None)
            connection.execute("INSERT INTO t VALUES(?, randomblob(3000))", [record])
            if rng.random() < 0.4:
                connection.close()
                connection = None
        print(record, flush=True)
    except (FileNotFoundError, sqlite3.OperationalError) as error:
        print(f"{record}: {error}", file=sys.stderr, flush=True)
        connection = None
    time.sleep(rng.choice([0, 0.02, 0.1]) if int(time.time() / 3) % 2 == (name == "bob") else rng.random() * 4)
"""
rng, root = random.Random(int(sys.argv[1])), create_root()
devices = alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("d/station.log", "header\n")
for mode in ("wal", "delete"):
    run_sql(alice.directory / f"d/{mode}.db", f"PRAGMA journal_mode={mode}", "CREATE TABLE t(record, data)")
sync_devices(alice, bob)
writers = []
for device in devices:
    device.start_daemon()
    for mode in ("log", "wal", "delete"):
        with open(root / f"{device.name}-{mode}.confirmed", "w") as output, open(root / f"{device.name}-{mode}.errors", "w") as errors:
            arguments = [sys.executable, "-c", WRITER, device.directory, device.name, mode, root / "stop"]
            writers.append(spawn_process(arguments, stdout=output, stderr=errors))
deadline = time.monotonic() + int(sys.argv[2])
while time.monotonic() < deadline:
    time.sleep(rng.random())
    device, action = rng.choice(devices), rng.choice(["kill", "pause", "sync", "sync", "evict", "compact", "merge", "merge", "merge"])
    if action == "kill":
        kill_process(device.daemon)
        device.start_daemon()
    elif action == "pause":
        device.daemon.send_signal(signal.SIGSTOP)
        time.sleep(rng.random())
        device.daemon.send_signal(signal.SIGCONT)
    elif action == "evict":
        device.run_command("evict", "d/", "--trust-relay", expected=None)
        device.run_command("pin", "d/")
    elif action == "merge":
        for conflict in device.list_conflicts():
            device.run_command("resolve", conflict["path"], "--merge", expected=None)
    else:
        device.run_command(action, expected=None)
(root / "stop").touch()
require_condition([writer.wait() for writer in writers] == [0] * len(writers), "a writer failed")
for device in devices:
    kill_process(device.daemon)
time.sleep(2.1)
sync_devices(*devices * 3, expected=None)
confirmed = {line for path in root.glob("*.confirmed") for line in path.read_text().split()}
errors = {line.split(": ")[1] for path in root.glob("*.errors") for line in path.read_text().splitlines()}
missing = {}
for device in devices:
    records = set()
    for path in device.list_files():
        if path.endswith(".db"):
            require_condition(run_sql(device.directory / path, "PRAGMA integrity_check") == [("ok",)], f"{path} is corrupt")
            records.update(row[0] for row in run_sql(device.directory / path, "SELECT record FROM t"))
        elif path.endswith(".log"):
            records.update(device.read_file(path).decode().split())
    missing[device.name] = sorted(confirmed - records)
print(f"{len(confirmed)} records, errors {errors}, {[(device.list_files(), device.get_status()) for device in devices]}")
report_result(not any(missing.values()), "no missing record", missing)
