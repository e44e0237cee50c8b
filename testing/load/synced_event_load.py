"""Checks each `synced` event of a daemon with two repositories, while an office writes to both and the relay pauses.

Usage: synced_event_load.py SEED [DURATION_S], with regressions/harness on PYTHONPATH. The daemon only pulls the second repository.
At each event it must have every file that the relay had acknowledged one round trip before the previous one.
The daemon is stopped while it is examined, so that a late operation cannot arrive unnoticed.
"""

import random
import re
import signal
import subprocess
import sys
import threading
import time

import driver

SEED, DURATION_S = int(sys.argv[1]), int(sys.argv[2]) if len(sys.argv) > 2 else 40
ROUND_TRIP_S = 0.3
root, rng = driver.set_up(), random.Random(SEED)
relay = driver.Relay(root)
slow_port = driver.start_delay_proxy(relay.port, ROUND_TRIP_S)
office, laptop = driver.Device(root, "office"), driver.Device(root, "laptop")
names, acknowledged_files = ["first", "second"], []
for name in names:
    url = office.get_json("init", office.root / name, "--relay", relay.url, "--name", name)["url"]
    office.run("member", "add", laptop.key, "--repository", name)
    office.run("sync", "--repository", name)
    laptop.run("clone", driver.replace_port(url, slow_port), laptop.root / name)
daemon = driver.spawn(["daemon", "--events", "--no-discovery"], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, **laptop.get_options())


def write_files():
    deadline = time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        name, path = rng.choice(names), f"{rng.getrandbits(48):x}.txt"
        if rng.random() < 0.3:
            (laptop.root / names[0] / f"own-{path}").write_text(path)
        (office.root / name / path).write_text(path)
        office.run("sync", "--repository", name)
        acknowledged_files.append((time.time(), name, path))
        if rng.random() < 0.15:
            relay.process.send_signal(signal.SIGSTOP)
            time.sleep(rng.uniform(0.2, 3))
            relay.process.send_signal(signal.SIGCONT)
        time.sleep(rng.choice([0, 0.1, 1, 1.5]))
    daemon.kill()


threading.Thread(target=write_files).start()
expected_files, event_count, violation_count, stage_time_s = [], 0, 0, 0
for line in daemon.stderr:
    if match := re.search(rb'"unix_time_us":(\d+)', line):
        stage_time_s = int(match[1]) / 1e6
    if b'"synced"' not in line:
        continue
    # An event has no time, but follows the last stage.
    next_expected_files = [(name, path) for time_s, name, path in acknowledged_files if time_s < stage_time_s - ROUND_TRIP_S]
    daemon.send_signal(signal.SIGSTOP)
    listings = {name: laptop.run("ls", "--repository", name, expected=None) for name in names}
    daemon.send_signal(signal.SIGCONT)
    # SQLite fails a reader after 10 s if the daemon was stopped while it changed the index of a write-ahead log.
    if any(b"locking protocol" in listing.stderr for listing in listings.values()):
        continue
    if missing_files := [(name, path) for name, path in expected_files if path.encode() not in listings[name].stdout]:
        violation_count += 1
        print(f"WRONG: event {event_count} lacks {missing_files}")
    expected_files, event_count = next_expected_files, event_count + 1
print(f"seed {SEED}: {event_count} events, {len(acknowledged_files)} files, {violation_count} violations")
sys.exit(1 if violation_count or event_count < 2 else 0)
