# Bug: storage10-3
"""HI-5: on a compacted device with a restored home, a sync with a peer that lacks a delta makes `verify` list a version as not known to be held.

The relay holds every version. With --control, the device does not sync with the peer.
"""

import random
import shutil

from power_disk import IS_CONTROL, compare_values, create_team, driver, run_main, set_up


def main():
    root, rng = set_up(), random.Random(1)
    relay, devices = driver.Relay(root), [driver.Device(root, name) for name in ("author", "peer")]
    author, peer = devices
    create_team(relay.url, devices)
    author.run("compact")
    shutil.copytree(author.home, root / "backup")
    first = rng.randbytes(130_000)
    author.write("map.bin", first)
    author.run("sync")
    author.write("map.bin", first[:5000] + rng.randbytes(3000) + first[8000:])
    author.run("sync")
    driver.restore_directory(root / "backup", author.home)
    author.run("sync", "--no-content")
    author.run("sync")
    if not IS_CONTROL:
        _, url = peer.serve()
        author.run("sync", url)
        author.run("sync", url)
    output = author.run("verify").stdout.decode()
    print(output, "versions:", [operation["id"][:12] for operation in author.get_json("log", "map.bin")["operations"]])
    print("verdict:", author.get_json("status")["verdict"])
    return compare_values("whether verify lists a version", False, "Not known to be held" in output)


run_main(main)
