# Bug: record9-6
"""On a compacted device with a restored home, `verify` reports its own version as lost to damage although the relay holds it (HI-5, ST-5).

No disk is damaged, and the next sync ends the report. With --control, the home is not restored.
"""

import random
import shutil

from power_disk import IS_CONTROL, compare_values, create_team, driver, run_main, set_up


def main():
    root, rng = set_up(), random.Random(1)
    relay, devices = driver.Relay(root), [driver.Device(root, name) for name in ("author", "copier")]
    author, copier = devices
    create_team(relay.url, devices)
    first = rng.randbytes(130_000)
    author.write("map.bin", first)
    author.run("sync")
    copier.run("sync")
    copier.run("compact")
    shutil.copytree(copier.home, root / "backup")
    second = first[:5000] + rng.randbytes(3000) + first[8000:]
    author.write("map.bin", second)
    author.run("sync")
    copier.run("sync")
    copier.write("copy.bin", second)
    copier.run("sync")
    if not IS_CONTROL:
        driver.restore_directory(root / "backup", copier.home)
    # Without content, the sync that returns the operations cannot fetch the delta before they match the working files.
    copier.run("sync", "--no-content")
    copier.run("sync")
    result = copier.run("verify", expected=None)
    print(result.stdout.decode(), result.stderr.decode())
    copier.run("sync")
    copier.run("verify")
    driver.require(copier.run("cat", "copy.bin").stdout == second, "copy.bin has other content after the sync")
    return compare_values("exit status of verify", 0, result.returncode)


run_main(main)
