"""Load: three processes of the bindings share one home, apply batches and sync, while they and the relay are killed.

Checker: after a successful sync, another device can read that process's batch. At the end, each acknowledged batch is
present, and every batch is whole. It needs GANNET_WHEEL. Usage: shared_home_writers.py SEED DURATION_S [--daemon]
"""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "crates/gannet-cli/tests/regressions/harness"))
from network_driver import *

WORKER_SOURCE = """
import gannet, os, random, sys
def write_line(*words):
    os.write(1, (' '.join(map(str, words)) + os.linesep).encode())
writer, observer = (gannet.Device(home).find_repository("work") for home in sys.argv[1:3])
while True:
    batch = os.urandom(6).hex()
    files = {f"{batch}/{index}": os.urandom(random.choice([9, 9, 5000, 200_000])) for index in range(3)}
    writer.apply([gannet.FileWrite(path=path, content=gannet.FileContent.BYTES(data)) for path, data in files.items()], "")
    write_line("saved", batch)
    try:
        writer.sync()
        try:
            observer.sync()
        except gannet.GannetError.Incomplete as error:
            if "cannot sync" in str(error):
                continue
    except gannet.GannetError.Incomplete:
        continue
    try:
        write_line("held" if all(observer.read_file(path) == data for path, data in files.items()) else "VIOLATION", batch)
    except gannet.GannetError as error:
        write_line("VIOLATION", batch, error)
"""
generator, root = random.Random(int(sys.argv[1])), set_up()
import_bindings()
relay = Relay(root)
url, (admin,) = create_team(root, relay.url, ["admin"])
writer, *observers = devices = [Device(root, name) for name in ("writer", "o0", "o1", "o2")]
for device in devices:
    admin.run("member", "add", device.key)
admin.run("sync")
for device in devices:
    device.run("clone", "--bare", url)
if "--daemon" in sys.argv:
    Daemon(writer)
log = open(root / "log", "a")


def start_worker(index):
    return spawn_process(
        [sys.executable, "-c", WORKER_SOURCE, writer.home, observers[index].home],
        stdout=log,
        stderr=log,
        env={**os.environ, "PYTHONPATH": sys.path[0]},
    )


workers, deadline = [start_worker(index) for index in range(3)], time.monotonic() + float(sys.argv[2])
while time.monotonic() < deadline:
    time.sleep(generator.uniform(0.3, 2))
    index = generator.randrange(4)
    if index == 3:
        relay.stop()
        relay.start()
    else:
        kill_process(workers[index])
        workers[index] = start_worker(index)
for worker in workers:
    kill_process(worker)
writer.run("sync", "--all")
admin.run("sync")
lines, paths = (root / "log").read_text().splitlines(), set(admin.get_tree())
batches = {line.split()[1] for line in lines if line.startswith("saved")} | {path.split("/")[0] for path in paths}
violations = [line for line in lines if not line.startswith(("saved", "held"))]
violations += [batch for batch in batches if not all(f"{batch}/{index}" in paths for index in range(3))]
print(
    len(batches),
    "batches,",
    sum(line.startswith("held") for line in lines),
    "checked syncs,",
    len(violations),
    "violations",
    violations[:8],
)
sys.exit(bool(violations))
