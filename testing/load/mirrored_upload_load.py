"""Two daemons on slow uplinks upload to two relays that mirror each other, while those are paused, killed and wiped.

Usage: mirrored_upload_load.py SEED, with regressions/harness on PYTHONPATH. With GANNET_0_4_0 set, the second relay of each odd
seed runs that release. Within 120 s of the last fault, each relay alone must give every file to a new member.
"""

import random
import shutil

import network_driver
from network_driver import *

SEED, STEP_COUNT, TIMEOUT_S = int(sys.argv[1]), 12, 120
rng, root = random.Random(SEED), set_up()
host = Host("field")
uplink = Uplink(host, 0.05, 300_000)
relays = [Relay(root, name, address="10.9.0.1") for name in ("first", "second")]
programs = [BINARY, os.environ.get("GANNET_0_4_0", BINARY) if SEED % 2 else BINARY]


def restart_relay(index, is_wiped):
    relay = relays[index]
    relay.stop()
    if is_wiped:
        shutil.rmtree(relay.data)
    relay.extra_arguments, network_driver.BINARY = ("--mirror", relays[1 - index].url), programs[index]
    relay.start()
    network_driver.BINARY = programs[0]


def has_every_file(index):
    """Returns whether a new member gets every file from that relay while the other is paused."""
    shutil.rmtree(observer.root)
    shutil.copytree(root / "observer-backup", observer.root)
    relays[1 - index].process.send_signal(signal.SIGSTOP)
    observer.run("clone", urls[index], observer.directory, "--timeout", "10", expected=None)
    relays[1 - index].process.send_signal(signal.SIGCONT)
    return all(observer.read_file(path) == content for path, content in files.items())


for relay_index in range(2):
    restart_relay(relay_index, is_wiped=True)
url, devices = create_team(root, relays[0].url, ["alice", "bob"], [host, host])
observer, files = Device(root, "observer"), {}
shutil.copytree(observer.root, root / "observer-backup")
devices[0].run("member", "add", observer.key)
for device in devices:
    device.run("remote", "add", relays[1].url)
urls = [remote["url"] for remote in devices[0].get_json("remote", "list")["remotes"]]
daemons = [Daemon(device, "--no-discovery") for device in devices]
for step_index in range(STEP_COUNT):
    path = f"{step_index}.{rng.choice(['jpg', 'bin'])}"
    files[path] = rng.randbytes(rng.choice([30_000, 900_000, 2_500_000]))
    for device in rng.sample(devices, rng.choice([1, 1, 2])):
        device.write_file(path, files[path])
    time.sleep(rng.uniform(0.5, 4))
    relay_index, fault = rng.randrange(2), rng.choice(["pause", "pause", "kill", "wipe", "none"])
    if fault == "pause":
        relays[relay_index].process.send_signal(signal.SIGSTOP)
        time.sleep(rng.uniform(1, 14))
        relays[relay_index].process.send_signal(signal.SIGCONT)
    elif fault != "none":
        restart_relay(relay_index, is_wiped=fault == "wipe")
start_time = time.monotonic()
results = [bool(wait_until(lambda index=index: has_every_file(index), start_time + TIMEOUT_S - time.monotonic(), 5)) for index in range(2)]
print(f"seed {SEED}: {time.monotonic() - start_time:.0f} s; {uplink.byte_count / sum(map(len, files.values())):.1f} uplink bytes per byte")
report_result([True, True], results, all(results))
