# Bug: faults3-2
# Variants: --resolve
# Requires: mkfs.ext4 chattr
"""`restore`, or with --resolve `resolve --keep`, exits with status 0 although the file system refused its write (ST-5).

The file's directory is immutable. With --control it is writable.
"""

import subprocess
import sys

from power_disk import IS_CONTROL, Disk, compare_values, create_team, driver, run_main, set_up

PATH = "data/photo.bin"


def main():
    root = set_up()
    disk, relay = Disk(root, "disk", 128 << 20), driver.Relay(root)
    devices = _, bob = driver.Device(root, "alice"), driver.Device(disk.path, "bob")
    create_team(relay.url, devices)
    for device in devices:
        device.write(PATH, device.root.name.encode())
        device.run("commit")
    for device in devices:
        device.run("sync")
    file = bob.directory / PATH
    if "--resolve" in sys.argv:
        (copy,) = set(file.parent.iterdir()) - {file}
        arguments, expected = ["resolve", PATH, "--keep", f"data/{copy.name}"], copy.read_bytes()
    else:
        arguments, expected = ["restore", PATH], file.read_bytes()
        file.unlink()
    subprocess.run(["chattr", "-i" if IS_CONTROL else "+i", file.parent], check=True)
    result = bob.run(*arguments, expected=None)
    print(result.stderr.decode())
    subprocess.run(["chattr", "-i", file.parent], check=True)
    bob.run("sync")
    return compare_values("status and content after a sync", (int(not IS_CONTROL), expected), (result.returncode, file.read_bytes()))


run_main(main)
