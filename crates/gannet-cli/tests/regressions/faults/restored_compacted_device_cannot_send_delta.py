# Bug: power6-8
"""A compacted device whose home is restored never fetches the deltas of its working files again, and so cannot refill a relay (CU-5, RE-12, WD-11).

Every sync then exits 3 and advises freeing disk space. With --control, the home is not restored.
"""

import random
import shutil

from power_disk import IS_CONTROL, compare_values, create_team, driver, run_main, set_up


def main():
    root, rng = set_up(), random.Random(1)
    relay, devices = driver.Relay(root), [driver.Device(root, name) for name in ("author", "holder", "reader")]
    author, holder, reader = devices
    create_team(relay.url, devices)
    first = rng.randbytes(130_000)
    author.write("map.bin", first)
    author.run("sync")
    holder.run("sync")
    holder.run("compact")
    shutil.copytree(holder.home, root / "backup")
    second = first[:5000] + rng.randbytes(3000) + first[8000:]
    author.write("map.bin", second)
    author.run("sync")
    holder.run("sync")
    if not IS_CONTROL:
        driver.restore_directory(root / "backup", holder.home)
    for _ in range(2):
        holder.run("sync")
    print("verdict before the relay loses its data:", holder.get_json("status")["verdict"])

    relay.stop()
    shutil.rmtree(relay.data)
    relay.start()
    for _ in range(3):
        result = holder.run("sync", expected=None)
    print("holder's last sync:", result.returncode, result.stderr.decode())
    reader.run("sync", expected=None)
    return compare_values("the reader gets the file from the refilled relay", True, reader.has_content(second))


run_main(main)
